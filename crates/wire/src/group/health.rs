//! Judges connections to grantors, and says which is best. No I/O and no clock of its own.

use std::cmp::Reverse;
use std::time::Duration;

use countdown_model::group::Leader;
use countdown_model::{Backoff, DeviceId, MIN_SILENCE, RoundTrip};
use tokio::time::Instant;

use crate::liveness::{GIVE_UP, Liveness};

/// Finds a grantor that has vanished while the link had no work for it.
/// It is less than TCP's keepalive and half of what a grantor waits for an idle device.
pub const HEARTBEAT: Duration = Duration::from_secs(25);
/// The same for a link that waits to be told of the next leader, or of new versions.
pub const WATCHERS_HEARTBEAT: Duration = Duration::from_secs(5);

/// What is known about the grantor at the other end of one connection.
pub struct Health {
    device: DeviceId,
    pub liveness: Liveness,
    /// Whom it takes for the leader.
    pub leader: Option<Leader>,
    pub in_majority: bool,
    /// It has said that its calls wait for nothing but the leader.
    pub in_step: bool,
    /// A wait before this earns it no ping.
    pub excused_until: Instant,
    /// When work was last overdue there.
    pub stalled_at: Option<Instant>,
}

/// Tells when a grantor that answers pings is nevertheless getting no work done.
pub struct Progress {
    /// Since when an answer has been owed and none has come.
    pub waiting_since: Option<Instant>,
    /// That wait began with a request, so it lasts at least a round trip.
    from_request: bool,
    pub waits: RoundTrip,
    /// Grows until an answer comes, across moves too, so that a slow group is given enough time.
    overdue: Backoff,
    /// Since the last answer, work has been overdue at a grantor that may be to blame.
    stalled: bool,
}

impl Health {
    pub fn new(
        device: DeviceId,
        now: Instant,
        round_trip: Duration,
        leader: Option<Leader>,
    ) -> Self {
        Self {
            device,
            liveness: Liveness::new(now, RoundTrip::new(round_trip, MIN_SILENCE), HEARTBEAT),
            leader,
            in_majority: true,
            in_step: leader.is_some_and(|leader| leader.device != device),
            excused_until: now,
            stalled_at: None,
        }
    }

    /// Pings thin out as a wait goes on, so that a slow grantor gets few of them.
    pub fn on_pong(&mut self, now: Instant, waiting_since: Option<Instant>) {
        self.liveness.end_ping(now);
        self.excused_until = now + waiting_since.map_or(Duration::ZERO, |since| (now - since) / 4);
    }

    /// Whether it takes itself for the leader.
    pub fn leads(&self) -> bool {
        self.leader.is_some_and(|leader| leader.device == self.device)
    }

    /// Whether it answers, and has a majority.
    pub fn works(&self) -> bool {
        !self.liveness.is_silent() && self.in_majority
    }

    /// The best connection has the greatest merit. A newer term exposes a leader that was replaced,
    /// long before that leader knows it. Grantors with a majority take turns while work stalls,
    /// except that a link which `wants_leader` stays there. Any other takes a follower if it can.
    pub fn merit(&self, wants_leader: bool) -> impl Ord + use<> {
        let (leads, term) = (self.leads(), self.leader.map(|leader| leader.term));
        let turn = self.in_majority.then_some(Reverse(self.stalled_at));
        (!self.liveness.is_silent(), term, leads && wants_leader, turn, !leads)
    }
}

impl Progress {
    pub fn new() -> Self {
        Self {
            waiting_since: None,
            from_request: false,
            waits: RoundTrip::new(Duration::ZERO, 2 * MIN_SILENCE),
            overdue: Backoff::new(MIN_SILENCE, GIVE_UP),
            stalled: false,
        }
    }

    pub fn on_request(&mut self, now: Instant) {
        self.from_request |= self.waiting_since.is_none();
        self.waiting_since.get_or_insert(now);
    }

    /// Some request was answered, which also shows that its grantor is well.
    pub fn on_answer(&mut self, now: Instant, grantor: &mut Health) {
        if let Some(since) = self.waiting_since.replace(now) {
            self.waits.sample(now - since);
            // A busy grantor is seldom pinged, so its answers have to undo one slow pong.
            if std::mem::take(&mut self.from_request) {
                grantor.liveness.round_trip.sample_at_most(now - since);
            }
        }
        grantor.liveness.on_answer();
        (grantor.in_majority, grantor.excused_until, grantor.stalled_at) = (true, now, None);
        self.overdue.reset();
        self.stalled = false;
    }

    /// No answer is owed any more, or the work starts over elsewhere.
    pub fn on_idle(&mut self) {
        self.waiting_since = None;
    }

    /// When [`Self::on_overdue`] is next due.
    pub fn overdue_at(&self) -> Option<Instant> {
        Some(self.waiting_since? + self.waits.silent_after() + self.overdue.current())
    }

    /// Returns whether the wait has been so long that all work should be sent again. Until then a
    /// `grantor` that is in step is not blamed: when the leader is slow, dials and repeats slow it more.
    pub fn on_overdue(&mut self, now: Instant, grantor: Option<&mut Health>) -> bool {
        let is_too_long = self.overdue.current() == self.overdue.next_delay();
        if let Some(grantor) = grantor.filter(|it| is_too_long || !it.in_step) {
            (grantor.stalled_at, self.stalled) = (Some(now), true);
        }
        is_too_long
    }

    /// Whether work is waiting, and another grantor might do better.
    pub fn is_stalled(&self) -> bool {
        self.waiting_since.is_some() && self.stalled
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Step;

    const MS: Duration = Duration::from_millis(1);

    /// The grantor numbered `own`, which takes `leader` for the leader of `term`.
    fn grantor(own: u8, leader: u8, term: u64) -> Health {
        let leader = Some(Leader { device: DeviceId([leader; 32]), term });
        Health::new(DeviceId([own; 32]), Instant::now(), MS, leader)
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_grantor_is_pinged_and_passed_over_and_at_last_hung_up_on() {
        let mut health = grantor(1, 1, 1);
        let start = Instant::now();
        assert_eq!(health.liveness.poll(start, None), Step::WaitUntil(start + HEARTBEAT));
        assert_eq!(health.liveness.poll(start, Some(start)), Step::WaitUntil(start + 50 * MS));
        assert_eq!(health.liveness.poll(start + 50 * MS, Some(start)), Step::Ping);
        health.liveness.poll(start + 99 * MS, Some(start));
        assert!(health.merit(true) > grantor(2, 1, 1).merit(true));
        health.liveness.poll(start + 100 * MS, Some(start));
        assert!(health.merit(true) < grantor(2, 1, 1).merit(true));
        assert_eq!(health.liveness.poll(start + 100 * MS + GIVE_UP, None), Step::Close);
    }

    #[test]
    fn a_ping_that_sat_out_a_cut_does_not_hide_the_next_failure() {
        let (mut health, mut progress) = (grantor(1, 1, 1), Progress::new());
        let start = Instant::now();
        assert_eq!(health.liveness.poll(start + 50 * MS, Some(start)), Step::Ping);
        health.on_pong(start + 3_000 * MS, None);
        assert!(health.liveness.round_trip.silent_after() <= 150 * MS);
        for at in (301..310).map(|tens| start + 10 * tens * MS) {
            progress.on_request(at);
            progress.on_answer(at + 2 * MS, &mut health);
            progress.on_idle();
        }
        assert_eq!(health.liveness.round_trip.silent_after(), MIN_SILENCE);
    }

    #[test]
    fn a_newer_term_beats_a_leader_and_a_leader_beats_its_followers_even_when_it_stalls() {
        let stalled = |health| Health { stalled_at: Some(Instant::now()), ..health };
        let best_first = [
            stalled(grantor(2, 2, 2)),
            grantor(3, 2, 2),
            stalled(grantor(4, 2, 2)),
            Health { in_majority: false, ..grantor(5, 2, 2) },
            grantor(1, 1, 1),
        ];
        assert!(best_first.is_sorted_by(|better, worse| better.merit(true) > worse.merit(true)));
    }

    #[test]
    fn a_device_takes_the_leader_only_over_a_follower_that_has_stalled() {
        let stalled = Health { stalled_at: Some(Instant::now()), ..grantor(4, 2, 2) };
        let best_first = [grantor(3, 2, 2), grantor(2, 2, 2), stalled, grantor(5, 1, 1)];
        assert!(best_first.is_sorted_by(|better, worse| better.merit(false) > worse.merit(false)));
    }

    #[test]
    fn answers_that_are_always_slow_are_not_overdue() {
        let (mut health, mut progress) = (grantor(1, 1, 1), Progress::new());
        let mut now = Instant::now();
        progress.on_request(now);
        assert_eq!(progress.overdue_at(), Some(now + 100 * MS));
        for _ in 0..20 {
            now += 300 * MS;
            progress.on_answer(now, &mut health);
        }
        assert!(progress.overdue_at() > Some(now + 500 * MS));
    }
}
