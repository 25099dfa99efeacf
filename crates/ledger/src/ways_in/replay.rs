//! Applies the steps of the log.
//!
//! No policy takes part. A step that asks for too much is clamped, and one that names something that
//! does not exist does nothing.

use std::collections::BTreeSet;
use std::io;

use countdown_tables::Found;

use crate::call::Effects;
use crate::state::Ledger;
use crate::steps::{Step, Steps};
use crate::warming::WARMED_TOGETHER;

impl Ledger {
    /// Whether `steps` are the next of the present epoch. Others must be left out.
    pub fn is_next(&self, steps: &Steps) -> bool {
        (steps.epoch, steps.serial) == (self.epoch(), self.last_entry + 1)
    }

    /// Applies a committed entry, if it [is next](Self::is_next). Fails if this release cannot read
    /// all of it, and then the ledger must not be carried on from.
    pub fn replay(&mut self, steps: &Steps) -> io::Result<()> {
        if !self.is_next(steps) {
            return Ok(());
        }
        self.last_entry = steps.serial;
        let (mut rest, mut effects) = (&steps.encoded[..], Effects::default());
        let mut next = Vec::new();
        while !rest.is_empty() {
            while !rest.is_empty() && next.len() < WARMED_TOGETHER {
                let step;
                (step, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                next.push(step);
            }
            self.warm(next.iter().filter_map(Step::leaf));
            next.drain(..).for_each(|step| self.apply(&step, &mut effects));
        }
        Ok(())
    }

    /// For the leader's copy, which applies each step as it is decided: they are now in this entry.
    pub fn close_entry(&mut self, steps: &Steps) {
        self.last_entry = steps.serial;
    }

    /// Applies one step, and adds to `effects` what the leader must follow up.
    pub fn apply(&mut self, step: &Step, effects: &mut Effects) {
        let earlier = effects.reappointed.len();
        self.apply_own_change(step, effects);
        if effects.reappointed.len() > earlier {
            self.stop_dismissed_lines(earlier, effects);
        }
    }

    /// Stops the lines that their runs may hold no more, after the first `earlier` reappointments.
    fn stop_dismissed_lines(&mut self, earlier: usize, effects: &mut Effects) {
        for run in BTreeSet::from_iter(effects.reappointed[earlier..].iter().map(|it| it.0)) {
            let Found::At(run) = self.runs.find(run) else { continue };
            for line in self.lines_of(run) {
                if let Some(at) = self.find_line(line).filter(|_| !self.may_hold(run, line.leaf)) {
                    self.stop_line(at, effects);
                }
            }
        }
    }

    fn apply_own_change(&mut self, step: &Step, effects: &mut Effects) {
        match *step {
            Step::Command(ref request) => {
                effects.result = Some(self.execute(request, effects));
                self.mirror_index.tidy();
            }
            Step::Refused(ref refused) => self.remember_refusal(refused),
            Step::Batch { run, sequence } if self.runs.get(run).is_some() => {
                self.runs[run].sequence = sequence.max(self.runs[run].sequence);
                if self.owes_claims(run) {
                    self.unenrol(run, false, effects);
                    self.forget_run_if_done(run);
                }
            }
            Step::Settle { line, served, returned } => {
                if let Some(at) = self.find_line(line) {
                    let settlement = self.caps.settle(at, served, returned);
                    self.on_settled(at, settlement, effects);
                    self.forget_run_if_done(line.run);
                }
            }
            Step::Grant { line, reported, from_credit, from_count } => {
                self.add_to_line(line, reported, |ledger, at| {
                    let from_count = ledger.room_in_window(at.leaf).min(from_count.into());
                    let (epoch, caps) = (ledger.epoch(), &mut ledger.caps);
                    let drawn = caps.grant(at, from_count);
                    let units = drawn + caps.grant_from_credit(at, epoch, from_credit.into());
                    ledger.totals.outstanding += drawn;
                    ledger.totals.refills += u64::from(units > 0);
                    units
                });
            }
            Step::Narrow { line, granted, allowance } => {
                if let Some(at) = self.find_line(line) {
                    self.caps.narrow(at, granted, allowance.into());
                }
            }
            Step::Reserve { line, reported, units, allowance } => {
                self.add_to_line(line, reported, |ledger, at| {
                    let units = ledger.reserve(at, units.into(), allowance.into());
                    ledger.totals.outstanding += units;
                    ledger.totals.refills += u64::from(units > 0);
                    units
                });
            }
            Step::Claim { line, before, units } => self.add_to_line(line, before, |ledger, at| {
                let epoch = ledger.runs[line.run].enrolment.epoch;
                let continues = ledger.line(at).totals.granted == before.granted;
                let is_due = ledger.owes_claims(line.run)
                    && (ledger.replays_format3()
                        || ledger.may_have_credit(line.run, line.leaf, &ledger.effort()));
                let units = if continues && is_due { units } else { 0 };
                ledger.caps.grant_from_credit(at, epoch, units.into())
            }),
            Step::AddCredit { leaf, units } => self.add_credit(leaf, units.into()),
            Step::ReturnCredit { leaf } => self.return_credit(leaf, effects),
            Step::Enrol { run, share } if share < self.shares.count() => self.enrol(run, share),
            Step::Unenrol { run } if self.runs.get(run).is_some() && !self.owes_claims(run) => {
                self.unenrol(run, false, effects);
            }
            Step::Slice => self.do_slice(effects),
            Step::SealKeys(ref keys) => self.set_seal_keys(**keys),
            Step::Batch { .. } | Step::Enrol { .. } | Step::Unenrol { .. } => {}
        }
    }

    /// Whether a [`Step::Slice`] would have work.
    pub fn has_slice(&self) -> bool {
        self.sweeps() + self.bulk_issues.count() + self.closings.0.len() + self.removals.len() > 0
            || !self.overdrafts.due.is_empty()
    }

    /// Carries on with the commands that were too large for their own entries.
    pub(crate) fn do_slice(&mut self, effects: &mut Effects) {
        self.issue_slice(effects);
        self.sweep(effects);
        self.closing_slice(effects);
        self.removal_slice(effects);
        self.overdraft_slice(effects);
        self.scopes.trim();
    }
}
