//! Like [`crate::errands`], for a task's reads and writes of a cache, which run side by side.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::errands::hanging;

/// Gives each job a limit. While one is past it no other starts, so a disk that hangs takes few threads.
pub struct Patience {
    limit: Duration,
    overdue: AtomicUsize,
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
        if self.is_stalled() {
            return Err(hanging());
        }
        let (sender, result) = tokio::sync::oneshot::channel();
        let (hold, held) = std::sync::mpsc::channel::<Overdue>();
        spawn_blocking(move || {
            let done = job();
            drop(held);
            sender.send(done)
        });
        // A caller that leaves must not leave its job unwatched, or each would take another thread.
        let watch = tokio::spawn(async move {
            let result = timeout(self.limit, result).await;
            if result.is_err() {
                self.overdue.fetch_add(1, Relaxed);
                hold.send(Overdue(self)).ok();
            }
            result.ok()?.ok()
        });
        watch.await.ok().flatten().unwrap_or_else(|| Err(hanging()))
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
    use tokio::time::sleep;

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
