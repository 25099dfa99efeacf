//! A folder's base: what each of its paths held when the folder was last published or fetched.
//!
//! [`Record`] keeps it in the folder, so it travels with copies and backups. [`merge`] is the rule
//! that decides by it what the folder publishes.

mod dir;
mod disks;
mod later;
mod losses;
mod record;
mod rule;
mod store;
mod traces;
mod untraced;

use countdown_content::Kind;
use countdown_model::{GroupId, Hash};
use serde::{Deserialize, Serialize};

pub use self::dir::RecordDir;
pub use self::disks::identity;
pub(crate) use self::disks::{Disk, View, identity_by_birth};
pub use self::later::LaterWork;
pub use self::losses::Deletions;
pub(crate) use self::losses::{Tally, put_off, spare};
pub(crate) use self::record::Others;
pub use self::record::{LastRecord, Record, take_folders_turn};
pub use self::rule::{Allowed, Change, Merge};
pub(crate) use self::rule::{Occasion, Sides, merge};
pub(crate) use self::store::{Edits, Head};
pub(crate) use self::traces::{fact, trace_of};
pub(crate) use self::untraced::Doubt;

/// What a path holds: a file's bytes and executable bit, a link's target, or a folder. Times are no
/// part of it, as many copies lose them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    Folder,
    /// The hash of a file or link.
    Leaf([u8; 16]),
}

/// What a record has of one path. `None` stands for a path that is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recorded {
    pub had: Option<State>,
    /// The base in place of `had`, if the newest version has it. It is what a run was about to publish, and
    /// may have before it was killed, or the other side of a fetch that may have gone back in time.
    pub noted: Option<Option<State>>,
    pub standing: Standing,
    /// The number of the version at which `had` was recorded, or 0 if that is unknown. It outlasts a deletion.
    pub seen_in: u64,
}

/// What it means if the newest version differs from what a folder has recorded of a path.
/// The first two are stored as release 0.6 stored `false` and `true`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// Somebody has changed the path since.
    #[default]
    Sure,
    /// The row dates from before the group was restored, so the newest version may be the older one.
    Unsure,
    /// The path left the share without being deleted: by an exclude, an `unshare` or a lost version.
    Lapsed,
    /// As [`Self::Sure`], for a file that another folder has published and this one has taken over.
    Fetched,
    /// The folder no longer has the file, and has not deleted it from the share. It counts as never having
    /// had the path. The row only serves to recognise a retake of the file, or the file under a new name.
    Former,
    /// As [`Self::Former`], while the owner has yet to say whether the share is to keep the path.
    InDoubt,
}

/// What a record knows of its folder's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The folder had files before it had a record, so it may be a copy of any version.
    #[default]
    Unknown,
    /// Release 0.5 published the folder, and did not record what was fetched into it afterwards.
    Release05 {
        /// The number of the folder's last version, if that is known.
        folders_last: Option<u64>,
        /// The number of the last version that its device published from any folder.
        devices_last: u64,
    },
    /// The record began with an empty folder, or the folder has been shared whole.
    Recorded,
}

/// What a restored group may have forgotten of a folder's last publication.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastShared {
    /// The share's earlier groups with their backups' numbers, and then its group with the version's number.
    pub history: Vec<(GroupId, u64)>,
    /// The share's `--exclude` patterns.
    pub patterns: Vec<String>,
}

impl State {
    pub fn of(kind: &Kind) -> Self {
        match kind {
            Kind::Folder(_) => Self::Folder,
            Kind::File(file) => Self::of_file(file.hash, file.attributes.executable),
            Kind::Link(link) => Self::of_link(link.target().as_bytes()),
        }
    }

    pub fn of_file(hash: Hash, executable: bool) -> Self {
        Self::leaf(executable.into(), &hash.0)
    }

    pub fn of_link(target: &[u8]) -> Self {
        Self::leaf(b'l', target)
    }

    /// An empty file, such as each task's marker, shows nothing about where it came from.
    pub fn is_empty_file(self) -> bool {
        [false, true].map(|it| Self::of_file(Hash(blake3::hash(&[]).into()), it)).contains(&self)
    }

    /// The hash of the file or link, if `state` is one.
    pub fn content(state: Option<Self>) -> Option<[u8; 16]> {
        if let Some(Self::Leaf(content)) = state { Some(content) } else { None }
    }

    fn leaf(tag: u8, bytes: &[u8]) -> Self {
        Self::Leaf(short(blake3::Hasher::new().update(&[tag]).update(bytes).finalize()))
    }
}

impl Recorded {
    pub fn settled(had: Option<State>) -> Self {
        Self { had, ..Self::default() }
    }

    /// For a copy of a deleted file, which no version has had under this name.
    pub fn of_held_copy(had: Option<State>) -> Self {
        Self { standing: Standing::Former, ..Self::settled(had) }
    }

    /// Whether version `seen_in` of this group is known to have `had`.
    pub fn is_settled(&self) -> bool {
        self.noted.is_none() && matches!(self.standing, Standing::Sure | Standing::Fetched)
    }

    pub fn is_former(&self) -> bool {
        matches!(self.standing, Standing::Former | Standing::InDoubt)
    }

    /// The same row, for a path that has left the share by no deletion. The share is known to have
    /// agreed with the row until the version `number`.
    pub fn lapsed(self, number: u64) -> Self {
        match self.had {
            Some(_) => {
                Self { standing: Standing::Lapsed, seen_in: self.seen_in.max(number), ..self }
            }
            None => self,
        }
    }
}

fn short<const N: usize>(hash: blake3::Hash) -> [u8; N] {
    std::array::from_fn(|byte| hash.as_bytes()[byte])
}
