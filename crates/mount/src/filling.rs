//! Puts a sequential reader's next blocks into the page cache, before the kernel asks for them.
//!
//! Otherwise the reading thread allocates every page itself, and wakes the mount for each 128 KiB.
//! The first page of each block is left out. The read of that page tells the mount that the reader
//! has come so far. See `journal/filling-the-page-cache.md`.

use std::sync::Arc;

use countdown_client::BLOCK_BYTES;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::reader::Reader;
use crate::state::State;

/// Each takes a thread. A block that gets no turn is simply read in the usual way.
const MAX_AT_ONCE: u32 = 4;

/// The blocks that are being handed to the kernel.
pub struct Filling(Arc<Semaphore>);

impl Filling {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_AT_ONCE as usize)))
    }

    /// Completes when all that have begun are in the page cache. After a revocation none begins.
    pub async fn settle(&self) {
        self.0.acquire_many(MAX_AT_ONCE).await.ok();
    }
}

/// Hands block `index` to the kernel, if it was read ahead.
pub async fn fill(state: Arc<State>, reader: Arc<Reader>, index: u64) {
    let Some(bytes) = reader.file.peek(index).await else { return };
    let Ok(turn) = state.filling.0.clone().try_acquire_owned() else { return };
    // It waits for any page that a read has locked.
    spawn_blocking(move || {
        let (_turn, page) = (turn, rustix::param::page_size());
        if bytes.len() > page && state.blocks.check().is_ok() {
            let offset = index * BLOCK_BYTES + page as u64;
            state.kernel.wait().store(reader.inode, offset, &bytes[page..]).ok();
        }
    });
}
