//! Blocks and parts of blocks, cached for tools that make many small reads.

use std::future::Future;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use countdown_content::FileEntry;
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::cache::{Flight, Weighted, launch};
use crate::parts::{self, Allowance, LONG_BYTES, Parts};
use crate::spill::{Slot, Spill};
use crate::status::says_revoked;
use crate::timing::STATUS_INTERVAL;
use crate::{BLOCK_BYTES, Capability};

/// A small block keeps the rest of its receive buffer alive.
const MIN_WEIGHT: usize = 64 << 10;
/// What one bit of [`Block::unread`] stands for.
const STRETCH_BYTES: usize = BLOCK_BYTES as usize / 64;

/// A bounded cache of one capability's verified 1 MiB blocks. Clones share it.
///
/// A file read from start to end costs one unit a block, however small the reads. Scattered small
/// reads fetch only their own bytes, with at most a sixteenth of the count. Once the reader
/// learns of a revocation, from a peer or from the status that it polls, the cache is dropped and
/// every read is refused, those under way too.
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

struct Inner {
    most_bytes: usize,
    cache: Mutex<Cache>,
    /// Open files that are reading ahead.
    streams: AtomicUsize,
    revoked: watch::Sender<bool>,
}

struct Cache {
    blocks: Weighted<Key, Held, Block>,
    spill: Option<Spill<Key>>,
    allowance: Allowance,
}

/// A path, and the index of a block of it.
type Key = (SharePath, u64, Origin);

/// Tells apart the files that one path has held.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Origin {
    Version(Option<u64>),
    /// So a following capability's new version costs nothing for a file that has not changed.
    Content(Hash),
}

#[derive(Clone)]
enum Held {
    Whole(Block),
    Parts(Arc<Parts>),
}

#[derive(Clone)]
struct Block {
    entry: FileEntry,
    bytes: Bytes,
    /// A bit for each stretch that no read has touched. A stream leaves none, and is never spilled.
    unread: Arc<AtomicU64>,
}

/// Where a read's bytes will come from.
enum Source {
    Ready(Option<Bytes>),
    Disk(Arc<Slot>),
    Part,
    Whole(Flight<Block>),
}

impl BlockReader {
    /// A cache size that lets a dozen sequential readers read ahead in full.
    pub const DEFAULT_BYTES: usize = 256 << 20;

    /// A cache of at most `most_bytes`, or one block if that is more. Needs a tokio runtime.
    pub fn new(capability: Capability, most_bytes: usize) -> Self {
        let (blocks, allowance) = (Weighted::new(most_bytes), Allowance::default());
        let inner = Arc::new(Inner {
            most_bytes,
            cache: Mutex::new(Cache { blocks, spill: None, allowance }),
            streams: AtomicUsize::new(0),
            revoked: watch::Sender::new(false),
        });
        tokio::spawn(watch_status(capability.clone(), Arc::downgrade(&inner)));
        Self(inner, capability)
    }

    /// Like [`Self::new`], but fails now if the capability is revoked or another device's. It also
    /// learns the count, so that scattered reads can fetch parts from the start. Free.
    pub async fn start(capability: Capability, most_bytes: usize) -> Result<Self, Refusal> {
        let (terms, status) = tokio::join!(capability.terms(), capability.status());
        terms?;
        if says_revoked(&status) {
            return Err(Refusal::Revoked);
        }
        let blocks = Self::new(capability, most_bytes);
        let count = status.map_or(0, |view| view.units.free + view.units.outstanding);
        blocks.0.cache.lock().allowance.count = count;
        Ok(blocks)
    }

    /// From now on, a block that leaves the memory before it was read to the end goes to a nameless
    /// file in `folder`. That holds at most `most_bytes`, and a third of what the disk has free.
    pub fn spill_to(&self, folder: &Path, most_bytes: u64) -> std::io::Result<()> {
        self.0.cache.lock().spill = Some(Spill::create(folder, most_bytes)?);
        Ok(())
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

    /// Fetches the start of `range`, unless its block is cached.
    pub(crate) async fn prove_entry(
        &self,
        path: &SharePath,
        range: &Range<u64>,
    ) -> Result<FileEntry, Refusal> {
        let key = self.key(path, None, range.start / BLOCK_BYTES);
        let is_short = range.end.saturating_sub(range.start) < LONG_BYTES;
        let range = range.start..range.end.min((key.1 + 1).saturating_mul(BLOCK_BYTES));
        let whole = {
            let cache = &mut *self.0.cache.lock();
            if let Some(Held::Whole(block)) = cache.blocks.get(&key) {
                return Ok(block.entry);
            }
            let is_part = is_short && cache.takes_a_part(&key, &range);
            (!is_part).then(|| self.flight(cache, &key, None))
        };
        match whole {
            Some(flight) => Ok(flight.await?.entry),
            None => Ok(self.fetch_part(key, None, &range).await?.0),
        }
    }

    /// Whether the block that holds `offset` is in the cache.
    pub fn has(&self, path: &SharePath, offset: u64) -> bool {
        let entry = self.1.cached_kind(path).and_then(|kind| kind.ok()?.file());
        self.0.cache.lock().has(&self.key(path, entry, offset / BLOCK_BYTES))
    }

    pub(crate) fn streams(&self) -> &AtomicUsize {
        &self.0.streams
    }

    pub(crate) fn fetch_ahead(&self, path: &SharePath, entry: FileEntry, index: u64) {
        let (key, cache) = (self.key(path, Some(entry), index), &mut *self.0.cache.lock());
        if !cache.has(&key) {
            drop(self.flight(cache, &key, Some(entry)));
        }
    }

    /// `range` of a file, which must lie in one block. A whole block's fetch starts before this is
    /// awaited, and so before any that is read ahead.
    pub(crate) fn bytes(
        &self,
        path: &SharePath,
        entry: FileEntry,
        range: Range<u64>,
        is_scattered: bool,
    ) -> impl Future<Output = Result<Bytes, Refusal>> {
        let key = self.key(path, Some(entry), range.start / BLOCK_BYTES);
        let mut source = self.source(&key, entry, &range, is_scattered);
        async move {
            let bytes = loop {
                break match source {
                    Source::Ready(bytes) => bytes,
                    Source::Whole(flight) => flight.await?.read(&range),
                    Source::Part => self.fetch_part(key, Some(entry), &range).await?.1.get(&range),
                    Source::Disk(slot) => {
                        if let Some(bytes) = slot.read(in_block(&range)).await {
                            return self.check().map(|()| bytes);
                        }
                        source = self.source(&key, entry, &range, is_scattered);
                        continue;
                    }
                };
            };
            bytes.ok_or_else(|| Refusal::Corrupt(path.clone()))
        }
    }

    fn source(
        &self,
        key: &Key,
        entry: FileEntry,
        range: &Range<u64>,
        is_scattered: bool,
    ) -> Source {
        let cache = &mut *self.0.cache.lock();
        match cache.blocks.get(key) {
            Some(Held::Whole(block)) => return Source::Ready(block.read(range)),
            Some(Held::Parts(parts)) if let Some(bytes) = parts.get(range) => {
                return Source::Ready(Some(bytes));
            }
            _ => {}
        }
        let is_long_block = entry.size - key.1 * BLOCK_BYTES >= LONG_BYTES;
        match cache.spill.as_mut().and_then(|spill| spill.get(key)) {
            Some(slot) => Source::Disk(slot),
            None if is_scattered && is_long_block && cache.takes_a_part(key, range) => Source::Part,
            None => Source::Whole(self.flight(cache, key, Some(entry))),
        }
    }

    fn key(&self, path: &SharePath, entry: Option<FileEntry>, index: u64) -> Key {
        let origin = match (self.1.version(), entry) {
            (Some(_), Some(entry)) => Origin::Content(entry.content().1),
            (version, _) => Origin::Version(version),
        };
        (path.clone(), index, origin)
    }

    /// The fetch of a whole block, which its readers share.
    fn flight(&self, cache: &mut Cache, key: &Key, entry: Option<FileEntry>) -> Flight<Block> {
        let start = || launch(self.clone().fetch_whole(key.clone(), entry));
        cache.blocks.fetching.get_or_insert_ref(key, start).clone()
    }

    async fn fetch_whole(self, key: Key, entry: Option<FileEntry>) -> Result<Block, Refusal> {
        let fetched = self.fetch(&key.0, entry, key.1 * BLOCK_BYTES, BLOCK_BYTES).await;
        let (block, spilled) = {
            let mut cache = self.0.cache.lock();
            cache.blocks.fetching.pop(&key);
            self.check()?;
            let (entry, bytes) = fetched?;
            let unread = Arc::new(AtomicU64::new(stretches(&(0..bytes.len()))));
            let block = Block { entry, bytes, unread };
            (block.clone(), cache.keep(self.key(&key.0, Some(entry), key.1), Held::Whole(block)))
        };
        write(spilled).await;
        Ok(block)
    }

    /// Also gives the parts of its block that were there.
    async fn fetch_part(
        &self,
        (path, index, _): Key,
        entry: Option<FileEntry>,
        range: &Range<u64>,
    ) -> Result<(FileEntry, Arc<Parts>), Refusal> {
        let Range { start, end } = parts::around(range);
        let (entry, bytes) = self.fetch(&path, entry, start, end - start).await?;
        let (parts, spilled) = {
            let (key, mut cache) = (self.key(&path, Some(entry), index), self.0.cache.lock());
            self.check()?;
            let held = cache.blocks.get(&key);
            let mut parts =
                if let Some(Held::Parts(it)) = &held { it.clone() } else { Arc::default() };
            Arc::make_mut(&mut parts).add(start, &bytes);
            match held {
                Some(Held::Whole(_)) => (parts, Vec::new()),
                _ => (parts.clone(), cache.keep(key, Held::Parts(parts))),
            }
        };
        write(spilled).await;
        Ok((entry, parts))
    }

    async fn fetch(
        &self,
        path: &SharePath,
        entry: Option<FileEntry>,
        offset: u64,
        length: u64,
    ) -> Result<(FileEntry, Bytes), Refusal> {
        // The handle may have forgotten it since the file was opened.
        entry.into_iter().for_each(|entry| self.1.remember_entry(path, entry));
        let read = tokio::select! {
            biased;
            () = self.revoked() => Err(Refusal::Revoked),
            read = self.1.read_once(path, offset, length) => read,
        };
        read.inspect_err(|refusal| self.learn(refusal)).map(|read| (read.entry, read.bytes))
    }
}

impl Cache {
    fn has(&mut self, key: &Key) -> bool {
        matches!(self.blocks.get(key), Some(Held::Whole(_)))
            || self.spill.as_mut().is_some_and(|spill| spill.get(key).is_some())
    }

    /// Whether a short read of `range` that has missed should fetch only that. If so, it is charged.
    fn takes_a_part(&mut self, key @ (path, index, origin): &Key, range: &Range<u64>) -> bool {
        let goes_on = range.start.is_multiple_of(BLOCK_BYTES)
            && (*index == 0 || self.has(&(path.clone(), index - 1, *origin)));
        let is_popular = matches!(
            self.blocks.get(key),
            Some(Held::Parts(parts)) if parts.call_for_the_whole(range.start)
        );
        !goes_on && !is_popular && !self.blocks.fetching.contains(key) && self.allowance.take()
    }

    /// Keeps what a unit has paid for. Gives the slots of the blocks that it pushes out to the disk.
    fn keep(&mut self, key: Key, held: Held) -> Vec<Arc<Slot>> {
        self.allowance.spent += 1;
        let weight = match &held {
            Held::Whole(block) => block.bytes.len().max(MIN_WEIGHT),
            Held::Parts(parts) => parts.bytes() + key.0.as_str().len() + size_of::<(Key, Held)>(),
        };
        let spill = |(key, held)| match held {
            Held::Whole(block) if block.unread.load(Ordering::Relaxed) != 0 => {
                self.spill.as_mut()?.admit(key, block.bytes)
            }
            _ => None,
        };
        self.blocks.keep(key, held, weight).into_iter().filter_map(spill).collect()
    }
}

impl Block {
    /// `None` if it is shorter than its file's entry says.
    fn read(&self, range: &Range<u64>) -> Option<Bytes> {
        let range = in_block(range);
        self.unread.fetch_and(!stretches(&range), Ordering::Relaxed);
        Some(self.bytes.slice_ref(self.bytes.get(range)?))
    }
}

fn in_block(range: &Range<u64>) -> Range<usize> {
    let start = (range.start % BLOCK_BYTES) as usize;
    start..start + (range.end - range.start) as usize
}

/// The bits of the stretches that `range` touches.
fn stretches(range: &Range<usize>) -> u64 {
    let below = |stretches: usize| !u64::MAX.unbounded_shl(stretches as u32);
    below(range.end.div_ceil(STRETCH_BYTES)) & !below(range.start / STRETCH_BYTES)
}

/// The fetch that pushed them out waits for this, so that a slow disk cannot fill the memory.
async fn write(spilled: Vec<Arc<Slot>>) {
    for slot in spilled {
        slot.write().await;
    }
}

impl Inner {
    fn on_revoked(&self) {
        self.revoked.send_replace(true);
        let mut cache = self.cache.lock();
        cache.blocks.clear();
        cache.spill = None;
    }
}

/// Reads from the cache reach no peer, so only the group can tell that they should stop.
async fn watch_status(capability: Capability, inner: Weak<Inner>) {
    while inner.strong_count() > 0 {
        let is_revoked = if let Some(feed) = capability.feed() {
            // The feed asks for a following capability, and is also told unasked.
            timeout(STATUS_INTERVAL, feed.versions.after(u64::MAX)).await.is_ok()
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
