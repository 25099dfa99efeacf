//! Like [`crate::errands`], for a task's reads and writes of a cache, which run side by side.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::errands::hanging;

/// Gives each job a limit. While one is past it no other starts, so a disk that hangs takes few threads.
pub struct Patience {
    limit: Duration,
    overdue: AtomicUsize,
}

/// Whether a caller can do without a job. A disk that is only busy looks like one that hangs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Optional,
    Required,
}

impl Patience {
    pub const fn new(limit: Duration) -> Self {
        Self { limit, overdue: AtomicUsize::new(0) }
    }

    /// Whether a job is past its limit.
    pub fn is_stalled(&self) -> bool {
        self.overdue.load(Relaxed) > 0
    }

    /// Runs `job` on a thread. If that is given up, it fails with [`io::ErrorKind::TimedOut`], and
    /// `job` may or may not take effect.
    pub async fn run<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_as(Need::Optional, job).await
    }

    /// Like [`Self::run`], but a job that is [`Need::Required`] is never given up.
    pub async fn run_as<T: Send + 'static>(
        &'static self,
        need: Need,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        while self.is_stalled() {
            match need {
                Need::Optional => return Err(hanging()),
                Need::Required => sleep(self.limit / 100).await,
            }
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
                self.overdue.fetch_add(1, Relaxed);
                hold.send(Overdue(self)).ok();
            }
            is_overdue
        });
        if need == Need::Optional && is_overdue.await.unwrap_or(true) {
            return Err(hanging());
        }
        result.await?
    }
}

/// Counts until its job's thread drops it, which happens even if the runtime has ended.
struct Overdue(&'static Patience);

impl Drop for Overdue {
    fn drop(&mut self) {
        self.0.overdue.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
