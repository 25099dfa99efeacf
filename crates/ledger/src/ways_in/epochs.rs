//! A leader's first entry, which also puts this release's rules in force. See [`crate::snapshot`].

use std::collections::BTreeSet;

use countdown_catalogue::origins::Origins;
use countdown_catalogue::unlogged::Unlogged;
use countdown_model::Position;
use countdown_model::refill::Epoch;
use countdown_tables::Slot;

use crate::call::Effects;
use crate::state::Ledger;
use crate::state::credit::SealKey;
use crate::state::parts::{FIRST_ROLLING_FORMAT, FORMAT, Format, Tag, added_by};
use crate::units::credit::within;

impl Ledger {
    /// Begins a leader's time in office, with the entry at `position`.
    pub fn begin_epoch(&mut self, position: Epoch) {
        self.begin_epoch_of(FORMAT, position);
    }

    /// Begins an epoch as a leader of `format` did, which puts no later rules in force. That is
    /// format 4 or a later one, up to this release's.
    pub fn begin_epoch_of(&mut self, format: Format, position: Epoch) {
        self.enter_format(format);
        let fallen = self.epoch();
        self.orphan_credit(position);
        let epochs = BTreeSet::from_iter(self.credits.enrolled.iter().map(|it| it.1));
        self.claims.keys.retain(|epoch, _| epochs.contains(epoch));
        let effort = &self.claims_effort();
        let partial = self.claims.paths.keys().filter(|it| it.1 == fallen);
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

    /// Puts the rules of `format` in force, if they are not yet. So each format is entered once in a
    /// group's life, at the same entry on every replica. A new group starts in the newest.
    pub(crate) fn enter_format(&mut self, format: Format) {
        for next in self.rules + 1..=format {
            self.clear_parts(added_by(next));
            self.rules = next;
            // No program that could ask for these results can connect. After any later switch one
            // can, and a repeat of its command must not be applied again.
            if next <= FIRST_ROLLING_FORMAT {
                self.requests = Default::default();
            }
            match next {
                4 => self.enter_format4(),
                5 => self.enter_format5(),
                6 => self.enter_format6(),
                7 => self.enter_format7(),
                8 => self.enter_format8(),
                9 => self.enter_format9(),
                _ => self.index_added_windows(),
            }
        }
    }

    fn enter_format4(&mut self) {
        self.credits.format3_key = None;
        self.index_held_versions();
        self.index_issuers();
        self.index_fates();
    }

    fn enter_format5(&mut self) {
        self.forget_sweeps_counts();
        self.presume_consent();
        self.keep_large_quotas();
    }

    fn enter_format6(&mut self) {
        self.origins = Origins::inheriting(self.shares.count());
        self.index_renewals();
        self.index_roles();
        self.index_tied_grants();
        self.index_top_ups();
    }

    fn enter_format7(&mut self) {
        self.first_row_of_format7 = self.audit.next_row();
        self.root_orphans();
        self.index_added_leaves();
        // Nothing says which of them have been topped up since.
        self.topped_up_in_debt = self.debts.all().map(|(count, _)| count).collect();
    }

    fn enter_format8(&mut self) {
        self.index_trail();
        self.index_tied_grants();
        self.index_admissions();
        self.index_issuers_top_ups();
        self.shut_out_former_owners();
    }

    fn enter_format9(&mut self) {
        self.index_unrecorded_top_ups();
        self.index_changes();
        (0..self.shares.count()).for_each(|share| self.pass_on_charges(share, None));
    }

    /// This ledger without the parts that came after `format`, and under that format's rules. For
    /// tests of an upgrade.
    pub fn rolled_back_to(mut self, format: Format) -> Self {
        self.clear_parts(*added_by(format + 1).start()..=Tag::MAX);
        self.rules = format;
        self
    }

    /// Call at each entry that begins an epoch.
    pub fn date_unlogged_rows(&mut self, position: Position, at_unix_ms: u64) {
        for number in std::mem::take(&mut self.unlogged.undated).into_iter().flatten() {
            self.audit
                .rows
                .update(number, |row| (row.position, row.at_unix_ms) = (position, at_unix_ms));
        }
    }

    /// Marks the rows from `first` on as made by the upgrade that has just built this ledger.
    pub fn claim_rows_for_upgrade(&mut self, first: u64) {
        let rows = first..self.audit.next_row();
        self.enter_format(4);
        self.unlogged = Unlogged { undated: vec![rows.clone()], of_upgrade: rows };
    }
}
