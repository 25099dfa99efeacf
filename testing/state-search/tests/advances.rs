//! Searches of the rules for advances. `--nocapture` shows their sizes.

use countdown_state_search::advances::{
    Advances, Bounds, Bug, EXACT, PROMISE_2, PROMISE_3, WINDOW_COVERS,
};
use countdown_state_search::{counterexample, verify};

const FAILOVER: Bounds = Bounds {
    batches: 3,
    elections: 1,
    revocations: 0,
    deaths: 0,
    idlings: 0,
    renunciations: 0,
    rotations: 0,
    elsewhere: false,
    liar: false,
};
const SILENCE: Bounds = Bounds { batches: 2, renunciations: 1, ..FAILOVER };
const ROTATING: Bounds = Bounds { batches: 2, rotations: 2, ..FAILOVER };

fn holds(bounds: Bounds) {
    println!("{} states within {bounds:?}", verify(Advances { bounds, bug: None }));
}

#[test]
fn a_revocation_binds_a_deposed_leader() {
    holds(Bounds { revocations: 1, ..FAILOVER });
}

#[test]
fn a_dead_witness_costs_units_and_adds_none() {
    holds(Bounds { deaths: 1, ..FAILOVER });
}

#[test]
fn idle_credit_and_enrolments_end_safely() {
    holds(Bounds { idlings: 1, ..FAILOVER });
}

#[test]
fn keys_may_change_at_any_moment() {
    holds(ROTATING);
}

#[test]
fn credit_need_not_wait_for_a_peer_of_other_paths() {
    holds(Bounds { elsewhere: true, deaths: 1, ..FAILOVER });
}

#[test]
fn a_liar_frees_nothing_that_an_honest_peer_holds() {
    holds(Bounds { liar: true, ..FAILOVER });
}

#[test]
fn claims_outlast_a_second_change_of_leader() {
    holds(Bounds { elections: 2, ..FAILOVER });
}

#[test]
fn a_renunciation_may_arrive_at_any_time() {
    holds(SILENCE);
    holds(Bounds { liar: true, ..SILENCE });
}

#[test]
#[ignore = "a long search"]
fn renunciations_hold_in_longer_histories() {
    holds(Bounds { revocations: 1, ..SILENCE });
    holds(Bounds { deaths: 1, ..SILENCE });
    holds(Bounds { elections: 2, ..SILENCE });
    holds(Bounds { renunciations: 2, ..SILENCE });
    holds(Bounds { batches: 3, ..SILENCE });
}

#[test]
#[ignore = "a long search"]
fn longer_histories_hold_too() {
    holds(Bounds { batches: 4, ..FAILOVER });
    holds(Bounds { batches: 4, elections: 2, liar: true, ..FAILOVER });
    holds(Bounds { batches: 4, idlings: 1, ..FAILOVER });
}

#[test]
#[ignore = "a long search"]
fn all_faults_together_hold_too() {
    holds(Bounds { revocations: 1, deaths: 1, idlings: 1, ..FAILOVER });
}

#[test]
fn a_claim_after_a_lost_renunciation_needs_its_rule() {
    let (bounds, bug) = (Bounds { batches: 3, ..SILENCE }, Some(Bug::ClaimOnOldLine));
    assert!(counterexample(Advances { bounds, bug }, WINDOW_COVERS).is_some());
}

#[test]
fn each_rule_is_needed() {
    let cases = [
        (Bug::UncommittedCredit, FAILOVER, WINDOW_COVERS),
        (Bug::UncommittedEnrolment, FAILOVER, WINDOW_COVERS),
        (Bug::OtherPaths, Bounds { elsewhere: true, ..FAILOVER }, WINDOW_COVERS),
        (Bug::UncommittedKey, ROTATING, WINDOW_COVERS),
        (Bug::HastyKey, ROTATING, WINDOW_COVERS),
        (Bug::NoSeal, Bounds { liar: true, ..FAILOVER }, WINDOW_COVERS),
        (Bug::ClaimTwice, FAILOVER, EXACT),
        (Bug::OldLeader, FAILOVER, WINDOW_COVERS),
        (Bug::Gap, FAILOVER, WINDOW_COVERS),
        (Bug::NoForfeit, Bounds { deaths: 1, ..FAILOVER }, PROMISE_3),
        (Bug::ReceiptOfLines, Bounds { revocations: 1, ..FAILOVER }, PROMISE_2),
        (Bug::AnyCommit, FAILOVER, PROMISE_3),
        (Bug::OnePart, Bounds { batches: 4, ..FAILOVER }, WINDOW_COVERS),
        (Bug::LineLeftOpen, SILENCE, WINDOW_COVERS),
        (Bug::AdvanceAfterRenouncing, SILENCE, WINDOW_COVERS),
        (Bug::OldClaimsOnly, SILENCE, PROMISE_3),
        (Bug::LateRenunciation, SILENCE, WINDOW_COVERS),
        (Bug::ForgedRenunciation, SILENCE, WINDOW_COVERS),
    ];
    for (bug, bounds, property) in cases {
        let steps = counterexample(Advances { bounds, bug: Some(bug) }, property);
        let steps = steps.unwrap_or_else(|| panic!("{bug:?} is not found"));
        println!("{bug:?} is found in {} steps", steps.len());
    }
}
