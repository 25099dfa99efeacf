//! Lets a copy read through a capability.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use countdown_content::{FileEntry, Kind, Probe, ProvenRuns};
use countdown_copies::{Folder, Mark, Remote};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::writing::{DeliveryName, Fate};
use countdown_model::{GroupId, Hash, Origin, Refusal, Scope, ShareId, SharePath};
use countdown_publishing::{LaterWork, Record};
use tokio::time::Instant;

use crate::disk_cache::DiskCache;
use crate::pipeline::sixteenth;
use crate::walk::FailedPeers;
use crate::{BLOCK_BYTES, Capability, Depth, Listed, timing};

impl Capability {
    /// Waits until a download may ask for `bytes` of `path`.
    async fn take_turn(&self, path: &SharePath, bytes: u64) {
        if let Some(pace) = &self.pace
            && let Ok(route) = self.route(path).await
        {
            let is_far = || self.pool().with(|it, now| it.is_served_from_afar(route.peers(), now));
            pace.take_turn(self.group(), bytes, is_far).await;
        }
    }
}

impl Remote for Capability {
    type Walk = FailedPeers;

    const PROGRESS_LIMIT: Duration = timing::PROGRESS_LIMIT;

    fn version(&self) -> Option<u64> {
        Capability::version(self)
    }

    async fn terms(&self) -> Result<Terms, Refusal> {
        Capability::terms(self).await
    }

    async fn share(&self) -> Result<(ShareId, Origin), Refusal> {
        Capability::share(self).await
    }

    async fn stat(&self, path: &SharePath) -> Result<Kind, Refusal> {
        Capability::stat(self, path).await
    }

    async fn folder(&self, path: &SharePath) -> Result<Option<Folder>, Refusal> {
        Ok(match self.list(path).await? {
            Listed::Folder { entries, modified, .. } => Some(Folder { entries, modified }),
            Listed::File(_) | Listed::Link(_) => None,
        })
    }

    async fn folder_in(
        &self,
        walk: &Self::Walk,
        path: &SharePath,
    ) -> Result<Option<Folder>, Refusal> {
        walk.spare(self, path, Remote::folder(self, path)).await
    }

    fn for_download(&self) -> Self {
        Capability::for_download(self)
    }

    fn depth(&self) -> Depth {
        Capability::depth(self)
    }

    fn may_waste(units: u64) -> u64 {
        sixteenth(units)
    }

    async fn offer_spare_units(self, needed: u64) {
        for part in self.each() {
            let left = part.status().await.map_or(0, |it| it.units.free + it.units.outstanding);
            part.set_spare_units(left.saturating_sub(needed).min(sixteenth(left)));
        }
    }

    async fn block(
        &self,
        path: &SharePath,
        entry: FileEntry,
        offset: u64,
    ) -> Result<Bytes, Refusal> {
        self.remember_entry(path, entry);
        let bytes = entry.size.saturating_sub(offset).min(BLOCK_BYTES);
        self.take_turn(path, bytes).await;
        let asked = Instant::now();
        let block = Capability::block(self, path, offset).await?;
        if let Some(pace) = &self.pace {
            pace.on_block(asked, bytes);
        }
        Ok(block)
    }

    async fn probe(
        &self,
        path: &SharePath,
        entry: FileEntry,
        probe: Probe,
    ) -> Result<(ProvenRuns, Bytes), Refusal> {
        let offset = probe.piece * BLOCK_BYTES;
        let length = if probe.is_whole { BLOCK_BYTES as u32 } else { 1 };
        let verify = |_: &Terms, body: Bytes| {
            Some((ProvenRuns::verify(entry, probe.piece, length, &body).ok()?, body))
        };
        self.remember_entry(path, entry);
        self.take_turn(path, length.into()).await;
        let verify = &verify;
        let read = |part: Self| async move {
            let read = Operation::Read { path: path.clone(), offset, length, known_entry: true };
            part.fetch(path, part.known(path), read, verify).await
        };
        self.through_parts(path, read).await
    }

    fn was_starved_since(&self, start: Instant) -> bool {
        self.pool().was_starved_since(start)
    }

    async fn why_no_copy(&self, path: &SharePath) -> Refusal {
        self.explain_no_copy(path, Refusal::NotHere, Instant::now()).await
    }

    async fn base_record(&self, folder: &Path) -> Result<Option<Record>, Refusal> {
        Capability::base_record(self, folder).await
    }

    async fn later_work(&self, record: Record, overwrites: bool) -> Result<LaterWork, Refusal> {
        Capability::later_work(self, record, overwrites).await
    }

    async fn settle_delivery(&self, name: DeliveryName) -> Result<Fate, Refusal> {
        crate::put::settle_delivery(self.group(), name).await
    }

    fn cache_dir(&self) -> Option<&Path> {
        Capability::cache_dir(self)
    }

    fn label_listings(&self, share: ShareId, group: GroupId, held: Scope) {
        let Some(cache_dir) = self.cache_dir() else { return };
        for (place, part) in self.each().iter().enumerate() {
            let held = self.payers().map_or(&held, |it| it.scope_of(place)).clone();
            DiskCache::new(cache_dir, part.id()).set_label(&(share, group, held));
        }
    }

    fn thin_listings(&self, paths: &[SharePath], keep: bool) {
        let Some(cache_dir) = self.cache_dir() else { return };
        for part in self.each() {
            DiskCache::new(cache_dir, part.id()).thin(paths.iter(), keep);
        }
    }

    async fn earlier_marks(
        &self,
        folder: &Path,
        asked: &Scope,
        share: (ShareId, Origin),
    ) -> Result<Vec<(SharePath, Mark)>, Refusal> {
        Capability::earlier_marks(self, folder, asked, share).await
    }

    async fn earlier_modes(
        &self,
        folder: &Path,
        asked: &Scope,
    ) -> Result<Vec<(SharePath, Hash, bool)>, Refusal> {
        Capability::earlier_modes(self, folder, asked).await
    }
}
