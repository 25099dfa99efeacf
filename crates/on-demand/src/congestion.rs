//! Tells whether fetches are queueing, from how long the short ones take. Pure.
//!
//! Reading ahead then only delays the reads that wait. A source that is merely far is no reason to
//! stop, so fetches are compared with the quickest of late.

use std::time::Duration;

use tokio::time::Instant;

/// A fetch has queued if it took this much more than twice the quickest. On calm machines one in a
/// hundred does.
const MARGIN: Duration = Duration::from_millis(100);
/// Fetches count as slow for this many times the wait that showed it.
const CAUTION: u32 = 16;
/// A longer wait says no more.
const MAX_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Congestion {
    quickest: Option<Duration>,
    until: Option<Instant>,
}

impl Congestion {
    /// A fetch of one piece has ended.
    pub fn on_fetched(&mut self, took: Duration, now: Instant) {
        // It creeps up, as the sources may now be further away.
        let quickest =
            *self.quickest.insert(self.quickest.map_or(took, |it| took.min(it + it / 64)));
        if took > 2 * quickest + MARGIN {
            self.until = self.until.max(Some(now + CAUTION * (took - quickest).min(MAX_WAIT)));
        }
    }

    pub fn is_on(&self, now: Instant) -> bool {
        self.until > Some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether fetches count as slow, `later` milliseconds after some that took `millis`.
    fn is_on(millis: &[u64], later: u64) -> bool {
        let (mut congestion, now) = (Congestion::default(), Instant::now());
        millis.iter().for_each(|it| congestion.on_fetched(Duration::from_millis(*it), now));
        congestion.is_on(now + Duration::from_millis(later))
    }

    #[test]
    fn a_queue_counts_for_a_while_and_a_far_source_does_not() {
        assert!(is_on(&[2, 3, 122], 1_900) && !is_on(&[2, 3, 122], 2_000));
        assert!(!is_on(&[2, 60_000], 4_000));
        assert!(!is_on(&[240, 80, 95, 160], 0));
    }
}
