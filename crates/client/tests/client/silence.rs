//! Peers that fall silent more than once, and the renunciations of those that are cut off.

use std::time::Duration;

use tokio::time::sleep;

use crate::failover::{read, warm};
use crate::world::{Mood, World, endpoint};

const MS: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn a_holder_carries_the_renunciation_of_a_peer_that_is_cut_off() {
    let (world, capability, first, _) = warm().await;
    world.set(first, Mood::Dark);
    read(&capability).await.unwrap();
    sleep(10 * MS).await;
    let carried = world.state().carried.clone();
    assert!(!carried.is_empty() && carried.iter().all(|peer| *peer == endpoint(first).device));
}

#[tokio::test(start_paused = true)]
async fn a_read_moves_to_a_mirror_that_was_cut_off_only_during_an_election() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Dark);
    world.set(second, Mood::Dark);
    let elect = async {
        sleep(300 * MS).await;
        world.set(first, Mood::Well);
    };
    let (wait, ()) = tokio::join!(read(&capability), elect);
    assert!(wait.clone().unwrap() < 450 * MS, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_handshake_that_sat_out_a_pause_does_not_hide_the_next() {
    let world = World::new(2, &[("f", 10)]);
    let (first, capability) = (world.ranking().await[0], world.capability());
    for _ in 0..2 {
        world.set(first, Mood::Paused);
        let wait = read(&capability).await.unwrap();
        assert!(wait < 100 * MS, "{wait:?}");
        sleep(3_000 * MS).await;
        world.set(first, Mood::Well);
        sleep(1_000 * MS).await;
    }
}
