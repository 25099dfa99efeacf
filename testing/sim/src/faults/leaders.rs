//! Leaders that fall while peers hold their advances.

use countdown_model::group::Role;

use super::{Storm, kill, victim};
use crate::machine::Machine;
use crate::net::{HostId, Trouble};
use crate::world::World;

/// Long enough for the other grantors to replace a silent leader.
const ELECTION_MS: u64 = 400;

impl Storm {
    /// Now and then it first restarts a peer, and strikes before the new run's enrolment commits.
    pub(super) fn strand_leader(&mut self, world: &mut World, until: u64) -> Option<()> {
        let lasts = until - world.now + ELECTION_MS;
        if !world.dice.one_in(3) {
            return self.cut_off_leader(world, lasts);
        }
        let peer = victim(world, |it| it.is_serving() && it.copy_of().is_none())?;
        kill(world, peer, true, world.now);
        let host = world.machines[peer].host;
        let witness = move |world: &World| world.checker.lock().advances.witness_on(host);
        let before = witness(world);
        self.when(
            move |world| witness(world) > before,
            move |storm, world| storm.cut_off_leader(world, lasts),
        );
        Some(())
    }

    /// Keeps the leader's entries from the other grantors, while peers still reach it. Some peers
    /// may reach nobody else. A little later the leader may die or pause, and so may a peer.
    fn cut_off_leader(&mut self, world: &mut World, lasts: u64) -> Option<()> {
        let (dice, until) = (world.dice.clone(), world.now + lasts);
        let those = |fits: &dyn Fn(&Machine) -> bool| -> Vec<_> {
            (0..world.machines.len()).filter(|index| fits(&world.machines[*index])).collect()
        };
        let leads = |it: &Machine| it.inspect(|it| it.status().role) == Some(Role::Leader);
        let leader = dice.pick_from(those(&|it| it.is_awake() && leads(it)))?;
        let host = |index: usize| world.machines[index].host;
        let others = those(&|it| it.grantor().is_some() && it.host != host(leader));
        let peers = those(&Machine::is_serving);
        let (stranded, free): (Vec<_>, Vec<_>) = peers.iter().partition(|_| dice.one_in(2));
        tracing::info!(leader, ?stranded, "cut off from the other grantors");
        for a in stranded.into_iter().chain([leader]).map(host) {
            let apart = |b| [Trouble::Cut(a, b), Trouble::Cut(b, a)];
            self.trouble(world, until, others.iter().copied().map(host).flat_map(apart));
        }
        for peer in free.into_iter().filter(|_| dice.one_in(2)) {
            self.hold_notices(world, host(leader), host(peer), until);
        }

        let peer = dice.pick_from(peers).filter(|_| dice.one_in(3));
        for index in dice.one_in(2).then_some(leader).into_iter().chain(peer) {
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

    /// Makes the leader's last advances arrive just after `peer` has turned to the next leader.
    fn hold_notices(&mut self, world: &World, leader: HostId, peer: HostId, until: u64) {
        let (cut, epoch) = (Trouble::Cut(leader, peer), world.history.epoch);
        self.trouble(world, until, [cut]);
        self.when(
            move |world| world.checker.lock().advances.epoch_of(peer) > epoch,
            move |_, world| {
                world.net.end(cut);
                Some(())
            },
        );
    }
}
