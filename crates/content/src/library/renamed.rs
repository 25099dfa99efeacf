//! Finds the new name of a file that its owner has moved, so that an earlier version is still served.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use countdown_model::{Hash, SharePath};
use quick_cache::sync::Cache;

use super::copy::{FileCopy, Spot};
use super::stored_version::StoredVersion;
use crate::FileEntry;
use crate::fault::Fault;

/// Any holder can cause a search, for no unit. So one looks at no more files than this.
const MAX_FILES: usize = 20_000;
/// The same for the names beside a folder that has gone. That search is not remembered.
const MAX_NEIGHBOURS: usize = 1_000;

/// The names that have other bytes in the newest version than in an earlier one, by their hash.
type Paths = Arc<HashMap<Hash, SharePath>>;

/// By the roots of the earlier and the newest version.
static SEARCHED: LazyLock<Cache<(Hash, Hash), Paths>> = LazyLock::new(|| Cache::new(8));

/// The `copy` of `path` after a folder above it got a new name, which is yet to be shared.
pub(super) fn on_disk(copy: &FileCopy, path: &SharePath) -> Option<FileCopy> {
    let (top, old) = (&copy.spot.site.folder, Path::new(copy.on_disk(path)));
    let gone = old.ancestors().take_while(|it| top.join(it).symlink_metadata().is_err()).last()?;
    let (above, below) = (gone.parent()?, old.strip_prefix(gone).ok()?);
    let names = top.join(above).read_dir().ok()?.flatten().take(MAX_NEIGHBOURS);
    let mut folders = names.filter(|it| gone != old && it.file_type().is_ok_and(|it| it.is_dir()));
    folders.find_map(|folder| {
        let site =
            copy.spot.site.spelled(Some(above.join(folder.file_name()).join(below).to_str()?));
        let moved = FileCopy { entry: copy.entry, spot: Spot { site, ..copy.spot.clone() } };
        moved.is_untouched(path).then_some(moved)
    })
}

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
