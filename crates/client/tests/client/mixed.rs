//! Short and long reads from one peer.

use std::time::Duration;

use countdown_client::Capability;
use tokio::time::{Instant, sleep};

use crate::world::{MIB, Mood, World, contents, path};

const MS: Duration = Duration::from_millis(1);

/// A reader that has read both sizes, over links that carry `speed` bytes a millisecond.
async fn mixed_reader(peers: usize, speed: usize) -> (World, Capability) {
    let world = World::new(peers, &[("f", MIB)]);
    world.state().peers.iter_mut().for_each(|peer| peer.speed = Some(speed));
    let capability = world.capability();
    for length in [10, MIB, MIB] {
        capability.read(&path("f"), 0, length).await.unwrap();
    }
    (world, capability)
}

#[tokio::test(start_paused = true)]
async fn a_short_read_does_not_wait_behind_a_long_one() {
    let (_world, capability) = mixed_reader(1, 40_000).await;
    let file = path("f");
    let short = async {
        sleep(3 * MS).await;
        let started = Instant::now();
        capability.read(&file, 0, 10).await.unwrap();
        started.elapsed()
    };
    let (long, wait) = tokio::join!(capability.read(&file, 0, MIB), short);
    assert_eq!(long.unwrap(), contents(MIB));
    assert!(wait < 5 * MS, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_keeps_to_one_connection() {
    let (world, _) = mixed_reader(1, 1_000).await;
    assert_eq!(world.state().peers[0].dials, 1);
}

#[tokio::test(start_paused = true)]
async fn a_long_read_leaves_a_paused_peer_after_one_silence() {
    let (world, capability) = mixed_reader(2, MIB as usize).await;
    let first = world.ranking().await[0];
    assert_eq!(world.state().peers[first].dials, 2);
    world.set(first, Mood::Paused);
    let started = Instant::now();
    capability.read(&path("f"), 0, MIB).await.unwrap();
    assert!(started.elapsed() < 100 * MS, "{:?}", started.elapsed());
}

/// Otherwise a download's listing would drive its blocks off the one connection that TCP has warmed up.
#[tokio::test(start_paused = true)]
async fn a_stream_that_follows_a_short_read_keeps_the_first_connection_among_its_three() {
    let (world, file) = (World::new(1, &[("f", 40 * MIB)]), path("f"));
    world.state().peers[0].speed = Some(40_000);
    let capability = world.capability();
    capability.read(&file, 0, 10).await.unwrap();
    assert!(capability.read(&file, 0, 40 * MIB).await.unwrap() == contents(40 * MIB));
    assert_eq!(world.state().peers[0].dials, 3);
}

#[tokio::test(start_paused = true)]
async fn the_short_end_of_a_frame_does_not_drive_the_next_off_its_connection() {
    let (world, file) = (World::new(1, &[("f", 12 * MIB + 10)]), path("f"));
    world.state().peers[0].speed = Some(40_000);
    let capability = world.capability();
    capability.read(&file, 0, 12 * MIB).await.unwrap();
    assert_eq!(capability.read(&file, 12 * MIB, MIB).await.unwrap().len(), 10);
    capability.read(&file, 0, 12 * MIB).await.unwrap();
    assert_eq!(world.state().peers[0].dials, 3);
}

#[tokio::test(start_paused = true)]
async fn a_stream_from_afar_starts_its_further_connections_together() {
    for (distance, dials) in [(Duration::ZERO, 1), (40 * MS, 3)] {
        let world = World::new(1, &[("f", 3 * MIB)]);
        world.state().peers[0].speed = Some(10_000);
        world.state().peers[0].distance = distance;
        world.capability().read(&path("f"), 0, 3 * MIB).await.unwrap();
        assert_eq!(world.state().peers[0].dials, dials);
    }
}
