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
use tokio::time::{Instant, sleep_until};

use crate::habits::{Guess, Habits, REGION_PIECES};

/// The most misses of one leaf that cause a fetch, beyond the reads that it was served.
const UNSERVED_MISSES: usize = 16;
/// While no fetch for a leaf is under way, one of those is forgiven this often. A job that was killed
/// never pays for its misses, and must not shut its capability out.
const FORGIVING: Duration = Duration::from_secs(1);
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
    /// When a fetch last ended, or a miss was last forgiven.
    idle_since: Option<Instant>,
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
    /// the misses that it owes for find no source.
    pub async fn permit(&self) -> Result<SemaphorePermit<'_>, Refusal> {
        let forgiving = async {
            loop {
                sleep_until(self.forgive(Instant::now())).await;
            }
        };
        tokio::select! {
            biased;
            () = self.stranded.notified() => Err(Refusal::NoPeer),
            never = forgiving => never,
            permit = self.misses.acquire() => Ok(permit.expect("it is never closed")),
        }
    }

    /// Forgives what is due, and says when more may be.
    fn forgive(&self, now: Instant) -> Instant {
        let state = &mut *self.state.lock();
        let Some(mut since) = state.idle_since.filter(|_| state.under_way == 0) else {
            return now + FORGIVING;
        };
        while state.owed > 0 && since + FORGIVING <= now {
            self.repay_in(state);
            since += FORGIVING;
        }
        state.idle_since = Some(since);
        if state.owed > 0 { since + FORGIVING } else { now + FORGIVING }
    }

    /// A fetch has begun. Only a served read, its failure or time gives its permit back.
    pub fn charge(&self, permit: SemaphorePermit) {
        permit.forget();
        let state = &mut *self.state.lock();
        (state.owed, state.under_way) = (state.owed + 1, state.under_way + 1);
    }

    /// A fetch that has failed has pushed nothing out of the cache, and so is free.
    pub fn on_fetched(&self, fetched: &Result<(), Refusal>) {
        let state = &mut *self.state.lock();
        (state.under_way, state.idle_since) = (state.under_way - 1, Some(Instant::now()));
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
