//! How a window is divided among a leaf's depots.

use countdown_model::CapId;
use countdown_model::refill::Report;
use countdown_model::refill::Verdict::{Open, Trim};

use crate::world::*;

/// From one of three depots, which has had `recent` reads and would like 48 spare units.
pub fn at_depot(cap: CapId, served: u64, returned: u64, recent: u16) -> Report {
    let settled = served + returned;
    Report { want: settled + 48, recent, depots: 3, ..report(cap, served, returned, settled) }
}

fn with_three_depots() -> (World, CapId) {
    let mut world = World { peers_check: false, ..World::new() };
    let cap = world.grant("ann", 100_000);
    for peer in &PEERS[..3] {
        assert_eq!(world.refill(peer, at_depot(cap, 0, 0, 100)), (16, Open));
    }
    (world, cap)
}

#[test]
fn depots_that_take_turns_keep_their_units_and_leave_some_for_a_stand_in() {
    let (mut world, cap) = with_three_depots();
    for served in (6..60).step_by(6) {
        for peer in &PEERS[..3] {
            assert_eq!(world.refill(peer, at_depot(cap, served, 0, 100)), (served + 16, Open));
        }
    }
    assert_eq!(world.refill("p3", Report { want: 48, ..report(cap, 0, 0, 2) }), (2, Open));
    assert_eq!(world.refill("p3", report(cap, 0, 0, 16)), (16, Open));
}

#[test]
fn depots_make_room_for_a_fourth() {
    let (mut world, cap) = with_three_depots();
    let of_four = |served, returned| Report { depots: 4, ..at_depot(cap, served, returned, 100) };
    assert_eq!(world.refill("p3", of_four(0, 0)), (12, Open));
    assert_eq!(world.refill("p0", of_four(6, 0)), (6 + 12, Open));
    assert_eq!(world.refill("p1", of_four(0, 0)), (16, Trim(12)));
    assert_eq!(world.refill("p1", of_four(0, 4)), (16, Open));
}

#[test]
fn new_depots_divide_what_silent_ones_leave() {
    let (mut world, cap) = with_three_depots();
    ["p4", "p5"].iter().for_each(|peer| world.add_peer(peer, scope(&[""])));
    let mut granted = [0; 3];
    for _ in 0..3 {
        for (peer, total) in ["p3", "p4", "p5"].iter().zip(&mut granted) {
            *total = world.refill(peer, at_depot(cap, *total, 0, 100)).0;
        }
    }
    let held = Vec::from_iter(world.show(cap).held_by.iter().map(|it| it.units));
    assert_eq!(held, [16, 16, 16, 4, 4, 4]);
}

#[test]
fn the_depot_that_is_left_alone_gets_all_48() {
    let (mut world, cap) = with_three_depots();
    ["p0", "p1"].iter().for_each(|peer| _ = world.refill(peer, report(cap, 0, 16, 0)));
    assert_eq!(world.refill("p2", Report { depots: 1, ..at_depot(cap, 6, 0, 100) }), (54, Open));
}
