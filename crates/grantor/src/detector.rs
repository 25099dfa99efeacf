//! Decides when a leader has been silent for too long. No I/O and no clock of its own.
//!
//! A leader sends a beacon at a fixed pace without awaiting an answer, so the intervals between beacons
//! depend on neither distance nor disks. What does stretch them, such as a busy machine or lost
//! packets, is learned by the estimator that also times round trips.

use std::collections::BTreeSet;
use std::time::Duration;

use countdown_model::{Backoff, DeviceId, Position, RoundTrip};
use tokio::time::Instant;

pub const BEACON_EVERY: Duration = Duration::from_millis(15);
pub const MIN_PATIENCE: Duration = Duration::from_millis(70);
/// Outlasts an election, so that losing a leader sends no crowd of devices to other grantors.
const MAJORITY_MEMORY: Duration = Duration::from_millis(700);
/// What a campaign gets beyond its round trips and writes. It grows with each election that fails.
const CAMPAIGN: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(1_280));
/// Every long interval is sampled, but of the usual ones only one in this many. So patience rises at
/// once, and falls over seconds.
const BEACONS_PER_SAMPLE: u64 = 32;
/// More than intervals of [`MIN_PATIENCE`] can raise the patience to.
const OUTAGE: Duration = Duration::from_millis(280);
/// As long as a call waits. A leader that commits nothing for longer is of use to nobody.
const STALL: Duration = Duration::from_secs(5);

/// Counts a leader's beacons while entries wait and none commits, or Raft's thread does not answer.
/// So a pause of its own process counts for nothing.
#[derive(Default)]
pub struct Progress {
    applied: Position,
    without_commit: u32,
    without_answer: u32,
}

/// What one replica has heard from leaders.
pub struct Detector {
    latest: Option<Beacon>,
    beacons: u64,
    /// The beacons in a row that came from a leader which this replica could not reach.
    one_way: u32,
    intervals: RoundTrip,
    /// Whether the latest leader has hung up, or a later term has begun, since its last beacon.
    leader_is_gone: bool,
    /// Whether the silence since that beacon has been logged.
    is_reported: bool,
    /// The term of the latest campaign, and its back-off.
    campaign: (u64, Backoff),
    /// No campaign starts before this.
    hold_until: Instant,
    /// Those that have campaigned with a shorter log than this replica's since the latest beacon.
    behind: BTreeSet<DeviceId>,
}

#[derive(Clone, Copy)]
struct Beacon {
    from: DeviceId,
    term: u64,
    at: Instant,
}

impl Detector {
    /// A replica that has just started, and campaigns at once. Those who hear a leader will refuse.
    pub fn new(now: Instant) -> Self {
        Self {
            latest: None,
            beacons: 0,
            one_way: 0,
            intervals: RoundTrip::new(BEACON_EVERY, MIN_PATIENCE),
            leader_is_gone: false,
            is_reported: false,
            campaign: (0, CAMPAIGN),
            hold_until: now,
            behind: BTreeSet::new(),
        }
    }

    /// Call at each beacon, with whether its sender can be reached. Returns whether it counts. A
    /// leader at an address that nobody knows can dial and commit, but no work gets to it.
    pub fn heeds(&mut self, is_reached: bool) -> bool {
        self.one_way = if is_reached { 0 } else { self.one_way.saturating_add(1) };
        BEACON_EVERY * self.one_way <= STALL
    }

    pub fn on_beacon(&mut self, now: Instant, from: DeviceId, term: u64) {
        match self.latest {
            Some(latest) if term < latest.term => return,
            // A leader that stayed in office for so long was heard by others, so the fault was here.
            Some(latest) if term == latest.term && now - latest.at >= self.outage() => {}
            Some(latest) if !self.leader_is_gone => self.on_interval(now - latest.at),
            _ => {}
        }
        self.latest = Some(Beacon { from, term, at: now });
        (self.leader_is_gone, self.campaign, self.hold_until) = (false, (term, CAMPAIGN), now);
        self.behind.clear();
        self.is_reported = false;
    }

    /// A member's last connection has ended, as when its process dies.
    pub fn on_hang_up(&mut self, from: DeviceId) {
        self.leader_is_gone |= self.leader() == Some(from);
    }

    /// A candidate has begun `term`, which ends every earlier leader's, whoever wins.
    pub fn on_candidate(&mut self, term: u64) {
        self.leader_is_gone |= self.latest.is_some_and(|latest| latest.term < term);
    }

    pub fn on_shorter_log(&mut self, candidate: DeviceId) {
        self.behind.insert(candidate);
    }

    /// Whether it is worth letting `other` campaign first.
    pub fn may_win(&self, other: DeviceId) -> bool {
        self.leader() != Some(other) && !self.behind.contains(&other)
    }

    /// A campaign for `term` has begun, by this replica or with its vote. `cost` is what its round
    /// trips and writes should take. A pre-vote that fails uses up no term, so it is soon repeated.
    pub fn on_campaign(&mut self, now: Instant, term: u64, cost: Duration) {
        let (latest, backoff) = &mut self.campaign;
        if term > *latest {
            *latest = term;
            backoff.next_delay();
        }
        self.hold_until = now + cost + backoff.current();
    }

    /// When to campaign, unless a beacon comes first.
    pub fn campaign_at(&self) -> Instant {
        let Some(latest) = self.latest else { return self.hold_until };
        let patience =
            if self.leader_is_gone { Duration::ZERO } else { self.intervals.silent_after() };
        self.hold_until.max(latest.at + patience)
    }

    /// Says why this replica campaigns, once after each beacon.
    pub fn take_silence(&mut self, now: Instant) -> Option<String> {
        let latest = self.latest.filter(|_| !std::mem::replace(&mut self.is_reported, true))?;
        let (silence, patience) = (now - latest.at, self.intervals.silent_after());
        Some(match self.leader_is_gone {
            true => "the leader has hung up, or its term has ended".into(),
            false => format!(
                "the leader's last beacon came {silence:.0?} ago, and {patience:.0?} is the limit"
            ),
        })
    }

    /// Whether to refuse another replica's pre-vote.
    pub fn leader_seems_alive(&self, now: Instant) -> bool {
        !self.leader_is_gone && self.has_beacon_within(now, self.intervals.silent_after() / 2)
    }

    /// Whether a leader with a majority has been heard lately.
    pub fn in_majority(&self, now: Instant) -> bool {
        self.has_beacon_within(now, MAJORITY_MEMORY)
    }

    /// The leader, unless it has been silent for long enough to campaign.
    pub fn heard_leader(&self, now: Instant) -> Option<DeviceId> {
        let is_heard = self.has_beacon_within(now, self.intervals.silent_after());
        self.leader().filter(|_| is_heard && !self.leader_is_gone)
    }

    pub fn leader(&self) -> Option<DeviceId> {
        self.latest.map(|latest| latest.from)
    }

    fn has_beacon_within(&self, now: Instant, limit: Duration) -> bool {
        self.latest.is_some_and(|latest| now - latest.at < limit)
    }

    fn outage(&self) -> Duration {
        self.intervals.silent_after().max(OUTAGE)
    }

    fn on_interval(&mut self, interval: Duration) {
        // An interval that outlasted the patience was a late leader or an outage. Taken at its length,
        // each failure would slow the answer to the next.
        let interval =
            if interval < self.intervals.silent_after() { interval } else { MIN_PATIENCE };
        self.beacons += 1;
        let is_long =
            interval > self.intervals.smoothed() + self.intervals.variation().max(BEACON_EVERY);
        if is_long || self.beacons.is_multiple_of(BEACONS_PER_SAMPLE) {
            self.intervals.sample(interval);
        }
    }
}

impl Progress {
    /// Call at each beacon, with the log's last entry. Returns whether the leader has stalled.
    pub fn is_stalled(&mut self, raft_answers: bool, applied: Position, last: Position) -> bool {
        let waits = std::mem::replace(&mut self.applied, applied) == applied && last > applied;
        let count = |beacons: u32, goes_on| if goes_on { beacons.saturating_add(1) } else { 0 };
        self.without_commit = count(self.without_commit, waits);
        self.without_answer = count(self.without_answer, !raft_answers);
        BEACON_EVERY * self.without_commit.max(self.without_answer) > STALL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As with a slow disk, which holds up Raft's thread just while each commit is applied.
    #[test]
    fn a_leader_that_commits_and_answers_by_turns_has_not_stalled() {
        let mut progress = Progress::default();
        for beacon in 0..1_000 {
            assert!(!progress.is_stalled(beacon % 2 == 1, beacon / 2, Position::MAX));
        }
        let stalls = |answers, commits: Position| {
            let mut progress = Progress::default();
            (0..1_000).any(|beacon| progress.is_stalled(answers, beacon * commits, Position::MAX))
        };
        assert!(stalls(true, 0) && stalls(false, 1));
    }

    const A: DeviceId = DeviceId([1; 32]);
    const B: DeviceId = DeviceId([2; 32]);

    fn following_a() -> (Detector, impl Fn(u64) -> Instant) {
        let start = Instant::now();
        let mut detector = Detector::new(start);
        detector.on_beacon(start, A, 1);
        (detector, move |ms| start + Duration::from_millis(ms))
    }

    fn patience(detector: &Detector) -> u128 {
        (detector.campaign_at() - detector.latest.unwrap().at).as_millis()
    }

    #[test]
    fn a_long_interval_buys_patience_that_fades_over_seconds() {
        let (mut detector, at) = following_a();
        assert_eq!(patience(&detector), 70);
        let mut hear = |from: u64, until: u64| {
            (from..until).step_by(15).for_each(|ms| detector.on_beacon(at(ms), A, 1));
            patience(&detector)
        };
        assert!(hear(60, 61) > 100);
        assert!(hear(160, 161) > 160);
        assert!(hear(175, 1_200) > 100);
        assert_eq!(hear(1_200, 6_000), 70);
    }

    #[test]
    fn replacing_silent_leaders_buys_patience_but_never_a_quarter_of_a_second() {
        let (mut detector, at) = following_a();
        for term in 2..50 {
            detector.on_beacon(at(300 * (term - 1)), B, term);
            assert!((100..220).contains(&patience(&detector)), "{}", patience(&detector));
        }
    }

    #[test]
    fn being_cut_off_from_a_leader_that_stays_buys_no_patience() {
        let (mut detector, at) = following_a();
        detector.on_beacon(at(600), A, 1);
        assert_eq!(patience(&detector), 70);
    }

    #[test]
    fn only_the_leader_hanging_up_starts_a_campaign_at_once() {
        let (mut detector, at) = following_a();
        detector.on_hang_up(B);
        assert!(detector.leader_seems_alive(at(1)));
        detector.on_hang_up(A);
        assert!(!detector.leader_seems_alive(at(1)));
        assert_eq!(detector.campaign_at(), at(0));
    }

    #[test]
    fn failed_elections_back_off_and_failed_pre_votes_do_not() {
        let (mut detector, at) = following_a();
        let allowed = [2, 2, 3, 4, 4].map(|term| {
            detector.on_campaign(at(1_000), term, Duration::from_millis(300));
            (detector.campaign_at() - at(1_300)).as_millis()
        });
        assert_eq!(allowed, [20, 20, 40, 80, 80]);
    }
}
