//! Searches of the ledger's rules for reserves. `--nocapture` shows their sizes.

use countdown_state_search::reserves::{
    Bounds, Bug, DEBT_LEAK, POOL_SPARED, PROMISE_2, PROMISE_3, Reserves, WINDOW_COVERS,
};
use countdown_state_search::{counterexample, verify};

const GRANTS: Bounds = Bounds {
    grants: 2,
    revocations: 0,
    debts: 0,
    repeats: 0,
    top_ups: 0,
    advances: 0,
    renunciations: 0,
    deaths: 0,
};
const REVOKING: Bounds = Bounds { revocations: 1, ..GRANTS };
const OWING: Bounds = Bounds { debts: 1, top_ups: 1, ..GRANTS };

/// One leaf at two peers.
const FENCE: Reserves =
    Reserves { count: 5, lines: &[0, 0], liar: false, bounds: REVOKING, bug: None };
/// Two leaves at one peer each.
const POOL: Reserves = Reserves { count: 6, lines: &[0, 1], ..FENCE };
const DEBT: Reserves = Reserves { count: 4, bounds: Bounds { repeats: 1, ..OWING }, ..POOL };
const LONG_DEBT: Reserves = Reserves { bounds: Bounds { grants: 3, ..OWING }, ..DEBT };
const LOST_DEBT: Reserves = Reserves { bounds: Bounds { deaths: 1, ..LONG_DEBT.bounds }, ..DEBT };
const TWO_DEBTS: Reserves = Reserves { bounds: Bounds { debts: 2, ..OWING }, ..DEBT };
const LIAR: Reserves = Reserves { liar: true, bounds: Bounds { debts: 1, ..REVOKING }, ..FENCE };
const ADVANCE: Reserves = Reserves { bounds: Bounds { advances: 1, ..REVOKING }, ..FENCE };
const DEAF: Reserves =
    Reserves { lines: &[0], bounds: Bounds { renunciations: 1, debts: 1, ..REVOKING }, ..FENCE };

fn holds(model: Reserves) {
    let bounds = model.bounds;
    println!("{} states within {bounds:?}", verify(model));
}

#[test]
fn a_fence_binds_reserves_before_its_sweep() {
    holds(FENCE);
}

#[test]
fn pooled_leaves_keep_their_count_through_a_revocation_and_a_death() {
    holds(Reserves { bounds: Bounds { deaths: 1, ..REVOKING }, ..POOL });
}

#[test]
fn a_debt_leaks_only_windows() {
    holds(DEBT);
}

#[test]
fn a_liar_raises_no_honest_peers_limit() {
    holds(LIAR);
    holds(Reserves { lines: &[0, 1], bounds: OWING, ..LIAR });
}

#[test]
fn a_deposed_leaders_advance_renews_no_allowance() {
    holds(ADVANCE);
}

#[test]
fn a_deaf_peer_renounces_a_whole_reserve() {
    holds(DEAF);
}

#[test]
#[ignore = "a long search"]
fn longer_histories_hold_too() {
    holds(LONG_DEBT);
    holds(LOST_DEBT);
    holds(Reserves { bounds: Bounds { grants: 3, ..REVOKING }, lines: &[0, 0, 1], ..FENCE });
    holds(TWO_DEBTS);
    holds(Reserves { bounds: Bounds { revocations: 1, deaths: 1, ..OWING }, ..DEBT });
    holds(Reserves { bounds: Bounds { advances: 1, ..OWING }, count: 5, ..DEBT });
}

#[test]
fn each_rule_is_needed() {
    let cases = [
        (Bug::StopsAtSweep, FENCE, PROMISE_2),
        (Bug::GrantBehindFence, FENCE, PROMISE_2),
        (Bug::MarkEndsEarly, FENCE, PROMISE_2),
        (Bug::UpdateRenewsStopped, FENCE, PROMISE_2),
        (Bug::SettlesWindowFirst, FENCE, WINDOW_COVERS),
        (Bug::GrantLowersPart, FENCE, WINDOW_COVERS),
        (Bug::NarrowsPastGrant, FENCE, PROMISE_2),
        (Bug::LateUpdateSetsAllowance, FENCE, PROMISE_2),
        (Bug::NarrowsPlainLine, DEBT, DEBT_LEAK),
        (Bug::DebtStopsNothing, DEBT, DEBT_LEAK),
        (Bug::ReserveInDebt, DEBT, DEBT_LEAK),
        (Bug::DebtPutOffForReserves, LONG_DEBT, DEBT_LEAK),
        (Bug::ForfeitFreesReserves, LOST_DEBT, DEBT_LEAK),
        (Bug::SecondDebtPutOff, TWO_DEBTS, DEBT_LEAK),
        (Bug::BoundByLeaf, POOL, POOL_SPARED),
        (Bug::AdvanceRenews, ADVANCE, PROMISE_2),
        (Bug::RenouncesAWindow, DEAF, PROMISE_3),
        (Bug::BelievesTotals, LIAR, PROMISE_3),
    ];
    for (bug, model, property) in cases {
        let steps = counterexample(Reserves { bug: Some(bug), ..model }, property);
        let steps = steps.unwrap_or_else(|| panic!("{bug:?} is not found"));
        println!("{bug:?} is found in {} steps", steps.len());
    }
}
