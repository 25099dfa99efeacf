//! The machines of grantors and serving peers: what starts on them, and what outlives a crash.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_client::Client;
use countdown_content::{PieceCache, Source};
use countdown_grantor::{Grantor, GrantorConfig, Merging};
use countdown_model::command::RunLocation;
use countdown_model::group::Roster;
use countdown_model::{DeviceId, GroupId, Hash, Position, Refusal};
use countdown_on_demand::OnDemand;
use countdown_peer::{Farewell, Peer, PeerConfig};
use countdown_storage::{Image, SimDrive};
use countdown_wire::{Group, GroupStore, Identity, Network};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use crate::caches::{AMPLE_CACHE, TINY_CACHE};
use crate::dice::Dice;
use crate::net::{HostId, Net, Trouble};
use crate::process::Process;

pub struct Machine {
    pub host: HostId,
    pub job: Job,
    pub home: Arc<Home>,
    /// When to start its process, if it has none.
    pub start_at: Option<u64>,
    pub paused: bool,
    /// How many processes it has started.
    pub starts: u64,
    pub on_start: OnStart,
    running: Option<Running>,
    boots: u64,
    net: Net,
    dice: Dice,
}

pub enum Job {
    Grantor(GrantorJob),
    Peer(PeerJob),
}

pub struct GrantorJob {
    pub drive: SimDrive,
    pub identity: Option<Identity>,
    pub founder: DeviceId,
    pub snapshot_bytes: u64,
    pub merging: Merging,
    pub enlistment: Enlistment,
    pub backups: Vec<Backup>,
    /// Its disk has lost something acknowledged, and it has not yet recovered.
    pub forgetful: bool,
    /// The drive of the machine that its home last moved from.
    pub left_behind: Option<SimDrive>,
    /// It runs on such a machine, where being at work does not show that it has recovered.
    pub on_old_machine: bool,
    pub grantor: Arc<Mutex<Option<Grantor>>>,
}

/// A grantor's place in the group, as the administrator knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Enlistment {
    Spare,
    /// From the first attempt to add it until its removal is acknowledged.
    Member,
    Removed,
}

/// An earlier copy of a grantor's home.
#[derive(Clone)]
pub struct Backup {
    pub data: Image,
    pub roster: Option<Roster>,
}

pub struct PeerJob {
    pub source: Arc<dyn Source>,
    /// Set if it fetches what it lacks. Each of its processes starts with an empty cache.
    pub cache_bytes: Option<u64>,
    /// The machine whose peer this one runs copies of. Such a machine starts nothing by itself.
    pub copy_of: Option<usize>,
    /// A copy's machine has the original's id and boot, but not its lock, as a container would.
    pub same_machine: bool,
}

/// Is given each peer that a machine starts.
pub type OnStart = Arc<dyn Fn(&Peer) + Send + Sync>;

/// What a device keeps in its home folder.
#[derive(Default)]
pub struct Home {
    pub roster: Mutex<Option<Roster>>,
    pub seen: Mutex<Position>,
    farewell: Mutex<Option<Farewell>>,
}

struct Running {
    process: Process,
    main: JoinHandle<()>,
    stop: Arc<Notify>,
    ready: Arc<AtomicBool>,
}

impl Machine {
    pub fn new(host: HostId, job: Job, net: &Net, dice: &Dice) -> Self {
        let (net, dice, home) = (net.clone(), dice.clone(), Arc::default());
        Self {
            host,
            job,
            home,
            start_at: None,
            paused: false,
            starts: 0,
            on_start: Arc::new(|_| ()),
            running: None,
            boots: 0,
            net,
            dice,
        }
    }

    pub fn grantor(&self) -> Option<&GrantorJob> {
        if let Job::Grantor(job) = &self.job { Some(job) } else { None }
    }

    pub fn grantor_mut(&mut self) -> &mut GrantorJob {
        let Job::Grantor(job) = &mut self.job else { panic!("host-{} is a peer", self.host) };
        job
    }

    pub fn backup(&self) -> Backup {
        let data = self.grantor().map(|job| job.drive.image()).unwrap_or_default();
        Backup { data, roster: self.home.roster.lock().clone() }
    }

    pub fn copy_of(&self) -> Option<usize> {
        if let Job::Peer(job) = &self.job { job.copy_of } else { None }
    }

    pub fn is_up(&self) -> bool {
        self.running.is_some()
    }

    /// Whether it runs, or will start by itself.
    pub fn is_in_use(&self) -> bool {
        self.is_up() || self.start_at.is_some()
    }

    pub fn is_awake(&self) -> bool {
        self.is_up() && !self.paused
    }

    /// Whether its peer has registered and has not been told to stop.
    pub fn is_serving(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.ready.load(Relaxed))
    }

    pub fn has_exited(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.main.is_finished())
    }

    /// Looks at its grantor, if one runs.
    pub fn inspect<T>(&self, look: impl FnOnce(&Grantor) -> T) -> Option<T> {
        let _context = self.running.as_ref()?.process.runtime.enter();
        self.grantor()?.grantor.lock().as_ref().map(look)
    }

    pub fn step(&self, time: Duration) {
        self.running.iter().filter(|_| !self.paused).for_each(|running| running.process.step(time));
    }

    pub fn jump(&self, time: Duration) {
        self.running.iter().for_each(|running| running.process.jump(time));
    }

    pub fn start(&mut self) {
        self.net.end(Trouble::Dark(self.host));
        let process = Process::new(&format!("host-{}", self.host), self.dice.any());
        let (stop, ready) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
        let network = self.net.port(self.host);
        let main = match &self.job {
            Job::Grantor(job) => {
                let config = job.config(network, self.home.clone());
                process.runtime.spawn(run_grantor(config, job.grantor.clone(), stop.clone()))
            }
            Job::Peer(job) => {
                let config = job.config(network, self.home.clone(), self.location(job));
                process.runtime.spawn(run_peer(
                    config,
                    self.home.clone(),
                    job.cache_bytes,
                    self.on_start.clone(),
                    ready.clone(),
                    stop.clone(),
                ))
            }
        };
        (self.start_at, self.starts) = (None, self.starts + 1);
        self.running = Some(Running { process, main, stop, ready });
    }

    /// Asks the process to end cleanly.
    pub fn stop(&self) {
        if let Some(running) = &self.running {
            running.ready.store(false, Relaxed);
            running.stop.notify_one();
        }
    }

    /// A cache that is too small for the reads in flight is a fault: the mirror refuses some of them.
    pub fn enlarge_cache(&mut self) {
        if let Job::Peer(PeerJob { cache_bytes: Some(bytes @ TINY_CACHE), .. }) = &mut self.job {
            *bytes = AMPLE_CACHE;
            self.stop();
        }
    }

    /// Ends the process, if there is one, and without `power` the whole machine too.
    pub fn kill(&mut self, power: bool) {
        self.net.unplug(self.host, power);
        if !power {
            self.net.end(Trouble::Dark(self.host));
            self.net.begin(Trouble::Dark(self.host));
            self.boots += 1;
        }
        if let Job::Grantor(job) = &self.job {
            if power {
                job.drive.crash()
            } else {
                job.drive.power_loss()
            }
            drop(job.grantor.lock().take());
        }
        (self.running, self.paused) = (None, false);
    }

    /// Cuts the power, and does not start again by itself.
    pub fn switch_off(&mut self) {
        self.kill(false);
        self.start_at = None;
    }

    /// A container reports the boot of the machine that it is on, so neither of the two reboots.
    fn location(&self, job: &PeerJob) -> RunLocation {
        let hash = |number: u64| Hash(std::array::from_fn(|at| number.to_le_bytes()[at % 8]));
        let own = hash(self.host as u64);
        if job.same_machine {
            RunLocation {
                machine: Hash(self.net.endpoint(self.host).device.0),
                boot: hash(0),
                lock: own,
            }
        } else {
            // Kernels draw their boot ids at random, so no two machines share one.
            let boot = hash((self.host as u64 + 1) << 32 | self.boots);
            RunLocation { machine: own, boot, lock: hash(self.boots) }
        }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // Jobs left in the drive refer to it, and would keep it forever.
        self.kill(true);
    }
}

impl GrantorJob {
    fn config(&self, network: Arc<dyn Network>, home: Arc<Home>) -> GrantorConfig {
        let (drive, roster) = (self.drive.clone(), home.roster.lock().clone());
        GrantorConfig {
            roster,
            save_roster: Box::new(move |roster| Kept(home.clone()).keep_roster(roster)),
            identity: self.identity.clone(),
            founder: Some(self.founder),
            snapshot_bytes: self.snapshot_bytes,
            merging: self.merging,
            digest_every: Duration::from_secs(1),
            clock: || 0,
            ..GrantorConfig::new(network, "", Box::new(move || Ok(drive.mount())))
        }
    }
}

impl PeerJob {
    fn config(
        &self,
        network: Arc<dyn Network>,
        home: Arc<Home>,
        location: RunLocation,
    ) -> PeerConfig {
        let roster = home.roster.lock().clone().expect("a peer starts after it has joined");
        let seen = *home.seen.lock();
        let group = Group::remembering(network, roster, seen, Box::new(Kept(home)));
        let source = self.source.clone();
        PeerConfig { group, source, listen: String::new(), advertise: None, location }
    }
}

struct Kept(Arc<Home>);

impl GroupStore for Kept {
    fn keep_roster(&self, roster: &Roster) -> io::Result<()> {
        *self.0.roster.lock() = Some(roster.clone());
        Ok(())
    }

    fn keep_seen(&self, _: GroupId, position: Position) -> io::Result<()> {
        *self.0.seen.lock() = position;
        Ok(())
    }
}

async fn run_grantor(config: GrantorConfig, slot: Arc<Mutex<Option<Grantor>>>, stop: Arc<Notify>) {
    let grantor = Grantor::start(config).await.expect("a grantor starts whatever its disk holds");
    *slot.lock() = Some(grantor);
    stop.notified().await;
    let grantor = slot.lock().take().expect("only a crash takes it");
    grantor.stop().await;
}

async fn run_peer(
    mut config: PeerConfig,
    home: Arc<Home>,
    cache_bytes: Option<u64>,
    on_start: OnStart,
    ready: Arc<AtomicBool>,
    stop: Arc<Notify>,
) {
    let on_demand = cache_bytes.map(|bytes| {
        let client = Client::new(config.group.clone());
        OnDemand::new(config.source.clone(), PieceCache::in_memory(bytes), client)
    });
    if let Some(on_demand) = &on_demand {
        config.source = Arc::new(on_demand.clone());
    }
    let start = async {
        // It is never deleted, so that it also comes again as from a restored home.
        let farewell = home.farewell.lock().clone();
        if let Some(farewell) = farewell {
            farewell.deliver(&config.group).await;
        }
        Peer::start(config).await
    };
    let peer = tokio::select! {
        biased;
        () = stop.notified() => return,
        started = start => match started {
            Err(Refusal::Superseded) => return,
            started => started.expect("only another run keeps a peer from starting"),
        },
    };
    on_start(&peer);
    ready.store(true, Relaxed);
    let fetching = async {
        let Some(on_demand) = &on_demand else { return std::future::pending().await };
        let nudges = async {
            loop {
                peer.nudged().await;
                on_demand.nudge();
            }
        };
        tokio::join!(biased; on_demand.run(), nudges);
    };
    tokio::select! {
        biased;
        () = async {
            stop.notified().await;
            ready.store(false, Relaxed);
            peer.send_readers_away().await;
        } => {}
        _ = peer.ended() => {}
        () = fetching => {}
    }
    ready.store(false, Relaxed);
    let farewell = peer.stop().await;
    *home.farewell.lock() = farewell;
}
