//! The one interval by which a crowded leader spaces its traffic. No clock of its own.
//!
//! A machine passes only so many packets, and the group's own wait in the same queue as the peers'.
//! The leader cannot see that queue, but every run can. So the interval follows the delay that three
//! quarters of the runs report: no busy peer or small band of liars can raise it.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_model::RunId;
use countdown_model::refill::Pace;

/// Each run's delay counts once in a round. That lasts one tick, or at most this many.
pub const TICK: Duration = Duration::from_millis(20);
const LONGEST_ROUND: u32 = 10;
/// Fewer runs cannot form a long queue, as each has only a few batches in flight.
const MIN_RUNS: usize = 8;
/// With fewer in a round, late answers are more likely due to distance, which pulses would add to.
const CROWD: usize = 64;
/// A healthy leader's answers are up to this late. The rest of a delay is a queue.
const HARMLESS: Duration = Duration::from_millis(1);
/// The interval starts from this, and at most doubles in a tick. So one stall hardly opens it.
const FIRST_STEP: Duration = Duration::from_micros(250);
/// A unit takes a gap or two to come back into the window. With a wider gap a fast reader would
/// fall ever further behind, and its waiting reads would keep the leader crowded.
const MAX_BATCH_GAP: Duration = Duration::from_millis(20);
/// It leaves half of a refill's promised 200 ms to the queue itself.
const MAX_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Interval {
    length: Duration,
    delays: BTreeMap<RunId, Duration>,
    /// How many runs the last round had.
    runs: usize,
    ticks: u32,
    ticks_without_queue: u32,
}

impl Interval {
    /// What runs must leave between the batches that they send directly.
    pub fn gap(&self) -> Duration {
        self.length.min(MAX_BATCH_GAP)
    }

    /// How long a notice that answers nothing waits for the next answer's packet. In a backlog each
    /// batch brings notices for many runs, and those alone would keep up a queue. It is half a gap
    /// short, so that the run's next batch can report the units that the notice brings.
    pub fn hold(&self) -> Duration {
        self.length - self.gap() / 2
    }

    /// Whether mergers would serve better.
    pub fn is_costly(&self) -> bool {
        self.length >= Pace::COSTLY
    }

    /// Whether pulses would.
    pub fn is_crowded(&self) -> bool {
        self.is_costly() && self.runs >= CROWD
    }

    /// Starts from the wide end, for a crowd that is known to be coming.
    pub fn widen(&mut self) {
        self.length = MAX_INTERVAL;
    }

    pub fn sample(&mut self, run: RunId, delay: Duration) {
        self.delays.insert(run, delay);
    }

    /// Ends the round once enough runs have been heard, which takes longer when the leader is slow.
    pub fn on_tick(&mut self) {
        self.ticks += 1;
        if self.delays.len() < MIN_RUNS && self.ticks < LONGEST_ROUND {
            return;
        }
        let mut delays = Vec::from_iter(std::mem::take(&mut self.delays).into_values());
        self.runs = delays.len();
        let delay = match self.runs {
            ..MIN_RUNS => Duration::ZERO,
            count => *delays.select_nth_unstable(count / 4).1,
        };
        for _ in 0..std::mem::take(&mut self.ticks) {
            self.adjust(delay.saturating_sub(HARMLESS));
        }
        tracing::trace!(runs = delays.len(), ?delay, interval = ?self.length, "a round has ended");
    }

    /// The interval narrows slowly at first, so that it stays near the limit that it has found, and
    /// then ever faster.
    fn adjust(&mut self, queue: Duration) {
        if queue.is_zero() {
            self.ticks_without_queue = (self.ticks_without_queue + 1).min(32);
            self.length = self.length * (64 - self.ticks_without_queue) / 64;
        } else {
            let step = (queue / 4).min(self.length + FIRST_STEP);
            (self.ticks_without_queue, self.length) = (0, (self.length + step).min(MAX_INTERVAL));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Plays ticks in which `late` runs report 100 ms, and `prompt` ones nothing.
    fn play(interval: &mut Interval, ticks: u32, late: u64, prompt: u64) {
        for _ in 0..ticks {
            (0..late).for_each(|run| interval.sample(run, 100 * MS));
            (0..prompt).for_each(|run| interval.sample(late + run, Duration::ZERO));
            interval.on_tick();
        }
    }

    #[test]
    fn a_standing_queue_widens_the_gap_and_its_end_closes_it() {
        let mut interval = Interval::default();
        play(&mut interval, 20, 40, 0);
        assert!(interval.gap() == MAX_BATCH_GAP && interval.is_costly());
        assert!(interval.hold() > 4 * MAX_BATCH_GAP && !interval.is_crowded());
        play(&mut interval, 1, CROWD as u64, 0);
        assert!(interval.is_crowded());
        play(&mut interval, 31, 0, 40);
        assert!(interval.gap() < MS / 50 && !interval.is_costly());
    }

    #[test]
    fn it_widens_even_if_the_leader_is_so_slow_that_it_hears_two_runs_in_a_tick() {
        let mut interval = Interval::default();
        for tick in 0..40 {
            (0..2).for_each(|run| interval.sample(2 * tick + run, 100 * MS));
            interval.on_tick();
        }
        assert!(interval.gap() == MAX_BATCH_GAP && interval.is_costly());
    }

    #[test]
    fn neither_a_few_runs_nor_a_minority_opens_it() {
        let mut interval = Interval::default();
        play(&mut interval, 2 * LONGEST_ROUND, MIN_RUNS as u64 - 1, 0);
        play(&mut interval, 20, 29, 11);
        assert_eq!(interval.gap(), Duration::ZERO);
    }

    #[test]
    fn one_stall_is_not_a_crowd() {
        let mut interval = Interval::default();
        play(&mut interval, 1, 40, 0);
        assert!(interval.gap() < HARMLESS);
        play(&mut interval, 2, 40, 0);
        for _ in 0..30 {
            play(&mut interval, 1, 0, 40);
            assert!(!interval.is_costly());
        }
    }
}
