//! A mount that stays in one version lets the kernel open and close files by itself.
//!
//! A cached file then costs no call at all. Reads come with no handle, so the mount tells readers apart
//! by their place in the file, and takes a read of the first page for an `open`.
//!
//! A misled player must not get a frame from the page cache, which any other process may fill. So the
//! attributes of its sequence's frames expire, and the kernel asks for them before each `open`. The
//! player is told ESTALE, at which the kernel looks the path up again. That gives it a *private node*,
//! whose page cache is empty and whose name is not kept, so its first read comes to the mount.
//!
//! See `journal/mount-round-trips.md`.

use std::num::NonZeroUsize;
use std::sync::Arc;

use countdown_client::BLOCK_BYTES;
use countdown_model::SharePath;
use lru::LruCache;
use parking_lot::Mutex;

use crate::reader::Reader;

/// A reader that is forgotten only starts its read-ahead afresh.
const MAX_READERS: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// The latest readers, by their path and the block that each has read last.
pub struct PinnedReaders(Mutex<LruCache<(SharePath, u64), Arc<Reader>>>);

impl PinnedReaders {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_READERS)))
    }

    /// The reader that is within a block of `offset`, or else a `new` one.
    pub fn at(&self, path: &SharePath, offset: u64, new: impl FnOnce() -> Reader) -> Arc<Reader> {
        let (block, mut readers) = (offset / BLOCK_BYTES, self.0.lock());
        let mut near = [block, block.wrapping_sub(1), block + 1].into_iter();
        let known =
            near.find_map(|it| readers.pop(&(path.clone(), it))).filter(|it| !it.has_read_all());
        let reader = known.unwrap_or_else(|| Arc::new(new()));
        readers.put((path.clone(), block), reader.clone());
        reader
    }
}
