//! Finds the folders that a part of a version was read from, by where its files are served.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::{Scope, SharePath};

use crate::library::stored_version::StoredVersion;

pub(super) struct Source {
    pub folder: PathBuf,
    /// False if what has that name now may be an older copy.
    pub is_there: bool,
}

#[derive(Default)]
struct Tally {
    files: u64,
    has_untouched: bool,
    has_older: bool,
}

/// The folders that have files in `scope`, the one with most last. The device's own copies tell nothing.
pub(super) fn sources(version: &StoredVersion, scope: &Scope) -> Vec<Source> {
    let mut tallies = HashMap::<Arc<Path>, Tally>::new();
    for (path, copy) in version.files(0, |path, _| path.is_root() || scope.reveals(path)).flatten()
    {
        let Some(copy) = copy.filter(|_| scope.covers(&path)) else { continue };
        let tally = tallies.entry(copy.spot.site.folder.clone()).or_default();
        tally.files += 1;
        if !tally.has_untouched {
            let status = copy.status(&path).ok();
            tally.has_untouched = status.is_some_and(|it| it.is_stamped(copy.spot.stamp));
            tally.has_older |= status.map(|it| it.modified) < copy.entry.attributes.modified;
        }
    }
    let store = version.share_dir.store();
    let is_own = |it: &Path| it.starts_with(&store) || it.starts_with(&version.share_dir.dir);
    let mut working = Vec::from_iter(tallies.into_iter().filter(|(folder, _)| !is_own(folder)));
    working.sort_by_key(|(folder, tally)| (tally.files, folder.clone()));
    let made = version.share_dir.version(version.root).metadata().and_then(|it| it.modified()).ok();
    let is_younger = |folder: &Path| {
        let born = folder.metadata().and_then(|it| it.created()).ok();
        born.zip(made).is_some_and(|(born, made)| born > made)
    };
    let source = |(folder, tally): (Arc<Path>, Tally)| Source {
        folder: folder.to_path_buf(),
        is_there: tally.has_untouched || !(tally.has_older || is_younger(&folder)),
    };
    working.into_iter().map(source).collect()
}

/// The files that were read from one of `sources`, but not from `own`.
pub(super) fn files_of_others(
    version: &StoredVersion,
    sources: &[Source],
    own: &Path,
) -> BTreeSet<SharePath> {
    let others = BTreeSet::from_iter(sources.iter().map(|it| &*it.folder).filter(|it| *it != own));
    if others.is_empty() {
        return BTreeSet::new();
    }
    let files = version.files(0, |_, _| true).flatten();
    files
        .filter_map(|(path, copy)| others.contains(&*copy?.spot.site.folder).then_some(path))
        .collect()
}
