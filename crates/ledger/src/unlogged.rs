//! Dates the audit rows that no logged command made.

use countdown_model::Position;

use crate::Ledger;

impl Ledger {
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
