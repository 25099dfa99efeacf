//! Whether one copy needs work now. The caller keeps the clock.

use std::time::Duration;

use countdown_model::Backoff;
use countdown_model::mirror::Appointment;
use tokio::time::Instant;

/// An idle peer asks the grantors one question after this long, in case a nudge was lost. It is
/// also the longest wait between two attempts at a copy that fails.
pub(crate) const ROUND: Duration = Duration::from_secs(60);
pub(crate) const FIRST_RETRY: Duration = Duration::from_secs(1);

/// What this run of the peer knows of one copy.
pub(crate) struct Tended {
    /// Whether this run has seen it whole. The ledger's report may be from before a restart.
    is_whole: bool,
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

impl Default for Tended {
    fn default() -> Self {
        let backoff = Backoff::new(FIRST_RETRY, ROUND);
        Self {
            is_whole: false,
            is_damaged: false,
            is_busy: false,
            was_passed_over: false,
            backoff,
            retry: None,
        }
    }
}

impl Tended {
    /// `Some` if a task should start now, with whether the copy may turn out to be whole already.
    pub fn start(&mut self, appointment: &Appointment, now: Instant) -> Option<bool> {
        if self.is_busy {
            self.was_passed_over = true;
            return None;
        }
        if self.retry.is_some_and(|retry| now < retry) {
            return None;
        }
        let has_failed = !self.backoff.current().is_zero();
        let may_be_whole = appointment.is_complete() && !self.is_damaged && !has_failed;
        if may_be_whole && self.is_whole {
            return None;
        }
        (self.is_busy, self.is_damaged, self.retry) = (true, false, None);
        Some(may_be_whole)
    }

    /// The task has ended. Returns whether to look at the ledger again at once.
    pub fn end(&mut self, is_whole: bool, now: Instant, random: u64) -> bool {
        (self.is_busy, self.is_whole) = (false, is_whole);
        if is_whole {
            self.backoff.reset();
        } else {
            self.retry = Some(now + self.backoff.next_jittered(random));
        }
        std::mem::take(&mut self.was_passed_over) && is_whole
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
