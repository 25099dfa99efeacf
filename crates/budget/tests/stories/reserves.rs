//! Reserves beyond the window, and the checks that let a peer spend them.

use std::time::Duration;

use countdown_model::command::{Command, Done};
use countdown_model::limits::WINDOW;
use countdown_model::{CapId, Refusal, Scope};

use crate::cluster::{Cluster, Message};
use crate::world::{MS, PAUSED, World};

const COUNT: u64 = 100_000;
const RATE: u32 = 800;

/// The first peer has been read steadily for three seconds, and a commit takes 40 ms.
fn steady(count: u64) -> World {
    let mut world = World::with_reserves(3, count, 2 * MS);
    world.commit_time = Some(40 * MS);
    world.stream(0, RATE, 2_400);
    world
}

/// Reads at three depots, which get a half, a third and a sixth.
fn read_unevenly(world: &mut World, seconds: usize) {
    for burst in 0..200 * seconds {
        (0..4).for_each(|_| world.read([0, 1, 0, 2, 0, 1][burst % 6]));
        world.pass(5 * MS);
        assert!(world.peers.iter().map(|it| it.budget.in_windows()).sum::<u64>() <= WINDOW);
    }
}

fn waited_since(world: &World, first: usize) -> usize {
    world.results[first..].iter().filter(|result| **result != Ok(Duration::ZERO)).count()
}

fn receipt(world: &mut World, cap: CapId) -> u64 {
    match world.by_owner(Command::Revoke { cap }) {
        Done::Revoked(receipt) => receipt.outstanding,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_steady_reader_needs_one_logged_refill_for_hundreds_of_reads_and_never_waits() {
    let mut world = steady(COUNT);
    let before = world.peers[0].budget.stats().clone();
    world.stream(0, RATE, 4_000);
    let after = world.peers[0].budget.stats();
    assert_eq!((world.served(), waited_since(&world, 2_400)), (6_400, 0));
    assert!(after.reports - before.reports <= 4_000 / 300, "{after:?}");
    assert!(after.checks - before.checks <= 4_000 / 16, "{after:?}");
}

#[test]
fn a_steady_reader_outlasts_a_silent_leader_and_a_lost_check() {
    let mut world = steady(COUNT);
    for lost_checks in [0, 1, 1, 1, 1] {
        (world.peers[0].mute, world.peers[0].checks_to_lose) = (true, lost_checks);
        world.stream(0, RATE, 200);
        world.peers[0].mute = false;
        world.elect();
        world.reconnect(0);
        world.stream(0, RATE, 330);
    }
    assert_eq!((world.served(), waited_since(&world, 2_400)), (2_400 + 5 * 530, 0));
    assert!(world.peers[0].budget.stats().checks_retried >= 4);
}

#[test]
fn without_a_majority_a_reserve_is_worth_one_allowance() {
    let mut world = steady(COUNT);
    world.pass(100 * MS);
    (world.peers[0].mute, world.peers[0].checks_to_lose) = (true, u64::MAX);
    let checks = world.peers[0].budget.stats().checks;
    world.stream(0, RATE, 2_400);
    assert!(world.served() <= 2_400 + 48 && world.peers[0].budget.holding() > WINDOW);
    assert_eq!(world.results.last(), Some(&Err(Refusal::NoMajority)));
    assert!(world.peers[0].budget.stats().checks - checks < 40);

    let served = world.served();
    world.peers[0].checks_to_lose = 0;
    world.stream(0, RATE, 120);
    assert!(world.served() > served);
}

#[test]
fn a_reader_whose_checks_fail_is_served_through_the_log_until_they_work_again() {
    for fault in [(true, 0), (false, u64::MAX)] {
        for (depots, burst, gap) in [(1, 1, 10), (1, 4, 5), (1, 100, 250), (3, 4, 5)] {
            let case = format!("{fault:?}, {depots} depots, {burst} reads every {gap} ms");
            let mut world = World::with_reserves(3, COUNT, 2 * MS);
            world.commit_time = Some(5 * MS);
            let reports_in_three_seconds = |world: &mut World, fault| {
                let before = world.peers[0].budget.stats().reports;
                for peer in &mut world.peers[..depots] {
                    (peer.is_declined, peer.checks_to_lose) = fault;
                    peer.budget.set_depots(world.now, world.leaf, depots as u8);
                }
                for turn in 0..3_000 / gap {
                    (0..burst).for_each(|_| world.read(turn as usize % depots));
                    world.pass(gap * MS);
                }
                world.peers[0].budget.stats().reports - before
            };
            let reports = [(false, 0), fault, (false, 0), (false, 0)]
                .map(|fault| reports_in_three_seconds(&mut world, fault));
            assert_eq!(world.served() as u32, 4 * burst * (3_000 / gap), "{case}");
            let longest = world.results.iter().flatten().max().unwrap();
            assert!(*longest < 200 * MS, "{case}: {longest:?}");
            assert!(reports[3] <= 8, "{case}: {reports:?}");
        }
    }
}

#[test]
fn the_log_renews_no_line_that_a_revocation_has_stopped() {
    for reads in 400..448 {
        let mut world = steady(COUNT);
        world.peers[0].is_declined = true;
        world.stream(0, RATE, reads);
        let (cap, before) = (world.leaf.cap, world.served());
        let receipt = receipt(&mut world, cap);
        world.stream(0, RATE, 400);
        assert!((world.served() - before) as u64 <= receipt, "after {reads} reads");
        assert_eq!(world.results.last(), Some(&Err(Refusal::Revoked)));
    }
}

#[test]
fn a_run_whose_checks_are_answered_waits_for_a_slow_leader_and_a_deaf_one_renounces() {
    for (checks_to_lose, kept) in [(0, 1), (u64::MAX, 0)] {
        let mut world = World::with_reserves(1, COUNT, 2 * MS);
        (world.peers[0].deaf, world.peers[0].checks_to_lose) = (true, checks_to_lose);
        world.read(0);
        world.pass(1_000 * MS);
        assert_eq!(world.on_peers(), kept);
        let checks = world.peers[0].budget.stats().checks;
        // Two for each silence of 75 ms.
        assert!(checks <= 2 * 1_000 / 75, "{checks}");
    }
}

#[test]
fn a_run_that_moves_repeats_few_reports_until_it_gets_an_answer() {
    let mut world = World::with_reserves(1, COUNT, 2 * MS);
    world.peers[0].mute = true;
    for _ in 0..200 {
        world.another_leaf(COUNT);
        world.read(0);
    }
    for _ in 0..5 {
        world.pass(100 * MS);
        world.reconnect(0);
    }
    assert!(world.peers[0].budget.stats().reports < 2 * 200);
    world.peers[0].mute = false;
    world.pass(20 * MS);
    assert_eq!(world.served(), 200);
}

#[test]
fn a_leaf_can_be_served_without_the_leader_for_as_long_as_checks_are_answered() {
    for (checks_to_lose, can_serve) in [(0, true), (u64::MAX, false)] {
        let mut world = steady(COUNT);
        (world.peers[0].mute, world.peers[0].checks_to_lose) = (true, checks_to_lose);
        world.stream(0, RATE, 160);
        assert_eq!(world.peers[0].budget.can_serve(world.now, world.leaf), can_serve);
        assert!(!world.peers[1].budget.can_serve(world.now, world.leaf));
    }
}

#[test]
fn checks_that_were_lost_for_a_reader_that_has_left_hold_up_no_later_one() {
    let mut world = steady(COUNT);
    (world.peers[0].mute, world.peers[0].checks_to_lose) = (true, u64::MAX);
    world.stream(0, RATE, 100);
    world.pass(3_000 * MS);
    world.leave();
    world.pass(500 * MS);
    (world.peers[0].mute, world.peers[0].checks_to_lose) = (false, 0);
    world.reconnect(0);
    let served = world.served();
    world.pass(100 * MS);
    world.stream(0, RATE, 2_400);
    assert_eq!(world.served() - served, 2_400);
}

#[test]
fn a_peer_that_checks_but_misses_a_revocation_serves_at_most_the_receipt() {
    let mut world = steady(COUNT);
    world.peers[0].deaf = true;
    let cap = world.leaf.cap;
    let receipt = receipt(&mut world, cap);
    world.stream(0, RATE, 400);
    let leaked = world.served() as u64 - 2_400;
    assert!(0 < leaked && leaked <= receipt && receipt <= WINDOW, "{leaked} of {receipt}");
    assert!(world.peers[0].budget.holding() > WINDOW);
}

#[test]
fn a_peer_that_checks_but_misses_its_dismissal_serves_at_most_a_window_until_it_is_back() {
    let mut world = steady(COUNT);
    let (share, peer) = (|| "reel".parse().unwrap(), || "peer-0".parse().unwrap());
    world.peers[0].deaf = true;
    world.by_owner(Command::Dismiss { share: share(), peer: peer() });
    world.stream(0, RATE, 400);
    assert!(world.served() as u64 <= 2_400 + WINDOW, "{}", world.served());

    world.by_owner(Command::Appoint { share: share(), peer: peer(), scope: Scope::everything() });
    world.peers[0].deaf = false;
    world.reconnect(0);
    world.stream(0, RATE, 1_600);
    assert_eq!(world.served(), 4_400);
}

#[test]
fn an_answer_that_comes_after_a_revocation_renews_only_what_was_served_before_its_check() {
    let mut cluster = Cluster::new(COUNT, &[]).with_reserves();
    for _ in 0..60 {
        cluster.read(0, 0, 16);
        cluster.pass(10 * MS);
    }
    cluster.read(0, 0, 16);
    cluster.reply(0);
    // These replies are stuck in a socket when the check leaves.
    cluster.read(0, 0, 300);
    cluster.poll();
    let check = cluster.network.drain(..).find(|it| matches!(it, Message::Check(..))).unwrap();
    cluster.deliver(check);
    let answer = cluster.network.drain(..).find(|it| matches!(it, Message::Checked(_))).unwrap();
    let (before, receipt) = (cluster.leaves[0].served, cluster.revoke(0));
    for _ in 0..3 {
        cluster.reply(0);
        cluster.poll();
        cluster.deliver(answer.clone());
    }
    assert_eq!(cluster.leaves[0].served - before, receipt);
    assert!(cluster.runs[0].budget.holding() > WINDOW);
}

#[test]
fn a_reserve_shrinks_to_a_seconds_reads_and_ends_with_a_pause() {
    let mut world = steady(COUNT);
    assert!((300..=800).contains(&world.on_peers()));
    world.stream(0, 100, 220);
    assert!(world.on_peers() <= 100 && world.units().served >= 2_400 + 100);
    world.pass(PAUSED + 50 * MS);
    assert_eq!((world.on_peers(), world.units().served), (48, 2_620));
}

#[test]
fn a_count_is_read_to_its_last_unit_at_another_peer_than_has_its_reserve() {
    let mut world = steady(6_000);
    assert!(world.on_peers() > 2 * WINDOW);
    world.commit_time = Some(MS);
    (0..3_600).for_each(|_| world.read(1));
    world.pass(900 * MS);
    assert_eq!((world.served(), world.results.len()), (6_000, 6_000));
}

#[test]
fn a_delegation_gets_the_units_of_a_reserve() {
    let mut world = steady(COUNT);
    assert!(world.delegate(COUNT - 2_500, |it| it.read(0)).is_ok());
    assert_eq!(world.served(), world.results.len());
}

#[test]
fn three_depots_that_are_used_unevenly_share_a_window_and_seldom_wait() {
    let mut world = steady(COUNT);
    (0..3).for_each(|depot| world.peers[depot].budget.set_depots(world.now, world.leaf, 3));
    read_unevenly(&mut world, 10);
    assert_eq!(world.served(), 10_400);
    assert!(waited_since(&world, 2_400) <= 8_000 / 50, "{}", waited_since(&world, 2_400));
    assert_eq!(waited_since(&world, 4_000), 0);
}

#[test]
fn depots_have_the_last_units_of_the_window_only_while_their_reads_need_them() {
    let mut world = World::with_reserves(3, COUNT, 20 * MS);
    (0..3).for_each(|depot| world.peers[depot].budget.set_depots(world.now, world.leaf, 3));
    for (burst, part) in [(4, 20), (1, 16)] {
        for depot in (0..3).cycle().take(1_500) {
            (0..burst).for_each(|_| world.read(depot));
            world.pass(7 * MS / 2);
        }
        assert_eq!([0, 1, 2].map(|depot| world.peers[depot].budget.in_windows()), [part; 3]);
    }
    assert_eq!((world.served(), waited_since(&world, 6_500)), (7_500, 0));
    let cap = world.leaf.cap;
    assert_eq!(receipt(&mut world, cap), 48);
}

#[test]
fn a_sole_depot_makes_room_for_new_ones_unasked_and_keeps_its_reserve() {
    let mut world = steady(COUNT);
    world.peers[0].budget.set_depots(world.now, world.leaf, 3);
    world.pass(5 * MS);
    assert!(world.peers[0].budget.holding() > 200);
    let cap = world.leaf.cap;
    assert_eq!(receipt(&mut world, cap), 16);
}

#[test]
fn a_top_up_that_is_taken_back_takes_its_reserve_along_and_the_rest_is_read() {
    for is_deaf in [false, true] {
        let mut world = World::with_reserves(1, 2_500, 2 * MS);
        let removal = world.top_up_by_another_owner(COUNT);
        world.stream(0, RATE, 2_400);
        assert!(world.peers[0].budget.holding() > 300);
        world.peers[0].deaf = is_deaf;
        world.by_owner(removal);
        world.stream(0, RATE, 300);
        assert!(world.served() <= 2_400 + if is_deaf { 48 } else { 100 });
        world.peers[0].deaf = false;
        world.reconnect(0);
        world.pass(300 * MS);
        assert_eq!(world.served(), 2_500);
        assert!(world.results[2_500..].iter().all(|it| *it == Err(Refusal::Exhausted)));
    }
}

/// See `journal/bugs/one-job-starves-after-mirrors-die.md`.
#[test]
fn a_depot_whose_allowance_was_cut_short_has_a_wider_one_soon_after_the_window_is_free() {
    for reads in (0..8).map(|it| 25 + 25 * it) {
        let mut world = steady(COUNT);
        world.one_way = 10 * MS;
        world.peers[0].budget.set_depots(world.now, world.leaf, 8);
        world.stream(0, 500, reads);
        assert_eq!(world.peers[0].budget.in_windows(), 6);
        world.peers[0].budget.set_depots(world.now, world.leaf, 3);
        world.stream(0, 500, 100);
        let allowance = world.peers[0].budget.in_windows();
        assert!(allowance >= 16, "{allowance} after {reads} reads");
    }
}

#[test]
fn depots_get_their_reserves_back_after_a_recall_though_the_log_is_slow() {
    for commit in [20, 60, 170, 250] {
        for strays in [30, 100] {
            let mut world = World::with_reserves(4, COUNT, 4 * MS);
            world.commit_time = Some(commit * MS);
            world.stream(0, RATE, 1_600);
            (0..3).for_each(|depot| world.peers[depot].budget.set_depots(world.now, world.leaf, 3));
            read_unevenly(&mut world, 4);
            (0..strays).for_each(|_| world.read(3));
            read_unevenly(&mut world, 6);
            let before = world.results.len();
            read_unevenly(&mut world, 1);
            let outcome = (world.results.len() - before, waited_since(&world, before));
            assert_eq!(outcome, (800, 0), "{commit} ms, {strays} stray reads");
        }
    }
}

#[test]
fn units_that_a_writer_takes_and_gives_up_earn_no_reserve() {
    let mut world = World::with_reserves(1, COUNT, 2 * MS);
    let mut most = 0;
    for _ in 0..600 {
        world.stream(0, 200, 1);
        let (now, leaf, budget) = (world.now, world.leaf, &mut world.peers[0].budget);
        for _ in 0..4 {
            match budget.take(now, leaf, || now) {
                Some(unit) => budget.give_up(now, unit.unwrap()),
                None => assert!(budget.withdraw(now, leaf, |since| *since == now)),
            }
        }
        most = most.max(budget.holding());
    }
    assert!(WINDOW < most && most <= 200 + WINDOW, "{most}");
}
