//! A reader keeps to one peer, and leaves it only for a reason.

use std::time::Duration;

use countdown_client::{Capability, Options};
use countdown_model::Refusal;
use countdown_model::query::Role;
use tokio::time::sleep;

use crate::world::{CAP, MIB, Mood, World, contents, path};

const FILES: [(&str, u64); 3] = [("a/f", MIB), ("b/f", MIB), ("c/f", MIB)];

/// The stories of `countdown-scheduler` have several.
pub fn with_one_depot(world: &World) -> Capability {
    world.client(Options { homes: 1, ..Options::default() }).capability(CAP)
}

/// Three on-demand mirrors and two full copies, each in the order that a reader first prefers them.
async fn farm() -> (World, Capability, Vec<usize>) {
    let world = World::new(5, &FILES);
    world.state().peers[..3].iter_mut().for_each(|peer| peer.role = Some(Role::OnDemand));
    let (ranking, capability) = (world.ranking().await, with_one_depot(&world));
    (world, capability, ranking)
}

/// Reads each file in turn, 200 times a second. Returns how many each of `peers` served.
async fn read(
    world: &World,
    capability: &Capability,
    reads: usize,
    length: u64,
    peers: &[usize],
) -> Vec<u64> {
    let served = || Vec::from_iter(peers.iter().map(|peer| world.state().peers[*peer].served));
    let before = served();
    for (file, size) in FILES.into_iter().cycle().take(reads) {
        let bytes = capability.read(&path(file), 0, length).await.unwrap();
        assert!(bytes == contents(size)[..length as usize]);
        sleep(Duration::from_millis(5)).await;
    }
    served().into_iter().zip(before).map(|(now, before)| now - before).collect()
}

#[tokio::test(start_paused = true)]
async fn every_path_is_read_at_one_mirror_for_as_long_as_that_is_quick() {
    let (world, capability, peers) = farm().await;
    assert_eq!(read(&world, &capability, 600, 9, &peers).await, [600, 0, 0, 0, 0]);
    assert_eq!(
        Vec::from_iter(peers.iter().map(|it| world.state().peers[*it].dials)),
        [1, 0, 0, 0, 0]
    );

    world.state().peers[peers[0]].distance = Duration::from_millis(45);
    read(&world, &capability, 200, 9, &peers).await;
    assert_eq!(read(&world, &capability, 600, 9, &peers).await, [0, 600, 0, 0, 0]);

    world.state().peers[peers[0]].distance = Duration::ZERO;
    read(&world, &capability, 200, 9, &peers).await;
    assert_eq!(read(&world, &capability, 600, 9, &peers).await, [600, 0, 0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_cannot_fetch_is_left_for_a_copy_and_then_for_another_mirror() {
    let (world, capability, peers) = farm().await;
    world.set(peers[0], Mood::Refusing(Refusal::NotHere));
    assert_eq!(read(&world, &capability, 1, 9, &peers).await, [0, 0, 0, 1, 0]);
    assert_eq!(read(&world, &capability, 99, 9, &peers).await, [0, 99, 0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_reaches_no_copy_goes_back_once_to_the_mirror_that_sent_it_away() {
    for relents in [true, false] {
        let world = World::new(3, &[("f", 10)]);
        world.state().peers[0].role = Some(Role::OnDemand);
        world.state().peers[0].distance = Duration::from_millis(5);
        world.set(0, Mood::Refusing(Refusal::NotHere));
        (1..3).for_each(|copy| world.set(copy, Mood::Dead));
        let relent = async {
            while world.state().peers[0].requests.is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            relents.then(|| world.set(0, Mood::Well));
        };
        let capability = world.capability();
        let (read, ()) = tokio::join!(crate::failover::read(&capability), relent);
        assert_eq!(read.err(), (!relents).then_some(Refusal::NoPeer));
        assert_eq!(world.state().peers[0].requests.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirrors_word_that_a_file_does_not_exist_counts_for_nothing() {
    let (world, capability, peers) = farm().await;
    let absent = Refusal::NoSuchPath(path("a/f"));
    peers[..4].iter().for_each(|peer| world.set(*peer, Mood::Refusing(absent.clone())));
    assert_eq!(read(&world, &capability, 1, 9, &peers).await, [0, 0, 0, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn long_reads_leave_a_slow_path_for_a_copy_and_the_mirror_keeps_its_units() {
    let (world, capability, peers) = farm().await;
    world.state().peers[peers[0]].speed = Some(30_000);
    // The first read of each file tells its size.
    assert_eq!(read(&world, &capability, 3, MIB, &peers).await, [3, 0, 0, 0, 0]);
    assert_eq!(read(&world, &capability, 4, MIB, &peers).await, [0, 0, 0, 4, 0]);
    assert_eq!(read(&world, &capability, 3, 9, &peers).await, [3, 0, 0, 0, 0]);
    assert!(world.state().peers[peers[0]].releases.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_busy_reader_has_three_depots_by_default_and_releases_none() {
    let (world, _, peers) = farm().await;
    let served = read(&world, &world.capability(), 600, 9, &peers).await;
    assert!(served[..3].iter().all(|it| *it > 0) && served[3..] == [0, 0], "{served:?}");
    assert!(world.state().peers.iter().all(|it| it.dials <= 1 && it.releases.is_empty()));
}
