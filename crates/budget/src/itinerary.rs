//! The holder's side: when a leaf's units should follow its reads to another peer.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::ring::Slip;

use crate::Time;

/// After a longer pause the last peer has given its units back.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// Peers keep their seats for longer.
const KEEP_SLIP: Duration = Duration::from_secs(8);
const MOST_STOPS: usize = 64;
/// The legs behind one that has taken this long go ahead without its units.
const LONGEST_LEG: Duration = Duration::from_millis(50);
/// A reader that comes back this soon, after so few reads, so many times in a row, reads from
/// several peers at once. Each is then better off with units of its own.
const FLICKER: (Duration, u32, u32) = (Duration::from_millis(50), 6, 8);

/// Where one leaf's reads have been. Reads and the time go in, and legs come out. `P` is a peer.
pub struct Itinerary<P> {
    /// The peers lately read from, the latest last.
    stops: Vec<Stop<P>>,
    /// Reads since the last move.
    reads: u32,
    flickers: u32,
    /// One at a time is under way, since each takes along what the one before it brought.
    legs: VecDeque<Leg<P>>,
    /// The number of the first leg, and when it began if it has.
    number: u64,
    begun: Option<Time>,
}

struct Stop<P> {
    peer: P,
    read_at: Time,
    slip: Option<Slip>,
}

/// One move of the units.
#[derive(Clone, Debug, PartialEq)]
pub struct Leg<P> {
    pub from: P,
    pub to: P,
}

impl<P> Default for Itinerary<P> {
    fn default() -> Self {
        Self {
            stops: Vec::new(),
            reads: 0,
            flickers: 0,
            legs: VecDeque::new(),
            number: 0,
            begun: None,
        }
    }
}

impl<P: Clone + PartialEq> Itinerary<P> {
    /// A read goes to `peer`. If that starts a move, returns whether it is likely to bring units.
    /// `still_there` says whether the read would precede a departure from `peer` that has begun.
    pub fn on_read(
        &mut self,
        peer: &P,
        now: Time,
        still_there: impl FnOnce() -> bool,
    ) -> Option<bool> {
        if let Some(last) = self.stops.last_mut().filter(|last| last.peer == *peer) {
            (last.read_at, self.reads) = (now, self.reads.saturating_add(1));
            return None;
        }
        // The reads of one burst may be queued in any order.
        let departs = self.legs.iter().rposition(|leg| leg.from == *peer);
        if departs.is_some_and(|index| index > 0 || still_there()) {
            return None;
        }
        self.stops.retain(|stop| now.saturating_sub(stop.read_at) < KEEP_SLIP);
        let from =
            self.stops.last().filter(|last| now.saturating_sub(last.read_at) < LONGEST_PAUSE);
        let from = from.map(|last| last.peer.clone());
        let known = self.stops.iter().position(|stop| stop.peer == *peer);
        let earlier = known.map(|index| self.stops.remove(index));
        if self.stops.len() == MOST_STOPS {
            self.stops.remove(0);
        }
        let soon =
            earlier.as_ref().is_some_and(|stop| now.saturating_sub(stop.read_at) < FLICKER.0);
        let few = std::mem::replace(&mut self.reads, 1) <= FLICKER.1;
        self.flickers = if soon && few { (self.flickers + 1).min(FLICKER.2) } else { 0 };
        let slip = earlier.and_then(|stop| stop.slip);
        self.stops.push(Stop { peer: peer.clone(), read_at: now, slip });
        let from = from.filter(|_| self.flickers < FLICKER.2 && self.legs.len() < MOST_STOPS)?;
        self.legs.push_back(Leg { from, to: peer.clone() });
        Some(slip.is_some() || departs.is_some())
    }

    /// The leg to begin now, with its number and the slip that its units are for.
    pub fn poll_leg(&mut self, now: Time) -> Option<(u64, Leg<P>, Option<Slip>)> {
        if self.begun.is_some_and(|begun| now.saturating_sub(begun) >= LONGEST_LEG) {
            self.end_leg();
        }
        let leg = self.legs.front().filter(|_| self.begun.is_none())?.clone();
        self.begun = Some(now);
        let slip = self.stop(&leg.to).and_then(|stop| stop.slip.take());
        Some((self.number, leg, slip))
    }

    /// `peer` has answered the departure of the leg `number`, however late.
    pub fn on_left(&mut self, number: u64, peer: &P, slip: Option<Slip>) {
        self.stop(peer).into_iter().for_each(|stop| stop.slip = slip);
        if number == self.number {
            self.end_leg();
        }
    }

    pub fn forget_slips(&mut self) {
        self.stops.iter_mut().for_each(|stop| stop.slip = None);
    }

    fn stop(&mut self, peer: &P) -> Option<&mut Stop<P>> {
        self.stops.iter_mut().rfind(|stop| stop.peer == *peer)
    }

    fn end_leg(&mut self) {
        self.legs.pop_front();
        (self.number, self.begun) = (self.number + 1, None);
    }
}
