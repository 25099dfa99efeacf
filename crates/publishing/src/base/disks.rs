//! What a folder's record knows of the disks that are mounted inside the folder.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use countdown_model::SharePath;
use serde::{Deserialize, Serialize};

/// A disk that was once seen on one of the folder's paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Disk {
    pub place: SharePath,
    /// Whether the record's paths below `place` are on the disk. Otherwise they are in its bare mount point.
    pub has_the_files: bool,
    pub seen_from: View,
}

/// The folder, as one process sees it. A copy of it, or a client of its file server, has other mounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    path: Vec<u8>,
    identity: String,
}

impl View {
    pub fn of(canonical: &Path) -> Self {
        Self { path: canonical.as_os_str().as_bytes().into(), identity: identity(canonical) }
    }

    /// Mounts move with a folder that is renamed, and come back to the path of one that is restored.
    pub fn has_mounts_of(&self, other: &Self) -> bool {
        self.path == other.path || self.identity == other.identity
    }
}

/// Tells a folder from its copies. Where the disk keeps times of birth, a renamed folder keeps its identity,
/// and one that only takes its path has another.
pub fn identity(folder: &Path) -> String {
    let by_path = || blake3::hash(folder.as_os_str().as_bytes()).to_hex()[..32].into();
    identity_by_birth(folder).unwrap_or_else(by_path)
}

/// `None` on a disk that keeps no times of birth.
pub(crate) fn identity_by_birth(folder: &Path) -> Option<String> {
    let found = folder.metadata().ok()?;
    let born = found.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    (!born.is_zero()).then(|| format!("{}-{}", found.ino(), born.as_nanos()))
}
