//! Which peer gets a read.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use countdown_model::distance::{SITE, is_further};
use countdown_model::query::Role;

use crate::leaf::{Lane, Leaf};
use crate::peer::{Fault, PeerId, Standing};
use crate::pool::Pool;
use crate::progress::{Depots, MAX_DEPOTS, Read};
use crate::read::{Candidate, Manner};
use crate::site::Site;
use crate::speed::MIB;
use crate::timing::{
    MAX_AVOID, MAX_STALL, MIN_GAIN, MIN_SILENCE, OVERDUE, PING_AFTER, RETRY, SAMPLE_INTERVAL,
    SLOW_MIB, TICK,
};

/// This many peers that cannot get units speak for the rest. When the grantors are slow every peer
/// looks bad, and each one tried is another line in the ledger to slow them. So do this many mirrors
/// with no source, as each one tried begins a fetch.
const WITNESSES: usize = 3;
/// How many of the depots a folder prefers. With all of them, mirrors would fetch twice the bytes.
const PREFERRED: usize = 2;
/// Most peers that a read dials or pings at once.
const MAX_PROBED: usize = 64;
/// Most peers that are dialed only to find a nearer site.
const MAX_SCOUTED: usize = 8;

/// One read's view of its candidates. Looking at them also dials and pings those that it may need.
pub struct Choice<'a, R, P> {
    pool: &'a mut Pool<R>,
    leaf: &'a Leaf,
    read: &'a Read<P>,
    now: Instant,
    /// How many candidates are silent, and how many cannot get units.
    silent: usize,
    unable: usize,
    /// When the first of those that cannot failed, if they are enough to put the grantors in doubt.
    doubted_since: Option<Instant>,
    /// The nearest site that can serve the read, if its peers are at several. Those at
    /// other sites serve only while none there does. Within a site distance does not count, since
    /// readers that all went to the very nearest peer would crowd it.
    nearest_site: Option<Site>,
    /// The same for peers whose answers take longer than this, as behind a relay or a tunnel. The
    /// kernel cannot see past those.
    max_distance: Option<Duration>,
}

impl<'a, R, P> Choice<'a, R, P> {
    pub fn new(pool: &'a mut Pool<R>, leaf: &'a Leaf, read: &'a Read<P>, now: Instant) -> Self {
        let (mut silent, mut unable, mut since) = (0, 0, now);
        let (mut nearest_unable, mut nearest_ready) = (Duration::MAX, Duration::MAX);
        for peer in read.wanted.candidates.iter().map(|it| &pool[it.peer]) {
            match (peer.standing(now), peer.avoided) {
                (Standing::Ready, _) => nearest_ready = nearest_ready.min(peer.site.distance()),
                (Standing::Silent, _) => silent += 1,
                (Standing::Avoided(Fault::Unable, _), Some(avoided)) => {
                    (unable, since) = (unable + 1, since.min(avoided.since));
                    nearest_unable = nearest_unable.min(peer.site.distance());
                }
                _ => {}
            }
        }
        // So does a whole site. A window that went to another would keep the reads there for seconds.
        let would_leave = unable > 0
            && nearest_ready < Duration::MAX
            && is_further(nearest_ready, nearest_unable);
        let doubted_since = (unable >= WITNESSES || would_leave).then_some(since);
        let (nearest_site, max_distance) = (None, None);
        let mut choice = Self {
            pool,
            leaf,
            read,
            now,
            silent,
            unable,
            doubted_since,
            nearest_site,
            max_distance,
        };
        let usable = choice.candidates().filter(|it| choice.is_usable(it));
        let nearest = usable.filter_map(|it| choice.pool[it.peer].distance()).min();
        choice.max_distance = nearest.map(|it| it + MIN_SILENCE);
        Self { nearest_site: choice.find_nearest_site(), ..choice }
    }

    fn find_nearest_site(&self) -> Option<Site> {
        let site = |it: &Candidate| self.pool[it.peer].site.distance();
        // The other mirrors of a site that has no source would only say so again.
        if self.read.is_unsourced || self.candidates().all(|it| site(it) <= SITE) {
            return None;
        }
        let is_direct =
            |it: &&Candidate| self.pool[it.peer].distance() <= Some(site(it) + MIN_SILENCE);
        let usable = self.candidates().filter(|it| self.is_usable(it)).filter(is_direct);
        let nearest = self.pool[usable.min_by_key(|it| (it.tier.max(1), site(it)))?.peer].site;
        // A download that must leave its own site wants the links of several peers, however far.
        (self.read.wanted.manner != Manner::Download || nearest.distance() <= SITE)
            .then_some(nearest)
    }

    /// The peer that should answer soonest, of those against which nothing is known, and the leaf's depots.
    pub fn best(&mut self, most_depots: usize) -> Option<(PeerId, Depots)> {
        let first = self.first()?;
        if self.silent > 1 && !self.pool.is_up(first.peer) {
            return Some((self.first_connected().unwrap_or(first.peer), Depots::default()));
        }
        let mut depots = self.depots(first, most_depots);
        depots.sort_by_key(|it| Reverse(self.pool[*it].weight(self.read.wanted.folder)));
        let depot = self.soonest_of(&depots)?;
        Some((self.quicker_than(depot, first, &depots).unwrap_or(depot), depots))
    }

    /// The least bad of the peers that answer, for a read that has no [`Self::best`].
    pub fn last_resort(&self) -> Option<PeerId> {
        let askable = self.candidates().filter(|it| self.may_ask(it));
        let standings =
            askable.map(|it| (self.read.standing_of(it.peer, self.pool, self.now), it.peer));
        let avoided = standings.filter(|(it, _)| matches!(it, Standing::Avoided(..)));
        avoided.min_by_key(|it| it.0).map(|(_, peer)| peer)
    }

    /// The best peer that has answered a message which was sent after `since`, when the read's own
    /// fell silent. If the silence comes from this machine's own link, such as a queue of long replies or
    /// a break in Wi-Fi, no mirror answers sooner, and no unit is spent twice.
    pub fn answering(&mut self, since: Instant) -> Option<PeerId> {
        self.first();
        let usable = self.candidates().filter(|it| self.is_usable(it)).map(|it| it.peer);
        let mut peers = Vec::from_iter(usable.take(self.silent.clamp(WITNESSES, MAX_PROBED)));
        peers.extend(self.last_resort().filter(|_| peers.is_empty()));
        // One whose own silence has just ended may have shared the break, and is merely first to speak.
        peers.retain(|it| self.pool[*it].woke_at.is_none_or(|at| self.now >= at + PING_AFTER));
        // All are probed together, so that a second silent peer adds no wait.
        peers.into_iter().find(|peer| self.pool.probe(*peer, since, self.now))
    }

    /// A timed peer that would deliver the read in a quarter of `time`.
    pub fn far_quicker_than(&self, time: Duration) -> Option<PeerId> {
        let timed = self.candidates().filter(|it| self.pool[it.peer].pace.per_mib().is_some());
        let mut usable = timed.filter(|it| self.is_usable(it) && !self.is_spared(it));
        usable.find(|it| 4 * self.wait(it.peer) < time).map(|it| it.peer)
    }

    /// The first usable candidate. Those before it get the dial or the ping that could make them so.
    fn first(&mut self) -> Option<&'a Candidate> {
        // A further on-demand mirror would only ask the same full copies, and fetch the bytes again.
        let mut copies = self.candidates().take_while(|_| self.read.is_unsourced);
        let copy = copies.find(|it| it.role == Role::Copy && self.is_usable(it));
        let source = copy.or_else(|| self.publisher_past_mirrors());
        let first = source.or_else(|| self.candidates().find(|it| self.is_usable(it)));
        let now = self.now;
        let grantors_work = self.pool.grantors_seen_at >= self.doubted_since;
        let mut probes = (self.silent + self.unable).min(MAX_PROBED);
        for it in self.candidates().take_while(|it| Some(*it) != first) {
            match self.pool[it.peer].standing(now) {
                // A ping costs no unit, and the grantors nothing.
                Standing::Ready if !self.is_vouched(it.peer) && grantors_work && probes > 0 => {
                    probes -= 1;
                    self.pool.probe(it.peer, now, now);
                }
                // It is only being spared, and whoever waits must hear soon if it is silent too.
                Standing::Ready if self.read.is_unsourced && it.role == Role::Publisher => {
                    self.keep_probing(it.peer, RETRY)
                }
                // An election makes all peers unable for a moment.
                Standing::Avoided(Fault::Unable, _) if first.is_none() => {
                    self.keep_probing(it.peer, RETRY)
                }
                _ => self.pool.revive(it.peer, first.is_none(), now),
            }
        }
        self.scout(first?);
        first
    }

    /// While reads go far, dials the peers that may be nearer. A handshake tells whether they are.
    fn scout(&mut self, first: &Candidate) {
        let (peer, now) = (&self.pool[first.peer], self.now);
        let (is_slow, site) = (peer.distance() > Some(MIN_SILENCE), peer.site);
        if !is_slow && site.distance() <= SITE && self.pool.is_up(first.peer) {
            return;
        }
        let is_ready = |it: &PeerId| self.pool[*it].standing(now) == Standing::Ready;
        let ready = self.candidates().map(|it| it.peer).filter(is_ready);
        let known = ready.clone().filter_map(|it| self.pool[it].site.measured).min();
        let hopes =
            ready.filter(|it| known.is_some_and(|known| self.pool[*it].site.may_beat(known)));
        for peer in Vec::from_iter(hopes.take(MAX_SCOUTED)) {
            self.pool.connect(peer, now);
        }
        if is_slow {
            self.connect(WITNESSES);
        }
        if is_slow || site.distance() > SITE {
            self.candidates().for_each(|it| self.pool.revive(it.peer, false, now));
        }
    }

    /// The publisher, once enough mirrors have said that they have no source. It may decline a long read.
    fn publisher_past_mirrors(&self) -> Option<&'a Candidate> {
        let Read { is_unsourced, failed, wanted, .. } = self.read;
        let witnesses = failed.iter().filter(|(_, retry_at)| retry_at.is_some()).count();
        (*is_unsourced && witnesses >= WITNESSES).then_some(())?;
        self.candidates().find(|it| {
            it.role == Role::Publisher
                && self.is_usable(it)
                && (!wanted.is_long || self.is_optional_at(it.peer))
        })
    }

    /// Each silent peer would take its own time to find out, so as many are dialed as have failed.
    fn first_connected(&mut self) -> Option<PeerId> {
        let dialed = self.connect(self.silent.min(MAX_PROBED));
        let mirrors = dialed.into_iter().filter(|it| it.role != Role::Publisher);
        mirrors.map(|it| it.peer).find(|it| self.pool.is_up(*it))
    }

    fn connect(&mut self, count: usize) -> Vec<&'a Candidate> {
        let usable = Vec::from_iter(self.candidates().filter(|it| self.is_usable(it)).take(count));
        usable.iter().for_each(|it| self.pool.connect(it.peer, self.now));
        usable
    }

    /// The first few peers like `first`. One in passing trouble keeps its place and its units, as a new
    /// depot starts cold. Otherwise a slow moment of the grantors would move every leaf.
    fn depots(&mut self, first: &Candidate, most: usize) -> Depots {
        let manner = self.read.wanted.manner;
        let is_download = manner == Manner::Download;
        let count = match manner {
            Manner::Download => MAX_DEPOTS,
            Manner::Prompt | Manner::Patient if first.is_whole && self.leaf.is_busy() => most,
            _ => 1,
        };
        let mut depots = Depots::default();
        for it in self.read.wanted.beside(first).filter(|it| it.role == first.role) {
            let is_last_place = depots.len() + 1 == count && !depots.contains(&first.peer);
            if depots.len() == count {
                break;
            } else if it == first || (!is_last_place && (it.is_whole || is_download)) {
                self.pool.revive(it.peer, false, self.now);
                let peer = &self.pool[it.peer];
                // One that is gone still has its part of the window, so a new depot would only divide
                // the rest more finely. A download wants another link all the same.
                let holds_units = !is_download
                    && peer.standing(self.now) >= Standing::Silent
                    && peer.has_served_within(MAX_AVOID, self.now);
                if it == first || holds_units || !(peer.is_lost(self.now) || self.is_far(it)) {
                    depots.push(it.peer);
                    if matches!(peer.standing(self.now), Standing::Avoided(Fault::Unable, _)) {
                        self.keep_probing(it.peer, RETRY);
                    }
                }
            }
        }
        depots
    }

    /// The depot that will answer soonest, of those that the read's folder prefers. They come in that folder's order.
    fn soonest_of(&self, depots: &Depots) -> Option<PeerId> {
        let is_download = self.read.wanted.manner == Manner::Download;
        let is_usable = |peer| self.candidates().any(|it| it.peer == peer && self.is_usable(it));
        let ready = depots.iter().copied().filter(|it| is_usable(*it));
        let among = |count: usize| {
            let soonest = ready.clone().take(count).enumerate().min_by_key(|&(place, peer)| {
                let reads = self.lane(peer).map_or(0, Lane::reads) as u32;
                // A folder does not make a further depot fetch for a trifle.
                let handicap = MIN_GAIN / 16 * if is_download { 0 } else { place as u32 };
                (self.wait_at_depot(peer) + self.delay(peer) * reads / 4 + handicap, reads)
            });
            soonest.map(|(_, peer)| peer)
        };
        let has_backlog = |peer| self.lane(peer).is_some_and(|it| it.waiting() > 0);
        // While fetches are slow, a second depot would only add to them.
        let fetches_are_slow = !self.leaf.is_warm() && self.leaf.miss.at(self.now) > TICK;
        match among(if is_download {
            MAX_DEPOTS
        } else if fetches_are_slow {
            1
        } else {
            PREFERRED
        })? {
            // Far from the grantors, a leaf needs the units of all its depots.
            depot if !fetches_are_slow && self.is_dry(depot) => among(MAX_DEPOTS),
            // No depot stands idle while hits wait unsent at another.
            depot if self.leaf.is_warm() && has_backlog(depot) => {
                let is_free = |it: &PeerId| !has_backlog(*it) && self.pool[*it].lag <= PING_AFTER;
                ready.clone().find(is_free).or(Some(depot))
            }
            depot => Some(depot),
        }
    }

    /// A peer that is so much quicker than `depot` that it is worth a refill and a fetch. Reads that
    /// only wait their turn are no reason: where all peers are slow, moving would make them slower.
    fn quicker_than(
        &mut self,
        depot: PeerId,
        first: &Candidate,
        depots: &Depots,
    ) -> Option<PeerId> {
        let (wanted, now) = (&self.read.wanted, self.now);
        let at_depot = self.wait_at_depot(depot);
        if at_depot <= MIN_GAIN {
            return None;
        }
        let measured = self.wait(depot) - self.pool[depot].round_trip.unwrap_or_default();
        let is_ready = |it: &&PeerId| self.pool[**it].standing(now) == Standing::Ready;
        let has_a_choice = depots.len() > PREFERRED && depots.iter().filter(is_ready).count() > 1;
        let (mut best, mut seen) = (None, [0; 3]);
        for it in wanted.beside(first) {
            let (limit, wait) = match it.role {
                _ if it.peer == depot || !self.is_usable(it) || self.is_spared(it) => continue,
                _ if depots.contains(&it.peer) => (at_depot, self.wait_at_depot(it.peer)),
                // If several depots are slow, others only look quick because they have none of the reads.
                _ if !wanted.is_long && has_a_choice => continue,
                Role::Copy => (measured, self.wait(it.peer)),
                _ if matches!(wanted.manner, Manner::Fetch(_)) => continue,
                Role::OnDemand => (measured, self.wait(it.peer)),
                // It may be a laptop, so it is never used merely to shorten a queue.
                Role::Publisher => {
                    let delay = self.delay(depot) * u32::from(!wanted.is_long);
                    let alone = delay + self.transfer(depot, wanted.bytes.into());
                    (alone.saturating_sub(SLOW_MIB), self.wait(it.peer))
                }
            };
            seen[it.role as usize] += 1;
            if seen[it.role as usize] > WITNESSES {
                continue;
            }
            let (peer, price) = (&self.pool[it.peer], self.price(it));
            // A long read is the only way to time a path. A ping does for a short one.
            let is_untimed = wanted.is_long && peer.pace.per_mib().is_none();
            let is_known = match is_untimed {
                true => {
                    self.bytes_at(depot) > 0 && self.lane(it.peer).is_none_or(|it| it.reads() == 0)
                }
                false => wanted.is_long || peer.delay.is_fresh(now),
            };
            let cost = price + 2 * if is_untimed { self.delay(it.peer) } else { wait };
            // The first that will do, as each further peer costs units and fetches.
            let rank = (!depots.contains(&it.peer), wanted.is_long.then_some(price));
            if is_known && cost < limit && best.is_none_or(|(least, _)| rank < least) {
                best = Some((rank, it.peer));
            }
            if !wanted.is_long && price < limit {
                self.keep_probing(it.peer, SAMPLE_INTERVAL);
            }
        }
        // A ping shows when the depot has recovered, and no read has to.
        best.inspect(|_| self.keep_probing(depot, RETRY)).map(|(_, peer)| peer)
    }

    /// What a read risks by leaving its folder's depots for `other`.
    fn price(&self, other: &Candidate) -> Duration {
        let lacks_units = self.lane(other.peer).is_none_or(|it| it.units == 0);
        let refill = self.leaf.refill.at(self.now) * u32::from(lacks_units);
        let miss = self.leaf.miss.at(self.now).max(MIN_GAIN);
        MIN_GAIN + refill + miss * u32::from(other.role == Role::OnDemand)
    }

    /// [`Self::wait`], with what only matters among depots: a lack of units, and a silence that has just begun.
    fn wait_at_depot(&self, peer: PeerId) -> Duration {
        let quiet = self.pool.quiet(peer, self.now).0.saturating_sub(self.delay(peer));
        self.wait(peer) + quiet + self.leaf.refill.at(self.now) * u32::from(self.is_dry(peer))
    }

    /// Whether earlier reads will take the units that `peer` last said it had, and it has had no time to get more.
    fn is_dry(&self, peer: PeerId) -> bool {
        let is_recent = |at| self.now < at + 2 * self.leaf.refill.at(self.now);
        self.lane(peer)
            .is_some_and(|it| it.reads() >= it.units && it.sent_at.is_some_and(is_recent))
    }

    /// How long the read would take at `peer`, behind the bytes that the leaf has already asked for there.
    fn wait(&self, peer: PeerId) -> Duration {
        let ahead = self.lane(peer).map_or(0, |lane| match self.read.wanted.is_long {
            true => lane.open_bytes() + lane.backlog_bytes,
            false if self.pool.up(peer).count() > 1 => 0,
            false => lane.open_bytes(),
        });
        let unanswered = self.pool.quiet(peer, self.now).1;
        self.delay(peer).max(unanswered) + self.transfer(peer, ahead + self.bytes_at(peer))
    }

    /// A long read of unknown length may bring little. But where that would be slow, it is taken to bring all.
    fn bytes_at(&self, peer: PeerId) -> u64 {
        let is_thin = self.pool[peer].pace.per_mib().is_some_and(|it| it > SLOW_MIB);
        match self.read.wanted.bytes {
            0 if self.read.wanted.is_long && is_thin => MIB,
            bytes => bytes.into(),
        }
    }

    fn delay(&self, peer: PeerId) -> Duration {
        self.pool[peer].delay.at(self.now).max(self.pool[peer].round_trip.unwrap_or_default())
    }

    /// A path that has not been timed counts as 1 Gbit/s.
    fn transfer(&self, peer: PeerId, bytes: u64) -> Duration {
        let untimed = || Duration::from_micros(8_000 * bytes / MIB);
        self.pool[peer].pace.of(bytes, self.now).unwrap_or_else(untimed)
    }

    fn is_usable(&self, candidate: &Candidate) -> bool {
        self.read.standing_of(candidate.peer, self.pool, self.now) == Standing::Ready
            && !self.is_far(candidate)
            && self.is_vouched(candidate.peer)
            && self.may_ask(candidate)
    }

    fn is_far(&self, candidate: &Candidate) -> bool {
        let peer = &self.pool[candidate.peer];
        // A download wants the links of several peers, however far.
        let minds_distance = self.read.wanted.manner != Manner::Download || peer.is_relayed;
        let is_far = self.max_distance.is_some() && peer.distance() > self.max_distance;
        let is_elsewhere = self.nearest_site.is_some_and(|it| peer.site.is_beyond(it));
        (is_elsewhere || is_far && minds_distance) && candidate.tier > 0
    }

    /// While the grantors are in doubt, only a peer that has lately been seen to reach them is tried.
    fn is_vouched(&self, peer: PeerId) -> bool {
        let able_at = self.pool[peer].able_at;
        self.doubted_since
            .is_none_or(|since| able_at.is_some_and(|at| at > since && self.now < at + MAX_STALL))
    }

    fn may_ask(&self, candidate: &Candidate) -> bool {
        let is_sparing =
            !self.read.is_offered && self.read.spares_until.is_none_or(|until| self.now < until);
        self.read.may_ask(candidate.peer, self.pool, self.now)
            && self.lane(candidate.peer).is_none_or(|it| {
                it.is_due(self.now) && (!self.read.is_unsourced || it.takes_unsourced(self.now))
            })
            && !(is_sparing && self.is_spared(candidate))
    }

    /// Whether `peer` is a publisher that should serve the read only if its link has room. Only it can
    /// tell. A mirror that has been in trouble for seconds is no longer waited for.
    pub fn is_optional_at(&self, peer: PeerId) -> bool {
        let Read { wanted, is_offered, spares_until, .. } = self.read;
        let has_mirror = self.candidates().any(|it| {
            it.peer != peer
                && !self.read.is_ruled_out(it.peer)
                && !self.pool[it.peer].is_out_of_order(self.now)
        });
        let mut publisher =
            self.candidates().filter(|it| it.peer == peer && it.role == Role::Publisher);
        !matches!(wanted.manner, Manner::Fetch(_))
            && spares_until.is_none_or(|at| self.now < at + 2 * MAX_STALL)
            && publisher.any(|it| (*is_offered && has_mirror) || self.is_spared(it))
    }

    /// Whether `candidate` is a publisher that may be slow, and a mirror that is no further may yet serve this long read.
    ///
    /// If a mirror's every stall sent all its readers to a laptop, they would swamp its link. An
    /// untimed publisher is spared only for a mirror that fetches, and so has no other source either.
    fn is_spared(&self, candidate: &Candidate) -> bool {
        if candidate.role != Role::Publisher || !self.read.wanted.is_long {
            return false;
        }
        let is_slow = self.pool[candidate.peer].pace.per_mib().map(|took| took > SLOW_MIB);
        self.candidates().filter(|it| it.role != Role::Publisher && it.tier <= candidate.tier).any(
            |it| {
                let peer = &self.pool[it.peer];
                let is_fetching = peer.fetching_at.is_some_and(|at| self.now < at + OVERDUE);
                is_slow.unwrap_or(it.role == Role::OnDemand || is_fetching)
                    && !is_further(peer.site.distance(), self.pool[candidate.peer].site.distance())
                    && !self.read.is_ruled_out(it.peer)
                    && !peer.is_out_of_order(self.now)
            },
        )
    }

    fn keep_probing(&mut self, peer: PeerId, interval: Duration) {
        let interval = self.pool.common_queue(self.now).map_or(interval, |_| MAX_STALL);
        if self.pool[peer].answered_send.is_none_or(|at| self.now >= at + interval) {
            self.pool.probe(peer, self.now, self.now);
        }
    }

    fn candidates(&self) -> impl Iterator<Item = &'a Candidate> + Clone + use<'a, R, P> {
        self.read.wanted.candidates.iter()
    }

    fn lane(&self, peer: PeerId) -> Option<&'a Lane> {
        self.leaf.lane(peer)
    }
}
