//! Searches of the refill protocol. `--nocapture` shows their sizes.

use countdown_state_search::refill::{Bounds, Bug, NOTHING_STRANDED, PROMISE_2, PROMISE_3, Refill};
use countdown_state_search::{counterexample, verify};

const PLENTY: Bounds = Bounds {
    count: 1_000,
    pooled: false,
    bursts: 2,
    batches: 4,
    pauses: 0,
    releases: 0,
    starts: 0,
    revocations: 0,
    hops: false,
    elections: 0,
};
const HOPPING: Bounds = Bounds { hops: true, ..PLENTY };
/// Fewer units than two bursts need.
const SCARCE: Bounds = Bounds { count: 50, ..PLENTY };

fn holds(bounds: Bounds) {
    println!("{} states within {bounds:?}", verify(Refill::new(bounds, None)));
}

fn breaks(bug: Bug, bounds: Bounds, property: &'static str) {
    let steps = counterexample(Refill::new(bounds, Some(bug)), property);
    println!("{bug:?} is found in {} steps", steps.expect("the bug is found").len());
}

#[test]
fn a_contended_window_survives_a_revocation() {
    holds(Bounds { revocations: 1, ..PLENTY });
    holds(Bounds { revocations: 1, ..HOPPING });
}

#[test]
fn a_count_that_runs_out_is_never_overdrawn() {
    holds(Bounds { bursts: 3, ..SCARCE });
}

#[test]
fn pooled_leaves_never_overdraw_their_pool() {
    holds(Bounds { pooled: true, ..SCARCE });
}

#[test]
fn timers_that_fire_at_any_moment_lose_nothing() {
    holds(Bounds { pauses: 1, ..PLENTY });
    holds(Bounds { pauses: 1, ..HOPPING });
}

#[test]
fn a_reader_may_leave_at_any_moment() {
    holds(Bounds { releases: 1, ..PLENTY });
    holds(Bounds { releases: 1, ..HOPPING });
}

#[test]
fn a_restart_or_a_copy_of_a_paused_peer_adds_no_units() {
    holds(Bounds { starts: 1, batches: 3, ..SCARCE });
}

#[test]
fn a_revocation_binds_restarted_and_copied_peers() {
    holds(Bounds { starts: 1, revocations: 1, batches: 2, ..PLENTY });
}

#[test]
fn advances_outlast_a_change_of_leader() {
    holds(Bounds { elections: 1, ..HOPPING });
}

#[test]
fn a_revocation_covers_the_advances_of_a_fallen_leader() {
    holds(Bounds { elections: 1, revocations: 1, batches: 3, ..HOPPING });
}

#[test]
fn a_peer_that_dies_with_advances_adds_no_units() {
    holds(Bounds { elections: 1, starts: 1, batches: 3, ..HOPPING });
}

#[test]
#[ignore = "a long search"]
fn renunciations_outlast_a_change_of_leader() {
    holds(Bounds { elections: 1, pauses: 1, ..HOPPING });
}

#[test]
#[ignore = "a long search"]
fn longer_conversations_keep_the_promises() {
    holds(Bounds { bursts: 3, batches: 5, releases: 1, ..PLENTY });
}

#[test]
#[ignore = "a long search"]
fn all_faults_together_keep_the_promises() {
    holds(Bounds { pauses: 1, starts: 1, revocations: 1, batches: 3, ..SCARCE });
}

#[test]
fn a_grant_before_its_commit_is_caught() {
    breaks(Bug::GrantBeforeCommit, SCARCE, PROMISE_3);
}

#[test]
fn reuse_after_a_restart_is_caught() {
    breaks(Bug::ReuseAfterRestart, Bounds { starts: 1, revocations: 1, ..PLENTY }, PROMISE_2);
}

#[test]
fn a_window_for_each_peer_is_caught() {
    breaks(Bug::WindowPerPeer, Bounds { revocations: 1, ..PLENTY }, PROMISE_2);
}

#[test]
fn reclaiming_on_a_timeout_is_caught() {
    breaks(Bug::ReclaimOnTimeout, Bounds { revocations: 1, ..PLENTY }, PROMISE_2);
}

#[test]
fn a_peer_that_makes_no_claims_is_caught() {
    breaks(Bug::NoClaims, Bounds { elections: 1, ..HOPPING }, NOTHING_STRANDED);
}

#[test]
fn units_that_the_ledger_never_booked_are_caught() {
    breaks(Bug::GrantBeforeCommit, PLENTY, NOTHING_STRANDED);
}
