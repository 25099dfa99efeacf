//! One answer from the group, and the order in which its peers are asked for a path.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering::Relaxed};

use countdown_model::following::Named;
use countdown_model::query::{Breadth, Mirror, Role, Routes};
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, SharePath};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::mirror_index::MirrorIndex;
use super::score::{self, Home, Known};
use crate::peers::{Peer, Pool};
use crate::timing::SAMPLE_INTERVAL;

/// A reader looks at its peers' figures at most once in this many reads, so a light one pings seldom.
const READS_PER_REVIEW: u32 = 16;
/// Scores are kept as whole numbers, in this many parts of one.
const SCORE_PARTS: f64 = 65_536.0;

/// Whose routes these are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// The capability's holder.
    Holder(CapId),
    /// A mirror that fetches for the holder.
    Mirror(DeviceId),
}

pub struct Table {
    pub about: SharePath,
    pub routes: Routes,
    reader: Reader,
    peers: Vec<Arc<Peer>>,
    index: MirrorIndex,
    leanings: Vec<f64>,
    /// As of the last review. The lowest is asked first.
    scores: Vec<AtomicI32>,
    reads_since_review: AtomicU32,
    reviewed_at: Mutex<Instant>,
    /// Shared by all the tables of a capability.
    home: Arc<Mutex<Home<DeviceId>>>,
    old_at: Instant,
    replaced: AtomicBool,
}

/// The peers to ask for one path.
pub struct Route {
    pub table: Arc<Table>,
    /// In an order that does not depend on their load.
    pub peers: Vec<Arc<Peer>>,
    places: Vec<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    /// In the table.
    position: usize,
    /// 0 if it is appointed to the path, 1 if to something below, and more once it has failed it.
    fit: u32,
}

impl Reader {
    fn rank(self, role: Role) -> u8 {
        match (self, role) {
            (Self::Holder(_), Role::OnDemand) | (Self::Mirror(_), Role::Copy) => 0,
            (_, Role::OnDemand | Role::Copy) => 1,
            (_, Role::Publisher) => 2,
        }
    }

    /// Every process with a capability leans alike, which keeps the leaf's window on few peers, while
    /// different leaves spread evenly.
    fn affinity(&self, peer: DeviceId) -> u64 {
        match self {
            Self::Holder(cap) => affinity(&cap.0, peer),
            Self::Mirror(device) => affinity(&device.0, peer),
        }
    }
}

impl Table {
    pub fn new(
        about: SharePath,
        mut routes: Routes,
        (reader, home): (Reader, Arc<Mutex<Home<DeviceId>>>),
        pool: &Pool,
        (now, old_at): (Instant, Instant),
    ) -> Self {
        let order =
            |it: &Mirror| (reader.rank(it.role), Reverse(reader.affinity(it.endpoint.device)));
        routes.mirrors.sort_by_cached_key(order);
        let mirrors = routes.mirrors.iter();
        let leaning = |it: &Mirror| score::leaning(reader.affinity(it.endpoint.device));
        let table = Self {
            about,
            reader,
            peers: mirrors.clone().map(|it| pool.peer(&it.endpoint)).collect(),
            index: MirrorIndex::new(mirrors.clone().map(|it| &it.scope), &routes.terms.scope),
            leanings: mirrors.clone().map(leaning).collect(),
            scores: mirrors.map(|_| 0.into()).collect(),
            reads_since_review: 0.into(),
            reviewed_at: Mutex::new(now),
            home,
            old_at,
            replaced: false.into(),
            routes,
        };
        table.review(&[], pool, now);
        table
    }

    pub fn terms(&self) -> &Terms {
        &self.routes.terms
    }

    pub fn published_unix_ms(&self) -> u64 {
        self.routes.published_unix_ms
    }

    pub fn is_revoked(&self) -> bool {
        self.routes.is_revoked
    }

    /// What a following capability named when the group answered.
    pub fn named(&self) -> Option<Named> {
        self.routes.named
    }

    /// Whether it names only a fallback among the full copies.
    pub fn is_brief(&self) -> bool {
        self.routes.wider == Some(Breadth::Usual)
    }

    pub fn is_replaced(&self) -> bool {
        self.replaced.load(Relaxed)
    }

    pub fn mark_replaced(&self) {
        self.replaced.store(true, Relaxed);
    }

    pub fn is_old(&self, now: Instant) -> bool {
        now > self.old_at
    }

    /// The mirrors that are appointed to `path`, in the order of a reader that knows no load.
    pub fn mirrors_of(&self, path: &SharePath) -> Vec<Mirror> {
        self.routes.mirrors.iter().filter(|mirror| mirror.scope.covers(path)).cloned().collect()
    }

    /// Peers that are appointed to `path` come first, then those appointed to something below it.
    /// Any full copy can refuse a path outside the capability, and knows best why.
    pub fn route(self: Arc<Self>, path: &SharePath) -> Route {
        self.route_by(path, |_| true)
    }

    fn route_by(self: Arc<Self>, path: &SharePath, is_wanted: impl Fn(Role) -> bool) -> Route {
        let (mirrors, is_revealed) = (&self.routes.mirrors, self.terms().scope.reveals(path));
        let near = if is_revealed { self.index.near(path) } else { (0..mirrors.len()).collect() };
        let place = |position: usize| {
            let Mirror { scope, role, .. } = &mirrors[position];
            let is_below =
                || *role != Role::OnDemand && (!is_revealed || scope.leads_through(path));
            let fit =
                if is_revealed && scope.covers(path) { 0 } else { is_below().then_some(1)? };
            is_wanted(*role).then_some(Place { position, fit })
        };
        let mut places = Vec::from_iter(near.into_iter().filter_map(place));
        places.sort_by_key(|place| place.fit);
        if let Reader::Mirror(own) = self.reader {
            // All mirrors pick the same on-demand one for a path, so the publisher sends it once.
            let device = |place: &Place| mirrors[place.position].endpoint.device;
            let is_on_demand = |place: &Place| mirrors[place.position].role == Role::OnDemand;
            let on_demand = places.iter().filter(|it| is_on_demand(it)).map(device);
            let chosen = on_demand.max_by_key(|it| affinity(path.as_str().as_bytes(), *it));
            let has_publisher =
                places.iter().any(|it| mirrors[it.position].role == Role::Publisher);
            let is_chosen = |place: &Place| has_publisher && Some(device(place)) == chosen;
            places.retain(|it| device(it) != own && (!is_on_demand(it) || is_chosen(it)));
        }
        Route::new(self, places)
    }

    /// Scores every peer anew. If the peer that the reader keeps to is among `near`, the best of the
    /// others is kept ready, and may take its place.
    fn review(&self, near: &[usize], pool: &Pool, now: Instant) {
        let know = |(position, peer): (usize, &Arc<Peer>)| Known {
            rank: self.reader.rank(self.routes.mirrors[position].role),
            leaning: self.leanings[position],
            figures: peer.figures(),
            per_mib: peer.per_mib(),
        };
        let known = Vec::from_iter(self.peers.iter().enumerate().map(know));
        let device = |at: usize| self.peers[at].endpoint.device;
        let is_serving = |at: &usize| pool.standing(&self.peers[*at], now).is_serving();
        let serving = Vec::from_iter(near.iter().copied().filter(is_serving));

        let mut home = self.home.lock();
        let mut kept = home.peers.map(|it| (0..known.len()).find(|at| Some(device(*at)) == it));
        let had_reads = |among: &[usize]| among.iter().copied().min_by_key(|at| self.score(*at));
        kept[0] = kept[0].or_else(|| had_reads(near));
        let is_away = |at: &usize| near.contains(at) && !serving.contains(at);
        let used = usize::from(kept[0].as_ref().is_some_and(is_away));
        kept[1] = had_reads(&serving).filter(|_| used == 1);

        let own = kept[used].and_then(|at| known[at].figures).map_or(0, |figures| figures.own);
        let costs = score::costs(&known, own, now);
        let score = |at: &usize| ((costs[*at] - known[*at].leaning) * SCORE_PARTS) as i32;
        let best_but = |first| {
            serving.iter().copied().filter(|at| device(*at) != device(first)).min_by_key(score)
        };
        if let Some(first) = kept[used].filter(|at| near.contains(at))
            && let Some(second) = best_but(first)
        {
            let asked = if score::is_worth_asking(costs[first], costs[second]) { 2 } else { 1 };
            for at in &[first, second][..asked] {
                pool.probe(&self.peers[*at], now - SAMPLE_INTERVAL / 2, now);
            }
            if home.moves(costs[first], (&known[second], costs[second]), now, || pool.random()) {
                kept[used] = Some(second);
            }
        }
        if kept[0].is_some() {
            home.peers = kept.map(|at| at.map(device));
        }
        for (at, stored) in self.scores.iter().enumerate() {
            let place = kept.iter().position(|it| *it == Some(at));
            stored.store(place.map_or(score(&at), |place| i32::MIN + place as i32), Relaxed);
        }
    }

    fn score(&self, position: usize) -> i32 {
        self.scores[position].load(Relaxed)
    }
}

impl Route {
    /// A peer that is appointed twice keeps its better place.
    fn new(table: Arc<Table>, mut places: Vec<Place>) -> Self {
        let mut peers: Vec<Arc<Peer>> = Vec::with_capacity(places.len());
        places.retain(|place| {
            let peer = &table.peers[place.position];
            let is_new = !peers.iter().any(|earlier| Arc::ptr_eq(earlier, peer));
            peers.extend(is_new.then(|| peer.clone()));
            is_new
        });
        Self { table, peers, places }
    }

    /// The indexes of its peers, best first.
    pub fn ranked(&self) -> impl Iterator<Item = usize> {
        let key = |index: usize| {
            let Place { position, fit } = self.places[index];
            (fit, self.table.score(position), index)
        };
        // Nearly every read takes the first, so the rest are sorted only when they are wanted.
        let first = (0..self.places.len()).min_by_key(|index| key(*index));
        let rest = std::iter::once(()).flat_map(move |()| {
            let mut rest = Vec::from_iter((0..self.places.len()).filter(|it| Some(*it) != first));
            rest.sort_by_cached_key(|index| key(*index));
            rest
        });
        first.into_iter().chain(rest)
    }

    pub fn role(&self, index: usize) -> Role {
        self.table.routes.mirrors[self.places[index].position].role
    }

    /// The full copies that hold the path, best first. The publisher is not among them.
    pub fn copies(&self) -> impl Iterator<Item = &Arc<Peer>> {
        let is_copy =
            |index: &usize| self.places[*index].fit == 0 && self.role(*index) == Role::Copy;
        self.ranked().filter(is_copy).map(|index| &self.peers[index])
    }

    /// Whether `peer` is on this route only as an on-demand mirror.
    pub fn is_on_demand(&self, peer: &Arc<Peer>) -> bool {
        let index = self.peers.iter().position(|it| Arc::ptr_eq(it, peer));
        index.is_some_and(|index| self.role(index) == Role::OnDemand)
    }

    /// Counts a read that was served, and reviews the table's scores if that is due.
    pub fn on_served(&self, pool: &Pool) {
        let table = &*self.table;
        if table.reads_since_review.fetch_add(1, Relaxed) >= READS_PER_REVIEW
            && let Some(mut reviewed_at) = table.reviewed_at.try_lock()
            && let now = Instant::now()
            && now >= *reviewed_at + SAMPLE_INTERVAL
        {
            *reviewed_at = now;
            table.reads_since_review.store(0, Relaxed);
            let near = self.places.iter().filter(|place| place.fit == 0);
            table.review(&Vec::from_iter(near.map(|place| place.position)), pool, now);
        }
    }

    /// The route to `path` by full copies alone.
    pub fn without_on_demand(&self, path: &SharePath) -> Self {
        self.table.clone().route_by(path, |role| role != Role::OnDemand)
    }

    /// The same route with `peer` as the last resort.
    pub fn demoting(&self, peer: &Arc<Peer>) -> Self {
        let last = self.places.iter().map(|place| place.fit).max().unwrap_or(0) + 1;
        let mut places = self.places.clone();
        let demoted = places.iter_mut().zip(&self.peers).filter(|(_, it)| Arc::ptr_eq(it, peer));
        demoted.for_each(|(place, _)| place.fit = last);
        places.sort_by_key(|place| place.fit);
        Self::new(self.table.clone(), places)
    }
}

/// Rendezvous hashing: the peer with the highest is the first for `key`.
fn affinity(key: &[u8], peer: DeviceId) -> u64 {
    let hash = blake3::Hasher::new().update(key).update(&peer.0).finalize();
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}
