//! Keeps a crowd that arrives or leaves at once from starving the connections that are at work.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::timeout;

/// About a millisecond of public-key work.
const STEPS_FOR_EACH_THREAD: usize = 8;

/// Lets only a few steps of costly work run in each round of the scheduler. Work that waits for the
/// network holds up no other.
#[derive(Clone)]
pub struct Throttle(Arc<Semaphore>);

/// Sized for the current runtime.
impl Default for Throttle {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(
            STEPS_FOR_EACH_THREAD * Handle::current().metrics().num_workers(),
        )))
    }
}

impl Throttle {
    /// Runs `work`, each step in its turn.
    pub async fn take<T>(self, work: impl Future<Output = T>) -> T {
        self.take_within(Duration::MAX, work).await
    }

    /// The same, but no step waits longer than `limit` for its turn. Where rounds are long, as on a
    /// saturated peer, the queue would otherwise take seconds.
    pub async fn take_within<T>(self, limit: Duration, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let turn = timeout(limit, self.0.acquire()).await;
            yield_now().await;
            if let Poll::Ready(done) = futures::poll!(&mut work) {
                return done;
            }
            drop(turn);
            // Until `work` wakes this task.
            futures::pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_step_goes_ahead_once_it_has_waited_its_limit() {
        let (throttle, limit) = (Throttle::default(), Duration::from_secs(1));
        let _all = throttle.0.acquire_many(STEPS_FOR_EACH_THREAD as u32).await;
        assert!(timeout(2 * limit, throttle.clone().take(async {})).await.is_err());
        assert!(timeout(2 * limit, throttle.clone().take_within(limit, async {})).await.is_ok());
    }

    #[tokio::test]
    async fn other_tasks_run_between_a_crowds_steps_and_stalled_work_holds_no_turn() {
        let (throttle, done, mut crowd) =
            (Throttle::default(), Arc::new(AtomicUsize::new(0)), JoinSet::new());
        for _ in 0..100 {
            let done = done.clone();
            crowd.spawn(throttle.clone().take(std::future::pending()));
            crowd.spawn(throttle.clone().take(async move { _ = done.fetch_add(1, Relaxed) }));
        }
        let bystander = tokio::spawn(async move {
            let mut seen = 0;
            while seen < 100 {
                yield_now().await;
                let before = std::mem::replace(&mut seen, done.load(Relaxed));
                assert!(seen - before <= 2 * STEPS_FOR_EACH_THREAD);
            }
        });
        bystander.await.unwrap();
    }
}
