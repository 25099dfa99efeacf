//! How one search keeps from adding to a crowd. No I/O and no clock of its own.

use std::time::Duration;

use tokio::time::Instant;

use crate::Rank;

/// Longer than a grantor's queue takes, so an attempt that is older has met a silent one.
const QUEUE_LIMIT: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_millis(100);
const FIRST_HOLD: Duration = Duration::from_millis(500);
const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// Its member's turn, and when it began.
type Attempt = Option<(u32, Instant)>;

/// Shared by a search's attempts.
pub struct Manners {
    rank: Rank,
    /// One with the search's own rank, and a spare in case that member is silent.
    attempts: [Attempt; 2],
    held_until: Option<Instant>,
    hold: Duration,
}

impl Manners {
    pub fn new(rank: Rank) -> Self {
        Self { rank, attempts: [None; 2], held_until: None, hold: FIRST_HOLD }
    }

    /// The rank of an attempt that begins now, or else when it may. A device waits in one queue
    /// at a time. A peer's reads wait with it, so it tries everywhere.
    pub fn begin(&mut self, turn: u32, now: Instant) -> Result<Rank, Instant> {
        if self.rank == Rank::Peer {
            return Ok(self.rank);
        }
        if let Some(later) = self.held_until.filter(|until| now < *until) {
            return Err(later);
        }
        let vacant = |attempt: &Attempt| attempt.is_none_or(|(_, at)| at + QUEUE_LIMIT <= now);
        let place = self.attempts.iter().position(vacant).ok_or(now + LOOK_AGAIN)?;
        self.attempts[place] = Some((turn, now));
        Ok([self.rank, Rank::Spare][place])
    }

    pub fn end(&mut self, turn: u32) {
        self.attempts = self.attempts.map(|attempt| attempt.filter(|(own, _)| *own != turn));
    }

    /// One grantor had no room. The crowd is at the others too, so none is tried for a while.
    pub fn on_busy(&mut self, now: Instant, random: u64) {
        if self.held_until.is_none_or(|until| until <= now) {
            self.held_until = Some(now + scatter(self.hold, random));
            self.hold = (2 * self.hold).min(LONGEST_HOLD);
        }
    }
}

/// Between half of `rest` and all of it, so that thousands of devices do not return in step.
pub fn scatter(rest: Duration, random: u64) -> Duration {
    rest.mul_f64(0.5 + (random % 512) as f64 / 1024.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_device_takes_a_place_in_one_queue_until_that_seems_dead() {
        let (mut manners, start) = (Manners::new(Rank::Device), Instant::now());
        assert_eq!(manners.begin(0, start), Ok(Rank::Device));
        assert_eq!(manners.begin(1, start + 30 * MS), Ok(Rank::Spare));
        assert!(manners.begin(2, start + 60 * MS).is_err());
        manners.end(1);
        assert_eq!(manners.begin(2, start + 60 * MS), Ok(Rank::Spare));
        assert_eq!(manners.begin(1, start + QUEUE_LIMIT), Ok(Rank::Device));
        manners.end(1);
        assert_eq!(manners.begin(1, start + QUEUE_LIMIT), Ok(Rank::Device));
    }

    #[test]
    fn a_busy_grantor_holds_a_device_back_from_all_but_a_peer_from_none() {
        let start = Instant::now();
        let [mut device, mut peer] = [Rank::Device, Rank::Peer].map(Manners::new);
        device.on_busy(start, 0);
        peer.on_busy(start, 0);
        assert_eq!(device.begin(1, start), Err(start + 250 * MS));
        device.on_busy(start + 250 * MS, 0);
        assert_eq!(device.begin(2, start + 250 * MS), Err(start + 750 * MS));
        assert_eq!([0, 1].map(|turn| peer.begin(turn, start)), [Ok(Rank::Peer); 2]);
    }
}
