//! How hard a whole machine worked, and whether its host starved it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A virtual machine is starved if its host takes more than this percentage of its time.
const STARVED_PCT: f64 = 15.0;

/// What a machine's kernel counted over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// Ticks of all its processors, and those in which they worked or were taken away.
    pub all: u64,
    pub busy: u64,
    pub stolen: u64,
    /// The busy ticks in system calls, and those in interrupts, which are mostly the network's.
    pub kernel: u64,
    pub interrupts: u64,
    /// The idle ticks in which a disk was awaited.
    pub disk: u64,
    /// TCP segments and UDP datagrams, in and out together.
    pub packets: u64,
    /// By its busiest interface.
    pub kib_sent: u64,
    /// Read and written.
    pub disk_kib: u64,
    pub elapsed_ms: u64,
    /// The time in which some thread waited for a processor.
    pub crowded_ms: u64,
}

/// One machine's strain in each step of its set-up, and in each second of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strains {
    pub set_up: BTreeMap<SetUp, Step>,
    pub load: Vec<Strain>,
    pub control: Vec<Strain>,
    /// What the run's own processes used in each second of the load.
    pub programs: BTreeMap<Program, Vec<Usage>>,
}

/// A step of the set-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SetUp {
    DrawPlan,
    StartGrantors,
    HashFiles,
    AwaitShare,
    WriteFiles,
    JoinDevices,
    StartPeers,
    MakeCapabilities,
    FindCapabilities,
    CopyToMirrors,
}

/// How one machine took a step of the set-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Microseconds from the start of the load, so it is negative.
    pub ended: i64,
    /// In the step's own unit, such as devices or bytes.
    pub work: u64,
    pub strain: Strain,
}

/// A kind of process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    Grantors,
    Peers,
    /// With its agents, and the peers that run inside it.
    Lab,
}

/// Processor time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub user_ms: u64,
    pub kernel_ms: u64,
}

impl Usage {
    pub fn plus(self, other: Self) -> Self {
        Self { user_ms: self.user_ms + other.user_ms, kernel_ms: self.kernel_ms + other.kernel_ms }
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            user_ms: self.user_ms.saturating_sub(earlier.user_ms),
            kernel_ms: self.kernel_ms.saturating_sub(earlier.kernel_ms),
        }
    }

    pub fn total(self) -> Duration {
        Duration::from_millis(self.user_ms + self.kernel_ms)
    }
}

impl Strain {
    /// The difference between two readings.
    pub fn since(self, earlier: Self) -> Self {
        self.zip(earlier, u64::saturating_sub)
    }

    pub(crate) fn sum(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), |sum, one| sum.zip(one, u64::saturating_add))
    }

    fn zip(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            all: join(self.all, other.all),
            busy: join(self.busy, other.busy),
            stolen: join(self.stolen, other.stolen),
            kernel: join(self.kernel, other.kernel),
            interrupts: join(self.interrupts, other.interrupts),
            disk: join(self.disk, other.disk),
            packets: join(self.packets, other.packets),
            kib_sent: join(self.kib_sent, other.kib_sent),
            disk_kib: join(self.disk_kib, other.disk_kib),
            elapsed_ms: join(self.elapsed_ms, other.elapsed_ms),
            crowded_ms: join(self.crowded_ms, other.crowded_ms),
        }
    }

    /// The percentage of the time in `seconds` that `part` counts.
    pub(crate) fn percent(seconds: &[Self], part: fn(&Self) -> u64) -> f64 {
        let all: u64 = seconds.iter().map(|second| second.all).sum();
        100.0 * seconds.iter().map(part).sum::<u64>() as f64 / all.max(1) as f64
    }
}

impl Strains {
    /// Adds what another process of the same machine measured. A step ends when the last has taken it.
    pub(crate) fn absorb(&mut self, other: Self) {
        for (name, step) in other.set_up {
            let own = self.set_up.entry(name).or_insert(Step { work: 0, ..step });
            let last = if step.ended > own.ended { step } else { *own };
            *own = Step { work: own.work + step.work, ..last };
        }
        for (program, seconds) in other.programs {
            let own = self.programs.entry(program).or_default();
            own.resize(own.len().max(seconds.len()), Usage::default());
            own.iter_mut().zip(seconds).for_each(|(own, more)| *own = own.plus(more));
        }
    }

    /// In either run, so that the product and the plain servers are judged by the same readers.
    pub(crate) fn is_starved(&self) -> bool {
        [&self.load, &self.control]
            .iter()
            .any(|run| Strain::percent(run, |it| it.stolen) > STARVED_PCT)
    }
}

impl std::fmt::Display for SetUp {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl std::fmt::Display for Program {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
