//! Tells a silent peer from a slow one.
//!
//! A late reply proves nothing, as the peer may be waiting for units. So a quiet peer is pinged,
//! and it counts as silent only if no byte at all follows the ping.

use std::time::{Duration, Instant};

use countdown_model::{Backoff, RoundTrip};

use crate::timing::{MAX_STALL, MIN_AVOID, MIN_SILENCE, PING_AFTER, SAMPLE_INTERVAL};

/// At most one write in this many carries a timing ping, since the pong may need its own packet.
const WRITES_PER_SAMPLE: u32 = 32;
/// Each this many bytes of a reply count as a write too, since bytes are what congests a peer.
const BYTES_PER_WRITE: usize = 8 << 10;

/// What to do about a connection on which replies are awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextStep {
    AskAgainAt(Instant),
    Ping,
    Silent,
}

/// The timing of one connection.
pub struct SilenceTimer {
    round_trip: RoundTrip,
    /// The quiet that earns a ping. It grows while pings are answered and reads are not, or slow
    /// refills would multiply the packets of a system that is already behind.
    ping_delay: Backoff,
    quiet_since: Instant,
    ping: Option<Ping>,
    /// When the first bytes of an incomplete frame came.
    frame_began: Option<Instant>,
    /// How long recent frames took from their first byte to their last.
    transfer_time: Duration,
    sampled_at: Instant,
    writes_since_sample: u32,
    /// The one extension that a silence gets when our own process was stalled.
    excused_until: Option<Instant>,
}

/// The least silence that a client takes for a fault. It doubles with each false alarm, and halves
/// every two seconds. Where all is slow, each alarm would move reads and make all slower still.
#[derive(Default)]
pub struct Patience(Option<(Instant, Duration)>);

/// The ping that is unanswered.
struct Ping {
    sent_at: Instant,
    last_frame_at: Instant,
    longest_wait_for_frame: Duration,
}

impl SilenceTimer {
    /// Starts from the time that the handshake took, which is at least two round trips.
    pub fn new(handshake: Duration, now: Instant) -> Self {
        Self {
            round_trip: RoundTrip::new(handshake / 2, MIN_SILENCE),
            ping_delay: Backoff::new(2 * PING_AFTER, MIN_SILENCE),
            quiet_since: now,
            ping: None,
            frame_began: None,
            transfer_time: Duration::ZERO,
            sampled_at: now,
            // The handshake includes its arithmetic and queues, so the first sample is due early.
            writes_since_sample: WRITES_PER_SAMPLE,
            excused_until: None,
        }
    }

    pub fn round_trip(&self) -> &RoundTrip {
        &self.round_trip
    }

    /// How long nothing at all has arrived, and how much of that time a ping has been out.
    pub fn quiet(&self, now: Instant) -> (Duration, Duration) {
        let pinged_at = self.ping.as_ref().map_or(now, |it| it.sent_at.max(self.quiet_since));
        (now - self.quiet_since, now - pinged_at)
    }

    /// A wait began on a connection that owed us nothing.
    pub fn restart_quiet(&mut self, now: Instant) {
        self.quiet_since = now;
        self.excused_until = None;
    }

    /// Part of a frame arrived.
    pub fn on_bytes(&mut self, now: Instant) {
        self.restart_quiet(now);
        let began = *self.frame_began.get_or_insert(now);
        self.transfer_time = self.transfer_time.max(now - began).min(MAX_STALL);
    }

    /// The end of a frame arrived.
    pub fn on_frame(&mut self, now: Instant) {
        self.transfer_time = self.transfer_time * 3 / 4;
        self.on_bytes(now);
        self.frame_began = None;
        if let Some(ping) = &mut self.ping {
            let waited = now - std::mem::replace(&mut ping.last_frame_at, now);
            ping.longest_wait_for_frame = ping.longest_wait_for_frame.max(waited);
        }
    }

    /// The frame was a pong. Returns when its ping was sent.
    pub fn on_pong(&mut self, now: Instant) -> Option<Instant> {
        let ping = self.ping.take()?;
        (self.sampled_at, self.writes_since_sample) = (now, 0);
        self.ping_delay.next_delay();
        // Time behind a steady flow of our own replies is no reason to be slow to notice its end.
        let waited = ping.longest_wait_for_frame.max(self.round_trip.min());
        let waited = waited.min(now - ping.sent_at);
        self.round_trip.sample(waited);
        Some(ping.sent_at)
    }

    /// The frame was a reply, which took this long. It may have waited for a unit.
    pub fn on_reply(&mut self, took: Duration, bytes: usize) {
        let writes = (bytes / BYTES_PER_WRITE) as u32;
        self.writes_since_sample = self.writes_since_sample.saturating_add(writes);
        self.round_trip.sample_at_most(took);
        self.ping_delay.reset();
    }

    /// Whether to add a ping to the write that is about to leave. If so, the caller must.
    pub fn wants_ping(&mut self, probed: bool, now: Instant) -> bool {
        self.writes_since_sample = self.writes_since_sample.saturating_add(1);
        let sample_due = self.writes_since_sample >= WRITES_PER_SAMPLE
            && now - self.sampled_at >= SAMPLE_INTERVAL;
        let due = self.ping.is_none() && (probed || sample_due);
        if due {
            self.ping = Some(Ping::new(now));
        }
        due
    }

    /// To be called while replies are awaited, which may wait in a `queue`. The caller must act on [`NextStep::Ping`].
    pub fn judge(&mut self, queue: Duration, patience: Duration, now: Instant) -> NextStep {
        let ping_at = self.quiet_since
            + self.round_trip.smoothed().max(queue)
            + self.ping_delay.current().max(PING_AFTER);
        if now < ping_at {
            return NextStep::AskAgainAt(ping_at);
        }
        let Some(ping) = &self.ping else {
            self.ping = Some(Ping::new(now));
            return NextStep::Ping;
        };
        // A link on which replies take long also stalls for long when it loses a packet.
        let allowed = self.round_trip.silent_after().max(self.transfer_time).max(patience);
        let mut silent_at = ping.sent_at.max(ping_at) + allowed;
        // A timer this late shows that our own machine stalled, perhaps with the peer on it.
        if now > silent_at + PING_AFTER / 2 {
            silent_at = *self.excused_until.get_or_insert(now + PING_AFTER);
        }
        if now < silent_at { NextStep::AskAgainAt(silent_at) } else { NextStep::Silent }
    }
}

impl Patience {
    pub fn at(&self, now: Instant) -> Duration {
        let faded = |(at, time): (Instant, Duration)| {
            time.mul_f64((-(now - at).div_duration_f64(MIN_AVOID)).exp2())
        };
        self.0.map(faded).unwrap_or_default().max(MIN_SILENCE)
    }

    /// A peer that was called silent at `called_at` has spoken. One that took far longer was away.
    pub fn on_spoke(&mut self, called_at: Instant, now: Instant) {
        let patience = self.at(now);
        let is_news = self.0.is_none_or(|(raised_at, _)| raised_at < called_at);
        if is_news && now - called_at < 4 * patience {
            self.0 = Some((now, (2 * patience).min(MAX_STALL / 2)));
        }
    }
}

impl Ping {
    fn new(now: Instant) -> Self {
        Self { sent_at: now, last_frame_at: now, longest_wait_for_frame: Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn pong(liveness: &mut SilenceTimer, now: Instant) {
        liveness.on_frame(now);
        liveness.on_pong(now);
    }

    /// Takes a slow reply, then hears nothing. Returns how long it took to give up.
    fn time_to_silence(liveness: &mut SilenceTimer, start: Instant) -> Duration {
        let mut now = start;
        liveness.on_reply(Duration::MAX, 0);
        liveness.restart_quiet(now);
        loop {
            match liveness.judge(Duration::ZERO, MIN_SILENCE, now) {
                NextStep::AskAgainAt(due) => now = due,
                NextStep::Ping => {}
                NextStep::Silent => return now - start,
            }
        }
    }

    #[test]
    fn a_near_peer_is_given_up_sooner_than_a_distant_one() {
        let now = Instant::now();
        assert_eq!(time_to_silence(&mut SilenceTimer::new(ms(2), now), now), ms(71));
        assert_eq!(time_to_silence(&mut SilenceTimer::new(ms(200), now), now), ms(520));
    }

    #[test]
    fn a_peer_that_answers_pings_is_never_silent_and_is_pinged_less_often() {
        let start = Instant::now();
        let (mut liveness, mut pings) = (SilenceTimer::new(ms(2), start), 0);
        for now in (0..5_000).map(|step| start + ms(step)) {
            let verdict = liveness.judge(Duration::ZERO, MIN_SILENCE, now);
            assert_ne!(verdict, NextStep::Silent);
            if verdict == NextStep::Ping {
                pings += 1;
                pong(&mut liveness, now);
            }
        }
        assert!((90..=101).contains(&pings), "{pings}");
    }

    #[test]
    fn trickling_bytes_stand_in_for_a_pong_that_is_queued_behind_them() {
        let start = Instant::now();
        let mut liveness = SilenceTimer::new(ms(2), start);
        for step in 0..5_000 {
            if step % 40 == 0 {
                liveness.on_bytes(start + ms(step));
            }
            assert_ne!(
                liveness.judge(Duration::ZERO, MIN_SILENCE, start + ms(step)),
                NextStep::Silent
            );
        }
    }

    #[test]
    fn a_link_that_takes_long_over_a_reply_may_stall_as_long() {
        let start = Instant::now();
        let mut liveness = SilenceTimer::new(ms(2), start);
        (0..=400).for_each(|step| liveness.on_bytes(start + ms(step)));
        assert_eq!(time_to_silence(&mut liveness, start + ms(400)), ms(421));
    }

    #[test]
    fn a_pong_behind_many_quick_replies_does_not_delay_the_verdict() {
        let mut now = Instant::now();
        let mut liveness = SilenceTimer::new(ms(2), now);
        for _ in 0..20 {
            assert!(liveness.wants_ping(true, now));
            for _ in 0..16 {
                now += ms(8);
                liveness.on_frame(now);
            }
            pong(&mut liveness, now);
        }
        assert!(time_to_silence(&mut liveness, now) < ms(80));
    }

    #[test]
    fn a_late_pong_earns_more_time_but_a_long_pause_does_not_earn_much() {
        let now = Instant::now();
        let mut liveness = SilenceTimer::new(ms(2), now);
        time_to_silence(&mut liveness, now);
        pong(&mut liveness, now + ms(60_000));
        assert!((ms(100)..ms(200)).contains(&time_to_silence(&mut liveness, now + ms(60_000))));
    }

    #[test]
    fn one_quick_pong_corrects_a_slow_handshake() {
        let start = Instant::now();
        let (mut liveness, later) = (SilenceTimer::new(ms(200), start), start + SAMPLE_INTERVAL);
        assert!(liveness.wants_ping(false, later));
        pong(&mut liveness, later + ms(1));
        assert_eq!(time_to_silence(&mut liveness, later + ms(1)), ms(71));
    }

    #[test]
    fn a_light_reader_whose_replies_are_all_slow_does_not_ping_for_each() {
        let start = Instant::now();
        let (mut liveness, mut pings) = (SilenceTimer::new(ms(2), start), 0);
        for sent in (0..100).map(|read| start + ms(250 * read)) {
            liveness.restart_quiet(sent);
            if liveness.wants_ping(false, sent)
                || liveness.judge(Duration::ZERO, MIN_SILENCE, sent + ms(19)) == NextStep::Ping
            {
                pings += 1;
                pong(&mut liveness, sent + ms(1));
            }
            liveness.on_reply(ms(20), 0);
        }
        assert!(pings <= 10, "{pings}");
    }

    #[test]
    fn false_alarms_earn_patience_for_a_while_and_a_real_pause_earns_none() {
        let (start, mut patience) = (Instant::now(), Patience::default());
        patience.on_spoke(start, start + ms(3_000));
        assert_eq!(patience.at(start + ms(3_000)), MIN_SILENCE);
        // The second is the same stall, seen on another connection.
        [4_000, 4_000]
            .map(ms)
            .iter()
            .for_each(|at| patience.on_spoke(start + *at, start + ms(4_100)));
        assert_eq!(
            [4_100, 6_100, 9_000].map(|at| patience.at(start + ms(at))),
            [100, 50, 50].map(ms)
        );
    }

    #[test]
    fn a_stall_of_our_own_is_excused_once() {
        let now = Instant::now();
        let mut liveness = SilenceTimer::new(ms(2), now);
        assert_eq!(liveness.judge(Duration::ZERO, MIN_SILENCE, now + ms(21)), NextStep::Ping);
        assert_eq!(
            liveness.judge(Duration::ZERO, MIN_SILENCE, now + ms(500)),
            NextStep::AskAgainAt(now + ms(520))
        );
        assert_eq!(liveness.judge(Duration::ZERO, MIN_SILENCE, now + ms(900)), NextStep::Silent);
    }
}
