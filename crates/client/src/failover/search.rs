//! How a read gets past many peers that fail it, so that it does not end for lack of time while one
//! that answers has not been asked.

use countdown_model::query::Role;
use tokio::time::Instant;

use super::choice::{Candidate, FIRST_CANDIDATES};
use super::{Attempt, Failover};
use crate::peers::Lateness;
use crate::timing::{OVERDUE, SECOND_OPINION};

/// Most peers that a read dials or pings at once.
const MAX_CANVASSED: usize = 64;

impl Failover<'_> {
    /// Considers one more peer for each sign that the fault is with these peers and not with the
    /// grantors: the client was served another read, or the group answered.
    pub(super) fn widen_if_grantors_work(&mut self, now: Instant) {
        if self.refusals.iter().any(|refused| refused.refusal.is_undecided()) {
            self.doubted_since.get_or_insert(now);
        }
        let seen_at = self.doubted_since.and_then(|since| {
            let seen_at = self.capability.status_cache().majority_seen_at(now);
            seen_at.filter(|at| *at + SECOND_OPINION / 2 >= since)
        });
        let signs = (self.capability.pool().served(), seen_at);
        if self.signs_of_life.replace(signs).is_some_and(|before| before != signs) {
            self.max_candidates += 1;
        }
    }

    /// Whether a few peers have failed the read, and the grantors are not to blame.
    pub(super) fn is_canvassing(&self) -> bool {
        let is_cut_off = self.current.as_ref().is_some_and(|it| it.late == Some(Lateness::CutOff));
        match self.doubted_since {
            _ if self.route.peers.len() <= FIRST_CANDIDATES => false,
            Some(_) => self.max_candidates > FIRST_CANDIDATES,
            None => self.tries >= FIRST_CANDIDATES && !is_cut_off,
        }
    }

    /// Pings as many other peers as have failed, the publisher first, since each that is silent or cut
    /// off would take its own time to find out. A ping costs no unit, and the grantors nothing.
    pub(super) fn canvass(&self, now: Instant) {
        if !self.is_canvassing() {
            return;
        }
        let (pool, route) = (self.capability.pool(), &self.route);
        let mut others = Vec::from_iter(route.ranked());
        others.retain(|index| {
            let peer = &route.peers[*index];
            if peer.says_able(now) == Some(false) {
                pool.on_unable(peer, now);
            }
            self.refusal_by(peer).is_none()
                && !self.is_asking(peer)
                && pool.standing(peer, now).is_serving()
        });
        others.sort_by_key(|index| route.role(*index) != Role::Publisher);
        others.truncate((route.peers.len() - others.len()).min(MAX_CANVASSED));
        for peer in others.into_iter().map(|index| &route.peers[index]) {
            if peer.says_able(now).is_none() {
                pool.probe(peer, now, now);
            }
        }
    }

    /// Whether a read whose peer is cut off would fare better at `other`.
    pub(super) fn is_worth_leaving_for(&self, other: &Candidate, now: Instant) -> bool {
        other.is_promising() && (!self.is_canvassing() || other.peer.says_able(now) == Some(true))
    }
}

impl Attempt {
    /// Whether the peer has had its share of the time. One that would be found overdue too late gets
    /// half of what the read had left, so that there is always some for the next.
    pub(super) fn has_had_its_turn(&self) -> bool {
        self.turn_ends_at().is_some_and(|at| Instant::now() >= at)
    }

    pub(super) fn turn_ends_at(&self) -> Option<Instant> {
        (self.shares_time && self.time_left < OVERDUE + SECOND_OPINION).then(|| {
            self.sent_at.max(self.ticket.progress_at().unwrap_or(self.sent_at)) + self.time_left / 2
        })
    }
}
