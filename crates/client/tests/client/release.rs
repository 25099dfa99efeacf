//! When a peer is told that a capability's reads have left it.

use std::time::Duration;

use countdown_client::Capability;
use countdown_model::Scope;
use tokio::time::{Instant, sleep};

use crate::world::{Mood, World, path};

const MS: Duration = Duration::from_millis(1);

/// Only peer 0 serves the file `0`, and only peer 1 the file `1`.
fn apart() -> (World, Capability) {
    let world = World::new(2, &[("0", 1), ("1", 1)]);
    for (peer, file) in world.state().peers.iter_mut().zip(["0", "1"]) {
        peer.appointed = Some(Scope::parse([file]).unwrap());
    }
    let capability = world.capability();
    (world, capability)
}

/// Reads the file that each character names.
async fn read_in_turn(capability: &Capability, files: &str) {
    for file in files.chars() {
        capability.read(&path(&file.to_string()), 0, 1).await.unwrap();
        sleep(3 * MS).await;
    }
}

fn releases(world: &World) -> [Vec<u64>; 2] {
    [0, 1].map(|peer| world.state().peers[peer].releases.clone())
}

#[tokio::test(start_paused = true)]
async fn a_peer_is_released_once_when_the_reads_move_on_and_when_the_handle_is_dropped() {
    let (world, capability) = apart();
    read_in_turn(&capability, "00000111110").await;
    assert_eq!(releases(&world), [vec![5], vec![5]]);
    drop(capability);
    sleep(3 * MS).await;
    assert_eq!(releases(&world), [vec![5, 6], vec![5]]);
}

#[tokio::test(start_paused = true)]
async fn a_release_follows_the_last_request_in_its_write_and_waits_for_no_reply() {
    let (world, capability) = apart();
    read_in_turn(&capability, "0").await;
    world.set(0, Mood::Slow(15 * MS));
    let next = async {
        read_in_turn(&capability, "1").await;
        assert_eq!(releases(&world), [vec![2], vec![]]);
        let state = world.state();
        assert_eq!((state.peers[0].served, state.peers[0].writes), (1, 2));
    };
    tokio::join!(biased; read_in_turn(&capability, "0"), next);
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_two_peers_at_once_keeps_both_until_it_settles_on_one() {
    let (world, capability) = apart();
    read_in_turn(&capability, &"01".repeat(20)).await;
    assert_eq!(releases(&world), [vec![1], vec![1]]);
    read_in_turn(&capability, &"1".repeat(10)).await;
    assert_eq!(releases(&world), [vec![1, 20], vec![1]]);
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_the_peer_that_it_has_left() {
    let (world, capability) = apart();
    read_in_turn(&capability, "01").await;
    world.set(1, Mood::Paused);
    let asked = Instant::now();
    capability.read(&path("0"), 0, 1).await.unwrap();
    assert!(asked.elapsed() < 5 * MS);
}

#[tokio::test(start_paused = true)]
async fn the_lanes_of_a_download_release_their_peers_only_at_its_end() {
    let world = World::new(2, &[("f", 12 * crate::world::MIB)]);
    let (capability, folder) = (world.capability(), tempfile::tempdir().unwrap());
    capability.download(folder.path(), None, |_| {}).await.unwrap();
    drop(capability);
    while world.state().peers.iter().any(|peer| peer.open > 0) {
        sleep(MS).await;
    }
    assert!(world.state().peers.iter().all(|peer| peer.releases == [peer.served]));
}
