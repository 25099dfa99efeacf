//! Notices a peer with a queue in front of it, so that some of its readers go to a mirror.
//!
//! Ranking by hash gives each peer about as many leaves, but not as many bytes. The sign of too many
//! is a ping that takes much longer than it can. Pure: samples and dice go in.

use std::time::Duration;

use countdown_model::DeviceId;
use tokio::time::Instant;

use crate::timing::{MIN_AVOID, TOLERATED_QUEUEING};

/// Only one reader in this many leaves for each slow ping, or all would leave together.
const ODDS: u64 = 3;

/// The latest queueing that one client saw at each of the last two peers that it timed.
#[derive(Default)]
pub struct Congestion([Option<Sample>; 2]);

#[derive(Clone, Copy)]
struct Sample {
    peer: DeviceId,
    queueing: Duration,
    at: Instant,
}

impl Congestion {
    /// Returns whether to avoid `peer`. A queue that another peer showed just now is on our own link,
    /// and moving would not help.
    pub fn on_sample(
        &mut self,
        peer: DeviceId,
        queueing: Duration,
        now: Instant,
        dice: impl FnOnce() -> u64,
    ) -> bool {
        let other = self.0.into_iter().flatten().find(|sample| sample.peer != peer);
        self.0 = [Some(Sample { peer, queueing, at: now }), other];
        other.is_some_and(|other| {
            now - other.at < MIN_AVOID && queueing > TOLERATED_QUEUEING + 2 * other.queueing
        }) && dice().is_multiple_of(ODDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const BUSY: DeviceId = DeviceId([1; 32]);
    const OTHER: DeviceId = DeviceId([2; 32]);

    /// How many of 600 readers leave when they see this queueing at the other peer, and then at the
    /// busy one.
    fn leavers(other: Option<Duration>, later: Duration, busy: Duration) -> usize {
        let start = Instant::now();
        let leaves = |dice: &u64| {
            let mut congestion = Congestion::default();
            other.map(|queueing| congestion.on_sample(OTHER, queueing, start, || 1));
            congestion.on_sample(BUSY, Duration::ZERO, start, || 1);
            congestion.on_sample(BUSY, busy, start + later, || *dice)
        };
        (0..600).filter(leaves).count()
    }

    #[test]
    fn a_third_of_a_congested_peers_readers_leave() {
        assert_eq!(leavers(Some(MS), MS, 40 * MS), 200);
    }

    #[test]
    fn nobody_leaves_for_a_short_queue_or_one_that_may_be_their_own() {
        assert_eq!(leavers(Some(MS), MS, 5 * MS), 0);
        assert_eq!(leavers(Some(300 * MS), MS, 400 * MS), 0);
        assert_eq!(leavers(None, MS, 400 * MS), 0);
        assert_eq!(leavers(Some(MS), MIN_AVOID, 400 * MS), 0);
    }
}
