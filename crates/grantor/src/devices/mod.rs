//! One device's connection.

mod entry;
mod frames;
mod rare;

use std::collections::{BTreeSet, VecDeque};
use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::command::Command;
use countdown_model::distance::Millis;
use countdown_model::group::{Call, FromGrantor, Reply, ToGrantor};
use countdown_model::refill::Batch;
use countdown_model::{CapId, DeviceId, GroupId, Position, Refusal, Release, RunId, limits};
use countdown_wire::{Connection, FrameReader, FrameWriter};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll, StreamExt};
use tokio::time::timeout;

use self::entry::{catch_up_with, turn_away, wait_for_replica};
use self::frames::{decode_frame, id_of_call, too_new_for_this};
use self::rare::{RareEvent, changes, every};
use crate::access::Required;
use crate::calls::Turn;
use crate::checks::waiting::Asked;
use crate::contacts::Visit;
use crate::device_memory::{Charge, MemoryUse};
use crate::hold::Hold;
use crate::node::Node;
use crate::occupancy::Slot;
use crate::office::{Delivery, Outbox, Queued, Via};
use crate::replica::Replica;

/// With more calls and batches than this unanswered, or more bytes of them, the connection is not read.
const OPEN_CALLS: usize = 512;
const OPEN_BYTES: usize = 1 << 20;
/// A key that the group does not know gets this long to show an invitation, with this many calls open.
const STRANGER_LIMIT: Duration = Duration::from_secs(10);
const STRANGER_CALLS: usize = 4;
/// With more than this unsent, nothing more is taken on.
const UNSENT_BYTES: usize = 256 << 10;
const RUNS_PER_CONNECTION: usize = 8;
/// An idle device still pings, so one that is silent for this long has vanished.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);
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
    let status_call = wait_for_replica(node, &mut reader).await;
    let refusal = match (node.members(), node.replica().filter(|_| status_call.is_none())) {
        (Some(members), _) if members.group != group => Refusal::Denied(format!(
            "the grantors now form the group {}, not {group}; ask an administrator how to join it",
            members.group
        )),
        (_, None) => turn_away(node, status_call, &mut writer)?,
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
                watches_leader: None,
                runs: VecDeque::new(),
                is_seated: false,
                distance: None,
                told_majority: None,
                invitation: None,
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
    /// `None` until it first does.
    watches_leader: Option<bool>,
    /// The runs attached through this connection, oldest first.
    runs: VecDeque<RunId>,
    /// One of them was sent to a merger, so the connection is in use although it only pings.
    is_seated: bool,
    /// What the device has said of its distance, until the group knows the device.
    distance: Option<Millis>,
    /// What it was last told of the distance to a majority, once it has made a check.
    told_majority: Option<Millis>,
    /// The secret that it last asked to join with.
    invitation: Option<[u8; 32]>,
    /// The capabilities whose new versions it is sent, which is a use too.
    follows: BTreeSet<CapId>,
    /// Unanswered calls, each with its id and size.
    calls: FuturesUnordered<BoxFuture<'a, (u64, usize, Answer)>>,
    /// Encoded replies that wait for the device to read earlier ones.
    answered: VecDeque<Box<[u8]>>,
    answered_bytes: usize,
    turn: Turn,
    /// A batch that waits its turn in the office, and those behind it.
    queued: Option<Queued>,
    waiting: VecDeque<(Batch, Bytes)>,
    /// The size of both together.
    open_bytes: usize,
}

type Answer = (Position, Result<Reply, Refusal>);

impl<'a> Session<'a> {
    /// Serves until there is a reason to close the connection.
    async fn run(
        &mut self,
        seen: Position,
        mut reader: FrameReader,
        writer: &mut FrameWriter,
    ) -> io::Result<Refusal> {
        let (replica, outbox) = (self.replica, self.outbox.clone());
        if let Err(refusal) = catch_up_with(replica, seen).await {
            return Ok(refusal);
        }
        self.rare = self.rare_events();
        let mut memory = self.node.device_memory.of(self.device);
        let (mut received, mut is_known) = (reader.received(), self.is_known());
        if !is_known {
            self.rare.push(every(STRANGER_LIMIT, RareEvent::StrangerCheck));
        }
        loop {
            is_known = is_known || self.is_known();
            let open_calls = if is_known { OPEN_CALLS } else { STRANGER_CALLS };
            if is_known {
                if let Some(distance) = self.distance.take() {
                    replica.queries.distances.set(self.device, distance);
                }
                reader.set_limit(limits::FRAME_BYTES);
            }
            memory.set_unsent(writer.pending() + self.answered_bytes);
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
                    RareEvent::NewRequirement => {
                        let (required, position) = *replica.core.required.borrow();
                        if let Some(release) = required {
                            self.send(writer, &FromGrantor::Required { release, position })?;
                        }
                        if let (Err(refusal), false) = (self.require_recent(), self.follows.is_empty()) {
                            return Ok(refusal);
                        }
                    }
                    RareEvent::NewLeader if self.watches_leader == Some(false) => {}
                    RareEvent::NewLeader => self.send(writer, &FromGrantor::Leader(*replica.leader.borrow()))?,
                    RareEvent::StrangerCheck if self.is_known() || self.is_invited() => {}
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
                    self.keep(id, answer, &memory);
                }
                Some(()) = OptionFuture::from(self.queued.as_mut()) => {
                    self.queued = None;
                    self.refill();
                }
                frame = memory.frame(&mut reader), if can_send && can_take => {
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
        if self.visit.is_none() && self.replica.judge(self.device, Required::Known).is_ok() {
            self.visit = Some(self.node.contacts.visit(self.device, self.release));
        }
        self.visit.is_some()
    }

    /// An older program may only ask for the status, and settle and end its run.
    fn require_recent(&self) -> Result<(), Refusal> {
        self.release.meets(self.replica.core.required.borrow().0)
    }

    fn is_invited(&self) -> bool {
        self.invitation.is_some_and(|secret| self.replica.may_join(self.device, &secret).is_ok())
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
                if self.is_seated || !self.follows.is_empty() {
                    self.slot.on_work();
                }
                let (in_majority, in_step) = (replica.in_majority(), replica.is_in_step());
                let leader = *replica.leader.borrow();
                if self.told_majority.is_some() {
                    self.tell_majority_distance(writer)?;
                }
                self.send(writer, &FromGrantor::Pong { in_majority, in_step, leader })?;
            }
            Ok(ToGrantor::WatchLeader) => {
                if self.watches_leader.replace(true).is_none() {
                    self.rare.push(changes(replica.leader.subscribe(), RareEvent::NewLeader));
                }
            }
            Ok(ToGrantor::UnwatchLeader) => {
                self.watches_leader = self.watches_leader.and(Some(false))
            }
            Ok(ToGrantor::Follow(_)) if let Err(refusal) = self.require_recent() => {
                return Ok(Err(refusal));
            }
            Ok(ToGrantor::Call { id, call })
                if !matches!(call, Call::Status | Call::Command(_, Command::EndRun { .. }))
                    && let Err(refusal) = self.require_recent() =>
            {
                self.refuse(writer, id, refusal)?
            }
            Err(_)
                if self.release > Release::THIS
                    && let Some(id) = id_of_call(&frame) =>
            {
                self.refuse(writer, id, too_new_for_this(self.release))?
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
                if self.told_majority.is_none() {
                    self.tell_majority_distance(writer)?;
                }
                replica.check(Asked { device: self.device, check, outbox: self.outbox.clone() });
            }
            Ok(ToGrantor::Serving) => replica.queries.arrivals.add(self.device, &self.outbox),
            Ok(ToGrantor::Distance(distance)) => self.distance = Some(distance),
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
                if let Call::Command(_, Command::Join { secret }) = call {
                    self.invitation = Some(secret);
                }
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
                self.hold.pulses = batch.pulses;
                self.open_bytes += frame.len();
                self.waiting.push_back((batch, frame));
                self.refill();
            }
            Err(refusal) => return Ok(Err(refusal)),
        }
        Ok(Ok(()))
    }

    /// Sends it only if it has changed. A grantor with no majority declines checks, which says more.
    fn tell_majority_distance(&mut self, writer: &mut FrameWriter) -> io::Result<()> {
        let told = *self.told_majority.get_or_insert_default();
        let Some(news) =
            self.replica.majority_distance().map(Millis::from).filter(|it| *it != told)
        else {
            return Ok(());
        };
        self.told_majority = Some(news);
        self.send(writer, &FromGrantor::MajorityDistance(news))
    }

    fn refuse(&mut self, writer: &mut FrameWriter, id: u64, refusal: Refusal) -> io::Result<()> {
        let position = *self.replica.core.position.borrow();
        self.send(writer, &FromGrantor::Reply { id, position, result: Err(refusal) })
    }

    fn send(&mut self, writer: &mut FrameWriter, message: &FromGrantor) -> io::Result<()> {
        self.is_seated |= matches!(message, FromGrantor::Seat(_));
        match message {
            FromGrantor::Named { .. } => {
                self.slot.on_work();
                self.hold.release();
            }
            FromGrantor::Checked(answer) => {
                self.hold.before_checked(Duration::from_micros(answer.gap_us.into()))
            }
            FromGrantor::Notice { notice, .. } => {
                self.hold.before_notice(notice, self.replica.core.office.hold(), writer);
            }
            _ => self.hold.release(),
        }
        writer.push(message)
    }

    /// A query can be asked again, so its answer is dropped if the device leaves too much unread.
    fn keep(&mut self, id: u64, (position, result): Answer, memory: &MemoryUse) {
        let encode = |result| {
            let reply = FromGrantor::Reply { id, position, result };
            postcard::to_stdvec(&reply).expect("a reply is plain data")
        };
        let (is_answer, mut frame) = (matches!(result, Ok(Reply::Answer(_))), encode(result));
        if frame.len() > limits::FRAME_BYTES {
            frame = encode(Err(Refusal::over_limit("bytes in an answer", limits::FRAME_BYTES)));
        } else if is_answer && !memory.has_room_for_answer(frame.len()) {
            self.replica.core.counters.overloaded.add(1);
            frame = encode(Err(Refusal::Overloaded));
        }
        self.answered_bytes += frame.len();
        self.answered.push_back(frame.into());
    }

    fn reply(&mut self, writer: &mut FrameWriter) -> io::Result<()> {
        let Some(frame) = self.answered.pop_front() else { return Ok(()) };
        self.answered_bytes -= frame.len();
        self.hold.release();
        writer.push_bytes(&(), &frame)
    }

    /// One stream, which costs a busy connection nothing until one of its parts is woken.
    fn rare_events(&self) -> SelectAll<BoxStream<'static, RareEvent>> {
        let outbox = self.outbox.clone();
        let broken = stream::once(async move { outbox.broken.notified().await });
        let rosters = changes(self.replica.core.roster.subscribe(), RareEvent::NewRoster);
        let checks = every(SILENCE_LIMIT, RareEvent::SilenceCheck);
        let required = changes(self.replica.core.required.subscribe(), RareEvent::NewRequirement);
        stream::select_all([broken.map(|()| RareEvent::Broken).boxed(), rosters, checks, required])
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
        self.replica.queries.arrivals.remove(self.device, &self.outbox);
        self.detach();
    }
}

fn welcome(replica: &Replica) -> FromGrantor {
    let (leader, applied) = (*replica.leader.borrow(), replica.core.applied());
    FromGrantor::Welcome { roster: applied.roster.clone(), position: applied.position, leader }
}
