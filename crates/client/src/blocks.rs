//! Whole blocks, cached and read ahead, for tools that make many small reads.

use std::future::Future;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use countdown_content::{FileEntry, Kind};
use countdown_model::{Hash, Refusal, SharePath};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::cache::{Weighted, launch};
use crate::timing::STATUS_INTERVAL;
use crate::{BLOCK_BYTES, Capability};

/// Read-ahead starts once this many blocks were read in a row, so that a probe pays for none.
const RUN_BEFORE_READ_AHEAD: u64 = 3;
const MAX_BLOCKS_AHEAD: u64 = 8;
/// A small block keeps the rest of its receive buffer alive.
const MIN_WEIGHT: usize = 64 << 10;

/// A bounded cache of one capability's verified 1 MiB blocks. Clones share it.
///
/// A file read from start to end costs one unit a block, however small the reads. Once the reader
/// learns of a revocation, from a peer or from the status that it polls, the cache is dropped and
/// every read is refused.
///
/// ```no_run
/// # use countdown_client::{BlockReader, Capability};
/// # async fn example(cap: Capability) -> Result<(), countdown_model::Refusal> {
/// let blocks = BlockReader::new(cap, BlockReader::DEFAULT_BYTES);
/// let movie = blocks.open(&"reel7.mov".parse()?).await?;
/// let (header, more) = (movie.read(0, 8).await?, movie.read(8, 4096).await?); // one unit
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct BlockReader(Arc<Inner>, Capability);

/// One reader's view of a file. It follows that reader's reads to tell whether they are sequential.
pub struct OpenFile {
    blocks: BlockReader,
    path: SharePath,
    entry: FileEntry,
    /// Nothing from here on is read ahead.
    horizon: u64,
    run: Mutex<Run>,
}

struct Inner {
    most_bytes: usize,
    cache: Mutex<Weighted<Key, Block>>,
    /// Open files that are reading ahead.
    streams: AtomicUsize,
    revoked: watch::Sender<bool>,
}

type Key = (SharePath, u64, Origin);

/// Tells apart the files that one path has held.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Origin {
    Version(Option<u64>),
    /// So a follower's new version costs nothing for a file that has not changed.
    Content(Hash),
}

#[derive(Clone)]
struct Block {
    entry: FileEntry,
    bytes: Bytes,
}

/// The consecutive blocks that a reader has touched.
#[derive(Default)]
struct Run {
    first: u64,
    length: u64,
    /// Blocks before this one have been asked for.
    asked_until: u64,
    streaming: bool,
}

impl BlockReader {
    /// A cache size that lets a dozen sequential readers read ahead in full.
    pub const DEFAULT_BYTES: usize = 256 << 20;

    /// A cache of at most `most_bytes`, or one block if that is more. Needs a tokio runtime.
    pub fn new(capability: Capability, most_bytes: usize) -> Self {
        let inner = Arc::new(Inner {
            most_bytes,
            cache: Mutex::new(Weighted::new(most_bytes)),
            streams: AtomicUsize::new(0),
            revoked: watch::Sender::new(false),
        });
        tokio::spawn(watch_status(capability.clone(), Arc::downgrade(&inner)));
        Self(inner, capability)
    }

    /// Like [`Self::new`], but fails now if the capability is revoked or another device's. Free.
    pub async fn start(capability: Capability, most_bytes: usize) -> Result<Self, Refusal> {
        let (terms, revoked) = tokio::join!(capability.terms(), capability.is_revoked());
        terms?;
        if revoked { Err(Refusal::Revoked) } else { Ok(Self::new(capability, most_bytes)) }
    }

    /// The capability, for listings.
    pub fn capability(&self) -> &Capability {
        &self.1
    }

    /// The same cache, for another handle of the same capability, such as a fixed one.
    pub fn over(&self, capability: Capability) -> Self {
        assert_eq!(capability.id(), self.1.id(), "a cache belongs to one capability");
        Self(self.0.clone(), capability)
    }

    /// The bound on the cache.
    pub fn most_bytes(&self) -> usize {
        self.0.most_bytes
    }

    /// Fails if the capability is known to be revoked.
    pub fn check(&self) -> Result<(), Refusal> {
        if *self.0.revoked.borrow() { Err(Refusal::Revoked) } else { Ok(()) }
    }

    /// Learns from the refusal of a call that went past the cache, such as a listing.
    pub fn learn(&self, refusal: &Refusal) {
        if *refusal == Refusal::Revoked {
            self.0.on_revoked();
        }
    }

    /// Completes when the capability is known to be revoked: about a second after the fact, or at
    /// the first read that a peer refuses.
    pub async fn revoked(&self) {
        self.0.revoked.subscribe().wait_for(|revoked| *revoked).await.ok();
    }

    /// Opens a file that is about to be read from its start. See [`Self::open_at`].
    pub async fn open(&self, path: &SharePath) -> Result<OpenFile, Refusal> {
        self.open_at(path, 0).await
    }

    /// Opens a file that is about to be read at `offset`. If its entry is not cached, the block
    /// there is fetched, since that proves the entry for no extra unit. It follows no link; see
    /// [`Capability::following`]. The file stays in the version that it was opened in.
    pub async fn open_at(&self, path: &SharePath, offset: u64) -> Result<OpenFile, Refusal> {
        self.check()?;
        let open = self.1.in_one_version(|fixed| async move {
            self.over(fixed.into_owned()).open_in_version(path, offset).await
        });
        open.await
    }

    async fn open_in_version(&self, path: &SharePath, offset: u64) -> Result<OpenFile, Refusal> {
        let entry = match self.capability().cached_kind(path).transpose()? {
            Some(Kind::File(entry)) => entry,
            Some(Kind::Folder(modified)) => {
                return Err(Refusal::IsFolder(path.clone(), modified.map(|it| it.0)));
            }
            Some(Kind::Link(_)) => return Err(Refusal::IsLink(path.clone())),
            None => self.block(path, None, offset / BLOCK_BYTES).await?.entry,
        };
        Ok(self.file(path.clone(), entry))
    }

    /// Opens a file whose `entry` came from this handle's listing, so a follower's must be fixed. Free.
    pub fn file(&self, path: SharePath, entry: FileEntry) -> OpenFile {
        self.capability().remember_entry(&path, entry);
        OpenFile { blocks: self.clone(), path, entry, horizon: entry.size, run: Mutex::default() }
    }

    /// Whether the block that holds `offset` is in the cache.
    pub fn has(&self, path: &SharePath, offset: u64) -> bool {
        let entry = self.1.cached_kind(path).and_then(|kind| kind.ok()?.file());
        self.0.cache.lock().get(&(path.clone(), offset / BLOCK_BYTES, self.origin(entry))).is_some()
    }

    fn origin(&self, entry: Option<FileEntry>) -> Origin {
        match (self.1.version(), entry) {
            (Some(_), Some(entry)) => Origin::Content(entry.content().1),
            (version, _) => Origin::Version(version),
        }
    }

    /// Starts the fetch, if one is needed, before it is awaited.
    fn block(
        &self,
        path: &SharePath,
        entry: Option<FileEntry>,
        index: u64,
    ) -> impl Future<Output = Result<Block, Refusal>> + use<> {
        let key = (path.clone(), index, self.origin(entry));
        let mut cache = self.0.cache.lock();
        if let Some(block) = cache.get(&key) {
            return std::future::ready(Ok(block)).left_future();
        }
        let fetch = cache
            .fetching
            .get_or_insert_ref(&key, || launch(self.clone().fetch(key.clone(), entry)));
        fetch.clone().right_future()
    }

    async fn fetch(self, key: Key, entry: Option<FileEntry>) -> Result<Block, Refusal> {
        let (path, index, _) = &key;
        // The handle may have forgotten it since the file was opened.
        entry.into_iter().for_each(|entry| self.1.remember_entry(path, entry));
        let read = self.capability().read_once(path, index * BLOCK_BYTES, BLOCK_BYTES).await;
        let fetched = read.map(|read| Block { entry: read.entry, bytes: read.bytes });
        if matches!(fetched, Err(Refusal::Revoked)) {
            self.0.on_revoked();
        }
        let mut cache = self.0.cache.lock();
        cache.fetching.pop(&key);
        self.check()?;
        if let Ok(block) = &fetched {
            let key = (key.0, key.1, self.origin(Some(block.entry)));
            cache.keep(key, block.clone(), block.bytes.len().max(MIN_WEIGHT));
        }
        fetched
    }
}

impl OpenFile {
    /// The file's path in its share.
    pub fn path(&self) -> &SharePath {
        &self.path
    }

    /// The file's size and hash.
    pub fn entry(&self) -> FileEntry {
        self.entry
    }

    /// The same bytes for another reader.
    pub fn reopen(&self) -> Self {
        self.blocks.file(self.path.clone(), self.entry)
    }

    /// Tells the file that its reader will stop at `end`, so that nothing past it is read ahead.
    pub fn stop_at(&mut self, end: u64) {
        self.horizon = end.min(self.entry.size);
    }

    /// Reads `length` bytes from `offset`. The result is short only at the end of the file.
    pub async fn read(&self, offset: u64, length: u64) -> Result<Bytes, Refusal> {
        let end = offset.saturating_add(length).min(self.entry.size);
        let first = self.read_in_block(offset, end).await?;
        if offset + first.len() as u64 >= end {
            return Ok(first);
        }
        let mut all = Vec::new();
        // Only a hint: the size is the word of the share's owner.
        all.try_reserve_exact((end - offset) as usize).ok();
        all.extend_from_slice(&first);
        while offset + (all.len() as u64) < end {
            all.extend_from_slice(&self.read_in_block(offset + all.len() as u64, end).await?);
        }
        Ok(all.into())
    }

    /// The bytes from `offset` up to `end` or the end of their block, with no copy.
    pub async fn read_in_block(&self, offset: u64, end: u64) -> Result<Bytes, Refusal> {
        self.blocks.check()?;
        let end = end.min(self.entry.size);
        if offset >= end {
            return Ok(Bytes::new());
        }
        let index = offset / BLOCK_BYTES;
        let block = self.blocks.block(&self.path, Some(self.entry), index);
        self.read_ahead(index);
        let (bytes, start) = (block.await?.bytes, index * BLOCK_BYTES);
        let range = (offset - start) as usize..(end - start).min(BLOCK_BYTES) as usize;
        let part = bytes.get(range).ok_or_else(|| Refusal::Corrupt(self.path.clone()))?;
        Ok(bytes.slice_ref(part))
    }

    fn read_ahead(&self, index: u64) {
        let mut run = self.run.lock();
        run.touch(index);
        let streams = self.set_streaming(run.length >= RUN_BEFORE_READ_AHEAD, &mut run);
        // Blocks read ahead must not push each other out before they are used.
        let fair_share = self.blocks.0.most_bytes / 2 / streams.max(1);
        let ahead = run.earned().min(fair_share as u64 / BLOCK_BYTES);
        let until = (index + 1 + ahead).min(self.horizon.div_ceil(BLOCK_BYTES));
        for next in run.asked_until.max(index + 1)..until {
            drop(self.blocks.block(&self.path, Some(self.entry), next));
            run.asked_until = next + 1;
        }
    }

    /// Returns how many files are streaming.
    fn set_streaming(&self, streaming: bool, run: &mut Run) -> usize {
        let streams = &self.blocks.0.streams;
        match (std::mem::replace(&mut run.streaming, streaming), streaming) {
            (false, true) => streams.fetch_add(1, Ordering::Relaxed) + 1,
            (true, false) => streams.fetch_sub(1, Ordering::Relaxed) - 1,
            _ => streams.load(Ordering::Relaxed),
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.set_streaming(false, &mut self.run.lock());
    }
}

impl Run {
    /// The kernel sends a mount its reads slightly out of order, so the block before the newest
    /// does not end the run.
    fn touch(&mut self, index: u64) {
        let next = self.first + self.length;
        if index == next {
            self.length += 1;
        } else if index > next || index + 2 < next || index < self.first {
            (self.first, self.length, self.asked_until) = (index, 1, 0);
        }
    }

    /// Grows with the run, so that a reader that stops wastes less than it used.
    fn earned(&self) -> u64 {
        (self.length + 1).saturating_sub(RUN_BEFORE_READ_AHEAD).min(MAX_BLOCKS_AHEAD)
    }
}

impl Inner {
    fn on_revoked(&self) {
        self.revoked.send_replace(true);
        self.cache.lock().clear();
    }
}

/// Reads from the cache reach no peer, so only the group can tell that they should stop.
async fn watch_status(capability: Capability, inner: Weak<Inner>) {
    while inner.strong_count() > 0 {
        let is_revoked = if let Some(follower) = capability.follower() {
            // The group tells a follower unasked.
            timeout(STATUS_INTERVAL, follower.versions.after(u64::MAX)).await.is_ok()
        } else {
            sleep(STATUS_INTERVAL).await;
            capability.is_revoked().await
        };
        if is_revoked {
            inner.upgrade().iter().for_each(|inner| inner.on_revoked());
            return;
        }
    }
}
