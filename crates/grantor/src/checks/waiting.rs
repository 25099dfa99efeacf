//! The checks that wait for the next round.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::check::Check;
use countdown_model::group::FromGrantor;
use countdown_model::{DeviceId, RunId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use super::pacing::Pacing;
use super::rule::MajorityStops;
use crate::office::Outbox;

/// A check, who sent it, and the way back.
pub struct Asked {
    pub device: DeviceId,
    pub check: Check,
    pub outbox: Arc<Outbox<FromGrantor>>,
}

pub struct WaitingChecks {
    queue: Mutex<Queue>,
    /// A round may be due.
    due: Notify,
}

struct Queue {
    /// The latest of each connection and run, whose answer makes up for the earlier ones'.
    checks: BTreeMap<(u64, RunId), Asked>,
    pacing: Pacing,
    next_round: Instant,
}

/// Numbers the requests for a round about versions. A round answers those that were made before it began.
#[derive(Default)]
pub struct VersionRounds {
    pub asked: watch::Sender<u64>,
    /// The last request answered, and what a majority stored, unless that round failed.
    pub answered: watch::Sender<(u64, Option<Arc<MajorityStops>>)>,
}

impl WaitingChecks {
    pub fn new(now: Instant) -> Self {
        let queue = Queue { checks: BTreeMap::new(), pacing: Pacing::new(now), next_round: now };
        Self { queue: Mutex::new(queue), due: Notify::new() }
    }

    pub fn add(&self, asked: Asked) {
        let (now, mut queue) = (Instant::now(), self.queue.lock());
        // Timers are coarse, so an arrival also begins a round that has fallen due.
        let wakes = queue.checks.is_empty() || now >= queue.next_round;
        queue.pacing.on_check(now, asked.device);
        queue.checks.insert((asked.outbox.serial, asked.check.run), asked);
        drop(queue);
        if wakes {
            self.due.notify_one();
        }
    }

    /// Waits until a round is due, and takes the checks that it is for. Cancel-safe.
    pub async fn take(&self) -> Vec<Asked> {
        loop {
            let now = Instant::now();
            let due_at = {
                let mut queue = self.queue.lock();
                let due_at = (!queue.checks.is_empty()).then_some(queue.next_round);
                if due_at.is_some_and(|at| at <= now) {
                    queue.next_round = now + queue.pacing.between_rounds();
                    return std::mem::take(&mut queue.checks).into_values().collect();
                }
                due_at
            };
            tokio::select! {
                biased;
                () = self.due.notified() => {}
                () = sleep_until(due_at.unwrap_or(now)), if due_at.is_some() => {}
            }
        }
    }

    pub fn on_reply(&self, late_by: Duration) {
        self.queue.lock().pacing.on_reply(late_by);
    }

    /// The least time that each peer is to leave between its checks.
    pub fn gap(&self) -> Duration {
        self.queue.lock().pacing.gap(Instant::now())
    }
}
