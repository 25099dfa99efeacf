//! Blocks and parts of blocks, cached for tools that make many small reads.

use std::future::Future;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use countdown_content::{FileEntry, Verified};
use countdown_host::Need;
use countdown_host::room::{Medium, memory_bytes};
use countdown_model::refill::Terms;
use countdown_model::{Outcome, Refusal, SharePath};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

use super::device_cache::{DeviceCache, Found, MIN_SHARED_BYTES, OnDisk, Place};
use super::forecast::{Forecast, Limits};
use super::memory::{Memory, Room};
use super::parts::{self, LONG_BYTES};
use super::spill::{self, Slot, Spill};
use super::stake_log::StakeLog;
use super::stakes::{Guessed, Stake, Stakes};
use super::store::{Block, Evicted, Held, Key, Origin, RECENT_BYTES, Store, in_block};
use crate::cache::{Flight, launch};
use crate::outline::Purse;
use crate::timing::PROGRESS_LIMIT;
use crate::{BLOCK_BYTES, Capability};

/// A bounded cache of one capability's verified 1 MiB blocks. Clones share it.
///
/// A file read from start to end costs one unit a block, however small the reads. Scattered small
/// reads fetch only their own bytes. They and wrong guesses at what is read next together cost at
/// most a sixteenth of the count, in all processes that share a cache folder. Once the reader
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
    memory: Memory,
    store: Mutex<Store>,
    forecast: Mutex<Forecast>,
    device: OnceLock<Arc<DeviceCache>>,
    device_uses: Arc<Notify>,
    /// Blocks are shared only once these are known.
    terms: OnceLock<Terms>,
}

/// Tells the cache, until it is dropped, that a request has yet to take some of a block.
pub(super) struct Claim {
    cache: Arc<Inner>,
    pub block: (SharePath, u64),
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.cache.store.lock().release(&self.block);
    }
}

impl Purse for Weak<Inner> {
    fn take(&self) -> bool {
        self.upgrade().is_some_and(|it| it.store.lock().stakes.take(Stake::Outline))
    }

    fn give_back(&self) {
        self.upgrade().inspect(|it| it.store.lock().stakes.give_back(Stake::Outline));
    }
}

/// Where a read's bytes will come from.
enum Source {
    Ready(Option<Bytes>),
    /// And whether the block was read to the end.
    Disk((Arc<Slot>, bool), Need),
    /// This range, and perhaps one of the next block that the same call wants.
    Part(Range<u64>, Option<Range<u64>>),
    Whole(Flight<Block>),
}

impl BlockReader {
    /// A cache size that lets a dozen sequential readers read ahead in full.
    pub const DEFAULT_BYTES: usize = 256 << 20;

    /// A cache of at most `most_bytes`, or one block if that is more. Needs a tokio runtime.
    pub fn new(capability: Capability, most_bytes: usize) -> Self {
        let blocks = Self::uncounted(capability.clone(), most_bytes);
        let inner = Arc::downgrade(&blocks.0);
        tokio::spawn(async move {
            if let (Ok(view), Some(inner)) =
                (capability.leaf_status().ask_patiently().await, inner.upgrade())
            {
                inner.store.lock().stakes.on_status(&view);
            }
        });
        blocks
    }

    /// Like [`Self::new`], but fails now if the capability is revoked or another device's. It also
    /// learns the count, so that the first reads can risk units too. Free.
    pub async fn start(capability: Capability, most_bytes: usize) -> Result<Self, Refusal> {
        let (terms, status) =
            tokio::join!(capability.terms(), capability.leaf_status().ask_patiently());
        let terms = terms?;
        capability.leaf_status().check()?;
        let blocks = Self::uncounted(capability, most_bytes);
        blocks.0.terms.get_or_init(|| terms);
        status.iter().for_each(|view| blocks.0.store.lock().stakes.on_status(view));
        blocks.1.set_spare_units(blocks.0.store.lock().stakes.spare_units());
        Ok(blocks)
    }

    fn uncounted(capability: Capability, most_bytes: usize) -> Self {
        let log = capability.cache_dir().and_then(|it| StakeLog::open(it, capability.id()).ok());
        let inner = Arc::new(Inner {
            memory: Memory::new(most_bytes),
            store: Mutex::new(Store::new(Stakes::new(log))),
            forecast: Mutex::new(Forecast::new()),
            device: OnceLock::new(),
            device_uses: Arc::default(),
            terms: OnceLock::new(),
        });
        tokio::spawn(watch_status(capability.clone(), Arc::downgrade(&inner)));
        Self(inner, capability)
    }

    /// From now on it shares whole blocks with all readers that use `folder`, and keeps there those that
    /// leave its memory unread. Each of the two takes at most `most_bytes`, and a third of what the disk has
    /// free. A block that another reader has fetched still costs its unit, but is not sent again.
    ///
    /// Only a reader from [`Self::start`] shares, and none through a network's disk. A disk in memory gets an eighth of the process's limit.
    pub fn spill_to(&self, folder: &Path, most_bytes: u64) -> std::io::Result<()> {
        countdown_host::files::private_folder(folder)?;
        let own = tempfile::tempfile_in(folder)?;
        let (medium, memory) = (Medium::of(&own), self.most_bytes());
        let most_bytes =
            if medium == Medium::Memory { most_bytes.min(memory_bytes() / 8) } else { most_bytes };
        let finished = if most_bytes < memory as u64 { 0 } else { memory };
        let spill = Spill::new(own, most_bytes, finished.saturating_sub(RECENT_BYTES));
        self.0.store.lock().spill = Some(spill);
        if medium != Medium::Network {
            // The blocks that wait to be written take an eighth more than the memory at most.
            let writers = (memory / 8 / BLOCK_BYTES as usize).max(1);
            let cache = DeviceCache::new(folder, most_bytes, writers, self.uses_of_device_cache());
            self.0.device.set(Arc::new(cache)).ok();
        }
        Ok(())
    }

    /// Like [`Self::spill_to`], for a disk that may hang. That fails, and takes effect once the disk is back.
    pub async fn spill_soon(&self, folder: PathBuf, most_bytes: u64) -> std::io::Result<()> {
        let reader = self.clone();
        spill::DISK.run(move || reader.spill_to(&folder, most_bytes)).await
    }

    /// Notified when it has shared a block. Something must then call [`crate::purge_unused_blocks`].
    pub fn uses_of_device_cache(&self) -> Arc<Notify> {
        self.0.device_uses.clone()
    }

    /// From now on, such a block that the disk cannot take goes to the caller, who may have another
    /// place for it. It no longer counts against the memory, so the caller must drop it soon.
    pub fn overflow(&self) -> mpsc::UnboundedReceiver<Arc<Evicted>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.0.store.lock().overflow = Some(sender);
        receiver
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

    /// The same cache, for a reader that stays in the present version for long. Once that is replaced,
    /// its upper folders are listed out of the sixteenth, so that unchanged files outlast a `prune`.
    pub async fn pinned(&self) -> Result<Self, Refusal> {
        let version = self.1.fixed().await?;
        if version.version().is_some() {
            tokio::spawn(version.clone().outline(Arc::downgrade(&self.0)));
        }
        Ok(self.over(version))
    }

    /// The bound on the cache.
    pub fn most_bytes(&self) -> usize {
        self.0.memory.most_bytes
    }

    /// Fails if the capability is known to be revoked.
    pub fn check(&self) -> Result<(), Refusal> {
        self.1.leaf_status().check()
    }

    /// Like [`Self::check`], but it also waits out a doubt. See [`crate::LeafStatus::confirm`].
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.1.leaf_status().confirm().await
    }

    /// Completes when the capability is known to be revoked: about a second after the fact, or at
    /// the first read that a peer refuses.
    pub async fn revoked(&self) {
        self.1.leaf_status().revoked().await;
    }

    /// Fetches the start of `range`, unless its block is cached.
    pub(crate) async fn prove_entry(
        &self,
        path: &SharePath,
        range: &Range<u64>,
    ) -> Result<FileEntry, Refusal> {
        let key = self.key(path, None, range.start / BLOCK_BYTES);
        let is_short = !parts::is_stream(0, 0, range.end.saturating_sub(range.start));
        let range = range.start..range.end.min((key.1 + 1).saturating_mul(BLOCK_BYTES));
        let whole = {
            let store = &mut *self.0.store.lock();
            let (held, flight) = (store.blocks.get(&key), self.flight_of(store, &key));
            let is_there = flight.is_some() || matches!(held, Some(Held::Whole(_)));
            store.stakes.on_wanted(&(path.clone(), key.1), is_there);
            if let Some(Held::Whole(block)) = held {
                return Ok(block.entry);
            }
            let is_part = flight.is_none() && is_short && store.takes_a_part(&key, &range);
            (!is_part).then(|| flight.unwrap_or_else(|| self.launch(store, &key, None, None)))
        };
        match whole {
            Some(flight) => Ok(flight.await?.entry),
            None => Ok(self.fetch_part(key, None, &range, false).await?.0),
        }
    }

    /// Whether the block that holds `offset` is in the cache.
    pub fn has(&self, path: &SharePath, offset: u64) -> bool {
        let entry = self.1.cached_kind(path).and_then(|kind| kind.ok()?.file());
        self.0.store.lock().has(&self.key(path, entry, offset / BLOCK_BYTES))
    }

    pub(super) fn forecast(&self) -> &Mutex<Forecast> {
        &self.0.forecast
    }

    pub(super) fn limits(&self) -> Limits {
        let (depth, room) = (self.1.depth(), self.most_bytes() as u64 / 2);
        let stakes = &self.0.store.lock().stakes;
        Limits {
            depth,
            room,
            next_blocks: stakes.earned(),
            units_left: stakes.units_left(),
            guesses: stakes.most_guesses(),
        }
    }

    pub(super) fn claim(&self, path: &SharePath, index: u64) -> Claim {
        self.0.store.lock().claim((path.clone(), index));
        Claim { cache: self.0.clone(), block: (path.clone(), index) }
    }

    pub(super) fn memory(&self) -> &Memory {
        &self.0.memory
    }

    /// Starts to fetch a block that nobody has asked for. False if no later block should be tried.
    pub(super) fn guess(&self, block: (SharePath, u64), stake: Stake) -> bool {
        let (path, index) = (&block.0, block.1);
        let entry = self.1.cached_kind(path).and_then(|kind| kind.ok()?.file());
        // A file that this version has yet to prove is most likely as it was in the last.
        let likely = entry.or_else(|| self.1.earlier_listings()?.get(path)?.0.kind().file());
        let (key, store) = (self.key(path, entry, index), &mut *self.0.store.lock());
        match store.stakes.guessed(&block) {
            Some(Guessed::Refused) => return false,
            _ if store.has(&self.key(path, likely, index)) => return true,
            Some(Guessed::Staked(_)) => return true,
            None if self.flight_of(store, &key).is_some() => return true,
            None => {}
        }
        if entry.is_none() && index > 0 {
            if let Some(first) = self.flight_of(store, &self.key(path, None, 0)) {
                tokio::spawn(self.clone().guess_once_sized(first, block, stake));
            }
            return true;
        }
        let room = self.0.memory.try_room(length_of(entry, index));
        let room = room.filter(|_| store.stakes.guess(block, stake));
        room.map(|room| drop(self.launch(store, &key, entry, Some(room)))).is_some()
    }

    async fn guess_once_sized(self, first: Flight<Block>, block: (SharePath, u64), stake: Stake) {
        if first.await.is_ok_and(|first| block.1 * BLOCK_BYTES < first.entry.size) {
            self.guess(block, stake);
        }
    }

    /// `range` of a file, which must lie in one block. A whole block's fetch starts before this is
    /// awaited, and so before any that is read ahead. A reader that is no stream says where all that
    /// it wants ends, as `scattered_end`.
    pub(crate) fn bytes(
        &self,
        path: &SharePath,
        entry: FileEntry,
        range: Range<u64>,
        scattered_end: Option<u64>,
    ) -> impl Future<Output = Result<Bytes, Refusal>> {
        let key = self.key(path, Some(entry), range.start / BLOCK_BYTES);
        let mut source = self.source(&key, entry, &range, scattered_end);
        async move {
            let bytes = loop {
                break match source {
                    Source::Ready(bytes) => bytes,
                    Source::Whole(flight) => flight.await?.read(&range),
                    Source::Part(part, None) => {
                        let (_, start, bytes) =
                            self.fetch_part(key, Some(entry), &part, true).await?;
                        parts::within(start, &bytes, &range)
                    }
                    Source::Part(part, Some(next)) => {
                        let later = self.fetch_part(after(&key), Some(entry), &next, false);
                        let both = join(self.fetch_part(key, Some(entry), &part, true), later);
                        let (_, start, bytes) = Box::pin(both).await.0?;
                        parts::within(start, &bytes, &range)
                    }
                    Source::Disk(slot, need) => {
                        let read = tokio::select! {
                            biased;
                            () = self.revoked() => return Err(Refusal::Revoked),
                            read = Box::pin(self.read_slot(&key, entry, slot, &range, need)) => read,
                        };
                        if let Some(bytes) = read {
                            return self.confirm().await.map(|()| bytes);
                        }
                        source = self.source(&key, entry, &range, scattered_end);
                        continue;
                    }
                };
            };
            bytes.ok_or_else(|| Refusal::Corrupt(path.clone()))
        }
    }

    /// A block that is being read for a second time goes back to the memory.
    async fn read_slot(
        &self,
        key: &Key,
        entry: FileEntry,
        (slot, is_finished): (Arc<Slot>, bool),
        range: &Range<u64>,
        need: Need,
    ) -> Option<Bytes> {
        if !is_finished {
            return slot.read(in_block(range), need).await;
        }
        let length = length_of(Some(entry), key.1);
        let _room = self.0.memory.room(length).await;
        self.shrink().await;
        let all = slot.read(0..length as usize, need).await?;
        let mut store = self.0.store.lock();
        if self.check().is_ok() {
            store.recall(key.clone(), entry, all.clone());
        }
        Some(all.slice_ref(all.get(in_block(range))?))
    }

    fn source(
        &self,
        key: &Key,
        entry: FileEntry,
        range: &Range<u64>,
        scattered_end: Option<u64>,
    ) -> Source {
        let store = &mut *self.0.store.lock();
        let found = match store.blocks.get(key) {
            Some(Held::Whole(block)) => Some(Source::Ready(block.read(range))),
            Some(Held::Parts(parts)) if let Some(bytes) = parts.get(range) => {
                return Source::Ready(Some(bytes));
            }
            _ => store.on_disk(key).map(|slot| Source::Disk(slot, store.need_of_disk())),
        };
        let found = found.or_else(|| store.evicted(key).map(|it| Source::Ready(it.read(range))));
        let found = found.or_else(|| self.flight_of(store, key).map(Source::Whole));
        store.stakes.on_wanted(&(key.0.clone(), key.1), found.is_some());
        found
            .or_else(|| self.parts(store, key, entry, range.start..scattered_end?))
            .unwrap_or_else(|| Source::Whole(self.launch(store, key, Some(entry), None)))
    }

    /// The parts to fetch for `wanted`, which starts in the block of `key`. Each is staked.
    fn parts(
        &self,
        store: &mut Store,
        key: &Key,
        entry: FileEntry,
        wanted: Range<u64>,
    ) -> Option<Source> {
        let mut part_of = |key: &Key| {
            let start = key.1 * BLOCK_BYTES;
            let part = wanted.start.max(start)..wanted.end.min(start + BLOCK_BYTES);
            let is_taken = !part.is_empty()
                && length_of(Some(entry), key.1) >= LONG_BYTES
                && !store.has(key)
                && !matches!(store.blocks.get(key), Some(Held::Parts(it)) if it.get(&part).is_some())
                && self.flight_of(store, key).is_none()
                && store.takes_a_part(key, &part);
            is_taken.then_some(part)
        };
        Some(Source::Part(part_of(key)?, part_of(&after(key))))
    }

    fn key(&self, path: &SharePath, entry: Option<FileEntry>, index: u64) -> Key {
        let origin = match (self.1.version(), entry) {
            (Some(_), Some(entry)) => Origin::Content(entry.content().1),
            (version, _) => Origin::Version(version),
        };
        (path.clone(), index, origin)
    }

    /// The fetch of a whole block, which its readers share. It may have begun before the file's entry was known.
    fn flight_of(&self, store: &mut Store, key: &Key) -> Option<Flight<Block>> {
        let fetching = &store.blocks.fetching;
        fetching.peek(key).or_else(|| fetching.peek(&self.key(&key.0, None, key.1))).cloned()
    }

    fn launch(
        &self,
        store: &mut Store,
        key: &Key,
        entry: Option<FileEntry>,
        room: Option<Room>,
    ) -> Flight<Block> {
        let flight = launch(self.clone().fetch_whole(key.clone(), entry, room));
        store.on_fetch(key);
        store.blocks.fetching.put(key.clone(), flight.clone());
        flight
    }

    async fn fetch_whole(
        self,
        key: Key,
        entry: Option<FileEntry>,
        room: Option<Room>,
    ) -> Result<Block, Refusal> {
        let (path, start) = (&key.0, key.1 * BLOCK_BYTES);
        let read = pin!(self.read_block(path, entry, start));
        let fetched = self.fetch(path, entry, length_of(entry, key.1), room, read).await;
        let mut store = self.0.store.lock();
        store.blocks.fetching.pop(&key);
        self.check()?;
        let on_refused = |_: &Refusal| store.stakes.on_refused(&(path.clone(), key.1));
        let ((Verified { entry, bytes, .. }, on_disk), _room) = fetched.inspect_err(on_refused)?;
        let (key, is_shared) = (self.key(path, Some(entry), key.1), on_disk.is_some());
        let block = Block::new(entry, bytes, on_disk.unwrap_or_default());
        match is_shared {
            true => store.keep_passing(key, block.clone()),
            false => store.keep(key, Held::Whole(block.clone())),
        }
        Ok(block)
    }

    /// Spends one unit on the block at `start`. Its bytes come from the device's cache if that has them.
    async fn read_block(
        &self,
        path: &SharePath,
        entry: Option<FileEntry>,
        start: u64,
    ) -> Result<(Verified, Option<OnDisk>), Refusal> {
        let (capability, index) = (self.1.patient(), start / BLOCK_BYTES);
        let cache = self.0.device.get().filter(|_| length_of(entry, index) >= MIN_SHARED_BYTES);
        let Some((cache, terms)) = cache.zip(self.0.terms.get()) else {
            return Ok((capability.read_once(path, start, BLOCK_BYTES).await?, None));
        };
        let place = Place::of(terms.share, self.1.root(terms), path, index);
        let turn = match cache.find(place, entry).await {
            Found::Nothing(turn) => turn,
            Found::Block(unpaid) => {
                let mut paid = capability.read_once(path, start, 1).await?;
                if let Some((bytes, on_disk)) = cache.unlock(unpaid, &paid) {
                    paid.bytes = bytes;
                    return Ok((paid, Some(on_disk)));
                }
                self.0.store.lock().stakes.on_unit_spent();
                None
            }
        };
        let block = capability.read_once(path, start, BLOCK_BYTES).await?;
        let on_disk = cache.add(place, turn, &block);
        Ok((block, on_disk))
    }

    /// Gives its start and its bytes. A mount keeps none that `is_read_now`, as the kernel does that.
    async fn fetch_part(
        &self,
        (path, index, _): Key,
        entry: Option<FileEntry>,
        range: &Range<u64>,
        is_read_now: bool,
    ) -> Result<(FileEntry, u64, Bytes), Refusal> {
        let (Range { start, end }, capability) = (parts::around(range), self.1.patient());
        let read = pin!(capability.read_once(&path, start, end - start));
        let length = length_of(entry, index).min(end - start);
        let fetched = self.fetch(&path, entry, length, None, read).await;
        let mut store = self.0.store.lock();
        self.check()?;
        let (Verified { entry, bytes, .. }, _room) =
            fetched.inspect_err(|_| store.stakes.give_back(Stake::Repeat))?;
        let key = self.key(&path, Some(entry), index);
        let held = store.blocks.get(&key);
        let mut parts = if let Some(Held::Parts(it)) = &held { it.clone() } else { Arc::default() };
        if !matches!(held, Some(Held::Whole(_))) {
            Arc::make_mut(&mut parts).add(start, &bytes, !(is_read_now && store.is_mount()));
            store.keep(key, Held::Parts(parts));
        }
        Ok((entry, start, bytes))
    }

    /// Runs `read` once there is room for its `bytes`. Also gives that room, to hold until they are stored.
    async fn fetch<T>(
        &self,
        path: &SharePath,
        entry: Option<FileEntry>,
        bytes: u64,
        room: Option<Room>,
        read: Pin<&mut impl Future<Output = Result<T, Refusal>>>,
    ) -> Result<(T, Room), Refusal> {
        let read = async {
            let room = match room {
                Some(room) => room,
                None => self.await_room(bytes).await?,
            };
            self.shrink().await;
            // The handle may have forgotten it since the file was opened.
            entry.into_iter().for_each(|entry| self.1.remember_entry(path, entry));
            let read = read.await;
            let is_outage =
                |it: &&Refusal| it.outcome() == Outcome::Unavailable && !it.concerns_one_file();
            self.0.store.lock().outage = read.as_ref().err().filter(is_outage).cloned();
            read.map(|read| (read, room))
        };
        tokio::select! {
            biased;
            () = self.revoked() => Err(Refusal::Revoked),
            read = read => read,
        }
    }

    /// In an outage the reads that wait share its refusal, or each would sit out its own in turn.
    async fn await_room(&self, bytes: u64) -> Result<Room, Refusal> {
        let mut room = pin!(self.0.memory.room(bytes));
        loop {
            if let Ok(room) = timeout(PROGRESS_LIMIT, &mut room).await {
                return Ok(room);
            }
            self.0.store.lock().outage.clone().map_or(Ok(()), Err)?;
        }
    }

    /// Makes the store fit in what fetches and loans leave. It waits for the blocks that go to the
    /// disk, so that a slow disk cannot fill the memory.
    async fn shrink(&self) {
        let (spilled, need) = {
            let mut store = self.0.store.lock();
            let need = if store.overflow.is_some() { Need::Optional } else { store.need_of_disk() };
            (store.shrink_to(self.0.memory.left_for_store()), need)
        };
        join_all(spilled.into_iter().map(|slot| slot.write(need))).await;
    }
}

fn after((path, index, origin): &Key) -> Key {
    (path.clone(), index + 1, *origin)
}

/// The most bytes that block `index` of a file can have.
fn length_of(entry: Option<FileEntry>, index: u64) -> u64 {
    entry.map_or(BLOCK_BYTES, |it| it.size.saturating_sub(index * BLOCK_BYTES).min(BLOCK_BYTES))
}

/// Reads from the cache reach no peer, so somebody must ask whether they should stop.
async fn watch_status(capability: Capability, inner: Weak<Inner>) {
    let status = capability.leaf_status();
    // A following capability is also told unasked.
    let announced = || async { capability.feed()?.versions.after(u64::MAX).await.err() };
    while !status.has_ended() {
        let answer = tokio::select! {
            biased;
            Some(refusal) = announced() => {
                status.learn_ended();
                Err(refusal)
            }
            answer = status.poll(&capability) => answer,
        };
        let Some(inner) = inner.upgrade() else { return };
        answer.iter().for_each(|view| inner.store.lock().stakes.on_status(view));
    }
    if let Some(inner) = inner.upgrade() {
        let mut store = inner.store.lock();
        store.blocks.clear();
        store.spill = None;
        inner.device.get().inspect(|cache| cache.purge_own());
    }
}
