//! Searches of dispensers. `--nocapture` shows their sizes.

use countdown_state_search::lending::{Bounds, Bug, COVERED, Lending};
use countdown_state_search::{counterexample, verify};

const CALM: Bounds = Bounds {
    cold: false,
    bursts: 1,
    batches: 3,
    pauses: 0,
    releases: 0,
    retirements: 0,
    successor: false,
    restarts: 0,
    revocations: 0,
    elections: 0,
    lies: 0,
};

fn holds(bounds: Bounds) {
    println!("{} states within {bounds:?}", verify(Lending::new(bounds, None)));
}

fn breaks(bug: Bug, bounds: Bounds) {
    let steps = counterexample(Lending::new(bounds, Some(bug)), COVERED);
    println!("{bug:?} is found in {} steps", steps.expect("the bug is found").len());
}

#[test]
fn loans_that_contend_survive_a_revocation() {
    holds(Bounds { bursts: 2, revocations: 1, ..CALM });
}

#[test]
fn a_retired_dispenser_that_lives_on_adds_no_units() {
    holds(Bounds { retirements: 1, ..CALM });
}

#[test]
#[ignore = "a longer search"]
fn nor_does_its_successor() {
    holds(Bounds { retirements: 1, successor: true, ..CALM });
}

#[test]
fn a_guest_may_be_released_and_its_dispenser_retired_at_any_moment() {
    holds(Bounds { releases: 1, retirements: 1, ..CALM });
}

#[test]
#[ignore = "longer searches"]
fn a_first_enrolment_may_meet_an_election_or_a_retirement() {
    holds(Bounds { cold: true, elections: 1, ..CALM });
    holds(Bounds { cold: true, retirements: 1, ..CALM });
}

#[test]
fn a_guests_timers_may_fire_at_any_moment() {
    holds(Bounds { pauses: 1, ..CALM });
}

#[test]
fn a_dead_guest_forfeits_only_its_own_loans() {
    holds(Bounds { restarts: 1, ..CALM });
}

#[test]
fn a_change_of_leader_loses_nothing() {
    holds(Bounds { elections: 1, batches: 4, ..CALM });
}

#[test]
fn a_liar_frees_none_of_an_honest_guests_units() {
    holds(Bounds { lies: 1, revocations: 1, batches: 2, ..CALM });
}

#[test]
fn nor_does_it_when_the_dispenser_retires() {
    holds(Bounds { lies: 1, retirements: 1, batches: 2, ..CALM });
}

#[test]
#[ignore = "longer searches"]
fn several_faults_together() {
    let retired = Bounds { retirements: 1, ..CALM };
    holds(Bounds { bursts: 2, ..retired });
    holds(Bounds { restarts: 1, ..retired });
}

#[test]
#[ignore = "longer searches"]
fn two_lies_and_a_guest_that_returns() {
    holds(Bounds { lies: 2, revocations: 1, batches: 2, ..CALM });
    holds(Bounds { lies: 2, retirements: 1, batches: 2, ..CALM });
    holds(Bounds { releases: 1, retirements: 1, batches: 4, ..CALM });
}

#[test]
fn bugs_in_lending_are_found() {
    breaks(Bug::TellBeforeCommit, Bounds { bursts: 2, batches: 4, ..CALM });
    breaks(Bug::WriteOffGuest, Bounds { revocations: 1, batches: 2, ..CALM });
    breaks(Bug::AnyKey, Bounds { lies: 1, revocations: 1, batches: 2, ..CALM });
}

#[test]
fn bugs_in_retiring_are_found() {
    let retired = Bounds { retirements: 1, ..CALM };
    breaks(Bug::ForgetGuests, retired);
    breaks(Bug::ClearEarly, retired);
    breaks(Bug::ReleaseWhatIsOwed, Bounds { releases: 1, ..retired });
    breaks(Bug::StaleList, Bounds { releases: 1, batches: 4, ..retired });
}
