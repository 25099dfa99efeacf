//! A leader's copy of the ledger, its uncommitted entries, and the rule of the allocator's
//! `Advancer` for what it may advance.

use super::ledger::{Advance, Ledger};
use super::{Bug, Notice};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    /// The ledger with all of its entries applied.
    pub ahead: Ledger,
    /// What it has yet to commit, oldest first.
    entries: Vec<Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub after: Ledger,
    pub top_up: u8,
    pub enrols: [bool; 2],
    pub new_keys: u8,
    /// Sent when the entry commits, to that peer.
    pub notice: Option<(usize, Notice)>,
    /// Advances of later entries, from credit that this one adds.
    pub advances: Vec<(usize, Advance)>,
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
        let pending = if bug == Some(Bug::UncommittedCredit) { 0 } else { self.pending().top_up };
        if self.is_enrolled(run, bug) { self.ahead.own_credit().saturating_sub(pending) } else { 0 }
    }

    /// The key that it seals with: the newest that has committed.
    pub fn key(&self, bug: Option<Bug>) -> u8 {
        let pending = if bug == Some(Bug::UncommittedKey) { 0 } else { self.pending().new_keys };
        self.ahead.keys[usize::from(self.ahead.epoch)] - pending
    }

    /// Logs the next key. Fails if the last has yet to commit.
    pub fn rotate_key(&mut self, bug: Option<Bug>) -> Option<()> {
        (self.pending().new_keys == 0 || bug == Some(Bug::HastyKey)).then(|| {
            self.ahead.keys[usize::from(self.ahead.epoch)] += 1;
            self.log(Entry { new_keys: 1, ..Entry::default() });
        })
    }

    /// Whether the run's enrolment has committed, and is for the leaf's paths.
    pub fn is_enrolled(&self, run: usize, bug: Option<Bug>) -> bool {
        self.ahead.runs[run].enrolled == Some(self.ahead.epoch)
            && (!self.ahead.runs[run].elsewhere || bug == Some(Bug::OtherPaths))
            && (!self.pending().enrols[run] || bug == Some(Bug::UncommittedEnrolment))
    }

    /// The uncommitted entry whose commit leaves `units` of the credit committed.
    pub fn entry_covering(&mut self, units: u8, bug: Option<Bug>) -> Option<&mut Entry> {
        if bug == Some(Bug::AnyCommit) {
            return self.entries.first_mut();
        }
        let (credit, mut later) = (self.ahead.own_credit(), 0);
        self.entries.iter_mut().rev().find(|entry| {
            later += entry.top_up;
            later + units > credit
        })
    }

    /// Keeps only what still matters of a leader that will never commit again.
    pub fn forget_entries(&mut self) {
        self.entries = vec![self.pending()];
    }

    /// The sum of the uncommitted top-ups, enrolments and keys.
    fn pending(&self) -> Entry {
        let top_up = self.entries.iter().map(|entry| entry.top_up).sum();
        let enrols = [0, 1].map(|run| self.entries.iter().any(|entry| entry.enrols[run]));
        let new_keys = self.entries.iter().map(|entry| entry.new_keys).sum();
        Entry { top_up, enrols, new_keys, ..Entry::default() }
    }
}
