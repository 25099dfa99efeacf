//! Changes of the group's members, and the faults that are aimed at them.
//!
//! A change takes a few milliseconds, and what it leaves behind matters only if every grantor then
//! reboots. Faults that fall at random would hardly ever do both.

use countdown_model::group::Role;

use super::{Fault, Storm, disks, kill};
use crate::machine::Enlistment;
use crate::net::Trouble;
use crate::operator::Change;
use crate::world::World;

/// How long a grantor that an ambush or a death has taken out stays away at most.
const ABSENCE_MS: u64 = 1_500;
/// Long enough for a recovering grantor to ask twice, and give up on the silent each time.
const LATE_MS: u64 = 2_400;

impl Storm {
    pub(super) fn change_members(&mut self, world: &mut World) -> Option<()> {
        let interrupt_at = world.dice.one_in(3).then(|| world.now + world.dice.scale(100));
        world.begin_change(world.next_change()?, self.holders.admin.group(), interrupt_at);
        Some(())
    }

    /// The member comes back only if its removal is not acknowledged in time, as the group may then
    /// be waiting for it.
    pub(super) fn replace_dead_member(&mut self, world: &mut World) -> Option<()> {
        let dead = world.removable_member()?;
        kill(world, dead, false, world.now + ABSENCE_MS);
        world.begin_change(Change::Remove(dead), self.holders.admin.group(), None);
        self.when(
            |world| world.pending.is_none(),
            |storm, world| {
                let add @ Change::Add(_) = world.next_change()? else { return None };
                world.begin_change(add, storm.holders.admin.group(), None);
                if storm.menu.contains(&Fault::AmbushedChange) {
                    storm.ambush(world, add);
                }
                Some(())
            },
        );
        Some(())
    }

    pub(super) fn ambush_a_change(&mut self, world: &mut World) -> Option<()> {
        // An odd group that grows keeps a majority among its earlier members, which is harmless.
        let change =
            world.removable_member().map(Change::Remove).or_else(|| world.next_change())?;
        world.begin_change(change, self.holders.admin.group(), None);
        self.ambush(world, change);
        Some(())
    }

    /// Starts a removed member again, with the disk that it had last or an older one.
    pub(super) fn bring_back_removed(&mut self, world: &mut World, until: u64) -> Option<()> {
        let off = world.grantors(Enlistment::Removed).filter(|&it| !world.machines[it].is_in_use());
        let index = world.dice.pick_from(off).filter(|_| world.may_lose_a_disk())?;
        if world.dice.one_in(2) {
            disks::restore_backup(world, index);
        }
        tracing::info!(host = world.machines[index].host, "a removed member returns");
        world.machines[index].start();
        if !world.dice.one_in(4) {
            self.at(until, move |world| world.machines[index].switch_off());
        }
        Some(())
    }

    /// Takes one member out in the middle of `change`. The others go on for a while. Then all lose
    /// power, and as many lose their disks as may.
    fn ambush(&mut self, world: &World, change: Change) {
        let begun = move |world: &World| match change {
            Change::Add(newcomer) => {
                let at_work = world.machines[newcomer].inspect(|it| it.status().applied > 0);
                at_work == Some(true) || world.pending.is_none()
            }
            _ => true,
        };
        // A newcomer votes as soon as it works. A removal is logged after a few round trips.
        let delay = match change {
            Change::Add(_) => world.dice.scale(8) - 1,
            _ => 4 + world.dice.below(16) as u64,
        };
        let interlude = 150 + world.dice.scale(400);
        self.when(begun, move |storm, world| {
            storm.after(world.now + delay, move |storm, world| {
                let end = world.now + interlude;
                let absent = storm.take_out_a_member(world, change, end)?;
                storm.after(end, move |_, world| black_out_and_lose_disks(world, absent));
                Some(())
            });
            Some(())
        });
    }

    /// Mostly a follower that then never hears of the newcomer's vote, or a leader that is then
    /// alone with a removal in its log.
    fn take_out_a_member(
        &mut self,
        world: &mut World,
        change: Change,
        until: u64,
    ) -> Option<usize> {
        let anyone = world.dice.one_in(4);
        let fits = |&index: &usize| {
            let role = world.machines[index].inspect(|grantor| grantor.status().role);
            let aim = if let Change::Add(_) = change { Role::Follower } else { Role::Leader };
            role.is_some_and(|role| anyone || role == aim)
        };
        let index = world.dice.pick_from(world.grantors(Enlistment::Member).filter(fits))?;
        let host = world.machines[index].host;
        if world.dice.one_in(2) {
            kill(world, index, false, until + ABSENCE_MS);
        } else {
            tracing::info!(host, "cut off");
            let others = 0..world.net.hosts();
            let cuts = others.flat_map(|to| [Trouble::Cut(host, to), Trouble::Cut(to, host)]);
            self.trouble(world, until, cuts);
        }
        Some(index)
    }
}

/// Those who know least come back first: the member that was `absent`, and those that lost a disk.
fn black_out_and_lose_disks(world: &mut World, absent: usize) -> Option<()> {
    let (now, dice) = (world.now, world.dice.clone());
    disks::tend(world);
    super::black_out(world, || now + if dice.one_in(4) { 20 } else { LATE_MS });
    for _ in 0..world.size / 2 {
        let fault = dice.pick(&[Fault::EmptyDisk, Fault::OldDisk]);
        disks::forget(world, fault, now + 20, Some(absent));
    }
    world.machines[absent].start_at.as_mut().map(|at| *at = now + 20)
}
