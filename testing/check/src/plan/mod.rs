//! Everything that is drawn from the seed before a run. Every machine draws the same plan, and
//! iterates over only its own agents' reads.

mod arrivals;
mod contents;
mod events;
mod layout;
mod plain;
mod reads;
mod tree;

use std::ops::Range;
use std::sync::Arc;

use countdown_model::{Name, Refusal, Scope, SharePath};
use serde::{Deserialize, Serialize};

pub(crate) use contents::STRETCH_BYTES;
pub use plain::PlainRoutes;
pub use reads::{PlannedRead, Reads};

use crate::record::{Fault, FaultKind};
use crate::scenario::{AgentGroup, DeviceGroup, Trick};
use crate::{Error, Micros, SECOND, Scenario, micros};

/// A position in [`Plan::devices`].
pub type DeviceIndex = u32;
/// A position in [`Plan::shots`].
pub type ShotIndex = u32;
/// A position in [`Plan::files`].
pub type FileIndex = u32;
/// A position in [`Plan::caps`].
pub type CapIndex = u32;

/// A scenario with every draw made. All files form one share, laid out as `set/shot/file`. Its
/// owner is one more device, which serves nothing, suffers no fault and lives on machine 0 at the
/// first grantor's site.
#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub duration: Micros,
    pub warmup: Micros,
    pub give_up: Micros,
    /// Just one at the small size.
    pub machines: Vec<Machine>,
    pub grantors: Vec<Grantor>,
    pub devices: Vec<Device>,
    /// Set by set, the most popular first.
    pub shots: Vec<Shot>,
    pub files: Vec<File>,
    /// Each parent comes before its children.
    pub caps: Vec<Cap>,
    pub agents: Vec<Agent>,
    /// By time. Surges are already part of the agents' reads.
    pub events: Vec<Event>,
    /// What the plan could not honour exactly.
    pub gaps: Vec<String>,
    /// What the scenario asks for and cannot have. A run leaves it out, and reports it as a gap.
    pub unplayable: Vec<String>,
}

/// A grantor or a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    Grantor(u32),
    Device(DeviceIndex),
}

/// One machine of a run.
#[derive(Clone, Debug)]
pub struct Machine {
    pub cores: u32,
    /// Bytes of files on its devices.
    pub bytes: u64,
}

/// One member of the grantor group.
#[derive(Clone, Debug)]
pub struct Grantor {
    /// A position in the scenario's sites.
    pub site: usize,
    pub machine: u32,
}

/// One device.
#[derive(Clone, Debug)]
pub struct Device {
    pub name: Name,
    /// A position in the scenario's devices.
    pub group: usize,
    /// A position in the scenario's sites.
    pub site: usize,
    pub machine: u32,
    /// What it holds, sorted. If anything, it is a serving peer.
    pub shots: Vec<ShotIndex>,
    /// In order. Every device is online when the load begins.
    pub offline: Vec<Spell>,
    /// When it runs at a share of its speed. That is no fault, so it excuses nothing.
    pub slow: Vec<Surge>,
}

/// A time offline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    pub from: Micros,
    pub to: Micros,
    pub crash: bool,
}

/// A folder of files: the unit of scope and placement.
#[derive(Clone, Debug)]
pub struct Shot {
    pub path: SharePath,
    /// A position in the scenario's files.
    pub set: usize,
    /// Its place in the set, by popularity, from 0.
    pub rank: u32,
    pub files: Range<FileIndex>,
    pub holders: Vec<DeviceIndex>,
    /// The holder whose copy is never damaged.
    pub keeper: DeviceIndex,
}

/// One file. [`Plan::fill`] gives its bytes.
#[derive(Clone, Debug)]
pub struct File {
    pub path: SharePath,
    pub shot: ShotIndex,
    pub size: u64,
}

/// One capability.
#[derive(Clone, Debug)]
pub struct Cap {
    /// A position in the scenario's caps.
    pub class: usize,
    /// `None` for a root, which the share's owner grants.
    pub parent: Option<CapIndex>,
    pub holder: DeviceIndex,
    /// Its scope, sorted.
    pub shots: Arc<[ShotIndex]>,
    /// Also true below a pooled capability.
    pub pooled: bool,
    /// Its own operations.
    pub own: u64,
    /// The granted count.
    pub count: u64,
    /// What is left of the count for its own reads and for pooled children.
    pub supply: u64,
    /// The operations scheduled on it and on its pooled descendants.
    pub demand: u64,
    /// The limit on leaves.
    pub leaves: u32,
    /// `None` unless it replaces another during the load.
    pub job: Option<Job>,
    /// The earliest time at which it or an ancestor is due to be revoked.
    pub doomed: Option<Micros>,
}

/// At `at` the parent's holder delegates the capability, and then revokes `replaces`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Job {
    pub at: Micros,
    pub replaces: CapIndex,
}

/// One reader. It runs on `device`, with the key of its capability's holder.
#[derive(Clone, Debug)]
pub struct Agent {
    /// A position in the scenario's agents.
    pub group: usize,
    pub device: DeviceIndex,
    /// Its capabilities in turn: just one, unless it has jobs. All have the same holder.
    pub caps: Vec<CapIndex>,
    /// Reads a second.
    pub rate: f64,
    pub start: Micros,
    /// How many reads are scheduled.
    pub reads: u64,
    pub surges: Vec<Surge>,
    /// For `lurk`. The runner drops its reads from then until it is told of the acknowledgment.
    pub lurk: Option<Lurk>,
}

/// A time during which an agent's rate, or a server's speed, is multiplied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Surge {
    pub from: Micros,
    pub to: Micros,
    pub factor: f64,
}

/// When a lurking agent goes silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lurk {
    pub silent_from: Micros,
    /// Whether it first sends [`Plan::priming_reads`].
    pub primes: bool,
}

/// One occurrence of an event.
#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// When it is due, if every revocation is acknowledged at once.
    pub at: Micros,
    /// The position in [`Plan::events`] of a revocation, and how long after the last of its
    /// acknowledgments this is due.
    pub after: Option<(usize, Micros)>,
    pub action: Action,
}

/// What the runner does for an event.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Revoke(Vec<CapIndex>),
    Overdraw(Vec<CapIndex>),
    /// Undone after `lasts`, if that is given. A crash always has it.
    Fault {
        kind: FaultKind,
        targets: Targets,
        lasts: Option<Micros>,
    },
}

/// Whom a fault strikes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Targets {
    Known(Vec<Node>),
    /// The `count` grantors that sent the most bytes in the last second; unless `overlap`, only
    /// among those under no other fault.
    BusiestGrantors {
        count: usize,
        overlap: bool,
    },
    /// One or all of the peers that the leader names as its mergers.
    Mergers {
        all: bool,
    },
}

impl Plan {
    /// Makes every draw. To use another seed, set it in the scenario first.
    pub fn draw(scenario: Scenario) -> Result<Self, Error> {
        let mut plan = Self {
            duration: micros(scenario.duration_s),
            warmup: micros(scenario.warmup_s),
            give_up: micros(scenario.give_up_ms / 1e3),
            scenario,
            machines: Vec::new(),
            grantors: Vec::new(),
            devices: Vec::new(),
            shots: Vec::new(),
            files: Vec::new(),
            caps: Vec::new(),
            agents: Vec::new(),
            events: Vec::new(),
            gaps: Vec::new(),
            unplayable: Vec::new(),
        };
        plan.draw_devices()?;
        plan.draw_files()?;
        plan.draw_tree()?;
        plan.draw_agents();
        plan.choose_holders();
        let occurrences = plan.occurrences();
        plan.draw_surges(&occurrences);
        let mut jobs = plan.draw_jobs();
        plan.draw_events(&occurrences, &jobs);
        plan.add_jobs(&mut jobs)?;
        plan.count_budgets(&jobs)?;
        plan.choose_keepers();
        plan.choose_lurkers();
        Ok(plan)
    }

    /// The scenario's entry for an agent.
    pub fn agent_group(&self, agent: u32) -> &AgentGroup {
        &self.scenario.agents[self.agents[agent as usize].group]
    }

    /// The scenario's entry for a device.
    pub fn device_group(&self, device: DeviceIndex) -> &DeviceGroup {
        &self.scenario.devices[self.devices[device as usize].group]
    }

    /// The bytes of a device's cache, if it is an on-demand mirror.
    pub fn cache_bytes(&self, device: DeviceIndex) -> Option<u64> {
        let serves = !self.devices[device as usize].shots.is_empty();
        let gib = self.device_group(device).on_demand_gib.filter(|_| serves);
        gib.map(|gib| (gib * f64::from(1 << 30)) as u64)
    }

    /// The agents that run on a machine.
    pub fn agents_on(&self, machine: u32) -> impl Iterator<Item = u32> {
        let here = move |agent: &Agent| self.devices[agent.device as usize].machine == machine;
        (0..).zip(&self.agents).filter(move |(_, agent)| here(agent)).map(|(index, _)| index)
    }

    /// A capability and then its ancestors, nearest first.
    pub fn lineage(&self, cap: CapIndex) -> impl Iterator<Item = CapIndex> {
        std::iter::successors(Some(cap), |cap| self.caps[*cap as usize].parent)
    }

    /// Whether a capability exists when the load begins.
    pub fn is_made_first(&self, cap: CapIndex) -> bool {
        let cap = &self.caps[cap as usize];
        cap.job.is_none() && self.scenario.caps[cap.class].made_s.is_none()
    }

    /// The shot that a file is in.
    pub fn shot_of(&self, file: FileIndex) -> &Shot {
        &self.shots[self.files[file as usize].shot as usize]
    }

    /// Whether a capability's scope holds a file.
    pub fn covers(&self, cap: CapIndex, file: FileIndex) -> bool {
        self.caps[cap as usize].shots.binary_search(&self.files[file as usize].shot).is_ok()
    }

    /// The scope of a capability or an appointment with these sorted shots. A whole set is one path.
    pub fn scope(&self, shots: &[ShotIndex]) -> Result<Scope, Refusal> {
        let mut paths = Vec::new();
        for part in self.by_set(shots) {
            let first = &self.shots[part[0] as usize];
            if part.len() == self.scenario.files[first.set].shots as usize {
                paths.extend(first.path.parent());
            } else {
                paths.extend(part.iter().map(|shot| self.shots[*shot as usize].path.clone()));
            }
        }
        Scope::new(paths, Vec::new())
    }

    /// The faults as scheduled, each edge taken to be right within `error`: for machines that cannot
    /// see each other's. Those on mergers or the busiest grantors cannot be known, and are left out.
    pub fn scheduled_faults(&self, error: Micros) -> Vec<Fault> {
        let events = self.events.iter().filter_map(|event| match &event.action {
            Action::Fault { kind, targets: Targets::Known(targets), lasts } => {
                let end = lasts.map(|lasts| event.at + lasts);
                Some(Fault::around(kind.clone(), targets.clone(), event.at, end, error))
            }
            _ => None,
        });
        let spells = (0..).zip(&self.devices).flat_map(|(index, device)| {
            device.offline.iter().map(move |spell| {
                let kind = FaultKind::Offline { crash: spell.crash };
                Fault::around(kind, vec![Node::Device(index)], spell.from, Some(spell.to), error)
            })
        });
        events.chain(spells).collect()
    }

    /// Splits sorted shots into those of each set.
    fn by_set<'a>(&self, shots: &'a [ShotIndex]) -> impl Iterator<Item = &'a [ShotIndex]> {
        shots.chunk_by(|a, b| self.shots[*a as usize].set == self.shots[*b as usize].set)
    }

    fn choose_lurkers(&mut self) {
        let mut primes = false;
        for agent in &mut self.agents {
            let doomed = agent.caps.last().and_then(|cap| self.caps[*cap as usize].doomed);
            if let Some(at) = doomed
                && self.scenario.agents[agent.group].tricks.contains(&Trick::Lurk)
            {
                primes = !primes;
                agent.lurk = Some(Lurk { silent_from: at.saturating_sub(SECOND), primes });
            }
        }
    }
}
