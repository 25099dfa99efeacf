//! The verified blocks that one cache holds or is fetching, and what they have cost.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use countdown_content::FileEntry;
use countdown_host::Need;
use countdown_model::{Hash, Refusal, SharePath};
use tokio::sync::mpsc::UnboundedSender;

use super::accounts::Accounts;
use super::device_cache::OnDisk;
use super::memory::MIN_WEIGHT;
use super::parts::{self, Parts};
use super::spill::{self, Slot, Spill};
use super::stakes::Stake;
use crate::BLOCK_BYTES;
use crate::cache::{Lru, Weighted, lru};

/// What one bit of [`Progress::unread`] stands for.
const STRETCH_BYTES: usize = BLOCK_BYTES as usize / 64;

/// What a request with a claim is taken to hold outside the store, in its connection's buffers.
const REQUEST_BYTES: usize = 32 << 10;

/// Claimed blocks stay up to this weight however small the cache is, or a few readers would drop each other's.
const CLAIMED_BYTES: usize = 8 << 20;

/// This much of what was read to the end stays in memory though it is on disk, for readers that look back.
pub(super) const RECENT_BYTES: usize = 2 << 20;

pub(super) struct Store {
    pub blocks: Weighted<Key, Held, Block>,
    pub spill: Option<Spill<Key>>,
    /// The blocks that may leave the memory once they are read to the end, oldest first.
    passing: VecDeque<(Key, Weak<Progress>)>,
    /// Takes the unread blocks that the disk cannot.
    pub overflow: Option<UnboundedSender<Arc<Evicted>>>,
    /// Those that it may still hold.
    evicted: Vec<Weak<Evicted>>,
    pub stakes: Accounts,
    /// By path and block.
    claims: Lru<(SharePath, u64), Claimed>,
    /// The most that there were at once. Their buffers leave gaps in the heap, which no block fits.
    peak_claims: usize,
    /// Why the latest fetch failed, if no peer or majority answered it.
    pub outage: Option<Refusal>,
}

/// A block that requests have asked for, and have yet to take all of.
#[derive(Default)]
struct Claimed {
    requests: usize,
    /// It was dropped, and a stake waits to pay for it again.
    is_staked: bool,
}

/// A path, and the index of a block of it.
pub(super) type Key = (SharePath, u64, Origin);

/// Tells apart the files that one path has held.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Origin {
    Version(Option<u64>),
    /// So a following capability's new version costs nothing for a file that has not changed.
    Content(Hash),
}

#[derive(Clone)]
pub(super) enum Held {
    Whole(Block),
    Parts(Arc<Parts>),
}

#[derive(Clone)]
pub(super) struct Block {
    pub entry: FileEntry,
    bytes: Bytes,
    progress: Arc<Progress>,
}

struct Progress {
    /// A bit for each stretch that no read has touched. A stream leaves none, and is never spilled.
    unread: AtomicU64,
    on_disk: OnDisk,
}

/// A block that had to leave its cache before it was read to the end. The cache still answers reads
/// from it until it is dropped.
pub struct Evicted {
    key: Key,
    block: Block,
}

impl Evicted {
    /// The file that it is part of.
    pub fn file(&self) -> (&SharePath, FileEntry) {
        (&self.key.0, self.block.entry)
    }

    /// Its offset in the file, and its bytes.
    pub fn content(&self) -> (u64, &[u8]) {
        (self.key.1 * BLOCK_BYTES, &self.block.bytes)
    }
}

impl Store {
    pub fn new(stakes: Accounts) -> Self {
        let blocks = Weighted::new(usize::MAX);
        Self {
            blocks,
            spill: None,
            passing: VecDeque::new(),
            overflow: None,
            evicted: Vec::new(),
            stakes,
            claims: lru(),
            peak_claims: 0,
            outage: None,
        }
    }

    pub fn claim(&mut self, block: (SharePath, u64)) {
        self.claims.get_or_insert_mut(block, Claimed::default).requests += 1;
        self.peak_claims = self.peak_claims.max(self.claims.len());
    }

    pub fn release(&mut self, block: &(SharePath, u64)) {
        let Some(claimed) = self.claims.peek_mut(block) else { return };
        claimed.requests -= 1;
        if claimed.requests == 0 && self.claims.pop(block).is_some_and(|it| it.is_staked) {
            self.stakes.of(&block.0).give_back(Stake::Repeat);
        }
    }

    /// A disk that hangs is waited for if no stake can pay for the blocks again, but not for ever.
    pub fn need_of_disk(&self) -> Need {
        let may_lose = self.stakes.losable_blocks() > 0 || spill::is_given_up();
        if may_lose { Need::Optional } else { Need::Required }
    }

    /// The slot that a read of this block should go to, and whether the block was read to the end.
    pub fn on_disk(&mut self, key: &Key) -> Option<(Arc<Slot>, bool)> {
        let (slot, is_finished) = self.spill.as_mut()?.get(key)?;
        let is_out_of_reach = slot.is_written() && self.does_without_disk();
        (!is_out_of_reach).then_some((slot, is_finished))
    }

    /// Whether the kernel's cache keeps what was read.
    pub fn is_mount(&self) -> bool {
        self.overflow.is_some()
    }

    fn does_without_disk(&self) -> bool {
        spill::is_stalled() && self.need_of_disk() == Need::Optional
    }

    /// The stake that waited for this fetch, if any, is now spent.
    pub fn on_fetch(&mut self, key @ (path, index, _): &Key) {
        if self.spill.as_mut().is_some_and(|spill| spill.had(key)) {
            self.stakes.of(path).on_block_lost();
        }
        self.claims
            .peek_mut(&(path.clone(), *index))
            .into_iter()
            .for_each(|it| it.is_staked = false);
    }

    pub fn has(&mut self, key: &Key) -> bool {
        matches!(self.blocks.get(key), Some(Held::Whole(_)))
            || self.on_disk(key).is_some()
            || self.evicted(key).is_some()
    }

    pub fn evicted(&self, key: &Key) -> Option<Block> {
        let mut held = self.evicted.iter().filter_map(Weak::upgrade);
        held.find(|it| it.key == *key).map(|it| it.block.clone())
    }

    /// Whether a short read of `range` that has missed should fetch only that. If so, it is staked.
    pub fn takes_a_part(&mut self, key @ (path, index, origin): &Key, range: &Range<u64>) -> bool {
        let goes_on = range.start.is_multiple_of(BLOCK_BYTES)
            && (*index == 0 || self.has(&(path.clone(), index - 1, *origin)));
        let is_all = parts::around(range).count() as u64 >= BLOCK_BYTES;
        let is_popular = matches!(
            self.blocks.get(key),
            Some(Held::Parts(parts)) if parts.call_for_the_whole(range.start)
        );
        !goes_on && !is_all && !is_popular && self.stakes.of(path).take(Stake::Repeat)
    }

    /// Keeps what a unit has paid for.
    pub fn keep(&mut self, key: Key, held: Held) {
        self.stakes.of(&key.0).on_unit_spent();
        self.put(key, held);
    }

    /// Like [`Self::keep`], for a block that the device's cache has or will have. It also lets earlier
    /// ones go that were read to the end, so that a stream takes little memory. The disk may lose those, so
    /// they go only if the kernel's cache has them too, as in a mount, or stakes could pay for them again.
    pub fn keep_passing(&mut self, key: Key, block: Block) {
        self.passing.push_back((key.clone(), Arc::downgrade(&block.progress)));
        self.keep(key, Held::Whole(block));
        let most_finished =
            if self.is_mount() { u64::MAX } else { self.stakes.losable_blocks() / 2 };
        let Self { passing, blocks, claims, spill: Some(spill), .. } = self else { return };
        let mut recent = 0;
        for place in (0..passing.len()).rev() {
            let (key, progress) = &passing[place];
            let Some(progress) = progress.upgrade() else {
                passing.remove(place);
                continue;
            };
            let is_read = progress.unread.load(Ordering::Relaxed) == 0;
            let Some(sealed) = progress.on_disk.get().filter(|_| is_read) else { continue };
            recent += sealed.length();
            let may_go = spill.finished().is_some_and(|finished| finished < most_finished);
            if may_go && recent > RECENT_BYTES && !claims.contains(&(key.0.clone(), key.1)) {
                if let Some(held) = blocks.remove(key) {
                    spill.keep_finished(key.clone(), sealed.clone(), held.weight(key));
                }
                passing.remove(place);
            }
        }
    }

    /// Takes back a block that had left early, and is being read again.
    pub fn recall(&mut self, key: Key, entry: FileEntry, bytes: Bytes) {
        let block = Block::new(entry, bytes, OnDisk::default());
        block.progress.unread.store(0, Ordering::Relaxed);
        self.put(key, Held::Whole(block));
    }

    /// Gives the slots of the blocks that it pushes out to the disk.
    ///
    /// A claimed block that the disk cannot take is dropped only past [`CLAIMED_BYTES`], and if a stake
    /// pays to fetch it again. With none left it stays, even beyond `bytes`: the count must suffice,
    /// and its reader may be waiting for another's.
    pub fn shrink_to(&mut self, bytes: usize) -> Vec<Arc<Slot>> {
        let mut bytes = bytes - (self.peak_claims * REQUEST_BYTES).min(bytes / 2);
        let (mut slots, mut staying, mut stayed) = (Vec::new(), Vec::new(), 0);
        while let Some((key, held)) = self.blocks.pop_beyond(bytes) {
            let Held::Whole(block) = &held else { continue };
            let is_claimed = |(path, index, _): &Key| self.claims.contains(&(path.clone(), *index));
            if block.progress.unread.load(Ordering::Relaxed) == 0 && !is_claimed(&key) {
                continue;
            }
            let on_disk = block.progress.on_disk.get().cloned();
            // The kernel's cache is a better place than a disk that hangs.
            let passes_disk_by = on_disk.is_none()
                && self.spill.is_some()
                && (self.does_without_disk() || (spill::is_stalled() && self.overflow.is_some()));
            let content = (key.1 * BLOCK_BYTES, block.bytes.clone());
            let admit = |it: &mut Spill<Key>| it.admit(key.clone(), content, on_disk, is_claimed);
            if let Some(slot) = self.spill.as_mut().filter(|_| !passes_disk_by).and_then(admit) {
                slots.push(slot);
            } else if let Some(overflow) = &self.overflow {
                let evicted = Arc::new(Evicted { key, block: block.clone() });
                self.evicted.retain(|it| it.strong_count() > 0);
                self.evicted.push(Arc::downgrade(&evicted));
                overflow.send(evicted).ok();
            } else if (is_claimed(&key) && stayed < CLAIMED_BYTES) || !self.may_drop(&key) {
                stayed += held.weight(&key);
                bytes = bytes.saturating_sub(held.weight(&key));
                staying.push((key, held));
            } else if passes_disk_by {
                self.stakes.of(&key.0).on_block_lost();
            }
        }
        staying.into_iter().for_each(|(key, held)| self.put(key, held));
        slots
    }

    fn may_drop(&mut self, (path, index, _): &Key) -> bool {
        self.claims.peek_mut(&(path.clone(), *index)).is_none_or(|claimed| {
            claimed.is_staked = claimed.is_staked || self.stakes.of(path).take(Stake::Repeat);
            claimed.is_staked
        })
    }

    fn put(&mut self, key: Key, held: Held) {
        let weight = held.weight(&key);
        self.blocks.keep(key, held, weight);
    }
}

impl Held {
    fn weight(&self, key: &Key) -> usize {
        match self {
            Self::Whole(block) => block.bytes.len().max(MIN_WEIGHT),
            Self::Parts(parts) => parts.weight() + key.0.as_str().len() + size_of::<(Key, Held)>(),
        }
    }
}

impl Block {
    pub fn new(entry: FileEntry, bytes: Bytes, on_disk: OnDisk) -> Self {
        let unread = AtomicU64::new(stretches(&(0..bytes.len())));
        Self { entry, bytes, progress: Arc::new(Progress { unread, on_disk }) }
    }

    /// `None` if it is shorter than its file's entry says.
    pub fn read(&self, range: &Range<u64>) -> Option<Bytes> {
        let range = in_block(range);
        self.progress.unread.fetch_and(!stretches(&range), Ordering::Relaxed);
        Some(self.bytes.slice_ref(self.bytes.get(range)?))
    }
}

pub(super) fn in_block(range: &Range<u64>) -> Range<usize> {
    let start = (range.start % BLOCK_BYTES) as usize;
    start..start + (range.end - range.start) as usize
}

/// The bits of the stretches that `range` touches.
fn stretches(range: &Range<usize>) -> u64 {
    let below = |stretches: usize| !u64::MAX.unbounded_shl(stretches as u32);
    below(range.end.div_ceil(STRETCH_BYTES)) & !below(range.start / STRETCH_BYTES)
}
