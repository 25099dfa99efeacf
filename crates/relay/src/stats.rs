//! What a relay counts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::Serialize;

/// Totals since the relay started, and some gauges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RelayStats {
    /// Devices that can be rung here now.
    pub standing_by: u64,
    /// Calls that are being put through, or carried.
    pub circuits: u64,
    pub calls_total: u64,
    pub relayed_bytes_total: u64,
    /// Legs of keys that are no members.
    pub strangers_total: u64,
    /// Legs that were turned away for want of room.
    pub full_total: u64,
}

#[derive(Default)]
pub struct Counters {
    pub standing_by: Count,
    pub circuits: Count,
    pub calls: Count,
    pub relayed_bytes: Count,
    pub strangers: Count,
    pub full: Count,
}

#[derive(Default)]
pub struct Count(AtomicU64);

/// One that is counted for as long as this lives.
pub struct Counted<'a>(&'a Count);

impl Counters {
    pub fn read(&self) -> RelayStats {
        RelayStats {
            standing_by: self.standing_by.get(),
            circuits: self.circuits.get(),
            calls_total: self.calls.get(),
            relayed_bytes_total: self.relayed_bytes.get(),
            strangers_total: self.strangers.get(),
            full_total: self.full.get(),
        }
    }
}

impl Count {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn add(&self, more: u64) {
        self.0.fetch_add(more, Relaxed);
    }

    /// Counts one more, unless there are `limit` already.
    pub fn hold(&self, limit: u64) -> Option<Counted<'_>> {
        let more = |count| (count < limit).then_some(count + 1);
        self.0.fetch_update(Relaxed, Relaxed, more).ok().map(|_| Counted(self))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
