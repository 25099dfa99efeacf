//! Which records are held, and the queue of those that are only in memory.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::ShareId;
use parking_lot::{Condvar, Mutex};

use super::record::{Key, Place, Record};

/// A record counts as at least this large, which bounds the memory that many small ones take.
const MIN_WEIGHT: u64 = 4 << 10;
/// Records gather for one write until they weigh this much, or for [`GATHER_FOR`]. Meanwhile they are
/// read from memory.
pub const BATCH_BYTES: u64 = 2 << 20;
const GATHER_FOR: Duration = Duration::from_millis(100);

pub struct Index {
    state: Mutex<State>,
    queued: Condvar,
    max_unwritten: u64,
}

#[derive(Default)]
struct State {
    records: HashMap<Key, Arc<Record>>,
    bytes: HashMap<ShareId, u64>,
    /// Held in memory, and not queued for the disk until a read has paid for them.
    unpaid: HashSet<Key>,
    /// Oldest first. While the disk is full or slow, this is all the cache that grows.
    unwritten: VecDeque<Arc<Record>>,
    unwritten_weight: u64,
    closed: bool,
}

pub fn weight(record: &Record) -> u64 {
    MIN_WEIGHT.max(record.length.into())
}

impl Index {
    pub fn new(max_unwritten: u64) -> Self {
        Self { state: Mutex::default(), queued: Condvar::new(), max_unwritten }
    }

    pub fn get(&self, key: &Key) -> Option<Arc<Record>> {
        self.state.lock().records.get(key).cloned()
    }

    /// How many records it holds.
    pub fn len(&self) -> usize {
        self.state.lock().records.len()
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes.values().sum()
    }

    pub fn bytes_of(&self, share: ShareId) -> u64 {
        self.state.lock().bytes.get(&share).copied().unwrap_or(0)
    }

    pub fn records(&self) -> Vec<Arc<Record>> {
        self.state.lock().records.values().cloned().collect()
    }

    /// Holds `bytes` under `key` as unpaid, unless something is held there.
    pub fn add(&self, key: Key, bytes: Bytes) -> Arc<Record> {
        let state = &mut *self.state.lock();
        if let Some(held) = state.records.get(&key) {
            return held.clone();
        }
        let record = Record::new(key, bytes.len() as u32, Place::Memory(bytes));
        state.hold(&record);
        state.unpaid.insert(key);
        record
    }

    /// Queues the unpaid records among `keys` for the disk.
    pub fn pay(&self, keys: impl IntoIterator<Item = Key>) {
        let state = &mut *self.state.lock();
        for key in keys {
            if !state.unpaid.remove(&key) {
                continue;
            }
            let record = state.records[&key].clone();
            state.unwritten_weight += weight(&record);
            state.unwritten.push_back(record);
            while state.unwritten_weight > self.max_unwritten
                && let Some(oldest) = state.pop_unwritten()
            {
                state.forget(&oldest);
            }
            if state.unwritten.len() == 1 || state.unwritten_weight >= BATCH_BYTES {
                self.queued.notify_one();
            }
        }
    }

    pub fn has_unpaid(&self) -> bool {
        !self.state.lock().unpaid.is_empty()
    }

    pub fn is_unpaid(&self, record: &Record) -> bool {
        self.state.lock().is_unpaid(record)
    }

    pub fn forget_if_unpaid(&self, record: &Arc<Record>) {
        let state = &mut *self.state.lock();
        if state.is_unpaid(record) {
            state.forget(record);
        }
    }

    /// Holds a record that was found on the disk, in place of any older one.
    pub fn add_stored(&self, record: &Arc<Record>) {
        self.state.lock().hold(record);
    }

    pub fn forget(&self, record: &Arc<Record>) {
        self.state.lock().forget(record);
    }

    /// Waits for records to write. They stay queued until [`Self::on_written`]. `None` once the
    /// index is closed and all is written.
    pub fn next_unwritten(&self) -> Option<Vec<Arc<Record>>> {
        let mut state = self.state.lock();
        self.queued.wait_while(&mut state, |state| state.unwritten.is_empty() && !state.closed);
        let is_light = |state: &mut State| state.unwritten_weight < BATCH_BYTES && !state.closed;
        self.queued.wait_while_for(&mut state, is_light, GATHER_FOR);
        let oldest = state.unwritten.iter().take((BATCH_BYTES / MIN_WEIGHT) as usize);
        Some(Vec::from_iter(oldest.cloned())).filter(|it| !it.is_empty() || !state.closed)
    }

    pub fn on_written(&self, records: &[Arc<Record>]) {
        let mut state = self.state.lock();
        for record in records {
            if state.unwritten.front().is_some_and(|first| Arc::ptr_eq(first, record)) {
                state.pop_unwritten();
            }
        }
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.queued.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }
}

impl State {
    fn hold(&mut self, record: &Arc<Record>) {
        if let Some(older) = self.records.get(&record.key).cloned() {
            self.forget(&older);
        }
        *self.bytes.entry(record.key.share).or_default() += u64::from(record.length);
        self.records.insert(record.key, record.clone());
    }

    fn forget(&mut self, record: &Arc<Record>) {
        record.move_to(Place::Gone);
        if self.records.get(&record.key).is_some_and(|held| Arc::ptr_eq(held, record)) {
            self.records.remove(&record.key);
            self.unpaid.remove(&record.key);
            *self.bytes.entry(record.key.share).or_default() -= u64::from(record.length);
        }
    }

    fn is_unpaid(&self, record: &Record) -> bool {
        self.unpaid.contains(&record.key) && !record.is_gone()
    }

    fn pop_unwritten(&mut self) -> Option<Arc<Record>> {
        self.unwritten.pop_front().inspect(|record| self.unwritten_weight -= weight(record))
    }
}
