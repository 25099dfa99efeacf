//! What the kernel caches, and how that ends.
//!
//! A file's inode never changes, as other bytes get another inode. So a new version leaves the page
//! cache alone, and only names have to be looked up again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::state::State;
use crate::views::View;

/// How long the kernel may keep the names and attributes of a pinned capability.
const PINNED_TTL: Duration = Duration::from_secs(365 * 24 * 3600);
/// And those of one that follows. It bounds the names that a new version has to expire, and how long
/// one stays where that cannot be done: before Linux 6.2, or while its answer is on the way.
const FOLLOWING_TTL: Duration = Duration::from_millis(500);

/// The names that the kernel still takes for current, with their folders. Oldest first.
#[derive(Default)]
pub struct CachedNames(Mutex<VecDeque<(Instant, INodeNo, Box<str>)>>);

impl CachedNames {
    /// Notes that the kernel is given `name`, and returns for how long.
    pub fn give(&self, folder: INodeNo, name: &str, view: &View, newest: &View) -> Duration {
        if view.follows {
            let (now, mut names) = (Instant::now(), self.0.lock());
            while names.pop_front_if(|(given, ..)| now - *given > FOLLOWING_TTL).is_some() {}
            names.push_back((now, folder, name.into()));
        }
        ttl(view, newest)
    }
}

/// How long the kernel may keep what was found in `view`.
pub fn ttl(view: &View, newest: &View) -> Duration {
    match view.follows {
        false => PINNED_TTL,
        true if view.stamp.number == newest.stamp.number => FOLLOWING_TTL,
        true => Duration::ZERO,
    }
}

/// Shows each new version. It asks no peer, so a mount that nobody uses spends nothing.
pub async fn follow(state: Arc<State>, kernel: Notifier) {
    let mut view = state.views.newest();
    while view.follows && view.blocks.capability().newer().await.is_ok() {
        view = state.views.catch_up();
        let (names, kernel) = (std::mem::take(&mut *state.cached_names.0.lock()), kernel.clone());
        // Each waits for the look-ups in its folder, which the next version must not. Invalidating
        // a name, and not just expiring it, would take the working folder from under a shell.
        spawn_blocking(move || {
            kernel.inval_inode(INodeNo::ROOT, -1, 0).ok();
            for (_, folder, name) in
                names.iter().filter(|(given, ..)| given.elapsed() < FOLLOWING_TTL)
            {
                kernel.expire_entry(*folder, (**name).as_ref()).ok();
            }
        });
    }
}

/// Empties the page cache and unmaps its pages, so that the next read comes here and is refused.
pub async fn purge_when_revoked(state: Arc<State>, kernel: Notifier) {
    state.blocks.revoked().await;
    // The kernel waits for reads in flight, so no page that they fill is left behind.
    let purge = move || {
        let opened = state.inodes.lock().opened();
        for inode in opened {
            if let Err(error) = kernel.inval_inode(inode, 0, 0) {
                tracing::error!("a file's cached pages could not be dropped: {error}");
            }
        }
        tracing::warn!("the capability was revoked; its cached bytes are dropped");
    };
    spawn_blocking(purge).await.ok();
}
