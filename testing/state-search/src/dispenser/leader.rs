//! A leader's copy of the ledger, its uncommitted entries, and the rule of the allocator's
//! `Dispenser` for what it may advance.

use super::ledger::Ledger;
use super::{Bug, Notice};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    /// The ledger with all of its entries applied.
    pub ahead: Ledger,
    /// What it has yet to commit, oldest first.
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub after: Ledger,
    pub top_up: u8,
    pub enrols: [bool; 2],
    /// Sent when the entry commits, to that peer.
    pub notice: Option<(usize, Notice)>,
}

impl Leader {
    pub fn of(ledger: Ledger) -> Self {
        Self { ahead: ledger, entries: Vec::new() }
    }

    /// Logs the changes to `ahead` since the last entry.
    pub fn log(&mut self, entry: Entry) {
        self.entries.push(Entry { after: self.ahead, ..entry });
    }

    pub fn commit(&mut self) -> Option<Entry> {
        (!self.entries.is_empty()).then(|| self.entries.remove(0))
    }

    /// How many units the run may be told of at once. The oldest are the first to leave the credit.
    pub fn advanceable(&self, run: usize, bug: Option<Bug>) -> u8 {
        let Entry { top_up, enrols, .. } = self.pending();
        let pending = if bug == Some(Bug::UncommittedCredit) { 0 } else { top_up };
        let enrolled = self.ahead.runs[run].enrolled == Some(self.ahead.epoch)
            && (!enrols[run] || bug == Some(Bug::UncommittedEnrolment));
        if enrolled { self.ahead.own_credit().saturating_sub(pending) } else { 0 }
    }

    /// Keeps only what still matters of a leader that will never commit again.
    pub fn forget_entries(&mut self) {
        self.entries = vec![self.pending()];
    }

    /// The sum of the uncommitted top-ups and enrolments.
    fn pending(&self) -> Entry {
        let top_up = self.entries.iter().map(|entry| entry.top_up).sum();
        let enrols = [0, 1].map(|run| self.entries.iter().any(|entry| entry.enrols[run]));
        Entry { top_up, enrols, ..Entry::default() }
    }
}
