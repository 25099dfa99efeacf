use std::fs;
use std::time::Duration;

use countdown_client::{Kind, Listed, Options};
use countdown_model::{Outcome, Refusal, Scope};

use crate::world::{CAP, Mood, World, contents, path};

fn names(listed: &Listed) -> Vec<&str> {
    let Listed::Folder { entries, .. } = listed else { panic!("not a folder") };
    entries.iter().map(|entry| entry.name.as_str()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_listing_is_paid_for_once_and_then_answers_for_its_entries() {
    let world = World::new(1, &[("a/x", 1), ("a/y/z", 2)]);
    let (capability, folder) = (world.capability(), path("a"));
    let (one, other) = tokio::join!(capability.list(&folder), capability.list(&folder));
    assert_eq!(one, other);
    assert_eq!(names(&one.unwrap()), ["x", "y"]);
    assert!(matches!(capability.stat(&path("a/x")).await, Ok(Kind::File(x)) if x.size == 1));
    assert_eq!(capability.stat(&path("a/y")).await, Ok(Kind::Folder(None)));
    assert_eq!(capability.stat(&path("a/q")).await, Err(Refusal::NoSuchPath(path("a/q"))));
    assert_eq!(world.state().peers[0].requests.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn one_peer_cannot_hide_a_file_of_a_folder_that_is_partly_in_scope() {
    let files = ["p.1", "p.2", "p.3", "secret"].map(|name| (name, 1));
    // The wider range has frames that do not exist.
    for (allowed, liar) in (0..6).map(|it| (["p.%d@1-3", "p.%d@1-9"][it / 3], it % 3)) {
        let world = World::scoped(3, &files, Scope::parse([allowed]).unwrap());
        world.set(liar, Mood::Hiding(Scope::parse(["p.1", "p.3"]).unwrap()));
        let listed = world.capability().list(&path("")).await.unwrap();
        assert_eq!(names(&listed), ["p.1", "p.2", "p.3"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_true_listing_of_a_folder_that_is_partly_in_scope_costs_one_unit() {
    let files = ["p.1", "p.2", "secret"].map(|name| (name, 1));
    for (allowed, units, requests) in [("p.%d@1-2", 9, 1), ("p.%d@1-9", 9, 2), ("p.%d@1-9", 1, 2)] {
        let world = World::scoped(3, &files, Scope::parse([allowed]).unwrap());
        world.state().units = units;
        assert_eq!(names(&world.capability().list(&path("")).await.unwrap()), ["p.1", "p.2"]);
        let asked: usize = world.state().peers.iter().map(|peer| peer.requests.len()).sum();
        assert_eq!((world.spent(), asked), (1, requests));
    }
}

#[tokio::test(start_paused = true)]
async fn a_peers_word_that_a_file_does_not_exist_waits_for_a_slow_second_peer() {
    for liar in 0..2 {
        let world = World::scoped(2, &[("f", 1)], Scope::parse(["f"]).unwrap());
        world.set(liar, Mood::Refusing(Refusal::NoSuchPath(path("f"))));
        world.set(1 - liar, Mood::Slow(Duration::from_secs(2)));
        world.capability().read(&path("f"), 0, 1).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_listing_is_put_together_from_its_pages() {
    let frames: Vec<String> = (0..40_000).map(|n| format!("plate.{n:06}.exr")).collect();
    let world = World::new(1, &frames.iter().map(|name| (&name[..], 0)).collect::<Vec<_>>());
    let listed = world.capability().list(&path("")).await.unwrap();
    assert!(names(&listed) == frames);
    assert!((2..=4).contains(&world.spent()));
}

#[tokio::test]
async fn a_later_run_lists_for_free_unless_the_cache_is_damaged_or_the_capability_revoked() {
    let (world, cache) = (World::new(1, &[("x", 1)]), tempfile::tempdir().unwrap());
    let list = async || {
        let options = Options { cache_dir: Some(cache.path().into()), ..Options::default() };
        world.client(options).capability(CAP).list(&path("")).await
    };
    let first = list().await;
    assert_eq!((list().await, world.spent()), (first.clone(), 1));

    let shelf = cache.path().join("listings").join(CAP.to_string());
    let page = fs::read_dir(&shelf).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&page).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&page, bytes).unwrap();
    assert_eq!((list().await, world.spent()), (first, 2));

    world.state().revoked = true;
    assert_eq!(list().await, Err(Refusal::Revoked));
    assert!(!shelf.exists());
}

#[tokio::test(start_paused = true)]
async fn a_walk_finds_its_scope_and_prices_it() {
    let files = [("s/p.01.x", 1), ("s/p.02.x", 2), ("s/p.03.x", 3), ("t/u/v", 4), ("w", 5)];
    let world = World::scoped(1, &files, Scope::parse(["s", "t"]).unwrap());
    let capability = world.capability();
    let scope = Scope::parse(["s/p.%02d.x@2-9", "t"]).unwrap();
    let found = capability.walk(Some(&scope)).await.unwrap();
    let paths: Vec<_> = found.files.iter().map(|(path, _)| path.as_str()).collect();
    assert_eq!(paths, ["s/p.02.x", "s/p.03.x", "t/u/v"]);
    assert_eq!((found.bytes(), found.reads(), world.spent()), (9, 6, 3));
    for missing in ["w", "s/p.%02d.x@7-9"] {
        let refusal = capability.walk(Some(&Scope::parse([missing]).unwrap())).await;
        assert!(matches!(refusal, Err(Refusal::NoSuchPath(_))), "{missing}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_peer_cannot_call_a_file_a_folder_or_a_link() {
    for lie in [Refusal::IsFolder(path("f"), None), Refusal::IsLink(path("f"))] {
        for peers in [2, 3] {
            let world = World::new(peers, &[("f", 1)]);
            let first = world.ranking().await[0];
            world.set(first, Mood::Refusing(lie.clone()));
            assert_eq!(world.capability().read(&path("f"), 0, 1).await, Ok(contents(1)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_is_called_one_for_free_though_a_peer_denies_it_or_is_dead() {
    for mood in [Mood::Well, Mood::Dead, Mood::Refusing(Refusal::NoSuchPath(path("a")))] {
        for (peers, odd) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)] {
            let world = World::new(peers, &[("a/x", 1)]);
            world.set(odd, mood.clone());
            let read = world.capability().read(&path("a"), 0, 1).await;
            assert_eq!((read, world.spent()), (Err(Refusal::IsFolder(path("a"), None)), 0));
        }
    }
}

#[test]
fn a_listing_that_was_cut_off_before_its_check_is_not_believed_later() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (files, cache) = (["p.1", "p.2", "secret"].map(|it| (it, 1)), tempfile::tempdir().unwrap());
    let list = async |world: &World| {
        let options = Options { cache_dir: Some(cache.path().into()), ..Options::default() };
        world.client(options).capability(CAP).list(&path("")).await.unwrap()
    };
    let world = || World::scoped(2, &files, Scope::parse(["p.%d@1-2"]).unwrap());
    runtime.block_on(async {
        let world = world();
        (0..2).for_each(|peer| world.set(peer, Mood::Hiding(Scope::parse(["p.1"]).unwrap())));
        let is_checked =
            || world.state().peers.iter().map(|it| it.requests.len()).sum::<usize>() > 1;
        tokio::select! {
            _ = list(&world) => panic!("the listing was not checked"),
            () = async { while !is_checked() { tokio::task::yield_now().await } } => {}
        }
    });
    // As at a kill, no task goes on.
    drop(runtime);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let world = world();
        for _ in 0..2 {
            assert_eq!(names(&list(&world).await), ["p.1", "p.2"]);
            assert_eq!(world.spent(), 1);
        }
    });
}

#[tokio::test(start_paused = true)]
async fn the_only_peer_that_answers_cannot_hide_a_file() {
    let world = World::new(2, &[("f", 1)]);
    world.set(0, Mood::Dead);
    world.set(1, Mood::Refusing(Refusal::NoSuchPath(path("f"))));
    let read = world.capability().read(&path("f"), 0, 1).await;
    assert_eq!(read.unwrap_err().outcome(), Outcome::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn two_peers_of_three_cannot_hide_a_file() {
    for honest in 0..3 {
        let world = World::new(3, &[("f", 1)]);
        for liar in (0..3).filter(|it| *it != honest) {
            world.set(liar, Mood::Refusing(Refusal::NoSuchPath(path("f"))));
        }
        world.capability().read(&path("f"), 0, 1).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_proven_absent_takes_one_request_and_no_unit() {
    for (scope, absent) in [("", "x"), ("shot", "shot/x"), ("shot", "shot/a/b")] {
        let world = World::scoped(3, &[("shot/a", 1)], Scope::parse([scope]).unwrap());
        let read = world.capability().read(&path(absent), 0, 1).await;
        assert_eq!(read, Err(Refusal::NoSuchPath(path(absent))));
        let requests: usize = world.state().peers.iter().map(|it| it.requests.len()).sum();
        assert_eq!((requests, world.spent()), (1, 0));
    }
}

/// The only peer says that the second frame of a granted shot does not exist.
async fn hidden_frame(has_read_the_first: bool) -> Refusal {
    let world = World::scoped(1, &[("shot/1", 1), ("shot/2", 1)], Scope::parse(["shot"]).unwrap());
    let capability = world.capability();
    if has_read_the_first {
        capability.read(&path("shot/1"), 0, 1).await.unwrap();
    }
    world.set(0, Mood::Refusing(Refusal::NoSuchPath(path("shot/2"))));
    capability.read(&path("shot/2"), 0, 1).await.unwrap_err()
}

#[tokio::test(start_paused = true)]
async fn a_peer_cannot_hide_a_file_of_a_granted_folder_that_the_reader_has_seen() {
    assert_eq!(hidden_frame(true).await, Refusal::Corrupt(path("shot/2")));
}

#[tokio::test(start_paused = true)]
async fn the_only_peer_cannot_deny_a_whole_granted_folder() {
    assert_eq!(hidden_frame(false).await, Refusal::Corrupt(path("shot/2")));
}

/// Frames 1 to 5 are granted, and 4 and 5 do not exist. Of two peers one is dead.
fn with_one_peer_left(peers: usize) -> World {
    let files = ["p.1", "p.2", "p.3", "p.4x", "secret"].map(|name| (name, 1));
    let world = World::scoped(peers, &files, Scope::parse(["p.%d@1-5"]).unwrap());
    (1..peers).for_each(|peer| world.set(peer, Mood::Dead));
    world
}

#[tokio::test(start_paused = true)]
async fn the_only_peer_cannot_hide_a_frame_from_a_read_or_a_listing() {
    for peers in [1, 2] {
        let world = with_one_peer_left(peers);
        world.set(0, Mood::Hiding(Scope::parse(["p.1", "p.3", "p.4", "p.5"]).unwrap()));
        let read = world.capability().read(&path("p.2"), 0, 1).await;
        assert_ne!(read.unwrap_err().outcome(), Outcome::NotFound);
        assert!(world.capability().list(&path("")).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn nor_can_all_peers_together() {
    let world = with_one_peer_left(3);
    (0..3).for_each(|peer| world.set(peer, Mood::Hiding(Scope::parse(["p.1", "p.3"]).unwrap())));
    let read = world.capability().read(&path("p.2"), 0, 1).await;
    assert_eq!(read, Err(Refusal::Corrupt(path("p.2"))));
    assert_eq!(world.capability().list(&path("")).await, Err(Refusal::Corrupt(path(""))));
}

#[tokio::test(start_paused = true)]
async fn the_only_peer_shows_a_frame_to_be_missing_for_no_unit() {
    for peers in [1, 2] {
        let world = with_one_peer_left(peers);
        let read = world.capability().read(&path("p.4"), 0, 1).await;
        assert_eq!((read, world.spent()), (Err(Refusal::NoSuchPath(path("p.4"))), 0));
        let listed = world.capability().list(&path("")).await.unwrap();
        assert_eq!((names(&listed), world.spent()), (vec!["p.1", "p.2", "p.3"], 1));
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_peers_listing_may_take_the_last_unit() {
    let world = with_one_peer_left(1);
    world.state().units = 1;
    assert_eq!(names(&world.capability().list(&path("")).await.unwrap()), ["p.1", "p.2", "p.3"]);
}

/// Expected to fail: see `journal/bugs/last-listing-is-not-checked.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a frame was hidden")]
async fn the_only_peer_cannot_hide_a_frame_from_a_listing_that_takes_the_last_unit() {
    let world = with_one_peer_left(1);
    world.state().units = 1;
    world.set(0, Mood::Hiding(Scope::parse(["p.1", "p.3"]).unwrap()));
    if let Ok(listed) = world.capability().list(&path("")).await {
        assert_eq!(names(&listed), ["p.1", "p.2", "p.3"], "a frame was hidden");
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_waits_for_the_grantors_is_paid_for_once() {
    let world = with_one_peer_left(1);
    let capability = world.capability();
    world.state().is_witness_away = true;
    for _ in 0..3 {
        assert_eq!(capability.list(&path("")).await, Err(Refusal::NoMajority));
    }
    world.state().is_witness_away = false;
    let listed = capability.list(&path("")).await.unwrap();
    assert_eq!((names(&listed), world.spent()), (vec!["p.1", "p.2", "p.3"], 1));
}

#[tokio::test(start_paused = true)]
async fn a_short_listing_is_not_believed_for_having_waited() {
    let world = with_one_peer_left(1);
    let capability = world.capability();
    world.set(0, Mood::Hiding(Scope::parse(["p.1", "p.3"]).unwrap()));
    world.state().is_witness_away = true;
    assert_eq!(capability.list(&path("")).await, Err(Refusal::NoMajority));
    world.state().is_witness_away = false;
    world.set(0, Mood::Well);
    assert_eq!(capability.list(&path("")).await, Err(Refusal::Corrupt(path(""))));
    assert_eq!(names(&capability.list(&path("")).await.unwrap()), ["p.1", "p.2", "p.3"]);
}
