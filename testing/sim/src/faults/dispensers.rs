//! Dispensers that fail while peers hold their loans.

use countdown_model::group::Role;

use super::{Storm, kill, victim};
use crate::machine::{Job, Machine};
use crate::net::Trouble;
use crate::world::World;

/// Long enough for the leader to retire a silent dispenser.
const RETIREMENT_MS: u64 = 700;

impl Storm {
    /// One dispenser or all of them, and now and then the leader or a peer too.
    pub(super) fn fail_dispensers(&mut self, world: &mut World, until: u64) -> Option<()> {
        let dice = world.dice.clone();
        let those = |fits: &dyn Fn(&Machine) -> bool| -> Vec<_> {
            (0..world.machines.len()).filter(|index| fits(&world.machines[*index])).collect()
        };
        let all = those(&|it| it.is_awake() && matches!(it.job, Job::Dispenser));
        let (grantors, peers) = (those(&|it| it.grantor().is_some()), those(&Machine::is_serving));
        let one = dice.pick_from(all.iter().copied())?;
        let leads = |it: &Machine| it.inspect(|it| it.status().role) == Some(Role::Leader);
        let leader = victim(world, |it| it.is_awake() && leads(it)).filter(|_| dice.one_in(5));
        let peer = victim(world, |it| it.is_awake() && it.is_serving()).filter(|_| dice.one_in(3));
        let until = until + dice.pick(&[0, RETIREMENT_MS, RETIREMENT_MS]);
        let way = dice.below(5);
        for index in if dice.one_in(3) { all } else { vec![one] } {
            // Some peers go on borrowing, and do not hear that it was retired.
            let stranded: Vec<_> = peers.iter().copied().filter(|_| dice.one_in(2)).collect();
            match way {
                0 => kill(world, index, dice.one_in(2), until),
                1 => self.pause(world, index, until),
                2 => world.machines[index].stop(),
                3 => self.part(world, &[index], &stranded, until),
                _ => self.part(world, &[&stranded[..], &[index]].concat(), &grantors, until),
            }
        }
        for index in leader.into_iter().chain(peer) {
            match dice.one_in(2) {
                true => kill(world, index, dice.one_in(2), until),
                false => self.pause(world, index, until),
            }
        }
        let events = [
            "dispensers: crashed",
            "dispensers: paused",
            "dispensers: stopped",
            "dispensers: cut off from peers",
            "dispensers: cut off from the grantors",
        ];
        let tally = &mut world.checker.lock().tally;
        tally.count(events[way], 1);
        tally.count("dispensers: failed with the leader", leader.is_some().into());
        tally.count("dispensers: failed with a peer", peer.is_some().into());
        Some(())
    }

    /// Cuts some machines off from others, both ways.
    fn part(&mut self, world: &World, some: &[usize], others: &[usize], until: u64) {
        let host = |index: &usize| world.machines[*index].host;
        for a in some.iter().map(host) {
            let apart = |b| [Trouble::Cut(a, b), Trouble::Cut(b, a)];
            self.trouble(world, until, others.iter().map(host).flat_map(apart));
        }
    }
}
