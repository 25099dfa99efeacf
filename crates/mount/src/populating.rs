//! Ends a program that the kernel would keep asking for a refused page.
//!
//! `mmap` with `MAP_POPULATE`, and `mlock`, repeat a failed read without end, whatever its error. Only
//! a fatal signal breaks that loop, and SIGBUS, which any other mapping gets, does not count as one.

use std::num::NonZeroUsize;

use countdown_host::process::is_populating;
use fuser::INodeNo;
use lru::LruCache;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

/// A kernel that gives up does so after a few.
const ENDLESS_REPEATS: u32 = 256;
const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// A file, and an offset in it.
type Page = (INodeNo, u64);

/// The page that each thread was last refused, and how many times in a row.
pub struct Repeats(Mutex<LruCache<u32, (Page, u32)>>);

impl Repeats {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_THREADS)))
    }

    /// To be called before the refusal is sent, so that the number `thread` is still the caller's.
    pub async fn on_refused(&self, thread: u32, page: Page) {
        if self.count(thread, page).is_multiple_of(ENDLESS_REPEATS)
            && let Some(pid) = i32::try_from(thread).ok().and_then(Pid::from_raw)
            && is_populating(thread).await
            && kill_process(pid, Signal::KILL).is_ok()
        {
            tracing::warn!(
                "killed process {thread}, whose mapping of a refused file would never end"
            );
        }
    }

    fn count(&self, thread: u32, page: Page) -> u32 {
        let mut all = self.0.lock();
        let times = all.get(&thread).filter(|it| it.0 == page).map_or(1, |it| it.1.wrapping_add(1));
        all.put(thread, (page, times));
        times
    }
}
