//! The folders that this process keeps in memory for serving.
//!
//! Versions that have a folder unchanged share it, and reads share one load of it. A folder that a
//! read is using stays, so none is ever in memory twice.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use countdown_model::Refusal;
use parking_lot::{Mutex, RwLock};

use crate::fault::Fault;
use crate::{Unserved, Wait};

/// What a folder takes beside its rows.
const OVERHEAD_BYTES: usize = 256;

/// Folders by their key. Apart from the largest, they are kept within a limit on memory.
pub(super) struct LoadedFolders<K, F> {
    limit: usize,
    state: RwLock<State<K, F>>,
    /// Counts the loads. It stands in for the time of a use.
    loads: AtomicU64,
    /// Large folders are loaded one at a time, since nothing counts them until they are whole.
    large_load: Mutex<()>,
}

struct State<K, F> {
    slots: HashMap<K, Arc<Slot<F>>>,
    bytes: usize,
    largest: usize,
}

/// One folder, which stays in memory while anybody else has this.
pub(super) struct Slot<F> {
    loaded: OnceLock<(F, usize)>,
    loading: Mutex<()>,
    last_use: AtomicU64,
}

impl<K: Copy + Eq + Hash, F> LoadedFolders<K, F> {
    pub fn new(limit: usize) -> Self {
        let state = RwLock::new(State { slots: HashMap::new(), bytes: 0, largest: 0 });
        Self { limit, state, loads: AtomicU64::new(0), large_load: Mutex::default() }
    }

    /// The folder at `key`. If it is not in memory, `load` gives it and the bytes that it takes.
    pub fn get(
        &self,
        key: K,
        wait: Wait,
        is_large: bool,
        load: impl FnOnce() -> Result<(F, usize), Fault>,
    ) -> Result<Arc<Slot<F>>, Fault> {
        let known = self.state.read().slots.get(&key).filter(|it| it.bytes() > 0).cloned();
        let slot = match known {
            Some(slot) => slot,
            None if wait == Wait::No => return Err(Unserved::WouldBlock.into()),
            None => self.load(key, is_large, load)?,
        };
        let now = self.loads.load(Relaxed);
        if slot.last_use.load(Relaxed) != now {
            slot.last_use.store(now, Relaxed);
        }
        Ok(slot)
    }

    /// Drops the folders whose keys `is_over`, unless they are in use.
    pub fn forget(&self, is_over: impl Fn(&K) -> bool) {
        let mut state = self.state.write();
        let over = state.slots.extract_if(|key, slot| is_over(key) && is_idle(slot));
        let over = Vec::from_iter(over);
        state.count();
        drop(state);
        drop(over);
    }

    fn load(
        &self,
        key: K,
        is_large: bool,
        load: impl FnOnce() -> Result<(F, usize), Fault>,
    ) -> Result<Arc<Slot<F>>, Fault> {
        let slot = self.state.write().slots.entry(key).or_insert_with(Slot::empty).clone();
        let turn = slot.loading.lock();
        if slot.bytes() == 0 {
            let _alone = is_large.then(|| self.large_load.lock());
            if self.make_room() > 2 * self.limit && is_large {
                let fault = "the peer's memory is full of folders that others read; try later";
                return Err(Refusal::Unavailable(fault.into()).into());
            }
            let (folder, bytes) = load()?;
            let mut state = self.state.write();
            let bytes = slot.loaded.get_or_init(|| (folder, bytes + OVERHEAD_BYTES)).1;
            (state.bytes, state.largest) = (state.bytes + bytes, state.largest.max(bytes));
            drop(state);
            self.loads.fetch_add(1, Relaxed);
            self.make_room();
        }
        drop(turn);
        Ok(slot)
    }

    /// Past the limit, drops the idle folders that were used longest ago. Returns what then counts.
    fn make_room(&self) -> usize {
        let mut state = self.state.write();
        let mut dropped = Vec::new();
        while state.counted() > self.limit {
            let before = dropped.len();
            let idle = state.slots.iter().filter(|(_, slot)| is_idle(slot));
            let mut idle = Vec::from_iter(idle.map(|(key, it)| (it.last_use.load(Relaxed), *key)));
            idle.sort_unstable_by_key(|(last_use, _)| *last_use);
            // Some room is left, so that not every load has to sort them.
            for (_, key) in idle {
                if state.counted() <= self.limit - self.limit / 8 {
                    break;
                }
                let slot = state.slots.remove(&key).expect("it was just listed");
                state.bytes -= slot.bytes();
                dropped.push(slot);
            }
            if dropped.len() == before {
                break;
            }
            // The largest may have gone.
            state.count();
        }
        let counted = state.counted();
        // Freeing a large folder takes too long for a lock that reads need.
        drop(state);
        counted
    }
}

impl<K, F> State<K, F> {
    /// The largest folder is left out, so that one which passes the limit alone is still served.
    fn counted(&self) -> usize {
        self.bytes.saturating_sub(self.largest)
    }

    fn count(&mut self) {
        let sizes = || self.slots.values().map(|slot| slot.bytes());
        (self.bytes, self.largest) = (sizes().sum(), sizes().max().unwrap_or(0));
    }
}

impl<F> Slot<F> {
    pub fn folder(&self) -> &F {
        &self.loaded.get().expect("only a loaded slot is handed out").0
    }

    fn empty() -> Arc<Self> {
        let (loaded, loading, last_use) = Default::default();
        Arc::new(Self { loaded, loading, last_use })
    }

    /// 0 until it is loaded.
    fn bytes(&self) -> usize {
        self.loaded.get().map_or(0, |(_, bytes)| *bytes)
    }
}

fn is_idle<F>(slot: &Arc<Slot<F>>) -> bool {
    Arc::strong_count(slot) == 1
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    const MIB: usize = 1 << 20;
    type Folders = LoadedFolders<u32, u32>;

    fn get(folders: &Folders, key: u32, mib: usize) -> Result<Arc<Slot<u32>>, Fault> {
        folders.get(key, Wait::Yes, mib > 1, || Ok((key, mib * MIB)))
    }

    fn has(folders: &Folders, key: u32) -> bool {
        folders.get(key, Wait::No, false, || unreachable!("it may not wait")).is_ok()
    }

    #[test]
    fn a_folder_past_the_limit_is_loaded_once_beside_small_ones() {
        let folders = Folders::new(10 * MIB);
        for round in 0..100 {
            for (key, mib) in [(0, 1), (1, 50), (2 + round, 1)] {
                assert_eq!(*get(&folders, key, mib).unwrap().folder(), key);
            }
            assert!(folders.state.read().bytes <= 61 * MIB);
        }
        assert_eq!(folders.loads.load(Relaxed), 102);
    }

    #[test]
    fn folders_in_use_stay_and_past_twice_the_limit_no_large_one_joins_them() {
        let folders = Folders::new(10 * MIB);
        let in_use = Vec::from_iter((0..4).map(|key| get(&folders, key, 8).unwrap()));
        assert!(get(&folders, 4, 8).is_err() && get(&folders, 5, 1).is_ok());
        assert!((0..4).all(|key| has(&folders, key)));
        drop(in_use);
        get(&folders, 4, 8).unwrap();
        assert!(folders.state.read().bytes <= 18 * MIB);
    }

    #[test]
    fn reads_share_a_load_and_large_loads_take_turns() {
        let (folders, start, loading) = (Folders::new(MIB << 10), Barrier::new(16), Mutex::new(()));
        let load = || {
            let _alone = loading.try_lock().expect("no other load is under way");
            (0..100).for_each(|_| std::thread::yield_now());
            Ok((0, MIB))
        };
        std::thread::scope(|scope| {
            for reader in 0..16 {
                let (folders, start) = (&folders, &start);
                scope.spawn(move || {
                    start.wait();
                    folders.get(reader % 4, Wait::Yes, true, load).unwrap();
                });
            }
        });
        assert_eq!(folders.loads.load(Relaxed), 4);
    }

    #[test]
    fn a_load_that_failed_is_tried_again() {
        let folders = Folders::new(MIB);
        assert!(folders.get(0, Wait::Yes, false, || Err(Fault::damaged("torn"))).is_err());
        assert!(!has(&folders, 0) && get(&folders, 0, 1).is_ok());
    }
}
