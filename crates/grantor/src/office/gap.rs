//! How far apart runs must keep the batches that they send the leader directly. No clock of its own.
//!
//! A machine passes only so many packets, and the group's own wait in the same queue as the peers'.
//! The leader cannot see that queue, but every run can. So the gap follows the delay that three
//! quarters of the runs report: no busy peer, hiccup or small band of liars can raise it.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_model::RunId;

/// Each run's delay counts once in a round. That lasts one tick, or at most this many.
pub const TICK: Duration = Duration::from_millis(20);
const LONGEST_ROUND: u32 = 10;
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
    delays: BTreeMap<RunId, Duration>,
    ticks: u32,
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

    pub fn sample(&mut self, run: RunId, delay: Duration) {
        self.delays.insert(run, delay);
    }

    /// Ends the round once enough runs have been heard, which takes longer when the leader is slow.
    pub fn on_tick(&mut self) {
        self.ticks += 1;
        if self.delays.len() < MIN_RUNS && self.ticks < LONGEST_ROUND {
            return;
        }
        self.ticks = 0;
        let mut delays = Vec::from_iter(std::mem::take(&mut self.delays).into_values());
        let delay = match delays.len() {
            ..MIN_RUNS => Duration::ZERO,
            count => *delays.select_nth_unstable(count / 4).1,
        };
        tracing::trace!(runs = delays.len(), ?delay, gap = ?self.gap, "a round has ended");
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
    fn play(gap: &mut Gap, rounds: u32, late: u64, prompt: u64) {
        for _ in 0..rounds {
            (0..late).for_each(|run| gap.sample(run, 100 * MS));
            (0..prompt).for_each(|run| gap.sample(late + run, Duration::ZERO));
            gap.on_tick();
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
        play(&mut gap, 20, MIN_RUNS as u64 - 1, 0);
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
