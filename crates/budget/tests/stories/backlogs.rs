//! Reads that have piled up on many peers.

use std::collections::VecDeque;
use std::time::Duration;

use crate::cluster::Cluster;
use crate::nearby;
use crate::world::MS;

#[test]
fn a_backlog_on_many_peers_drains_in_large_grants() {
    let mut world = nearby(16, 100_000);
    for peer in 0..16 {
        (0..60 + peer).for_each(|_| world.read(peer));
        world.pass(MS / 4);
    }
    world.pass(500 * MS);
    assert_eq!(world.served(), (60..76).sum());
    let refills: u64 = world.peers.iter().map(|peer| peer.budget.stats().refills).sum();
    assert!(refills < world.served() as u64 / 8, "{refills}");
}

/// A cluster whose peers have found the leader, `round_trip` away.
fn at_a_distance(round_trip: Duration) -> Cluster {
    let mut cluster = Cluster::registered_in(round_trip, 10_000, &[]);
    cluster.poll();
    while !cluster.network.is_empty() {
        cluster.now += round_trip / 2;
        std::mem::take(&mut cluster.network).into_iter().for_each(|one| cluster.deliver(one));
    }
    cluster
}

/// The most units that a peer has out for 600 waiting reads, and the round trips that they take, if
/// its refills take `round_trip` and its link sends `replies` in that time.
fn backlog_at_a_distance(round_trip: Duration, replies: u64) -> (u64, u64) {
    const STEPS: u64 = 40;
    let mut cluster = at_a_distance(round_trip);
    cluster.read(0, 0, 600);
    let (mut under_way, mut most, mut step) = (VecDeque::new(), 0, 0);
    while cluster.leaves[0].served < 600 {
        assert!(step < 200 * STEPS);
        let sendable = (replies * (step + 1) / STEPS - replies * step / STEPS) as usize;
        let taken = &mut cluster.runs[0].taken;
        let unsent = taken.split_off(sendable.min(taken.len()));
        cluster.reply(0);
        cluster.runs[0].taken = unsent;
        cluster.poll();
        under_way.extend(cluster.network.drain(..).map(|message| (step + STEPS / 2, message)));
        (cluster.now, step) = (cluster.now + round_trip / STEPS as u32, step + 1);
        while let Some((_, message)) = under_way.pop_front_if(|(due, _)| *due <= step) {
            cluster.deliver(message);
        }
        most = most.max(cluster.units(0).outstanding);
    }
    (most, step / STEPS)
}

#[test]
fn a_distant_peer_takes_only_as_much_of_the_window_as_its_link_can_spend() {
    let [near, far] = [40, 200].map(Duration::from_millis);
    let (near_thin, far_thin) = (backlog_at_a_distance(near, 6), backlog_at_a_distance(far, 6));
    assert!(near_thin.0 == 48 && far_thin.0 <= 16, "{near_thin:?} {far_thin:?}");
    assert!(far_thin.1 <= near_thin.1 + 2, "{near_thin:?} {far_thin:?}");
    let (near_wide, far_wide) =
        (backlog_at_a_distance(near, 4_000), backlog_at_a_distance(far, 4_000));
    assert!(far_wide.0 == 48 && far_wide.1 <= near_wide.1 + 6, "{near_wide:?} {far_wide:?}");
}

#[test]
fn replies_that_are_stuck_at_a_distant_peer_do_not_stop_its_other_reads() {
    let mut cluster = at_a_distance(200 * MS);
    for unsent in 1..=30 {
        cluster.read(0, 0, 1);
        cluster.poll();
        cluster.now += 200 * MS;
        for _ in ["the batch", "its answer"] {
            std::mem::take(&mut cluster.network).into_iter().for_each(|one| cluster.deliver(one));
        }
        assert_eq!(cluster.runs[0].taken.len(), unsent);
    }
}

#[test]
fn a_parked_line_does_not_report_every_further_read() {
    let mut world = nearby(5, 100_000);
    (1..5).for_each(|peer| world.pin(peer, 64));
    let before = world.peers[0].budget.stats().reports;
    world.stream(0, 500, 200);
    assert_eq!(world.served(), 0);
    // Twice before it has heard that it is parked, and then at 8, 32 and 128 reads.
    assert_eq!(world.peers[0].budget.stats().reports - before, 5);
}

#[test]
fn a_parked_line_gets_what_is_left_when_the_line_ahead_of_it_falls_silent() {
    for (burst, later) in [(64, 300), (20, 0)] {
        let mut world = nearby(2, 100_000);
        (0..12).for_each(|_| world.read(0));
        world.peers[1].deaf = true;
        (0..64).for_each(|_| world.read(1));
        while world.served() < 12 {
            world.pass(MS / 4);
        }
        // The report that asks for the burst frees units, and the silent peer is ahead in the queue.
        world.peers[1].mute = true;
        (0..burst).for_each(|_| world.read(0));
        world.pass(150 * MS);
        assert_eq!(world.served(), 12 + burst, "{burst}");
        world.stream(0, 100, later);
        world.pass(2_000 * MS);
        assert_eq!((world.served(), world.on_peers()), (12 + burst + later, 48), "{burst}");
    }
}
