//! One machine's record, reduced to what the checks and the figures need.
//!
//! Whatever one machine can decide is decided here, and only counted. What depends on another
//! machine (a revocation's time and receipt, the other readers of a count) is kept for each leaf.

mod leaves;
mod reduce;
mod stalls;
pub(crate) mod time;
mod timing;

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::limits::WINDOW;
use serde::{Deserialize, Serialize};

use crate::period::{Period, Tally};
use crate::plan::CapIndex;
use crate::record::{Cpu, Delegation, Errand, Office, Probe, Revocation};
use crate::world::World;
use crate::{Error, Histogram, Micros, Plan, SECOND, SMALL_KIB, Strains, Versions, random};

/// Magic and format version.
const HEADER: &[u8] = b"countdown-summary\x00\x06";
/// The size that an encoded summary aims to stay within.
const ENCODED_BYTES: usize = 50 << 10;
/// Upper ends of the classes of read sizes, in KiB.
pub(crate) const SIZE_CLASSES: [u32; 5] = [4, 32, SMALL_KIB, 256, u32::MAX];

/// What one machine contributes to a report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Tells apart summaries made from another plan or another list of faults.
    pub(crate) fingerprint: u64,
    pub(crate) machine: u32,
    pub(crate) clock_error: Micros,
    pub(crate) leaves: Vec<Leaf>,
    pub(crate) delegations: Vec<Delegation>,
    pub(crate) revocations: Vec<Revocation>,
    /// For each capability, the last probe that found it live once it was due to be revoked, and
    /// the first that found it revoked.
    pub(crate) probes: Vec<Probe>,
    pub(crate) versions: Versions,
    pub(crate) totals: Totals,
    pub(crate) strains: Strains,
    pub(crate) read_times: Vec<time::ReadTimes>,
    pub(crate) gaps: Vec<String>,
}

/// What one machine saw under one capability.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leaf {
    /// A capability of the plan, or of one of this summary's delegations.
    pub cap: CapIndex,
    /// Units served.
    pub served: u64,
    /// Requests that ended and may have cost a unit, though no file bytes came back.
    pub unsure: u64,
    /// The most units that the reads still open when the lab stopped can have spent.
    pub open: u64,
    /// Its last served reads, by time of sending, of those that ended once its revocation was due.
    pub tail: Vec<LateRead>,
    /// Whether `tail` lacks earlier ones.
    pub tail_cut: bool,
    /// More than a window of reads that reached peers were sent at this time or later.
    pub pressed_from: Option<Micros>,
    /// When the first refusal as revoked came back.
    pub refused_as_revoked: Option<Micros>,
    /// The latest restart of a peer whose new run was then asked, and of one that then served.
    pub asked_restart: Option<Micros>,
    pub served_restart: Option<Micros>,
    /// By [`World::dark_starts`]: reads at peers that have had no majority since that moment.
    pub dark: BTreeMap<u32, DarkReads>,
    /// Some read was refused as exhausted.
    pub exhausted: bool,
    pub dry: Option<Dry>,
    /// By [`World::strike_number`]: faults that may have cost it units. Kept only if its count may
    /// run out.
    pub struck_by: BTreeSet<u64>,
    /// For each crash among those.
    pub before_crashes: BTreeMap<u64, BeforeCrash>,
    /// The seconds in which a read began or ended. Kept likewise, and only if a peer crashed.
    pub read_in: BTreeSet<u64>,
    /// `None` if it had no entitled read, else whether any was missed.
    pub missed: Option<bool>,
    /// One of its reads is among [`Count::StuckReads`].
    pub stuck: bool,
}

/// What bounds a leaf's reserve at a run that crashed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BeforeCrash {
    /// The most operations that it can have asked of that run in one of its last seconds.
    pub busiest_second: u64,
    /// What it had been served anywhere before those.
    pub served: u64,
}

/// A served read that may have come after a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LateRead {
    pub sent: Micros,
    pub took: Micros,
    pub units: u64,
    pub bytes: u64,
    pub told: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DarkReads {
    pub reached: u64,
    pub served: u64,
}

/// How a leaf's reads were refused for want of units, after the last that was served.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dry {
    /// When the last such read was sent.
    pub last: Micros,
    /// A read that was sent once the load was over was served, so the window had come back.
    pub reopened: bool,
    /// By group of agents: refusals as exhausted of reads that the schedule puts within the count.
    pub early: BTreeMap<usize, u64>,
}

/// Everything that merges by addition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub counts: BTreeMap<Count, u64>,
    /// The first example of each kind of wrong.
    pub examples: BTreeMap<Count, String>,
    pub waits: BTreeMap<Wait, Histogram>,
    /// By [`bin_width`].
    pub bins: BTreeMap<u32, Bin>,
    pub periods: BTreeMap<Period, Tally>,
    /// By position of the fault: when the last read that it disturbed was over.
    pub disturbed_until: BTreeMap<u32, Micros>,
    pub cpu: Cpu,
    pub offices: Vec<Office>,
    pub errands: BTreeMap<String, Errand>,
}

/// Something counted over the whole run, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Count {
    Requests,
    /// Scheduled reads that the record must hold: see [`is_accountable`].
    Accountable,
    Delivered,
    WrongBytes,
    OutOfScopeAsked,
    OutOfScopeServed,
    RestartedAsked,
    DarkRestartAsked,
    DarkRestartServed,
    DarkRefused,
    DarkUnanswered,
    CrashAfterServing,
    CorruptAsked,
    Probes,
    WarmupMisses,
    Unsent,
    /// These and the rest leave out the warm-up.
    SteadyReads,
    SteadyBytes,
    SteadyRefills(Via),
    /// Reads that waited for a refill.
    SteadyWaiters(Via),
    SteadyBatches,
    Miss(Miss),
    /// Reads that had a good mirror and a majority in reach, and those that were late or not served.
    InReach,
    InReachLate,
    InReachRefused,
    /// Those refused for a full window while one of the leaf's peers was silent, and spells of them.
    StuckReads,
    StuckSpells,
    /// The reads in reach that a plain server delivered in time, and those that the product did not.
    PlainInTime,
    OnlyPlainInTime,
}

/// Why an entitled read was missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Miss {
    Late,
    StarvedBySilentPeers,
    ExhaustedEarly,
    NoMajority,
    Overloaded,
    Refused,
    Failed,
}

/// A kind of wait, after the warm-up unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Wait {
    /// Entitled reads of a group of agents that `settle_s` does not excuse, and those that it does.
    Group(usize),
    GroupSettling(usize),
    /// Entitled reads, by position in [`SIZE_CLASSES`].
    Size(usize),
    Refill(Gate),
    /// The refills of [`Gate::Gated`] and [`Gate::Settling`] again, by how they came.
    RefillVia(Via),
    /// An agent's first read under a capability, from when it was sent.
    FirstRead(Gate),
    /// The first burst under a job that began during the load, from when its capability was made.
    NewJob,
    /// The same, with the time that its delegation took.
    JobStart,
    /// Entitled reads up to [`SMALL_KIB`], but for each agent's first burst under a capability.
    AfterFirstBurst,
    /// Entitled reads in the first second of agents that start in step, warm-up or not.
    FirstSecond,
    Lateness,
    RoundTrip,
    Sync,
    /// Reads from plain range servers, up to [`SMALL_KIB`] and over.
    ControlSmall,
    ControlLarge,
    ControlAfterFirstBurst,
    /// Those of [`Self::AfterFirstBurst`] that fell due once their capability had been made.
    AfterDelegation,
}

/// How a refill came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Via {
    Advance,
    Log,
    Check,
}

/// Whether a wait counts toward `refill_wait`, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Gate {
    Gated,
    Settling,
    Far,
    NoMajority,
    Warmup,
}

/// One step of the plots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bin {
    pub scheduled: u64,
    pub served: u64,
    pub refills: u64,
    pub late_or_refused: u64,
    /// Of the stalls that began in this step.
    pub longest_stall: Micros,
    pub waits: Histogram,
    pub refill_waits: Histogram,
}

impl Summary {
    /// Bytes to carry to the machine that merges. If they would pass 50 KiB, each leaf keeps only
    /// its last 65 late reads: enough for every check, though some figures become lower bounds.
    pub fn encode(&self) -> Vec<u8> {
        let pack = |summary: &Self| {
            let plain = postcard::to_stdvec(summary).expect("a summary is plain data");
            [HEADER, &miniz_oxide::deflate::compress_to_vec_zlib(&plain, 6)].concat()
        };
        let whole = pack(self);
        if whole.len() <= ENCODED_BYTES {
            return whole;
        }
        let mut trimmed = self.clone();
        trimmed.leaves.iter_mut().for_each(|leaf| leaf.keep_last(WINDOW as usize + 1));
        pack(&trimmed)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let damaged = || Error::at("a summary", "it is damaged");
        let packed = bytes.strip_prefix(HEADER);
        let packed = packed.ok_or_else(|| Error::at("a summary", "unknown format or version"))?;
        let plain = miniz_oxide::inflate::decompress_to_vec_zlib_with_limit(packed, 1 << 30);
        postcard::from_bytes(&plain.map_err(|_| damaged())?).map_err(|_| damaged())
    }
}

impl Leaf {
    fn keep_last(&mut self, reads: usize) {
        let spare = self.tail.len().saturating_sub(reads);
        self.tail.drain(..spare);
        self.tail_cut |= spare > 0;
    }
}

impl Totals {
    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(what, count)| self.add(*what, *count));
        other.waits.iter().for_each(|(what, waits)| self.wait_mut(*what).merge(waits));
        for (what, example) in &other.examples {
            self.examples.entry(*what).or_insert_with(|| example.clone());
        }
        for (step, bin) in &other.bins {
            let own = self.bins.entry(*step).or_default();
            own.scheduled += bin.scheduled;
            own.served += bin.served;
            own.refills += bin.refills;
            own.late_or_refused += bin.late_or_refused;
            own.longest_stall = own.longest_stall.max(bin.longest_stall);
            own.waits.merge(&bin.waits);
            own.refill_waits.merge(&bin.refill_waits);
        }
        for (period, tally) in &other.periods {
            self.periods.entry(*period).or_default().merge(tally);
        }
        other.disturbed_until.iter().for_each(|(fault, until)| self.disturb(*fault, *until));
        self.cpu += other.cpu;
        self.offices.extend(&other.offices);
        Errand::merge(&mut self.errands, &other.errands);
    }

    pub fn count(&self, what: Count) -> u64 {
        self.counts.get(&what).copied().unwrap_or(0)
    }

    /// The sum of every kind of wait that passes a test.
    pub fn waits(&self, test: impl Fn(Wait) -> bool) -> Histogram {
        let mut sum = Histogram::default();
        self.waits.iter().filter(|(what, _)| test(**what)).for_each(|(_, waits)| sum.merge(waits));
        sum
    }

    pub fn add(&mut self, what: Count, count: u64) {
        *self.counts.entry(what).or_default() += count;
    }

    pub fn wait_mut(&mut self, what: Wait) -> &mut Histogram {
        self.waits.entry(what).or_default()
    }

    fn disturb(&mut self, fault: u32, until: Micros) {
        let known = self.disturbed_until.entry(fault).or_default();
        *known = until.max(*known);
    }
}

/// The step of the plots. It divides a second.
pub(crate) fn bin_width(plan: &Plan) -> Micros {
    if plan.duration <= 45 * SECOND { SECOND / 4 } else { SECOND }
}

/// Whether every scheduled read of an agent must be in the record: it plays no trick, and no fault
/// stopped its device.
pub(crate) fn is_accountable(plan: &Plan, world: &World, agent: u32) -> bool {
    let mut faults = world.on(plan.agents[agent as usize].device);
    plan.agent_group(agent).tricks.is_empty() && !faults.any(|(_, fault)| fault.kind.stops())
}

pub(crate) fn fingerprint(plan: &Plan, world: &World) -> u64 {
    let shape = [
        plan.duration,
        plan.devices.len() as u64,
        plan.files.len() as u64,
        crate::micros(plan.scenario.pass.settle_s),
    ];
    let counts = plan.caps.iter().map(|cap| cap.count);
    let faults = world.faults.iter().flat_map(|fault| [fault.applying, fault.healed]);
    let phases = (0..plan.scenario.phases.len()).map(|at| plan.bounds(Period::Phase(at)));
    let shape = shape.into_iter().chain(phases.flat_map(|bounds| [bounds.start, bounds.end]));
    shape.chain(counts).chain(faults).fold(plan.scenario.seed, random::word)
}

impl std::fmt::Display for Miss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
