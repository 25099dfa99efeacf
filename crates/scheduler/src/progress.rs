//! How far one read has come: where it is, and where it has been.

use std::ops::{Deref, DerefMut};
use std::time::Instant;

use crate::connection::ConnectionId;
use crate::peer::{Fault, PeerId, Standing};
use crate::pool::Pool;
use crate::read::{Manner, Wanted};
use crate::timing::{LAST_CHANCE, MAX_STALL, OVERDUE};

/// More peers would split a leaf's window too finely.
pub const MAX_DEPOTS: usize = 4;

pub struct Read<R> {
    pub wanted: Wanted,
    pub payload: R,
    pub since: Instant,
    /// Its deadline before any progress put that off.
    pub first_deadline: Instant,
    /// Its deadline without the [`LAST_CHANCE`].
    plain_deadline: Instant,
    pub place: Place,
    /// The leaf's depots when the read was placed. Empty if the read goes aside for a reason of its own.
    pub depots: Depots,
    /// Its other unanswered requests. A reply that was already paid for is still welcome.
    pub earlier: Vec<Attempt>,
    /// The peers that have failed it, and when each may be asked again, if ever.
    pub failed: Vec<(PeerId, Option<Instant>)>,
    /// From then on it may be offered to a slow publisher. Set when it falls into trouble.
    pub spares_until: Option<Instant>,
    /// A peer has left it unanswered, which has used up much of its time.
    pub was_overdue: bool,
    /// It has met silence on a crowded path, and waits for as long as that peer has an excuse.
    pub is_excused: bool,
    /// A mirror has said that it cannot get the bytes quickly, so a publisher with room may serve it.
    pub is_offered: bool,
    /// A mirror has said that none of the file's sources answers.
    pub is_unsourced: bool,
}

#[derive(Clone, Copy)]
pub enum Place {
    /// With its caller, who has an answer to judge.
    Judged,
    /// No peer can be asked.
    Stranded,
    /// In the backlog of its leaf's lane at this peer.
    Queued(PeerId),
    Sent(Attempt),
}

/// One request for a read.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub connection: ConnectionId,
    pub id: u64,
    pub at: Instant,
    pub is_overdue: bool,
    /// Its peer has said that it waits for a disk that does not answer.
    pub is_stalled: bool,
    /// Cancelled while its peer still answers, so the reply will say whether it cost a unit.
    pub is_withdrawn: bool,
}

/// A list of peers that needs no allocation.
#[derive(Clone, Copy, Default)]
pub struct Depots([PeerId; MAX_DEPOTS], usize);

impl<R> Read<R> {
    pub fn new(wanted: Wanted, payload: R, now: Instant) -> Self {
        Self {
            first_deadline: wanted.deadline,
            plain_deadline: wanted.deadline,
            wanted,
            payload,
            since: now,
            place: Place::Judged,
            depots: Depots::default(),
            earlier: Vec::new(),
            failed: Vec::new(),
            spares_until: None,
            was_overdue: false,
            is_excused: false,
            is_offered: false,
            is_unsourced: false,
        }
    }

    pub fn attempt(&self) -> Option<&Attempt> {
        if let Place::Sent(attempt) = &self.place { Some(attempt) } else { None }
    }

    pub fn is_ruled_out(&self, peer: PeerId) -> bool {
        self.failed.contains(&(peer, None))
    }

    /// Keeps the read from `peer` for a while.
    pub fn bar(&mut self, peer: PeerId, until: Instant) {
        self.failed.retain(|it| it.0 != peer);
        self.failed.push((peer, Some(until)));
    }

    /// A mirror that had no source for this read comes after all that have not been asked, whatever
    /// it does for other files.
    pub fn standing_of<P>(&self, peer: PeerId, pool: &Pool<P>, now: Instant) -> Standing {
        let failure = self.failed.iter().find(|it| self.is_unsourced && it.0 == peer);
        let lacking = failure.and_then(|it| Some(Standing::Avoided(Fault::Lacking, it.1?)));
        pool[peer].standing(now).max(lacking.unwrap_or(Standing::Ready))
    }

    /// Not if `peer` has just failed the read, or has it on a connection that works.
    pub fn may_ask<P>(&self, peer: PeerId, pool: &Pool<P>, now: Instant) -> bool {
        let is_barred =
            |it: &(PeerId, Option<Instant>)| it.0 == peer && it.1.is_none_or(|at| now < at);
        let has_it = |it: &Attempt| {
            it.connection.peer == peer
                && pool.get(it.connection).is_some_and(|it| it.silent_since.is_none())
        };
        !self.failed.iter().any(is_barred) && !self.earlier.iter().chain(self.attempt()).any(has_it)
    }

    /// Whether the read is at a peer that answers and can get units.
    pub fn is_in_order(&self, pool: &Pool<R>, now: Instant) -> bool {
        match self.place {
            Place::Judged => true,
            Place::Stranded => false,
            Place::Queued(peer) => {
                !pool[peer].is_cut_off && pool[peer].standing(now) < Standing::Silent
            }
            Place::Sent(Attempt { connection, is_overdue, is_stalled, .. }) => {
                let speaks = pool.get(connection).is_some_and(|it| it.silent_since.is_none());
                speaks && !is_overdue && !is_stalled && !pool[connection.peer].is_cut_off
            }
        }
    }

    /// The deadline measures a lack of progress. Early progress adds nothing to the time that a read began with.
    pub fn on_progress(&mut self, at: Instant) {
        if let Manner::Fetch(limit) = self.wanted.manner {
            return self.extend(at + limit);
        }
        self.extend(at + OVERDUE);
        if self.wanted.candidates.len() > 1 {
            self.wanted.deadline = self.wanted.deadline.max(at + OVERDUE + LAST_CHANCE);
        }
    }

    /// The last chance makes up for time lost at a peer that hangs. A read that no peer will take has none.
    pub fn has_expired(&self, now: Instant) -> bool {
        // One that is asking again just now is no better off.
        let was_refused = self.failed.iter().any(|it| it.1.is_some_and(|at| now < at + MAX_STALL));
        let is_turned_away =
            (matches!(self.place, Place::Stranded) || was_refused) && !self.was_overdue;
        now >= if is_turned_away { self.plain_deadline } else { self.wanted.deadline }
    }

    /// Only a holder's long read is offered. A mirror's fetch keeps to the mirror that fetches for all.
    pub fn offer(&mut self) {
        self.is_offered = self.wanted.is_long && !matches!(self.wanted.manner, Manner::Fetch(_));
    }

    pub fn begin_sparing(&mut self, now: Instant) {
        self.spares_until.get_or_insert(now + MAX_STALL.min((self.wanted.deadline - now) / 2));
    }

    pub fn extend(&mut self, deadline: Instant) {
        self.wanted.deadline = self.wanted.deadline.max(deadline);
        self.plain_deadline = self.plain_deadline.max(deadline);
    }
}

impl Depots {
    pub fn push(&mut self, peer: PeerId) {
        self.0[self.1] = peer;
        self.1 += 1;
    }
}

impl Deref for Depots {
    type Target = [PeerId];

    fn deref(&self) -> &[PeerId] {
        &self.0[..self.1]
    }
}

impl DerefMut for Depots {
    fn deref_mut(&mut self) -> &mut [PeerId] {
        &mut self.0[..self.1]
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::CapId;

    use super::*;

    #[test]
    fn only_a_read_that_waits_at_a_peer_or_was_overdue_has_a_last_chance() {
        let now = Instant::now();
        let one = Wanted::test(CapId::default(), PeerId(0), now);
        let mut read =
            Read::new(Wanted { candidates: [one.candidates[0]; 2].into(), ..one }, (), now);
        read.on_progress(now);
        for (place, was_overdue, has_chance) in [
            (Place::Queued(PeerId(0)), false, true),
            (Place::Stranded, true, true),
            (Place::Stranded, false, false),
        ] {
            (read.place, read.was_overdue) = (place, was_overdue);
            assert!(!read.has_expired(now + OVERDUE / 2));
            assert_eq!(read.has_expired(now + OVERDUE), !has_chance);
            assert!(read.has_expired(now + OVERDUE + LAST_CHANCE));
        }
    }
}
