//! What the fall of a leader excuses at a leaf that never asked the peer that crashed.

use countdown_check::plan::Node::{Device, Grantor};
use countdown_check::record::{FaultKind, Office};
use countdown_check::report::Verdict;
use countdown_check::scenario::Check::NotStranded;
use countdown_check::{SECOND, Size};

use crate::perfect::*;

/// The tight leaf is read for ten seconds, and never at device 0. The leader falls in second `fall`.
fn run(count: usize, crashed: u32, crash: u64, fall: u64) -> Run {
    let scenario = SCENARIO.replace("budget = 2000", &format!("budget = {count}"));
    let mut run = Run::of(&scenario, Size::Small);
    run.reads(TIGHT, 0).for_each(|read| read.peer = Some(1));
    run.fault(FaultKind::Crash, &[Device(crashed)], (crash, crash));
    run.fault(FaultKind::Crash, &[Grantor(0)], (fall, fall));
    let office = |at, term| Office { at, grantor: 1, term, mergers: 0 };
    run.record.offices.extend([office(0, 1), office(fall * SECOND + SECOND / 4, 2)]);
    // Only what was refused once all was calm is judged.
    let last = *run.reads(TIGHT, 0).last().unwrap();
    let at = crash.max(fall).max(9) * SECOND + 2 * SECOND;
    let (scheduled, sent, ended) = (at, at, at + 500);
    run.record.reads.push(countdown_check::record::Read { scheduled, sent, ended, ..last });
    run
}

#[track_caller]
fn assert_excuses(mut run: Run, units: usize) {
    for (lost, verdict) in [(units, Verdict::Pass), (units + 1, Verdict::Fail)] {
        run.use_up_all_but(lost);
        assert_eq!(run.report().checks[&NotStranded], verdict, "with {lost} lost");
    }
}

#[test]
fn a_peer_and_a_leader_that_fail_together_explain_48_and_half_of_a_count_at_most() {
    assert_excuses(run(2_000, 0, 4, 4), 48);
    assert_excuses(run(2_000, 0, 3, 4), 48);
    assert_excuses(run(40, 0, 4, 4), 20);
}

#[test]
fn one_crash_before_two_quick_elections_explains_48_once() {
    let mut run = run(2_000, 0, 4, 4);
    let at = 4 * SECOND + SECOND / 2;
    run.record.offices.push(Office { at, grantor: 2, term: 3, mergers: 0 });
    assert_excuses(run, 48);
}

#[test]
fn seconds_apart_they_explain_nothing_unless_the_peer_was_silent_meanwhile() {
    assert_excuses(run(2_000, 0, 1, 5), 0);
    assert_excuses(run(2_000, 0, 7, 4), 0);
    let mut paused = run(2_000, 0, 7, 4);
    paused.fault(FaultKind::Pause, &[Device(0)], (4, 7));
    assert_excuses(paused, 48);
}

#[test]
fn nor_does_a_device_that_serves_nothing_or_a_leaf_that_has_long_been_idle() {
    assert_excuses(run(2_000, 6, 4, 4), 0);
    assert_excuses(run(2_000, 0, 19, 19), 48);
    assert_excuses(run(2_000, 0, 22, 22), 0);
}
