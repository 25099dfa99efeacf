//! The figures of a report. Unless one says otherwise, it leaves out the warm-up.

use std::collections::BTreeMap;

use serde::Serialize;

use super::faults::{InReach, Recovery, in_reach, recoveries};
use super::group::GroupFigures;
use super::periods::{PeriodFigures, Server, periods};
use super::refills::{Refills, refills};
use super::time::{Stretch, stretches_of};
use crate::checks::Run;
use crate::summary::{Count, SIZE_CLASSES, Wait, bin_width};
use crate::{Histogram, Micros, SECOND, SMALL_KIB};

/// Every figure. Waits run from the scheduled instant to the last verified byte.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub duration_s: f64,
    pub warmup_s: f64,
    pub machines: usize,
    /// The largest measured error of a machine's clock.
    pub clock_error_ms: f64,
    pub reads_per_s: f64,
    pub bytes_per_s: f64,
    /// Entitled reads that were refused, failed or late, with no settling time excused.
    pub misses: u64,
    /// The same in the warm-up, which for a cold start is worth knowing.
    pub warmup_misses: u64,
    pub misses_by_cause: BTreeMap<String, u64>,
    /// The first miss of each cause.
    pub miss_examples: Vec<String>,
    /// The share of leaves with entitled reads that missed at least one.
    pub jobs_with_a_miss: f64,
    pub in_reach: InReach,
    pub wait_ms: Quantiles,
    pub wait_ms_by_group: Vec<(String, Quantiles)>,
    pub wait_ms_by_size: Vec<(String, Quantiles)>,
    pub wait_ms_up_to_64_kib: Quantiles,
    /// The start and the waits of the second with the highest p99.
    pub worst_second: Option<(u64, Quantiles)>,
    /// With the warm-up, and from when the read was sent.
    pub first_read_ms: Quantiles,
    /// The first burst under each job that began after the warm-up, from when it was due or, if
    /// that is later, when the job's capability was made.
    pub new_job_ms: Quantiles,
    /// The same, with the time from the call to `delegate` until the capability was made.
    pub job_start_ms: Quantiles,
    /// Reads up to 64 KiB, but for each agent's first burst under a capability.
    pub after_first_burst_ms: Quantiles,
    /// Those of a job that fell due after its delegation. Earlier ones can only wait for that.
    pub after_delegation_ms: Quantiles,
    pub control_after_first_burst_ms: Option<Quantiles>,
    pub times_control_after_first_burst: Option<Ratios>,
    /// Reads in the first second of agents that start in step, warm-up or not.
    pub first_second_ms: Option<Quantiles>,
    pub generator_late_ms: Quantiles,
    /// From serving peers' places to the leader and back, under the load.
    pub round_trip_ms: Quantiles,
    /// A small durable write on the grantors' disks, with `fsync_ms`.
    pub sync_ms: Quantiles,
    /// The same schedule against a plain range server, if that was run.
    pub control_wait_ms: Option<Quantiles>,
    /// `wait_ms` divided by those waits.
    pub times_control: Option<Ratios>,
    /// The same two for reads up to 64 KiB.
    pub control_wait_ms_up_to_64_kib: Option<Quantiles>,
    pub times_control_up_to_64_kib: Option<Ratios>,
    pub per_core: BTreeMap<&'static str, PerCore>,
    pub refills: Refills,
    pub revoke_wait_ms: Quantiles,
    pub leak: Leaks,
    pub revocations: Vec<Revoked>,
    /// Units never served, of counts that ran out.
    pub lost_budget: u64,
    /// Every fault but offline spells.
    pub faults: Vec<Recovery>,
    pub group: GroupFigures,
    pub phases: Vec<PeriodFigures>,
    pub seconds: Vec<PeriodFigures>,
    pub servers: Vec<Server>,
    pub timeline: Vec<Step>,
    pub time: Vec<Stretch>,
}

/// Milliseconds. A miss is infinite.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Quantiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub longest: f64,
}

/// One set of waits over another.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ratios {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
}

/// What one role did with its CPU time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PerCore {
    pub cores_used: f64,
    pub reads_per_s: f64,
    pub bytes_per_s: f64,
}

/// Reads sent after an acknowledgment and served, over the whole run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Leaks {
    pub max_per_leaf: u64,
    pub total: u64,
    pub max_bytes_per_leaf: u64,
    pub bytes: u64,
    /// Reads that ended after it, whenever they were sent.
    pub ended_after: u64,
    /// The longest time from an acknowledgment to the end of a served read.
    pub last_ms: f64,
    /// How many leaves leaked each number of reads.
    pub leaves_by_reads: BTreeMap<u64, u64>,
    /// A summary left out some late reads, so the figures on revocations are lower bounds.
    pub lower_bounds: bool,
}

/// One acknowledged revocation.
#[derive(Clone, Debug, Serialize)]
pub struct Revoked {
    pub capability: String,
    pub acknowledged_s: f64,
    pub wait_ms: f64,
    /// Reads sent between the request and the acknowledgment, and served.
    pub served_in_between: u64,
    pub receipt: u64,
    pub leaked: u64,
    pub leaked_bytes: u64,
    pub ended_after: u64,
    pub last_ms: f64,
}

/// One step of the plots, warm-up included. Its waits may be a quarter too high.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Step {
    pub from_s: f64,
    pub scheduled_per_s: f64,
    pub served_per_s: f64,
    pub misses_per_s: f64,
    pub late_or_refused_per_s: f64,
    pub longest_stall_ms: f64,
    pub refills_per_s: f64,
    pub wait_ms: Quantiles,
    pub refill_wait_ms: Quantiles,
    /// Up to the end of this step.
    pub leaked: u64,
}

impl Figures {
    pub(super) fn of(run: &Run) -> Self {
        let (plan, totals) = (run.plan, &run.totals);
        let steady = seconds(plan.duration - plan.warmup);
        let (reads, bytes) =
            (totals.count(Count::SteadyReads) as f64, totals.count(Count::SteadyBytes) as f64);
        let of = |kinds: &[Wait]| Quantiles::of(&totals.waits(|wait| kinds.contains(&wait)));
        let entitled = totals.waits(|wait| matches!(wait, Wait::Group(_) | Wait::GroupSettling(_)));
        let wait_ms = Quantiles::of(&entitled);
        let small =
            totals.waits(|wait| matches!(wait, Wait::Size(at) if SIZE_CLASSES[at] <= SMALL_KIB));
        let small = Quantiles::of(&small);
        let if_any = |kinds: &[Wait]| Some(of(kinds)).filter(|waits| waits.count > 0);
        let plain = if_any(&[Wait::ControlSmall, Wait::ControlLarge]);
        let plain_small = if_any(&[Wait::ControlSmall]);
        let (later, plain_later) =
            (of(&[Wait::AfterFirstBurst]), if_any(&[Wait::ControlAfterFirstBurst]));
        let groups = plan.scenario.agents.iter().enumerate();
        let groups = groups.map(|(at, group)| {
            (group.name.clone(), of(&[Wait::Group(at), Wait::GroupSettling(at)]))
        });
        let sizes = SIZE_CLASSES.iter().enumerate().map(|(at, kib)| match *kib {
            u32::MAX => (format!("over {} KiB", SIZE_CLASSES[at - 1]), of(&[Wait::Size(at)])),
            kib => (format!("up to {kib} KiB"), of(&[Wait::Size(at)])),
        });
        let cpu = [
            ("peers", totals.cpu.peers),
            ("grantors", totals.cpu.grantors),
            ("clients", totals.cpu.clients),
        ];
        let per_core = cpu.into_iter().filter(|(_, used)| *used > 0.0).map(|(role, used)| {
            (
                role,
                PerCore {
                    cores_used: used / steady,
                    reads_per_s: reads / used,
                    bytes_per_s: bytes / used,
                },
            )
        });
        let (revoke_wait_ms, revocations) = revocations(run);
        let is_miss = |what: &Count| matches!(what, Count::Miss(_));
        let (phases, each_second, servers) = periods(run);
        Self {
            duration_s: seconds(plan.duration),
            warmup_s: seconds(plan.warmup),
            machines: run.parts.len(),
            clock_error_ms: millis(
                run.parts.iter().map(|part| part.clock_error).max().unwrap_or(0),
            ),
            reads_per_s: reads / steady,
            bytes_per_s: bytes / steady,
            misses: entitled.misses(),
            warmup_misses: totals.count(Count::WarmupMisses),
            misses_by_cause: misses_by_cause(run),
            miss_examples: totals
                .examples
                .iter()
                .filter(|(what, _)| is_miss(what))
                .map(|(_, e)| e.clone())
                .collect(),
            in_reach: in_reach(run),
            jobs_with_a_miss: jobs_with_a_miss(run),
            wait_ms,
            wait_ms_by_group: groups.filter(|(_, waits)| waits.count > 0).collect(),
            wait_ms_by_size: sizes.filter(|(_, waits)| waits.count > 0).collect(),
            wait_ms_up_to_64_kib: small,
            worst_second: worst_second(run),
            first_read_ms: Quantiles::of(&totals.waits(|wait| matches!(wait, Wait::FirstRead(_)))),
            new_job_ms: of(&[Wait::NewJob]),
            job_start_ms: of(&[Wait::JobStart]),
            after_first_burst_ms: later,
            after_delegation_ms: of(&[Wait::AfterDelegation]),
            control_after_first_burst_ms: plain_later,
            times_control_after_first_burst: plain_later.map(|plain| later.over(plain)),
            generator_late_ms: of(&[Wait::Lateness]),
            first_second_ms: if_any(&[Wait::FirstSecond]),
            round_trip_ms: of(&[Wait::RoundTrip]),
            sync_ms: of(&[Wait::Sync]),
            control_wait_ms: plain,
            times_control: plain.map(|plain| wait_ms.over(plain)),
            control_wait_ms_up_to_64_kib: plain_small,
            times_control_up_to_64_kib: plain_small.map(|plain| small.over(plain)),
            per_core: per_core.collect(),
            refills: refills(run, steady),
            revoke_wait_ms,
            leak: leaks(run),
            revocations,
            lost_budget: run.dry_accounts().values().map(|account| account.left).sum(),
            faults: recoveries(run),
            group: GroupFigures::of(run),
            phases,
            seconds: each_second,
            servers,
            timeline: timeline(run),
            time: stretches_of(run),
        }
    }
}

impl Quantiles {
    pub(super) fn of(waits: &Histogram) -> Self {
        let [p50, p99, p999, longest] =
            [0.5, 0.99, 0.999, 1.0].map(|share| waits.quantile_ms(share));
        Self { count: waits.count(), p50, p99, p999, longest }
    }

    pub(crate) fn over(self, other: Self) -> Ratios {
        Ratios {
            p50: self.p50 / other.p50,
            p99: self.p99 / other.p99,
            p999: self.p999 / other.p999,
        }
    }
}

fn misses_by_cause(run: &Run) -> BTreeMap<String, u64> {
    let causes = run.totals.counts.iter().filter_map(|(what, count)| match what {
        Count::Miss(cause) if *count > 0 => Some((cause.to_string(), *count)),
        _ => None,
    });
    causes.collect()
}

fn jobs_with_a_miss(run: &Run) -> f64 {
    let jobs = run
        .leaves
        .iter()
        .filter_map(|leaf| leaf.parts.iter().filter_map(|(_, own)| own.missed).max());
    let (missed, all) =
        jobs.fold((0, 0), |(missed, all), miss| (missed + u32::from(miss), all + 1));
    f64::from(missed) / f64::from(all.max(1))
}

fn worst_second(run: &Run) -> Option<(u64, Quantiles)> {
    let mut by_second: BTreeMap<u64, Histogram> = BTreeMap::new();
    for (step, bin) in &run.totals.bins {
        let from = u64::from(*step) * bin_width(run.plan);
        if from >= run.plan.warmup {
            by_second.entry(from / SECOND).or_default().merge(&bin.waits);
        }
    }
    let all = by_second.iter().map(|(second, waits)| (*second, Quantiles::of(waits)));
    all.max_by(|a, b| a.1.p99.total_cmp(&b.1.p99))
}

fn leaks(run: &Run) -> Leaks {
    let mut all = Leaks::default();
    for (_, leak) in run.leaks_by_leaf() {
        all.max_per_leaf = all.max_per_leaf.max(leak.units);
        all.total += leak.units;
        all.max_bytes_per_leaf = all.max_bytes_per_leaf.max(leak.bytes);
        all.bytes += leak.bytes;
        all.ended_after += leak.ended_after;
        all.last_ms = all.last_ms.max(millis(leak.last));
        *all.leaves_by_reads.entry(leak.units).or_default() += 1;
        all.lower_bounds |= leak.cut;
    }
    all
}

fn revocations(run: &Run) -> (Quantiles, Vec<Revoked>) {
    let mut waits = Histogram::default();
    for (_, revocation) in run.revocations.values().flatten() {
        match revocation.acknowledged {
            Some(at) => waits.add(at.saturating_sub(revocation.sent), 1),
            None => waits.add_misses(1),
        }
    }
    let rows = run.leaks_by_revocation().into_iter().map(|(revocation, leak)| {
        let acknowledged = revocation.acknowledged.unwrap_or_default();
        Revoked {
            capability: run.name(revocation.cap),
            acknowledged_s: seconds(acknowledged),
            wait_ms: millis(acknowledged.saturating_sub(revocation.sent)),
            served_in_between: leak.in_between,
            receipt: revocation.outstanding,
            leaked: leak.units,
            leaked_bytes: leak.bytes,
            ended_after: leak.ended_after,
            last_ms: millis(leak.last),
        }
    });
    (Quantiles::of(&waits), rows.collect())
}

fn timeline(run: &Run) -> Vec<Step> {
    let width = bin_width(run.plan);
    let mut leaked = vec![0; run.plan.duration.div_ceil(width).max(1) as usize];
    let last = leaked.len() - 1;
    run.leaked_reads().for_each(|(at, units)| leaked[last.min((at / width) as usize)] += units);
    let mut so_far = 0;
    let steps = (0..).zip(leaked).map(|(step, leaked)| {
        let bin = run.totals.bins.get(&step).cloned().unwrap_or_default();
        let from = u64::from(step) * width;
        let rate = |count: u64| count as f64 / seconds(width);
        so_far += leaked;
        Step {
            from_s: seconds(from),
            scheduled_per_s: rate(bin.scheduled),
            served_per_s: rate(bin.served),
            misses_per_s: rate(bin.waits.misses()),
            late_or_refused_per_s: rate(bin.late_or_refused),
            longest_stall_ms: millis(bin.longest_stall),
            refills_per_s: rate(bin.refills),
            wait_ms: Quantiles::of(&bin.waits),
            refill_wait_ms: Quantiles::of(&bin.refill_waits),
            leaked: so_far,
        }
    });
    steps.collect()
}

pub(super) fn seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}

pub(super) fn millis(time: Micros) -> f64 {
    time as f64 / 1e3
}
