//! Records in slots that are used again, under names that are not.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::paged::Paged;

const SLOT_BITS: u32 = 26;
/// Bits in a serial: a slot and its generation.
pub const SERIAL_BITS: u32 = 44;
const LAST_GENERATION: u32 = (1 << (SERIAL_BITS - SLOT_BITS)) - 1;

/// A place in a [`Table`]. Used again once its record is removed.
pub type Slot = u32;

pub fn slot_of(serial: u64) -> Slot {
    (serial % (1 << SLOT_BITS)) as Slot
}

/// Records in reused slots, each named by a serial that is never reused and never 0.
#[derive(Clone, Serialize, Deserialize)]
pub struct Table<T> {
    /// Each slot's latest generation, and its record unless that was removed.
    slots: Paged<(u32, Option<T>)>,
    vacant: imbl::Vector<Slot>,
    count: u64,
}

/// What a serial names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    At(Slot),
    Removed,
    NeverIssued,
}

impl<T: Clone> Table<T> {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// One more than the highest slot that was ever used.
    pub fn slots(&self) -> Slot {
        self.slots.count()
    }

    /// Whether the count and the list of vacant slots agree with the slots.
    pub fn is_sound(&self) -> bool {
        self.count == self.iter().count() as u64
            && self.vacant.iter().all(|slot| matches!(self.slots.get(*slot), Some((_, None))))
    }

    /// Whether `more` records can be inserted.
    pub fn has_room(&self, more: usize) -> bool {
        self.slots.count() as usize + more <= (1 << SLOT_BITS) + self.vacant.len()
    }

    pub fn insert(&mut self, record: T) -> Slot {
        self.count += 1;
        let Some(slot) = self.vacant.pop_back() else {
            return self.slots.push((1, Some(record)));
        };
        self.slots[slot] = (self.slots[slot].0 + 1, Some(record));
        slot
    }

    /// A slot that has used its last generation stays empty for good.
    pub fn remove(&mut self, slot: Slot) -> T {
        self.count -= 1;
        if self.slots[slot].0 < LAST_GENERATION {
            self.vacant.push_back(slot);
        }
        self.slots[slot].1.take().expect("a slot in use")
    }

    /// The same slots and serials, with each record converted.
    pub fn map<U>(&self, convert: impl Fn(&T) -> U) -> Table<U> {
        let slots =
            self.slots.map(|(generation, record)| (*generation, record.as_ref().map(&convert)));
        Table { slots, vacant: self.vacant.clone(), count: self.count }
    }

    pub fn serial(&self, slot: Slot) -> u64 {
        u64::from(self.slots[slot].0) << SLOT_BITS | u64::from(slot)
    }

    pub fn find(&self, serial: u64) -> Found {
        let (slot, generation) = (slot_of(serial), serial >> SLOT_BITS);
        match self.slots.get(slot) {
            Some((latest, Some(_))) if generation == u64::from(*latest) => Found::At(slot),
            Some((latest, _)) if (1..=u64::from(*latest)).contains(&generation) => Found::Removed,
            _ => Found::NeverIssued,
        }
    }

    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.slots.get(slot)?.1.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &T)> {
        self.slots.iter().filter_map(|(slot, (_, record))| Some((slot, record.as_ref()?)))
    }
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { slots: Paged::default(), vacant: Default::default(), count: 0 }
    }
}

impl<T> Index<Slot> for Table<T> {
    type Output = T;

    fn index(&self, slot: Slot) -> &T {
        self.slots[slot].1.as_ref().expect("a slot in use")
    }
}

impl<T: Clone> IndexMut<Slot> for Table<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.slots[slot].1.as_mut().expect("a slot in use")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_serial_is_never_reused_even_when_its_slot_runs_out_of_generations() {
        let mut table = Table::default();
        let mut last = 0;
        for _ in 0..LAST_GENERATION {
            let slot = table.insert(());
            assert!(slot == 0 && table.serial(slot) > last);
            last = table.serial(slot);
            table.remove(slot);
        }
        assert_eq!(table.insert(()), 1);
        assert_eq!(table.find(last), Found::Removed);
        assert_eq!(table.find(table.serial(1) + (1 << SLOT_BITS)), Found::NeverIssued);
    }
}
