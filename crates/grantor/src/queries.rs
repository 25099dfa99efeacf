//! Answers queries away from the threads that carry refills, and keeps them from holding the ledger.
//!
//! | Query | Is answered | By |
//! |---|---|---|
//! | Routes | From a copy of the little that they need | Several threads |
//! | [One record](Query::reads_one_record) | Under the state's lock | One thread, which also makes those copies |
//! | [Every record](Query::reads_every_record) | From a copy of the ledger | [`crate::surveys`] |
//! | Any other, such as a page | From a copy of the ledger, which all that wait share | Another thread |

use std::collections::{BTreeMap, VecDeque};
use std::iter::from_fn;
use std::time::Duration;

use countdown_host::stalls::Stopwatch;
use countdown_ledger::{Ledger, RouteTable};
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::{DeviceId, Refusal, SharePath};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::access::{Required, judge};
use crate::arrivals::Arrivals;
use crate::distances::Distances;
use crate::state::State;

/// Holding the state keeps entries from being applied, so a thread may do that a tenth of the time.
const SHARE_OF_TIME: u32 = 10;
const QUERIES_IN_A_VISIT: usize = 64;
/// A visit to the state takes on no further query after this.
const LONG_VISIT: Duration = Duration::from_micros(100);
/// A thread may run this far ahead of its share, so that only a flood of queries makes any of them wait.
/// No query counts for more: one that seems to have taken longer was paused or had no core.
const BURST: Duration = Duration::from_millis(40);

type Replier = oneshot::Sender<Result<Answer, Refusal>>;

/// The queries that wait. Each connection bounds its own.
#[derive(Default)]
pub struct Queries {
    look_ups: Queue<Query>,
    searches: Queue<(RouteTable, SharePath, Breadth)>,
    pages: Queue<Query>,
    pub arrivals: Arrivals,
    pub distances: Distances,
    pub surveys: crate::surveys::Surveys,
}

struct Queue<T> {
    waiting: Mutex<Waiting<T>>,
    wake: Notify,
}

/// Devices take turns, so one that asks much delays only itself.
struct Waiting<T> {
    turns: VecDeque<DeviceId>,
    by_device: BTreeMap<DeviceId, VecDeque<(T, Replier)>>,
}

impl Queries {
    /// Answers from what this replica has applied when the query's turn comes.
    pub async fn ask(&self, by: DeviceId, query: Query) -> Result<Answer, Refusal> {
        let (reply, replied) = oneshot::channel();
        let is_look_up = query.reads_one_record() || matches!(query, Query::Routes { .. });
        if is_look_up { &self.look_ups } else { &self.pages }.push(by, query, reply);
        replied.await.unwrap_or(Err(Refusal::NoMajority))
    }

    /// Like the next two, this works for as long as the replica runs.
    pub async fn look_up_records(&self, state: &RwLock<State>) {
        let mut paid_until = Instant::now();
        loop {
            self.look_ups.until_any().await;
            rest(&mut paid_until, self.visit(state)).await;
        }
    }

    /// Several threads may do this at once.
    pub async fn search_routes(&self) {
        loop {
            self.searches.until_any().await;
            if let Some((by, ((table, path, breadth), reply))) = self.searches.pop() {
                let tells_depot = breadth == Breadth::First && table.may_refill_early;
                let routes = table.routes_by(&path, breadth, &self.distances.from(by));
                if tells_depot {
                    self.arrivals.expect(&routes);
                }
                let _ = reply.send(Ok(Answer::Routes(routes)));
            }
            yield_now().await;
        }
    }

    pub async fn read_pages(&self, state: &RwLock<State>) {
        let mut paid_until = Instant::now();
        loop {
            self.pages.until_any().await;
            // A query that comes after the copy may need a later state.
            let asked = Vec::from_iter(from_fn(|| self.pages.pop()).take(QUERIES_IN_A_VISIT));
            let (ledger, held) = hold(state, Ledger::clone);
            for (by, (query, reply)) in asked {
                let admitted = judge(ledger.admission(by), Required::Member);
                let _ = reply.send(admitted.and_then(|()| ledger.query(by, &query)));
            }
            drop(ledger);
            rest(&mut paid_until, held).await;
        }
    }

    /// Says how long it held the state. A busy ledger lets go of that only between entries, so one
    /// visit serves several queries.
    fn visit(&self, state: &RwLock<State>) -> Duration {
        let (mut answers, mut searches) = (Vec::new(), Vec::new());
        let ((), held) = hold(state, |ledger| {
            let started = Instant::now();
            for (by, (query, reply)) in from_fn(|| self.look_ups.pop()).take(QUERIES_IN_A_VISIT) {
                match (judge(ledger.admission(by), Required::Member), query) {
                    (Err(refusal), _) => answers.push((reply, Err(refusal))),
                    (_, Query::Routes { cap, path, breadth }) => {
                        match ledger.route_table(by, cap) {
                            Ok(table) => searches.push((by, (table, path, breadth), reply)),
                            Err(refusal) => answers.push((reply, Err(refusal))),
                        }
                    }
                    (_, query) => answers.push((reply, ledger.query(by, &query))),
                }
                if started.elapsed() > LONG_VISIT {
                    break;
                }
            }
        });
        // A thread that is woken under the lock may take the core from the lock's holder.
        answers.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
        searches.into_iter().for_each(|(by, search, reply)| self.searches.push(by, search, reply));
        held
    }
}

/// Does `work` under the state's lock, and says how long it held that.
fn hold<T>(state: &RwLock<State>, work: impl FnOnce(&Ledger) -> T) -> (T, Duration) {
    let state = state.read();
    let started = Stopwatch::start("queries, which hold the ledger");
    (work(&state.ledger), started.elapsed())
}

/// Books the time for which a thread has `held` the state, and rests if it has had too much.
async fn rest(paid_until: &mut Instant, held: Duration) {
    let now = Instant::now();
    *paid_until = now.max(*paid_until) + (held * SHARE_OF_TIME).min(BURST);
    match paid_until.duration_since(now).checked_sub(BURST) {
        Some(excess) if !excess.is_zero() => sleep(excess).await,
        _ => yield_now().await,
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let waiting = Waiting { turns: VecDeque::new(), by_device: BTreeMap::new() };
        Self { waiting: Mutex::new(waiting), wake: Notify::new() }
    }
}

impl<T> Queue<T> {
    fn push(&self, by: DeviceId, asked: T, reply: Replier) {
        let mut waiting = self.waiting.lock();
        let Waiting { turns, by_device } = &mut *waiting;
        let own = by_device.entry(by).or_default();
        if own.is_empty() {
            turns.push_back(by);
        }
        own.push_back((asked, reply));
        drop(waiting);
        self.wake.notify_one();
    }

    async fn until_any(&self) {
        while self.waiting.lock().turns.is_empty() {
            self.wake.notified().await;
        }
    }

    /// The next query that somebody still waits for.
    fn pop(&self) -> Option<(DeviceId, (T, Replier))> {
        let Waiting { turns, by_device } = &mut *self.waiting.lock();
        loop {
            let by = turns.pop_front()?;
            let own = by_device.get_mut(&by).expect("a device with a turn has a query");
            let next = from_fn(|| own.pop_front()).find(|(_, to)| !to.is_closed());
            if own.is_empty() {
                by_device.remove(&by);
            } else {
                turns.push_back(by);
            }
            if let Some(asked) = next {
                return Some((by, asked));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_take_turns_and_a_query_that_was_given_up_costs_none() {
        let (queue, mut askers) = (Queue::default(), Vec::new());
        for device in [1, 1, 1, 2, 3, 3] {
            let (reply, replied) = oneshot::channel();
            queue.push(DeviceId([device; 32]), Query::Myself, reply);
            askers.push(replied);
        }
        askers.remove(4);
        let order: Vec<_> = from_fn(|| queue.pop()).map(|(by, _)| by.0[0]).collect();
        assert_eq!(order, [1, 2, 3, 1, 1]);
        assert!(queue.waiting.lock().by_device.is_empty());
    }
}
