//! What the caller of a download chooses, and what it is told meanwhile.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use countdown_model::SharePath;

/// Finds the files that something else relies on, as paths below the destination.
pub(super) type FindSpared = Arc<dyn Fn() -> io::Result<Vec<SharePath>> + Send + Sync>;

/// What to do about something in the destination that differs from the share's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Existing {
    /// Refuse the download, before any file is fetched.
    #[default]
    Refuse,
    /// Overwrite a file or link, once its replacement is verified. A folder that holds anything of
    /// the user's stays, and fails the download after the rest has arrived.
    Replace,
}

/// What a copy has taken out of its place, or would have. Paths are below the destination, and a
/// folder stands for all that was in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    pub deleted: Vec<String>,
    /// What gave way to the version, and may be the user's.
    pub kept: Vec<Kept>,
    /// What the version no longer has, and which stays because the copy only found it there.
    pub left: Vec<String>,
    /// Files that have the share's bytes and keep another time or mode, as they may be the user's.
    pub untouched: Vec<String>,
    /// Files whose executable bit it has set as the share has it, though the user may have changed that.
    pub reset: Vec<String>,
    /// Files that would have been deleted or replaced, had the caller not spared them.
    pub spared: Vec<String>,
    pub own_work: OwnWork,
    /// Why the record of what was written could not be saved.
    pub unrecorded: Option<String>,
    /// Why the base record could not be saved.
    pub base_failure: Option<String>,
}

/// The user's changes that a download has undone or stranded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwnWork {
    /// Files that the user had made or changed.
    pub overwritten: BTreeSet<SharePath>,
    /// Files that the user had deleted or renamed.
    pub brought_back: BTreeSet<SharePath>,
    /// Files that the user has changed, and the version no longer has. They stay.
    pub stranded: BTreeSet<SharePath>,
    /// Submitted files that the share has gone back on. They are among the [kept](Changes::kept).
    pub shelved: BTreeSet<SharePath>,
}

/// Something that was at `path`, and has been renamed.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Kept {
    pub path: String,
    pub kept_as: String,
    /// It was only renamed because nothing says which share it came from.
    #[serde(skip)]
    pub may_be_another_shares: bool,
}

/// How far a download has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Progress {
    pub files: u64,
    pub bytes: u64,
    /// Files that have their final names, including those that were already there.
    pub files_done: u64,
    /// Bytes that are on disk, including those that were already there.
    pub bytes_done: u64,
    /// Bytes that this run has fetched.
    pub bytes_fetched: u64,
}
