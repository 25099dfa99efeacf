//! A job, which keeps its pace however long its reads wait, and chooses depots much as a client does.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_budget::{Leaf, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use super::noise::about;

const BURST: u32 = 4;
/// A job has one depot until it has made this many reads.
const BUSY_READS: u64 = 24;
const OPEN_READS: usize = 64;
const READS_IN_A_FOLDER: u32 = 20;
const MEAN_LIFE: Duration = Duration::from_secs(45);

pub struct Job {
    pub leaf: Leaf,
    pub lanes: [Lane; 3],
    pub ends_at: Time,
    pub sent: u64,
    /// When each unsent read was due.
    pub backlog: VecDeque<Time>,
    rate: f64,
    next_burst: Time,
    /// The depot that its present folder likes least.
    spared: usize,
}

#[derive(Default)]
pub struct Lane {
    pub peer: usize,
    pub open: usize,
    /// What the last reply said was left.
    pub units: usize,
    pub told_depots: u8,
}

impl Job {
    pub fn new(leaf: Leaf, starts: Time, peers: usize, random: &mut StdRng) -> Self {
        let depots = rand::seq::index::sample(random, peers, 3);
        Self {
            leaf,
            lanes: [0, 1, 2].map(|it| Lane { peer: depots.index(it), ..Lane::default() }),
            ends_at: starts + about(random, MEAN_LIFE),
            sent: 0,
            backlog: VecDeque::new(),
            rate: random.random_range(300.0..800.0),
            next_burst: starts,
            spared: 0,
        }
    }

    /// Puts the reads that are due in the backlog. The job runs `pace` times as fast as usual.
    pub fn make_reads(&mut self, now: Time, pace: f64, random: &mut StdRng) {
        while self.next_burst <= now {
            let burst = (1..).find(|_| random.random_ratio(1, BURST)).unwrap();
            self.backlog.extend((0..burst).map(|_| now));
            let mean = Duration::from_secs_f64(f64::from(BURST) / (self.rate * pace));
            self.next_burst += about(random, mean);
        }
    }

    pub fn depots(&self) -> u8 {
        if self.sent + (self.backlog.len() as u64) < BUSY_READS { 1 } else { 3 }
    }

    /// The next read that may be sent: its lane, and when it was due.
    pub fn next_read(&mut self, random: &mut StdRng) -> Option<(usize, Time)> {
        self.backlog.front()?;
        let depots = usize::from(self.depots());
        let with_room = (0..depots).filter(|it| self.lanes[*it].open < OPEN_READS / depots + 2);
        let chosen = with_room.min_by_key(|it| {
            let Lane { open, units, .. } = self.lanes[*it];
            (open > 0 && open >= units, open < units && *it == self.spared, open)
        })?;
        if random.random_ratio(1, READS_IN_A_FOLDER) {
            self.spared = random.random_range(0..3);
        }
        self.lanes[chosen].open += 1;
        self.sent += 1;
        Some((chosen, self.backlog.pop_front()?))
    }
}
