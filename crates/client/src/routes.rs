//! Which peers hold what, for one capability.
//!
//! Routes are asked for once, shared by concurrent reads, and refreshed in the background. A failed
//! refresh keeps the old ones, so reads go on while the grantors are away.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use countdown_model::following::Named;
use countdown_model::query::{Answer, Mirror, Query, Routes};
use countdown_model::refill::Terms;
use countdown_model::{Backoff, CapId, DeviceId, Refusal, SharePath};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::cache::{Flight, Lru, launch, lru, trim};
use crate::mirror_index::MirrorIndex;
use crate::peers::{Peer, Pool};
use crate::timing::{MAX_ROUTE_AGE, PROGRESS_LIMIT, REVIEW_INTERVAL, SECOND_OPINION};
use crate::unexpected;

const MAX_TABLES: usize = 1_024;

type Asking = Flight<Arc<Table>>;

/// The routes of one capability, by the path that the group was asked about.
pub(crate) struct RouteCache {
    cap: CapId,
    group: Group,
    pool: Arc<Pool>,
    slots: Mutex<Lru<SharePath, Slot>>,
}

/// One answer from the group.
pub(crate) struct Table {
    about: SharePath,
    /// Best first.
    routes: Routes,
    peers: Vec<Arc<Peer>>,
    index: MirrorIndex,
    old_at: Instant,
    replaced: AtomicBool,
}

/// The peers to ask for one path, best first.
pub(crate) struct Route {
    pub table: Arc<Table>,
    pub peers: Vec<Arc<Peer>>,
}

struct Slot {
    table: Option<Arc<Table>>,
    asking: Option<Asking>,
    answered_at: Instant,
    /// Grows while the answers bring nothing new.
    backoff: Backoff,
}

impl RouteCache {
    pub fn new(cap: CapId, group: Group, pool: Arc<Pool>) -> Arc<Self> {
        Arc::new(Self { cap, group, pool, slots: Mutex::new(lru()) })
    }

    /// The table that names every mirror of `path`.
    pub async fn table_for(self: &Arc<Self>, path: &SharePath) -> Result<Arc<Table>, Refusal> {
        let mut table = self.table_about(&SharePath::root()).await?;
        if table.terms().scope.reveals(path) {
            for deeper in path.parent().iter().chain([path]) {
                if !table.routes.complete {
                    table = self.table_about(deeper).await?;
                }
            }
        }
        Ok(table)
    }

    /// Asks the group again in the background, unless it was asked too recently. A read with
    /// nowhere else to go is `urgent`, and cuts the back-off short.
    pub fn refresh(self: &Arc<Self>, table: &Table, urgent: bool, now: Instant) {
        let mut slots = self.slots.lock();
        let Some(slot) = slots.get_mut(&table.about) else {
            return table.replaced.store(true, Ordering::Relaxed);
        };
        let pause = slot.backoff.current();
        let pause = if urgent { pause.min(SECOND_OPINION / 2) } else { pause };
        if slot.asking.is_none() && now >= slot.answered_at + pause {
            slot.asking = Some(self.ask(table.about.clone()));
        }
    }

    /// Whether a refresh of `table` is under way.
    pub fn is_asking(&self, table: &Table) -> bool {
        self.slots.lock().peek(&table.about).is_some_and(|slot| slot.asking.is_some())
    }

    async fn table_about(self: &Arc<Self>, path: &SharePath) -> Result<Arc<Table>, Refusal> {
        let asking = {
            let mut slots = self.slots.lock();
            trim(&mut slots, MAX_TABLES);
            let slot = slots.get_or_insert_mut_ref(path, || Slot {
                table: None,
                asking: None,
                answered_at: Instant::now(),
                backoff: Backoff::new(REVIEW_INTERVAL, PROGRESS_LIMIT),
            });
            if let Some(table) = &slot.table {
                return Ok(table.clone());
            }
            slot.asking.get_or_insert_with(|| self.ask(path.clone())).clone()
        };
        asking.await
    }

    fn ask(self: &Arc<Self>, path: SharePath) -> Asking {
        let cache = self.clone();
        launch(async move {
            let query = Query::Routes { cap: cache.cap, path: path.clone() };
            let routes = match timeout(PROGRESS_LIMIT, cache.group.query(query)).await {
                Ok(Ok(Answer::Routes(routes))) => Ok(routes),
                Ok(Ok(_)) => Err(unexpected()),
                Ok(Err(refusal)) => Err(refusal),
                Err(_) => Err(Refusal::NoMajority),
            };
            cache.store(&path, routes)
        })
    }

    fn store(
        &self,
        path: &SharePath,
        routes: Result<Routes, Refusal>,
    ) -> Result<Arc<Table>, Refusal> {
        let now = Instant::now();
        // Without jitter, a farm that started together would ask together for ever.
        let random = self.group.network().random();
        let old_at = now + Backoff::new(MAX_ROUTE_AGE, MAX_ROUTE_AGE).next_jittered(random);
        let table = routes.map(|mut routes| {
            routes.mirrors.sort_by_cached_key(|m| Reverse(affinity(self.cap, m.endpoint.device)));
            let peers = routes.mirrors.iter().map(|m| self.pool.peer(&m.endpoint)).collect();
            let index = MirrorIndex::new(routes.mirrors.iter().map(|m| &m.scope));
            let (about, replaced) = (path.clone(), AtomicBool::new(false));
            Arc::new(Table { about, routes, peers, index, old_at, replaced })
        });
        if let Some(slot) = self.slots.lock().get_mut(path) {
            (slot.asking, slot.answered_at) = (None, now);
            slot.backoff.next_delay();
            if let Ok(new) = &table {
                let old = slot.table.replace(new.clone());
                old.iter().for_each(|old| old.replaced.store(true, Ordering::Relaxed));
                if old.is_none_or(|old| old.routes.mirrors != new.routes.mirrors) {
                    slot.backoff.reset();
                }
            }
        }
        self.pool.changes().on_routes();
        table
    }
}

impl Table {
    pub fn terms(&self) -> &Terms {
        &self.routes.terms
    }

    pub fn published_unix_ms(&self) -> u64 {
        self.routes.published_unix_ms
    }

    /// What a follower named when the group answered.
    pub fn named(&self) -> Option<Named> {
        self.routes.named
    }

    pub fn is_replaced(&self) -> bool {
        self.replaced.load(Ordering::Relaxed)
    }

    pub fn is_old(&self, now: Instant) -> bool {
        now > self.old_at
    }

    /// The mirrors that are appointed to `path`, best first.
    pub fn mirrors_of(&self, path: &SharePath) -> Vec<Mirror> {
        self.routes.mirrors.iter().filter(|mirror| mirror.scope.covers(path)).cloned().collect()
    }

    /// Peers that are appointed to `path` come first, then those appointed to something below it.
    /// Any peer can refuse a path outside the capability, and knows best why.
    pub fn route(self: Arc<Self>, path: &SharePath) -> Route {
        if !self.terms().scope.reveals(path) {
            return Route { peers: self.peers.clone(), table: self };
        }
        let (mut peers, mut partial) = (Vec::new(), Vec::new());
        for position in self.index.near(path) {
            let (scope, peer) = (&self.routes.mirrors[position].scope, &self.peers[position]);
            if scope.covers(path) {
                peers.push(peer.clone());
            } else if scope.leads_through(path) {
                partial.push(peer.clone());
            }
        }
        peers.append(&mut partial);
        Route { table: self, peers }
    }
}

impl Route {
    /// The same route with `peer` as the last resort.
    pub fn demoting(&self, peer: &Arc<Peer>) -> Self {
        let mut peers = self.peers.clone();
        peers.sort_by_key(|other| Arc::ptr_eq(other, peer));
        Self { table: self.table.clone(), peers }
    }
}

/// Rendezvous hashing. Every process with this capability ranks the peers alike, which keeps the
/// leaf's window on few of them, while different leaves spread evenly.
fn affinity(cap: CapId, peer: DeviceId) -> [u8; 32] {
    blake3::Hasher::new().update(&cap.0).update(&peer.0).finalize().into()
}
