//! What each leaf may cause this mirror to fetch. Without a bound, a holder could flush the cache
//! for free by asking and hanging up.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::read::Operation;
use countdown_model::{CapId, Outcome, Refusal};
use foldhash::fast::FixedState;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::sleep;

use crate::habits::{Guess, Habits, REGION_PIECES};

/// The most misses of one leaf that cause a fetch, beyond the reads that it was served.
const UNSERVED_MISSES: usize = 16;
/// A miss whose fetch has ended takes about this long at most to get its unit and be served.
const TO_BE_SERVED: Duration = Duration::from_millis(500);
/// Each unit that a leaf spends lets a region be read ahead for it. It can save up this many pieces.
const MAX_EARNED: u64 = 32 * REGION_PIECES;
/// The most guesses about one leaf that are acted on at once.
const GUESSES: usize = 32;
const MAX_READERS: usize = 1 << 16;

/// The leaves that have lately missed.
pub struct Readers(Mutex<LruCache<CapId, Arc<Reader>, FixedState>>);

pub struct Reader {
    misses: Semaphore,
    /// A fetch for it has found no source.
    stranded: Notify,
    guesses: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Misses that were fetched for, and that no served read has made up for.
    owed: usize,
    /// Those of them whose fetch has yet to end.
    under_way: usize,
    earned: u64,
    habits: Habits,
}

impl Default for Readers {
    fn default() -> Self {
        Self(Mutex::new(LruCache::unbounded_with_hasher(FixedState::default())))
    }
}

impl Readers {
    pub fn get(&self, cap: CapId) -> Arc<Reader> {
        let mut readers = self.0.lock();
        if readers.len() > MAX_READERS {
            readers.pop_lru();
        }
        let new = || Reader {
            misses: Semaphore::new(UNSERVED_MISSES),
            stranded: Notify::new(),
            guesses: Arc::new(Semaphore::new(GUESSES)),
            state: Mutex::default(),
        };
        readers.get_or_insert(cap, || Arc::new(new())).clone()
    }

    pub fn known(&self, cap: CapId) -> Option<Arc<Reader>> {
        self.0.lock().get(&cap).cloned()
    }
}

impl Reader {
    /// Waits until the leaf may cause another fetch. Dropping the permit gives that back. Fails if
    /// its holder seems to have given up the misses that it owes for, or if those find no source.
    pub async fn permit(&self) -> Result<SemaphorePermit<'_>, Refusal> {
        let given_up = async {
            loop {
                let was_idle = self.state.lock().under_way == 0;
                sleep(TO_BE_SERVED).await;
                if was_idle && self.state.lock().under_way == 0 {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.stranded.notified() => Err(Refusal::NoPeer),
            permit = self.misses.acquire() => Ok(permit.expect("it is never closed")),
            () = given_up => Err(Refusal::NotHere),
        }
    }

    /// A fetch has begun. Only a served read, or its failure, gives its permit back.
    pub fn charge(&self, permit: SemaphorePermit) {
        permit.forget();
        let state = &mut *self.state.lock();
        (state.owed, state.under_way) = (state.owed + 1, state.under_way + 1);
    }

    /// A fetch that has failed has pushed nothing out of the cache, and so is free.
    pub fn on_fetched(&self, fetched: &Result<(), Refusal>) {
        let state = &mut *self.state.lock();
        state.under_way -= 1;
        if let Err(refusal) = fetched {
            if refusal.outcome() == Outcome::Unavailable {
                self.stranded.notify_waiters();
            }
            self.repay_in(state);
        }
    }

    pub fn on_served(&self) {
        let state = &mut *self.state.lock();
        self.repay_in(state);
        state.earned = MAX_EARNED.min(state.earned + REGION_PIECES);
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

    fn repay_in(&self, state: &mut State) {
        if state.owed > 0 {
            state.owed -= 1;
            self.misses.add_permits(1);
        }
    }
}
