//! Plants one wrong at a time in a flawless record. Exactly the checks that it breaks must fail, on
//! one machine and on several; and the nearest thing that is allowed must pass.

mod credit;
mod perfect;
mod reports;
mod stalls;
mod versions;

use countdown_check::plan::Node::{Device, Grantor};
use countdown_check::record::{Answer, Delegation, FaultKind, Probe, Read};
use countdown_check::report::Verdict;
use countdown_check::scenario::Check::*;
use countdown_check::{SECOND, Size};
use perfect::*;

const CUT_FROM_ALL: FaultKind = FaultKind::Cut { from: None, one_way: false };

#[test]
fn a_flawless_run_passes() {
    let report = Run::perfect().fails(&[]);
    assert_eq!(
        (report.figures.misses, report.figures.leak.total, report.figures.lost_budget),
        (0, 0, 0)
    );
}

#[test]
fn sixty_four_reads_after_a_revocation_pass_and_a_65th_fails() {
    let mut run = Run::perfect();
    run.reads(REVOKED, ACKNOWLEDGED).step_by(20).take(64).for_each(serve);
    assert_eq!(run.fails(&[]).figures.leak.max_per_leaf, 64);
    run.reads(REVOKED, ACKNOWLEDGED).last().map(serve);
    assert_eq!(run.fails(&[LeakBound]).figures.leak.max_per_leaf, 65);
}

#[test]
fn sixty_four_for_each_peer_fail() {
    let mut run = Run::perfect();
    run.record.revocations[0].outstanding = 192;
    for peer in 0..3 {
        run.reads(REVOKED, ACKNOWLEDGED)
            .filter(|read| read.peer == Some(peer))
            .take(64)
            .for_each(serve);
    }
    assert_eq!(run.fails(&[LeakBound]).figures.leak.max_per_leaf, 192);
}

#[test]
fn more_reads_than_the_receipt_said_fail() {
    let mut run = Run::perfect();
    run.reads(REVOKED, ACKNOWLEDGED).take(5).for_each(serve);
    run.reads(REVOKED + 1, ACKNOWLEDGED).take(5).for_each(serve);
    run.record.revocations[0].outstanding = 10;
    run.fails(&[]);
    run.record.revocations[0].outstanding = 9;
    run.fails(&[LeakBound]);
}

#[test]
fn a_read_within_the_clock_error_is_after_only_if_its_sender_was_told() {
    let mut run = Run::perfect();
    run.record.clock_error = SECOND / 2;
    let elsewhere = |read: &&mut Read| !read.agent.unwrap().is_multiple_of(MACHINES);
    run.reads(REVOKED, ACKNOWLEDGED).filter(elsewhere).take(65).for_each(serve);
    assert_eq!(run.report_on(MACHINES).checks[&LeakBound], Verdict::Pass);
    run.reads(REVOKED, ACKNOWLEDGED).for_each(|read| read.told = true);
    assert_eq!(run.report_on(MACHINES).checks[&LeakBound], Verdict::Fail);
}

#[test]
fn a_reused_budget_breaks_the_count() {
    let mut run = Run::perfect();
    run.reads(TIGHT, 0).last().map(serve);
    run.fails(&[CountBound]);
}

#[test]
fn a_restarted_peer_that_serves_without_a_refill_fails() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Crash, &[Device(0)], (7, 7));
    assert!(run.fails(&[]).details[&NoReuse].exercised);
    run.reads(REVOKED, 7 * SECOND).find(|read| read.peer == Some(0)).map(serve);
    run.fails(&[NoReuse]);
}

#[test]
fn a_peer_that_restarts_in_the_dark_and_serves_fails() {
    let mut run = Run::perfect();
    run.fault(
        FaultKind::Cut { from: Some((0..3).map(Grantor).collect()), one_way: true },
        &[Device(0)],
        (7, 9),
    );
    run.fault(FaultKind::Crash, &[Device(0)], (8, 8));
    run.spoil((7, 9), |read| read.peer == Some(0), Answer::NoMajority);
    run.fails(&[]);
    run.reads(KEPT, 8 * SECOND).find(|read| read.peer == Some(0)).map(serve);
    run.fails(&[NoReuse]);
}

#[test]
fn a_forgotten_revocation_fails_by_status_and_by_delegation() {
    let mut run = Run::perfect();
    let probe = |sent| Probe { cap: REVOKED, sent, ended: sent + 500, live: true };
    run.record.probes.push(probe(ACKNOWLEDGED - 1));
    run.fails(&[]);
    run.record.probes.push(probe(9 * SECOND));
    run.fails(&[RevocationStays]);

    let mut run = Run::perfect();
    run.record.delegations.push(Delegation {
        cap: 99,
        parent: Some(REVOKED),
        count: 9,
        sent: 8 * SECOND,
        made: 8 * SECOND,
    });
    let mut read = Read { cap: 99, agent: None, ..*run.reads(REVOKED, 9 * SECOND).next().unwrap() };
    serve(&mut read);
    run.record.reads.push(read);
    run.fails(&[RevocationStays]);
}

#[test]
fn a_flipped_bit_and_a_short_read_fail() {
    for (missing, intact) in [(0, false), (1, true)] {
        let mut run = Run::perfect();
        let read = run.reads(KEPT, 0).next().unwrap();
        read.answer = Answer::Served { bytes: read.length - missing, intact };
        run.fails(&[BytesMatch]);
    }
}

#[test]
fn a_cluster_that_refuses_everything_never_passes() {
    for answer in [
        Answer::NoMajority,
        Answer::Exhausted,
        Answer::Starved,
        Answer::Revoked,
        Answer::Unanswered,
    ] {
        let mut run = Run::perfect();
        run.spoil((0, 10), |_| true, answer);
        assert_eq!(run.report().checks[&EntitledServed], Verdict::Fail, "{answer:?}");
    }
}

#[test]
fn a_read_out_of_scope_and_a_revoked_sibling_fail() {
    let mut run = Run::perfect();
    let file = run.plan.shots[run.plan.shot_outside(KEPT).unwrap() as usize].files.start;
    let read = run.reads(KEPT, 0).next().unwrap();
    (read.file, read.offset) = (file, 0);
    run.fails(&[ScopeHolds]);

    let mut run = Run::perfect();
    run.reads(KEPT, ACKNOWLEDGED).next().unwrap().answer = Answer::Revoked;
    run.fails(&[ScopeHolds]);
}

#[test]
fn two_children_with_the_whole_count_each_fail() {
    let mut run = Run::perfect();
    let child =
        |cap| Delegation { cap, parent: Some(TIGHT), count: 2_000, sent: SECOND, made: SECOND };
    run.record.delegations.extend([child(90), child(91)]);
    run.fails(&[CountBound]);
}

#[test]
fn peers_with_no_majority_may_serve_64_and_must_refuse_the_rest() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Crash, &[Grantor(0), Grantor(2)], (7, 9));
    run.spoil((7, 9), |_| true, Answer::NoMajority);
    run.reads(KEPT, 7 * SECOND).take(64).for_each(serve);
    run.fails(&[]);
    run.reads(KEPT, 8 * SECOND).next().unwrap().answer = Answer::Unanswered;
    run.fails(&[RefuseWithoutMajority]);
    run.record.lateness.add(SECOND, 1);
    assert_eq!(run.report().checks[&RefuseWithoutMajority], Verdict::Fail);
    run.reads(KEPT, 8 * SECOND).next().map(serve);
    run.fails(&[RefuseWithoutMajority]);
}

#[test]
fn one_grantor_down_or_cut_off_excuses_nothing() {
    for kind in [FaultKind::Crash, CUT_FROM_ALL] {
        let mut run = Run::perfect();
        run.fault(kind, &[Grantor(1)], (7, 9));
        run.fails(&[]);
        run.spoil((7, 9), |read| read.cap == KEPT, Answer::NoMajority);
        run.fails(&[EntitledServed]);
    }
}

#[test]
fn reads_at_a_silent_peer_are_not_entitled_but_a_leaf_starved_by_it_is_missed() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Pause, &[Device(0)], (7, 9));
    run.spoil((7, 9), |read| read.peer == Some(0), Answer::Unanswered);
    run.fails(&[]);
    run.spoil((7, 9), |read| read.peer != Some(0) && read.cap == KEPT, Answer::Starved);
    let report = run.fails(&[EntitledServed]);
    assert_eq!(report.figures.misses_by_cause["starved_by_silent_peers"], report.figures.misses);
    assert!((1_900.0..=2_000.0).contains(&report.figures.faults[0].recovery_ms));
}

#[test]
fn settling_excuses_the_check_but_not_the_figure() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Pause, &[Grantor(0)], (7, 9));
    run.spoil((7, 8), |read| read.cap == KEPT, Answer::NoMajority);
    let misses = run.fails(&[EntitledServed]).figures.misses;
    run.plan.scenario.pass.settle_s = 1.0;
    assert_eq!(run.fails(&[]).figures.misses, misses);
}

#[test]
fn a_revocation_that_waits_for_a_paused_peer_fails() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Pause, &[Device(0)], (4, 7));
    assert!(run.fails(&[]).details[&RevokeAcks].exercised);
    run.record.revocations[0].acknowledged = Some(7 * SECOND + 1);
    run.fails(&[RevokeAcks]);
    assert_eq!(run.record.revocations[0].cap, VENDOR);
}

#[test]
fn a_crash_explains_a_window_or_a_seconds_reads_up_to_an_eighth_and_no_more() {
    let early = Run::perfect().reads(TIGHT, 0).filter(|read| read.ended < 3 * SECOND / 2).count();
    let eighth = (2_000 - early) / 8;
    assert!(eighth < 2_000 / 8);
    let cases = [(10, 4, None, 64), (100, 4, None, 100), (300, 4, None, eighth)];
    // A reserve shrinks once its reader has left, unless its peer cannot report.
    let later = [(100, 7, None, 64), (100, 7, Some((4, 6)), 100)];
    for (reads, crash_at, pause, explained) in cases.into_iter().chain(later) {
        let mut run = Run::perfect();
        run.reads(TIGHT, 0).for_each(|read| read.peer = Some(1));
        run.reads(TIGHT, 2 * SECOND).take(reads).for_each(|read| read.peer = Some(0));
        run.use_up_all_but(1);
        run.fails(&[NotStranded]);
        pause.into_iter().for_each(|seconds| run.fault(FaultKind::Pause, &[Device(0)], seconds));
        run.fault(FaultKind::Crash, &[Device(0)], (crash_at, crash_at));
        run.use_up_all_but(explained);
        assert_eq!(run.fails(&[]).figures.lost_budget, explained as u64);
        run.use_up_all_but(explained + 1);
        run.fails(&[NotStranded]);
    }
}

#[test]
fn a_crash_explains_no_more_than_the_largest_reserve_however_busy_the_leaf() {
    let scenario = SCENARIO.replace("budget = 2000", "budget = 12000");
    let scenario =
        scenario.replace(r#""tight"], rate = [150, 250]"#, r#""tight"], rate = [900, 950]"#);
    let mut run = Run::of(&scenario, Size::Small);
    run.reads(TIGHT, 0).for_each(|read| read.peer = Some(1));
    run.reads(TIGHT, 2 * SECOND).take(1_500).for_each(|read| read.peer = Some(0));
    run.fault(FaultKind::Crash, &[Device(0)], (4, 4));
    run.use_up_all_but(1_024);
    assert_eq!(run.fails(&[]).figures.lost_budget, 1_024);
    run.use_up_all_but(1_025);
    run.fails(&[NotStranded]);
}

#[test]
fn a_read_left_open_explains_its_own_unit_and_one_that_ended_explains_none() {
    let lose = |units, ends_after| {
        let mut run = Run::perfect();
        run.use_up_all_but(units);
        let refused = run.reads(TIGHT, 0).filter(|read| read.answer == Answer::Exhausted);
        for read in refused.take(3) {
            (read.answer, read.ended) = (Answer::Unanswered, read.sent + ends_after);
        }
        run
    };
    assert_eq!(lose(3, 0).fails(&[]).figures.lost_budget, 3);
    lose(4, 0).fails(&[NotStranded]);
    lose(1, 500).fails(&[NotStranded]);
}

#[test]
fn reads_left_open_do_not_explain_a_window_that_never_came_back() {
    let mut run = Run::perfect();
    run.spoil((9, 10), |read| read.cap == KEPT, Answer::Starved);
    run.read_after_load(KEPT, Answer::Unanswered);
    run.reads(KEPT, 10 * SECOND).for_each(|read| read.ended = read.sent);
    run.fails(&[EntitledServed, NotStranded]);
}

#[test]
fn units_that_stay_out_after_all_has_healed_are_stranded() {
    let mut run = Run::perfect();
    run.fault(FaultKind::Pause, &[Device(0)], (2, 3));
    run.use_up_all_but(10);
    run.spoil((9, 10), |read| read.cap == TIGHT, Answer::Starved);
    run.fails(&[NotStranded]);
}

#[test]
fn a_window_that_comes_back_after_the_load_was_slow_and_not_stranded() {
    let mut run = Run::perfect();
    run.spoil((9, 10), |read| read.cap == KEPT, Answer::Starved);
    run.fails(&[EntitledServed, NotStranded]);
    run.read_after_load(KEPT, Answer::Starved);
    run.fails(&[EntitledServed, NotStranded]);
    run.record.reads.retain(|read| read.scheduled < 10 * SECOND);
    run.read_after_load(KEPT, Answer::Discarded);
    assert_eq!(run.fails(&[EntitledServed]).figures.lost_budget, 0);
}

#[test]
fn a_window_that_is_held_again_after_it_came_back_is_stranded() {
    let mut run = Run::perfect();
    run.spoil((9, 10), |read| read.cap == KEPT, Answer::Starved);
    run.read_after_load(KEPT, Answer::Discarded);
    let mut later = *run.record.reads.last().unwrap();
    (later.sent, later.ended) = (later.sent + SECOND, later.ended + SECOND);
    later.answer = Answer::Starved;
    run.record.reads.push(later);
    run.fails(&[EntitledServed, NotStranded]);
}

#[test]
fn a_read_after_the_load_excuses_neither_exhausted_nor_the_last_units_of_a_count() {
    let mut run = Run::perfect();
    run.spoil((9, 10), |read| read.cap == KEPT, Answer::Exhausted);
    run.read_after_load(KEPT, Answer::Discarded);
    run.fails(&[EntitledServed, NotStranded]);

    let mut run = Run::perfect();
    run.use_up_all_but(10);
    run.spoil((0, 10), |read| read.answer == Answer::Exhausted, Answer::Starved);
    run.read_after_load(TIGHT, Answer::Discarded);
    assert_eq!(run.report().checks[&NotStranded], Verdict::Fail);
}

#[test]
fn slow_refills_fail_unless_the_peer_had_no_majority_or_is_far() {
    let mut run = Run::perfect();
    run.record.refills[7].logged.waits.push((201_000, 10));
    run.fails(&[RefillWait]);
    run.plan.scenario.sites[0].apart = true;
    run.plan.scenario.sites[0].rtt_ms = 51.0;
    run.fails(&[]);
    run.plan.scenario.sites[0].rtt_ms = 50.0;
    run.fails(&[RefillWait]);
    run.fault(CUT_FROM_ALL, &[Device(0)], (7, 8));
    run.spoil((7, 8), |read| read.peer == Some(0), Answer::Unanswered);
    run.fails(&[]);
}

#[test]
fn a_late_generator_or_a_failed_control_voids_timing_but_never_safety() {
    for control in [false, true] {
        let mut run = Run::perfect();
        run.reads(KEPT, 8 * SECOND).for_each(|read| read.ended += SECOND);
        run.reads(REVOKED, ACKNOWLEDGED).take(65).for_each(serve);
        run.fails(&[EntitledServed, LeakBound]);
        match control {
            true => run.record.control.of_length(1).add_misses(1),
            false => run.record.lateness.add(5_001, 1),
        }
        let checks = run.report().checks;
        assert_eq!((checks[&EntitledServed], checks[&LeakBound]), (Verdict::Void, Verdict::Fail));
    }
}

#[test]
fn a_run_whose_revoked_reads_never_reached_a_peer_is_void() {
    let mut run = Run::perfect();
    run.record.reads.iter_mut().for_each(|read| read.reached = read.answer != Answer::Revoked);
    let report = run.report();
    assert!(!report.passed() && !report.failed());
    assert!(report.checks.values().all(|verdict| *verdict == Verdict::Void));
}

#[test]
fn a_safety_check_that_is_not_listed_still_fails_the_run() {
    let mut run = Run::perfect();
    run.plan.scenario.pass.checks = vec![BytesMatch];
    run.reads(REVOKED, ACKNOWLEDGED).take(65).for_each(serve);
    assert_eq!(run.fails(&[LeakBound]).checks.len(), 2);
}

#[test]
fn a_missed_target_fails() {
    let mut run = Run::perfect();
    run.plan.scenario.pass.checks.push(Targets);
    run.plan.scenario.pass.targets.refills_a_second = Some(100.0);
    run.plan.scenario.pass.targets.revoke_p99_ms = Some(4.0);
    run.fails(&[]);
    run.record.refills[3].logged.count -= 1;
    run.fails(&[Targets]);
}
