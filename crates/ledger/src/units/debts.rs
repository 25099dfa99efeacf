//! Lowers a count by units that are on peers.
//!
//! What is not free becomes a debt, and units that come back pay it before any read gets them. Those
//! that are spent instead are the leak of that ending, so its receipt counts the windows that owe them.
//!
//! After a later top-up the units that come back may be the new ones, while the owed ones lie on a silent
//! peer. Such a count pays only what it must: as much as it owes beyond all that is still out.
//! It also pays with all that comes back from stopped lines, as their reserves are not in the receipt.
//! Those lines get no more units, so none of theirs is a new one. A further debt beside them
//! is paid with all that is free.

use std::collections::BTreeMap;

use countdown_counts::Settlement;
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

impl Ledger {
    /// Returns whether the count had that many free or on their way back. If not, nothing changes.
    pub(crate) fn lower_count(&mut self, slot: Slot, giver: DeviceRef, units: u64) -> bool {
        let (free, owed) = (self.caps[slot].units().free, self.debts.of(slot));
        let has_them = free + self.may_come_back(slot) >= owed + units;
        if has_them {
            self.debts.add(slot, self.caps.reserved_from(slot), giver, units);
            self.pay_debts(slot, Settlement { returned: free, ..Settlement::default() }, false);
        }
        has_them
    }

    /// Has `slot` and its ancestors pay what they can, now that units have come back or are forfeited.
    /// What no longer can come back is written off first.
    pub(crate) fn pay_debts(&mut self, slot: Slot, settled: Settlement, is_of_stopped_line: bool) {
        let Settlement { returned: mut back, forfeited: mut lost, .. } = settled;
        let mut stopped_back = if is_of_stopped_line && !self.replays_format7() { back } else { 0 };
        let mut next = Some(slot).filter(|_| !self.debts.is_empty());
        while let Some(slot) = next {
            let (owed, mut paid) = (self.debts.of(slot), 0);
            let written_off = owed.min(lost);
            if owed > 0 {
                let out = self.may_come_back(slot);
                let (due, payable) = if self.pays_last(slot) {
                    let on_stopped = if lost > 0 { self.units_on_stopped_lines(slot) } else { 0 };
                    let due = (owed - written_off).max(owed.min(on_stopped));
                    (due, due.saturating_sub(out).max(due.min(stopped_back)))
                } else {
                    (owed.min(out + back), owed.min(out + back))
                };
                paid = self.caps.take_units(slot, payable);
                let left = (due - paid).min(out);
                let served = (owed - paid - left).saturating_sub(written_off);
                back += paid + self.cover_served_debt(slot, served);
                self.debts.lower(slot, self.caps.reserved_from(slot), left);
                if left == 0 {
                    self.topped_up_in_debt.remove(&slot);
                    self.overdrafts.causes.remove(&slot);
                }
            }
            // A parent waits for a reserved child's units only as far as that child owes them.
            lost = if self.caps[slot].pooled { lost } else { written_off };
            if !self.caps[slot].pooled && !self.caps[slot].is_revoked() {
                stopped_back = stopped_back.min(paid);
            }
            next = self.caps[slot].parent;
        }
    }

    /// No forfeit elsewhere writes these off, or they could be read once they come back.
    fn units_on_stopped_lines(&self, count: Slot) -> u64 {
        let leaves = self.leaves_owing(vec![count]).into_iter().filter(|_| !self.replays_format7());
        let lines = leaves.flat_map(|leaf| self.caps[leaf].lines());
        lines.filter(|line| line.stopped).map(|line| line.totals.held()).sum()
    }

    /// Peers have served `units` that `slot` owed. It pays with other free units, and without enough is
    /// [overdrawn](crate::capabilities::overdrafts). Returns how many it paid.
    fn cover_served_debt(&mut self, slot: Slot, units: u64) -> u64 {
        let cause = self.overdrafts.causes.get(&slot).copied();
        let Some(cause) = cause.filter(|_| units > 0 && !self.caps.is_revoked(slot)) else {
            return 0;
        };
        let paid = self.caps.take_units(slot, units);
        let mut used = units - paid;
        if used > 0 {
            self.overdrafts.due.insert(self.caps.id(slot), cause);
            for &giver in self.debts.givers(slot) {
                let top_up = self.top_ups.entry(giver, self.caps[slot].share, slot);
                let part = used.min(top_up.taken_back);
                top_up.taken_back -= part;
                top_up.reads += part;
                top_up.has_revoked = true;
                used -= part;
            }
        }
        paid
    }

    /// The counts that owe top-ups which `device` answered for.
    pub(crate) fn debtors_of(&self, device: DeviceRef) -> impl Iterator<Item = Slot> {
        let is_its = move |giver: &DeviceRef| {
            *giver == device || self.issuers.answering_for(*giver) == device
        };
        self.debts
            .all()
            .filter(move |(_, debt)| debt.givers.iter().any(is_its))
            .map(|(slot, _)| slot)
    }

    /// The leaves whose windows may hold reads that any of `counts` owes.
    pub(crate) fn leaves_owing(&self, mut counts: Vec<Slot>) -> Vec<Slot> {
        counts.retain(|count| self.debts.of(*count) > 0);
        counts.sort_unstable();
        counts.dedup();
        let owes = |slot| counts.binary_search(&slot).is_ok();
        let mut leaves = self.busy_leaves(counts.iter().copied(), owes);
        // A reserved child draws on a count only by a debt of its own.
        leaves.retain(|leaf| {
            let mut way = self.caps.lineage(*leaf).scan(true, |is_open, slot| {
                let is_on_way = *is_open;
                *is_open = self.caps[slot].pooled || self.debts.of(slot) > 0;
                is_on_way.then_some(slot)
            });
            way.any(owes)
        });
        leaves
    }

    /// Has `slot` and its ancestors pay with all that is or becomes free, whatever was topped up.
    pub(crate) fn pay_first(&mut self, slot: Slot) {
        for count in self.caps.lineage(slot) {
            self.topped_up_in_debt.remove(&count);
        }
        self.pay_debts(slot, Settlement::default(), false);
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
            self.caps
                .reserved_from(slot)
                .into_iter()
                .for_each(|it| *sums.entry(it).or_default() += debt.units);
        }
        is_covered && sums.into_iter().all(|(parent, sum)| debts.owed_to(parent) == sum)
    }

    fn may_come_back(&self, slot: Slot) -> u64 {
        self.caps[slot].units().outstanding + self.debts.owed_to(slot)
    }
}
