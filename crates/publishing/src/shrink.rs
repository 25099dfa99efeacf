//! Notices a folder that has lost so much that a disk may be missing.

use countdown_content::store::{
    Fault, Item, Node, Scan, ShareDir, Status, StoredVersion, Target, Totals, Tree, is_gone,
};
use countdown_content::{Loss, Wait};
use countdown_model::Scope;
use countdown_model::command::Version;

use crate::peaks::is_under_half;

/// The first sign that a version is much smaller than one of `earlier`, of which the first is the newest. It has the `read` files, and
/// `kept` besides. Files that were renamed or moved are no loss.
pub(super) fn loss<'a>(
    share_dir: &ShareDir,
    earlier: &[Version],
    read: impl Iterator<Item = &'a Item> + Clone,
    kept: Totals,
) -> Option<Loss> {
    let files = kept.files + read.clone().count() as u64;
    let bytes = kept.bytes + read.clone().map(size_of_file).sum::<u64>();
    earlier.iter().find_map(|before| {
        if is_under_half(files, before.files) {
            return Some(Loss::Files { before: before.files, now: files });
        }
        // Files that were only made smaller are no loss either, if this device can tell.
        let were_kept = || {
            bytes_at(share_dir, [*before, earlier[0]], read.clone())
                .is_ok_and(|it| !is_under_half(kept.bytes + it, before.bytes))
        };
        let has_shrunk = is_under_half(bytes, before.bytes) && !were_kept();
        has_shrunk.then_some(Loss::Bytes { before: before.bytes, now: bytes })
    })
}

/// What `version` has within `scope`.
pub(super) fn totals_in(version: &StoredVersion, scope: &Scope) -> Result<Totals, Fault> {
    let mut totals = Totals::default();
    for visit in version.top(Wait::Yes)?.walk(scope) {
        for (_, row) in visit?.shown {
            if let Target::File(file) = row.target {
                totals.add(Totals::of_file(file));
            }
        }
    }
    Ok(totals)
}

/// A disk that `scan` met, and that has left `tree` since. Its files would pass for deleted.
pub(super) fn disk_that_left(tree: &Tree, scan: &Scan) -> Option<Loss> {
    let is_mount = |item: &Item| {
        let status = tree.entry(item.on_disk()).and_then(|it| Status::of(&it));
        // One that may not be read is named as that.
        status.map_or_else(|error| !is_gone(&error), |it| it.is_mount)
    };
    let mut mounts = scan.items().filter(|it| it.status.is_mount && !it.is_file());
    mounts.find(|it| !is_mount(it)).map(|it| Loss::Disk(it.path.clone()))
}

pub(super) fn size_of_file(item: &Item) -> u64 {
    item.copy.as_ref().map_or(item.status.size, |copy| copy.entry.size)
}

/// The bytes that `before` has at the paths of `files`. A file that has been renamed since counts as in `newest`.
fn bytes_at<'a>(
    share_dir: &ShareDir,
    versions: [Version; 2],
    files: impl Iterator<Item = &'a Item>,
) -> Result<u64, Fault> {
    let [before, newest] = versions.map(|it| StoredVersion::open(share_dir.clone(), it.root));
    let (before, newest) = (before?, newest.ok());
    let size_of = |item: &Item| {
        let renamed = || newest.as_ref()?.entry_of(&item.path).ok()?;
        Ok(before.entry_of(&item.path)?.or_else(renamed).map_or(0, |entry| entry.size))
    };
    files.map(size_of).sum()
}
