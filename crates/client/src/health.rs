//! Tells a silent peer from a slow one. Pure: events and the time go in, and a verdict comes out.
//!
//! A late reply proves nothing, as the peer may be waiting for units. So a quiet peer is pinged,
//! and it counts as silent only if no byte at all follows the ping.

use std::time::Duration;

use tokio::time::Instant;

/// Quiet beyond one round trip that earns a ping: twice the usual wait for a reply, within these
/// limits. Otherwise slow refills would double the packets of a system that is already behind.
const QUIET: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));
/// Leaves 40 of the 100 ms allowed for a failover to the mirror's handshake and first refill.
pub(crate) const LEAST_PATIENCE: Duration = Duration::from_millis(50);
const MOST_PATIENCE: Duration = Duration::from_secs(3);
/// A timer this late shows that our own machine stalled, perhaps with the peer on it.
const OWN_STALL: Duration = Duration::from_millis(10);
/// A busy connection is timed this often, or a slow handshake would set its patience for good.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// But for one write in this many at most, since the pong may need a packet of its own.
const WRITES_PER_SAMPLE: u32 = 32;
/// Each this many bytes of a reply count as a write too, since bytes are what crowds a peer.
const BYTES_PER_WRITE: usize = 8 << 10;

/// What to do about a connection on which replies are awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    AskAgainAt(Instant),
    Ping,
    Silent,
}

/// The timing of one connection.
pub(crate) struct Health {
    round_trip: Duration,
    spread: Duration,
    /// From a request to its reply, smoothed.
    usual_wait: Duration,
    quickest: Duration,
    quiet_since: Instant,
    pinged_at: Option<Instant>,
    sampled_at: Instant,
    writes_since_sample: u32,
    /// The one extension that a silence gets for a stall of our own.
    excused_until: Option<Instant>,
    /// Whether the round trip is still the handshake's, which includes its arithmetic and queues.
    guessed: bool,
}

impl Health {
    /// Starts from the time that the handshake took, which is at least two round trips.
    pub fn new(handshake: Duration, now: Instant) -> Self {
        let (round_trip, spread) = (handshake / 2, handshake / 4);
        let (pinged_at, excused_until) = (None, None);
        let (quiet_since, sampled_at) = (now, now);
        Self {
            round_trip,
            quickest: round_trip,
            spread,
            usual_wait: Duration::ZERO,
            quiet_since,
            pinged_at,
            sampled_at,
            writes_since_sample: 0,
            excused_until,
            guessed: true,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Bytes arrived, or a wait began on a connection that owed us nothing.
    pub fn on_activity(&mut self, now: Instant) {
        self.quiet_since = now;
        self.excused_until = None;
    }

    /// A false alarm raises the patience at once. The cap keeps one long pause from making the
    /// next one hard to notice. Returns how long the ping spent in queues.
    pub fn on_pong(&mut self, now: Instant) -> Option<Duration> {
        let pinged_at = self.pinged_at.take()?;
        (self.sampled_at, self.writes_since_sample) = (now, 0);
        let sample = (now - pinged_at).min(2 * self.patience());
        if std::mem::take(&mut self.guessed) && sample < self.round_trip {
            (self.round_trip, self.spread) = (sample, sample / 2);
        }
        self.sample(sample);
        self.quickest = self.quickest.min(now - pinged_at);
        Some(now - pinged_at - self.quickest)
    }

    /// A reply took this long. It may have waited for a unit, so it can only lower the round trip.
    pub fn on_reply(&mut self, took: Duration, bytes: usize) {
        let writes = (bytes / BYTES_PER_WRITE) as u32;
        self.writes_since_sample = self.writes_since_sample.saturating_add(writes);
        self.usual_wait = (7 * self.usual_wait + took.min(QUIET.1)) / 8;
        if took < self.round_trip {
            self.sample(took);
        }
    }

    /// Whether to add a ping to requests that are about to be sent. If so, the caller must.
    pub fn wants_sample(&mut self, now: Instant) -> bool {
        self.writes_since_sample = self.writes_since_sample.saturating_add(1);
        let due = self.pinged_at.is_none()
            && now - self.sampled_at >= SAMPLE_INTERVAL
            && (self.guessed || self.writes_since_sample >= WRITES_PER_SAMPLE);
        if due {
            self.pinged_at = Some(now);
        }
        due
    }

    /// To be called while replies are awaited. The caller must act on [`Verdict::Ping`].
    pub fn judge(&mut self, now: Instant) -> Verdict {
        let Some(pinged_at) = self.pinged_at else {
            let beyond = 2 * self.usual_wait.saturating_sub(self.round_trip);
            let due = self.quiet_since + self.round_trip + beyond.clamp(QUIET.0, QUIET.1);
            if now < due {
                return Verdict::AskAgainAt(due);
            }
            self.pinged_at = Some(now);
            return Verdict::Ping;
        };
        let mut due = pinged_at.max(self.quiet_since) + self.patience();
        if now > due + OWN_STALL {
            due = *self.excused_until.get_or_insert(now + OWN_STALL);
        }
        if now < due { Verdict::AskAgainAt(due) } else { Verdict::Silent }
    }

    fn sample(&mut self, round_trip: Duration) {
        self.spread = (3 * self.spread + self.round_trip.abs_diff(round_trip)) / 4;
        self.round_trip = (7 * self.round_trip + round_trip) / 8;
    }

    fn patience(&self) -> Duration {
        (2 * self.round_trip + 4 * self.spread).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Follows the verdicts, hearing nothing, and returns how long it took to give up.
    fn time_to_silence(health: &mut Health, start: Instant) -> Duration {
        let mut now = start;
        health.on_activity(now);
        loop {
            match health.judge(now) {
                Verdict::AskAgainAt(due) => now = due,
                Verdict::Ping => {}
                Verdict::Silent => return now - start,
            }
        }
    }

    #[test]
    fn a_near_peer_is_given_up_sooner_than_a_distant_one() {
        let now = Instant::now();
        assert_eq!(time_to_silence(&mut Health::new(ms(2), now), now), ms(61));
        assert_eq!(time_to_silence(&mut Health::new(ms(200), now), now), ms(510));
    }

    #[test]
    fn a_peer_that_answers_pings_is_never_silent() {
        let start = Instant::now();
        let mut health = Health::new(ms(2), start);
        for now in (0..5_000).map(|step| start + ms(step)) {
            let verdict = health.judge(now);
            assert_ne!(verdict, Verdict::Silent);
            if verdict == Verdict::Ping {
                health.on_activity(now);
                health.on_pong(now);
            }
        }
    }

    #[test]
    fn trickling_bytes_stand_in_for_a_pong_that_is_queued_behind_them() {
        let start = Instant::now();
        let mut health = Health::new(ms(2), start);
        for step in 0..5_000 {
            if step % 40 == 0 {
                health.on_activity(start + ms(step));
            }
            assert_ne!(health.judge(start + ms(step)), Verdict::Silent);
        }
    }

    #[test]
    fn a_late_pong_raises_the_patience_but_a_long_pause_does_not_ruin_it() {
        let now = Instant::now();
        let mut health = Health::new(ms(2), now);
        time_to_silence(&mut health, now);
        health.on_pong(now + ms(60_000));
        assert!((ms(100)..ms(200)).contains(&time_to_silence(&mut health, now + ms(60_000))));
    }

    #[test]
    fn a_slow_handshake_is_forgotten_while_reads_flow() {
        let start = Instant::now();
        let mut health = Health::new(ms(200), start);
        for now in (0..6_000).map(|step| start + ms(step)) {
            if health.wants_sample(now) {
                health.on_pong(now);
            }
        }
        assert!(time_to_silence(&mut health, start + ms(6_000)) < ms(70));
    }

    #[test]
    fn one_quick_pong_corrects_a_slow_handshake() {
        let start = Instant::now();
        let (mut health, later) = (Health::new(ms(60), start), start + SAMPLE_INTERVAL);
        assert!(health.wants_sample(later));
        health.on_pong(later + ms(1));
        assert_eq!(time_to_silence(&mut health, later + ms(1)), ms(61));
    }

    #[test]
    fn a_light_reader_whose_replies_are_all_slow_soon_stops_pinging_for_each() {
        let start = Instant::now();
        let (mut health, mut pings) = (Health::new(ms(2), start), 0);
        for sent in (0..100).map(|read| start + ms(250 * read)) {
            health.on_activity(sent);
            if health.wants_sample(sent) || health.judge(sent + ms(19)) == Verdict::Ping {
                pings += 1;
                health.on_pong(health.pinged_at.unwrap() + ms(1));
            }
            health.on_reply(ms(20), 0);
        }
        assert!(pings <= 10, "{pings}");
    }

    #[test]
    fn a_stall_of_our_own_is_excused_once() {
        let now = Instant::now();
        let mut health = Health::new(ms(2), now);
        assert_eq!(health.judge(now + ms(11)), Verdict::Ping);
        assert_eq!(health.judge(now + ms(500)), Verdict::AskAgainAt(now + ms(510)));
        assert_eq!(health.judge(now + ms(900)), Verdict::Silent);
    }
}
