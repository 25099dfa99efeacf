//! A network on which one machine passes only so many packets a second, both ways together.
//!
//! One write is one packet, as with `TCP_NODELAY`. The queue has no end, so nothing is dropped.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_wire::Connection;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// Each way. The paused clock has no finer step.
const DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Card {
    /// The machine that has this card.
    pub owner: DeviceId,
    pub grantors: BTreeSet<DeviceId>,
    /// The time that a packet between grantors takes.
    pub cost: Duration,
    /// How many packets each one of a device stands for.
    pub weight: u32,
    /// The weighted packets that it has been given.
    pub packets: u64,
    busy_until: Option<Instant>,
}

/// One direction of a connection.
struct Cable {
    card: Arc<Mutex<Card>>,
    ends: [DeviceId; 2],
    queue: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
}

impl Card {
    /// When a packet that is sent now arrives. The clock rounds that up to a whole step.
    fn pass(&mut self, ends: [DeviceId; 2]) -> Instant {
        let now = Instant::now();
        if !ends.contains(&self.owner) {
            return now + DELAY;
        }
        let is_own = ends.iter().all(|end| self.grantors.contains(end));
        let weight = if is_own { 1 } else { self.weight };
        let done = self.busy_until.map_or(now, |until| until.max(now)) + weight * self.cost;
        (self.busy_until, self.packets) = (Some(done), self.packets + u64::from(weight));
        done.max(now + DELAY)
    }
}

/// The two ends of a new connection: that of `from`, and that of `to`.
pub fn connect(card: &Arc<Mutex<Card>>, from: DeviceId, to: DeviceId) -> (Connection, Connection) {
    let ((out, at_far), (back, at_near)) = (lay(card, [from, to]), lay(card, [to, from]));
    let near = Connection::new(to, tokio::io::join(at_near, out));
    (near, Connection::new(from, tokio::io::join(at_far, back)))
}

/// A cable, and the stream of what comes out of it.
fn lay(card: &Arc<Mutex<Card>>, ends: [DeviceId; 2]) -> (Cable, DuplexStream) {
    let (queue, mut queued) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    let (mut inlet, outlet) = tokio::io::duplex(1 << 16);
    tokio::spawn(async move {
        while let Some((due, packet)) = queued.recv().await {
            sleep_until(due).await;
            inlet.write_all(&packet).await?;
        }
        io::Result::Ok(())
    });
    (Cable { card: card.clone(), ends, queue }, outlet)
}

impl AsyncWrite for Cable {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let sent = self.queue.send((self.card.lock().pass(self.ends), bytes.to_vec()));
        Poll::Ready(sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
