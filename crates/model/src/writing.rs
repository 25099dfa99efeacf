//! Capabilities that write.
//!
//! A *write capability* is counted, delegated and revoked like any other. It names no version, so a
//! marker stands for the root in its record and [terms](crate::refill::Terms). Only a *receiver* gets
//! its units: an owner that takes deliveries for some paths of the share.
//!
//! An *edit capability* is two capabilities, its *halves*: one that follows the share, and one that may
//! overwrite the same paths. Each has its own count and window. They are issued, drawn, renewed and
//! revoked together, and users know them by the id of the half that reads.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::command::Version;
use crate::excludes::{Basis, ShareExcludes};
use crate::{CapId, Hash, Name, Refusal, Scope, ShareId, SharePath};

/// The root of a capability with [`Rights::Create`]. No version may have it.
pub const CREATES: Hash = Hash(*b"adds files to its share's paths.");
/// The root of a capability with [`Rights::Overwrite`]. No version may have it.
pub const OVERWRITES: Hash = Hash(*b"replaces files in a share's path");

/// The most that one receiver's paths of a share may take, so that routes can name every receiver.
pub const RECEIVED_SCOPE_BYTES: usize = 16 << 10;

/// Most deliveries in one version.
pub const DELIVERIES_PER_VERSION: usize = 512;
/// Most [marks](Delivery::marks) of one delivery.
pub const MARKS: usize = 256;

/// What a write capability may do within its paths. Neither gives a right to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rights {
    /// Make new files, and replace those that it wrote itself.
    Create,
    /// Also replace any other file.
    Overwrite,
}

impl Rights {
    /// `None` for the root of a capability that reads.
    pub fn of(root: Hash) -> Option<Self> {
        [Self::Create, Self::Overwrite].into_iter().find(|rights| rights.root() == root)
    }

    pub fn root(self) -> Hash {
        match self {
            Self::Create => CREATES,
            Self::Overwrite => OVERWRITES,
        }
    }
}

/// The paths of one share for which a device takes deliveries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receiving {
    pub share: Name,
    pub share_id: ShareId,
    pub scope: Scope,
}

/// A share's next version. The fields up to `replaced` are as in
/// [`PublishChanges`](crate::command::Command::PublishChanges).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub share: Name,
    pub basis: Basis,
    pub version: Version,
    pub excludes: ShareExcludes,
    pub has_only_part: bool,
    pub replaced: Vec<u64>,
    pub touched: crate::history::Touched,
    /// The number of the version to which it puts paths back.
    pub reverts_to: Option<u64>,
    pub deliveries: Vec<Delivery>,
}

/// What the group is told of one delivery. Its author is the holder of `cap`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub cap: CapId,
    /// The deepest path that is, or lies above, all of its paths.
    pub within: SharePath,
    /// The [`mark`] of each of its paths, if `within` does not tell them from another writer's in the same
    /// version. None if it has over [`MARKS`].
    pub marks: Vec<u32>,
    pub message: String,
    pub name: Option<DeliveryName>,
    /// Whether the share had some of its changes already.
    pub has_repeats: bool,
}

/// A writer makes it up, and stores it before the commit. The group publishes under one name at most
/// once, and [tells the writer](crate::command::Command::SettleDelivery) whether it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeliveryName(pub u64);

/// What has become of the delivery with some name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// See [`Delivery::has_repeats`].
    Published {
        has_repeats: bool,
    },
    Unpublished,
    /// It may have been published, before the device's latest deliveries.
    Forgotten,
}

impl DeliveryName {
    /// Later names should be greater. If a clock is wrong, more of them are [forgotten](Fate::Forgotten).
    pub fn new(now: SystemTime, random: u32) -> Self {
        let seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        Self(seconds << u32::BITS | u64::from(random))
    }
}

impl Fate {
    pub fn is_published(self) -> bool {
        matches!(self, Self::Published { .. })
    }
}

/// Stands for `path` among the few of one version.
pub fn mark(path: &SharePath) -> u32 {
    let hash = blake3::hash(path.as_str().as_bytes());
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
}

/// The refusal of a read under a write capability.
pub fn only_writes() -> Refusal {
    Refusal::Denied("this capability only writes; ask its issuer for one that reads".into())
}

/// The refusal of a write under any other capability.
pub fn only_reads() -> Refusal {
    Refusal::Denied("this capability only reads; ask its issuer for one with --writes".into())
}

/// Refuses a count of reads for a capability that writes, and one of writes for any other.
pub fn require_kind(root: Hash, counts_writes: bool) -> Result<(), Refusal> {
    let kind = match (Rights::of(root).is_some(), counts_writes) {
        (true, false) => "writes",
        (false, true) => "reads",
        _ => return Ok(()),
    };
    Err(Refusal::Denied(format!("this capability only {kind}; give its count with --{kind}")))
}
