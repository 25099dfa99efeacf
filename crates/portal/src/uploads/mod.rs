//! Links that take uploads. The portal gathers each upload on its own disk, and then delivers it whole,
//! into a new folder. See `journal/upload-links.md`.
//!
//! | Request | Does |
//! |---|---|
//! | `POST`, with `[[PATH, SIZE], ...]` | Begins one, and gives its secret |
//! | `GET ?upload=SECRET` | Lists its missing pieces |
//! | `GET ?upload=SECRET&stay` | Never ends, and so shows through a proxy that the upload is being sent |
//! | `PUT ?upload=SECRET&piece=N` | Adds a piece |
//! | `POST ?upload=SECRET` | Delivers it, or lists its missing pieces, or says that its fate is `unknown` |

mod plan;
mod spool;
mod store;

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::http::Method;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use countdown_client::{Client, Delivered, Put};
use countdown_model::delivery::{PIECE_BYTES, Replace, Spelled};
use countdown_model::query::{CapState, CapView};
use countdown_model::writing::Fate;
use countdown_model::{Refusal, SharePath};
use futures::stream;
use serde_json::{Value, json};
use tokio::time::timeout;

use self::plan::Plan;
pub use self::store::Upload;
use self::store::{Store, fault};
use crate::folder::top;
use crate::links::Link;
use crate::query::option;
use crate::socket::STALL_LIMIT;
use crate::visit::Visit;
use crate::{page, words};

/// The most in the list of an upload's files. It is what a listing may take of the portal's memory.
const LIST_BYTES: usize = 6 << 20;

#[derive(Clone)]
pub struct Uploads {
    client: Client,
    store: Arc<Store>,
}

impl Uploads {
    pub fn new(client: Client, folder: PathBuf) -> Self {
        Self { client, store: Arc::new(Store::new(folder)) }
    }

    /// Deletes what is left of the uploads under revoked links.
    pub async fn forget_revoked(self) {
        let store = self.store.clone();
        for link in blocking(move || Ok(store.links())).await.unwrap_or_default() {
            let state = self.client.link(link).await.map(|it| it.state);
            if let Ok(CapState::Revoked) | Err(Refusal::Revoked | Refusal::UnknownCapability) =
                state
            {
                let store = self.store.clone();
                tokio::task::spawn_blocking(move || store.forget(link));
            }
        }
    }

    pub async fn answer(
        &self,
        (visit, link): (&Visit, Arc<Link>),
        (request, target): (&Parts, &str),
        body: Body,
    ) -> Result<Response, Refusal> {
        let view = link.status.known().await?;
        let answer = match (option(request, "upload"), &request.method) {
            (None, &Method::GET | &Method::HEAD) => {
                return Ok(page::upload(&*link.status.recent().await?, target, LIST_BYTES));
            }
            (None, &Method::POST) => self.begin(visit, &link, body).await,
            (Some(secret), _) => self.go_on(visit, link, (request, secret), body).await,
            (None, _) => Err(Refusal::BadInput("this link only takes uploads".into())),
        };
        Ok(match answer {
            Ok(_) if option(request, "stay").is_some() => {
                Body::from_stream(stream::pending::<io::Result<Bytes>>()).into_response()
            }
            Ok(answer) => Json(answer).into_response(),
            Err(refusal) => {
                words::log_upload(view.id, &refusal);
                page::refusal_in(words::of_upload(&refusal), refusal, request, None)
            }
        })
    }

    async fn begin(&self, visit: &Visit, link: &Link, body: Body) -> Result<Value, Refusal> {
        let view = link.status.known().await?;
        let _room = link.room.for_a_listing(&view.terms.scope).await?;
        let (list, folder) = (read(body, LIST_BYTES).await?, new_folder(&view)?);
        let wrong = |error| Refusal::BadInput(format!("the list of files is wrong: {error}"));
        let plan = move || Plan::new(folder, serde_json::from_slice(&list).map_err(wrong)?);
        let plan = blocking(plan).await?;
        let view = Arc::new(self.client.link(link.secret_hash).await?);
        let unwanted = self.unwanted(&view, &plan).await?;
        if !unwanted.is_empty() {
            return Ok(json!({"unwanted": unwanted}));
        }
        tokio::spawn(self.clone().forget_revoked());
        self.settle_all().await?;
        // A page that starts over has left its earlier upload.
        visit.upload.lock().take();
        let secret = format!("{:032x}", rand::random::<u128>());
        let (store, folder) = (self.store.clone(), self.store.folder_of(link.secret_hash, &secret));
        let add =
            move || store.add(&folder, plan, view.reads_left, store.free_bytes().map_err(fault)?);
        let upload = blocking(add).await?;
        visit.upload.lock().replace(upload);
        Ok(json!({"upload": secret}))
    }

    /// The places in the list of the names that the share would refuse. That goes by the names alone.
    async fn unwanted(&self, view: &CapView, plan: &Plan) -> Result<Vec<usize>, Refusal> {
        let targets = plan.targets(&view.terms.scope);
        let names = Vec::from_iter(targets.iter().flatten().cloned());
        let excluded: HashSet<SharePath> =
            self.client.excluded_among(view.id, &names).await?.into_iter().collect();
        let is_unwanted =
            |at: &usize| targets[*at].as_ref().is_none_or(|it| excluded.contains(&it.0));
        Ok((0..targets.len()).filter(is_unwanted).collect())
    }

    async fn go_on(
        &self,
        visit: &Visit,
        link: Arc<Link>,
        (request, secret): (&Parts, &str),
        body: Body,
    ) -> Result<Value, Refusal> {
        // A browser that is answered before it has sent all takes that for a broken connection.
        let bytes = read(body, PIECE_BYTES as usize).await?;
        let (store, folder) = (self.store.clone(), self.store.folder_of(link.secret_hash, secret));
        let at = folder.clone();
        let found = blocking(move || {
            // In this order, as the plan is deleted once the note is there.
            let upload = store.open(&at);
            Ok((spool::delivered_as(&at), upload))
        });
        let upload = match found.await? {
            (Some(name), _) => return Ok(json!({"delivered": name})),
            (None, upload) => upload.map_err(fault)?,
        };
        visit.upload.lock().replace(upload.clone());
        match (&request.method, option(request, "piece").and_then(|it| it.parse().ok())) {
            (&Method::PUT, Some(piece)) => blocking(move || add(&upload, piece, &bytes)).await,
            (&Method::GET, None) => {
                blocking(move || Ok(json!({"missing": upload.spool.missing().map_err(fault)?})))
                    .await
            }
            // It outlasts the request, which a proxy may end.
            (&Method::POST, None) => {
                let delivery = self.clone().deliver(link, upload, folder);
                tokio::spawn(delivery).await.map_err(|_| stopped())?
            }
            _ => Err(Refusal::BadInput("an upload has no such request".into())),
        }
    }

    async fn deliver(
        self,
        link: Arc<Link>,
        upload: Arc<Upload>,
        folder: PathBuf,
    ) -> Result<Value, Refusal> {
        let (_turn, held) = (upload.turn.lock().await, upload.clone());
        let early = blocking(move || {
            if let Some(name) = spool::delivered_as(&folder) {
                return Ok(Some(json!({"delivered": name})));
            }
            let missing = held.spool.missing().map_err(fault)?;
            if missing.is_empty() && !held.spool.is_whole() {
                spool::clear(&folder).map_err(fault)?;
                return Err(Refusal::NoSuchPath(SharePath::root()));
            }
            Ok((!missing.is_empty()).then(|| json!({"missing": missing})))
        });
        if let Some(answer) = early.await? {
            return Ok(answer);
        }
        let mut fate = self.settle(&upload).await?;
        if fate == Fate::Unpublished {
            match self.put(&link, &upload).await {
                Ok(_) => fate = note(&upload, Fate::Published { has_repeats: false }).await?,
                // The answer to a commit may have been lost, and its repeat refused.
                Err(refusal) => match self.settle(&upload).await? {
                    Fate::Unpublished => return Err(refusal),
                    settled => fate = settled,
                },
            }
        }
        let answer = if fate.is_published() { "delivered" } else { "unknown" };
        Ok(json!({answer: upload.spool.plan.folder.path().name()}))
    }

    /// Only the group knows whether an attempt that was cut short was published. It needs the upload's turn.
    async fn settle(&self, upload: &Arc<Upload>) -> Result<Fate, Refusal> {
        let held = upload.clone();
        match blocking(move || held.spool.open_attempt().map_err(fault)).await? {
            Some(name) => note(upload, self.client.settle_delivery(name).await?).await,
            None => Ok(Fate::Unpublished),
        }
    }

    /// The group remembers only a device's latest deliveries, so it is asked before more follow.
    async fn settle_all(&self) -> Result<(), Refusal> {
        let store = self.store.clone();
        for upload in blocking(move || Ok(store.attempted())).await? {
            if let Ok(_turn) = upload.turn.try_lock() {
                // One upload's trouble must not stop another. Its own next request meets that again.
                _ = self.settle(&upload).await;
            }
        }
        Ok(())
    }

    async fn put(&self, link: &Link, upload: &Arc<Upload>) -> Result<Delivered, Refusal> {
        let held = upload.clone();
        let name = Some(blocking(move || held.spool.new_attempt().map_err(fault)).await?);
        let (client, files, to) = (&self.client, &upload.spool.files(), &upload.spool.plan.folder);
        let put = |view: Arc<CapView>| async move {
            let message = &match view.label.as_deref().unwrap_or_default() {
                "" => "Uploaded through a link".into(),
                label => format!("Uploaded through the link for {label}"),
            };
            let options = Put { replace: Replace::Nothing, message, name, ..Put::default() };
            client.put(view.id, files, to, options).await
        };
        // The receiver's words are for the operator, as they may name what the share holds.
        link.through_renewals(put).await.map_err(|refusal| match refusal {
            Refusal::BadInput(why) => Refusal::LocalFault(why),
            refusal => refusal,
        })
    }
}

/// Notes the `fate` of the upload's open attempt, and gives it back.
async fn note(upload: &Arc<Upload>, fate: Fate) -> Result<Fate, Refusal> {
    let held = upload.clone();
    let write = move || match fate {
        Fate::Published { .. } => held.spool.on_delivered(),
        Fate::Unpublished => held.spool.on_unpublished(),
        Fate::Forgotten => Ok(()),
    };
    blocking(move || write().map(|()| fate).map_err(fault)).await
}

fn add(upload: &Upload, piece: u64, bytes: &[u8]) -> Result<Value, Refusal> {
    let place = upload.spool.plan.place_of(piece).filter(|it| it.length == bytes.len() as u64);
    let place = place.ok_or(Refusal::BadInput("the upload has no piece of that size".into()))?;
    upload.spool.write(piece, &place, bytes).map_err(fault)?;
    Ok(json!({}))
}

/// The time only sorts the folders. The random part keeps a visitor from meeting another's name.
fn new_folder(view: &CapView) -> Result<Spelled, Refusal> {
    let now = jiff::Timestamp::now().strftime("%Y-%m-%d-%H%M");
    let name = format!("{now}-{:012x}", rand::random::<u64>() >> 16);
    Spelled::from(&top(&view.terms.scope)).join(&name)
}

async fn read(body: Body, most: usize) -> Result<Bytes, Refusal> {
    let cut = || Refusal::BadInput(format!("a request was cut short, or has over {most} bytes"));
    timeout(STALL_LIMIT, to_bytes(body, most)).await.map_err(|_| cut())?.map_err(|_| cut())
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    tokio::task::spawn_blocking(work).await.map_err(|_| stopped())?
}

fn stopped() -> Refusal {
    Refusal::Unavailable("the portal is stopping".into())
}
