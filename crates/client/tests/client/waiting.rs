//! Reads that have no good peer for a while, and the choice among peers that are all good.

use std::time::Duration;

use countdown_client::Options;
use countdown_model::{Refusal, Scope};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::failover::{read, warm};
use crate::world::{CAP, Mood, World, endpoint, path};

const MS: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn a_read_whose_peers_were_all_down_goes_to_whichever_returns_as_soon_as_it_does() {
    for rank in 0..6 {
        let world = World::new(6, &[("f", 10)]);
        let (ranking, capability) = (world.ranking().await, world.capability());
        (0..6).for_each(|peer| world.set(peer, Mood::Dead));
        let restart = async {
            sleep(1_500 * MS).await;
            world.set(ranking[rank], Mood::Well);
        };
        let wait = tokio::join!(read(&capability), restart).0;
        assert!(wait.clone().is_ok_and(|wait| wait < 1_700 * MS), "rank {rank}: {wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_peer_in_trouble_goes_to_a_mirror_as_soon_as_that_restarts() {
    for mood in [Mood::Paused, Mood::Dark] {
        for outage in [450, 700, 1_300].map(|ms| ms * MS) {
            let (world, capability, first, second) = warm().await;
            world.set(first, mood.clone());
            world.set(second, Mood::Dead);
            let restart = async {
                sleep(outage).await;
                world.set(second, Mood::Well);
            };
            let wait = tokio::join!(read(&capability), restart).0.unwrap();
            assert!(wait < outage + 120 * MS, "{outage:?}: {wait:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_behind_many_that_are_cut_off_has_to_be_found_only_once() {
    let world = World::new(6, &[("f", 10)]);
    let (ranking, capability) = (world.ranking().await, world.capability());
    ranking[..5].iter().for_each(|peer| world.set(*peer, Mood::Dark));
    read(&capability).await.unwrap();
    for _ in 0..10 {
        let wait = read(&capability).await.unwrap();
        assert!(wait < 10 * MS, "{wait:?}");
        sleep(50 * MS).await;
    }
}

#[tokio::test(start_paused = true)]
async fn peers_that_hang_up_on_each_request_are_asked_only_a_few_times() {
    let (world, capability, first, second) = warm().await;
    [first, second].into_iter().for_each(|peer| world.set(peer, Mood::HangingUp));
    assert_eq!(read(&capability).await, Err(Refusal::NoPeer));
    assert_eq!(requests(&world), 1 + 5);
}

#[tokio::test(start_paused = true)]
async fn a_long_gap_on_the_readers_own_link_does_not_slow_its_next_failover() {
    let (world, capability, first, second) = warm().await;
    capability.read_from(&endpoint(second), &path("f"), 0, 1).await.unwrap();
    [first, second].into_iter().for_each(|peer| world.set(peer, Mood::Paused));
    let mend = async {
        sleep(6_000 * MS).await;
        [first, second].into_iter().for_each(|peer| world.set(peer, Mood::Well));
    };
    tokio::join!(read(&capability), mend).0.unwrap();
    sleep(1_000 * MS).await;

    world.set(second, Mood::Dark);
    let wait = read(&capability).await.unwrap();
    assert!(wait < 200 * MS, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn waiting_reads_take_turns_to_ask_again_and_all_follow_the_first_that_is_served() {
    let (world, capability, first, second) = warm().await;
    let without_majority = Mood::Refusing(Refusal::NoMajority);
    [first, second].into_iter().for_each(|peer| world.set(peer, without_majority.clone()));
    let rejoin = async {
        sleep(2_050 * MS).await;
        world.set(second, Mood::Well);
        requests(&world)
    };
    let (waits, asked) = tokio::join!(join_all((0..50).map(|_| read(&capability))), rejoin);
    assert!(asked <= 1 + 2 * (50 + 21), "{asked} requests");
    assert!(waits.into_iter().all(|wait| wait.unwrap() < 2_160 * MS));
}

#[tokio::test(start_paused = true)]
async fn reads_that_other_peers_serve_make_no_room_for_those_whose_peers_are_cut_off() {
    let world = World::new(2, &[("f", 10), ("g", 10)]);
    for (peer, file) in ["f", "g"].into_iter().enumerate() {
        world.state().peers[peer].appointed = Some(Scope::parse([file]).unwrap());
    }
    world.set(0, Mood::Refusing(Refusal::NoMajority));
    let capability = world.capability();
    let others = async {
        for _ in 0..20 {
            capability.read(&path("g"), 0, 1).await.unwrap();
            sleep(100 * MS).await;
        }
        world.set(0, Mood::Well);
    };
    let waits = tokio::join!(join_all((0..500).map(|_| read(&capability))), others).0;
    assert_eq!(waits.iter().filter(|wait| wait.is_ok()).count(), 64);
}

#[tokio::test(start_paused = true)]
async fn a_read_does_not_wait_for_cut_off_peers_once_the_group_says_revoked() {
    let (world, capability, first, second) = warm().await;
    [first, second]
        .into_iter()
        .for_each(|peer| world.set(peer, Mood::Refusing(Refusal::NoMajority)));
    world.state().revoked = true;
    assert_eq!(read(&capability).await, Err(Refusal::Revoked));
    assert!(requests(&world) <= 1 + 4, "{} requests", requests(&world));
}

#[tokio::test(start_paused = true)]
async fn a_far_peer_serves_only_while_no_near_one_does() {
    let world = World::new(3, &[("f", 10)]);
    let [far, near, nearest] = world.ranking().await[..] else { panic!() };
    for (peer, distance) in [(far, 200), (near, 30), (nearest, 10)] {
        world.state().peers[peer].distance = distance * MS;
    }
    let capability = world.capability();
    let served_by = async |peer: usize| {
        let mut before = 0;
        for count in 0..30 {
            before = if count == 10 { world.state().peers[peer].served } else { before };
            read(&capability).await.unwrap();
            sleep(100 * MS).await;
        }
        world.state().peers[peer].served - before
    };
    assert_eq!(served_by(near).await, 20, "among near peers the capability's order holds");
    [near, nearest].into_iter().for_each(|peer| world.set(peer, Mood::Dead));
    assert_eq!(served_by(far).await, 20);
    world.set(nearest, Mood::Well);
    assert_eq!(served_by(nearest).await, 20);
}

fn requests(world: &World) -> usize {
    world.state().peers.iter().map(|peer| peer.requests.len()).sum()
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_causes_no_query_for_routes_while_a_mirror_serves() {
    for mood in [Mood::Paused, Mood::Dead] {
        let (world, capability, first, _) = warm().await;
        let before = world.state().route_queries;
        world.set(first, mood);
        for _ in 0..200 {
            read(&capability).await.unwrap();
            sleep(50 * MS).await;
        }
        assert_eq!(world.state().route_queries, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_in_trouble_asks_a_slow_group_less_often() {
    let questions = async |mood: &Mood, query_time| {
        let (world, capability, ..) = warm().await;
        let peers = world.state().peers.len();
        (0..peers).for_each(|peer| world.set(peer, mood.clone()));
        world.state().query_time = query_time;
        let end = Instant::now() + 60_000 * MS;
        while Instant::now() < end {
            read(&capability).await.unwrap_err();
        }
        let state = world.state();
        if *mood == Mood::Dead { state.route_queries } else { state.status_queries }
    };
    for mood in [Mood::Dead, Mood::Refusing(Refusal::Overloaded)] {
        let (quick, slow) =
            (questions(&mood, Duration::ZERO).await, questions(&mood, 40 * MS).await);
        assert!(quick > 100 && 2 * slow < quick, "{quick} and {slow}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_leaves_a_peer_that_finds_the_grantors_overloaded_and_else_says_so() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Refusing(Refusal::Overloaded));
    read(&capability).await.unwrap();
    world.set(second, Mood::Refusing(Refusal::Overloaded));
    assert_eq!(read(&capability).await, Err(Refusal::Overloaded));
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_process_was_stopped_asks_again_before_it_blames_a_peer() {
    for stop in [8_900, 15_000] {
        let (world, capability, first, second) = warm().await;
        [first, second].into_iter().for_each(|peer| world.set(peer, Mood::Paused));
        let stop_and_go_on = async {
            sleep(5 * MS).await;
            tokio::time::advance(stop * MS).await;
            sleep(300 * MS).await;
            [first, second].into_iter().for_each(|peer| world.set(peer, Mood::Well));
        };
        let file = path("f");
        tokio::join!(capability.read(&file, 0, 1), stop_and_go_on).0.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn in_an_outage_a_few_reads_search_and_the_rest_queue_for_a_bounded_time() {
    for (name, refusing) in [("quick", Mood::Refusing(Refusal::NoMajority)), ("dark", Mood::Dark)] {
        let world = World::new(12, &[("f", 10)]);
        (0..12).for_each(|peer| world.set(peer, refusing.clone()));
        let capability = world.capability();
        let reads = (0..3_000).map(|turn| {
            let capability = capability.clone();
            tokio::spawn(async move {
                sleep(turn * 2 * MS).await;
                read(&capability).await
            })
        });
        let reads = Vec::from_iter(reads);
        sleep(6_010 * MS).await;
        let (asked, waiting) =
            (requests(&world), reads.iter().filter(|it| !it.is_finished()).count());
        // Dark peers take 1.5 s each to refuse, so no read has yet run out of them.
        assert!(
            asked < 2_000 && (waiting < 800 || refusing == Mood::Dark),
            "{name}: {asked} requests, {waiting} reads wait"
        );

        world.set(11, Mood::Well);
        let results = Vec::from_iter(join_all(reads).await.into_iter().map(Result::unwrap));
        assert!(results.iter().all(|it| matches!(it, Ok(_) | Err(Refusal::NoMajority))));
        assert!(results[2_900..].iter().all(Result::is_ok), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_peers_early_word_of_overload_gives_way_to_a_later_one_of_no_majority() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Refusing(Refusal::Overloaded));
    world.set(second, Mood::Refusing(Refusal::NoMajority));
    let fall = async {
        sleep(50 * MS).await;
        world.set(first, Mood::Dead);
    };
    assert_eq!(tokio::join!(read(&capability), fall).0, Err(Refusal::NoMajority));
}

#[tokio::test(start_paused = true)]
async fn a_follower_leaves_an_overwritten_file_for_the_next_version_unless_it_is_fixed() {
    for (is_fixed, is_published) in [(false, true), (false, false), (true, true)] {
        let (world, home) = (World::new(2, &[("f", 10)]), tempfile::tempdir().unwrap());
        let options = Options { cache_dir: Some(home.path().into()), ..Options::default() };
        let open = || world.client(options.clone()).capability(CAP);
        world.state().version = Some(1);
        let moving = open();
        moving.follows().await.unwrap();
        let escaped = moving.in_one_version(|it| async move { it.fixed().await }).await.unwrap();
        world.set(0, Mood::Paused);
        world.set(1, Mood::Refusing(Refusal::Replaced(path("f"))));
        let events = async {
            sleep(500 * MS).await;
            if is_published {
                // This grantor announces nothing, so the word comes from another program.
                world.state().version = Some(2);
                world.set(1, Mood::Well);
                open().fixed().await.unwrap();
                assert_eq!(moving.fixed().await.unwrap().version(), Some(2));
            }
            sleep(2_500 * MS).await;
            world.set(0, Mood::Well);
        };
        let (took, ()) = tokio::join!(read(if is_fixed { &escaped } else { &moving }), events);
        assert_eq!(took.unwrap() < 1_500 * MS, is_published && !is_fixed);
    }
}
