//! A link's connections: one to each grantor at most, and the dials that make them.

use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::{Endpoint, FromGrantor, ToGrantor};
use countdown_model::{Backoff, DeviceId};
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::dial::Dialed;
use super::health::Health;
use crate::{Connection, Rank, Step, decode};

const REDIAL: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
/// A link whose work waits for a grantor dials it this many times as often.
const URGENCY: u32 = 5;
/// How long a link with no work stays away from a full grantor, where it would only evict another.
const AFTER_EVICTION: Duration = Duration::from_secs(60);
/// How long a device gives its first open dial before it adds another, and then each later one. The
/// first is as long as a stall of 250 ms allows, since in a crowd most second dials only add work.
const STAGGER: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(400)];

/// The group's members, in the order in which this link tries them.
#[derive(Default)]
pub struct Grantors {
    pub all: Vec<Grantor>,
    /// When a device may next dial. It waits in few queues at a time, so as not to add to a crowd.
    next_dial: Option<Instant>,
}

pub struct Grantor {
    pub endpoint: Endpoint,
    pub open: Option<Open>,
    dial: Option<BoxFuture<'static, Dialed>>,
    /// When it last failed, and how long to wait after that.
    failure: Option<(Instant, Duration)>,
    redial: Backoff,
    /// When it evicted this link, unless there has been work since.
    pub evicted: Option<Instant>,
}

/// A connection that its grantor has welcomed.
pub struct Open {
    pub connection: Connection,
    pub health: Health,
    /// The grantor has been asked to say who leads.
    watching: bool,
    received: u64,
}

/// What happened at one grantor.
pub enum Event {
    Dialed(Dialed),
    Message(FromGrantor),
    Lost(io::Error),
}

/// Which connections the link needs.
#[derive(Clone, Copy, PartialEq)]
pub enum Want {
    /// Only this one, or none.
    Only(Option<DeviceId>),
    /// A device looks for a grantor, or a better one. Its first dial has this rank.
    Search(Rank),
    /// A serving peer stays connected to all, so that it can move without a handshake.
    All,
}

impl Grantors {
    /// Keeps the connections to those that are still `members`. `random` picks whom to try first.
    pub fn set(&mut self, members: &[Endpoint], random: u64) {
        let mut old = std::mem::take(&mut self.all);
        for member in members {
            let known = old.extract_if(.., |old| old.endpoint.device == member.device).next();
            self.all.push(match known {
                Some(known) if known.endpoint == *member => known,
                moved => Grantor {
                    endpoint: member.clone(),
                    open: moved.and_then(|moved| moved.open),
                    dial: None,
                    failure: None,
                    redial: REDIAL,
                    evicted: None,
                },
            });
        }
        self.all.rotate_left(random as usize % members.len().max(1));
    }

    pub fn open(&mut self, device: Option<DeviceId>) -> Option<&mut Open> {
        self.all.iter_mut().find(|grantor| Some(grantor.endpoint.device) == device)?.open.as_mut()
    }

    /// The link has work, which is worth a place at a full grantor.
    pub fn on_work(&mut self) {
        self.all.iter_mut().for_each(|grantor| grantor.evicted = None);
    }

    /// The best open connection. `current` wins a tie.
    pub fn best(&self, current: Option<DeviceId>, spare_leader: bool) -> Option<DeviceId> {
        let merit = |open: &&Open| {
            let spares = spare_leader && open.health.spares_the_leader();
            (spares, open.health.merit(), Some(open.connection.remote) == current)
        };
        self.connections().max_by_key(merit).map(|open| open.connection.remote)
    }

    /// Whether some grantor answers, and has a majority.
    pub fn any_works(&self) -> bool {
        self.connections().any(|open| !open.health.liveness.is_silent() && open.health.in_majority)
    }

    /// Sends the pings that are due, and closes dead connections. Returns when to call again.
    /// `waiting` names the grantor that owes an answer, and since when.
    pub fn check(&mut self, now: Instant, waiting: Option<(DeviceId, Instant)>) -> Option<Instant> {
        let check = |grantor: &mut Grantor| {
            let owes = waiting.filter(|(device, _)| *device == grantor.endpoint.device);
            let open = grantor.open.as_mut()?;
            let received = open.connection.reader.received();
            if std::mem::replace(&mut open.received, received) != received {
                open.health.liveness.on_bytes(now);
            }
            loop {
                match open.health.liveness.poll(now, owes.map(|(_, since)| since)) {
                    Step::WaitUntil(due) => return Some(due),
                    Step::Ping => open.send(&ToGrantor::Ping),
                    Step::Close => break,
                }
            }
            grantor.open = None;
            None
        };
        self.all.iter_mut().filter_map(check).min()
    }

    /// Closes what is not wanted, and dials what is. Returns when another dial is due.
    pub fn provide(
        &mut self,
        now: Instant,
        want: Want,
        dial: impl Fn(Endpoint, Rank) -> BoxFuture<'static, Dialed>,
    ) -> Option<Instant> {
        if let Want::Only(kept) = want {
            for grantor in &mut self.all {
                grantor.dial = None;
                grantor.open.take_if(|open| Some(open.connection.remote) != kept);
            }
            self.next_dial = None;
            return None;
        }
        for open in self.all.iter_mut().filter_map(|grantor| grantor.open.as_mut()) {
            if !std::mem::replace(&mut open.watching, true) {
                open.send(&ToGrantor::WatchLeader);
            }
        }
        loop {
            let (due, at) = self.next_to_dial(now, want)?;
            if now < due {
                return Some(due);
            }
            let dialing = self.all.iter().filter(|it| it.dial.is_some()).count();
            let rank = match want {
                Want::Search(rank) if dialing == 0 => rank,
                Want::Search(_) => Rank::Spare,
                _ => Rank::Peer,
            };
            self.next_dial = Some(now + STAGGER[dialing.min(1)]);
            self.all[at].dial = Some(dial(self.all[at].endpoint.clone(), rank));
        }
    }

    /// Takes the connection that a dial to the grantor `at` made.
    pub fn on_welcome(&mut self, at: usize, connection: Connection, health: Health) {
        let open = Open { connection, health, watching: false, received: 0 };
        (self.all[at].open, self.all[at].failure, self.next_dial) = (Some(open), None, None);
    }

    /// A dial or a connection has failed. If that grantor had no room, the crowd is at the others
    /// too, so a device dials none of them for the longest delay.
    pub fn on_failure(&mut self, at: usize, now: Instant, no_room: bool, random: u64) {
        let grantor = &mut self.all[at];
        while no_room && grantor.redial.current() < grantor.redial.next_delay() {}
        let delay = grantor.redial.next_jittered(random);
        grantor.failure = Some((now, delay));
        self.next_dial = no_room.then_some(now + delay);
    }

    /// The grantor whose turn comes first, and when. After a cut, TCP can take seconds to try an old
    /// connection again. So a new one is dialed beside a silent one that is needed.
    fn next_to_dial(&self, now: Instant, want: Want) -> Option<(Instant, usize)> {
        let next_dial = self.next_dial.unwrap_or(now);
        let due = |(at, grantor): (usize, &Grantor)| {
            let is_stuck =
                |open: &Open| open.health.liveness.is_silent() && self.is_needed(grantor);
            if grantor.dial.is_some() || !grantor.open.as_ref().is_none_or(is_stuck) {
                return None;
            }
            let failure = grantor.failure;
            let (failed, delay) = failure.unwrap_or((now, Duration::ZERO));
            let due = match want {
                Want::All if self.is_needed(grantor) => failed + delay / URGENCY,
                Want::All => failed + delay,
                Want::Search(Rank::Device) => (failed + delay / URGENCY).max(next_dial),
                _ => (failed + delay).max(next_dial),
            };
            // A peer must hear of revocations, so it keeps some connection.
            let evicted = grantor.evicted.filter(|_| want != Want::All || self.any_works());
            let due = evicted.map_or(due, |evicted| due.max(evicted + AFTER_EVICTION));
            // Those that are neither silent nor have failed go first.
            Some((due.max(now), failure.is_some() || grantor.open.is_some(), at))
        };
        self.all.iter().enumerate().filter_map(due).min().map(|(due, _, at)| (due, at))
    }

    /// Whether it is said to lead, or no other grantor works.
    fn is_needed(&self, grantor: &Grantor) -> bool {
        let leaders = self.connections().filter_map(|open| open.health.leader);
        let leader = leaders.max_by_key(|leader| leader.term);
        !self.any_works() || leader.is_some_and(|leader| leader.device == grantor.endpoint.device)
    }

    fn connections(&self) -> impl Iterator<Item = &Open> {
        self.all.iter().filter_map(|grantor| grantor.open.as_ref())
    }
}

impl Grantor {
    /// The connection has brought more than a welcome, so it needs no replacement, and the next
    /// failure is a first one.
    pub fn on_answer(&mut self) {
        self.dial = None;
        self.redial.reset();
    }

    /// Moves the dial and the connection on. Whichever of them ends is dropped.
    pub fn poll(&mut self, context: &mut Context) -> Poll<Event> {
        if let Some(Poll::Ready(dialed)) = self.dial.as_mut().map(|it| it.as_mut().poll(context)) {
            self.dial = None;
            return Poll::Ready(Event::Dialed(dialed));
        }
        let Some(open) = &mut self.open else { return Poll::Pending };
        let Connection { reader, writer, .. } = &mut open.connection;
        let frame = match writer.try_flush(context) {
            Ok(()) => ready!(reader.poll_frame(context)),
            Err(error) => Err(error),
        };
        Poll::Ready(self.on_frame(frame))
    }

    /// The next message, if all of it has already arrived.
    pub fn buffered(&mut self) -> Option<Event> {
        let frame = self.open.as_mut()?.connection.reader.buffered().transpose()?;
        Some(self.on_frame(frame))
    }

    fn on_frame(&mut self, frame: io::Result<Bytes>) -> Event {
        let message = frame.and_then(|frame| Ok(decode(&frame)?.0));
        if matches!(message, Err(_) | Ok(FromGrantor::Closing(_) | FromGrantor::Evicted)) {
            self.open = None;
        }
        message.map_or_else(Event::Lost, Event::Message)
    }
}

impl Open {
    /// Queues a message, which leaves at the next poll.
    pub fn send(&mut self, message: &ToGrantor) {
        if let Err(error) = self.connection.writer.push(message) {
            tracing::error!(%error, "cannot send a message to a grantor");
        }
    }
}
