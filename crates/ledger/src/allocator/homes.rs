//! The leader's part in [dispensing](countdown_model::dispense). All that it tells waits for a commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::RunId;
use countdown_model::dispense::{GuestChanges, Loss};
use countdown_model::refill::Batch;

use super::Allocator;
use super::outbox::Out;
use super::policy::MIN_SURPLUS_FOR_CREDIT;
use crate::dispensers::Change;
use crate::lines::LineKey;
use crate::steps::Step;
use crate::table::{Found, Slot};

/// A dispenser is retired after this many roll calls without a batch.
const MISSED_CALLS: u8 = 5;

/// A batch whose last answer was later than this shows a queue that a dispenser may be stuck in too.
const PROMPT_US: u32 = 50_000;

#[derive(Clone, Debug, Default)]
pub struct Absences {
    /// The roll calls that each dispenser has missed in a row.
    missed: BTreeMap<RunId, u8>,
    /// Some run has got through promptly since the last call.
    is_reachable: bool,
}

impl Allocator {
    /// Retires the dispensers that have long been silent while others were heard. A leader that is
    /// paused, cut off or overloaded does not blame them, which would forfeit units and add load.
    pub fn call_roll(&mut self, out: &mut Out) {
        let Absences { missed: mut earlier, is_reachable } = std::mem::take(&mut self.absences);
        for run in self.ledger.serving_dispensers().collect::<Vec<_>>() {
            let id = self.ledger.runs.serial(run);
            match earlier.remove(&id).unwrap_or(0) {
                MISSED_CALLS if is_reachable => {
                    self.log(&Step::Dispenser(run, Box::new(Change::Retire)))
                }
                missed => _ = self.absences.missed.insert(id, missed + u8::from(is_reachable)),
            }
        }
        self.follow_up(out);
    }

    /// Takes in what a dispenser's batch has beside its reports. Says whether it is owed a notice.
    pub(super) fn hear_dispenser(&mut self, run: Slot, batch: &Batch) -> bool {
        self.absences.missed.remove(&batch.run);
        self.absences.is_reachable |= batch.delay_us < PROMPT_US;
        let Some(GuestChanges { enrol, release, losses, wants_list }) = batch.guests.as_deref()
        else {
            return false;
        };
        for &Loss { cap, line: id, served, units } in losses {
            if let Found::At(leaf) = self.ledger.caps.find(cap)
                && let line = (LineKey { leaf, run, id })
                && self
                    .ledger
                    .find_line(line)
                    .is_some_and(|at| self.ledger.line(at).totals.served < served)
            {
                // Its parked request has older totals, and would reopen the line at those.
                self.parking.remove(line);
                self.log(&Step::Lose { line, served, units });
            }
        }
        // Its sequence is no longer logged, so an old release could follow a new enrolment.
        if self.ledger.runs[run].superseded {
            return false;
        }
        for (guest, caps) in release {
            let leaves = caps.iter().filter_map(|cap| self.ledger.caps.slot(*cap).ok()).collect();
            if let Found::At(guest) = self.ledger.runs.find(*guest) {
                self.log(&Step::Dispenser(run, Box::new(Change::Release { guest, leaves })));
            }
        }
        for &(id, device) in enrol {
            if let Some(guest) = self.ledger.run_of(device, id) {
                self.log(&Step::Dispenser(run, Box::new(Change::Enrol { guest })));
            }
        }
        self.effects.guests_changed.extend(wants_list.then_some(batch.run));
        *wants_list
    }

    /// Ends the enrolments that a peer has cleared, and tells it of the homes if it is behind. Says
    /// whether it is owed a notice.
    pub(super) fn hear_guest(&mut self, batch: &Batch) -> bool {
        let version = self.ledger.homes_version();
        let (1.., Found::At(guest)) = (version, self.ledger.runs.find(batch.run)) else {
            return false;
        };
        self.absences.is_reachable |= batch.delay_us < PROMPT_US;
        // A far peer gains nothing from a dispenser, and should not be among those that it waits for.
        let is_behind = batch.homes.heard < version && (batch.near || batch.homes.heard > 0);
        if is_behind {
            self.tell_homes([guest]);
        }
        for host in self.ledger.retired_hosts_of(guest, batch.homes.cleared) {
            let release = Change::Release { guest, leaves: Vec::new() };
            self.log(&Step::Dispenser(host, Box::new(release)));
        }
        is_behind
    }

    /// A dispenser's failure forfeits what it has, so it never gets the end of a count.
    pub(super) fn may_have_home(&self, leaf: Slot) -> bool {
        let mut counts = self.ledger.caps.drawn_on(leaf).map(|it| self.ledger.caps[it].units());
        counts.all(|units| units.free >= units.outstanding + MIN_SURPLUS_FOR_CREDIT)
    }

    /// Repeats the news of retirements, since a run that has missed it would never ask.
    pub(super) fn remind_guests(&mut self) {
        self.tell_homes(self.ledger.guests(true));
    }

    /// Tells guests and dispensers what has changed. It leaves the effects on runs to the caller.
    pub(super) fn follow_up_dispensing(&mut self) {
        if self.ledger.homes_version() == 0 {
            return;
        }
        if std::mem::take(&mut self.effects.homes_changed) {
            self.tell_homes(self.ledger.guests(false));
        }
        let mut changed = std::mem::take(&mut self.effects.guests_changed);
        let reappointed = self.effects.reappointed.iter().map(|(run, _)| run);
        for run in reappointed.chain(&self.effects.superseded) {
            if let Found::At(guest) = self.ledger.runs.find(*run) {
                changed.extend(self.ledger.hosts_of(guest).map(|it| self.ledger.runs.serial(it)));
            }
        }
        changed.sort_unstable();
        changed.dedup();
        for id in changed {
            if let Found::At(run) = self.ledger.runs.find(id)
                && !self.ledger.runs[run].superseded
            {
                let confirmation = self.outbox.after_commit(id);
                confirmation.guests = Some(Arc::new(self.ledger.guest_list(run)));
                confirmation.confirm = true;
            }
        }
    }

    fn tell_homes(&mut self, runs: impl IntoIterator<Item = Slot>) {
        let homes = Arc::new(self.ledger.homes());
        for run in runs {
            let confirmation = self.outbox.after_commit(self.ledger.runs.serial(run));
            (confirmation.homes, confirmation.confirm) = (Some(homes.clone()), true);
        }
    }
}
