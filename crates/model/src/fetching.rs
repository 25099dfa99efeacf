//! A mirror's right to fetch what it lacks.
//!
//! The mirror grants itself one leaf for each peer that it fetches from, so that no units hop between
//! them. Such a leaf covers its appointment in every version that a live capability names. Each
//! request gives the version's [`number`], and the source asks the grantors about it as it does for a
//! capability that [follows](crate::following).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::group::Endpoint;
use crate::{Hash, Name, Origin, Scope, ShareId};

/// Stands for the root in the record and terms of a leaf for fetching. No version may have it.
pub const ANY_LIVE: Hash = Hash(*b"any root a live capability names");

/// How long a source has to [report](crate::read::ToPeer::Report) when it is asked.
pub const REPORT_WAIT: Duration = Duration::from_secs(1);

/// What a mirror may fetch of one share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetchable {
    pub share: Name,
    pub share_id: ShareId,
    pub origin: Origin,
    /// The paths that it serves on demand.
    pub on_demand: Option<Scope>,
    /// The paths that it keeps a full copy of.
    pub copied: Option<Scope>,
    /// Changes whenever the share is pruned.
    pub prunings: u64,
}

/// One on-demand mirror of a share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnDemandMirror {
    pub peer: Name,
    /// Where the peer's latest run listens, unless that has ended.
    pub endpoint: Option<Endpoint>,
    pub scope: Scope,
}

/// The paths that a mirror's leaves for fetching cover: those of both its appointments. If that takes
/// more items than a scope may have, its full copy fetches nothing for readers.
pub fn fetch_scope(on_demand: Option<&Scope>, copied: Option<&Scope>) -> Option<Scope> {
    let both = on_demand.zip(copied).and_then(|(one, other)| {
        let paths = [one.paths(), other.paths()].concat();
        Scope::new(paths, [one.frames(), other.frames()].concat()).ok()
    });
    both.or_else(|| on_demand.or(copied).cloned())
}

/// What a fetch calls the version with this root: its first eight bytes.
pub fn number(root: Hash) -> u64 {
    u64::from_be_bytes(*root.0.first_chunk().expect("a hash is longer"))
}
