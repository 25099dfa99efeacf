//! Where reads spent their time.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, Range};

use serde::{Deserialize, Serialize};

use crate::Micros;

/// A part of a read's wait, in the order in which they come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The lab took the read up late.
    Generator,
    /// Its job's capability was still being made.
    Delegation,
    Routes,
    Dial,
    /// In the reader, for a peer with room.
    Queue,
    /// At peers that refused it, or that it left.
    OtherPeers,
    /// The rest of the exchange: the wire, both kernels, both processes' waits for a processor, and
    /// the making and sending of the reply.
    Network,
    /// These four are at the peer, by its own word.
    Units,
    Fetch,
    Disk,
    Turn,
    /// From the reply's arrival until the caller had the verified bytes.
    Verify,
}

/// The microseconds that one read spent in each stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages([u32; Stage::ALL.len()]);

/// The stages of many reads, added up by the length of their waits, so that any machines' can be
/// merged and still show the slowest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Breakdown(BTreeMap<u8, Sums>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sums {
    reads: u64,
    micros: [Micros; Stage::ALL.len()],
}

impl Stage {
    pub const ALL: [Self; 12] = [
        Self::Generator,
        Self::Delegation,
        Self::Routes,
        Self::Dial,
        Self::Queue,
        Self::OtherPeers,
        Self::Network,
        Self::Units,
        Self::Fetch,
        Self::Disk,
        Self::Turn,
        Self::Verify,
    ];
}

impl Stages {
    pub fn total(&self) -> Micros {
        self.0.iter().copied().map(Micros::from).sum()
    }

    /// Gives `stage` the time from the end of those so far until `end`, after the read was due.
    pub fn extend_to(&mut self, stage: Stage, end: Micros) {
        let more = end.saturating_sub(self.total()).try_into().unwrap_or(u32::MAX);
        self[stage] = self[stage].saturating_add(more);
    }

    /// Moves up to `micros` from one stage to another.
    pub fn shift(&mut self, from: Stage, to: Stage, micros: u32) {
        let moved = micros.min(self[from]);
        self[from] -= moved;
        self[to] += moved;
    }
}

impl Breakdown {
    pub fn add(&mut self, stages: &Stages) {
        // Four classes to a doubling.
        let class = (4.0 * (stages.total().max(1) as f64).log2()) as u8;
        self.add_to(class, &Sums { reads: 1, micros: stages.0.map(Micros::from) });
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(class, sums)| self.add_to(*class, sums));
    }

    pub fn reads(&self) -> u64 {
        self.0.values().map(|sums| sums.reads).sum()
    }

    /// The mean of each stage, in ms, over the reads between two quantiles of their waits.
    pub fn mean_ms(&self, quantiles: Range<f64>) -> BTreeMap<Stage, f64> {
        let all = self.reads() as f64;
        let (from, to) = (quantiles.start * all, quantiles.end * all);
        let (mut means, mut before) = (BTreeMap::new(), 0.0);
        for Sums { reads, micros } in self.0.values() {
            let reads = *reads as f64;
            let within = ((before + reads).min(to) - from.max(before)).max(0.0);
            for (stage, sum) in Stage::ALL.into_iter().zip(micros) {
                *means.entry(stage).or_default() +=
                    *sum as f64 / reads * within / (to - from) / 1e3;
            }
            before += reads;
        }
        means
    }

    fn add_to(&mut self, class: u8, sums: &Sums) {
        let own = self.0.entry(class).or_default();
        own.reads += sums.reads;
        own.micros.iter_mut().zip(sums.micros).for_each(|(own, more)| *own += more);
    }
}

impl Index<Stage> for Stages {
    type Output = u32;

    fn index(&self, stage: Stage) -> &u32 {
        &self.0[stage as usize]
    }
}

impl IndexMut<Stage> for Stages {
    fn index_mut(&mut self, stage: Stage) -> &mut u32 {
        &mut self.0[stage as usize]
    }
}

impl std::fmt::Display for Stage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
