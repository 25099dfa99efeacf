//! Publishes what writers have staged, as `share --path` would once it had its names, but under the published excludes.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use countdown_client::Client;
use countdown_content::{Library, LibraryError};
use countdown_host::blocking::on_own_thread;
use countdown_mirror::{Awaited, SilentMirrors, find_unmirrored, nudge};
use countdown_model::delivery::Action;
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Name, Refusal, Scope, SharePath};
use countdown_publishing::{Excludes, Had, Sharing};
use countdown_receiver::{Batch, Confirm, Hashes, Lag, Owner, Publisher, Unmirrored, Unpublished};
use countdown_wire::async_trait;
use futures::future::join_all;

use super::Share;
use super::changes::Undeliverable;
use super::hashes::{found_of, newest_frames, newest_hashes};
use super::lag::lag_at;
use super::round::{Round, proposal};
use super::turn::PublishingTurn;
use crate::context::Context;

/// The owner that a `serve` receives for.
#[derive(Clone)]
pub struct Deliveries {
    pub context: Context,
    pub client: Client,
    pub library: Arc<Library>,
    pub silent_mirrors: SilentMirrors,
}

#[async_trait]
impl Owner for Deliveries {
    async fn excludes(&self, share: &Name, folder: &Path) -> Result<Arc<Excludes>, Refusal> {
        let (own, share) = (self.clone(), Share::of_deliveries(share, folder, &[]));
        on_a_thread(async move || {
            Ok(share.start(&own.context, &own.client, &own.library, false).await?.rules.excludes)
        })
        .await
    }

    fn missing_disk(
        &self,
        share: &Name,
        folder: &Path,
        path: &SharePath,
    ) -> Result<Option<SharePath>, Refusal> {
        Ok(Sharing::new(&self.library).missing_disk(
            share,
            folder,
            self.client.group().roster().group,
            path,
        )?)
    }

    async fn hashes(&self, share: &Name, paths: Vec<SharePath>) -> Result<Hashes, Refusal> {
        let (own, name) = (self.clone(), share.clone());
        on_a_thread(async move || newest_hashes(&own.context, &own.client, &name, &paths).await)
            .await
    }

    async fn lag(
        &self,
        share: &Name,
        folder: &Path,
        paths: Vec<SharePath>,
    ) -> Result<Lag, Refusal> {
        let (own, name, folder) = (self.clone(), share.clone(), folder.to_owned());
        on_a_thread(async move || {
            lag_at((&own.context, &own.client, &own.library), (&name, &folder), paths).await
        })
        .await
    }

    async fn frames(&self, share: &Name, frames: Scope) -> Result<Vec<SharePath>, Refusal> {
        let (own, name) = (self.clone(), share.clone());
        on_a_thread(async move || newest_frames(&own.context, &own.client, &name, &frames).await)
            .await
    }

    async fn last_changed_by(&self, share: &Name, path: &SharePath) -> Result<Vec<Name>, Refusal> {
        let (library, path) = (self.library.clone(), path.clone());
        let suspects = self.client.suspects(share.clone(), path.clone());
        let (share, suspects) = tokio::try_join!(self.client.share(share.clone()), suspects)?;
        on_a_thread(async move || {
            let file_in = |root| {
                Ok::<_, LibraryError>(
                    library.catalog(share.id, root)?.kind_of(&path)?.map(found_of),
                )
            };
            let newest = file_in(share.newest.root)?;
            for (earlier, makers) in suspects {
                if file_in(earlier)? != newest {
                    return Ok(makers);
                }
            }
            Ok(Vec::new())
        })
        .await
    }

    async fn take_turn(&self, share: &Name, folder: &Path) -> Result<Box<dyn Publisher>, Refusal> {
        let turn = PublishingTurn::take(&self.context.home, share, folder).await?.into();
        Ok(Box::new(InTurn {
            owner: self.clone(),
            share: share.clone(),
            folder: folder.into(),
            turn,
        }))
    }

    async fn await_mirrors(
        &self,
        share: &Name,
        folder: &Path,
        files: Vec<AwaitedFile>,
    ) -> Result<Unmirrored, Refusal> {
        find_unmirrored(&self.client, share, &Awaited::files(folder, files), |_| ()).await
    }
}

/// An owner that has the turn of one folder.
struct InTurn {
    owner: Deliveries,
    share: Name,
    folder: PathBuf,
    turn: Arc<PublishingTurn>,
}

#[async_trait]
impl Publisher for InTurn {
    async fn publish(&self, batch: Arc<Batch>) -> Result<Confirm, Unpublished> {
        let (owner, turn) = (self.owner.clone(), Some(self.turn.clone()));
        let (overlay, only) = (batch.overlay.clone(), batch.overlay.scope().clone());
        let share = Share::of_deliveries(&self.share, &self.folder, only.paths());
        on_a_thread(async move || {
            let Deliveries { context, client, library, silent_mirrors } = owner;
            let round = Round {
                only: Some(only.clone()),
                delivered: Some(batch),
                silent_mirrors: Some(silent_mirrors),
                turn,
                ..Round::default()
            };
            let published = share.publish_quietly(&context, &client, &library, &round).await;
            if published.is_err() {
                // A damaged record is bad input to `share`, but no fault of a writer's.
                let group = client.group().roster().group;
                Sharing::new(&library)
                    .require_record(&share.name, &share.folder, group, &only)
                    .map_err(|it| {
                        Refusal::LocalFault(format!(
                            "cannot read the folder's record: {it}; run `countdown share`"
                        ))
                    })?;
            }
            let (announced, shared) = match published.map_err(anyhow::Error::downcast) {
                Ok(published) => published,
                Err(Ok(Undeliverable { refusal, blamed, is_outdated })) => {
                    return Ok(Err(Unpublished { refusal, blamed, is_outdated }));
                }
                Err(Err(other)) => return Err(other),
            };
            let (_, start, _) = announced.expect("only a watch leaves a version unannounced");
            let newest = (shared.version.root, start.number_of(shared.version));
            tokio::spawn(prompt(client, share.name.clone()));
            let confirm = move || {
                let (folder, made) =
                    ((&share.name, &*share.folder), (&*overlay, proposal(&shared)));
                Sharing::new(&library)
                    .confirm_overlay(folder, made, newest)
                    .map_err(io::Error::other)
            };
            Ok(Ok(Box::new(confirm) as Confirm))
        })
        .await?
    }

    async fn note_disks(&self) -> Result<(), Refusal> {
        let (Deliveries { client, library, .. }, name, folder) =
            (self.owner.clone(), self.share.clone(), self.folder.clone());
        on_a_thread(async move || {
            Ok(Sharing::new(&library).note_disks(&name, &folder, client.group().roster().group)?)
        })
        .await
    }

    async fn note_left(&self, left: Vec<(SharePath, Had)>) -> Result<(), Refusal> {
        let (Deliveries { client, library, .. }, name, folder) =
            (self.owner.clone(), self.share.clone(), self.folder.clone());
        on_a_thread(async move || {
            let group = client.group().roster().group;
            Ok(Sharing::new(&library).note_left((&name, &folder, group), &left)?)
        })
        .await
    }

    async fn record(&self, placed: Vec<(SharePath, Action)>) -> Result<(), Refusal> {
        let (Deliveries { client, library, .. }, name, folder) =
            (self.owner.clone(), self.share.clone(), self.folder.clone());
        on_a_thread(async move || {
            let (share, group) = (client.share(name.clone()).await?, client.group().roster().group);
            Ok(Sharing::new(&library).note_placed(
                (&name, &folder, group),
                &placed,
                (share.newest.root, share.number),
            )?)
        })
        .await
    }
}

impl Share {
    pub(super) fn of_deliveries(name: &Name, folder: &Path, paths: &[SharePath]) -> Self {
        Self {
            folder: folder.into(),
            name: name.clone(),
            paths: paths.iter().map(|path| path.as_str().into()).collect(),
            // The receiver has closed its files, on any kind of disk.
            settle: Some(0),
            // It stays up to serve them, so a mirror that is down need not stop a farm.
            allow_unmirrored: true,
            without: Vec::new(),
            wait: false,
            watch: false,
            is_delivery: true,
            excludes: Vec::new(),
            unexcludes: Vec::new(),
            allow_shrink: false,
            delete: false,
            keep_deleted: false,
            allow_exposure: false,
            allow_revert: false,
            delete_unseen: false,
            skip_unshareable: false,
        }
    }
}

/// Mirrors would soon notice a version by themselves, so no writer waits for this.
async fn prompt(client: Client, share: Name) {
    let mirrors = client.mirrors(share).await.unwrap_or_default();
    join_all(mirrors.iter().filter(|it| !it.is_complete()).map(|it| nudge(&client, it))).await;
}

/// A publication blocks between its awaits, which would hold up reads.
async fn on_a_thread<T: Send + 'static>(
    work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> Result<T, Refusal> {
    let done = on_own_thread(work).await.inspect_err(|why| tracing::warn!("cannot publish: {why}"));
    done.map_err(|_| Refusal::NoPeer)?.map_err(|error| match error.downcast::<LibraryError>() {
        Ok(error) => error.into(),
        Err(error) => {
            error.downcast().unwrap_or_else(|error| Refusal::LocalFault(format!("{error:#}")))
        }
    })
}
