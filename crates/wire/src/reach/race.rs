//! Several attempts at one thing.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::Notify;
use tokio::time::sleep;

/// The first success. Each attempt starts `stagger` after the last, or when one fails. If all fail,
/// the error is that of the earliest in the list.
pub async fn race<T>(
    attempts: Vec<impl Future<Output = io::Result<T>>>,
    stagger: Duration,
) -> io::Result<T> {
    let (mut waiting, mut running) = (attempts.into_iter().enumerate(), FuturesUnordered::new());
    let mut errors = Vec::new();
    loop {
        if let Some((place, attempt)) = waiting.next() {
            running.push(async move { attempt.await.map_err(|error| (place, error)) });
        }
        tokio::select! {
            biased;
            ended = running.next() => match ended {
                Some(Ok(done)) => return Ok(done),
                Some(Err(failure)) => errors.push(failure),
                None => break,
            },
            () = sleep(stagger), if waiting.len() > 0 => {}
        }
    }
    let first = errors.into_iter().min_by_key(|(place, _)| *place);
    Err(first.map_or_else(|| io::Error::other("it has no address"), |(_, error)| error))
}

/// An attempt's claim to be waited for. It is dropped when the attempt fails, or has little hope left.
pub struct Hope(Arc<Notify>);

impl Drop for Hope {
    fn drop(&mut self) {
        self.0.notify_one();
    }
}

/// Like [`race`], but until the race is over, each attempt is repeated `stagger` after it drops its
/// [`Hope`]. So one that hangs hides none that comes back meanwhile.
pub async fn race_with_repeats<T, F: Future<Output = io::Result<T>>>(
    count: usize,
    attempt: impl Fn(usize, Hope) -> F,
    stagger: Duration,
) -> io::Result<T> {
    let lost = &Vec::from_iter((0..count).map(|_| Arc::new(Notify::new())));
    let start = &|place: usize| attempt(place, Hope(lost[place].clone()));
    let first = |place| async move { start(place).await };
    let repeat = |place: usize| async move {
        let mut running = FuturesUnordered::new();
        loop {
            let mut due = pin!(lost[place].notified().then(|()| sleep(stagger)));
            loop {
                tokio::select! {
                    biased;
                    Some(ended) = running.next() => if let Ok(done) = ended {
                        return done;
                    },
                    () = &mut due => break running.push(start(place)),
                }
            }
        }
    };
    let mut repeats = FuturesUnordered::from_iter((0..count).map(repeat));
    tokio::select! {
        biased;
        Some(done) = repeats.next() => Ok(done),
        outcome = race((0..count).map(first).collect(), stagger) => outcome,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Each attempt takes some milliseconds, and succeeds or not. Gives the outcome and its time.
    async fn run(plan: &[(u64, bool)]) -> (Result<usize, String>, u128) {
        let attempts = plan.iter().enumerate().map(|(place, (millis, succeeds))| async move {
            sleep(Duration::from_millis(*millis)).await;
            succeeds.then_some(place).ok_or_else(|| io::Error::other(place.to_string()))
        });
        let start = Instant::now();
        let outcome = race(attempts.collect(), Duration::from_millis(100)).await;
        (outcome.map_err(|error| error.to_string()), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_attempt_costs_the_stagger_and_a_failed_one_only_its_own_time() {
        assert_eq!(run(&[(99, true), (0, true)]).await, (Ok(0), 99));
        assert_eq!(run(&[(9_000, true), (10, true)]).await, (Ok(1), 110));
        assert_eq!(run(&[(5, false), (10, true)]).await, (Ok(1), 15));
        assert_eq!(run(&[(500, false), (10, false)]).await, (Err("0".into()), 500));
    }
}
