//! Where one machine's reads spent their time, in the load and in each phase.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::period::Period;
use crate::plan::DeviceIndex;
use crate::record::Read;
use crate::stages::Breakdown;
use crate::{Micros, Plan, SMALL_KIB};

/// A summary names so many of the peers that served its slowest reads.
const SLOW_PEERS: usize = 16;

/// The entitled reads that were due in one stretch of the load.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadTimes {
    pub reads: u64,
    pub last_ended: Micros,
    /// Of those up to [`SMALL_KIB`] that were served, however late.
    pub stages: Breakdown,
    /// How many of the slowest 1% of those each peer served.
    pub slow_peers: Vec<(DeviceIndex, u64)>,
}

/// The load after its warm-up, and then each phase.
pub(crate) fn stretches(plan: &Plan) -> impl Iterator<Item = (&str, Range<Micros>)> {
    let phases = plan.scenario.phases.iter().enumerate();
    let phases = phases.map(|(at, phase)| (phase.name.as_str(), plan.bounds(Period::Phase(at))));
    [("load", plan.warmup..plan.duration)].into_iter().chain(phases)
}

/// One for each of the [`stretches`]. A phase that names agents has only their reads.
pub(super) fn read_times(plan: &Plan, entitled: &[&Read]) -> Vec<ReadTimes> {
    let chosen = [None].into_iter().chain(plan.scenario.phases.iter().map(|it| it.agents.as_ref()));
    let of_stretch = stretches(plan).zip(chosen).map(|((_, bounds), names)| {
        let is_chosen =
            |agent: u32| names.is_none_or(|names| names.has(&plan.agent_group(agent).name));
        let is_within =
            |read: &&Read| bounds.contains(&read.scheduled) && read.agent.is_some_and(is_chosen);
        ReadTimes::of(entitled.iter().copied().filter(is_within))
    });
    of_stretch.collect()
}

impl ReadTimes {
    fn of<'a>(reads: impl Iterator<Item = &'a Read>) -> Self {
        let (mut times, mut waits) = (Self::default(), Vec::new());
        for read in reads {
            times.reads += 1;
            times.last_ended = times.last_ended.max(read.ended);
            if read.answer.bytes() > 0 && read.length <= SMALL_KIB << 10 {
                times.stages.add(&read.stages);
                waits.extend(read.peer.map(|peer| (Reverse(read.stages.total()), peer)));
            }
        }
        waits.sort_unstable();
        let mut counts = BTreeMap::new();
        for (_, peer) in &waits[..waits.len().div_ceil(100)] {
            *counts.entry(*peer).or_default() += 1;
        }
        times.slow_peers = counts.into_iter().collect();
        times.slow_peers.sort_by_key(|(_, count)| Reverse(*count));
        times.slow_peers.truncate(SLOW_PEERS);
        times
    }
}
