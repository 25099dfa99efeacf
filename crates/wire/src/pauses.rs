//! Time in which this process did not run says nothing of any other device.

use std::time::Duration;

use countdown_model::RoundTrip;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Measures how long this process has run. It must be [kept going](Self::beside).
pub struct RunTime(Mutex<Readings>);

struct Readings {
    last: Instant,
    run: Duration,
    was_paused: bool,
}

impl Default for RunTime {
    fn default() -> Self {
        Self(Mutex::new(Readings { last: Instant::now(), run: Duration::ZERO, was_paused: false }))
    }
}

impl RunTime {
    /// The time since this was made, less every pause.
    pub fn elapsed(&self) -> Duration {
        let mut readings = self.0.lock();
        let elapsed = readings.last.elapsed();
        readings.last += elapsed;
        match elapsed > RoundTrip::PAUSED_AFTER {
            true => readings.was_paused = true,
            false => readings.run += elapsed,
        }
        readings.run
    }

    /// Looks at the clock often enough during `work` to tell waiting from a pause.
    pub async fn beside<T>(&self, work: impl Future<Output = T>) -> T {
        let look = async {
            loop {
                sleep(RoundTrip::PAUSED_AFTER / 4).await;
                self.elapsed();
            }
        };
        let done = tokio::select! {
            biased;
            done = work => done,
            never = look => never,
        };
        self.elapsed();
        done
    }
}

/// Repeats a failed `exchange` once if this process was paused during it. The pause may have used up
/// its time, or the other side's patience.
pub async fn again_if_paused<T, E, F>(exchange: impl Fn() -> F) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    let time = RunTime::default();
    match time.beside(exchange()).await {
        Err(_) if time.0.lock().was_paused => {}
        result => return result,
    }
    exchange().await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn waiting_counts_and_a_pause_does_not() {
        let time = RunTime::default();
        time.beside(async {
            sleep(20 * SECOND).await;
            advance(100 * SECOND).await;
            sleep(10 * SECOND).await;
        })
        .await;
        assert!((29 * SECOND..=30 * SECOND).contains(&time.elapsed()));
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_exchange_that_failed_across_a_pause_is_repeated() {
        for (pauses, end, wanted) in [(true, Err(()), 2), (true, Ok(()), 1), (false, Err(()), 1)] {
            let tries = Cell::new(0);
            let exchange = || async {
                tries.set(tries.get() + 1);
                match pauses {
                    true => advance(6 * SECOND).await,
                    false => sleep(6 * SECOND).await,
                }
                end
            };
            assert_eq!((again_if_paused(exchange).await, tries.get()), (end, wanted));
        }
    }
}
