//! The running totals of one line.

/// Where a line's units are. Always `granted = free + taken + served + returned`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    granted: u64,
    /// Set aside for a read whose reply has not yet left.
    taken: u64,
    served: u64,
    returned: u64,
}

impl Account {
    pub fn granted(&self) -> u64 {
        self.granted
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn served(&self) -> u64 {
        self.served
    }

    pub fn returned(&self) -> u64 {
        self.returned
    }

    /// Units that a read could take now.
    pub fn free(&self) -> u64 {
        self.granted - self.used()
    }

    /// Units that are no longer free.
    pub fn used(&self) -> u64 {
        self.taken + self.settled()
    }

    /// Units that may leave the window.
    pub fn settled(&self) -> u64 {
        self.served + self.returned
    }

    /// Learns the ledger's granted total, and returns how many units are new. A late or repeated
    /// total adds none.
    pub fn credit(&mut self, granted: u64) -> u64 {
        let new = granted.saturating_sub(self.granted);
        self.granted += new;
        new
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
        self.served += 1;
    }

    /// A taken unit was not spent after all.
    pub fn put_back(&mut self) {
        self.taken = self.taken.checked_sub(1).expect("only a taken unit is settled");
    }

    /// Gives up every free unit for good.
    pub fn give_back(&mut self) {
        self.returned += self.free();
    }
}
