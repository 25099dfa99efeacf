//! Searches of replica recovery. `--nocapture` shows their sizes.

use countdown_grantor::recovery_rule::{self as rule, Obstacle, Report, Round, Step, Trust};
use countdown_state_search::recovery::Action::{Change, Replicate};
use countdown_state_search::recovery::Change::{AddLearner, Promote, Remove};
use countdown_state_search::recovery::Survey::{self, AtOnce, OneByOne};
use countdown_state_search::recovery::{Bounds, Bug, Earlier, NOTHING_LOST, Recovery};
use countdown_state_search::{counterexample, verify};

const ONE_OLD_DISK: Bounds = Bounds {
    writes: 1,
    elections: 1,
    old_disks: 1,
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
const TWO_OLD_DISKS: Bounds = Bounds { old_disks: 2, ..ONE_OLD_DISK };
/// The entries that change the members serve as the writes.
const REMOVAL: Bounds = Bounds { writes: 0, removals: 1, ..ONE_OLD_DISK };
const ADDITION: Bounds = Bounds { writes: 0, additions: 1, ..ONE_OLD_DISK };
/// In either order.
const REPLACEMENT: Bounds = Bounds { additions: 1, ..REMOVAL };
/// The entry that lets the new machine rejoin serves as a write.
const MOVE: Bounds = Bounds { writes: 0, old_disks: 0, moves: 1, returns: 1, ..ONE_OLD_DISK };
const TWO_MOVES: Bounds = Bounds { moves: 2, returns: 2, elections: 0, ..MOVE };
const UPGRADE: Bounds = Bounds { writes: 1, upgrades: 1, ..MOVE };
const VOUCHED_MOVE: Bounds = Bounds { writes: 1, vouches: 1, ..MOVE };
/// The second move leaves a machine that the folder was not founded on.
const VOUCHED_SECOND_MOVE: Bounds = Bounds { moves: 2, elections: 0, ..VOUCHED_MOVE };
/// A group of one that grows to three.
const GROWTH: Bounds = Bounds { additions: 2, ..ONE_OLD_DISK };

fn plain(founders: usize, bounds: Bounds) -> Recovery {
    Recovery::new(founders, bounds, OneByOne)
}

fn holds(founders: usize, bounds: Bounds) {
    holds_with(OneByOne, founders, bounds);
}

fn holds_with(survey: Survey, founders: usize, bounds: Bounds) {
    let states = verify(Recovery::new(founders, bounds, survey));
    println!("{states} states of {founders} founders, asked {survey:?}, within {bounds:?}");
}

/// With two old disks, and no election but the last.
fn of_five(bounds: Bounds) -> Bounds {
    Bounds { old_disks: 2, elections: 0, ..bounds }
}

/// The rule of the first release: only the voters of the newest log must answer.
fn by_the_newest_log(earlier: Option<&Round>, round: &Round) -> Step {
    let leaders = round.iter().filter(|(_, report)| report.leads);
    if let Some((&leader, _)) = leaders.max_by_key(|(_, report)| report.term) {
        return Step::Follow { leader };
    }
    let reports = || earlier.into_iter().flatten().chain(round);
    let (&from, newest) = reports().max_by_key(|(_, report)| report.last).unwrap();
    let answers: Vec<_> = newest.voters.iter().filter_map(|voter| round.get(voter)).collect();
    let most = |test: fn(&Report) -> bool| {
        answers.iter().filter(|report| test(report)).count() > newest.voters.len() / 2
    };
    if most(|report| report.trust != Trust::Recovering) {
        return Step::Wait(Obstacle::NoLeader);
    }
    if answers.len() < newest.voters.len() {
        return Step::Wait(Obstacle::Silent(Vec::new()));
    }
    let Some(last) = newest.last.filter(|_| !most(|report| report.last.is_none())) else {
        return Step::Wait(Obstacle::TooManyEmpty);
    };
    if !earlier.is_some_and(|earlier| newest.voters.iter().all(|it| earlier.contains_key(it))) {
        return Step::AskAgain;
    }
    let term = reports().map(|(_, report)| report.term).fold(last.term, u64::max);
    Step::Adopt { term, from, last }
}

/// The rule up to release 0.7. Naming a sole voter twice changes no majority, and hides that it is alone.
fn adopting_a_sole_voters_log(earlier: Option<&Round>, round: &Round) -> Step {
    let doubled = |round: &Round| {
        let mut round = round.clone();
        for report in round.values_mut().filter(|report| report.voters.len() == 1) {
            report.voters.push(report.voters[0]);
        }
        round
    };
    rule::next_step(earlier.map(doubled).as_ref(), &doubled(round))
}

/// A sole voter waits only while nobody else answers.
fn believing_a_learner(earlier: Option<&Round>, round: &Round) -> Step {
    match round.len() {
        1 => rule::next_step(earlier, round),
        _ => adopting_a_sole_voters_log(earlier, round),
    }
}

#[test]
fn a_group_that_grows_from_one_loses_nothing_to_an_old_disk() {
    holds_with(AtOnce, 1, GROWTH);
    holds(1, Bounds { additions: 1, ..GROWTH });
}

#[test]
fn a_sole_voter_that_is_vouched_for_loses_nothing_to_a_reboot_or_a_move() {
    holds_with(AtOnce, 1, Bounds { writes: 0, old_disks: 0, reboots: 1, vouches: 1, ..GROWTH });
    holds_with(AtOnce, 1, Bounds { additions: 1, ..VOUCHED_MOVE });
}

#[test]
#[ignore = "a long search"]
fn a_sole_voter_that_is_vouched_for_loses_nothing_while_it_grows_to_three() {
    holds_with(AtOnce, 1, Bounds { old_disks: 0, reboots: 1, vouches: 1, ..GROWTH });
    holds_with(AtOnce, 1, Bounds { additions: 2, ..VOUCHED_MOVE });
}

#[test]
fn adopting_a_sole_voters_log_is_caught_even_if_its_learners_must_answer() {
    for next_step in [adopting_a_sole_voters_log, believing_a_learner] {
        let model = Recovery { next_step, ..Recovery::new(1, GROWTH, AtOnce) };
        let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
        println!("an entry is lost in {} steps: {steps:?}", steps.len());
    }
}

#[test]
fn a_founders_word_for_a_sole_voter_needs_its_last_witness_gone() {
    let bounds = Bounds { additions: 2, ..VOUCHED_MOVE };
    let model = Recovery { bug: Some(Bug::VouchesAnywhere), ..Recovery::new(1, bounds, AtOnce) };
    let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
    println!("an entry is lost in {} steps: {steps:?}", steps.len());
}

#[test]
fn three_replicas_lose_nothing_to_an_old_disk() {
    holds(3, Bounds { writes: 2, elections: 3, ..ONE_OLD_DISK });
}

#[test]
fn three_replicas_lose_nothing_when_a_reboot_leaves_no_trusted_majority() {
    holds(3, Bounds { reboots: 1, ..ONE_OLD_DISK });
}

#[test]
fn five_replicas_lose_nothing_to_two_old_disks() {
    holds(5, Bounds { writes: 0, ..TWO_OLD_DISKS });
}

#[test]
#[ignore = "a long search"]
fn five_replicas_lose_nothing_to_two_old_disks_with_a_write_under_way() {
    holds(5, TWO_OLD_DISKS);
}

#[test]
#[ignore = "a long search"]
fn three_replicas_lose_nothing_when_all_restart_at_once() {
    holds(3, Bounds { reboots: 2, ..ONE_OLD_DISK });
}

#[test]
fn voting_with_an_old_disk_is_caught() {
    for (replicas, bounds) in [(3, ONE_OLD_DISK), (5, TWO_OLD_DISKS)] {
        let model = Recovery { bug: Some(Bug::TrustsOldDisks), ..plain(replicas, bounds) };
        let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
        println!("{replicas} replicas lose an entry in {} steps", steps.len());
    }
}

#[test]
fn three_replicas_lose_nothing_while_one_is_removed() {
    holds(3, Bounds { writes: 1, tombstones: 1, ..REMOVAL });
    holds_with(AtOnce, 3, Bounds { reboots: 1, ..REMOVAL });
}

#[test]
fn two_replicas_lose_nothing_while_a_third_is_added() {
    holds(2, Bounds { writes: 1, ..ADDITION });
}

#[test]
fn three_replicas_lose_nothing_while_one_is_replaced() {
    holds_with(AtOnce, 3, Bounds { tombstones: 1, ..REPLACEMENT });
}

#[test]
fn five_replicas_lose_nothing_while_one_is_removed() {
    holds_with(AtOnce, 5, of_five(Bounds { tombstones: 1, ..REMOVAL }));
}

#[test]
fn four_replicas_lose_nothing_while_a_fifth_is_added() {
    holds_with(AtOnce, 4, of_five(ADDITION));
}

#[test]
#[ignore = "a long search"]
fn three_replicas_lose_nothing_while_one_is_replaced_and_another_reboots() {
    holds_with(AtOnce, 3, Bounds { reboots: 1, ..REPLACEMENT });
}

#[test]
#[ignore = "a long search"]
fn five_replicas_lose_nothing_to_a_change_with_an_election_or_a_reboot() {
    holds_with(AtOnce, 5, Bounds { elections: 1, ..of_five(REMOVAL) });
    holds_with(AtOnce, 5, Bounds { reboots: 1, ..of_five(REMOVAL) });
    holds_with(AtOnce, 5, of_five(ADDITION));
}

#[test]
fn waiting_only_for_the_voters_of_the_newest_log_is_caught() {
    let by_the_first_rule = |founders, bounds| Recovery {
        next_step: by_the_newest_log,
        ..Recovery::new(founders, bounds, AtOnce)
    };
    for (what, founders, bounds) in [
        (
            "a newcomer that the newest log has as a learner",
            3,
            Bounds { elections: 0, ..REPLACEMENT },
        ),
        ("a removal that never committed", 3, REMOVAL),
        ("a newcomer, with two old disks", 4, of_five(ADDITION)),
        ("a removal, with two old disks", 5, Bounds { elections: 1, ..of_five(REMOVAL) }),
    ] {
        let steps = counterexample(by_the_first_rule(founders, bounds), NOTHING_LOST).expect(what);
        println!("{what}: an entry is lost in {} steps: {steps:?}", steps.len());
    }
    // With fixed members that rule was sound.
    verify(by_the_first_rule(3, Bounds { reboots: 1, ..ONE_OLD_DISK }));
}

#[test]
fn a_tombstone_for_a_key_that_may_yet_be_added_is_caught() {
    let bounds = Bounds { tombstones: 1, ..REPLACEMENT };
    let model = Recovery { bug: Some(Bug::SkipsBarring), ..Recovery::new(3, bounds, AtOnce) };
    let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
    println!("without barring an entry is lost in {} steps: {steps:?}", steps.len());
}

#[test]
fn three_replicas_lose_nothing_to_a_home_that_was_left_behind() {
    holds(3, Bounds { writes: 1, elections: 2, returns: 2, ..MOVE });
    holds_with(AtOnce, 3, Bounds { writes: 1, moves: 2, ..MOVE });
}

#[test]
fn three_replicas_lose_nothing_to_a_move_while_another_reboots() {
    holds_with(AtOnce, 3, Bounds { writes: 1, reboots: 1, ..MOVE });
}

#[test]
fn three_replicas_lose_nothing_to_a_move_while_the_members_change() {
    holds_with(AtOnce, 3, Bounds { removals: 1, ..MOVE });
    holds_with(AtOnce, 2, Bounds { additions: 1, ..MOVE });
}

#[test]
fn three_replicas_lose_nothing_to_a_home_that_was_left_before_the_upgrade() {
    holds_with(AtOnce, 3, UPGRADE);
}

#[test]
fn five_replicas_lose_nothing_to_two_homes_that_were_left_behind() {
    holds_with(AtOnce, 5, TWO_MOVES);
}

#[test]
fn five_replicas_lose_nothing_to_a_home_that_was_left_behind_and_an_old_disk() {
    holds_with(AtOnce, 5, Bounds { old_disks: 1, elections: 0, ..MOVE });
}

#[test]
fn five_replicas_lose_nothing_to_a_home_that_was_left_behind_and_an_election() {
    holds_with(AtOnce, 5, MOVE);
}

#[test]
fn three_replicas_lose_nothing_to_a_move_that_is_vouched_for() {
    holds(3, VOUCHED_MOVE);
}

#[test]
fn three_replicas_lose_nothing_to_a_vouched_move_and_a_reboot() {
    holds_with(AtOnce, 3, Bounds { reboots: 1, elections: 0, ..VOUCHED_MOVE });
}

#[test]
fn three_replicas_lose_nothing_to_two_moves_of_which_one_is_vouched_for() {
    holds_with(AtOnce, 3, VOUCHED_SECOND_MOVE);
}

#[test]
fn three_replicas_lose_nothing_to_a_vouched_move_while_the_members_change() {
    holds_with(AtOnce, 3, Bounds { writes: 0, removals: 1, ..VOUCHED_MOVE });
}

#[test]
#[ignore = "a long search"]
fn three_replicas_lose_nothing_to_a_vouched_move_around_the_upgrade() {
    holds_with(AtOnce, 3, Bounds { upgrades: 1, ..VOUCHED_MOVE });
}

#[test]
fn a_move_that_release_0_5_vouched_for_loses_nothing_unless_its_witness_is_believed() {
    let bounds = Bounds { upgrades: 1, elections: 0, ..VOUCHED_MOVE };
    let earlier = Earlier::VouchedAnywhere;
    let model = |bug| Recovery { bug, earlier, ..Recovery::new(3, bounds, AtOnce) };
    println!("{} states", verify(model(None)));
    let steps = counterexample(model(Some(Bug::TrustsOldWitness)), NOTHING_LOST);
    println!("an entry is lost by {:?}", steps.expect("the bug is found"));
}

#[test]
fn five_replicas_lose_nothing_to_a_vouched_move() {
    holds_with(AtOnce, 5, Bounds { elections: 0, ..VOUCHED_MOVE });
}

#[test]
fn a_member_that_missed_a_replacement_must_store_the_newcomers_start() {
    let bounds = Bounds { additions: 1, removals: 1, reboots: 1, ..MOVE };
    // 3 replaces 2, and 1 hears nothing of it.
    let opening = &[
        Change(0, AddLearner(3)),
        Replicate(0, 2),
        Replicate(0, 3),
        Change(0, Promote(3)),
        Replicate(0, 2),
        Replicate(0, 3),
        Change(0, Remove(2)),
        Replicate(0, 3),
    ];
    let model = |bug| Recovery { bug, opening, ..Recovery::new(3, bounds, AtOnce) };
    println!("{} states after a replacement", verify(model(None)));
    for bug in [false, true].map(|if_trusted| Bug::IgnoresStrangersStart { if_trusted }) {
        let steps = counterexample(model(Some(bug)), NOTHING_LOST).expect("the bug is found");
        println!("{bug:?}: an entry is lost in {} steps: {steps:?}", steps.len());
    }
}

#[test]
fn each_part_of_the_rule_of_starts_is_needed() {
    for (bug, founders, bounds) in [
        (Bug::RecordsNoStarts, 3, Bounds { writes: 1, ..MOVE }),
        (Bug::RecordsNoStarts, 5, TWO_MOVES),
        (Bug::TrustsOldWitness, 3, UPGRADE),
        (Bug::VouchesAnywhere, 3, VOUCHED_MOVE),
        (Bug::KeepsRecordOfErasure, 3, VOUCHED_SECOND_MOVE),
    ] {
        let model = Recovery { bug: Some(bug), ..Recovery::new(founders, bounds, AtOnce) };
        let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
        println!("{bug:?}: an entry is lost in {} steps: {steps:?}", steps.len());
    }
}

/// The same, with a restart that loses what was not stored.
fn crashing(bounds: Bounds) -> Bounds {
    Bounds { crashes: 1, ..bounds }
}

#[test]
fn a_crash_forgets_no_move_unless_previews_stand_in_for_the_log() {
    let bounds = crashing(Bounds { writes: 1, ..MOVE });
    holds(3, bounds);
    let model = Recovery { bug: Some(Bug::Previews), ..plain(3, bounds) };
    let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
    println!("an entry is lost in {} steps: {steps:?}", steps.len());
}

#[test]
fn a_sole_voter_that_crashes_as_it_grows_loses_nothing_unless_it_sends_first() {
    for bounds in [ADDITION, Bounds { additions: 1, ..MOVE }].map(crashing) {
        holds(1, bounds);
        let model = Recovery { bug: Some(Bug::SoleVoterSendsFirst), ..plain(1, bounds) };
        let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
        println!("an entry is lost in {} steps: {steps:?}", steps.len());
    }
}

#[test]
fn a_leader_that_crashes_with_entries_sent_loses_nothing() {
    holds(3, crashing(ONE_OLD_DISK));
    holds_with(AtOnce, 3, crashing(REMOVAL));
    holds_with(AtOnce, 2, crashing(ADDITION));
    holds_with(AtOnce, 3, crashing(Bounds { elections: 0, ..VOUCHED_MOVE }));
}

#[test]
#[ignore = "a long search"]
fn a_crash_loses_nothing_beside_the_other_faults() {
    for (founders, bounds) in [
        (1, GROWTH),
        (1, Bounds { additions: 1, ..VOUCHED_MOVE }),
        (1, Bounds { old_disks: 0, reboots: 1, vouches: 1, ..ADDITION }),
        (2, Bounds { additions: 1, ..MOVE }),
        (3, Bounds { reboots: 1, ..ONE_OLD_DISK }),
        (3, Bounds { reboots: 1, ..MOVE }),
        (3, Bounds { removals: 1, ..MOVE }),
        (3, VOUCHED_MOVE),
        (3, Bounds { elections: 0, ..REPLACEMENT }),
        (5, Bounds { elections: 0, writes: 1, ..MOVE }),
    ] {
        holds_with(AtOnce, founders, crashing(bounds));
    }
    holds(3, Bounds { crashes: 2, ..MOVE });
}
