//! One standing connection to another grantor, shared by many calls.
//!
//! After a cut, TCP can take seconds to try an old connection again. So a new one is dialed beside a
//! connection that has fallen silent, and whichever speaks first is kept.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::{Backoff, RoundTrip};
use countdown_wire::{Connection, GIVE_UP, Liveness, Network, Step};
use futures::future::{Fuse, FusedFuture, FutureExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::protocol::{self, Opening, Request, Response};
use crate::detector::MIN_PATIENCE;
use crate::lanes::Places;

const QUEUED_REQUESTS: usize = 1_024;
/// A request that may be dropped is, with this many ahead of it.
const FEW_REQUESTS: usize = 128;
const UNSENT_BYTES: usize = 1 << 20;
/// Keeps the round trip known on a link that has no work.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// The delays between tries at reaching another grantor. The last is a small part of a failover.
pub const RETRY: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(40));
/// A ping and its deadline together take as long as a follower waits for a beacon.
const MIN_PING_WAIT: Duration = MIN_PATIENCE.checked_div(2).unwrap();
const PING_ID: u64 = 0;

type Queued = (Request, Option<Caller>);
type Caller = (oneshot::Sender<Response>, Option<OwnedSemaphorePermit>);

/// Requests leave in the order in which they are made. The link reconnects until every clone is
/// dropped, and a call fails as soon as the connection that it needs does.
#[derive(Clone)]
pub struct Link {
    queue: mpsc::Sender<Queued>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    round_trip: Mutex<Option<RoundTrip>>,
    distance: Mutex<Duration>,
    is_held_back: AtomicBool,
    lost: Notify,
    places: Places,
}

struct Driver {
    queue: mpsc::Receiver<Queued>,
    shared: Arc<Shared>,
    route: Route,
    /// The link that carries beacons to the same grantor, unless this is that link.
    beacons: Option<Link>,
}

#[derive(Clone)]
struct Route {
    network: Arc<dyn Network>,
    opening: Opening,
    to: Endpoint,
}

impl Link {
    pub fn open(
        network: Arc<dyn Network>,
        opening: Opening,
        to: Endpoint,
        thread: &Handle,
        beacons: Option<Link>,
    ) -> Self {
        let (queue, queued) = mpsc::channel(QUEUED_REQUESTS);
        let (shared, route) = (Arc::<Shared>::default(), Route { network, opening, to });
        thread.spawn(Driver { queue: queued, shared: shared.clone(), route, beacons }.run());
        Self { queue, shared }
    }

    /// Sends `request` at once, without waiting to be polled.
    pub fn call(&self, request: Request) -> impl Future<Output = Option<Response>> + use<> {
        self.call_in(None, request)
    }

    /// The same, and keeps `place` until the response or the end of the connection. The other
    /// grantor works on a request whose caller has left, too.
    pub fn call_in(
        &self,
        place: Option<OwnedSemaphorePermit>,
        request: Request,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let (reply, replied) = oneshot::channel();
        let _ = self.queue.try_send((request, Some((reply, place))));
        async { replied.await.ok() }
    }

    pub fn places(&self) -> &Places {
        &self.shared.places
    }

    /// Sends a request that has no response, unless others are still waiting to leave.
    pub fn tell(&self, request: Request) {
        if self.has_room() {
            let _ = self.queue.try_send((request, None));
        }
    }

    /// Whether few requests are waiting to leave.
    pub fn has_room(&self) -> bool {
        self.queue.capacity() > QUEUED_REQUESTS - FEW_REQUESTS
    }

    /// Returns when the connection next fails, or cannot be made. One that is replaced by a working
    /// one has not failed.
    pub async fn lost(&self) {
        self.shared.lost.notified().await;
    }

    /// `None` while the other grantor is out of reach or silent. Pings that sat out a silence do not
    /// count: each cut would slow the next election.
    pub fn round_trip(&self) -> Option<Duration> {
        self.shared.round_trip.lock().map(|it| it.smoothed())
    }

    /// The same with empty queues.
    pub fn least_round_trip(&self) -> Option<Duration> {
        self.shared.round_trip.lock().map(|it| it.min())
    }

    /// The [distance](countdown_model::distance) to a grantor that answers, and takes part in the group.
    pub fn distance(&self) -> Option<Duration> {
        self.reaches_replica().then(|| *self.shared.distance.lock())
    }

    /// Whether a grantor that takes part in the group answers. One that is held back does not.
    pub fn reaches_replica(&self) -> bool {
        self.round_trip().is_some() && !self.shared.is_held_back.load(Ordering::Relaxed)
    }
}

impl Driver {
    async fn run(mut self) {
        let mut retry = RETRY;
        while !self.queue.is_closed() {
            if let Err(error) = self.connect_and_pump(&mut retry).await {
                tracing::debug!(to = %self.route.to, %error, "no connection to a grantor");
            }
            *self.shared.round_trip.lock() = None;
            self.shared.lost.notify_waiters();
            while self.queue.try_recv().is_ok() {}
            sleep(retry.next_delay()).await;
        }
    }

    async fn connect_and_pump(&mut self, retry: &mut Backoff) -> io::Result<()> {
        // A greeting can fall silent too.
        let beside = sleep(HEARTBEAT).then(|()| self.route.greet());
        let (mut connection, ping) = tokio::select! {
            biased;
            greeted = self.route.greet() => greeted?,
            Ok(greeted) = beside => greeted,
        };
        retry.reset();
        let mut round_trip = RoundTrip::new(ping, MIN_PING_WAIT);
        let mut pings = round_trip;
        loop {
            let mut liveness = Liveness::new(Instant::now().into_std(), round_trip, HEARTBEAT);
            let Some(replacement) = self.pump(connection, &mut liveness, &mut pings).await? else {
                return Ok(());
            };
            // The ping may only have waited behind a large frame, which gets more time next.
            liveness.end_ping(Instant::now().into_std());
            (connection, round_trip) = (replacement, liveness.round_trip);
        }
    }

    /// Returns the connection that replaces this one, or `None` once the link is dropped.
    async fn pump(
        &mut self,
        connection: Connection,
        liveness: &mut Liveness,
        pings: &mut RoundTrip,
    ) -> io::Result<Option<Connection>> {
        let Connection { mut reader, mut writer, .. } = connection;
        let mut waiting = BTreeMap::<u64, Caller>::new();
        let (mut timer, mut redial) = (pin!(sleep_until(Instant::now())), pin!(Fuse::terminated()));
        let (mut id, mut received, mut owed_since) = (PING_ID, 0, None);
        let mut timed_ping = None::<Instant>;
        *self.shared.distance.lock() = reader.distance().unwrap_or_default();
        loop {
            let unsent = writer.pending();
            tokio::select! {
                biased;
                queued = self.queue.recv(), if unsent < UNSENT_BYTES => {
                    let Some((request, reply)) = queued else { return Ok(None) };
                    id += 1;
                    writer.push(&(id, request))?;
                    waiting.extend(reply.map(|reply| (id, reply)));
                    owed_since.get_or_insert_with(|| Instant::now().into_std());
                    if !self.queue.is_empty() {
                        continue;
                    }
                }
                flushed = writer.flush(), if unsent > 0 => flushed?,
                message = reader.message::<(u64, Response)>() => {
                    match message? {
                        (PING_ID, response) => {
                            let is_held_back = matches!(response, Response::Declined);
                            self.shared.is_held_back.store(is_held_back, Ordering::Relaxed);
                            *self.shared.distance.lock() = reader.distance().unwrap_or_default();
                            timed_ping.take().inspect(|sent| pings.sample(sent.elapsed()));
                            liveness.end_ping(Instant::now().into_std());
                        }
                        (id, response) => {
                            liveness.on_answer();
                            if let Some((reply, _place)) = waiting.remove(&id) { let _ = reply.send(response); }
                        }
                    }
                    if waiting.is_empty() { owed_since = None; }
                }
                replacement = &mut redial, if !redial.is_terminated() => return Ok(Some(replacement)),
                () = &mut timer => {}
            }
            let now = Instant::now().into_std();
            if std::mem::replace(&mut received, reader.received()) != received {
                liveness.on_bytes(now);
            }
            let due = loop {
                match liveness.poll(now, owed_since) {
                    Step::WaitUntil(due) => break Instant::from_std(due),
                    Step::Ping => {
                        timed_ping = Some(now.into());
                        writer.push(&(PING_ID, Request::Ping))?;
                    }
                    // Behind a long queue, a new connection would only have to ask everything again.
                    Step::Close if self.beacons.as_ref().and_then(Link::round_trip).is_some() => {
                        liveness.end_ping(now);
                    }
                    Step::Close => return Err(io::ErrorKind::TimedOut.into()),
                }
            };
            // Waking early is harmless, and cheaper than moving the timer for every message.
            if timer.is_elapsed() || due < timer.deadline() {
                timer.as_mut().reset(due);
            }
            let silent = liveness.is_silent();
            if silent {
                timed_ping = None;
            }
            *self.shared.round_trip.lock() = (!silent).then_some(*pings);
            if silent == redial.is_terminated() {
                let dial = silent.then(|| self.route.clone().dial_until_connected().fuse());
                redial.set(dial.unwrap_or_else(Fuse::terminated));
            }
        }
    }
}

impl Route {
    async fn dial(&self) -> io::Result<Connection> {
        protocol::open(&*self.network, &self.to, self.opening.clone()).await
    }

    /// Dials, and times a ping. The dial may have waited out an outage, so its own time says nothing
    /// of the distance.
    async fn greet(&self) -> io::Result<(Connection, Duration)> {
        let mut connection = self.dial().await?;
        let sent = Instant::now();
        connection.writer.send(&(PING_ID, Request::Ping)).await?;
        timeout(GIVE_UP, connection.reader.message::<(u64, Response)>()).await??;
        Ok((connection, sent.elapsed()))
    }

    async fn dial_until_connected(self) -> Connection {
        let mut retry = RETRY;
        loop {
            match self.dial().await {
                Ok(connection) => return connection,
                Err(_) => sleep(retry.next_delay()).await,
            }
        }
    }
}
