//! Lowers a count by units that are on peers.
//!
//! What is not free becomes a debt, and units that come back pay it before any read gets them. Those
//! that are spent instead are the leak of that ending, so its receipt counts the windows that owe them.

use std::collections::BTreeMap;

use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

impl Ledger {
    /// Returns whether the count had that many free or on their way back. If not, nothing changes.
    pub(crate) fn lower_count(&mut self, slot: Slot, giver: DeviceRef, units: u64) -> bool {
        let (free, owed) = (self.caps[slot].units().free, self.debts.of(slot));
        let has_them = free + self.may_come_back(slot) >= owed + units;
        if has_them {
            self.debts.add(slot, self.reserved_from(slot), giver, units);
            self.pay_debts(slot, free);
        }
        has_them
    }

    /// Has `slot` and its ancestors pay what they can, now that `back` units have come back. What no
    /// longer can is written off first, so that it takes nothing from a later top-up.
    pub(crate) fn pay_debts(&mut self, slot: Slot, mut back: u64) {
        let mut next = Some(slot).filter(|_| !self.debts.is_empty());
        while let Some(slot) = next {
            let owed = self.debts.of(slot);
            if owed > 0 {
                let out = self.may_come_back(slot);
                let due = owed.min(out + back);
                let paid = self.caps.take_units(slot, due);
                let left = (due - paid).min(out);
                back += paid;
                self.debts.lower(slot, self.reserved_from(slot), left);
            }
            next = self.caps[slot].parent;
        }
    }

    /// Whether a count that `leaf` draws on waits for units to pay a debt.
    pub fn draws_on_debt(&self, leaf: Slot) -> bool {
        let debts = &self.debts;
        !debts.is_empty() && self.caps.drawn_on(leaf).any(|count| debts.of(count) > 0)
    }

    pub(crate) fn debts_are_sound(&self) -> bool {
        let (debts, mut sums) = (&self.debts, BTreeMap::<Slot, u64>::new());
        let is_covered = debts.all().all(|(slot, debt)| {
            self.caps.get(slot).is_some() && (1..=self.may_come_back(slot)).contains(&debt.units)
        });
        for (slot, debt) in debts.all().filter(|_| is_covered) {
            self.reserved_from(slot)
                .into_iter()
                .for_each(|it| *sums.entry(it).or_default() += debt.units);
        }
        is_covered && sums.into_iter().all(|(parent, sum)| debts.owed_to(parent) == sum)
    }

    fn may_come_back(&self, slot: Slot) -> u64 {
        self.caps[slot].units().outstanding + self.debts.owed_to(slot)
    }

    fn reserved_from(&self, slot: Slot) -> Option<Slot> {
        self.caps[slot].parent.filter(|_| !self.caps[slot].pooled)
    }
}
