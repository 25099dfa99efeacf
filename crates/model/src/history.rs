//! What a share's versions changed, who changed it, and what the versions are called.
//!
//! The grantors know who made each version, and [which paths it may have changed](Touched). A peer
//! has the manifests. So a device puts its [`Question`] to a peer, which [searches](Search) the
//! grantors' list on its behalf, and compares only the versions that were found.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use crate::touched::{Probe, Touched};
use crate::writing::Delivery;
use crate::{CapId, DeviceId, Hash, Name, Refusal, Scope, SharePath};

/// Most tags of one share. They fit one answer.
pub const TAGS: usize = 2_000;
/// Most paths in one [`Search`].
pub const SEARCHED_PATHS: usize = 32;
/// Shorter text is a number or a tag, although it could be the start of a hash.
const SHORTEST_HASH: usize = 8;

/// How a user names one version of a share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionName {
    Newest,
    Number(u64),
    /// The start of its root hash.
    Hash(String),
    Tag(Name),
    /// The one that was the newest at this time, in milliseconds since 1970, by the leaders' clocks.
    At(u64),
}

/// The version that a [`VersionName`] stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chosen {
    pub number: u64,
    pub root: Hash,
    /// `None` if that has expired, or a release before 0.4 published it.
    pub unix_ms: Option<u64>,
}

/// When and by whom a version was published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// By the leader's clock.
    pub unix_ms: u64,
    pub by: Name,
}

/// A name for a version, which keeps that from every prune.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub name: Name,
    pub version: Chosen,
    pub by: Name,
    /// How many mirrors hold their paths of the version.
    pub mirrors: u64,
}

/// For whom the grantors are asked: an owner, or with `cap` the holder of a capability that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker {
    pub device: DeviceId,
    pub cap: Option<CapId>,
}

/// Asks for the versions that may have changed one of `paths`, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    pub share: Name,
    pub asker: Asker,
    /// Up to [`SEARCHED_PATHS`].
    pub paths: Vec<SharePath>,
    pub numbers: std::ops::Range<u64>,
    pub limit: u32,
}

/// A version that a [`Search`] has found. A page's cursor is the end of the numbers that are left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub number: u64,
    pub root: Hash,
    pub previous: Previous,
    pub published: Option<Publication>,
    pub cause: Cause,
    pub tags: Vec<Name>,
    /// Those that may concern the paths, each with its writer. None if they are forgotten.
    pub deliveries: Vec<(Name, Delivery)>,
    /// Whether a prune has asked for it or the previous version to be deleted.
    pub is_pruned: bool,
}

/// What a version has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Previous {
    Nothing,
    Root(Hash),
    Forgotten,
}

/// What made a version. It is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// An owner's folder. Releases up to 0.7 recorded a receiver's versions so too.
    #[default]
    Shared,
    Delivered,
    /// An owner put paths back as they were in the version with this number.
    RevertedTo(u64),
}

/// One page's worth of history, asked of a peer. It costs the holder of `cap` a unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub cap: Option<CapId>,
    pub paths: Scope,
    pub topic: Topic,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// Up to `limit` of the versions before the number `end`.
    Log { end: u64, limit: u32 },
    /// The changes past the path `after`, in the order of a walk.
    Diff { from: VersionName, to: VersionName, after: Option<SharePath> },
}

/// The answer to a [`Question`]. Nothing in it is proven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    Log(LogPage),
    Diff(DiffPage),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    /// Newest first.
    pub entries: Vec<Entry>,
    /// The versions that may concern the paths, and that the peer lacks a manifest to compare. Each comes
    /// with [`Found::is_pruned`], and may have an entry all the same.
    pub uncompared: Vec<(u64, bool)>,
    /// The `end` of the next page.
    pub next: Option<u64>,
}

/// One version in a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub version: Chosen,
    pub cause: Cause,
    pub tags: Vec<Name>,
    pub works: Vec<Work>,
    pub listing: Listing,
}

/// How many of a version's changes its entry has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Listing {
    All,
    First,
    Unknown,
}

/// The part of a version that one writer made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Several if the group knows only that it was one of them, and none if it has forgotten.
    pub by: Vec<Name>,
    pub message: String,
    /// Where a delivery went, if its changes are not listed.
    pub within: Option<SharePath>,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffPage {
    pub from: Chosen,
    pub to: Chosen,
    pub changes: Vec<(Change, Option<Credit>)>,
    pub has_more: bool,
}

/// The last version that changed a path, and [who](Work::by) did.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credit {
    pub number: u64,
    pub by: Vec<Name>,
}

/// A new date alone is none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub path: SharePath,
    pub how: How,
    /// What the path is now, or was until it was deleted.
    pub what: What,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum How {
    Added,
    Changed,
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum What {
    File {
        bytes: u64,
    },
    Link,
    /// One that is empty, or has too much to list.
    Folder {
        files: u64,
        bytes: u64,
    },
}

impl VersionName {
    /// Whether `text` is taken for the start of a hash.
    pub fn is_a_hash(text: &str) -> bool {
        text.len() >= SHORTEST_HASH && text.bytes().all(|digit| digit.is_ascii_hexdigit())
    }
}

/// Refuses a name that could be read as a number, a date, an age or a hash.
pub fn require_tag(name: &Name) -> Result<(), Refusal> {
    let text = name.as_str();
    if text.starts_with(|it: char| it.is_ascii_digit())
        || VersionName::is_a_hash(text)
        || name.is_team()
    {
        return Err(Refusal::BadInput(format!(
            "`{name}` could be taken for a number, a date or a hash; start the tag with a word"
        )));
    }
    Ok(())
}

/// At most [`SEARCHED_PATHS`] paths, in or below which all of `paths` lie.
pub fn cover(paths: impl IntoIterator<Item = SharePath>) -> Vec<SharePath> {
    /// A [`Question`] must fit a stranger's frame.
    const MOST_BYTES: usize = 8 << 10;
    let paths = Vec::from_iter(paths);
    let cut_at = |depth: usize| {
        let (mut cut, mut bytes) = (BTreeSet::new(), 0);
        for path in &paths {
            let top = path.lineage().take(depth + 1).last().unwrap_or_default();
            bytes += if cut.insert(top) { top.len() } else { 0 };
            if cut.len() > SEARCHED_PATHS || bytes > MOST_BYTES {
                return None;
            }
        }
        Some(cut)
    };
    let deepest = paths.iter().map(|it| it.parts().count()).max().unwrap_or(0);
    let cut = (0..=deepest).rev().find_map(cut_at).expect("the top alone fits");
    let path = |it| SharePath::canonical(it).unwrap_or_default();
    BTreeSet::from_iter(cut.into_iter().map(path)).into_iter().collect()
}
