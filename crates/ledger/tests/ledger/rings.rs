use countdown_model::command::Command;
use countdown_model::refill::Report;
use countdown_model::refill::Verdict::*;
use countdown_model::ring::{RingReport, SeatWish, SeatWord};
use countdown_model::{CapId, Hash, Scope};

use crate::world::*;

const KEEP: SeatWish = SeatWish::Keep;
const LEFT: SeatWish = SeatWish::None;

pub fn ask(key: u8) -> SeatWish {
    SeatWish::Ask(Hash([key; 32]))
}

pub fn in_ring(report: Report, passed: u64, received: u64, seat: SeatWish) -> Report {
    Report { ring: Some(Box::new(RingReport { passed, received, seat })), ..report }
}

fn key_word(key: u8) -> SeatWord {
    SeatWord::Key(Box::new(Hash([key; 32])))
}

/// A line that has no unit offers `key`.
fn sit(world: &mut World, peer: &str, cap: CapId, key: u8) -> SeatWord {
    world.update(peer, in_ring(report(cap, 0, 0, 0), 0, 0, ask(key))).seat
}

/// p0 and p1 are seated, and p0 has 40 of 1,000 units.
fn ring_of_two() -> (World, CapId) {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    assert_eq!(
        [sit(&mut world, "p0", cap, 1), sit(&mut world, "p1", cap, 2)],
        [1, 1].map(key_word)
    );
    world.update("p0", in_ring(report(cap, 0, 0, 40), 0, 0, KEEP));
    (world, cap)
}

/// Free, outstanding, served and forfeited.
fn units(world: &World, cap: CapId) -> [u64; 4] {
    let units = world.show(cap).units;
    [units.free, units.outstanding, units.served, units.forfeited]
}

fn asked_to_leave(world: &mut World) -> Vec<&'static str> {
    let notices = std::mem::take(&mut world.out);
    let asked = |peer: &&str| {
        let own = notices.iter().filter(|(to, _)| *to == key(peer));
        own.flat_map(|(_, notice)| &notice.updates).any(|update| update.seat == SeatWord::Leave)
    };
    PEERS.into_iter().filter(asked).collect()
}

#[test]
fn the_receipt_is_exact_whichever_end_of_a_voucher_has_reported() {
    for reporters in [&[][..], &["p0"], &["p1"], &["p0", "p1"], &["p1", "p0"]] {
        let (mut world, cap) = ring_of_two();
        for &peer in reporters {
            let (passed, received) = if peer == "p0" { (30, 0) } else { (0, 30) };
            world.update(peer, in_ring(report(cap, 0, passed, 0), passed, received, KEEP));
        }
        let receipt = world.revoke(cap);
        assert_eq!(receipt.outstanding, 40, "after {reporters:?}");
        assert_eq!(receipt.held_by.iter().map(|holding| holding.units).sum::<u64>(), 40);
    }
}

#[test]
fn a_lost_voucher_is_freed_only_when_the_last_seat_is_empty() {
    let (mut world, cap) = ring_of_two();
    world.update("p0", in_ring(report(cap, 0, 40, 0), 30, 0, LEFT));
    assert_eq!(units(&world, cap), [970, 30, 0, 0]);
    world.update("p1", report(cap, 0, 0, 0));
    assert_eq!(units(&world, cap), [1_000, 0, 0, 0]);
    assert_eq!(world.ledger.totals().lines, 0);
    assert_eq!(sit(&mut world, "p1", cap, 3), key_word(3));
}

#[test]
fn a_dead_seat_costs_only_what_no_living_line_turns_out_to_have() {
    let (mut world, cap) = ring_of_two();
    world.start("p0", place(0, 1, 0)).unwrap();
    assert_eq!(asked_to_leave(&mut world), ["p1"]);
    assert_eq!(units(&world, cap), [960, 40, 0, 0]);
    assert_eq!(sit(&mut world, "p2", cap, 3), SeatWord::None);
    world.update("p1", in_ring(report(cap, 5, 0, 0), 0, 30, LEFT));
    assert_eq!(units(&world, cap), [960, 25, 5, 10]);
}

#[test]
fn a_voucher_for_a_seat_that_died_is_forfeited() {
    let (mut world, cap) = ring_of_two();
    world.start("p1", place(0, 1, 0)).unwrap();
    world.update("p0", in_ring(report(cap, 0, 40, 0), 30, 0, LEFT));
    assert_eq!(units(&world, cap), [970, 0, 0, 30]);
}

#[test]
fn a_ring_dissolves_when_a_seated_run_is_no_longer_trusted() {
    let (previous, address) = (Some(World::new().runs["p1"]), "p1:1".into());
    let commands = [
        ("owner", Command::Dismiss { share: name("reel"), peer: name("p1") }),
        ("admin", remove("p1", false)),
        ("p1", Command::StartRun { previous, whereabouts: place(1, 0, 0), address }),
    ];
    for (by, command) in commands {
        let (mut world, cap) = ring_of_two();
        world.ok(by, command);
        assert_eq!(asked_to_leave(&mut world), ["p0", "p1"]);
        let again = world.update("p0", in_ring(report(cap, 0, 0, 40), 0, 0, ask(4)));
        assert_eq!(again.seat, SeatWord::Leave);
    }
}

#[test]
fn the_key_goes_only_to_an_appointed_peer_of_a_live_ample_leaf_that_it_does_not_hold() {
    let (mut world, cap) = ring_of_two();
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p3") });
    assert_eq!(sit(&mut world, "p3", cap, 9), SeatWord::None);
    let scope = Scope::everything();
    world.ok("owner", Command::Appoint { share: name("reel"), peer: name("ann"), scope });
    world.start("ann", place(0, 0, 0)).unwrap();
    assert_eq!(sit(&mut world, "ann", cap, 9), SeatWord::None);
    world.revoke(cap);
    assert_eq!(sit(&mut world, "p2", cap, 9), SeatWord::None);
    for (count, word) in [(127, SeatWord::None), (128, key_word(9))] {
        let cap = world.grant("ann", count);
        assert_eq!(sit(&mut world, "p2", cap, 9), word);
    }
}

#[test]
fn a_line_with_no_seat_moves_nothing() {
    let (mut world, cap) = ring_of_two();
    world.refill("p2", report(cap, 0, 0, 4));
    for (served, returned, passed, received) in [(9, 0, 0, 9), (0, 4, 4, 0)] {
        let moved = in_ring(report(cap, served, returned, 0), passed, received, KEEP);
        assert_eq!(world.refill("p2", moved), (4, Parked));
        assert_eq!(units(&world, cap), [956, 44, 0, 0]);
    }
}

#[test]
fn forged_vouchers_take_no_more_from_a_count_than_was_out() {
    let (mut world, cap) = ring_of_two();
    world.update("p1", in_ring(report(cap, 5_000, 0, 0), 0, 5_000, LEFT));
    assert_eq!(units(&world, cap), [960, 0, 40, 0]);
    world.update("p0", report(cap, 0, 40, 0));
    assert_eq!(units(&world, cap), [960, 0, 40, 0]);
    assert_eq!(world.ledger.totals().lines, 0);
}

#[test]
fn a_leaf_whose_vouchers_were_forged_never_has_a_ring_again() {
    let (mut world, cap) = ring_of_two();
    world.update("p1", in_ring(report(cap, 41, 0, 0), 0, 41, KEEP));
    assert_eq!(asked_to_leave(&mut world), ["p0"]);
    world.update("p1", in_ring(report(cap, 41, 0, 0), 0, 41, LEFT));
    world.update("p0", report(cap, 0, 40, 0));
    assert_eq!(world.ledger.totals().lines, 0);
    assert_eq!(sit(&mut world, "p2", cap, 3), SeatWord::None);
    assert_eq!(world.refill("p3", report(cap, 0, 0, 5)), (5, Open));
}

#[test]
fn after_a_forgery_no_new_leaf_of_that_grant_has_a_ring() {
    let mut world = World::new();
    let (grant, other) = (world.grant("ann", 1_000), world.grant("ann", 1_000));
    let first = world.delegate(grant, "ann", 1_000, true);
    assert_eq!(sit(&mut world, "p0", first, 1), key_word(1));
    world.update("p0", in_ring(report(first, 64, 0, 0), 0, 64, LEFT));
    let second = world.delegate(grant, "ann", 1_000, true);
    for (cap, word) in [(second, SeatWord::None), (grant, SeatWord::None), (other, key_word(2))] {
        assert_eq!(sit(&mut world, "p1", cap, 2), word);
    }
    assert_eq!(world.refill("p2", report(second, 0, 0, 5)), (5, Open));
}

#[test]
fn a_line_that_waits_behind_its_own_run_wakes_when_that_passes_its_units_on() {
    let (mut world, cap) = ring_of_two();
    world.update("p0", in_ring(report(cap, 0, 0, 48), 0, 0, KEEP));
    assert_eq!(world.refill("p0", Report { line: 2, ..report(cap, 0, 0, 1) }), (0, Parked));
    world.out.clear();
    world.update("p0", in_ring(report(cap, 0, 48, 48), 48, 0, KEEP));
    assert_eq!(world.pushes(), [("p0", 1, Open)]);
}

#[test]
fn a_ring_that_held_nothing_dissolves_when_it_draws_on_a_pool_that_others_wait_for() {
    let mut world = World::new();
    let pool = world.grant("ann", 128);
    let [seated, sibling] = ["bob", "cy"].map(|to| world.delegate(pool, to, 128, true));
    assert_eq!(sit(&mut world, "p0", seated, 1), key_word(1));
    world.delegate(pool, "ann", 127, false);
    world.refill("p1", report(pool, 0, 0, 1));
    world.update("p0", in_ring(report(seated, 0, 0, 1), 0, 0, KEEP));
    assert_eq!(world.refill("p2", report(sibling, 0, 0, 1)), (0, Parked));
    world.refill("p1", report(pool, 0, 1, 0));
    assert_eq!(world.show(seated).units.outstanding, 1);
    assert_eq!(asked_to_leave(&mut world), ["p0"]);
}
