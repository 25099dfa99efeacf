//! The verified blocks that one cache holds or is fetching, and what they have cost.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use countdown_content::FileEntry;
use countdown_model::{Hash, Refusal, SharePath};

use super::allowance::{Allowance, Stake};
use super::memory::MIN_WEIGHT;
use super::parts::Parts;
use super::spill::{Slot, Spill};
use crate::BLOCK_BYTES;
use crate::cache::Weighted;

/// What one bit of [`Block::unread`] stands for.
const STRETCH_BYTES: usize = BLOCK_BYTES as usize / 64;

pub(super) struct Store {
    pub blocks: Weighted<Key, Held, Block>,
    pub spill: Option<Spill<Key>>,
    pub allowance: Allowance,
    /// Why the latest fetch failed, if no peer or majority answered it.
    pub outage: Option<Refusal>,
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
    /// A bit for each stretch that no read has touched. A stream leaves none, and is never spilled.
    unread: Arc<AtomicU64>,
}

impl Store {
    pub fn new() -> Self {
        let (blocks, allowance) = (Weighted::new(usize::MAX), Allowance::new());
        Self { blocks, spill: None, allowance, outage: None }
    }

    pub fn has(&mut self, key: &Key) -> bool {
        matches!(self.blocks.get(key), Some(Held::Whole(_)))
            || self.spill.as_mut().is_some_and(|spill| spill.get(key).is_some())
    }

    /// Whether a short read of `range` that has missed should fetch only that. If so, it is staked.
    pub fn takes_a_part(&mut self, key @ (path, index, origin): &Key, range: &Range<u64>) -> bool {
        let goes_on = range.start.is_multiple_of(BLOCK_BYTES)
            && (*index == 0 || self.has(&(path.clone(), index - 1, *origin)));
        let is_popular = matches!(
            self.blocks.get(key),
            Some(Held::Parts(parts)) if parts.call_for_the_whole(range.start)
        );
        !goes_on && !is_popular && self.allowance.take(Stake::Part)
    }

    /// Keeps what a unit has paid for.
    pub fn keep(&mut self, key: Key, held: Held) {
        self.allowance.on_unit_spent();
        let weight = match &held {
            Held::Whole(block) => block.bytes.len().max(MIN_WEIGHT),
            Held::Parts(parts) => parts.bytes() + key.0.as_str().len() + size_of::<(Key, Held)>(),
        };
        self.blocks.keep(key, held, weight);
    }

    /// Gives the slots of the blocks that it pushes out to the disk.
    pub fn shrink_to(&mut self, bytes: usize) -> Vec<Arc<Slot>> {
        let spill = |(key, held)| match held {
            Held::Whole(block) if block.unread.load(Ordering::Relaxed) != 0 => {
                self.spill.as_mut()?.admit(key, block.bytes)
            }
            _ => None,
        };
        self.blocks.shrink_to(bytes).into_iter().filter_map(spill).collect()
    }
}

impl Block {
    pub fn new(entry: FileEntry, bytes: Bytes) -> Self {
        Self { entry, unread: Arc::new(AtomicU64::new(stretches(&(0..bytes.len())))), bytes }
    }

    /// `None` if it is shorter than its file's entry says.
    pub fn read(&self, range: &Range<u64>) -> Option<Bytes> {
        let range = in_block(range);
        self.unread.fetch_and(!stretches(&range), Ordering::Relaxed);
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
