//! Answers queries one at a time, away from the threads that carry refills, and within a budget.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::state::State;

/// Routes hold up no entry, and may take half of one core.
const REST_AFTER_ROUTES: u32 = 1;
/// Other queries keep entries from being applied, and may do so for a tenth of the time.
const REST_AFTER_OTHERS: u32 = 9;
/// Timers are no finer than this.
const LEAST_REST: Duration = Duration::from_millis(1);

type Asked = (Query, oneshot::Sender<Result<Answer, Refusal>>);

/// The queries that wait. Each connection bounds its own.
#[derive(Default)]
pub struct Queries {
    waiting: Mutex<Waiting>,
    wake: Notify,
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
            let Some((by, (query, reply))) = self.waiting.lock().pop() else {
                self.wake.notified().await;
                continue;
            };
            let started = Instant::now();
            let (answer, factor) = match &query {
                Query::Routes { cap, path } => {
                    let atlas = state.read().ledger.atlas(by, *cap);
                    (atlas.map(|atlas| Answer::Routes(atlas.routes(path))), REST_AFTER_ROUTES)
                }
                _ => (state.read().ledger.query(by, &query), REST_AFTER_OTHERS),
            };
            rest += started.elapsed() * factor;
            let _ = reply.send(answer);
            if rest < LEAST_REST {
                yield_now().await;
                continue;
            }
            sleep(std::mem::take(&mut rest)).await;
        }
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
            let next = std::iter::from_fn(|| own.pop_front()).find(|(_, to)| !to.is_closed());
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
        let order: Vec<_> = std::iter::from_fn(|| waiting.pop()).map(|(by, _)| by.0[0]).collect();
        assert_eq!(order, [1, 2, 3, 1, 1]);
        assert!(waiting.by_device.is_empty());
    }
}
