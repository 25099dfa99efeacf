//! The copies whose stamps are not believed. Rot leaves a stamp as it was.

use std::collections::BTreeSet;

use countdown_model::{Hash, SharePath};

use super::copy::FileCopy;
use super::layout::ShareDir;
use super::problems::{Note, Problem};
use super::stored_version::StoredVersion;

/// Files that may be damaged. They go by their bytes, which a mirror keeps once for all their names.
#[derive(Default)]
pub struct Suspects {
    bytes: BTreeSet<Hash>,
    /// Those whose bytes are not known.
    paths: BTreeSet<SharePath>,
    is_everything: bool,
}

impl Suspects {
    pub(super) fn of(share_dir: &ShareDir, notes: Vec<Note>) -> Self {
        let mut suspects = Self::default();
        let mut notes: Vec<_> = notes.into_iter().map(|it| it.problem).collect();
        notes.sort_by_key(|problem| problem.root);
        for notes in notes.chunk_by(|one, other| one.root == other.root) {
            let version = StoredVersion::open(share_dir.clone(), notes[0].root).ok();
            for Problem { path, root, .. } in notes {
                match version.as_ref().and_then(|it| it.entry_of(path).ok()?) {
                    Some(entry) => suspects.bytes.insert(entry.hash),
                    None => suspects.paths.insert(path.clone()),
                };
                // A note that cannot be read may be about any file.
                suspects.is_everything |= *root == Hash::default();
            }
        }
        suspects
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty() && self.paths.is_empty()
    }

    pub(super) fn include(&self, path: &SharePath, copy: &FileCopy) -> bool {
        self.is_everything || self.paths.contains(path) || self.bytes.contains(&copy.entry.hash)
    }
}
