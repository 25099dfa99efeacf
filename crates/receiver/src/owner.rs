//! What a receiver needs of the device that it runs on.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use countdown_content::{Excludes, Kind};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Hash, Name, Refusal, Scope, SharePath};
use countdown_wire::async_trait;

use crate::announcements::Announcements;
use crate::rules::Replaceable;

/// The paths of the deliveries that one version is to have.
pub type Delivered = BTreeMap<SharePath, Replaceable>;
/// `None` stands for a folder.
pub type Hashes = BTreeMap<SharePath, Option<Hash>>;

/// Why there is no new version.
pub struct Unpublished {
    pub refusal: Refusal,
    /// The paths that the share cannot take as they are, as far as they are known.
    pub blamed: Vec<SharePath>,
}

impl From<Refusal> for Unpublished {
    fn from(refusal: Refusal) -> Self {
        Self { refusal, blamed: Vec::new() }
    }
}

/// The files that lack a mirror's word, and why.
pub type Unmirrored = Option<(HashSet<AwaitedFile>, Refusal)>;

/// An owner's way to publish a folder.
#[async_trait]
pub trait Owner: Send + Sync + 'static {
    /// What a publication of `folder` would leave out now.
    async fn excludes(&self, share: &Name, folder: &Path) -> Result<Arc<Excludes>, Refusal>;

    /// The place of a disk in `folder` that is on the way to `path`, and is not mounted. It blocks.
    fn missing_disk(
        &self,
        share: &Name,
        folder: &Path,
        path: &SharePath,
    ) -> Result<Option<SharePath>, Refusal>;

    /// The files and folders that the newest version has at `paths`.
    async fn hashes(&self, share: &Name, paths: Vec<SharePath>) -> Result<Hashes, Refusal>;

    /// Waits until nothing else publishes `folder` or displaces its files. The turn ends with the publisher.
    async fn take_turn(&self, share: &Name, folder: &Path) -> Result<Box<dyn Publisher>, Refusal>;

    /// Returns once the mirrors hold these `files` of `folder`, or cannot get some of them.
    async fn await_mirrors(
        &self,
        share: &Name,
        folder: &Path,
        files: Vec<AwaitedFile>,
    ) -> Result<Unmirrored, Refusal>;
}

/// An owner that has one folder's turn.
#[async_trait]
pub trait Publisher: Send + Sync {
    /// Lays the folder's changes in `only` over the newest version, and returns what the share then has
    /// at `paths`, in their order. It must delete nothing, and replace only what they allow. Bad input or
    /// a missing name means that some of the paths cannot be published as they are. The grantors must get
    /// each try under the next name of the `announcements`.
    async fn publish(
        &self,
        announcements: Arc<Announcements>,
        only: Scope,
        paths: &Delivered,
    ) -> Result<Vec<Option<Kind>>, Unpublished>;
}
