//! One device's connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::{Call, FromGrantor, Leader, Reply, ToGrantor};
use countdown_model::{DeviceId, GroupId, Position, Refusal, RunId};
use countdown_wire::{Connection, FrameReader, FrameWriter};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::attached::Outbox;
use crate::calls::Need;
use crate::entry;
use crate::node::Node;
use crate::pushes::Pushes;
use crate::replica::Replica;

/// With more calls or bytes of calls than this unanswered, the connection is not read.
const OPEN_CALLS: usize = 512;
const OPEN_BYTES: usize = 1 << 20;
/// With more than this unsent, nothing more is taken on.
const UNSENT_BYTES: usize = 256 << 10;
/// More than the largest batch within [`countdown_model::limits::BATCH_LINES`].
const REFILL_BYTES: usize = 512 << 10;
/// Batches may wait for room up to this, so that pings and calls behind them are still read.
const HELD_BYTES: usize = 256 << 10;
const HELD_BATCHES: usize = 64;
const RUNS_PER_CONNECTION: usize = 8;
/// A device hangs up when it has no work, so one that is silent for this long has vanished.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);
const STATUS_WAIT: Duration = Duration::from_millis(50);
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
    let refusal = match (node.members(), node.replica()) {
        (Some(members), _) if members.group != group => Refusal::Denied(format!(
            "the grantors now form the group {}, not {group}; ask an administrator how to join it",
            members.group
        )),
        (_, None) => turn_away(node, &mut reader, &mut writer).await?,
        (_, Some(replica)) => {
            let (outbox, notices) = Outbox::new(serial);
            let (runs, held) = Default::default();
            let mut session = Session { node, replica: &replica, device, outbox, runs, held };
            let mut phases = node.phase.subscribe();
            let this = |other: &Arc<Replica>| Arc::ptr_eq(other, &replica);
            let stopped = phases.wait_for(|phase| !phase.replica.as_ref().is_some_and(this));
            // The set polls it only once it is woken, and so spares a lock that all connections share.
            let mut stopped = FuturesUnordered::from_iter([stopped.map(drop)]);
            tokio::select! {
                biased;
                _ = stopped.next() => return Ok(()),
                ended = session.run(seen, reader, &mut writer, notices) => ended?,
            }
        }
    };
    timeout(FAREWELL_LIMIT, writer.send(&FromGrantor::Closing(refusal))).await?
}

/// A grantor that is held back gives no welcome, but answers a call for its status.
async fn turn_away(
    node: &Node,
    reader: &mut FrameReader,
    writer: &mut FrameWriter,
) -> io::Result<Refusal> {
    let first = timeout(STATUS_WAIT, reader.message()).await;
    let status = node.status();
    let Some(trouble) = status.trouble.clone() else { return Ok(Refusal::NoMajority) };
    if let Ok(Ok(ToGrantor::Call { id, call: Call::Status })) = first {
        writer.push(&FromGrantor::Reply { id, position: 0, result: Ok(Reply::Status(status)) })?;
    }
    Ok(Refusal::Unavailable(format!("{}. One says: {trouble}", Refusal::NoMajority)))
}

struct Session<'a> {
    node: &'a Node,
    replica: &'a Replica,
    device: DeviceId,
    outbox: Arc<Outbox>,
    /// The runs attached through this connection, oldest first.
    runs: VecDeque<RunId>,
    /// Batches behind the one that waits for room.
    held: VecDeque<(RunId, Bytes)>,
}

/// What seldom happens to a connection.
#[derive(Clone, Copy)]
enum Rare {
    Broken,
    NewRoster,
    NewLeader,
    SilenceCheck,
}

/// Ends with the refusal that closes the connection, if there is one.
type Submission<'a> = BoxFuture<'a, Result<(), Refusal>>;

impl<'a> Session<'a> {
    /// Serves until there is a reason to close the connection.
    async fn run(
        &mut self,
        seen: Position,
        mut reader: FrameReader,
        writer: &mut FrameWriter,
        mut notices: mpsc::Receiver<FromGrantor>,
    ) -> io::Result<Refusal> {
        let (replica, device) = (self.replica, self.device);
        if *replica.core.position.borrow() < seen
            && let Err(refusal) = replica.patiently(replica.catch_up().map(Ok)).await
        {
            return Ok(refusal);
        }
        let (mut rare, mut received) = (self.rare_events(), reader.received());
        let (mut calls, mut call_bytes) = (FuturesUnordered::new(), 0);
        let mut refill = FuturesUnordered::<Submission>::new();
        let (mut pushes, mut watching) = (Pushes::default(), false);
        loop {
            while refill.is_empty()
                && let Some((run, frame)) = self.held.pop_front()
            {
                refill.extend(self.submit(run, frame));
            }
            let unsent = writer.pending();
            let can_send = unsent < UNSENT_BYTES;
            let can_take = self.can_hold() && calls.len() < OPEN_CALLS && call_bytes < OPEN_BYTES;
            tokio::select! {
                biased;
                Some(event) = rare.next() => match event {
                    Rare::Broken => {
                        return Ok(Refusal::Unavailable("notices were missed; connect again".into()));
                    }
                    Rare::NewRoster => {
                        let state = replica.core.state.read();
                        let (roster, position) = (state.head.roster(), state.position());
                        writer.push(&FromGrantor::Welcome { roster, position })?;
                    }
                    Rare::NewLeader => {
                        let leader = *replica.leader.borrow();
                        let leader = leader.map(|it| Leader { device: it.device, term: it.term });
                        writer.push(&FromGrantor::Leader(leader))?;
                    }
                    Rare::SilenceCheck => {
                        if std::mem::replace(&mut received, reader.received()) == reader.received() {
                            return Err(io::ErrorKind::TimedOut.into());
                        }
                    }
                },
                Some(notice) = notices.recv(), if can_send => {
                    pushes.on_notice(notice).try_for_each(|notice| writer.push(&notice))?;
                }
                Some((id, bytes, (position, result))) = calls.next(), if can_send && !calls.is_empty() => {
                    call_bytes -= bytes;
                    reply(writer, id, position, result)?;
                }
                flushed = writer.flush(), if unsent > 0 => flushed?,
                Some(submitted) = refill.next(), if !refill.is_empty() => if let Err(refusal) = submitted {
                    return Ok(refusal);
                },
                frame = reader.frame(), if can_send && can_take => {
                    if frame.is_err() {
                        // Closing thousands of connections in a row would hold up refills.
                        self.node.departures.clone().take(async {}).await;
                    }
                    let frame = frame?;
                    let message = entry::decode_frame(&frame);
                    if let Ok(ToGrantor::Refill(batch)) = &message {
                        self.held.push_back((batch.run, frame));
                        pushes.on_batch();
                        continue;
                    }
                    // A peer whose answer is late pings, so no push is held for long.
                    pushes.release().try_for_each(|notice| writer.push(&notice))?;
                    match message {
                        Ok(ToGrantor::Ping) => writer.push(&FromGrantor::Pong {
                            in_majority: replica.in_majority(),
                            is_leader: replica.is_leader(),
                        })?,
                        Ok(ToGrantor::WatchLeader) => if !std::mem::replace(&mut watching, true) {
                            rare.push(changes(replica.leader.subscribe(), Rare::NewLeader));
                        },
                        Ok(ToGrantor::Detach) => {
                            // The peer reports every line again where it has gone.
                            self.held.clear();
                            self.detach();
                        }
                        Ok(ToGrantor::Call { id, call }) => {
                            let bytes = frame.len();
                            call_bytes += bytes;
                            let answer = replica.answer(device, call, frame);
                            calls.push(answer.map(move |answer| (id, bytes, answer)));
                        }
                        Ok(ToGrantor::Refill(_)) => {}
                        Err(refusal) => return Ok(refusal),
                    }
                }
            }
        }
    }

    /// One stream, which costs a busy connection nothing until one of its parts is woken.
    fn rare_events(&self) -> SelectAll<BoxStream<'static, Rare>> {
        let outbox = self.outbox.clone();
        let broken = stream::once(async move { outbox.broken.notified().await });
        let rosters = changes(self.replica.core.roster.subscribe(), Rare::NewRoster);
        let checks = stream::repeat(SILENCE_LIMIT).then(sleep).map(|()| Rare::SilenceCheck);
        stream::select_all([broken.map(|()| Rare::Broken).boxed(), rosters, checks.boxed()])
    }

    fn detach(&mut self) {
        for run in self.runs.drain(..) {
            self.replica.core.attached.detach(self.device, run, &self.outbox);
        }
    }

    fn can_hold(&self) -> bool {
        let bytes = self.held.iter().map(|(_, frame)| frame.len()).sum::<usize>();
        self.held.len() < HELD_BATCHES && bytes < HELD_BYTES
    }

    /// Passes a batch on at once if it can, or else returns the wait for that.
    fn submit(&mut self, run: RunId, frame: Bytes) -> Option<Submission<'a>> {
        let (replica, device) = (self.replica, self.device);
        // Once a batch has been let through, the device is known for good.
        let first = self.runs.is_empty();
        if !self.runs.contains(&run) {
            replica.core.attached.attach(device, run, &self.outbox);
            self.runs.push_back(run);
            if self.runs.len() > RUNS_PER_CONNECTION
                && let Some(oldest) = self.runs.pop_front()
            {
                replica.core.attached.detach(device, oldest, &self.outbox);
            }
        }
        if !first && frame.len() <= REFILL_BYTES && replica.core.refills.try_submit(device, &frame)
        {
            return None;
        }
        Some(Box::pin(replica.patiently(async move {
            if frame.len() > REFILL_BYTES {
                return Err(Refusal::over_limit("bytes in a refill batch", REFILL_BYTES));
            }
            if first {
                replica.admit(device, Need::Known).await?;
            }
            replica.core.refills.submit(device, frame, None).await;
            Ok(())
        })))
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
    event: Rare,
) -> BoxStream<'static, Rare> {
    watched.mark_changed();
    let next = move |mut watched: watch::Receiver<T>| async move {
        watched.changed().await.ok().map(|()| (event, watched))
    };
    stream::unfold(watched, next).boxed()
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
