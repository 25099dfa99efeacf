//! Peers that get no answer from the leader, and the window that they leave to the others.

use std::time::Duration;

use countdown_model::refill::Batch;

use crate::advances::enrolled;
use crate::cluster::{Cluster, Message};
use crate::nearby;
use crate::world::{IDLE, MS, World};

/// The longest wait of the reads that `read` makes, all of which must be served.
fn longest_wait(world: &mut World, read: impl FnOnce(&mut World)) -> Duration {
    world.results.clear();
    read(world);
    world.results.iter().map(|result| result.clone().unwrap()).max().unwrap()
}

/// Loses every message, and returns the last batch of `peer`.
fn cut_off(cluster: &mut Cluster, peer: u8) -> Batch {
    cluster.poll();
    let mut own = cluster.network.drain(..).filter_map(|message| match message {
        Message::Up(from, batch) if from == peer => Some(batch),
        _ => None,
    });
    own.next_back().expect("the peer has sent a batch")
}

#[test]
fn deaf_peers_free_the_grants_that_they_never_heard() {
    let mut world = nearby(8, 10_000);
    for peer in 1..8 {
        world.peers[peer].deaf = true;
        (0..16).for_each(|_| world.read(peer));
    }
    world.pass(10 * MS);
    assert_eq!(world.on_peers(), 64);
    world.pass(80 * MS);
    assert_eq!(world.on_peers(), 0);
    // Their reads still wait, and they go on probing.
    let wait = longest_wait(&mut world, |world| world.stream(0, 800, 800));
    assert!(wait <= 5 * MS, "{wait:?}");

    world.peers.iter_mut().for_each(|peer| peer.deaf = false);
    (1..8).for_each(|peer| world.reconnect(peer));
    world.leave();
    world.pass(100 * MS + IDLE);
    assert_eq!((world.units().served, world.units().free), (800 + 112, 10_000 - 912));
}

#[test]
fn a_grant_that_arrives_after_its_renunciation_adds_nothing() {
    let mut cluster = Cluster::new(10, &[]);
    cluster.exchange();
    cluster.read(0, 0, 10);
    let request = cut_off(&mut cluster, 0);
    cluster.deliver(Message::Up(0, request));
    let late: Vec<_> = cluster.network.drain(..).collect();
    cluster.now += 100 * MS;
    let renunciation = cut_off(&mut cluster, 0);
    cluster.deliver(Message::Up(0, renunciation));
    assert_eq!(cluster.units(0).free, 10);
    cluster.read(1, 0, 10);
    cluster.exchange();
    late.into_iter().for_each(|message| cluster.deliver(message));
    assert_eq!([0, 1].map(|run| cluster.runs[run].taken.len()), [0, 10]);
}

#[test]
fn a_renunciation_shows_a_later_leader_the_claims_and_frees_the_old_credit() {
    let mut cluster = Cluster::new(1_000, &[]);
    for _ in 0..4 {
        cluster.grantor.hop(cluster.leaves[0].leaf);
        cluster.read(0, 0, 1);
        cluster.runs[0].budget.release(cluster.now, cluster.leaves[0].leaf);
        cluster.pass(100 * MS);
    }
    cluster.lagging = true;
    cluster.read(0, 0, 5);
    cluster.exchange();
    cluster.reply(0);
    cluster.runs[0].budget.release(cluster.now, cluster.leaves[0].leaf);
    cluster.grantor.elect();
    cluster.lagging = false;
    cut_off(&mut cluster, 0);
    assert_eq!((cluster.leaves[0].served, cluster.units(0).served), (9, 4));
    assert!(cluster.units(0).outstanding > 32);

    cluster.now += 100 * MS;
    let renunciation = cut_off(&mut cluster, 0);
    for _ in 0..2 {
        cluster.deliver(Message::Up(0, renunciation.clone()));
        let units = cluster.units(0);
        assert_eq!((units.served, units.outstanding, units.free), (9, 0, 991));
    }
}

#[test]
fn an_advance_that_arrives_after_a_renunciation_is_not_taken() {
    let mut cluster = enrolled();
    cluster.lagging = true;
    // A reply that has not left keeps the line's totals as they are, so the advance continues them.
    cluster.read(0, 0, 1);
    cluster.exchange();
    cluster.read(0, 0, 5);
    let request = cut_off(&mut cluster, 0);
    cluster.deliver(Message::Up(0, request));
    let late: Vec<_> = cluster.network.drain(..).collect();
    assert!(late.iter().any(|it| matches!(it, Message::Down(notice) if notice.advance.is_some())));
    cluster.now += 300 * MS;
    let renunciation = cut_off(&mut cluster, 0);
    assert!(renunciation.renounces);
    late.into_iter().for_each(|message| cluster.deliver(message));

    // The next leader takes the renunciation's claims for all that the run has.
    cluster.grantor.elect();
    cluster.lagging = false;
    cluster.deliver(Message::Up(0, renunciation));
    assert_eq!((cluster.runs[0].taken.len(), cluster.units(0).outstanding), (1, 1));
}

#[test]
fn a_path_that_turns_slow_is_renounced_only_until_it_is_measured() {
    let mut world = nearby(1, 10_000);
    world.stream(0, 100, 20);
    world.one_way = 150 * MS;
    world.pass(100 * MS);
    world.stream(0, 10, 30);
    world.pass(1_000 * MS);
    assert_eq!(world.served(), 50);
    let wait = longest_wait(&mut world, |world| {
        world.read(0);
        world.pass(1_000 * MS);
    });
    assert!(wait <= 301 * MS, "{wait:?}");
}

#[test]
fn a_long_cut_does_not_hide_the_next() {
    let mut cluster = Cluster::new(1_000, &[]);
    cluster.exchange();
    cluster.read(0, 0, 1);
    // Nothing is lost, so all the probes are answered when the cut heals.
    for _ in 0..100 {
        cluster.now += 50 * MS;
        cluster.poll();
    }
    cluster.pass(100 * MS);
    cluster.read(0, 0, 1);
    cut_off(&mut cluster, 0);
    assert!(cluster.runs[0].budget.is_cut_off(cluster.now + 200 * MS));
}

#[test]
fn a_backlog_at_one_peer_leaves_others_their_turn_at_a_shrunken_window() {
    for left in [1, 4, 16] {
        let mut world = nearby(6, 1_000_000);
        world.commit_time = Some(MS);
        // Three peers are frozen for good with the rest of the window.
        for (peer, units) in [(3, 48), (4, (16 - left).min(12)), (5, 4u64.saturating_sub(left))] {
            world.pin(peer, units);
        }
        assert_eq!(world.on_peers(), 64 - left);
        (0..100_000).for_each(|_| world.read(0));
        // A turn is 24 units, and a refill takes under 4 ms.
        let limit = 4 * MS * (24u32.div_ceil((left as u32 * 3 / 4).max(1)) + 2);
        for peer in [1, 2].repeat(5) {
            let served = world.peers[peer].budget.stats().served;
            world.read(peer);
            world.pass(limit);
            assert_eq!(world.peers[peer].budget.stats().served, served + 1, "{left} units");
        }
        assert!(world.peers[0].budget.stats().served > 50);
    }
}

#[test]
fn a_leaf_outlasts_three_peers_that_fall_silent_with_all_that_they_could_get() {
    let mut world = nearby(4, 1_000_000);
    (1..4).for_each(|peer| world.pin(peer, 64));
    assert_eq!(world.on_peers(), 63);
    world.stream(0, 100, 50);
    assert_eq!(world.served(), 50);
}

#[test]
fn units_that_come_back_do_not_all_go_to_peers_that_fell_silent_while_they_waited() {
    let mut world = nearby(6, 1_000_000);
    (1..5).for_each(|peer| world.pin(peer, 64));
    world.pin(5, 64);
    (0..24).for_each(|_| world.read(0));
    world.pass(100 * MS);
    assert_eq!((world.on_peers(), world.served()), (64, 0));

    // It renounces its 14 units, and falls silent again. Four such peers wait ahead of the first.
    world.peers[2].mute = false;
    world.reconnect(2);
    world.pass(200 * MS);
    assert!(world.served() > 0);
    world.peers[2].mute = true;
    world.pass(1_000 * MS);
    assert_eq!(world.served(), 24);
}
