//! What a folder's name stands for at present. No event says when that changes.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_host::mounts;
use countdown_host::mounts::Mount;
use countdown_publishing::Excludes;

/// Differs once the folder is swapped, a disk in it is mounted or unmounted, or its ignore file
/// changes. That may be a link to where no watch sees it.
#[derive(PartialEq, Eq)]
pub struct Anchor {
    /// Canonical.
    pub top: PathBuf,
    device_and_inode: (u64, u64),
    /// The lines of the mount table for mounts on or in `top`.
    mounts: Vec<Mount>,
    /// The ignore file's inode, size and time of change.
    ignore_file: Option<(u64, u64, i64, i64)>,
}

impl Anchor {
    pub fn of(folder: &Path) -> io::Result<Self> {
        let top = folder.canonicalize()?;
        let metadata = top.metadata()?;
        // Without `/proc`, the next walk finds a new disk.
        let mounts = mounts::within(&top);
        let ignore_file = top.join(Excludes::FILE).metadata().ok();
        let ignore_file = ignore_file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        Ok(Self { top, device_and_inode: (metadata.dev(), metadata.ino()), mounts, ignore_file })
    }
}
