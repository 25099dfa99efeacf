//! Bugs that seeds found, as stories. Any change to the code gives a seed another history, while
//! these go on aiming at the same moment.

use std::sync::Arc;
use std::time::Duration;

use crate::holders::Holders;
use crate::machine::Machine;
use crate::world::World;

fn founded(seed: u64) -> (World, Arc<Holders>) {
    let mut world = World::new(seed);
    let holders = world.set_up().unwrap();
    pass(&mut world, 100);
    (world, holders)
}

fn pass(world: &mut World, milliseconds: u64) {
    let end = world.now + milliseconds;
    world.wait_until("time to pass", |world| world.now >= end).unwrap();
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
        let grant = async move { holders.grant(0, 1).await.map_err(|refusal| refusal.to_string()) };
        world.perform("a grant", grant).unwrap();
        pass(&mut world, down);
        let committed = world.machines.iter().filter_map(applied).max();
        world.machines[follower].start();
        pass(&mut world, 400);
        assert_eq!(applied(&world.machines[follower]), committed, "down for {down} ms");
    }
}
