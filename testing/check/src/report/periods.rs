//! The figures of each phase, each second and each server. They include the warm-up.

use std::collections::BTreeMap;
use std::fmt;

use countdown_model::escape;
use serde::Serialize;

use super::Quantiles;
use super::figures::seconds;
use super::machines::{Machines, machines};
use crate::SECOND;
use crate::checks::Run;
use crate::period::{Felt, Period, Tally};
use crate::plan::DeviceIndex;
use crate::record::Work;
use crate::scenario::Plain;

/// The figures of one phase or second. A second's waits may be a quarter too high.
#[derive(Clone, Debug, Serialize)]
pub struct PeriodFigures {
    #[serde(skip_serializing_if = "String::is_empty")]
    pub name: String,
    pub from_s: f64,
    pub until_s: f64,
    /// The phase's `agents`, or all.
    #[serde(flatten)]
    pub readers: Readers,
    pub groups: BTreeMap<String, Readers>,
    /// The same readers at plain range servers, if the control run covered the whole period.
    pub plain: BTreeMap<Plain, Readers>,
    /// These are for all agents. The share of served reads that waited for a refill.
    pub waited_for_units_pct: f64,
    pub refills_per_100_reads: f64,
    /// Reads that another peer served than the one that served the leaf's read before.
    pub moves_per_100_reads: f64,
    /// The servers' own requests to other peers, and the mean server's bytes from them.
    pub fetches_per_100_reads: f64,
    pub fetched_mb_per_s: f64,
    pub server_mb_per_s: Spread,
    pub server_cores: Spread,
    /// Absent if no machine was starved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unstarved: Option<Unstarved>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub machines: BTreeMap<String, Machines>,
}

/// A period's waits without the readers on starved machines. Starved servers stay in.
#[derive(Clone, Debug, Serialize)]
pub struct Unstarved {
    #[serde(flatten)]
    pub readers: Readers,
    pub plain: BTreeMap<Plain, Readers>,
}

/// What entitled reads met with.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Readers {
    pub reads: u64,
    /// Of reads up to 64 KiB.
    pub wait_ms: Quantiles,
    /// Reads of any size that took 200 ms or more, or were missed.
    pub late_pct: f64,
    /// Reads of any size that a mirror lacked. All others are hits.
    pub cache_miss_pct: f64,
    /// The two parts of `wait_ms`.
    pub hit_wait_ms: Quantiles,
    pub cache_miss_wait_ms: Quantiles,
}

/// One figure over the servers.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub busiest: f64,
    pub busiest_over_mean: f64,
}

/// One serving peer that ran as a process, over the whole load.
#[derive(Clone, Debug, Serialize)]
pub struct Server {
    pub name: String,
    pub mb_per_s: f64,
    pub cores: f64,
    /// When the scenario began to slow it, and to what share of its speed.
    pub slowed: Vec<(f64, f64)>,
    pub reads_each_second: Vec<u64>,
}

/// The figures of the phases, the seconds and the servers.
pub(super) fn periods(run: &Run) -> (Vec<PeriodFigures>, Vec<PeriodFigures>, Vec<Server>) {
    let mut work: BTreeMap<DeviceIndex, Vec<Work>> = BTreeMap::new();
    let length = run.plan.duration.div_ceil(SECOND);
    for (period, tally) in &run.totals.periods {
        let Period::Second(second) = *period else { continue };
        for (server, done) in &tally.servers {
            let idle = || vec![Work::default(); length as usize];
            work.entry(*server).or_insert_with(idle)[second as usize] = *done;
        }
    }
    let figures = |period| PeriodFigures::of(run, period, work.len());
    (
        (0..run.plan.scenario.phases.len()).map(Period::Phase).map(figures).collect(),
        (0..length).map(Period::Second).map(figures).collect(),
        work.iter().map(|(device, work)| Server::of(run, *device, work)).collect(),
    )
}

impl PeriodFigures {
    fn of(run: &Run, period: Period, servers: usize) -> Self {
        let (scenario, bounds, empty) =
            (&run.plan.scenario, run.plan.bounds(period), Tally::default());
        let tally = run.totals.periods.get(&period).unwrap_or(&empty);
        let phase = if let Period::Phase(at) = period { Some(&scenario.phases[at]) } else { None };
        let name = |group: usize| &scenario.agents[group].name;
        let readers = |groups: &BTreeMap<usize, Felt>| {
            let chosen = phase.and_then(|phase| phase.agents.as_ref());
            let mut sum = Felt::default();
            let groups = groups.iter().filter(|it| chosen.is_none_or(|all| all.has(name(*it.0))));
            groups.for_each(|(_, felt)| sum.merge(felt));
            Readers::of(&sum)
        };
        let spread = |figure: fn(&Work) -> u64| {
            let rate = |work| figure(work) as f64 / (bounds.end - bounds.start) as f64;
            let rates = tally.servers.values().map(rate);
            let mean = rates.clone().fold(0.0, |sum, rate| sum + rate) / servers.max(1) as f64;
            let busiest = rates.fold(0.0, f64::max);
            Spread { mean, busiest, busiest_over_mean: busiest / mean.max(f64::MIN_POSITIVE) }
        };
        let groups = tally.groups.iter().map(|(at, felt)| (name(*at).clone(), Readers::of(felt)));
        let plain = |tally: &Tally| {
            tally.plain.iter().map(|(plain, groups)| (*plain, readers(groups))).collect()
        };
        Self {
            name: phase.map(|phase| phase.name.clone()).unwrap_or_default(),
            from_s: seconds(bounds.start),
            until_s: seconds(bounds.end),
            readers: readers(&tally.groups),
            groups: groups.collect(),
            plain: plain(tally),
            waited_for_units_pct: percent(tally.waited, tally.served),
            refills_per_100_reads: percent(tally.refills, tally.served),
            moves_per_100_reads: percent(tally.moves, tally.served),
            fetches_per_100_reads: percent(
                tally.servers.values().map(|it| it.fetches).sum(),
                tally.served,
            ),
            fetched_mb_per_s: spread(|work| work.bytes_fetched).mean,
            server_mb_per_s: spread(|work| work.bytes),
            server_cores: spread(|work| work.cpu),
            unstarved: unstarved(run, period)
                .map(|tally| Unstarved { readers: readers(&tally.groups), plain: plain(&tally) }),
            machines: machines(run, &bounds),
        }
    }
}

/// What the machines that were not starved saw in a period, unless those are all or none.
fn unstarved(run: &Run, period: Period) -> Option<Tally> {
    let kept = Vec::from_iter(run.parts.iter().filter(|part| !part.strains.is_starved()));
    (1..run.parts.len()).contains(&kept.len()).then(|| {
        let mut sum = Tally::default();
        let tallies = kept.iter().filter_map(|part| part.totals.periods.get(&period));
        tallies.for_each(|tally| sum.merge(tally));
        sum
    })
}

impl Readers {
    fn of(felt: &Felt) -> Self {
        let mut waits = felt.hit_waits.clone();
        waits.merge(&felt.cache_miss_waits);
        Self {
            reads: felt.reads,
            wait_ms: Quantiles::of(&waits),
            late_pct: percent(felt.late, felt.reads),
            cache_miss_pct: percent(felt.cache_misses, felt.reads),
            hit_wait_ms: Quantiles::of(&felt.hit_waits),
            cache_miss_wait_ms: Quantiles::of(&felt.cache_miss_waits),
        }
    }
}

impl Server {
    fn of(run: &Run, device: DeviceIndex, work: &[Work]) -> Self {
        let device = &run.plan.devices[device as usize];
        let rate = |figure: fn(&Work) -> u64| {
            work.iter().map(figure).sum::<u64>() as f64 / run.plan.duration as f64
        };
        Self {
            name: device.name.to_string(),
            mb_per_s: rate(|work| work.bytes),
            cores: rate(|work| work.cpu),
            slowed: device.slow.iter().map(|spell| (seconds(spell.from), spell.factor)).collect(),
            reads_each_second: work.iter().map(|work| work.reads).collect(),
        }
    }
}

impl fmt::Display for PeriodFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { from_s, until_s, readers, server_mb_per_s: bytes, server_cores: cores, .. } =
            self;
        writeln!(f, "phase {} ({from_s} to {until_s} s): {readers}", escape(&self.name))?;
        for (name, group) in self.groups.iter().filter(|_| self.groups.len() > 1) {
            writeln!(f, "  {}: {group}", escape(name))?;
        }
        if readers.cache_miss_pct > 0.0 {
            let Readers { hit_wait_ms, cache_miss_pct, cache_miss_wait_ms, .. } = readers;
            writeln!(
                f,
                "  hits: {hit_wait_ms}; {cache_miss_pct:.2}% cache misses: {cache_miss_wait_ms}"
            )?;
            let Self { fetches_per_100_reads: fetches, fetched_mb_per_s: rate, .. } = self;
            writeln!(
                f,
                "  {fetches:.1} fetches for each 100 reads; {rate:.1} MB/s to the mean server"
            )?;
        }
        compare(f, "  ", readers, &self.plain)?;
        if let Some(Unstarved { readers, plain }) = &self.unstarved {
            writeln!(f, "  without readers on starved machines: {readers}")?;
            compare(f, "    ", readers, plain)?;
        }
        for (name, machines) in &self.machines {
            writeln!(f, "  machines of {}: {machines}", escape(name))?;
        }
        writeln!(
            f,
            "  {:.1}% waited for units; {:.1} refills and {:.2} moves for each 100 reads",
            self.waited_for_units_pct, self.refills_per_100_reads, self.moves_per_100_reads
        )?;
        write!(
            f,
            "  busiest server: {:.1} MB/s, {:.2}x the mean; {:.2} cores, {:.2}x",
            bytes.busiest, bytes.busiest_over_mean, cores.busiest, cores.busiest_over_mean
        )
    }
}

fn compare(
    f: &mut fmt::Formatter<'_>,
    indent: &str,
    ours: &Readers,
    plain: &BTreeMap<Plain, Readers>,
) -> fmt::Result {
    plain.iter().try_for_each(|(plain, theirs)| {
        let times = ours.wait_ms.over(theirs.wait_ms);
        writeln!(f, "{indent}plain, {plain}: {theirs}; ours {:.2}x, {:.2}x", times.p50, times.p99)
    })
}

impl fmt::Display for Readers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reads, wait_ms, late_pct, cache_miss_pct, .. } = self;
        write!(f, "{wait_ms}, longest {:.0}; {late_pct:.3}% late of {reads}", wait_ms.longest)?;
        if *cache_miss_pct > 0.0 {
            write!(f, "; {cache_miss_pct:.2}% cache misses")
        } else {
            Ok(())
        }
    }
}

fn percent(part: u64, all: u64) -> f64 {
    100.0 * part as f64 / all.max(1) as f64
}
