//! Tells a silent grantor from a slow one, by pings.

use std::time::{Duration, Instant};

use countdown_model::RoundTrip;

/// A dial, or a connection that has fallen silent, is given up after this long.
pub const GIVE_UP: Duration = Duration::from_secs(3);
/// For this long a silent group counts as slow. A read waits longer for its unit.
pub const CUT_OFF_AFTER: Duration = Duration::from_secs(1);

/// The timing of one connection. A remote that owes an answer is pinged after one
/// [`RoundTrip::silent_after`], and counts as silent after a second.
pub struct Liveness {
    pub round_trip: RoundTrip,
    /// The time between pings when nothing is owed.
    pub heartbeat: Duration,
    /// When the remote last sent any bytes.
    heard: Instant,
    pinged: Instant,
    owes_pong: bool,
    /// What the last pong said may no longer hold.
    is_outdated: bool,
    /// When it was found to have missed a ping, if it has answered nothing since.
    silent_since: Option<Instant>,
}

/// What to do with a connection.
#[derive(Debug, PartialEq)]
pub enum Step {
    Ping,
    Close,
    WaitUntil(Instant),
}

impl Liveness {
    /// A connection that was made `now`.
    pub fn new(now: Instant, round_trip: RoundTrip, heartbeat: Duration) -> Self {
        let (heard, pinged, owes_pong, is_outdated) = (now, now, false, false);
        Self { round_trip, heartbeat, heard, pinged, owes_pong, is_outdated, silent_since: None }
    }

    pub fn is_silent(&self) -> bool {
        self.silent_since.is_some()
    }

    pub fn silent_since(&self) -> Option<Instant> {
        self.silent_since
    }

    /// Some bytes have arrived.
    pub fn on_bytes(&mut self, now: Instant) {
        self.heard = now;
    }

    /// A request was answered.
    pub fn on_answer(&mut self) {
        self.silent_since = None;
    }

    /// Has a ping sent at once, unless one is out.
    pub fn ask_again(&mut self) {
        self.is_outdated = !self.owes_pong;
    }

    /// The ping was answered, or has been given up after this long.
    pub fn end_ping(&mut self, now: Instant) {
        if std::mem::take(&mut self.owes_pong) {
            self.round_trip.sample(now - self.pinged);
        }
        self.on_answer();
    }

    /// `waiting_since` is given if the remote owes an answer.
    pub fn poll(&mut self, now: Instant, waiting_since: Option<Instant>) -> Step {
        let silent_at = |since: Instant| since.max(self.heard) + self.round_trip.silent_after();
        if !self.owes_pong {
            let heartbeat = self.pinged + self.heartbeat;
            let due = waiting_since.map_or(heartbeat, |since| silent_at(since).min(heartbeat));
            if !std::mem::take(&mut self.is_outdated) && now < due {
                return Step::WaitUntil(due);
            }
            (self.pinged, self.owes_pong) = (now, true);
            return Step::Ping;
        }
        let silent_at = silent_at(self.pinged);
        self.silent_since = self.silent_since.or((now >= silent_at).then_some(now));
        // Counted from the finding, so that a pause of this process closes no connection.
        let due = self.silent_since.map_or(silent_at, |since| since.max(silent_at) + GIVE_UP);
        if now < due { Step::WaitUntil(due) } else { Step::Close }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn pinged_at(start: Instant) -> Liveness {
        let mut liveness = Liveness::new(start, RoundTrip::new(MS, 50 * MS), Duration::ZERO);
        assert_eq!(liveness.poll(start, None), Step::Ping);
        liveness
    }

    #[test]
    fn a_pause_of_this_process_closes_no_connection() {
        let start = Instant::now();
        let woken = start + 10 * GIVE_UP;
        assert_eq!(pinged_at(start).poll(woken, None), Step::WaitUntil(woken + GIVE_UP));
    }

    /// Otherwise a frame that takes longer to send than a ping may would never get through.
    #[test]
    fn each_ping_that_is_given_up_buys_the_next_more_time() {
        let (start, mut allowed) = (Instant::now(), Vec::new());
        let mut liveness = pinged_at(start);
        for _ in 0..6 {
            liveness.end_ping(liveness.pinged + liveness.round_trip.silent_after());
            allowed.push(liveness.round_trip.silent_after());
            assert_eq!(liveness.poll(start, None), Step::Ping);
        }
        assert!(allowed.is_sorted() && allowed[5] > 500 * MS, "{allowed:?}");
    }
}
