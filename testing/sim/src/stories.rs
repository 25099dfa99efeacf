//! Bugs that seeds found, as stories. Any change to the code gives a seed another history, while
//! these go on aiming at the same moment.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::{CapId, Refusal};
use countdown_storage::Image;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::holders::{Holders, name, share};
use crate::machine::{Backup, Machine};
use crate::net::Trouble;
use crate::operator::Change;
use crate::versions::{self, take};
use crate::world::World;
use crate::{Checked, caches};

pub fn founded(seed: u64) -> (World, Arc<Holders>) {
    let mut world = World::new(seed);
    let holders = world.set_up().unwrap();
    pass(&mut world, 100);
    (world, holders)
}

pub fn pass(world: &mut World, milliseconds: u64) {
    try_to_pass(world, milliseconds).unwrap();
}

pub fn try_to_pass(world: &mut World, milliseconds: u64) -> Checked {
    let end = world.now + milliseconds;
    world.wait_until("time to pass", |world| world.now >= end)
}

pub fn change(world: &mut World, holders: &Holders, change: Change) {
    world.begin_change(change, holders.admin.group(), None);
    world.wait_until("the change", |world| world.pending.is_none()).unwrap();
}

pub fn grant(world: &mut World, holders: &Arc<Holders>) -> CapId {
    let holders = holders.clone();
    let grant = async move { holders.grant(0, 1).await.map_err(|refusal| refusal.to_string()) };
    world.perform("a grant", grant).unwrap()
}

pub fn revoke(world: &mut World, holders: &Arc<Holders>, cap: CapId) {
    let holders = holders.clone();
    let revocation = world.holders.runtime.spawn(async move { holders.revoke(cap).await });
    world.wait_until("a revocation", |_| revocation.is_finished()).unwrap();
    assert!(world.checker.lock().is_revoked(cap));
}

pub fn reboot_from(machine: &mut Machine, backup: Backup) {
    machine.kill(false);
    machine.grantor_mut().drive.restore(backup.data);
    *machine.home.roster.lock() = backup.roster;
    machine.start();
}

fn applied(machine: &Machine) -> Option<u64> {
    machine.inspect(|grantor| grantor.status().applied)
}

#[test]
fn a_grantor_is_added_though_it_loses_power_at_any_moment_of_that() {
    for (seed, moment) in (0..).zip((0..600).step_by(10)) {
        let (mut world, holders) = founded(seed);
        let spare = world.size;
        // On a slow disk every step of joining is a wait that a power cut can fall into.
        world.machines[spare].grantor().unwrap().drive.set_latency(Duration::from_millis(60));
        world.machines[spare].start();
        let newcomer = world.net.endpoint(world.machines[spare].host);
        let group = holders.admin.group().clone();
        let adding = world.holders.runtime.spawn(async move {
            while countdown_grantor::add(&group, newcomer.clone()).await.is_err() {}
        });
        pass(&mut world, moment);
        world.machines[spare].kill(false);
        world.machines[spare].start_at = Some(world.now + 50);
        assert_eq!(
            world.wait_until("the addition", |_| adding.is_finished()),
            Ok(()),
            "seed {seed}"
        );
    }
}

#[test]
fn a_grantor_that_was_down_for_long_keeps_up_as_soon_as_it_is_back() {
    for down in (4_000..5_000).step_by(250) {
        let (mut world, holders) = founded(1);
        let follows = |m: &Machine| m.inspect(|g| g.status().leader != Some(g.endpoint().device));
        let follower = world.machines.iter().position(|m| follows(m) == Some(true)).unwrap();
        world.machines[follower].kill(true);
        grant(&mut world, &holders);
        pass(&mut world, down);
        let committed = world.machines.iter().filter_map(applied).max();
        world.machines[follower].start();
        pass(&mut world, 400);
        assert_eq!(applied(&world.machines[follower]), committed, "down for {down} ms");
    }
}

#[test]
fn a_grantor_that_loses_power_as_the_others_greet_it_keeps_up_as_soon_as_it_is_back() {
    for (seed, moment) in (0..200).map(|seed| (seed, seed % 50)) {
        let (mut world, holders) = founded(seed);
        let follows = |m: &Machine| m.inspect(|g| g.status().leader != Some(g.endpoint().device));
        let follower = world.machines.iter().position(|m| follows(m) == Some(true)).unwrap();
        world.machines[follower].kill(true);
        pass(&mut world, 100);
        world.machines[follower].start();
        pass(&mut world, moment);
        world.machines[follower].kill(false);
        grant(&mut world, &holders);
        let committed = world.machines.iter().filter_map(applied).max();
        world.machines[follower].start();
        pass(&mut world, 1_000);
        assert!(applied(&world.machines[follower]) >= committed, "still behind in seed {seed}");
    }
}

#[test]
fn a_grantor_that_missed_a_replacement_makes_a_majority_with_the_newcomer() {
    for (mut world, holders) in (0..12).map(founded).filter(|(world, _)| world.size == 3) {
        let [replaced, stays, away, newcomer] = [0, 1, 2, 3];
        let cap = grant(&mut world, &holders);
        world.machines[away].kill(true);
        change(&mut world, &holders, Change::Add(newcomer));
        change(&mut world, &holders, Change::Remove(replaced));
        revoke(&mut world, &holders, cap);
        [replaced, stays].into_iter().for_each(|it| world.machines[it].kill(true));
        world.machines[away].start();
        let began = world.now;
        grant(&mut world, &holders);
        assert!(world.now - began < 8_000, "{} ms", world.now - began);
    }
}

/// Three stale homes are past the limit on old disks, but one of them names a newer member.
#[test]
fn two_removed_grantors_and_a_restored_home_make_no_second_group() {
    for (mut world, holders) in (0..12).map(founded).filter(|(world, _)| world.size == 3) {
        let [a, b, c, d, e] = [0, 1, 2, 3, 4];
        let cap = grant(&mut world, &holders);
        pass(&mut world, 100);
        let backup = world.machines[a].backup();
        for (dead, newcomer) in [(c, d), (b, e)] {
            world.machines[dead].switch_off();
            change(&mut world, &holders, Change::Remove(dead));
            change(&mut world, &holders, Change::Add(newcomer));
            pass(&mut world, 1_000);
        }
        revoke(&mut world, &holders, cap);
        for newer in [d, e] {
            world.machines[newer].switch_off();
        }
        world.machines[b].grantor_mut().drive.restore(Image::default());
        reboot_from(&mut world.machines[a], backup);
        for removed in [b, c] {
            world.machines[removed].start();
        }
        assert_eq!(try_to_pass(&mut world, 10_000), Ok(()));
        assert_eq!([a, b, c].map(|stale| applied(&world.machines[stale])), [Some(0); 3]);
    }
}

/// No rule can survive every disk going back, so this shows what the checker says when one fails.
#[test]
fn the_checker_notices_an_undone_revocation_and_a_second_group() {
    for (revoking, expected) in [(true, "was undone"), (false, "a second group")] {
        let (mut world, holders) = founded(1);
        let cap = grant(&mut world, &holders);
        pass(&mut world, 1_000);
        let backups: Vec<_> = world.machines[..world.size].iter().map(Machine::backup).collect();
        match revoking {
            true => revoke(&mut world, &holders, cap),
            false => _ = grant(&mut world, &holders),
        }
        world.machines.iter_mut().zip(backups).for_each(|(it, backup)| reboot_from(it, backup));
        let failure = try_to_pass(&mut world, 10_000).unwrap_err();
        assert!(failure.starts_with("promise 1") && failure.contains(expected), "{failure}");
    }
}

#[test]
fn a_read_leaves_a_peer_that_has_units_but_cannot_ask_about_a_new_version() {
    let publishing = (2..).step_by(5).map(|seed| (seed, founded(seed)));
    for (seed, (mut world, holders)) in publishing.filter(|it| it.1.1.cast.liar.is_none()).take(5) {
        pass(&mut world, 1_000);
        let story = async move {
            let id = holders.grant_as(0, 1_000, true).await?;
            let (path, _) = take(1);
            let old = holders.client_of(id).capability(id).fixed().await?;
            versions::publish(&holders, &mut JoinSet::new()).await?;
            let new = old.newer().await?;
            holders.cast.lagging.lock().clear();
            // A reader that stays earns its peer spare units.
            for _ in 0..100 {
                old.read(&path, 0, 8).await?;
            }
            let first = old.mirrors(&path).await?.remove(0).endpoint;
            let peer = holders.cast.peers.iter().find(|it| holders.net.endpoint(**it) == first);
            for &grantor in &holders.cast.grantors {
                holders.net.begin(Trouble::Cut(*peer.unwrap(), grantor));
            }
            let asked = Instant::now();
            assert_eq!(new.read(&path, 0, 8).await?, take(2).1[..8]);
            Ok::<_, Refusal>(asked.elapsed())
        };
        let wait = world.perform("the read", async { story.await.map_err(|it| it.to_string()) });
        assert!(wait.as_ref().is_ok_and(|it| it.as_millis() < 500), "seed {seed}: {wait:?}");
    }
}

/// The paths are as before, so only a source's refusal tells the mirror that its leaves are revoked.
#[test]
fn a_cache_that_was_dismissed_and_appointed_again_unawares_serves_its_first_read() {
    let with_caches = (3..).step_by(11).map(|seed| (seed, founded(seed)));
    for (seed, (mut world, holders)) in with_caches.filter(|it| it.1.1.cast.liar.is_none()).take(3)
    {
        pass(&mut world, 1_000);
        let story = async move {
            let (id, cache) = (holders.grant(0, 100).await?, holders.cast.caches[0]);
            let at = holders.net.endpoint(cache);
            holders.read_file(id, &holders.files[0], Some(&at)).await?;
            holders.admin.dismiss(share(), name(cache)).await?;
            caches::appoint(&holders.admin, cache, true).await?;
            tokio::time::sleep(Duration::from_millis(200)).await;
            holders.read_file(id, &holders.files[3], Some(&at)).await
        };
        let read = world.perform("the read", async { story.await.map_err(|it| it.to_string()) });
        assert_eq!(read, Ok(()), "seed {seed}");
    }
}

/// A read waits 3 s for a peer to restart, and the peer first delivers its last totals.
#[test]
fn a_peer_that_restarts_with_its_grantors_serves_as_soon_as_they_have_a_leader() {
    let plain = (0..).map(|seed| (seed, founded(seed))).filter(|it| it.1.1.cast.liar.is_none());
    for (seed, (mut world, holders)) in plain.filter(|it| it.1.0.near).take(20) {
        let reader = holders.clone();
        let read = async move {
            let id = reader.grant(0, 1_000).await?;
            for _ in 0..20 {
                reader.read_file(id, &reader.own_files[0], None).await?;
            }
            Ok::<_, Refusal>(())
        };
        world.perform("the reads", async { read.await.map_err(|it| it.to_string()) }).unwrap();
        let (grantors, peers) = (0..world.size, holders.cast.peers.clone());
        world.machines[grantors.clone()].iter_mut().for_each(|it| it.kill(true));
        peers.iter().for_each(|it| world.machine_at(*it).stop());
        pass(&mut world, 4_000);
        for (index, machine) in world.machines.iter_mut().enumerate() {
            if grantors.contains(&index) || peers.contains(&machine.host) {
                machine.kill(true);
                machine.start();
            }
        }
        grant(&mut world, &holders);
        let led_at = world.now;
        let serve = |world: &World| peers.iter().all(|it| world.machine_at(*it).is_serving());
        world.wait_until("the peers' start", serve).unwrap();
        assert!(world.now - led_at < 1_000, "seed {seed}: {} ms", world.now - led_at);
    }
}

#[test]
fn old_news_that_is_repeated_takes_no_follower_back() {
    let (mut world, holders) = founded(2);
    let granting = holders.clone();
    let grant = async move { granting.grant_as(0, 5_000, true).await.map_err(|it| it.to_string()) };
    world.perform("a grant", grant).unwrap();
    world.net.begin(Trouble::Repeat);
    world.holders.runtime.spawn(versions::run(holders));
    pass(&mut world, 5_000);
    assert!(world.checker.lock().tally.events["versions: followed"] > 0);
}

#[test]
fn a_steady_read_hardly_waits_when_any_one_grantor_is_killed_frozen_or_cut_off() {
    let near = (0..).map(|seed| (seed, World::new(seed))).filter(|(_, it)| it.near && it.size == 3);
    for (trial, (seed, mut world)) in near.take(9).enumerate() {
        let holders = world.set_up().unwrap();
        pass(&mut world, 1_000);
        let reading = world.holders.runtime.spawn(async move {
            let (cap, mut reads) = (holders.grant(0, 100_000).await.unwrap(), JoinSet::new());
            for number in 0..2_800 {
                let holders = holders.clone();
                reads.spawn(async move {
                    let asked = Instant::now();
                    holders.read_file(cap, &holders.own_files[0], None).await.unwrap();
                    (number >= 1_600).then(|| asked.elapsed())
                });
                if number % 4 == 3 {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
            reads.join_all().await.into_iter().max().flatten().unwrap()
        });
        pass(&mut world, 2_500);
        let (machine, hosts) = (&mut world.machines[trial % 3], 0..world.net.hosts());
        match trial / 3 {
            0 => machine.kill(true),
            1 => machine.paused = true,
            _ => hosts
                .flat_map(|it| [Trouble::Cut(it, machine.host), Trouble::Cut(machine.host, it)])
                .for_each(|cut| world.net.begin(cut)),
        }
        let longest = world.perform("the reads", async { Ok(reading.await.unwrap()) }).unwrap();
        println!("seed {seed}: {longest:?}");
        assert!(longest <= Duration::from_millis(50), "seed {seed}");
    }
}
