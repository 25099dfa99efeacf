//! When a read moves, and when it ends.

use std::collections::BTreeSet;
use std::time::Instant;

use countdown_model::{CapId, RoundTrip};

use super::Scheduler;
use crate::choice::Choice;
use crate::leaf::Lane;
use crate::peer::{Fault, PeerId, Standing};
use crate::pool::Output;
use crate::progress::{Attempt, Depots, Place, Read};
use crate::read::{Event, Manner, ReadId};
use crate::timing::{MAX_QUEUED, MAX_STALL, OVERDUE, PING_AFTER, SECOND_OPINION, SLOW_MIB, TICK};

/// So many of a queue's oldest reads, and of its newest, are looked at on news, and at each tick.
const ENDS: [usize; 2] = [4, 32];
/// Any other is looked at once in so many ticks.
const TURNS: u64 = 8;

/// A leaf's backlog at a peer, or else its stranded reads.
type Queue = (CapId, Option<PeerId>);

impl<R: Clone> Scheduler<R> {
    /// To be called every [`TICK`] from the first [`Self::submit`], until it returns false.
    pub fn tick(&mut self, now: Instant) -> bool {
        // This process did not run, which says nothing of any peer.
        if self.ticked_at.is_some_and(|at| now > at + TICK + RoundTrip::PAUSED_AFTER) {
            self.reads.values_mut().for_each(|it| it.extend(now + OVERDUE));
            self.pool.connections.iter_mut().flatten().for_each(|it| it.grew_at = now);
        }
        if self.ticked_at.is_some_and(|at| now > at + TICK + PING_AFTER / 2) {
            self.pool.ran_late_at = Some(now);
        }
        self.note_progress(now);
        self.reviews = 0;
        self.ticks += 1;
        self.review_all(true, now);
        self.tick_reviews = std::mem::take(&mut self.reviews);
        self.level_backlogs(now);
        self.stale(now).into_iter().for_each(|id| self.tell(id, Event::Shed, now));
        self.promote_passed_over(now);
        // A backlog that is getting on is far from its deadlines.
        let serves = |lane: &Lane| lane.progress_at.is_some_and(|at| now < at + MAX_STALL / 2);
        self.look_at(self.queues(serves), true, now, |it, id| {
            it.news_of(id, now).into_iter().for_each(|event| it.tell(id, event, now));
        });
        self.leaves.retain(|_, leaf| leaf.tidy(now));
        self.ticked_at = (!self.reads.is_empty()).then_some(now);
        self.ticked_at.is_some()
    }

    fn tell(&mut self, id: ReadId, event: Event, now: Instant) {
        if event != Event::Troubled {
            self.leave(id, true, now);
        }
        self.pool.outputs.push(Output::Tell(self.reads[&id].payload.clone(), event));
    }

    /// `peer` has told a request that was `sent_at` then that the count is used up. That answers the
    /// reads which were already waiting behind it. A peer refuses a flood only five times a second, so
    /// their own turns might never come.
    pub(super) fn refuse_backlog(
        &mut self,
        cap: CapId,
        peer: PeerId,
        sent_at: Instant,
        now: Instant,
    ) {
        let Some(lane) = self.leaves.get(&cap).and_then(|it| it.lane(peer)) else { return };
        let is_earlier = |id: &&ReadId| self.reads[*id].since < sent_at;
        let earlier = lane.queued().flat_map(|it| it.iter().take_while(is_earlier));
        let earlier = Vec::from_iter(earlier.copied());
        earlier.into_iter().for_each(|id| self.tell(id, Event::Exhausted(peer), now));
    }

    /// A backlog at a peer that is in order only waits its turn. Reviews would leave no time to work it off.
    pub(super) fn review_all(&mut self, is_tick: bool, now: Instant) {
        let unsound = self.queues(|lane| self.is_sound(lane, now));
        self.look_at(unsound, is_tick, now, |it, id| {
            // A read in trouble has all its candidates looked at.
            let is_quiet =
                |read: &Read<R>| read.attempt().is_some() && read.is_in_order(&it.pool, now);
            let cost = it
                .reads
                .get(&id)
                .filter(|read| !is_quiet(read))
                .map_or(1, |read| read.wanted.candidates.len());
            it.reviews += cost;
            it.review(id, now);
        });
        self.backlogs().into_iter().for_each(|(cap, peer)| self.pump(cap, peer, now));
    }

    /// Every read that may be in trouble.
    pub(super) fn reads_in_doubt(&self, now: Instant) -> Vec<ReadId> {
        let queues = self.queues(|it| self.is_sound(it, now) && !self.pool[it.peer].is_cut_off);
        let unsent = queues.into_iter().flat_map(|it| self.reads_in(it)).flatten().copied();
        self.sent().into_iter().chain(unsent).collect()
    }

    fn is_sound(&self, lane: &Lane, now: Instant) -> bool {
        self.pool[lane.peer].standing(now) == Standing::Ready
            && self.pool.is_up(lane.peer)
            && lane.is_due(now)
    }

    /// Calls `look` for the reads that are sent, and for those at the ends of the `queues`. These speak
    /// for the rest, which follow if most have found a way out, and otherwise only take turns.
    fn look_at(
        &mut self,
        mut queues: Vec<Queue>,
        is_tick: bool,
        now: Instant,
        mut look: impl FnMut(&mut Self, ReadId),
    ) {
        let sent = self.sent();
        let unsent = queues.iter().filter(|_| is_tick).flat_map(|it| self.reads_in(*it)).flatten();
        let turns = unsent.filter(|id| id.0 % TURNS == self.ticks % TURNS);
        let mut due = BTreeSet::from_iter(turns.chain(&sent).copied());
        let length = |it: &Self, queue| it.reads_in(queue).map(BTreeSet::len).sum::<usize>();
        let (end, mut have_left) = (ENDS[usize::from(is_tick)], false);
        while !due.is_empty() || !queues.is_empty() {
            let ends = |reads: &BTreeSet<ReadId>| {
                Vec::from_iter(reads.iter().take(end).chain(reads.iter().rev().take(end)).copied())
            };
            let before = Vec::from_iter(queues.iter().map(|it| {
                (length(self, *it), BTreeSet::from_iter(self.reads_in(*it).flat_map(ends)))
            }));
            due.extend(before.iter().flat_map(|it| &it.1));
            std::mem::take(&mut due).into_iter().for_each(|id| look(self, id));
            let goes_on = |(queue, (was, ends)): &(Queue, (usize, BTreeSet<ReadId>))| {
                length(self, *queue) + end <= *was
                    && ends.iter().filter(|id| !self.is_stuck(**id, now)).count() >= end
            };
            queues = queues.into_iter().zip(before).filter(goes_on).map(|it| it.0).collect();
            have_left |= !queues.is_empty();
        }
        if have_left {
            // Some took the room of those that ended, before their own turn came.
            self.sent().difference(&sent).for_each(|id| look(self, *id));
        }
    }

    /// To go from one peer in trouble to another is no way out.
    fn is_stuck(&self, id: ReadId, now: Instant) -> bool {
        self.reads.get(&id).is_some_and(|read| match read.place {
            Place::Stranded => true,
            Place::Queued(peer) => self.pool[peer].standing(now) != Standing::Ready,
            Place::Judged | Place::Sent(_) => false,
        })
    }

    fn sent(&self) -> BTreeSet<ReadId> {
        self.pool.all().flat_map(|(_, it)| &it.requests).map(|it| it.read).collect()
    }

    /// Those in which reads wait, but for the lanes that `is_skipped` names.
    fn queues(&self, is_skipped: impl Fn(&Lane) -> bool) -> Vec<Queue> {
        let mut queues = Vec::new();
        for (cap, leaf) in &self.leaves {
            let lanes = leaf.lanes.iter().filter(|it| it.waiting() > 0 && !is_skipped(it));
            queues.extend(lanes.map(|it| (*cap, Some(it.peer))));
            queues.extend((!leaf.stranded.is_empty()).then_some((*cap, None)));
        }
        queues
    }

    fn reads_in(&self, (cap, peer): Queue) -> impl Iterator<Item = &BTreeSet<ReadId>> {
        let leaf = &self.leaves[&cap];
        let lane = peer.and_then(|it| leaf.lane(it)).into_iter().flat_map(Lane::queued);
        lane.chain(peer.is_none().then_some(&leaf.stranded))
    }

    /// The prompt reads that have waited too long in a backlog that keeps growing.
    fn stale(&self, now: Instant) -> Vec<ReadId> {
        let overloaded = self.leaves.values().filter(|it| it.growth.is_overloaded);
        let backlogs = overloaded.flat_map(|it| &it.lanes).flat_map(|it| &it.gates);
        let is_stale = |id: &&ReadId| now >= self.reads[*id].since + MAX_QUEUED;
        backlogs.flat_map(|it| it.prompt.iter().take_while(is_stale)).copied().collect()
    }

    /// A prompt read that newer ones have passed for all of its time joins the patient ones, so none starves.
    fn promote_passed_over(&mut self, now: Instant) {
        let lanes = self.leaves.values_mut().flat_map(|it| &mut it.lanes);
        for backlog in lanes.flat_map(|it| &mut it.gates) {
            while backlog.prompt.first().is_some_and(|id| now >= self.reads[id].first_deadline) {
                backlog.patient.extend(backlog.prompt.pop_first());
            }
        }
    }

    /// The lanes in which reads wait.
    fn backlogs(&self) -> Vec<(CapId, PeerId)> {
        self.queues(|_| false).into_iter().filter_map(|(cap, peer)| Some((cap, peer?))).collect()
    }

    /// Sends, moves or withdraws the read if that is due.
    pub(super) fn review(&mut self, id: ReadId, now: Instant) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        let (cap, is_test) = (read.wanted.leaf, read.wanted.manner == Manner::Test);
        match read.place {
            Place::Judged => {}
            Place::Stranded => self.place(id, now),
            Place::Queued(peer) => {
                if !is_test {
                    self.place_again(id, now);
                }
                self.pump(cap, peer, now);
            }
            Place::Sent(_) if is_test => {}
            Place::Sent(attempt) if read.is_in_order(&self.pool, now) => {
                read.spares_until.take_if(|_| read.failed.is_empty());
                self.leave_if_trickling(id, attempt, now);
            }
            Place::Sent(attempt) => self.leave_if_possible(id, attempt, now),
        }
    }

    /// For a request whose peer is silent, overdue, stalled or cut off from the grantors.
    fn leave_if_possible(&mut self, id: ReadId, attempt: Attempt, now: Instant) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        let (peer, is_new) = (&self.pool[attempt.connection.peer], read.spares_until.is_none());
        // A peer that is cut off may still have units for this leaf.
        let has_waited = attempt.is_stalled
            || now >= attempt.at + peer.round_trip.unwrap_or_default() + PING_AFTER;
        let silent_since = self.pool.get(attempt.connection).and_then(|it| it.silent_since);
        read.begin_sparing(now);
        let leaf = self.leaves.entry(read.wanted.leaf).or_default();
        let mut choice = Choice::new(&mut self.pool, leaf, read, now);
        let next = match silent_since {
            Some(since) => choice.answering(since),
            None => choice.best(1).map(|(peer, _)| peer),
        };
        let is_overdue = attempt.is_overdue && silent_since.is_none();
        match next.or_else(|| choice.last_resort().filter(|_| is_overdue)) {
            // A peer that has had only a short turn may be merely slow, so it keeps the request.
            Some(peer) if is_overdue => {
                self.give_up_on_lane(id, attempt, now);
                self.move_to(id, peer, now >= attempt.at + OVERDUE, now);
            }
            Some(peer) if silent_since.is_some() => self.move_to(id, peer, true, now),
            // The request moves only once its peer confirms that it spent no unit.
            Some(_) if has_waited && !attempt.is_withdrawn => {
                read.place = Place::Sent(Attempt { is_withdrawn: true, ..attempt });
                if !self.cancel(&attempt) {
                    self.place_again(id, now);
                }
            }
            None if is_new => {
                self.pool.outputs.push(Output::Tell(read.payload.clone(), Event::Troubled))
            }
            _ => {}
        }
    }

    /// The overdue read `id` is about to move. If its lane has stood still, the reads in the backlog
    /// have lost as much time, and none may take its room. So they move too.
    fn give_up_on_lane(&mut self, id: ReadId, attempt: Attempt, now: Instant) {
        let (peer, read) = (attempt.connection.peer, &self.reads[&id]);
        let Some(lane) = self.leaves.get(&read.wanted.leaf).and_then(|it| it.lane(peer)) else {
            return;
        };
        if lane.progress_at.is_some_and(|at| now < at + SECOND_OPINION) {
            return;
        }
        let (backlog, spares_until) =
            (BTreeSet::from_iter(lane.queued().flatten().copied()), read.spares_until);
        for id in backlog {
            let Some(read) = self.reads.get_mut(&id) else { continue };
            if read.wanted.manner != Manner::Test && read.wanted.candidates.len() > 1 {
                (read.was_overdue, read.spares_until) = (true, spares_until);
                read.bar(peer, now + SECOND_OPINION);
                self.place_again(id, now);
            }
        }
    }

    /// Asks a far quicker peer for a reply that trickles, if the leaf has a unit to spare.
    fn leave_if_trickling(&mut self, id: ReadId, attempt: Attempt, now: Instant) {
        let read = &self.reads[&id];
        let Some(leaf) = self.leaves.get_mut(&read.wanted.leaf) else { return };
        if leaf.spare_units > 0
            && now >= attempt.at + SLOW_MIB
            && let Some(time) =
                self.pool[attempt.connection.peer].pace.of(read.wanted.bytes.into(), now)
            && time > 2 * SLOW_MIB
            && let Some(peer) = Choice::new(&mut self.pool, leaf, read, now).far_quicker_than(time)
        {
            leaf.spare_units -= 1;
            self.move_to(id, peer, true, now);
        }
    }

    fn move_to(&mut self, id: ReadId, peer: PeerId, cancels: bool, now: Instant) {
        self.leave(id, cancels, now);
        self.reads.entry(id).and_modify(|read| read.depots = Depots::default());
        self.enqueue(id, peer, now);
    }

    /// For a read that no peer has.
    pub(super) fn place_again(&mut self, id: ReadId, now: Instant) {
        self.detach(id);
        self.reads.entry(id).and_modify(|it| it.place = Place::Stranded);
        self.place(id, now);
    }

    /// Offers the end of each backlog to the other peers, until a read stays.
    fn level_backlogs(&mut self, now: Instant) {
        for (cap, peer) in self.backlogs() {
            for class in 0..2 {
                let newest = |it: &Self| it.leaves[&cap].lane(peer)?.gates[class].newest();
                // Only a peer with room takes one, or overload would pass whole backlogs to and fro.
                while let Some(id) = newest(self) {
                    self.place_again(id, now);
                    let has_moved = class == 1 && newest(self) != Some(id);
                    if !has_moved && self.reads[&id].attempt().is_none() {
                        break;
                    }
                }
            }
        }
    }

    /// Puts off the deadlines of requests that are getting on, and finds those that are overdue.
    fn note_progress(&mut self, now: Instant) {
        let mut broken = Vec::new();
        for (id, connection) in self.pool.all() {
            for (request, progress_at) in connection.progress() {
                let Some(read) = self.reads.get_mut(&request.read) else { continue };
                let lane = self.leaves.entry(read.wanted.leaf).or_default().lane_mut(id.peer);
                // Replies to other leaves bring neither a cancelled request nearer, nor a leaf that the peer refuses.
                let is_awaited = lane.refusal.is_none() && !request.is_cancelled;
                let counts = |at: &Instant| is_awaited || *at == connection.grew_at;
                if let Some(at) = progress_at.filter(counts) {
                    read.on_progress(at);
                    lane.progress_at = lane.progress_at.max(Some(at));
                }
                let Place::Sent(attempt) = &mut read.place else { continue };
                let waited = now - progress_at.unwrap_or(request.since);
                if attempt.id == request.id {
                    let turn = if read.was_overdue && progress_at.is_none() {
                        SECOND_OPINION
                    } else {
                        OVERDUE
                    };
                    attempt.is_overdue = waited >= turn;
                    read.was_overdue |= attempt.is_overdue;
                }
                // A silence may be this machine's fault.
                let is_heard =
                    connection.silent_since.is_none() && now >= connection.spoke_at + OVERDUE;
                broken.extend(
                    (is_heard && waited >= OVERDUE && !request.is_cancelled).then_some(id.peer),
                );
            }
        }
        broken.into_iter().for_each(|peer| self.pool.blame(peer, Fault::Broken, now));
    }

    fn news_of(&mut self, id: ReadId, now: Instant) -> Option<Event> {
        let read = self.reads.get_mut(&id)?;
        let is_in_order = read.is_in_order(&self.pool, now);
        // A source that is merely slow would be no quicker for the mirror's reader.
        let is_fetch = matches!(read.wanted.manner, Manner::Fetch(_));
        if is_in_order && is_fetch {
            read.on_progress(now);
        }
        // An excuse is no progress: once a quick answer ends it, the read has only a moment more.
        let is_awaited = |peer: PeerId| match read.is_excused {
            true => Some(now) < self.pool[peer].excused_until,
            false => !is_in_order && !is_fetch && self.pool[peer].is_excused(now),
        };
        let mut peers = read.wanted.candidates.iter().map(|it| it.peer);
        read.is_excused = peers.any(|peer| is_awaited(peer) && !read.is_ruled_out(peer));
        if read.is_excused {
            read.extend(now + MAX_STALL);
        }
        if let Place::Queued(peer) = read.place {
            let lane = self.leaves.get(&read.wanted.leaf).and_then(|it| it.lane(peer));
            lane.and_then(|it| it.progress_at).into_iter().for_each(|at| read.on_progress(at));
        }
        // A backlog earns time because its turn will come. That is no longer so once the window is held elsewhere.
        let is_in_vain = read.wanted.manner == Manner::Prompt
            && now >= read.first_deadline
            && self.leaves.get(&read.wanted.leaf).is_some_and(|it| it.is_window_held(now));
        match read.place {
            Place::Judged => None,
            _ if read.has_expired(now) || is_in_vain => Some(Event::Expired),
            Place::Queued(_) => None,
            _ => (!is_in_order && id.0 % 2 == self.ticks % 2).then_some(Event::Troubled),
        }
    }
}
