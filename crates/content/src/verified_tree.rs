//! What a peer has already checked against a file's hash, kept so that the next check is cheap.
//!
//! A tile of the stored tree is hashed up to the file's hash once, and then trusted from memory. A
//! leaf of the file is hashed with BLAKE3 once, and then recognised by its [`BlockMac`]s. File bytes are
//! never kept: every read takes them from the file, and checks them.

use std::hint::black_box;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::block_mac::BlockMac;
use crate::file_tree::{FileTree, TILE_LEAVES, Tile};
use crate::range::{LEAF_BLOCKS, merge, subtree};
use crate::shape::{Span, Value};
use crate::source::Fault;
use crate::{BLOCK_BYTES, FileEntry};

const BLOCKS: usize = LEAF_BLOCKS as usize;

static MEMORY_USED: AtomicUsize = AtomicUsize::new(0);

/// Reads from a file or its stored tree: fills a buffer from an offset.
pub(crate) trait ReadAt: Fn(u64, &mut [u8]) -> Result<(), Fault> {}
impl<F: Fn(u64, &mut [u8]) -> Result<(), Fault>> ReadAt for F {}

/// The checked parts of one file's tree. It hands out only values that lead to the file's hash.
pub(crate) struct VerifiedTree {
    file: FileEntry,
    tree: FileTree,
    tiles: Counted<OnceLock<VerifiedTile>>,
}

struct VerifiedTile {
    places: Counted<Value>,
    /// Of each leaf that was read whole. Empty above the lowest tier.
    macs: Counted<OnceLock<BlockMac>>,
    /// Unset until a read starts or ends inside one of its leaves.
    cuts: OnceLock<Counted<OnceLock<CutLeaf>>>,
}

/// What it takes to check and prove some blocks of a leaf without the rest.
struct CutLeaf {
    macs: [BlockMac; BLOCKS],
    /// The tree from the leaf down to its blocks, which is not stored.
    places: [Value; 2 * BLOCKS - 1],
}

/// Items that count towards [`VerifiedTree::memory_used`].
struct Counted<T>(Box<[T]>);

impl VerifiedTree {
    /// Nothing of `file` is checked yet.
    pub fn new(file: FileEntry) -> Self {
        let tree = FileTree::of(file.size);
        Self { file, tree, tiles: Counted::unset(tree.tiles()) }
    }

    /// Bytes held for all files of this process: 0.5% of each MiB that was read in whole leaves,
    /// and 2.3% of any other.
    pub fn memory_used() -> usize {
        MEMORY_USED.load(Relaxed)
    }

    pub fn file(&self) -> FileEntry {
        self.file
    }

    /// Whether some blocks of `leaf` can be checked and proven without reading the rest.
    pub fn can_cut(&self, leaf: u64, stored: &impl ReadAt) -> Result<bool, Fault> {
        Ok(self.cut(leaf, stored)?.is_some())
    }

    /// Touches what a range that starts or ends in `leaf` will need, so that the cache misses
    /// overlap. One by one they take an eighth of a short read's time.
    pub fn prefetch(&self, leaf: u64) {
        let tile = self.tree.tile_of_leaf(leaf);
        let Some(checked) = self.tiles.0[tile.number].get() else { return };
        let index = (leaf - tile.below.start) as usize;
        for level in 0..TILE_LEAVES.ilog2() {
            let sibling = ((index >> level ^ 1) << (level + 1)) + (1 << level) - 1;
            black_box(checked.places.0.get(sibling).map(|value| value[0] ^ value[31]));
        }
        if let Some(cut) = checked.cuts.get().and_then(|cuts| cuts.0[index].get()) {
            black_box((cut.macs[0], cut.places.each_ref().map(|value| value[0])));
        }
    }

    /// Checks `bytes`, which are all of `leaf`.
    pub fn check_leaf(&self, leaf: u64, bytes: &[u8], stored: &impl ReadAt) -> Result<(), Fault> {
        let (tile, index) = self.tile_of(leaf, stored)?;
        let slot = &tile.macs.0[index];
        if let Some(known) = slot.get() {
            return unchanged(*known == BlockMac::of(bytes));
        }
        let offset = leaf * LEAF_BLOCKS * BLOCK_BYTES;
        unchanged(self.tree.hash_leaves(offset, bytes).eq([tile.places.0[2 * index]]))?;
        slot.get_or_init(|| BlockMac::of(bytes));
        Ok(())
    }

    /// Like [`Self::check_leaf`], for a leaf of several blocks. Then [`Self::can_cut`] holds.
    pub fn check_to_cut(&self, leaf: u64, bytes: &[u8], stored: &impl ReadAt) -> Result<(), Fault> {
        let (tile, index) = self.tile_of(leaf, stored)?;
        let (cut, value) = CutLeaf::new(leaf, bytes, self.tree.top() == Span::top(1));
        unchanged(value == tile.places.0[2 * index])?;
        tile.cuts.get_or_init(|| Counted::unset(tile.macs.0.len())).0[index].get_or_init(|| cut);
        Ok(())
    }

    /// Checks `bytes`, which start at block `first` and lie in one leaf. Needs [`Self::can_cut`].
    pub fn check_part(&self, first: u64, bytes: &[u8], stored: &impl ReadAt) -> Result<(), Fault> {
        let cut = self.cut(first / LEAF_BLOCKS, stored)?.expect("a cut leaf was checked first");
        let mut known = cut.macs[(first % LEAF_BLOCKS) as usize..].iter();
        let mut macs = bytes.chunks(BLOCK_BYTES as usize).map(BlockMac::of);
        unchanged(macs.all(|mac| known.next() == Some(&mac)))
    }

    /// The value of `node`, counted in blocks. One inside a leaf needs [`Self::can_cut`].
    pub fn value(&self, node: Span, stored: &impl ReadAt) -> Result<&Value, Fault> {
        let leaves = node.in_units_of(LEAF_BLOCKS);
        let first = leaves.start * LEAF_BLOCKS;
        let last = (leaves.end * LEAF_BLOCKS).min(self.file.size.div_ceil(BLOCK_BYTES));
        if node == (Span { start: first, end: last }) {
            return self.stored_value(leaves, stored);
        }
        let cut = self.cut(leaves.start, stored)?.expect("a cut leaf was checked first");
        let place = Span { start: node.start - first, end: node.end - first }.place();
        Ok(&cut.places[place as usize])
    }

    fn stored_value(&self, leaves: Span, stored: &impl ReadAt) -> Result<&Value, Fault> {
        if leaves == self.tree.top() {
            return Ok(&self.file.hash.0);
        }
        let (tile, place) = self.tree.locate(leaves);
        Ok(&self.tile(tile, stored)?.places.0[place])
    }

    fn cut(&self, leaf: u64, stored: &impl ReadAt) -> Result<Option<&CutLeaf>, Fault> {
        let (tile, index) = self.tile_of(leaf, stored)?;
        Ok(tile.cuts.get().and_then(|cuts| cuts.0[index].get()))
    }

    /// The tile that holds `leaf`, and which of its leaves that is.
    fn tile_of(&self, leaf: u64, stored: &impl ReadAt) -> Result<(&VerifiedTile, usize), Fault> {
        let tile = self.tree.tile_of_leaf(leaf);
        Ok((self.tile(tile, stored)?, (leaf - tile.below.start) as usize))
    }

    #[inline]
    fn tile(&self, tile: Tile, stored: &impl ReadAt) -> Result<&VerifiedTile, Fault> {
        self.tiles.0[tile.number].get().map_or_else(|| self.load(tile, stored), Ok)
    }

    #[cold]
    fn load(&self, tile: Tile, stored: &impl ReadAt) -> Result<&VerifiedTile, Fault> {
        let places = tile.load(*self.stored_value(tile.below, stored)?, stored)?;
        let macs = Counted::unset(if tile.is_lowest() { places.len().div_ceil(2) } else { 0 });
        let checked =
            VerifiedTile { places: Counted::new(places.into()), macs, cuts: OnceLock::new() };
        Ok(self.tiles.0[tile.number].get_or_init(|| checked))
    }
}

impl CutLeaf {
    /// Hashes `bytes`, the two or more blocks of `leaf`. Also returns the leaf's value.
    fn new(leaf: u64, bytes: &[u8], is_whole_file: bool) -> (Self, Value) {
        let mut cut = Self { macs: Default::default(), places: Default::default() };
        let blocks = bytes.chunks(BLOCK_BYTES as usize);
        let top = Span::top(blocks.len() as u64);
        for (index, block) in blocks.enumerate() {
            let offset = (leaf * LEAF_BLOCKS + index as u64) * BLOCK_BYTES;
            (cut.macs[index], cut.places[2 * index]) =
                (BlockMac::of(block), subtree(offset, block));
        }
        let parent = |node, left: &_, right: &_| merge(left, right, is_whole_file && node == top);
        let value = top.fill(&mut cut.places, &parent);
        (cut, value)
    }
}

impl<T> Counted<T> {
    fn new(items: Box<[T]>) -> Self {
        MEMORY_USED.fetch_add(size_of_val(&*items), Relaxed);
        Self(items)
    }
}

impl<T> Counted<OnceLock<T>> {
    fn unset(count: usize) -> Self {
        Self::new((0..count).map(|_| OnceLock::new()).collect())
    }
}

impl<T> Drop for Counted<T> {
    fn drop(&mut self) {
        MEMORY_USED.fetch_sub(size_of_val(&*self.0), Relaxed);
    }
}

fn unchanged(matches: bool) -> Result<(), Fault> {
    if matches { Ok(()) } else { Err(Fault::damaged("its bytes have changed")) }
}
