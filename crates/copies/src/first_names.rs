//! Fetches a hard-linked file once, and finds it again for its further names to be copied from.
//!
//! They are never linked to it. An entry says only that its file has other names, not which, so
//! equal entries may be separate files, and an edit of one must not change the other.

use std::collections::HashMap;

use countdown_content::FileEntry;
use countdown_model::SharePath;

use super::destination::Found;
use super::wanted::Files;

/// For each entry of a hard-linked file, the name that gets its bytes first.
#[derive(Default)]
pub(super) struct FirstNames(HashMap<FileEntry, SharePath>);

impl FirstNames {
    /// Takes out of `files` all names but the first of each, which is one that is there if any is.
    pub fn split(files: &mut Files) -> (Self, Files) {
        let (mut first, all) = (HashMap::new(), files.iter());
        for file in all.clone().filter(|it| it.found == Found::Identical).chain(all) {
            first.entry(file.entry).or_insert_with(|| file.path.clone());
        }
        let further = files.extract_if(.., |file| first[&file.entry] != file.path).collect();
        (Self(first), further)
    }

    pub fn of(&self, entry: FileEntry) -> Option<SharePath> {
        self.0.get(&entry).cloned()
    }
}
