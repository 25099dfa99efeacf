//! The scheduler, as a connection's task sees it.

use std::time::{Duration, Instant};

use countdown_model::distance::SITE;
use countdown_model::query::Mirror;
use countdown_model::read::Units;
use countdown_model::{CapId, Refusal};

use super::Scheduler;
use crate::admission::OPEN_READS;
use crate::connection::{ConnectionId, Frame, Purpose, Request, Settled};
use crate::peer::{Fault, PeerId};
use crate::pool::Output;
use crate::progress::Place;
use crate::read::{Event, Manner, Reply, is_passing, is_unable};
use crate::speed::MIB;
use crate::timing::{MAX_STALL, MIN_GAIN, RETRY, TICK};

/// A reply of up to this size takes about as long as a pong.
const MAX_SHORT_BYTES: usize = 72 << 10;

impl<R: Clone> Scheduler<R> {
    /// The peer's machine has answered the dial. That of a frozen peer does so each time, so it counts once.
    pub fn on_socket(&mut self, id: ConnectionId, now: Instant) {
        if let Some(dialed_at) = self.pool.get(id).map(|it| it.dialed_at)
            && self.pool[id.peer].excused_until.is_none()
        {
            self.pool[id.peer].excuse(now - dialed_at, now);
        }
    }

    /// The peer's machine has answered that nothing listens there. No crowded path explains that.
    pub fn on_dial_refused(&mut self, id: ConnectionId) {
        self.pool[id.peer].excused_until = None;
    }

    /// Whether `peer` does not answer, and its path is so crowded that it may well do so yet.
    pub fn is_excused(&self, peer: PeerId, now: Instant) -> bool {
        self.pool[peer].is_excused(now)
    }

    /// The handshake has ended, or a direct connection has taken over from a relayed one.
    pub fn on_connected(&mut self, id: ConnectionId, is_relayed: bool, now: Instant) {
        self.pool.on_connected(id, is_relayed, now);
    }

    /// A direct connection has shown its [distance](countdown_model::distance). A further one to the
    /// same peer may have met the queue of the first.
    pub fn on_distance(&mut self, id: ConnectionId, distance: Duration) {
        let Some(connection) = self.pool.get_mut(id) else { return };
        let is_further = connection.purpose != Purpose::Main;
        let measured = &mut self.pool[id.peer].site.measured;
        *measured = Some(measured.filter(|_| is_further).map_or(distance, |it| it.min(distance)));
    }

    /// The peer says that only random loss holds the connection back. One at this site is not believed.
    pub fn on_held_by_loss(&mut self, id: ConnectionId, now: Instant) {
        if self.pool[id.peer].site.measured > Some(SITE) && !self.pool[id.peer].is_relayed {
            self.pool.on_held_by_loss(id.peer, now);
        }
    }

    /// Whether some of `peers` are at another site, and none at this one has served lately.
    pub fn is_served_from_afar(&self, peers: impl Iterator<Item = PeerId>, now: Instant) -> bool {
        let (far, near): (Vec<_>, Vec<_>) =
            peers.map(|it| &self.pool[it]).partition(|it| it.site.distance() > SITE);
        !far.is_empty() && !near.iter().any(|it| it.has_served_within(MAX_STALL, now))
    }

    /// New routes have named `peer`, with what the grantor can tell of its distance.
    pub fn on_named(&mut self, peer: PeerId, named: &Mirror) {
        let is_up = self.pool.is_up(peer);
        self.pool[peer].site.on_named(named, is_up);
    }

    /// Acts on the time. Returns when to call again, or `None` to hang up. To be called while the
    /// connection is dialed, and after each [`Self::drain`]. It may leave a ping to drain.
    pub fn check(&mut self, id: ConnectionId, now: Instant) -> Option<Instant> {
        self.pool.check(id, now)
    }

    /// Hands over every frame that may be sent now.
    pub fn drain(&mut self, id: ConnectionId, now: Instant, send: impl FnMut(Frame<'_, R>)) {
        if let Some(connection) = self.pool.get_mut(id) {
            connection.drain(now, send);
        }
    }

    pub fn has_requests_out(&self, id: ConnectionId) -> bool {
        self.pool.get(id).is_some_and(|it| it.sent > 0)
    }

    /// Counts every request as sent, and gives the id of the first. For a peer that refuses them all.
    pub fn oldest_request(&mut self, id: ConnectionId, now: Instant) -> Option<u64> {
        self.drain(id, now, |_| {});
        self.pool.get(id)?.requests.front().map(|it| it.id)
    }

    /// Bytes have arrived. To be called before the frames that they complete are handed in.
    pub fn on_bytes(&mut self, id: ConnectionId, bytes: u64, ends_frame: bool, now: Instant) {
        self.pool.on_spoke(id, now);
        // With only a few requests out, a crowd's queue is a silence too.
        let is_busy = self.pool.get(id).is_some_and(|it| it.sent > OPEN_READS / 4);
        let quiet = self.pool.quiet(id.peer, now).0 * u32::from(is_busy);
        self.pool[id.peer].on_heard(quiet, now);
        let Some(connection) = self.pool.get_mut(id) else { return };
        let Some(timer) = &mut connection.timer else { return };
        if ends_frame {
            timer.on_frame(now)
        } else {
            timer.on_bytes(now)
        }
        let began = connection.frame_began;
        connection.frame_began = began.or(Some(now)).filter(|_| !ends_frame);
        connection.has_answered |= ends_frame;
        // A frame's first bytes have taken an unknown time, unless they are so many that it was next to none.
        let (untimed, since) = match began {
            Some(_) => (connection.untimed.0 + bytes, connection.untimed.1),
            None => (if ends_frame && bytes > 4 * MAX_SHORT_BYTES as u64 { bytes } else { 0 }, now),
        };
        let is_due = untimed > 0 && (ends_frame || now >= since + TICK);
        connection.untimed = if is_due { (0, now) } else { (untimed, since) };
        if began.is_some_and(|at| now >= at + TICK) {
            connection.grew_at = now;
            self.pool[id.peer].progress_at = Some(now);
        }
        let peer = &mut self.pool[id.peer];
        match began {
            Some(_) if ends_frame => peer.excused_until = None,
            // Even a wide path takes several round trips over a first long reply.
            Some(began) => peer.excuse((now - began) / 6, now),
            None => _ = peer.excused_until.take_if(|until| *until <= now),
        }
        if is_due {
            self.pool[id.peer].pace.sample(untimed, now - since, now);
        }
    }

    pub fn on_pong(&mut self, id: ConnectionId, is_cut_off: bool, is_fetching: bool, now: Instant) {
        let Some(connection) = self.pool.get_mut(id) else { return };
        let Some(timer) = &mut connection.timer else { return };
        let Some(sent_at) = timer.on_pong(now) else { return };
        let (round_trip, purpose) = (timer.round_trip().min(), connection.purpose);
        let is_clear = connection.is_clear_since(sent_at);
        let shows_lag = connection.long_at <= sent_at;
        let was_awaited = std::mem::take(&mut connection.is_probed);
        let peer = &mut self.pool[id.peer];
        peer.on_answer(sent_at, now);
        peer.fetching_at = is_fetching.then_some(now).or(peer.fetching_at);
        // The pongs of other connections queue behind long replies, or tell of a pause.
        if purpose == Purpose::Main && is_clear {
            peer.round_trip = Some(round_trip);
            peer.delay.sample(now - sent_at, now);
        }
        peer.is_cut_off = is_cut_off;
        self.pool.has_news |= is_cut_off || peer.on_able(sent_at, now) || was_awaited;
        self.pool.sample_lag(id.peer, now - sent_at, shows_lag, now);
        if is_cut_off {
            self.pool.blame(id.peer, Fault::Unable, now);
        }
    }

    /// The peer has answered [`ToPeer::Late`](countdown_model::read::ToPeer::Late).
    pub fn on_pace(&mut self, id: ConnectionId, cap: CapId, pace: Duration, now: Instant) {
        let Some(leaf) = self.leaves.get_mut(&cap) else { return };
        let (pacer, has_crowd) = (&mut leaf.lane_mut(id.peer).pacer, !pace.is_zero());
        // A peer that names a longer one could keep reads from leaving while it seemed quick.
        let pace = pace.min(MAX_STALL / 2);
        (pacer.pace, pacer.cleared_at) = (has_crowd.then_some(pace), (!has_crowd).then_some(now));
        self.pump(cap, id.peer, now);
    }

    /// The request waits for a disk that does not answer. It stays there unless another peer can serve it.
    pub fn on_stalled(&mut self, id: ConnectionId, request: u64, now: Instant) {
        let Some(read) = self.pool.get(id).and_then(|it| it.read_of(request)) else { return };
        if let Some(Place::Sent(attempt)) = self.reads.get_mut(&read).map(|it| &mut it.place)
            && attempt.id == request
        {
            attempt.is_stalled = true;
            self.pool.blame(id.peer, Fault::Lacking, now);
            self.review(read, now);
        }
    }

    /// `None` if the peer made the request's id up.
    pub fn on_reply(
        &mut self,
        id: ConnectionId,
        request: u64,
        reply: Reply<'_>,
        now: Instant,
    ) -> Option<Settled<R>> {
        let is_served = matches!(reply, Reply::Served { .. });
        let connection = self.pool.get_mut(id)?;
        let request = connection.settle(request, is_served, now)?;
        let is_clear = connection.is_clear_since(request.since);
        let is_plain = matches!(
            reply,
            Reply::Served { units: Units { waited: false, .. }, was_fetched: false, .. }
        );
        let shows_lag = is_plain && !request.is_long && connection.long_at <= request.since;
        let (bytes, disk) = match reply {
            Reply::Served { bytes, disk, .. } => (bytes, disk),
            Reply::Refused(_) => (0, Duration::ZERO),
        };
        connection.timer.as_mut()?.on_reply(now - request.since, bytes);
        if connection.requests.len() > connection.sent {
            self.pool.outputs.push(Output::Wake(id));
        }
        self.pool.sample_lag(id.peer, (now - request.since).saturating_sub(disk), shows_lag, now);
        self.learn(id.peer, &request, (reply, is_clear), now);
        let mut is_wanted = false;
        if let Some(read) = self.reads.get_mut(&request.read) {
            let current = read.attempt().copied().filter(|it| it.id == request.id);
            let refusal = if let Reply::Refused(it) = reply {
                Some(it).filter(|_| current.is_some())
            } else {
                None
            };
            let is_declined = request.is_optional && refusal == Some(&Refusal::NotHere);
            let is_given_back = is_declined
                || (current.is_some_and(|it| it.is_withdrawn)
                    && matches!(refusal, Some(Refusal::Unavailable(_))));
            if refusal == Some(&Refusal::NoPeer) {
                read.is_unsourced = true;
                read.offer();
                read.begin_sparing(now);
            }
            is_wanted = is_served || (current.is_some() && !is_given_back);
            read.earlier.retain(|it| it.id != request.id);
            if is_declined || refusal.is_some_and(is_passing) {
                read.bar(id.peer, now + RETRY);
            }
            let cap = read.wanted.leaf;
            if current.is_some() {
                self.detach(request.read);
            } else if is_served {
                self.leave(request.read, true, now);
            }
            if is_given_back {
                self.place(request.read, now);
            } else if !is_wanted {
                self.review(request.read, now);
            }
            if refusal == Some(&Refusal::Exhausted) {
                self.refuse_backlog(cap, id.peer, request.since, now);
            }
            self.pump(cap, id.peer, now);
        }
        let Request { payload, since, is_cancelled, .. } = request;
        Some(Settled { payload, sent_at: since, is_abandoned: is_cancelled, is_wanted })
    }

    /// The connection has ended, or its dial has failed.
    pub fn on_closed(&mut self, id: ConnectionId, is_error: bool, now: Instant) {
        let Some(connection) = self.pool.remove(id, is_error, now) else { return };
        for (place, request) in connection.requests.into_iter().enumerate() {
            let Some(read) = self.reads.get_mut(&request.read) else { continue };
            read.earlier.retain(|it| it.id != request.id);
            if read.attempt().is_some_and(|it| it.id == request.id) {
                self.detach(request.read);
                match place < connection.sent {
                    true => {
                        self.pool.outputs.push(Output::Tell(request.payload, Event::Lost(id.peer)))
                    }
                    false => self.place(request.read, now),
                }
            }
        }
        if connection.purpose == Purpose::Main {
            self.on_unreachable(id.peer);
        }
        let lanes = self.leaves.values().filter_map(|it| it.lane(id.peer));
        let unsent = lanes.flat_map(|it| &it.gates).flat_map(|it| &it.patient).copied();
        let tests = unsent.filter(|it| self.reads[it].wanted.manner == Manner::Test);
        for read in Vec::from_iter(tests.filter(|_| connection.purpose == Purpose::Main)) {
            self.detach(read);
            self.pool
                .outputs
                .push(Output::Tell(self.reads[&read].payload.clone(), Event::Lost(id.peer)));
        }
    }

    /// Records what a reply shows of its peer, and of its leaf's units there.
    fn learn(
        &mut self,
        from: PeerId,
        request: &Request<R>,
        (reply, is_clear): (Reply<'_>, bool),
        now: Instant,
    ) {
        let (peer, took) = (&mut self.pool[from], now - request.since);
        peer.on_answer(request.since, now);
        if let Reply::Served { bytes, units, was_fetched, .. } = reply {
            (peer.served, peer.progress_at) = (peer.served + 1, Some(now));
            peer.short_at = (!request.is_long).then_some(now).or(peer.short_at);
            if was_fetched {
                peer.on_fetched(now);
            }
            if bytes <= MAX_SHORT_BYTES && !units.waited && !was_fetched && is_clear {
                peer.delay.sample(took, now);
            }
            // A reply that came almost whole has not timed the path, but shows that it is not thin.
            if request.is_long && peer.pace.per_mib().is_none() && took < TICK {
                peer.pace.sample(
                    bytes as u64,
                    took.min(MIN_GAIN).mul_f64(bytes as f64 / MIB as f64),
                    now,
                );
            }
            self.pool.has_news |= peer.on_able(request.since, now);
            self.pool.grantors_seen_at = Some(now);
            // An outage's bad news must not have used up the review that its end needs.
            if self.served_at.replace(now).is_none_or(|at| now >= at + TICK) {
                self.reviews = 0;
            }
        }
        let Some(read) = self.reads.get(&request.read) else { return };
        let leaf = self.leaves.entry(read.wanted.leaf).or_default();
        let refusal = match reply {
            Reply::Served { units, was_fetched, .. } => {
                let lane = leaf.lane_mut(from);
                (lane.units, lane.progress_at) = (units.left.into(), Some(now));
                lane.gates[usize::from(request.is_long)].on_served(now);
                lane.pacer.on_served(self.pool[from].lag);
                leaf.waited_for_units = leaf.waited_for_units << 1 | u128::from(units.waited);
                leaf.hits_in_a_row = if was_fetched { 0 } else { leaf.hits_in_a_row + 1 };
                leaf.growth.served = leaf.growth.served.saturating_add(1);
                let beyond = took.saturating_sub(self.pool[from].delay.at(now));
                match (was_fetched, units.waited && !request.is_long) {
                    // As a slow miss it would keep the leaf to one depot, and so to fewer units still.
                    (_, true) => leaf.refill.sample(beyond, now),
                    (true, false) => leaf.miss.sample(beyond, now),
                    (false, false) => {}
                }
                None
            }
            Reply::Refused(_) if request.is_cancelled => return,
            Reply::Refused(refusal) => Some(refusal),
        };
        let lane = leaf.lane_mut(from);
        // Refusals do not measure the lag, so that of the last served read could pace a backlog for ever.
        if refusal.is_some() {
            lane.pacer.on_served(Duration::ZERO);
        }
        // A mirror with no source says nothing of the grantors. Nor is it at fault if it serves other
        // files, or only bears out another mirror.
        if refusal == Some(&Refusal::NoPeer) {
            lane.unsourced = Some((now, now));
            let is_fetch = matches!(read.wanted.manner, Manner::Fetch(_));
            let is_idle = !self.pool[from].has_served_within(MAX_STALL, now);
            if is_fetch || (is_idle && !read.is_unsourced) {
                self.avoid(from, Fault::Lacking, now);
            }
            return;
        }
        let has_source = read.is_unsourced && refusal.is_none();
        self.pool.has_news |= lane.unsourced.take_if(|_| has_source).is_some();
        let lasting = refusal.filter(|it| is_passing(it) || matches!(it, Refusal::WindowHeld(_)));
        self.pool.has_news |= lane.refusal.is_some() != lasting.is_some();
        lane.refusal = lasting.map(|it| (now, it.clone()));
        if refusal.is_some_and(is_unable) {
            self.pool.blame(from, Fault::Unable, now);
        }
    }
}
