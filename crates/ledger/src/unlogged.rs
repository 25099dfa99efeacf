//! Audit rows that no logged command made: a restore's, and those of the upgrade from format 2.
//! Every replica must give them the same date, so they wait for that of a leader's first entry.

use std::ops::Range;

use countdown_model::Position;
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// Rows by their numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unlogged {
    pub undated: Vec<Range<u64>>,
    /// What the upgrade did, which no device asked for.
    pub of_upgrade: Range<u64>,
}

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
