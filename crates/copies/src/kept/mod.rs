//! A user's copy, which is brought from version to version and never costs them their own work.

mod downloading;
mod opening;
mod recognising;
mod updating;

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_model::{Origin, Scope, ShareId, SharePath};
use countdown_publishing::Record as BaseRecord;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::destination::Destination;
use crate::known::Known;
use crate::options::{Changes, FindSpared, Kept, OwnWork};
use crate::record::Record;
use crate::shortfall::Shortfall;
use crate::{Existing, Progress};

/// A folder that holds what a capability shows. It deletes only what it wrote itself, and only
/// while that is still as it wrote it. The record of that is in the client's cache. A file that it
/// only found equal to the share's gives way to a new version, and is kept under another name.
///
/// The first update hashes every file. Later ones list only the folders that changed, and hash only
/// the files that did, in the share or on disk. Bytes that the copy has under another name are not
/// fetched again.
pub struct KeptCopy {
    destination: PathBuf,
    extras: Extras,
    edits: Existing,
    adopts: bool,
    is_for_editing: bool,
    spared: Option<FindSpared>,
    base: Option<BaseRecord>,
    has_published: bool,
    known: Known,
    record: Option<Arc<Mutex<Record>>>,
    /// That record's clock before the next download's version was chosen.
    chosen_at: Option<u64>,
    has_passed_over: bool,
    /// Those that have not been handed out.
    changes: Arc<Mutex<Changes>>,
    /// The working names of files that failed, and which a later version may not want.
    abandoned: HashSet<String>,
    has_succeeded: bool,
    /// Of the download that is under way.
    writing: Option<Destination>,
    share: OnceCell<(ShareId, Origin)>,
}

/// What to do about names that the copy wrote, and the version does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extras {
    Keep,
    /// Delete those that the capability and the scope both cover, once all files have arrived.
    Delete,
}

/// The result of [`KeptCopy::update`].
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Updated {
    /// Counts only the files that were looked at.
    #[serde(flatten)]
    pub progress: Progress,
    /// Paths below the destination. A folder stands for all that was in it.
    pub deleted: Vec<String>,
    /// What gave way to the version, and may be the user's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub kept: Vec<Kept>,
    /// What the version no longer has, and which stays because the copy only found it there.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub left: Vec<String>,
    /// Files that have the share's bytes and keep another time or mode, as they may be the user's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub untouched: Vec<String>,
    /// Files whose executable bit it has set as the share has it, though the user may have changed that.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reset: Vec<String>,
    /// Files that stay as they were, as they are [spared](KeptCopy::sparing).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub spared: Vec<String>,
    #[serde(skip)]
    pub own_work: OwnWork,
    /// Why a [download](KeptCopy::download) could not record what it wrote. An update fails then.
    #[serde(skip)]
    pub unrecorded: Option<String>,
    /// Why the [base record](KeptCopy::recording) could not be saved.
    #[serde(skip)]
    pub base_failure: Option<String>,
    /// The copy is complete only if this passes its [check](Shortfall::check).
    #[serde(skip)]
    pub shortfall: Shortfall,
}

impl KeptCopy {
    /// A copy of `scope`, or of all that a capability covers.
    pub fn new(destination: PathBuf, scope: Option<Scope>, extras: Extras) -> Self {
        Self {
            destination,
            extras,
            edits: Existing::Refuse,
            adopts: false,
            is_for_editing: false,
            spared: None,
            base: None,
            has_published: false,
            changes: Arc::default(),
            known: Known::new(scope.unwrap_or_else(Scope::everything)),
            record: None,
            chosen_at: None,
            has_passed_over: false,
            share: OnceCell::new(),
            abandoned: HashSet::new(),
            has_succeeded: false,
            writing: None,
        }
    }

    /// The same copy of another `scope`. Call it before any download.
    pub fn of_scope(self, scope: Option<Scope>) -> Self {
        Self { known: Known::new(scope.unwrap_or_else(Scope::everything)), ..self }
    }

    /// Whether the last update has left some name alone, as the copy has delivered it meanwhile.
    pub fn has_passed_over(&self) -> bool {
        self.has_passed_over
    }

    /// With [`Existing::Replace`], it also overwrites the user's files and links where the share
    /// has the same names. It still deletes no folder that holds anything of theirs.
    pub fn with_edits(self, edits: Existing) -> Self {
        Self { edits, ..self }
    }

    /// For a copy that was moved, has lost its record, or is from an earlier release. Until an update
    /// succeeds, it takes for its own whatever is equal to the share's or is known to have been.
    /// Any other file or link at a name that the version needs is kept under another name.
    pub fn adopting(self, adopts: bool) -> Self {
        Self { adopts, ..self }
    }

    /// An update then passes over each file that the share has not changed since the copy had it. It does
    /// not read the file, and an edit of it is in nobody's way.
    pub fn for_editing(self, is_for_editing: bool) -> Self {
        Self { is_for_editing, ..self }
    }

    /// Whether its next update [adopts](Self::adopting).
    pub fn is_adopting(&self) -> bool {
        self.adopts
    }

    /// Neither deletes nor replaces the files that `find` gives, whoever wrote them. Their paths are
    /// below the destination. Each update calls it once, if any file is about to go.
    pub fn sparing(
        self,
        find: impl Fn() -> io::Result<Vec<SharePath>> + Send + Sync + 'static,
    ) -> Self {
        Self { spared: Some(Arc::new(find)), ..self }
    }

    /// Keeps the record that `Remote::base_record` gave, so that the copy can be edited and shared.
    pub fn recording(self, base: Option<BaseRecord>) -> Self {
        Self { base, ..self }
    }

    /// Says whether this device serves any share. If the destination has been shared too, a file
    /// that was found there is in the way of its new version, and is not renamed.
    pub fn of_a_publisher(self, has_published: bool) -> Self {
        Self { has_published, ..self }
    }

    /// What has been deleted or renamed since the last success, for a caller that gives up.
    pub fn take_changes(&mut self) -> Changes {
        let mut changes = std::mem::take(&mut *self.changes.lock());
        let Changes { deleted, left, untouched, reset, spared, .. } = &mut changes;
        for paths in [deleted, left, untouched, reset, spared] {
            paths.sort();
            paths.dedup();
        }
        changes
    }

    fn updated(&mut self, progress: Progress, shortfall: Shortfall) -> Updated {
        let Changes {
            deleted,
            kept,
            left,
            untouched,
            reset,
            spared,
            own_work,
            unrecorded,
            base_failure,
        } = self.take_changes();
        Updated {
            progress,
            deleted,
            kept,
            left,
            untouched,
            reset,
            spared,
            own_work,
            unrecorded,
            base_failure,
            shortfall,
        }
    }
}
