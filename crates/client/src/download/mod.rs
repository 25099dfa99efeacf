//! A capability's downloads. `countdown-copies` writes them, and reads through [`remote`].

mod alongside;
mod base;
mod earlier;
mod earlier_modes;
mod pace;
mod remote;

use std::collections::HashMap;
use std::future::pending;
use std::path::{Path, PathBuf};

pub use alongside::{Alongside, Reply};
use countdown_content::FileEntry;
use countdown_copies::{Existing, Extras, Inventory, KeptCopy, Progress, Shortfall};
use countdown_model::{Hash, Refusal, Scope, SharePath};
pub use pace::CopyPace;

use crate::Capability;

impl Capability {
    /// Copies `scope`, or all that the capability covers, to the same paths under `destination`.
    ///
    /// It costs the listings that are not cached and one unit for each MiB that is missing, so it
    /// may be run again after any failure. A file gets its name only when it is verified and on
    /// disk. A file with no good copy fails the download only after the others are done. Downloads
    /// that run side by side into one folder divide the files that they have in common. It fails
    /// wherever the copy has a [`Shortfall`].
    ///
    /// ```no_run
    /// # async fn example(cap: countdown_client::Capability) -> Result<(), countdown_model::Refusal> {
    /// let shot = countdown_model::Scope::parse(["sh010"])?;
    /// cap.download("plates".as_ref(), Some(&shot), |so_far| {
    ///     eprintln!("{} of {} bytes", so_far.bytes_done, so_far.bytes);
    /// })
    /// .await?;
    /// # Ok(()) }
    /// ```
    pub async fn download(
        &self,
        destination: &Path,
        scope: Option<&Scope>,
        progress: impl FnMut(&Progress),
    ) -> Result<Progress, Refusal> {
        let fixed = self.fixed().await?;
        let inventory = fixed.walk(scope).await?;
        let copy = KeptCopy::new(destination.into(), scope.cloned(), Extras::Keep);
        copy.require_paths(&fixed, &inventory).await?;
        fixed.download_inventory(destination, inventory, Existing::Refuse, progress).await
    }

    /// Like [`Self::download`], for files whose entries came from [`Self::walk`] or a manifest.
    /// A following capability must use one [fixed](Self::fixed) handle for both.
    pub async fn download_inventory(
        &self,
        destination: &Path,
        inventory: Inventory,
        existing: Existing,
        report: impl FnMut(&Progress),
    ) -> Result<Progress, Refusal> {
        self.download_until(destination, inventory, existing, report, pending()).await
    }

    /// Like [`Self::download_inventory`], but fails once `stop` has completed and the blocks in
    /// flight are stored. That loses no unit, whereas dropping the future loses those blocks.
    pub async fn download_until(
        &self,
        destination: &Path,
        inventory: Inventory,
        existing: Existing,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Progress, Refusal> {
        let copy = KeptCopy::new(destination.into(), inventory.scope.clone(), Extras::Keep);
        let done = copy.with_edits(existing).download(self, inventory, report, stop).await?;
        // The caller may have picked from what was listed.
        Shortfall { needs_absent: false, ..done.shortfall }.check().map(|()| done.progress)
    }

    /// Like [`Self::download_inventory`], for [a mirror's store](countdown_copies::download_by_hash).
    pub async fn download_by_hash(
        &self,
        store: &Path,
        files: &[(SharePath, FileEntry)],
        earlier_takes: HashMap<Hash, PathBuf>,
        place: fn(Hash) -> SharePath,
        report: impl FnMut(&Progress),
    ) -> Result<Progress, Refusal> {
        countdown_copies::download_by_hash(self, store, files, earlier_takes, place, report).await
    }

    /// `scope` without the paths and sequences that the folder `copy` has and this version lacks.
    /// `None` if that is all of them, or none.
    pub async fn without_cut(&self, scope: &Scope, copy: &Path) -> Result<Option<Scope>, Refusal> {
        countdown_copies::without_cut(self, scope, copy).await
    }
}
