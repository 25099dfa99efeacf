//! All that a copy asks of the client.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_content::{Entry, FileEntry, Kind, Modified, Probe, ProvenRuns};
use countdown_model::refill::Terms;
use countdown_model::writing::{DeliveryName, Fate};
use countdown_model::{GroupId, Hash, Origin, Refusal, Scope, ShareId, SharePath};
use countdown_publishing::{LaterWork, Record};
use countdown_scheduler::Depth;
use tokio::time::Instant;

use super::marks::Mark;

/// A folder's listing.
pub struct Folder {
    /// Those that the capability shows, sorted by the bytes of their names.
    pub entries: Arc<[Entry]>,
    pub modified: Option<Modified>,
}

/// One version of a share, which a copy is made from. The client's `Capability` is one.
pub trait Remote: Clone + Send + Sync + 'static {
    /// What the listings of one walk share.
    type Walk: Default + Send + Sync;

    /// How long a download may go without a block.
    const PROGRESS_LIMIT: Duration;

    /// The version's number, if the capability follows its share.
    fn version(&self) -> Option<u64>;

    /// What the capability covers, and the version's root.
    fn terms(&self) -> impl Future<Output = Result<Terms, Refusal>> + Send;

    /// The share, and the group that first gave out its number.
    fn share(&self) -> impl Future<Output = Result<(ShareId, Origin), Refusal>> + Send;

    /// What `path` is.
    fn stat(&self, path: &SharePath) -> impl Future<Output = Result<Kind, Refusal>> + Send;

    /// Lists `path`. `None` if it is a file or a link.
    fn folder(
        &self,
        path: &SharePath,
    ) -> impl Future<Output = Result<Option<Folder>, Refusal>> + Send;

    /// Like [`Self::folder`], but does not wait again for peers that have failed this `walk`.
    fn folder_in(
        &self,
        walk: &Self::Walk,
        path: &SharePath,
    ) -> impl Future<Output = Result<Option<Folder>, Refusal>> + Send;

    /// A handle for the reads of one download.
    fn for_download(&self) -> Self;

    /// How much to keep in flight.
    fn depth(&self) -> Depth;

    /// The most of `units` that may be wasted.
    fn may_waste(units: u64) -> u64;

    /// Lets slow reads be repeated elsewhere, with some of the units beyond those that are `needed`.
    fn offer_spare_units(self, needed: u64) -> impl Future<Output = ()> + Send;

    /// The verified block at `offset` of the file that has this `entry`.
    fn block(
        &self,
        path: &SharePath,
        entry: FileEntry,
        offset: u64,
    ) -> impl Future<Output = Result<Bytes, Refusal>> + Send;

    /// The hashes that the reply to `probe` proves, and that reply.
    fn probe(
        &self,
        path: &SharePath,
        entry: FileEntry,
        probe: Probe,
    ) -> impl Future<Output = Result<(ProvenRuns, Bytes), Refusal>> + Send;

    /// Whether a connection has lacked a file descriptor since `start`.
    fn was_starved_since(&self, start: Instant) -> bool;

    /// What to tell the user of a file that every running peer lacks.
    fn why_no_copy(&self, path: &SharePath) -> impl Future<Output = Refusal> + Send;

    /// The record that a copy in `folder` should keep, if it could be published.
    fn base_record(
        &self,
        folder: &Path,
    ) -> impl Future<Output = Result<Option<Record>, Refusal>> + Send;

    /// What the folder of `record` has from later versions than this one.
    fn later_work(
        &self,
        record: Record,
        overwrites: bool,
    ) -> impl Future<Output = Result<LaterWork, Refusal>> + Send;

    /// What has become of this device's delivery with that `name`. It cannot be published later.
    fn settle_delivery(
        &self,
        name: DeliveryName,
    ) -> impl Future<Output = Result<Fate, Refusal>> + Send;

    /// Where the device keeps its cached listings, and the records of its copies.
    fn cache_dir(&self) -> Option<&Path>;

    /// Notes what the cached listings are of, since a restored group cannot say. It waits for the disk.
    fn label_listings(&self, share: ShareId, group: GroupId, held: Scope);

    /// Deletes the cached listings of `paths`, or with `keep` those of all other paths. It waits for the disk.
    fn thin_listings(&self, paths: &[SharePath], keep: bool);

    /// A mark for each name in `folder` that a cached listing of `share` has.
    fn earlier_marks(
        &self,
        folder: &Path,
        asked: &Scope,
        share: (ShareId, Origin),
    ) -> impl Future<Output = Result<Vec<(SharePath, Mark)>, Refusal>> + Send;

    /// Whether each file in `folder` was executable with these bytes, going by the cached listings.
    fn earlier_modes(
        &self,
        folder: &Path,
        asked: &Scope,
    ) -> impl Future<Output = Result<Vec<(SharePath, Hash, bool)>, Refusal>> + Send;
}
