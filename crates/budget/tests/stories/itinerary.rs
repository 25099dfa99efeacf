//! When a holder sends for its units.

use countdown_budget::{Itinerary, Leg};
use countdown_model::ring::Slip;

use crate::world::MS;

fn slip(serial: u64) -> Option<Slip> {
    Some(Slip { ring: 1, run: 1, serial })
}

fn read(itinerary: &mut Itinerary<char>, peer: char, ms: u32) -> Option<bool> {
    itinerary.on_read(&peer, ms * MS, || false)
}

/// The reads go to `peer`, and the last peer answers at once. Returns the slip that went along.
fn hop(itinerary: &mut Itinerary<char>, peer: char, ms: u32) -> Option<Slip> {
    read(itinerary, peer, ms).expect("a move begins");
    let (number, leg, taken) = itinerary.poll_leg(ms * MS).unwrap();
    itinerary.on_left(number, &leg.from, slip(ms.into()));
    taken
}

fn at_a() -> Itinerary<char> {
    let mut itinerary = Itinerary::default();
    assert_eq!(read(&mut itinerary, 'a', 0), None);
    itinerary
}

#[test]
fn reads_that_stay_or_that_move_after_a_long_pause_start_no_leg() {
    let mut itinerary = at_a();
    assert_eq!(read(&mut itinerary, 'a', 1), None);
    assert_eq!(read(&mut itinerary, 'b', 5_000), None);
    assert_eq!(itinerary.poll_leg(5_000 * MS), None);
}

#[test]
fn a_slip_goes_along_once_on_the_way_back_to_its_peer() {
    let mut itinerary = at_a();
    assert_eq!(hop(&mut itinerary, 'b', 1), None);
    assert_eq!(read(&mut itinerary, 'a', 2), Some(true));
    let leg = Leg { from: 'b', to: 'a' };
    assert_eq!(itinerary.poll_leg(2 * MS), Some((1, leg, slip(1))));
    itinerary.on_left(1, &'b', None);
    assert_eq!(hop(&mut itinerary, 'b', 3), None);
    assert_eq!(hop(&mut itinerary, 'a', 4), slip(3));
}

#[test]
fn a_slip_is_dropped_on_request_and_before_its_seat_times_out() {
    let mut itinerary = at_a();
    hop(&mut itinerary, 'b', 1);
    itinerary.forget_slips();
    assert_eq!(hop(&mut itinerary, 'a', 2), None);
    read(&mut itinerary, 'a', 9_900);
    assert_eq!(hop(&mut itinerary, 'b', 9_901), None);
}

#[test]
fn legs_go_one_at_a_time_and_a_silent_peer_holds_up_the_next_only_briefly() {
    let mut itinerary = at_a();
    for peer in ['b', 'c', 'd'] {
        read(&mut itinerary, peer, 1);
    }
    assert_eq!(itinerary.poll_leg(MS).unwrap().1, Leg { from: 'a', to: 'b' });
    assert_eq!(itinerary.poll_leg(2 * MS), None);
    assert_eq!(itinerary.poll_leg(99 * MS).unwrap().1, Leg { from: 'b', to: 'c' });
    itinerary.on_left(0, &'a', None);
    assert_eq!(itinerary.poll_leg(99 * MS), None, "a late answer ends another leg");
}

#[test]
fn a_read_that_precedes_its_peer_s_departure_is_no_return() {
    let mut itinerary = at_a();
    read(&mut itinerary, 'b', 1);
    itinerary.poll_leg(MS);
    assert_eq!(itinerary.on_read(&'a', MS, || true), None);
    assert_eq!(itinerary.on_read(&'a', MS, || false), Some(true));
}

#[test]
fn a_reader_that_flickers_between_peers_leaves_its_units_where_they_are() {
    let mut itinerary = at_a();
    let moves = (1..40).map(|ms| {
        let begun = read(&mut itinerary, ['a', 'b'][ms as usize % 2], ms);
        itinerary.poll_leg(ms * MS).inspect(|(n, leg, _)| itinerary.on_left(*n, &leg.from, None));
        begun.is_some()
    });
    let moves: Vec<_> = moves.collect();
    assert!(moves[0] && !moves[20..].contains(&true), "{moves:?}");
}
