//! The scenario file, as `testing/docs/scenarios.md` describes it. After parsing, every value is the one
//! for the chosen size, and every `_s` value is already stretched.

mod parse;
mod validate;

use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;

/// Which of a `{ small = ..., full = ... }` pair applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Size {
    /// One machine.
    #[default]
    Small,
    /// Many machines.
    Full,
}

/// A whole scenario file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub about: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(skip)]
    pub size: Size,
    pub duration_s: f64,
    #[serde(default)]
    pub warmup_s: f64,
    #[serde(default = "one")]
    pub stretch: f64,
    #[serde(default = "one")]
    pub scale: f64,
    #[serde(default = "two_seconds")]
    pub give_up_ms: f64,
    /// The share gets a version this often, and every capability follows.
    pub publish_every_s: Option<f64>,
    /// The load begins while the mirrors make their first copies.
    #[serde(default)]
    pub while_copying: bool,
    pub sites: Vec<Site>,
    pub grantors: Grantors,
    pub devices: Vec<DeviceGroup>,
    pub files: Vec<FileSet>,
    pub caps: Vec<CapClass>,
    pub agents: Vec<AgentGroup>,
    #[serde(default)]
    pub events: Vec<EventRule>,
    #[serde(default)]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub pass: Pass,
}

/// A place, and its link to the backbone.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub name: String,
    #[serde(default)]
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_pct: f64,
    /// Traffic between two of its devices crosses the backbone too.
    #[serde(default)]
    pub apart: bool,
}

/// The grantor group.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grantors {
    /// One for each member.
    pub sites: Vec<String>,
    pub cores: Option<u32>,
    #[serde(default)]
    pub fsync_ms: f64,
    /// The leader appoints mergers at any load, and even if a cut strikes peers.
    #[serde(default)]
    pub always_merge: bool,
    /// On one machine, they share this many cores that nothing else uses.
    pub own_cores: Option<NonZeroU32>,
}

/// Devices that are alike.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceGroup {
    pub name: String,
    #[serde(default = "one")]
    pub count: u32,
    /// Devices are dealt evenly over these.
    pub site: Names,
    #[serde(default = "one")]
    pub per_machine: u32,
    #[serde(default = "one")]
    pub cores: u32,
    pub up_mbit: Option<f64>,
    pub down_mbit: Option<f64>,
    pub online_s: Option<f64>,
    pub offline_s: Option<f64>,
    /// They are also on-demand mirrors of the whole share, each with a cache of this size.
    pub on_demand_gib: Option<f64>,
    /// They all join at this time, and not before the load.
    pub join_s: Option<f64>,
    /// They are the group's relays.
    #[serde(default)]
    pub relay: bool,
    /// Readers reach them only through a relay.
    #[serde(default)]
    pub behind_router: bool,
    /// They serve from inside the lab, which can then cut them off without relaying every process's links.
    #[serde(default)]
    pub inside_lab: bool,
    /// On one machine, their `serve` processes share this many cores that nothing else uses.
    pub own_cores: Option<NonZeroU32>,
}

/// A set of files.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileSet {
    pub name: String,
    #[serde(default = "one")]
    pub shots: u32,
    #[serde(default = "one")]
    pub per_shot: u32,
    pub size_kib: Mix,
    #[serde(default)]
    pub skew: f64,
    pub on: Names,
    #[serde(default = "single")]
    pub copies: Length<u32>,
    pub hot_copies: Option<u32>,
    /// How many shots get `hot_copies`, if not the top 2%.
    pub hot_shots: Option<u32>,
    #[serde(default)]
    pub place_skew: f64,
}

/// A class of capabilities.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CapClass {
    pub name: String,
    #[serde(default = "one")]
    pub count: u32,
    pub parent: Option<Names>,
    #[serde(default)]
    pub parent_skew: f64,
    /// So many in a row have one parent and one scope, and are made by one command.
    #[serde(default = "lone")]
    pub alike: NonZeroU32,
    pub holder: Option<Names>,
    pub files: Option<Names>,
    pub shots: Option<u32>,
    #[serde(default)]
    pub budget: u64,
    #[serde(default)]
    pub budget_x: f64,
    #[serde(default)]
    pub pooled: bool,
    /// They are made from this time on, and not before the load.
    pub made_s: Option<f64>,
}

/// Readers that are alike.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentGroup {
    pub name: String,
    #[serde(default = "one")]
    pub count: u32,
    pub on: Names,
    pub caps: Names,
    pub rate: (f64, f64),
    #[serde(default = "single")]
    pub burst: Length<u32>,
    #[serde(default)]
    pub pattern: Pattern,
    #[serde(default = "single")]
    pub run: Length<f64>,
    pub read_kib: Mix,
    #[serde(default)]
    pub peer: PeerChoice,
    #[serde(default)]
    pub start_s: f64,
    pub in_step_ms: Option<f64>,
    pub announce_ms: Option<u16>,
    pub job_s: Option<f64>,
    #[serde(default)]
    pub tricks: Vec<Trick>,
    #[serde(default)]
    pub split: u32,
    /// Each job is delegated as `Client::delegate` does it, with a name and a confirmation.
    #[serde(default)]
    pub confirms: bool,
    /// They run in this many lab processes that have no other agents.
    pub processes: Option<NonZeroU32>,
    /// On one machine, those processes share this many cores that nothing else uses.
    pub own_cores: Option<NonZeroU32>,
}

/// Something that happens during the load, once or repeatedly.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventRule {
    #[serde(default)]
    pub at_s: f64,
    pub id: Option<String>,
    pub after: Option<String>,
    pub every_s: Option<f64>,
    pub until_s: Option<f64>,
    pub for_s: Option<f64>,
    #[serde(rename = "do")]
    pub verb: Verb,
    pub target: Names,
    pub pick: Option<Pick>,
    #[serde(default)]
    pub overlap: bool,
    #[serde(default)]
    pub order: Order,
    pub from: Option<Names>,
    #[serde(default)]
    pub one_way: bool,
    pub value: Option<f64>,
}

/// A part of the load that gets figures of its own.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    #[serde(default)]
    pub from_s: f64,
    pub until_s: Option<f64>,
    /// The groups whose waits it is about, if not all.
    pub agents: Option<Names>,
    #[serde(default)]
    pub targets: PhaseMarks,
}

/// Pass marks for the figures of a phase. If any is set, the check `targets` applies.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PhaseMarks {
    pub wait_p99_ms: Option<f64>,
    pub late_pct: Option<f64>,
    /// As multiples of the first of [`Pass::plain`]. They need a control run.
    pub times_plain_p50: Option<f64>,
    pub times_plain_p99: Option<f64>,
    pub hits_times_plain_p99: Option<f64>,
    pub waited_for_units_pct: Option<f64>,
    pub refills_per_100_reads: Option<f64>,
    /// For the servers' bytes.
    pub busiest_over_mean: Option<f64>,
}

/// What a run must show.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    pub checks: Vec<Check>,
    pub settle_s: f64,
    pub must_see: Vec<Sight>,
    /// Every figure is always reported, so this only has to name known ones.
    pub report: Vec<Figure>,
    pub targets: Marks,
    /// The control runs. Targets are judged against the first. After parsing, it is not empty.
    pub plain: Vec<Plain>,
}

/// Pass marks for figures. If any is set, the check `targets` applies.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Marks {
    pub reads_a_second: Option<f64>,
    pub refills_a_second: Option<f64>,
    /// For reads up to 64 KiB.
    pub wait_p99_ms: Option<f64>,
    pub wait_p999_ms: Option<f64>,
    /// The same, as multiples of the plain range server's. They need a control run.
    pub times_plain_p99: Option<f64>,
    pub times_plain_p999: Option<f64>,
    /// For the first burst under a job that begins during the load.
    pub new_job_p99_ms: Option<f64>,
    pub job_start_p99_ms: Option<f64>,
    pub after_first_burst_times_plain_p99: Option<f64>,
    /// For each group of agents.
    pub group_p99_ms: Option<f64>,
    /// For the first second of agents that start in step.
    pub first_second_p99_ms: Option<f64>,
    pub refill_p99_ms: Option<f64>,
    pub revoke_p99_ms: Option<f64>,
    pub elections: Option<f64>,
    /// Of those for `join_s` and `made_s`.
    pub failed_commands: Option<f64>,
    /// These three are for reads with a good mirror and a majority in reach, and excuse no settling.
    pub late_or_refused_pct: Option<f64>,
    pub stall_ms: Option<f64>,
    pub stuck_window_pct: Option<f64>,
    /// Like `late_or_refused_pct`, for links on which a plain server is late too. It needs a control run.
    pub late_beyond_plain_pct: Option<f64>,
}

/// `[[value, weight], ...]`.
pub type Mix = Vec<(f64, f64)>;

/// One group's name, or a list of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Names(pub Vec<String>);

/// A number of reads or copies, or `[low, high]` to draw from evenly, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "expected a number, or a range of whole ones: [4, 16]")]
pub enum Length<T> {
    Single(T),
    Range([u32; 2]),
}

/// How many of a target an event takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pick {
    Count(u32),
    Percent(f64),
}

macro_rules! words {
    ($(#[$meta:meta])* $name:ident { $($variants:tt)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum $name { $($variants)* }

        /// The word as a scenario file spells it.
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(f)
            }
        }
    };
}

words! {
    /// How an agent moves through files.
    #[derive(Default)]
    Pattern { #[default] Scatter, Stream, Heads }
}
words! {
    /// Who chooses the peer for a read.
    #[derive(Default)]
    PeerChoice { #[default] Any, Rotate }
}
words! {
    /// Which files the plain range servers of a control run have.
    Plain { Everywhere, OwnCopies }
}
words! {
    /// What a hostile holder does.
    Trick { Lurk, Split, Repeat, Reconnect, Gulp, Stray, Stall, Hangup }
}
words! {
    /// Which candidates an event takes first.
    #[derive(Default)]
    Order { #[default] Random, Busiest }
}
words! {
    /// What an event does.
    Verb {
        Revoke, Crash, OldDisk, EmptyDisk, Pause, Cut, Surge, SlowDisk, Corrupt, Clock, Overdraw,
        Lie, Clone, Slow,
    }
}
words! {
    /// A property that must hold.
    Check {
        RevocationStays, RevokeAcks, LeakBound, CountBound, NoReuse, RefuseWithoutMajority,
        BytesMatch, VersionsNamed, ScopeHolds, RefillWait, EntitledServed, NotStranded, Targets,
    }
}
words! {
    /// Something without which a run proved nothing.
    Sight { ReadsAfterRevoke, Exhaustion, CrashAfterServing, ReadsWithoutMajority, CorruptRangeAsked, NewVersions, FaultWhileMerging }
}
words! {
    /// A figure with no pass mark.
    Figure { Wait, Misses, PerCore, Refills, RevokeWait, Leak, LostBudget, Recovery }
}

impl Names {
    /// Whether `name` is one of them.
    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|own| own == name)
    }
}

impl<T: Copy + Into<f64>> Length<T> {
    pub fn mean(self) -> f64 {
        match self {
            Self::Single(reads) => reads.into(),
            Self::Range([low, high]) => f64::from(low).midpoint(high.into()),
        }
    }
}

impl Pick {
    /// How many to take from a group of `all`.
    pub fn of(self, all: usize) -> usize {
        match self {
            Self::Count(count) => count as usize,
            Self::Percent(percent) => ((all as f64 * percent / 100.0).round() as usize).max(1),
        }
    }
}

fn lone() -> NonZeroU32 {
    NonZeroU32::MIN
}

fn one<T: From<u8>>() -> T {
    1.into()
}

fn single<T: From<u8>>() -> Length<T> {
    Length::Single(one())
}

fn two_seconds() -> f64 {
    2_000.0
}
