//! A run's way to the leader through a merger. The run keeps its own connection to the leader, and
//! falls back on it at the first fault.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use countdown_model::merge::Seat;
use countdown_model::read::ToPeer;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{MIN_SILENCE, Position, RoundTrip};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::{Cipher, Connection, Network, Rank};

#[derive(Default)]
pub struct Detour {
    dial: Option<BoxFuture<'static, io::Result<Open>>>,
    open: Option<Open>,
    /// Set if the leader has answered a ping while the merger owed an answer.
    silent_at: Option<Instant>,
}

struct Open {
    connection: Connection,
    cipher: Cipher,
}

impl Detour {
    /// Sets out for a new seat. Batches go directly until the merger has admitted the run.
    pub fn to(network: Arc<dyn Network>, seat: Seat) -> Self {
        let dial = async move {
            let mut connection = network.dial_as(&seat.merger, Rank::Peer).await?;
            connection.writer.send(&ToPeer::Merge { run: seat.run }).await?;
            connection.reader.frame().await?;
            Ok(Open { connection, cipher: Cipher::for_member(&seat.key) })
        };
        Self { dial: Some(dial.boxed()), ..Self::default() }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Queues `batch`, unless it has to go directly. Returns whether it was queued.
    pub fn send(&mut self, batch: &Batch) -> bool {
        let push = |open: &mut Open| open.cipher.push(&mut open.connection.writer, &(), batch);
        self.open.as_mut().is_some_and(|open| push(open).is_ok())
    }

    /// The leader is well, so if the answer that is owed does not follow soon, the merger is not.
    /// The more slowly answers have been coming, the longer it gets: leaving a merger that is only
    /// busy would add to the leader's load.
    pub fn suspect(&mut self, now: Instant, answers: &RoundTrip) {
        let grace = (2 * answers.smoothed() + 4 * answers.variation()).max(MIN_SILENCE / 4);
        self.silent_at = self.silent_at.or(self.is_open().then_some(now + grace));
    }

    /// When to give the merger up.
    pub fn silent_at(&self) -> Option<Instant> {
        self.silent_at
    }

    /// The next notice. After an error, batches and notices may have been lost.
    pub fn poll(&mut self, context: &mut Context) -> Poll<io::Result<(Position, Notice)>> {
        if let Some(dial) = &mut self.dial {
            let dialed = ready!(dial.as_mut().poll(context));
            let dialed = dialed.inspect_err(|error| tracing::debug!(%error, "no seat at a merger"));
            (self.dial, self.open) = (None, dialed.ok());
        }
        let Some(Open { connection, cipher }) = &mut self.open else { return Poll::Pending };
        connection.writer.try_flush(context)?;
        let heard: (Position, Notice) =
            cipher.open(&ready!(connection.reader.poll_frame(context))?)?;
        self.silent_at.take_if(|_| heard.1.answers.is_some());
        Poll::Ready(Ok(heard))
    }
}
