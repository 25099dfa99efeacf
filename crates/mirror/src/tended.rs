//! Whether one copy needs work now. The caller keeps the clock.

use std::time::Duration;

use countdown_model::mirror::{Appointment, CopyReport, Target};
use countdown_model::{Backoff, Hash};
use tokio::time::Instant;

/// An idle peer asks the grantors one question after this long, in case a nudge was lost. It is
/// also the longest wait between two attempts at a copy that fails.
pub(crate) const ROUND: Duration = Duration::from_secs(60);
pub(crate) const FIRST_RETRY: Duration = Duration::from_secs(1);

/// What this run of the peer knows of one copy.
pub(crate) struct Tended {
    /// What this run has last seen whole. The ledger's report may be from before a restart.
    whole: Option<Whole>,
    /// The report that this run has left in the ledger.
    report: Option<CopyReport>,
    /// Whether the library has withdrawn a file since the last task began.
    is_damaged: bool,
    /// Whether a task is under way.
    is_busy: bool,
    /// Whether the ledger was read meanwhile. It may ask for more than that task knows of.
    was_passed_over: bool,
    backoff: Backoff,
    /// After a failure, when to try again.
    retry: Option<Instant>,
}

/// A copy at one of its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Whole {
    pub root: Hash,
    pub target: Target,
}

/// How a task has left its copy.
#[derive(Default)]
pub(crate) struct Ended {
    pub has_succeeded: bool,
    /// After a failure, that may still be what the task started from.
    pub whole: Option<Whole>,
    pub report: Option<CopyReport>,
}

/// What a task may start from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Start {
    Afresh,
    /// The ledger says that the copy is complete, and a look at the disk may bear that out.
    MayBeWhole,
    /// The copy of an earlier version, and its tree, are whole.
    From(Whole),
}

impl Default for Tended {
    fn default() -> Self {
        let backoff = Backoff::new(FIRST_RETRY, ROUND);
        Self {
            whole: None,
            report: None,
            is_damaged: false,
            is_busy: false,
            was_passed_over: false,
            backoff,
            retry: None,
        }
    }
}

impl Tended {
    /// `Some` if a task should start now, with what it may start from.
    pub fn start(&mut self, appointment: &Appointment, now: Instant) -> Option<Start> {
        if self.is_busy {
            self.was_passed_over = true;
            return None;
        }
        if self.retry.is_some_and(|retry| now < retry) {
            return None;
        }
        let has_failed = !self.backoff.current().is_zero();
        // Any other report is from a process that has looked at the copy since, and found less.
        let is_as_left = appointment.report == self.report;
        let start = match self.whole {
            _ if self.is_damaged || (has_failed && appointment.is_complete()) => Start::Afresh,
            Some(_) if appointment.is_complete() => return None,
            None if appointment.is_complete() => Start::MayBeWhole,
            Some(whole)
                if is_as_left
                    && whole.root != appointment.newest.root
                    && !appointment.must_verify =>
            {
                Start::From(whole)
            }
            _ => Start::Afresh,
        };
        (self.is_busy, self.is_damaged, self.retry) = (true, false, None);
        Some(start)
    }

    /// The task has ended. Returns whether to look at the ledger again at once.
    pub fn end(&mut self, ended: Ended, now: Instant, random: u64) -> bool {
        (self.is_busy, self.whole, self.report) = (false, ended.whole, ended.report);
        if ended.has_succeeded {
            self.backoff.reset();
        } else {
            self.retry = Some(now + self.backoff.next_jittered(random));
        }
        std::mem::take(&mut self.was_passed_over) && ended.has_succeeded
    }

    pub fn note_damage(&mut self) {
        self.is_damaged = true;
    }

    /// Lets a copy that has failed be tried at the next look at the ledger.
    pub fn stop_waiting(&mut self) {
        self.retry = None;
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn retry(&self) -> Option<Instant> {
        self.retry
    }
}
