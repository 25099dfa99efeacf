//! While a path's peers reach no grantors, a few reads search among them, and the rest queue.
//!
//! A read that searches costs a review at each word from any of its peers. One that queues costs
//! nothing, so the work of an outage does not grow with the reads that wait for its end.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use countdown_model::{DeviceId, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::routes::Route;
use crate::timing::SECOND_OPINION;

/// A new read queues behind this many that search.
const SEARCHERS: usize = 8;

/// One capability's queues, by their peers.
#[derive(Default)]
pub struct Queues {
    by_peers: Mutex<BTreeMap<Vec<DeviceId>, Weak<Queue>>>,
    /// In all of them, so that an ordinary read takes no lock.
    searchers: AtomicUsize,
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    turn: Notify,
}

#[derive(Default)]
struct State {
    searchers: usize,
    /// How many of them have been served.
    served: u64,
    /// Since then, one has run out of peers to ask.
    is_hopeless: bool,
    /// The latest that a peer has told any of them.
    refused: Option<(Instant, Refusal)>,
}

/// Counts a read as one that searches, until it is dropped.
pub struct Searcher<'a>(&'a Queues, Arc<Queue>);

impl Queues {
    /// Whether so many reads search that a new one may have to queue.
    pub fn is_busy(&self) -> bool {
        self.searchers.load(Relaxed) >= SEARCHERS
    }

    /// Waits until a searcher is served, or at most `until` then. Fails once they have run out of
    /// peers, if a peer has refused `since` the read came, and it has no room to wait longer.
    pub async fn wait(
        &self,
        route: &Route,
        (since, until): (Instant, Instant),
        mut has_room: impl FnMut(Instant) -> bool,
    ) -> Result<(), Refusal> {
        let queue = self.of(route);
        let (served, mut now) = (queue.state.lock().served, since);
        while now < until && !route.table.is_replaced() {
            let turn = queue.turn.notified();
            let refused = match &*queue.state.lock() {
                state if state.searchers < SEARCHERS || state.served != served => break,
                state => state.refused.clone().filter(|(at, _)| state.is_hopeless && *at > since),
            };
            if let Some((_, refusal)) = refused.filter(|_| !has_room(now)) {
                return Err(refusal);
            }
            let _ = timeout_at((now + SECOND_OPINION).min(until), turn).await;
            now = Instant::now();
        }
        Ok(())
    }

    fn of(&self, route: &Route) -> Arc<Queue> {
        let mut peers = Vec::from_iter(route.peers.iter().map(|peer| peer.endpoint.device));
        peers.sort_unstable();
        let mut all = self.by_peers.lock();
        all.get(&peers).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            all.retain(|_, queue| queue.strong_count() > 0);
            all.insert(peers, Arc::downgrade(&queue));
            queue
        })
    }

    pub fn join(&self, route: &Route) -> Searcher<'_> {
        let queue = self.of(route);
        self.searchers.fetch_add(1, Relaxed);
        queue.state.lock().searchers += 1;
        Searcher(self, queue)
    }
}

impl Searcher<'_> {
    pub fn on_refusal(&self, now: Instant, refusal: &Refusal) {
        if refusal.is_undecided() {
            self.1.state.lock().refused = Some((now, refusal.clone()));
        }
    }

    pub fn on_hopeless(&self) {
        self.1.state.lock().is_hopeless = true;
    }

    pub fn on_served(&self) {
        let mut state = self.1.state.lock();
        (state.served, state.is_hopeless) = (state.served + 1, false);
        self.1.turn.notify_waiters();
    }
}

impl Drop for Searcher<'_> {
    fn drop(&mut self) {
        self.0.searchers.fetch_sub(1, Relaxed);
        let mut state = self.1.state.lock();
        state.searchers -= 1;
        match state.searchers {
            0 => self.1.turn.notify_waiters(),
            1..SEARCHERS => self.1.turn.notify_one(),
            _ => {}
        }
    }
}
