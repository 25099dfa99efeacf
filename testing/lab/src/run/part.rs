//! One lab process from set-up to its record.
//!
//! Its parent reads `ready`, answers with the start time, reads `done`, and then either
//! describes a control run, which goes the same way, or closes its input.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use countdown_check::plan::{CapIndex, DeviceIndex};
use countdown_check::record::Cpu;
use countdown_check::{Micros, Plan, Record, SECOND};
use countdown_content::Manifest;
use countdown_model::ShareId;
use countdown_model::group::{Endpoint, Roster};
use countdown_wire::{Group, Network, Tls};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{SetOnce, mpsc};
use tokio_util::task::TaskTracker;

use super::caps::Ids;
use super::control;
use super::daemon::Daemon;
use super::layout::{Duty, Layout, PartId};
use super::reader::Reader;
use super::revoke::Kin;
use super::seats::Seats;
use crate::cast::{ADMIN, Cast};
use crate::host::clock::Clock;
use crate::host::process;
use crate::net::shaped::{Map, Shaped};

/// The longest that a client takes to end a read by itself.
pub const LAST_ANSWER: Micros = 10 * SECOND;
/// Then the time for the last probes and reads.
const LAST_WORDS: Duration = Duration::from_secs(5);

/// What a part leaves behind.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    pub record: Record,
    /// Processes that ended although nothing struck them.
    pub casualties: Vec<String>,
}

/// All that the tasks of a part share. It lives as long as the process.
pub struct Part {
    pub plan: Plan,
    pub layout: Layout,
    pub seats: Seats,
    pub id: PartId,
    pub cast: Cast,
    pub shelf: Option<PathBuf>,
    /// The longest that a step of the set-up may take.
    pub patience: Option<Duration>,
    pub roster: Roster,
    pub admin: Group,
    pub manifests: OnceLock<Vec<Manifest>>,
    pub share: OnceLock<ShareId>,
    pub map: Arc<Map>,
    pub ids: Ids,
    /// For each capability: this part has heard that its own revocation is durable.
    pub revoked: Vec<AtomicBool>,
    /// For each `revoke` event: when this part heard the last of its acknowledgments.
    pub acknowledged: Vec<SetOnce<Micros>>,
    /// For each capability: the part that acts for it during the load.
    pub stewards: Vec<PartId>,
    pub kin: Kin,
    pub nodes: Vec<NodeState>,
    /// This part's grantors and serving peers.
    pub daemons: BTreeMap<usize, Daemon>,
    pub record: Mutex<Record>,
    pub readers: Mutex<Vec<Arc<Reader>>>,
    /// The grantor that has told a gauge that it leads, since progress was last reported.
    pub leader: Mutex<Option<usize>>,
    /// Reads, revocations and probes that the end of the run waits for.
    pub open: TaskTracker,
    clock: OnceLock<Clock>,
    links: Mutex<BTreeMap<usize, Group>>,
    extra_caps: AtomicU32,
    failures: mpsc::Sender<anyhow::Error>,
}

/// What every part knows of every node, since all play the same events.
pub struct NodeState {
    pub endpoint: Endpoint,
    /// Faults in force.
    pub faults: AtomicU32,
    /// Rises whenever the node loses its memory.
    pub crashes: AtomicU64,
    /// A clone has taken over, at the spare address.
    pub moved: AtomicBool,
}

/// Plays one part. To `rejoin` is only to start its grantors and peers again from their disks.
pub async fn play(
    plan: Plan,
    (layout, seats): (Layout, Seats),
    id: PartId,
    cast: Cast,
    shelf: Option<PathBuf>,
    (rejoin, patience): (bool, Option<Duration>),
) -> Result<()> {
    let (failures, mut failed) = mpsc::channel(1);
    let part = Part::new(plan, (layout, seats), id, cast, (shelf, patience), failures)?;
    let part: &'static Part = Box::leak(Box::new(part));
    let outcome = tokio::select! {
        biased;
        Some(failure) = failed.recv() => Err(failure),
        outcome = part.converse(rejoin) => outcome,
    };
    part.stop_daemons().await;
    outcome
}

/// Where a part stores its [`Findings`], and then its control run's waits.
pub fn result_file(kind: &str, number: usize) -> String {
    format!("{kind}-{number}.postcard")
}

impl Part {
    pub fn clock(&self) -> Clock {
        *self.clock.get().expect("the load has a start time")
    }

    /// Zero until the load begins.
    pub fn now(&self) -> Micros {
        self.clock.get().map_or(0, Clock::now)
    }

    pub fn is_first(&self) -> bool {
        self.id == PartId::default()
    }

    pub fn owns(&self, node: usize) -> bool {
        self.layout.places[node].part == self.id
    }

    /// The agents that this part plays.
    pub fn agents(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.layout.agents).filter(|(_, part)| **part == self.id).map(|(agent, _)| agent)
    }

    /// The network from where `node` is, with the key of `keyholder`.
    pub fn network(&self, node: usize, keyholder: usize) -> Arc<dyn Network> {
        let tls = Tls::new(&self.cast.identity(&self.layout.places[keyholder].name));
        let lines = (!self.map.alters.is_empty()).then(|| self.tls(node, keyholder));
        Arc::new(Shaped { tls, lines, node, map: self.map.clone() })
    }

    /// The same for lines to a relay, whose front knows the node by its address.
    pub fn tls(&self, node: usize, keyholder: usize) -> Tls {
        let tls = Tls::new(&self.cast.identity(&self.layout.places[keyholder].name));
        tls.dialing_from(self.layout.places[node].address.ip())
    }

    /// A node's link to the grantors, for its commands during the load.
    pub fn link(&self, node: usize) -> Group {
        let new = || self.link_over(self.network(node, node));
        self.links.lock().entry(node).or_insert_with(new).clone()
    }

    /// A new link that knows who led during the set-up, as a device's home would.
    pub fn link_over(&self, network: Arc<dyn Network>) -> Group {
        Group::new(network, self.roster.clone()).led_by(self.admin.leader())
    }

    /// Where a serving peer is now.
    pub fn peer(&self, device: DeviceIndex) -> Endpoint {
        let node = self.layout.device(device);
        let mut endpoint = self.nodes[node].endpoint.clone();
        if self.nodes[node].moved.load(Relaxed) {
            endpoint.address = self.layout.places[node].spare.to_string();
        }
        endpoint
    }

    /// Whether this part has heard that `cap` or an ancestor is revoked.
    pub fn is_told(&self, cap: CapIndex) -> bool {
        self.plan.lineage(cap).any(|cap| self.revoked[cap as usize].load(Relaxed))
    }

    /// A number for a capability that is not in the plan, unique on this host.
    pub fn extra_cap(&self) -> CapIndex {
        let parts = self.layout.parts[self.id.host].len() as u32;
        let earlier = self.extra_caps.fetch_add(1, Relaxed);
        self.plan.caps.len() as u32 + earlier * parts + self.id.number as u32
    }

    /// Starts a task whose failure is the lab's, and ends the run.
    pub fn spawn(&'static self, task: impl Future<Output = Result<()>> + Send + 'static) {
        tokio::spawn(async move { task.await.unwrap_or_else(|error| self.fail(error)) });
    }

    /// Ends the run. Only the first failure is reported.
    pub fn fail(&self, error: anyhow::Error) {
        let _ = self.failures.try_send(error);
    }

    /// Like [`Self::spawn`], for a task that the end of the run waits for.
    pub fn spawn_open(&'static self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.spawn(self.open.track_future(task));
    }

    fn new(
        plan: Plan,
        (layout, seats): (Layout, Seats),
        id: PartId,
        cast: Cast,
        (shelf, patience): (Option<PathBuf>, Option<Duration>),
        failures: mpsc::Sender<anyhow::Error>,
    ) -> Result<Self> {
        let state = |place: &super::layout::Place| NodeState {
            endpoint: cast.endpoint(&place.name, place.address),
            faults: AtomicU32::new(0),
            crashes: AtomicU64::new(0),
            moved: AtomicBool::new(false),
        };
        let nodes: Vec<NodeState> = layout.places.iter().map(state).collect();
        let fabric = layout.fabric(&plan);
        let mut behind_relay = BTreeMap::new();
        let mut members = Vec::new();
        for (grantor, place) in layout.places[..layout.grantors].iter().enumerate() {
            let relayed = layout.processes().any(|dialer| fabric.affects(dialer, grantor));
            behind_relay.extend(relayed.then_some((grantor, place.address)));
            members.push(
                cast.endpoint(&place.name, if relayed { place.spare } else { place.address }),
            );
        }
        let relays = (0..).zip(&layout.places).filter(|(_, place)| place.duty == Duty::Relay);
        behind_relay.extend(relays.clone().map(|(node, place)| (node, place.address)));
        let alters = relays.map(|(node, _)| (node, AtomicBool::new(false))).collect();
        let numbers = nodes.iter().enumerate().map(|(node, state)| (state.endpoint.device, node));
        let roster = cast.roster(members);
        let serving = layout.nodes_of(id).filter(|node| layout.places[*node].duty != Duty::Holder);
        Ok(Self {
            stewards: super::revoke::stewards(&plan, &layout),
            kin: Kin::of(&plan),
            admin: cast.link(ADMIN, &roster),
            manifests: OnceLock::new(),
            map: Arc::new(Map { fabric, nodes: numbers.collect(), behind_relay, alters }),
            ids: plan.caps.iter().map(|_| SetOnce::new()).collect(),
            revoked: plan.caps.iter().map(|_| AtomicBool::new(false)).collect(),
            acknowledged: plan.events.iter().map(|_| SetOnce::new()).collect(),
            daemons: serving.map(|node| (node, Daemon::default())).collect(),
            record: Mutex::default(),
            readers: Mutex::default(),
            leader: Mutex::default(),
            open: TaskTracker::new(),
            share: OnceLock::new(),
            clock: OnceLock::new(),
            links: Mutex::default(),
            extra_caps: AtomicU32::new(0),
            plan,
            layout,
            seats,
            id,
            cast,
            shelf,
            patience,
            roster,
            nodes,
            failures,
        })
    }

    async fn converse(&'static self, rejoin: bool) -> Result<()> {
        let mut parent = BufReader::new(tokio::io::stdin()).lines();
        let clock = |line: Option<String>| -> Result<Clock> {
            Ok(Clock::starting_at(line.context("the run was called off")?.parse()?))
        };
        self.fit_disks();
        if self.seats.are_too_few {
            let gap = "own_cores was not imposed: it would leave no core for the lab";
            self.record.lock().gaps.push(gap.into());
        }
        if rejoin {
            self.rejoin().await?
        } else {
            self.set_up().await?
        }
        println!("ready");
        let start = clock(parent.next_line().await?)?;
        self.clock.get_or_init(|| start);
        if !rejoin {
            self.play_events();
            self.play_latecomers();
            self.slow_servers();
            self.spawn_open(self.watch_processes());
            self.start_gauges()?;
            self.start_agents()?;
            if self.is_first() && self.plan.versions() > 1 {
                self.spawn_open(self.publish_versions());
            }
            self.spawn(self.report_progress());
        }
        let findings = self.load().await?;
        self.store("findings", &findings)?;
        std::mem::drop(findings);
        println!("done");
        let mut servers = None;
        while let Some(line) = parent.next_line().await? {
            let servers = match &mut servers {
                Some(servers) => servers,
                none => none.insert(control::listen(self).await?),
            };
            println!("ready");
            let (run, clock) = (serde_json::from_str(&line)?, clock(parent.next_line().await?)?);
            self.store("control", &control::play(self, servers, &run, clock).await?)?;
            println!("done");
        }
        Ok(())
    }

    fn store(&self, kind: &str, result: &impl Serialize) -> Result<()> {
        let file = self.cast.folder(&result_file(kind, self.id.number));
        Ok(std::fs::write(file, postcard::to_stdvec(result)?)?)
    }

    async fn load(&'static self) -> Result<Findings> {
        let clock = self.clock();
        clock.sleep_until(self.plan.warmup).await;
        let before = self.cpu();
        clock.sleep_until(self.plan.duration).await;
        let after = self.cpu();
        self.open.close();
        let limit = clock.instant(self.plan.duration + self.plan.give_up.max(LAST_ANSWER));
        let _ = tokio::time::timeout_at(limit.into(), self.open.wait()).await;
        let readers = self.readers.lock().clone();
        let reads = join_all(readers.iter().map(|reader| reader.read_starved_again()));
        let _ = tokio::time::timeout(LAST_WORDS, join(self.probe_at_end(), reads)).await;

        let casualties = self.settle_daemons().await?;
        let mut record = std::mem::take(&mut *self.record.lock());
        for reader in self.readers.lock().iter() {
            reader.hand_over(&mut record);
        }
        record.cpu = Cpu {
            peers: after.peers - before.peers,
            grantors: after.grantors - before.grantors,
            clients: after.clients - before.clients,
        };
        Ok(Findings { record, casualties })
    }

    fn cpu(&self) -> Cpu {
        let clients = process::cpu_time_of(std::process::id()).as_secs_f64();
        let mut cpu = Cpu { clients, ..Cpu::default() };
        for (&node, daemon) in &self.daemons {
            let role = if node < self.layout.grantors { &mut cpu.grantors } else { &mut cpu.peers };
            *role += daemon.usage().total().as_secs_f64();
        }
        cpu
    }
}
