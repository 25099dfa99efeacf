//! Starts, stops and watches a part's grantors and serving peers.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use countdown_check::record::{FaultKind, Work};
use countdown_check::{Micros, Program, SECOND, Usage};
use countdown_client::Client;
use countdown_content::{PieceCache, Source, Unserved, Wait};
use countdown_host::OwnThread;
use countdown_model::command::RunLocation;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::ways::Ways;
use countdown_model::{Hash, Refusal};
use countdown_on_demand::OnDemand;
use countdown_peer::{Peer, PeerConfig};
use countdown_wire::{Group, Standby};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join_all};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::layout::{self, Duty, listening_for};
use super::part::Part;
use super::samples::{Sampler, samples_in};
use super::{gaps, slowing};
use crate::cast;
use crate::host::disk::SlowDisk;
use crate::host::process::{Launch, Process, usage_of};
use crate::net::addresses::vacated;

/// How often `countdown serve` writes its figures.
const STATS_EVERY: Duration = Duration::from_millis(250);

/// One grantor or serving peer, across its restarts.
#[derive(Default)]
pub struct Daemon {
    /// Taken by whoever changes the daemon's folders or its count of crashes.
    pub turn: tokio::sync::Mutex<Crashes>,
    state: Mutex<State>,
    /// For a peer inside the lab.
    source: OnceLock<Arc<Fickle>>,
    /// For a process whose writes the scenario slows.
    pub disk: OnceLock<SlowDisk>,
}

/// Crashes in force. The daemon starts again when the last one ends.
pub type Crashes = u32;

#[derive(Default)]
struct State {
    run: Option<Run>,
    ending: Option<String>,
    /// The run is over, so a fault that ends later starts nothing.
    retired: bool,
    pauses: u32,
    clones: u32,
    /// Earlier runs that clones have replaced.
    replaced: Vec<Process>,
    spent_by_earlier_runs: Usage,
    /// For each start of a process: its file of figures, and when that was.
    stats: Vec<(PathBuf, Micros)>,
}

enum Run {
    Process(Box<Process>),
    /// Dropping the sender crashes the peer.
    Inline(oneshot::Sender<()>, JoinHandle<()>),
}

/// A source that can be made to send wrong bytes.
struct Fickle {
    honest: Arc<dyn Source>,
    lying: AtomicBool,
}

impl Daemon {
    pub fn serve_from(&self, honest: Arc<dyn Source>) {
        self.source.get_or_init(|| Arc::new(Fickle { honest, lying: AtomicBool::new(false) }));
    }

    pub fn set_lying(&self, lying: bool) {
        self.source.get().inspect(|source| source.lying.store(lying, Relaxed));
    }

    /// Freezes a process until a matching [`Self::resume`].
    pub fn pause(&self) {
        let mut state = self.state.lock();
        state.pauses += 1;
        state.signal(Signal::STOP);
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        state.pauses -= 1;
        if state.pauses == 0 {
            state.signal(Signal::CONT);
        }
    }

    /// Freezes the running process and makes way for a clone, whose home is to have the name that
    /// is returned second. The first is the present one.
    pub fn make_way(&self, name: &str) -> (String, String) {
        let mut state = self.state.lock();
        state.signal(Signal::STOP);
        state.replaced.clear();
        if let Some(Run::Process(process)) = state.run.take() {
            state.spent_by_earlier_runs = state.spent_by_earlier_runs.plus(process.usage());
            state.replaced.push(*process);
        }
        let present = state.home_name(name);
        state.clones += 1;
        (present, state.home_name(name))
    }

    pub fn wake_replaced(&self) {
        self.state.lock().replaced.iter().for_each(|process| process.signal(Signal::CONT));
    }

    pub fn home_name(&self, name: &str) -> String {
        self.state.lock().home_name(name)
    }

    /// Returns once it is dead.
    pub async fn kill(&self) -> Result<()> {
        // Or a process that had already died would pass for one that the lab killed.
        self.ending();
        let run = self.state.lock().run.take();
        match run {
            Some(Run::Process(process)) => {
                let spent = self.usage().plus(process.usage());
                self.state.lock().spent_by_earlier_runs = spent;
                process.kill().await
            }
            Some(Run::Inline(alive, task)) => {
                drop(alive);
                Ok(task.await?)
            }
            None => Ok(()),
        }
    }

    pub fn usage(&self) -> Usage {
        let state = self.state.lock();
        match &state.run {
            Some(Run::Process(process)) => state.spent_by_earlier_runs.plus(process.usage()),
            _ => state.spent_by_earlier_runs,
        }
    }

    /// How it first ended by itself, if it ever did.
    fn ending(&self) -> Option<String> {
        let mut state = self.state.lock();
        if let (None, Some(Run::Process(process))) = (state.ending.clone(), &mut state.run) {
            state.ending = process.ending();
        }
        state.ending.clone()
    }

    pub fn note_ending(&self, why: &Refusal) {
        self.state.lock().ending.get_or_insert_with(|| why.to_string());
    }
}

impl State {
    fn signal(&self, signal: Signal) {
        if let Some(Run::Process(process)) = &self.run {
            process.signal(signal);
        }
    }

    fn home_name(&self, name: &str) -> String {
        if self.clones == 0 { name.into() } else { format!("{name}.clone{}", self.clones) }
    }
}

impl Part {
    /// Gives a slow disk to each process that the scenario may need one for.
    pub fn fit_disks(&self) {
        let least = layout::millis(self.plan.scenario.grantors.fsync_ms);
        let slowed = layout::faults(&self.plan)
            .filter(|(kind, _)| matches!(kind, FaultKind::SlowDisk { .. }))
            .map(|(_, node)| self.layout.number(node));
        let always = (0..self.layout.grantors).filter(|_| !least.is_zero());
        for node in always.chain(slowed).collect::<BTreeSet<_>>() {
            let is_process =
                |_: &_| !matches!(self.layout.places[node].duty, Duty::Inline | Duty::Relay);
            let Some(daemon) = self.daemons.get(&node).filter(is_process) else { continue };
            match SlowDisk::new() {
                Ok(disk) if node < self.layout.grantors => {
                    daemon.disk.get_or_init(|| disk).impose(least);
                }
                Ok(disk) => drop(daemon.disk.set(disk)),
                Err(error) => {
                    let gap = format!("fsync_ms and slow_disk were not imposed: seccomp: {error}");
                    return self.record.lock().gaps.push(gap);
                }
            }
        }
    }

    /// The start before the load, which has to succeed.
    pub async fn start_first(&'static self, node: usize) -> Result<()> {
        if !self.start(node, 0)?.await {
            tokio::time::sleep(STATS_EVERY).await;
            let why = self.daemons[&node].ending().unwrap_or_default();
            bail!("{} did not start: {why}", self.layout.places[node].name);
        }
        Ok(())
    }

    /// Starts a daemon at time `now`. The future tells whether it got as far as being ready.
    pub fn start(&'static self, node: usize, now: Micros) -> Result<BoxFuture<'static, bool>> {
        let mut state = self.daemons[&node].state.lock();
        if state.retired {
            return Ok(async { false }.boxed());
        } else if let duty @ (Duty::Inline | Duty::Relay) = self.layout.places[node].duty {
            let ((alive, killed), (ready, heard)) = (oneshot::channel(), oneshot::channel());
            let task = match duty {
                Duty::Relay => tokio::spawn(self.relay_inline(node, ready, killed)),
                _ => tokio::spawn(self.serve_inline(node, now, ready, killed)),
            };
            state.run = Some(Run::Inline(alive, task));
            return Ok(heard.map(|heard| heard.is_ok()).boxed());
        }
        let (launch, word) = self.launch(node, now, &mut state);
        let process = match self.daemons[&node].disk.get() {
            Some(disk) => disk.start(launch)?,
            None => launch.start()?,
        };
        let output = process.output();
        state.run = Some(Run::Process(Box::new(process)));
        if state.pauses > 0 {
            state.signal(Signal::STOP);
        }
        Ok(async move { output.prints(word).await }.boxed())
    }

    /// Slows each serving process as the plan says.
    pub fn slow_servers(&'static self) {
        for (&node, daemon) in &self.daemons {
            let is_server = |_: &_| self.layout.places[node].duty == Duty::Process;
            let Some(device) = self.layout.device_at(node).filter(is_server) else { continue };
            let (spells, end) = (&self.plan.devices[device as usize].slow, self.plan.duration);
            let stop = move |stops| if stops { daemon.pause() } else { daemon.resume() };
            self.spawn(async move { Ok(slowing::play(spells, self.clock(), end, stop).await?) });
        }
    }

    /// Records the processor time of this process and of its daemons, in each second of the load.
    pub async fn watch_processes(&self) -> Result<()> {
        let read = || {
            let daemons = self.daemons.iter().map(|(&node, daemon)| (Some(node), daemon.usage()));
            Vec::from_iter(daemons.chain([(None, usage_of(std::process::id()))]))
        };
        self.clock().sleep_until(0).await;
        let (mut before, end) = (read(), self.plan.duration);
        for (second, from) in (0..end).step_by(SECOND as usize).enumerate() {
            self.clock().sleep_until(end.min(from + SECOND)).await;
            let (now, mut record) = (read(), self.record.lock());
            for (&(node, total), (_, earlier)) in now.iter().zip(before) {
                let used = total.since(earlier);
                let program = match node.map(|node| self.layout.places[node].duty) {
                    None => Program::Lab,
                    Some(Duty::Grantor) => Program::Grantors,
                    Some(Duty::Process) => Program::Peers,
                    Some(_) => continue,
                };
                let seconds = record.strains.programs.entry(program).or_default();
                seconds.resize(second + 1, Usage::default());
                seconds[second] = seconds[second].plus(used);
                if let Some(device) = node.and_then(|node| self.layout.device_at(node)) {
                    let cpu = used.total().as_micros() as Micros;
                    record.work.push((device, from, Work { cpu, ..Work::default() }));
                }
            }
            before = now;
        }
        Ok(())
    }

    /// Adds the processes' figures to the record, and names those that ended by themselves.
    pub async fn settle_daemons(&self) -> Result<Vec<String>> {
        tokio::time::sleep(2 * STATS_EVERY).await;
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        let origin = since_epoch - self.now();
        let mut casualties = Vec::new();
        for (&node, daemon) in &self.daemons {
            let name = &self.layout.places[node].name;
            casualties.extend(daemon.ending().map(|how| format!("{name} ended by itself: {how}")));
            let Some(peer) = self.layout.device_at(node) else { continue };
            for (file, started) in daemon.state.lock().stats.clone() {
                let samples = samples_in(&file, Sampler::new(peer, started), origin);
                self.record.lock().absorb(samples.context("a peer's figures")?);
            }
        }
        Ok(casualties)
    }

    pub async fn stop_daemons(&self) {
        self.daemons.values().for_each(|daemon| daemon.state.lock().retired = true);
        // One that cannot be killed now still dies with this process.
        join_all(self.daemons.values().map(|daemon| daemon.kill())).await;
        self.daemons.values().for_each(|daemon| daemon.state.lock().replaced.clear());
    }

    fn launch(&self, node: usize, now: Micros, state: &mut State) -> (Launch, &'static str) {
        let place = &self.layout.places[node];
        let name = state.home_name(&place.name);
        let (mut launch, word, threads) = match self.layout.device_at(node) {
            None => {
                let mut launch = self.cast.grantor(&name, listening_for(place.address));
                launch.cores = self.seats.grantors.clone();
                let never = gaps::forbids_mergers(&self.plan, &self.layout);
                let always = self.plan.scenario.grantors.always_merge;
                launch.environment.extend(always.then(|| (gaps::MERGERS, "always".into())));
                launch.environment.extend(never.then(|| (gaps::MERGERS, "never".into())));
                (launch, "listening", self.plan.scenario.grantors.cores.unwrap_or(2))
            }
            Some(device) => {
                let address = if state.clones % 2 == 1 { place.spare } else { place.address };
                let mut launch = self.cast.server(&name, listening_for(address), address);
                launch.cores = self.seats.of_device(&self.plan, device);
                let (lab, start) = (std::process::id(), state.stats.len());
                let file = self.cast.folder(&format!("{name}.{lab}.{start}.stats"));
                launch.arguments.extend(["--stats".into(), file.clone().into()]);
                let cache =
                    self.plan.cache_bytes(device).map(|size| format!("--cache-size={size}"));
                launch.arguments.extend(cache.map(Into::into));
                state.stats.push((file, now));
                (launch, "serving", self.plan.device_group(device).cores)
            }
        };
        launch.environment.push(("TOKIO_WORKER_THREADS", threads.to_string().into()));
        if place.address.ip().is_loopback() {
            cast::dial_from(&mut launch, place.address.ip());
        }
        (launch, word)
    }

    async fn serve_inline(
        &self,
        node: usize,
        started: Micros,
        ready: oneshot::Sender<()>,
        mut killed: oneshot::Receiver<()>,
    ) {
        let (place, here) = (&self.layout.places[node], Hash(self.nodes[node].endpoint.device.0));
        let device = self.layout.device_at(node).expect("a peer is a device");
        let (group, relayed) = (
            Group::new(self.network(node, node), self.roster.clone()),
            self.plan.device_group(device).behind_router,
        );
        let ways = Ways { relayed, ..Ways::of(&place.address.to_string()) };
        let own = self.daemons[&node].source.get().expect("its files are laid in").clone();
        let mirror = self.plan.cache_bytes(device).map(|size| {
            let cache =
                PieceCache::open(self.cast.folder(&format!("fetched/{}", place.name)), Some(size))?;
            anyhow::Ok(Arc::new(OnDemand::new(own.clone(), cache, Client::new(group.clone()))))
        });
        let mirror = match mirror.transpose() {
            Ok(mirror) => mirror,
            Err(error) => return self.fail(error),
        };
        let config = PeerConfig {
            group: group.clone(),
            source: mirror.clone().map_or(own as Arc<dyn Source>, |mirror| mirror),
            listen: listening_for(place.address).to_string(),
            advertise: Some(ways.to_string()),
            // The lab ends each run before it starts the next, as the machine-wide lock would.
            location: RunLocation { machine: here, boot: here, lock: here },
        };
        let start = async {
            vacated(listening_for(place.address)).await;
            Peer::start_on(config, refill_thread(node)).await
        };
        let peer = match tokio::select! { biased; _ = &mut killed => return, it = start => it } {
            Ok(peer) => peer,
            Err(refusal) => return self.daemons[&node].note_ending(&refusal),
        };
        let _ = ready.send(());
        let standby = Standby::new(self.tls(node, node), peer.entrance());
        let mut standing_by = Box::pin(standby.run(&group));
        let mut fetching = Box::pin(OptionFuture::from(mirror.as_ref().map(|it| it.run())));
        let (mut sampler, mut alive) = (Sampler::new(device, started), true);
        while alive {
            alive = tokio::select! {
                biased;
                _ = &mut killed => false,
                refusal = peer.ended() => {
                    self.daemons[&node].note_ending(&refusal);
                    false
                }
                () = tokio::time::sleep(2 * STATS_EVERY) => true,
                () = &mut standing_by, if relayed => false,
                _ = &mut fetching, if mirror.is_some() => false,
            };
            if let Some(sample) = sampler.step(self.now(), peer.stats()) {
                self.record.lock().refills.push(sample);
            }
        }
    }
}

/// Each peer inside the lab has a thread for its refills, as `serve` has, unless there are too many.
fn refill_thread(node: usize) -> Handle {
    static THREADS: [OnceLock<OwnThread>; 32] = [const { OnceLock::new() }; 32];
    let start = || OwnThread::start("refills").expect("a thread can be started");
    THREADS[node % THREADS.len()].get_or_init(start).handle()
}

impl Source for Fickle {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let start = out.len();
        self.honest.answer(terms, operation, wait, out)?;
        if self.lying.load(Relaxed) && out.len() > start {
            // Sometimes in the proof, mostly in the bytes.
            let at = rand::random_range(start..out.len());
            out[at] ^= 1 << rand::random_range(0..8);
        }
        Ok(())
    }
}
