//! Bounds what the threads of a copy have written and not yet synced.
//!
//! Whoever else syncs on that disk, such as a grantor, waits behind all of it. Other copies may share
//! the disk too, so the bound shrinks when syncs queue. See `journal/a-mirrors-first-copy.md`.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The most is a download's, and is enough to keep the fastest disk busy.
const MOST_BYTES: u64 = 8 << 20;
const FEWEST_BYTES: u64 = 256 << 10;
/// A sync that takes this much longer than the quickest has stood in a queue.
const QUEUED: Duration = Duration::from_millis(10);

/// What all the threads have outstanding.
#[derive(Default)]
pub(crate) struct Backlog {
    state: Mutex<State>,
    has_shrunk: Condvar,
}

struct State {
    bytes: u64,
    limit: u64,
    quickest_sync: Duration,
}

/// What one thread has written to its file since it last synced that.
pub(crate) struct Unsynced<'a> {
    backlog: &'a Backlog,
    bytes: u64,
}

impl Backlog {
    pub fn join(&self) -> Unsynced<'_> {
        Unsynced { backlog: self, bytes: 0 }
    }
}

impl Default for State {
    fn default() -> Self {
        Self { bytes: 0, limit: FEWEST_BYTES, quickest_sync: Duration::MAX }
    }
}

impl State {
    fn has_room(&self, bytes: u64) -> bool {
        self.bytes == 0 || self.bytes + bytes <= self.limit
    }

    fn on_synced(&mut self, bytes: u64, took: Duration) {
        self.quickest_sync = self.quickest_sync.min(took);
        let has_queued = took > self.quickest_sync + QUEUED;
        let limit = if has_queued { self.limit / 2 } else { self.limit + bytes / 8 };
        self.limit = limit.clamp(FEWEST_BYTES, MOST_BYTES);
    }
}

impl Unsynced<'_> {
    /// Returns once `bytes` more may be written to `file`. It never waits for others while it has any
    /// outstanding itself.
    pub fn make_room(&mut self, file: &File, bytes: u64) -> io::Result<()> {
        let Backlog { state, has_shrunk } = self.backlog;
        let mut locked = state.lock();
        if self.bytes > 0 && !locked.has_room(bytes) {
            drop(locked);
            self.sync(|| file.sync_data())?;
            locked = state.lock();
        }
        has_shrunk.wait_while(&mut locked, |it| !it.has_room(bytes));
        locked.bytes += bytes;
        self.bytes += bytes;
        Ok(())
    }

    /// Runs a `sync` of the file, and learns from its time.
    pub fn sync(&mut self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let began = Instant::now();
        sync()?;
        self.backlog.state.lock().on_synced(self.bytes, began.elapsed());
        self.release();
        Ok(())
    }

    fn release(&mut self) {
        self.backlog.state.lock().bytes -= std::mem::take(&mut self.bytes);
        self.backlog.has_shrunk.notify_all();
    }
}

impl Drop for Unsynced<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_queue_and_not_the_disks_own_time() {
        let (mut state, slow_disk) = (State::default(), Duration::from_millis(30));
        (0..100).for_each(|_| state.on_synced(1 << 20, slow_disk));
        assert_eq!(state.limit, MOST_BYTES);
        (0..10).for_each(|_| state.on_synced(1 << 20, 2 * slow_disk));
        assert_eq!(state.limit, FEWEST_BYTES);
        assert!(state.has_room(MOST_BYTES));
    }
}
