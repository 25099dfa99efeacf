//! The task behind a [`super::Group`]. It holds the sockets, and does what the [`Link`] says.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use countdown_link::{Failure, Link, Output};
use countdown_model::check::Check;
use countdown_model::distance::Millis;
use countdown_model::group::{Call, Hello, Reply, ToGrantor};
use countdown_model::refill::Batch;
use countdown_model::{CapId, DeviceId, Refusal, Release};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::RefillEvent;
use super::detour::Detour;
use super::dial::{self, Welcomed};
use super::memory::Memory;
use super::merger::Merger;
use super::shared::{Shared, now};
use crate::{Connection, decode};

type Replier = oneshot::Sender<Result<Reply, Refusal>>;

/// What the handles ask of the driver.
pub enum Work {
    /// If it had to wait behind other calls, its time runs from when it `queued`.
    Call {
        call: Call,
        queued: Option<Instant>,
        reply: Replier,
    },
    Refill(Batch),
    Check(Check),
    Subscribe(mpsc::UnboundedSender<RefillEvent>),
    Follow(CapId, bool),
}

struct Dial {
    outcome: BoxFuture<'static, Result<Dialed, Failure>>,
    /// Until the link has been told of the socket.
    has_socket: Option<Arc<AtomicBool>>,
}

/// How far a dial has got.
enum Dialed {
    Connected(Connection),
    Welcomed(Welcomed),
}

pub struct Driver {
    shared: Arc<Shared>,
    link: Link<Replier>,
    memory: Memory,
    dials: BTreeMap<DeviceId, Dial>,
    connections: BTreeMap<DeviceId, Connection>,
    /// The distance that each grantor was last told.
    told: BTreeMap<DeviceId, Millis>,
    /// The grantors whose releases cannot talk with this one.
    incompatible: BTreeSet<DeviceId>,
    detour: Detour,
    subscriber: Option<mpsc::UnboundedSender<RefillEvent>>,
}

impl Driver {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (network, leader) = (shared.network.clone(), *shared.leader.lock());
        let random = Box::new(move || network.random());
        let mut link = Link::new(now(), leader, shared.store.is_some(), random);
        link.set_distances(shared.distances.lock().clone());
        link.set_position_heard(shared.started.into_std());
        Self {
            link,
            memory: Memory::new(shared.clone()),
            shared,
            dials: BTreeMap::new(),
            connections: BTreeMap::new(),
            told: BTreeMap::new(),
            incompatible: BTreeSet::new(),
            detour: Detour::default(),
            subscriber: None,
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Work>) {
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut wake = None;
        loop {
            tokio::select! {
                biased;
                work = inbox.recv() => {
                    let Some(work) = work else { return };
                    self.on_work(work);
                    while let Ok(work) = inbox.try_recv() {
                        self.on_work(work);
                    }
                }
                () = poll_fn(|context| self.poll_sockets(context)) => {}
                () = &mut timer, if wake.is_some() => {}
            }
            wake = self.tend();
            // Waking early is harmless, and cheaper than moving the timer for every message.
            if let Some(wake) = wake.filter(|wake| timer.is_elapsed() || *wake < timer.deadline()) {
                timer.as_mut().reset(wake);
            }
        }
    }

    fn on_work(&mut self, work: Work) {
        match work {
            Work::Call { call, queued, reply } => {
                let now = now();
                self.link.call(now, call, queued.map_or(now, Instant::into_std), reply)
            }
            Work::Refill(batch) => self.link.refill(now(), batch),
            Work::Check(check) => self.link.check(now(), check),
            Work::Subscribe(subscriber) => self.subscriber = Some(subscriber),
            Work::Follow(cap, follows) => self.link.follow(now(), cap, follows),
        }
    }

    /// Flushes, dials and reads. Ready once the link has had some event.
    fn poll_sockets(&mut self, context: &mut Context) -> Poll<()> {
        let mut connections = std::mem::take(&mut self.connections);
        let mut handled = self.detour.poll(context, &mut self.link, &mut self.memory);
        connections.retain(|device, connection| {
            let read = self.read(connection, context);
            handled |= !matches!(read, Ok(false));
            if let (Err(error), (_, true)) = (&read, self.link.holds(*device)) {
                tracing::debug!(grantor = %device, %error, "lost the connection to a grantor");
                self.link.on_closed(now(), *device, Failure::Lost);
            }
            read.is_ok()
        });
        self.connections = connections;
        let poll = |(device, dial): (&DeviceId, &mut Dial)| {
            let outcome = dial.outcome.poll_unpin(context);
            if dial.has_socket.take_if(|it| it.load(Relaxed)).is_some() {
                self.link.on_socket(now(), *device);
                handled = true;
            }
            match outcome {
                Poll::Ready(dialed) => Some((*device, dialed)),
                Poll::Pending => None,
            }
        };
        if let Some((device, dialed)) = self.dials.iter_mut().find_map(poll) {
            self.on_dialed(device, dialed);
            handled = true;
        }
        if handled { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Passes on the frames of one read. Returns whether any bytes came.
    fn read(&mut self, connection: &mut Connection, context: &mut Context) -> io::Result<bool> {
        let Connection { remote, reader, writer, .. } = connection;
        writer.try_flush(context)?;
        let received = reader.received();
        let mut next = match reader.poll_frame(context) {
            Poll::Ready(frame) => Some(frame?),
            Poll::Pending if reader.received() == received => return Ok(false),
            Poll::Pending => None,
        };
        let now = now();
        self.link.on_bytes(now, *remote);
        while let Some(frame) = next {
            let message = decode(&frame)?.0;
            self.memory.on_message(&message);
            self.link.on_message(now, *remote, message);
            next = reader.buffered()?;
        }
        Ok(true)
    }

    fn on_dialed(&mut self, device: DeviceId, dialed: Result<Dialed, Failure>) {
        self.dials.remove(&device);
        match dialed {
            _ if !self.link.holds(device).0 => {}
            Ok(Dialed::Connected(connection)) => self.greet(device, connection),
            Ok(Dialed::Welcomed(Welcomed { connection, roster, position, leader, round_trip })) => {
                self.incompatible.remove(&device);
                self.connections.insert(device, connection);
                self.link.on_welcome(now(), device, round_trip, leader);
                self.memory.learn(roster, position);
            }
            Err(failure) => {
                let failure = self.weigh(device, failure);
                self.link.on_dial_failed(now(), device, failure);
                if self.link.round_trip().is_none() {
                    self.memory.add_kept_members();
                }
            }
        }
    }

    /// A grantor of another release ends the calls only if too few others are left for a majority.
    fn weigh(&mut self, device: DeviceId, failure: Failure) -> Failure {
        let Failure::Refused(Refusal::Incompatible(why)) = failure else { return failure };
        self.incompatible.insert(device);
        let members = &self.shared.roster.lock().members;
        let usable = members.iter().filter(|it| !self.incompatible.contains(&it.device)).count();
        let has_hope = 2 * usable > members.len();
        Failure::Refused(if has_hope {
            Refusal::Unavailable(why)
        } else {
            Refusal::Incompatible(why)
        })
    }

    fn greet(&mut self, device: DeviceId, mut connection: Connection) {
        let (group, seen) = (self.shared.roster.lock().group, self.memory.seen);
        let hello = Hello::Device { group, seen, release: Release::THIS };
        connection.writer.push(&hello).expect("a hello fits a frame");
        self.told.remove(&device);
        if let Some(news) = self.measure(device, connection.reader.distance()) {
            queue(&mut self.link, &mut connection, &news);
        }
        for call in self.link.on_handshake(now(), device, seen) {
            queue(&mut self.link, &mut connection, &call);
        }
        let outcome = dial::greet(connection).map_ok(Dialed::Welcomed).boxed();
        self.dials.insert(device, Dial { outcome, has_socket: None });
    }

    /// Takes in a connection's `distance`. Gives the message for its grantor, if that is news there.
    fn measure(&mut self, device: DeviceId, distance: Option<Duration>) -> Option<ToGrantor> {
        self.link.on_distance(device, distance?);
        self.memory.on_distances(self.link.distances());
        let millis = Millis::from(distance?);
        (self.told.insert(device, millis) != Some(millis)).then_some(ToGrantor::Distance(millis))
    }

    /// Lets the link decide, and carries that out. Returns when to look again.
    fn tend(&mut self) -> Option<Instant> {
        let (link, now) = (&mut self.link, now());
        self.memory.follow_first_link();
        if std::mem::take(&mut self.memory.roster_is_new) {
            link.set_members(&self.shared.roster.lock().members);
        }
        link.is_peer = self.subscriber.as_ref().is_some_and(|run| !run.is_closed());
        link.ends_access = self.shared.ends_access.load(Relaxed);
        link.forget(Replier::is_closed);
        let wake = link.tend(now, self.memory.seen);
        link.leader().inspect(|leader| self.memory.on_leader(*leader));
        *self.shared.cut_off_at.lock() = link.cut_off_at(now).map(Instant::from_std);
        *self.shared.path.lock() = link.round_trip();
        *self.shared.grace.lock() = link.grace();
        while let Some(output) = self.link.poll_output() {
            self.carry_out(output);
        }
        self.dials.retain(|device, _| self.link.holds(*device).0);
        self.connections.retain(|device, _| self.link.holds(*device).1);
        wake.map(Instant::from_std)
    }

    fn carry_out(&mut self, output: Output<Replier>) {
        let network = || self.shared.network.clone();
        match output {
            Output::Dial(member, rank) => {
                let (device, has_socket) = (member.device, Arc::<AtomicBool>::default());
                let connected = dial::connect(network(), member, rank, has_socket.clone());
                let outcome = connected.map_ok(Dialed::Connected).boxed();
                self.dials.insert(device, Dial { outcome, has_socket: Some(has_socket) });
            }
            // A handshake may have met a queue, so the distance is read again at each ping.
            Output::Send(device, ToGrantor::Ping) => {
                let distance = self.connections.get(&device).and_then(|it| it.reader.distance());
                if let Some(news) = self.measure(device, distance) {
                    self.send(device, &news);
                }
                self.send(device, &ToGrantor::Ping);
            }
            Output::Send(device, message) => self.send(device, &message),
            Output::Batch(device, batch) => {
                if !self.detour.send(&batch) {
                    self.send(device, &ToGrantor::Refill(batch));
                }
            }
            Output::Reply(caller, result) => _ = caller.send(result),
            Output::Notice(notice) => self.tell(RefillEvent::Notice(notice)),
            Output::Checked(answer) => self.tell(RefillEvent::Checked(answer)),
            Output::Expect(cap, reader) => self.tell(RefillEvent::Expect(cap, reader)),
            Output::Moved => self.tell(RefillEvent::Moved),
            Output::Seat(seat) => {
                self.detour = seat.map(|seat| Detour::to(network(), seat)).unwrap_or_default();
            }
            Output::Merge(post) => {
                let merger = post.map(|(leader, run)| Merger::start(network(), leader, run));
                *self.shared.merger.lock() = merger;
            }
        }
    }

    fn send(&mut self, device: DeviceId, message: &ToGrantor) {
        if let Some(connection) = self.connections.get_mut(&device) {
            queue(&mut self.link, connection, message);
        }
    }

    fn tell(&self, event: RefillEvent) {
        if let Some(subscriber) = &self.subscriber {
            let _ = subscriber.send(event);
        }
    }
}

/// Queues a message, which leaves at the next poll. A call that fits no frame is refused.
fn queue(link: &mut Link<Replier>, connection: &mut Connection, message: &ToGrantor) {
    match (connection.writer.push(message), message) {
        (Ok(()), _) => {}
        (Err(error), &ToGrantor::Call { id, .. }) => {
            link.refuse(id, Refusal::BadInput(error.to_string()));
        }
        (Err(error), _) => tracing::error!(%error, "cannot send a message to a grantor"),
    }
}
