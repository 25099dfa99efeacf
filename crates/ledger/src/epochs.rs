//! A leader's first entry, which also puts this release's rules in force. See [`crate::snapshot`].

use std::collections::BTreeSet;

use countdown_catalogue::origins::Origins;
use countdown_catalogue::unlogged::Unlogged;
use countdown_model::Position;
use countdown_model::refill::Epoch;
use countdown_tables::Slot;

use crate::call::Effects;
use crate::credit::within;
use crate::state::Ledger;
use crate::state::added::{Format4, Format5, Format6};
use crate::state::credit::SealKey;

impl Ledger {
    /// Begins a leader's time in office, with the entry at `position`.
    pub fn begin_epoch(&mut self, position: Epoch) {
        self.leave_earlier_formats();
        self.replay_format4_epoch(position);
    }

    /// Begins an epoch as a leader of format 5 did, which puts no later rules in force.
    pub fn replay_format5_epoch(&mut self, position: Epoch) {
        self.leave_format4();
        self.replay_format4_epoch(position);
    }

    /// Begins an epoch as a leader of format 4 did, which puts no later rules in force.
    pub fn replay_format4_epoch(&mut self, position: Epoch) {
        self.leave_format3();
        let fallen = self.epoch();
        self.orphan_credit(position);
        let epochs = BTreeSet::from_iter(self.credits.enrolled.iter().map(|it| it.1));
        self.added.claims.keys.retain(|epoch, _| epochs.contains(epoch));
        let effort = &self.claims_effort();
        let partial = self.added.claims.paths.keys().filter(|it| it.1 == fallen);
        for share in BTreeSet::from_iter(partial.map(|it| it.0)) {
            let leaves = within(&self.credits.leaves, share, fallen).collect();
            self.await_claims(leaves, fallen, Slot::MAX, effort, &mut Effects::default());
        }
    }

    /// Begins an epoch under the rules that are in force, as a leader of format 3 did.
    pub fn replay_epoch(&mut self, position: Epoch, key: SealKey) {
        self.credits.format3_key.get_or_insert(key);
        self.orphan_credit(position);
    }

    /// Puts the present rules in force, if they are not yet. So it acts once in a group's life, at
    /// the same entry on every replica. A new or restored group runs it before its first entry.
    pub(crate) fn leave_earlier_formats(&mut self) {
        self.leave_format4();
        if !self.replays_format5() {
            return;
        }
        self.format6 = Format6::default();
        self.format6.in_force = true;
        self.format6.origins = Origins::inheriting(self.shares.count());
        self.index_renewals();
        self.index_roles();
        self.index_tied_grants();
        self.index_top_ups();
        // No program that could ask for these results can connect.
        self.requests = Default::default();
    }

    /// Puts the rules of format 5 in force, if they are not yet.
    fn leave_format4(&mut self) {
        self.leave_format3();
        if !self.replays_format4() {
            return;
        }
        self.format5 = Format5::default();
        self.format5.in_force = true;
        // No program that could ask for these results can connect.
        self.requests = Default::default();
        self.forget_sweeps_counts();
        self.presume_consent();
        self.keep_large_quotas();
    }

    /// Puts the rules of format 4 in force, if they are not yet.
    pub(crate) fn leave_format3(&mut self) {
        if !self.replays_format3() {
            return;
        }
        self.credits.format3_key = None;
        self.added = Format4::default();
        self.added.in_force = true;
        // These hold each build's own words, and no program that could ask for them can connect.
        self.requests = Default::default();
        self.index_held_versions();
        self.index_issuers();
        self.index_fates();
    }

    /// Call at each entry that begins an epoch.
    pub fn date_unlogged_rows(&mut self, position: Position, at_unix_ms: u64) {
        for number in std::mem::take(&mut self.added.unlogged.undated).into_iter().flatten() {
            if let Some(&slot) = self.audit.by_number.get(&number) {
                let row = &mut self.audit.rows[slot];
                (row.position, row.at_unix_ms) = (position, at_unix_ms);
            }
        }
    }

    /// Marks the rows from `first` on as made by the upgrade that has just built this ledger.
    pub fn claim_rows_for_upgrade(&mut self, first: u64) {
        let rows = first..self.audit.next_row();
        self.leave_format3();
        self.added.unlogged = Unlogged { undated: vec![rows.clone()], of_upgrade: rows };
    }
}
