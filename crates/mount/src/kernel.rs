//! What the kernel caches, and how that ends.
//!
//! A file's inode never changes, as other bytes get another inode. So a new version leaves the page
//! cache alone, and only names have to be looked up again.

use std::sync::Arc;
use std::time::Duration;

use countdown_client::Evicted;
use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::dates::FOLLOWING_TTL;
use crate::state::State;

/// More would only wait for each other in the kernel.
const PURGING_THREADS: usize = 8;
/// Half of the runtime's.
const MAX_PURGING_THREADS: usize = 256;
/// How often a purge looks whether it is getting on.
const PURGE_CHECK: Duration = Duration::from_millis(10);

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

/// Moves to the page cache each unread block that neither the memory nor the disk has room for, so
/// that a slow reader does not pay for it again.
pub async fn keep_evicted(state: Arc<State>, kernel: Notifier) {
    let mut overflow = state.blocks.overflow();
    while let Some(block) = overflow.recv().await {
        // Each waits for the reads of its pages, and those may wait for other blocks.
        tokio::spawn(store(state.clone(), kernel.clone(), block));
    }
}

async fn store(state: Arc<State>, kernel: Notifier, block: Arc<Evicted>) {
    let (path, entry) = block.file();
    let Some(inode) = state.expect_cached_reads(path, entry).await else { return };
    if state.blocks.confirm().await.is_err() {
        return;
    }
    let storing = kernel.clone();
    let store = move || {
        let (offset, bytes) = block.content();
        storing.store(inode, offset, bytes)
    };
    spawn_blocking(store).await.ok();
    // A revocation's purge may have come first.
    if state.blocks.confirm().await.is_err() {
        spawn_blocking(move || kernel.inval_inode(inode, 0, 0));
    }
}

/// Purges the page cache at each word that the capability has ended. The group may overrule a peer's.
pub async fn purge_when_revoked(state: Arc<State>, kernel: Notifier) {
    let status = state.blocks.capability().access();
    loop {
        status.stopped().await;
        purge(&state, &kernel).await;
        tracing::warn!("the capability was revoked; its cached bytes are dropped");
        status.resumed().await;
        tracing::warn!("the grantors say that the capability goes on, so it is served again");
    }
}

/// Empties the page cache and unmaps its pages, so that the next read comes here and is refused.
async fn purge(state: &State, kernel: &Notifier) {
    let opened = Arc::new(Mutex::new(state.inodes.lock().opened()));
    let (mut purges, mut left_before) = (JoinSet::new(), usize::MAX);
    while let left @ 1.. = { opened.lock().len() } {
        // The kernel waits for a file's reads in flight, so no page that they fill is left behind. No
        // other file may wait with it, so threads are added while all are held up.
        let wanted = if left == left_before { 2 * purges.len() } else { PURGING_THREADS };
        for _ in purges.len()..wanted.min(purges.len() + left).min(MAX_PURGING_THREADS) {
            let (opened, kernel) = (opened.clone(), kernel.clone());
            purges.spawn_blocking(move || {
                for inode in std::iter::from_fn(|| opened.lock().pop()) {
                    kernel.inval_inode(inode, 0, 0).ok();
                }
            });
        }
        left_before = left;
        sleep(PURGE_CHECK).await;
    }
    purges.join_all().await;
}
