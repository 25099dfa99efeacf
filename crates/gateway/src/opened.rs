//! Keeps a reader in the file that it opened, while the capability follows its share to new versions.
//!
//! HTTP has no open files: every seek is a new request. One that ends in `?hash=HASH` gets those
//! bytes or a refusal, whatever the path holds by now.

use std::num::NonZeroUsize;

use countdown_client::{BlockReader, FileEntry};
use countdown_model::{Hash, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

const MAX_FILES: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// A file in the version that it was found in.
#[derive(Clone)]
pub struct Found {
    pub blocks: BlockReader,
    /// With no link on the way.
    pub path: SharePath,
    pub entry: FileEntry,
}

/// The files that were lately sent, by the path that was asked for.
pub struct Opened(Mutex<LruCache<(SharePath, Hash), Found>>);

impl Opened {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_FILES)))
    }

    pub fn get(&self, asked_for: &SharePath, hash: Hash) -> Option<Found> {
        self.0.lock().get(&(asked_for.clone(), hash)).cloned()
    }

    /// A pinned capability's paths never change, so nothing is kept for it.
    pub fn keep(&self, asked_for: &SharePath, Found { blocks, path, entry }: &Found) {
        if blocks.capability().version().is_none() {
            return;
        }
        // Otherwise each old version would keep its listings in memory.
        let blocks = blocks.over(blocks.capability().with_empty_caches());
        let found = Found { blocks, path: path.clone(), entry: *entry };
        self.0.lock().put((asked_for.clone(), entry.hash), found);
    }
}
