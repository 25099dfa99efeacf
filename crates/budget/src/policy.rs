//! How many spare units a line keeps, and when it asks for more.
//!
//! A leaf has 64 units for all its peers, so spare units that sit on one peer are missing at the
//! next, and are lost to the leaf if that peer falls silent. A line therefore keeps what its own
//! rhythm of reads calls for, and gives it back as soon as that rhythm breaks.

use std::time::Duration;

use crate::Time;

/// Reads closer together than this are one burst.
const SAME_BURST: Duration = Duration::from_micros(200);
/// Stands in for the pauses that a young run has not shown yet.
const GUESSED_PAUSE: Duration = Duration::from_millis(8);
/// A run is over after this many of its usual pauses, within the two limits below.
const PAUSES_TO_END: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_millis(10);
/// Unless refills are slower still.
const MOST_PATIENCE: Duration = Duration::from_millis(50);
/// The least and the most units that one refill of spare units asks for.
const REFILL: (u64, u64) = (10, 24);
/// Older reads count for half once a run has this many.
const MEMORY: u32 = 256;

/// The choice of how much to cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Policy {
    /// Asks for each read as it comes. Only tests and the sweep use it, as a yardstick.
    NoCache,
    /// Keeps spare units for a leaf with a run of reads, and refills before they are gone.
    #[default]
    Adaptive,
}

/// A line's current run of reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Reads that nobody announced, and the pauses between their bursts.
    reads: u32,
    pauses: u32,
    /// From the first of those reads to the last.
    span: Duration,
    /// Announced reads that have yet to come.
    announced: u8,
    latest: Time,
    /// The run before this one was more than a lone read.
    habit: bool,
}

/// The free units that a line should have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stock {
    /// It asks for this many.
    pub full: u64,
    /// It asks once it has fewer than this.
    pub low: u64,
}

impl Demand {
    pub fn on_read(&mut self, now: Time) {
        let pause = now.saturating_sub(self.latest);
        self.latest += pause;
        if self.announced > 0 {
            self.announced -= 1;
            return;
        }
        if self.reads > 0 {
            self.span += pause;
            self.pauses += u32::from(pause > SAME_BURST);
        }
        self.reads += 1;
        if self.reads == MEMORY {
            (self.reads, self.pauses, self.span) = (MEMORY / 2, self.pauses / 2, self.span / 2);
        }
    }

    pub fn on_announcement(&mut self, now: Time, reads: u8) {
        self.latest = self.latest.max(now);
        self.announced = self.announced.saturating_add(reads);
    }

    /// Forgets the run, so that the line asks only for reads that wait.
    pub fn end(&mut self) {
        let habit = if self.reads == 0 { self.habit } else { self.reads > 1 };
        *self = Self { latest: self.latest, habit, ..Self::default() };
    }

    /// When the line was last read or announced.
    pub fn latest(&self) -> Time {
        self.latest
    }

    /// The pause after which the run counts as over.
    pub fn patience(&self, round_trip: Duration) -> Duration {
        let most = MOST_PATIENCE.max(round_trip * 5 / 2);
        let usual = (self.span + GUESSED_PAUSE) / (self.pauses + 1);
        if self.announced > 0 { most } else { (PAUSES_TO_END * usual).clamp(LEAST_PATIENCE, most) }
    }

    /// What the line should keep, given its `share` of the window.
    pub fn stock(&self, policy: Policy, share: u8, round_trip: Duration) -> Stock {
        let share = u64::from(share);
        match (policy, u64::from(self.announced)) {
            (Policy::NoCache, _) => Stock::default(),
            (_, 0) => self.guess(share, round_trip),
            (_, announced) if announced <= share => Stock { full: announced, low: announced },
            _ => Stock { full: share, low: share * 3 / 4 },
        }
    }

    /// A lone read earns no stock, and nor does a run that may well end before a refill returns.
    fn guess(&self, share: u64, round_trip: Duration) -> Stock {
        let (reads, span) = (u64::from(self.reads), self.span + GUESSED_PAUSE);
        if reads + u64::from(self.habit) < 2 || span < round_trip {
            return Stock::default();
        }
        let per_round_trip = reads * round_trip.as_micros() as u64 / span.as_micros() as u64;
        let burst = reads / u64::from(self.pauses + 1);
        let (low, refill) = (2 * per_round_trip + burst / 2, reads.clamp(REFILL.0, REFILL.1));
        let full = (low + refill).min(share);
        Stock { full, low: low.max(1).min(full - full / 8) }
    }
}
