//! Long replies from several peers over one slow link, where each connection stalls while the
//! others' bytes pass. And publishers that may be behind such a link.

use std::time::Duration;

use countdown_model::Scope;
use countdown_model::query::Role;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::world::{MIB, Mood, World, contents, path};

#[tokio::test(start_paused = true)]
async fn replies_that_queue_behind_those_of_other_peers_are_paid_for_once() {
    // From 1 to 20 Mbit/s.
    for speed in [125, 500, 2_500] {
        let files = ["0", "1", "2", "3"];
        let world = World::new(4, &files.map(|file| (file, 3 * MIB)));
        for (index, peer) in world.state().peers.iter_mut().enumerate() {
            peer.appointed = Scope::parse([files[index], files[(index + 1) % 4]]).ok();
        }
        world.state().downlink_speed = Some(speed);
        let (capability, files) = (world.capability(), files.map(path));
        let reads = files.iter().map(|file| capability.read(file, 0, u64::MAX));
        assert!(try_join_all(reads).await.unwrap().iter().all(|it| *it == contents(3 * MIB)));
        assert_eq!(world.spent(), 12, "at {speed} bytes a millisecond");
    }
}

/// A full mirror in `mood` is paused for `stall`, 100 ms into a long read. Returns how long the read
/// took, and how many requests the publisher got.
async fn read_beside_a_stall(mood: Mood, stall: Duration) -> (Duration, usize) {
    let world = World::new(2, &[("f", MIB)]);
    world.state().peers[1].role = Some(Role::Publisher);
    world.set(0, mood.clone());
    let (capability, started) = (world.capability(), Instant::now());
    let read = async {
        assert!(capability.read(&path("f"), 0, MIB).await.unwrap() == contents(MIB));
        started.elapsed()
    };
    let stall = async {
        sleep(Duration::from_millis(100)).await;
        world.set(0, Mood::Paused);
        sleep(stall).await;
        world.set(0, mood);
    };
    let (took, ()) = tokio::join!(read, stall);
    (took, world.state().peers[1].requests.len())
}

#[tokio::test(start_paused = true)]
async fn a_short_stall_of_a_full_mirror_that_is_fetching_sends_no_read_to_the_publisher() {
    let fetching = Mood::Fetching(Duration::from_secs(2));
    assert_eq!(read_beside_a_stall(fetching, Duration::from_millis(800)).await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn a_frozen_mirror_is_left_after_a_second_if_it_was_fetching_and_at_once_if_not() {
    let (wait, frozen) = (Duration::from_secs(2), Duration::from_secs(20));
    for (mood, limit_ms) in [(Mood::Fetching(wait), 1_400), (Mood::Slow(wait), 300)] {
        let (took, asked) = read_beside_a_stall(mood, frozen).await;
        assert!(took < Duration::from_millis(limit_ms) && asked == 1, "{took:?}, {asked}");
    }
}
