//! Spreads the entries that are in flight over the time of a commit. No clock of its own.
//!
//! Each entry costs packets and a sync, so only a few are in flight. With a limit alone, the first
//! arrivals would take every slot at once, and all that follow would wait for a whole commit.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::RoundTrip;
use tokio::time::Instant;

fn slots() -> usize {
    countdown_model::trial!("T_SLOTS", 4) as usize
}
/// Commands may use these further slots, and are not spaced.
const SPARE_SLOTS: usize = 2;

pub struct Pace {
    /// When each uncommitted entry was sent.
    in_flight: VecDeque<Instant>,
    commit: RoundTrip,
    /// A command waits.
    hurried: bool,
}

impl Pace {
    /// When the next entry may leave, unless that takes a commit.
    pub fn next_at(&self, now: Instant) -> Option<Instant> {
        match (self.in_flight.back(), self.in_flight.len()) {
            (None, _) => Some(now),
            (_, count) if self.hurried => (count < slots() + SPARE_SLOTS).then_some(now),
            (Some(last), count) => (count < slots()).then(|| *last + self.gap()),
        }
    }

    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn on_send(&mut self, now: Instant) {
        self.in_flight.push_back(now);
        self.hurried = false;
    }

    pub fn on_commit(&mut self, now: Instant) {
        self.in_flight.pop_front().into_iter().for_each(|sent| self.commit.sample(now - sent));
    }

    fn gap(&self) -> Duration {
        self.commit.smoothed() / slots() as u32
    }
}

impl Default for Pace {
    fn default() -> Self {
        let guess = Duration::from_millis(1);
        Self { in_flight: VecDeque::new(), commit: RoundTrip::new(guess, guess), hurried: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_pass_refills_that_wait_for_a_slot() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        assert_eq!(pace.next_at(now), Some(now));
        pace.on_send(now);
        assert!(pace.next_at(now) > Some(now));
        (1..slots()).for_each(|_| pace.on_send(now));
        assert_eq!(pace.next_at(now), None);
        pace.hurry();
        assert_eq!(pace.next_at(now), Some(now));
    }
}
