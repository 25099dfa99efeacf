//! What each leaf and each device may have this mirror fetch at one time.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use countdown_content::{Fetched, Unpaid};
use countdown_model::read::Operation;
use countdown_model::{CapId, DeviceId, Outcome, Refusal, ShareId};
use foldhash::fast::FixedState;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::habits::{Guess, Habits, REGION_PIECES};
use crate::unpaid::Abandoned;

/// The most open misses of one leaf that have caused a fetch.
const LEAF_MISSES: usize = 16;
/// The same for all of a device's leaves, since it can delegate itself more of them.
const DEVICE_MISSES: usize = 4 * LEAF_MISSES;
/// Each unit that a leaf spends lets a region be read ahead for it. It can save up this many pieces.
const MAX_EARNED: u64 = 32 * REGION_PIECES;
/// The most guesses about one leaf that are acted on at once.
const GUESSES: usize = 32;
const MAX_READERS: usize = 1 << 16;

/// The leaves and devices that have lately missed.
#[derive(Default)]
pub struct Readers {
    leaves: Recent<CapId, Reader>,
    devices: Recent<DeviceId, Semaphore>,
    abandoned: Arc<Mutex<Abandoned<Unpaid>>>,
}

struct Recent<K, V>(Mutex<LruCache<K, Arc<V>, FixedState>>);

/// One leaf.
pub struct Reader {
    device: DeviceId,
    misses: Arc<Semaphore>,
    device_misses: Arc<Semaphore>,
    abandoned: Arc<Mutex<Abandoned<Unpaid>>>,
    /// A fetch for it has found no source.
    stranded: Notify,
    /// A read of it has got no unit, so its other misses may get none either.
    unfunded: Notify,
    guesses: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The pieces that may be read ahead.
    earned: u64,
    habits: Habits,
}

/// A place among a leaf's misses, and one among its device's.
pub type Permit = [OwnedSemaphorePermit; 2];

/// A read that waits for a fetch. It lasts until both the read and the fetches that it caused have ended.
pub struct Miss {
    reader: Arc<Reader>,
    _permit: Option<Permit>,
    fetched: Mutex<Vec<Unpaid>>,
    /// Only if it was fetched past the cache.
    reply: OnceLock<(Version, Operation, Bytes)>,
}

type Version = (ShareId, countdown_model::Hash);

impl<K: Hash + Eq, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(Mutex::new(LruCache::unbounded_with_hasher(FixedState::default())))
    }
}

impl<K: Hash + Eq, V> Recent<K, V> {
    fn get_or(&self, key: K, new: impl FnOnce() -> V) -> Arc<V> {
        let mut all = self.0.lock();
        if all.len() > MAX_READERS {
            all.pop_lru();
        }
        all.get_or_insert(key, || Arc::new(new())).clone()
    }
}

impl Readers {
    pub fn get(&self, cap: CapId, device: DeviceId) -> Arc<Reader> {
        self.leaves.get_or(cap, || Reader {
            device,
            misses: Arc::new(Semaphore::new(LEAF_MISSES)),
            device_misses: self.devices.get_or(device, || Semaphore::new(DEVICE_MISSES)),
            abandoned: self.abandoned.clone(),
            stranded: Notify::new(),
            unfunded: Notify::new(),
            guesses: Arc::new(Semaphore::new(GUESSES)),
            state: Mutex::default(),
        })
    }

    pub fn known(&self, cap: CapId) -> Option<Arc<Reader>> {
        self.leaves.0.lock().get(&cap).cloned()
    }
}

impl Reader {
    /// Waits until the leaf may cause another fetch. `None` if it has to show a unit first. Fails if
    /// the fetches that it waits behind find no source.
    pub async fn permit(&self) -> Result<Option<Permit>, Refusal> {
        let both = async {
            let own = self.misses.clone().acquire_owned().await.ok()?;
            Some([own, self.device_misses.clone().acquire_owned().await.ok()?])
        };
        tokio::select! {
            biased;
            () = self.stranded.notified() => Err(Refusal::NoPeer),
            () = self.unfunded.notified() => Ok(None),
            permit = both => Ok(permit),
        }
    }

    /// Whether half of the leaf's places for misses are taken, or half of its device's.
    pub fn is_half_full(&self) -> bool {
        self.misses.available_permits() <= LEAF_MISSES / 2
            || self.device_misses.available_permits() <= DEVICE_MISSES / 2
    }

    /// A read waits for a fetch, which is its own if it has a `permit`.
    pub fn miss(self: &Arc<Self>, permit: Option<Permit>) -> Arc<Miss> {
        Arc::new(Miss {
            reader: self.clone(),
            _permit: permit,
            fetched: Mutex::default(),
            reply: OnceLock::new(),
        })
    }

    pub fn on_served(&self) {
        let earned = &mut self.state.lock().earned;
        *earned = MAX_EARNED.min(*earned + REGION_PIECES);
    }

    /// What the leaf is likely to want after `operation`.
    pub fn guess(&self, operation: &Operation) -> Option<Guess> {
        let Operation::Read { path, offset, .. } = operation else { return None };
        self.state.lock().habits.on_read(path, *offset)
    }

    pub fn turn_to_guess(&self) -> Option<OwnedSemaphorePermit> {
        self.guesses.clone().try_acquire_owned().ok()
    }

    /// Takes `pieces` from what the leaf has earned, if it has that many.
    pub fn pays_for(&self, pieces: u64) -> bool {
        let earned = &mut self.state.lock().earned;
        earned.checked_sub(pieces).map(|left| *earned = left).is_some()
    }
}

impl Miss {
    pub fn on_arrived(&self, fetched: Unpaid) {
        self.fetched.lock().push(fetched);
    }

    pub fn hold_reply(&self, version: Version, operation: Operation, reply: Bytes) {
        self.reply.set((version, operation, reply)).ok();
    }

    pub fn reply_to(&self, version: Version, operation: &Operation) -> Option<Bytes> {
        self.reply.get().filter(|it| (it.0, &it.1) == (version, operation)).map(|it| it.2.clone())
    }

    pub fn on_failed(&self, refusal: &Refusal) {
        if refusal.outcome() == Outcome::Unavailable {
            self.reader.stranded.notify_waiters();
        }
    }
}

impl Fetched for Miss {
    /// Otherwise each place that is freed would buy a leaf with no units another fetch.
    fn on_no_unit(&self) {
        self.reader.unfunded.notify_waiters();
    }
}

impl Drop for Miss {
    fn drop(&mut self) {
        for fetched in self.fetched.get_mut().drain(..).filter(Unpaid::remains) {
            self.reader.abandoned.lock().add(self.reader.device, fetched);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn reader(readers: &Readers, leaf: u8, device: u8) -> Arc<Reader> {
        readers.get(CapId([leaf; 8]), DeviceId([device; 32]))
    }

    fn misses(reader: &Arc<Reader>) -> Vec<Arc<Miss>> {
        let miss = || Some(reader.miss(Some(reader.permit().now_or_never()?.ok()??)));
        std::iter::from_fn(miss).collect()
    }

    #[test]
    fn more_leaves_give_a_device_no_more_fetches_and_hold_up_no_other_device() {
        let readers = Readers::default();
        let open = Vec::from_iter((0..6).map(|leaf| misses(&reader(&readers, leaf, 1))));
        assert_eq!(Vec::from_iter(open.iter().map(Vec::len)), [16, 16, 16, 16, 0, 0]);
        assert_eq!(misses(&reader(&readers, 9, 2)).len(), LEAF_MISSES);
        drop(open);
        assert_eq!(misses(&reader(&readers, 0, 1)).len(), LEAF_MISSES);
    }

    #[test]
    fn a_place_that_is_freed_goes_to_a_miss_that_waits_only_if_units_are_left() {
        for has_units in [true, false] {
            let reader = reader(&Readers::default(), 0, 0);
            let (mut open, mut waiting) = (misses(&reader), reader.permit().boxed());
            assert!((&mut waiting).now_or_never().is_none());
            if !has_units {
                open[0].on_no_unit();
            }
            open.pop();
            assert_eq!(waiting.now_or_never().unwrap().unwrap().is_some(), has_units);
        }
    }
}
