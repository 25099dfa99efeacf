//! The leaves that have lately reported reads.

use countdown_tables::Slot;

pub const RECENT: usize = 4_096;

/// Leaves that have lately reported reads. One pushes out another whose slot has the same low bits.
/// It is not stored, and decides nothing.
#[derive(Clone)]
pub struct Recent(pub Box<[Slot; RECENT]>);

impl Default for Recent {
    fn default() -> Self {
        Self(Box::new([Slot::MAX; RECENT]))
    }
}

impl Recent {
    #[inline]
    pub fn note(&mut self, leaf: Slot) {
        self.0[leaf as usize % RECENT] = leaf;
    }
}
