//! Answers one request.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use bytes::Bytes;
use countdown_client::{BLOCK_BYTES, Capability, FileOrPage, Kind, Reached};
use countdown_gateway::http::{
    ALLOWED, FileRequest, Head, PartsRecord, Propfind, Route, Viewings, Wanted, confine,
    decode_path, is_propfind, page_refusal, split_secret,
};
use countdown_model::query::{CapState, CapView};
use countdown_model::writing::Rights;
use countdown_model::{Hash, Outcome, Refusal, SharePath};
use serde_json::json;

use crate::address::PublicUrl;
use crate::body::{Outgoing, Source};
use crate::deliveries::Deliveries;
use crate::downloads::Download;
use crate::folder::{Folder, top};
use crate::links::{Link, Links};
use crate::query::option;
use crate::room::Reservation;
use crate::uploads::Uploads;
use crate::visit::Visit;
use crate::{lists, media, page, wget, words};

/// What all requests use.
pub struct Site {
    pub url: PublicUrl,
    pub links: Links,
    pub deliveries: Arc<Deliveries>,
    pub uploads: Uploads,
    pub parts: Arc<PartsRecord>,
    pub viewings: Viewings,
    /// Tells this run of the portal from others, whose downloads it does not know.
    pub run: String,
}

/// A request that has shown a link.
struct Asked<'a> {
    site: &'a Site,
    visit: &'a Visit,
    request: &'a Parts,
    link: Arc<Link>,
    path: SharePath,
    download: Option<Arc<Download>>,
}

impl Site {
    pub async fn respond(&self, visit: &Visit, request: Parts, body: Body) -> Response {
        let mut download = None;
        let answer = self.admit(visit, &request, body, &mut download).await;
        if let (Some(download), Err(refusal)) = (download, &answer) {
            download.fail(refusal);
        }
        let target = self.url.below(request.uri.path());
        let is_denied = answer.as_ref().is_err_and(|it| it.outcome() == Outcome::Denied);
        let mut response =
            answer.unwrap_or_else(|refusal| page::refusal(refusal, &request, target));
        let headers = response.headers_mut();
        if is_denied || !visit.is_seated() {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        headers
            .entry(header::CACHE_CONTROL)
            .or_insert(HeaderValue::from_static("private, no-store"));
        headers.insert("x-robots-tag", HeaderValue::from_static("noindex"));
        // Otherwise nginx takes a whole movie at each seek, and the link pays for it.
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        confine(headers);
        response
    }

    /// Sets `download` if a page has begun this request as one.
    async fn admit(
        &self,
        visit: &Visit,
        request: &Parts,
        body: Body,
        download: &mut Option<Arc<Download>>,
    ) -> Result<Response, Refusal> {
        let (secret, path) = split_secret(self.url.below(request.uri.path()));
        let link = self.links.find(secret)?;
        let number = option(request, "download").and_then(|it| it.parse().ok());
        *download = number.map(|number| Arc::new(link.downloads.begin(number)));
        let view = link.status.known().await?;
        visit.sit_down(&link, view.clone())?;
        if Rights::of(view.terms.root).is_some() {
            let target = self.url.below(request.uri.path());
            return self.uploads.answer((visit, link), (request, target), body).await;
        }
        if !matches!(request.method, Method::GET | Method::HEAD) && !is_propfind(&request.method) {
            let allow = [(header::ALLOW, ALLOWED)];
            return Ok((StatusCode::METHOD_NOT_ALLOWED, allow, "This link is read-only.\n")
                .into_response());
        }
        let asked = Asked {
            site: self,
            visit,
            request,
            link,
            path: decode_path(path)?,
            download: download.clone(),
        };
        if is_propfind(&request.method) {
            let answer = asked.properties(body).await;
            return answer.inspect_err(|refusal| words::log(view.id, &asked.path, refusal));
        }
        if let Some(numbers) = asked.option("status") {
            return asked.status(numbers).await;
        }
        if asked.option("worker").is_some() {
            return Ok(page::worker());
        }
        if let Some(refusal) = wget::name_refusal(&request.headers, &asked.path) {
            return Ok(refusal);
        }
        let answer = asked.link.through_renewals(|view| asked.answer(view)).await;
        answer.inspect_err(|refusal| words::log(view.id, &asked.path, refusal))
    }
}

impl Asked<'_> {
    /// What an open page asks, with the `numbers` of its downloads. It costs no unit.
    async fn status(&self, numbers: &str) -> Result<Response, Refusal> {
        let view = self.link.status.recent().await?;
        let progress = |number: &str| self.link.downloads.progress(number.parse().ok()?);
        let version = match view.follows && self.option("version").is_some() {
            true => self.link.capability(&view).fixed().await.ok().and_then(|it| it.version()),
            false => None,
        };
        let status = json!({
            "left": words::amount_left(&view),
            "reads": view.reads_left,
            "refusal": (view.state == CapState::Exhausted).then(|| words::of(&Refusal::Exhausted)),
            "version": version,
            "run": self.site.run,
            "downloads": Vec::from_iter(numbers.split(',').map(progress)),
        });
        Ok(Json(status).into_response())
    }

    fn option(&self, name: &str) -> Option<&str> {
        option(self.request, name)
    }

    /// The reply to a `PROPFIND`.
    async fn properties(&self, body: Body) -> Result<Response, Refusal> {
        let asked = &match Propfind::read(self.request, body, self.path.clone()).await {
            Ok(asked) => asked,
            Err(refusal) => return Ok(*refusal),
        };
        let answer = |view: Arc<CapView>| async move {
            let capability = self.link.capability(&view);
            capability
                .in_one_version(|fixed| {
                    self.properties_from(asked, &view, fixed.with_empty_caches())
                })
                .await
        };
        self.link.through_renewals(answer).await
    }

    async fn properties_from(
        &self,
        asked: &Propfind,
        view: &Arc<CapView>,
        version: Capability,
    ) -> Result<Response, Refusal> {
        let record = (self.site.parts.clone(), version.terms().await?.share);
        let asked = asked.clone().recording_in(view.follows.then_some(record));
        let room = self.link.room.for_a_listing(&view.terms.scope).await?;
        let reached = match version.reach(&self.path).await {
            Ok(Reached { found: FileOrPage::File(file), .. }) => {
                return Ok(asked.file_reply(file).await);
            }
            Ok(_) if !asked.wants_entries() => {
                return Ok(Propfind::reply(asked.start() + Propfind::END));
            }
            Ok(reached) => reached,
            Err(refusal) => return asked.broken_link_reply(refusal),
        };
        let links = reached.links.clone();
        let (mut folder, listed) =
            Folder::new(self.link.clone(), view.clone(), version, &self.path, reached);
        if let Err(circle) = folder.copy_through(links, &listed) {
            return Ok(circle.into_response());
        }
        lists::properties(asked, folder, listed, room).await
    }

    async fn answer(&self, view: Arc<CapView>) -> Result<Response, Refusal> {
        let capability = self.link.capability(&view);
        capability.in_one_version(|fixed| self.answer_from(&view, fixed.with_empty_caches())).await
    }

    async fn answer_from(
        &self,
        view: &CapView,
        capability: Capability,
    ) -> Result<Response, Refusal> {
        let Self { site, request, link, path, .. } = self;
        if path.is_root() || request.uri.path().ends_with('/') {
            let path = if path.is_root() { &top(&view.terms.scope) } else { path };
            let room = link.room.for_a_listing(&view.terms.scope).await?;
            return self.folder(path, capability.reach(path).await?, capability, room).await;
        }
        let hash: Option<Hash> = self.option("hash").map(str::parse).transpose()?;
        let (wanted, parts, follows) = (Wanted::of(request), &site.parts, view.follows);
        let moves = follows && hash.is_none();
        let (target, viewings) = (site.url.below(request.uri.path()), &site.viewings);
        let file =
            FileRequest { path, hash, request, target, wanted, follows, moves, parts, viewings };
        let first = first_block(&capability, &file).await?;
        let (real_path, entry) = match first {
            // The block has proven the entry.
            Some(_) if let (real_path, Kind::File(entry)) = capability.resolve(path).await? => {
                (real_path, entry)
            }
            _ => {
                let room = link.room.for_a_listing(&view.terms.scope).await?;
                match capability.reach(path).await? {
                    Reached { path, found: FileOrPage::File(entry), .. } => (path, entry),
                    folder => return self.folder(path, folder, capability, room).await,
                }
            }
        };
        if hash.is_some_and(|hash| hash != entry.hash) {
            return Err(Refusal::Replaced(path.clone()));
        }
        let (mut head, pieces) = match file.head(&capability, entry).await? {
            Head::Alone(reply) if reply.headers().contains_key(header::LOCATION) => {
                return Ok(reply);
            }
            Head::Alone(mut reply) => {
                media::set_handling(path.name(), reply.status(), reply.headers_mut());
                return Ok(reply);
            }
            Head::Before(head, pieces) => (head, pieces),
        };
        media::set_handling(path.name(), head.status(), head.headers_mut());
        if request.method == Method::HEAD {
            return Ok(head.map(Into::into));
        }
        let tally = site.deliveries.tally(link.secret_hash, view.id, real_path.clone(), entry);
        let (link, is_whole) = (link.clone(), file.wanted.is_none());
        let (file, download) = (capability.fixed_file(real_path, entry), self.download.clone());
        let source = Source { link, file, is_whole, download };
        let body = Outgoing::new(source, pieces, first, tally, self.visit.unsent.clone());
        Ok(head.map(|()| body.into_body()))
    }

    /// A page says what the link has left, so an old answer of the group's will not do.
    async fn folder(
        &self,
        asked: &SharePath,
        reached: Reached,
        version: Capability,
        room: Reservation,
    ) -> Result<Response, Refusal> {
        let wants_checksums = self.option("b3sums").is_some();
        if let Some(refusal) = page_refusal(self.request).filter(|_| !wants_checksums) {
            return Ok(refusal);
        }
        let (view, links) = (self.link.status.recent().await?, reached.links.clone());
        let is_linked = !links.is_empty();
        // wget is sent on to a folder above the link, which it has seen.
        let is_copied = wget::is_copying(&self.request.headers)
            && matches!(reached.found, FileOrPage::Page(_))
            && !Route(&links).has_left(&reached.path);
        let (mut folder, listed) = Folder::new(self.link.clone(), view, version, asked, reached);
        if is_copied && let Err(circle) = folder.copy_through(links, &listed) {
            return Ok(circle.into_response());
        }
        if wants_checksums {
            let (http, download) = (self.request.version, self.download.clone());
            return lists::checksums(folder, listed, room, http, download).await;
        }
        let target = self.site.url.below(self.request.uri.path());
        // A page does not know which of its symbolic links are folders. wget takes one for a file.
        if is_linked && !target.ends_with('/') {
            return Ok(
                Redirect::temporary(&page::address(target, &folder.shown_as)).into_response()
            );
        }
        if wget::is_asking(&self.request.headers) {
            let (address, http) = (page::address(target, &folder.shown_as), self.request.version);
            return lists::anchors((folder, address), listed, room, http).await;
        }
        let first = self.option("from").and_then(|it| it.parse().ok()).unwrap_or(0);
        page::folder(&folder, listed, room, (target, first), &self.site.run).await
    }
}

/// The block that the body will most likely begin with, and its place. It proves the file's entry
/// too, for the unit that the entry alone would cost.
async fn first_block(
    capability: &Capability,
    file: &FileRequest<'_>,
) -> Result<Option<(u64, Bytes)>, Refusal> {
    let span = file.wanted.as_ref().map_or(Some(0..u64::MAX), Wanted::span);
    let has_body = file.request.method == Method::GET && !file.is_redirected();
    let Some(span) = span.filter(|_| has_body) else { return Ok(None) };
    match capability.read(file.path, span.start, BLOCK_BYTES.min(span.end - span.start)).await {
        // A folder, or a range past the end.
        Err(Refusal::IsFolder(..) | Refusal::BadInput(_)) => Ok(None),
        read => Ok(Some((span.start, read?))),
    }
}
