//! Finds what must be durable before a folder's record names its changes.

use std::collections::HashSet;

use countdown_content::LibraryError;
use countdown_content::store::{Item, Run, Scan};
use countdown_model::SharePath;

/// Syncs the `changed` paths that `scan` has, and the folders above all of them.
pub(super) fn sync<'a>(
    run: &Run,
    scan: &Scan,
    changed: impl Iterator<Item = &'a SharePath>,
) -> Result<(), LibraryError> {
    let wanted = HashSet::<_>::from_iter(changed.flat_map(SharePath::lineage));
    let items = scan.items().filter(|it| it.link.is_none() && wanted.contains(it.path.as_str()));
    let (files, folders): (Vec<_>, Vec<_>) = items.partition(|it| it.is_file());
    let files = files.into_iter().map(Item::on_disk).collect();
    let folders = folders.into_iter().map(Item::on_disk).chain(wanted.get("").copied()).collect();
    let failed = |(place, error)| LibraryError::unreadable(&run.folder.join(place))(error);
    run.tree.sync(files, folders).map_err(failed)
}
