//! Moves a leaf off a peer that is about to stop, and back afterwards, so that no read waits for the move.
//!
//! A new peer costs a dial and a refill. So the leaf has that peer *prepare*, and reads where it has units
//! until then. `journal/an-orderly-stop.md` has the measurements.

use std::time::Instant;

use countdown_model::CapId;
use countdown_model::read::ToPeer;

use super::Scheduler;
use crate::choice::Choice;
use crate::connection::ConnectionId;
use crate::leaf::{Lane, Leaf};
use crate::peer::{Fault, PeerId, Standing};
use crate::pool::{Output, Pool};
use crate::progress::{Depots, Read};
use crate::timing::{MAX_STALL, OVERDUE};

impl<R: Clone> Scheduler<R> {
    /// The peer is about to stop, and serves until it hears that this reader can do without it.
    pub fn on_leaving(&mut self, id: ConnectionId, now: Instant) {
        let Some(connection) = self.pool.get_mut(id) else { return };
        connection.owes_parting = true;
        if !std::mem::replace(&mut self.pool[id.peer].is_leaving, true) {
            self.pool.has_news = true;
            for leaf in self.leaves.values_mut() {
                send_away(leaf, id.peer, &mut self.pool, self.depots, now);
            }
        }
        self.part_if_ready();
    }

    /// The peer has answered [`ToPeer::Prepare`].
    pub fn on_prepared(&mut self, id: ConnectionId, cap: CapId, units: u8) {
        let lane = self.leaves.get_mut(&cap).map(|it| it.lane_mut(id.peer));
        if let Some(lane) = lane.filter(|it| it.preparing_since.is_some()) {
            (lane.preparing_since, lane.was_left) = (None, false);
            (lane.is_visited, lane.units) = (true, units.into());
            self.part_if_ready();
        }
    }

    /// No connection to `peer` is up any more, so it prepares nothing, and a stopped one holds nothing.
    pub(super) fn on_unreachable(&mut self, peer: PeerId) {
        let lanes = self.leaves.values_mut().flat_map(|it| &mut it.lanes);
        let mut was_awaited = false;
        for lane in lanes.filter(|it| it.peer == peer) {
            was_awaited |= lane.preparing_since.take().is_some();
            if lane.was_left {
                lane.release();
            }
        }
        if was_awaited {
            self.part_if_ready();
        }
    }

    fn part_if_ready(&mut self) {
        let is_awaited = |it: &Lane| it.preparing_since.is_some();
        let needs = |peer| {
            let is_there = |leaf: &&Leaf| leaf.lane(peer).is_some_and(|it| it.is_visited);
            self.leaves.values().filter(is_there).any(|leaf| leaf.lanes.iter().any(is_awaited))
        };
        let owing = self.pool.all().filter(|(id, it)| it.owes_parting && !needs(id.peer));
        for id in Vec::from_iter(owing.map(|(id, _)| id)) {
            self.pool.get_mut(id).into_iter().for_each(|it| it.part());
            self.pool.outputs.push(Output::Wake(id));
        }
    }
}

/// Has the leaf's next depots prepare now, as its next read may come only after the stop.
fn send_away<R>(leaf: &mut Leaf, from: PeerId, pool: &mut Pool<R>, depots: usize, now: Instant) {
    let is_used = |it: &Lane| it.is_visited && it.sent_at.is_some_and(|at| now < at + OVERDUE);
    let Some(usual) = leaf.usual.clone().filter(|_| leaf.lane(from).is_some_and(is_used)) else {
        return;
    };
    leaf.lane_mut(from).was_left = true;
    let (cap, read) = (usual.leaf, Read::new(usual, (), now));
    let next = Choice::new(pool, leaf, &read, now).best(depots);
    let Some((best, depots)) = next else { return };
    for peer in depots.iter().chain([&best]) {
        prepare(leaf, cap, (*peer, depots), pool, now);
    }
}

/// The peer and depots for a read whose `best` ones are these. They differ only while a leaf that was sent
/// away waits for the peer to prepare, and has units at another.
pub(super) fn while_moving<R>(
    best @ (peer, depots): (PeerId, Depots),
    leaf: &mut Leaf,
    read: &Read<R>,
    pool: &mut Pool<R>,
    now: Instant,
) -> (PeerId, Depots) {
    let is_cold = leaf.lane(peer).is_none_or(|it| !it.is_visited);
    if !is_cold || !leaf.lanes.iter().any(|it| it.was_left) {
        return best;
    }
    let has_units = |it: PeerId| {
        leaf.lane(it).is_some_and(|lane| lane.is_visited && lane.refusal.is_none())
            && pool.is_up(it)
            && read.may_ask(it, pool, now)
    };
    // One that must be asked first, or has refused this path, stands in for no other.
    let tier = read.wanted.candidates.iter().find(|it| it.peer == peer).map(|it| it.tier);
    let alike = read.wanted.candidates.iter().filter(|it| Some(it.tier) == tier);
    let warm = alike.map(|it| it.peer).filter(|it| has_units(*it));
    let by_merit = warm.map(|it| (read.standing_of(it, pool, now), it));
    let serves = |it: &(Standing, _)| it.0 <= Standing::Avoided(Fault::Leaving, now);
    let Some((_, stand_in)) = by_merit.filter(serves).min_by_key(|it| it.0) else { return best };
    prepare(leaf, read.wanted.leaf, best, pool, now);
    let mut alone = Depots::default();
    alone.push(stand_in);
    (stand_in, if depots.contains(&stand_in) { depots } else { alone })
}

fn prepare<R>(
    leaf: &mut Leaf,
    cap: CapId,
    (peer, depots): (PeerId, Depots),
    pool: &mut Pool<R>,
    now: Instant,
) {
    let lane = leaf.lane_mut(peer);
    // A hint may be dropped.
    if !lane.is_visited && lane.preparing_since.is_none_or(|at| now >= at + MAX_STALL) {
        lane.preparing_since = Some(now);
        pool.connect(peer, now);
        // The leader gives spare units only to a depot, and the leaf has not left its last one yet.
        lane.told_depots = depots.len().max(2) as u8;
        pool.hint(peer, ToPeer::Depots { cap, depots: lane.told_depots });
        pool.hint(peer, ToPeer::Prepare { cap });
    }
}
