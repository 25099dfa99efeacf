//! Makes a folder's changes durable before its record names them.
//!
//! Otherwise a power cut could leave a file empty, missing or back in place, and the next run would take
//! that for the owner's change.

use std::collections::HashSet;
use std::fs::File;
use std::io;

use countdown_content::LibraryError;
use countdown_content::store::{Run, Scan, blames_the_path};
use countdown_host::durable;
use countdown_model::SharePath;
use rayon::prelude::*;

/// For more files and folders than this, their whole disks are synced. That waits for other programs'
/// writes too, but takes one call.
const ONE_BY_ONE: usize = 1024;

/// Syncs the `changed` paths that `scan` has, and the folders above all of them.
pub(super) fn sync<'a>(
    run: &Run,
    scan: &Scan,
    changed: impl Iterator<Item = &'a SharePath>,
) -> Result<(), LibraryError> {
    let mut wanted = HashSet::<_>::from_iter(changed.flat_map(SharePath::lineage));
    let mut sync: fn(&File) -> io::Result<()> = durable::sync_folder;
    if wanted.len() > ONE_BY_ONE {
        let mut disks = HashSet::new();
        let folders = scan.folders.iter().filter(|it| wanted.contains(it.path.as_str()));
        let first = folders.filter(|it| disks.insert(it.device_and_inode.0));
        wanted = first.map(|it| it.path.as_str()).collect();
        sync = |folder| Ok(rustix::fs::syncfs(folder)?);
    }
    let items = scan.items().filter(|it| it.link.is_none() && wanted.contains(it.path.as_str()));
    let places = Vec::from_iter(items.map(|it| it.on_disk()).chain(wanted.get("").copied()));
    places.into_par_iter().try_for_each(|place| match run.tree.entry(place) {
        // It has been replaced or leased meanwhile, so the next run reads it again.
        Err(error) if blames_the_path(&error) || error.kind() == io::ErrorKind::WouldBlock => {
            Ok(())
        }
        opened => opened
            .and_then(|it| sync(&it))
            .map_err(LibraryError::unreadable(&run.folder.join(place))),
    })
}
