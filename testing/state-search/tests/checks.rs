//! Searches of checks and their rounds. `--nocapture` shows their sizes.

use countdown_state_search::checks::{self, Checks, PROMISE_2};
use countdown_state_search::recovery::Survey::{self, AtOnce, OneByOne};
use countdown_state_search::recovery::rounds::{self, NO_STOP_MISSED, Rounds};
use countdown_state_search::recovery::{self, Bounds, Recovery};
use countdown_state_search::{counterexample, verify};

const ONE_OF_EACH: checks::Bounds =
    checks::Bounds { revocations: 1, elections: 1, restarts: 1, compactions: 1 };
/// The second revocation is an entry that conflicts with the next leader's.
const TWO_REVOCATIONS: checks::Bounds = checks::Bounds { revocations: 2, ..ONE_OF_EACH };

const CALM: Bounds = Bounds {
    writes: 1,
    elections: 1,
    old_disks: 0,
    reboots: 0,
    crashes: 0,
    additions: 0,
    removals: 0,
    tombstones: 0,
    moves: 0,
    returns: 0,
    upgrades: 0,
    vouches: 0,
};
const OLD_DISK: Bounds = Bounds { old_disks: 1, ..CALM };
const TWO_OLD_DISKS: Bounds = Bounds { old_disks: 2, elections: 0, ..CALM };
const REPLACEMENT: Bounds = Bounds { additions: 1, removals: 1, elections: 0, ..CALM };
const MOVE: Bounds = Bounds { moves: 1, returns: 1, ..CALM };
const TWO_MOVES: Bounds = Bounds { moves: 2, elections: 0, ..CALM };
const VOUCHED_MOVE: Bounds = Bounds { vouches: 1, elections: 0, ..MOVE };

fn checks_hold(bounds: checks::Bounds) {
    println!("{} states within {bounds:?}", verify(Checks { bounds, bug: None }));
}

fn rounds_hold(survey: Survey, founders: usize, bounds: Bounds) {
    let states = verify(Rounds { group: Recovery::new(founders, bounds, survey), bug: None });
    println!("{states} states of {founders} founders, asked {survey:?}, within {bounds:?}");
}

#[test]
fn no_more_than_the_allowance_leaks_across_truncation_compaction_and_a_restart() {
    checks_hold(ONE_OF_EACH);
}

#[test]
#[ignore = "a long search"]
fn no_more_than_the_allowance_leaks_across_more_of_those_together() {
    checks_hold(TWO_REVOCATIONS);
    checks_hold(checks::Bounds { elections: 2, restarts: 0, compactions: 0, ..TWO_REVOCATIONS });
}

#[test]
fn each_rule_of_a_check_is_needed() {
    use checks::Bug::*;
    for (bug, bounds) in [
        (TakesTotalAtAnswer, ONE_OF_EACH),
        (CountsOpenReplies, ONE_OF_EACH),
        (JoinsEarlierRound, ONE_OF_EACH),
        (IgnoresAppliedStops, ONE_OF_EACH),
        (IndexesAtApply, ONE_OF_EACH),
        (ForgetsIndexAtRestart, ONE_OF_EACH),
        (RepliesAfterCompaction, ONE_OF_EACH),
        (ClearsLogForSnapshot, checks::Bounds { restarts: 0, ..TWO_REVOCATIONS }),
    ] {
        let steps = counterexample(Checks { bounds, bug: Some(bug) }, PROMISE_2);
        let steps = steps.unwrap_or_else(|| panic!("{bug:?} is not found"));
        println!("{bug:?} leaks in {} steps: {steps:?}", steps.len());
    }
}

#[test]
fn rounds_of_three_miss_no_stop_with_an_old_disk() {
    rounds_hold(OneByOne, 3, Bounds { elections: 2, ..OLD_DISK });
}

#[test]
fn rounds_of_three_miss_no_stop_through_a_recovery_with_no_leader() {
    rounds_hold(OneByOne, 3, Bounds { reboots: 1, elections: 0, ..OLD_DISK });
}

#[test]
#[ignore = "a long search"]
fn rounds_of_three_miss_no_stop_through_a_power_cut_and_an_election() {
    rounds_hold(AtOnce, 3, Bounds { reboots: 2, ..OLD_DISK });
}

#[test]
fn rounds_of_three_miss_no_stop_while_a_member_is_replaced() {
    rounds_hold(AtOnce, 3, Bounds { old_disks: 1, ..REPLACEMENT });
    rounds_hold(AtOnce, 3, Bounds { elections: 1, ..REPLACEMENT });
}

#[test]
fn rounds_of_three_miss_no_stop_with_a_home_that_was_moved_or_vouched_for() {
    rounds_hold(OneByOne, 3, MOVE);
    rounds_hold(AtOnce, 3, Bounds { reboots: 1, elections: 0, ..MOVE });
    rounds_hold(AtOnce, 3, VOUCHED_MOVE);
}

#[test]
fn rounds_of_five_miss_no_stop_with_two_old_disks() {
    rounds_hold(AtOnce, 5, TWO_OLD_DISKS);
}

#[test]
fn rounds_of_five_miss_no_stop_with_two_homes_that_were_left_behind() {
    rounds_hold(AtOnce, 5, TWO_MOVES);
}

#[test]
#[ignore = "a long search"]
fn rounds_of_five_miss_no_stop_through_a_recovery_with_no_leader() {
    rounds_hold(AtOnce, 5, Bounds { reboots: 1, ..TWO_OLD_DISKS });
}

#[test]
#[ignore = "a long search"]
fn rounds_of_five_miss_no_stop_with_two_old_disks_while_a_member_is_removed() {
    rounds_hold(AtOnce, 5, Bounds { removals: 1, ..TWO_OLD_DISKS });
}

#[test]
fn each_rule_of_a_round_is_needed() {
    use recovery::Bug::*;
    use rounds::Bug::*;
    for (bug, group_bug, founders, bounds) in [
        (Some(UnprovenReplies), None, 3, OLD_DISK),
        (Some(UnprovenReplies), None, 5, TWO_OLD_DISKS),
        (Some(IgnoresMembers), None, 3, REPLACEMENT),
        (Some(IgnoresStarts), None, 3, MOVE),
        (Some(IgnoresStarts), None, 5, TWO_MOVES),
        (None, Some(TrustsOldDisks), 3, Bounds { writes: 2, ..OLD_DISK }),
        (None, Some(VouchesAnywhere), 3, VOUCHED_MOVE),
    ] {
        let group = Recovery { bug: group_bug, ..Recovery::new(founders, bounds, AtOnce) };
        let steps = counterexample(Rounds { group, bug }, NO_STOP_MISSED);
        let steps = steps.unwrap_or_else(|| panic!("{bug:?} {group_bug:?} is not found"));
        println!("{bug:?} {group_bug:?} misses a stop in {} steps: {steps:?}", steps.len());
    }
}
