//! What a share's owners ask of a mirror directly. Each request has a connection of its own, which
//! begins with [`crate::read::ToPeer::Upkeep`]. The mirror asks the grantors who the caller is.

use serde::{Deserialize, Serialize};

use crate::{Hash, Refusal, ShareId};

/// A request about one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upkeep {
    /// Asks what the mirror holds on demand. For owners, administrators and the mirror itself.
    Report,
    /// The same, once it has read its appointments and deleted what they no longer cover.
    Refresh,
    /// An owner is about to publish the version with this root, and offers its manifest.
    Offer(Hash),
    /// An owner asks whether the publisher's folder still has every file of the version with this root.
    Check(Hash),
}

/// One frame from the mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromMirror {
    Holds(Held),
    /// Asks for a piece of the offered manifest. The answer is a frame of `()` and then the piece.
    Wants {
        offset: u64,
    },
    /// It has stored the manifest, and can serve the files that it had before.
    Stored,
    Refused(Refusal),
    /// Whether every file is there, with the size and times that it had when it was hashed.
    Checked(bool),
}

/// What a mirror has in its cache for one share, and how that has done since `serve` started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub bytes: u64,
    /// Reads that it answered at once.
    pub hits: u64,
    /// Reads that it answered after a fetch.
    pub misses: u64,
}

/// How a device stands to a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    pub share: ShareId,
    pub is_owner: bool,
    pub is_admin: bool,
}
