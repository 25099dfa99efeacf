//! Spreads the entries that are in flight over the time of a commit. No clock of its own.
//!
//! Each entry costs packets and a sync, so only a few are in flight. With a limit alone, the first
//! arrivals would take every slot at once, and all that follow would wait for a whole commit.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::RoundTrip;
use tokio::time::Instant;

const SLOTS: usize = 16;
/// Entries that follow each other more closely than this save little and cost much, so only a
/// commit of less than four times as long has them.
const CLOSE: Duration = Duration::from_micros(500);
/// Entries are this far apart while the leader needs mergers, and so has no time to spare.
const CROWDED: Duration = Duration::from_millis(1);
/// Commands may use these further slots, and are not spaced.
const SPARE_SLOTS: usize = 2;

pub struct Pace {
    /// When each uncommitted entry was sent.
    in_flight: VecDeque<Instant>,
    last_sent: Option<Instant>,
    commit: RoundTrip,
}

impl Pace {
    /// When the next entry may leave, unless that takes a commit. It is `hurried` if a command waits.
    pub fn next_at(&self, now: Instant, hurried: bool, is_crowded: bool) -> Option<Instant> {
        let after_last = |gap| self.last_sent.map_or(now, |last| last + gap);
        let least = if is_crowded { CROWDED } else { Duration::ZERO };
        match self.in_flight.len() {
            count if hurried => (count < SLOTS + SPARE_SLOTS).then_some(now),
            0 if !is_crowded => Some(now),
            count => (count < SLOTS).then(|| after_last(self.gap().max(least))),
        }
    }

    pub fn on_send(&mut self, now: Instant) {
        self.in_flight.push_back(now);
        self.last_sent = Some(now);
    }

    pub fn on_commit(&mut self, now: Instant) {
        self.in_flight.pop_front().into_iter().for_each(|sent| self.commit.sample(now - sent));
    }

    fn gap(&self) -> Duration {
        let commit = self.commit.smoothed();
        (commit / SLOTS as u32).max(CLOSE.min(commit / 4))
    }
}

impl Default for Pace {
    fn default() -> Self {
        let guess = Duration::from_millis(1);
        Self { in_flight: VecDeque::new(), last_sent: None, commit: RoundTrip::new(guess, guess) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_pass_refills_that_wait_for_a_slot() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        assert_eq!(pace.next_at(now, false, false), Some(now));
        pace.on_send(now);
        assert!(pace.next_at(now, false, false) > Some(now));
        (1..SLOTS).for_each(|_| pace.on_send(now));
        assert_eq!(pace.next_at(now, false, false), None);
        assert_eq!(pace.next_at(now, true, false), Some(now));
    }

    #[test]
    fn a_crowded_leader_spaces_its_entries_however_soon_they_commit() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        pace.on_send(now);
        pace.on_commit(now);
        assert_eq!(pace.next_at(now, false, false), Some(now));
        assert_eq!(pace.next_at(now, false, true), Some(now + CROWDED));
        assert_eq!(pace.next_at(now, true, true), Some(now));
    }
}
