//! The peers and their connections: when to dial, ping and hang up, and which connection takes a request.

use std::ops::{Index, IndexMut};
use std::time::{Duration, Instant};

use countdown_model::DeviceId;
use countdown_model::distance::SITE;
use countdown_model::read::ToPeer;

use crate::connection::{Connection, ConnectionId, Purpose};
use crate::peer::{Fault, Peer, PeerId, Standing};
use crate::read::Event;
use crate::silence::{NextStep, Patience, SilenceTimer};
use crate::speed::MIB;
use crate::timing::{
    CROWDED, IDLE, MAX_PATIENCE, MAX_STALL, MIN_SILENCE, PING_AFTER, RETRY, SLOW_MIB, TICK,
};

/// One TCP connection cannot fill a long link, nor one task at the peer a quick one. A fourth gained nothing.
const MAX_LONG_CONNECTIONS: usize = 3;
/// The same on a long path that loses packets, from a host that may not use BBR. CUBIC then keeps each
/// connection to some 60 KB for each round trip, however empty the link is.
const MAX_LOSSY_CONNECTIONS: usize = 32;

/// What the scheduler's owner must do.
pub enum Output<R> {
    Dial(ConnectionId),
    /// The connection has frames to drain, or is of no more use.
    Wake(ConnectionId),
    Tell(R, Event),
}

pub struct Pool<R> {
    peers: Vec<Peer>,
    /// By peer.
    pub connections: Vec<Vec<Connection<R>>>,
    max_connections: usize,
    dials: u64,
    patience: Patience,
    /// When any peer last answered promptly, and the lag and time of the last late answer.
    prompt_at: Option<Instant>,
    late: Option<(Duration, Instant)>,
    pub outputs: Vec<Output<R>>,
    /// Something has happened that may move a read.
    pub has_news: bool,
    /// When the grantors were last seen to work: the group answered, or any peer served.
    pub grantors_seen_at: Option<Instant>,
    /// When this process was last seen to be short of processor time.
    pub ran_late_at: Option<Instant>,
}

impl<R> Pool<R> {
    pub fn new(max_connections: usize) -> Self {
        Self {
            peers: Vec::new(),
            connections: Vec::new(),
            max_connections,
            dials: 0,
            patience: Patience::default(),
            prompt_at: None,
            late: None,
            outputs: Vec::new(),
            has_news: false,
            grantors_seen_at: None,
            ran_late_at: None,
        }
    }

    pub fn add_peer(&mut self, device: DeviceId) -> PeerId {
        self.peers.push(Peer::new(device));
        self.connections.push(Vec::new());
        PeerId(self.peers.len() - 1)
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection<R>> {
        self.connections[id.peer.0].iter().find(|it| it.number == id.number)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection<R>> {
        self.connections[id.peer.0].iter_mut().find(|it| it.number == id.number)
    }

    pub fn all(&self) -> impl Iterator<Item = (ConnectionId, &Connection<R>)> {
        self.connections.iter().enumerate().flat_map(|(peer, all)| {
            all.iter().map(move |it| (ConnectionId { peer: PeerId(peer), number: it.number }, it))
        })
    }

    /// The connections to `peer` that can take requests.
    pub fn up(&self, peer: PeerId) -> impl Iterator<Item = &Connection<R>> {
        self.connections[peer.0].iter().filter(|it| it.is_up())
    }

    pub fn is_up(&self, peer: PeerId) -> bool {
        self.up(peer).any(|it| it.purpose == Purpose::Main)
    }

    /// How long `peer` has owed an answer and sent nothing, and how much of that time a ping has been out.
    pub fn quiet(&self, peer: PeerId, now: Instant) -> (Duration, Duration) {
        let owed = self.up(peer).filter(|it| it.is_owed());
        owed.filter_map(|it| Some(it.timer.as_ref()?.quiet(now))).min().unwrap_or_default()
    }

    /// How many bytes `peer` delivers in `time`. Its pace is that of one connection, and the usual
    /// few share a link, but those that loss has added each bring their own.
    pub fn bytes_in(&self, peer: PeerId, time: Duration) -> Option<u64> {
        let count = self.up(peer).count();
        let apart = if count > MAX_LONG_CONNECTIONS { count as u64 } else { 1 };
        Some(self[peer].pace.bytes_in(time)? * apart)
    }

    /// An answer that has waited for more than the peer's queue shows only that this is no longer than it `took`.
    pub fn sample_lag(&mut self, id: PeerId, took: Duration, is_exact: bool, now: Instant) {
        let peer = &mut self.peers[id.0];
        let lag = took.saturating_sub(peer.round_trip.unwrap_or_default() + peer.stall(now));
        if is_exact || lag < peer.lag {
            peer.lag = lag;
            self.late = (lag > PING_AFTER).then_some((lag, now)).or(self.late);
            self.prompt_at = (lag <= PING_AFTER).then_some(now).or(self.prompt_at);
        }
    }

    /// How long any peer may well take, while answers keep coming and all are late. Pings and
    /// handshakes would then only add to an overload. Beside a peer that stalls, others are prompt.
    pub fn common_queue(&self, now: Instant) -> Option<Duration> {
        let (lag, at) = self.late.filter(|(_, at)| now < *at + MAX_STALL)?;
        self.prompt_at.is_none_or(|it| at >= it + TICK).then(|| (2 * lag).clamp(RETRY, CROWDED))
    }

    /// What `peer`'s last answer took beyond the round trip, or what its next has taken so far.
    pub fn lag(&self, peer: PeerId, now: Instant) -> Duration {
        let path = self[peer].round_trip.unwrap_or_default();
        self[peer].lag.max(self.quiet(peer, now).0.saturating_sub(path))
    }

    /// Whether this process has lately been short of processor time.
    pub fn is_starved(&self, now: Instant) -> bool {
        self.ran_late_at.is_some_and(|at| now < at + MAX_STALL / 2)
    }

    pub fn blame(&mut self, peer: PeerId, fault: Fault, now: Instant) {
        self.has_news |= self[peer].standing(now) == Standing::Ready;
        self[peer].avoid(fault, now);
    }

    /// Sends a frame that may be lost. The peer is never dialed for that.
    pub fn hint(&mut self, peer: PeerId, message: ToPeer) {
        if let Some((id, main)) = self.main(peer) {
            main.hint(message);
            self.outputs.push(Output::Wake(id));
        }
    }

    /// Takes back a release that has not left.
    pub fn unhint(&mut self, peer: PeerId, message: &ToPeer) {
        self.main(peer).into_iter().for_each(|(_, main)| main.after.retain(|it| it != message));
    }

    /// Dials `peer` unless it has a main connection.
    pub fn connect(&mut self, peer: PeerId, now: Instant) {
        if self.main(peer).is_none() {
            self.dial(peer, Purpose::Main, now);
        }
    }

    /// Dials a peer that does not answer anew, if that is due. A read with nowhere else to go `is_urgent`.
    pub fn revive(&mut self, id: PeerId, is_urgent: bool, now: Instant) {
        let peer = &self.peers[id.0];
        let due = match (peer.failed_at, peer.silent_since) {
            (Some(at), _) if is_urgent => at + peer.redial.current().min(TICK / 2),
            (Some(at), _) => at + peer.redial.current(),
            // The fault may be the relay's, and the next dial takes another.
            (None, Some(since)) if peer.is_relayed => since,
            // A second request would cost a unit, and crowd the path further.
            _ if peer.is_excused(now) => return,
            (None, Some(since)) => since + MAX_STALL,
            (None, None) => return,
        };
        if now >= due && self.main(id).is_none_or(|(_, main)| main.timer.is_some()) {
            self[id].redial.next_delay();
            self.retire(id);
            self.dial(id, Purpose::Main, now);
        }
    }

    /// Whether `peer` has answered anything that was sent at `since` or later. If not, it is dialed or pinged.
    pub fn probe(&mut self, peer: PeerId, since: Instant, now: Instant) -> bool {
        if self[peer].answered_send >= Some(since) {
            return true;
        }
        self.connect(peer, now);
        if let Some((id, main)) = self.main(peer)
            && !std::mem::replace(&mut main.is_probed, true)
        {
            self.outputs.push(Output::Wake(id));
        }
        false
    }

    /// Lets the peer's connections close as soon as they are owed nothing.
    pub fn retire(&mut self, peer: PeerId) {
        for connection in &mut self.connections[peer.0] {
            connection.purpose = Purpose::Retired;
            self.outputs.push(Output::Wake(ConnectionId { peer, number: connection.number }));
        }
    }

    /// The connection for a request. Long reads keep off the main one while short reads use it, and
    /// get a further one when each has a queue. A thin link keeps to one, as the bytes of a second
    /// would make the first seem silent.
    pub fn connection_for(
        &mut self,
        id: PeerId,
        is_long: bool,
        now: Instant,
    ) -> Option<ConnectionId> {
        let (main, connection) = self.main(id)?;
        if !is_long {
            return Some(main);
        }
        // A stream keeps the connection that it has warmed up, unless short reads go on beside it.
        let streamed_at = connection.requests.iter().rfind(|it| it.is_long).map(|it| it.since);
        let peer = &mut self.peers[id.0];
        peer.short_at.take_if(|at| Some(*at) <= streamed_at);
        let is_mixed = peer.short_at.is_some_and(|at| now < at + MAX_STALL);
        let takes_long = |it: &&Connection<R>| match it.purpose {
            Purpose::Main => !is_mixed,
            purpose => purpose == Purpose::Extra,
        };
        let all = self.connections[id.0].iter().filter(takes_long);
        let loads = all.clone().filter(|it| it.is_up()).map(|it| (it.long_bytes(), it.number));
        let (least, count) = (loads.min(), all.count());
        // TCP's first MiB takes several round trips, however wide the link.
        let limit = SLOW_MIB / 4 + 8 * peer.round_trip.unwrap_or_default();
        let is_wide = peer.pace.per_mib().is_some_and(|it| it < limit);
        let most = if peer.is_relayed { 1 } else { MAX_LONG_CONNECTIONS };
        let has_queue = least.map_or(count == 0, |(bytes, _)| bytes > 1 << 20);
        if is_wide && has_queue && count < most {
            self.dial(id, Purpose::Extra, now);
        }
        Some(least.map_or(main, |(_, number)| ConnectionId { number, ..main }))
    }

    /// Dials a few more for each such word, while many of those that there are have work.
    pub fn on_held_by_loss(&mut self, id: PeerId, now: Instant) {
        self[id].is_lossy = true;
        let all = &self.connections[id.0];
        let busy = all.iter().filter(|it| it.long_bytes() > 0).count();
        let most = MAX_LOSSY_CONNECTIONS.min(4 * (busy + 1));
        (all.len()..most).take(4).for_each(|_| self.dial(id, Purpose::Extra, now));
    }

    /// A block for each connection, if loss has added some.
    pub fn bytes_for_loss(&self, peer: PeerId) -> u64 {
        if self[peer].is_lossy { self.up(peer).count() as u64 * MIB } else { 0 }
    }

    /// Whether a connection to `id` would soon get to a further long request. On a long path loss can
    /// slow one at any time, and what waits behind it there cannot move to the others.
    pub fn takes_long_request(&self, id: PeerId) -> bool {
        let peer = &self[id];
        let Some(distance) = peer.site.measured.filter(|it| *it > SITE) else { return true };
        let room = match peer.is_lossy {
            true => MIB / 2,
            false => 2 * MIB + peer.pace.bytes_in(2 * distance).unwrap_or(0),
        };
        // Short reads may have the main one to themselves.
        let has_others = self.up(id).count() > 1 && peer.short_at.is_some();
        let mut open = self.up(id).filter(|it| it.purpose != Purpose::Main || !has_others);
        open.any(|it| it.long_bytes() < room)
    }

    pub fn on_connected(&mut self, id: ConnectionId, is_relayed: bool, now: Instant) {
        let Some(connection) = self.get_mut(id) else { return };
        // A direct connection that takes over from a relayed one is no further away.
        let earlier = connection.timer.as_ref().map(|it| 2 * it.round_trip().min());
        let (dialed_at, purpose) = (connection.dialed_at, connection.purpose);
        let handshake = earlier.unwrap_or(now - dialed_at);
        connection.timer = Some(SilenceTimer::new(handshake, now));
        if handshake > MIN_SILENCE {
            // The handshake may have sat out a pause. A ping corrects the guess that it gave.
            connection.is_probed = true;
        }
        if purpose == Purpose::Main {
            let peer = &mut self[id.peer];
            (peer.failed_at, peer.silent_since, peer.is_relayed) = (None, None, is_relayed);
            (peer.round_trip, peer.is_cut_off, peer.is_leaving) =
                (Some(handshake / 2), false, false);
            (peer.answered_send, peer.is_lossy) = (peer.answered_send.max(Some(dialed_at)), false);
        }
        self.on_spoke(id, now);
        self.has_news = true;
    }

    /// Ends the connection's silence, if it was silent.
    pub fn on_spoke(&mut self, id: ConnectionId, now: Instant) {
        let Some(connection) = self.get_mut(id) else { return };
        let Some(since) = connection.silent_since.take() else { return };
        // A pause says nothing of the path's speed.
        (connection.untimed, connection.spoke_at) = ((0, now), now);
        if connection.is_up() && self.up(id.peer).all(|it| it.silent_since.is_none()) {
            let peer = &mut self[id.peer];
            peer.woke_at = peer.silent_since.take().map(|_| now);
        }
        self.patience.on_spoke(since, now);
        self.has_news = true;
    }

    /// Pings, or finds the connection silent. Returns when to look again, or `None` to hang up.
    pub fn check(&mut self, id: ConnectionId, now: Instant) -> Option<Instant> {
        // A starved reader's alarms are its own, and each move would starve it further.
        let most = if self.is_starved(now) { Duration::MAX } else { MAX_PATIENCE };
        let (patience, heard_at) = (self.patience.at(now).min(most), self[id.peer].heard_at);
        let queue = self.common_queue(now).unwrap_or_default();
        let patience = patience.max(queue);
        // A handshake takes two round trips.
        let on_its_way = 2 * self[id.peer].site.distance();
        let connection = self.get_mut(id).filter(|it| !it.is_spent())?;
        let close_at =
            Some(connection.idle_since().unwrap_or(now) + IDLE).filter(|at| now < *at)?;
        let step = match (connection.is_owed(), &mut connection.timer) {
            _ if connection.silent_since.is_some() => return Some(close_at),
            (true, Some(timer)) => {
                // The peer's other connections may have had the link meanwhile.
                let others = heard_at.map(|at| timer.quiet(now).0.saturating_sub(now - at));
                timer.judge(queue, patience + others.unwrap_or_default().min(MAX_STALL), now)
            }
            (_, None) if connection.purpose == Purpose::Main => {
                match connection.dialed_at + on_its_way + patience {
                    due if now < due => NextStep::AskAgainAt(due),
                    _ => NextStep::Silent,
                }
            }
            _ => return Some(close_at),
        };
        match step {
            NextStep::AskAgainAt(due) => return Some(due.min(close_at)),
            NextStep::Ping => {
                connection.ping();
                self.outputs.push(Output::Wake(id));
            }
            NextStep::Silent => {
                connection.silent_since = Some(now);
                if connection.purpose != Purpose::Retired {
                    self[id.peer].silent_since.get_or_insert(now);
                }
                self.has_news = true;
            }
        }
        self.check(id, now)
    }

    /// A peer may close a connection that it has served on. One that hangs up on every new connection
    /// must not be redialed in a loop.
    pub fn remove(
        &mut self,
        id: ConnectionId,
        is_error: bool,
        now: Instant,
    ) -> Option<Connection<R>> {
        let all = &mut self.connections[id.peer.0];
        let connection = all.remove(all.iter().position(|it| it.number == id.number)?);
        let has_failed = is_error
            && (connection.is_probed
                || !connection.requests.is_empty()
                || !connection.has_answered);
        if has_failed && connection.purpose == Purpose::Main {
            self[id.peer].failed_at = Some(now);
            self[id.peer].on_round_trip(now - connection.dialed_at);
        }
        let peer = &mut self[id.peer];
        if connection.purpose == Purpose::Main && std::mem::take(&mut peer.is_leaving) {
            // It has given its units back, so it keeps no place among a leaf's depots.
            (peer.failed_at, peer.progress_at) = (Some(now), None);
        }
        self.has_news = true;
        Some(connection)
    }

    fn main(&mut self, peer: PeerId) -> Option<(ConnectionId, &mut Connection<R>)> {
        let main = self.connections[peer.0].iter_mut().find(|it| it.purpose == Purpose::Main)?;
        Some((ConnectionId { peer, number: main.number }, main))
    }

    /// With no room for a connection, and none idle, the dial is put off.
    fn dial(&mut self, peer: PeerId, purpose: Purpose, now: Instant) {
        if self.all().count() >= self.max_connections {
            let idle = self.all().filter(|(_, it)| it.timer.is_some());
            let oldest = idle.filter_map(|(id, it)| Some((it.idle_since()?, id))).min();
            let Some((_, oldest)) = oldest.filter(|_| purpose == Purpose::Main) else { return };
            self.remove(oldest, false, now);
            self.outputs.push(Output::Wake(oldest));
        }
        self.dials += 1;
        self.connections[peer.0].push(Connection::new(self.dials, purpose, now));
        self.outputs.push(Output::Dial(ConnectionId { peer, number: self.dials }));
    }
}

impl<R> Index<PeerId> for Pool<R> {
    type Output = Peer;

    fn index(&self, id: PeerId) -> &Peer {
        &self.peers[id.0]
    }
}

impl<R> IndexMut<PeerId> for Pool<R> {
    fn index_mut(&mut self, id: PeerId) -> &mut Peer {
        &mut self.peers[id.0]
    }
}
