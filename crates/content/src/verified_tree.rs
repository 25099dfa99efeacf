//! What a peer has already checked against a file's hash, kept so that the next check is cheap.
//!
//! A tile of the stored tree is hashed up to the file's hash once, and then trusted from memory. A
//! leaf of the file is hashed with BLAKE3 once, and then recognised by its [`BlockMac`]s. File bytes are
//! never kept: every read takes them from the file, and checks them.

use std::hint::black_box;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::FileEntry;
use crate::block_mac::BlockMac;
use crate::fault::Fault;
use crate::file_tree::{FileTree, LEAF_BYTES, ReadAt, TILE_LEAVES, Tile};
use crate::range::Blocks;
use crate::sectors::{SECTOR_BYTES, Sectors};
use crate::shape::{Span, Value};

const LEAF_SECTORS: u64 = LEAF_BYTES / SECTOR_BYTES;

static MEMORY_USED: AtomicUsize = AtomicUsize::new(0);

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

/// What it takes to check and prove some sectors of a leaf without the rest.
type CutLeaf = Sectors<{ LEAF_SECTORS as usize }, { 2 * LEAF_SECTORS as usize - 1 }>;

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

    /// Appends `blocks` and their proof, having checked both against the file's hash.
    ///
    /// `read` reads the file and `stored` its tree. That ends at leaves, so a leaf at the edge of the
    /// range is read whole the first time.
    pub fn write(
        &self,
        blocks: &Blocks,
        read: impl ReadAt,
        stored: impl ReadAt,
        out: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        let wanted = blocks.sectors();
        let leaves = wanted.in_units_of(LEAF_SECTORS);
        let (edges, mut loaded) = ([leaves.start, leaves.end - 1], wanted);
        let is_cut = |leaf| wanted.part_in(leaf, LEAF_SECTORS) != self.sectors_of(leaf);
        edges.into_iter().for_each(|edge| self.prefetch(edge));
        for edge in edges {
            if is_cut(edge) && self.cut(edge, &stored)?.is_none() {
                loaded = loaded.hull(self.sectors_of(edge));
            }
        }
        let load = |bytes: &mut [u8]| {
            read(loaded.start * SECTOR_BYTES, bytes)?;
            (leaves.start..leaves.end).try_for_each(|leaf| {
                let part = loaded.part_in(leaf, LEAF_SECTORS);
                let bytes = &bytes[loaded.bytes_of(part, SECTOR_BYTES, self.file.size)];
                match is_cut(leaf) {
                    true => self.check_cut(part.start, bytes, &stored),
                    false => self.check_whole(leaf, bytes, &stored),
                }
            })
        };
        blocks.write(loaded, load, |node| self.value(node, &stored), out)
    }

    fn sectors_of(&self, leaf: u64) -> Span {
        Span::top(self.file.size.div_ceil(SECTOR_BYTES)).part_in(leaf, LEAF_SECTORS)
    }

    /// Touches what a range that starts or ends in `leaf` will need, so that the cache misses
    /// overlap. One by one they take an eighth of a short read's time.
    fn prefetch(&self, leaf: u64) {
        let tile = self.tree.tile_of_leaf(leaf);
        let Some(checked) = self.tiles.0[tile.number].get() else { return };
        let index = (leaf - tile.below.start) as usize;
        for level in 0..TILE_LEAVES.ilog2() {
            let sibling = ((index >> level ^ 1) << (level + 1)) + (1 << level) - 1;
            black_box(checked.places.0.get(sibling).map(|value| value[0] ^ value[31]));
        }
        if let Some(cut) = checked.cut(index) {
            cut.prefetch();
        }
    }

    /// Checks `bytes`, which are all of `leaf`.
    fn check_whole(&self, leaf: u64, bytes: &[u8], stored: &impl ReadAt) -> Result<(), Fault> {
        let (tile, index) = self.tile_of(leaf, stored)?;
        let slot = &tile.macs.0[index];
        if let Some(known) = slot.get() {
            return Fault::unless_unchanged(*known == BlockMac::of(bytes));
        }
        if let Some(cut) = tile.cut(index) {
            cut.check(leaf * LEAF_SECTORS, bytes)?;
        } else {
            let hashed = self.tree.hash_leaves(leaf * LEAF_BYTES, bytes);
            Fault::unless_unchanged(hashed.eq([tile.places.0[2 * index]]))?;
        }
        slot.get_or_init(|| BlockMac::of(bytes));
        Ok(())
    }

    /// Checks `bytes`, which start at sector `first` and lie in one leaf. Unless that was cut before,
    /// they must be all of it.
    fn check_cut(&self, first: u64, bytes: &[u8], stored: &impl ReadAt) -> Result<(), Fault> {
        let (tile, index) = self.tile_of(first / LEAF_SECTORS, stored)?;
        if let Some(cut) = tile.cut(index) {
            return cut.check(first, bytes);
        }
        let (cut, value) = CutLeaf::hash(first * SECTOR_BYTES, bytes, self.file.size);
        Fault::unless_unchanged(value == tile.places.0[2 * index])?;
        tile.cuts.get_or_init(|| Counted::unset(tile.macs.0.len())).0[index].get_or_init(|| cut);
        Ok(())
    }

    /// The value of `node`, counted in sectors. If it lies inside a leaf, that must have been cut.
    fn value(&self, node: Span, stored: &impl ReadAt) -> Result<&Value, Fault> {
        let leaves = node.in_units_of(LEAF_SECTORS);
        if node == self.sectors_of(leaves.start).hull(self.sectors_of(leaves.end - 1)) {
            return self.stored_value(leaves, stored);
        }
        Ok(self.cut(leaves.start, stored)?.expect("a cut leaf was checked first").value(node))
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
        Ok(tile.cut(index))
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

impl VerifiedTile {
    fn cut(&self, index: usize) -> Option<&CutLeaf> {
        self.cuts.get()?.0[index].get()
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
