//! Whether one copy needs work now. The caller keeps the clock.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use countdown_content::Survey;
use countdown_model::mirror::{Appointment, CopyReport};
use countdown_model::{Backoff, Hash};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::plan::Failures;

/// An idle peer asks the grantors one question after this long, in case a nudge was lost. It is
/// also the longest wait between two attempts at a copy that fails.
pub(crate) const ROUND: Duration = Duration::from_secs(60);
pub(crate) const FIRST_RETRY: Duration = Duration::from_secs(1);
/// The longest wait between two tries at an earlier version. Each adds to the audit trail, and its
/// source may be gone for good.
const LONGEST_SOURCE_WAIT: Duration = Duration::from_secs(3600);

/// What this run of the peer knows of one copy.
pub(crate) struct Tended {
    /// A task takes it along, so there is none while one is under way.
    memory: Option<Memory>,
    /// What the last task was for.
    last: Option<Appointment>,
    /// The report that this run has left in the ledger.
    report: Option<CopyReport>,
    /// Whether a file was withdrawn or lost since the last task began.
    is_damaged: bool,
    /// Whether the ledger was read during a task. It may ask for more than that task knows of.
    was_passed_over: bool,
    has_failed: bool,
    backoff: Backoff,
    /// After a failure, when to try the same target again.
    retry: Option<Instant>,
    source_backoff: Backoff,
    /// When to check or try the earlier versions again. No nudge brings it forward.
    source_retry: Option<Instant>,
}

/// What one task leaves to the next.
#[derive(Default)]
pub(crate) struct Memory {
    /// The folders that need no further look.
    pub survey: Arc<Mutex<Survey>>,
    /// Whether a loss was found since the newest version was last seen whole.
    pub doubts_newest: bool,
    /// How many of the library's losses were dealt with.
    pub losses: u64,
    /// The versions whose records a read has found damaged.
    pub damaged_records: HashSet<Hash>,
    pub failures: Failures,
    /// Whether every version that the mirror is said to hold needs a look.
    pub owes_check: bool,
    /// Whether an earlier version may lack what a source could not give for the moment.
    pub awaits_source: bool,
    /// Whether it is time to try those again.
    pub is_retry_due: bool,
}

/// How a task has left its copy.
pub(crate) struct Ended {
    pub has_succeeded: bool,
    pub memory: Memory,
    pub report: Option<CopyReport>,
}

impl Default for Tended {
    fn default() -> Self {
        let backoff = Backoff::new(FIRST_RETRY, ROUND);
        Self {
            memory: Some(Memory::default()),
            last: None,
            report: None,
            is_damaged: false,
            was_passed_over: false,
            has_failed: false,
            backoff,
            retry: None,
            source_backoff: Backoff::new(FIRST_RETRY, LONGEST_SOURCE_WAIT),
            source_retry: None,
        }
    }
}

impl Tended {
    /// Whether an owner has published or asked for anything since this run's last task.
    pub fn is_news(&self, appointment: &Appointment) -> bool {
        let asks = |it: &Appointment| (it.target, it.asked);
        self.last.as_ref().is_some_and(|last| asks(last) != asks(appointment))
    }

    /// `Some` if a task should start now.
    pub fn start(&mut self, appointment: &Appointment, now: Instant) -> Option<Memory> {
        if self.is_busy() {
            self.was_passed_over = true;
            return None;
        }
        if self.last.as_ref().is_none_or(|it| it.target != appointment.target) {
            self.backoff.reset();
            self.retry = None;
        }
        if self.retry.is_some_and(|retry| now < retry) {
            return None;
        }
        let is_retry_due = self.source_retry.take_if(|due| *due <= now).is_some();
        let is_sound = self.last.is_some() && !self.has_failed && !self.is_damaged;
        if is_sound && appointment.is_complete() && !is_retry_due {
            return None;
        }
        let (mut memory, last) = (self.memory.take()?, self.last.replace(appointment.clone()));
        let is_asked = last.as_ref().is_none_or(|it| it.asked != appointment.asked);
        // A wait for a new version is about that version alone.
        let is_about_all = last.is_none_or(|it| {
            appointment.must_verify
                || it.newest == appointment.newest
                || it.scope != appointment.scope
        });
        // Any other report is from a process that has looked at the copy since.
        if (is_asked && is_about_all) || self.is_damaged || appointment.report != self.report {
            memory.owes_check = true;
        }
        if is_asked || memory.owes_check {
            memory.survey = Default::default();
        }
        memory.is_retry_due |= is_retry_due;
        (self.is_damaged, self.retry) = (false, None);
        Some(memory)
    }

    /// The task has ended. Returns whether to look at the ledger again at once.
    pub fn end(&mut self, ended: Ended, now: Instant, random: u64) -> bool {
        let Memory { awaits_source, owes_check, .. } = ended.memory;
        (self.memory, self.report) = (Some(ended.memory), ended.report);
        self.has_failed = !ended.has_succeeded;
        if self.has_failed {
            self.retry = Some(now + self.backoff.next_jittered(random));
        } else {
            self.backoff.reset();
        }
        if awaits_source || (owes_check && !self.has_failed) {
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
        self.memory.is_none()
    }

    /// See [`Memory::losses`]. `None` while it is busy.
    pub fn losses(&self) -> Option<u64> {
        Some(self.memory.as_ref()?.losses)
    }

    /// When it next has work, unless that was due by the look at the ledger that was made at `looked`.
    pub fn retry(&self, looked: Instant) -> Option<Instant> {
        self.retry.or(self.source_retry.filter(|due| *due > looked && !self.is_busy()))
    }
}
