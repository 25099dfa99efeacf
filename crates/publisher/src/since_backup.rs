//! What the home and the peers know of the versions that a restore has lost.

use std::collections::HashMap;

use countdown_content::FileEntry;
use countdown_model::{Hash, Name, excludes};

#[derive(Default)]
pub(super) struct SinceBackup {
    /// The number of the last version that withdrew each trace.
    pub withdrawn: HashMap<u64, u64>,
    /// By [`owners_number`], that of the last version with which each owner changed the excludes.
    pub excluders: HashMap<u64, u64>,
}

/// The part of an owner's mark that is not zeros.
pub(super) fn owners_number(owner: &Name) -> u64 {
    u64::from_le_bytes(*mark(owner).0.last_chunk().expect("a hash has 32 bytes"))
}

pub(super) fn mark(owner: &Name) -> Hash {
    excludes::mark(FileEntry::of(owner.as_str().as_bytes()).hash)
}
