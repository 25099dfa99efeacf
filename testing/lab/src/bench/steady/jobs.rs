//! When the jobs' reads arrive at one peer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use countdown_budget::Leaf;
use rand::RngExt;

/// The mean length of a burst of reads.
const BURST: u32 = 4;

pub struct Jobs {
    pub depots: u8,
    /// Each leaf that reads here, with its bursts a second.
    leaves: Vec<(Leaf, f64)>,
    due: BinaryHeap<Reverse<(Instant, usize)>>,
}

impl Jobs {
    /// The jobs of each of `peers`. The fastest job makes 8 reads for 3 of the slowest, and each of a
    /// job's depots gets half as many as the one before it.
    pub fn place(leaves: &[Leaf], peers: usize, depots: u8, rate: f64) -> Vec<Self> {
        let none = |_| Self { depots, leaves: Vec::new(), due: BinaryHeap::new() };
        let (mut placed, mut random) = (Vec::from_iter((0..peers).map(none)), rand::rng());
        let mean = rate / f64::from(BURST) / leaves.len() as f64;
        for leaf in leaves {
            let least = mean * random.random_range(3.0..8.0) / 5.5 / f64::from((1 << depots) - 1);
            let starts = Instant::now() + Duration::from_secs_f64(random.random());
            let chosen = rand::seq::index::sample(&mut random, peers, depots.into());
            for (rank, peer) in chosen.into_iter().enumerate() {
                let jobs: &mut Self = &mut placed[peer];
                jobs.due.push(Reverse((starts, jobs.leaves.len())));
                jobs.leaves.push((*leaf, least * f64::from(1 << rank)));
            }
        }
        placed
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.due.peek().map(|Reverse((due, _))| *due)
    }

    /// A burst that is due by `now`: whose it is, and how many reads.
    pub fn take_burst(&mut self, now: Instant) -> Option<(Leaf, u32)> {
        let mut first = self.due.peek_mut().filter(|first| first.0.0 <= now)?;
        let (leaf, rate) = self.leaves[first.0.1];
        first.0.0 += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        Some((leaf, rand::random_range(1..2 * BURST)))
    }
}
