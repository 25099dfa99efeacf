//! A run's way to the leader through a merger. The run keeps its own connection to the leader, and
//! falls back on it at the first fault.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use countdown_link::Link;
use countdown_model::Position;
use countdown_model::merge::Seat;
use countdown_model::read::ToPeer;
use countdown_model::refill::{Batch, Notice};
use futures::FutureExt;
use futures::future::BoxFuture;

use super::memory::Memory;
use super::shared::now;
use crate::{Cipher, Connection, Network, Rank};

#[derive(Default)]
pub struct Detour {
    dial: Option<BoxFuture<'static, io::Result<Open>>>,
    open: Option<Open>,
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
        Self { dial: Some(dial.boxed()), open: None }
    }

    /// Queues `batch`, unless it has to go directly. Returns whether it was queued.
    pub fn send(&mut self, batch: &Batch) -> bool {
        let push = |open: &mut Open| open.cipher.push(&mut open.connection.writer, &(), batch);
        self.open.as_mut().is_some_and(|open| push(open).is_ok())
    }

    /// Tells `link` what has happened on the way. Returns whether anything has.
    pub fn poll<C>(
        &mut self,
        context: &mut Context,
        link: &mut Link<C>,
        memory: &mut Memory,
    ) -> bool {
        if let Some(Poll::Ready(dialed)) = self.dial.as_mut().map(|dial| dial.poll_unpin(context)) {
            let dialed = dialed.inspect_err(|error| tracing::debug!(%error, "no seat at a merger"));
            (self.dial, self.open) = (None, dialed.ok());
            link.on_seated(self.open.is_some());
        }
        let mut handled = false;
        while let Some(Poll::Ready(heard)) = self.open.as_mut().map(|open| open.poll(context)) {
            handled = true;
            let Ok((position, notice)) = heard else {
                self.open = None;
                link.on_seated(false);
                break;
            };
            memory.saw(position, false);
            link.on_merged(now(), notice);
        }
        handled
    }
}

impl Open {
    /// The next notice. After an error, batches and notices may have been lost.
    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<(Position, Notice)>> {
        self.connection.writer.try_flush(context)?;
        Poll::Ready(self.cipher.open(&ready!(self.connection.reader.poll_frame(context))?))
    }
}
