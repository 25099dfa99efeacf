//! What each leaf may cause this mirror to fetch. Without a bound, a holder could flush the cache
//! for free by asking and hanging up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use countdown_content::{Debt, Waiver};
use countdown_model::read::Operation;
use countdown_model::{CapId, Outcome, Refusal};
use foldhash::fast::FixedState;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::habits::{Guess, Habits, REGION_PIECES, digest};

/// The most misses of one leaf that cause a fetch, beyond the reads that it was served.
const UNSERVED_MISSES: usize = 16;
/// This many of those cost nothing if their reads are given up. Each further one costs its unit once
/// it is in the way of another miss, so a job that was killed does not shut its capability out.
const FREE_MISSES: usize = UNSERVED_MISSES / 2;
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
    /// A read of it has got no unit, so its other misses may get none either.
    unfunded: Notify,
    /// Its last [`Miss`] has ended.
    idle: Notify,
    guesses: Arc<Semaphore>,
    state: Mutex<State>,
}

/// A miss that may yet make up for a fetch. It lasts until both its fetch and its read have ended.
pub struct Miss {
    reader: Arc<Reader>,
    /// It caused the fetch, and has not been let off.
    owes: AtomicBool,
}

#[derive(Default)]
struct State {
    /// Misses that were fetched for, and that no served read has made up for.
    owed: usize,
    /// Those of them whose reads this mirror sent away. They have probably paid at a full mirror.
    sent_away: usize,
    /// The first reads that were sent away or turned away since there were none such.
    redirected: Vec<u64>,
    /// The owed misses that were given up, and are not free.
    due: usize,
    /// It has had to pay for a miss that it gave up, so nothing is read ahead for it.
    gives_up: bool,
    /// How many [`Miss`]es it has.
    open: usize,
    earned: u64,
    habits: Habits,
}

impl State {
    /// What is due once no miss is open.
    fn chargeable(&self) -> usize {
        self.owed.saturating_sub(FREE_MISSES + self.sent_away)
    }

    fn redirect(&mut self, read: &Operation) {
        if self.redirected.len() < 2 * UNSERVED_MISSES {
            self.redirected.push(digest_of(read));
        }
    }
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
            unfunded: Notify::new(),
            idle: Notify::new(),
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
    /// Waits until the leaf may cause another fetch. Dropping the permit gives that back. `None` if
    /// it has to [pay](Self::collects) or show a unit first. Fails if the misses that it owes for find no source.
    pub async fn permit(&self) -> Result<Option<SemaphorePermit<'_>>, Refusal> {
        let shut_out = async {
            loop {
                let idle = self.idle.notified();
                if let State { open: 0, owed: UNSERVED_MISSES, .. } = *self.state.lock() {
                    break;
                }
                idle.await;
            }
        };
        tokio::select! {
            biased;
            () = self.stranded.notified() => Err(Refusal::NoPeer),
            () = self.unfunded.notified() => Ok(None),
            permit = self.misses.acquire() => Ok(Some(permit.expect("it is never closed"))),
            () = shut_out => Ok(None),
        }
    }

    /// Whether a new miss must give its unit for one that was given up. That is then paid for.
    pub fn collects(&self) -> bool {
        let state = &mut *self.state.lock();
        let collects = state.due > 0 && state.owed == UNSERVED_MISSES;
        if collects {
            state.due -= 1;
            self.repay_in(state);
        }
        collects
    }

    /// A read that caused a fetch was told that it is slow, so its reader has not given it up.
    pub fn on_sent_away(&self, read: &Operation) {
        let state = &mut *self.state.lock();
        state.redirect(read);
        state.sent_away = state.owed.min(state.sent_away + 1);
        state.due = state.due.min(state.chargeable());
    }

    /// A read was left to a full mirror because the leaf is [shut out](Self::is_shut_out).
    pub fn on_turned_away(&self, read: &Operation) {
        self.state.lock().redirect(read);
    }

    /// A read that comes back shows that its reader has no full mirror, whichever this one reaches.
    pub fn on_asked(&self, read: &Operation) {
        if self.state.lock().redirected.contains(&digest_of(read)) {
            self.charge_for_sent_away();
        }
    }

    /// Whether it can cause no fetch unless it pays for reads that were sent away.
    pub fn is_shut_out(&self) -> bool {
        matches!(*self.state.lock(), State { open: 0, owed: UNSERVED_MISSES, due: 0, .. })
    }

    /// Counts the reads that were sent away as given up.
    pub fn charge_for_sent_away(&self) {
        let state = &mut *self.state.lock();
        state.sent_away = 0;
        state.redirected.clear();
        if state.open == 0 {
            state.due = state.chargeable();
        }
    }

    /// A read waits for a fetch, which is its own if it has a `permit`. Only a spent unit or the
    /// fetch's failure gives that back.
    pub fn miss(self: &Arc<Self>, permit: Option<SemaphorePermit>) -> Arc<Miss> {
        let state = &mut *self.state.lock();
        state.open += 1;
        let owes = permit.is_some().into();
        if let Some(permit) = permit {
            permit.forget();
            state.owed += 1;
        }
        Arc::new(Miss { reader: self.clone(), owes })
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
        let State { earned, gives_up, .. } = &mut *self.state.lock();
        !*gives_up && earned.checked_sub(pieces).map(|left| *earned = left).is_some()
    }

    fn repay_in(&self, state: &mut State) {
        if state.owed > 0 {
            state.owed -= 1;
            state.sent_away = state.sent_away.min(state.owed);
            if state.sent_away == 0 {
                state.redirected.clear();
            }
            state.due = state.due.min(state.chargeable());
            self.misses.add_permits(1);
        }
    }
}

impl Miss {
    /// A fetch that has failed has pushed nothing out of the cache, and so is free.
    pub fn on_fetched(&self, fetched: &Result<(), Refusal>) {
        if let Err(refusal) = fetched {
            if refusal.outcome() == Outcome::Unavailable {
                self.reader.stranded.notify_waiters();
            }
            self.waive(Waiver::Lost);
        }
    }
}

impl Debt for Miss {
    fn waive(&self, why: Waiver) {
        // Or each place that is freed would buy a leaf with no units another fetch.
        if why == Waiver::NoUnit {
            self.reader.unfunded.notify_waiters();
        }
        if self.owes.swap(false, Relaxed) {
            self.reader.repay_in(&mut self.reader.state.lock());
        }
    }
}

impl Drop for Miss {
    fn drop(&mut self) {
        let state = &mut *self.reader.state.lock();
        state.open -= 1;
        if state.open == 0 {
            state.due = state.chargeable();
            state.gives_up |= state.due > 0;
            self.reader.idle.notify_waiters();
        }
    }
}

fn digest_of(read: &Operation) -> u64 {
    let offset = if let Operation::Read { offset, .. } = read { *offset } else { 0 };
    digest((read.path(), offset))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn misses(reader: &Arc<Reader>) -> Vec<Arc<Miss>> {
        let miss = || Some(reader.miss(Some(reader.permit().now_or_never()?.ok()??)));
        std::iter::from_fn(miss).collect()
    }

    fn read(offset: u64) -> Operation {
        Operation::Read { path: "f".parse().unwrap(), offset, length: 1, known_entry: false }
    }

    #[test]
    fn a_leaf_whose_read_comes_back_is_not_shut_out() {
        for comes_back in [3, 99] {
            let reader = Readers::default().get(CapId([0; 8]));
            (0..).zip(misses(&reader)).for_each(|(it, _open)| reader.on_sent_away(&read(it)));
            reader.on_asked(&read(99));
            assert!(reader.is_shut_out());
            reader.on_turned_away(&read(99));
            reader.on_asked(&read(comes_back));
            assert!(!reader.is_shut_out() && reader.collects());
        }
    }

    #[test]
    fn misses_that_may_yet_be_served_cost_no_other_read_its_unit() {
        let reader = Readers::default().get(CapId([0; 8]));
        let open = misses(&reader);
        assert_eq!(open.len(), UNSERVED_MISSES);
        assert!(!reader.collects() && reader.permit().now_or_never().is_none());
        open.into_iter().for_each(|_served| reader.on_served());
        let open = misses(&reader);
        assert!(open.len() == UNSERVED_MISSES && !reader.collects());
    }

    #[test]
    fn misses_that_were_sent_away_keep_their_places_and_are_not_due() {
        let reader = Readers::default().get(CapId([0; 8]));
        misses(&reader).into_iter().for_each(|_open| reader.on_sent_away(&read(0)));
        assert!(reader.is_shut_out() && !reader.collects() && misses(&reader).is_empty());
        reader.charge_for_sent_away();
        assert!(!reader.is_shut_out() && reader.collects());
        assert_eq!(misses(&reader).len(), 1);
    }

    #[test]
    fn a_waived_miss_frees_its_own_place_which_one_that_waits_gets_only_if_units_are_left() {
        for (why, may_fetch) in [(Waiver::Lost, true), (Waiver::NoUnit, false)] {
            let reader = Readers::default().get(CapId([0; 8]));
            let (open, mut waiting) = (misses(&reader), reader.permit().boxed());
            reader.miss(None).waive(Waiver::Lost);
            assert!((&mut waiting).now_or_never().is_none());
            (0..2).for_each(|_| open[0].waive(why));
            assert_eq!(waiting.now_or_never().unwrap().unwrap().is_some(), may_fetch);
            assert_eq!(misses(&reader).len(), 1);
        }
    }

    #[test]
    fn half_of_the_misses_that_were_given_up_are_paid_for_as_others_need_their_places() {
        let reader = Readers::default().get(CapId([0; 8]));
        drop(misses(&reader));
        assert!(matches!(reader.permit().now_or_never(), Some(Ok(None))));
        let mut open = Vec::new();
        for paid in 1..=UNSERVED_MISSES - FREE_MISSES {
            assert!(reader.collects() && !reader.collects());
            open.extend(misses(&reader));
            assert_eq!(open.len(), paid);
        }
        assert!(!reader.collects());
    }
}
