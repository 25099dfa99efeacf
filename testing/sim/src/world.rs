//! The cluster and its clock.

use std::sync::Arc;
use std::time::Duration;

use countdown_content::MemorySource;
use countdown_grantor::{Grantor, Merging};
use countdown_model::DeviceId;
use countdown_storage::SimDrive;
use countdown_wire::{Group, Identity};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::caches::{AMPLE_CACHE, TINY_CACHE};
use crate::checker::Checker;
use crate::dice::Dice;
use crate::faults::Storm;
use crate::history::History;
use crate::holders::{Cast, Holders};
use crate::machine::{Enlistment, GrantorJob, Job, Machine, PeerJob};
use crate::net::{HostId, Kind, Net};
use crate::operator::Pending;
use crate::process::{self, Process};
use crate::versions::Mirror;
use crate::{Checked, ensure, traffic};

const STORM_MS: u64 = 6_000;
/// How long anything may take once nothing is wrong, in simulated time.
const PATIENCE_MS: u64 = 60_000;
const LOOK_EVERY_MS: u64 = 5_000;
const HOLDERS: usize = 3;
/// Grantors that wait to be added. A removed one is never added again.
const SPARES: usize = 4;

pub struct World {
    /// In milliseconds.
    pub now: u64,
    pub dice: Dice,
    pub net: Net,
    pub checker: Arc<Mutex<Checker>>,
    /// The size of the group as founded. Changes make it one larger or smaller.
    pub size: usize,
    /// Links are short and holders hop in bursts, so that most refills are advances.
    pub near: bool,
    /// `Always` in odd seeds, as no simulated leader is ever crowded.
    pub merging: Merging,
    /// In half of the seeds, revocations must end before the last probes send commands.
    /// In the others, the probes must work beside them.
    pub sweeps_end_unprompted: bool,
    /// The storm ends with the grantors' deaths, just after a revocation was acknowledged.
    pub dies_after_receipt: bool,
    /// The grantors come first, founders before spares.
    pub machines: Vec<Machine>,
    /// All holders and the administrator. Its clock is true and it never crashes.
    pub holders: Process,
    pub pending: Option<Pending>,
    pub history: History,
    /// After the storm: when the administrator next looks at the members, and through which link.
    next_look: Option<(u64, Group)>,
    cast: Cast,
    /// Processes take turns of this many milliseconds, which is also the least delay between them.
    tick: u64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (dice, checker) = (Dice::new(seed), Arc::<Mutex<Checker>>::default());
        let near = dice.one_in(3);
        let (latency, tick) =
            if near { (0, 1) } else { (dice.pick(&[0, 0, 2, 8]), dice.pick(&[1, 2, 2])) };
        let net = Net::new(dice.clone(), latency, checker.clone());
        let key = || DeviceId(std::array::from_fn(|_| dice.any() as u8));
        let hosts = |kind, count| (0..count).map(|_| net.add_host(kind, key())).collect::<Vec<_>>();
        let size = dice.pick(&[3, 3, 5]);
        let identities = Vec::from_iter((0..size + SPARES).map(|_| Identity::from_seed(key().0)));
        let mut cast = Cast {
            grantors: identities
                .iter()
                .map(|it| net.add_host(Kind::Grantor, it.device()))
                .collect(),
            peers: hosts(Kind::Peer, 2 + dice.below(3)),
            caches: Vec::new(),
            holders: hosts(Kind::Holder, HOLDERS),
            liar: dice.one_in(3).then(|| net.add_host(Kind::Liar, key())),
            admin: net.add_host(Kind::Holder, key()),
            source: Arc::new(MemorySource::new()),
            publishes: seed % 5 == 2,
            slices: seed % 7 == 3,
            lagging: Arc::default(),
        };
        if matches!(seed % 11, 3 | 6 | 9) {
            cast.caches = cast.peers[1 + dice.below(cast.peers.len() - 1)..].to_vec();
        }
        let merging = match seed % 8 {
            1 | 3 | 5 | 7 => Merging::Always,
            4 => Merging::Pulse,
            _ => Merging::WhenCrowded,
        };
        let machines = build_machines(&cast, &identities, size, merging, &net, &dice);
        let holders = Process::new("holders", dice.any());
        let (pending, history, next_look) = Default::default();
        Self {
            now: 0,
            dice,
            net,
            checker,
            size,
            near,
            merging,
            sweeps_end_unprompted: seed % 4 < 2,
            dies_after_receipt: seed % 13 < 3,
            machines,
            holders,
            pending,
            history,
            next_look,
            cast,
            tick,
        }
    }

    pub fn play(&mut self) -> Checked {
        let holders = self.set_up()?;
        self.play_with(holders.clone(), traffic::run(holders, self.near))
    }

    /// The storm and the reckoning. `traffic` must end once the holders have calmed down.
    pub fn play_with(
        &mut self,
        holders: Arc<Holders>,
        traffic: impl Future<Output = ()> + Send + 'static,
    ) -> Checked {
        let traffic = self.holders.runtime.spawn(traffic);
        let mut storm = Storm::new(self, holders.clone());
        let end = self.now + STORM_MS;
        while self.now < end {
            storm.step(self);
            self.step()?;
        }
        storm.mend(self);
        if self.dies_after_receipt {
            self.kill_grantors_after_receipt()?;
        }
        self.machines.iter_mut().for_each(Machine::enlarge_cache);
        holders.calm_down();
        self.next_look = Some((self.now + LOOK_EVERY_MS, holders.admin.group().clone()));
        self.wait_until("the traffic to end", |_| traffic.is_finished())?;
        self.wait_until("the last change of members", |world| world.pending.is_none())?;
        self.reckon(&holders)
    }

    /// Runs the world until `task`, in the holders' process, has ended.
    pub fn perform<T: Send + 'static>(
        &mut self,
        what: &str,
        task: impl Future<Output = Checked<T>> + Send + 'static,
    ) -> Checked<T> {
        let task = self.holders.runtime.spawn(task);
        self.wait_until(what, |_| task.is_finished())?;
        task.now_or_never().expect("it has finished").map_err(|error| error.to_string())?
    }

    pub fn wait_until(&mut self, what: &str, mut done: impl FnMut(&Self) -> bool) -> Checked {
        let deadline = self.now + PATIENCE_MS;
        while !done(self) {
            ensure!(self.now < deadline, "no progress: waiting for {what}; {}", self.describe());
            self.step()?;
        }
        Ok(())
    }

    pub fn machine_at(&self, host: HostId) -> &Machine {
        self.machines
            .iter()
            .find(|machine| machine.host == host)
            .expect("it runs a grantor or peer")
    }

    /// The indices of the grantors' machines that have `enlistment`.
    pub fn grantors(&self, enlistment: Enlistment) -> impl Iterator<Item = usize> + Clone {
        let has_it = move |job: &GrantorJob| job.enlistment == enlistment;
        (0..self.machines.len()).filter(move |&it| self.machines[it].grantor().is_some_and(has_it))
    }

    pub fn set_up(&mut self) -> Checked<Arc<Holders>> {
        self.machines[..self.size].iter_mut().for_each(Machine::start);
        self.step()?;
        let (net, dice, checker) = (self.net.clone(), self.dice.clone(), self.checker.clone());
        let founding = Holders::found(self.cast.clone(), self.size, net, dice, checker);
        let holders = Arc::new(self.perform("the founding", founding)?);
        for peer in self.machines.iter_mut().filter(|machine| machine.grantor().is_none()) {
            *peer.home.roster.lock() = Some(holders.admin.group().roster());
            peer.start_at = peer.copy_of().is_none().then_some(0);
        }
        Ok(holders)
    }

    fn step(&mut self) -> Checked {
        self.now += self.tick;
        let _span = tracing::info_span!("at", ms = self.now).entered();
        for machine in &mut self.machines {
            if machine.has_exited() {
                machine.kill(true);
                machine.start_at =
                    machine.copy_of().is_none().then(|| self.now + self.dice.scale(200));
            }
            if !machine.is_up() && machine.start_at.is_some_and(|at| at <= self.now) {
                machine.start();
            }
        }
        self.operate();
        if let Some((at, group)) = self.next_look.take_if(|(at, _)| *at <= self.now) {
            self.add_lost_members(&group);
            self.next_look = Some((at + LOOK_EVERY_MS, group));
        }
        let awake = self.grantors(Enlistment::Member).filter(|&it| self.machines[it].is_awake());
        let awake = awake.count();
        self.checker.lock().set_outage(awake <= self.size / 2);
        self.net.step(self.now);
        let tick = Duration::from_millis(self.tick);
        self.machines.iter().for_each(|machine| machine.step(tick));
        self.holders.step(tick);
        process::no_panic()?;
        self.checker.lock().verdict()?;
        self.check_grantors()
    }

    fn check_grantors(&mut self) -> Checked {
        let (admin, mut checker) = (self.net.endpoint(self.cast.admin).device, self.checker.lock());
        for (index, machine) in self.machines.iter().enumerate() {
            let host = machine.host;
            let leaving = self.pending.as_ref().is_some_and(|pending| pending.removes(index));
            let stays = machine.grantor().is_some_and(|job| job.enlistment == Enlistment::Member);
            let check = |grantor: &Grantor| match grantor.ended().now_or_never() {
                Some(error) if stays && !leaving => Err(format!("host-{host} has ended: {error}")),
                _ => self.history.observe(host, grantor, admin, &checker.revocations),
            };
            machine.inspect(check).transpose()?;
        }
        checker.advances.epoch = self.history.epoch;
        Ok(())
    }

    fn describe(&self) -> String {
        let status = |machine: &Machine| {
            let status = machine.inspect(|grantor| grantor.status())?;
            let (host, trouble) = (machine.host, status.trouble.unwrap_or_default());
            Some(format!(
                "host-{host} {:?} term {} at {} {trouble}",
                status.role, status.term, status.applied
            ))
        };
        self.machines.iter().filter_map(status).collect::<Vec<_>>().join("; ")
    }
}

/// The grantors' machines, and for each peer its own and one for its copies.
fn build_machines(
    cast: &Cast,
    identities: &[Identity],
    size: usize,
    merging: Merging,
    net: &Net,
    dice: &Dice,
) -> Vec<Machine> {
    let mut machines = Vec::new();
    let snapshot_bytes = if cast.slices { 1 } else { dice.pick(&[1_000, 10_000, 1 << 20]) };
    for (index, &host) in cast.grantors.iter().enumerate() {
        let job = GrantorJob {
            drive: SimDrive::new(dice.any()),
            identity: Some(identities[index].clone()),
            founder: net.endpoint(cast.admin).device,
            snapshot_bytes,
            merging,
            enlistment: if index < size { Enlistment::Member } else { Enlistment::Spare },
            backups: Vec::new(),
            forgetful: false,
            left_behind: None,
            on_old_machine: false,
            grantor: Arc::default(),
        };
        machines.push(Machine::new(host, Job::Grantor(job), net, dice));
    }
    for &host in &cast.peers {
        let copy = net.add_host(Kind::Peer, net.endpoint(host).device);
        let same_machine = dice.one_in(3);
        let cache_bytes = (!cast.caches.is_empty()).then(|| dice.pick(&[TINY_CACHE, AMPLE_CACHE]));
        for (host, copy_of) in [(host, None), (copy, Some(machines.len()))] {
            let (source, lagging) = (cast.source.clone(), cast.lagging.clone());
            let job = PeerJob {
                source: Arc::new(Mirror { host, source, lagging }),
                cache_bytes,
                copy_of,
                same_machine,
            };
            machines.push(Machine::new(host, Job::Peer(job), net, dice));
        }
    }
    machines
}
