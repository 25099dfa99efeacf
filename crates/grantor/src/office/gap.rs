//! How far apart runs must keep the batches that they send the leader directly. No clock of its own.
//!
//! A machine passes only so many packets, and the group's own wait in the same queue as the peers'.
//! The leader cannot see that queue, but every run can. So the gap follows the delay that three
//! quarters of the runs report: no busy peer, hiccup or small band of liars can raise it.

use std::time::Duration;

/// Each run's delay counts once in a round of this long.
pub const ROUND: Duration = Duration::from_millis(20);
/// Fewer runs cannot form a long queue, as each has only a few batches in flight.
const MIN_RUNS: usize = 8;
/// A healthy leader's answers are up to this late.
const HARMLESS: Duration = Duration::from_millis(1);
/// The gap tends to this many times the rest of the delay.
const GAIN: u32 = 8;
/// A leaf can still read a window in each gap, and no run takes it for silence.
const MAX_GAP: Duration = Duration::from_millis(50);
/// A gap of this much costs a read more than a merger would.
const COSTLY: Duration = Duration::from_millis(2);
/// More rounds than the widest gap takes to fall to that, so that one stall is not a crowd.
const CROWDED_ROUNDS: u32 = 12;

#[derive(Default)]
pub struct Gap {
    gap: Duration,
    delays: Vec<Duration>,
    /// The last round's delay. Only a queue that stands for two rounds counts.
    last_delay: Duration,
    costly_rounds: u32,
}

impl Gap {
    pub fn get(&self) -> Duration {
        self.gap
    }

    /// Whether the leader has for some time had more batches than it can take.
    pub fn is_crowded(&self) -> bool {
        self.costly_rounds >= CROWDED_ROUNDS
    }

    /// One run's delay in this round.
    pub fn sample(&mut self, delay: Duration) {
        self.delays.push(delay);
    }

    pub fn end_round(&mut self) {
        let delay = match self.delays.len() {
            ..MIN_RUNS => Duration::ZERO,
            count => *self.delays.select_nth_unstable(count / 4).1,
        };
        tracing::trace!(runs = self.delays.len(), ?delay, gap = ?self.gap, "a round has ended");
        self.delays.clear();
        let standing = delay.min(std::mem::replace(&mut self.last_delay, delay));
        let target = (GAIN * standing.saturating_sub(HARMLESS)).min(MAX_GAP);
        self.gap = (3 * self.gap + target) / 4;
        self.costly_rounds = if self.gap >= COSTLY { self.costly_rounds + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Plays rounds in which `late` runs report 100 ms, and `prompt` ones nothing.
    fn play(gap: &mut Gap, rounds: u32, late: usize, prompt: usize) {
        for _ in 0..rounds {
            (0..late).for_each(|_| gap.sample(100 * MS));
            (0..prompt).for_each(|_| gap.sample(Duration::ZERO));
            gap.end_round();
        }
    }

    #[test]
    fn a_standing_queue_widens_the_gap_and_its_end_closes_it() {
        let mut gap = Gap::default();
        play(&mut gap, 20, 40, 0);
        assert!((45 * MS..=MAX_GAP).contains(&gap.get()) && gap.is_crowded());
        play(&mut gap, 30, 0, 40);
        assert!(gap.get() < MS / 50 && !gap.is_crowded());
    }

    #[test]
    fn neither_a_few_runs_nor_a_minority_nor_one_bad_round_opens_it() {
        let mut gap = Gap::default();
        play(&mut gap, 20, MIN_RUNS - 1, 0);
        play(&mut gap, 20, 29, 11);
        play(&mut gap, 1, 40, 0);
        play(&mut gap, 1, 0, 40);
        assert_eq!(gap.get(), Duration::ZERO);
    }

    #[test]
    fn one_stall_is_not_a_crowd() {
        let mut gap = Gap::default();
        play(&mut gap, 3, 40, 0);
        for _ in 0..30 {
            play(&mut gap, 1, 0, 40);
            assert!(!gap.is_crowded());
        }
    }
}
