use std::ops::Range;
use std::time::Duration;

use countdown_client::{Client, Options};
use countdown_model::read::Operation;
use countdown_model::{CapId, Refusal, Scope, limits};
use futures::StreamExt;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::world::{CAP, MIB, Mood, World, contents, endpoint, path};

#[tokio::test(start_paused = true)]
async fn a_read_costs_one_unit_for_each_mib_begun_and_nothing_past_the_end() {
    let sizes = [(0, 1), (1, 1), (MIB - 1, 1), (MIB, 1), (MIB + 1, 2), (12 * MIB, 12)];
    for (size, units) in sizes {
        let world = World::new(2, &[("f", size)]);
        assert!(world.capability().read(&path("f"), 0, u64::MAX).await == Ok(contents(size)));
        assert_eq!(world.spent(), units, "{size} bytes");
    }
    let world = World::new(2, &[("f", 5 * MIB)]);
    let unaligned = world.capability().read(&path("f"), 777, 2 * MIB).await.unwrap();
    assert!(unaligned == contents(5 * MIB)[777..][..2 * MIB as usize]);
    assert_eq!(world.spent(), 2);
}

#[tokio::test(start_paused = true)]
async fn concurrent_reads_at_the_default_depots_share_one_route_query_and_are_paid_once() {
    let world = World::new(5, &[("f", 9_000)]);
    let (capability, file, all) = (world.capability(), path("f"), contents(9_000));
    let reads = try_join_all((0..3_000).map(|at| capability.read(&file, at, 9))).await.unwrap();
    assert!(reads.iter().zip(all.windows(9)).all(|(read, bytes)| read == bytes));
    assert_eq!(world.spent(), 3_000);
    assert_eq!(world.state().route_queries, 1);
    let dials = Vec::from_iter(world.state().peers.iter().map(|it| it.dials));
    assert!(dials.iter().all(|it| *it <= 1) && dials.iter().sum::<u64>() <= 3, "{dials:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_reads_share_one_route_query_and_one_connection_to_one_peer() {
    let world = World::new(5, &[("f", 9_000)]);
    let (capability, file) = (crate::depots::with_one_depot(&world), path("f"));
    let reads = try_join_all((0..3_000).map(|at| capability.read(&file, at, 9))).await.unwrap();
    assert_eq!(reads[2_999], contents(9_000)[2_999..3_008]);
    assert_eq!(world.state().route_queries, 1);
    assert_eq!(world.state().peers.iter().map(|peer| peer.dials).sum::<u64>(), 1);
}

/// Reads once under each of `leaves`, and keeps no handle. Gives the queries for routes that this took.
async fn read_in_turn(world: &World, client: &Client, leaves: Range<u64>) -> u64 {
    for leaf in leaves {
        client.capability(CapId(leaf.to_le_bytes())).read(&path("f"), 0, 9).await.unwrap();
    }
    std::mem::take(&mut world.state().route_queries)
}

#[tokio::test(start_paused = true)]
async fn a_dispatcher_keeps_the_routes_of_all_its_leaves_until_they_are_idle() {
    let world = World::new(1, &[("f", 9)]);
    let client = world.client(Options::default());
    assert_eq!(read_in_turn(&world, &client, 0..700).await, 700);
    assert_eq!(read_in_turn(&world, &client, 0..700).await, 0);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(read_in_turn(&world, &client, 500..700).await, 0);
    assert_eq!(read_in_turn(&world, &client, 0..400).await, 400);
}

#[tokio::test(start_paused = true)]
async fn only_handles_that_are_held_count_against_the_limit_on_following_capabilities() {
    let world = World::new(1, &[("f", 9)]);
    world.state().version = Some(1);
    let (client, limit) = (world.client(Options::default()), limits::FOLLOWED as u64);
    read_in_turn(&world, &client, 0..limit + 100).await;
    let mut held = Vec::new();
    for leaf in 0..=limit {
        let handle = held.push_mut(client.capability(CapId(leaf.to_le_bytes())));
        assert_eq!(handle.follows().await.is_ok(), leaf < limit);
    }
}

#[tokio::test(start_paused = true)]
async fn the_reads_of_a_burst_leave_in_one_write() {
    let world = World::new(1, &[("f", 99)]);
    let capability = world.capability();
    for bursts in 1..=3 {
        let read = |at| {
            let capability = capability.clone();
            tokio::spawn(async move { capability.read(&path("f"), at, 1).await.unwrap() })
        };
        try_join_all((0..16).map(read)).await.unwrap();
        assert_eq!(world.state().peers[0].writes, bursts);
    }
}

#[tokio::test(start_paused = true)]
async fn capabilities_spread_over_the_mirrors_and_share_connections() {
    let world = World::new(4, &[("f", 10)]);
    let client = world.client(Options::default());
    for id in 0..200 {
        client.capability(CapId([id; 8])).read(&path("f"), 0, 1).await.unwrap();
    }
    assert!(world.state().peers.iter().all(|peer| peer.served > 25 && peer.dials == 1));
}

#[tokio::test(start_paused = true)]
async fn only_the_first_read_of_a_file_asks_for_the_proof_of_its_entry() {
    let world = World::new(1, &[("f", 10)]);
    let capability = world.capability();
    for _ in 0..2 {
        capability.read(&path("f"), 0, 1).await.unwrap();
    }
    assert!(matches!(
        world.state().peers[0].requests[..],
        [Operation::Read { known_entry: false, .. }, Operation::Read { known_entry: true, .. }]
    ));
}

#[tokio::test(start_paused = true)]
async fn a_file_is_asked_for_only_where_it_is_appointed() {
    let world = World::new(2, &[("a/f", 10), ("b/f", 11)]);
    for (peer, folder) in ["a", "b"].into_iter().enumerate() {
        world.state().peers[peer].appointed = Some(Scope::parse([folder]).unwrap());
    }
    let capability = world.capability();
    assert_eq!(capability.read(&path("a/f"), 0, 99).await, Ok(contents(10)));
    assert_eq!(capability.read(&path("b/f"), 0, 99).await, Ok(contents(11)));
    assert!(world.state().peers.iter().all(|peer| peer.requests.len() == 1));
}

#[tokio::test(start_paused = true)]
async fn a_stream_ends_in_its_refusal_and_a_top_up_lets_the_same_client_carry_on() {
    let world = World::new(2, &[("f", 5 * MIB)]);
    world.state().units = 2;
    let capability = world.capability();
    let pieces = capability.stream(path("f"), 0, u64::MAX).map(|piece| piece.map(|p| p.len()));
    assert_eq!(
        pieces.collect::<Vec<_>>().await,
        [Ok(1 << 20), Ok(1 << 20), Err(Refusal::Exhausted)]
    );
    sleep(Duration::from_millis(5)).await;
    world.state().units = 1;
    assert!(capability.read(&path("f"), 0, 1).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_held_window_names_its_holders_without_flooding_the_group() {
    let world = World::new(1, &[("f", 10)]);
    world.set(0, Mood::Refusing(Refusal::WindowHeld(Vec::new())));
    let capability = world.capability();
    for _ in 0..50 {
        let refusal = capability.read(&path("f"), 0, 1).await.unwrap_err();
        assert_eq!(
            refusal,
            Refusal::WindowHeld(["peer-8", "peer-9"].map(|it| it.parse().unwrap()).into())
        );
    }
    assert_eq!(world.state().status_queries, 1);
}

#[tokio::test(start_paused = true)]
async fn a_peers_words_cannot_steer_the_terminal() {
    let world = World::new(1, &[("f", 10)]);
    world.set(0, Mood::Refusing(Refusal::Denied("\x1b[2J and \\n".into())));
    let refusal = world.capability().read(&path("f"), 0, 1).await.unwrap_err();
    assert_eq!(refusal.to_string(), r"\u{1b}[2J and \n");
}

#[tokio::test(start_paused = true)]
async fn connections_are_bounded_and_close_when_idle_or_unowned() {
    let world = World::new(4, &[("f", 10)]);
    let open = || world.state().peers.iter().map(|peer| peer.open).sum::<u64>();
    let capability = world.client(Options { connections: 2, ..Options::default() }).capability(CAP);
    for peer in 0..4 {
        capability.read_from(&endpoint(peer), &path("f"), 0, 1).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(open(), 2);
    sleep(Duration::from_secs(61)).await;
    assert_eq!(open(), 0);
    capability.read(&path("f"), 0, 1).await.unwrap();
    drop(capability);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(open(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_announcement_reaches_the_peer_that_then_serves() {
    let world = World::new(3, &[("f", 10)]);
    let capability = world.capability();
    capability.announce(&path("f"), 8).await.unwrap();
    capability.read(&path("f"), 0, 1).await.unwrap();
    assert!(world.state().peers.iter().all(|peer| peer.announced == peer.served));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_comes_from_the_next_peer_if_the_first_lies() {
    let world = World::new(2, &[("a/f", 10), ("g", 3)]);
    world.set(world.ranking().await[0], Mood::Lying);
    assert_eq!(world.capability().manifest(None).await.unwrap().version().bytes, 13);
}

#[tokio::test(start_paused = true)]
async fn incomplete_routes_are_completed_by_asking_about_the_folder_and_then_the_file() {
    let world = World::new(3, &[("a/1", 1), ("a/2", 2), ("b/1", 3), ("b/2", 4)]);
    world.state().partial_routes = true;
    for (peer, appointed) in ["a", "b/1", "b/2"].into_iter().enumerate() {
        world.state().peers[peer].appointed = countdown_model::Scope::parse([appointed]).ok();
    }
    let capability = world.capability();
    for (file, size, queries) in [("a/1", 1, 2), ("a/2", 2, 2), ("b/1", 3, 4), ("b/2", 4, 5)] {
        assert_eq!(capability.read(&path(file), 0, 9).await.unwrap(), contents(size));
        assert_eq!(world.state().route_queries, queries, "{file}");
    }
    let asked: Vec<_> = world.state().peers.iter().map(|peer| peer.requests.len()).collect();
    assert_eq!(asked, [2, 1, 1]);
}
