//! Notices a peer with a queue in front of it, so that some of its readers go to a mirror.
//!
//! Ranking by hash gives each peer about as many leaves, but not as many bytes. The sign of too many
//! is a ping that takes much longer than it can. Pure: samples and dice go in.

use std::time::Duration;

use countdown_model::DeviceId;
use tokio::time::Instant;

/// Queueing below this is not worth a new connection and a cold window.
const TOLERATED: Duration = Duration::from_millis(4);
/// An older sample says nothing about our own link now.
const FRESH: Duration = Duration::from_secs(2);
/// Only one reader in this many leaves for each slow ping, or all would leave, and return, together.
const ODDS: u64 = 3;
const LEAST_ABSENCE: Duration = Duration::from_secs(10);

/// The latest queueing that one client saw at each of the last two peers that it timed.
#[derive(Default)]
pub(crate) struct Crowding([Option<Sample>; 2]);

#[derive(Clone, Copy)]
struct Sample {
    peer: DeviceId,
    queueing: Duration,
    at: Instant,
}

impl Crowding {
    /// Returns until when mirrors are to be preferred to `peer`, if they are. A queue that another
    /// peer shows too is our own, and moving would not help.
    pub fn on_sample(
        &mut self,
        peer: DeviceId,
        queueing: Duration,
        now: Instant,
        dice: impl FnOnce() -> u64,
    ) -> Option<Instant> {
        let other = self.0.into_iter().flatten().find(|sample| sample.peer != peer);
        self.0 = [Some(Sample { peer, queueing, at: now }), other];
        other
            .filter(|other| now - other.at < FRESH && queueing > TOLERATED + 2 * other.queueing)?;
        let dice = dice();
        let absence = LEAST_ABSENCE + LEAST_ABSENCE * (dice / ODDS % 200) as u32 / 100;
        dice.is_multiple_of(ODDS).then_some(now + absence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const BUSY: DeviceId = DeviceId([1; 32]);
    const OTHER: DeviceId = DeviceId([2; 32]);

    /// What 600 readers decide when they see this queueing at the other peer, and then at the busy one.
    fn absences(other: Option<Duration>, later: Duration, busy: Duration) -> Vec<Duration> {
        let (start, mut absences) = (Instant::now(), Vec::new());
        for dice in 0..600 {
            let mut crowding = Crowding::default();
            other.and_then(|queueing| crowding.on_sample(OTHER, queueing, start, || 1));
            crowding.on_sample(BUSY, Duration::ZERO, start, || 1);
            let now = start + later;
            absences.extend(crowding.on_sample(BUSY, busy, now, || dice).map(|until| until - now));
        }
        absences
    }

    #[test]
    fn a_third_of_a_crowded_peers_readers_leave_and_return_at_different_times() {
        let mut absences = absences(Some(MS), MS, 40 * MS);
        absences.dedup();
        assert_eq!(absences.len(), 200);
        assert!(absences.iter().all(|it| (LEAST_ABSENCE..3 * LEAST_ABSENCE).contains(it)));
    }

    #[test]
    fn nobody_leaves_for_a_short_queue_or_one_that_may_be_their_own() {
        assert_eq!(absences(Some(MS), MS, 5 * MS), []);
        assert_eq!(absences(Some(300 * MS), MS, 400 * MS), []);
        assert_eq!(absences(None, MS, 400 * MS), []);
        assert_eq!(absences(Some(MS), FRESH, 400 * MS), []);
    }
}
