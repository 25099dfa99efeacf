//! Dates the audit rows that no logged command made.

use countdown_catalogue::unlogged::Unlogged;
use countdown_model::Position;

use crate::Ledger;

impl Ledger {
    /// Marks the rows from `first` on as made by the upgrade that has just built this ledger.
    pub fn claim_rows_for_upgrade(&mut self, first: u64) {
        let rows = first..self.audit.next_row();
        self.leave_format3();
        self.added.unlogged = Unlogged { undated: vec![rows.clone()], of_upgrade: rows };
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
}
