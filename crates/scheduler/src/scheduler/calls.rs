//! The scheduler, as a read's caller sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use countdown_model::query::Role;
use countdown_model::read::ToPeer;
use countdown_model::{CapId, DeviceId, Refusal, limits};

use super::{MIN_OPEN_BYTES, REVIEWS_PER_TICK, Scheduler, path_bytes};
use crate::admission::OPEN_READS;
use crate::peer::{Fault, PeerId, Standing};
use crate::pool::{Output, Pool};
use crate::progress::{MAX_DEPOTS, Place, Read};
use crate::read::{Candidate, Event, Manner, Outlook, Prospect, ReadId, Wanted};
use crate::speed::MIB;
use crate::timing::MAX_STALL;

/// What a reader should keep in flight: up to this many bytes, in up to this many reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Depth {
    pub bytes: u64,
    pub reads: usize,
}

impl<R: Clone> Scheduler<R> {
    pub fn new(max_connections: usize, depots: usize) -> Self {
        Self {
            pool: Pool::new(max_connections),
            leaves: BTreeMap::new(),
            reads: BTreeMap::new(),
            depots: depots.clamp(1, MAX_DEPOTS),
            last_id: 0,
            ticks: 0,
            ticked_at: None,
            reviews: 0,
            tick_reviews: 0,
            served_at: None,
        }
    }

    /// Ids count from zero. Nothing is dialed until it is needed.
    pub fn add_peer(&mut self, device: DeviceId) -> PeerId {
        self.pool.add_peer(device)
    }

    /// Starts a read. It lasts until [`Self::finish`].
    pub fn submit(&mut self, wanted: Wanted, payload: R, now: Instant) -> ReadId {
        let leaf = self.leaves.entry(wanted.leaf).or_default();
        leaf.count_read(now);
        let is_usual = |it: &Wanted| Arc::ptr_eq(&it.candidates, &wanted.candidates);
        if wanted.manner != Manner::Test && !leaf.usual.as_ref().is_some_and(is_usual) {
            leaf.usual = Some(wanted.clone());
        }
        leaf.growth.reads += usize::from(wanted.manner == Manner::Prompt);
        self.ticked_at.get_or_insert(now);
        self.last_id += 1;
        let id = ReadId(self.last_id);
        self.reads.insert(id, Box::new(Read::new(wanted, payload, now)));
        self.place(id, now);
        id
    }

    /// Ends a read, and cancels its unanswered requests.
    pub fn finish(&mut self, id: ReadId, now: Instant) {
        self.leave(id, true, now);
        let Some(read) = self.reads.remove(&id) else { return };
        read.earlier.iter().for_each(|attempt| _ = self.cancel(attempt));
        let leaf = self.leaves.entry(read.wanted.leaf).or_default();
        leaf.reads -= 1;
        leaf.growth.reads -= usize::from(read.wanted.manner == Manner::Prompt);
    }

    /// The caller has judged a refusal, a loss or a bad reply, and wants another peer asked.
    pub fn resume(&mut self, id: ReadId, now: Instant) {
        if self.reads.get(&id).is_some_and(|it| matches!(it.place, Place::Judged)) {
            self.place(id, now);
        }
    }

    /// Like [`Self::resume`], at the same peer, which has said that it is getting on. But the thin
    /// link may be that mirror's own, so a long read is first offered to a publisher that is connected.
    pub fn repeat(&mut self, id: ReadId, peer: PeerId, now: Instant) {
        self.leave(id, true, now);
        let Some(read) = self.reads.get_mut(&id) else { return };
        read.offer();
        read.spares_until = None;
        let publisher =
            read.wanted.candidates.iter().find(|it| it.role == Role::Publisher).map(|it| it.peer);
        let publisher =
            publisher.filter(|it| read.is_offered && read.may_ask(*it, &self.pool, now));
        publisher.inspect(|it| self.pool.connect(*it, now));
        let publisher = publisher
            .filter(|it| self.pool.is_up(*it) && self.standing(*it, now) == Standing::Ready);
        self.enqueue(id, publisher.unwrap_or(peer), now);
    }

    /// Says whether `peer` may be asked for the read again.
    pub fn set_ruled_out(&mut self, id: ReadId, peer: PeerId, is_out: bool) {
        if let Some(read) = self.reads.get_mut(&id) {
            read.failed.retain(|it| it.0 != peer);
            read.failed.extend(is_out.then_some((peer, None)));
        }
    }

    /// Gives the read other candidates. A request that was sent stays where it is.
    pub fn reroute(&mut self, id: ReadId, candidates: Arc<[Candidate]>, now: Instant) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        read.wanted.candidates = candidates;
        self.review(id, now);
    }

    /// Lets the read go on until `deadline` at least.
    pub fn extend(&mut self, id: ReadId, deadline: Instant) {
        self.reads.get_mut(&id).into_iter().for_each(|it| it.extend(deadline));
    }

    pub fn outlook(&self, id: ReadId, now: Instant) -> Option<Outlook> {
        let read = self.reads.get(&id)?;
        let leaf = self.leaves.get(&read.wanted.leaf)?;
        let peers = read.wanted.candidates.iter().map(|it| Prospect {
            candidate: *it,
            standing: read.standing_of(it.peer, &self.pool, now),
            is_ruled_out: read.is_ruled_out(it.peer),
            refusal: leaf.lane(it.peer).and_then(|lane| {
                let unsourced = lane.unsourced.filter(|_| read.is_unsourced);
                lane.refusal.clone().or(unsourced.map(|(at, _)| (at, Refusal::NoPeer)))
            }),
        });
        Some(Outlook {
            is_stranded: matches!(read.place, Place::Stranded),
            is_in_order: read.is_in_order(&self.pool, now),
            peers: peers.collect(),
        })
    }

    /// Judges `peer`, and redials it if it does not answer and that is due.
    pub fn standing(&mut self, peer: PeerId, now: Instant) -> Standing {
        self.pool.revive(peer, false, now);
        self.pool[peer].standing(now)
    }

    pub fn silent_since(&self, peer: PeerId) -> Option<Instant> {
        self.pool[peer].silent_since
    }

    pub fn avoid(&mut self, peer: PeerId, fault: Fault, now: Instant) {
        self.pool.blame(peer, fault, now);
    }

    /// How many reads `peer` has served.
    pub fn served_by(&self, peer: PeerId) -> u64 {
        self.pool[peer].served
    }

    /// The work of the last tick, and that of news since, in looks at one candidate of one read.
    pub fn reviews(&self) -> (usize, usize) {
        (self.tick_reviews, self.reviews)
    }

    /// Connects to `peer`, and tells it to expect about this many reads.
    pub fn announce(&mut self, peer: PeerId, cap: CapId, reads: u8, now: Instant) {
        self.pool.connect(peer, now);
        self.pool.hint(peer, ToPeer::Announce { cap, reads });
    }

    /// Tells the leaf's peers that its reads have ended, so that its units go back to the window.
    pub fn release(&mut self, cap: CapId) {
        let lanes = self.leaves.get_mut(&cap).into_iter().flat_map(|it| &mut it.lanes);
        for lane in lanes.filter(|it| it.is_visited && it.reads() == 0) {
            lane.release();
            self.pool.hint(lane.peer, ToPeer::Release { cap });
        }
    }

    /// Allows up to `units` to be spent on asking a quicker peer for replies that trickle.
    pub fn set_spare_units(&mut self, leaf: CapId, units: u64) {
        self.leaves.entry(leaf).or_default().spare_units = units;
    }

    /// What is left of those.
    pub fn spare_units(&self, leaf: CapId) -> u64 {
        self.leaves.get(&leaf).map_or(0, |it| it.spare_units)
    }

    /// What fills the links to the peers that the leaf uses, and at most a second's worth of a thin one.
    pub fn depth(&self, leaf: CapId) -> Depth {
        let lanes = self.leaves.get(&leaf).into_iter().flat_map(|it| &it.lanes);
        let peers = lanes.filter(|it| it.is_visited).map(|it| it.peer);
        let far = peers.clone().filter_map(|it| self.pool[it].round_trip).max().unwrap_or_default();
        let for_loss: u64 = peers.clone().map(|it| self.pool.bytes_for_loss(it)).sum();
        let in_a_second = peers.map(|it| self.pool.bytes_in(it, MAX_STALL).unwrap_or(32 * MIB));
        let most = MIN_OPEN_BYTES + in_a_second.reduce(u64::saturating_add).unwrap_or(32 * MIB);
        Depth {
            bytes: (8 * MIB + path_bytes(far)).min(most).min(32 * MIB).max(for_loss + for_loss / 2),
            // What the path holds at 10,000 reads a second.
            reads: (OPEN_READS + 10 * far.as_millis() as usize).min(limits::READS_IN_FLIGHT),
        }
    }

    /// Whether the leaf's reads wait for its window, and not for its peers.
    pub fn is_held_by_window(&self, leaf: CapId) -> bool {
        self.leaves.get(&leaf).is_some_and(|it| it.waited_for_units.count_ones() >= u128::BITS / 2)
    }

    /// The group has answered a question that needs a majority.
    pub fn on_grantors_seen(&mut self, now: Instant) {
        (self.pool.grantors_seen_at, self.pool.has_news) = (Some(now), true);
    }

    /// Routes have changed, which may concern any read that is in trouble.
    pub fn on_routes(&mut self, now: Instant) {
        for read in self.reads_in_doubt(now).iter().filter_map(|id| self.reads.get(id)) {
            if !read.is_in_order(&self.pool, now) {
                self.pool.outputs.push(Output::Tell(read.payload.clone(), Event::Troubled));
            }
        }
    }

    /// Lets every connection close as soon as it is owed nothing.
    pub fn close(&mut self) {
        (0..self.pool.connections.len()).for_each(|peer| self.pool.retire(PeerId(peer)));
    }

    /// What to do. To be called after every other call, or batch of calls.
    pub fn outputs(&mut self, now: Instant) -> impl Iterator<Item = Output<R>> {
        if self.reviews < REVIEWS_PER_TICK && std::mem::take(&mut self.pool.has_news) {
            self.review_all(false, now);
        }
        self.pool.outputs.drain(..)
    }
}
