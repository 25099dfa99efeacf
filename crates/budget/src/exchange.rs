//! One run's conversation with the leader: when a batch may leave, whether anything was lost, and
//! which advances the run must still account for.
//!
//! A batch normally leaves once the last is answered. A busy leader therefore gets larger batches,
//! not more of them.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::refill::{Advance, Batch, Epoch, Notice, Report};
use countdown_model::{Backoff, RoundTrip, RunId, limits};

use crate::Time;
use crate::stock::Path;

/// The leader never counts as silent sooner than this.
const MIN_SILENCE: Duration = Duration::from_millis(75);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A path of up to this round trip is near, and gets advances. A longer one has a batch in flight
/// for each this much of it, and one of twenty times as much is distant.
const NEAR: Duration = Duration::from_millis(5);
const MAX_STREAMS: u32 = 8;
/// On a near path, a batch that no read waits for leaves this many round trips after the last, so
/// that it can often share a packet with the next request. Packets are what limits a leader.
const ROUND_TRIPS_HELD: u32 = 4;

/// How soon the leader should hear of a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    None,
    /// With the next batch, whenever that leaves.
    Along,
    /// Soon after the path is clear.
    Soon,
    /// A read waits, which is worth one more batch in flight.
    Now,
}

/// What a notice means for the run as a whole.
#[derive(PartialEq, Eq)]
pub enum Heard {
    Stale,
    Next,
    /// Messages were lost before it, or the leader is new: every open line must be reported again.
    AfterGap,
}

#[derive(Clone, Debug)]
pub struct Exchange {
    run: RunId,
    epoch: Epoch,
    /// The last batch sent, the last known to be committed, and the last notice heard.
    sequence: u64,
    logged: u64,
    serial: u64,
    /// Batches that await their answer, and answered ones that await word of their commit.
    unanswered: VecDeque<(u64, Time)>,
    unlogged: VecDeque<(u64, Time)>,
    /// Advances that were taken and are not known to be logged, with the lines in them all.
    advances: VecDeque<(Epoch, Advance)>,
    advanced_lines: usize,
    answer_time: RoundTrip,
    commit_time: RoundTrip,
    /// The quickest answer on this connection. A queue that lasts does not raise it.
    path: Option<Duration>,
    last_sent: Time,
    /// Since when an answer has been owed by an earlier leader, or on an earlier connection.
    owed_since: Option<Time>,
    retry: Backoff,
}

impl Exchange {
    /// `commit` is how long the run took to register.
    pub fn new(run: RunId, commit: Duration) -> Self {
        Self {
            run,
            epoch: 0,
            sequence: 0,
            logged: 0,
            serial: 0,
            unanswered: VecDeque::new(),
            unlogged: VecDeque::new(),
            advances: VecDeque::new(),
            advanced_lines: 0,
            answer_time: RoundTrip::new(commit, MIN_SILENCE),
            commit_time: RoundTrip::new(commit, MIN_SILENCE),
            path: None,
            last_sent: Time::ZERO,
            owed_since: None,
            retry: Backoff::new(MIN_SILENCE, MAX_RETRY_DELAY),
        }
    }

    pub fn path(&self) -> Path {
        Path { refill: self.commit_time.smoothed(), distant: self.path > Some(20 * NEAR) }
    }

    pub fn next_sequence(&self) -> u64 {
        self.sequence + 1
    }

    pub fn logged(&self) -> u64 {
        self.logged
    }

    /// How long a commit may take before something counts as wrong.
    pub fn patience(&self) -> Duration {
        self.commit_time.silent_after().max(self.answer_time.silent_after())
    }

    /// Since when the leader has owed an answer, or word of a commit.
    pub fn owed_since(&self) -> Option<Time> {
        self.owed_since.into_iter().chain(self.oldest_in_flight()).min()
    }

    /// The earliest time for a batch of this urgency, unless an answer has to come first.
    pub fn ready_at(&self, urgency: Urgency) -> Option<Time> {
        let path = self.path.unwrap_or_default();
        let streams = (path.div_duration_f32(NEAR) as u32).clamp(1, MAX_STREAMS);
        match self.unanswered.len() as u32 {
            _ if urgency < Urgency::Soon => None,
            0 if urgency == Urgency::Soon && path <= NEAR => {
                Some(self.last_sent + ROUND_TRIPS_HELD * self.answer_time.smoothed())
            }
            0 => Some(Time::ZERO),
            count if count < streams => Some(self.last_sent + path / streams),
            count => (count == streams && urgency == Urgency::Now).then_some(Time::ZERO),
        }
    }

    /// When to probe the leader with one more batch, whose answer shows whether anything was lost.
    /// A run that is owed nothing does so only while `reads_wait`.
    pub fn probe_at(&self, reads_wait: bool) -> Option<Time> {
        let waits = reads_wait || self.owed_since().is_some();
        waits.then(|| self.last_sent + self.patience() + self.retry.current())
    }

    pub fn on_probe(&mut self) {
        self.retry.next_delay();
    }

    pub fn on_new_connection(&mut self) {
        self.path = None;
        self.retry.reset();
        self.forget_in_flight();
    }

    pub fn send(&mut self, now: Time, reports: Vec<Report>, confirm: bool) -> Batch {
        self.sequence += 1;
        self.last_sent = now;
        self.unanswered.push_back((self.sequence, now));
        let earlier = self.advances.iter().take_while(|(epoch, _)| *epoch < self.epoch);
        Batch {
            run: self.run,
            epoch: self.epoch,
            sequence: self.sequence,
            near: self.path.is_some_and(|path| path <= NEAR),
            closed: false,
            // A run that is owed something learns that the group works again only from a commit.
            confirm: confirm || self.owed_since.is_some(),
            claims: earlier.map(|(_, advance)| advance.clone()).collect(),
            reports,
        }
    }

    /// Places a notice in the conversation. Unless it is stale, [`Self::on_logged`] must follow once
    /// lines have been marked for any gap.
    pub fn hear(&mut self, now: Time, notice: &Notice) -> Heard {
        if notice.run != self.run || (notice.epoch, notice.serial) <= (self.epoch, self.serial) {
            return Heard::Stale;
        }
        let mut gap = notice.epoch > self.epoch || notice.serial > self.serial + 1;
        if notice.epoch > self.epoch {
            self.retry.reset();
            self.forget_in_flight();
        }
        (self.epoch, self.serial) = (notice.epoch, notice.serial);
        while let Some((sequence, sent)) =
            self.unanswered.pop_front_if(|(sequence, _)| Some(*sequence) <= notice.answers)
        {
            if Some(sequence) < notice.answers {
                gap = true;
                continue;
            }
            let took = now.saturating_sub(sent);
            self.answer_time.sample(took);
            self.path = Some(self.path.map_or(took, |path| path.min(took)));
            self.unlogged.extend(notice.follows.then_some((sequence, sent)));
        }
        if gap { Heard::AfterGap } else { Heard::Next }
    }

    /// The batches up to `logged` are committed.
    pub fn on_logged(&mut self, now: Time, logged: u64) {
        if logged > self.logged {
            (self.logged, self.owed_since) = (logged, None);
            self.retry.reset();
        }
        while let Some((_, sent)) = self.unlogged.pop_front_if(|(sequence, _)| *sequence <= logged)
        {
            self.commit_time.sample(now.saturating_sub(sent));
        }
        self.advances.retain(|(_, advance)| {
            self.advanced_lines -= if advance.sequence <= logged { advance.lines.len() } else { 0 };
            advance.sequence > logged
        });
    }

    /// Keeps `advance` for a later leader. Without room for that, none of it may be taken.
    #[must_use]
    pub fn keep(&mut self, advance: &Advance) -> bool {
        let fits = self.advanced_lines + advance.lines.len() <= limits::BATCH_LINES;
        if fits {
            self.advanced_lines += advance.lines.len();
            self.advances.push_back((self.epoch, advance.clone()));
        }
        fits
    }

    fn oldest_in_flight(&self) -> Option<Time> {
        self.unlogged.front().or(self.unanswered.front()).map(|(_, sent)| *sent)
    }

    fn forget_in_flight(&mut self) {
        self.owed_since = self.owed_since();
        self.unanswered.clear();
        self.unlogged.clear();
    }
}
