//! Decides when a leader has been silent for too long. No I/O and no clock of its own.
//!
//! A leader sends a beacon at a fixed pace without awaiting an answer, so the gaps between beacons
//! depend on neither distance nor disks. What does stretch them, such as a busy machine or lost
//! packets, is learned from the longest recent gap.

use std::time::Duration;

use countdown_model::DeviceId;
use tokio::time::Instant;

pub const BEACON_EVERY: Duration = Duration::from_millis(15);
const MIN_PATIENCE: Duration = Duration::from_millis(70);
/// A longer gap was an outage, and says nothing about the next one.
const MAX_HICCUP: Duration = Duration::from_millis(700);
const HICCUP_HALF_LIFE: Duration = Duration::from_secs(5);
/// Outlasts an election, so that losing a leader sends no crowd of devices to other grantors.
const MAJORITY_MEMORY: Duration = Duration::from_millis(700);
const MIN_CAMPAIGN: Duration = Duration::from_millis(20);
const MAX_DOUBLINGS: u64 = 6;

/// What one replica has heard from leaders.
pub struct Detector {
    latest: Option<Beacon>,
    /// The leader before that. If it turns out to be alive, this replica gave up on it too soon.
    former: Option<Beacon>,
    /// Whether the latest leader's connection has ended since its last beacon.
    hung_up: bool,
    hiccup: Duration,
    hiccup_at: Instant,
    /// No campaign starts before this.
    hold_until: Instant,
}

#[derive(Clone, Copy)]
struct Beacon {
    from: DeviceId,
    term: u64,
    at: Instant,
}

impl Detector {
    /// A replica that has just started, and gives a sitting leader time to reach it.
    pub fn new(now: Instant) -> Self {
        Self {
            latest: None,
            former: None,
            hung_up: false,
            hiccup: Duration::ZERO,
            hiccup_at: now,
            hold_until: now + MIN_PATIENCE,
        }
    }

    pub fn on_beacon(&mut self, now: Instant, from: DeviceId, term: u64) {
        match self.latest {
            Some(latest) if term < latest.term => return,
            Some(latest) if term == latest.term => self.on_gap(now, now - latest.at),
            latest => self.former = latest.filter(|_| !self.hung_up),
        }
        self.latest = Some(Beacon { from, term, at: now });
        (self.hung_up, self.hold_until) = (false, now);
    }

    /// Anything at all has come from a member.
    pub fn on_contact(&mut self, now: Instant, from: DeviceId) {
        if let Some(former) = self.former.take_if(|former| former.from == from) {
            self.on_gap(now, now - former.at);
        }
    }

    /// The connection that carried a member's beacons has ended, as when its process dies.
    pub fn on_hang_up(&mut self, from: DeviceId) {
        self.hung_up |= self.latest.is_some_and(|latest| latest.from == from);
    }

    /// A campaign has begun, by this replica or with its vote. Allows it `cost`, which is what its
    /// round trips and writes should take, doubled for each election that has failed already.
    pub fn on_campaign(&mut self, now: Instant, term: u64, cost: Duration) {
        let failed = self.latest.map_or(0, |latest| term.saturating_sub(latest.term + 1));
        self.hold_until = now + cost + MIN_CAMPAIGN * (1 << failed.min(MAX_DOUBLINGS));
    }

    /// When to campaign, unless a beacon comes first.
    pub fn campaign_at(&self, now: Instant) -> Instant {
        let Some(latest) = self.latest else { return self.hold_until };
        let patience = if self.hung_up { Duration::ZERO } else { self.patience(now) };
        self.hold_until.max(latest.at + patience)
    }

    /// Whether to refuse another replica's pre-vote.
    pub fn leader_seems_alive(&self, now: Instant) -> bool {
        !self.hung_up && self.silence(now).is_some_and(|silence| silence < self.patience(now) / 2)
    }

    /// Whether a leader with a majority has been heard lately.
    pub fn in_majority(&self, now: Instant) -> bool {
        self.silence(now).is_some_and(|silence| silence < MAJORITY_MEMORY)
    }

    pub fn leader(&self) -> Option<DeviceId> {
        self.latest.map(|latest| latest.from)
    }

    fn silence(&self, now: Instant) -> Option<Duration> {
        self.latest.map(|latest| now - latest.at)
    }

    fn patience(&self, now: Instant) -> Duration {
        MIN_PATIENCE.max(2 * self.recent_hiccup(now))
    }

    fn on_gap(&mut self, now: Instant, gap: Duration) {
        if gap <= MAX_HICCUP && gap > self.recent_hiccup(now) {
            (self.hiccup, self.hiccup_at) = (gap, now);
        }
    }

    fn recent_hiccup(&self, now: Instant) -> Duration {
        self.hiccup.mul_f64(0.5_f64.powf((now - self.hiccup_at).div_duration_f64(HICCUP_HALF_LIFE)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: DeviceId = DeviceId([1; 32]);
    const B: DeviceId = DeviceId([2; 32]);

    fn following_a() -> (Detector, impl Fn(u64) -> Instant) {
        let start = Instant::now();
        let mut detector = Detector::new(start);
        detector.on_beacon(start, A, 1);
        (detector, move |ms| start + Duration::from_millis(ms))
    }

    #[test]
    fn a_hiccup_buys_patience_that_fades() {
        let (mut detector, at) = following_a();
        assert_eq!(detector.campaign_at(at(0)), at(70));
        detector.on_beacon(at(200), A, 1);
        assert_eq!(detector.campaign_at(at(200)), at(600));
        detector.on_beacon(at(60_000), A, 1);
        assert_eq!(detector.campaign_at(at(60_000)), at(60_070));
    }

    #[test]
    fn replacing_a_leader_that_was_alive_buys_patience_too() {
        let (mut detector, at) = following_a();
        detector.on_beacon(at(90), B, 2);
        detector.on_contact(at(150), A);
        assert_eq!(detector.campaign_at(at(150)), at(90 + 300));
    }

    #[test]
    fn only_the_leader_hanging_up_starts_a_campaign_at_once() {
        let (mut detector, at) = following_a();
        detector.on_hang_up(B);
        assert!(detector.leader_seems_alive(at(1)));
        detector.on_hang_up(A);
        assert!(!detector.leader_seems_alive(at(1)));
        assert_eq!(detector.campaign_at(at(1)), at(0));
    }

    #[test]
    fn failed_elections_back_off() {
        let (mut detector, at) = following_a();
        detector.on_campaign(at(1_000), 5, Duration::from_millis(300));
        assert_eq!(detector.campaign_at(at(1_000)), at(1_000 + 300 + 160));
    }
}
