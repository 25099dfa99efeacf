//! Units that a leader hands out ahead of its log, and what becomes of them when it stalls or falls.

use std::time::Duration;

use countdown_model::command::{Command, Done};
use countdown_model::{Refusal, limits};

use crate::cluster::Cluster;
use crate::nearby;
use crate::world::{IDLE, MS, World};

const COUNT: u64 = 10_000;

/// A leaf that hops and has credit, and `peers` that are enrolled and hold nothing. A commit takes 10 ms.
fn warm(peers: u8) -> World {
    let mut world = nearby(peers, COUNT);
    world.commit_time = Some(10 * MS);
    for peer in 0..peers.into() {
        world.hop();
        world.stream(peer, 100, 10);
        world.leave();
        world.pass(200 * MS);
    }
    assert_eq!((world.on_peers(), world.credit()), (0, 48));
    world
}

/// The first peer serves `reads` from advances that never commit.
fn serve_uncommitted(world: &mut World, reads: usize) {
    let (served, units) = (world.served(), world.units());
    world.commit_time = None;
    world.stream(0, 200, reads);
    assert_eq!((world.served(), world.units()), (served + reads, units));
}

fn elect(world: &mut World) {
    world.elect();
    world.commit_time = Some(10 * MS);
}

/// Once all is quiet, the ledger shows exactly what was served, and the rest is free.
fn assert_exact(world: &mut World) {
    world.leave();
    world.pass(500 * MS + IDLE);
    let (units, served) = (world.units(), world.served() as u64);
    assert_eq!((units.served, units.free), (served, COUNT - served), "{units:?}");
}

#[test]
fn a_read_at_a_new_peer_waits_for_the_answer_and_not_for_the_commit() {
    let mut world = warm(2);
    world.results.clear();
    for turn in 0..40 {
        world.stream(turn % 2, 50, 1);
        world.peers[turn % 2].budget.release(world.now, world.leaf);
    }
    assert_eq!(world.results, vec![Ok(2 * MS); 40]);
}

#[test]
fn a_new_leader_books_what_the_old_one_advanced() {
    let mut world = warm(2);
    serve_uncommitted(&mut world, 20);
    elect(&mut world);
    (0..2).for_each(|peer| world.reconnect(peer));
    world.stream(0, 200, 100);
    assert_exact(&mut world);
    assert_eq!(world.served(), 140);
}

#[test]
fn claims_outlast_a_leader_that_falls_before_it_commits_them() {
    let mut world = warm(1);
    serve_uncommitted(&mut world, 20);
    world.elect();
    world.reconnect(0);
    world.pass(20 * MS);
    elect(&mut world);
    world.reconnect(0);
    assert_exact(&mut world);
}

#[test]
fn an_advance_that_arrives_after_the_next_leaders_word_is_not_spent() {
    let mut world = warm(1);
    (world.commit_time, world.peers[0].deaf) = (None, true);
    let served = world.served();
    world.read(0);
    world.pass(5 * MS);
    let late = world.peers[0].history.last().unwrap().clone();
    assert!(late.advance.is_some());
    world.elect();
    world.peers[0].deaf = false;
    world.reconnect(0);
    world.pass(3 * MS);
    world.peers[0].budget.handle_notice(world.now, late);
    world.pass(5 * MS);
    assert_eq!((world.served(), world.peers[0].budget.holding()), (served, 0));
    world.commit_time = Some(10 * MS);
    assert_exact(&mut world);
    assert_eq!(world.served(), served + 1);
}

#[test]
fn a_silent_peer_keeps_the_old_credit_in_the_window_but_stops_no_mirror() {
    let mut world = warm(2);
    serve_uncommitted(&mut world, 5);
    world.peers[0].mute = true;
    elect(&mut world);
    world.reconnect(1);
    world.stream(1, 200, 100);
    world.leave();
    world.pass(500 * MS + IDLE);
    assert_eq!((world.served(), world.units().outstanding), (125, 48));
    world.peers[0].mute = false;
    world.reconnect(0);
    assert_exact(&mut world);
}

#[test]
fn a_receipt_covers_the_advances_of_a_fallen_leader() {
    let mut world = warm(1);
    serve_uncommitted(&mut world, 5);
    (world.peers[0].mute, world.peers[0].deaf) = (true, true);
    elect(&mut world);
    let Done::Revoked(receipt) = world.by_owner(Command::Revoke { cap: world.leaf.cap }) else {
        panic!("no receipt");
    };
    let before = world.served();
    world.stream(0, 200, 500);
    let leaked = (world.served() - before) as u64;
    assert!(0 < leaked && leaked <= receipt.outstanding && receipt.outstanding <= 64);
    (world.peers[0].mute, world.peers[0].deaf) = (false, false);
    world.reconnect(0);
    world.pass(50 * MS);
    assert_eq!((world.units().outstanding, world.units().served), (0, world.served() as u64));
}

/// A leaf that has credit, and a first peer that is enrolled and has served 4 reads.
pub fn enrolled() -> Cluster {
    let mut cluster = Cluster::new(COUNT, &[]);
    for _ in 0..4 {
        cluster.grantor.hop(cluster.leaves[0].leaf);
        cluster.read(0, 0, 1);
        cluster.runs[0].budget.release(cluster.now, cluster.leaves[0].leaf);
        cluster.pass(200 * MS);
    }
    cluster
}

#[test]
fn a_peer_that_stops_cleanly_as_its_leader_falls_forfeits_nothing() {
    for reconnections in [0, 2] {
        let mut cluster = enrolled();
        // The second answer tells the peer that its line is settled.
        for _ in 0..reconnections {
            cluster.runs[0].budget.resynchronise(cluster.now, None);
            cluster.exchange();
        }
        cluster.runs[0].budget.close(cluster.now, Refusal::NoPeer);
        if !cluster.runs[0].budget.is_settled() {
            cluster.exchange();
        }
        assert!(cluster.runs[0].budget.is_settled());
        cluster.grantor.elect();
        cluster.grantor.end(0, cluster.runs[0].id);
        assert_eq!((cluster.units(0).forfeited, cluster.units(0).free), (0, COUNT - 4));
    }
}

#[test]
fn a_peer_that_dies_with_its_leader_forfeits_only_the_credit() {
    let mut cluster = enrolled();
    cluster.lagging = true;
    cluster.read(0, 0, 5);
    cluster.pass(MS);
    assert_eq!((cluster.leaves[0].served, cluster.units(0).served), (9, 4));
    cluster.grantor.elect();
    cluster.restart(0, true);
    let units = cluster.units(0);
    assert_eq!((units.forfeited, units.outstanding, units.free), (48, 0, COUNT - 4 - 48));
}

#[test]
fn a_job_that_has_units_for_one_failure_finishes_though_a_peer_dies_with_the_leader() {
    for reads in [1, 2, 10, 40, 64, 145, 400] {
        for fails_at in (0..reads).step_by(reads as usize / 12 + 1) {
            let mut cluster = Cluster::new(reads + limits::most_forfeited(reads), &[]);
            // A listing, and then 16 blocks at a time.
            let ask = |cluster: &mut Cluster| {
                let served = cluster.leaves[0].served;
                cluster.read(0, 0, if served == 0 { 1 } else { (reads - served).min(16) });
                cluster.exchange();
            };
            while cluster.leaves[0].served < fails_at.min(reads.saturating_sub(16).max(1)) {
                ask(&mut cluster);
                cluster.pass(MS);
            }
            ask(&mut cluster);
            cluster.grantor.elect();
            cluster.restart(0, true);
            cluster.read(1, 0, reads - cluster.leaves[0].served);
            cluster.pass(2_000 * MS);
            assert_eq!(cluster.leaves[0].served, reads, "it failed after {fails_at}");
        }
    }
}

#[test]
fn a_leader_that_cannot_commit_hands_out_only_its_credit() {
    let mut world = warm(2);
    world.results.clear();
    world.commit_time = None;
    (0..400).for_each(|turn| world.stream(turn / 20 % 2, 200, 1));
    world.pass(2_000 * MS);
    assert!((1..=48).contains(&world.served()), "{}", world.served());
    let refused = world.results.iter().filter(|result| **result == Err(Refusal::NoMajority));
    assert_eq!(refused.count(), 400 - world.served());
    assert!(world.peers.iter().all(|peer| peer.budget.is_cut_off(world.now)));
}

#[test]
fn a_leader_that_cannot_commit_is_asked_seldom_and_serves_as_soon_as_it_can() {
    let mut world = nearby(1, COUNT);
    world.commit_time = None;
    world.read(0);
    world.pass(Duration::from_secs(30));
    assert_eq!(world.results, [Err(Refusal::NoMajority)]);
    let batches = world.peers[0].budget.stats().batches;
    assert!(batches < 50, "{batches}");
    world.commit_time = Some(MS);
    world.pass(5 * MS);
    assert!(!world.peers[0].budget.is_cut_off(world.now));
    world.read(0);
    world.pass(5 * MS);
    assert_eq!(world.served(), 1);
    assert_exact(&mut world);
}

#[test]
fn a_release_gives_spare_units_back_at_once_and_waiting_reads_are_still_served() {
    let mut world = nearby(1, COUNT);
    world.stream(0, 800, 100);
    assert!(world.on_peers() > 0);
    (0..100).for_each(|_| world.read(0));
    world.peers[0].budget.release(world.now, world.leaf);
    world.pass(20 * MS);
    assert_eq!((world.served(), world.on_peers()), (200, 0));
    world.stream(0, 800, 100);
    world.peers[0].budget.release(world.now, world.leaf);
    world.pass(6 * MS);
    assert_eq!((world.served(), world.on_peers()), (300, 0));
}
