//! Homes that move, and an operator who vouches for them.
//!
//! Two homes of one member never run together. The one that is off keeps its witness, unless the move
//! was prepared. The operator vouches only for a folder that is as the grantor left it, and knows
//! nothing of witnesses. A true `--witness-gone` has the effect of a prepared move.

use countdown_grantor::vouching::LastWitness;
use countdown_model::Hash;
use countdown_storage::WitnessPlace;

/// Where one copy of a member's home is, and what it records.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Home {
    pub place: Place,
    /// `None` once erased.
    pub last_witness: Option<Place>,
    /// No other copy has worked since this one was made or last worked.
    pub is_as_left: bool,
}

/// A [`WitnessPlace`], small. Each member numbers its own machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Place {
    pub machine: u8,
    pub boots: u8,
}

/// How a home leaves its machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Departure {
    Copied,
    /// After `grantor prepare-move`.
    Prepared,
}

impl Default for Home {
    fn default() -> Self {
        Self { place: Place::default(), last_witness: Some(Place::default()), is_as_left: true }
    }
}

impl Home {
    pub(super) fn reboot(&mut self, keeps_disk: bool) {
        self.place.boots += 1;
        self.is_as_left &= keeps_disk;
    }

    pub fn has_proof(self, witnessed: bool) -> bool {
        let last = self.last_witness.map_or(LastWitness::Erased, |it| LastWitness::At(it.full()));
        last.is_gone(self.place.full(), witnessed)
    }
}

impl Place {
    fn full(self) -> WitnessPlace {
        let boot = Hash([16 * self.machine + self.boots; 32]);
        WitnessPlace { machine: Some(Hash([self.machine; 32])), boot, folder: [0, 0] }
    }
}
