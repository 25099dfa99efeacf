//! Peers that fail or lie while they merge.

use countdown_model::group::Role;

use super::{Storm, kill, victim};
use crate::machine::Machine;
use crate::net::{Meddling, Trouble};
use crate::world::World;

impl Storm {
    /// One merger or all of them, and now and then the leader too.
    pub(super) fn fail_mergers(&mut self, world: &mut World, until: u64) -> Option<()> {
        let (dice, mergers) = (world.dice.clone(), mergers(world));
        let one = dice.pick_from(mergers.iter().copied())?;
        let leads = |it: &Machine| it.inspect(|it| it.status().role) == Some(Role::Leader);
        let leader = victim(world, |it| it.is_awake() && leads(it)).filter(|_| dice.one_in(4));
        let victims = if dice.one_in(3) { mergers } else { vec![one] };
        let way = dice.below(3);
        for index in victims.into_iter().chain(leader) {
            let host = world.machines[index].host;
            match way {
                0 => kill(world, index, dice.one_in(2), until),
                1 => self.pause(world, index, until),
                _ => {
                    let others = (0..world.net.hosts()).filter(|_| !dice.one_in(4));
                    let apart = |other| [Trouble::Cut(host, other), Trouble::Cut(other, host)];
                    self.trouble(world, until, others.flat_map(apart));
                }
            }
        }
        let tally = &mut world.checker.lock().tally;
        tally.count(["mergers: crashed", "mergers: paused", "mergers: cut off"][way], 1);
        tally.count("mergers: failed with the leader", leader.is_some().into());
        Some(())
    }

    /// A merger spoils some frames in a few ways, or passes all of them on late.
    pub(super) fn corrupt_merger(&mut self, world: &World, until: u64) -> Option<()> {
        let dice = &world.dice;
        let host = world.machines[dice.pick_from(mergers(world))?].host;
        if dice.one_in(5) {
            self.trouble(world, until, [Trouble::Dawdle(host, dice.scale(200))]);
        } else {
            let ways = (0..dice.scale(4)).map(|_| Trouble::Meddle(host, dice.pick(&Meddling::ALL)));
            self.trouble(world, until, ways);
        }
        Some(())
    }
}

/// The indices of the machines that are merging.
fn mergers(world: &World) -> Vec<usize> {
    let merges = |it: &Machine| it.is_awake() && world.net.is_merging(it.host);
    (0..world.machines.len()).filter(|&index| merges(&world.machines[index])).collect()
}
