//! One download into a copy, which deletes nothing.

use std::collections::HashSet;
use std::sync::Arc;

use countdown_content::Kind;
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use super::opening::Purpose;
use super::{KeptCopy, Updated};
use crate::destination::{Destination, Done};
use crate::disk::blocking;
use crate::download::download_to;
use crate::shortfall::all_folders;
use crate::tidy::Tidy;
use crate::{Inventory, Remote};
use crate::{Progress, base};

impl KeptCopy {
    /// Fails if `inventory` lacks a path of the scope, or has none that the capability covers. Fails
    /// also if the scope has a frame that the capability lacks.
    pub async fn require_paths(
        &self,
        version: &impl Remote,
        inventory: &Inventory,
    ) -> Result<(), Refusal> {
        let scopes = self.scopes(version).await?;
        if inventory.unlisted.is_none() {
            scopes.absent(inventory.paths())?.1.check()?;
        }
        scopes.require_frames()
    }

    /// Downloads an `inventory` of its scope, and deletes nothing. It needs no listing of the
    /// folders above that scope. Unless it may overwrite edits or adopts, it refuses any file that
    /// differs.
    pub async fn download(
        &mut self,
        version: &impl Remote,
        inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let result = self.try_to_download(version, inventory, report, stop).await;
        self.after(result).await
    }

    /// The record must say what a failed download has put in place, as the user may edit or delete that.
    pub(super) async fn after(
        &mut self,
        result: Result<Updated, Refusal>,
    ) -> Result<Updated, Refusal> {
        if let Some(to) = self.writing.take().filter(|_| result.is_err()) {
            let settle = move || {
                to.guard.iter().try_for_each(|it| it.settle_arrived(|at| to.sync_folder(at)))
            };
            // Those files are otherwise in doubt, as after a kill.
            blocking(settle).await.ok();
        }
        result
    }

    async fn try_to_download(
        &mut self,
        version: &impl Remote,
        mut inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let (_, absent) = self.scopes(version).await?.absent(inventory.paths())?;
        let live = all_folders(&inventory);
        let (folders, live) = (live.iter().cloned().collect(), live.into_iter().collect());
        let names = all_folders(&inventory).into_iter().chain(inventory.paths().cloned()).collect();
        let tidy = Tidy { folders, live, within: None, abandoned: HashSet::new() };
        let visit = self.visit(version, Purpose::Download, &inventory).await?;
        let mut visit = visit.begin(&mut inventory, names, tidy).await?;
        let done = self.base.as_ref().map(|_| visit.to.note_done()).unwrap_or_default();
        let progress =
            self.download_to(version, (&visit.to, &done), inventory, report, stop).await?;
        let shortfall = visit.end(absent).await?;
        Ok(self.updated(progress, shortfall))
    }

    /// Downloads `inventory`, and records in the base what has arrived, even if not all has.
    pub(super) async fn download_to(
        &self,
        version: &impl Remote,
        (to, done): (&Destination, &Arc<Mutex<Done>>),
        inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Progress, Refusal> {
        let wanted = self.base.as_ref().map(|_| base::entries(&inventory)).unwrap_or_default();
        let progress = download_to(version, to.clone(), inventory, report, stop).await;
        self.note_base(to, (wanted, version.version()), done.clone(), progress.is_ok()).await?;
        progress
    }

    /// A failure costs no file, so it is only reported.
    pub(super) async fn note_base(
        &self,
        to: &Destination,
        (wanted, number): (Vec<(SharePath, Kind)>, Option<u64>),
        done: Arc<Mutex<Done>>,
        is_synced: bool,
    ) -> Result<(), Refusal> {
        let (Some(record), Some(guard)) = (self.base.clone(), to.guard.clone()) else {
            return Ok(());
        };
        let (to, record) = (to.clone(), record.of_version(number));
        blocking(move || {
            let gone = std::mem::take(&mut *guard.deleted.lock());
            if let Err(error) = base::note(&record, &to, (wanted, &done.lock()), gone, is_synced) {
                guard.changes.lock().base_failure = Some(error.to_string());
            }
            Ok(())
        })
        .await
    }
}
