//! Leaves whose reads have piled up on several peers.

use countdown_ledger::records_touched;
use countdown_model::Scope;
use countdown_model::refill::Verdict::*;

use crate::world::*;

#[test]
fn a_small_remainder_is_kept_for_the_next_grant() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    world.fill_window(cap);
    world.refill("p2", report(cap, 0, 0, 500));
    world.refill("p3", report(cap, 0, 0, 500));
    world.pushes();
    world.refill("p0", report(cap, 48, 0, 48));
    assert_eq!(world.pushes(), [("p2", 38, Parked)]);
}

#[test]
fn the_little_that_silent_peers_leave_still_goes_round() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    assert_eq!(world.refill("p0", report(cap, 0, 0, 500)), (48, Parked));
    assert_eq!(world.refill("p1", report(cap, 0, 0, 12)), (12, Recall));
    assert_eq!(world.refill("p2", report(cap, 0, 0, 3)), (3, Recall));
    assert_eq!(world.refill("p3", report(cap, 0, 0, 4)), (1, Parked));
    assert_eq!(world.refill("p2", report(cap, 0, 0, 6)), (3, Parked));
    let (mut second, mut third) = (3, 1);
    for _ in 0..4 {
        second = world.refill("p2", report(cap, second, 0, 6)).0;
        third = world.refill("p3", report(cap, third, 0, 4)).0;
    }
    assert_eq!((second, third), (6, 4));
}

#[test]
fn a_report_costs_no_more_behind_a_long_queue() {
    let [short, long] = [4, 40].map(|queued| {
        let mut world = World::new();
        let cap = world.grant("ann", 1_000);
        world.fill_window(cap);
        for peer in (0..queued).map(|number| format!("q{number}")) {
            world.add_peer(&peer, Scope::everything());
            assert_eq!(world.refill(&peer, report(cap, 0, 0, 500)).1, Parked);
        }
        let batch = world.next_batch(world.runs["p0"], vec![report(cap, 48, 0, 48)]);
        let before = records_touched();
        world.leader.refill(key("p0"), &batch, &mut world.out);
        records_touched() - before
    });
    assert!(long <= short + short / 4, "{long} against {short}");
}
