//! One content of one path, for a caller that reads it piece by piece with no cache.

use bytes::Bytes;
use countdown_content::FileEntry;
use countdown_model::{Refusal, SharePath};

use crate::Capability;

/// A file that cannot move to other bytes: each read is verified against the hash of its entry.
#[derive(Clone)]
pub struct FixedFile {
    capability: Capability,
    path: SharePath,
    entry: FileEntry,
}

impl Capability {
    /// The file whose `entry` this handle has given for `path`, which has no link on the way. It
    /// keeps none of the handle's listings in memory. Free.
    pub fn fixed_file(&self, path: SharePath, entry: FileEntry) -> FixedFile {
        // No other path can push the entry out of these caches.
        let capability = self.fixed_now().with_empty_caches();
        capability.remember_entry(&path, entry);
        FixedFile { capability, path, entry }
    }
}

impl FixedFile {
    /// The capability that pays for its reads.
    pub fn capability(&self) -> &Capability {
        &self.capability
    }

    /// The file's path in its share.
    pub fn path(&self) -> &SharePath {
        &self.path
    }

    /// The file's size and hash.
    pub fn entry(&self) -> FileEntry {
        self.entry
    }

    /// The same file in the same version, under the capability that has renewed its own. Free.
    pub fn under(&self, successor: &Capability) -> Self {
        let capability = successor.in_version_of(&self.capability);
        capability.remember_entry(&self.path, self.entry);
        Self { capability, ..self.clone() }
    }

    /// The first MiB of the range, for one unit.
    pub async fn read(&self, offset: u64, length: u64) -> Result<Bytes, Refusal> {
        Ok(self.capability.read_once(&self.path, offset, length).await?.bytes)
    }
}
