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
/// A healthy leader's answers are up to this late. The rest of a delay is a queue.
const HARMLESS: Duration = Duration::from_millis(1);
/// A unit takes a gap or two to come back into the window. With a wider gap a fast reader would
/// fall ever further behind, and its waiting reads would keep the leader crowded.
const MAX_GAP: Duration = Duration::from_millis(20);
/// It leaves most of a refill's promised 200 ms to the queue itself.
const MAX_HOLD: Duration = Duration::from_millis(80);
/// A gap of this much costs a read more than a merger would.
const COSTLY: Duration = Duration::from_millis(2);
/// More rounds with a queue than one stall causes.
const CROWDED_ROUNDS: u32 = 5;

#[derive(Default)]
pub struct Gap {
    /// The gap at which no queue is thought to form.
    base: Duration,
    /// What stood in both of the last two rounds.
    queue: Duration,
    last_delay: Duration,
    delays: BTreeMap<RunId, Duration>,
    ticks: u32,
    rounds_without_queue: u32,
    /// Rounds with a queue, since the gap became costly.
    rounds_with_queue: u32,
}

impl Gap {
    /// While a queue stands, the gap is wider by enough to drain it.
    pub fn get(&self) -> Duration {
        if crate::trial::off("one") {
            return self.base.min(MAX_GAP);
        }
        if crate::trial::off("drain") {
            return self.base;
        }
        if crate::trial::off("base") {
            return self.queue.min(MAX_GAP);
        }
        (self.base + self.queue / 2).min(MAX_GAP)
    }

    /// How much longer than usual a notice that answers nothing waits for the next answer's packet.
    /// In a backlog each batch brings notices for many runs, and those alone would keep up a queue.
    pub fn hold(&self) -> Duration {
        if crate::trial::off("one") {
            return self.base - self.get() / 2;
        }
        if crate::trial::off("hold") {
            return Duration::ZERO;
        }
        (2 * self.queue).min(MAX_HOLD)
    }

    /// Whether the leader has for some time had more batches than it can take.
    pub fn is_crowded(&self) -> bool {
        if crate::trial::off("one") {
            return self.base >= COSTLY;
        }
        if crate::trial::off("rounds") {
            return self.base >= COSTLY;
        }
        self.rounds_with_queue >= CROWDED_ROUNDS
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
        let delay = match delays.len() {
            ..MIN_RUNS => Duration::ZERO,
            count => *delays.select_nth_unstable(count / 4).1,
        };
        self.queue = delay.min(self.last_delay).saturating_sub(HARMLESS);
        if crate::trial::off("twice") || crate::trial::off("one") {
            self.queue = delay.saturating_sub(HARMLESS);
        }
        self.last_delay = delay;
        for _ in 0..std::mem::take(&mut self.ticks) {
            self.adjust();
        }
        let queued = self.rounds_with_queue + u32::from(!self.queue.is_zero());
        self.rounds_with_queue = if self.get() >= COSTLY { queued } else { 0 };
        tracing::trace!(runs = delays.len(), ?delay, gap = ?self.get(), "a round has ended");
    }

    /// The gap narrows slowly at first, so that it stays near the limit that it has found, and then
    /// ever faster.
    fn adjust(&mut self) {
        if crate::trial::off("one") && !self.queue.is_zero() {
            let number = |name, usual| crate::trial::number(name).unwrap_or(usual);
            let most = self.base + Duration::from_micros(number("step", 250).into());
            let wider = self.base + (self.queue / number("gain", 8)).min(most);
            (self.rounds_without_queue, self.base) =
                (0, wider.min(Duration::from_millis(number("most", 90).into())));
            return;
        }
        if self.queue.is_zero() {
            self.rounds_without_queue = (self.rounds_without_queue + 1).min(32);
            if crate::trial::off("easing") {
                self.rounds_without_queue = 8;
            }
            self.base = self.base * (64 - self.rounds_without_queue) / 64;
        } else {
            (self.rounds_without_queue, self.base) = (0, (self.base + self.queue / 8).min(MAX_GAP));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Plays ticks in which `late` runs report 100 ms, and `prompt` ones nothing.
    fn play(gap: &mut Gap, ticks: u32, late: u64, prompt: u64) {
        for _ in 0..ticks {
            (0..late).for_each(|run| gap.sample(run, 100 * MS));
            (0..prompt).for_each(|run| gap.sample(late + run, Duration::ZERO));
            gap.on_tick();
        }
    }

    #[test]
    fn a_standing_queue_widens_the_gap_and_its_end_closes_it() {
        let mut gap = Gap::default();
        play(&mut gap, 20, 40, 0);
        assert!(gap.get() == MAX_GAP && gap.is_crowded());
        play(&mut gap, 30, 0, 40);
        assert!(gap.get() < MS / 50 && !gap.is_crowded());
    }

    #[test]
    fn it_widens_even_if_the_leader_is_so_slow_that_it_hears_two_runs_in_a_tick() {
        let mut gap = Gap::default();
        for tick in 0..40 {
            (0..2).for_each(|run| gap.sample(2 * tick + run, 100 * MS));
            gap.on_tick();
        }
        assert!(gap.get() == MAX_GAP && gap.is_crowded());
    }

    #[test]
    fn neither_a_few_runs_nor_a_minority_nor_one_bad_round_opens_it() {
        let mut gap = Gap::default();
        play(&mut gap, 2 * LONGEST_ROUND, MIN_RUNS as u64 - 1, 0);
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
