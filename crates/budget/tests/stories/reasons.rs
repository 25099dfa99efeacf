//! A read is refused only on evidence that is newer than the read.

use countdown_model::Refusal;
use countdown_model::command::Command;

use crate::cluster::Cluster;
use crate::nearby;
use crate::world::{MS, World};

/// A world whose count is used up, and whose peer has said so.
fn used_up() -> World {
    let mut world = nearby(1, 1);
    world.stream(0, 100, 3);
    world.pass(500 * MS);
    assert_eq!(world.results.last(), Some(&Err(Refusal::Exhausted)));
    world.results.clear();
    world
}

#[test]
fn a_burst_is_served_after_a_top_up_and_is_exhausted_without_one() {
    for tops_up in [true, false] {
        let mut world = used_up();
        if tops_up {
            world.by_owner(Command::TopUp { cap: world.leaf.cap, reads: 1_000 });
        }
        (0..400).for_each(|_| world.read(0));
        world.pass(100 * MS);
        let exhausted = world.results.iter().filter(|it| **it == Err(Refusal::Exhausted)).count();
        assert_eq!((world.served(), exhausted), if tops_up { (400, 0) } else { (0, 400) });
    }
}

#[test]
fn a_refusal_that_a_top_up_overtakes_is_not_given_to_a_later_read() {
    let mut world = used_up();
    world.one_way = 20 * MS;
    world.read(0);
    world.pass(30 * MS);
    world.by_owner(Command::TopUp { cap: world.leaf.cap, reads: 1_000 });
    world.read(0);
    world.pass(500 * MS);
    assert_eq!((&world.results[0], world.served()), (&Err(Refusal::Exhausted), 1));
}

#[test]
fn a_connection_that_is_full_of_refused_reads_is_not_kept_waiting() {
    let mut world = used_up();
    world.stream(0, 100, 100);
    world.pass(500 * MS);
    world.results.clear();
    for round in 1..=5 {
        (0..1_024).for_each(|_| world.read(0));
        world.pass(5 * MS);
        assert_eq!(world.results.len(), round * 1_024);
    }
}

#[test]
fn a_job_that_goes_on_after_each_refusal_is_refused_dozens_of_reads_a_second() {
    for workers in [1, 2, 8, 50] {
        let mut world = used_up();
        let (end, mut reads) = (world.now + 5_000 * MS, 0);
        while world.now < end {
            while reads < world.results.len() + workers {
                world.read(0);
                reads += 1;
            }
            world.pass(MS);
        }
        assert!(world.results.len() >= 400, "{workers} workers: {}", world.results.len());
        assert!(world.results.iter().all(|it| *it == Err(Refusal::Exhausted)));
    }
}

#[test]
fn no_outage_is_blamed_on_peers() {
    let mut world = nearby(2, 1_000_000);
    for outage in 1..=3 {
        // The second peer idles between outages, so nothing corrects what it has learnt in one.
        world.commit_time = None;
        world.stream(0, 800, 100);
        world.stream(1, 200, 1_000);
        world.commit_time = Some(MS);
        world.pass(4_000 * MS);
        let mut refusals = world.results.drain(..).filter_map(Result::err).peekable();
        assert!(refusals.peek().is_some());
        assert_eq!(refusals.find(|it| *it != Refusal::NoMajority), None, "outage {outage}");
    }
}

#[test]
fn a_held_window_is_still_named_after_commits_were_slow() {
    let mut world = nearby(5, 1_000_000);
    world.commit_time = Some(1_200 * MS);
    world.stream(0, 1, 12);
    world.commit_time = Some(MS);
    world.pass(12_000 * MS);
    (1..5).for_each(|peer| world.pin(peer, 64));
    world.pass(2_000 * MS);
    world.results.clear();
    world.stream(0, 2, 4);
    world.pass(2_000 * MS);
    assert_eq!(world.results, vec![Err(Refusal::WindowHeld(vec![])); 4]);
}

#[test]
fn a_line_in_a_pools_queue_hears_at_once_that_its_own_ceiling_is_used_up() {
    let mut cluster = Cluster::new(2, &[1]);
    // The pool's units stay with replies that never leave.
    cluster.read(0, 0, 2);
    cluster.exchange();
    (1..3).for_each(|run| cluster.read(run, 1, 1));
    cluster.exchange();
    cluster.leaves[0].count += 1;
    cluster.grantor.by_owner(Command::TopUp { cap: cluster.leaves[0].leaf.cap, reads: 1 });
    for _ in 0..20 {
        cluster.exchange();
        (1..3).for_each(|run| cluster.reply(run));
        cluster.now += MS;
    }
    assert_eq!(cluster.leaves[1].refusals, [Refusal::Exhausted]);
}

#[test]
fn peers_that_pass_units_on_by_slow_commits_are_not_called_silent() {
    for (commit, count) in [200, 300, 400].into_iter().flat_map(|it| [(it, 150), (it, 400)]) {
        let mut world = nearby(8, count);
        world.commit_time = Some(commit * MS);
        for _ in 0..64 {
            (0..8).for_each(|peer| world.read(peer));
        }
        world.pass(30_000 * MS);
        let mut refusals = world.results.iter().filter_map(|it| it.as_ref().err());
        assert_eq!(refusals.find(|it| **it != Refusal::Exhausted), None, "{commit} ms, {count}");
        assert_eq!(world.served() as u64, count);
    }
}

#[test]
fn silent_peers_are_named_beside_slow_commits_too() {
    let mut world = nearby(5, 1_000_000);
    (1..5).for_each(|peer| world.pin(peer, 64));
    world.pass(2_000 * MS);
    world.results.clear();
    world.commit_time = Some(300 * MS);
    world.read(0);
    world.pass(4_100 * MS);
    assert_eq!(world.results, [Err(Refusal::WindowHeld(vec![]))]);
}
