//! Where the time went in each step of the set-up and each stretch of the load: that of the reads,
//! that of the machines, and who was last.

mod tables;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use crate::checks::Run;
use crate::period::Period;
use crate::plan::DeviceIndex;
use crate::stages::Breakdown;
use crate::summary::time::stretches;
use crate::{Micros, Program, SECOND, SetUp, Stage, Step, Strain, Summary, Usage};

/// So many of the last machines, and of the slowest servers, are named.
const NAMED: usize = 3;

/// A step of the set-up, the load after its warm-up, a phase, or the control runs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stretch {
    pub name: String,
    pub finished: Option<Finished>,
    pub last: Vec<Laggard>,
    /// By the groups that the machines have. In the set-up, the last tenth to finish are left out.
    pub machines: BTreeMap<String, Use>,
    pub programs: BTreeMap<Program, Cores>,
    pub reads: Option<ReadStages>,
    /// Those that served most of each machine's slowest 1% of reads.
    pub slow_servers: Vec<SlowServer>,
}

/// When half, 90% and all of the machines had finished. In the set-up, that is seconds since the first
/// began. In the load, it is seconds from the stretch's end until its last read had ended.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Finished {
    pub machines: usize,
    pub half_s: f64,
    pub most_s: f64,
    pub all_s: f64,
}

/// One of the last machines to finish.
#[derive(Clone, Debug, Serialize)]
pub struct Laggard {
    pub machine: u32,
    pub role: String,
    pub finished_s: f64,
    pub work_over_mean: f64,
    pub used: Use,
}

/// A server behind many of the slowest reads.
#[derive(Clone, Debug, Serialize)]
pub struct SlowServer {
    pub name: String,
    pub slowest_reads_pct: f64,
    pub work_over_mean: f64,
    /// The least share of its speed that the scenario left it.
    pub speed: f64,
    /// By its machine.
    pub used: Use,
}

/// How machines spent their processors' time. The first six add up to 100.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Use {
    pub machines: usize,
    pub computing_pct: f64,
    pub kernel_pct: f64,
    pub interrupts_pct: f64,
    pub disk_pct: f64,
    pub stolen_pct: f64,
    pub idle_pct: f64,
    /// The part of the time in which some thread waited for a processor.
    pub crowded_pct: f64,
    /// These are for the mean machine.
    pub busy_cores: f64,
    pub sent_mb_per_s: f64,
    pub disk_mb_per_s: f64,
}

/// What one kind of process used, on all machines together.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cores {
    pub user: f64,
    pub kernel: f64,
}

/// Mean milliseconds in each stage, of served reads up to 64 KiB.
#[derive(Clone, Debug, Serialize)]
pub struct ReadStages {
    /// The tenth of the reads around the median.
    pub typical: BTreeMap<Stage, f64>,
    pub slowest_1_pct: BTreeMap<Stage, f64>,
    pub slowest_tenth_pct: BTreeMap<Stage, f64>,
}

/// One machine in one stretch.
#[derive(Clone, Copy)]
struct Part<'a> {
    machine: u32,
    role: &'a str,
    strain: Strain,
    /// When it finished, and how much it had to do.
    done: Option<(f64, u64)>,
}

pub(super) fn stretches_of(run: &Run) -> Vec<Stretch> {
    let roles = roles(run);
    let part = |summary: &Summary, strain, done| {
        let role = roles.get(&summary.machine).map_or("none", String::as_str);
        Part { machine: summary.machine, role, strain, done }
    };
    let steps = || run.parts.iter().flat_map(|it| &it.strains.set_up);
    let began = |step: &Step| step.ended - 1_000 * step.strain.elapsed_ms as i64;
    let first = steps().map(|(_, step)| began(step)).min().unwrap_or(0);
    let mut all = Vec::new();
    for name in steps().map(|(name, _)| *name).collect::<BTreeSet<SetUp>>() {
        let parts = run.parts.iter().filter_map(|summary| {
            let step = summary.strains.set_up.get(&name)?;
            Some(part(summary, step.strain, Some(((step.ended - first) as f64 / 1e6, step.work))))
        });
        all.push(Stretch::of(&name.to_string(), parts.collect(), 0.9));
    }
    for (index, (name, bounds)) in stretches(run.plan).enumerate() {
        let seconds = (bounds.start / SECOND) as usize..bounds.end.div_ceil(SECOND) as usize;
        let parts = Vec::from_iter(run.parts.iter().map(|summary| {
            let strain = summary.strains.load.get(seconds.clone()).unwrap_or_default();
            let times = summary.read_times.get(index).filter(|it| it.reads > 0);
            let done =
                times.map(|it| (it.last_ended.saturating_sub(bounds.end) as f64 / 1e6, it.reads));
            part(summary, Strain::sum(strain.iter().copied()), done)
        }));
        all.push(Stretch {
            programs: programs(run, &seconds),
            reads: ReadStages::of(run, index),
            slow_servers: slow_servers(run, index, &bounds, &parts),
            ..Stretch::of(name, parts, 1.0)
        });
    }
    let control = run.parts.iter().filter(|it| !it.strains.control.is_empty());
    let control =
        Vec::from_iter(control.map(|it| part(it, Strain::sum(it.strains.control.clone()), None)));
    if !control.is_empty() {
        all.push(Stretch::of("plain servers", control, 1.0));
    }
    all
}

/// The groups on each machine of the run.
fn roles(run: &Run) -> BTreeMap<u32, String> {
    let plan = run.plan;
    let grantors = plan.grantors.iter().map(|it| (it.machine, "grantors"));
    let name = |group: usize| plan.scenario.devices[group].name.as_str();
    let mut groups: BTreeMap<u32, BTreeSet<&str>> = BTreeMap::new();
    for (machine, name) in
        grantors.chain(plan.devices.iter().map(|it| (it.machine, name(it.group))))
    {
        groups.entry(host_of(run, machine)).or_default().insert(name);
    }
    let role =
        |names| if run.parts.len() == 1 { "all".into() } else { Vec::from_iter(names).join("+") };
    groups.into_iter().map(|(host, names)| (host, role(names))).collect()
}

/// Where one of the plan's machines ran.
fn host_of(run: &Run, machine: u32) -> u32 {
    machine % run.parts.iter().map(|it| it.machine + 1).max().unwrap_or(1)
}

fn programs(run: &Run, seconds: &Range<usize>) -> BTreeMap<Program, Cores> {
    let mut sums: BTreeMap<Program, Usage> = BTreeMap::new();
    for (program, used) in run.parts.iter().flat_map(|it| &it.strains.programs) {
        let sum = sums.entry(*program).or_default();
        *sum =
            used.get(seconds.clone()).unwrap_or_default().iter().copied().fold(*sum, Usage::plus);
    }
    let cores = |ms: u64| ms as f64 / 1e3 / seconds.len().max(1) as f64;
    let of = |sum: Usage| Cores { user: cores(sum.user_ms), kernel: cores(sum.kernel_ms) };
    sums.into_iter().map(|(program, sum)| (program, of(sum))).collect()
}

fn slow_servers(
    run: &Run,
    index: usize,
    bounds: &Range<Micros>,
    parts: &[Part],
) -> Vec<SlowServer> {
    let times = || run.parts.iter().filter_map(|it| it.read_times.get(index));
    let mut counts: BTreeMap<DeviceIndex, u64> = BTreeMap::new();
    for (peer, count) in times().flat_map(|it| &it.slow_peers) {
        *counts.entry(*peer).or_default() += count;
    }
    let slowest: u64 = times().map(|it| it.stages.reads().div_ceil(100)).sum();
    let seconds =
        Period::Second(bounds.start / SECOND)..Period::Second(bounds.end.div_ceil(SECOND));
    let mut served: BTreeMap<DeviceIndex, u64> = BTreeMap::new();
    for (_, tally) in run.totals.periods.iter().filter(|it| seconds.contains(it.0)) {
        tally
            .servers
            .iter()
            .for_each(|(peer, work)| *served.entry(*peer).or_default() += work.reads);
    }
    let mean = ratio(served.values().sum(), served.len() as u64);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| Reverse(*count));
    let describe = |(peer, count): (DeviceIndex, u64)| {
        let device = run.plan.devices.get(peer as usize)?;
        let spells = device.slow.iter().filter(|spell| spell.from < bounds.end);
        let host = host_of(run, device.machine);
        Some(SlowServer {
            name: device.name.to_string(),
            slowest_reads_pct: 100.0 * ratio(count, slowest),
            work_over_mean: served.get(&peer).map_or(0.0, |reads| *reads as f64 / mean.max(1.0)),
            speed: spells.map(|spell| spell.factor).fold(1.0, f64::min),
            used: Use::of(&Vec::from_iter(parts.iter().filter(|it| it.machine == host).copied())),
        })
    };
    counts.into_iter().filter_map(describe).take(NAMED).collect()
}

impl Stretch {
    /// The machines' figures are of the share `counted` that finished first.
    fn of(name: &str, mut parts: Vec<Part>, counted: f64) -> Self {
        let time = |part: &Part| part.done.map_or(0.0, |(time, _)| time);
        parts.sort_by(|one, other| time(one).total_cmp(&time(other)));
        let done = Vec::from_iter(parts.iter().filter_map(|part| Some((part, part.done?))));
        let at = |share: f64| done[(done.len() as f64 * share).ceil() as usize - 1].1.0;
        let mean = ratio(done.iter().map(|(_, (_, work))| work).sum(), done.len() as u64);
        let last = done.iter().rev().take(NAMED).map(|&(part, (finished_s, work))| Laggard {
            machine: part.machine,
            role: part.role.into(),
            finished_s,
            work_over_mean: work as f64 / mean.max(f64::MIN_POSITIVE),
            used: Use::of(&[*part]),
        });
        let mut by_role: BTreeMap<&str, Vec<Part>> = BTreeMap::new();
        parts.iter().for_each(|part| by_role.entry(part.role).or_default().push(*part));
        let first = |all: &[Part]| Use::of(&all[..(all.len() as f64 * counted).ceil() as usize]);
        Self {
            name: name.into(),
            finished: (!done.is_empty()).then(|| Finished {
                machines: done.len(),
                half_s: at(0.5),
                most_s: at(0.9),
                all_s: at(1.0),
            }),
            last: last.collect(),
            machines: by_role.iter().map(|(role, all)| (role.to_string(), first(all))).collect(),
            ..Self::default()
        }
    }
}

impl Use {
    fn of(parts: &[Part]) -> Self {
        /// The kernel counts in hundredths of a second.
        const TICK_MS: u64 = 10;
        let sum = Strain::sum(parts.iter().map(|part| part.strain));
        let percent = |ticks| 100.0 * ratio(ticks, sum.all);
        let mb_per_s = |kib| 1.024 * ratio(kib, sum.elapsed_ms);
        Self {
            machines: parts.len(),
            computing_pct: percent(sum.busy.saturating_sub(sum.kernel + sum.interrupts)),
            kernel_pct: percent(sum.kernel),
            interrupts_pct: percent(sum.interrupts),
            disk_pct: percent(sum.disk),
            stolen_pct: percent(sum.stolen),
            idle_pct: percent(sum.all.saturating_sub(sum.busy + sum.disk + sum.stolen)),
            crowded_pct: 100.0 * ratio(sum.crowded_ms, sum.elapsed_ms),
            busy_cores: ratio(sum.busy * TICK_MS, sum.elapsed_ms),
            sent_mb_per_s: mb_per_s(sum.kib_sent),
            disk_mb_per_s: mb_per_s(sum.disk_kib),
        }
    }
}

impl ReadStages {
    fn of(run: &Run, index: usize) -> Option<Self> {
        let mut all = Breakdown::default();
        let times = run.parts.iter().filter_map(|it| it.read_times.get(index));
        times.for_each(|it| all.merge(&it.stages));
        (all.reads() > 0).then(|| Self {
            typical: all.mean_ms(0.45..0.55),
            slowest_1_pct: all.mean_ms(0.99..1.0),
            slowest_tenth_pct: all.mean_ms(0.999..1.0),
        })
    }
}

fn ratio(part: u64, all: u64) -> f64 {
    part as f64 / all.max(1) as f64
}
