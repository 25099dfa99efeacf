//! Gives a base to a folder that has no record, but was shared before: by release 0.5 or earlier.
//!
//! Release 0.5 kept in the library a tree of what it had read from each folder. Every release
//! records which folder each file of a version is served from.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use countdown_content::store::old_bases::{KnownFolder, Publication, load};
use countdown_content::store::{Run, StoredVersion};
use countdown_model::Hash;

use crate::base::{Edits, Head, Origin, Recorded, State};

pub(super) use countdown_content::store::old_bases::{clear, exist, retire};

/// The base of the run's folder, if one is known. `head` gets what else is known of the folder.
pub(super) fn import(
    run: &Run,
    (newest, is_by_another): (Hash, bool),
    numbered: &[(u64, Hash)],
    head: &mut Head,
) -> Option<Edits> {
    let all = load(&run.share_dir);
    let rows = match all.iter().rfind(|it| it.root == newest).or(all.first()) {
        Some(last) => last.find(&run.folder).and_then(|known| {
            head.last = Some(last.root);
            head.place = known.path.as_os_str().as_bytes().into();
            head.equals = (known.read.0 == last.root && head.group.is_none())
                .then_some((last.root, last.number));
            let rows = rows_of(&known.tree(&run.share_dir)?, None)?;
            head.origin = origin(last, known, numbered);
            Some(rows)
        }),
        None if is_by_another || run.share_dir.records().exists() => None,
        None => {
            let newest = run.version(newest).filter(|it| !is_an_older_copy(&run.folder, it));
            let rows = newest.as_ref().and_then(|it| rows_of(it, Some(&run.folder)));
            if rows.is_some() && rows == newest.and_then(|it| rows_of(&it, None)) {
                head.origin = Origin::Recorded;
            }
            head.is_main |= rows.as_ref().is_some_and(|it| !it.is_empty());
            rows
        }
    };
    if rows.is_none() {
        head.equals = None;
    }
    head.is_main |= head.equals.is_some();
    rows
}

/// By number, the stored versions after the one that release 0.5 last published from the folder.
///
/// That release's `get` wrote no record, and its versions left no traces with the group. So only
/// these versions can show that the folder fetched a change which was then taken back.
pub(super) fn later_versions(
    run: &Run,
    origin: Origin,
    numbered: &[(u64, Hash)],
) -> BTreeMap<u64, StoredVersion> {
    let later = numbered.iter().filter(|it| origin.fetched_after().is_some_and(|own| it.0 > own));
    later.filter_map(|&(number, root)| Some((number, run.version(root)?))).collect()
}

/// Whether `folder` has none of the very files that `version` serves from there, and one that differs
/// with no later date, as an edit would have.
fn is_an_older_copy(folder: &Path, version: &StoredVersion) -> bool {
    let mut has_older = false;
    for (path, _, copy) in version.files(0, |_, _| true).flatten() {
        let Some(copy) = copy.filter(|it| &*it.spot.site.folder == folder) else { continue };
        let Ok(status) = copy.status(&path) else { continue };
        if status.is_stamped(copy.spot.stamp) {
            return false;
        }
        let (now, then) = (Some(status.modified), copy.entry.attributes.modified);
        has_older |= now < then || (now == then && status.size != copy.entry.size);
    }
    has_older
}

/// With a `folder`, only the files that are served from it, unless all are.
pub(super) fn rows_of(tree: &StoredVersion, folder: Option<&Path>) -> Option<Edits> {
    let (mut all, mut own, mut has_others) = (Edits::new(), Edits::new(), false);
    for stored in tree.folders(0, |_, _| true) {
        let stored = stored.ok()?;
        for (position, row) in stored.folder.rows.iter().enumerate() {
            let (path, kind) = (stored.path.join(&row.name).ok()?, row.target.kind());
            let is_own =
                |it| stored.copy(position).is_some_and(|copy| &*copy.spot.site.folder == it);
            let rows = match kind.file() {
                None => &mut all,
                Some(_) if folder.is_none_or(is_own) => &mut own,
                Some(_) => {
                    has_others = true;
                    continue;
                }
            };
            rows.insert(path, Recorded::settled(Some(State::of(&kind))));
        }
    }
    own.extend(all.into_iter().filter(|_| !has_others));
    Some(own)
}

fn origin(last: &Publication, folder: &KnownFolder, numbered: &[(u64, Hash)]) -> Origin {
    let number_of = |root| numbered.iter().filter(|it| it.1 == root).map(|it| it.0).min();
    // A publication that release 0.5 took over from release 0.4 has the number 1.
    let devices_last = last.number.max(number_of(last.root).unwrap_or(0));
    let is_latest = last.folders.last().is_some_and(|it| std::ptr::eq(it, folder));
    let folders_last = number_of(folder.read.0).or(is_latest.then_some(devices_last));
    Origin::Release05 { folders_last: folders_last.map(|it| it.min(devices_last)), devices_last }
}
