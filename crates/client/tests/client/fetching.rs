use std::time::Duration;

use countdown_client::{Fetcher, Options};
use countdown_model::read::Operation;
use countdown_model::{CapId, Hash};
use tokio::time::sleep;

use crate::world::{Mood, World, path};

#[tokio::test(start_paused = true)]
async fn a_fetch_does_not_keep_to_the_routes_of_a_reader_that_the_group_has_forgotten() {
    let world = World::new(3, &[("f", 10)]);
    let root: Hash = world.capability().terms().await.unwrap().root;
    let fetcher = Fetcher::new(world.client(Options::default()), "reel".parse().unwrap());
    let fetch = |reader| {
        let read = Operation::Read { path: path("f"), offset: 0, length: 9, known_entry: false };
        fetcher.fetch((CapId([reader; 8]), root), false, read, drop, Some)
    };
    world.state().hidden.insert(2);
    fetch(1).await.unwrap();
    world.state().hidden.clear();
    world.state().forgotten = Some(CapId([1; 8]));
    world.set(1, Mood::Dead);
    sleep(Duration::from_secs(1)).await;
    fetch(2).await.unwrap();
}
