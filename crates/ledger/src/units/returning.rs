//! Says which units may yet come back to a count.
//!
//! A read or a command that lacks only those waits for them, and a count that awaits any is not used up.

use countdown_model::query::CapState;
use countdown_tables::Slot;

use crate::state::Ledger;

impl Ledger {
    /// The leaves whose unspent units go to `count`: those that draw on it, and those under its revoked children.
    pub fn leaves_returning_to(&self, count: Slot) -> Vec<Slot> {
        let passes_on = |slot| self.caps[slot].pooled || self.caps[slot].is_revoked();
        let mut leaves = self.busy_leaves_under(count);
        leaves.retain(|leaf| self.caps.lineage(*leaf).take_while(|it| *it != count).all(passes_on));
        leaves
    }

    /// The most units that peers may yet give back to `count`.
    pub fn units_returning_to(&self, count: Slot) -> u64 {
        let cap = &self.caps[count];
        if cap.units().delegated == 0 || cap.subtree().revoked_outstanding == 0 {
            return cap.units().outstanding;
        }
        self.leaves_returning_to(count).iter().map(|leaf| self.caps[*leaf].held()).sum()
    }

    /// Whether `count` has no unit free, and none may come back.
    pub fn is_used_up(&self, count: Slot) -> bool {
        let units = self.caps[count].units();
        units.free + units.outstanding == 0 && self.units_returning_to(count) == 0
    }

    /// Whether a count that the leaf draws on is used up.
    pub fn is_exhausted(&self, leaf: Slot) -> bool {
        self.caps.drawn_on(leaf).any(|count| self.is_used_up(count))
    }

    pub(crate) fn cap_state(&self, slot: Slot) -> CapState {
        if self.caps.is_revoked(slot) {
            CapState::Revoked
        } else if self.provisional.contains(&slot) {
            CapState::Unconfirmed
        } else if self.is_exhausted(slot) {
            CapState::Exhausted
        } else {
            CapState::Live
        }
    }
}
