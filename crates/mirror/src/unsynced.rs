//! Bounds what the threads of a copy have written and not yet synced.
//!
//! Whoever else syncs on that disk, such as a grantor, waits behind all of it. Other copies may share
//! the disk too, so the bound shrinks when syncs queue, and at its least a large copy rests between
//! them. See `journal/a-mirrors-first-copy.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The most is a download's, and is enough to keep the fastest disk busy.
const MOST_BYTES: u64 = 8 << 20;
const FEWEST_BYTES: u64 = 256 << 10;
/// A sync that takes this much longer than the quickest has stood in a queue.
const QUEUED: Duration = Duration::from_millis(10);
/// A disk's own time for the same bytes is at most twice its quickest, and this.
const JITTER: Duration = Duration::from_millis(2);
/// A rest lasts up to this many times the sync before it, so that a dozen copies leave the disk gaps.
const MOST_RESTS: u32 = 8;
/// A copy gets on even if its disk is always slow and crowded.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// What all the threads have outstanding.
pub(crate) struct Backlog {
    state: Mutex<State>,
    has_shrunk: Condvar,
}

struct State {
    bytes: u64,
    limit: u64,
    /// By the power of two in the bytes that it stored.
    quickest_syncs: BTreeMap<u32, Duration>,
    /// The next rest, in times of a sync. `None` for a copy that is soon over anyway.
    rests: Option<u32>,
}

/// What one thread has written to its file since it last synced that.
pub(crate) struct Unsynced<'a> {
    backlog: &'a Backlog,
    bytes: u64,
}

impl Backlog {
    pub fn new(is_bulk: bool) -> Self {
        Self { state: Mutex::new(State::new(is_bulk)), has_shrunk: Condvar::new() }
    }

    pub fn join(&self) -> Unsynced<'_> {
        Unsynced { backlog: self, bytes: 0 }
    }
}

impl State {
    /// It begins with rests, or copies that start together would never see what an idle disk takes.
    fn new(is_bulk: bool) -> Self {
        let rests = is_bulk.then_some(MOST_RESTS);
        Self { bytes: 0, limit: FEWEST_BYTES, quickest_syncs: BTreeMap::new(), rests }
    }

    fn has_room(&self, bytes: u64) -> bool {
        self.bytes == 0 || self.bytes + bytes <= self.limit
    }

    /// Returns how long to rest.
    fn on_synced(&mut self, bytes: u64, took: Duration) -> Duration {
        let alike = self.quickest_syncs.entry(bytes.max(FEWEST_BYTES).ilog2()).or_insert(took);
        *alike = took.min(*alike);
        let is_crowded = self.rests.is_some() && took > 2 * *alike + JITTER;
        let has_queued = self.quickest_syncs.values().any(|quickest| took > *quickest + QUEUED);
        self.rests = self.rests.map(|rests| match is_crowded && self.limit == FEWEST_BYTES {
            true => (2 * rests).clamp(1, MOST_RESTS),
            false => rests.saturating_sub(1),
        });
        let rests = self.rests.unwrap_or(0);
        let shrinks = has_queued || is_crowded || rests > 0;
        let limit = if shrinks { self.limit / 2 } else { self.limit + bytes / 8 };
        self.limit = limit.clamp(FEWEST_BYTES, MOST_BYTES);
        (took * rests).min(LONGEST_REST)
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
        let rest = self.backlog.state.lock().on_synced(self.bytes, began.elapsed());
        // Its bytes still count, so the other threads rest too.
        std::thread::sleep(rest);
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
        let (mut state, slow_disk) = (State::new(false), Duration::from_millis(30));
        (0..100).for_each(|_| _ = state.on_synced(1 << 20, slow_disk));
        assert_eq!(state.limit, MOST_BYTES);
        (0..10).for_each(|_| _ = state.on_synced(1 << 20, 2 * slow_disk));
        assert_eq!(state.limit, FEWEST_BYTES);
        assert!(state.has_room(MOST_BYTES));
    }

    #[test]
    fn a_large_copy_rests_only_while_others_crowd_its_disk() {
        let (mut state, ms) = (State::new(true), Duration::from_millis);
        let mut rest_after = |syncs: [(u64, u64); 2]| {
            let syncs = syncs.into_iter().cycle().take(40);
            syncs.map(|(bytes, took)| state.on_synced(bytes, ms(took))).fold(ms(0), |_, last| last)
        };
        // A large piece takes longer than a small one with nobody else there.
        assert_eq!(rest_after([(4_096, 1), (1 << 20, 4)]), ms(0));
        assert_eq!(rest_after([(4_096, 9), (1 << 20, 12)]), MOST_RESTS * ms(12));
        assert_eq!(rest_after([(4_096, 9), (1 << 20, 5_000)]), LONGEST_REST);
        assert_eq!(rest_after([(4_096, 2), (1 << 20, 7)]), ms(0));
    }
}
