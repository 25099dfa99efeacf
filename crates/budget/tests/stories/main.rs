//! The budget cache against the real ledger, one rule at a time.

mod advances;
mod backlogs;
mod cluster;
mod grantor;
mod histories;
mod losses;
mod memory;
mod reasons;
mod reserves;
mod resting;
mod silence;
mod world;

use countdown_budget::Leaf;
use countdown_model::command::{Command, Done};
use countdown_model::{CapId, DeviceId, Refusal};
use world::{IDLE, MS, PAUSED, QUIET, World};

fn nearby(peers: u8, count: u64) -> World {
    World::new(peers, count, 2 * MS)
}

#[test]
fn every_count_is_served_exactly_across_peers() {
    for commit_time in [0, 1].map(|ms| ms * MS) {
        for count in [1, 10, 63, 64, 65, 500] {
            let mut world = nearby(3, count);
            world.commit_time = Some(commit_time);
            (0..count as usize + 30).for_each(|turn| world.stream(turn / 7 % 3, 2_000, 1));
            world.pass(500 * MS);
            assert_eq!(world.served() as u64, count);
            let mut refusals = world.results.iter().filter_map(|result| result.as_ref().err());
            assert!(refusals.all(|refusal| *refusal == Refusal::Exhausted));
            assert_eq!(world.units().served, count);
        }
    }
}

#[test]
fn a_lone_read_takes_one_unit_and_one_round_trip() {
    let mut world = nearby(1, 1_000);
    world.read(0);
    world.pass(3 * MS);
    assert_eq!(world.results, [Ok(2 * MS)]);
    assert_eq!(world.units().free, 999);
}

#[test]
fn a_steady_reader_stops_waiting_even_40_ms_from_the_grantors() {
    for round_trip in [2 * MS, 40 * MS] {
        let mut world = World::new(1, 100_000, round_trip);
        world.stream(0, 800, 4_000);
        let waits = world.results[1_000..].iter().map(|result| result.clone().unwrap());
        assert_eq!(waits.filter(|wait| !wait.is_zero()).count(), 0, "{round_trip:?}");
    }
}

#[test]
fn every_refill_is_timed_from_the_oldest_read_that_waits() {
    let slow_refills = |reads| {
        let mut world = nearby(1, 10_000);
        (0..reads).for_each(|_| world.read(0));
        world.pass(500 * MS);
        assert_eq!(world.served(), reads);
        let waits = &world.peers[0].budget.stats().refill_wait.0;
        waits.iter().filter(|(micros, _)| **micros > 3_000).map(|(_, count)| count).sum::<u64>()
    };
    assert_eq!(slow_refills(60), 1);
    assert!(slow_refills(2_000) >= 2_000 / 64);
}

#[test]
fn an_idle_line_gives_everything_back() {
    let mut world = nearby(1, 1_000);
    world.stream(0, 800, 100);
    assert!(world.on_peers() > 0);
    world.pass(PAUSED);
    assert_eq!((world.on_peers(), world.units().served), (48, 100));
    world.pass(QUIET - PAUSED);
    assert_eq!(world.units().outstanding, 0);
    // A peer asks for word of that commit only when it needs to know.
    world.peers[0].budget.close(world.now, Refusal::Superseded);
    world.pass(3 * MS);
    assert!(world.peers[0].budget.is_settled());
}

#[test]
fn a_peer_that_misses_a_revocation_serves_at_most_the_receipt() {
    let mut world = nearby(1, 100_000);
    world.stream(0, 800, 200);
    world.peers[0].deaf = true;
    let Done::Revoked(receipt) = world.by_owner(Command::Revoke { cap: world.leaf.cap }) else {
        panic!("no receipt");
    };
    let before = world.served();
    world.stream(0, 800, 3_000);
    let leaked = (world.served() - before) as u64;
    assert!(0 < leaked && leaked <= receipt.outstanding && receipt.outstanding <= 64);
    assert_eq!(world.results.last(), Some(&Err(Refusal::NoMajority)));
}

#[test]
fn a_pushed_revocation_stops_reads_and_is_never_asked_about_again() {
    let mut world = nearby(1, 100_000);
    world.stream(0, 800, 200);
    world.by_owner(Command::Revoke { cap: world.leaf.cap });
    world.pass(10 * MS);
    let reports = world.peers[0].budget.stats().reports;
    world.stream(0, 800, 4_000);
    assert_eq!((world.served(), world.units().outstanding), (200, 0));
    assert_eq!(world.peers[0].budget.stats().reports, reports);
}

#[test]
fn a_lost_grant_is_found_again_and_replayed_grants_add_nothing() {
    let mut world = nearby(1, 40);
    world.peers[0].deaf = true;
    (0..10).for_each(|_| world.read(0));
    world.pass(10 * MS);
    assert!(world.served() == 0 && world.units().outstanding >= 10);
    world.peers[0].deaf = false;
    world.peers[0].budget.resynchronise(world.now, None);
    world.stream(0, 800, 50);
    for notice in world.peers[0].history.clone() {
        world.peers[0].budget.handle_notice(world.now, notice);
        world.stream(0, 800, 2);
    }
    world.pass(500 * MS);
    assert_eq!((world.served(), world.units().served), (40, 40));
}

#[test]
fn a_silent_peer_leaves_enough_of_the_window_for_a_mirror() {
    let mut world = nearby(2, 100_000);
    (0..200).for_each(|_| world.read(0));
    world.peers[0].deaf = true;
    world.pass(5 * MS);
    assert_eq!(world.units().outstanding, 48);
    world.stream(1, 800, 400);
    world.pass(10 * MS);
    assert_eq!(world.served(), 400);
}

#[test]
fn the_last_units_on_a_silent_peer_are_unavailable_not_exhausted() {
    let mut world = nearby(2, 5);
    world.peers[0].deaf = true;
    (0..5).for_each(|_| world.read(0));
    world.pass(5 * MS);
    world.peers[0].mute = true;
    world.read(1);
    world.pass(2_000 * MS);
    assert_eq!(world.results.last(), Some(&Err(Refusal::WindowHeld(vec![]))));
}

#[test]
fn a_flood_of_refused_reads_barely_reaches_the_ledger_and_a_top_up_works_at_once() {
    let mut world = nearby(1, 1);
    world.stream(0, 4_000, 20_000);
    let reports = world.peers[0].budget.stats().reports;
    assert!(reports < 40, "{reports}");
    world.pass(300 * MS);
    world.read(0);
    world.pass(5 * MS);
    world.by_owner(Command::TopUp { cap: world.leaf.cap, reads: 1 });
    world.read(0);
    world.pass(300 * MS);
    assert_eq!(world.served(), 2);
}

#[test]
fn a_stranger_neither_spends_nor_parks_the_holders_units() {
    let mut world = nearby(1, 1_000);
    world.stream(0, 800, 50);
    world.leave();
    world.leaf.reader = DeviceId([99; 32]);
    world.stream(0, 800, 50);
    world.pass(300 * MS);
    assert!(world.results[50..].iter().all(|result| *result == Err(Refusal::NotYours)));
    assert_eq!((world.results.len(), world.units().served, world.on_peers()), (100, 50, 0));
    world.pass(IDLE);
    assert_eq!(world.units().free, 950);
}

#[test]
fn a_parked_line_whose_push_is_lost_asks_again() {
    let mut world = nearby(2, 5);
    // The answer to a heartbeat would show the loss too, and a distant run sends none.
    world.peers[1].budget.set_deserted(true);
    (0..5).for_each(|_| world.read(0));
    world.peers[0].deaf = true;
    world.pass(5 * MS);
    world.read(1);
    world.pass(5 * MS);
    world.peers[1].deaf = true;
    world.by_owner(Command::TopUp { cap: world.leaf.cap, reads: 1_000 });
    world.peers[1].deaf = false;
    world.stream(1, 20, 20);
    assert_eq!(world.served(), 21);
}

#[test]
fn a_peer_that_stays_cut_off_says_so_quickly_and_serves_again_once_it_is_back() {
    let mut world = nearby(1, 1_000);
    world.peers[0].mute = true;
    world.read(0);
    world.pass(1_400 * MS);
    assert_eq!(world.results, []);
    world.pass(200 * MS);
    world.read(0);
    world.pass(60 * MS);
    assert_eq!(world.results, [Err(Refusal::NoMajority), Err(Refusal::NoMajority)]);
    world.peers[0].mute = false;
    world.peers[0].budget.resynchronise(world.now, None);
    world.read(0);
    world.pass(10 * MS);
    assert_eq!(world.served(), 1);
}

#[test]
fn an_expected_reader_does_not_wait_and_one_that_never_comes_leaves_nothing_behind() {
    for reads in [12, 0] {
        let mut world = nearby(1, 1_000);
        world.peers[0].budget.expect(world.now, world.leaf);
        world.pass(5 * MS);
        assert_eq!(world.on_peers(), 16);
        world.stream(0, 800, reads);
        world.pass(12_000 * MS);
        assert!(world.results.iter().all(|it| *it == Ok(std::time::Duration::ZERO)));
        assert_eq!((world.units().outstanding, world.units().served), (0, reads as u64));
    }
}

#[test]
fn announced_reads_do_not_wait_and_leave_nothing_behind() {
    let mut world = nearby(1, 1_000);
    let before = world.peers[0].budget.stats().batches;
    world.peers[0].budget.announce(world.now, world.leaf, 12);
    world.pass(5 * MS);
    assert_eq!(world.units().outstanding, 12);
    world.stream(0, 800, 12);
    world.pass(20 * MS);
    assert_eq!(world.results, vec![Ok(std::time::Duration::ZERO); 12]);
    let batches = world.peers[0].budget.stats().batches - before;
    assert_eq!((batches, world.on_peers()), (2, 0));
    world.peers[0].budget.release(world.now, world.leaf);
    world.pass(2 * MS);
    assert_eq!((world.on_peers(), world.units().served), (0, 12));
}

#[test]
fn a_steady_reader_that_hops_leaves_half_its_window_free() {
    let mut world = nearby(1, 100_000);
    for _ in 0..200 {
        world.hop();
        world.stream(0, 800, 5);
        assert!(world.on_peers() <= 32, "{}", world.on_peers());
    }
}

#[test]
fn a_line_tops_its_stock_up_with_a_batch_that_leaves_anyway() {
    let mut world = nearby(1, 100_000);
    world.stream(0, 800, 400);
    let batches_and_refills = |world: &mut World, with_others: bool| {
        let before = world.peers[0].budget.stats().clone();
        for step in 0..400_u32 {
            world.stream(0, 800, 1);
            if with_others && step % 4 == 0 {
                let cap = CapId(u64::from(step).to_le_bytes());
                world.peers[0].budget.announce(world.now, Leaf { cap, ..world.leaf }, 1);
            }
        }
        let after = world.peers[0].budget.stats();
        (after.batches - before.batches, after.refills - before.refills)
    };
    let (alone, refills) = batches_and_refills(&mut world, false);
    // One batch may have been in flight at the start.
    assert!(alone <= 400 / 10 && refills <= alone + 1, "{alone} {refills}");
    let (batches, refills) = batches_and_refills(&mut world, true);
    assert!(batches <= 100 + 2 && refills >= 400 / 12, "{batches} {refills}");
}

#[test]
fn a_peer_that_is_appointed_again_serves_though_its_first_answer_is_a_recall() {
    let mut cluster = cluster::Cluster::new(1_000, &[]);
    cluster.read(0, 0, 1);
    cluster.exchange();
    cluster.grantor.appoint(0, false);
    cluster.read(1, 0, 70);
    cluster.exchange();
    cluster.grantor.appoint(0, true);
    cluster.now += 20 * MS;
    cluster.read(0, 0, 1);
    cluster.exchange();
    assert_eq!(cluster.runs[0].taken.len(), 2);
}
