//! A mirror's right to fetch what it lacks.
//!
//! The mirror grants itself one leaf for each peer that it fetches from, so that no units hop between
//! them. Such a leaf covers its appointment in every version that a live capability names. Each
//! request gives the version's [`number`], and the source asks the grantors about it as it does for a
//! capability that [follows](crate::following).

use serde::{Deserialize, Serialize};

use crate::{Hash, Name, Scope, ShareId};

/// Stands for the root in the record and terms of a leaf for fetching. No version may have it.
pub const ANY_LIVE: Hash = Hash(*b"any root a live capability names");

/// What a mirror may fetch of one share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetchable {
    pub share: Name,
    pub share_id: ShareId,
    /// The paths that it serves on demand.
    pub on_demand: Option<Scope>,
    /// The paths that it keeps a full copy of.
    pub copied: Option<Scope>,
    /// Changes whenever the share is pruned.
    pub prunings: u64,
}

impl Fetchable {
    /// The paths that its leaves for fetching cover.
    pub fn scope(&self) -> Option<&Scope> {
        self.on_demand.as_ref().or(self.copied.as_ref())
    }
}

/// What a fetch calls the version with this root: its first eight bytes.
pub fn number(root: Hash) -> u64 {
    u64::from_be_bytes(*root.0.first_chunk().expect("a hash is longer"))
}
