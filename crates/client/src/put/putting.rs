//! A whole `put`: its plan, its delivery and its wait for the mirrors.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::delivery::{Action, Spelled};
use countdown_model::{CapId, Refusal};
use tokio::task::spawn_blocking;

use super::plan::Change;
use super::task::{Delivered, Put, Task, stopped};
use crate::Client;

impl Client {
    /// [Plans](Self::plan) a delivery of `local`, and [delivers](Self::deliver) that.
    ///
    /// If this device has downloaded those paths into that folder, what is as the download wrote it is not sent,
    /// and [`Replace::Any`](countdown_model::delivery::Replace::Any) replaces only the versions that were downloaded, wherever a download has looked.
    pub async fn put(
        &self,
        cap: CapId,
        local: &Path,
        to: impl Into<Spelled>,
        options: Put<'_>,
    ) -> Result<Delivered, Refusal> {
        self.put_all(cap, vec![(local.into(), to.into())], options).await
    }

    /// [`Self::put`] for several files or folders, each with its path in the share. They are one delivery.
    pub async fn put_all(
        &self,
        cap: CapId,
        sources: Vec<(PathBuf, Spelled)>,
        options: Put<'_>,
    ) -> Result<Delivered, Refusal> {
        let mut plan = self.plan_sources(cap, sources, options).await?;
        let (sent, plan) = (std::mem::take(&mut plan.sent), Arc::new(plan));
        let own = plan.clone();
        spawn_blocking(move || own.on_sending()).await.map_err(stopped)??;
        let (mut delivered, parts) = self
            .publish_parts(cap, sent, plan.bases.as_deref(), &options)
            .await
            .map_err(|it| plan.explain(it))?;
        let tasks = parts.iter().flat_map(|it| &it.tasks);
        let deleted = tasks.filter(|it| it.change.action == Action::Delete).map(Task::path);
        let (own, deleted) = (plan.clone(), Vec::from_iter(deleted.cloned()));
        spawn_blocking(move || own.on_delivered(&deleted)).await.map_err(stopped)?;
        self.await_parts(cap, parts, &options).await?;
        delivered.left.retain(|it| !plan.unsent.contains(it));
        Ok(Delivered { unsent: plan.unsent.len() as u64, ..delivered })
    }

    /// What [`Self::put`] would send, but for the deletions of a trim. It hashes the files, and is free.
    pub async fn plan_put(
        &self,
        cap: CapId,
        local: &Path,
        to: impl Into<Spelled>,
        options: Put<'_>,
    ) -> Result<Vec<Change>, Refusal> {
        Ok(self.plan_sources(cap, vec![(local.into(), to.into())], options).await?.sent)
    }

    /// Publishes all `changes` in one version, or none. Where several receivers share the paths, that holds for
    /// each one's part, and no part is committed before all are staged.
    ///
    /// Success means that all is synced and published. Safe to repeat: what is staged is not paid for again.
    pub async fn deliver(
        &self,
        cap: CapId,
        changes: Vec<Change>,
        options: Put<'_>,
    ) -> Result<Delivered, Refusal> {
        let (delivered, parts) = self.publish_parts(cap, changes, None, &options).await?;
        self.await_parts(cap, parts, &options).await?;
        Ok(delivered)
    }
}
