//! What a receiver needs of the device that it runs on.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use countdown_content::{Excludes, Kind};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Hash, Name, Refusal, Scope, SharePath};
use countdown_wire::async_trait;

use crate::rules::Replaceable;

/// The paths of the deliveries that one version is to have.
pub type Delivered = BTreeMap<SharePath, Replaceable>;
pub type Hashes = BTreeMap<SharePath, Hash>;

/// An owner's way to publish a folder.
#[async_trait]
pub trait Owner: Send + Sync + 'static {
    /// What a publication of `folder` would leave out now.
    async fn excludes(&self, share: &Name, folder: &Path) -> Result<Arc<Excludes>, Refusal>;

    /// Where disks were mounted inside the folder when it was last published. It waits for the disk.
    fn inner_disks(&self, share: &Name) -> Result<Vec<SharePath>, Refusal>;

    /// The hashes of the files that the newest version has at `paths`.
    async fn hashes(&self, share: &Name, paths: Vec<SharePath>) -> Result<Hashes, Refusal>;

    /// Lays the folder's changes in `only` over the newest version, and returns what the share then has
    /// at `paths`, in their order. It must delete nothing, and replace only what they allow. Bad input or
    /// a missing name means that some of the paths cannot be published as they are.
    async fn publish(
        &self,
        share: &Name,
        folder: &Path,
        only: Scope,
        paths: &Delivered,
    ) -> Result<Vec<Option<Kind>>, Refusal>;

    /// Returns once the mirrors hold these published `files`. Fails if one has no mirror.
    async fn await_mirrors(&self, share: &Name, files: Vec<AwaitedFile>) -> Result<(), Refusal>;
}
