//! Lowers a count by units that are on peers.
//!
//! What is not free becomes a debt, and units that come back pay it before any read gets them. Those
//! that are spent instead are the leak of that ending, so its receipt counts the windows that owe them.

use std::collections::BTreeMap;

use countdown_tables::{DeviceRef, Slot};

use crate::call::Effects;
use crate::state::Ledger;

impl Ledger {
    /// Returns whether the count had that many free or on their way back. If not, nothing changes.
    pub(crate) fn lower_count(
        &mut self,
        slot: Slot,
        giver: DeviceRef,
        units: u64,
        effects: &mut Effects,
    ) -> bool {
        let (free, owed) = (self.caps[slot].units().free, self.format6.debts.of(slot));
        if free + self.may_come_back(slot) < owed + units {
            return false;
        }
        self.format6.debts.add(slot, self.reserved_from(slot), giver, units);
        self.pay_debts(slot);
        effects.freed.extend(self.caps.lineage(slot).take(2));
        if self.format6.debts.of(slot) > 0 {
            for leaf in self.pool(slot) {
                self.return_credit(leaf, effects);
                effects.recalled.push(leaf);
            }
        }
        true
    }

    /// Has `slot` and its ancestors pay what they can, and writes off what can no longer come back.
    pub(crate) fn pay_debts(&mut self, slot: Slot) {
        let mut next = Some(slot).filter(|_| !self.format6.debts.is_empty());
        while let Some(slot) = next {
            let owed = self.format6.debts.of(slot);
            if owed > 0 {
                let left = (owed - self.caps.take_units(slot, owed)).min(self.may_come_back(slot));
                self.format6.debts.lower(slot, self.reserved_from(slot), left);
            }
            next = self.caps[slot].parent;
        }
    }

    /// The leaves whose windows may hold reads that `device` answered for, and that were taken back.
    pub(crate) fn leaves_that_owe(
        &self,
        device: DeviceRef,
        is_wanted: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let is_its = |giver: &DeviceRef| {
            *giver == device || self.added.issuers.answering_for(*giver) == device
        };
        let debts = self.format6.debts.all().filter(|(_, debt)| debt.givers.iter().any(is_its));
        let counts = Vec::from_iter(debts.map(|(slot, _)| slot).filter(|slot| is_wanted(*slot)));
        let owes = |slot| counts.binary_search(&slot).is_ok();
        let mut leaves = self.busy_leaves(counts.iter().copied(), owes);
        // A reserved child draws on a count only by a debt of its own.
        leaves.retain(|leaf| {
            let mut way = self.caps.lineage(*leaf).scan(true, |is_open, slot| {
                let is_on_way = *is_open;
                *is_open = self.caps[slot].pooled || self.format6.debts.of(slot) > 0;
                is_on_way.then_some(slot)
            });
            way.any(owes)
        });
        leaves
    }

    pub(crate) fn debts_are_sound(&self) -> bool {
        let (debts, mut sums) = (&self.format6.debts, BTreeMap::<Slot, u64>::new());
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
        self.caps[slot].units().outstanding + self.format6.debts.owed_to(slot)
    }

    fn reserved_from(&self, slot: Slot) -> Option<Slot> {
        self.caps[slot].parent.filter(|_| !self.caps[slot].pooled)
    }
}
