//! Answers queries away from the threads that carry refills, and within a budget.

use std::collections::{BTreeMap, VecDeque};
use std::iter::from_fn;
use std::time::Duration;

use countdown_host::stalls::Stopwatch;
use countdown_ledger::RouteTable;
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::{DeviceId, Refusal, SharePath};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::access::{Required, judge};
use crate::state::State;

/// Holding the state keeps entries from being applied, and may take a tenth of the time.
const REST_AFTER_HOLDING: u32 = 9;
const QUERIES_IN_A_VISIT: usize = 16;
/// A visit to the state takes on no further query after this.
const LONG_VISIT: Duration = Duration::from_micros(100);
/// Timers are no finer than this.
const MIN_REST: Duration = Duration::from_millis(1);
/// What the longest query earns. One that seems to have taken longer was paused or had no core.
const MAX_REST: Duration = Duration::from_millis(40);

type Replier = oneshot::Sender<Result<Answer, Refusal>>;
/// For the routes of a path.
type Search = (RouteTable, (SharePath, Breadth), Replier);
type Asked = (Query, Replier);

/// The queries that wait. Each connection bounds its own.
#[derive(Default)]
pub struct Queries {
    waiting: Mutex<Waiting>,
    wake: Notify,
    pub surveys: crate::surveys::Surveys,
}

/// Devices take turns, so one that asks much delays only itself.
#[derive(Default)]
struct Waiting {
    turns: VecDeque<DeviceId>,
    by_device: BTreeMap<DeviceId, VecDeque<Asked>>,
}

impl Queries {
    /// Answers from what this replica has applied when the query's turn comes.
    pub async fn ask(&self, by: DeviceId, query: Query) -> Result<Answer, Refusal> {
        let (reply, replied) = oneshot::channel();
        self.waiting.lock().push(by, (query, reply));
        self.wake.notify_one();
        replied.await.unwrap_or(Err(Refusal::NoMajority))
    }

    /// Answers for as long as the replica runs.
    pub async fn run(&self, state: &RwLock<State>) {
        let mut rest = Duration::ZERO;
        loop {
            if self.waiting.lock().turns.is_empty() {
                self.wake.notified().await;
            }
            let (searches, held) = self.look_up(state);
            for (table, (path, breadth), reply) in searches {
                let _ = reply.send(Ok(Answer::Routes(table.routes(&path, breadth))));
            }
            rest += held * REST_AFTER_HOLDING;
            if rest < MIN_REST {
                yield_now().await;
                continue;
            }
            sleep(std::mem::take(&mut rest).min(MAX_REST)).await;
        }
    }

    /// Does what needs the state, and says how long it held that. A busy ledger lets go of it only
    /// between entries, so one visit serves several queries.
    fn look_up(&self, state: &RwLock<State>) -> (Vec<Search>, Duration) {
        let ledger = &state.read().ledger;
        let (started, mut searches) =
            (Stopwatch::start("queries, which hold the ledger"), Vec::new());
        for (by, (query, reply)) in from_fn(|| self.waiting.lock().pop()).take(QUERIES_IN_A_VISIT) {
            match (judge(ledger, by, Required::Member), query) {
                (Err(refusal), _) => drop(reply.send(Err(refusal))),
                (_, Query::Routes { cap, path, breadth }) => match ledger.route_table(by, cap) {
                    Ok(table) => searches.push((table, (path, breadth), reply)),
                    Err(refusal) => drop(reply.send(Err(refusal))),
                },
                (_, query) => drop(reply.send(ledger.query(by, &query))),
            }
            if started.elapsed() > LONG_VISIT {
                break;
            }
        }
        (searches, started.elapsed())
    }
}

impl Waiting {
    fn push(&mut self, by: DeviceId, asked: Asked) {
        let own = self.by_device.entry(by).or_default();
        if own.is_empty() {
            self.turns.push_back(by);
        }
        own.push_back(asked);
    }

    /// The next query that somebody still waits for.
    fn pop(&mut self) -> Option<(DeviceId, Asked)> {
        loop {
            let by = self.turns.pop_front()?;
            let own = self.by_device.get_mut(&by).expect("a device with a turn has a query");
            let next = from_fn(|| own.pop_front()).find(|(_, to)| !to.is_closed());
            if own.is_empty() {
                self.by_device.remove(&by);
            } else {
                self.turns.push_back(by);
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
        let (mut waiting, mut askers) = (Waiting::default(), Vec::new());
        for device in [1, 1, 1, 2, 3, 3] {
            let (reply, replied) = oneshot::channel();
            waiting.push(DeviceId([device; 32]), (Query::Myself, reply));
            askers.push(replied);
        }
        askers.remove(4);
        let order: Vec<_> = from_fn(|| waiting.pop()).map(|(by, _)| by.0[0]).collect();
        assert_eq!(order, [1, 2, 3, 1, 1]);
        assert!(waiting.by_device.is_empty());
    }
}
