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
use countdown_model::command::{Done, RequestId};
use countdown_model::query::AuditAction;
use countdown_model::{DeviceId, Position, Refusal};
use countdown_tables::{DeviceRef, Slot};
use triomphe::Arc;

use crate::call::{Call, Effects, unfinished};
use crate::state::Ledger;
use crate::state::slices::Sweep;

/// A slice counts this many records in place of revoking one.
const COUNTED_PER_RECORD: usize = 8;
/// An audit row takes as long as this many records.
pub const RECORDS_PER_ROW: usize = 6;

impl Ledger {
    /// Sets how many records one entry revokes, so that tests can sweep small trees. Every replica
    /// must do so at the same entry.
    pub fn set_slice(&mut self, records: u32) {
        self.added.sweeps.slice = records.max(1);
    }

    /// Revocations that are in force, and have records left to mark.
    pub fn sweeps(&self) -> usize {
        self.added.sweeps.pending.len()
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
        self.added.sweeps.pending.push_back(sweep);
        self.raise_fences();
        call.effects.fenced = true;
        count
    }

    /// A capability that is revoked while it is being renewed must not come back.
    pub(crate) fn cancel_renewals(&mut self, selection: &Selection) {
        let caps = &self.caps;
        for sweep in self.added.sweeps.pending.iter_mut() {
            sweep.renews.take_if(|slot| caps.get(*slot).is_some() && selection.covers(caps, *slot));
        }
    }

    /// Whether a revocation that was sent by `position` has yet to free something.
    pub(crate) fn sweeps_up_to(&self, position: Position) -> bool {
        self.added.sweeps.pending.iter().any(|sweep| sweep.position <= position)
    }

    /// For a command that has just started a sweep: keeps `done` back until that has completed it.
    pub(crate) fn answer_when_known(&mut self, id: RequestId, done: Done) -> Result<Done, Refusal> {
        let sweep = self.added.sweeps.pending.back_mut().expect("a sweep has started");
        let waits = match done {
            Done::Revoked(_) | Done::Removed { .. } => !sweep.counted,
            _ => sweep.renews.is_some(),
        };
        if !waits {
            return Ok(done);
        }
        sweep.owed = Some((id.nonce, done));
        Err(unfinished())
    }

    /// Whether the command `id` of this device has begun, and has no result yet.
    pub fn is_under_way(&self, key: DeviceId, id: RequestId) -> bool {
        self.devices.by_key(key).is_some_and(|by| self.owes_answer(by, id))
    }

    /// Whether the result that is remembered for this request is not yet complete.
    pub(crate) fn owes_answer(&self, by: DeviceRef, id: RequestId) -> bool {
        let own = self.added.sweeps.pending.iter().filter(|sweep| sweep.by == by);
        let owed = own.filter_map(|sweep| sweep.owed.as_ref()).map(|(nonce, _)| *nonce);
        owed.chain(self.added.bulk_issues.of(by)).any(|nonce| nonce == id.nonce)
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
        let mut sweep = self.added.sweeps.pending.remove(from);
        let Sweep { position, at_unix_ms, by, .. } = sweep;
        let call = &mut Call { position, at_unix_ms, by, effects };
        let is_over = if sweep.counted {
            self.revoke_slice(call, &mut sweep)
        } else {
            self.count_slice(&mut sweep);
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
            self.added.sweeps.pending.insert(to, sweep);
        }
        if let Some((nonce, done)) = owed {
            let result = self.complete(call, done, count, renews);
            self.requests.replace(by, nonce, result);
        }
    }

    /// The place of the sweep that gets this slice. Turns go from the newest to the oldest, so a stream
    /// of new sweeps cannot keep a round from ending.
    fn take_turn(&mut self, last: usize) -> usize {
        let turn = self.format5.last_sweep_turn.checked_sub(1).unwrap_or(last).min(last);
        self.format5.last_sweep_turn = turn;
        // This one could otherwise mark records that an earlier one has yet to count.
        let mut earlier = self.added.sweeps.pending.iter().take(turn);
        earlier.position(|sweep| !sweep.counted).unwrap_or(turn)
    }

    /// Replicas of format 4 may differ in these counts. Only a receipt needs them, and no program that
    /// waits for one can connect.
    pub(crate) fn forget_sweeps_counts(&mut self) {
        self.added.sweeps.pending.iter_mut().for_each(|sweep| sweep.count = 0);
        self.raise_fences();
    }

    /// Hands the selections to the code that changes counts, which does not store them.
    pub(crate) fn raise_fences(&mut self) {
        let pending = self.added.sweeps.pending.iter();
        self.caps.set_fences(pending.map(|sweep| sweep.selection.clone()).collect());
    }

    fn complete(
        &mut self,
        call: &mut Call,
        mut done: Done,
        count: u64,
        renews: Option<Slot>,
    ) -> Result<Done, Refusal> {
        if let Done::Renewed { cap, .. } = &mut done {
            let slot = renews.ok_or(Refusal::Revoked)?;
            let renewed = self.live(*cap, |_| true).and_then(|_| {
                self.require_room_for_capabilities(self.caps[slot].share, 1)?;
                self.require_room_to_renew(slot)
            });
            let freed =
                if self.caps.slot(*cap).is_ok() { self.mark_revoked(call, slot).1 } else { 0 };
            // The old one is revoked in any case, and the state may hold no build's own wording.
            renewed.map_err(|_| Refusal::Revoked)?;
            *cap = self.issue_again(call, slot, freed);
        }
        if let Done::Revoked(receipt)
        | Done::Removed { receipt, .. }
        | Done::Renewed { receipt, .. } = &mut done
        {
            receipt.revoked = count;
        }
        Ok(done)
    }

    fn count_slice(&self, sweep: &mut Sweep) {
        let (caps, selection) = (&self.caps, sweep.selection.clone());
        // What an earlier revocation has fenced off is in that one's count.
        let earlier = caps.fences().iter().take_while(|fence| !Arc::ptr_eq(fence, &selection));
        let mut candidates = self.candidates(&selection, sweep.next);
        for (source, slot) in candidates.by_ref().take(self.slice() * COUNTED_PER_RECORD) {
            if selection.is_top(caps, source, slot)
                && !earlier.clone().any(|it| it.covers(caps, slot))
            {
                sweep.count += caps[slot].subtree().live;
            }
        }
        let next = candidates.next();
        (sweep.counted, sweep.next) = (next.is_none(), next.unwrap_or_default());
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
