//! Whether one copy needs work now. The caller keeps the clock.

use std::time::Duration;

use countdown_model::mirror::{Appointment, CopyReport, Target};
use countdown_model::{Backoff, Hash};
use tokio::time::Instant;

/// An idle peer asks the grantors one question after this long, in case a nudge was lost. It is
/// also the longest wait between two attempts at a copy that fails.
pub(crate) const ROUND: Duration = Duration::from_secs(60);
pub(crate) const FIRST_RETRY: Duration = Duration::from_secs(1);
/// The longest wait between two tries at an earlier version. Each adds to the audit trail, and its
/// source may be gone for good.
const LONGEST_SOURCE_WAIT: Duration = Duration::from_secs(3600);

/// What this run of the peer knows of one copy.
pub(crate) struct Tended {
    /// What this run has seen of the copy. The ledger's report may be from before a restart.
    seen: Seen,
    /// The report that this run has left in the ledger.
    report: Option<CopyReport>,
    /// Whether the library has withdrawn a file since the last task began.
    is_damaged: bool,
    /// Whether a task is under way.
    is_busy: bool,
    /// Whether the ledger was read meanwhile. It may ask for more than that task knows of.
    was_passed_over: bool,
    /// That of the last task. A failure delays only another attempt at the same target.
    target: Target,
    has_failed: bool,
    backoff: Backoff,
    /// After a failure, when to try again.
    retry: Option<Instant>,
    source_backoff: Backoff,
    /// When to try the earlier versions again. No nudge brings it forward.
    source_retry: Option<Instant>,
    /// The request to look at every file that the last task knew of.
    asked: Option<u64>,
}

/// What a task does for the earlier versions even if it cannot get the newest. A copy that fails is
/// tried every minute, and they may take hours to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum EarlierWork {
    #[default]
    None,
    AnotherTry,
    All,
}

/// What a task need not look at again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Seen {
    /// The version that was looked at last, whole or not. Its complete folders need no further look.
    pub looked_at: Option<Hash>,
    /// The whole version that the tree shows.
    pub whole: Option<Hash>,
    /// The revision at which every file was last looked at.
    pub checked: u64,
    /// Whether the earlier versions were checked, and those found damaged have yet to be repaired.
    pub is_repair_due: bool,
    /// Whether an earlier version may lack what a source could not give for the moment.
    pub awaits_source: bool,
}

/// How a task has left its copy.
#[derive(Default)]
pub(crate) struct Ended {
    pub has_succeeded: bool,
    pub seen: Seen,
    pub report: Option<CopyReport>,
}

/// What a task may start from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Start {
    Afresh,
    /// The ledger says that the copy is complete, and a look at the disk may bear that out.
    MayBeWhole,
    /// Only the folders that differ from what was seen need work.
    From(Seen),
    /// The newest version is whole, and an earlier one is to be tried again.
    Earlier(Seen),
}

impl Default for Tended {
    fn default() -> Self {
        let backoff = Backoff::new(FIRST_RETRY, ROUND);
        Self {
            seen: Seen::default(),
            report: None,
            is_damaged: false,
            is_busy: false,
            was_passed_over: false,
            target: Target::default(),
            has_failed: false,
            backoff,
            retry: None,
            source_backoff: Backoff::new(FIRST_RETRY, LONGEST_SOURCE_WAIT),
            source_retry: None,
            asked: None,
        }
    }
}

impl Tended {
    /// `Some` if a task should start now, with what it may start from.
    pub fn start(
        &mut self,
        appointment: &Appointment,
        now: Instant,
    ) -> Option<(Start, EarlierWork)> {
        if self.is_busy {
            self.was_passed_over = true;
            return None;
        }
        if std::mem::replace(&mut self.target, appointment.target) != appointment.target {
            self.backoff.reset();
            self.retry = None;
        }
        if self.retry.is_some_and(|retry| now < retry) {
            return None;
        }
        // Any other report is from a process that has looked at the copy since, and found less.
        let is_as_left = appointment.report == self.report;
        let start = match self.seen.whole {
            _ if self.is_damaged || (self.has_failed && appointment.is_complete()) => Start::Afresh,
            Some(_) if appointment.is_complete() => {
                self.source_retry.take_if(|due| *due <= now)?;
                Start::Earlier(self.seen)
            }
            None if appointment.is_complete() => Start::MayBeWhole,
            Some(whole) if whole == appointment.newest.root => Start::Afresh,
            _ if is_as_left && !appointment.must_verify => Start::From(self.seen),
            _ => Start::Afresh,
        };
        let is_asked = self.asked.replace(appointment.asked) != Some(appointment.asked);
        let earlier = if is_asked || self.is_damaged {
            EarlierWork::All
        } else if self.has_failed && self.source_retry.take_if(|due| *due <= now).is_some() {
            EarlierWork::AnotherTry
        } else {
            EarlierWork::None
        };
        (self.is_busy, self.is_damaged, self.retry) = (true, false, None);
        Some((start, earlier))
    }

    /// The task has ended. Returns whether to look at the ledger again at once.
    pub fn end(&mut self, ended: Ended, now: Instant, random: u64) -> bool {
        (self.is_busy, self.seen, self.report) = (false, ended.seen, ended.report);
        self.has_failed = !ended.has_succeeded;
        if self.has_failed {
            self.retry = Some(now + self.backoff.next_jittered(random));
        } else {
            self.backoff.reset();
        }
        if self.seen.awaits_source {
            let wait = &mut self.source_backoff;
            self.source_retry.get_or_insert_with(|| now + wait.next_jittered(random));
        } else {
            self.source_backoff.reset();
            self.source_retry = None;
        }
        let is_due = !self.has_failed && self.source_retry.is_some_and(|due| due <= now);
        std::mem::take(&mut self.was_passed_over) || is_due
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

    /// When it next has work, unless that was due by the look at the ledger that was made at `looked`.
    pub fn retry(&self, looked: Instant) -> Option<Instant> {
        self.retry.or(self.source_retry.filter(|due| *due > looked && !self.is_busy))
    }
}
