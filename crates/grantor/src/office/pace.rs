//! Spreads the entries that are in flight over the time of a commit. No clock of its own.
//!
//! Each entry costs packets and a sync, so only a few are in flight. With a limit alone, the first
//! arrivals would take every slot at once, and all that follow would wait for a whole commit.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::RoundTrip;
use tokio::time::Instant;

const SLOTS: usize = 4;
/// Commands may use these further slots, and are not spaced.
const SPARE_SLOTS: usize = 2;

pub struct Pace {
    /// When each uncommitted entry was sent.
    in_flight: VecDeque<Instant>,
    commit: RoundTrip,
}

impl Pace {
    /// When the next entry may leave, unless that takes a commit. It is `hurried` if a command waits.
    pub fn next_at(&self, now: Instant, hurried: bool) -> Option<Instant> {
        match (self.in_flight.back(), self.in_flight.len()) {
            (None, _) => Some(now),
            (_, count) if hurried => (count < SLOTS + SPARE_SLOTS).then_some(now),
            (Some(last), count) => (count < SLOTS).then(|| *last + self.gap()),
        }
    }

    pub fn on_send(&mut self, now: Instant) {
        self.in_flight.push_back(now);
    }

    pub fn on_commit(&mut self, now: Instant) {
        self.in_flight.pop_front().into_iter().for_each(|sent| self.commit.sample(now - sent));
    }

    fn gap(&self) -> Duration {
        self.commit.smoothed() / countdown_model::trial!("T_SLOTS", SLOTS as u64) as u32
    }
}

impl Default for Pace {
    fn default() -> Self {
        let guess = Duration::from_millis(1);
        Self { in_flight: VecDeque::new(), commit: RoundTrip::new(guess, guess) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_pass_refills_that_wait_for_a_slot() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        assert_eq!(pace.next_at(now, false), Some(now));
        pace.on_send(now);
        assert!(pace.next_at(now, false) > Some(now));
        (1..SLOTS).for_each(|_| pace.on_send(now));
        assert_eq!(pace.next_at(now, false), None);
        assert_eq!(pace.next_at(now, true), Some(now));
    }
}
