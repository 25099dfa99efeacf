use std::time::Duration;

use countdown_client::{Fetcher, Options, Reach};
use countdown_model::query::Role;
use countdown_model::read::Operation;
use countdown_model::{CapId, Hash, Refusal};
use tokio::time::{Instant, sleep};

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

#[tokio::test(start_paused = true)]
async fn sources_that_are_still_avoided_after_an_outage_are_within_reach() {
    let world = World::new(3, &[("f", 10)]);
    let version = (CapId([1; 8]), world.capability().terms().await.unwrap().root);
    let fetcher = Fetcher::new(world.client(Options::default()), "reel".parse().unwrap());
    let read = Operation::Read { path: path("f"), offset: 0, length: 9, known_entry: false };
    let fetch = || fetcher.fetch(version, false, read.clone(), drop, Some);
    (0..3).for_each(|peer| world.set(peer, Mood::Refusing(Refusal::NoMajority)));
    fetch().await.unwrap_err();
    (0..3).for_each(|peer| world.set(peer, Mood::Well));
    sleep(Duration::from_millis(500)).await;
    assert!(fetcher.reach(version, false, &path("f")).await > Some(Reach::Nobody));
    fetch().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn mirrors_that_have_refused_a_fetch_are_no_sources_of_it() {
    let world = World::new(3, &[("f", 10)]);
    world.state().peers[2].role = Some(Role::Publisher);
    let version = (CapId([1; 8]), world.capability().terms().await.unwrap().root);
    let fetcher = Fetcher::new(world.client(Options::default()), "reel".parse().unwrap());
    (0..2).for_each(|peer| world.set(peer, Mood::Refusing(Refusal::NotHere)));
    world.set(2, Mood::Paused);
    let read = Operation::Read { path: path("f"), offset: 0, length: 9, known_entry: false };
    let look = async {
        sleep(Duration::from_millis(600)).await;
        let silence = fetcher.publisher_silence(version, false, &path("f")).await;
        assert!(silence > Some(Duration::from_millis(400)), "{silence:?}");
        fetcher.reach(version, false, &path("f")).await
    };
    let (_, reach) = tokio::join!(fetcher.fetch(version, false, read, drop, Some), look);
    assert_eq!(reach, Some(Reach::Nobody));
}

#[tokio::test(start_paused = true)]
async fn the_publishers_word_that_a_file_is_replaced_outranks_mirrors_with_no_source() {
    let world = World::new(5, &[("f", 10)]);
    world.state().peers[4].role = Some(Role::Publisher);
    (0..4).for_each(|peer| world.set(peer, Mood::Refusing(Refusal::NoPeer)));
    world.set(4, Mood::Refusing(Refusal::Replaced(path("f"))));
    let began = Instant::now();
    assert_eq!(world.capability().read(&path("f"), 0, 9).await, Err(Refusal::Replaced(path("f"))));
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}
