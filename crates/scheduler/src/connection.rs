//! The requests on one connection, and the frames that wait to leave by it.

use std::collections::VecDeque;
use std::time::Instant;

use countdown_model::limits;
use countdown_model::read::ToPeer;

use crate::peer::PeerId;
use crate::read::ReadId;
use crate::silence::SilenceTimer;

/// Hints that find this many frames ahead of them are dropped.
const MAX_HINTS: usize = 256;

/// One connection to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId {
    pub peer: PeerId,
    pub(crate) number: u64,
}

/// What to write. `R` is what the caller submitted with the read.
pub enum Frame<'a, R> {
    Request(u64, &'a R),
    Message(&'a ToPeer),
}

/// The request that a reply has answered.
pub struct Settled<R> {
    pub payload: R,
    pub sent_at: Instant,
    /// Its read had moved to another peer, or ended.
    pub is_abandoned: bool,
    /// The read's caller must now judge the reply, and then finish or resume the read.
    pub is_wanted: bool,
}

pub struct Connection<R> {
    pub number: u64,
    pub purpose: Purpose,
    pub dialed_at: Instant,
    /// `None` until the handshake ends.
    pub timer: Option<SilenceTimer>,
    pub silent_since: Option<Instant>,
    /// When it was dialed, or last ended a silence.
    pub spoke_at: Instant,
    /// When it last brought a long reply.
    pub long_at: Instant,
    /// By id. The first `sent` have left.
    pub requests: VecDeque<Request<R>>,
    pub sent: usize,
    /// Frames that get no reply: those that go before the waiting requests, and after them.
    before: Vec<ToPeer>,
    pub after: Vec<ToPeer>,
    /// A read waits for its next pong.
    pub is_probed: bool,
    /// The peer is about to stop, and waits for [`Self::part`].
    pub owes_parting: bool,
    pub used_at: Instant,
    /// The peer has sent a whole frame.
    pub has_answered: bool,
    /// When part of the next frame was first seen.
    pub frame_began: Option<Instant>,
    /// The bytes of that frame that have yet to be timed, and since when they have come.
    pub untimed: (u64, Instant),
    /// When a frame that is slow to arrive last grew. Every request may be behind that.
    pub grew_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Main,
    /// A further connection, for long reads.
    Extra,
    /// It lives on only for the replies that it is owed.
    Retired,
}

pub struct Request<R> {
    pub id: u64,
    pub read: ReadId,
    pub payload: R,
    pub bytes: u32,
    pub is_long: bool,
    /// Its peer may decline it.
    pub is_optional: bool,
    /// Its read will go to no other peer.
    pub insists: bool,
    /// When it was queued, and from then on when it was sent.
    pub since: Instant,
    /// When the request before it was served. Those behind are only queued, however long they take.
    pub advanced_at: Option<Instant>,
    pub is_cancelled: bool,
}

impl<R> Connection<R> {
    pub fn new(number: u64, purpose: Purpose, now: Instant) -> Self {
        Self {
            number,
            purpose,
            dialed_at: now,
            timer: None,
            silent_since: None,
            spoke_at: now,
            long_at: now,
            requests: VecDeque::new(),
            sent: 0,
            before: Vec::new(),
            after: Vec::new(),
            is_probed: false,
            owes_parting: false,
            used_at: now,
            has_answered: false,
            frame_began: None,
            untimed: (0, now),
            grew_at: now,
        }
    }

    pub fn is_up(&self) -> bool {
        self.timer.is_some() && self.purpose != Purpose::Retired
    }

    /// Whether the peer owes a reply, or the pong for a probe.
    pub fn is_owed(&self) -> bool {
        self.sent > 0 || self.is_probed
    }

    /// When it was last used, if no read waits on it.
    pub fn idle_since(&self) -> Option<Instant> {
        self.requests.iter().all(|it| it.is_cancelled).then_some(self.used_at)
    }

    pub fn is_spent(&self) -> bool {
        self.purpose == Purpose::Retired && self.requests.is_empty() && self.after.is_empty()
    }

    pub fn long_bytes(&self) -> u64 {
        self.requests.iter().filter(|it| it.is_long).map(|it| u64::from(it.bytes)).sum()
    }

    /// Whether the answer to what was sent then shows the peer's delay, and not a silence or the reader's own long replies.
    pub fn is_clear_since(&self, sent_at: Instant) -> bool {
        self.spoke_at.max(self.long_at) <= sent_at
    }

    pub fn ping(&mut self) {
        self.before.push(ToPeer::Ping);
    }

    /// Tells a leaving peer that the requests which are queued are the last that it need wait for.
    pub fn part(&mut self) {
        self.owes_parting = false;
        self.after.push(ToPeer::Moved);
    }

    /// Queues a frame that may be lost without harm. A release follows the requests that are queued.
    pub fn hint(&mut self, message: ToPeer) {
        let is_last = matches!(message, ToPeer::Release { .. });
        let queue = if is_last { &mut self.after } else { &mut self.before };
        if queue.len() < MAX_HINTS {
            queue.push(message);
        }
    }

    /// Hands over every frame that may be sent now.
    pub fn drain(&mut self, now: Instant, mut send: impl FnMut(Frame<'_, R>)) {
        let Some(timer) = &mut self.timer else { return };
        let end = self.requests.len().min(limits::READS_IN_FLIGHT);
        if self.sent < end || self.is_probed {
            let pings = timer.wants_ping(self.is_probed, now);
            self.before.extend(pings.then_some(ToPeer::Ping));
            if self.sent == 0 && (pings || !self.is_probed) {
                timer.restart_quiet(now);
            }
        }
        self.before.drain(..).for_each(|it| send(Frame::Message(&it)));
        for request in self.requests.range_mut(self.sent..end) {
            request.since = now;
            if request.is_optional {
                send(Frame::Message(&ToPeer::Optional));
            }
            if request.insists {
                send(Frame::Message(&ToPeer::Insist));
            }
            send(Frame::Request(request.id, &request.payload));
        }
        self.sent = end;
        if end == self.requests.len() {
            self.after.drain(..).for_each(|it| send(Frame::Message(&it)));
        }
    }

    /// Withdraws the request if it is unsent, and otherwise asks the peer not to spend a unit on it.
    /// Returns whether a reply will still come.
    pub fn cancel(&mut self, id: u64) -> bool {
        let Some(at) = self.position(id) else { return false };
        if at >= self.sent {
            self.requests.remove(at);
        } else if !std::mem::replace(&mut self.requests[at].is_cancelled, true) {
            self.before.push(ToPeer::Cancel { id });
        }
        at < self.sent
    }

    /// Takes the request that a reply names, unless the peer made the id up.
    pub fn settle(&mut self, id: u64, is_served: bool, now: Instant) -> Option<Request<R>> {
        let at = self.position(id).filter(|at| *at < self.sent)?;
        let request = self.requests.remove(at)?;
        (self.sent, self.used_at) = (self.sent - 1, now);
        if request.is_long {
            self.long_at = now;
        }
        if let Some(next) = self.requests.get_mut(at) {
            let inherited = next.advanced_at.max(request.advanced_at);
            next.advanced_at = if is_served { Some(now) } else { inherited };
        }
        Some(request)
    }

    /// Each request, with when the connection last made progress toward it, if it has.
    pub fn progress(&self) -> impl Iterator<Item = (&Request<R>, Option<Instant>)> {
        self.requests.iter().scan(self.grew_at, |latest, request| {
            *latest = request.advanced_at.map_or(*latest, |at| at.max(*latest));
            Some((request, Some(*latest).filter(|at| *at > request.since)))
        })
    }

    /// The read that a request is for, unless the peer made the id up.
    pub fn read_of(&self, id: u64) -> Option<ReadId> {
        Some(self.requests[self.position(id)?].read)
    }

    fn position(&self, id: u64) -> Option<usize> {
        self.requests.binary_search_by_key(&id, |it| it.id).ok()
    }
}
