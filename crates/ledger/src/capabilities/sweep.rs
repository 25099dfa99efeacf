//! Revocations that are too large for one entry.
//!
//! The command's entry puts up a *fence*: from then on [`Caps::is_revoked`] holds for all that it
//! selects, so none of that draws a unit, delegates or is topped up. A *sweep* then marks the records,
//! children first, a slice in each [`Step::Slice`]. That frees their units, scopes and quotas. Sweeps
//! are part of the state, so a new leader carries them on.
//!
//! [`Caps::is_revoked`]: countdown_counts::CountedTree::is_revoked
//! [`Step::Slice`]: crate::steps::Step::Slice

use countdown_counts::Selection;
use countdown_model::command::Done;
use countdown_model::query::AuditAction;
use countdown_tables::Slot;
use triomphe::Arc;

use crate::call::{Call, Effects};
use crate::state::Ledger;
use crate::state::slices::Sweep;

/// An audit row takes as long as this many records.
pub const RECORDS_PER_ROW: usize = 6;

impl Ledger {
    /// Sets how many records one entry revokes, so that tests can sweep small trees. Every replica
    /// must do so at the same entry.
    pub fn set_slice(&mut self, records: u32) {
        self.sweeps.slice = records.max(1);
    }

    /// Revocations that are in force, and have records left to mark.
    pub fn sweeps(&self) -> usize {
        self.sweeps.pending.len()
    }

    /// Fences `selection` off. Returns how many capabilities that revokes, if one slice can count them.
    pub(crate) fn start_sweep(
        &mut self,
        call: &mut Call,
        selection: Selection,
        renews: Option<Slot>,
    ) -> u64 {
        let Call { position, at_unix_ms, by, .. } = *call;
        let mut sweep = Sweep {
            selection: Arc::new(selection),
            position,
            at_unix_ms,
            by,
            counted: false,
            count: 0,
            next: Default::default(),
            path: Vec::new(),
            renews,
            owed: None,
        };
        // It is marked only after the fence has come down.
        renews.into_iter().for_each(|slot| self.freeze(slot));
        self.count_slice(&mut sweep);
        // So that the row of a single capability's revocation is written with its receipt.
        if sweep.counted {
            self.enter_next_top(call, &mut sweep);
        }
        let count = sweep.count;
        self.sweeps.pending.push_back(sweep);
        self.raise_fences();
        call.effects.fenced = true;
        count
    }

    /// A capability that is revoked while it is being renewed must not come back.
    pub(crate) fn cancel_renewals(&mut self, selection: &Selection) {
        let caps = &self.caps;
        for sweep in self.sweeps.pending.iter_mut() {
            sweep.renews.take_if(|slot| caps.get(*slot).is_some() && selection.covers(caps, *slot));
        }
    }

    /// Does one slice of the sweep whose turn it is.
    pub(crate) fn sweep(&mut self, effects: &mut Effects) {
        let Some(last) = self.sweeps().checked_sub(1) else { return };
        // Format 4 took turns by moving the first to the end, which lost their order.
        let (from, to) = if self.replays_format4() {
            (0, last)
        } else {
            let turn = self.take_turn(last);
            (turn, turn)
        };
        let mut sweep = self.sweeps.pending.remove(from);
        let Sweep { position, at_unix_ms, by, .. } = sweep;
        let call = &mut Call { position, at_unix_ms, by, effects };
        let is_over = if sweep.counted {
            self.revoke_slice(call, &mut sweep)
        } else {
            let before = sweep.count;
            self.count_slice(&mut sweep);
            if let Some(removal) = self.removals.iter_mut().find(|it| it.cause == sweep.cause()) {
                removal.revoked += sweep.count - before;
            }
            false
        };
        let is_known = |(_, done): &mut (u64, Done)| match done {
            Done::Renewed { .. } => is_over,
            _ => sweep.counted,
        };
        let (owed, count, renews) = (sweep.owed.take_if(is_known), sweep.count, sweep.renews);
        if is_over {
            self.raise_fences();
        } else {
            self.sweeps.pending.insert(to, sweep);
        }
        if let Some((nonce, done)) = owed {
            let result = self.complete(call, done, count, renews);
            self.requests.replace(by, nonce, result);
        }
    }

    /// Replicas of format 4 may differ in these counts. Only a receipt needs them, and no program that
    /// waits for one can connect.
    pub(crate) fn forget_sweeps_counts(&mut self) {
        self.sweeps.pending.iter_mut().for_each(|sweep| sweep.count = 0);
        self.raise_fences();
    }

    /// Hands the selections to the code that changes counts, which does not store them.
    pub(crate) fn raise_fences(&mut self) {
        let pending = self.sweeps.pending.iter();
        self.caps.set_fences(pending.map(|sweep| sweep.selection.clone()).collect());
    }

    /// Returns whether all is revoked, apart from a capability that is being renewed.
    fn revoke_slice(&mut self, call: &mut Call, sweep: &mut Sweep) -> bool {
        let mut work = 0;
        while work < self.slice() {
            work += 1;
            let Some(&(slot, next)) = sweep.path.last() else {
                if !self.enter_next_top(call, sweep) {
                    return true;
                }
                work += RECORDS_PER_ROW * sweep.path.len();
                continue;
            };
            // Another revocation may have marked it since the last slice, and its slot be reused.
            let cap = self.caps.get(slot).filter(|cap| cap.audit_row < sweep.selection.before_row);
            match cap.map_or(0, |cap| cap.subtree().live) {
                0 => drop(sweep.path.pop()),
                1 if sweep.renews == Some(slot) => return true,
                1 => {
                    self.mark_revoked(call, slot);
                    sweep.path.pop();
                }
                _ => {
                    let child = self.caps.children(slot, next).next().expect("one is live");
                    *sweep.path.last_mut().expect("it has `slot`") = (slot, child + 1);
                    if self.caps[child].subtree().live > 1 {
                        sweep.path.push((child, 0));
                    } else {
                        self.mark_revoked(call, child);
                    }
                }
            }
        }
        false
    }

    /// Takes the next candidate, if there is one. A live top gets its audit row, and starts the path.
    fn enter_next_top(&mut self, call: &Call, sweep: &mut Sweep) -> bool {
        let Some((source, slot)) = self.candidates(&sweep.selection, sweep.next).next() else {
            return false;
        };
        sweep.next = (source, slot + 1);
        if sweep.selection.is_top(&self.caps, source, slot) && !self.caps[slot].is_revoked() {
            let outstanding = self.caps[slot].subtree().outstanding;
            self.record(self.row_about(call, AuditAction::Revoked, slot, outstanding));
            sweep.path.push((slot, 0));
        }
        true
    }
}
