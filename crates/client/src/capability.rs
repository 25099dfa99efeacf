//! A handle for reading under one capability, and what its clones share.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use countdown_content::{FileEntry, Kind, Link, granted_folder_above};
use countdown_model::following::Named;
use countdown_model::query::{CapView, Mirror};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::writing::{self, Rights};
use countdown_model::{CapId, Hash, Origin, Refusal, RoundTrip, Scope, ShareId, SharePath};
use countdown_scheduler::{Depth, Manner, PeerId, Standing};
use countdown_wire::{Group, Subscription};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::cache::{Lru, lru, trim};
use crate::disk_cache::DiskCache;
use crate::earlier_listings::EarlierListings;
use crate::following::{VersionFeed, confirm_standing};
use crate::handles::Handles;
use crate::joint::Payers;
use crate::listing::Listings;
use crate::newest::Opened;
use crate::peers::{Payer, Pool, Request};
use crate::queries;
use crate::routes::{Reader, Route, RouteCache, Stay};
use crate::status::{LeafStatus, Subject};
use crate::timing::{FETCH_LIMIT, OVERDUE, PROGRESS_LIMIT};

/// Paths whose route and entry are remembered.
const MAX_PATHS: usize = 4_096;

/// Reads under one capability. Cheap to clone; clones share routes and verified listings.
///
/// No refusal is remembered, so a read that follows a top-up just works. If the capability follows
/// its share, each call reads the newest version, unless the handle is [fixed](Self::fixed).
///
/// A handle from [`crate::Client::together`] reads under several. It has no id and no leaf, so
/// [`Self::id`] and [`Self::leaf_status`] panic on it. Use [`Self::ids`] and [`Self::access`].
#[derive(Clone)]
pub struct Capability {
    shared: Arc<Shared>,
    view: Arc<View>,
    pub(crate) manner: Manner,
    /// The peer that its reads ask first, whatever the others would take.
    pub(crate) first_peer: Option<PeerId>,
    /// Shared by clones, except that each download has its own.
    _stays: Arc<[Arc<Stay>]>,
    tag: u64,
    uses_earlier_listings: bool,
    pub(crate) alongside: Option<Arc<dyn crate::Alongside>>,
    pub(crate) pace: Option<Arc<crate::CopyPace>>,
    /// When the caller asked, for the first request of a call that has started over in this version.
    pub(crate) began: Option<Arc<Mutex<Option<Instant>>>>,
    /// When a call began that can start over in a later version, for as long as that call lasts.
    pub(crate) movable_call: Weak<Instant>,
}

struct Shared {
    under: Under,
    group: Group,
    pool: Arc<Pool>,
    cache_dir: Option<PathBuf>,
    opened: Arc<Opened>,
    /// Set by the first routes. `None` if the capability is pinned.
    feed: OnceLock<Option<VersionFeed>>,
}

/// What a handle reads under.
enum Under {
    One(Single),
    /// The moving handles of a [joint](crate::joint) handle's parts.
    Several(Vec<Capability>, Arc<Payers>),
}

/// What only one capability can have.
struct Single {
    id: CapId,
    route_cache: Arc<RouteCache>,
    /// Those that its client keeps.
    handles: Weak<Handles<Capability>>,
    leaf_status: LeafStatus,
    /// Set if this device is a mirror that fetches for the holder.
    leaves: Option<Arc<dyn Payer>>,
}

/// What is remembered of one version.
pub(crate) struct View {
    /// Only a following capability's fixed handles have it.
    pub named: Option<Named>,
    paths: Mutex<Lru<SharePath, Known>>,
    /// Granted folders in which something was verified.
    granted_folders: Mutex<Lru<SharePath, ()>>,
    listings: Listings,
    /// The parts of a [joint](crate::joint) handle, in this version.
    parts: Vec<Capability>,
}

/// What is remembered of a path.
#[derive(Clone, Default)]
pub(crate) struct Known {
    pub route: Option<Arc<Route>>,
    /// Verified.
    pub entry: Option<FileEntry>,
    /// The link that the path is, or leads through. Verified.
    pub link: Option<SharePath>,
    /// Where the path leads, if it is a link itself. Verified.
    pub target: Option<Box<Link>>,
    /// A later version with the same bytes here, in which reads ask because no peer has the handle's.
    pub carried_to: Option<u64>,
}

impl Shared {
    fn new_view(&self, named: Option<Named>) -> Arc<View> {
        let (disk_cache, parts) = match &self.under {
            Under::One(it) => {
                (self.cache_dir.as_deref().map(|folder| DiskCache::new(folder, it.id)), Vec::new())
            }
            Under::Several(parts, _) => {
                (None, parts.iter().map(|part| part.viewing(part.new_view(named))).collect())
            }
        };
        Arc::new(View {
            parts,
            named,
            paths: Mutex::new(lru()),
            granted_folders: Mutex::new(lru()),
            listings: Listings::new(disk_cache),
        })
    }
}

impl Capability {
    /// A mirror's `leaves` pay for the requests in place of the capability itself.
    pub(crate) fn new(
        id: CapId,
        group: Group,
        pool: Arc<Pool>,
        cache_dir: Option<&Path>,
        opened: Arc<Opened>,
        handles: Weak<Handles<Self>>,
        leaves: Option<Arc<dyn Payer>>,
    ) -> Self {
        let (reader, manner) = match leaves {
            Some(_) => (Reader::Mirror(group.network().device()), Manner::Fetch(FETCH_LIMIT)),
            None => (Reader::Holder, Manner::Prompt),
        };
        let route_cache = RouteCache::new(id, reader, group.clone(), pool.clone());
        let stays = [route_cache.stay()].into();
        let leaf_status = LeafStatus::new(Subject::Capability(id), group.clone(), pool.clone());
        let under = Under::One(Single { id, route_cache, handles, leaf_status, leaves });
        let (cache_dir, feed) = (cache_dir.map(Path::to_owned), OnceLock::new());
        Self::of(Shared { under, group, pool, cache_dir, opened, feed }, manner, stays)
    }

    /// A [joint](crate::joint) handle. `None` unless all the parts are known to follow.
    pub(crate) fn joining(parts: Vec<Self>, payers: Payers) -> Option<Self> {
        let first = parts.first().filter(|_| parts.iter().all(|it| it.feed().is_some()))?;
        let Shared { group, pool, cache_dir, opened, .. } = &*first.shared;
        // Each part is told of the same versions.
        let versions = first.feed()?.versions.clone();
        let feed = VersionFeed::new(versions, group, cache_dir.as_deref(), opened.clone());
        let shared = Shared {
            group: group.clone(),
            pool: pool.clone(),
            cache_dir: cache_dir.clone(),
            opened: opened.clone(),
            feed: OnceLock::from(Some(feed)),
            under: Under::Several(parts, Arc::new(payers)),
        };
        Some(Self::of(shared, Manner::Prompt, Arc::default()))
    }

    fn of(shared: Shared, manner: Manner, _stays: Arc<[Arc<Stay>]>) -> Self {
        Self {
            view: shared.new_view(None),
            shared: Arc::new(shared),
            manner,
            first_peer: None,
            _stays,
            tag: 0,
            uses_earlier_listings: true,
            alongside: None,
            pace: None,
            began: None,
            movable_call: Weak::new(),
        }
    }

    /// The capability's public id.
    pub fn id(&self) -> CapId {
        self.single().id
    }

    /// The id of each capability that it reads under.
    pub fn ids(&self) -> Vec<CapId> {
        self.each().iter().map(Self::id).collect()
    }

    /// Whether both read under the same capabilities.
    pub(crate) fn has_same_ids(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared) || self.ids() == other.ids()
    }

    /// No part may be taken for the whole, so a joint handle must never come here.
    fn single(&self) -> &Single {
        match &self.shared.under {
            Under::One(single) => single,
            Under::Several(..) => panic!("a handle of several capabilities has no id or leaf"),
        }
    }

    /// What peers know it by. That differs from the id if a team holds the capability, and a
    /// renewal changes it. The grantors are always asked by the id.
    pub(crate) fn leaf(&self) -> CapId {
        self.route_cache().leaf()
    }

    /// A handle whose requests carry `tag` to the [`crate::Observer`].
    pub fn tagged(&self, tag: u64) -> Self {
        Self { tag, ..self.clone() }
    }

    /// A handle for callers that block. Its reads go oldest first, and wait for as long as their peer
    /// makes progress.
    pub fn patient(&self) -> Self {
        let manner = if self.manner == Manner::Prompt { Manner::Patient } else { self.manner };
        Self { manner, ..self.clone() }
    }

    /// How much to keep in flight to fill the link.
    pub fn depth(&self) -> Depth {
        let depth = |part: &Self| self.pool().with(|scheduler, _| scheduler.depth(part.leaf()));
        self.each().iter().map(depth).max_by_key(|it| it.bytes).expect("it has a capability")
    }

    /// Allows up to `units` to be spent on asking a quicker copy for blocks that trickle.
    pub fn set_spare_units(&self, units: u64) {
        let each = units / self.each().len() as u64;
        for part in self.each() {
            part.route_cache().windows.divide_spare_units(part.leaf(), Some(each));
        }
    }

    /// A handle whose downloads share their bytes with a mirror's fetches for its readers.
    pub fn alongside(&self, fetches: Arc<dyn crate::Alongside>) -> Self {
        Self { alongside: Some(fetches), ..self.clone() }
    }

    /// A handle whose downloads keep to `pace`.
    pub fn paced(&self, pace: Arc<crate::CopyPace>) -> Self {
        Self { pace: Some(pace), ..self.clone() }
    }

    /// The capability as the group has it now. Free.
    pub async fn status(&self) -> Result<CapView, Refusal> {
        self.require_single()?;
        queries::show(&self.shared.group, self.id()).await
    }

    pub(crate) fn require_single(&self) -> Result<(), Refusal> {
        match self.payers() {
            Some(_) => Err(Refusal::BadInput("name one capability by its id".into())),
            None => Ok(()),
        }
    }

    /// The version and the paths that the capability is for. Free, and cached.
    pub async fn terms(&self) -> Result<Terms, Refusal> {
        let terms = self.route(&SharePath::root()).await?.table.terms().clone();
        let root = self.fixed_now().root(&terms);
        let scope = self.payers().map_or(terms.scope, |it| it.scope.clone());
        Ok(Terms { root, scope, ..terms })
    }

    /// When its version was published. Each version of a share is at least 2 s later than the one
    /// before, whatever the grantors' clocks say. Free, and cached.
    pub async fn published(&self) -> Result<SystemTime, Refusal> {
        let pinned = self.route(&SharePath::root()).await?.table.published_unix_ms();
        let unix_ms = self.fixed_now().named().map_or(pinned, |named| named.published_unix_ms);
        Ok(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms))
    }

    /// The running peers that are appointed to `path`, in the order that reads try them. Free.
    pub async fn mirrors(&self, path: &SharePath) -> Result<Vec<Mirror>, Refusal> {
        let payer = self.payer(path);
        let route = payer.route(path).await?;
        let route = payer.with_copies(route, path, Instant::now() + PROGRESS_LIMIT).await?;
        Ok(route.table.mirrors_of(path))
    }

    /// Tells the peer that will serve `path` to expect about this many reads, so that it connects
    /// and fetches units before the first. Free, and only a hint.
    pub async fn announce(&self, path: &SharePath, reads: u8) -> Result<(), Refusal> {
        let payer = self.payer(path);
        let route = payer.route(path).await?;
        self.pool().with(|scheduler, now| {
            let peer = route.peers().find(|it| scheduler.standing(*it, now) == Standing::Ready);
            scheduler.announce(peer.ok_or(Refusal::NoPeer)?, payer.leaf(), reads, now);
            Ok(())
        })
    }

    /// A patient handle whose reads use several peers. Those are released when its last clone is dropped.
    pub(crate) fn for_download(&self) -> Self {
        let _stays = self.each().iter().map(|it| it.route_cache().stay()).collect();
        Self { manner: Manner::Download, _stays, ..self.clone() }
    }

    pub(crate) fn starting_at(&self, first_peer: Option<PeerId>) -> Self {
        Self { first_peer, ..self.clone() }
    }

    /// Whether this device may still read under the capability.
    pub fn leaf_status(&self) -> &LeafStatus {
        &self.single().leaf_status
    }

    /// A handle that pays for each listing, also if an earlier version's was the same. Its listings
    /// are not kept for later versions, and it lists no folder to look one name up.
    pub fn without_earlier_listings(&self) -> Self {
        Self { uses_earlier_listings: false, ..self.clone() }
    }

    pub(crate) fn keeps_listings(&self) -> bool {
        self.uses_earlier_listings
    }

    /// A joint handle has none. Its parts do.
    pub(crate) fn earlier_listings(&self) -> Option<&EarlierListings> {
        let has_any = self.uses_earlier_listings && self.payers().is_none();
        self.feed().filter(|_| has_any).map(|feed| &feed.listings)
    }

    pub(crate) fn request(&self, operation: Operation) -> Request {
        let payer = self.single().leaves.as_ref().map(Arc::downgrade);
        let spread = self.pace.as_ref().and_then(|it| it.spread());
        Request {
            cap: self.leaf(),
            operation,
            version: self.version(),
            tag: self.tag,
            spread,
            payer,
        }
    }

    /// The root that replies to this handle must match.
    pub(crate) fn root(&self, terms: &Terms) -> Hash {
        self.named().map_or(terms.root, |named| named.root)
    }

    pub(crate) fn named(&self) -> Option<&Named> {
        self.view.named.as_ref()
    }

    pub(crate) fn feed(&self) -> Option<&VersionFeed> {
        self.shared.feed.get()?.as_ref()
    }

    /// False also while that is not known.
    pub(crate) fn is_pinned(&self) -> bool {
        matches!(self.shared.feed.get(), Some(None))
    }

    pub(crate) fn new_view(&self, named: Option<Named>) -> Arc<View> {
        self.shared.new_view(named)
    }

    /// A handle of each of its capabilities, in this version. An ordinary handle gives itself.
    pub(crate) fn each(&self) -> &[Self] {
        if self.view.parts.is_empty() { std::slice::from_ref(self) } else { &self.view.parts }
    }

    /// Only a joint handle has any.
    pub(crate) fn payers(&self) -> Option<&Arc<Payers>> {
        if let Under::Several(_, payers) = &self.shared.under { Some(payers) } else { None }
    }

    /// This capability and version, with all else as `other` has it.
    pub(crate) fn in_manner_of(&self, other: &Self) -> Self {
        Self { shared: self.shared.clone(), view: self.view.clone(), ..other.clone() }
    }

    pub(crate) fn viewing(&self, view: Arc<View>) -> Self {
        Self { view, ..self.clone() }
    }

    pub(crate) fn known(&self, path: &SharePath) -> Known {
        self.view.paths.lock().get(path).cloned().unwrap_or_default()
    }

    pub(crate) fn remember_entry(&self, path: &SharePath, entry: FileEntry) {
        self.update(path, |known| known.entry = Some(entry));
    }

    /// `path` was verified, so the granted folder that it lies in exists.
    pub(crate) fn remember_folder_of(&self, path: &SharePath, scope: &Scope) {
        if let Some(folder) = granted_folder_above(scope, path).filter(|it| !it.is_root()) {
            let mut folders = self.view.granted_folders.lock();
            trim(&mut folders, MAX_PATHS);
            folders.put(folder, ());
        }
    }

    /// Whether what has been verified so far shows that this granted folder exists.
    pub(crate) fn knows_folder(&self, folder: &SharePath) -> bool {
        let has_shown_something = self.view.granted_folders.lock().contains(folder);
        has_shown_something || matches!(self.cached_kind(folder), Some(Ok(Kind::Folder(_))))
    }

    pub(crate) fn remember_carried(
        &self,
        path: &SharePath,
        entry: FileEntry,
        to: Option<u64>,
    ) -> Known {
        self.update(path, |known| (known.entry, known.carried_to) = (Some(entry), to));
        self.known(path)
    }

    pub(crate) fn remember_link(&self, path: &SharePath, link: &SharePath) {
        self.update(path, |known| known.link = Some(link.clone()));
    }

    pub(crate) fn remember_target(&self, path: &SharePath, target: Link) {
        self.update(path, |known| known.target = Some(Box::new(target)));
    }

    /// Makes `peer` the last resort for `path`.
    pub(crate) fn demote(&self, path: &SharePath, peer: PeerId) {
        self.update(path, |known| {
            known.route = known.route.take().map(|route| Arc::new(route.demoting(peer)));
        });
    }

    /// Whether a peer's `word` on what is at `path` is true, if that follows from what has been
    /// verified so far.
    pub(crate) fn confirms(&self, word: &Refusal, path: &SharePath, terms: &Terms) -> Option<bool> {
        let is_absent = matches!(word, Refusal::NoSuchPath(_));
        if !terms.scope.reveals(path) {
            return Some(is_absent);
        }
        Some(match self.cached_kind(path)? {
            Ok(Kind::File(_)) => false,
            Ok(Kind::Folder(_)) => matches!(word, Refusal::IsFolder(..)),
            Ok(Kind::Link(_)) | Err(Refusal::IsLink(_)) => matches!(word, Refusal::IsLink(_)),
            Err(_) => is_absent,
        })
    }

    pub(crate) async fn route_by(
        &self,
        path: &SharePath,
        deadline: Instant,
    ) -> Result<Arc<Route>, Refusal> {
        let ask = |deadline| timeout_at(deadline, self.route_cache().table_for(path));
        let table = match ask(deadline).await {
            // This process was stopped, and the grantors may not have been late at all.
            Err(_) if deadline.elapsed() > RoundTrip::PAUSED_AFTER => {
                ask(Instant::now() + OVERDUE).await
            }
            Err(_) => ask(self.shared.group.extend(deadline)).await,
            table => table,
        };
        let table = table.map_err(|_| self.shared.group.why_late())??;
        if Rights::of(table.terms().root).is_some() {
            return Err(writing::only_writes());
        }
        match (table.named().filter(|_| self.single().leaves.is_none()), self.feed()) {
            (Some(named), Some(feed)) => feed.versions.learn(named),
            (Some(named), None) => {
                let versions = Arc::new(self.subscribe(named, table.is_revoked())?);
                let Shared { feed, group, cache_dir, opened, .. } = &*self.shared;
                let (cache_dir, opened) = (cache_dir.as_deref(), opened.clone());
                let status = self.leaf_status().clone();
                feed.get_or_init(|| {
                    tokio::spawn(confirm_standing(status, Arc::downgrade(&versions)));
                    Some(VersionFeed::new(versions, group, cache_dir, opened))
                });
            }
            (None, _) => _ = self.shared.feed.get_or_init(|| None),
        }
        // Every read that waits comes here when its table is replaced, and a route is dear to make.
        if let Some(route) = self.known(path).route.filter(|it| Arc::ptr_eq(&it.table, &table)) {
            return Ok(route);
        }
        let route = Arc::new(table.route(path));
        self.update(path, |known| known.route = Some(route.clone()));
        Ok(route)
    }

    /// Only the handles that callers hold count against the limit on following capabilities.
    fn subscribe(&self, named: Named, is_revoked: bool) -> Result<Subscription, Refusal> {
        let (Single { id, handles, .. }, group) = (self.single(), self.group());
        let follows = |it: &Self| it.feed().is_some();
        loop {
            match group.follow(*id, named, is_revoked) {
                Err(_) if handles.upgrade().is_some_and(|it| it.drop_oldest(follows)) => {}
                result => return result,
            }
        }
    }

    /// The route to `path`, with the usual full copies if `route` has only a fallback.
    async fn with_copies(
        &self,
        route: Arc<Route>,
        path: &SharePath,
        deadline: Instant,
    ) -> Result<Arc<Route>, Refusal> {
        if !route.table.is_brief() {
            return Ok(route);
        }
        let asked = timeout_at(deadline, self.route_cache().with_copies(&route.table)).await;
        asked.map_err(|_| self.shared.group.why_late())??;
        self.route_by(path, deadline).await
    }

    /// Like [`Self::status`], for another capability of this device.
    pub(crate) async fn status_of(&self, id: CapId) -> Result<CapView, Refusal> {
        queries::show(&self.shared.group, id).await
    }

    /// The number of its share, and where that is from.
    pub(crate) async fn share(&self) -> Result<(ShareId, Origin), Refusal> {
        let share = self.terms().await?.share;
        Ok((share, queries::origin(&self.shared.group, share).await?))
    }

    /// See [`crate::Options::cache_dir`].
    pub fn cache_dir(&self) -> Option<&Path> {
        self.shared.cache_dir.as_deref()
    }

    pub(crate) fn group(&self) -> &Group {
        &self.shared.group
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.shared.pool
    }

    pub(crate) fn route_cache(&self) -> &Arc<RouteCache> {
        &self.single().route_cache
    }

    pub(crate) fn listings(&self) -> &Listings {
        &self.view.listings
    }

    pub(crate) async fn route(&self, path: &SharePath) -> Result<Arc<Route>, Refusal> {
        let payer = self.payer(path);
        match payer.known(path).route.filter(|route| !route.table.is_replaced()) {
            Some(route) => Ok(route),
            None => payer.route_by(path, Instant::now() + PROGRESS_LIMIT).await,
        }
    }

    fn update(&self, path: &SharePath, change: impl FnOnce(&mut Known)) {
        let mut paths = self.view.paths.lock();
        change(paths.get_or_insert_mut_ref(path, Known::default));
        trim(&mut paths, MAX_PATHS);
    }
}
