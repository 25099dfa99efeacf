//! How a mirror fetches what it lacks. See [`countdown_model::fetching`].
//!
//! A fetch goes by the routes of the capability whose read missed, so a job costs the grantors one
//! question whatever it reads. It is paid for by the mirror's own leaf for the peer that it asks.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::command::{Command, Done};
use countdown_model::fetching::number;
use countdown_model::query::Role;
use countdown_model::read::Operation;
use countdown_model::{CapId, DeviceId, Hash, Name, Refusal, SharePath};
use countdown_scheduler::{Candidate, Fault, ReadId, Standing};
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, timeout};

use crate::cache::{Flight, Lru, launch, lru, trim};
use crate::operation::Errand;
use crate::peers::{Payer, Request};
use crate::routes::{Route, Table};
use crate::timing::{FETCH_LIMIT, FETCH_ROUTING_LIMIT};
use crate::{Capability, Client, unexpected};

/// Capabilities whose routes are kept.
const MAX_READERS: usize = 1_024;
const MAX_FOLDERS: usize = 4_096;
/// Leaves are granted this many for each source that has been met, so that few fetches wait for one.
const LEAVES_PER_SOURCE: usize = 4;

/// Fetches for the readers of one share.
pub struct Fetcher {
    client: Client,
    leaves: Arc<Leaves>,
    readers: Mutex<Lru<CapId, Capability>>,
    /// A reader that has lately missed in each folder.
    folders: Mutex<Lru<SharePath, CapId>>,
    is_closed: RwLock<bool>,
    /// The mirror keeps no full copy of the share, so it may wait for one on behalf of another mirror.
    is_only_a_cache: bool,
    /// The latest fetch of each target that the scheduler has.
    open: Mutex<HashMap<Target, ReadId>>,
}

/// A version's root and a path in it, and whether the fetch is for another mirror.
type Target = (Hash, SharePath, bool);

/// A fetch's entry among the open ones.
struct Listed<'a>(&'a Fetcher, Target, ReadId);

/// Which sources of a path are not known to be silent, down or without the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Nobody,
    /// Only other mirrors, or a publisher that has lately failed.
    Mirrors,
    Publisher,
}

/// The mirror's own leaves, and which source each is for.
pub(crate) struct Leaves {
    client: Client,
    share: Name,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    caps: Vec<CapId>,
    /// How often some of them have been replaced.
    generation: u64,
    sources: BTreeMap<DeviceId, usize>,
    /// How many it last asked for. The group grants no more than the share has peers.
    asked: usize,
    granting: Option<Flight<()>>,
}

impl Fetcher {
    /// For a mirror of `share`. It asks for nothing until it is used.
    pub fn new(client: Client, share: Name) -> Self {
        let leaves = Leaves { client: client.clone(), share, state: Mutex::default() };
        Self {
            client,
            leaves: Arc::new(leaves),
            readers: Mutex::new(lru()),
            folders: Mutex::new(lru()),
            is_closed: false.into(),
            is_only_a_cache: false,
            open: Mutex::default(),
        }
    }

    /// Says whether the mirror keeps no full copy of any path of the share.
    pub fn only_a_cache(self, is_only_a_cache: bool) -> Self {
        Self { is_only_a_cache, ..self }
    }

    /// Gets the leaves for this many sources ahead of any fetch.
    pub fn prepare(&self, sources: usize) {
        drop(self.leaves.ask_for(&mut self.leaves.state.lock(), sources));
    }

    /// The appointment has ended or changed.
    pub fn close(&self) {
        *self.is_closed.write() = true;
    }

    /// Calls `keep` unless it is closed. So nothing is kept once [`Self::close`] has returned.
    pub fn while_open(&self, keep: impl FnOnce()) -> Result<(), Refusal> {
        let is_closed = self.is_closed.read();
        (!*is_closed).then(keep).ok_or(Refusal::NotHere)
    }

    /// Has `operation` served in the version `root`, for a read under `reader`. Returns the first reply
    /// that `verify` accepts, and gives up after a second in which no source answers. It first calls
    /// `on_routed` with whether it will ask only those that it would for another mirror.
    pub async fn fetch<T>(
        &self,
        (reader, root): (CapId, Hash),
        is_for_a_mirror: bool,
        operation: Operation,
        on_routed: impl FnOnce(bool),
        verify: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, Refusal> {
        let mut on_routed = Some(on_routed);
        loop {
            let on_routed = |is_direct| on_routed.take().into_iter().for_each(|it| it(is_direct));
            let once =
                self.fetch_once((reader, root), is_for_a_mirror, &operation, on_routed, &verify);
            if let Some(fetched) = once.await.transpose() {
                return fetched;
            }
        }
    }

    /// Whom a [fetch](Self::fetch) of `path` could ask now. `None` if its routes cannot be had.
    pub async fn reach(
        &self,
        version: (CapId, Hash),
        is_for_a_mirror: bool,
        path: &SharePath,
    ) -> Option<Reach> {
        let (capability, route) = self.route(version, is_for_a_mirror, path).await.ok()?;
        let pool = capability.pool();
        let find = |is_for_a_mirror| {
            self.open.lock().get(&(version.1, path.clone(), is_for_a_mirror)).copied()
        };
        let open = find(is_for_a_mirror);
        // A read may have joined a fetch for another mirror, which asks only the publisher.
        let has_joined = open.is_none() && find(true).is_some();
        let outlook = open.and_then(|id| pool.with(|scheduler, now| scheduler.outlook(id, now)));
        let has_refused = |peer| {
            let mut peers = outlook.iter().flat_map(|it| &it.peers);
            peers.any(|it| {
                it.candidate.peer == peer
                    && (it.is_ruled_out
                        || matches!(it.standing, Standing::Avoided(Fault::Lacking, _)))
            })
        };
        let standing = |peer| pool.with(|scheduler, now| scheduler.standing(peer, now));
        // A fetch that all have refused is about to fail, which says more than this could.
        let awaits_one = route.peers().any(|it| standing(it) >= Standing::Silent);
        let reach = |it: &Candidate| match standing(it.peer) {
            _ if awaits_one && has_joined && it.role != Role::Publisher => Reach::Nobody,
            _ if awaits_one && has_refused(it.peer) => Reach::Nobody,
            Standing::Silent | Standing::Down | Standing::Avoided(Fault::Lacking, _) => {
                Reach::Nobody
            }
            Standing::Ready if it.role == Role::Publisher => Reach::Publisher,
            // A source is avoided for up to 30 s after its fault, and serves if it is asked.
            Standing::Ready | Standing::Avoided(..) => Reach::Mirrors,
        };
        route.candidates.iter().map(reach).max()
    }

    /// For how long the publisher of `path` has been silent.
    pub async fn publisher_silence(
        &self,
        version: (CapId, Hash),
        is_for_a_mirror: bool,
        path: &SharePath,
    ) -> Option<Duration> {
        let (capability, route) = self.route(version, is_for_a_mirror, path).await.ok()?;
        let publisher = route.candidates.iter().find(|it| it.role == Role::Publisher)?;
        capability.pool().with(|scheduler, now| Some(now - scheduler.silent_since(publisher.peer)?))
    }

    /// `None` if it failed by leaves that have since been replaced, or by another reader's routes,
    /// which turned out to be past renewing.
    async fn fetch_once<T>(
        &self,
        (reader, root): (CapId, Hash),
        is_for_a_mirror: bool,
        operation: &Operation,
        on_routed: impl FnOnce(bool),
        verify: impl Fn(Bytes) -> Option<T>,
    ) -> Result<Option<T>, Refusal> {
        let (started, operation) = (Instant::now(), operation.clone());
        let path = operation.path().ok_or(Refusal::NotHere)?.clone();
        let generation = self.leaves.state.lock().generation;
        let routing = async {
            tokio::try_join!(self.route((reader, root), is_for_a_mirror, &path), self.leaves.any())
        };
        let ((capability, route), any) = timeout(FETCH_ROUTING_LIMIT, routing)
            .await
            .unwrap_or_else(|_| Err(self.client.second_link().why_late()))?;
        if route.candidates.is_empty() && route.table.routes.wider.is_none() {
            capability.route_cache().refresh(&route.table, true, started);
            return Err(Refusal::NoPeer);
        }
        let bytes = match operation {
            Operation::Read { length, known_entry: true, .. } => Some(length),
            _ => None,
        };
        let asks_publisher = route.candidates.iter().all(|it| it.role == Role::Publisher);
        on_routed(match asks_publisher {
            true => route.table.routes.wider.is_none(),
            false => self.is_only_a_cache && route.has_only_remote_sources(),
        });
        let request =
            Request { cap: any, version: Some(number(root)), ..capability.request(operation) };
        let (deadline, table) = (Instant::now() + FETCH_LIMIT, route.table.clone());
        let mut errand = Errand::start(&capability, &path, (request, bytes), route, deadline);
        let listed = Listed(self, (root, path.clone(), is_for_a_mirror), errand.id());
        self.open.lock().insert(listed.1.clone(), listed.2);
        let fetched = errand.run(&|_, body| verify(body)).await.map(|(fetched, _)| fetched);
        drop((listed, errand));
        if matches!(fetched, Err(Refusal::Revoked | Refusal::Exhausted))
            && self.leaves.renew(generation).await
        {
            return Ok(None);
        }
        let is_borrowed = capability.id() != reader;
        if fetched.is_err() && is_borrowed && capability.route_cache().is_refused(&table) {
            return Ok(None);
        }
        fetched.map(Some)
    }

    /// Any reader's routes serve for all that its paths cover in its versions, so a crowd that reads the same shots
    /// asks for them about once.
    async fn route(
        &self,
        (reader, root): (CapId, Hash),
        is_for_a_mirror: bool,
        path: &SharePath,
    ) -> Result<(Capability, Arc<Route>), Refusal> {
        let folder = path.parent().unwrap_or_default();
        // Another mirror's leaf is told only of sources that cannot wait for it, and must keep to those.
        let earlier = if is_for_a_mirror {
            reader
        } else {
            *self.folders.lock().get_or_insert_ref(&folder, || reader)
        };
        trim(&mut self.folders.lock(), MAX_FOLDERS);
        if earlier != reader {
            let capability = self.reader(earlier);
            let serves = |table: &Table| {
                table.terms().scope.covers(path)
                    && (table.named().is_some() || table.terms().root == root)
                    && !capability.route_cache().is_refused(table)
            };
            match capability.route(path).await {
                Ok(route) if serves(&route.table) => {
                    return Ok((capability, route));
                }
                _ => drop(self.folders.lock().put(folder, reader)),
            }
        }
        let capability = self.reader(reader);
        capability.route(path).await.map(|route| (capability.clone(), route))
    }

    fn reader(&self, id: CapId) -> Capability {
        let mut readers = self.readers.lock();
        trim(&mut readers, MAX_READERS);
        let new = || self.client.capability_for_fetching(id, self.leaves.clone());
        readers.get_or_insert(id, new).clone()
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let open = &mut *self.0.open.lock();
        if open.get(&self.1) == Some(&self.2) {
            open.remove(&self.1);
        }
    }
}

impl Payer for Leaves {
    /// The leaf for `source`. While there are too few, it shares one with another source.
    fn leaf_for(self: Arc<Self>, source: DeviceId) -> Option<CapId> {
        let state = &mut *self.state.lock();
        let met = state.sources.len();
        let index = *state.sources.entry(source).or_insert(met);
        if index == met && (2 * met >= state.asked || met >= state.caps.len()) {
            drop(self.ask_for(state, LEAVES_PER_SOURCE * met));
        }
        state.caps.get(index.checked_rem(state.caps.len())?).copied()
    }
}

impl Leaves {
    async fn any(self: &Arc<Self>) -> Result<CapId, Refusal> {
        let granting = {
            let state = &mut *self.state.lock();
            match state.caps.first() {
                Some(cap) => return Ok(*cap),
                None => self.ask_for(state, LEAVES_PER_SOURCE),
            }
        };
        granting.await?;
        self.state.lock().caps.first().copied().ok_or_else(unexpected)
    }

    /// A leaf of `generation` is said to be revoked. The group replaces such a one unless the
    /// appointment has ended. Returns whether it has.
    async fn renew(self: &Arc<Self>, generation: u64) -> bool {
        let granting = self.ask_for(&mut self.state.lock(), 0);
        let _ = timeout(FETCH_ROUTING_LIMIT, granting).await;
        self.state.lock().generation != generation
    }

    fn ask_for(self: &Arc<Self>, state: &mut State, total: usize) -> Flight<()> {
        let grant = || {
            state.asked = state.asked.max(total);
            let command =
                Command::GrantFetches { share: self.share.clone(), leaves: state.asked as u32 };
            let leaves = self.clone();
            launch(async move {
                let done = leaves.client.second_link().command(command).await;
                let mut state = leaves.state.lock();
                state.granting = None;
                let Done::Issued(caps) = done? else { return Err(unexpected()) };
                state.generation += u64::from(state.caps.iter().any(|old| !caps.contains(old)));
                state.caps = caps;
                Ok(())
            })
        };
        state.granting.get_or_insert_with(grant).clone()
    }
}
