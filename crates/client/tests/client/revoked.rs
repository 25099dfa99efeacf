//! How a revocation reaches what a reader has cached or under way. This grantor announces nothing.

use std::time::Duration;

use countdown_client::{BlockReader, Options};
use countdown_model::Refusal;
use tokio::time::{sleep, timeout};

use crate::world::*;

const SOON: Duration = Duration::from_millis(1_100);

fn following() -> World {
    let world = World::new(1, &[("f", 4 * MIB)]);
    world.state().version = Some(1);
    world
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_told_nothing_still_learns_of_its_revocation() {
    let world = following();
    let version = world.capability().fixed().await.unwrap();
    let blocks = BlockReader::new(version.clone(), BlockReader::DEFAULT_BYTES);
    let file = blocks.open(&path("f")).await.unwrap();
    sleep(5 * SOON).await;
    file.read(0, 8).await.unwrap();

    world.state().revoked = true;
    let heard = timeout(SOON, async { tokio::join!(blocks.revoked(), version.newer()) }).await;
    assert_eq!(heard.expect("both have heard").1.err(), Some(Refusal::Revoked));
    assert_eq!(file.read(0, 8).await, Err(Refusal::Revoked));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_was_dropped_asks_nothing() {
    let world = following();
    drop(world.capability().fixed().await.unwrap());
    sleep(5 * SOON).await;
    assert_eq!(world.state().status_queries, 0);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_ends_the_reads_under_way() {
    let world = World::new(1, &[("f", 4 * MIB)]);
    let blocks = BlockReader::new(world.capability(), BlockReader::DEFAULT_BYTES);
    let file = blocks.open(&path("f")).await.unwrap();
    world.set(0, Mood::Slow(Duration::from_secs(8)));
    world.state().revoked = true;
    assert_eq!(timeout(SOON, file.read(3 * MIB, 8)).await, Ok(Err(Refusal::Revoked)));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_follower_opens_no_version_that_its_device_uses_later() {
    let (world, folder) = (following(), tempfile::tempdir().unwrap());
    let capability = || {
        let options = Options { cache_dir: Some(folder.path().into()), ..Options::default() };
        world.client(options).capability(CAP)
    };
    let revoked = capability();
    assert_eq!(revoked.fixed().await.unwrap().version(), Some(1));
    world.state().revoked = true;
    sleep(SOON).await;

    // The world has one capability, which now stands for a live one on the same device.
    world.state().revoked = false;
    let live = capability();
    live.fixed().await.unwrap();
    world.state().version = Some(2);
    assert_eq!(capability().fixed().await.unwrap().version(), Some(2));
    assert_eq!(live.fixed().await.unwrap().version(), Some(2));
    assert_eq!(revoked.fixed().await.unwrap().version(), Some(1));
}
