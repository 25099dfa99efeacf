//! A network on which some machines pass only so many packets a second, both ways together.
//!
//! One write is one packet, as with `TCP_NODELAY`. The queue has no end, so nothing is dropped.

use std::collections::{BTreeMap, BTreeSet};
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

use crate::fleet::noise::Noise;

/// Each way. The paused clock has no finer step.
const DELAY: Duration = Duration::from_millis(1);
/// A device's longer packets count as batches.
const CHECK_BYTES: usize = 24;

#[derive(Default)]
pub struct Card {
    /// The machines that have such a card, each with a queue of its own.
    pub owners: BTreeSet<DeviceId>,
    pub grantors: BTreeSet<DeviceId>,
    /// The time that a packet between grantors takes.
    pub cost: Duration,
    /// How many packets each one of a device stands for.
    pub weight: u32,
    /// The weighted packets that they have been given.
    pub packets: u64,
    pub noise: Option<Noise>,
    /// These owners' cards take twice as long.
    pub slow: BTreeSet<DeviceId>,
    busy_until: BTreeMap<DeviceId, Instant>,
}

/// One direction of a connection.
struct Cable {
    card: Arc<Mutex<Card>>,
    ends: [DeviceId; 2],
    queue: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
}

impl Card {
    /// The card of `owner` passes nothing for this long, as if its machine were paused.
    pub fn stall(&mut self, owner: DeviceId, time: Duration) {
        self.busy_until.insert(owner, Instant::now() + time);
    }

    /// When a packet that is sent now arrives. The clock rounds that up to a whole step.
    pub fn pass(&mut self, ends: [DeviceId; 2]) -> Instant {
        let now = Instant::now();
        let is_own = ends.iter().all(|end| self.grantors.contains(end));
        let acknowledgment = self.noise.as_mut().is_some_and(|it| it.follows_bare_ack(ends));
        let weight = (1 + u32::from(acknowledgment)) * if is_own { 1 } else { self.weight };
        let mut queued = Duration::ZERO;
        for owner in ends.into_iter().filter(|end| self.owners.contains(end)) {
            let busy_until = self.busy_until.entry(owner).or_insert(now);
            *busy_until = now.max(*busy_until)
                + weight * self.cost * (1 + u32::from(self.slow.contains(&owner)));
            queued += *busy_until - now;
            self.packets += u64::from(weight);
            queued += self.noise.as_mut().map_or(Duration::ZERO, |it| it.tunnel(owner, weight));
        }
        match &mut self.noise {
            Some(noise) => noise.arrival(ends, now + queued),
            None => now + queued.max(DELAY),
        }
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
        let card = &mut *self.card.lock();
        let is_to_grantor = self.ends.map(|end| card.grantors.contains(&end)) == [false, true];
        let noise = card.noise.as_mut().filter(|_| is_to_grantor && bytes.len() > CHECK_BYTES);
        let deciding = noise.map_or(Duration::ZERO, |it| it.deciding(bytes.len()));
        let sent = self.queue.send((card.pass(self.ends) + deciding, bytes.to_vec()));
        Poll::Ready(sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
