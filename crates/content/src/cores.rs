//! Work on all cores, in a process that may not be allowed a thread for each.

use std::error::Error;
use std::sync::LazyLock;

use rayon::prelude::*;

/// Whether rayon's pool has started. Without it, any parallel call would panic.
pub(crate) fn has_pool() -> bool {
    // An error with no source says that the pool was started before.
    static HAS_POOL: LazyLock<bool> = LazyLock::new(|| {
        rayon::ThreadPoolBuilder::new().build_global().err().is_none_or(|it| it.source().is_none())
    });
    *HAS_POOL
}

/// Makes this thread a pool by itself if rayon's could not start, so that its parallel calls work.
pub fn ensure_a_pool() {
    if rayon::current_thread_index().is_none() && !has_pool() {
        // The thread cannot leave that pool again, so the pool must last.
        std::mem::forget(
            rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build(),
        );
    }
}

/// Runs `work` on every item, on all cores if the process may start that many threads.
pub fn map_on_all_cores<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    match items.len() > 1 && has_pool() {
        true => items.into_par_iter().map(work).collect(),
        false => items.into_iter().map(work).collect(),
    }
}
