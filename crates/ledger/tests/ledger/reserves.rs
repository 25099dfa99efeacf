//! Lines that hold more than their allowances.

use countdown_ledger::{Ledger, unfinished};
use countdown_model::CapId;
use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::most_forfeited;
use countdown_model::refill::Verdict::{Exhausted, Open, Parked, Recall, Revoked, Stopped, Trim};
use countdown_model::refill::{Batch, Report, Stops};

use crate::depots::at_depot;
use crate::world::*;

const PLENTY: u64 = 100_000;

/// From a leaf's only depot, which has had `recent` reads.
pub fn busy(cap: CapId, served: u64, returned: u64, recent: u16) -> Report {
    Report { depots: 1, ..at_depot(cap, served, returned, recent) }
}

/// p0 holds 500 of the leaf's units.
fn with_reserve() -> (World, CapId) {
    let mut world = World::new();
    let cap = world.grant("ann", PLENTY);
    let update = world.update("p0", busy(cap, 0, 0, 500));
    assert_eq!((update.granted, update.allowance), (500, 48));
    (world, cap)
}

/// The leaf has 100 units of its own. p0 holds 500, and the top-up of the rest was just taken back.
fn in_debt() -> (World, CapId) {
    let mut world = World::new();
    let (share, add) = (name("reel"), vec![name("bob")]);
    world.ok("owner", Command::ChangeOwners { share, add, remove: Vec::new() });
    let cap = world.grant("ann", 100);
    world.ok("bob", Command::TopUp { cap, reads: PLENTY });
    world.refill("p0", busy(cap, 0, 0, 500));
    assert_eq!(world.receipt("admin", remove("bob", false)).outstanding, 48);
    (world, cap)
}

/// By the header, and by the ledger as a snapshot brings it back.
fn is_stopped(world: &World, peer: &str) -> bool {
    let (run, ledger) = (world.runs[peer], Ledger::read_from(&bytes(&world.ledger)[..]).unwrap());
    world.stops.covers(run, 1) && ledger.stopped_lines().of(run).next() == Some(1)
}

#[test]
fn a_reserve_is_a_seconds_reads_and_at_most_an_eighth_of_the_count() {
    for (count, recent, reserve) in [(PLENTY, 20, 48), (PLENTY, 9_000, 1_008), (800, 500, 100)] {
        let mut world = World::new();
        let cap = world.grant("ann", count);
        assert_eq!(world.refill("p0", busy(cap, 0, 0, recent)), (reserve, Open));
    }
}

#[test]
fn a_new_leader_tops_a_reserve_up_once_a_quarter_is_spent() {
    let (mut world, cap) = with_reserve();
    world.refill("p0", busy(cap, 100, 0, 500));
    assert_eq!(world.show(cap).units.outstanding, 400);
    world.elect();
    let update = world.update("p0", busy(cap, 250, 0, 500));
    assert_eq!((update.granted, update.allowance, update.booked), (750, 48, 250));
}

#[test]
fn a_run_that_makes_no_checks_and_a_count_from_before_the_upgrade_get_none() {
    let mut world = World::new();
    let old = world.grant("ann", PLENTY);
    world.ledger = world.ledger.rolled_back_to(6);
    world.elect();
    let [own, pooled] = [false, true].map(|pooled| world.delegate(old, "ann", 9_000, pooled));
    assert_eq!([old, pooled].map(|cap| world.refill("p0", busy(cap, 0, 0, 500)).0), [48, 48]);
    let batch = world.next_batch(world.runs["p0"], vec![busy(own, 0, 0, 500)]);
    world.apply("p0", &Batch { checks: false, ..batch });
    assert_eq!(world.show(own).units.outstanding, 48);
    assert_eq!(world.refill("p0", busy(own, 12, 0, 500)), (512, Open));
}

#[test]
fn a_revocation_or_a_fence_stops_the_reserve_and_counts_only_the_allowance() {
    for slice in [1, 100] {
        let (mut world, cap) = with_reserve();
        world.set_slice(slice);
        (0..3).for_each(|_| _ = world.delegate(cap, "bob", 1, false));
        world.refill("p1", report(cap, 0, 0, 5));
        let (_, done) = world.submit("owner", world.next_request(), Command::Revoke { cap });
        world.propose();
        world.commit_one();
        assert_eq!(world.ledger.sweeps(), usize::from(slice == 1));
        assert!(is_stopped(&world, "p0") && !is_stopped(&world, "p1"));
        let Ok(Done::Revoked(receipt)) = done else { panic!("{done:?}") };
        assert_eq!((receipt.outstanding, receipt.held_by[0].units), (53, 48));

        // The mark outlasts the units beyond the allowance, and no update renews that.
        let update = world.update("p0", busy(cap, 48, 440, 500));
        assert_eq!((update.booked, update.verdict), (0, Revoked));
        assert!(is_stopped(&world, "p0"));
        world.refill("p0", busy(cap, 48, 452, 0));
        assert!(!is_stopped(&world, "p0"));
    }
}

#[test]
fn pooled_reserves_share_an_eighth_and_too_many_stops_are_not_listed() {
    let mut world = World { checked: false, ..World::new() };
    let root = Issue { leaves: Some(2_000), ..issue(&["ann"], 600_000) };
    let parent = world.issued("owner", grant(root))[0];
    let issue = issue(&["bob"; 1_900], PLENTY);
    for cap in world.issued("ann", Command::Delegate { parent, issue, pooled: true }) {
        world.refill("p0", busy(cap, 0, 0, 100));
    }
    let view = world.show(parent);
    assert_eq!(view.subtree_outstanding, 1_900 * 48);
    assert!((1_025 * 52..=600_000 / 8).contains(&(view.units.outstanding - 1_900 * 48)));
    world.revoke(parent);
    assert_eq!(world.stops, Stops::All);
    world.ledger.check().unwrap();
}

#[test]
fn a_revoked_reserve_takes_only_its_allowance_of_the_limit_on_leaves() {
    let mut world = World::new();
    let root =
        world.issued("owner", grant(Issue { leaves: Some(3), ..issue(&["ann"], PLENTY) }))[0];
    let child = world.delegate(root, "bob", 9_000, false);
    assert_eq!(world.refill("p0", busy(child, 0, 0, 500)), (500, Open));
    world.revoke(child);
    world.delegate(root, "bob", 1, false);
    assert_eq!(world.show(root).worst_leak, 2 * 64 + 48);
}

#[test]
fn a_debt_stops_the_line_until_it_has_given_all_back() {
    let (mut world, cap) = in_debt();
    assert!(is_stopped(&world, "p0"));
    assert_eq!(world.pushes(), [("p0", 500, Stopped)]);
    let update = world.update("p0", report(cap, 10, 489, 505));
    assert_eq!((update.granted, update.booked, update.verdict), (500, 0, Stopped));
    assert_eq!(world.refill("p0", report(cap, 11, 489, 505)), (505, Open));
    assert!(!is_stopped(&world, "p0"));
    assert_eq!(world.show(cap).units.granted, 100);
}

#[test]
fn a_top_up_does_not_let_a_stopped_reserve_be_granted_again() {
    let (mut world, cap) = in_debt();
    world.ok("owner", Command::TopUp { cap, reads: 96 });
    for _ in 0..2 {
        let child = world.delegate(cap, "cy", 48, true);
        assert_eq!(world.refill("p1", report(child, 0, 0, 48)).0, 48);
    }
    world.refill("p0", report(cap, 0, 500, 0));
    assert_eq!(world.show(cap).units.granted, 100 + 96);
}

#[test]
fn a_renewal_recalls_the_reserve_and_does_not_wait_long_for_a_silent_peer() {
    for (returned, lost) in [(452, 48), (0, 500)] {
        let (mut world, cap) = with_reserve();
        let renew = Command::RenewAlone { cap };
        assert!(world.ask("ann", renew.clone()).is_err() && world.pushes().is_empty());
        let id = world.next_request();
        assert_eq!(world.submit("owner", id, renew.clone()).1, Err(unfinished()));
        assert_eq!(world.pushes(), [("p0", 0, Recall)]);
        world.refill("p0", busy(cap, 0, returned, 500));
        let Ok(Done::Renewed { cap, receipt }) = world.send("owner", id, &renew) else { panic!() };
        assert_eq!((world.show(cap).units.granted, receipt.outstanding), (PLENTY - lost, 48));
    }
}

#[test]
fn a_pool_is_read_to_its_last_unit_although_a_reserve_rested_elsewhere() {
    let mut world = World::new();
    let cap = world.grant("ann", 800);
    let other = world.delegate(cap, "bob", 800, true);
    assert_eq!(world.refill("p0", busy(other, 0, 0, 500)), (100, Open));
    let read_on = |world: &mut World, mut served: u64| loop {
        match world.refill("p1", Report { need: served + 1, ..busy(cap, served, 0, 500) }) {
            (granted, _) if granted > served => served = granted,
            end => break end,
        }
    };
    assert_eq!(read_on(&mut world, 0), (700, Parked));
    assert_eq!(world.pushes(), [("p0", 0, Recall)]);
    world.refill("p0", report(other, 0, 100, 0));
    assert_eq!(read_on(&mut world, 700), (800, Exhausted));
}

#[test]
fn a_count_with_the_largest_forfeit_added_outlasts_a_crash() {
    for reads in [1, 60, 448, 449, 3_000, 7_168, PLENTY] {
        let mut world = World::new();
        let cap = world.grant("ann", reads + most_forfeited(reads));
        world.refill("p0", busy(cap, 0, 0, u16::MAX));
        world.start("p0", place(0, 0, 0)).unwrap();
        let units = world.show(cap).units;
        assert!(units.forfeited > 0 && units.free >= reads, "{units:?}");
    }
}

#[test]
fn a_sole_depot_shrinks_its_allowance_by_giving_back_when_two_more_come() {
    let (mut world, cap) = with_reserve();
    assert_eq!(world.update("p1", at_depot(cap, 0, 0, 200)).allowance, 6);
    assert_eq!(world.refill("p0", at_depot(cap, 400, 0, 200)), (500, Trim(16)));
    let reports = [at_depot(cap, 400, 84, 200), at_depot(cap, 9, 0, 200), at_depot(cap, 0, 0, 200)];
    for (peer, report) in PEERS.iter().zip(reports) {
        assert_eq!(world.update(peer, report).allowance, 16);
    }
    assert_eq!(world.show(cap).units.outstanding, 600);
}
