//! What one machine saw. The runner fills it in; nothing in it comes from the product's counters
//! except [`RefillSample`], which the check on refill waits is defined by, [`Work`] and [`Office`].
//!
//! Times are microseconds since the agreed start, by this machine's clock. Take a `sent` time
//! before the request leaves, and an `ended` or `acknowledged` time after the answer has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use countdown_model::Refusal;
use countdown_model::limits::OPERATION_BYTES;
use serde::{Deserialize, Serialize};

use crate::period::{Period, Tally};
use crate::plan::{CapIndex, DeviceIndex, FileIndex, Node, PlannedRead};
use crate::scenario::Plain;
use crate::{Histogram, LATE, Micros, NEVER, Plan, SMALL_KIB, Stages, Strains, Versions};

/// Everything that one machine saw, in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub machine: u32,
    /// The most that this machine's clock is off the common one, as measured. 0 on one machine.
    pub clock_error: Micros,
    /// Every scheduled read, whatever became of it, and every further request of a trick.
    pub reads: Vec<Read>,
    /// Delegations that succeeded during the load: jobs, `split` and `overdraw`.
    pub delegations: Vec<Delegation>,
    pub revocations: Vec<Revocation>,
    pub probes: Vec<Probe>,
    pub versions: Versions,
    /// The faults that this machine applied, offline spells included.
    pub faults: Vec<Fault>,
    pub refills: Vec<RefillSample>,
    /// What each serving peer that is a process did, from each moment until its next.
    pub work: Vec<(DeviceIndex, Micros, Work)>,
    /// What this machine's grantors said of themselves, at the start and whenever it changed.
    pub offices: Vec<Office>,
    /// By name.
    pub errands: BTreeMap<String, Errand>,
    /// CPU time used between the end of the warm-up and the end of the load.
    pub cpu: Cpu,
    pub strains: Strains,
    /// How late the generator took up each scheduled read after the warm-up.
    pub lateness: Histogram,
    /// Scheduled reads that were missed and never sent, as their agents had too many open.
    pub unsent: u64,
    /// Pings from serving peers' places to the leader, after the warm-up.
    pub round_trips: Histogram,
    /// Small durable writes on the grantors' disks, after the warm-up.
    pub syncs: Histogram,
    /// Empty unless the same schedule was played against plain range servers.
    pub control: ControlWaits,
    /// Whatever the runner could not honour, or only approximated, in a sentence each.
    pub gaps: Vec<String>,
}

/// Waits for plain range servers, after the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ControlWaits {
    pub(crate) small: Histogram,
    pub(crate) large: Histogram,
    pub(crate) after_first_burst: Histogram,
    /// The part of the schedule that was timed.
    pub timed: Range<Micros>,
    /// The reads that were late or missed, by their agent, scheduled time and offset.
    pub(crate) late: BTreeSet<(u32, Micros, u64)>,
    /// For every kind of plain server, where the rest is for the first.
    pub(crate) periods: BTreeMap<Period, Tally>,
}

/// One request and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The agent that sent it. `None` for any request beyond the schedule: a trick's, an
    /// `overdraw`'s, or a second answer to one read.
    pub agent: Option<u32>,
    /// A capability of the plan, or of a [`Delegation`].
    pub cap: CapIndex,
    pub file: FileIndex,
    pub offset: u64,
    /// Bytes asked for.
    pub length: u32,
    /// The peer that was asked, or that answered, if known.
    pub peer: Option<DeviceIndex>,
    pub scheduled: Micros,
    pub sent: Micros,
    /// Equal to `sent` if the request was still open when the run ended.
    pub ended: Micros,
    /// False if the request certainly reached no serving peer.
    pub reached: bool,
    /// The sender had been told of the acknowledgment of this capability's revocation.
    pub told: bool,
    /// A mirror that was asked lacked the bytes: it fetched them, or sent the reader on.
    pub cache_miss: bool,
    pub answer: Answer,
    /// They add up to the wait of a scheduled read that was served.
    pub stages: Stages,
}

/// What came back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The client delivered this many bytes. [`crate::Plan::judge`] makes this answer.
    Served {
        bytes: u32,
        intact: bool,
    },
    /// A reply with file bytes began, but was dropped or failed verification: nothing delivered.
    Discarded,
    Revoked,
    Exhausted,
    /// The leaf's units were out on other peers.
    Starved,
    NoMajority,
    Overloaded,
    Corrupt,
    /// Any other refusal.
    Refused,
    /// A broken connection, no peer, or no answer before the run ended.
    Unanswered,
}

/// A capability made during the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// A job's index in the plan. For any other, a number from `plan.caps.len()` up that is unique
    /// in this record; its reads must be in the same record.
    pub cap: CapIndex,
    /// A capability of the plan. `None` for a root.
    pub parent: Option<CapIndex>,
    pub count: u64,
    /// When the first attempt was sent.
    pub sent: Micros,
    /// When the capability's id came back.
    pub made: Micros,
}

/// One revocation, over all its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// A capability of the plan.
    pub cap: CapIndex,
    /// `None` for the share's owner.
    pub by: Option<DeviceIndex>,
    /// When the first attempt was sent.
    pub sent: Micros,
    pub acknowledged: Option<Micros>,
    /// The receipt's figure.
    pub outstanding: u64,
}

/// An answered question about a capability's status. Probe each revoked capability and some below
/// it after the acknowledgment, after every restart of a grantor and at the end; and at the end its
/// parent and a sibling too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// A capability of the plan.
    pub cap: CapIndex,
    pub sent: Micros,
    pub ended: Micros,
    /// Live or exhausted, as opposed to revoked or collected.
    pub live: bool,
}

/// A fault as it was applied. It may have been in force from `applying` to `healed`, and certainly
/// was from `applied` to `healing`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub targets: Vec<Node>,
    pub applying: Micros,
    pub applied: Micros,
    /// Taken before it is undone, or a crashed process is started. [`NEVER`] if it was not.
    pub healing: Micros,
    /// Taken once it is undone, or the restarted process says that it is ready.
    pub healed: Micros,
}

/// What a fault does to its targets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FaultKind {
    Crash,
    /// A crash that comes back with its folder as it was `age` earlier.
    OldDisk {
        age: Micros,
    },
    EmptyDisk,
    Pause,
    /// Packets between the targets and `from` are lost; with `one_way`, only those that `from`
    /// sends. `None` is everything outside the targets.
    Cut {
        from: Option<Vec<Node>>,
        one_way: bool,
    },
    /// A device's offline spell: a pause and a cut, or a crash.
    Offline {
        crash: bool,
    },
    /// Durable writes take this long.
    SlowDisk {
        write: Micros,
    },
    /// The bits of [`crate::Plan::damage`] are flipped.
    Corrupt {
        percent: f64,
    },
    /// The wall clock jumps.
    Clock {
        seconds: f64,
    },
    /// The peer's replies carry wrong bytes.
    Lie,
    /// The peer is paused, and a copy of its folder is started as if on another machine.
    Clone,
}

/// The refills that ended at one peer between two samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefillSample {
    pub peer: DeviceIndex,
    pub from: Micros,
    pub to: Micros,
    /// Messages to the grantors.
    pub batches: u64,
    /// Refills that the leader answered at once, from committed credit.
    pub advances: Refilled,
    /// Refills that waited for the log.
    pub logged: Refilled,
    /// Checks, which renew allowances and bring no unit. Every one that was sent is counted.
    pub checks: Refilled,
}

/// The refills of one kind in a [`RefillSample`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refilled {
    /// Refills that brought at least one unit.
    pub count: u64,
    /// Reads that had waited for them.
    pub reads: u64,
    /// Each wait from need to usable budget, with how often it occurred.
    pub waits: Vec<(Micros, u64)>,
}

/// A grantor's term, and the mergers that it has if it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Office {
    pub at: Micros,
    pub grantor: u32,
    pub term: u64,
    pub mergers: u32,
}

/// The commands with which devices joined, or capabilities were made, during the load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    pub from: Micros,
    /// [`NEVER`] if the run ended first.
    pub until: Micros,
    pub failed: u64,
    pub first_failure: Option<String>,
}

/// What a server did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    pub reads: u64,
    /// Of replies, proofs included.
    pub bytes: u64,
    pub cpu: Micros,
    /// Its own requests to other peers, and the bytes that came.
    pub fetches: u64,
    pub bytes_fetched: u64,
}

/// Seconds of CPU time, by role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cpu {
    pub peers: f64,
    pub grantors: f64,
    pub clients: f64,
}

impl Record {
    /// Adds what another task of the same machine saw.
    pub fn absorb(&mut self, mut other: Self) {
        self.reads.append(&mut other.reads);
        self.delegations.append(&mut other.delegations);
        self.revocations.append(&mut other.revocations);
        self.probes.append(&mut other.probes);
        self.faults.append(&mut other.faults);
        self.refills.append(&mut other.refills);
        self.work.append(&mut other.work);
        self.offices.append(&mut other.offices);
        Errand::merge(&mut self.errands, &other.errands);
        self.versions.absorb(&other.versions);
        self.gaps.append(&mut other.gaps);
        self.cpu += other.cpu;
        self.strains.absorb(other.strains);
        self.lateness.merge(&other.lateness);
        self.unsent += other.unsent;
        self.round_trips.merge(&other.round_trips);
        self.syncs.merge(&other.syncs);
        self.clock_error = self.clock_error.max(other.clock_error);
        self.control.merge(&other.control);
    }

    /// This machine's faults on the common clock, for the list that every machine reduces with.
    pub fn shared_faults(&self) -> impl Iterator<Item = Fault> {
        self.faults.iter().map(|fault| Fault {
            applying: fault.applying.saturating_sub(self.clock_error),
            applied: fault.applied + self.clock_error,
            healing: fault.healing.saturating_sub(self.clock_error),
            healed: fault.healed + self.clock_error,
            ..fault.clone()
        })
    }
}

impl ControlWaits {
    /// Where the wait of a read of `length` bytes belongs.
    pub fn of_length(&mut self, length: u32) -> &mut Histogram {
        if length <= SMALL_KIB << 10 { &mut self.small } else { &mut self.large }
    }

    /// Records how long `agent` waited for `read`, or that it got no answer.
    pub fn add(&mut self, agent: u32, read: &PlannedRead, wait: Option<Micros>) {
        match wait {
            Some(wait) => self.of_length(read.length).add(wait, 1),
            None => self.of_length(read.length).add_misses(1),
        }
        if wait.is_none_or(|wait| wait >= LATE) {
            self.late.insert((agent, read.at, read.offset));
        }
    }

    /// Records the same again for a read that is not in its agent's first burst under a capability.
    pub fn add_after_first_burst(&mut self, read: &PlannedRead, wait: Option<Micros>) {
        match wait {
            _ if read.length > SMALL_KIB << 10 => {}
            Some(wait) => self.after_first_burst.add(wait, 1),
            None => self.after_first_burst.add_misses(1),
        }
    }

    /// Records the same in each second and phase that lies wholly within [`Self::timed`].
    pub fn add_to_periods(
        &mut self,
        (plan, plain): (&Plan, Plain),
        agent: u32,
        read: &PlannedRead,
        wait: Option<Micros>,
    ) {
        for period in plan.periods(read.at) {
            let Range { start, end } = plan.bounds(period);
            if self.timed.start <= start && end <= self.timed.end {
                let groups = self.periods.entry(period).or_default().plain.entry(plain);
                let group = plan.agents[agent as usize].group;
                groups.or_default().entry(group).or_default().add(read.length, wait, false);
            }
        }
    }

    /// Whether a plain server delivered the same read in time.
    pub(crate) fn was_in_time(&self, agent: u32, read: &Read) -> bool {
        self.timed.contains(&read.scheduled)
            && !self.late.contains(&(agent, read.scheduled, read.offset))
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: &Self) {
        self.small.merge(&other.small);
        self.large.merge(&other.large);
        self.after_first_burst.merge(&other.after_first_burst);
        if self.timed.is_empty() {
            self.timed = other.timed.clone();
        }
        self.late.extend(&other.late);
        for (period, tally) in &other.periods {
            self.periods.entry(*period).or_default().merge(tally);
        }
    }
}

impl Errand {
    pub(crate) fn merge(all: &mut BTreeMap<String, Self>, others: &BTreeMap<String, Self>) {
        for (name, other) in others {
            let own = all.entry(name.clone()).or_insert(Self { failed: 0, ..other.clone() });
            own.until = own.until.max(other.until);
            own.failed += other.failed;
            own.first_failure = own.first_failure.take().or(other.first_failure.clone());
        }
    }
}

impl Read {
    /// Whether it had not ended when the lab stopped.
    pub(crate) fn is_open(&self) -> bool {
        self.answer == Answer::Unanswered && self.ended <= self.sent
    }

    /// Whether it was refused as exhausted after its leaf's last served read was sent.
    pub(crate) fn found_count_dry(&self, last_served: Option<Micros>) -> bool {
        self.answer == Answer::Exhausted && last_served.is_none_or(|sent| sent < self.ended)
    }
}

impl Answer {
    /// The units that this answer proves were spent.
    pub fn units(self) -> u64 {
        match self {
            Self::Served { bytes, .. } => bytes.div_ceil(OPERATION_BYTES).into(),
            Self::Discarded => 1,
            _ => 0,
        }
    }

    /// The bytes delivered.
    pub fn bytes(self) -> u64 {
        if let Self::Served { bytes, .. } = self { bytes.into() } else { 0 }
    }
}

impl From<&Refusal> for Answer {
    fn from(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::Revoked => Self::Revoked,
            Refusal::Exhausted => Self::Exhausted,
            Refusal::WindowHeld(_) => Self::Starved,
            Refusal::NoMajority => Self::NoMajority,
            Refusal::Overloaded => Self::Overloaded,
            Refusal::Corrupt(_) => Self::Corrupt,
            Refusal::NoPeer => Self::Unanswered,
            _ => Self::Refused,
        }
    }
}

impl Fault {
    /// A fault whose start and end are each known to within `error`.
    pub fn around(
        kind: FaultKind,
        targets: Vec<Node>,
        start: Micros,
        end: Option<Micros>,
        error: Micros,
    ) -> Self {
        let (applying, applied) = (start.saturating_sub(error), start + error);
        let (healing, healed) =
            end.map_or((NEVER, NEVER), |end| (end.saturating_sub(error), end + error));
        Self { kind, targets, applying, applied, healing, healed }
    }
}

impl FaultKind {
    /// Whether the target loses its memory.
    pub fn crashes(&self) -> bool {
        matches!(
            self,
            Self::Crash | Self::OldDisk { .. } | Self::EmptyDisk | Self::Offline { crash: true }
        )
    }

    /// Whether the target does nothing while it lasts.
    pub fn stops(&self) -> bool {
        self.crashes() || matches!(self, Self::Pause | Self::Offline { .. } | Self::Clone)
    }

    /// Its word in a scenario file.
    pub fn word(&self) -> &'static str {
        match self {
            Self::Crash => "crash",
            Self::OldDisk { .. } => "old_disk",
            Self::EmptyDisk => "empty_disk",
            Self::Pause => "pause",
            Self::Cut { .. } => "cut",
            Self::Offline { .. } => "offline",
            Self::SlowDisk { .. } => "slow_disk",
            Self::Corrupt { .. } => "corrupt",
            Self::Clock { .. } => "clock",
            Self::Lie => "lie",
            Self::Clone => "clone",
        }
    }
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.reads += other.reads;
        self.bytes += other.bytes;
        self.fetches += other.fetches;
        self.bytes_fetched += other.bytes_fetched;
        self.cpu += other.cpu;
    }
}

impl std::ops::AddAssign for Cpu {
    fn add_assign(&mut self, other: Self) {
        self.peers += other.peers;
        self.grantors += other.grantors;
        self.clients += other.clients;
    }
}
