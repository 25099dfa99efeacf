//! Keeps a leader from holding its ledger twice.
//!
//! The allocator's ledger and the replica's begin with the same pages. Both then apply each command,
//! and so each builds records of its own. Once those are a noticeable part, the allocator keeps a
//! clone as of some entry, and the replica swaps its ledger for that when the entry has committed.

use countdown_ledger::{Ledger, Steps};

/// After a clone, each page that refills change is copied once. So clones must be rare.
const MIN_CHANGES: u64 = 16_384;
/// A clone is due when one record in this many is new or revoked.
const PART: u64 = 32;

#[derive(Clone)]
pub struct Sharing {
    /// The next audit row at the last clone. Every new record brings a row.
    row: u64,
    revoked: u64,
    copy: Option<Box<Ledger>>,
}

impl Sharing {
    pub fn new(ledger: &Ledger) -> Self {
        Self { row: ledger.trail().next_row(), revoked: 0, copy: None }
    }

    /// Every step that `ledger` has applied is in an entry that has gone to the log. Since the
    /// last call, `revoked` records were marked.
    pub fn on_level(&mut self, ledger: &Ledger, revoked: u64) {
        self.revoked += revoked;
        let changes = ledger.trail().next_row() - self.row + self.revoked;
        let records = ledger.caps().count() + ledger.trail().rows.count();
        if changes >= MIN_CHANGES.max(records / PART) && self.copy.is_none() {
            *self = Self { copy: Some(Box::new(ledger.clone())), ..Self::new(ledger) };
        }
    }

    pub fn take(&mut self, steps: &Steps) -> Option<Ledger> {
        let is_level = |copy: &mut Box<Ledger>| {
            (copy.epoch(), copy.last_entry()) == (steps.epoch, steps.serial)
        };
        self.copy.take_if(is_level).map(|copy| *copy)
    }
}
