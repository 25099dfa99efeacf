//! One run's conversation with the leader. Batches and notices are numbered, so that a loss shows.
//!
//! A run that gets no answer, not even to a check, renounces with every batch until the leader answers.

use std::time::Duration;

use countdown_model::RunId;
use countdown_model::refill::{Advance, Batch, Epoch, Notice, Pace, Report};

use crate::Time;
use crate::claims::Claims;
use crate::pacer::Pacer;

/// What a notice means for the run as a whole.
#[derive(PartialEq, Eq)]
pub enum Heard {
    Stale,
    Next,
    /// Messages were lost before it, or the leader is new: every open line must be reported again.
    AfterLoss,
}

#[derive(Clone, Debug)]
pub struct Exchange {
    pub pacer: Pacer,
    claims: Claims,
    run: RunId,
    epoch: Epoch,
    /// The last batch sent, and the last notice heard.
    sequence: u64,
    serial: u64,
    answered: u64,
    was_merged: bool,
}

impl Exchange {
    /// `commit` is how long the run took to register.
    pub fn new(run: RunId, commit: Duration) -> Self {
        let (pacer, claims) = (Pacer::new(commit), Claims::default());
        Self {
            pacer,
            claims,
            run,
            epoch: 0,
            sequence: 0,
            serial: 0,
            answered: 0,
            was_merged: false,
        }
    }

    pub fn next_sequence(&self) -> u64 {
        self.sequence + 1
    }

    /// The last batch that was answered.
    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// The last batch that is known to be committed.
    pub fn logged(&self) -> u64 {
        self.claims.logged()
    }

    /// The next batch. If it `renounces`, so must all its reports.
    pub fn send(
        &mut self,
        now: Time,
        reports: Vec<Report>,
        confirm: bool,
        renounces: bool,
    ) -> Batch {
        self.sequence += 1;
        self.pacer.on_send(now, self.sequence);
        let claims = match renounces {
            true => self.claims.renounce(self.sequence),
            false => self.claims.before(self.epoch),
        };
        let takes_advances = self.claims.takes_advances();
        Batch {
            run: self.run,
            epoch: self.epoch,
            sequence: self.sequence,
            near: self.pacer.is_near() && takes_advances,
            checks: false,
            renews: false,
            was_merged: self.was_merged,
            pulses: self.pacer.pulses,
            delay_us: Some(self.pacer.delay().as_micros().try_into().unwrap_or(u32::MAX)),
            closed: false,
            heard_all: false,
            renounces,
            confirm: confirm || self.pacer.awaits_recovery() || !takes_advances,
            claims,
            reports,
        }
    }

    /// Places a notice in the conversation. Unless it is stale, [`Self::on_logged`] must follow once
    /// lines have been marked for any loss.
    pub fn hear(&mut self, now: Time, notice: &Notice) -> Heard {
        if notice.run != self.run || (notice.epoch, notice.serial) <= (self.epoch, self.serial) {
            return Heard::Stale;
        }
        let is_new_leader = notice.epoch > self.epoch;
        let mut has_missed = is_new_leader || notice.serial > self.serial + 1;
        (self.epoch, self.serial) = (notice.epoch, notice.serial);
        self.answered = notice.answers.unwrap_or(self.answered);
        let last_pace = self.pacer.replace_pace(notice.pace);
        self.was_merged &= notice.answers.is_none();
        if is_new_leader {
            self.was_merged |= last_pace == Pace::Merged;
            self.pacer.start_over();
        }
        if is_new_leader || notice.answers.is_some() {
            has_missed |= self.pacer.on_answer(now, notice.answers, notice.follows);
        }
        if has_missed { Heard::AfterLoss } else { Heard::Next }
    }

    /// The batches up to `logged` are committed.
    pub fn on_logged(&mut self, now: Time, logged: u64) {
        if logged > self.logged() {
            self.pacer.on_commit(now, logged);
        }
        self.claims.on_logged(logged);
    }

    /// Whether the run may take `advance`, which is then kept until it is logged.
    #[must_use]
    pub fn keep(&mut self, advance: &Advance) -> bool {
        self.claims.keep(self.epoch, advance)
    }
}
