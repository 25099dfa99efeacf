//! One verified operation, and what its caller is told if no peer serves it.

use std::sync::Arc;

use bytes::Bytes;
use countdown_content::{FileEntry, Kind, Verified, verify_read};
use countdown_model::absence::{Finding, Question, Sought};
use countdown_model::group::Endpoint;
use countdown_model::query::CapState;
use countdown_model::read::{Operation, RECOUNT};
use countdown_model::refill::Terms;
use countdown_model::{CapId, Hash, Refusal, SharePath, limits};
use countdown_scheduler::{Event, Manner, PeerId, Wanted};
use countdown_wire::open_finding;
use tokio::time::{Instant, timeout_at};

use crate::Capability;
use crate::capability::Known;
use crate::operation::Errand;
use crate::peers::{Mail, Request};
use crate::queries;
use crate::routes::Route;
use crate::timing::{PROGRESS_LIMIT, SECOND_OPINION};

impl Capability {
    /// Sends exactly one request to exactly this peer, whatever its health and the capability's
    /// state or scope, and verifies the reply. For tools that test peers. A following capability's
    /// handle must be [fixed](Self::fixed).
    pub async fn read_from(
        &self,
        peer: &Endpoint,
        path: &SharePath,
        offset: u64,
        length: u64,
    ) -> Result<Bytes, Refusal> {
        self.require_single()?;
        let deadline = (Instant::now() + PROGRESS_LIMIT).into_std();
        let (length, entry) = (u32::try_from(length).unwrap_or(u32::MAX), self.known(path).entry);
        let wanted = Wanted::test(self.leaf(), self.pool().peer(peer), deadline);
        let ticket =
            self.pool().submit(wanted, self.request(operation(path, offset, length, entry)));
        let body = loop {
            match ticket.next().await {
                Mail::Served(_, body) => break body,
                Mail::Refused(_, refusal, _) => return Err(refusal),
                Mail::Event(Event::Troubled) => {}
                Mail::Event(_) => return Err(Refusal::NoPeer),
            }
        };
        let root = self.terms().await?.root;
        let verified = verify_read(root, path, offset, length, entry.as_ref(), body)
            .map_err(|_| Refusal::Corrupt(path.clone()))?;
        self.remember_entry(path, verified.entry);
        Ok(verified.bytes)
    }

    /// Like [`Self::read_once`], for the file that `path` leads to. Also gives that file's path.
    pub(crate) async fn read_first(
        &self,
        path: &SharePath,
        offset: u64,
        length: u64,
    ) -> Result<(SharePath, Verified), Refusal> {
        let read =
            |path| async move { self.read_once(&path, offset, length).await.map(|it| (path, it)) };
        self.following(path, read).await
    }

    /// One operation: the first MiB of the range, with the file's entry.
    pub(crate) async fn read_once(
        &self,
        path: &SharePath,
        offset: u64,
        length: u64,
    ) -> Result<Verified, Refusal> {
        let length = length.min(limits::OPERATION_BYTES.into()) as u32;
        if self.payers().is_some() {
            return Box::pin(self.read_through_parts(path, offset, length)).await;
        }
        if self.named().is_some() {
            return Box::pin(self.read_or_carry_over(path, offset, length)).await;
        }
        self.read_as_known(path, self.known(path), offset, length).await
    }

    async fn read_through_parts(
        &self,
        path: &SharePath,
        offset: u64,
        length: u32,
    ) -> Result<Verified, Refusal> {
        if let Some(link) = self.known(path).link {
            return Err(Refusal::IsLink(link));
        }
        let read = |part: Self| async move { part.read_or_carry_over(path, offset, length).await };
        self.through_parts(path, read).await
    }

    /// For a following capability, whose version may go while the file stays the same.
    async fn read_or_carry_over(
        &self,
        path: &SharePath,
        offset: u64,
        length: u32,
    ) -> Result<Verified, Refusal> {
        let (started, known) = (Instant::now(), self.known(path));
        let mut asked = known.carried_to.or(self.version());
        let mut read = self.read_as_known(path, known, offset, length).await;
        if read.as_ref().is_err_and(|refusal| self.has_lost_its_version(refusal)) {
            Box::pin(self.prove_file(path)).await?;
        }
        while let (Err(refusal), Some(number)) = (&read, asked)
            && let Some(Ok(Kind::File(entry))) = self.cached_kind(path)
        {
            asked = Some(self.carry_over(path, entry, number, refusal.clone(), started).await?);
            let known = self.remember_carried(path, entry, asked);
            let again =
                |it: Self| async move { it.read_as_known(path, known, offset, length).await };
            read = self.as_if_begun(started, again).await;
        }
        read
    }

    /// Learns the entry of a file from listings, or else refuses as a peer refuses its read.
    async fn prove_file(&self, path: &SharePath) -> Result<(), Refusal> {
        match self.stat_among_others(path).await? {
            Kind::File(_) => Ok(()),
            Kind::Link(_) => Err(Refusal::IsLink(path.clone())),
            Kind::Folder(modified) => Err(Refusal::IsFolder(path.clone(), modified.map(|it| it.0))),
        }
    }

    async fn read_as_known(
        &self,
        path: &SharePath,
        known: Known,
        offset: u64,
        length: u32,
    ) -> Result<Verified, Refusal> {
        if let Some(link) = known.link {
            return Err(Refusal::IsLink(link));
        }
        let entry = known.entry;
        let verify = |terms: &Terms, body| {
            let verified =
                verify_read(self.root(terms), path, offset, length, entry.as_ref(), body);
            if entry.is_none() && verified.is_ok() {
                self.remember_folder_of(path, &terms.scope);
            }
            verified.ok()
        };
        let verified =
            self.fetch(path, known, operation(path, offset, length, entry), &verify).await?;
        if entry.is_none() {
            self.remember_entry(path, verified.entry);
        }
        Ok(verified)
    }

    /// Gets one operation on `path` served and verified, by whichever peer can.
    ///
    /// Its future is copied whenever a read is spawned, so what is rare is boxed. It is no `async fn`,
    /// which would keep each argument twice.
    pub(crate) fn fetch<T>(
        &self,
        path: &SharePath,
        Known { route, entry, carried_to, .. }: Known,
        operation: Operation,
        verify: &impl Fn(&Terms, Bytes) -> Option<T>,
    ) -> impl Future<Output = Result<T, Refusal>> {
        // Until the file's size is known, a read that asks for much may bring little.
        let bytes = match (&operation, entry) {
            (Operation::Read { offset, length, .. }, Some(file)) => {
                Some(file.size.saturating_sub(*offset).min((*length).into()) as u32)
            }
            _ => None,
        };
        let mut request = self.request(operation);
        if let Operation::Read { known_entry: true, .. } = request.operation {
            request.version = carried_to.or(request.version);
        }
        async move {
            let began = self.began.as_ref().and_then(|began| began.lock().take());
            let started = began.unwrap_or_else(Instant::now);
            let mut deadline = started + PROGRESS_LIMIT;
            let route = match route.filter(|route| !route.table.is_replaced()) {
                Some(route) => route,
                None => {
                    self.route_cache().expect_request();
                    let route = Box::pin(self.route_by(path, deadline)).await?;
                    // On a crowded path, to get the routes at all was progress.
                    deadline = self.group().extend(deadline).min(Instant::now() + PROGRESS_LIMIT);
                    route
                }
            };
            self.require_fixed()?;
            let refusal =
                match self.serve(path, (request, bytes), route, deadline, &[], verify).await {
                    Ok(Some((verified, _))) => return Ok(verified),
                    Ok(None) => Box::pin(self.verdict_on_absent(path)).await,
                    Err(refusal) => refusal,
                };
            Err(match refusal {
                // No peer will have that version again. A file that is known may yet be carried over.
                Refusal::NotHere if entry.is_none() && self.is_behind() => {
                    Box::pin(self.explain_no_copy(path, Refusal::Pruned(path.clone()), started))
                        .await
                }
                Refusal::Replaced(_) if entry.is_none() && self.is_too_old() => {
                    Refusal::Pruned(path.clone())
                }
                Refusal::WindowHeld(_) | Refusal::NoPeer | Refusal::NotHere => {
                    Box::pin(self.explain(path, refusal)).await
                }
                Refusal::Corrupt(_) | Refusal::Replaced(_) => {
                    Box::pin(self.explain_no_copy(path, refusal, started)).await
                }
                _ => refusal,
            })
        }
    }

    /// Has a peer other than those `ruled_out` serve `request`, under a window of the present leaf and then
    /// of each renewal that it meets. `None` if there is no such thing, by the bare word of peers.
    async fn serve<T>(
        &self,
        path: &SharePath,
        (request, bytes): (Request, Option<u32>),
        mut route: Arc<Route>,
        mut deadline: Instant,
        ruled_out: &[PeerId],
        verify: &impl Fn(&Terms, Bytes) -> Option<T>,
    ) -> Result<Option<(T, PeerId)>, Refusal> {
        let mut leaf = self.leaf();
        loop {
            let (windows, allowed) = (&self.route_cache().windows, route.table.routes.windows);
            let window = match allowed {
                ..=1 => None,
                _ => Some(Box::pin(windows.take(leaf, allowed as usize)).await),
            };
            let cap = window.as_deref().copied().unwrap_or(leaf);
            let request = Request { cap, ..request.clone() };
            if !ruled_out.is_empty() {
                route = Arc::new(route.without(ruled_out));
            }
            let mut errand = Errand::start(self, path, (request, bytes), route, deadline);
            ruled_out.iter().for_each(|peer| errand.rule_out(*peer, Refusal::NotHere));
            match errand.run(verify).await {
                Err(Refusal::Revoked) => drop(errand),
                Err(Refusal::NoSuchPath(_)) if !errand.is_settled => return Ok(None),
                result => return result.map(Some),
            }
            if cap == leaf {
                leaf = Box::pin(self.leaf_status().successor_of(leaf)).await?.id;
                self.route_cache().set_leaf(leaf);
            } else {
                windows.on_revoked(cap);
            }
            deadline = Instant::now() + PROGRESS_LIMIT;
            route = Box::pin(self.route_by(path, deadline)).await?;
        }
    }

    /// The present leaf, if a peer says that it is revoked. It asks for a page by a fingerprint that
    /// none has, which is free.
    pub(crate) async fn leaf_that_a_peer_refuses(&self) -> Option<CapId> {
        let (fixed, top) = (self.fixed().await.ok()?, SharePath::root());
        let list = Operation::List { path: top.clone(), cursor: 0, same_as: Some(Hash([0; 32])) };
        let (route, request) = (fixed.route(&top).await.ok()?, fixed.request(list));
        let (leaf, deadline) = (request.cap, Instant::now() + PROGRESS_LIMIT);
        let mut errand = Errand::start(&fixed, &top, (request, None), route, deadline);
        (errand.run(&|_, _| Some(())).await == Err(Refusal::Revoked)).then_some(leaf)
    }

    /// A handle that starts at a peer that shows more than `count` entries of `folder`, unless two
    /// say that there are no more. That peer is added to `heard`, and those there are not asked.
    pub(crate) async fn recount(
        &self,
        folder: &SharePath,
        count: usize,
        heard: &mut Vec<PeerId>,
    ) -> Result<Option<Self>, Refusal> {
        let route = self.route(folder).await?;
        if route.candidates.len() < 2 || route.without(heard).candidates.is_empty() {
            return Ok(None);
        }
        let request = self.request(Operation::list(folder.clone(), RECOUNT + count as u64));
        let deadline = Instant::now() + PROGRESS_LIMIT;
        let served = self.serve(folder, (request, None), route, deadline, heard, &|_, _| Some(()));
        let Some(((), peer)) = served.await? else { return Ok(None) };
        heard.push(peer);
        Ok(Some(self.starting_at(Some(peer))))
    }

    /// What to report of a `path` that peers call absent with no proof. A grantor must
    /// [confirm](countdown_model::absence) that.
    async fn verdict_on_absent(&self, path: &SharePath) -> Refusal {
        // A mirror passes on no absence.
        let is_a_fetch = matches!(self.manner, Manner::Fetch(_));
        let confirmed =
            if is_a_fetch { Ok(()) } else { self.require_missing(path, Sought::Path, 1).await };
        confirmed.err().unwrap_or_else(|| Refusal::NoSuchPath(path.clone()))
    }

    /// Fails unless the `lacking` names that a listing of `folder` lacks are missing.
    pub(crate) async fn confirm_listing(
        &self,
        folder: &SharePath,
        lacking: u64,
    ) -> Result<(), Refusal> {
        match self.require_missing(folder, Sought::Entries { from: 0 }, lacking).await {
            // The listing has taken the last unit, and a peer with none answers nothing.
            Err(Refusal::Exhausted)
                if self.leaf_status().ask_patiently().await?.reads_left == 0 =>
            {
                Ok(())
            }
            confirmed => confirmed,
        }
    }

    async fn require_missing(
        &self,
        path: &SharePath,
        mut sought: Sought,
        names: u64,
    ) -> Result<(), Refusal> {
        let mut missing = 0;
        loop {
            let finding = self.finding(path, sought).await?;
            missing += finding.missing;
            match finding.next {
                _ if missing == names => return Ok(()),
                Some(from) if sought != Sought::Path => sought = Sought::Entries { from },
                _ => return Err(Refusal::Corrupt(path.clone())),
            }
        }
    }

    async fn finding(&self, path: &SharePath, sought: Sought) -> Result<Finding, Refusal> {
        let verify = |terms: &Terms, signed: Bytes| {
            let question = Question { scope: terms.scope.clone(), path: path.clone(), sought };
            open_finding(&signed, &self.group().roster(), self.root(terms), &question)
        };
        let request = self.request(Operation::Missing { path: path.clone(), sought });
        let route = Arc::new(self.route(path).await?.without_on_demand(path));
        let deadline = Instant::now() + PROGRESS_LIMIT;
        match self.serve(path, (request, None), route, deadline, &[], &verify).await {
            Ok(Some((finding, _))) => Ok(finding),
            // No honest peer says these here, and each would pass for an answer about the path.
            Ok(None)
            | Err(
                Refusal::NoSuchPath(_)
                | Refusal::BadInput(_)
                | Refusal::IsFolder(..)
                | Refusal::IsLink(_),
            ) => Err(Refusal::Corrupt(path.clone())),
            Err(refusal) => Err(refusal),
        }
    }

    /// Adds what only the group knows: a revocation that no peer was there to tell of, and who
    /// holds the window.
    async fn explain(&self, path: &SharePath, refusal: Refusal) -> Refusal {
        if self.known(path).route.is_some_and(|route| route.table.is_revoked()) {
            return Refusal::Revoked;
        }
        match (self.leaf_status().second_opinion().await, refusal) {
            (Err(Refusal::Revoked), _) => Refusal::Revoked,
            (Ok(view), _) if view.state == CapState::Unconfirmed => Refusal::Unconfirmed,
            (Ok(view), Refusal::WindowHeld(_)) => {
                let own = view.held_by.iter().map(|held| held.peer.clone());
                let mut peers = Vec::from_iter(own.filter(|it| !view.pool_held_by.contains(it)));
                peers.extend_from_slice(&view.pool_held_by);
                Refusal::WindowHeld(peers)
            }
            (_, refusal) => refusal,
        }
    }

    /// Routes name only running peers, so only the group knows whether every copy was tried.
    pub(crate) async fn explain_no_copy(
        &self,
        path: &SharePath,
        refusal: Refusal,
        started: Instant,
    ) -> Refusal {
        let deadline = (started + PROGRESS_LIMIT).max(Instant::now() + SECOND_OPINION);
        let stopped = queries::stopped_peers(self.group(), self.payer(path).id(), path.clone());
        match timeout_at(deadline, stopped).await.unwrap_or(Err(self.group().why_late())) {
            Ok(peers) if peers.is_empty() => refusal,
            Ok(peers) => Refusal::OtherCopiesStopped(path.clone(), peers),
            Err(refusal) => refusal,
        }
    }
}

fn operation(path: &SharePath, offset: u64, length: u32, entry: Option<FileEntry>) -> Operation {
    Operation::Read { path: path.clone(), offset, length, known_entry: entry.is_some() }
}
