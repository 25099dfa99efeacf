//! Moves a read into a lane's backlog, from there onto a connection, and out again.

use std::time::Instant;

use countdown_model::CapId;
use countdown_model::query::Role;
use countdown_model::read::ToPeer;

use super::{MIN_OPEN_BYTES, Scheduler, path_bytes};
use crate::admission::OPEN_READS;
use crate::choice::Choice;
use crate::connection::Request;
use crate::leaf::Lane;
use crate::peer::{PeerId, Standing};
use crate::pool::{Output, Pool};
use crate::progress::{Attempt, Depots, Place};
use crate::read::{Event, Manner, ReadId, Wanted};
use crate::timing::{CROWDED, MAX_STALL, PEER_QUEUE, PING_AFTER, RETRY, TICK};

impl<R: Clone> Scheduler<R> {
    /// Finds a peer for a read that is in no lane, or strands it.
    pub(super) fn place(&mut self, id: ReadId, now: Instant) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        let leaf = self.leaves.entry(read.wanted.leaf).or_default();
        leaf.stranded.remove(&id);
        let (first, is_new) =
            (read.wanted.candidates.first().copied(), matches!(read.place, Place::Judged));
        if let Some(only) = first.filter(|_| read.wanted.manner == Manner::Test) {
            return self.enqueue(id, only.peer, now);
        }
        let mut choice = Choice::new(&mut self.pool, leaf, read, now);
        let best = choice.best(self.depots);
        let last_resort = best.is_none().then(|| choice.last_resort()).flatten();
        let best = best.map(|it| super::moving::while_moving(it, leaf, read, &mut self.pool, now));
        let peer = best.map(|(peer, _)| peer).or(last_resort);
        let is_first_try = read.failed.is_empty() && read.earlier.is_empty();
        read.depots = best.filter(|_| is_first_try).map_or(Depots::default(), |(_, depots)| depots);
        read.place = Place::Stranded;
        // Wider routes may name a mirror that spares the publisher.
        let mut others = read.wanted.candidates.iter().skip(1);
        let falls_back = others.any(|it| Some(it.peer) == peer && it.role == Role::Publisher);
        if is_new && (best.is_none() || falls_back) {
            self.pool.outputs.push(Output::Tell(read.payload.clone(), Event::Troubled));
        }
        match peer {
            Some(peer) => self.enqueue(id, peer, now),
            None => {
                read.begin_sparing(now);
                leaf.stranded.insert(id);
            }
        }
    }

    /// Adds a read that is in no lane to the backlog at `peer`, from which it may leave at once.
    pub(super) fn enqueue(&mut self, id: ReadId, peer: PeerId, now: Instant) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        let Wanted { leaf: cap, bytes, is_long, manner, .. } = read.wanted;
        let leaf = self.leaves.entry(cap).or_default();
        let lane = leaf.lane_mut(peer);
        if let Some((_, asked_at)) = lane.unsourced.as_mut().filter(|_| read.is_unsourced) {
            *asked_at = now;
        }
        let is_first = lane.gates[usize::from(is_long)].waiting() == 0;
        let is_paced = lane.pacer.pace.is_some();
        if is_first && self.pool.is_up(peer) && has_room(lane, &self.pool, &read.wanted, now) {
            return self.send(id, peer, now);
        }
        read.place = Place::Queued(peer);
        lane.backlog_bytes += u64::from(bytes);
        let backlog = &mut lane.gates[usize::from(is_long)];
        if manner == Manner::Prompt {
            backlog.prompt.insert(id);
            leaf.growth.on_queued(now);
        } else {
            backlog.patient.insert(id);
        }
        self.pool.connect(peer, now);
        if is_paced {
            self.pump(cap, peer, now);
        }
    }

    /// Sends as much of a lane's backlog as there is room for.
    pub(super) fn pump(&mut self, cap: CapId, peer: PeerId, now: Instant) {
        for class in 0..2 {
            while let Some(id) = self.next_in(cap, peer, class, now)
                && let Some(lane) = self.leaves.get_mut(&cap).map(|it| it.lane_mut(peer))
                && self.pool.is_up(peer)
                && has_room(lane, &self.pool, &self.reads[&id].wanted, now)
            {
                lane.gates[class].is_patients_turn ^= true;
                self.detach(id);
                self.send(id, peer, now);
            }
        }
    }

    /// The read whose turn it is. One that is late anyway would take another's place in a crowd. So it
    /// waits until no newer read has been passed over for a second, and then for room to spare.
    fn next_in(&self, cap: CapId, peer: PeerId, class: usize, now: Instant) -> Option<ReadId> {
        let leaf = self.leaves.get(&cap)?;
        let (lane, age) = (leaf.lane(peer)?, |id: &ReadId| now - self.reads[id].since);
        let mut newest = leaf.lanes.iter().filter_map(|it| it.gates[class].prompt.last());
        let is_held = class == 0 && leaf.growth.has_lasted() && lane.pacer.pace.is_some();
        let has_spare =
            !is_held || newest.all(|id| age(id) >= MAX_STALL) && lane.pacer.has_spare(now);
        lane.gates[class]
            .next(is_held || leaf.growth.is_growing(now), |id| has_spare || age(id) < PEER_QUEUE)
    }

    /// Takes a read out of its lane, and gives its room to the next. A request that is out joins the earlier ones.
    pub(super) fn leave(&mut self, id: ReadId, cancels: bool, now: Instant) {
        let Some((cap, attempt)) = self.detach(id) else { return };
        if !cancels || self.cancel(&attempt) {
            self.reads.entry(id).and_modify(|it| it.earlier.push(attempt));
        }
        self.pump(cap, attempt.connection.peer, now);
    }

    /// Takes a read out of its lane. Gives its leaf and its request, if that was sent.
    pub(super) fn detach(&mut self, id: ReadId) -> Option<(CapId, Attempt)> {
        let read = self.reads.get_mut(&id)?;
        let (class, bytes) = (usize::from(read.wanted.is_long), u64::from(read.wanted.bytes));
        match std::mem::replace(&mut read.place, Place::Judged) {
            Place::Judged => None,
            Place::Stranded => {
                self.leaves.get_mut(&read.wanted.leaf)?.stranded.remove(&id);
                None
            }
            Place::Queued(peer) => {
                let lane = self.leaves.get_mut(&read.wanted.leaf)?.lane_mut(peer);
                lane.gates[class].prompt.remove(&id);
                lane.gates[class].patient.remove(&id);
                lane.backlog_bytes -= bytes;
                lane.progress_at.into_iter().for_each(|at| read.on_progress(at));
                None
            }
            Place::Sent(attempt) => {
                let lane =
                    self.leaves.get_mut(&read.wanted.leaf)?.lane_mut(attempt.connection.peer);
                lane.gates[class].open -= 1;
                lane.gates[class].open_bytes -= bytes;
                Some((read.wanted.leaf, attempt))
            }
        }
    }

    /// Returns whether a reply will still come.
    pub(super) fn cancel(&mut self, attempt: &Attempt) -> bool {
        self.pool.outputs.push(Output::Wake(attempt.connection));
        self.pool.get_mut(attempt.connection).is_some_and(|it| it.cancel(attempt.id))
    }

    fn send(&mut self, id: ReadId, peer: PeerId, now: Instant) {
        let read = self.reads.get_mut(&id).expect("the caller has found it");
        let Wanted { leaf: cap, bytes, is_long, manner, .. } = read.wanted;
        let leaf = self.leaves.entry(cap).or_default();
        let is_optional =
            is_long && Choice::new(&mut self.pool, leaf, read, now).is_optional_at(peer);
        if !matches!(manner, Manner::Fetch(_) | Manner::Test) {
            self.pool.unhint(peer, &ToPeer::Release { cap });
            for left in leaf.visit(peer, &read.depots) {
                self.pool.hint(left, ToPeer::Release { cap });
            }
        }
        let (is_busy, depots) = (leaf.is_busy(), read.depots.len() as u8);
        // A first depot must hear at once, as the others' units are with it.
        for lane in leaf.lanes.iter_mut().filter(|it| it.is_visited) {
            // Paths with fewer copies do not make a busy leaf's depots fewer.
            let is_news = depots > lane.told_depots || (depots < lane.told_depots && !is_busy);
            if is_news && read.depots.contains(&lane.peer) {
                lane.told_depots = depots;
                self.pool.hint(lane.peer, ToPeer::Depots { cap, depots });
            }
        }
        let lane = leaf.lane_mut(peer);
        // This shares the request's packet, so that word of an overload adds nothing to it.
        if self.pool.lag(peer, now) > PING_AFTER
            && lane.told_late_at.is_none_or(|at| now >= at + RETRY)
        {
            lane.told_late_at = Some(now);
            self.pool.hint(peer, ToPeer::Late { cap });
        }
        if !is_long {
            lane.pacer.on_sent(now);
        }
        let gate = &mut lane.gates[usize::from(is_long)];
        gate.open += 1;
        gate.open_bytes += u64::from(bytes);
        lane.sent_at = Some(now);

        self.last_id += 1;
        let to = self.pool.connection_for(peer, is_long, now).expect("the peer is up");
        let connection = self.pool.get_mut(to).expect("it was just chosen");
        connection.used_at = now;
        connection.requests.push_back(Request {
            id: self.last_id,
            read: id,
            payload: read.payload.clone(),
            bytes,
            is_long,
            is_optional,
            insists: manner == Manner::Test,
            since: now,
            advanced_at: None,
            is_cancelled: false,
        });
        if connection.requests.len() == connection.sent + 1 {
            self.pool.outputs.push(Output::Wake(to));
        }
        let (is_overdue, is_stalled, is_withdrawn) = (false, false, false);
        read.place = Place::Sent(Attempt {
            connection: to,
            id: self.last_id,
            at: now,
            is_overdue,
            is_stalled,
            is_withdrawn,
        });
    }
}

/// Whether `lane` may send another request. Long reads that could go elsewhere stay unsent, and so
/// free to move, until their peer is about to need them.
fn has_room<R>(lane: &Lane, pool: &Pool<R>, wanted: &Wanted, now: Instant) -> bool {
    let (peer, gate) = (&pool[lane.peer], &lane.gates[usize::from(wanted.is_long)]);
    let path = peer.round_trip.unwrap_or_default();
    let bytes = || {
        let in_path = path_bytes(path);
        let in_path = in_path.min(pool.bytes_in(lane.peer, 2 * MAX_STALL).unwrap_or(in_path));
        MIN_OPEN_BYTES + in_path + pool.bytes_in(lane.peer, TICK + peer.lag).unwrap_or(0)
    };
    let fits = !wanted.is_long
        || wanted.candidates.len() == 1
        || gate.open == 0
        || gate.open_bytes + u64::from(wanted.bytes) <= bytes().max(pool.bytes_for_loss(lane.peer));
    let fits = fits && (!wanted.is_long || gate.open == 0 || pool.takes_long_request(lane.peer));
    let answers = peer.standing(now) < Standing::Silent && lane.is_due(now);
    // A mirror fetches for many readers.
    let pacer = if matches!(wanted.manner, Manner::Fetch(_)) { None } else { Some(&lane.pacer) };
    let is_due = wanted.is_long || pacer.is_none_or(|it| it.is_due(now));
    let least = pacer
        .map_or(OPEN_READS, |it| it.least_open(pool.lag(lane.peer, now), lane.told_depots, now));
    let (is_dry, is_crowded) =
        (lane.units == 0, lane.pacer.pace.is_some() && peer.lag > PING_AFTER);
    let queue = match pool.is_starved(now) {
        // The queue is the reader's own, and fewer requests would only make it fall behind.
        true if !is_crowded => CROWDED,
        _ if is_crowded || is_dry => PEER_QUEUE / 2,
        _ => PEER_QUEUE,
    };
    // Misses wait beside the mirror's queue and not in it, so hits must be able to pass them.
    let misses = if peer.only_waits_for_fetches(now) && !is_dry { OPEN_READS } else { 0 };
    // Requests that sit out a stall form no queue.
    let limit = gate.served_in(path + queue + peer.stall(now) * 3 / 2, now).max(least) + misses;
    wanted.manner == Manner::Test || (answers && fits && is_due && gate.open < limit)
}
