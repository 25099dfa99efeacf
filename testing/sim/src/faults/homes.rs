//! A grantor's home that moves to a new machine, and the old machine, which keeps its witness.

use countdown_storage::SimDrive;

use super::{Storm, kill, victim};
use crate::machine::{Enlistment, Machine};
use crate::world::World;

impl Storm {
    /// Once the new machine works, a minority misses some commits. Then the old machine may return.
    pub(super) fn move_home(&mut self, world: &mut World, until: u64) -> Option<()> {
        let index = victim(world, |machine| is_member(machine) && is_sound(machine))?;
        kill(world, index, true, until);
        let job = world.machines[index].grantor_mut();
        let new = SimDrive::new(world.dice.any());
        new.restore(job.drive.image());
        job.left_behind = Some(std::mem::replace(&mut job.drive, new));
        tracing::info!(host = world.machines[index].host, "home moved");
        self.when(
            move |world| is_sound(&world.machines[index]),
            move |storm, world| {
                let due = world.now + world.dice.scale(storm.longest);
                let mut behind = others(world, index);
                behind.sort_by_cached_key(|_| world.dice.any());
                behind.truncate(world.size / 2);
                behind.iter().for_each(|other| kill(world, *other, true, due));
                storm
                    .after(due, move |storm, world| storm.start_old_machine(world, index, &behind));
                Some(())
            },
        );
        Some(())
    }

    /// All the others but those that are `behind` go down at that moment.
    fn start_old_machine(&self, world: &mut World, index: usize, behind: &[usize]) -> Option<()> {
        (is_member(&world.machines[index]) && world.may_lose_a_disk()).then_some(())?;
        for other in others(world, index).into_iter().filter(|other| !behind.contains(other)) {
            kill(world, other, true, world.now + world.dice.scale(self.longest));
        }
        kill(world, index, true, world.now);
        let job = world.machines[index].grantor_mut();
        job.drive = job.left_behind.take()?;
        (job.forgetful, job.on_old_machine) = (true, true);
        tracing::info!(host = world.machines[index].host, "old machine started");
        world.checker.lock().tally.count("old machines started", 1);
        Some(())
    }
}

fn is_member(machine: &Machine) -> bool {
    machine.is_in_use() && machine.grantor().is_some_and(|job| job.enlistment == Enlistment::Member)
}

fn is_sound(machine: &Machine) -> bool {
    machine.grantor().is_some_and(|job| !job.forgetful)
        && machine.inspect(|grantor| grantor.ledger().is_some()) == Some(true)
}

fn others(world: &World, index: usize) -> Vec<usize> {
    (0..world.machines.len()).filter(|it| *it != index && is_member(&world.machines[*it])).collect()
}
