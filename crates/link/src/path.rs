//! What a link knows of one open connection to a grantor.

use std::time::{Duration, Instant};

use countdown_model::group::Leader;
use countdown_model::{DeviceId, MIN_SILENCE, Position, RoundTrip};

use crate::liveness::Liveness;

/// Finds a grantor that has vanished while the link had no work for it.
/// It is less than TCP's keepalive and half of what a grantor waits for an idle device.
pub const HEARTBEAT: Duration = Duration::from_secs(25);
/// The same for a link that waits to be told of the next leader, or of new versions.
pub const WATCHERS_HEARTBEAT: Duration = Duration::from_secs(5);

pub struct Path {
    pub device: DeviceId,
    pub opened: Instant,
    pub liveness: Liveness,
    /// Whom the grantor takes for the leader.
    pub leader: Option<Leader>,
    pub in_majority: bool,
    /// It has said or shown that its calls wait for nothing but the leader.
    pub in_step: bool,
    /// A wait before this earns it no ping.
    pub excused_until: Instant,
    pub probe: Probe,
    /// The grantor has been asked to say who leads.
    pub is_watched: bool,
    /// Until it answers the latest check that it was sent, or a ping.
    pub owed_checks: Option<OwedChecks>,
    /// How far it has said that its nearest majority is.
    pub majority_distance: Duration,
    /// When it was last asked how far its log has come, and its last answer.
    pub position_asked: Option<Instant>,
    pub position: Option<Position>,
}

#[derive(Clone, Copy)]
pub struct OwedChecks {
    pub latest: u64,
    /// It has answered none since then.
    pub since: Instant,
}

/// The question by which a path shows that it would do better than the current one.
#[derive(Clone, Copy, PartialEq)]
pub enum Probe {
    Due(Instant),
    Sent,
    Answered,
}

impl Path {
    pub fn new(device: DeviceId, now: Instant, round_trip: Duration) -> Self {
        Self {
            device,
            opened: now,
            liveness: Liveness::new(now, RoundTrip::new(round_trip, MIN_SILENCE), HEARTBEAT),
            leader: None,
            in_majority: true,
            in_step: true,
            excused_until: now,
            probe: Probe::Due(now),
            is_watched: false,
            owed_checks: None,
            majority_distance: Duration::ZERO,
            position_asked: None,
            position: None,
        }
    }

    /// How long an answer may take before it is overdue, and then a ping before the path is silent.
    pub fn patience(&self) -> Duration {
        self.liveness.round_trip.silent_after()
    }

    /// Work has `waited` here so long. Pings thin out as that grows, so that a slow grantor gets few.
    pub fn on_pong(&mut self, now: Instant, waited: Duration, in_majority: bool, in_step: bool) {
        self.liveness.end_ping(now);
        if in_majority {
            self.owed_checks = None;
        }
        self.excused_until = now + waited / 2;
        (self.in_majority, self.in_step) = (in_majority, in_step);
    }

    /// The grantor has answered some work.
    pub fn on_answer(&mut self, now: Instant) {
        self.liveness.on_answer();
        (self.in_step, self.excused_until) = (true, now);
    }

    /// A majority has answered the check `number`.
    pub fn on_checked(&mut self, now: Instant, number: u64) {
        let later = self.owed_checks.filter(|owed| owed.latest > number);
        self.owed_checks = later.map(|owed| OwedChecks { since: now, ..owed });
    }

    /// Whether the link awaits an answer here, for as long as its work waits.
    pub fn owes(&self, current: Option<DeviceId>) -> bool {
        Some(self.device) == current || self.probe == Probe::Sent
    }

    /// Whether the grantor takes itself for the leader.
    pub fn leads(&self) -> bool {
        self.leader.is_some_and(|leader| leader.device == self.device)
    }

    /// Whether it answers, and has a majority.
    pub fn works(&self) -> bool {
        !self.liveness.is_silent() && self.in_majority
    }

    /// Whether work would be no quicker by another path, as long as the leader stays.
    pub fn is_sound(&self) -> bool {
        !self.liveness.is_silent() && (self.in_step || self.leads())
    }

    /// The best path has the greatest merit. A newer term exposes a leader that was replaced, long
    /// before that leader knows it. A path that `must_prove` itself counts only once it has.
    pub fn merit(&self, is_wanted: bool, must_prove: bool) -> impl Ord + use<> {
        let is_fit = self.is_sound() && (!must_prove || self.probe == Probe::Answered);
        (self.leader.map(|leader| leader.term), is_fit, is_fit && is_wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GIVE_UP, Step};

    const MS: Duration = Duration::from_millis(1);

    /// The grantor numbered `own`, which takes `leader` for the leader of `term`.
    fn grantor(own: u8, leader: u8, term: u64) -> Path {
        let leader = Some(Leader { device: DeviceId([leader; 32]), term });
        Path { leader, ..Path::new(DeviceId([own; 32]), Instant::now(), MS) }
    }

    #[test]
    fn a_silent_grantor_is_pinged_and_passed_over_and_at_last_hung_up_on() {
        let mut path = grantor(1, 1, 1);
        let start = path.excused_until;
        assert_eq!(path.liveness.poll(start, None), Step::WaitUntil(start + HEARTBEAT));
        assert_eq!(path.liveness.poll(start, Some(start)), Step::WaitUntil(start + 50 * MS));
        assert_eq!(path.liveness.poll(start + 50 * MS, Some(start)), Step::Ping);
        path.liveness.poll(start + 99 * MS, Some(start));
        assert!(path.merit(true, false) > grantor(2, 1, 1).merit(false, false));
        path.liveness.poll(start + 100 * MS, Some(start));
        assert!(path.merit(true, false) < grantor(2, 1, 1).merit(false, false));
        assert_eq!(path.liveness.poll(start + 100 * MS + GIVE_UP, None), Step::Close);
    }

    #[test]
    fn a_newer_term_beats_all_and_a_sound_path_beats_the_preferred_role() {
        let behind = || Path { in_step: false, ..grantor(4, 2, 2) };
        let for_peers = [grantor(2, 2, 2), grantor(3, 2, 2), behind(), grantor(1, 1, 1)];
        assert!(for_peers.map(|it| it.merit(it.leads(), false)).is_sorted_by(|a, b| a > b));
        let for_others = [grantor(3, 2, 2), grantor(2, 2, 2), behind(), grantor(5, 1, 1)];
        assert!(for_others.map(|it| it.merit(!it.leads(), false)).is_sorted_by(|a, b| a > b));
    }
}
