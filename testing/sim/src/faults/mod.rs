//! The storm: which faults strike, when, and for how long.
//!
//! It keeps to the fault model of the design. Any number of machines may crash, pause or lose
//! power, but only a minority of grantors may be without some acknowledged write at one time.

mod disks;
mod leaders;
mod members;
mod mergers;

use std::sync::Arc;
use std::time::Duration;

use countdown_grantor::Merging;
use countdown_model::group::Role;

use crate::holders::Holders;
use crate::machine::Machine;
use crate::net::Trouble;
use crate::world::World;

const MAX_FAULT_MS: u64 = 2_000;
const USUAL_DISK: Duration = Duration::from_millis(1);

/// The kinds of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// A connection breaks, with frames in flight.
    Reset,
    /// A connection falls silent, and later resumes or breaks.
    Stall,
    /// One machine's frames arrive late, and out of order between connections.
    Delay,
    /// Old refills, notices and commands arrive again.
    Repeat,
    /// One machine cannot send to some others, or cannot hear them.
    OneWayCut,
    /// The machines are split in two, or one is cut off.
    Partition,
    /// A peer sends wrong bytes.
    Lie,
    /// A process stops running. Its clock may or may not stop too.
    Pause,
    /// A process's clock leaps by up to an hour.
    ClockJump,
    /// A process ends cleanly and starts again.
    Restart,
    /// A process dies in the middle of its writes. The page cache and the witness stay.
    Crash,
    /// A machine loses its witness, parts of its unsynced writes, and its connections, silently.
    PowerLoss,
    /// Every grantor loses power at once.
    Blackout,
    /// A grantor comes back with an earlier copy of its folder.
    OldDisk,
    /// A grantor comes back with an empty folder.
    EmptyDisk,
    /// A grantor comes back with a flipped bit.
    DamagedDisk,
    /// A grantor's writes fail.
    FullDisk,
    /// A grantor's writes take up to half a second.
    SlowDisk,
    /// A peer is paused, and a copy of it starts elsewhere.
    CopiedPeer,
    /// A grantor is added or removed. The administrator may be interrupted.
    Membership,
    /// A grantor dies, and is removed and replaced.
    DeadMember,
    /// A grantor is cut off or reboots in the middle of a change. Then all reboot, and disks are lost.
    AmbushedChange,
    /// A removed grantor starts again on an old disk.
    RemovedReturns,
    /// The leader goes on advancing units that it cannot log. Then it or a peer may die or pause.
    StrandedLeader,
    /// One merger or all of them die, pause or are cut off, perhaps with the leader.
    FailedMerger,
    /// A merger drops, repeats, reorders, delays, alters, misroutes or replays frames.
    LyingMerger,
    /// A grantor's home moves to a new machine. Later the old one starts again, with its witness.
    MovedHome,
}

impl Fault {
    /// Every kind.
    #[rustfmt::skip]
    pub const ALL: [Fault; 27] = {
        use Fault::*;
        [
            Reset, Stall, Delay, Repeat, OneWayCut, Partition, Lie, Pause, ClockJump, Restart, Crash,
            PowerLoss, Blackout, OldDisk, EmptyDisk, DamagedDisk, FullDisk, SlowDisk, CopiedPeer,
            Membership, DeadMember, AmbushedChange, RemovedReturns, StrandedLeader, FailedMerger,
            LyingMerger, MovedHome,
        ]
    };
}

type Remedy = Box<dyn FnOnce(&mut World)>;

/// The next part of a fault that has several. It is dropped if the storm ends first.
struct Sequel {
    is_due: Box<dyn Fn(&World) -> bool>,
    strike: Box<Strike>,
}

type Strike = dyn FnOnce(&mut Storm, &mut World) -> Option<()>;

pub struct Storm {
    /// Each seed has its own mix: a few kinds that strike often reach states that an even mix of
    /// all kinds would rarely leave standing.
    menu: Vec<Fault>,
    mean_gap: usize,
    /// How long a fault can last, in milliseconds.
    longest: u64,
    next_at: u64,
    remedies: Vec<(u64, Remedy)>,
    sequels: Vec<Sequel>,
    holders: Arc<Holders>,
}

impl Storm {
    pub fn new(world: &World, holders: Arc<Holders>) -> Self {
        let dice = &world.dice;
        // Among all the other faults a group is seldom well for long enough to change often.
        let changes = [Fault::Membership, Fault::DeadMember, Fault::AmbushedChange];
        let (mut menu, mean_gap): (Vec<_>, _) = if world.near && !dice.one_in(4) {
            // A leader needs some quiet before it has credit to advance.
            let others = (0..3).map(|_| dice.pick(&Fault::ALL));
            (others.chain([Fault::StrandedLeader; 4]).collect(), 300)
        } else if dice.one_in(3) {
            let others = (0..3).map(|_| dice.pick(&Fault::ALL));
            (others.chain(changes).chain([Fault::RemovedReturns]).collect(), 150)
        } else {
            let weighted = |fault| std::iter::repeat_n(fault, dice.pick(&[0, 0, 0, 1, 1, 4]));
            let menu = Fault::ALL.into_iter().flat_map(weighted).chain([Fault::Reset]);
            (menu.collect(), dice.pick(&[30, 80, 250]))
        };
        if world.merging == Merging::Always {
            let kinds = [Fault::FailedMerger, Fault::LyingMerger, Fault::LyingMerger];
            menu.extend(kinds.into_iter().cycle().take(menu.len() / 2));
        }
        if !holders.cast.caches.is_empty() {
            // Mirrors fetch seldom, so their sources must lie often for the two to meet.
            menu.extend(std::iter::repeat_n(Fault::Lie, menu.len().div_ceil(3)));
        }
        let (longest, (remedies, sequels)) =
            (dice.pick(&[200, 800, MAX_FAULT_MS]), Default::default());
        Self { menu, mean_gap, longest, next_at: world.now + 200, remedies, sequels, holders }
    }

    pub fn step(&mut self, world: &mut World) {
        let now = world.now;
        let _span = tracing::info_span!("at", ms = now).entered();
        for (_, remedy) in self.remedies.extract_if(.., |(at, _)| *at <= now) {
            remedy(world);
        }
        for sequel in self.sequels.extract_if(.., |it| (it.is_due)(world)).collect::<Vec<_>>() {
            (sequel.strike)(self, world);
        }
        if self.holders.cast.slices {
            restart_in_mid_sweep(world);
        }
        if now < self.next_at {
            return;
        }
        self.next_at = now + world.dice.below(2 * self.mean_gap) as u64;
        disks::tend(world);
        let fault = world.dice.pick(&self.menu);
        let until = now + world.dice.scale(self.longest);
        if self.strike(fault, world, until).is_some() {
            tracing::info!(?fault, until, "struck");
            *world.checker.lock().tally.faults.entry(fault).or_default() += 1;
        }
    }

    /// Ends every fault, and starts every machine that is down.
    pub fn mend(self, world: &mut World) {
        self.remedies.into_iter().for_each(|(_, remedy)| remedy(world));
        for machine in &mut world.machines {
            machine.start_at = machine.start_at.map(|_| 0);
        }
    }

    /// Returns `None` if there was nothing to strike.
    fn strike(&mut self, fault: Fault, world: &mut World, until: u64) -> Option<()> {
        let (now, dice, hosts) = (world.now, world.dice.clone(), world.net.hosts());
        let awake = Machine::is_awake;
        match fault {
            Fault::Reset => world.net.reset(world.net.pick_link()?),
            Fault::Stall => {
                let link = world.net.pick_link()?;
                self.trouble(world, until, [Trouble::Stall(link)]);
                if dice.one_in(2) {
                    self.at(until, move |world| world.net.reset(link));
                }
            }
            Fault::Delay => {
                let delay = Trouble::Delay(active_host(world)?, dice.scale(400));
                self.trouble(world, until, [delay]);
            }
            Fault::Repeat => self.trouble(world, until, [Trouble::Repeat]),
            Fault::OneWayCut => {
                let (host, deaf) = (active_host(world)?, dice.one_in(2));
                let cut = |to| if deaf { Trouble::Cut(to, host) } else { Trouble::Cut(host, to) };
                self.trouble(world, until, (0..hosts).filter(|_| !dice.one_in(3)).map(cut));
            }
            Fault::Partition => {
                let (first, alone) = (active_host(world)?, dice.one_in(2));
                let side: Vec<_> =
                    (0..hosts).map(|h| h == first || !alone && dice.one_in(2)).collect();
                let pairs = (0..hosts).flat_map(|a| (0..hosts).map(move |b| (a, b)));
                let cuts =
                    pairs.filter(|&(a, b)| side[a] != side[b]).map(|(a, b)| Trouble::Cut(a, b));
                self.trouble(world, until, cuts);
            }
            Fault::Lie => {
                let host = world.machines[victim(world, Machine::is_serving)?].host;
                self.trouble(world, until, [Trouble::Lie(host)]);
            }
            Fault::Pause => self.pause(world, victim(world, awake)?, until),
            Fault::ClockJump => world.machines[victim(world, awake)?].jump(dice.wait(3_600_000)),
            Fault::Restart => world.machines[victim(world, awake)?].stop(),
            Fault::Crash | Fault::PowerLoss => {
                kill(world, victim(world, Machine::is_up)?, fault == Fault::Crash, until);
            }
            Fault::Blackout => black_out(world, || now + dice.scale(self.longest)),
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk => {
                disks::forget(world, fault, until, None)?
            }
            Fault::MovedHome => self.move_home(world, until)?,
            Fault::FullDisk | Fault::SlowDisk => self.strain_disk(world, fault, until)?,
            Fault::CopiedPeer => self.copy_peer(world, until)?,
            Fault::Membership => self.change_members(world)?,
            Fault::DeadMember => self.replace_dead_member(world)?,
            Fault::AmbushedChange => self.ambush_a_change(world)?,
            Fault::StrandedLeader => self.strand_leader(world, until)?,
            Fault::FailedMerger => self.fail_mergers(world, until)?,
            Fault::LyingMerger => self.corrupt_merger(world, until)?,
            Fault::RemovedReturns => self.bring_back_removed(world, until)?,
        }
        Some(())
    }

    fn at(&mut self, time: u64, remedy: impl FnOnce(&mut World) + 'static) {
        self.remedies.push((time, Box::new(remedy)));
    }

    fn when(
        &mut self,
        is_due: impl Fn(&World) -> bool + 'static,
        strike: impl FnOnce(&mut Self, &mut World) -> Option<()> + 'static,
    ) {
        self.sequels.push(Sequel { is_due: Box::new(is_due), strike: Box::new(strike) });
    }

    fn after(
        &mut self,
        time: u64,
        strike: impl FnOnce(&mut Self, &mut World) -> Option<()> + 'static,
    ) {
        self.when(move |world| world.now >= time, strike);
    }

    fn trouble(&mut self, world: &World, until: u64, troubles: impl IntoIterator<Item = Trouble>) {
        let troubles: Vec<_> = troubles.into_iter().collect();
        troubles.iter().for_each(|&trouble| world.net.begin(trouble));
        self.at(until, |world| troubles.into_iter().for_each(|trouble| world.net.end(trouble)));
    }

    fn pause(&mut self, world: &mut World, index: usize, until: u64) {
        let (since, starts) = (world.now, world.machines[index].starts);
        tracing::info!(host = world.machines[index].host, "paused");
        world.machines[index].paused = true;
        self.at(until, move |world| {
            let machine = &mut world.machines[index];
            if machine.starts != starts {
                return;
            }
            machine.paused = false;
            // A stopped process finds its clock moved on. One on a laptop that slept does not.
            if !world.dice.one_in(3) {
                machine.jump(Duration::from_millis(world.now - since));
            }
        });
    }

    fn strain_disk(&mut self, world: &World, fault: Fault, until: u64) -> Option<()> {
        let machine = &world.machines[victim(world, |m| m.is_up() && m.grantor().is_some())?];
        tracing::info!(host = machine.host, "disk strained");
        let drive = machine.grantor()?.drive.clone();
        if fault == Fault::FullDisk {
            drive.set_full(true);
            self.at(until, move |_| drive.set_full(false));
        } else {
            drive.set_latency(world.dice.wait(500));
            self.at(until, move |_| drive.set_latency(USUAL_DISK));
        }
        Some(())
    }

    fn copy_peer(&mut self, world: &mut World, until: u64) -> Option<()> {
        let original = |machine: &Machine| machine.copy_of().map(|index| &world.machines[index]);
        let fit =
            |m: &Machine| !m.is_up() && original(m).is_some_and(|m| m.is_serving() && m.is_awake());
        let copy = victim(world, fit)?;
        let original = world.machines[copy].copy_of()?;
        let home = world.machines[original].home.clone();
        self.pause(world, original, until);
        let copy = &mut world.machines[copy];
        *copy.home.roster.lock() = home.roster.lock().clone();
        *copy.home.seen.lock() = *home.seen.lock();
        copy.start();
        Some(())
    }
}

/// The index of a machine that `fits`. The leader gets more than its share.
fn victim(world: &World, fits: impl Fn(&Machine) -> bool) -> Option<usize> {
    let fit = || (0..world.machines.len()).filter(|&index| fits(&world.machines[index]));
    let leads =
        |index: &usize| world.machines[*index].inspect(|g| g.status().role) == Some(Role::Leader);
    let leader = world.dice.one_in(4).then(|| fit().find(leads)).flatten();
    leader.or_else(|| world.dice.pick_from(fit()))
}

/// The host of a running process, or of a holder.
fn active_host(world: &World) -> Option<usize> {
    if world.dice.one_in(4) {
        let is_holder = |host: &usize| world.machines.iter().all(|machine| machine.host != *host);
        return world.dice.pick_from((0..world.net.hosts()).filter(is_holder));
    }
    victim(world, Machine::is_up).map(|index| world.machines[index].host)
}

fn kill(world: &mut World, index: usize, power: bool, until: u64) {
    let machine = &mut world.machines[index];
    tracing::info!(host = machine.host, power, "killed");
    machine.kill(power);
    machine.start_at = machine.copy_of().is_none().then_some(until);
}

/// Now and then crashes a grantor whose ledger has several sweeps, and starts it again at once.
fn restart_in_mid_sweep(world: &mut World) -> Option<()> {
    let sweeps = |machine: &Machine| machine.inspect(|it| Some(it.ledger()?.1.sweeps())).flatten();
    world.dice.one_in(100).then_some(())?;
    let index = victim(world, |machine| machine.is_awake() && sweeps(machine) > Some(1))?;
    kill(world, index, true, world.now);
    world.checker.lock().tally.count("restarts in mid-sweep", 1);
    Some(())
}

/// Cuts every grantor's power, each until a time of its own.
fn black_out(world: &mut World, until: impl Fn() -> u64) {
    for index in 0..world.machines.len() {
        if world.machines[index].grantor().is_some() && world.machines[index].is_in_use() {
            kill(world, index, false, until());
        }
    }
}
