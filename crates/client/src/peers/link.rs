//! One connection to a serving peer, as readers see it. [`super::connection`] moves its frames.

use std::collections::{BTreeMap, VecDeque};
use std::future::Future;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use countdown_model::read::{Operation, ToPeer};
use countdown_model::{CapId, Refusal, limits};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::timing::MIN_SILENCE;

/// Most requests that one link holds, sent or not.
const MAX_REQUESTS: usize = 8 * limits::READS_IN_FLIGHT;
/// Hints that find this many frames ahead of them are dropped.
const MAX_HINTS: usize = 256;

/// A longer reply holds up the short ones behind it for milliseconds.
const MAX_SHORT_BYTES: u32 = 256 << 10;

/// The requests that wait on one connection, and how it fares.
pub struct Link {
    state: Mutex<State>,
    /// Wakes the connection's task: there is something to send, or the link was retired.
    pub work: Notify,
}

/// How a link fares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Dialing,
    /// Still dialing, and not to be relied on until the handshake ends.
    Doubtful,
    Up,
    Silent {
        since: Instant,
    },
    /// Closed with nothing owed.
    Closed,
    Failed {
        at: Instant,
    },
}

/// What one unit is asked for.
#[derive(Clone)]
pub struct Request {
    pub cap: CapId,
    pub operation: Operation,
    /// The number of a following capability's version.
    pub version: Option<u64>,
    pub tag: u64,
}

/// A reader's claim on one reply. Dropping it cancels the request.
pub struct Ticket {
    link: Arc<Link>,
    id: u64,
    signal: Option<oneshot::Receiver<Signal>>,
}

/// What happened to a request.
pub enum Event {
    Answered(Result<Bytes, Refusal>),
    /// The link's phase got worse. The ticket stays valid.
    Stalled,
    /// The peer has left this request unanswered. The ticket stays valid.
    Late(Lateness),
    /// The connection ended after the request was sent, so it may have cost a unit.
    Lost,
    /// The connection ended, or was never made, before the request was sent.
    Unsent,
}

/// How long a request has seen no progress.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lateness {
    /// Long enough for a ping, and the peer says that it is cut off from the grantors.
    CutOff,
    /// Longer than a peer lets a read wait.
    Overdue,
}

/// A request that has not been answered.
pub struct Pending {
    pub request: Request,
    /// When it was queued, and from then on when it was sent.
    pub since: Instant,
    pub cancelled: bool,
    sent: bool,
    lateness: Option<Lateness>,
    reader: oneshot::Sender<Signal>,
}

/// An event that is not final brings the channel for the next.
struct Signal(Event, Option<oneshot::Receiver<Signal>>);

struct State {
    phase: Phase,
    retired: bool,
    next_id: u64,
    pending: BTreeMap<u64, Pending>,
    /// Ids, among them some that were withdrawn since.
    unsent: VecDeque<u64>,
    /// Frames that get no reply.
    hints: Vec<ToPeer>,
    /// Capabilities whose reads have left. These follow the requests that are queued.
    releases: Vec<CapId>,
    on_wire: usize,
    /// When the latest ping or handshake that the peer has answered was sent.
    answered_send: Option<Instant>,
    /// A reader waits for an answer to something sent at this time or later.
    probe: Option<Instant>,
    used_at: Instant,
    /// When the oldest request was last served, or a long reply last grew. Requests behind those
    /// are only queued, however long they take.
    progress_at: Option<Instant>,
    served_short: bool,
    served_long_quickly: bool,
}

impl Request {
    pub fn is_long(&self) -> bool {
        matches!(self.operation, Operation::Read { length, .. } if length > MAX_SHORT_BYTES)
    }
}

impl Phase {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Closed | Self::Failed { .. })
    }
}

impl Link {
    pub fn new(phase: Phase, now: Instant) -> Self {
        let state = State {
            phase,
            retired: false,
            next_id: 0,
            pending: BTreeMap::new(),
            unsent: VecDeque::new(),
            hints: Vec::new(),
            releases: Vec::new(),
            on_wire: 0,
            answered_send: None,
            probe: None,
            used_at: now,
            progress_at: None,
            served_short: false,
            served_long_quickly: false,
        };
        Self { state: Mutex::new(state), work: Notify::new() }
    }

    /// Queues a request. Fails only if too many are waiting.
    pub fn submit(self: Arc<Self>, request: Request, now: Instant) -> Result<Ticket, Refusal> {
        let (reader, signal) = oneshot::channel();
        let mut state = self.state.lock();
        if state.pending.len() >= MAX_REQUESTS {
            return Err(Refusal::Unavailable(format!(
                "too many reads wait for one peer: the limit is {MAX_REQUESTS}; try later"
            )));
        }
        let id = state.next_id;
        state.next_id += 1;
        state.used_at = now;
        state.releases.retain(|cap| *cap != request.cap);
        if state.phase.has_ended() {
            reader.send(Signal(Event::Unsent, None)).ok();
        } else {
            let (cancelled, sent, lateness) = (false, false, None);
            let mut pending = Pending { request, since: now, cancelled, sent, lateness, reader };
            if !matches!(state.phase, Phase::Up | Phase::Dialing) {
                pending.warn(Event::Stalled);
            }
            state.pending.insert(id, pending);
            state.unsent.push_back(id);
        }
        let first = state.unsent.len() == 1;
        drop(state);
        if first {
            self.work.notify_one();
        }
        Ok(Ticket { link: self, id, signal: Some(signal) })
    }

    /// Queues a frame that may be lost without harm.
    pub fn hint(&self, message: ToPeer) {
        let mut state = self.state.lock();
        if state.hints.len() < MAX_HINTS {
            state.hints.push(message);
            self.work.notify_one();
        }
    }

    /// Tells the peer that the reads of `cap` have left, unless another comes before that is sent.
    pub fn release(&self, cap: CapId) {
        let mut state = self.state.lock();
        if state.releases.len() < MAX_HINTS {
            state.releases.push(cap);
            self.work.notify_one();
        }
    }

    /// Whether the peer has answered anything that was sent at `since` or later. If not, it is pinged.
    pub fn probe(&self, since: Instant) -> bool {
        let mut state = self.state.lock();
        let answered = state.answered_send >= Some(since);
        if !answered && state.probe < Some(since) {
            state.probe = Some(since);
            self.work.notify_one();
        }
        answered
    }

    pub fn phase(&self) -> Phase {
        self.state.lock().phase
    }

    /// Whether its short reads would gain if the long ones had a connection of their own.
    pub fn is_mixed(&self) -> bool {
        let state = self.state.lock();
        state.served_short && state.served_long_quickly
    }

    /// When the link was last used, if no reader waits on it.
    pub fn idle_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.pending.values().all(|pending| pending.reader.is_closed()).then_some(state.used_at)
    }

    /// Lets the link close as soon as it is owed nothing.
    pub fn retire(&self) {
        self.state.lock().retired = true;
        self.work.notify_one();
    }

    /// Ends the link now. Whoever still waits is told that the request was lost.
    pub fn close(&self) {
        self.enter(Phase::Closed);
        self.work.notify_one();
    }
}

/// What the connection's task calls.
impl Link {
    /// Changes the phase, and tells the readers if it got worse. An ended link stays ended.
    pub fn enter(&self, phase: Phase) {
        let mut state = self.state.lock();
        if state.phase.has_ended() {
            return;
        }
        state.phase = phase;
        match phase {
            Phase::Dialing | Phase::Up => {}
            Phase::Doubtful | Phase::Silent { .. } => {
                state.pending.values_mut().for_each(|pending| pending.warn(Event::Stalled));
            }
            Phase::Closed | Phase::Failed { .. } => {
                for pending in std::mem::take(&mut state.pending).into_values() {
                    let event = if pending.sent { Event::Lost } else { Event::Unsent };
                    pending.reader.send(Signal(event, None)).ok();
                }
            }
        }
    }

    /// Answers every request with the reason for which the peer did not take the connection.
    pub fn refuse_all(&self, refusal: &Refusal) {
        let pending = std::mem::take(&mut self.state.lock().pending);
        pending.into_values().for_each(|pending| pending.answer(Err(refusal.clone())));
    }

    /// Hands over every frame that may be sent now.
    pub fn drain(&self, now: Instant, mut send: impl FnMut(&ToPeer)) {
        let state = &mut *self.state.lock();
        state.hints.drain(..).for_each(|hint| send(&hint));
        while state.on_wire < limits::READS_IN_FLIGHT {
            let Some(id) = state.unsent.pop_front() else { break };
            let Some(pending) = state.pending.get_mut(&id) else { continue };
            (pending.sent, pending.since) = (true, now);
            state.on_wire += 1;
            let Request { cap, operation, version, .. } = pending.request.clone();
            send(&match version {
                None => ToPeer::Request { id, cap, operation },
                Some(version) => ToPeer::RequestIn { id, cap, operation, version },
            });
        }
        if state.unsent.is_empty() {
            state.releases.drain(..).for_each(|cap| send(&ToPeer::Release { cap }));
        }
    }

    /// Takes the request that a reply names, unless the peer made the id up.
    pub fn settle(&self, id: u64, served: bool, now: Instant) -> Option<Pending> {
        let mut state = self.state.lock();
        state.pending.get(&id).filter(|pending| pending.sent)?;
        if served && state.pending.first_key_value().is_some_and(|(first, _)| *first == id) {
            state.progress_at = Some(now);
        }
        if state.on_wire == limits::READS_IN_FLIGHT {
            self.work.notify_one();
        }
        state.on_wire -= 1;
        state.used_at = now;
        let pending = state.pending.remove(&id)?;
        if served && pending.request.is_long() {
            // On a slower link, a second connection's bytes would make the first seem silent.
            state.served_long_quickly = now - pending.since < MIN_SILENCE;
        } else {
            state.served_short |= served;
        }
        Some(pending)
    }

    /// The peer answered what was sent at `sent_at`. Returns whether a probe waited for that.
    pub fn on_answer(&self, sent_at: Instant) -> bool {
        let mut state = self.state.lock();
        state.answered_send = state.answered_send.max(Some(sent_at));
        state.probe.take_if(|since| *since <= sent_at).is_some()
    }

    pub fn is_probed(&self) -> bool {
        self.state.lock().probe.is_some()
    }

    /// A reply that has not all arrived has grown.
    pub fn note_progress(&self, now: Instant) {
        self.state.lock().progress_at = Some(now);
    }

    /// Warns, once, each reader that has seen no progress for `limit`. Returns when the next will have.
    pub fn warn_late(&self, lateness: Lateness, limit: Duration, now: Instant) -> Option<Instant> {
        let mut state = self.state.lock();
        if let Some(at) = state.progress_at.filter(|at| now - *at < limit) {
            return Some(at + limit);
        }
        for pending in state.pending.values_mut().filter(|it| it.lateness < Some(lateness)) {
            if now - pending.since < limit {
                return Some(pending.since + limit);
            }
            pending.lateness = Some(lateness);
            pending.warn(Event::Late(lateness));
        }
        None
    }

    pub fn has_requests_out(&self) -> bool {
        self.state.lock().on_wire > 0
    }

    /// Whether the peer owes a reply, or the pong for a probe.
    pub fn is_owed(&self) -> bool {
        let state = self.state.lock();
        state.on_wire > 0 || state.probe.is_some()
    }

    pub fn is_retired(&self) -> bool {
        self.state.lock().retired
    }

    /// Whether the connection is of no more use.
    pub fn is_spent(&self) -> bool {
        let state = self.state.lock();
        let drained =
            state.pending.is_empty() && state.hints.is_empty() && state.releases.is_empty();
        state.phase == Phase::Closed || (state.retired && drained)
    }
}

impl Pending {
    pub fn answer(self, result: Result<Bytes, Refusal>) {
        self.reader.send(Signal(Event::Answered(result), None)).ok();
    }

    fn warn(&mut self, event: Event) {
        let (reader, next) = oneshot::channel();
        std::mem::replace(&mut self.reader, reader).send(Signal(event, Some(next))).ok();
    }
}

impl Ticket {
    pub fn phase(&self) -> Phase {
        self.link.phase()
    }

    /// When the link last made progress toward this request.
    pub fn progress_at(&self) -> Option<Instant> {
        self.link.state.lock().progress_at
    }

    /// Withdraws the request if it is unsent, and otherwise asks the peer not to spend a unit on
    /// it. A reply that was already paid for still comes to this ticket.
    pub fn cancel(&self) {
        let state = &mut *self.link.state.lock();
        let Some(pending) = state.pending.get_mut(&self.id) else { return };
        if !pending.sent {
            state.pending.remove(&self.id);
            if state.unsent.len() > 2 * MAX_REQUESTS {
                state.unsent.retain(|id| state.pending.contains_key(id));
            }
        } else if !std::mem::replace(&mut pending.cancelled, true) {
            state.hints.push(ToPeer::Cancel { id: self.id });
            self.link.work.notify_one();
        }
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        let Some(signal) = &mut self.signal else { return Poll::Ready(Event::Lost) };
        let Signal(event, next) =
            ready!(Pin::new(signal).poll(context)).unwrap_or(Signal(Event::Lost, None));
        self.signal = next;
        Poll::Ready(event)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.signal.is_some() {
            self.cancel();
        }
    }
}
