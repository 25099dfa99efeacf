//! When a run's next batch may leave, and when the leader counts as silent. It can cost only time.
//!
//! A run has only a few batches in flight, so a slow leader gets larger batches and not more of
//! them. Each batch says how late the last answer was. If most runs' answers are late, the leader
//! names a gap, and every run leaves that much time between its batches.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::refill::Pace;
use countdown_model::{Backoff, MIN_SILENCE, RoundTrip, limits};

use crate::Time;
use crate::stock::Path;

/// A read is refused once its line, or the whole run, has got nowhere for this long.
pub const WAIT_LIMIT: Duration = Duration::from_millis(1_500);
/// Within that time, a run asks for a commit after this long at the latest, and allows as long for
/// it. So it knows whether the grantors are to blame, however slow they once were.
const MAX_CHECK: Duration = WAIT_LIMIT.checked_div(3).unwrap();
/// The leader never counts as silent sooner than this. It falls between the link's ping and that
/// ping's deadline, so the link first has time to leave a silent merger.
pub const MIN_ANSWER_WAIT: Duration = MIN_SILENCE.saturating_mul(3).checked_div(2).unwrap();
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A path of up to this round trip is near, and gets advances. A longer one has a batch in flight
/// for each this much of it, and one of twenty times as much is distant.
const NEAR: Duration = Duration::from_millis(5);
/// The leader ends the enrolment of a run that is silent for a second.
const HEARTBEAT: Duration = Duration::from_millis(750);
const MAX_STREAMS: u32 = 8;
/// Through a merger an answer takes over two round trips, and a batch costs the leader no packet. So
/// a read waits at most one part in this many of that time for its batch to leave.
const MERGED_PARTS: u32 = 4;
/// On a near path, a routine batch leaves this many round trips after the last, so
/// that it can often share a packet with the next request.
const ROUND_TRIPS_HELD: u32 = 4;
/// A run that repeats itself sends only so many reports until it gets an answer. The leader may
/// merely be behind, and would otherwise get every waiting line again with each move.
const REPEATED_REPORTS: usize = 16;

/// A path has grown when this many answers in a row take far longer than it explains.
const SLOW_ANSWERS: u32 = 32;

/// How soon the leader should hear of a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    None,
    /// With the next batch, whenever that leaves.
    Along,
    /// Unless another batch leaves first, after a few round trips.
    Routine,
    /// As soon as the path is clear.
    Soon,
    /// A read waits, which is worth one more batch in flight.
    Now,
}

#[derive(Clone, Debug)]
pub struct Pacer {
    /// Batches that await their answer, and answered ones that await word of their commit.
    unanswered: VecDeque<(u64, Time)>,
    unlogged: VecDeque<(u64, Time)>,
    answer_time: RoundTrip,
    commit_time: RoundTrip,
    /// How long the latest commit took.
    pub last_commit: Duration,
    /// When the last silence ended. The other batches that sat it out say nothing of the path, and
    /// each would double the time that the next silence takes to notice.
    silence_ended: Time,
    /// The quickest round trip on this connection, since the path last grew.
    path: Option<Duration>,
    /// How many answers in a row were far slower than that, and the quickest of them.
    slow_answers: Option<(u32, Duration)>,
    /// How much longer than that the last answer took.
    delay: Duration,
    pace: Pace,
    /// Its answers may take a follower's way, and wait for those to its checks.
    pub pulses: bool,
    last_sent: Time,
    /// Since when an answer has been owed by an earlier leader, or on an earlier connection.
    owed_since: Option<Time>,
    retry: Backoff,
    /// When the first batch after the latest answer left, on whichever connection.
    unanswered_since: Option<Time>,
    is_silent: bool,
    /// Batches were given up unanswered, and no answer has come since.
    is_repeating: bool,
}

impl Pacer {
    /// `commit` is how long the run took to register.
    pub fn new(commit: Duration) -> Self {
        Self {
            unanswered: VecDeque::new(),
            unlogged: VecDeque::new(),
            answer_time: RoundTrip::new(commit, MIN_ANSWER_WAIT),
            commit_time: RoundTrip::new(commit, MIN_ANSWER_WAIT),
            last_commit: commit,
            silence_ended: Time::ZERO,
            path: None,
            slow_answers: None,
            delay: Duration::ZERO,
            pace: Pace::default(),
            pulses: false,
            last_sent: Time::ZERO,
            owed_since: None,
            retry: Backoff::new(MIN_ANSWER_WAIT, MAX_RETRY_DELAY),
            unanswered_since: None,
            is_silent: false,
            is_repeating: false,
        }
    }

    pub fn path(&self) -> Path {
        let refill = self.commit_time.smoothed() + self.pace.gap();
        Path { refill, distant: self.path > Some(20 * NEAR) }
    }

    pub fn is_near(&self) -> bool {
        self.path.is_some_and(|path| path <= NEAR)
    }

    /// How much longer the last answer took than the path explains, which varies by about half.
    pub fn delay(&self) -> Duration {
        self.delay.saturating_sub(self.path.unwrap_or_default() / 2)
    }

    /// Since when the leader has owed an answer, or word of a commit.
    pub fn owed_since(&self) -> Option<Time> {
        let oldest = self.unlogged.front().or(self.unanswered.front()).map(|(_, sent)| *sent);
        self.owed_since.into_iter().chain(oldest).min()
    }

    /// Whether the grantors have owed that for so long that something must be wrong.
    pub fn is_cut_off(&self, now: Time) -> bool {
        // A grantor has since been reached, so it was likely an election, which no other peer is spared.
        // The new leader must then commit twice, and readers that moved would only split their windows.
        let patience = self.patience() * if self.awaits_recovery() { 3 } else { 1 };
        self.owed_since().is_some_and(|since| since + patience <= now)
    }

    /// Whether the grantors owe nothing that would explain why a read has waited in vain.
    pub fn keeps_up(&self, now: Time) -> bool {
        self.owed_since().is_none_or(|since| now < since + MAX_CHECK)
    }

    /// Whether the run waits for something that was lost, and learns only from a commit that the
    /// group works again.
    pub fn awaits_recovery(&self) -> bool {
        self.owed_since.is_some()
    }

    /// The earliest time for a batch of this urgency, unless an answer has to come first.
    pub fn ready_at(&self, urgency: Urgency) -> Option<Time> {
        let (path, gap) = (self.path.unwrap_or_default(), self.pace.gap());
        let streams = (path.div_duration_f32(NEAR) as u32).clamp(1, MAX_STREAMS);
        let wait = match self.unanswered.len() as u32 {
            _ if urgency < Urgency::Routine => return None,
            0 if urgency == Urgency::Routine && path <= NEAR => ROUND_TRIPS_HELD * path,
            0 => Duration::ZERO,
            count if count < streams => path / streams,
            count if count == streams && urgency == Urgency::Now => Duration::ZERO,
            ..MAX_STREAMS if urgency == Urgency::Now && self.pace == Pace::Merged => {
                self.answer_time.smoothed() / MERGED_PARTS
            }
            _ => return None,
        };
        Some(self.last_sent + wait.max(gap))
    }

    /// When a run that has nothing to say must show that it lives, to keep getting advances.
    pub fn heartbeat_at(&self) -> Option<Time> {
        (self.is_near() && self.owed_since().is_none()).then_some(self.last_sent + HEARTBEAT)
    }

    /// How many reports the next batch may have.
    pub fn most_reports(&self) -> usize {
        if self.is_repeating && !self.is_silent { REPEATED_REPORTS } else { limits::BATCH_LINES }
    }

    /// When to probe the leader with one more batch, whose answer shows whether anything was lost.
    /// A run that is owed nothing does so only while `reads_wait`.
    pub fn probe_at(&self, reads_wait: bool) -> Option<Time> {
        let wait = self.patience() + self.retry.current();
        match self.owed_since() {
            Some(_) => Some(self.last_sent + wait),
            None => reads_wait.then(|| self.last_sent + wait.min(MAX_CHECK)),
        }
    }

    pub fn on_probe(&mut self) {
        self.retry.next_delay();
    }

    /// Whether the leader has left a batch unanswered for too long. That holds until it answers. An
    /// answer that was only late at least doubles the time that the next silence takes.
    pub fn is_silent(&mut self, now: Time) -> bool {
        let silence = self.answer_time.silent_after();
        self.is_silent |= self.unanswered_since.is_some_and(|since| since + silence <= now);
        self.is_silent
    }

    /// When to find out by a check whether the run is deaf, or the leader only slow.
    pub fn in_doubt_at(&self) -> Option<Time> {
        let since = self.unanswered_since.filter(|_| !self.is_silent)?;
        Some(since + self.answer_time.silent_after() / 2)
    }

    /// A majority has answered a check. So the run can hear, and its link will find a way to the leader.
    pub fn on_checked(&mut self, now: Time) {
        self.unanswered_since = self.unanswered_since.map(|_| now);
    }

    /// What was in flight may be lost. `path` is the new connection's quickest round trip.
    pub fn on_new_connection(&mut self, path: Option<Duration>) {
        (self.path, self.slow_answers) = (path, None);
        self.start_over();
    }

    /// What was in flight will never be answered.
    pub fn start_over(&mut self) {
        self.retry.reset();
        self.owed_since = self.owed_since();
        self.is_repeating |= !self.unanswered.is_empty();
        self.unanswered.clear();
        self.unlogged.clear();
    }

    pub fn on_send(&mut self, now: Time, sequence: u64) {
        self.last_sent = now;
        self.unanswered.push_back((sequence, now));
        self.unanswered_since.get_or_insert(now);
    }

    pub fn replace_pace(&mut self, pace: Pace) -> Pace {
        std::mem::replace(&mut self.pace, pace)
    }

    /// The leader has answered the batch `answered`, or has said that it is new. With `follows` it
    /// owes word of that batch's commit. Returns whether it may lack some of the run's requests.
    pub fn on_answer(&mut self, now: Time, answered: Option<u64>, follows: bool) -> bool {
        let mut skipped = false;
        while let Some((sequence, sent)) =
            self.unanswered.pop_front_if(|(sequence, _)| Some(*sequence) <= answered)
        {
            if Some(sequence) < answered {
                skipped = true;
                continue;
            }
            self.is_repeating = false;
            let took = now.saturating_sub(sent);
            if sent >= self.silence_ended {
                self.answer_time.sample(took);
                self.judge_distance(took);
            }
            let path = self.path.map_or(took, |path| path.min(took));
            (self.path, self.delay) = (Some(path), took - path);
            self.unlogged.extend(follows.then_some((sequence, sent)));
        }
        self.unanswered_since = (!self.unanswered.is_empty()).then_some(now);
        let was_silent = std::mem::take(&mut self.is_silent);
        self.silence_ended = if was_silent { now } else { self.silence_ended };
        skipped || was_silent
    }

    /// More batches are committed: those up to `logged`.
    pub fn on_commit(&mut self, now: Time, logged: u64) {
        self.owed_since = None;
        self.retry.reset();
        while let Some((_, sent)) = self.unlogged.pop_front_if(|(sequence, _)| *sequence <= logged)
        {
            self.last_commit = now.saturating_sub(sent);
            if sent >= self.silence_ended {
                // One outage is one sample.
                let was_cut_off = sent + self.patience() <= now;
                self.commit_time.sample(now.saturating_sub(sent));
                self.silence_ended = if was_cut_off { now } else { self.silence_ended };
            }
        }
    }

    /// A laptop can move while its connection lives on in a VPN. A queue at the leader must not count
    /// as distance, but that delays most runs, and the leader then names a gap or a merger.
    fn judge_distance(&mut self, took: Duration) {
        let is_own = self.pace == Pace::Direct { gap_us: 0 } && !self.pulses;
        let is_slow = is_own && self.path.is_some_and(|path| took > 2 * path + 4 * NEAR);
        let (count, quickest) = self.slow_answers.unwrap_or((0, took));
        self.slow_answers = is_slow.then_some((count + 1, quickest.min(took)));
        if let Some((_, quickest)) = self.slow_answers.take_if(|(count, _)| *count == SLOW_ANSWERS)
        {
            self.path = Some(quickest);
        }
    }

    /// How long a commit may take before something counts as wrong.
    fn patience(&self) -> Duration {
        self.commit_time.silent_after().max(self.answer_time.silent_after()) + self.pace.gap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Whether a near run is near, and whether it is distant, after answers that take these times.
    fn judged(pace: Pace, answers: impl IntoIterator<Item = u32>) -> (bool, bool) {
        let (mut pacer, mut now) = (Pacer::new(MS), Time::ZERO);
        pacer.on_new_connection(Some(MS));
        pacer.replace_pace(pace);
        for (sequence, took) in (1..).zip(answers) {
            pacer.on_send(now, sequence);
            now += took * MS;
            pacer.on_answer(now, Some(sequence), false);
        }
        (pacer.is_near(), pacer.path().distant)
    }

    #[test]
    fn a_near_runs_routine_report_waits_for_the_next_request_and_a_read_does_not() {
        let mut pacer = Pacer::new(MS);
        pacer.on_new_connection(Some(MS));
        assert_eq!(pacer.ready_at(Urgency::Routine), Some(4 * MS));
        assert_eq!(pacer.ready_at(Urgency::Now), Some(Time::ZERO));
    }

    #[test]
    fn only_through_a_merger_does_a_read_add_a_third_batch_in_flight() {
        for (pace, ready_at) in [(Pace::Merged, Some(2 * MS)), (Pace::Direct { gap_us: 0 }, None)] {
            let mut pacer = Pacer::new(8 * MS);
            pacer.on_new_connection(Some(MS));
            pacer.replace_pace(pace);
            (1..=2).for_each(|sequence| pacer.on_send(Time::ZERO, sequence));
            assert_eq!(pacer.ready_at(Urgency::Now), ready_at);
        }
    }

    #[test]
    fn a_run_that_moves_away_and_back_on_one_connection_judges_its_distance_again() {
        let calm = Pace::Direct { gap_us: 0 };
        assert_eq!(judged(calm, [30; 32]), (false, false));
        assert_eq!(judged(calm, [150; 32]), (false, true));
        assert_eq!(judged(calm, [150; 32].into_iter().chain([1])), (true, false));
    }

    #[test]
    fn neither_a_crowded_leader_nor_late_answers_among_quick_ones_make_a_run_distant() {
        for crowded in [Pace::Direct { gap_us: 2_000 }, Pace::Merged] {
            assert_eq!(judged(crowded, [150; 100]), (true, false));
        }
        let uneven = (0..300).map(|answer| if answer % 30 == 0 { 10 } else { 150 });
        assert_eq!(judged(Pace::Direct { gap_us: 0 }, uneven), (true, false));
    }

    #[test]
    fn a_run_that_reaches_a_new_leader_is_not_cut_off_while_that_takes_office() {
        for (reaches, patiences) in [(false, 1), (true, 3)] {
            let mut pacer = Pacer::new(MS);
            pacer.on_send(Time::ZERO, 1);
            if reaches {
                pacer.on_new_connection(Some(MS));
            }
            let at = patiences * pacer.patience();
            assert_eq!([at - MS, at].map(|now| pacer.is_cut_off(now)), [false, true]);
        }
    }
}
