//! The figures on what faults cost the readers. None excuses any settling time.

use serde::Serialize;

use super::Quantiles;
use super::figures::{millis, seconds};
use crate::checks::Run;
use crate::plan::Node;
use crate::record::FaultKind;
use crate::summary::{Count, bin_width};
use crate::{Histogram, LATE, Micros, NEVER, SECOND};

/// The entitled reads that had a good mirror and a majority in reach until they ended or were late.
#[derive(Clone, Debug, Serialize)]
pub struct InReach {
    pub reads: u64,
    /// Served after 200 ms or more.
    pub late: u64,
    /// Refused or failed.
    pub refused: u64,
    pub late_or_refused_pct: f64,
    /// The same, among the reads that the control run delivered within 200 ms.
    pub late_beyond_plain_pct: Option<f64>,
    /// The longest wait of one read, or of an agent's reads that were refused one after another.
    pub longest_stall_ms: f64,
    pub stuck_windows: StuckWindows,
    /// The first late read, and the first refused one.
    pub examples: Vec<String>,
}

/// The refusals for a full window while one of the leaf's peers was stopped or had no majority.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct StuckWindows {
    pub reads: u64,
    pub reads_pct: f64,
    /// Series of one agent's refusals that had any.
    pub spells: u64,
    pub leaves: u64,
}

/// One fault, and how long reads felt it.
#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    pub fault: String,
    pub from_s: f64,
    pub until_s: Option<f64>,
    /// From its start to the last read at a peer that it touched which was refused or took 100 ms.
    pub recovery_ms: f64,
    /// As in [`InReach`], from just before its start until `give_up_ms` after its end. These count
    /// at any peer, since a silent one can hold up the others.
    pub longest_stall_ms: f64,
    pub late_or_refused: u64,
    /// All refills from 5 s before its start to 5 s after. The waits may be a quarter too high.
    pub refill_wait_ms: Quantiles,
}

pub(super) fn in_reach(run: &Run) -> InReach {
    let count = |what| run.totals.count(what);
    let percent = |reads: u64| 100.0 * reads as f64 / count(Count::InReach).max(1) as f64;
    let (late, refused) = (count(Count::InReachLate), count(Count::InReachRefused));
    let stuck = run.leaves.iter().filter(|leaf| leaf.parts.iter().any(|(_, own)| own.stuck));
    let examples =
        [Count::InReachLate, Count::InReachRefused].map(|it| run.totals.examples.get(&it));
    let stalls = run.totals.bins.values().map(|bin| bin.longest_stall);
    let in_time = count(Count::PlainInTime);
    InReach {
        reads: count(Count::InReach),
        late,
        refused,
        late_or_refused_pct: percent(late + refused),
        late_beyond_plain_pct: (in_time > 0)
            .then(|| 100.0 * count(Count::OnlyPlainInTime) as f64 / in_time as f64),
        longest_stall_ms: millis(stalls.max().unwrap_or(0)),
        stuck_windows: StuckWindows {
            reads: count(Count::StuckReads),
            reads_pct: percent(count(Count::StuckReads)),
            spells: count(Count::StuckSpells),
            leaves: stuck.count() as u64,
        },
        examples: examples.into_iter().flatten().cloned().collect(),
    }
}

pub(super) fn recoveries(run: &Run) -> Vec<Recovery> {
    let events = (0..)
        .zip(&run.world.faults)
        .filter(|(_, fault)| !matches!(fault.kind, FaultKind::Offline { .. }));
    let rows = events.map(|(position, fault)| {
        let whom = match fault.targets[..] {
            [Node::Grantor(member)] => format!("grantor-{member}"),
            [Node::Device(device)] => run.plan.devices[device as usize].name.to_string(),
            [.., Node::Grantor(_)] => format!("{} grantors", fault.targets.len()),
            [Node::Device(_), ..] => format!("{} devices", fault.targets.len()),
            _ => format!("{} grantors and devices", fault.targets.len()),
        };
        let until = run.totals.disturbed_until.get(&position).copied().unwrap_or(0);
        let step = |at: Micros| (at / bin_width(run.plan)) as u32;
        let around =
            step(fault.applying.saturating_sub(5 * SECOND))..step(fault.applying + 5 * SECOND);
        let mut refills = Histogram::default();
        run.totals.bins.range(around).for_each(|(_, bin)| refills.merge(&bin.refill_waits));
        let last = (fault.healed + run.plan.give_up).min(run.plan.duration).max(fault.applying);
        let felt = run.totals.bins.range(step(fault.applying.saturating_sub(LATE))..=step(last));
        Recovery {
            longest_stall_ms: millis(felt.clone().map(|it| it.1.longest_stall).max().unwrap_or(0)),
            late_or_refused: felt.map(|(_, bin)| bin.late_or_refused).sum(),
            refill_wait_ms: Quantiles::of(&refills),
            fault: format!("{} {whom}", fault.kind.word()),
            from_s: seconds(fault.applying),
            until_s: (fault.healed < NEVER).then(|| seconds(fault.healed)),
            recovery_ms: millis(until.saturating_sub(fault.applying)),
        }
    });
    rows.collect()
}
