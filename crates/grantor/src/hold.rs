//! When a connection's queued frames leave.
//!
//! Answers leave at once. Other notices, such as word of a commit, wait a little for the next
//! answer's packet, so that the leader sends a busy remote about one packet for each that it gets.

use std::io;
use std::time::Duration;

use countdown_model::refill::{Notice, Verdict};
use countdown_wire::FrameWriter;
use tokio::time::{Instant, sleep_until};

pub struct Hold {
    flushed: Instant,
    /// When what is queued must leave, if that is later than now.
    until: Option<Instant>,
}

impl Hold {
    pub fn new() -> Self {
        Self { flushed: Instant::now(), until: None }
    }

    /// `notice` is about to be queued. It may wait until `longest` after the last packet, unless it
    /// is a revocation or joins something that may not wait.
    pub fn before_notice(&mut self, notice: &Notice, longest: Duration, writer: &FrameWriter) {
        if notice.updates.iter().any(|update| update.verdict == Verdict::Revoked) {
            self.release();
        } else if writer.pending() == 0 {
            self.until = Some(self.flushed + longest).filter(|_| !longest.is_zero());
        }
    }

    /// Something has been queued that must leave at once.
    pub fn release(&mut self) {
        self.until = None;
    }

    /// Waits until the queued frames are due, and sends them. Cancel-safe.
    pub async fn flush(&mut self, writer: &mut FrameWriter) -> io::Result<()> {
        if let Some(until) = self.until.filter(|until| Instant::now() < *until) {
            sleep_until(until).await;
        }
        self.release();
        writer.flush().await?;
        self.flushed = Instant::now();
        Ok(())
    }
}
