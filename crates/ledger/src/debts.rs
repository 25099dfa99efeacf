//! Lowers a count by units that are on peers.
//!
//! What is not free becomes a debt, and units that come back pay it before any read gets them. Those
//! that are spent instead are the leak of that ending, so its receipt counts the windows that owe them.
//!
//! After a later top-up the units that come back may be the new ones, while the owed ones lie on a silent
//! peer. Such a count pays only what it must: as much as it owes beyond all that is still out.
//! That does not hold while stopped lines are open under it, as their reserves are not in the receipt.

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
            self.pay_debts(slot, free, 0);
        }
        has_them
    }

    /// Has `slot` and its ancestors pay what they can, now that `back` units have come back and `lost`
    /// are forfeited. What no longer can come back is written off first.
    pub(crate) fn pay_debts(&mut self, slot: Slot, mut back: u64, mut lost: u64) {
        let mut next = Some(slot).filter(|_| !self.debts.is_empty());
        while let Some(slot) = next {
            let owed = self.debts.of(slot);
            let written_off = owed.min(lost);
            if owed > 0 {
                let out = self.may_come_back(slot);
                let (due, payable) = match self.pays_last(slot) {
                    true => (owed - written_off, (owed - written_off).saturating_sub(out)),
                    false => (owed.min(out + back), owed.min(out + back)),
                };
                let paid = self.caps.take_units(slot, payable);
                let left = (due - paid).min(out);
                back += paid;
                self.debts.lower(slot, self.reserved_from(slot), left);
                if left == 0 {
                    self.topped_up_in_debt.remove(&slot);
                }
            }
            // A parent waits for a reserved child's units only as far as that child owes them.
            lost = if self.caps[slot].pooled { lost } else { written_off };
            next = self.caps[slot].parent;
        }
    }

    /// Has `slot` and its ancestors pay with all that is or becomes free, whatever was topped up.
    pub(crate) fn pay_first(&mut self, slot: Slot) {
        for count in self.caps.lineage(slot) {
            self.topped_up_in_debt.remove(&count);
        }
        self.pay_debts(slot, 0, 0);
    }

    /// In format 6 a later top-up paid at once.
    fn pays_last(&self, slot: Slot) -> bool {
        !self.replays_format6() && self.topped_up_in_debt.contains(&slot)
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
