//! A reader that keeps to one peer, and the units that rest there.

use std::time::Duration;

use countdown_model::Refusal;

use crate::nearby;
use crate::world::{IDLE, MS, PAUSED, QUIET, World};

const COUNT: u64 = 100_000;

/// Two peers, and a commit that takes 6 ms.
fn world() -> World {
    let mut world = nearby(2, COUNT);
    world.commit_time = Some(6 * MS);
    world
}

fn bursts(world: &mut World, peer: usize, every: Duration, bursts: usize) {
    for _ in 0..bursts {
        (0..4).for_each(|_| world.read(peer));
        world.pass(every);
    }
}

fn waited(world: &World) -> usize {
    world.results.iter().filter(|result| **result != Ok(Duration::ZERO)).count()
}

#[test]
fn a_reader_that_stays_waits_only_at_first_and_has_no_credit() {
    let mut world = world();
    bursts(&mut world, 0, 5 * MS, 1_000);
    assert_eq!((waited(&world), world.credit()), (8, 0));
    let stats = world.peers[0].budget.stats();
    assert!(stats.advances <= 5 && stats.refills <= 4_000 / 12 + 3, "{stats:?}");
}

#[test]
fn a_light_reader_waits_for_its_first_burst_alone_and_reports_when_it_pauses() {
    let mut world = world();
    bursts(&mut world, 0, 500 * MS, 30);
    assert!(world.peers[0].budget.stats().reports <= 120 / 12 + 4);
    for burst in 31..=40 {
        bursts(&mut world, 0, PAUSED, 1);
        assert_eq!(world.units().served, 4 * burst);
    }
    assert_eq!(waited(&world), 4);
}

#[test]
fn a_second_peer_carries_a_fast_reader_while_the_first_is_frozen() {
    let mut world = world();
    bursts(&mut world, 0, 5 * MS, 100);
    world.pass(100 * MS);
    (world.peers[0].mute, world.peers[0].deaf) = (true, true);
    // They piled up before the reader gave up on the first.
    (0..48).for_each(|_| world.read(1));
    bursts(&mut world, 1, 5 * MS, 400);
    world.pass(20 * MS);
    let longest = world.results.iter().map(|result| result.clone().unwrap()).max().unwrap();
    assert!(world.served() == 2_048 && longest < 50 * MS, "{longest:?}");
}

#[test]
fn a_leaf_has_credit_from_its_first_read_until_it_is_busy_at_one_peer() {
    let mut world = world();
    for peer in [0, 1, 0, 1, 0] {
        world.leave();
        bursts(&mut world, peer, 20 * MS, 5);
        assert!(world.credit() > 0);
    }
    bursts(&mut world, 0, 20 * MS, 150);
    assert_eq!(world.credit(), 0);
    assert!(world.on_peers() > 48 - 12);
}

#[test]
fn a_light_reader_that_moves_about_waits_for_no_commit() {
    let mut world = world();
    for turn in 0..2 {
        bursts(&mut world, turn, 50 * MS, 1);
    }
    world.results.clear();
    for turn in 0..10 {
        world.leave();
        bursts(&mut world, turn % 2, Duration::from_secs(8), 1);
    }
    assert!(world.results.iter().all(|result| result.as_ref().is_ok_and(|it| *it <= 2 * MS)));
}

#[test]
fn credit_returns_soon_after_the_last_reader_has_hung_up() {
    let mut world = world();
    bursts(&mut world, 0, 50 * MS, 1);
    world.leave();
    world.pass(2 * IDLE);
    assert_eq!(world.credit(), 48);
    world.peers[0].budget.set_deserted(true);
    world.pass(IDLE + 20 * MS);
    assert_eq!(world.credit(), 0);
}

#[test]
fn a_new_job_with_a_tight_count_waits_for_no_commit() {
    let mut world = world();
    (0..2).for_each(|peer| bursts(&mut world, peer, 50 * MS, 1));
    world.results.clear();
    world.another_leaf(40);
    (0..8).for_each(|turn| bursts(&mut world, turn % 2, 30 * MS, 1));
    assert_eq!(world.results, vec![Ok(2 * MS); 32]);
}

#[test]
fn reads_beside_the_depot_wait_for_one_refill_and_leave_it_its_units() {
    let mut world = nearby(4, COUNT);
    world.commit_time = Some(6 * MS);
    bursts(&mut world, 0, 5 * MS, 20);
    let waited_at_depot = world.peers[0].budget.stats().waited;
    let advances = world.peers[0].budget.stats().advances;
    world.results.clear();
    for turn in 0..300 {
        // Now and then there are more than the depot leaves units for.
        (0..if turn % 50 == 0 { 20 } else { 3 }).for_each(|_| world.read(1 + turn % 3));
        bursts(&mut world, 0, 10 * MS, 2);
    }
    world.pass(100 * MS);
    assert_eq!(world.peers[0].budget.stats().waited, waited_at_depot);
    assert!(world.results.iter().all(|result| result.as_ref().is_ok_and(|it| *it < 20 * MS)));
    assert_eq!(world.peers.iter().map(|it| it.budget.stats().advances).sum::<u64>(), advances);
    assert_eq!((world.units().outstanding, world.credit()), (world.peers[0].budget.holding(), 0));
}

#[test]
fn a_delegation_waits_for_the_resting_units_whether_or_not_the_reader_goes_on() {
    for (pause, reads, kept) in [(PAUSED, 0, 0), (MS, 1, 10)] {
        let mut world = world();
        bursts(&mut world, 0, 5 * MS, 20);
        world.pass(pause);
        let began = world.now;
        let done = world.delegate(COUNT - 80 - kept, |it| (0..reads).for_each(|_| it.read(0)));
        assert!(done.is_ok() && world.now < began + 200 * MS, "{done:?}");
        assert_eq!(world.served(), world.results.len());
    }
}

#[test]
fn a_delegation_is_refused_if_the_units_were_spent_or_their_peer_is_silent() {
    for (is_silent, reads, within) in
        [(false, COUNT - 79, 100 * MS), (true, COUNT - 80, 3_100 * MS)]
    {
        let mut world = world();
        bursts(&mut world, 0, 5 * MS, 20);
        (world.peers[0].mute, world.peers[0].deaf) = (is_silent, is_silent);
        let began = world.now;
        let done = world.delegate(reads, |_| {});
        assert!(matches!(done, Err(Refusal::TooFewLeft { .. })) && world.now < began + within);
        // Spare units are handed out again.
        world.leave();
        bursts(&mut world, 1, 10 * MS, 50);
        assert_eq!(world.results.last(), Some(&Ok(Duration::ZERO)));
    }
}

#[test]
fn a_read_that_takes_its_unit_again_earns_no_spare_ones() {
    let mut world = world();
    let (leaf, now) = (world.leaf, world.now);
    world.read(0);
    assert!(world.peers[0].budget.take_again(now, leaf, || now).is_none());
    world.pass(50 * MS);
    assert_eq!((world.served(), world.on_peers()), (2, 0));
}

#[test]
fn units_rest_at_a_quiet_source_and_cost_the_leader_nothing() {
    let mut world = world();
    world.become_mirror(1);
    bursts(&mut world, 0, 300 * MS, 30);
    assert_eq!(waited(&world), 4);
    assert!(world.peers[0].budget.stats().reports <= 1 + 9, "one a second");
    world.pass(QUIET);
    assert_eq!((world.units().served, world.units().outstanding), (120, 48));

    let batches = world.peers[0].budget.stats().batches;
    world.pass(4 * QUIET);
    assert_eq!(world.peers[0].budget.stats().batches, batches);
    let reports = world.peers[0].budget.stats().reports;
    world.elect();
    world.reconnect(0);
    world.pass(100 * MS);
    assert_eq!(world.peers[0].budget.stats().reports, reports);
    bursts(&mut world, 0, 6 * QUIET, 1);
    assert_eq!((waited(&world), world.units().outstanding), (4, 0));
}

#[test]
fn a_source_with_many_mirrors_reports_their_fetches_only_as_units_run_low() {
    let mut world = world();
    for mirror in 100..132 {
        world.become_new_mirror(mirror);
        world.read(0);
    }
    world.pass(2 * QUIET);
    let before = world.peers[0].budget.stats().reports;
    world.become_mirror(1);
    bursts(&mut world, 0, 300 * MS, 30);
    assert!(world.peers[0].budget.stats().reports - before <= 120 / 30);
}

#[test]
fn the_ledger_lacks_no_read_for_much_over_a_second_at_any_rate() {
    for (gap, fetches) in
        [90, 330, 500, 990, 1_500].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = world();
        if fetches {
            world.become_mirror(1);
        }
        let mut read_at = Vec::new();
        for elapsed in (0..12_000).step_by(10) {
            if elapsed % gap == 0 {
                world.read(0);
                read_at.push(elapsed);
            }
            world.pass(10 * MS);
            let due = read_at.iter().filter(|at| **at + 1_400 <= elapsed).count();
            assert!(world.units().served >= due as u64, "one in {gap} ms, at {elapsed}");
        }
    }
}

#[test]
fn a_source_with_many_mirrors_reports_a_fetch_when_it_is_asked_and_only_once() {
    let mut world = world();
    for mirror in 100..133 {
        world.become_new_mirror(mirror);
        world.read(0);
    }
    world.pass(2 * QUIET);
    let (before, reports) = (world.units().served, world.peers[0].budget.stats().reports);
    world.read(0);
    (0..140).for_each(|_| world.pass(10 * MS));
    assert_eq!(world.units().served, before);
    for _ in 0..3 {
        let line = world.peers[0].budget.report_fetches(world.now, world.leaf.cap).unwrap();
        let asked_at = world.now;
        while !world.peers[0].budget.has_reported(line) {
            assert!(world.now < asked_at + 20 * MS, "a fetch was not reported");
            world.pass(MS);
        }
        assert_eq!(world.units().served, before + 1, "a fetch was not shown");
    }
    assert_eq!(world.peers[0].budget.stats().reports, reports + 1);
}
