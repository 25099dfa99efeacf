//! What a share's owners ask of a mirror directly. Each request has a connection of its own, which
//! begins with [`crate::read::ToPeer::Upkeep`]. The mirror asks the grantors who the caller is.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Hash, Name, Refusal, Scope, ShareId, SharePath};

/// A request about one share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upkeep {
    /// Asks what the mirror holds on demand. For owners, administrators and the mirror itself.
    Report,
    /// The same, once it has read its appointments and deleted what they no longer cover.
    Refresh,
    /// Asks for the folders in which the mirror has set copies of the share aside. For the same callers.
    SetAside,
    /// An owner is about to publish the version with this root, and offers its manifest.
    Offer(Hash),
    /// An owner or a mirror that is about to delete asks whether this peer has a copy.
    Check(Check),
    /// An owner passes on what its own check has just found. It is for the request that
    /// [`crate::mirror::Appointment::asked`] names.
    Permit { asked: u64, leave: Leave },
    /// A mirror asks for the manifest of the newest version, which has this root, or an owner for any
    /// version's. After [`FromMirror::Stored`] the two change places, and go on as in an offer.
    Manifest(Hash),
    /// Has the publisher hash the earlier versions that it holds from its time as a mirror, and tell the
    /// ledger. For owners, administrators and the publisher itself.
    Verify,
    /// Asks for the granted versions whose manifests the mirror could not get for its last deletion.
    /// For owners.
    MissingManifests,
    /// An owner that waits for files asks whether the mirror holds them. After each [`FromMirror::Lacks`]
    /// it sends a frame with a list of [`AwaitedFile`]s, each with its [`Original`], or hangs up.
    HasFiles {
        /// Whether the mirror has completed or published a version that is no older than the files.
        is_past: bool,
        /// Whether to fetch those that it lacks first, as a publisher does not by itself.
        fetches: bool,
        /// The mirror has confirmed these files, and is now asked for copies that are not their originals.
        /// One that has adopted no folder answers [`FromMirror::Checked`] at once.
        is_apart: bool,
    },
    /// An owner or a mirror asks which files were withdrawn from the share, if the peer holds the version
    /// with this root. After [`FromMirror::Stored`] the two change places.
    Withdrawals(Option<Hash>),
    /// An owner that receives asks which files in `folder` this one has taken from `author`. The answer is
    /// lists of them, of which the last is empty. Other callers get none.
    Written { author: crate::CapId, folder: SharePath },
    /// Asks any peer for the shares of which it has stored versions that its restored group does not know.
    /// An owner is told only of this share. Administrators and the peer itself are told of all.
    LaterWork,
    /// An owner asks a mirror that cannot get some file whether it has carried out the prune that
    /// [`crate::mirror::Appointment::asked`] names.
    HasPruned { asked: u64 },
    /// An owner asks whether the last such version of this share has just the paths that have this hash.
    LaterNames(Hash),
    /// An owner of a restored share asks any peer what it had of the share last.
    LastWork,
    /// It then has another owner tell the group of [`LastWork::published`].
    HandIn,
    /// An owner or an administrator asks an owner where the links on `paths` last led in these versions, of
    /// which the latest comes first.
    FormerLinks { roots: Vec<Hash>, paths: Scope },
    /// An owner or a holder asks any full copy what the share's versions have changed.
    History(Box<crate::history::Question>),
}

/// What a device had of a share last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWork {
    /// The root of the last version that it published or mirrored.
    pub newest: Option<Hash>,
    /// The last version that it published. Releases before 0.8 noted none.
    pub published: Option<crate::lineage::Published>,
    /// Whether it can still list that version.
    pub is_served: bool,
    /// False if its home has been put back from a copy since then.
    pub is_original: bool,
    /// The [short](Self::short) roots of its last publications.
    pub made: Vec<u64>,
    /// What each folder that it has shared records of its last publication. A folder can be later than its home.
    pub folders: Vec<crate::lineage::Recorded>,
    /// Whether its machine's memory confirms that `published` is its last publication. A snapshot of its disk
    /// would say all the rest.
    pub is_witnessed: bool,
}

impl LastWork {
    pub fn short(root: Hash) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|byte| root.0[byte]))
    }
}

/// A file that has been published, and that its owner waits for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AwaitedFile {
    pub path: SharePath,
    pub size: u64,
    pub hash: Hash,
}

impl AwaitedFile {
    /// The most that one takes in a frame, with its [`Original`].
    pub const MAX_BYTES: usize = crate::limits::PATH_BYTES + 80;

    pub fn new(path: SharePath, size: u64, hash: Hash) -> Self {
        Self { path, size, hash }
    }
}

/// What the folder that an owner has shared has of an [`AwaitedFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Original {
    Absent,
    Marked(FileMark),
    /// It has no mark, as on a mount that makes its times up. Any adopted file may be the original.
    Unmarked,
}

/// A file that a version of a share has deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Withdrawal {
    /// A hash of its path and content.
    pub trace: u64,
    /// The first bytes of the publishing device's key.
    pub by: u64,
    /// The version's number.
    pub number: u64,
}

/// The copy that a peer is asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// Every file in `scope` is there as it was hashed, and none is withdrawn. A prune that keeps the
    /// version leaves such a copy.
    Held { root: Hash, scope: Scope },
    /// Every file lies outside what the peer has fetched as a mirror, and hashes rightly from the
    /// disk. Ending the share leaves such a copy. Here and for [`Self::Held`], a file on a mount
    /// that may be a view of the share does not count.
    Outside { root: Hash },
    /// It asks for no copy, but whether the peer's store has any file.
    Store,
    /// Every file in `scope` that `except` does not cover could be served now, wherever it lies. Those
    /// that were touched since they were hashed are read. No deletion counts on this.
    Readable { root: Hash, scope: Scope, except: Option<Scope> },
    /// It asks for no copy, but whether the version has no file, link or empty folder outside `scope`.
    /// A mirror has the whole manifest, whichever paths it holds.
    Within { root: Hash, scope: Scope },
    /// It asks for no copy. The answer marks, by their paths, the files that fail [`Self::Readable`].
    Lacking { root: Hash, scope: Scope, except: Option<Scope> },
    /// It asks for no copy. The answer marks the files in `scope` of the peer's newest version that lie in
    /// the folders that it has shared. The mark of the top folder's path stands for those that have none.
    Shared { scope: Scope },
    /// The same for a folder that it has adopted as a second copy. It fails if there are no such files.
    Adopted { scope: Scope },
}

/// The same for one file wherever it is seen, also through a mount or an export, and not for a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileMark(pub [u8; 8]);

/// The files that a [`Check`] has marked.
pub type FileMarks = BTreeSet<FileMark>;

/// What a deletion may take although the device cannot tell by itself that this is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leave {
    /// Nothing. The device keeps its last whole version, and all bytes that a kept version names.
    None,
    /// Another copy of this version is whole, and stays.
    Elsewhere(Hash),
    /// All but the device's own paths of the kept versions, and what only pinned ones have: the owner
    /// pruned with `--last-copy`.
    LastCopy,
    /// All of an ended share: the owner gave `--last-copy`.
    Everything,
    /// The same if this is the share's newest version, of which a whole copy lies outside the mirrors.
    Outside(Hash),
}

impl Leave {
    /// What is left of it for a share that now has the versions `kept`, which are none once it has
    /// ended. The share may have been published, pruned or ended since the check.
    pub fn as_of(self, kept: &[Hash], newest: Hash) -> Self {
        match self {
            Self::Outside(root) if kept.is_empty() && root == newest => Self::Everything,
            Self::Everything if kept.is_empty() => self,
            Self::Elsewhere(root) if kept.contains(&root) => self,
            Self::LastCopy => self,
            _ => Self::None,
        }
    }
}

/// One frame from the mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromMirror {
    Holds(Held),
    SetAside(KeptFolders),
    /// Asks for a piece of the offered manifest. The answer is a frame of `()` and then the piece.
    Wants {
        offset: u64,
    },
    /// It has stored the manifest, and can serve the files that it had before.
    Stored,
    Refused(Refusal),
    /// It has no answer yet: its check has gone further, bytes of a piece have come, or it waits its turn.
    Checking,
    Checked(bool),
    Permitted,
    /// Some of the files that its check has marked. They come before [`Self::Checked`].
    Files(Vec<FileMark>),
    Versions(Vec<Hash>),
    /// Asks for the other side's list of withdrawn files, from this row on. An offer begins with that.
    WantsWithdrawals {
        first: u64,
    },
    /// The answer. Fewer than [`crate::limits::TRACES_PER_CALL`] are the last.
    Withdrawals(Vec<Withdrawal>),
    /// The places, in the last list of [`AwaitedFile`]s, of those that it does not hold.
    Lacks(Vec<u32>),
    Shares(Vec<Name>),
    LastWork(Box<LastWork>),
    Targets(Option<Scope>),
    History(Box<crate::history::Told>),
}

/// What a device keeps of a share, and no command deletes. Each is named as in its `HOME/mirrors`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptFolders {
    /// Those with files that the group does not know.
    pub set_aside: Vec<String>,
    /// Those with the stores of other groups.
    pub of_other_groups: Vec<String>,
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
    /// Whether it is appointed to keep a copy.
    pub is_mirror: bool,
}
