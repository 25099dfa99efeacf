//! What a receiver needs of the device that it runs on.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use countdown_model::delivery::Action;
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Name, Refusal, Scope, SharePath};
use countdown_publishing::{Excludes, Had};
use countdown_wire::async_trait;

use crate::batch::Batch;
use crate::disk::MISSING_DISK;
use crate::rules::Found;
use crate::store::Store;

/// What a version has at some paths. It has the top folder, unless the share has ended.
pub type Hashes = BTreeMap<SharePath, Found>;

/// Where the newest version has moved on from what the folder last published or fetched.
#[derive(Default)]
pub struct Lag {
    /// What that version has at each such path of those asked about, if only nothing.
    pub shared: Hashes,
    /// What a version has deleted or made another kind of thing, at those paths, below them or on the way. A folder
    /// comes after what is in it.
    pub left: Vec<(SharePath, Had)>,
}

/// Why there is no new version.
pub struct Unpublished {
    pub refusal: Refusal,
    /// The paths that the share cannot take as they are, as far as they are known.
    pub blamed: Vec<SharePath>,
    /// Whether their only fault is that they bring back what some version has replaced or deleted.
    pub is_outdated: bool,
}

impl From<Refusal> for Unpublished {
    fn from(refusal: Refusal) -> Self {
        Self { refusal, blamed: Vec::new(), is_outdated: false }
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

    /// What the newest version has at `paths`.
    async fn hashes(&self, share: &Name, paths: Vec<SharePath>) -> Result<Hashes, Refusal>;

    async fn lag(&self, share: &Name, folder: &Path, paths: Vec<SharePath>)
    -> Result<Lag, Refusal>;

    /// The files that the newest version has among the `frames`.
    async fn frames(&self, share: &Name, frames: Scope) -> Result<Vec<SharePath>, Refusal>;

    /// Who made the latest change to `path`. There are several if they shared a version, and none if that is unknown.
    async fn last_changed_by(&self, share: &Name, path: &SharePath) -> Result<Vec<Name>, Refusal>;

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
    /// Lays the batch over the newest version. Bad input or a missing name means that some of its paths cannot
    /// be published as they are. The folder's record stays as it was, so the folder is merely behind.
    async fn publish(&self, batch: Arc<Batch>) -> Result<Confirm, Unpublished>;

    /// Records the disks that are mounted in the folder now.
    async fn note_disks(&self) -> Result<(), Refusal>;

    /// Records that the folder no longer has these of [`Lag::left`].
    async fn note_left(&self, left: Vec<(SharePath, Had)>) -> Result<(), Refusal>;

    /// Records that the folder has these paths as a delivery published them.
    async fn record(&self, placed: Vec<(SharePath, Action)>) -> Result<(), Refusal>;
}

/// Records that the folder has all of a batch that was just published. It blocks.
pub type Confirm = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Fails unless every disk on the way to `paths` is there. A file in a bare mount point would be hidden
/// when its disk is back.
pub(crate) fn require_disks(
    owner: &dyn Owner,
    store: &Store,
    paths: impl IntoIterator<Item = (SharePath, Action)>,
) -> io::Result<()> {
    store.require_disk()?;
    let folder = |(path, action): (SharePath, _)| match action {
        Action::MakeFolder => path,
        _ => path.parent().unwrap_or_default(),
    };
    for folder in HashSet::<_>::from_iter(paths.into_iter().map(folder)) {
        let missing = owner.missing_disk(&store.area.share, &store.area.top, &folder);
        if let Some(place) = missing.map_err(io::Error::other)? {
            let why = format!(
                "a disk was mounted on `{}`; mount it, or give it up with `countdown share --allow-shrink`",
                store.layout.places.find(&place).display()
            );
            return Err(io::Error::new(MISSING_DISK, why));
        }
    }
    Ok(())
}
