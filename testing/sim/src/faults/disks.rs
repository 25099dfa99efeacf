//! Old, empty and damaged disks, and machines that a home has left, within the limit of the design:
//! one in a group of 3, and two in a group of 5.
//!
//! A removed member counts as one for as long as it is switched on.

use std::time::Duration;

use countdown_grantor::Grantor;
use countdown_storage::{Image, SimDrive};

use super::{Fault, Storm, USUAL_DISK, black_out, kill, victim};
use crate::Checked;
use crate::machine::{Enlistment, GrantorJob, Job, Machine};
use crate::world::World;

const SLOW_DISK: Duration = Duration::from_millis(100);
const RECEIPT_WAIT_MS: u64 = 2_000;

impl World {
    pub fn unsound_disks(&self) -> usize {
        let unsound = |machine: &&Machine| {
            let stale = |job: &GrantorJob| job.forgetful || job.enlistment == Enlistment::Removed;
            machine.is_in_use() && machine.grantor().is_some_and(stale)
        };
        self.machines.iter().filter(unsound).count()
    }

    pub fn may_lose_a_disk(&self) -> bool {
        self.unsound_disks() < self.size / 2
    }

    /// Slows every grantor's disk, and cuts the power of all as soon as a revocation is acknowledged. Random
    /// faults seldom do: one grantor that survives, or finishes its write, keeps the entry.
    pub fn kill_grantors_after_receipt(&mut self) -> Checked {
        let drives = self.machines.iter().filter_map(|it| Some(it.grantor()?.drive.clone()));
        let (drives, end) = (Vec::from_iter(drives), self.now + RECEIPT_WAIT_MS);
        drives.iter().for_each(|drive| drive.set_latency(SLOW_DISK));
        let receipts = |world: &Self| world.checker.lock().revocations.len();
        let before = receipts(self);
        self.wait_until("a receipt", |world| receipts(world) > before || world.now >= end)?;
        if receipts(self) > before {
            // A crash would most often let the waiting write through.
            drives.iter().for_each(|drive| drive.set_full(true));
            let until = self.now + 50;
            black_out(self, || until);
            drives.iter().for_each(|drive| drive.set_full(false));
            self.checker.lock().tally.count("deaths just after a receipt", 1);
        }
        drives.iter().for_each(|drive| drive.set_latency(USUAL_DISK));
        Ok(())
    }
}

/// Kills a member other than `spared` and harms its folder, if the limit allows.
pub fn forget(world: &mut World, fault: Fault, until: u64, spared: Option<usize>) -> Option<()> {
    let room = world.may_lose_a_disk();
    let fits = |job: &GrantorJob| {
        job.enlistment == Enlistment::Member && (room || job.forgetful) && !job.backups.is_empty()
    };
    let spared = spared.map(|index| world.machines[index].host);
    let index = victim(world, |machine| {
        Some(machine.host) != spared && machine.grantor().is_some_and(fits)
    })?;
    kill(world, index, world.dice.one_in(2), until);
    let job = world.machines[index].grantor_mut();
    job.forgetful = true;
    match fault {
        Fault::OldDisk => restore_backup(world, index),
        Fault::EmptyDisk => job.drive.restore(Image::default()),
        _ => job.drive.flip_bit(),
    }
    tracing::info!(host = world.machines[index].host, ?fault, "disk harmed");
    Some(())
}

/// Puts back an earlier copy of the grantor's data folder, or of its whole home.
pub fn restore_backup(world: &mut World, index: usize) {
    let machine = &mut world.machines[index];
    let job = machine.grantor_mut();
    let Some(backup) = world.dice.pick_from(&job.backups).cloned() else { return };
    job.drive.restore(backup.data);
    if world.dice.one_in(2) {
        *machine.home.roster.lock() = backup.roster;
    }
}

/// Notes which grantors have recovered, and now and then copies the home of one that is at work.
pub fn tend(world: &mut World) {
    for machine in &mut world.machines {
        let at_work = machine.inspect(|grantor| grantor.ledger().is_some()) == Some(true);
        let has_recovered = |grantor: &Grantor| grantor.stats().recoveries_total > 0;
        let recovered = machine.inspect(has_recovered) == Some(true);
        let Job::Grantor(job) = &mut machine.job else { continue };
        job.on_old_machine &= !recovered;
        job.forgetful &= !at_work || job.on_old_machine;
        if at_work && (job.backups.is_empty() || world.dice.one_in(10)) {
            let backup = machine.backup();
            machine.grantor_mut().backups.push(backup);
        }
    }
}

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
