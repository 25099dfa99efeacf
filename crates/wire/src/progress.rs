//! Tells a slow connection from a silent one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;

/// A stall is noticed late by at most this fraction of its limit.
const CHECKS: u32 = 8;

/// A count that rises whenever bytes move one way on a connection. Clones share it.
#[derive(Clone, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// Lets `transfer` take any time, but fails with `TimedOut` once nothing has moved for `limit`.
    pub async fn unless_stalled<T>(
        self,
        limit: Duration,
        transfer: impl Future<Output = T>,
    ) -> io::Result<T> {
        tokio::select! {
            biased;
            result = transfer => Ok(result),
            () = self.stalled(limit) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    pub(crate) fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }

    async fn stalled(&self, limit: Duration) {
        let mut quiet_checks = 0;
        while quiet_checks < CHECKS {
            let before = self.count();
            sleep(limit / CHECKS).await;
            quiet_checks = if self.count() == before { quiet_checks + 1 } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, duplex};
    use tokio::time::Instant;

    use super::*;
    use crate::FrameWriter;

    const LIMIT: Duration = Duration::from_secs(60);

    /// Sends 1,000 bytes to a reader that takes 100 just within each limit, `reads` times.
    async fn trickle(reads: usize) -> (io::Result<()>, Duration) {
        let (near, mut far) = duplex(100);
        let (mut writer, began) = (FrameWriter::new(near), Instant::now());
        writer.push_bytes(&(), &[0; 1_000]).unwrap();
        let _reader = tokio::spawn(async move {
            for _ in 0..reads {
                sleep(LIMIT - Duration::from_secs(1)).await;
                far.read_exact(&mut [0; 100]).await.unwrap();
            }
            far
        });
        (writer.progress().unless_stalled(LIMIT, writer.flush()).await.flatten(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_fails_only_once_nothing_has_moved_for_the_limit() {
        let (sent, took) = trickle(10).await;
        assert!(sent.is_ok() && took > 9 * LIMIT);
        let (sent, took) = trickle(3).await;
        assert_eq!(sent.unwrap_err().kind(), io::ErrorKind::TimedOut);
        let silence = took - 3 * (LIMIT - Duration::from_secs(1));
        assert!((LIMIT..=LIMIT + LIMIT / CHECKS).contains(&silence), "{silence:?}");
    }
}
