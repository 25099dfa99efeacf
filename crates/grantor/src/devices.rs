//! One device's connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::{Call, FromGrantor, Leader, Reply, ToGrantor};
use countdown_model::refill::Batch;
use countdown_model::{DeviceId, GroupId, Position, Refusal, RunId, limits};
use countdown_wire::{Connection, FrameReader, FrameWriter};
use futures::FutureExt;
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll, StreamExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::access::Required;
use crate::node::Node;
use crate::occupancy::Slot;
use crate::office::Outbox;
use crate::replica::Replica;

/// With more calls and batches than this unanswered, or more bytes of them, the connection is not read.
const OPEN_CALLS: usize = 512;
const OPEN_BYTES: usize = 1 << 20;
/// With more than this unsent, nothing more is taken on.
const UNSENT_BYTES: usize = 256 << 10;
/// More than the largest batch within [`limits::BATCH_LINES`], with its claims.
const REFILL_BYTES: usize = 1 << 20;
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
) -> io::Result<()> {
    let Connection { remote: device, mut reader, mut writer } = connection;
    let first = wait_for_replica(node, &mut reader).await;
    let refusal = match (node.members(), node.replica().filter(|_| first.is_none())) {
        (Some(members), _) if members.group != group => Refusal::Denied(format!(
            "the grantors now form the group {}, not {group}; ask an administrator how to join it",
            members.group
        )),
        (_, None) => turn_away(node, first, &mut writer)?,
        (_, Some(replica)) => {
            let outbox = Outbox::new(serial);
            let runs = VecDeque::new();
            let slot = node.occupancy.admit();
            let mut session =
                Session { node, replica: &replica, device, slot: &slot, outbox, runs };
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
    slot: &'a Slot<'a>,
    outbox: Arc<Outbox>,
    /// The runs attached through this connection, oldest first.
    runs: VecDeque<RunId>,
}

/// What seldom happens to a connection.
#[derive(Clone, Copy)]
enum RareEvent {
    Broken,
    NewRoster,
    NewLeader,
    SilenceCheck,
}

impl Session<'_> {
    /// Serves until there is a reason to close the connection.
    async fn run(
        &mut self,
        seen: Position,
        mut reader: FrameReader,
        writer: &mut FrameWriter,
    ) -> io::Result<Refusal> {
        let (replica, device, outbox) = (self.replica, self.device, self.outbox.clone());
        if *replica.core.position.borrow() < seen
            && let Err(refusal) = replica.while_in_majority(replica.catch_up().map(Ok)).await
        {
            return Ok(refusal);
        }
        let (mut rare, mut received) = (self.rare_events(), reader.received());
        let (mut calls, mut open_bytes) = (FuturesUnordered::new(), 0);
        // Batches that wait for room in the office, and the turn of the first.
        let (mut waiting, mut turn) = (VecDeque::<(Batch, Bytes)>::new(), FuturesUnordered::new());
        let (office, mut watching) = (&replica.core.office, false);
        loop {
            let unsent = writer.pending();
            let can_send = unsent < UNSENT_BYTES;
            let can_take = calls.len() + waiting.len() < OPEN_CALLS && open_bytes < OPEN_BYTES;
            if turn.is_empty() && !waiting.is_empty() {
                turn.push(office.turn());
            }
            tokio::select! {
                biased;
                Some(event) = rare.next() => match event {
                    RareEvent::Broken => {
                        return Ok(Refusal::Unavailable("notices were missed; connect again".into()));
                    }
                    RareEvent::NewRoster => {
                        let state = replica.core.state.read();
                        let (roster, position) = (state.head.roster(), state.position());
                        writer.push(&FromGrantor::Welcome { roster, position })?;
                    }
                    RareEvent::NewLeader => {
                        let leader = *replica.leader.borrow();
                        let leader = leader.map(|it| Leader { device: it.device, term: it.term });
                        writer.push(&FromGrantor::Leader(leader))?;
                    }
                    RareEvent::SilenceCheck => {
                        if std::mem::replace(&mut received, reader.received()) == reader.received() {
                            return Err(io::ErrorKind::TimedOut.into());
                        }
                    }
                },
                notice = outbox.next(), if can_send => writer.push(&notice)?,
                Some((id, bytes, (position, result))) = calls.next(), if can_send && !calls.is_empty() => {
                    open_bytes -= bytes;
                    reply(writer, id, position, result)?;
                }
                Some(_turn) = turn.next(), if !turn.is_empty() => {
                    if let Some((batch, frame)) = waiting.pop_front() {
                        open_bytes -= frame.len();
                        self.refill(&batch, frame);
                    }
                }
                frame = reader.frame(), if can_send && can_take => {
                    if frame.is_err() {
                        // Closing thousands of connections in a row would hold up refills.
                        self.node.departures.clone().take(async {}).await;
                    }
                    let frame = frame?;
                    match decode_frame(&frame) {
                        Ok(ToGrantor::Ping) => writer.push(&FromGrantor::Pong {
                            in_majority: replica.in_majority(),
                            is_leader: replica.is_leader(),
                        })?,
                        Ok(ToGrantor::WatchLeader) => if !std::mem::replace(&mut watching, true) {
                            rare.push(changes(replica.leader.subscribe(), RareEvent::NewLeader));
                        },
                        Ok(ToGrantor::Detach) => {
                            // The peer reports every line again where it has gone.
                            self.detach();
                            open_bytes -= waiting.drain(..).map(|(_, it)| it.len()).sum::<usize>();
                            turn.clear();
                        }
                        Ok(ToGrantor::Call { id, call }) => {
                            self.slot.on_work();
                            let bytes = frame.len();
                            open_bytes += bytes;
                            let answer = replica.answer(device, call, bytes);
                            calls.push(answer.map(move |answer| (id, bytes, answer)));
                        }
                        Ok(ToGrantor::Refill(batch)) => {
                            self.slot.on_work();
                            if let Err(refusal) = self.attach(batch.run).await {
                                return Ok(refusal);
                            }
                            if waiting.is_empty() && office.has_room() {
                                self.refill(&batch, frame);
                            } else {
                                open_bytes += frame.len();
                                waiting.push_back((batch, frame));
                            }
                        }
                        Err(refusal) => return Ok(refusal),
                    }
                }
                // Last, so that all that has arrived is answered in one write.
                flushed = writer.flush(), if unsent > 0 => flushed?,
            }
        }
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

    /// Answers a batch as the leader, or relays it to the leader. With no leader it is dropped, and
    /// the peer is told to report again when there is one.
    fn refill(&self, batch: &Batch, frame: Bytes) {
        let (replica, device, office) = (self.replica, self.device, &self.replica.core.office);
        self.outbox.expect_notice();
        if !office.refill(device, batch, None)
            && let Some(leader) = replica.leader.borrow().map(|leader| leader.device)
            && leader != replica.members.me()
        {
            office.batches.push(leader, device, batch.run, frame);
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.detach();
    }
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
        Ok((ToGrantor::Refill(_), _)) if frame.len() > REFILL_BYTES => {
            Err(Refusal::over_limit("bytes in a refill batch", REFILL_BYTES))
        }
        Ok((message, [])) => Ok(message),
        _ => Err(Refusal::BadInput("a request is malformed".into())),
    }
}

fn reply(
    writer: &mut FrameWriter,
    id: u64,
    position: Position,
    result: Result<Reply, Refusal>,
) -> io::Result<()> {
    writer.push(&FromGrantor::Reply { id, position, result }).or_else(|error| {
        let result = Err(Refusal::BadInput(format!("the answer cannot be sent: {error}")));
        writer.push(&FromGrantor::Reply { id, position, result })
    })
}
