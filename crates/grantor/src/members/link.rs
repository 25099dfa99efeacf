//! One standing connection to another grantor, shared by many calls.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::GroupId;
use countdown_model::group::Endpoint;
use countdown_wire::{Connection, Network};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::protocol::{self, Opening, Request, Response};

const QUEUED_REQUESTS: usize = 256;
const UNSENT_BYTES: usize = 1 << 20;
const PING_EVERY: Duration = Duration::from_millis(250);
/// Counted in pings rather than by the clock, so that a pause of this process ends no connection.
const SILENT_PINGS: u32 = 12;
const FIRST_REST: Duration = Duration::from_millis(10);
const MAX_REST: Duration = Duration::from_millis(200);
const PING_ID: u64 = 0;

type Queued = (Request, Option<oneshot::Sender<Response>>);

/// Requests leave in the order in which they are made. The link reconnects until every clone is
/// dropped, and a call fails as soon as the connection that it needs does.
#[derive(Clone)]
pub struct Link {
    queue: mpsc::Sender<Queued>,
    round_trips: Arc<Mutex<[Duration; 2]>>,
    lost: Arc<Notify>,
}

struct Driver {
    queue: mpsc::Receiver<Queued>,
    round_trips: Arc<Mutex<[Duration; 2]>>,
    lost: Arc<Notify>,
}

impl Link {
    pub fn open(network: Arc<dyn Network>, group: GroupId, to: Endpoint) -> Self {
        let (queue, queued) = mpsc::channel(QUEUED_REQUESTS);
        let link = Self { queue, round_trips: Arc::default(), lost: Arc::default() };
        let (round_trips, lost) = (link.round_trips.clone(), link.lost.clone());
        let driver = Driver { queue: queued, round_trips, lost };
        tokio::spawn(driver.run(network, group, to));
        link
    }

    /// Sends `request` at once, without waiting to be polled.
    pub fn call(&self, request: Request) -> impl Future<Output = Option<Response>> + use<> {
        let (reply, replied) = oneshot::channel();
        let _ = self.queue.try_send((request, Some(reply)));
        async { replied.await.ok() }
    }

    /// Sends a request that has no response, unless others are still waiting to leave.
    pub fn tell(&self, request: Request) {
        if self.queue.capacity() > QUEUED_REQUESTS / 2 {
            let _ = self.queue.try_send((request, None));
        }
    }

    /// Returns when the connection next fails, or cannot be made.
    pub async fn lost(&self) {
        self.lost.notified().await;
    }

    /// The lesser of the last two, so that one hiccup is not taken for distance.
    pub fn round_trip(&self) -> Duration {
        let [last, before] = *self.round_trips.lock();
        last.min(before)
    }
}

impl Driver {
    async fn run(mut self, network: Arc<dyn Network>, group: GroupId, to: Endpoint) {
        let mut rest = FIRST_REST;
        while !self.queue.is_closed() {
            let outcome = match protocol::open(&*network, &to, Opening::Calls(group)).await {
                Ok(connection) => {
                    rest = FIRST_REST;
                    self.pump(connection).await
                }
                Err(error) => Err(error),
            };
            if let Err(error) = outcome {
                tracing::debug!(%to, %error, "no connection to a grantor");
            }
            *self.round_trips.lock() = Default::default();
            self.lost.notify_waiters();
            while self.queue.try_recv().is_ok() {}
            sleep(rest).await;
            rest = (2 * rest).min(MAX_REST);
        }
    }

    async fn pump(&mut self, connection: Connection) -> io::Result<()> {
        let Connection { mut reader, mut writer, .. } = connection;
        let mut waiting = BTreeMap::<u64, oneshot::Sender<Response>>::new();
        let mut pings = interval(PING_EVERY);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut id, mut pinged, mut received, mut silent) = (PING_ID, None::<Instant>, 0, 0);
        loop {
            let unsent = writer.pending();
            tokio::select! {
                biased;
                queued = self.queue.recv(), if unsent < UNSENT_BYTES => {
                    let Some((request, reply)) = queued else { return Ok(()) };
                    id += 1;
                    writer.push(&(id, request))?;
                    waiting.extend(reply.map(|reply| (id, reply)));
                }
                flushed = writer.flush(), if unsent > 0 => flushed?,
                message = reader.message::<(u64, Response)>() => {
                    let (id, response) = message?;
                    if let Some(reply) = waiting.remove(&id) {
                        let _ = reply.send(response);
                    } else if let Some(sent) = pinged.take() {
                        let mut round_trips = self.round_trips.lock();
                        *round_trips = [sent.elapsed(), round_trips[0]];
                    }
                }
                _ = pings.tick() => {
                    let heard = std::mem::replace(&mut received, reader.received()) != received;
                    silent = if heard { 0 } else { silent + 1 };
                    if silent > SILENT_PINGS {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    if pinged.is_none() {
                        pinged = Some(Instant::now());
                        writer.push(&(PING_ID, Request::Ping))?;
                    }
                }
            }
        }
    }
}
