//! Decides when a grantor has kept a device waiting for too long. No I/O and no clock of its own.

use std::time::Duration;

use tokio::time::Instant;

const LEAST_PATIENCE: Duration = Duration::from_millis(25);
const MOST_PATIENCE: Duration = Duration::from_secs(2);
/// Long enough for an election, so that losing a leader sends no crowd to the other grantors.
const MINORITY_LIMIT: Duration = Duration::from_millis(250);
/// Even a grantor that claims a majority is left after this long without an answer.
const STALL_LIMIT: Duration = Duration::from_secs(3);

/// The health of one connection.
pub struct Watch {
    round_trip: Duration,
    /// Since when an answer has been owed and none has come.
    waiting_since: Option<Instant>,
    /// That wait began with a request, so its end says how long a round trip takes at most.
    timing: bool,
    heard: Instant,
    pinged: Option<Instant>,
    in_majority: bool,
}

/// What to do about a connection.
#[derive(Debug, PartialEq)]
pub enum Advice {
    /// Nothing, until this instant if there is one.
    Stay(Option<Instant>),
    Ping,
    /// It is silent: any other grantor will do.
    Leave,
    /// It answers pings but gets nothing done: look for one that has a majority.
    LeaveForMajority,
    /// Nothing is wrong, but it is another grantor's turn. Only the driver says this.
    Roam,
}

impl Watch {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        let (waiting_since, pinged) = (None, None);
        Self { round_trip, waiting_since, timing: false, heard: now, pinged, in_majority: true }
    }

    /// How long silence is normal here.
    pub fn patience(&self) -> Duration {
        (3 * self.round_trip).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    /// When the grantor last sent anything.
    pub fn heard(&self) -> Instant {
        self.heard
    }

    pub fn on_request(&mut self, now: Instant) {
        self.timing |= self.waiting_since.is_none();
        self.waiting_since.get_or_insert(now);
    }

    /// Some request was answered, or none is left.
    pub fn on_progress(&mut self, now: Instant, more_owed: bool) {
        // A healthy grantor is never pinged, so only its answers can undo one slow pong.
        if let Some(since) = self.waiting_since.filter(|_| std::mem::take(&mut self.timing)) {
            self.round_trip = self.round_trip.min((3 * self.round_trip + (now - since)) / 4);
        }
        self.waiting_since = more_owed.then_some(now);
    }

    pub fn on_bytes(&mut self, now: Instant) {
        self.heard = now;
    }

    pub fn on_pong(&mut self, now: Instant, in_majority: bool) {
        self.in_majority = in_majority;
        if let Some(pinged) = self.pinged.take() {
            // Rises at once and falls slowly: a busy grantor should not be left for being busy.
            // But a ping that sat out a cut says nothing about the next one.
            let sample = (now - pinged).min(2 * self.patience());
            self.round_trip = sample.max((3 * self.round_trip + sample) / 4);
        }
    }

    /// [`Advice::Ping`] is given once for each ping.
    pub fn advise(&mut self, now: Instant) -> Advice {
        let Some(since) = self.waiting_since else { return Advice::Stay(None) };
        let quiet_until = self.heard.max(self.pinged.unwrap_or(since)) + self.patience();
        let limit = if self.in_majority { STALL_LIMIT } else { MINORITY_LIMIT };
        if now >= quiet_until && self.pinged.is_some() {
            Advice::Leave
        } else if now >= quiet_until {
            self.pinged = Some(now);
            Advice::Ping
        } else if now >= since + limit {
            Advice::LeaveForMajority
        } else {
            Advice::Stay(Some(quiet_until.min(since + limit)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_ping_that_sat_out_a_cut_does_not_hide_the_next_failure() {
        let start = Instant::now();
        let mut watch = Watch::new(start, MS);
        watch.on_request(start);
        assert_eq!(watch.advise(start + 25 * MS), Advice::Ping);
        watch.on_pong(start + 3_000 * MS, true);
        watch.on_progress(start + 3_000 * MS, false);
        assert_eq!(watch.patience(), 150 * MS);
        for at in (301..310).map(|tens| start + 10 * tens * MS) {
            watch.on_request(at);
            watch.on_progress(at + 2 * MS, false);
        }
        assert_eq!(watch.patience(), LEAST_PATIENCE);
    }

    #[test]
    fn a_silent_grantor_is_pinged_and_then_left() {
        let start = Instant::now();
        let mut watch = Watch::new(start, MS);
        assert_eq!(watch.advise(start + 900 * MS), Advice::Stay(None));
        watch.on_request(start + 900 * MS);
        assert_eq!(watch.advise(start + 910 * MS), Advice::Stay(Some(start + 925 * MS)));
        assert_eq!(watch.advise(start + 925 * MS), Advice::Ping);
        assert_eq!(watch.advise(start + 950 * MS), Advice::Leave);
    }

    #[test]
    fn a_grantor_without_a_majority_is_left_only_after_an_election_had_time() {
        let start = Instant::now();
        let mut watch = Watch::new(start, MS);
        watch.on_request(start);
        for at in (25..=250).step_by(25).map(|ms| start + ms * MS) {
            assert_eq!(watch.advise(at), Advice::Ping);
            watch.on_bytes(at);
            watch.on_pong(at, false);
            let leaves = watch.advise(at) == Advice::LeaveForMajority;
            assert_eq!(leaves, at == start + MINORITY_LIMIT);
        }
    }
}
