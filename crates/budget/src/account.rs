//! The running totals of one line.

use countdown_model::limits::WINDOW;
use countdown_model::refill::{LineAdvance, LineTotals};

/// Where a line's units are. Always `granted = free + taken + served + returned`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    totals: LineTotals,
    /// Set aside for reads whose replies have not yet left.
    taken: u64,
}

impl Account {
    pub fn totals(&self) -> LineTotals {
        self.totals
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    /// Units that a read could take now.
    pub fn free(&self) -> u64 {
        self.totals.held() - self.taken
    }

    /// Units that are no longer free.
    pub fn used(&self) -> u64 {
        self.totals.settled() + self.taken
    }

    /// Learns a committed granted total. A late or repeated total adds nothing, and nor does one
    /// that no window could hold.
    pub fn credit(&mut self, granted: u64) {
        if granted <= self.totals.settled() + WINDOW {
            self.totals.granted = self.totals.granted.max(granted);
        }
    }

    /// Takes an advance, unless it has missed an earlier grant, which it could never prove.
    #[must_use]
    pub fn take_advance(&mut self, advance: &LineAdvance) -> bool {
        let continues = advance.before.granted == self.totals.granted;
        if continues {
            self.credit(self.totals.granted + u64::from(advance.units));
        }
        continues
    }

    /// Sets a unit aside, if one is free.
    #[must_use]
    pub fn take(&mut self) -> bool {
        let free = self.free() > 0;
        self.taken += u64::from(free);
        free
    }

    /// A taken unit's reply has left, or was cut off after its first byte.
    pub fn serve(&mut self) {
        self.put_back();
        self.totals.served += 1;
    }

    /// A taken unit was not spent after all.
    pub fn put_back(&mut self) {
        self.taken = self.taken.checked_sub(1).expect("only a taken unit is settled");
    }

    /// Returns a whole window unseen, if the line holds nothing. No grant that the leader has made
    /// so far reaches past that, so none that arrives late adds a unit.
    pub fn renounce(&mut self) {
        if self.totals.held() == 0 {
            self.totals.granted += WINDOW;
            self.totals.returned += WINDOW;
        }
    }

    /// Gives up every free unit for good.
    pub fn give_back(&mut self) {
        self.keep_only(0);
    }

    /// Gives up for good the free units beyond `kept`.
    pub fn keep_only(&mut self, kept: u64) {
        self.totals.returned += self.free().saturating_sub(kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_taken_unit_is_neither_free_nor_given_back() {
        let mut account = Account::default();
        account.credit(5);
        assert!(account.take() && account.take());
        account.give_back();
        assert_eq!((account.taken(), account.free(), account.totals().returned), (2, 0, 3));
    }
}
