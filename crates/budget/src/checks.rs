//! When a run sends a check, and what each line had served by then.
//!
//! One check speaks for all of a run's lines. The promises rest on one rule: an answer renews a line
//! only to the total that was noted when that very check left. The rest can cost only time.
//!
//! A check is only a short cut. While checks [fail](Checks::are_failing), reports renew the lines.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::check::{Check, Checked};
use countdown_model::{Backoff, LineId, RoundTrip, RunId};

use crate::Time;
use crate::pacer::MIN_ANSWER_WAIT;

/// No check counts as late sooner. A busy line's allowance lasts a few times as long.
const MIN_PATIENCE: Duration = Duration::from_millis(5);
/// Added to the patience for each late check in a row.
const AFTER_LATE: Backoff = Backoff::new(MIN_PATIENCE, Duration::from_millis(100));
/// With this many checks in flight, the next ones are spread evenly over a round trip.
/// With twice as many, one leaves only in place of a late one.
const STREAMS: u32 = 4;
/// The answer to a check that is older than so many others renews nothing.
const REMEMBERED: usize = 64;

/// Lines, each with its served total. That counts only replies that have left.
pub type Totals = Vec<(LineId, u64)>;

#[derive(Debug)]
pub struct Checks {
    /// The lines that a check may help.
    pub lines: Vec<LineId>,
    /// One of them is worth a check.
    pub is_due: bool,
    run: RunId,
    number: u64,
    in_flight: VecDeque<Sent>,
    round_trip: RoundTrip,
    gap: Duration,
    last_sent: Time,
    /// When the first check after the latest answer left.
    unanswered_since: Option<Time>,
    are_failing: bool,
    /// When to ask again, if no answer has renewed every line by then.
    retry_at: Option<Time>,
    backoff: Backoff,
}

#[derive(Debug)]
struct Sent {
    number: u64,
    at: Time,
    totals: Totals,
}

impl Checks {
    /// `guess` is how long a check may take.
    pub fn new(run: RunId, guess: Duration) -> Self {
        Self {
            lines: Vec::new(),
            is_due: false,
            run,
            number: 0,
            in_flight: VecDeque::new(),
            round_trip: RoundTrip::new(guess, MIN_PATIENCE),
            gap: Duration::ZERO,
            last_sent: Time::ZERO,
            unanswered_since: None,
            are_failing: false,
            retry_at: None,
            backoff: AFTER_LATE,
        }
    }

    /// When the last check left, and the least time until the next.
    pub fn beat(&self) -> (Time, Duration) {
        (self.last_sent, self.gap)
    }

    /// Whether checks have brought no answer for so long that something must be wrong.
    pub fn is_cut_off(&self, now: Time) -> bool {
        let patience = self.round_trip.silent_after().max(MIN_ANSWER_WAIT);
        self.unanswered_since.is_some_and(|since| since + patience <= now)
    }

    /// Whether the run was found cut off, and no majority has answered a check since.
    /// This outlasts a pause in the reads, or each burst would wait to find it out again.
    pub fn are_failing(&self) -> bool {
        self.are_failing
    }

    /// Notes whether the run is cut off. Returns whether that is news.
    pub fn begin_to_fail(&mut self, now: Time) -> bool {
        self.is_cut_off(now) && !std::mem::replace(&mut self.are_failing, true)
    }

    /// When the next check should leave, if one is `wanted_at` even with no line to renew.
    /// A retry keeps to the gap too.
    pub fn send_at(&self, wanted_at: Option<Time>) -> Option<Time> {
        let wait = match self.in_flight.len() as u32 / STREAMS {
            0 => Some(Duration::ZERO),
            1 => Some(self.round_trip.smoothed() / STREAMS),
            _ => None,
        };
        let due = wait.filter(|_| self.is_due).map(|wait| self.last_sent + wait);
        Some(
            due.into_iter()
                .chain(self.retry_at.or(wanted_at))
                .min()?
                .max(self.last_sent + self.gap),
        )
    }

    /// The check for lines that have these `totals` now, if there are any or it `is_wanted`.
    /// Also says whether the last one was late or of no use.
    pub fn send(&mut self, now: Time, totals: Totals, is_wanted: bool) -> Option<(Check, bool)> {
        let is_retry = self.retry_at.take_if(|at| *at <= now).is_some();
        self.is_due = false;
        if totals.is_empty() && !is_wanted {
            // No retry follows, so checks that were lost would keep their places for ever.
            self.in_flight.clear();
            self.unanswered_since = None;
            return None;
        }
        let extra = if is_retry { self.backoff.next_delay() } else { Duration::ZERO };
        self.retry_at.get_or_insert(now + self.round_trip.silent_after() + extra);
        (self.number, self.last_sent) = (self.number + 1, now);
        self.unanswered_since.get_or_insert(now);
        if self.in_flight.len() == REMEMBERED {
            self.in_flight.pop_front();
        }
        self.in_flight.push_back(Sent { number: self.number, at: now, totals });
        Some((Check { run: self.run, number: self.number }, is_retry))
    }

    /// The lines that `answer` renews, and to which totals.
    pub fn on_answer(&mut self, now: Time, answer: Checked) -> Totals {
        let found = self.in_flight.iter().position(|sent| sent.number == answer.number);
        let Some(place) = found.filter(|_| answer.run == self.run) else { return Totals::new() };
        self.gap = Duration::from_micros(answer.gap_us.into());
        let Sent { at, mut totals, .. } = self.in_flight.remove(place).expect("it was found");
        let Some(mut stopped) = answer.stopped else {
            self.retry_at = Some(self.last_sent + self.backoff.current());
            return Totals::new();
        };
        self.in_flight.drain(..place);
        self.are_failing = false;
        self.unanswered_since = (!self.in_flight.is_empty()).then_some(now);
        self.round_trip.sample(now.saturating_sub(at));
        stopped.sort_unstable();
        let asked = totals.len();
        totals.retain(|(line, _)| stopped.binary_search(line).is_err());
        let owed_since = if totals.len() == asked {
            self.backoff.reset();
            self.in_flight.front().map(|next| next.at)
        } else {
            // The entry that stops a line may yet be truncated.
            Some(now + self.backoff.current())
        };
        self.retry_at = owed_since.map(|since| since + self.round_trip.silent_after());
        totals
    }
}
