//! Finds changes that left a file's times as they were.
//!
//! A file system in memory dates a write through a mapping only if its page was not read first. And on
//! a disk that keeps no time of change, `cp -p` can leave a file's whole stamp as it was.

use std::collections::HashMap;
use std::io;

use countdown_content::Watched;
use countdown_content::store::{Item, Scan, Tree};
use countdown_host::writers;
use countdown_model::{Scope, SharePath};
use rayon::prelude::*;

/// Takes its copy from each such file that was recognised, and has other bytes now.
pub(super) fn forget_changed(
    tree: &Tree,
    scan: &mut Scan,
    only: Option<&Scope>,
    watched: Option<&Watched>,
) {
    // A watch looks at whole folders for one new frame, but has an event for each write.
    let may_be_written = |path: &SharePath| {
        watched.is_none_or(|it| !it.has_published || it.written.contains_key(path))
            || only.is_some_and(|it| it.paths().binary_search(path).is_ok())
    };
    let mut disks = HashMap::new();
    for folder in &mut scan.folders {
        let Some(file) = folder.items.iter().find(|it| it.copy.is_some()) else { continue };
        let is_in_memory = || is_in_memory(tree, file);
        let is_in_memory = *disks.entry(folder.device_and_inode.0).or_insert_with(is_in_memory);
        let is_in_doubt =
            |it: &&mut Item| is_in_memory || (it.status.has_one_time() && may_be_written(&it.path));
        let doubtful = Vec::from_iter(folder.items.iter_mut().filter(is_in_doubt));
        let changed = doubtful.into_par_iter().filter(|it| !is_intact(tree, it).unwrap_or(false));
        changed.for_each(|item| item.copy = None);
    }
}

/// Whether every write to the file changes its stamp.
pub(super) fn stamps_every_write(tree: &Tree, file: &Item) -> bool {
    !file.status.has_one_time() && !is_in_memory(tree, file)
}

fn is_in_memory(tree: &Tree, file: &Item) -> bool {
    let above = file.on_disk().rsplit_once('/').map_or("", |(above, _)| above);
    tree.entry(above).is_ok_and(|it| writers::is_in_memory(&it))
}

fn is_intact(tree: &Tree, item: &Item) -> io::Result<bool> {
    let Some(copy) = &item.copy else { return Ok(true) };
    let hash = blake3::Hasher::new().update_reader(tree.entry(item.on_disk())?)?.finalize();
    Ok(hash == copy.entry.hash.0)
}
