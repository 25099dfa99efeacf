//! How a revocation reaches what a reader has cached or under way. This grantor announces nothing.

use std::time::Duration;

use countdown_client::{BlockReader, Client, OpenFile, Options};
use countdown_model::{CapId, Outcome, Refusal};
use tokio::time::{sleep, timeout};

use crate::world::*;

const SOON: Duration = Duration::from_millis(1_100);
const SIBLING: CapId = CapId([8; 8]);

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
async fn a_revocation_that_the_routes_tell_of_needs_no_peer_and_no_status() {
    let world = World::new(1, &[("f", MIB)]);
    world.state().hidden.insert(0);
    world.state().revoked = true;
    world.state().no_majority = true;
    assert_eq!(world.capability().read(&path("f"), 0, 8).await, Err(Refusal::Revoked));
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
    let capability = |id| {
        let options = Options { cache_dir: Some(folder.path().into()), ..Options::default() };
        world.client(options).capability(id)
    };
    let revoked = capability(CAP);
    assert_eq!(revoked.fixed().await.unwrap().version(), Some(1));
    world.state().revoked = true;
    sleep(SOON).await;

    // The world answers alike for every capability, and now for a live one on the same device.
    world.state().revoked = false;
    let live = capability(SIBLING);
    live.fixed().await.unwrap();
    world.state().version = Some(2);
    assert_eq!(capability(SIBLING).fixed().await.unwrap().version(), Some(2));
    assert_eq!(live.fixed().await.unwrap().version(), Some(2));
    assert_eq!(revoked.fixed().await.unwrap().version(), Some(1));
}

/// The file `f`, whose first block is cached.
async fn cached(world: &World) -> OpenFile {
    let blocks = BlockReader::start(world.capability(), BlockReader::DEFAULT_BYTES).await.unwrap();
    blocks.open(&path("f")).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_has_lost_the_grantors_asks_a_peer_for_free() {
    for (version, leaf) in
        [(None, None), (Some(1), None), (None, Some(SIBLING)), (Some(1), Some(SIBLING))]
    {
        let world = World::new(1, &[("f", 4 * MIB)]);
        world.state().version = version;
        world.state().leaf = leaf;
        let file = cached(&world).await;
        world.state().grantors_down = true;
        sleep(20 * SOON).await;
        file.read(0, 8).await.unwrap();
        assert_eq!(world.spent(), 1);

        world.state().revoked = true;
        sleep(2 * SOON).await;
        // Only the group knows whether a member's leaf was renewed.
        let expected = if leaf.is_some() { Outcome::Unavailable } else { Outcome::Denied };
        assert_eq!(file.read(0, 8).await.unwrap_err().outcome(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_of_several_capabilities_asks_a_peer_about_each() {
    for revoked in [CAP, SIBLING] {
        let world = following();
        let whole = world.client(Options::default()).together(&[CAP, SIBLING]).await.unwrap();
        let blocks = BlockReader::start(whole, BlockReader::DEFAULT_BYTES).await.unwrap();
        let file = blocks.open(&path("f")).await.unwrap();
        world.state().grantors_down = true;
        sleep(20 * SOON).await;
        file.read(0, 8).await.unwrap();

        world.state().revoked_at_peers = Some(revoked);
        sleep(2 * SOON).await;
        assert_eq!(file.read(0, 8).await, Err(Refusal::Revoked));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_outlasts_a_renewal_that_its_grantor_has_yet_to_hear_of() {
    for lag in [SOON / 2, 30 * SOON] {
        let world = World::new(1, &[("f", 4 * MIB)]);
        world.state().leaf = Some(SIBLING);
        let file = cached(&world).await;
        world.state().leaf_in_routes = Some(SIBLING);
        world.state().leaf = Some(CapId([9; 8]));
        world.state().no_majority = true;
        let catch_up = async {
            sleep(lag).await;
            world.state().no_majority = false;
        };
        let (meanwhile, ()) = tokio::join!(file.read(2 * MIB, 8), catch_up);
        assert_eq!(
            meanwhile.err().map(|it| it.outcome()),
            (lag > SOON).then_some(Outcome::Unavailable)
        );
        for offset in [0, 3 * MIB] {
            file.read(offset, 8).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_group_overrules_a_peer_that_calls_a_live_capability_revoked() {
    let world = World::new(1, &[("f", 4 * MIB)]);
    let file = cached(&world).await;
    world.set(0, Mood::Refusing(Refusal::Revoked));
    for offset in [3 * MIB, 0] {
        assert_eq!(file.read(offset, 8).await, Err(Refusal::Revoked));
    }
    sleep(2 * SOON).await;
    file.read(0, 8).await.unwrap();
}

/// Opens version 2 on a sibling's word, though the group has revoked `CAP` at version 1.
async fn open_a_siblings_version(world: &World, client: &Client) {
    let unaware = client.capability(CAP);
    assert_eq!(unaware.fixed().await.unwrap().version(), Some(1));
    world.state().version = Some(2);
    client.capability(SIBLING).fixed().await.unwrap();
    world.state().version = Some(1);
    world.state().revoked = true;
    assert_eq!(unaware.fixed().await.unwrap().version(), Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_follower_does_not_go_back_under_a_new_handle() {
    let world = following();
    let client = world.client(Options::default());
    open_a_siblings_version(&world, &client).await;
    // So many others that the client drops the first handle.
    (0..20_000_u64).for_each(|other| drop(client.capability(CapId(other.to_le_bytes()))));
    sleep(SOON).await;
    let asked = world.state().route_queries;
    assert_eq!(client.capability(CAP).fixed().await.unwrap().version(), Some(2));
    assert!(world.state().route_queries > asked, "the handle is new");
}

#[tokio::test(start_paused = true)]
async fn a_revoked_follower_does_not_go_back_in_another_process() {
    let (world, folder) = (following(), tempfile::tempdir().unwrap());
    let options = || Options { cache_dir: Some(folder.path().into()), ..Options::default() };
    world.state().revoked = true;
    let aware = world.client(options()).capability(CAP);
    assert_eq!(aware.fixed().await.unwrap().version(), Some(1));

    world.state().revoked = false;
    open_a_siblings_version(&world, &world.client(options())).await;
    for handle in [aware, world.client(options()).capability(CAP)] {
        assert_eq!(handle.fixed().await.unwrap().version(), Some(2));
    }
}
