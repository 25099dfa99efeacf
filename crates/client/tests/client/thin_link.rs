//! Long replies from several peers over one slow link, where each connection stalls while the
//! others' bytes pass. And publishers that may be behind such a link.

use std::time::Duration;

use countdown_model::query::Role;
use countdown_model::{Refusal, Scope};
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

/// So many on-demand mirrors that have no source, 20 ms away, and last the publisher.
fn behind_cut_off_mirrors(mirrors: usize, size: u64) -> World {
    cut_off(World::new(mirrors + 1, &[("f", size)]), mirrors)
}

fn cut_off(world: World, mirrors: usize) -> World {
    for mirror in 0..mirrors {
        world.state().peers[mirror].role = Some(Role::OnDemand);
        world.state().peers[mirror].distance = Duration::from_millis(20);
        world.set(mirror, Mood::Refusing(Refusal::NoPeer));
    }
    world.state().peers[mirrors].role = Some(Role::Publisher);
    world
}

#[tokio::test(start_paused = true)]
async fn three_mirrors_with_no_source_speak_for_the_rest() {
    for size in [10, MIB] {
        let world = behind_cut_off_mirrors(30, size);
        assert!(world.capability().read(&path("f"), 0, size).await.unwrap() == contents(size));
        assert_eq!(world.state().peers.iter().filter(|it| !it.requests.is_empty()).count(), 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_publisher_with_no_room_leaves_a_long_read_to_the_mirrors_that_have_a_source() {
    for well in [0..10, 10..20, 20..30] {
        let world = behind_cut_off_mirrors(30, MIB);
        world.state().peers[30].has_no_room = true;
        let mend = async {
            while world.state().peers[30].dials == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(300)).await;
            well.for_each(|mirror| world.set(mirror, Mood::Well));
        };
        let (capability, file) = (world.capability(), path("f"));
        tokio::join!(capability.read(&file, 0, MIB), mend).0.unwrap();
        assert_eq!(world.state().peers[30].served, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn mirrors_with_no_source_are_not_asked_in_circles_once_the_publisher_has_refused() {
    for word in [Refusal::Replaced, Refusal::Unreadable, Refusal::NoSuchPath] {
        // An honest publisher's first word on a granted path that is missing comes with no proof.
        let scope = countdown_model::Scope::parse(["f", "g"]).unwrap();
        let (world, began) = (cut_off(World::scoped(7, &[("f", 10)], scope), 6), Instant::now());
        if word(path("g")) != Refusal::NoSuchPath(path("g")) {
            world.set(6, Mood::Refusing(word(path("g"))));
        }
        assert_eq!(world.capability().read(&path("g"), 0, 9).await, Err(word(path("g"))));
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    }
}

/// How many milliseconds a long read takes, with an on-demand mirror in `mood` and the publisher.
async fn read_behind_a_mirror(mood: Mood, publisher_has_room: bool) -> u128 {
    let world = World::new(2, &[("f", MIB)]);
    world.state().peers[0].role = Some(Role::OnDemand);
    world.state().peers[1].role = Some(Role::Publisher);
    world.state().peers[1].has_no_room = !publisher_has_room;
    world.set(0, mood);
    let started = Instant::now();
    assert!(world.capability().read(&path("f"), 0, MIB).await.unwrap() == contents(MIB));
    assert_eq!(world.spent(), 1);
    started.elapsed().as_millis()
}

#[tokio::test(start_paused = true)]
async fn a_slow_fetch_is_left_for_the_publisher_only_if_that_has_room() {
    assert!(read_behind_a_mirror(Mood::SlowSource, true).await < 4_500);
    assert!(read_behind_a_mirror(Mood::SlowSource, false).await > 60_000);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_with_no_source_is_left_at_once_if_the_publisher_has_room() {
    assert!(read_behind_a_mirror(Mood::Refusing(Refusal::NoPeer), true).await < 100);
    assert!(read_behind_a_mirror(Mood::Refusing(Refusal::NoPeer), false).await > 2_000);
}

#[tokio::test(start_paused = true)]
async fn a_starved_mirror_has_seconds_before_its_reads_go_to_a_publisher_with_no_room() {
    assert!((3_000..5_000).contains(&read_behind_a_mirror(Mood::Paused, false).await));
}
