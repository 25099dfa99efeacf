use std::sync::Arc;
use std::time::Duration;

use countdown_client::{BlockReader, Capability, Exchange, Options};
use countdown_model::query::Role;
use countdown_model::{Outcome, Refusal, Scope};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::world::{CAP, MIB, Mood, World, contents, endpoint, path};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Two mirrors, the client's first and second choice, and a client that has read from the first.
pub async fn warm() -> (World, Capability, usize, usize) {
    let world = World::new(2, &[("f", 10)]);
    let (ranking, capability) = (world.ranking().await, world.capability());
    read(&capability).await.unwrap();
    (world, capability, ranking[0], ranking[1])
}

/// Reads the file, and returns the simulated time that it took.
pub async fn read(capability: &Capability) -> Result<Duration, Refusal> {
    let started = Instant::now();
    let result = capability.read(&path("f"), 0, 99).await;
    assert!(started.elapsed() <= ms(10_000));
    result.map(|bytes| assert_eq!(bytes, contents(10))).map(|()| started.elapsed())
}

#[tokio::test(start_paused = true)]
async fn readers_of_a_killed_or_paused_peer_are_on_a_mirror_within_100_ms_and_come_back() {
    for mood in [Mood::Dead, Mood::Paused] {
        let (world, capability, first, second) = warm().await;
        world.set(first, mood);
        assert!(read(&capability).await.unwrap() < ms(100));
        for _ in 0..100 {
            sleep(ms(100)).await;
            assert!(read(&capability).await.unwrap() < ms(5));
        }
        assert!(world.state().route_queries < 12 && world.state().peers[first].dials < 20);
        world.set(first, Mood::Well);
        for _ in 0..30 {
            sleep(ms(100)).await;
            read(&capability).await.unwrap();
        }
        let on_the_mirror = world.state().peers[second].served;
        read(&capability).await.unwrap();
        assert_eq!(world.state().peers[second].served, on_the_mirror);
    }
}

#[tokio::test(start_paused = true)]
async fn leaving_a_peer_that_hangs_in_its_handshake_costs_no_unit() {
    let (world, _, first, _) = warm().await;
    world.set(first, Mood::Paused);
    let capability = world.capability();
    assert!(read(&capability).await.unwrap() < ms(100));
    world.set(first, Mood::Well);
    sleep(ms(100)).await;
    assert_eq!(world.spent(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_merely_slow_gets_no_duplicate() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Slow(ms(4_000)));
    read(&capability).await.unwrap();
    assert_eq!((world.spent(), world.state().peers[second].dials), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn reads_leave_peers_that_are_cut_off_from_the_grantors_and_seldom_try_them_again() {
    let world = World::new(3, &[("f", 10)]);
    let (ranking, capability) = (world.ranking().await, world.capability());
    ranking[..2].iter().for_each(|peer| world.set(*peer, Mood::Dark));
    let mut delayed = 0;
    for _ in 0..300 {
        let wait = read(&capability).await.unwrap();
        assert!(wait < ms(300));
        delayed += u32::from(wait > ms(5));
        sleep(ms(100)).await;
    }
    assert!(delayed <= 10, "{delayed} reads waited");
    assert_eq!(world.spent(), 300);
}

#[tokio::test(start_paused = true)]
async fn reads_stop_moving_when_every_peer_waits_for_the_grantors() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Dark);
    world.set(second, Mood::Dark);
    assert_eq!(read(&capability).await, Err(Refusal::NoMajority));
    assert_eq!(world.state().peers.iter().map(|peer| peer.cancels).sum::<u64>(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_reads_keeps_to_three_of_many_mirrors_while_the_grantors_are_slow() {
    // While the group answers, the others are pinged, which costs the grantors nothing.
    for (no_majority, dialed) in [(true, 3), (false, 12)] {
        let world = World::new(12, &[("f", 10)]);
        world.state().no_majority = no_majority;
        let capability = world.capability();
        (0..12).for_each(|peer| world.set(peer, Mood::Dark));
        for _ in 0..100 {
            let capability = capability.clone();
            tokio::spawn(async move { read(&capability).await });
            sleep(ms(10)).await;
        }
        let peers = &world.state().peers;
        assert_eq!(peers.iter().filter(|peer| !peer.requests.is_empty()).count(), 3);
        assert_eq!(peers.iter().filter(|peer| peer.open > 0).count(), dialed);
        assert_eq!(peers.iter().map(|peer| peer.dials).sum::<u64>(), dialed as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_reads_dials_at_most_as_many_further_mirrors_as_have_failed_it() {
    for dark in [1, 2, 3, 5, 10] {
        let world = World::new(60, &[("f", 10)]);
        world.state().peers.iter_mut().for_each(|peer| peer.distance = ms(1));
        world.ranking().await[..dark].iter().for_each(|peer| world.set(*peer, Mood::Dark));
        let (capability, mut reads) = (world.capability(), tokio::task::JoinSet::new());
        let dials = || world.state().peers.iter().map(|peer| peer.dials).sum::<u64>();
        let before = dials();
        for _ in 0..100 {
            let capability = capability.clone();
            reads.spawn(async move { read(&capability).await });
            sleep(ms(10)).await;
        }
        assert!(reads.join_all().await.iter().all(Result::is_ok));
        let dialed = (dials() - before) as usize;
        // One more is kept ready beside the peer that serves.
        assert!(dialed <= 2 * dark + 2, "{dialed} dials behind {dark}");
    }
}

/// A client with nothing cached, all of whose peers but its last choice are in this mood.
async fn with_one_good_peer(others: usize, mood: Mood) -> (World, Capability) {
    let world = World::new(others + 1, &[("f", 10)]);
    world.state().peers.iter_mut().for_each(|peer| peer.distance = ms(1));
    world.ranking().await[..others].iter().for_each(|peer| world.set(*peer, mood.clone()));
    let capability = world.capability();
    (world, capability)
}

#[tokio::test(start_paused = true)]
async fn many_peers_that_are_cut_off_or_silent_cost_a_read_no_more_than_a_few() {
    for (others, mood, limit) in
        [(3, Mood::Dark, 200), (40, Mood::Dark, 250), (60, Mood::Paused, 500)]
    {
        let (world, capability) = with_one_good_peer(others, mood).await;
        let wait = read(&capability).await.unwrap();
        assert!(wait < ms(limit), "{wait:?} behind {others}");
        assert!(read(&capability).await.unwrap() < ms(5));
        assert_eq!(world.spent(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_asks_for_more_copies_before_it_says_that_there_are_none() {
    for mood in [Mood::Dead, Mood::Refusing(Refusal::NotHere), Mood::Lying] {
        let world = World::new(70, &[("f", 10)]);
        (0..69).for_each(|peer| world.set(peer, mood.clone()));
        read(&world.capability()).await.unwrap();

        // Copies that could not be asked for are no lack of copies.
        let capability = world.capability();
        capability.terms().await.unwrap();
        world.state().grantors_down = true;
        assert_eq!(read(&capability).await, Err(Refusal::NoMajority));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_behind_an_on_demand_mirror_outlasts_both_that_and_the_grantors() {
    let world = World::new(5, &[("f", 10)]);
    world.state().peers[4].role = Some(Role::OnDemand);
    let capability = world.capability();
    read(&capability).await.unwrap();
    world.state().grantors_down = true;
    world.set(4, Mood::Dead);
    assert!(read(&capability).await.unwrap() < ms(100));
}

#[tokio::test(start_paused = true)]
async fn peers_whose_disks_hang_leave_time_for_the_next() {
    for others in 2..=5 {
        let (_world, capability) = with_one_good_peer(others, Mood::Slow(ms(99_000))).await;
        read(&capability).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn three_peers_without_a_majority_speak_for_the_rest_only_if_none_serves_meanwhile() {
    for (busy, refusal) in [(false, Some(Refusal::NoMajority)), (true, None)] {
        let world = World::new(6, &[("f", 10), ("g", 10)]);
        let ranking = world.ranking().await;
        for &peer in &ranking[..4] {
            world.set(peer, Mood::Dark);
            world.state().peers[peer].appointed = Some(Scope::parse(["f"]).unwrap());
        }
        world.state().no_majority = true;
        let capability = world.capability();
        let other = async {
            for _ in 0..if busy { 10 } else { 1 } {
                capability.read(&path("g"), 0, 1).await.unwrap();
                sleep(ms(500)).await;
            }
        };
        assert_eq!(tokio::join!(read(&capability), other).0.err(), refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn peers_without_a_majority_do_not_speak_for_a_group_that_answers() {
    let world = World::new(6, &[("f", 10)]);
    world.ranking().await[..5].iter().for_each(|peer| world.set(*peer, Mood::Dark));
    read(&world.capability()).await.unwrap();
    assert_eq!(world.spent(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_read_goes_back_to_a_mirror_that_had_no_majority_as_soon_as_it_serves_again() {
    for (swapped, back_after) in [(false, ms(300)), (true, ms(300)), (true, ms(5_000))] {
        let (world, capability, first, second) = warm().await;
        let (mirror, silent) = if swapped { (second, first) } else { (first, second) };
        world.set(mirror, Mood::Refusing(Refusal::NoMajority));
        world.set(silent, Mood::Paused);
        let rejoin = async {
            sleep(back_after).await;
            world.set(mirror, Mood::Well);
        };
        let wait = tokio::join!(read(&capability), rejoin).0.unwrap();
        assert!(wait < back_after + ms(110), "{wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_waited_for_a_majority_all_go_back_to_a_peer_that_then_only_refuses() {
    for refusal in [Refusal::Replaced(path("f")), Refusal::Exhausted] {
        let world = World::new(1, &[("f", 10)]);
        let capability = world.capability();
        world.set(0, Mood::Refusing(Refusal::NoMajority));
        let rejoin = async {
            sleep(ms(1_000)).await;
            let asked = world.state().peers[0].requests.len();
            assert!(asked <= 50 + 10, "{asked} requests in the outage");
            world.set(0, Mood::Refusing(refusal.clone()));
            Instant::now()
        };
        let (reads, back_at) = tokio::join!(join_all((0..50).map(|_| read(&capability))), rejoin);
        assert_eq!(reads, vec![Err(refusal); 50]);
        assert!(back_at.elapsed() < ms(1_000), "{:?}", back_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_is_not_refused_when_the_majority_is_back_before_its_peers_know() {
    let (world, capability, first, second) = warm().await;
    world.state().no_majority = true;
    [first, second]
        .into_iter()
        .for_each(|peer| world.set(peer, Mood::Refusing(Refusal::NoMajority)));
    let started = Instant::now();
    assert_eq!(read(&capability).await, Err(Refusal::NoMajority));
    assert!(started.elapsed() < ms(1_000));

    world.state().no_majority = false;
    let rejoin = async {
        sleep(ms(2_000)).await;
        world.set(second, Mood::Well);
    };
    assert!(tokio::join!(read(&capability), rejoin).0.unwrap() < ms(2_110));
}

#[tokio::test(start_paused = true)]
async fn a_lasting_cut_between_peers_and_the_group_piles_up_no_more_than_a_window_of_reads() {
    let (world, capability, first, second) = warm().await;
    for peer in [first, second] {
        world.set(peer, Mood::Refusing(Refusal::NoMajority));
    }
    let heal = async {
        sleep(ms(2_000)).await;
        world.set(second, Mood::Well);
    };
    let reads = futures::future::join_all((0..500).map(|_| read(&capability)));
    let outcomes = tokio::join!(reads, heal).0;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 64);
    assert!(outcomes.iter().all(|it| it.is_ok() || *it == Err(Refusal::NoMajority)));
}

#[tokio::test(start_paused = true)]
async fn a_late_move_to_a_peer_that_has_just_served_does_not_put_off_the_refusal() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Paused);
    world.set(second, Mood::Refusing(Refusal::NoMajority));
    let returns = async {
        sleep(ms(5_550)).await;
        world.set(second, Mood::Well);
        capability.read_from(&endpoint(second), &path("f"), 0, 1).await.unwrap();
        world.set(second, Mood::Slow(ms(99_000)));
    };
    assert!(tokio::join!(read(&capability), returns).0.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_pause_costs_no_unit_if_no_mirror_answers_meanwhile() {
    let (world, capability, first, second) = warm().await;
    capability.read_from(&endpoint(second), &path("f"), 0, 1).await.unwrap();
    [first, second].into_iter().for_each(|peer| world.set(peer, Mood::Paused));
    let wake = async {
        sleep(ms(800)).await;
        [first, second].into_iter().for_each(|peer| world.set(peer, Mood::Well));
    };
    tokio::join!(read(&capability), wake).0.unwrap();
    sleep(ms(100)).await;
    assert_eq!(world.spent(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_second_paused_mirror_adds_no_wait() {
    let world = World::new(3, &[("f", 10)]);
    let (ranking, capability) = (world.ranking().await, world.capability());
    for peer in 0..3 {
        capability.read_from(&endpoint(peer), &path("f"), 0, 1).await.unwrap();
    }
    ranking[..2].iter().for_each(|peer| world.set(*peer, Mood::Paused));
    assert!(read(&capability).await.unwrap() < ms(100));
    ranking[..2].iter().for_each(|peer| world.set(*peer, Mood::Well));
    sleep(ms(100)).await;
    assert_eq!(world.spent(), 3 + 2);
}

#[tokio::test(start_paused = true)]
async fn the_block_reader_is_on_a_mirror_within_100_ms_too() {
    for mood in [Mood::Dead, Mood::Paused] {
        let (world, capability, first, _) = warm().await;
        let blocks = BlockReader::new(capability, BlockReader::DEFAULT_BYTES);
        world.set(first, mood);
        let started = Instant::now();
        blocks.open(&path("f")).await.unwrap().read(0, 1).await.unwrap();
        assert!(started.elapsed() < ms(100), "{:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_is_corrupt_only_when_every_copy_was_tried() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Lying);
    world.set(second, Mood::Dead);
    assert_eq!(capability.manifest(None).await.unwrap_err().outcome(), Outcome::Unavailable);
    world.set(second, Mood::Lying);
    assert_eq!(world.capability().manifest(None).await.unwrap_err().outcome(), Outcome::Corrupt);
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_is_neither_left_nor_timed_out() {
    let world = World::new(2, &[("f", MIB)]);
    world.state().peers.iter_mut().for_each(|peer| peer.speed = Some(64));
    let (capability, file, started) = (world.capability(), path("f"), Instant::now());
    try_join_all((0..3).map(|_| capability.read(&file, 0, MIB))).await.unwrap();
    assert!(started.elapsed() > ms(45_000));
    assert_eq!(world.spent(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_trickles_may_pause_as_long_as_tcp_backs_off_and_is_paid_once() {
    for (pause, is_served) in [(4_000, true), (20_000, true), (45_000, false)] {
        let world = World::new(1, &[("f", MIB)]);
        world.state().downlink_speed = Some(12);
        let (capability, file) = (world.capability(), path("f"));
        let lose_packets = async {
            sleep(ms(10_000)).await;
            world.block_downlink(ms(pause)).await;
        };
        let (read, ()) = tokio::join!(capability.read(&file, 0, MIB), lose_packets);
        assert_eq!((read.is_ok(), world.spent()), (is_served, 1), "{pause}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_handshake_on_a_crowded_path_gets_longer_but_not_for_ever() {
    for (connect, pause, is_served) in
        [(550, 14_000, true), (550, 40_000, false), (40, 10_000, false)]
    {
        let world = World::new(1, &[("f", 10)]);
        world.state().peers[0].connects_in = Some(ms(connect));
        world.set(0, Mood::Paused);
        let (capability, file) = (world.capability(), path("f"));
        let wake = async {
            sleep(ms(pause)).await;
            world.set(0, Mood::Well);
        };
        let (read, ()) = tokio::join!(capability.read(&file, 0, 10), wake);
        assert_eq!(read.is_ok(), is_served, "{connect} {pause}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_answers_only_pings_is_left_in_time() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Slow(ms(99_000)));
    read(&capability).await.unwrap();
    assert!(read(&capability).await.unwrap() < ms(5));
    world.set(second, Mood::Slow(ms(99_000)));
    assert_eq!(read(&capability).await, Err(Refusal::NoPeer));
}

#[tokio::test(start_paused = true)]
async fn the_observer_hears_of_a_reply_that_came_after_the_failover() {
    let world = World::new(2, &[("f", 10)]);
    let [first, second] = world.ranking().await[..] else { panic!() };
    let seen = Arc::new(Mutex::new(Vec::new()));
    let log = seen.clone();
    let observer = Arc::new(move |exchange: &Exchange| {
        log.lock().push((exchange.peer, exchange.tag, exchange.result.is_ok(), exchange.abandoned));
    });
    let client = world.client(Options { observer: Some(observer), ..Options::default() });
    read(&client.capability(CAP)).await.unwrap();
    world.set(first, Mood::Paused);
    read(&client.capability(CAP).tagged(5)).await.unwrap();
    sleep(ms(20_000)).await;
    read(&client.capability(CAP).tagged(6)).await.unwrap();
    world.set(first, Mood::Well);
    sleep(ms(100)).await;
    assert_eq!(world.state().peers[first].cancels, 1);
    let (first, second) = (endpoint(first).device, endpoint(second).device);
    let late = [(second, 5, true, false), (second, 6, true, false), (first, 5, true, true)];
    assert_eq!(seen.lock()[1..], late);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_is_used_when_the_first_peer_is_of_no_use() {
    let refusals = [
        Refusal::NotHere,
        Refusal::NoMajority,
        Refusal::NoPeer,
        Refusal::Corrupt(path("f")),
        Refusal::Unreadable(path("f")),
        Refusal::NoSuchPath(path("f")),
        Refusal::Unavailable("busy".into()),
        Refusal::LocalFault("the peer's own disk".into()),
    ];
    for mood in refusals.map(Mood::Refusing).into_iter().chain([Mood::Lying]) {
        let (world, _, first, _) = warm().await;
        world.set(first, mood);
        let capability = world.capability();
        for _ in 0..5 {
            read(&capability).await.unwrap();
        }
        assert!(world.state().peers[first].requests.len() <= 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_window_takes_the_word_of_two_peers_where_a_second_answers() {
    let held = Mood::Refusing(Refusal::WindowHeld(Vec::new()));
    let (world, capability, first, _) = warm().await;
    world.set(first, held.clone());
    for _ in 0..5 {
        read(&capability).await.unwrap();
    }
    assert_eq!(world.state().peers[first].requests.len(), 2);

    for (others, asked) in [(held.clone(), 2), (Mood::Paused, 1), (Mood::Dead, 1)] {
        let world = World::new(6, &[("f", 10)]);
        let first = world.ranking().await[0];
        (0..6).for_each(|it| world.set(it, if it == first { &held } else { &others }.clone()));
        let started = Instant::now();
        assert!(matches!(read(&world.capability()).await, Err(Refusal::WindowHeld(_))));
        assert!(started.elapsed() < ms(1_000));
        assert_eq!(world.state().peers.iter().map(|it| it.requests.len()).sum::<usize>(), asked);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_is_corrupt_only_when_every_copy_was_tried() {
    let (world, capability, first, second) = warm().await;
    world.set(first, Mood::Lying);
    world.set(second, Mood::Dead);
    assert_eq!(read(&capability).await, Err(Refusal::NoPeer));
    world.set(second, Mood::Refusing(Refusal::Corrupt(path("f"))));
    assert_eq!(read(&capability).await, Err(Refusal::Corrupt(path("f"))));
    world.set(second, Mood::Refusing(Refusal::Unreadable(path("f"))));
    assert_eq!(read(&capability).await, Err(Refusal::Unreadable(path("f"))));
    world.state().hidden.insert(second);
    let stopped = vec![format!("peer-{second}").parse().unwrap()];
    let refusal = read(&world.capability()).await;
    assert_eq!(refusal, Err(Refusal::OtherCopiesStopped(path("f"), stopped)));
}

#[tokio::test(start_paused = true)]
async fn absence_with_no_proof_takes_two_peers_and_a_grantor_and_never_overrides_a_proof() {
    let world = World::scoped(2, &[("f", 10)], countdown_model::Scope::parse(["f", "g"]).unwrap());
    let capability = world.capability();
    assert_eq!(capability.read(&path("g"), 0, 1).await, Err(Refusal::NoSuchPath(path("g"))));
    let mut asked = Vec::from_iter(world.state().peers.iter().map(|peer| peer.requests.len()));
    asked.sort_unstable();
    assert_eq!(asked, [1, 2]);
    read(&capability).await.unwrap();
    for peer in 0..2 {
        world.set(peer, Mood::Refusing(Refusal::NoSuchPath(path("f"))));
    }
    assert_eq!(read(&capability).await.unwrap_err().outcome(), Outcome::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_new_mirror_is_found_when_the_known_one_fails() {
    for mood in [Mood::Dead, Mood::Paused, Mood::Refusing(Refusal::NotHere)] {
        let world = World::new(2, &[("f", 10)]);
        world.state().hidden.insert(1);
        let capability = world.capability();
        read(&capability).await.unwrap();
        world.state().hidden.clear();
        world.set(0, mood);
        assert!(read(&capability).await.unwrap() < ms(100));
    }
}

#[tokio::test(start_paused = true)]
async fn cached_routes_outlast_the_grantors() {
    let (world, capability, first, _) = warm().await;
    world.state().grantors_down = true;
    world.set(first, Mood::Dead);
    for _ in 0..100 {
        sleep(ms(1_000)).await;
        assert!(read(&capability).await.unwrap() < ms(5));
    }
    assert_eq!(read(&world.capability()).await, Err(Refusal::NoMajority));
}

#[tokio::test(start_paused = true)]
async fn with_no_peer_to_serve_a_read_is_unavailable_within_10_s() {
    for mood in [Mood::Dead, Mood::Paused, Mood::Refusing(Refusal::NoMajority)] {
        let (world, capability, first, second) = warm().await;
        world.set(first, mood.clone());
        world.set(second, mood);
        for _ in 0..3 {
            assert_eq!(read(&capability).await.unwrap_err().outcome(), Outcome::Unavailable);
        }
        world.set(second, Mood::Well);
        read(&capability).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_sits_out_the_clean_restart_of_its_only_peer() {
    let world = World::new(1, &[("f", 10)]);
    let capability = world.capability();
    let restart = async {
        for mood in [Mood::Refusing(Refusal::NoPeer), Mood::Dead, Mood::Well] {
            world.set(0, mood);
            sleep(ms(500)).await;
        }
    };
    tokio::join!(biased; restart, read(&capability)).1.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_revocation_is_reported_even_with_no_peer_to_tell_of_it() {
    let world = World::new(0, &[("f", 10)]);
    assert_eq!(read(&world.capability()).await, Err(Refusal::NoPeer));
    world.state().revoked = true;
    assert_eq!(read(&world.capability()).await, Err(Refusal::Revoked));
}

#[tokio::test(start_paused = true)]
async fn a_short_queue_does_not_put_off_the_refusal_when_the_only_peer_falls_silent() {
    let world = World::new(1, &[("f", MIB)]);
    world.state().peers[0].speed = Some(512);
    let (capability, file, started) = (world.capability(), path("f"), Instant::now());
    let behind = async {
        sleep(ms(100)).await;
        world.set(0, Mood::Paused);
        capability.read(&file, 0, 1).await
    };
    let (ahead, behind) = tokio::join!(capability.read(&file, 0, MIB), behind);
    assert_eq!((ahead.map(drop), behind), (Ok(()), Err(Refusal::NoPeer)));
    assert!(started.elapsed() < ms(10_000), "{:?}", started.elapsed());
}
