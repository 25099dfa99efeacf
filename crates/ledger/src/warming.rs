//! Reads records ahead of their use. It only saves time.

use std::hint::black_box;

use countdown_tables::Slot;

use crate::state::Ledger;

/// Leaves whose records fit the first-level cache together.
pub const WARMED_TOGETHER: usize = 32;

impl Ledger {
    /// Reads into the processor's cache all that a refill of `leaves` will change. Making one change
    /// is a chain of misses. Here nothing comes in between, so the misses overlap.
    pub fn warm(&self, leaves: impl Iterator<Item = Slot> + Clone) {
        let caps = leaves.filter_map(|leaf| self.caps.get(leaf));
        let mut sum = 0;
        for cap in caps.clone() {
            sum ^= u64::from(cap.holder) ^ cap.units().free ^ cap.subtree().served ^ cap.window();
            sum ^= u64::from(cap.pooled);
        }
        for cap in caps {
            sum ^= self.devices.reads[cap.holder];
            sum = cap
                .lines()
                .iter()
                .fold(sum, |sum, line| sum ^ line.id ^ line.totals.served ^ u64::from(line.entry));
        }
        black_box(sum);
    }
}
