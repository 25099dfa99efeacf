//! Stories of a grantor that dies with writes still waiting, just as the others act on its word.
//!
//! The harm shows only if a revocation then misses that grantor, and an old home meets it later. Faults
//! that fall at random hardly ever do all three.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::Role;
use countdown_storage::SimDrive;

use crate::holders::Holders;
use crate::machine::{Enlistment, Machine};
use crate::operator::Change;
use crate::stories::{change, founded, grant, pass, reboot_from, revoke, try_to_pass};
use crate::world::World;

const SLOW_DISK: Duration = Duration::from_millis(60);
/// Long enough for a recovery and an election.
const SETTLING_MS: u64 = 3_000;

fn groups_of_three() -> impl Iterator<Item = (u64, (World, Arc<Holders>))> {
    (0..).filter(|seed| World::new(*seed).size == 3).map(|seed| (seed, founded(seed)))
}

fn drive(world: &World, index: usize) -> SimDrive {
    world.machines[index].grantor().unwrap().drive.clone()
}

fn is_at_work(machine: &Machine) -> bool {
    machine.inspect(|grantor| grantor.ledger().is_some()) == Some(true)
}

/// Starts a copy of a stopped grantor's home on a new machine, and returns the old one's drive.
fn move_home(world: &mut World, index: usize) -> SimDrive {
    let (old, new) = (drive(world, index), SimDrive::new(world.dice.any()));
    new.restore(old.image());
    start_on(world, index, new);
    old
}

fn start_on(world: &mut World, index: usize, drive: SimDrive) {
    world.machines[index].grantor_mut().drive = drive;
    world.machines[index].start();
}

fn kill(world: &mut World, grantors: [usize; 2]) {
    grantors.into_iter().for_each(|it| world.machines[it].kill(true));
}

#[test]
fn a_grantor_that_dies_as_a_moved_one_rejoins_still_refuses_the_old_home() {
    for (trial, (seed, (mut world, holders))) in groups_of_three().take(12).enumerate() {
        let cap = grant(&mut world, &holders);
        let leads = |m: &Machine| m.inspect(|it| it.status().role) == Some(Role::Leader);
        let leader = world.machines.iter().position(leads).unwrap();
        let [moved, follower] = [1, 2].map(|turn| (leader + turn) % 3);
        let [slow, quick] = if trial % 2 == 0 { [leader, follower] } else { [follower, leader] };
        drive(&world, slow).set_latency(SLOW_DISK);
        drive(&world, slow).die_at_once();
        let granting = holders.clone();
        let busy = world.holders.runtime.spawn(async move {
            loop {
                let granting = granting.clone();
                tokio::spawn(async move { granting.grant(0, 1).await });
                tokio::time::sleep(SLOW_DISK / 3).await;
            }
        });
        pass(&mut world, 500 + 7 * trial as u64);

        world.machines[moved].kill(true);
        let old = move_home(&mut world, moved);
        world.wait_until("the move", |world| is_at_work(&world.machines[moved])).unwrap();
        world.machines[slow].kill(true);
        busy.abort();
        revoke(&mut world, &holders, cap);
        kill(&mut world, [moved, quick]);

        start_on(&mut world, moved, old);
        world.machines[slow].start();
        assert_eq!(try_to_pass(&mut world, SETTLING_MS), Ok(()), "seed {seed}");
        assert!(!is_at_work(&world.machines[moved]), "seed {seed}");
    }
}

/// Its only voter is killed, and so is the newcomer, `moment` ms into an addition.
fn kill_in_an_addition(world: &mut World, holders: &Holders, moment: u64) -> [usize; 2] {
    let [sole, newcomer] = [0, 3];
    world.size = 1;
    for other in [1, 2] {
        change(world, holders, Change::Remove(other));
    }
    drive(world, sole).set_exact_latency(SLOW_DISK);
    drive(world, sole).die_at_once();
    world.machines[newcomer].grantor_mut().enlistment = Enlistment::Member;
    world.machines[newcomer].start();
    let endpoint = world.net.endpoint(world.machines[newcomer].host);
    let group = holders.admin.group().clone();
    let adding =
        world.holders.runtime.spawn(async move { countdown_grantor::add(&group, endpoint).await });
    let has_joined = |world: &World| is_at_work(&world.machines[newcomer]);
    world.wait_until("the newcomer", has_joined).unwrap();
    pass(world, moment);
    adding.abort();
    kill(world, [sole, newcomer]);
    drive(world, sole).set_latency(Duration::from_millis(1));
    [sole, newcomer]
}

#[test]
fn a_sole_voter_that_dies_in_an_addition_is_never_replaced_by_a_copy_that_it_can_outrun() {
    let mut acknowledged_alone = 0;
    for (trial, (seed, (mut world, holders))) in (0..24).zip(groups_of_three()) {
        let cap = grant(&mut world, &holders);
        let [sole, newcomer] = kill_in_an_addition(&mut world, &holders, trial / 2 * 30);
        let (copy, moves) = (world.machines[sole].backup(), trial % 2 == 0);
        let mut home = drive(&world, sole);
        if moves {
            home = move_home(&mut world, sole);
            world.machines[newcomer].start();
        } else {
            world.machines[sole].start();
        }
        world.holders.runtime.spawn(async move { holders.revoke(cap).await });
        pass(&mut world, SETTLING_MS);
        acknowledged_alone += usize::from(!moves && world.checker.lock().is_revoked(cap));
        kill(&mut world, [sole, newcomer]);

        if moves {
            start_on(&mut world, sole, home);
        } else {
            reboot_from(&mut world.machines[sole], copy);
            world.machines[newcomer].start();
        }
        assert_eq!(try_to_pass(&mut world, SETTLING_MS), Ok(()), "seed {seed}, trial {trial}");
    }
    assert!((1..12).contains(&acknowledged_alone), "deaths fall before the promotion, and after");
}
