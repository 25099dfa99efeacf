//! Spaces out the requests of a mirror's copies: for its operator's limit, and over a long link.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::query::Query;
use countdown_scheduler::Yielding;
use countdown_scheduler::timing::{OVERDUE, TICK};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Timers are coarse, so a request may make up for being this late.
const SLACK: Duration = Duration::from_millis(4);

/// Replies leave this much faster than they are asked for, which covers their headers.
const SPREAD: f64 = 1.1;

/// Shared by all the copies of one mirror.
#[derive(Default)]
pub struct CopyPace {
    /// Bytes a second.
    limit: Option<u64>,
    /// When the next request may leave. Requests wait for the lock in their order.
    next_at: tokio::sync::Mutex<Option<Instant>>,
    link: Mutex<LongLink>,
}

#[derive(Default)]
struct LongLink {
    yielding: Yielding,
    asked_at: Option<Instant>,
    is_asking: bool,
    /// A request has waited for the link's rate since the last answer.
    is_binding: bool,
    /// The latest request was for a far source.
    is_in_use: bool,
}

impl CopyPace {
    /// With no more than `limit` bytes a second, if there is one.
    pub fn new(limit: Option<u64>) -> Self {
        Self { limit, ..Self::default() }
    }

    /// Waits until a copy may ask for `bytes`, from a source that perhaps `is_far`.
    pub(super) async fn take_turn(
        self: &Arc<Self>,
        group: &Group,
        bytes: u64,
        is_far: impl Fn() -> bool,
    ) {
        if self.limit.is_none() && !is_far() {
            self.link.lock().is_in_use = false;
            return;
        }
        let mut next_at = self.next_at.lock().await;
        let now = Instant::now();
        let paused_until = self.link.lock().yielding.paused_until.map(Instant::from_std);
        let due = next_at.max(paused_until).unwrap_or(now).max(now - SLACK);
        if due > now {
            sleep_until(due).await;
        }
        let long = is_far().then(|| self.long_rate(group, due > now));
        self.link.lock().is_in_use = long.is_some();
        let rate = long.into_iter().chain(self.limit.map(|it| it as f64)).reduce(f64::min);
        *next_at = rate.map(|rate| due + Duration::from_secs_f64(bytes as f64 / rate));
    }

    /// The rate at which a far source should send each reply. At its own, a block would be a queue.
    pub(crate) fn spread(&self) -> Option<u32> {
        let link = self.link.lock();
        link.is_in_use.then(|| (link.yielding.rate * SPREAD) as u32)
    }

    /// A block of so many `bytes` has come, which was asked for at `asked`. Its spreading is no queue.
    pub(super) fn on_block(&self, asked: Instant, bytes: u64) {
        let spread = self.spread().map_or(0.0, |rate| bytes as f64 / f64::from(rate));
        let took = asked.elapsed().saturating_sub(Duration::from_secs_f64(spread));
        self.link.lock().yielding.on_block(took);
    }

    /// Gives the link's rate, and times a question to the grantors if one is due.
    fn long_rate(self: &Arc<Self>, group: &Group, has_waited: bool) -> f64 {
        let (now, mut link) = (Instant::now(), self.link.lock());
        if !link.is_asking && link.asked_at.is_none_or(|at| now >= at + TICK) {
            // What an earlier copy found may no longer hold.
            if link.asked_at.is_some_and(|at| now >= at + OVERDUE) {
                *link = LongLink::default();
            }
            (link.asked_at, link.is_asking) = (Some(now), true);
            tokio::spawn(self.clone().ask(group.clone(), now));
        }
        let rate = link.yielding.rate;
        link.is_binding |= has_waited && self.limit.is_none_or(|limit| rate < limit as f64);
        rate
    }

    /// The question needs a majority, so it goes the way of a check.
    async fn ask(self: Arc<Self>, group: Group, asked: Instant) {
        let answer = group.query(Query::Myself).await;
        let link = &mut *self.link.lock();
        link.is_asking = false;
        if answer.is_ok() {
            let is_binding = std::mem::take(&mut link.is_binding);
            link.yielding.on_answer(asked.into_std(), Instant::now().into_std(), is_binding);
        }
    }
}
