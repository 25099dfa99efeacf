//! Moves a read into a lane's backlog, from there onto a connection, and out again.

use std::time::{Duration, Instant};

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
use crate::progress::{Attempt, Homes, Place, Read};
use crate::read::{Event, Manner, ReadId, Wanted};
use crate::timing::{MAX_STALL, PING_AFTER, RETRY, TICK};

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
        let best = choice.best(self.homes);
        let peer = best.map(|(peer, _)| peer).or_else(|| choice.last_resort());
        let is_first_try = read.failed.is_empty() && read.earlier.is_empty();
        read.homes = best.filter(|_| is_first_try).map_or(Homes::default(), |(_, homes)| homes);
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
        if is_first && self.pool.is_up(peer) && has_room(lane, &self.pool, read, None, now) {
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
            while let Some(leaf) = self.leaves.get_mut(&cap)
                && let is_growing = leaf.growth.is_growing(now)
                && let newest = leaf.lanes.iter().filter_map(|it| it.gates[0].prompt.last()).max()
                && let holds = leaf.growth.has_lasted.then(|| {
                    newest.is_some_and(|id| {
                        now < self.reads[id].since + MAX_STALL.mul_f64(crate::knob("HOLD", 1.0))
                    })
                })
                && let lane = leaf.lane_mut(peer)
                && let Some(id) = lane.gates[class].next(is_growing)
                && self.pool.is_up(peer)
                && has_room(lane, &self.pool, &self.reads[&id], holds, now)
            {
                lane.gates[class].is_patients_turn ^= true;
                self.detach(id);
                self.send(id, peer, now);
            }
        }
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
            for left in leaf.visit(peer, &read.homes) {
                self.pool.hint(left, ToPeer::Release { cap });
            }
        }
        let (is_busy, homes) = (leaf.is_busy(), read.homes.len() as u8);
        // A first home must hear at once, as the others' units are with it.
        for lane in leaf.lanes.iter_mut().filter(|it| it.is_visited) {
            // Paths with fewer copies do not make a busy leaf's homes fewer.
            let is_news = homes > lane.told_homes || (homes < lane.told_homes && !is_busy);
            if is_news && read.homes.contains(&lane.peer) {
                lane.told_homes = homes;
                self.pool.hint(lane.peer, ToPeer::Homes { cap, homes });
            }
        }
        let (lane, lag) = (leaf.lane_mut(peer), self.pool[peer].lag);
        // This shares the request's packet, so that word of an overload adds nothing to it.
        if lag.max(
            self.pool
                .quiet(peer, now)
                .0
                .saturating_sub(self.pool[peer].round_trip.unwrap_or_default()),
        ) > PING_AFTER
            && lane.told_late_at.is_none_or(|at| now >= at + RETRY)
        {
            lane.told_late_at = Some(now);
            self.pool.hint(peer, ToPeer::Late { cap });
        }
        if !is_long {
            lane.pacer.on_sent(lag, now);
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
fn has_room<R>(
    lane: &Lane,
    pool: &Pool<R>,
    read: &Read<R>,
    holds: Option<bool>,
    now: Instant,
) -> bool {
    let wanted = &read.wanted;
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
        || gate.open_bytes + u64::from(wanted.bytes) <= bytes();
    let answers = peer.standing(now) < Standing::Silent && lane.is_due(now);
    // A mirror fetches for many readers.
    let is_rested = wanted.is_long
        || matches!(wanted.manner, Manner::Fetch(_))
        || lane.pacer.rest(peer.lag, now).is_zero()
            && !(lane.pacer.pace.is_some()
                && is_stale(read, holds.is_some(), now)
                && (holds == Some(true) || !lane.pacer.has_spare(peer.lag, now)));
    // Misses wait beside the mirror's queue and not in it, so hits must be able to pass them.
    let misses = if peer.only_waits_for_fetches(now) && (lane.units > 0 || crate::knob("DRY", 1.0) == 0.0) { OPEN_READS } else { 0 };
    let is_cleared = lane.cleared_at.is_some_and(|at| now < at + MAX_STALL)
        || matches!(wanted.manner, Manner::Fetch(_));
    let lag = if is_cleared {
        Duration::ZERO
    } else {
        peer.lag.max(pool.quiet(lane.peer, now).0.saturating_sub(path))
    };
    let limit = gate.limit(path, lag, pool.is_starved(now), lane.told_homes, now) + misses;
    wanted.manner == Manner::Test || (answers && fits && is_rested && gate.open < limit)
}

/// Whether the read would be late anyway, and newer ones keep coming.
fn is_stale<R>(read: &Read<R>, is_growing: bool, now: Instant) -> bool {
    is_growing
        && read.wanted.manner == Manner::Prompt
        && now >= read.since + Duration::from_millis(crate::knob("FRESH", 100.0) as u64)
        && now < read.first_deadline
}
