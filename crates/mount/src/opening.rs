//! Which name an `open` is for. The kernel gives only the inode.
//!
//! The names of a hard-linked file share one. So the kernel may keep none of them, and each thread
//! looks its name up just before it opens it.

use std::num::NonZeroUsize;

use fuser::INodeNo;
use lru::LruCache;
use parking_lot::Mutex;

use crate::inodes::Seen;

/// Far more than the threads that can be between a look-up and its `open`.
const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// The name under which each thread last looked up a hard-linked file.
pub struct Opening(Mutex<LruCache<(u32, INodeNo), Seen>>);

impl Opening {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_THREADS)))
    }

    pub fn on_look_up(&self, thread: u32, inode: INodeNo, seen: Seen) {
        self.0.lock().put((thread, inode), seen);
    }

    pub fn name(&self, thread: u32, inode: INodeNo) -> Option<Seen> {
        self.0.lock().get(&(thread, inode)).cloned()
    }
}
