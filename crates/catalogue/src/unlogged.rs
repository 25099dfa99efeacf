//! Audit rows that no logged command made: a restore's, and those of the upgrade from format 2.
//! Every replica must give them the same date, so they wait for that of a leader's first entry.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Rows by their numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unlogged {
    pub undated: Vec<Range<u64>>,
    /// What the upgrade did, which no device asked for.
    pub of_upgrade: Range<u64>,
}
