//! One answer from the group, and the order in which its peers are asked for a path.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use countdown_model::following::Named;
use countdown_model::group::Endpoint;
use countdown_model::query::{Breadth, Mirror, Role, Routes, affinity};
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, SharePath};
use countdown_scheduler::{Candidate, PeerId};
use tokio::time::Instant;

use super::mirror_index::MirrorIndex;
use crate::peers::Pool;

/// The tiers of peers that are appointed to a path, and to something below it.
const COVERING: u32 = 1;
const BELOW: u32 = 2;

/// Whose routes these are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// The capability's holder.
    Holder,
    /// A mirror that fetches for the holder.
    Mirror(DeviceId),
}

pub struct Table {
    pub about: SharePath,
    pub routes: Routes,
    reader: Reader,
    peers: Vec<PeerId>,
    index: MirrorIndex,
    old_at: Instant,
    replaced: AtomicBool,
}

/// The peers to ask for one path.
pub struct Route {
    pub table: Arc<Table>,
    /// In an order that does not depend on their load.
    pub candidates: Arc<[Candidate]>,
    /// A hash of the path's folder.
    pub folder: u64,
}

impl Reader {
    fn rank(self, role: Role) -> u8 {
        match (self, role) {
            (Self::Holder, Role::OnDemand) | (Self::Mirror(_), Role::Copy) => 0,
            (_, Role::OnDemand | Role::Copy) => 1,
            (_, Role::Publisher) => 2,
        }
    }

    /// Every process with a capability leans alike, which keeps the leaf's window on few peers, while
    /// different leaves spread evenly.
    fn affinity(&self, leaf: CapId, peer: DeviceId) -> u64 {
        match self {
            Self::Holder => affinity(&leaf.0, peer),
            Self::Mirror(device) => affinity(&device.0, peer),
        }
    }
}

impl Table {
    pub fn new(
        about: SharePath,
        mut routes: Routes,
        reader: Reader,
        pool: &Pool,
        old_at: Instant,
    ) -> Self {
        let order = |it: &Mirror| {
            (reader.rank(it.role), Reverse(reader.affinity(routes.leaf, it.endpoint.device)))
        };
        routes.mirrors.sort_by_cached_key(order);
        let mirrors = routes.mirrors.iter();
        let peers = Vec::from_iter(mirrors.clone().map(|it| pool.peer(&it.endpoint)));
        pool.with(|scheduler, _| {
            peers.iter().zip(mirrors.clone()).for_each(|(peer, it)| scheduler.on_named(*peer, it));
        });
        Self {
            about,
            reader,
            peers,
            index: MirrorIndex::new(mirrors.clone().map(|it| &it.scope), &routes.terms.scope),
            old_at,
            replaced: false.into(),
            routes,
        }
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
            let mirror @ Mirror { scope, role, .. } = &mirrors[position];
            let is_below =
                || *role != Role::OnDemand && (!is_revealed || scope.leads_through(path));
            let tier = if is_revealed && (scope.covers(path) || scope.frame_above(path).is_some()) {
                COVERING
            } else {
                is_below().then_some(BELOW)?
            };
            let (peer, is_whole) = (self.peers[position], self.index.is_whole(position));
            is_wanted(*role).then_some((Candidate { peer, role: *role, tier, is_whole }, mirror))
        };
        let mut places = Vec::from_iter(near.into_iter().filter_map(place));
        if let Reader::Mirror(own) = self.reader {
            // All mirrors of a site pick the same on-demand one for a path. So the publisher sends it
            // once, and it comes from another site once.
            let on_demand = places.iter().map(|it| it.1).filter(|it| it.role == Role::OnDemand);
            let merit = |it: &&Mirror| {
                (!it.distance.is_far(), affinity(path.as_str().as_bytes(), it.endpoint.device))
            };
            let chosen = on_demand.max_by_key(merit).map(|it| it.endpoint.device);
            let chosen = chosen.filter(|_| places.iter().any(|it| it.1.is_remote_source()));
            places.retain(|(_, Mirror { endpoint: Endpoint { device, .. }, role, .. })| {
                *device != own && (*role != Role::OnDemand || Some(*device) == chosen)
            });
        }
        let folder =
            affinity(path.parent().unwrap_or_default().as_str().as_bytes(), DeviceId::default());
        let candidates = places.into_iter().map(|it| it.0).collect();
        Route::new(self, candidates, folder)
    }
}

impl Route {
    /// A peer that is appointed twice keeps its better place.
    fn new(table: Arc<Table>, mut candidates: Vec<Candidate>, folder: u64) -> Self {
        candidates.sort_by_key(|it| it.tier);
        let mut seen = BTreeSet::new();
        candidates.retain(|it| seen.insert(it.peer));
        Self { table, candidates: candidates.into(), folder }
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.candidates.iter().map(|it| it.peer)
    }

    /// Whether it names only peers that a mirror with no full copy may ask for another mirror.
    pub fn has_only_remote_sources(&self) -> bool {
        let named = self.table.peers.iter().zip(&self.table.routes.mirrors);
        let is_remote = |peer| named.clone().any(|(id, it)| *id == peer && it.is_remote_source());
        self.candidates.iter().all(|it| it.role != Role::OnDemand && is_remote(it.peer))
    }

    /// Its candidates, with `first` in a tier of its own before the others.
    pub fn starting_at(&self, first: Option<PeerId>) -> Arc<[Candidate]> {
        first.map_or_else(|| self.candidates.clone(), |peer| self.moving(peer, 0).candidates)
    }

    /// Whether `peer` is on this route only as an on-demand mirror.
    pub fn is_on_demand(&self, peer: PeerId) -> bool {
        self.candidates.iter().any(|it| it.peer == peer && it.role == Role::OnDemand)
    }

    /// The route to `path` by full copies alone.
    pub fn without_on_demand(&self, path: &SharePath) -> Self {
        self.table.clone().route_by(path, |role| role != Role::OnDemand)
    }

    pub fn without(&self, peers: &[PeerId]) -> Self {
        let others = self.candidates.iter().filter(|it| !peers.contains(&it.peer));
        Self::new(self.table.clone(), others.copied().collect(), self.folder)
    }

    /// The same route with `peer` as the last resort.
    pub fn demoting(&self, peer: PeerId) -> Self {
        self.moving(peer, self.candidates.last().map_or(BELOW, |it| it.tier.saturating_add(1)))
    }

    fn moving(&self, peer: PeerId, tier: u32) -> Self {
        let mut candidates = self.candidates.to_vec();
        candidates.iter_mut().filter(|it| it.peer == peer).for_each(|it| it.tier = tier);
        Self::new(self.table.clone(), candidates, self.folder)
    }
}
