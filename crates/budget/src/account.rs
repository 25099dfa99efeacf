//! The running totals of one line.

use countdown_model::limits::{RESERVE, WINDOW};
use countdown_model::refill::{LineAdvance, LineTotals, Update};

/// Where a line's units are. Always `granted = free + taken + served + returned`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    totals: LineTotals,
    /// Set aside for reads whose replies have not yet left.
    taken: u64,
    /// No unit is taken that would bring `served + taken` past `checked + allowance`.
    allowance: u64,
    checked: u64,
}

impl Account {
    pub fn totals(&self) -> LineTotals {
        self.totals
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn allowance(&self) -> u64 {
        self.allowance
    }

    pub fn checked(&self) -> u64 {
        self.checked
    }

    /// The line's part of its leaf's window.
    pub fn in_window(&self) -> u64 {
        self.totals.held().min(self.allowance.max(self.taken))
    }

    /// Units that reads could take now.
    pub fn spendable(&self) -> u64 {
        let limit = self.checked + self.allowance;
        self.free().min(limit.saturating_sub(self.totals.served + self.taken))
    }

    /// Units that no read has, whether or not they are within the allowance.
    pub fn free(&self) -> u64 {
        self.totals.held() - self.taken
    }

    /// Units that are no longer free.
    pub fn used(&self) -> u64 {
        self.totals.settled() + self.taken
    }

    /// Learns committed totals. A late or repeated grant adds nothing, and nor does one that no
    /// reserve could hold. The allowance is always that of the newest grant.
    pub fn credit(&mut self, update: &Update) {
        if (self.totals.granted + 1..=self.totals.settled() + RESERVE).contains(&update.granted) {
            self.totals.granted = update.granted;
            self.allowance = u64::from(update.allowance).min(WINDOW);
        }
        self.renew(update.booked);
    }

    /// A majority has found the line live at some time after it had served `served`.
    pub fn renew(&mut self, served: u64) {
        self.checked = self.checked.max(served.min(self.totals.served));
    }

    /// Takes an advance, unless it has missed an earlier grant, which it could never prove. No
    /// majority has spoken, so it allows only its own units.
    #[must_use]
    pub fn take_advance(&mut self, advance: &LineAdvance) -> bool {
        let units = u64::from(advance.units);
        let continues = advance.before.granted == self.totals.granted;
        if continues && self.in_window() + units <= WINDOW {
            self.totals.granted += units;
            self.allowance += units;
        }
        continues
    }

    /// Sets a unit aside, if one is free and within the allowance.
    #[must_use]
    pub fn take(&mut self) -> bool {
        let is_allowed = self.spendable() > 0;
        self.taken += u64::from(is_allowed);
        is_allowed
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

    /// Returns a whole reserve unseen, if the line holds nothing. No grant that the leader has made
    /// so far reaches past that, so none that arrives late adds a unit.
    pub fn renounce(&mut self) {
        if self.totals.held() == 0 {
            self.totals.granted += RESERVE;
            self.totals.returned += RESERVE;
        }
    }

    /// Lowers the line's part of the window to `part`, by giving up as many units. Its reserve
    /// beyond the window stays.
    pub fn narrow(&mut self, part: u64) {
        let beyond = self.totals.held() - self.in_window();
        if beyond > 0 {
            self.allowance = self.allowance.min(part.max(1));
        }
        self.hold_only(beyond + part);
    }

    /// Gives up every free unit for good.
    pub fn give_back(&mut self) {
        self.keep_only(0);
    }

    /// Gives up free units for good, until the line holds only `kept`.
    pub fn hold_only(&mut self, kept: u64) {
        self.keep_only(kept.saturating_sub(self.taken));
    }

    /// Gives up for good the free units beyond `kept`.
    pub fn keep_only(&mut self, kept: u64) {
        self.totals.returned += self.free().saturating_sub(kept);
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::refill::Verdict;

    use super::*;

    fn update(granted: u64, allowance: u8, booked: u64) -> Update {
        Update { granted, allowance, booked, ..Update::bare(Default::default(), 1, Verdict::Open) }
    }

    fn account(granted: u64, allowance: u8) -> Account {
        let mut account = Account::default();
        account.credit(&update(granted, allowance, 0));
        account
    }

    fn spend_all(account: &mut Account) -> usize {
        std::iter::from_fn(|| account.take().then(|| account.serve())).count()
    }

    #[test]
    fn a_taken_unit_is_neither_free_nor_given_back() {
        let mut account = account(5, 5);
        assert!(account.take() && account.take());
        account.give_back();
        assert_eq!((account.taken(), account.free(), account.totals().returned), (2, 0, 3));
    }

    #[test]
    fn a_reply_that_has_not_left_stays_within_the_allowance() {
        let mut account = account(500, 10);
        assert!(account.take() && account.take());
        assert_eq!(spend_all(&mut account), 8);
        account.renew(u64::MAX);
        assert_eq!(spend_all(&mut account), 8);
    }

    #[test]
    fn only_the_newest_grant_sets_the_allowance() {
        let mut account = account(500, 10);
        account.credit(&update(400, 48, 0));
        account.credit(&update(500, 48, 0));
        assert_eq!(spend_all(&mut account), 10);
        account.credit(&update(501, 20, 4));
        assert_eq!(spend_all(&mut account), 14);
    }

    #[test]
    fn a_narrowed_line_keeps_its_reserve_and_counts_its_unsent_replies_in_the_window() {
        let mut account = account(500, 48);
        (0..20).for_each(|_| assert!(account.take()));
        account.narrow(16);
        account.credit(&update(500, 48, 0));
        assert_eq!((account.in_window(), account.spendable(), account.free()), (20, 0, 448));
        (0..20).for_each(|_| account.serve());
        account.renew(20);
        assert_eq!((account.in_window(), spend_all(&mut account)), (16, 16));
    }

    #[test]
    fn an_advance_allows_only_its_own_units() {
        let mut account = account(500, 10);
        spend_all(&mut account);
        let advance =
            LineAdvance { cap: Default::default(), line: 1, before: account.totals(), units: 3 };
        assert!(account.take_advance(&advance));
        assert_eq!(spend_all(&mut account), 3);
    }

    #[test]
    fn the_largest_grant_adds_nothing_after_a_renunciation() {
        let mut account = Account::default();
        account.renounce();
        account.credit(&update(RESERVE, 48, 0));
        assert_eq!(account.free(), 0);
    }
}
