//! How many spare units a line keeps.
//!
//! A leaf has 64 units for all its peers. Spare units on one peer are missing at the next, and are
//! stuck if that peer falls silent. So a line keeps what it spends in two refills plus one burst,
//! but no more than two units for each read of the reader's present stay, after its first. A stay
//! ends when the reader leaves or pauses, or when the leader recalls the units.

use std::time::Duration;

use crate::Time;

/// The reads that may arrive at once.
const BURST: u64 = 16;
/// A stay ends after a pause of this long, plus two refills.
const PAUSE: Duration = Duration::from_millis(50);
/// A distant peer holds this many units more than it spends in a refill, and unsent replies count.
/// Otherwise a thin link with a backlog would sit on most of a window for seconds.
const DISTANT_HEADROOM: u64 = 8;
/// Replies that are stuck on one connection must not stop the reads of another.
const DISTANT_MIN_ROOM: u64 = 2;

/// What the rule needs to know of the way to the grantors.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    /// How long a refill takes through the log.
    pub refill: Duration,
    pub distant: bool,
}

/// One line's recent reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    staying: bool,
    /// Those that were not announced.
    reads_in_stay: u64,
    /// Announced reads that have yet to come.
    announced: u8,
    /// The latest read, reply or announcement.
    latest: Time,
    /// Units spent in the last refill's time, and since `counted_from`.
    spent: [u64; 2],
    counted_from: Time,
}

impl Demand {
    pub fn on_read(&mut self, now: Time) {
        self.reads_in_stay += u64::from(self.announced == 0);
        self.announced = self.announced.saturating_sub(1);
        (self.staying, self.latest) = (true, now);
    }

    pub fn on_announcement(&mut self, now: Time, reads: u8) {
        self.announced = self.announced.saturating_add(reads);
        (self.staying, self.latest) = (true, now);
    }

    pub fn on_served(&mut self, now: Time) {
        self.spent[1] += 1;
        self.latest = now;
    }

    pub fn end_stay(&mut self) {
        (self.staying, self.reads_in_stay, self.announced) = (false, 0, 0);
    }

    /// Brings the figures up to `now`. A reader whose reads wait has not paused.
    pub fn pass_time(&mut self, now: Time, path: Path, reads_wait: bool) {
        if !reads_wait && self.pause_at(path).is_some_and(|at| at <= now) {
            self.end_stay();
        }
        let span = now.saturating_sub(self.counted_from);
        if span > path.refill {
            let spent = self.spent[1] as f64 * path.refill.div_duration_f64(span);
            (self.spent, self.counted_from) = ([spent.round() as u64, 0], now);
        }
    }

    pub fn latest(&self) -> Time {
        self.latest
    }

    /// When the stay ends if nothing more happens.
    pub fn pause_at(&self, path: Path) -> Option<Time> {
        self.staying.then(|| self.latest + PAUSE + 2 * path.refill)
    }

    /// The free units that the line should have. A lone read earns none.
    pub fn stock(&self, path: Path) -> u64 {
        let earned = (2 * self.reads_in_stay.saturating_sub(1)).min(2 * self.spent[0] + BURST);
        earned.max(self.announced.into()).min(self.room(path, 0))
    }

    /// The most units that the line may ask for, beyond those of `unsent` replies.
    pub fn room(&self, path: Path, unsent: u64) -> u64 {
        let room = (self.spent[0] + DISTANT_HEADROOM).saturating_sub(unsent);
        if path.distant { room.max(DISTANT_MIN_ROOM) } else { u64::MAX }
    }
}
