//! Finds a file that a delivery has replaced or deleted, so that a mirror can still copy its version.
//!
//! A receiver keeps it under a hidden name until a prune: beside its path, or further up if its folder has gone.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use countdown_host::files::COARSEST_TICK;
use countdown_model::SharePath;
use countdown_model::delivery::{
    REPLACED_PREFIX, STAGED_PREFIX, end_in_hidden_names, is_a_hidden_name,
};
use quick_cache::sync::Cache;

use super::copy::{FileCopy, Spot};

/// So many files of the right name and size are tried, those of the right date first.
const MOST_TRIED: usize = 16;

/// The hidden names in a folder, sorted.
type Names = Arc<[String]>;

/// By the folder's path and time of change. Any holder can cause a search, for no unit.
static LISTED: LazyLock<Cache<(PathBuf, Duration), Names>> = LazyLock::new(|| Cache::new(16));

/// The files that may be the `copy` of `path`, which the disk has `spelled` so. Only reading them tells.
pub(super) fn candidates<'a>(
    copy: &'a FileCopy,
    path: &'a SharePath,
    spelled: &'a str,
) -> impl Iterator<Item = FileCopy> + 'a {
    let folders = Path::new(spelled).ancestors().skip(1);
    // The file has the staged name for a moment, and may lose that during the first look.
    folders.clone().chain(folders.take(1)).flat_map(|it| in_folder(copy, path, it)).take(MOST_TRIED)
}

fn in_folder(copy: &FileCopy, path: &SharePath, folder: &Path) -> Vec<FileCopy> {
    let names = hidden_names(copy.spot.site.folder.join(folder)).unwrap_or_default();
    let mut found = Vec::new();
    for prefix in [REPLACED_PREFIX, STAGED_PREFIX] {
        let start = format!("{prefix}{}-", end_in_hidden_names(path));
        let later = names[names.partition_point(|it| *it < start)..].iter();
        for name in later.take_while(|it| it.starts_with(&start)) {
            let site = copy.spot.site.spelled(folder.join(name).to_str());
            let kept = FileCopy { entry: copy.entry, spot: Spot { site, ..copy.spot.clone() } };
            let status = kept.status(path).ok().filter(|it| it.size == copy.entry.size);
            found.extend(status.map(|it| (Some(it.modified), kept)));
        }
    }
    found.sort_by_key(|(date, _)| *date != copy.entry.attributes.modified);
    found.into_iter().map(|it| it.1).collect()
}

fn hidden_names(folder: PathBuf) -> Option<Names> {
    let status = folder.symlink_metadata().ok().filter(|it| it.is_dir())?;
    let changed = Duration::new(status.ctime().try_into().ok()?, status.ctime_nsec() as u32);
    let is_at_rest = SystemTime::UNIX_EPOCH + changed + COARSEST_TICK < SystemTime::now();
    let key = (folder, changed);
    if let Some(names) = LISTED.get(&key) {
        return Some(names);
    }
    let names = key.0.read_dir().ok()?.flatten().filter_map(|it| it.file_name().into_string().ok());
    let mut names = Vec::from_iter(names.filter(|it| is_a_hidden_name(it)));
    names.sort_unstable();
    let names = Names::from(names);
    if is_at_rest {
        LISTED.insert(key, names.clone());
    }
    Some(names)
}
