//! Like [`crate::errands`], for a task's reads and writes of a cache, which run side by side.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::errands::hanging;

/// A disk that has hung for this long is taken for broken. A NAS fails over in less.
const LONGEST_HANG: Duration = Duration::from_secs(60);

/// Gives each job a limit. While one is past it no other starts, so a disk that hangs takes few threads.
pub struct Patience {
    limit: Duration,
    /// How many jobs are past the limit, and since when any has been.
    overdue: Mutex<Option<(usize, Instant)>>,
}

/// Whether a caller can do without a job. A disk that is only busy looks like one that hangs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Optional,
    /// It waits until the disk [is given up](Patience::is_given_up).
    Required,
    /// It waits without limit, so nobody may wait for it.
    Background,
}

impl Patience {
    pub const fn new(limit: Duration) -> Self {
        Self { limit, overdue: Mutex::new(None) }
    }

    /// Whether a job is past its limit.
    pub fn is_stalled(&self) -> bool {
        self.overdue.lock().is_some()
    }

    /// Whether it has been stalled for a minute.
    pub fn is_given_up(&self) -> bool {
        self.overdue.lock().is_some_and(|(_, since)| self.limit + since.elapsed() >= LONGEST_HANG)
    }

    fn is_too_late_for(&self, need: Need) -> bool {
        match need {
            Need::Optional => true,
            Need::Required => self.is_given_up(),
            Need::Background => false,
        }
    }

    /// Runs `job` on a thread. If that is given up, it fails with [`io::ErrorKind::TimedOut`], and
    /// `job` may or may not take effect.
    pub async fn run<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_as(Need::Optional, job).await
    }

    /// Like [`Self::run`], for a job with any `need`.
    pub async fn run_as<T: Send + 'static>(
        &'static self,
        need: Need,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        while self.is_stalled() {
            if self.is_too_late_for(need) {
                return Err(hanging());
            }
            sleep(self.limit / 100).await;
        }
        let (running, ended) = tokio::sync::oneshot::channel::<()>();
        let (hold, held) = std::sync::mpsc::channel::<Overdue>();
        let result = spawn_blocking(move || {
            let _until_done = (held, running);
            job()
        });
        // A caller that leaves must not leave its job unwatched, or each would take another thread.
        let is_overdue = tokio::spawn(async move {
            let is_overdue = timeout(self.limit, ended).await.is_err();
            if is_overdue {
                self.overdue.lock().get_or_insert((0, Instant::now())).0 += 1;
                hold.send(Overdue(self)).ok();
            }
            is_overdue
        });
        if is_overdue.await.unwrap_or(true) {
            while !result.is_finished() {
                if self.is_too_late_for(need) {
                    return Err(hanging());
                }
                sleep(self.limit / 100).await;
            }
        }
        result.await?
    }
}

/// Counts until its job's thread drops it, which happens even if the runtime has ended.
struct Overdue(&'static Patience);

impl Drop for Overdue {
    fn drop(&mut self) {
        let mut overdue = self.0.overdue.lock();
        *overdue = overdue.map(|(jobs, since)| (jobs - 1, since)).filter(|(jobs, _)| *jobs > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_required_job_waits_for_a_minute_and_one_in_the_background_for_the_disk() {
        static PATIENCE: Patience = Patience::new(Duration::from_secs(5));
        let (resume, hung) = std::sync::mpsc::channel::<()>();
        let first = tokio::spawn(PATIENCE.run_as(Need::Required, move || Ok(hung.recv().ok())));
        let tick = || tokio::time::advance(Duration::from_secs(1));
        while !PATIENCE.is_stalled() {
            tick().await;
        }
        let stalled_at = Instant::now();
        let [required, background] = [Need::Required, Need::Background]
            .map(|need| tokio::spawn(PATIENCE.run_as(need, || Ok(()))));
        while !first.is_finished() && !required.is_finished() {
            tick().await;
        }
        assert!((50..60).contains(&stalled_at.elapsed().as_secs()));
        while !first.is_finished() || !required.is_finished() {
            tick().await;
        }
        assert!(first.await.unwrap().is_err() && required.await.unwrap().is_err());
        drop(resume);
        background.await.unwrap().unwrap();
        assert!(!PATIENCE.is_given_up());
    }

    #[tokio::test]
    async fn no_job_starts_while_one_hangs_even_if_its_caller_has_left() {
        static PATIENCE: Patience = Patience::new(Duration::from_millis(20));
        let (resume, hung) = std::sync::mpsc::channel::<()>();
        timeout(Duration::ZERO, PATIENCE.run(move || Ok(hung.recv().ok()))).await.ok();
        while !PATIENCE.is_stalled() {
            sleep(Duration::from_millis(1)).await;
        }
        let (started, has_started) = std::sync::mpsc::channel();
        let refused = PATIENCE.run(move || Ok(started.send(()).ok())).await;
        assert_eq!(refused.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(has_started.recv().is_err());
        drop(resume);
        while PATIENCE.is_stalled() {
            sleep(Duration::from_millis(1)).await;
        }
    }
}
