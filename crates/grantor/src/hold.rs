//! When a connection's queued frames leave.
//!
//! Answers leave at once. Other notices, such as word of a commit, wait a little for the next
//! answer's packet, so that the leader sends a busy remote about one packet for each that it gets.
//! The notices of a run that pulses wait for the answer to its next check, unless they bring an advance.

use std::io;
use std::time::Duration;

use countdown_model::refill::{Notice, Verdict};
use countdown_wire::FrameWriter;
use tokio::time::{Instant, sleep_until};

pub struct Hold {
    flushed: Instant,
    /// When what is queued must leave, if that is later than now.
    until: Option<Instant>,
    /// The run's latest batch said so.
    pub pulses: bool,
    /// How long the answer to the next check may take, and until when one is expected.
    beat: (Duration, Instant),
}

impl Hold {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { flushed: now, until: None, pulses: false, beat: (Duration::ZERO, now) }
    }

    /// `notice` is about to be queued. One that answers no batch may wait until `longest` after the
    /// last packet. None waits if it is a revocation, or joins something that may not wait.
    pub fn before_notice(&mut self, notice: &Notice, longest: Duration, writer: &FrameWriter) {
        let (beat, expected_until) = self.beat;
        let longest = match self.pulses && Instant::now() < expected_until {
            true => notice.advance.is_none().then_some(beat),
            false => notice.answers.is_none().then_some(longest),
        };
        let revokes = notice.updates.iter().any(|update| update.verdict == Verdict::Revoked);
        match longest.filter(|it| !it.is_zero() && !revokes && notice.serial > 0) {
            None => self.release(),
            Some(longest) if writer.pending() == 0 => self.until = Some(self.flushed + longest),
            Some(_) => {}
        }
    }

    /// The answer to a check is about to be queued, and names this `gap`.
    pub fn before_checked(&mut self, gap: Duration) {
        self.beat = (2 * gap, Instant::now() + 2 * gap);
        self.release();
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
