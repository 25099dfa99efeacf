//! Which peers hold what, for one capability.
//!
//! Routes are asked for once, shared by concurrent reads, and refreshed in the background. A failed
//! refresh keeps the old ones, so reads go on while the grantors are away.
//!
//! A reader behind on-demand mirrors is first told only of those and a fallback. It asks more widely when
//! all that it was told of have failed it.

mod mirror_index;
mod table;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use countdown_model::query::{Breadth, Routes};
use countdown_model::{Backoff, CapId, Outcome, Refusal, Scope, SharePath};
use countdown_wire::Group;
use parking_lot::{Mutex, RwLock};
pub(crate) use table::{Reader, Route, Table};
use tokio::time::Instant;

use crate::cache::{Flight, Lru, launch, lru, trim};
use crate::drawing;
use crate::peers::Pool;
use crate::timing::{MAX_ROUTE_AGE, PROGRESS_LIMIT, RETRY, SECOND_OPINION};
use crate::windows::Windows;

const MAX_TABLES: usize = 1_024;

type Asking = Flight<Arc<Table>>;

/// The routes of one capability, by the path that the group was asked about.
pub(crate) struct RouteCache {
    cap: CapId,
    /// As the latest answer has it. See [`Routes::leaf`].
    leaf: RwLock<CapId>,
    pub windows: Arc<Windows>,
    reader: Reader,
    group: Group,
    pool: Arc<Pool>,
    scope: OnceLock<Scope>,
    /// Routes have been needed for a request, and not only for what they say.
    is_read_under: AtomicBool,
    slots: Mutex<Lru<SharePath, Slot>>,
}

/// Releases the leaf's peers when it is dropped.
pub(crate) struct Stay(Arc<RouteCache>);

impl Drop for Stay {
    fn drop(&mut self) {
        let windows = self.0.windows.all(self.0.leaf());
        self.0.pool.with(|scheduler, _| windows.iter().for_each(|it| scheduler.release(*it)));
    }
}

struct Slot {
    table: Option<Arc<Table>>,
    asking: Option<Asking>,
    /// It only grows.
    breadth: Breadth,
    /// Why the last question got no answer.
    failure: Option<Refusal>,
    answered_at: Instant,
    /// Grows while the answers bring nothing new.
    backoff: Backoff,
}

impl RouteCache {
    pub fn new(cap: CapId, reader: Reader, group: Group, pool: Arc<Pool>) -> Arc<Self> {
        Arc::new(Self {
            cap,
            leaf: cap.into(),
            windows: Windows::new(group.clone(), pool.clone()),
            reader,
            group,
            pool,
            scope: OnceLock::new(),
            is_read_under: false.into(),
            slots: Mutex::new(lru()),
        })
    }

    /// The capability that peers are asked under, once there are routes.
    pub fn leaf(&self) -> CapId {
        *self.leaf.read()
    }

    /// A renewal has replaced the leaf.
    pub fn set_leaf(&self, leaf: CapId) {
        *self.leaf.write() = leaf;
    }

    /// A request will follow the routes, so its first refill may overlap its dial.
    pub fn expect_request(&self) {
        self.is_read_under.store(true, Relaxed);
    }

    pub fn stay(self: &Arc<Self>) -> Arc<Stay> {
        Arc::new(Stay(self.clone()))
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

    /// Waits for the usual table, in place of a brief one.
    pub async fn with_copies(self: &Arc<Self>, table: &Table) -> Result<(), Refusal> {
        self.refresh(table, true, Instant::now());
        let asking = self.slots.lock().peek(&table.about).and_then(|slot| slot.asking.clone());
        match asking {
            Some(asking) => asking.await.map(drop),
            None => Ok(()),
        }
    }

    /// Asks the group again in the background, unless it was asked too recently. A read with
    /// nowhere else to go is `urgent`, and cuts the back-off short.
    pub fn refresh(self: &Arc<Self>, table: &Table, urgent: bool, now: Instant) {
        self.ask_again(table, table.routes.wider.filter(|_| table.is_brief()), urgent, now);
    }

    /// Like an urgent [`Self::refresh`], for more of the full copies than `table` names.
    pub fn widen(self: &Arc<Self>, table: &Table, now: Instant) {
        self.ask_again(table, table.routes.wider, true, now);
    }

    /// Why the group has not answered the last question about the path of `table`.
    pub fn failure(&self, table: &Table) -> Option<Refusal> {
        let slots = self.slots.lock();
        let slot = slots.peek(&table.about).filter(|_| !table.is_replaced())?;
        slot.failure.clone().or_else(|| slot.asking.as_ref().map(|_| self.group.why_late()))
    }

    /// Whether the group has refused to renew `table`, as it does once it has forgotten the capability.
    pub fn is_refused(&self, table: &Table) -> bool {
        self.failure(table).is_some_and(|refusal| refusal.outcome() != Outcome::Unavailable)
    }

    fn ask_again(
        self: &Arc<Self>,
        table: &Table,
        wider: Option<Breadth>,
        urgent: bool,
        now: Instant,
    ) {
        let mut slots = self.slots.lock();
        let Some(slot) = slots.get_mut(&table.about) else {
            return table.mark_replaced();
        };
        let pause = slot.backoff.current();
        let pause = if urgent { pause.min(SECOND_OPINION / 2) } else { pause };
        let wider = wider.filter(|wider| *wider > slot.breadth);
        if slot.asking.is_none() && (wider.is_some() || now >= slot.answered_at + pause) {
            slot.breadth = wider.unwrap_or(slot.breadth).max(Breadth::Usual);
            slot.asking = Some(self.ask(table.about.clone(), slot.breadth));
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
                breadth: match self.reader {
                    Reader::Holder if self.is_read_under.load(Relaxed) => Breadth::First,
                    Reader::Holder => Breadth::Brief,
                    Reader::Mirror(_) => Breadth::Usual,
                },
                failure: None,
                answered_at: Instant::now(),
                backoff: Backoff::new(RETRY, PROGRESS_LIMIT),
            });
            if let Some(table) = &slot.table {
                return Ok(table.clone());
            }
            slot.asking.get_or_insert_with(|| self.ask(path.clone(), slot.breadth)).clone()
        };
        asking.await
    }

    fn ask(self: &Arc<Self>, path: SharePath, breadth: Breadth) -> Asking {
        let cache = self.clone();
        launch(async move {
            let routes = drawing::routes(&cache.group, cache.cap, &path, breadth).await;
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
            *self.leaf.write() = routes.leaf;
            self.share_scope(&mut routes);
            Arc::new(Table::new(path.clone(), routes, self.reader, &self.pool, old_at))
        });
        if let Some(slot) = self.slots.lock().get_mut(path) {
            (slot.asking, slot.answered_at) = (None, now);
            slot.failure = table.as_ref().err().cloned();
            slot.backoff.next_delay();
            if let Ok(new) = &table {
                let old = slot.table.replace(new.clone());
                old.iter().for_each(|old| old.mark_replaced());
                if old.is_none_or(|old| old.routes.mirrors != new.routes.mirrors) {
                    slot.backoff.reset();
                }
            }
        }
        self.pool.with(|scheduler, now| scheduler.on_routes(now));
        table
    }

    /// Has all tables keep one copy of the capability's scope, which may be most of an answer.
    fn share_scope(&self, routes: &mut Routes) {
        let kept = self.scope.get_or_init(|| routes.terms.scope.clone());
        if *kept == routes.terms.scope {
            let sent = std::mem::replace(&mut routes.terms.scope, kept.clone());
            let whole = routes.mirrors.iter_mut().filter(|mirror| mirror.scope == sent);
            whole.for_each(|mirror| mirror.scope = kept.clone());
        }
    }
}
