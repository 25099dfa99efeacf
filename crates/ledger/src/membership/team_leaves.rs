//! Keeps the record of which member has which leaf of a team's capability, or may have none.

use countdown_catalogue::audit::Row;
use countdown_counts::Cap;
use countdown_model::query::AuditAction;
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// For a record that has just been made.
    pub(crate) fn note_leaf(&mut self, slot: Slot) {
        if let Some(pool) = self.drawn_from(slot) {
            self.teams.leaves.insert((pool, self.caps[slot].holder), Some(self.caps.id(slot)));
        }
    }

    /// For the record `cap`, which has just been collected from `slot`.
    pub(crate) fn forget_leaves(&mut self, slot: Slot, cap: &Cap) {
        for (member, _) in self.teams.leaves_of(slot) {
            self.teams.leaves.remove(&(slot, member));
        }
        if let Some(parent) = cap.parent.filter(|_| self.devices[cap.holder].removed) {
            self.teams.leaves.remove(&(parent, cap.holder));
        }
    }

    /// Format 7 kept them only in the audit trail.
    pub(crate) fn index_admissions(&mut self) {
        let added = self.audit.rows_from(0).filter(|it| it.1.action == AuditAction::MemberAdded);
        self.admitted_at.extend(added.filter_map(|(number, row)| Some((row.device?, number))));
    }

    /// The live capabilities that the team of `member` holds.
    pub(crate) fn pools_of(&self, member: DeviceRef) -> impl Iterator<Item = Slot> {
        let held = self.active_team(member).into_iter().flat_map(|team| self.caps.held_by(team, 0));
        held.filter(|pool| self.is_live_or_renewing(*pool))
    }

    /// `member` gets no further leaf of `pool`. Returns whether that ends access which no live leaf stands
    /// for. It then adds the audit row that the revocation of such a leaf would have added.
    pub(crate) fn shut_out(&mut self, call: &Call, pool: Slot, member: DeviceRef) -> bool {
        let was_due_a_leaf = match self.teams.leaves.insert((pool, member), None) {
            // The pool is being renewed.
            Some(leaf) => leaf.is_some() && self.caps.is_revoked(pool),
            None => !self.devices[member].removed,
        };
        let is_recorded = was_due_a_leaf && !self.replays_format7();
        if is_recorded {
            let row = self.row_about(call, AuditAction::ShutOut, pool, 0);
            self.record(Row { device: Some(member), ..row });
        }
        is_recorded
    }

    /// Before `pool` is renewed: tells the leaves that are revoked already from those that it will revoke.
    pub(crate) fn bar_revoked_leaves(&mut self, pool: Slot) {
        for (member, leaf) in self.teams.leaves_of(pool) {
            let leaf = leaf.and_then(|id| self.caps.slot(id).ok());
            if !leaf.is_some_and(|leaf| self.is_live_or_renewing(leaf)) {
                self.teams.leaves.insert((pool, member), None);
            }
        }
    }

    /// `slot` is revoked by name. If it is a member's leaf, not even a renewal under way gives it another.
    pub(crate) fn bar_leaf(&mut self, slot: Slot) {
        let Some(pool) = self.drawn_from(slot) else { return };
        let (key, id) = ((pool, self.caps[slot].holder), self.caps.id(slot));
        // The entry of a pool that has been replaced leads from the member's later leaves to this one.
        let may_draw = self.is_live_or_renewing(pool) || self.replays_format7();
        if may_draw && self.teams.leaves.get(&key) == Some(&Some(id)) {
            self.teams.leaves.insert(key, None);
        }
    }

    /// A renewal gives no member back the access that it had lost.
    pub(crate) fn hand_on_bars(&mut self, old: Slot, new: Slot) {
        let barred = self.teams.leaves_of(old).into_iter().filter(|(_, leaf)| leaf.is_none());
        self.teams.leaves.extend(barred.map(|(member, leaf)| ((new, member), leaf)));
    }
}
