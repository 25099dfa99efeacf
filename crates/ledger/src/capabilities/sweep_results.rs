//! When a sweep gets its turn, and what its command is answered. What it revokes is in `sweep.rs`.

use countdown_model::command::{Done, RequestId};
use countdown_model::{DeviceId, Position, Refusal};
use countdown_tables::{DeviceRef, Slot};
use triomphe::Arc;

use crate::call::{Call, unfinished};
use crate::state::Ledger;
use crate::state::slices::Sweep;

/// A slice counts this many records in place of revoking one.
const COUNTED_PER_RECORD: usize = 8;

impl Ledger {
    /// For a command that has just started a sweep: keeps `done` back until that has completed it.
    pub(crate) fn answer_when_known(&mut self, id: RequestId, done: Done) -> Result<Done, Refusal> {
        let sweep = self.sweeps.pending.back_mut().expect("a sweep has started");
        let waits = match done {
            Done::Revoked(_) | Done::Removed { .. } | Done::TeamRemoved(_) | Done::Left(_) => {
                !sweep.counted
            }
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
        let own = self.sweeps.pending.iter().filter(|sweep| sweep.by == by);
        let removals = self.removals.iter().filter(|it| it.cause.by == by).map(|it| &it.owed);
        let owed = own.map(|sweep| &sweep.owed).chain(removals).flatten().map(|(nonce, _)| *nonce);
        owed.chain(self.bulk_issues.of(by)).any(|nonce| nonce == id.nonce)
    }

    /// Whether a revocation that was sent by `position` has yet to free something.
    pub(crate) fn sweeps_up_to(&self, position: Position) -> bool {
        self.sweeps.pending.iter().any(|sweep| sweep.position <= position)
    }

    pub(crate) fn complete(
        &mut self,
        call: &mut Call,
        mut done: Done,
        count: u64,
        renews: Option<Slot>,
    ) -> Result<Done, Refusal> {
        if let Done::Renewed { cap, .. } = &mut done {
            let slot = renews.ok_or(Refusal::Revoked)?;
            let renewed = self.live(*cap, |_| true).and_then(|_| {
                self.require_room_for_replacement(self.caps[slot].share)?;
                self.require_room_to_renew(slot)
            });
            let freed =
                if self.caps.slot(*cap).is_ok() { self.mark_revoked(call, slot).1 } else { 0 };
            // The old one is revoked in any case, and the state may hold no build's own wording.
            renewed.map_err(|_| Refusal::Revoked)?;
            *cap = self.issue_again(call, slot, freed);
        }
        if let Some(receipt) = done.receipt_mut() {
            receipt.revoked = count;
        }
        Ok(done)
    }

    pub(crate) fn count_slice(&self, sweep: &mut Sweep) {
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

    /// The place of the sweep that gets this slice. Turns go from the newest to the oldest, so a stream
    /// of new sweeps cannot keep a round from ending.
    pub(crate) fn take_turn(&mut self, last: usize) -> usize {
        let turn = self.last_sweep_turn.checked_sub(1).unwrap_or(last).min(last);
        self.last_sweep_turn = turn;
        // This one could otherwise mark records that an earlier one has yet to count.
        let mut earlier = self.sweeps.pending.iter().take(turn);
        earlier.position(|sweep| !sweep.counted).unwrap_or(turn)
    }
}
