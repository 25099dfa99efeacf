//! A link's connections: one to each grantor at most, and the dials that make them.

use std::io::{self, ErrorKind};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::{Call, Endpoint, FromGrantor, Leader, ToGrantor};
use countdown_model::query::Query;
use countdown_model::{Backoff, DeviceId};
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::dial::Dialed;
use super::health::{HEARTBEAT, Health, WATCHERS_HEARTBEAT};
use crate::{Connection, Rank, Step, decode};

const REDIAL: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(8));
/// Only an idle link rests for longer, so that after an outage those with work come first.
const MAX_REST: Duration = Duration::from_secs(1);
/// A link whose work waits for a grantor dials it this many times as often.
const URGENCY: u32 = 5;
/// How long a link with no work stays away from a full grantor, where it would only evict another.
const AFTER_EVICTION: Duration = Duration::from_secs(60);
/// How long a device gives its first open dial before it adds another, and then each later one. The
/// first is as long as a stall of 250 ms allows, since in a crowd most second dials only add work.
const STAGGER: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(400)];
/// How long a new device looks for a follower before it dials the leader too. A majority always has a
/// follower in it, so this delays only a device that reaches no majority.
const LAST_RESORT: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(4));
/// How long a peer stays with a silent leader that no follower gets an answer from either. That may be
/// only a queue of packets, which every move and dial would lengthen.
const GRACE: Duration = Duration::from_millis(150);
/// The id of the call that tells whether a follower gets answers from the leader.
pub const PROBE: u64 = u64::MAX;

/// The group's members, in the order in which this link tries them.
#[derive(Default)]
pub struct Grantors {
    pub all: Vec<Grantor>,
    /// When a device may next dial. It waits in few queues at a time, so as not to add to a crowd.
    next_dial: Option<Instant>,
    /// The leader of the latest term that any grantor has named.
    pub leader: Option<Leader>,
    /// When the present search may turn to the leader.
    last_resort: Option<Instant>,
    /// The end of the [`GRACE`], while the leader is silent.
    grace: Option<Instant>,
    /// The link has had no work lately, so it dials seldom, and goes last in a crowd.
    pub is_idle: bool,
}

pub struct Grantor {
    pub endpoint: Endpoint,
    pub open: Option<Open>,
    dial: Option<(Rank, BoxFuture<'static, Dialed>)>,
    /// When it last failed, and how long to wait after that.
    failure: Option<(Instant, Rest)>,
    redial: Backoff,
    /// That failure was for lack of room or time, as in a crowd.
    is_crowded: bool,
    /// When it evicted this link, unless there has been work since.
    pub evicted: Option<Instant>,
}

/// How long to leave a grantor alone.
#[derive(Clone, Copy, Default)]
struct Rest {
    idle: Duration,
    at_work: Duration,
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
    /// A device looks for a grantor, or a better one. One of its dials has this rank.
    Search(Rank),
    /// A serving peer stays connected to all, so that it can move without a handshake.
    All,
}

impl Grantors {
    /// Keeps the connections to those that are still `members`. `random` picks whom to try first.
    pub fn set(&mut self, members: &[Endpoint], mut random: u64) {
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
                    is_crowded: false,
                    evicted: None,
                },
            });
        }
        // Not a rotation, in which the follower after the leader would get the leader's share too.
        for count in (1..=self.all.len()).rev() {
            let scaled = u128::from(random) * count as u128;
            self.all.swap(count - 1, (scaled >> 64) as usize);
            random = scaled as u64;
        }
    }

    pub fn open(&mut self, device: Option<DeviceId>) -> Option<&mut Open> {
        self.all.iter_mut().find(|grantor| Some(grantor.endpoint.device) == device)?.open.as_mut()
    }

    /// The link has work, which is worth a place at a full grantor, and a dial of higher rank.
    pub fn on_work(&mut self) {
        let was_idle = std::mem::take(&mut self.is_idle);
        for grantor in &mut self.all {
            grantor.evicted = None;
            grantor.dial.take_if(|_| was_idle);
        }
        self.next_dial.take_if(|_| was_idle);
    }

    /// The best open connection. `current` wins a tie.
    pub fn best(&self, current: Option<DeviceId>, wants_leader: bool) -> Option<DeviceId> {
        let merit = |open: &&Open| {
            (open.health.merit(wants_leader), Some(open.connection.remote) == current)
        };
        self.connections().max_by_key(merit).map(|open| open.connection.remote)
    }

    /// Whether a peer should stay at `current` although that is silent. It does so at the latest
    /// leader, while it is idle or for the [`GRACE`]. Meanwhile it asks each follower something that
    /// needs the leader, which costs that one round for all who ask.
    pub fn bears_with(&mut self, current: Option<DeviceId>, now: Instant) -> bool {
        let latest = self.leader;
        let health = self.open(current).map(|open| &open.health);
        let is_silent =
            health.is_some_and(|it| it.liveness.is_silent() && it.leads() && it.leader == latest);
        if !is_silent || self.is_idle {
            self.grace = None;
            return is_silent;
        }
        if self.grace.is_none() {
            let probe = ToGrantor::Call { id: PROBE, call: Call::Query(Query::Myself) };
            let all = self.all.iter_mut().filter_map(|grantor| grantor.open.as_mut());
            all.filter(|open| !open.health.leads()).for_each(|open| open.send(&probe));
        }
        now < *self.grace.get_or_insert(now + GRACE)
    }

    /// A follower has had an answer from the leader, so any silence is the fault of this link's path.
    pub fn on_probed(&mut self, now: Instant) {
        self.grace = self.grace.map(|_| now);
    }

    /// Whether some grantor answers, and has a majority.
    pub fn any_works(&self) -> bool {
        self.connections().any(|open| open.health.works())
    }

    /// The grantor `at` has said whom it takes for the leader.
    pub fn on_leader(&mut self, at: usize, leader: Option<Leader>) {
        self.all[at].open.iter_mut().for_each(|open| open.health.leader = leader);
        self.leader = self.leader.into_iter().chain(leader).max_by_key(|leader| leader.term);
    }

    /// Sends the pings that are due, and closes dead connections. Returns when to call again.
    /// `waiting` names the grantor that owes an answer, and since when. A link that `watches` waits
    /// for news that it has not asked for.
    pub fn check(
        &mut self,
        now: Instant,
        waiting: Option<(DeviceId, Instant)>,
        watches: bool,
    ) -> Option<Instant> {
        // A peer hears from the followers if the leader falls, so an idle one seldom pings it.
        let is_watched = self.connections().any(|it| it.health.works() && !it.health.leads());
        let (spared, waiting) =
            (self.leader.filter(|_| is_watched), waiting.filter(|_| !self.is_idle));
        let check = |grantor: &mut Grantor| {
            let owes = waiting.filter(|(device, _)| *device == grantor.endpoint.device);
            let open = grantor.open.as_mut()?;
            let is_spared = open.health.leads() && open.health.leader == spared;
            open.health.liveness.heartbeat =
                if watches && !is_spared { WATCHERS_HEARTBEAT } else { HEARTBEAT };
            let received = open.connection.reader.received();
            if std::mem::replace(&mut open.received, received) != received {
                open.health.liveness.on_bytes(now);
            }
            let since = owes.map(|(_, since)| since.max(open.health.excused_until));
            loop {
                match open.health.liveness.poll(now, since) {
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
        random: impl Fn() -> u64,
        dial: impl Fn(Endpoint, Rank) -> BoxFuture<'static, Dialed>,
    ) -> Option<Instant> {
        if let Want::Only(kept) = want {
            for grantor in &mut self.all {
                grantor.dial = None;
                grantor.open.take_if(|open| Some(open.connection.remote) != kept);
            }
            (self.next_dial, self.last_resort) = (None, None);
            return None;
        }
        self.last_resort.get_or_insert_with(|| now + { LAST_RESORT }.next_jittered(random()));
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
            let has_first = self.all.iter().any(|it| matches!(it.dial, Some((Rank::Device, _))));
            let rank = match want {
                Want::Search(rank) if !has_first || rank == Rank::Command => rank,
                Want::All if !self.is_idle => Rank::Peer,
                _ => Rank::Spare,
            };
            self.next_dial = Some(now + STAGGER[dialing.min(1)]);
            self.all[at].dial = Some((rank, dial(self.all[at].endpoint.clone(), rank)));
        }
    }

    /// Takes the connection that a dial to the grantor `at` made.
    pub fn on_welcome(&mut self, at: usize, connection: Connection, health: Health) {
        let open = Open { connection, health, watching: false, received: 0 };
        (self.all[at].open, self.all[at].failure, self.next_dial) = (Some(open), None, None);
        self.all.iter_mut().for_each(|grantor| grantor.is_crowded = false);
    }

    /// A dial or a connection has failed. If that grantor had no room, the crowd is at the others
    /// too, so a device dials none of them for the longest delay, and its search begins anew.
    pub fn on_failure(&mut self, at: usize, now: Instant, error: Option<ErrorKind>, random: u64) {
        let (grantor, no_room) = (&mut self.all[at], error == Some(ErrorKind::ResourceBusy));
        grantor.is_crowded = no_room || error == Some(ErrorKind::TimedOut);
        self.last_resort.take_if(|_| no_room);
        while no_room && grantor.redial.current() < grantor.redial.next_delay() {}
        let idle = grantor.redial.next_jittered(random);
        let most = grantor.redial.current();
        let at_work = idle.mul_f64(MAX_REST.min(most).div_duration_f64(most));
        grantor.failure = Some((now, Rest { idle, at_work }));
        self.next_dial = no_room.then_some(now + at_work);
    }

    /// The grantor whose turn comes first, and when. After a cut, TCP can take seconds to try an old
    /// connection again. So a new one is dialed beside a silent one that is needed.
    fn next_to_dial(&self, now: Instant, want: Want) -> Option<(Instant, usize)> {
        let next_dial = self.next_dial.unwrap_or(now);
        let due = |(at, grantor): (usize, &Grantor)| {
            let is_stuck = |open: &Open| {
                open.health.liveness.is_silent() && self.is_needed(grantor) && !self.is_idle
            };
            // A device that has met a crowd waits in one queue at a time.
            if want != Want::All
                && grantor.is_crowded
                && self.all.iter().any(|it| it.dial.is_some())
            {
                return None;
            }
            if grantor.dial.is_some() || !grantor.open.as_ref().is_none_or(is_stuck) {
                return None;
            }
            let failure = grantor.failure;
            let (failed, Rest { idle, at_work: delay }) = failure.unwrap_or((now, Rest::default()));
            let due = match want {
                Want::All if self.is_idle => failed + idle,
                _ if self.is_idle => (failed + idle).max(next_dial),
                Want::All if self.is_needed(grantor) => failed + delay / URGENCY,
                Want::All => failed + delay,
                Want::Search(Rank::Command | Rank::Device) => {
                    (failed + delay / URGENCY).max(next_dial)
                }
                _ => (failed + delay).max(next_dial),
            };
            let is_spared = want != Want::All && self.is_spared(grantor);
            let due = self.last_resort.filter(|_| is_spared).map_or(due, |last| due.max(last));
            let due = self.grace.filter(|_| grantor.open.is_some()).map_or(due, |end| due.max(end));
            // A peer must hear of revocations, so it keeps some connection.
            let evicted = grantor.evicted.filter(|_| want != Want::All || self.any_works());
            let due = evicted.map_or(due, |evicted| due.max(evicted + AFTER_EVICTION));
            // Those that are neither silent nor have failed go first.
            Some((due.max(now), failure.is_some() || grantor.open.is_some(), at))
        };
        self.all.iter().enumerate().filter_map(due).min().map(|(due, _, at)| (due, at))
    }

    /// Whether it is said to lead, and some other grantor may yet take a device's work. A device
    /// whose follower has fallen silent may be cut off from both, and TCP is slow to see a cut end.
    fn is_spared(&self, grantor: &Grantor) -> bool {
        let leads = |it: &Grantor| self.leader.map(|it| it.device) == Some(it.endpoint.device);
        leads(grantor)
            && self.all.iter().any(|other| !leads(other) && !other.is_out())
            && !self.connections().any(|open| open.health.liveness.is_silent())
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
    /// Whether it has shown itself to be of no use for now.
    fn is_out(&self) -> bool {
        match &self.open {
            Some(open) => !open.health.in_majority,
            None => self.failure.is_some() && !self.is_crowded && self.dial.is_none(),
        }
    }

    /// The connection has brought more than a welcome, so it needs no replacement, and the next
    /// failure is a first one.
    pub fn on_answer(&mut self) {
        self.dial = None;
        self.redial.reset();
    }

    /// Moves the dial and the connection on. Whichever of them ends is dropped.
    pub fn poll(&mut self, context: &mut Context) -> Poll<Event> {
        if let Some(Poll::Ready(dialed)) = self.dial.as_mut().map(|it| it.1.as_mut().poll(context))
        {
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
