//! Changes of the group's members, and the faults that are aimed at them.
//!
//! A change takes a few milliseconds, and what it leaves behind matters only if every grantor then
//! reboots. Faults that fall at random would hardly ever do both.

use super::{Fault, Storm, disks, kill, victim};
use crate::machine::{Machine, Standing};
use crate::net::Trouble;
use crate::operator::Change;
use crate::world::World;

/// How long a grantor that an ambush or a death has taken out stays away at most.
const ABSENCE_MS: u64 = 1_500;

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
        let change = world.next_change()?;
        world.begin_change(change, self.holders.admin.group(), None);
        self.ambush(world, change);
        Some(())
    }

    /// Starts a removed member again, with the disk that it had last or an older one.
    pub(super) fn bring_back_removed(&mut self, world: &mut World, until: u64) -> Option<()> {
        let off = world.grantors(Standing::Removed).filter(|&it| !world.machines[it].is_in_use());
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
    /// power, as many lose their disks as may, and they come back one by one.
    fn ambush(&mut self, world: &World, change: Change) {
        let begun = move |world: &World| match change {
            Change::Add(newcomer) => {
                let at_work = world.machines[newcomer].inspect(|it| it.status().applied > 0);
                at_work == Some(true) || world.pending.is_none()
            }
            _ => true,
        };
        let (delay, interlude) = (world.dice.scale(32) - 1, 150 + world.dice.scale(600));
        self.when(begun, move |storm, world| {
            storm.after(world.now + delay, move |storm, world| {
                let end = world.now + interlude;
                storm.take_out_a_member(world, end)?;
                storm.after(end, |_, world| black_out_and_lose_disks(world));
                Some(())
            });
            Some(())
        });
    }

    fn take_out_a_member(&mut self, world: &mut World, until: u64) -> Option<()> {
        let is_member = |machine: &Machine| {
            machine.is_up() && machine.grantor().is_some_and(|it| it.standing == Standing::Member)
        };
        let index = victim(world, is_member)?;
        let host = world.machines[index].host;
        if world.dice.one_in(2) {
            kill(world, index, false, until + ABSENCE_MS);
        } else {
            tracing::info!(host, "cut off");
            let others = 0..world.net.hosts();
            let cuts = others.flat_map(|to| [Trouble::Cut(host, to), Trouble::Cut(to, host)]);
            self.trouble(world, until, cuts);
        }
        Some(())
    }
}

fn black_out_and_lose_disks(world: &mut World) -> Option<()> {
    disks::tend(world);
    let back = |world: &World| world.now + world.dice.pick(&[20, 20, 600]);
    for _ in 0..world.size / 2 {
        let fault = world.dice.pick(&[Fault::EmptyDisk, Fault::OldDisk]);
        disks::forget(world, fault, world.now);
    }
    super::black_out(world, back);
    Some(())
}
