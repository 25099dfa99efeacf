//! Blocks and parts of blocks, cached for tools that make many small reads.

mod fetching;
mod guessing;
mod reading;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use countdown_content::FileEntry;
use countdown_host::room::{Medium, memory_bytes};
use countdown_model::refill::Terms;
use countdown_model::{Refusal, SharePath};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::accounts::Accounts;
use super::device_cache::DeviceCache;
use super::forecast::Forecast;
use super::memory::Memory;
use super::spill::{self, Spill};
use super::stakes::{Stake, Stakes};
use super::store::{Evicted, Key, Origin, RECENT_BYTES, Store};
use crate::outline::Purse;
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

/// The stakes of one of a cache's capabilities, by its place.
struct Account(Weak<Inner>, usize);

impl Account {
    fn with<T>(&self, work: impl FnOnce(&mut Stakes) -> T) -> Option<T> {
        self.0.upgrade().map(|it| work(&mut it.store.lock().stakes.all[self.1]))
    }
}

impl Purse for Account {
    fn take(&self) -> bool {
        self.with(|it| it.take(Stake::Outline)) == Some(true)
    }

    fn give_back(&self) {
        self.with(|it| it.give_back(Stake::Outline));
    }
}

impl BlockReader {
    /// A cache size that lets a dozen sequential readers read ahead in full.
    pub const DEFAULT_BYTES: usize = 256 << 20;

    /// A cache of at most `most_bytes`, or one block if that is more. Needs a tokio runtime.
    pub fn new(capability: Capability, most_bytes: usize) -> Self {
        let blocks = Self::uncounted(capability, most_bytes);
        for (part, account) in blocks.accounts() {
            tokio::spawn(async move {
                if let Ok(view) = part.leaf_status().ask_patiently().await {
                    account.with(|it| it.on_status(&view));
                }
            });
        }
        blocks
    }

    /// Like [`Self::new`], but fails now if the capability is revoked or another device's. It also
    /// learns the count, so that the first reads can risk units too. Free.
    pub async fn start(capability: Capability, most_bytes: usize) -> Result<Self, Refusal> {
        let asked = join_all(capability.each().iter().map(|it| it.leaf_status().ask_patiently()));
        let (terms, views) = tokio::join!(capability.terms(), asked);
        let terms = terms?;
        capability.access().check()?;
        let blocks = Self::uncounted(capability, most_bytes);
        blocks.0.terms.get_or_init(|| terms);
        for ((part, account), view) in blocks.accounts().zip(views) {
            view.iter().for_each(|view| _ = account.with(|it| it.on_status(view)));
            part.set_spare_units(account.with(|it| it.spare_units()).unwrap_or(0));
        }
        Ok(blocks)
    }

    fn uncounted(capability: Capability, most_bytes: usize) -> Self {
        let inner = Arc::new(Inner {
            memory: Memory::new(most_bytes),
            store: Mutex::new(Store::new(Accounts::new(&capability))),
            forecast: Mutex::new(Forecast::new()),
            device: OnceLock::new(),
            device_uses: Arc::default(),
            terms: OnceLock::new(),
        });
        let blocks = Self(inner, capability);
        for (part, account) in blocks.accounts() {
            tokio::spawn(watch_status(part, account));
        }
        blocks
    }

    /// A handle of each capability, with its stakes.
    fn accounts(&self) -> impl Iterator<Item = (Capability, Account)> {
        self.1.each().iter().enumerate().map(|(place, part)| {
            (part.in_manner_of(&self.1), Account(Arc::downgrade(&self.0), place))
        })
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
        assert!(capability.has_same_ids(&self.1), "a cache belongs to one capability");
        Self(self.0.clone(), capability)
    }

    /// The same cache, for a reader that stays in the present version for long. Once that is replaced,
    /// its upper folders are listed out of the sixteenth, so that unchanged files outlast a `prune`.
    pub async fn pinned(&self) -> Result<Self, Refusal> {
        let pinned = self.over(self.1.fixed().await?);
        for (part, account) in pinned.accounts().filter(|it| it.0.version().is_some()) {
            tokio::spawn(part.outline(account));
        }
        Ok(pinned)
    }

    /// The bound on the cache.
    pub fn most_bytes(&self) -> usize {
        self.0.memory.most_bytes
    }

    /// Fails if the capability is known to be revoked.
    pub fn check(&self) -> Result<(), Refusal> {
        self.1.access().check()
    }

    /// Like [`Self::check`], but it also waits out a doubt. See [`crate::LeafStatus::confirm`].
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.1.access().confirm().await
    }

    /// Completes when the capability is known to be revoked: about a second after the fact, or at
    /// the first read that a peer refuses.
    pub async fn revoked(&self) {
        self.1.access().revoked().await;
    }

    /// Whether the block that holds `offset` is in the cache.
    pub fn has(&self, path: &SharePath, offset: u64) -> bool {
        let entry = self.1.cached_kind(path).and_then(|kind| kind.ok()?.file());
        self.0.store.lock().has(&self.key(path, entry, offset / BLOCK_BYTES))
    }

    pub(super) fn forecast(&self) -> &Mutex<Forecast> {
        &self.0.forecast
    }

    pub(super) fn claim(&self, path: &SharePath, index: u64) -> Claim {
        self.0.store.lock().claim((path.clone(), index));
        Claim { cache: self.0.clone(), block: (path.clone(), index) }
    }

    pub(super) fn memory(&self) -> &Memory {
        &self.0.memory
    }

    fn key(&self, path: &SharePath, entry: Option<FileEntry>, index: u64) -> Key {
        let origin = match (self.1.version(), entry) {
            (Some(_), Some(entry)) => Origin::Content(entry.content().1),
            (version, _) => Origin::Version(version),
        };
        (path.clone(), index, origin)
    }
}

/// The most bytes that block `index` of a file can have.
fn length_of(entry: Option<FileEntry>, index: u64) -> u64 {
    entry.map_or(BLOCK_BYTES, |it| it.size.saturating_sub(index * BLOCK_BYTES).min(BLOCK_BYTES))
}

/// Reads from the cache reach no peer, so somebody must ask whether they should stop.
async fn watch_status(capability: Capability, Account(inner, place): Account) {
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
        answer.iter().for_each(|view| inner.store.lock().stakes.all[place].on_status(view));
    }
    if let Some(inner) = inner.upgrade() {
        let mut store = inner.store.lock();
        store.blocks.clear();
        store.spill = None;
        inner.device.get().inspect(|cache| cache.purge_own());
    }
}
