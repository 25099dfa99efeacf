//! When an operator may vouch for a data folder. No I/O and no clock.
//!
//! A vouched replica votes before the others have stored its new [start](super::starts). A member that
//! is down meanwhile would still accept the earlier start, so no home may be able to return with that
//! one. Such a home needs a witness. Each folder therefore records where its witness is kept, before
//! that witness is written, and vouching needs proof that this witness is gone.

use countdown_storage::WitnessPlace;
use serde::{Deserialize, Serialize};

/// What a data folder records of the last witness that proved it. It is stored, so it only gains variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LastWitness {
    /// Release 0.5 and earlier recorded nothing.
    Unrecorded,
    /// As release 0.6 recorded it.
    OfRelease06(WitnessPlace),
    /// It was erased where it was kept, to prepare a move.
    Erased,
    /// As release 0.7 recorded it.
    OfRelease07(WitnessPlace),
    At(WitnessPlace),
}

impl LastWitness {
    /// Whether the witness lets its folder vote at once. Release 0.5 vouched for copies beside a living
    /// witness, and release 0.6 renewed such a witness. So a folder of either may have been left behind.
    /// So may a sole voter's of release 0.7, which let any copy of such a folder vote.
    pub fn is_believed(self, is_sole_voter: bool) -> bool {
        match self {
            Self::At(_) => true,
            Self::OfRelease07(_) => !is_sole_voter,
            Self::Unrecorded | Self::OfRelease06(_) | Self::Erased => false,
        }
    }

    /// Whether that witness can prove no other copy of the folder, once this one has started `here`.
    /// `witnessed` says that the witness here proves the folder.
    pub fn is_gone(self, here: WitnessPlace, witnessed: bool) -> bool {
        match self {
            _ if witnessed => true,
            Self::Unrecorded => false,
            Self::OfRelease06(last) | Self::OfRelease07(last) => {
                Self::At(last).is_gone(here, false)
            }
            // Opening the folder has erased the witness in this runtime folder.
            Self::At(last) if last.boot == here.boot => last.folder == here.folder,
            Self::At(last) => last.machine.is_some() && last.machine == here.machine,
            Self::Erased => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::Hash;

    use super::*;

    fn place(machine: Option<u8>, boot: u8, folder: u64) -> WitnessPlace {
        let hash = |byte| Hash([byte; 32]);
        WitnessPlace { machine: machine.map(hash), boot: hash(boot), folder: [0, folder] }
    }

    #[test]
    fn only_the_same_runtime_folder_or_a_reboot_of_a_known_machine_is_proof() {
        for (last, here, is_proof, what) in [
            (place(None, 1, 1), place(None, 1, 1), true, "the same runtime folder"),
            (place(Some(1), 1, 1), place(Some(1), 2, 2), true, "a reboot"),
            (place(Some(1), 1, 1), place(Some(1), 1, 2), false, "another runtime folder"),
            (place(Some(1), 1, 1), place(Some(2), 2, 1), false, "another machine"),
            (place(None, 1, 1), place(None, 2, 1), false, "a reboot or a clone"),
        ] {
            assert_eq!(LastWitness::At(last).is_gone(here, false), is_proof, "{what}");
        }
    }

    #[test]
    fn a_folder_of_an_earlier_release_has_proof_only_beside_its_witness() {
        let here = place(Some(1), 1, 1);
        assert!(LastWitness::Unrecorded.is_gone(here, true));
        assert!(!LastWitness::Unrecorded.is_gone(here, false));
    }
}
