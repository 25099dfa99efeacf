//! Figures are also kept for parts of the load: each second, and each phase of the scenario.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::plan::DeviceIndex;
use crate::record::Work;
use crate::scenario::Plain;
use crate::{Histogram, LATE, Micros, Plan, SECOND, SMALL_KIB, micros};

/// A part of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Period {
    Second(u64),
    /// A position in the scenario's phases.
    Phase(usize),
}

/// What happened in one period. A read belongs to the period in which it was due.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Entitled reads, by group of agents.
    pub groups: BTreeMap<usize, Felt>,
    /// The same reads at plain range servers.
    pub plain: BTreeMap<Plain, BTreeMap<usize, Felt>>,
    pub servers: BTreeMap<DeviceIndex, Work>,
    /// Scheduled reads that brought bytes, and those from another peer than the leaf's last.
    pub served: u64,
    pub moves: u64,
    pub refills: u64,
    /// Reads that waited for one of the refills.
    pub waited: u64,
}

/// What some readers felt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Felt {
    /// Of the reads up to [`SMALL_KIB`] that no mirror lacked, and of the others.
    pub hit_waits: Histogram,
    pub cache_miss_waits: Histogram,
    pub reads: u64,
    pub cache_misses: u64,
    /// Reads of any size that were late or missed.
    pub late: u64,
}

impl Plan {
    /// The periods that hold a moment.
    pub(crate) fn periods(&self, at: Micros) -> impl Iterator<Item = Period> {
        let phases = (0..self.scenario.phases.len()).map(Period::Phase);
        let all = [Period::Second(at / SECOND)].into_iter().chain(phases);
        all.filter(move |period| self.bounds(*period).contains(&at))
    }

    pub(crate) fn bounds(&self, period: Period) -> std::ops::Range<Micros> {
        let (from, until) = match period {
            Period::Second(second) => (second * SECOND, (second + 1) * SECOND),
            Period::Phase(index) => {
                let phase = &self.scenario.phases[index];
                (micros(phase.from_s), phase.until_s.map_or(self.duration, micros))
            }
        };
        from..until.min(self.duration)
    }
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        merge_groups(&mut self.groups, &other.groups);
        for (plain, groups) in &other.plain {
            merge_groups(self.plain.entry(*plain).or_default(), groups);
        }
        for (server, work) in &other.servers {
            *self.servers.entry(*server).or_default() += *work;
        }
        self.served += other.served;
        self.moves += other.moves;
        self.refills += other.refills;
        self.waited += other.waited;
    }

    /// Widens the histograms' buckets, to keep a summary small.
    pub fn coarsen(&mut self) {
        let plain = self.plain.values_mut().flat_map(BTreeMap::values_mut);
        for felt in self.groups.values_mut().chain(plain) {
            felt.hit_waits = felt.hit_waits.coarse();
            felt.cache_miss_waits = felt.cache_miss_waits.coarse();
        }
    }
}

impl Felt {
    /// `wait` is `None` for a miss.
    pub fn add(&mut self, length: u32, wait: Option<Micros>, cache_miss: bool) {
        self.reads += 1;
        self.late += u64::from(wait.is_none_or(|wait| wait >= LATE));
        self.cache_misses += u64::from(cache_miss);
        let waits = if cache_miss { &mut self.cache_miss_waits } else { &mut self.hit_waits };
        match wait {
            _ if length > SMALL_KIB << 10 => {}
            Some(wait) => waits.add(wait, 1),
            None => waits.add_misses(1),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.hit_waits.merge(&other.hit_waits);
        self.cache_miss_waits.merge(&other.cache_miss_waits);
        self.cache_misses += other.cache_misses;
        self.reads += other.reads;
        self.late += other.late;
    }
}

fn merge_groups(own: &mut BTreeMap<usize, Felt>, other: &BTreeMap<usize, Felt>) {
    other.iter().for_each(|(group, felt)| own.entry(*group).or_default().merge(felt));
}
