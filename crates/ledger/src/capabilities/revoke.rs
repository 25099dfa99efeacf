//! Revocation: at once if it fits one entry, and otherwise by a sweep.

use countdown_counts::{Cap, Selection};
use countdown_model::command::{Done, Receipt};
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Refusal};
use countdown_tables::Slot;

use crate::call::{Call, Effects};
use crate::capabilities::sweep::RECORDS_PER_ROW;
use crate::state::Ledger;

impl Ledger {
    /// Also revokes what has replaced the capability.
    pub(crate) fn revoke(&mut self, call: &mut Call, id: CapId) -> Result<Done, Refusal> {
        let caps = self.with_replacements(call.by, id)?;
        caps.iter().try_for_each(|it| self.require_no_window(*it, "revoke that"))?;
        let mut undrawn = 0;
        if let Some((pool, member)) = self.standing_pool_of(id) {
            for pool in self.with_other_half(pool) {
                undrawn += u64::from(self.shut_out(call, pool, member));
            }
        }
        for slot in &caps {
            self.with_other_half(*slot).for_each(|half| self.bar_leaf(half));
        }
        let selection = self.selection(self.with_forerunners(caps));
        Ok(Done::Revoked(self.revoke_with_undrawn(call, selection, undrawn)))
    }

    /// The receipt also counts the `undrawn` leaves that a member has just been shut out of.
    pub(crate) fn revoke_with_undrawn(
        &mut self,
        call: &mut Call,
        selection: Selection,
        undrawn: u64,
    ) -> Receipt {
        let sweeps = self.sweeps.pending.len();
        let receipt = self.revoke_selected(call, selection);
        if let Some(started) = self.sweeps.pending.get_mut(sweeps) {
            started.count += undrawn;
        }
        Receipt { revoked: receipt.revoked + undrawn, ..receipt }
    }

    /// Revokes each of `caps` that is still live, with all that is derived from it. The receipt
    /// also counts what they have replaced.
    pub(crate) fn revoke_all(&mut self, call: &mut Call, caps: Vec<Slot>) -> Receipt {
        self.revoke_selected(call, self.selection(self.with_forerunners(caps)))
    }

    pub(crate) fn selection(&self, mut listed: Vec<Slot>) -> Selection {
        listed.sort_unstable();
        listed.dedup();
        Selection { before_row: self.audit.next_row(), listed, ..Selection::default() }
    }

    /// Every revocation comes through here. One that is too large for an entry starts a sweep.
    pub(crate) fn revoke_selected(&mut self, call: &mut Call, selection: Selection) -> Receipt {
        self.cancel_renewals(&selection);
        if !self.fits_one_entry(&selection) {
            return self.revoke_by_sweep(call, selection, None);
        }
        let candidates = self.candidates(&selection, Default::default());
        let tops = candidates.filter(|(source, slot)| selection.is_top(&self.caps, *source, *slot));
        let mut tops: Vec<_> = tops.map(|(_, slot)| slot).collect();
        tops.sort_unstable();
        let revoked = tops.iter().map(|top| self.revoke_subtree(call, *top).0).sum();
        Receipt { revoked, ..self.receipt(&self.busy_leaves_of(&selection)) }
    }

    pub(crate) fn fits_one_entry(&self, selection: &Selection) -> bool {
        let slots = || self.candidates(selection, Default::default()).map(|(_, slot)| slot);
        let is_live = |cap: &Cap| !cap.is_revoked();
        let start = |slot| selection.names(&self.caps, slot) && !self.caps.is_revoked(slot);
        // Each top gets an audit row.
        slots().nth(self.slice().div_ceil(RECORDS_PER_ROW)).is_none()
            && self.caps.search(slots(), start, is_live, self.slice()).is_some()
    }

    /// Does at once all that the promises and the receipt need, and leaves the rest to a sweep.
    pub(crate) fn revoke_by_sweep(
        &mut self,
        call: &mut Call,
        selection: Selection,
        renews: Option<Slot>,
    ) -> Receipt {
        let leaves = self.busy_leaves_of(&selection);
        for &leaf in &leaves {
            self.return_credit(leaf, call.effects);
            self.stop_lines(leaf, call.effects);
        }
        call.effects.revoked.extend(leaves.iter().filter(|leaf| !self.caps.is_revoked(**leaf)));
        Receipt { revoked: self.start_sweep(call, selection, renews), ..self.receipt(&leaves) }
    }

    /// Returns what [`Self::mark_revoked`] does.
    pub(crate) fn revoke_subtree(&mut self, call: &mut Call, top: Slot) -> (u64, u64) {
        if self.caps.is_revoked(top) {
            return (0, 0);
        }
        self.return_credit_under(top, call.effects);
        let outstanding = self.caps[top].subtree().outstanding;
        self.record(self.row_about(call, AuditAction::Revoked, top, outstanding));
        self.mark_revoked(call, top)
    }

    /// The leader that logs a revocation advances no more under it, so its credit leaks nothing.
    pub(crate) fn return_credit_under(&mut self, top: Slot, effects: &mut Effects) {
        for leaf in [top].into_iter().chain(self.busy_leaves_under(top)) {
            self.return_credit(leaf, effects);
        }
    }

    pub(crate) fn busy_leaves_of(&self, selection: &Selection) -> Vec<Slot> {
        let slots = self.candidates(selection, Default::default()).map(|(_, slot)| slot);
        self.busy_leaves(slots, |slot| selection.names(&self.caps, slot))
    }
}
