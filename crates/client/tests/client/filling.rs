//! A busy leaf whose on-demand mirror misses every read.

use std::time::Duration;

use countdown_model::query::Role;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::world::{MIB, Mood, World, path};

const READS: u64 = 400;

/// How many of the reads the mirror fetched for, beside a full copy in the given mood.
async fn misses(miss_ms: u64, copy: Mood) -> u64 {
    let world = World::new(2, &[("f", MIB)]);
    world.state().peers[0].role = Some(Role::OnDemand);
    world.state().peers[0].has_no_room = true;
    world.set(0, Mood::Fetching(Duration::from_millis(miss_ms)));
    world.set(1, copy);
    let (capability, file) = (world.capability(), path("f"));
    let read = async |number: u64| {
        sleep(Duration::from_millis(10 * number)).await;
        capability.read(&file, number * 1_000, 1_000).await
    };
    try_join_all((0..READS).map(read)).await.unwrap();
    assert_eq!(world.spent(), READS);
    world.state().peers[0].served
}

#[tokio::test(start_paused = true)]
async fn quick_misses_fill_the_mirror_and_slow_ones_leave_most_reads_to_a_full_copy() {
    assert_eq!(misses(5, Mood::Well).await, READS);
    let slow = misses(100, Mood::Well).await;
    assert!((2..READS / 10).contains(&slow), "{slow}");
}

#[tokio::test(start_paused = true)]
async fn a_leaf_that_reaches_no_full_copy_has_every_read_fetched() {
    for copy in [Mood::Paused, Mood::Dead] {
        assert_eq!(misses(100, copy).await, READS);
    }
}
