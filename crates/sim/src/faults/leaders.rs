//! Leaders that fall while peers hold their advances.

use countdown_model::group::Role;

use super::{Storm, kill};
use crate::net::Trouble;
use crate::world::World;

impl Storm {
    /// Keeps the leader's entries from the other grantors, while peers still reach it. Some peers
    /// may reach nobody else. A little later the leader may die or pause, and so may a peer.
    pub(super) fn strand_leader(&mut self, world: &mut World, until: u64) -> Option<()> {
        let dice = world.dice.clone();
        let all = 0..world.machines.len();
        let leads = |index: &usize| {
            let machine = &world.machines[*index];
            machine.is_awake() && machine.inspect(|it| it.status().role) == Some(Role::Leader)
        };
        let leader = dice.pick_from(all.clone().filter(leads))?;
        let peers: Vec<_> = all.clone().filter(|it| world.machines[*it].is_serving()).collect();
        let stranded = peers.iter().copied().filter(|_| dice.one_in(2)).chain([leader]);
        let stranded: Vec<_> = stranded.map(|index| world.machines[index].host).collect();
        let others = all.filter(|it| *it != leader && world.machines[*it].grantor().is_some());
        let others: Vec<_> = others.map(|index| world.machines[index].host).collect();
        tracing::info!(?stranded, "cut off from the other grantors");
        let apart =
            |&a: &usize| others.iter().flat_map(move |&b| [Trouble::Cut(a, b), Trouble::Cut(b, a)]);
        self.trouble(world, until, stranded.iter().flat_map(apart));
        if dice.one_in(2) {
            // Its last advances then arrive after a peer has turned to the next leader.
            self.trouble(
                world,
                until,
                [Trouble::Delay(world.machines[leader].host, dice.scale(300))],
            );
        }

        let victims = [
            Some(leader).filter(|_| dice.one_in(2)),
            dice.pick_from(peers).filter(|_| dice.one_in(3)),
        ];
        for index in victims.into_iter().flatten() {
            self.after(world.now + dice.scale(60), move |storm, world| {
                world.machines[index].is_awake().then_some(())?;
                match world.dice.one_in(3) {
                    true => storm.pause(world, index, until),
                    false => kill(world, index, world.dice.one_in(2), until),
                }
                Some(())
            });
        }
        Some(())
    }
}
