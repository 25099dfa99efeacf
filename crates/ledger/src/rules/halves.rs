//! Which two records make up each edit capability. They are live together, or revoked together.

use countdown_model::CapId;
use countdown_tables::Slot;

use crate::state::Ledger;

impl Ledger {
    pub(crate) fn other_half(&self, slot: Slot) -> Option<Slot> {
        self.other_halves.0.get(&slot).copied()
    }

    /// The half that reads, and the one that writes. `slot` is either.
    pub(crate) fn halves(&self, slot: Slot) -> Option<[Slot; 2]> {
        let other = self.other_half(slot)?;
        Some(if self.caps[slot].writes() { [other, slot] } else { [slot, other] })
    }

    /// `slot`, and then its other half if it has one.
    pub(crate) fn with_other_half(&self, slot: Slot) -> impl Iterator<Item = Slot> + use<> {
        [slot].into_iter().chain(self.other_half(slot))
    }

    /// For two records that have just been made.
    pub(crate) fn pair(&mut self, one: CapId, other: CapId) {
        let [one, other] = [one, other].map(|id| self.caps.likely_slot(id));
        self.other_halves.0.extend([(one, other), (other, one)]);
    }

    /// For a record that is being collected.
    pub(crate) fn unpair(&mut self, slot: Slot) {
        if let Some(other) = self.other_halves.0.remove(&slot) {
            self.other_halves.0.remove(&other);
        }
    }

    pub(crate) fn halves_agree(&self) -> bool {
        self.other_halves.0.iter().all(|(&slot, &other)| {
            let (Some(one), Some(two)) = (self.caps.get(slot), self.caps.get(other)) else {
                return false;
            };
            let standing = |it| (!self.caps.is_revoked(it)).then(|| self.provisional.contains(&it));
            self.other_half(other) == Some(slot)
                && (one.holder, one.share) == (two.holder, two.share)
                && (one.follows(), one.writes()) == (two.writes(), two.follows())
                && standing(slot) == standing(other)
        })
    }
}
