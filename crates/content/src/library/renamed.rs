//! Finds the new name of a file that its owner has moved, so that an earlier version is still served.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use countdown_model::{Hash, SharePath};
use quick_cache::sync::Cache;

use super::copy::FileCopy;
use super::stored_version::StoredVersion;
use crate::FileEntry;
use crate::fault::Fault;

/// Any holder can cause a search, for no unit. So one looks at no more files than this.
const MAX_FILES: usize = 20_000;

/// The names that have other bytes in the newest version than in an earlier one, by their hash.
type Paths = Arc<HashMap<Hash, SharePath>>;

/// By the roots of the earlier and the newest version.
static SEARCHED: LazyLock<Cache<(Hash, Hash), Paths>> = LazyLock::new(|| Cache::new(8));

/// A copy of `file`, which is in `earlier`, under the name that `newest` has for its bytes.
pub(super) fn copy_of(
    file: FileEntry,
    earlier: &StoredVersion,
    newest: &StoredVersion,
) -> Option<FileCopy> {
    let search = || -> Result<Paths, Fault> {
        let changed = newest.files(0, |folder, address| !earlier.has_at(folder, address));
        let mut paths = HashMap::new();
        for found in changed.take(MAX_FILES) {
            let (path, FileEntry { hash, .. }, _) = found?;
            if earlier.entry_of(&path)?.is_none_or(|before| before.hash != hash) {
                paths.insert(hash, path);
            }
        }
        Ok(paths.into())
    };
    let paths = SEARCHED.get_or_insert_with(&(earlier.root, newest.root), search).ok()?;
    let path = paths.get(&file.hash)?;
    let copy = newest.copy_of(path).ok()??;
    (copy.entry.content() == file.content()).then(|| copy.spelled_out(path))
}
