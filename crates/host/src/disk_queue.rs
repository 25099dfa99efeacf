//! Keeps threads that must not sleep out of a disk's queue.
//!
//! A read with `RWF_NOWAIT` that misses the page cache starts the disk before it fails. That saves
//! time while the disk keeps up. Once its queue is full, the thread sleeps until there is room.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The requests that a SATA disk takes at once. Other disks, and the kernel's own queues, take more.
const SHORTEST_QUEUE: usize = 32;
/// A longer read may become several requests.
const REQUEST_BYTES: usize = 128 << 10;
/// The same on every architecture. The `libc` crate lacks it for most.
const SYS_CACHESTAT: libc::c_long = 451;

static QUEUED: AtomicUsize = AtomicUsize::new(0);

/// A read of this process that waits for a disk, until this is dropped.
pub struct Queued(usize);

impl Queued {
    /// Counts a read of `bytes` that has missed the page cache.
    pub fn new(bytes: usize) -> Self {
        let requests = bytes.div_ceil(REQUEST_BYTES).max(1);
        QUEUED.fetch_add(requests, Relaxed);
        Self(requests)
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        QUEUED.fetch_sub(self.0, Relaxed);
    }
}

/// Whether reading this range could sleep in a full queue, even with `RWF_NOWAIT`.
pub fn could_sleep(file: &File, offset: u64, length: usize) -> bool {
    QUEUED.load(Relaxed) >= SHORTEST_QUEUE && !is_cached(file, offset, length as u64)
}

/// False also if the kernel will not say: before Linux 6.5, or of another user's file that this
/// process may not write.
#[expect(unsafe_code, reason = "neither rustix nor libc wraps cachestat")]
fn is_cached(file: &File, offset: u64, length: u64) -> bool {
    let (range, mut pages) = ([offset, length], [0_u64; 5]);
    // SAFETY: the descriptor is open. The kernel reads two `u64` at `range`, and writes five at `pages`.
    let result = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), pages.as_mut_ptr(), 0)
    };
    let ([cached, ..], page) = (pages, rustix::param::page_size() as u64);
    result == 0 && cached >= (offset + length).div_ceil(page) - offset / page
}
