//! Tells a receiver where its folder's record differs from the newest version, and records what it has taken away.

use std::collections::BTreeMap;
use std::path::Path;

use countdown_content::{Kind, LibraryError};
use countdown_model::{GroupId, Hash, Name, Scope, SharePath};

use crate::Sharing;
use crate::base::{Edits, Others, Recorded, Standing, State, trace_of};
use crate::disks::record_of;

/// What a folder had at a path when it last published or fetched there. The default is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Had(Recorded);

impl Had {
    /// Whether a version that has `shared` at the path is known to have moved on.
    pub fn is_behind(&self, shared: Option<&Kind>) -> bool {
        let had = self.0.had.filter(|_| !self.0.is_former());
        self.0.standing != Standing::Unsure && had != shared.map(State::of)
    }

    /// Whether the folder had something there that such a version lacks, unless one file follows another.
    pub fn has_left(&self, shared: Option<&Kind>, is_a_link: impl FnOnce() -> bool) -> bool {
        let are_files =
            || shared.and_then(Kind::file).is_some() && !self.is_a_folder() && !is_a_link();
        self.0.is_settled() && self.0.had.is_some() && self.is_behind(shared) && !are_files()
    }

    pub fn is_a_folder(&self) -> bool {
        self.0.had == Some(State::Folder)
    }

    pub fn is_file(&self, hash: Hash, executable: bool) -> bool {
        self.0.had == Some(State::of_file(hash, executable))
    }

    pub fn is_link(&self, target: &[u8]) -> bool {
        self.0.had == Some(State::of_link(target))
    }

    /// What the group keeps if a version has replaced or deleted this file or link at `path`.
    pub fn trace(&self, path: &SharePath) -> Option<u64> {
        trace_of(path, self.0.had?)
    }

    /// Whether the folder has had it since before the version with this `number`.
    pub fn predates(&self, number: u64) -> bool {
        self.0.seen_in < number
    }
}

impl Sharing<'_> {
    /// What the canonical `folder` had in `scope` and on the way there. `None` if that is all as in the version
    /// `newest`, or if the record cannot be read, which the publication reports.
    pub fn had_unless_current(
        &self,
        (name, folder, group): (&Name, &Path, GroupId),
        ancestors: Vec<(GroupId, u64)>,
        scope: &Scope,
        newest: Hash,
    ) -> Option<BTreeMap<SharePath, Had>> {
        let record = record_of(&self.library.layout().share_dir(name), folder, group);
        let record = record.restored_from(ancestors);
        if record.head().ok()?.equals.is_some_and(|(root, _)| root == newest) {
            return None;
        }
        let (_, rows) = record.read(scope).ok()?;
        Some(rows.into_iter().map(|(path, row)| (path, Had(row))).collect())
    }

    /// Records that the `folder` no longer has these paths, as a version has taken them from the share.
    pub fn note_left(
        &self,
        (name, folder, group): (&Name, &Path, GroupId),
        left: &[(SharePath, Had)],
    ) -> Result<(), LibraryError> {
        let record = record_of(&self.library.layout().share_dir(name), folder, group);
        // A record from before a restore is left for the next `share` to judge.
        if !record.head().is_ok_and(|it| it.group == Some(group)) {
            return Ok(());
        }
        // The old number stays, so that those bytes cannot come back unasked.
        let row = |had: &Had| Recorded { seen_in: had.0.seen_in, ..Recorded::default() };
        let edits = Edits::from_iter(left.iter().map(|(path, had)| (path.clone(), row(had))));
        record
            .change(Others::Kept, &edits, |head| head.equals = None)
            .map_err(LibraryError::store(&record.dir()))
    }
}
