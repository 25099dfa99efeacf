//! The doubling delay that every retry uses.

use std::time::Duration;

/// Delays that start at `first` and double up to `max`. The caller keeps the clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    first: Duration,
    max: Duration,
    /// The latest delay, or zero after a reset.
    current: Duration,
}

impl Backoff {
    /// A back-off that has seen no failure.
    pub const fn new(first: Duration, max: Duration) -> Self {
        Self { first, max, current: Duration::ZERO }
    }

    /// Records a failure, and returns how long to wait before the next try.
    pub fn next_delay(&mut self) -> Duration {
        self.current = self.current.saturating_mul(2).max(self.first).min(self.max);
        self.current
    }

    /// Like [`Self::next_delay`], but `random` shortens the delay by up to half, so that machines
    /// that failed together do not all retry together.
    pub fn next_jittered(&mut self, random: u64) -> Duration {
        let delay = self.next_delay();
        delay - delay / 2048 * (random % 1024) as u32
    }

    /// The latest delay before jitter, or zero if nothing has failed since the last reset.
    pub fn current(&self) -> Duration {
        self.current
    }

    /// Records a success, so that the next delay is the first again.
    pub fn reset(&mut self) {
        self.current = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn delays_double_up_to_the_limit_and_start_over_after_a_success() {
        let mut backoff = Backoff::new(10 * MS, 50 * MS);
        assert_eq!([(); 5].map(|()| backoff.next_delay().as_millis()), [10, 20, 40, 50, 50]);
        backoff.reset();
        assert_eq!((backoff.current(), backoff.next_delay()), (Duration::ZERO, 10 * MS));
    }

    #[test]
    fn jitter_takes_off_up_to_half() {
        let mut backoff = Backoff::new(100 * MS, 100 * MS);
        assert_eq!(backoff.next_jittered(0), 100 * MS);
        assert!((50 * MS..51 * MS).contains(&backoff.next_jittered(u64::MAX)));
    }
}
