//! The figures on the machines themselves, which show whether they were the limit.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::checks::Run;
use crate::{Micros, SECOND, Strain};

/// The machines of the grantors, or of one group of devices, in one period.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Machines {
    pub count: usize,
    /// Over the whole run.
    pub starved: usize,
    pub busy_pct: Middle,
    pub stolen_pct: Middle,
    pub packets_per_s: Middle,
}

/// One figure over some machines.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Middle {
    pub median: f64,
    pub highest: f64,
}

/// By the name of the group. Empty unless each of the plan's machines ran by itself.
pub(super) fn machines(run: &Run, period: &Range<Micros>) -> BTreeMap<String, Machines> {
    let plan = run.plan;
    if run.parts.len() != plan.machines.len() || run.parts.len() == 1 {
        return BTreeMap::new();
    }
    let mut groups: BTreeMap<&str, BTreeSet<u32>> = BTreeMap::new();
    let grantors = plan.grantors.iter().map(|it| ("grantors", it.machine));
    let name = |group: usize| plan.scenario.devices[group].name.as_str();
    for (name, machine) in
        grantors.chain(plan.devices.iter().map(|it| (name(it.group), it.machine)))
    {
        groups.entry(name).or_default().insert(machine);
    }
    let seconds = (period.start / SECOND) as usize..period.end.div_ceil(SECOND) as usize;
    let figures =
        |(name, members): (&str, _)| Some((name.into(), Machines::of(run, &members, &seconds)?));
    groups.into_iter().filter_map(figures).collect()
}

impl Machines {
    fn of(run: &Run, members: &BTreeSet<u32>, seconds: &Range<usize>) -> Option<Self> {
        let parts = run.parts.iter().filter(|part| members.contains(&part.machine));
        let measured = parts.clone().filter_map(|part| part.strains.load.get(seconds.clone()));
        let middle = |figure: fn(&[Strain]) -> f64| {
            let mut all: Vec<f64> = measured.clone().map(figure).collect();
            all.sort_by(f64::total_cmp);
            Some(Middle { median: *all.get(all.len() / 2)?, highest: *all.last()? })
        };
        Some(Self {
            count: members.len(),
            starved: parts.filter(|part| part.strains.is_starved()).count(),
            busy_pct: middle(|seconds| Strain::percent(seconds, |it| it.busy))?,
            stolen_pct: middle(|seconds| Strain::percent(seconds, |it| it.stolen))?,
            packets_per_s: middle(|seconds| {
                seconds.iter().map(|it| it.packets).sum::<u64>() as f64 / seconds.len() as f64
            })?,
        })
    }
}

impl fmt::Display for Machines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, starved, busy_pct, stolen_pct, packets_per_s } = self;
        write!(
            f,
            "{starved} of {count} starved; median (highest) % busy {busy_pct}, % stolen \
             {stolen_pct}, packets/s {packets_per_s}"
        )
    }
}

impl fmt::Display for Middle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0} ({:.0})", self.median, self.highest)
    }
}
