//! Batches and notices that are lost or come out of turn, with no word of that from the link.

use std::time::Duration;

use countdown_model::Refusal;

use crate::cluster::Cluster;
use crate::nearby;
use crate::world::{IDLE, MS, World};

/// Reads steadily while `lose` cuts one direction for 10 ms. Returns the longest wait.
fn longest_wait_with_a_loss(lose: impl Fn(&mut World, bool)) -> Duration {
    let mut world = nearby(1, 10_000);
    world.commit_time = Some(MS);
    for _ in 0..20 {
        world.stream(0, 800, 101);
        lose(&mut world, true);
        world.stream(0, 800, 8);
        lose(&mut world, false);
    }
    world.leave();
    world.pass(500 * MS + IDLE);
    assert_eq!((world.units().served, world.units().free), (2_180, 10_000 - 2_180));
    world.results.iter().map(|result| result.clone().unwrap()).max().unwrap()
}

#[test]
fn a_lost_batch_costs_a_steady_reader_one_refill() {
    let wait = longest_wait_with_a_loss(|world, lost| world.peers[0].mute = lost);
    assert!(MS <= wait && wait <= 6 * MS, "{wait:?}");
}

#[test]
fn a_lost_notice_costs_a_steady_reader_one_refill() {
    let wait = longest_wait_with_a_loss(|world, lost| world.peers[0].deaf = lost);
    assert!(MS <= wait && wait <= 6 * MS, "{wait:?}");
}

#[test]
fn a_lone_read_whose_grant_is_lost_after_the_answer_is_served_by_a_probe() {
    let mut world = nearby(1, 1_000);
    world.commit_time = Some(10 * MS);
    world.read(0);
    world.pass(5 * MS);
    world.peers[0].deaf = true;
    world.pass(20 * MS);
    world.peers[0].deaf = false;
    world.pass(100 * MS);
    assert_eq!((world.served(), world.units().served, world.on_peers()), (1, 1, 0));
}

#[test]
fn a_lost_last_report_is_sent_again() {
    let mut world = nearby(1, 200);
    world.stream(0, 800, 50);
    world.peers[0].mute = true;
    world.leave();
    world.pass(100 * MS);
    assert!(world.units().outstanding > 0);
    world.peers[0].mute = false;
    world.pass(300 * MS);
    assert_eq!((world.units().served, world.units().free), (50, 150));
}

#[test]
fn a_lost_relay_costs_only_the_refill_that_it_carried() {
    for after in (0..16).map(|step| step * MS / 4) {
        let mut world = nearby(1, 1_000);
        world.commit_time = Some(MS);
        (0..10).for_each(|_| world.read(0));
        world.pass(after);
        world.reconnect(0);
        world.pass(4 * MS);
        assert_eq!(world.served(), 10, "{after:?}");
        world.leave();
        world.pass(100 * MS + IDLE);
        assert_eq!((world.units().served, world.units().free), (10, 990), "{after:?}");
    }
}

#[test]
fn a_peer_finds_a_new_leader_on_the_same_connection() {
    let mut world = nearby(1, 1_000);
    world.elect();
    world.read(0);
    world.pass(5 * MS);
    assert_eq!(world.results, [Ok(4 * MS)]);
}

/// A refusal waits for its commit, so the answer to a later request can overtake it.
#[test]
fn a_line_that_was_refused_and_then_parked_is_not_forgotten() {
    let mut cluster = Cluster::new(1, &[]);
    cluster.read(0, 0, 1);
    cluster.pass(100 * MS);
    cluster.lagging = true;
    cluster.read(0, 0, 1);
    cluster.exchange();
    cluster.grantor.begin_top_up(cluster.leaves[0].leaf.cap, 1);
    cluster.leaves[0].count += 1;
    for run in [1, 0] {
        cluster.read(run, 0, 1);
        cluster.exchange();
    }
    cluster.lagging = false;
    cluster.exchange();
    assert_eq!(cluster.leaves[0].refusals, [Refusal::Exhausted, Refusal::Exhausted]);
    // The other peer's reply is stuck for longer than a line is kept, and then fails.
    for _ in 0..30 {
        cluster.now += 1_000 * MS;
        cluster.exchange();
    }
    cluster.fail(1);
    cluster.pass(100 * MS);
    assert_eq!((cluster.units(0).free, cluster.units(0).outstanding), (1, 0));
}

#[test]
fn a_deaf_run_that_stops_amid_an_operation_gives_back_even_the_grants_that_it_never_heard() {
    for unheard_reads in [0, 10, 40, 200] {
        let mut world = World::with_reserves(1, 100_000, MS);
        world.stream(0, 800, 200);
        let (now, leaf) = (world.now, world.leaf);
        let unit = world.peers[0].budget.take(now, leaf, || now).unwrap().unwrap();
        world.peers[0].deaf = true;
        world.stream(0, 800, unheard_reads);
        world.peers[0].budget.close(world.now, Refusal::NoPeer);
        world.pass(IDLE);
        assert!(!world.peers[0].budget.has_given_back());
        world.send_last_batches(0);
        world.peers[0].budget.spend(world.now, unit);
        world.pass(IDLE);
        assert_eq!((world.on_peers(), world.units().served), (0, world.served() as u64 + 1));
    }
}

#[test]
fn a_run_that_is_heard_may_end_though_an_operation_is_stuck() {
    let mut world = World::with_reserves(1, 100_000, MS);
    world.stream(0, 800, 200);
    let (now, leaf) = (world.now, world.leaf);
    let _stuck = world.peers[0].budget.take(now, leaf, || now).unwrap().unwrap();
    world.peers[0].budget.close(now, Refusal::NoPeer);
    assert!(!world.peers[0].budget.has_given_back());
    for _ in 0..300 {
        world.pass(10 * MS);
        let budget = &world.peers[0].budget;
        assert!(budget.has_given_back() && !budget.is_settled());
        assert_eq!(world.on_peers(), 1);
    }
}
