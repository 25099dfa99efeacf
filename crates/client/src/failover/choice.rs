//! Which of a route's peers to ask next.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::query::Role;
use countdown_model::read::Operation;
use tokio::time::Instant;

use super::Failover;
use super::refusals::Retry;
use crate::peers::{Fault, Lateness, Peer, Phase, Standing};
use crate::timing::{
    MIN_SILENCE, RELAYED_DISTANCE, SECOND_OPINION, SLOW_MIB, SPILL_GAIN, TOLERATED_DISTANCE,
};

/// How many peers that answer a read considers at first. When the grantors are slow every peer
/// looks bad, and each one tried is another line in the ledger to slow them. Those that
/// are known to fail while others serve do not count.
pub const FIRST_CANDIDATES: usize = 3;
/// Most peers that a read dials or pings at once.
const MAX_CANVASSED: usize = 64;
/// Shorter reads stay where the units are.
const MAX_UNSPILLED_BYTES: u32 = 64 << 10;
/// More peers would split a leaf's window too finely.
const MAX_LANE_PEERS: usize = 4;

/// Where in a route a handle starts.
#[derive(Clone, Copy)]
pub(crate) enum Preference {
    /// At the peer with the best score.
    Best,
    /// At the peer in this place of the route, whatever its score.
    Place(usize),
    /// A download's lanes take the best few peers of one role in turn.
    Lane(usize),
}

/// A peer that could be asked now.
pub struct Candidate {
    pub peer: Arc<Peer>,
    pub standing: Standing,
    /// It has refused this read, and has served nothing since.
    pub has_refused: bool,
    /// It has told the read to ask again.
    pub is_repeat: bool,
    /// `None` if it is not known, or does not matter.
    distance: Option<Duration>,
}

impl Candidate {
    fn new(peer: Arc<Peer>, standing: Standing) -> Self {
        Self { peer, standing, has_refused: false, is_repeat: false, distance: None }
    }

    /// A peer that has told the read to ask again.
    pub fn again(peer: Arc<Peer>, standing: Standing) -> Self {
        Self { is_repeat: true, ..Self::new(peer, standing) }
    }

    pub fn is_promising(&self) -> bool {
        self.standing.is_serving() && !self.has_refused
    }

    /// No other could be better.
    fn is_ideal(&self) -> bool {
        (self.has_refused, self.standing) == (false, Standing::Ready)
            && self.distance <= Some(TOLERATED_DISTANCE)
    }
}

/// Puts the best first. Among equals the route's order stays, so distance counts only where it is
/// large: readers that all went to the very nearest peer would crowd it.
fn rank(candidates: &mut [Candidate]) {
    let promising = candidates.iter().filter(|it| it.is_promising());
    let nearest = promising.filter_map(|it| it.distance).min();
    let is_far =
        |it: &Candidate| nearest.is_some_and(|near| it.distance > Some(near + TOLERATED_DISTANCE));
    candidates.sort_by_key(|it| {
        (it.has_refused, !it.is_promising(), it.is_promising() && is_far(it), it.standing)
    });
}

impl Failover<'_> {
    /// The best candidate. Among equals the route's order decides.
    pub(super) fn choose(&self, now: Instant) -> Option<Candidate> {
        let (mut all, mut ideal) = (Vec::new(), None);
        let is_canvassing = self.is_canvassing();
        let is_unheard = |it: &Candidate| is_canvassing && it.peer.says_able(now).is_none();
        self.for_each_candidate(now, |candidate| {
            if candidate.is_ideal() && !is_unheard(&candidate) {
                ideal = Some(candidate);
            } else {
                all.push(candidate);
            }
            ideal.is_none()
        });
        // The usual case allocates nothing.
        if all.is_empty() {
            return ideal;
        }
        all.extend(ideal);
        all.sort_by_cached_key(is_unheard);
        rank(&mut all);
        if all[0].distance > Some(TOLERATED_DISTANCE) {
            // A handshake tells whether later reads have a nearer mirror.
            for unknown in all.iter().filter(|it| it.distance.is_none()) {
                self.capability.pool().link(&unknown.peer, now).ok();
            }
        }
        all.into_iter().next()
    }

    /// A full copy that would deliver a long read clearly sooner than `first`. One path may be too
    /// slow for all of a reader's bytes, and short reads wait behind long ones.
    pub(super) fn spill(&self, first: &Candidate, now: Instant) -> Option<Candidate> {
        let is_ordinary = matches!(self.capability.preference, Preference::Best);
        (is_ordinary && self.bytes > MAX_UNSPILLED_BYTES && self.refusals.is_empty())
            .then_some(())?;
        let arrival = |peer: &Peer| {
            let (per_mib, seen_at) = peer.per_mib()?;
            // Reads that wait for the grantors are no queue on this path, and would wait anywhere.
            let ahead = if now < seen_at + MIN_SILENCE { peer.owed() } else { 0 };
            Some(per_mib.mul_f64((ahead + u64::from(self.bytes)) as f64 / f64::from(1 << 20)))
        };
        let limit = arrival(&first.peer)?.checked_sub(SPILL_GAIN)?;
        if self.route.table.is_brief() {
            self.capability.route_cache().refresh(&self.route.table, false, now);
        }
        // A copy that has yet to be timed gets one read at a time.
        let untimed = |peer: &Peer| (peer.owed() == 0).then_some(Duration::ZERO);
        let expected = |peer: &Peer| {
            Some(arrival(peer).or_else(|| untimed(peer))? + peer.distance().unwrap_or_default())
        };
        let is_ready =
            |peer: &&Arc<Peer>| self.capability.pool().standing(peer, now) == Standing::Ready;
        let mut copies = self.route.copies().take(FIRST_CANDIDATES).filter(is_ready);
        let peer = copies.find(|peer| expected(peer).is_some_and(|it| it < limit))?.clone();
        Some(Candidate::new(peer, Standing::Ready))
    }

    /// The best candidate that has answered a message which was sent after `since`, when the
    /// current peer fell silent. If the silence comes from this machine's own link, such as a queue
    /// of long replies or a gap in Wi-Fi, no mirror answers sooner, and no unit is spent twice.
    pub(super) fn choose_answering(&self, since: Instant, now: Instant) -> Option<Candidate> {
        let mut all = Vec::new();
        self.for_each_candidate(now, |candidate| {
            all.push(candidate);
            true
        });
        rank(&mut all);
        if all.first().is_some_and(Candidate::is_promising) {
            all.retain(Candidate::is_promising);
        }
        // All are probed together, so that a second silent peer adds no wait.
        all.into_iter().find(|candidate| self.capability.pool().probe(&candidate.peer, since, now))
    }

    /// Whether a full copy besides `asked` and the publisher is serving, and has not refused the read.
    pub(super) fn has_unasked_copy(&self, asked: &Arc<Peer>, now: Instant) -> bool {
        self.route.peers.iter().enumerate().any(|(index, peer)| {
            self.route.role(index) == Role::Copy
                && !Arc::ptr_eq(peer, asked)
                && self.may_retry(peer, now) == Retry::Freely
                && self.capability.pool().standing(peer, now).is_serving()
        })
    }

    /// Pings the mirrors that were unable to serve. An election makes all peers so for a moment, and
    /// one that has found the grantors again is ready as soon as it says that.
    pub(super) fn probe_unable(&self, now: Instant) {
        self.for_each_candidate(now, |candidate| {
            if matches!(candidate.standing, Standing::Avoided(Fault::Unable, _))
                && candidate.peer.is_check_due(now)
            {
                candidate.peer.on_checked(now);
                self.capability.pool().probe(&candidate.peer, now, now);
            }
            true
        });
    }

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
    fn is_canvassing(&self) -> bool {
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

    /// Offers candidates in the route's order while `wants_more`. Refreshes the routes in the
    /// background if they are old, or if some peer does not answer and no other serves. A silent
    /// peer alone is no reason: all its readers would ask together, and hear nothing new.
    fn for_each_candidate(&self, now: Instant, mut wants_more: impl FnMut(Candidate) -> bool) {
        let peers = &self.route.peers;
        let first = match self.capability.preference {
            Preference::Best => None,
            Preference::Place(place) => place.checked_rem(peers.len()),
            Preference::Lane(lane) => {
                let mut best = Vec::from_iter(self.route.ranked().take(MAX_LANE_PEERS));
                let role = best.first().map(|index| self.route.role(*index));
                best.retain(|index| Some(self.route.role(*index)) == role);
                lane.checked_rem(best.len()).map(|lane| best[lane])
            }
        };
        let order = first.into_iter().chain(self.route.ranked().filter(|it| Some(*it) != first));
        let (mut answering, mut found) = (0, false);
        let (mut any_missing, mut any_serving) = (peers.is_empty(), false);
        for (index, peer) in order.map(|index| (index, &peers[index])) {
            let retry = self.may_retry(peer, now);
            if retry == Retry::Never {
                continue;
            }
            // Judged even if it has the request already, since that is what redials it.
            let standing = self.capability.pool().standing(peer, now);
            if standing >= Standing::Silent {
                any_missing = true;
                continue;
            }
            any_serving |= standing.is_serving();
            answering += usize::from(!self.capability.pool().fails_alone(peer, standing));
            if answering > self.max_candidates {
                if !self.is_canvassing() {
                    break;
                }
                if peer.says_able(now) != Some(true) {
                    continue;
                }
            }
            if retry == Retry::Later || self.is_asking(peer) || self.spares(index, now) {
                continue;
            }
            found = true;
            let has_refused = retry == Retry::Due;
            // Lanes want the links of several peers, and a manifest is asked of each in turn.
            let is_ordinary = matches!(self.capability.preference, Preference::Best);
            let is_lane = matches!(self.capability.preference, Preference::Lane(_));
            let distance =
                peer.distance().filter(|far| is_ordinary || (is_lane && *far >= RELAYED_DISTANCE));
            if !wants_more(Candidate {
                has_refused,
                distance,
                ..Candidate::new(peer.clone(), standing)
            }) {
                break;
            }
        }
        let (cache, table) = (self.capability.route_cache(), &self.route.table);
        let is_spent = |(index, peer): (usize, &Arc<Peer>)| {
            self.route.role(index) == Role::Publisher
                || self.may_retry(peer, now) == Retry::Never
                || !self.capability.pool().standing(peer, now).is_serving()
        };
        let is_troubled = any_missing || !any_serving;
        if is_troubled && table.routes.wider.is_some() && peers.iter().enumerate().all(is_spent) {
            cache.widen(table, now);
        } else if !any_serving && (any_missing || table.is_brief()) || table.is_old(now) {
            cache.refresh(table, !found, now);
        }
    }

    /// Whether the peer at `index` is a publisher that may be slow, and a mirror may yet serve this long
    /// read. If a mirror's every stall sent all its readers to a laptop, they would swamp its link. An
    /// untimed publisher is spared only for a mirror that fetches, and so has no other source either.
    fn spares(&self, index: usize, now: Instant) -> bool {
        let is_long = matches!(self.request.operation,
            Operation::Read { length, .. } if length > MAX_UNSPILLED_BYTES);
        if self.route.role(index) != Role::Publisher
            || !is_long
            || self.spares_until.is_none_or(|until| now >= until)
        {
            return false;
        }
        let is_slow = self.route.peers[index].per_mib().map(|(took, _)| took > SLOW_MIB);
        self.route.peers.iter().enumerate().any(|(other, peer)| {
            let fetches = self.route.role(other) == Role::OnDemand || peer.is_fetching(now);
            other != index
                && is_slow.unwrap_or(fetches)
                && self.may_retry(peer, now) == Retry::Freely
                && self.capability.pool().standing(peer, now) != Standing::Down
        })
    }

    /// Whether `peer` has the request on a connection that works.
    fn is_asking(&self, peer: &Arc<Peer>) -> bool {
        self.current.iter().chain(&self.earlier).any(|attempt| {
            Arc::ptr_eq(&attempt.peer, peer)
                && !matches!(attempt.ticket.phase(), Phase::Silent { .. })
        })
    }
}
