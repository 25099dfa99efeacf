//! One device's connection.

use std::collections::{BTreeSet, VecDeque};
use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::{Call, FromGrantor, Reply, ToGrantor};
use countdown_model::refill::Batch;
use countdown_model::{CapId, DeviceId, GroupId, Position, Refusal, Release, RunId, limits};
use countdown_wire::{Connection, FrameReader, FrameWriter};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll, StreamExt};
use postcard::experimental::serialized_size;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::access::{Required, judge};
use crate::allowances::{Allowance, Charge};
use crate::calls::Turn;
use crate::checks::waiting::Asked;
use crate::contacts::Visit;
use crate::hold::Hold;
use crate::node::Node;
use crate::occupancy::Slot;
use crate::office::{Delivery, Outbox, Queued, Via};
use crate::replica::Replica;

/// With more calls and batches than this unanswered, or more bytes of them, the connection is not read.
const OPEN_CALLS: usize = 512;
const OPEN_BYTES: usize = 1 << 20;
/// A key that the group does not know gets this long to join, with this many calls open.
const STRANGER_LIMIT: Duration = Duration::from_secs(10);
const STRANGER_CALLS: usize = 4;
/// With more than this unsent, nothing more is taken on.
const UNSENT_BYTES: usize = 256 << 10;
const RUNS_PER_CONNECTION: usize = 8;
/// An idle device still pings, so one that is silent for this long has vanished.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);
/// How long a device waits at a grantor that is held back. Most restarts are over by then.
const HELD_BACK_WAIT: Duration = Duration::from_millis(200);
const FAREWELL_LIMIT: Duration = Duration::from_secs(1);

/// Serves a connection that began with `Hello::Device`.
pub async fn serve(
    node: &Node,
    connection: Connection,
    serial: u64,
    group: GroupId,
    seen: Position,
    release: Release,
) -> io::Result<()> {
    let Connection { remote: device, mut reader, mut writer, .. } = connection;
    let first = wait_for_replica(node, &mut reader).await;
    let refusal = match (node.members(), node.replica().filter(|_| first.is_none())) {
        (Some(members), _) if members.group != group => Refusal::Denied(format!(
            "the grantors now form the group {}, not {group}; ask an administrator how to join it",
            members.group
        )),
        (_, None) => turn_away(node, first, &mut writer)?,
        (_, Some(replica)) => {
            let slot = node.occupancy.admit();
            let mut session = Session {
                node,
                replica: &replica,
                device,
                release,
                visit: None,
                slot: &slot,
                outbox: Outbox::new(serial),
                hold: Hold::new(),
                rare: SelectAll::new(),
                watches_leader: false,
                runs: VecDeque::new(),
                is_seated: false,
                follows: BTreeSet::new(),
                calls: FuturesUnordered::new(),
                answered: VecDeque::new(),
                answered_bytes: 0,
                turn: Turn::default(),
                queued: None,
                waiting: VecDeque::new(),
                open_bytes: 0,
            };
            let mut phases = node.phase.subscribe();
            let this = |other: &Arc<Replica>| Arc::ptr_eq(other, &replica);
            let stopped = phases.wait_for(|phase| !phase.replica.as_ref().is_some_and(this));
            // The set polls it only once it is woken, and so spares a lock that all connections share.
            let mut stopped = FuturesUnordered::from_iter([stopped.map(drop)]);
            let mut evicted = FuturesUnordered::from_iter([slot.evicted()]);
            tokio::select! {
                biased;
                _ = stopped.next() => return Ok(()),
                _ = evicted.next() => {
                    return timeout(FAREWELL_LIMIT, writer.send(&FromGrantor::Evicted)).await?;
                }
                ended = session.run(seen, reader, &mut writer) => ended?,
            }
        }
    };
    timeout(FAREWELL_LIMIT, writer.send(&FromGrantor::Closing(refusal))).await?
}

/// Spares a device that comes a moment too early its back-off and a second handshake. Returns what
/// the device sent meanwhile, which is a call for the status or nothing.
async fn wait_for_replica(node: &Node, reader: &mut FrameReader) -> Option<ToGrantor> {
    let mut phases = node.phase.subscribe();
    tokio::select! {
        biased;
        _ = phases.wait_for(|phase| phase.replica.is_some()) => None,
        first = timeout(HELD_BACK_WAIT, reader.message()) => first.ok()?.ok(),
    }
}

/// A grantor that is held back gives no welcome, but answers a call for its status.
fn turn_away(
    node: &Node,
    first: Option<ToGrantor>,
    writer: &mut FrameWriter,
) -> io::Result<Refusal> {
    let status = node.status();
    let Some(trouble) = status.trouble.clone() else { return Ok(Refusal::NoMajority) };
    if let Some(ToGrantor::Call { id, call: Call::Status }) = first {
        writer.push(&FromGrantor::Reply { id, position: 0, result: Ok(Reply::Status(status)) })?;
    }
    Ok(Refusal::Unavailable(format!("{}. One says: {trouble}", Refusal::NoMajority)))
}

struct Session<'a> {
    node: &'a Node,
    replica: &'a Replica,
    device: DeviceId,
    release: Release,
    /// Set once the group knows the device.
    visit: Option<Visit<'a>>,
    slot: &'a Slot<'a>,
    outbox: Arc<Outbox<FromGrantor>>,
    hold: Hold,
    rare: SelectAll<BoxStream<'static, RareEvent>>,
    watches_leader: bool,
    /// The runs attached through this connection, oldest first.
    runs: VecDeque<RunId>,
    /// One of them was sent to a merger, so the connection is in use although it only pings.
    is_seated: bool,
    /// The capabilities whose new versions it is sent, which is a use too.
    follows: BTreeSet<CapId>,
    /// Unanswered calls, each with its id and size.
    calls: FuturesUnordered<BoxFuture<'a, (u64, usize, Answer)>>,
    /// Answers that wait for the device to read earlier ones, each with its id and size.
    answered: VecDeque<(u64, usize, Answer)>,
    answered_bytes: usize,
    turn: Turn,
    /// A batch that waits its turn in the office, and those behind it.
    queued: Option<Queued>,
    waiting: VecDeque<(Batch, Bytes)>,
    /// The size of both together.
    open_bytes: usize,
}

type Answer = (Position, Result<Reply, Refusal>);

/// What seldom happens to a connection.
#[derive(Clone, Copy)]
enum RareEvent {
    Broken,
    NewRoster,
    NewLeader,
    SilenceCheck,
    StrangerCheck,
}

impl<'a> Session<'a> {
    /// Serves until there is a reason to close the connection.
    async fn run(
        &mut self,
        seen: Position,
        mut reader: FrameReader,
        writer: &mut FrameWriter,
    ) -> io::Result<Refusal> {
        let (replica, outbox) = (self.replica, self.outbox.clone());
        if *replica.core.position.borrow() < seen
            && let Err(refusal) = replica.while_in_majority(replica.catch_up().map(Ok)).await
        {
            return Ok(refusal);
        }
        self.rare = self.rare_events();
        let mut allowance = self.node.allowances.of(self.device);
        let (mut received, mut is_known) = (reader.received(), self.is_known());
        if !is_known {
            let check = sleep(STRANGER_LIMIT).map(|()| RareEvent::StrangerCheck);
            self.rare.push(check.into_stream().boxed());
        }
        loop {
            is_known = is_known || self.is_known();
            let open_calls = if is_known { OPEN_CALLS } else { STRANGER_CALLS };
            if is_known {
                reader.set_limit(limits::FRAME_BYTES);
            }
            allowance.set_unsent(writer.pending() + self.answered_bytes);
            let can_send = writer.pending() < UNSENT_BYTES;
            let can_take =
                self.calls.len() + self.waiting.len() < open_calls && self.open_bytes < OPEN_BYTES;
            tokio::select! {
                biased;
                Some(event) = self.rare.next() => match event {
                    RareEvent::Broken => {
                        return Ok(Refusal::Unavailable("notices were missed; connect again".into()));
                    }
                    RareEvent::NewRoster => self.send(writer, &welcome(replica))?,
                    RareEvent::NewLeader => self.send(writer, &FromGrantor::Leader(*replica.leader.borrow()))?,
                    RareEvent::StrangerCheck if self.is_known() => {}
                    RareEvent::StrangerCheck => return Err(io::ErrorKind::PermissionDenied.into()),
                    RareEvent::SilenceCheck => {
                        if std::mem::replace(&mut received, reader.received()) == reader.received() {
                            return Err(io::ErrorKind::TimedOut.into());
                        }
                    }
                },
                message = outbox.next(), if can_send => self.send(writer, &message)?,
                () = ready(()), if can_send && !self.answered.is_empty() => self.reply(writer)?,
                // Also for a device that does not read, as a call holds turns that others wait for.
                Some((id, bytes, answer)) = self.calls.next(), if !self.calls.is_empty() => {
                    self.open_bytes -= bytes;
                    self.keep(id, answer, &allowance);
                }
                Some(()) = OptionFuture::from(self.queued.as_mut()) => {
                    self.queued = None;
                    self.refill();
                }
                frame = allowance.frame(&mut reader), if can_send && can_take => {
                    if frame.is_err() {
                        // Closing thousands of connections in a row would hold up refills.
                        self.node.departures.clone().take(async {}).await;
                    }
                    if let Err(refusal) = self.on_frame(frame?, writer).await? {
                        return Ok(refusal);
                    }
                }
                // Last, so that all that has arrived is answered in one write.
                flushed = self.hold.flush(writer), if writer.pending() > 0 => flushed?,
            }
        }
    }

    fn is_known(&mut self) -> bool {
        if self.visit.is_none()
            && judge(&self.replica.core.state.read().ledger, self.device, Required::Known).is_ok()
        {
            self.visit = Some(self.node.contacts.visit(self.device, self.release));
        }
        self.visit.is_some()
    }

    /// The inner error is a reason to close the connection.
    async fn on_frame(
        &mut self,
        (frame, charge): (Bytes, Charge),
        writer: &mut FrameWriter,
    ) -> io::Result<Result<(), Refusal>> {
        let replica = self.replica;
        match decode_frame(&frame) {
            Ok(ToGrantor::Ping) => {
                (self.is_seated || !self.follows.is_empty()).then(|| self.slot.on_work());
                let (in_majority, in_step) = (replica.in_majority(), replica.is_in_step());
                let leader = *replica.leader.borrow();
                self.send(writer, &FromGrantor::Pong { in_majority, in_step, leader })?;
            }
            Ok(ToGrantor::WatchLeader) => {
                if !std::mem::replace(&mut self.watches_leader, true) {
                    self.rare.push(changes(replica.leader.subscribe(), RareEvent::NewLeader));
                }
            }
            Ok(ToGrantor::Follow(cap)) => {
                if self.follows.insert(cap) && self.follows.len() > limits::FOLLOWED {
                    return Ok(Err(Refusal::over_limit("capabilities followed", limits::FOLLOWED)));
                }
                let admitted = replica.admit(self.device, Required::Known);
                if let Err(refusal) = replica.while_in_majority(admitted).await {
                    return Ok(Err(refusal));
                }
                replica.subscribers.add(self.device, cap, &self.outbox);
            }
            Ok(ToGrantor::Check(check)) => {
                self.slot.on_work();
                replica.check(Asked { device: self.device, check, outbox: self.outbox.clone() });
            }
            Ok(ToGrantor::Unfollow(cap)) => {
                self.follows.remove(&cap);
                replica.subscribers.remove(cap, &self.outbox);
            }
            Ok(ToGrantor::Detach) => {
                // The peer reports every line again where it has gone.
                self.detach();
                self.queued = None;
                self.open_bytes -= self.waiting.drain(..).map(|(_, it)| it.len()).sum::<usize>();
            }
            Ok(ToGrantor::Call { id, call }) => {
                self.slot.on_work();
                let bytes = frame.len();
                self.open_bytes += bytes;
                let answer = replica.answer(
                    self.device,
                    call,
                    bytes,
                    self.turn.clone(),
                    &self.node.contacts,
                );
                let answer = answer.inspect(move |_| drop(charge));
                self.calls.push(answer.map(move |answer| (id, bytes, answer)).boxed());
            }
            Ok(ToGrantor::Refill(batch)) => {
                self.slot.on_work();
                if let Err(refusal) = self.attach(batch.run).await {
                    return Ok(Err(refusal));
                }
                self.open_bytes += frame.len();
                self.waiting.push_back((batch, frame));
                self.refill();
            }
            Err(refusal) => return Ok(Err(refusal)),
        }
        Ok(Ok(()))
    }

    fn send(&mut self, writer: &mut FrameWriter, message: &FromGrantor) -> io::Result<()> {
        self.is_seated |= matches!(message, FromGrantor::Seat(_));
        match message {
            FromGrantor::Named { .. } => {
                self.slot.on_work();
                self.hold.release();
            }
            FromGrantor::Notice { notice, .. } if notice.answers.is_none() && notice.serial > 0 => {
                self.hold.before_notice(notice, self.replica.core.office.hold(), writer);
            }
            _ => self.hold.release(),
        }
        writer.push(message)
    }

    /// A query can be asked again, so its answer is dropped if the device leaves too much unread.
    fn keep(&mut self, id: u64, (position, mut result): Answer, allowance: &Allowance) {
        let mut bytes = serialized_size(&result).unwrap_or(0);
        if matches!(result, Ok(Reply::Answer(_))) && !allowance.has_room_for_answer(bytes) {
            self.replica.core.counters.overloaded.add(1);
            (result, bytes) = (Err(Refusal::Overloaded), 0);
        }
        self.answered_bytes += bytes;
        self.answered.push_back((id, bytes, (position, result)));
    }

    fn reply(&mut self, writer: &mut FrameWriter) -> io::Result<()> {
        let Some((id, bytes, (position, result))) = self.answered.pop_front() else {
            return Ok(());
        };
        self.answered_bytes -= bytes;
        self.send(writer, &FromGrantor::Reply { id, position, result }).or_else(|error| {
            let result = Err(Refusal::BadInput(format!("the answer cannot be sent: {error}")));
            writer.push(&FromGrantor::Reply { id, position, result })
        })
    }

    /// One stream, which costs a busy connection nothing until one of its parts is woken.
    fn rare_events(&self) -> SelectAll<BoxStream<'static, RareEvent>> {
        let outbox = self.outbox.clone();
        let broken = stream::once(async move { outbox.broken.notified().await });
        let rosters = changes(self.replica.core.roster.subscribe(), RareEvent::NewRoster);
        let checks = stream::repeat(SILENCE_LIMIT).then(sleep).map(|()| RareEvent::SilenceCheck);
        stream::select_all([broken.map(|()| RareEvent::Broken).boxed(), rosters, checks.boxed()])
    }

    fn detach(&mut self) {
        for run in self.runs.drain(..) {
            self.replica.core.office.attached.detach(self.device, run, &self.outbox);
        }
    }

    /// Has the notices of `run` sent to this connection.
    async fn attach(&mut self, run: RunId) -> Result<(), Refusal> {
        let (replica, device, office) = (self.replica, self.device, &self.replica.core.office);
        // Once a batch has been let through, the device is known for good.
        if self.runs.is_empty() {
            replica.while_in_majority(replica.admit(device, Required::Known)).await?;
        }
        if !self.runs.contains(&run) {
            office.attached.attach(device, run, &self.outbox);
            self.runs.push_back(run);
            if self.runs.len() > RUNS_PER_CONNECTION
                && let Some(oldest) = self.runs.pop_front()
            {
                office.attached.detach(device, oldest, &self.outbox);
            }
        }
        Ok(())
    }

    /// Brings the waiting batches to the office, or forwards them to the leader. With no leader they
    /// are dropped, and the peer is told to report again when there is one.
    fn refill(&mut self) {
        let (replica, device, office) = (self.replica, self.device, &self.replica.core.office);
        while self.queued.is_none()
            && let Some((batch, frame)) = self.waiting.pop_front()
        {
            self.open_bytes -= frame.len();
            let leader = replica.leader.borrow().map(|leader| leader.device);
            if let Some(leader) = leader.filter(|leader| *leader != replica.members.me()) {
                office.batches.push(leader, device, batch.run, frame);
            } else {
                self.outbox.expect_message();
                let batches = vec![(device, batch)];
                self.queued = office.take_in(Delivery { via: Via::Direct, batches });
            }
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.follows.iter().for_each(|cap| self.replica.subscribers.remove(*cap, &self.outbox));
        self.detach();
    }
}

fn welcome(replica: &Replica) -> FromGrantor {
    let (leader, state) = (*replica.leader.borrow(), replica.core.state.read());
    FromGrantor::Welcome { roster: state.head.roster(), position: state.position(), leader }
}

/// Gives `event` at once, and again whenever the watched value changes.
fn changes<T: Send + Sync + 'static>(
    mut watched: watch::Receiver<T>,
    event: RareEvent,
) -> BoxStream<'static, RareEvent> {
    watched.mark_changed();
    let next = move |mut watched: watch::Receiver<T>| async move {
        watched.changed().await.ok().map(|()| (event, watched))
    };
    stream::unfold(watched, next).boxed()
}

fn decode_frame(frame: &[u8]) -> Result<ToGrantor, Refusal> {
    match postcard::take_from_bytes(frame) {
        Ok((ToGrantor::Refill(batch), _)) if batch.reports.len() > limits::BATCH_LINES => {
            Err(Refusal::over_limit("lines in a refill batch", limits::BATCH_LINES))
        }
        Ok((ToGrantor::Refill(_), _)) if frame.len() > limits::BATCH_BYTES => {
            Err(Refusal::over_limit("bytes in a refill batch", limits::BATCH_BYTES))
        }
        Ok((message, [])) => Ok(message),
        _ => Err(Refusal::BadInput("a request is malformed".into())),
    }
}
