//! The figures that excuse no settling time, and their pass marks.

use countdown_check::plan::Node::{Device, Grantor};
use countdown_check::plan::PlannedRead;
use countdown_check::record::{Answer, FaultKind, Read};
use countdown_check::report::Verdict;
use countdown_check::scenario::Check;
use countdown_check::{Micros, SECOND, Size};

use crate::perfect::*;

const MS: Micros = 1_000;

/// A flawless run whose other checks excuse every second near a fault.
fn with_target(target: &str) -> Run {
    Run::of(&format!("{SCENARIO}settle_s = 10\ntargets = {{ {target} }}"), Size::Small)
}

fn kept(run: &mut Run, from: Micros, to: Micros) -> impl Iterator<Item = &mut Read> {
    run.reads(KEPT, from).take_while(move |read| read.scheduled < to)
}

#[test]
fn one_read_in_a_thousand_may_be_late_or_refused_even_while_a_fault_settles() {
    let mut run = with_target("late_or_refused_pct = 0.1");
    run.fault(FaultKind::Crash, &[Grantor(0)], (6, 7));
    let allowed = run.fails(&[]).figures.in_reach.reads as usize / 1_000;
    run.reads(KEPT, 7 * SECOND).take(100).for_each(|read| read.ended = read.scheduled + 199 * MS);
    run.reads(KEPT, 6 * SECOND).take(allowed).for_each(|it| it.ended = it.scheduled + 200 * MS);
    assert_eq!(run.fails(&[]).figures.in_reach.late, allowed as u64);
    run.reads(KEPT, 8 * SECOND).take(1).for_each(|read| read.answer = Answer::NoMajority);
    let figures = run.fails(&[Check::Targets]).figures;
    assert_eq!((figures.in_reach.refused, figures.faults[0].late_or_refused), (1, allowed as u64));
}

#[test]
fn refusals_that_outlast_an_outage_are_one_stall_from_its_end() {
    let mut run = with_target("stall_ms = 250");
    run.fault(FaultKind::Pause, &[Grantor(0)], (2, 3));
    run.fault(FaultKind::Pause, &[Grantor(0), Grantor(1)], (6, 7));
    run.spoil((6, 7), |_| true, Answer::NoMajority);
    let report = run.report();
    assert_eq!(
        (report.figures.in_reach.refused, report.checks[&Check::Targets]),
        (0, Verdict::Pass)
    );

    kept(&mut run, 7 * SECOND, 7_600 * MS).for_each(|read| read.answer = Answer::NoMajority);
    for report in [run.report_on(1), run.report_on(MACHINES)] {
        let stalls = [0, 1].map(|fault| report.figures.faults[fault].longest_stall_ms);
        assert!(stalls[0] < 2.0 && (570.0..602.0).contains(&stalls[1]), "{stalls:?}");
        assert_eq!(report.checks[&Check::Targets], Verdict::Fail);
    }
}

#[test]
fn a_later_outage_does_not_excuse_a_read_that_was_already_late() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Pause, &[Grantor(0), Grantor(1)], (7, 8));
    for from in [6_700 * MS, 6_900 * MS] {
        run.reads(KEPT, from).take(1).for_each(|read| read.ended = 8_100 * MS);
    }
    let in_reach = run.report().figures.in_reach;
    assert_eq!((in_reach.late, in_reach.longest_stall_ms), (1, 200.0));
}

#[test]
fn a_read_that_outlasts_an_outage_stalls_from_its_end() {
    let mut run = with_target("stall_ms = 250");
    run.fault(FaultKind::Pause, &[Grantor(0), Grantor(1)], (7, 8));
    run.spoil((7, 8), |_| true, Answer::NoMajority);
    kept(&mut run, 7_500 * MS, 7_600 * MS).for_each(|read| read.ended = 8_300 * MS);
    let report = run.report();
    assert_eq!(report.figures.faults[0].longest_stall_ms.round(), 300.0);
    assert_eq!(report.checks[&Check::Targets], Verdict::Fail);
}

#[test]
fn a_full_window_counts_as_stuck_only_while_one_of_its_peers_is_silent() {
    let mut run = with_target("stuck_window_pct = 0.5");
    run.fault(FaultKind::Pause, &[Device(0)], (6, 8));
    kept(&mut run, 2 * SECOND, 3 * SECOND).for_each(|read| read.answer = Answer::Starved);
    let in_reach = run.fails(&[Check::EntitledServed]).figures.in_reach;
    assert!(in_reach.refused > 0 && in_reach.stuck_windows.reads == 0);

    run.record.reads.iter_mut().for_each(|read| read.peer = Some(1));
    let starved = kept(&mut run, 6_100 * MS, 7 * SECOND).map(|read| read.answer = Answer::Starved);
    let starved = starved.count() as u64;
    let stuck = run.fails(&[Check::EntitledServed, Check::Targets]).figures.in_reach.stuck_windows;
    // Two agents share the leaf.
    assert_eq!((stuck.reads, stuck.spells, stuck.leaves), (starved, 2, 1));
}

#[test]
fn a_read_that_a_plain_server_delivers_late_too_is_not_held_against_the_product() {
    let mut run = with_target("late_beyond_plain_pct = 0");
    assert_eq!(run.fails(&[Check::Targets]).figures.in_reach.late_beyond_plain_pct, None);

    run.record.control.timed = 0..8 * SECOND;
    run.record.control.of_length(1).add(MS, 1_000);
    let make_late = |run: &mut Run, from| {
        let read = run.reads(KEPT, from).next().unwrap();
        read.ended = read.scheduled + 300 * MS;
        let Read { agent, cap, file, offset, length, peer, scheduled: at, .. } = *read;
        (agent.unwrap(), PlannedRead { at, cap, file, offset, length, peer, stray: false })
    };
    // One is as late there, one is missed there, and one was not played there.
    for (from, plain) in [(5 * SECOND, Some(200 * MS)), (6 * SECOND, None)] {
        let (agent, read) = make_late(&mut run, from);
        run.record.control.add(agent, &read, plain);
    }
    make_late(&mut run, 8 * SECOND);
    let in_reach = run.fails(&[]).figures.in_reach;
    assert_eq!((in_reach.late, in_reach.late_beyond_plain_pct), (3, Some(0.0)));

    let (agent, read) = make_late(&mut run, 7 * SECOND);
    run.record.control.add(agent, &read, Some(199 * MS));
    assert!(run.fails(&[Check::Targets]).figures.in_reach.late_beyond_plain_pct > Some(0.0));
}
