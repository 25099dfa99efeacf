//! A file's BLAKE3 tree down to leaves of 16 KiB, laid out so that a proof takes few reads.
//!
//! The tree is cut into tiers of six levels, and each tier into tiles: subtrees of 64 leaves, laid
//! out in order in 4 KiB. The tops of one tier's tiles are the leaves of the next. One edge of a
//! range needs one tile from each tier: two for a file of 64 MiB, four for one of 100 GB.
//! A file of one leaf has no tree.

use countdown_model::Hash;

use crate::fault::Fault;
use crate::lanes::{self, subtree};
use crate::shape::{Span, VALUE_BYTES, Value};

/// The fewest bytes that fill BLAKE3's widest SIMD.
pub(crate) const LEAF_BYTES: u64 = 16 << 10;
pub(crate) const TILE_LEAVES: u64 = 64;
const TILE_PLACES: u64 = 2 * TILE_LEAVES;
/// The file bytes below one tile of the lowest tier.
pub(crate) const GROUP_BYTES: u64 = TILE_LEAVES * LEAF_BYTES;

/// The layout of the tree of a file of some size.
#[derive(Clone, Copy)]
pub(crate) struct FileTree {
    leaves: u64,
}

/// A subtree that is stored in one piece.
#[derive(Clone, Copy)]
pub(crate) struct Tile {
    /// Among all tiles of the tree, from the lowest tier up.
    pub number: usize,
    /// Where it starts in the stored tree, in places.
    start: u64,
    /// The file's leaves below it.
    pub below: Span,
    tier: Tier,
}

#[derive(Clone, Copy)]
struct Tier {
    /// Where it starts in the stored tree, in places.
    start: u64,
    /// The number of its first tile.
    first_tile: u64,
    leaves: u64,
    /// The file's leaves below each of its own.
    unit: u64,
}

impl FileTree {
    pub fn of(size: u64) -> Self {
        Self { leaves: size.div_ceil(LEAF_BYTES) }
    }

    /// The length of the stored tree.
    pub fn stored_bytes(self) -> u64 {
        self.tiers().map(|tier| 2 * tier.leaves * VALUE_BYTES).sum()
    }

    /// Where the tile of a group starts in the stored tree. Past the last group, the upper tiers do.
    pub fn offset_of(self, group: u64) -> u64 {
        2 * self.leaves.min(group * TILE_LEAVES) * VALUE_BYTES
    }

    /// The values of the leaves in `bytes`, which start at `offset`, on the edge of a leaf.
    pub fn hash_leaves(self, offset: u64, bytes: &[u8]) -> impl Iterator<Item = Value> {
        let leaves = (offset..).step_by(LEAF_BYTES as usize).zip(bytes.chunks(LEAF_BYTES as usize));
        leaves.map(move |(offset, bytes)| match self.leaves {
            1 => blake3::hash(bytes).into(),
            _ => subtree(offset, bytes),
        })
    }

    /// Appends the tiles of the lowest tier for `leaves`, which start a group, and returns their
    /// tops for [`Self::finish`].
    pub fn write_groups(self, leaves: &[Value], tree: &mut Vec<u8>) -> Vec<Value> {
        if self.leaves <= 1 { leaves.to_vec() } else { write_tiles(leaves, self.leaves, tree) }
    }

    /// Appends the upper tiers, given the tops of all groups, and returns the file's hash.
    pub fn finish(mut tops: Vec<Value>, tree: &mut Vec<u8>) -> Hash {
        while tops.len() > 1 {
            tops = write_tiles(&tops, tops.len() as u64, tree);
        }
        Hash(tops.pop().unwrap_or_else(|| blake3::hash(&[]).into()))
    }

    /// How many tiles there are. A file of one leaf has one, which is not stored.
    pub fn tiles(self) -> usize {
        self.tiers().map(|tier| tier.leaves.div_ceil(TILE_LEAVES) as usize).sum::<usize>().max(1)
    }

    /// The node above all leaves.
    pub fn top(self) -> Span {
        Span::top(self.leaves)
    }

    /// The highest tile that holds `node`, which is not the top, and its place there.
    #[inline]
    pub fn locate(self, node: Span) -> (Tile, usize) {
        let fits = |tier: &Tier| {
            let on_edge = |leaf: u64| leaf & (tier.unit - 1) == 0;
            on_edge(node.start) && (on_edge(node.end) || node.end == self.leaves)
        };
        let tier = self.tiers().take_while(fits).last().expect("a file with siblings has a tree");
        let place = node.in_units_of(tier.unit).place();
        (self.tile(tier, place / TILE_PLACES), (place % TILE_PLACES) as usize)
    }

    /// The tile of the lowest tier that holds `leaf`.
    pub fn tile_of_leaf(self, leaf: u64) -> Tile {
        self.tile(self.lowest(), leaf / TILE_LEAVES)
    }

    fn tile(self, tier: Tier, index: u64) -> Tile {
        let width = tier.unit * TILE_LEAVES;
        let below = Span { start: index * width, end: self.leaves.min((index + 1) * width) };
        Tile {
            number: (tier.first_tile + index) as usize,
            start: tier.start + index * TILE_PLACES,
            below,
            tier,
        }
    }

    fn lowest(self) -> Tier {
        Tier { start: 0, first_tile: 0, leaves: self.leaves, unit: 1 }
    }

    fn tiers(self) -> impl Iterator<Item = Tier> {
        let above = |tier: &Tier| {
            Some(Tier {
                start: tier.start + 2 * tier.leaves,
                first_tile: tier.first_tile + tier.leaves.div_ceil(TILE_LEAVES),
                leaves: tier.leaves.div_ceil(TILE_LEAVES),
                unit: tier.unit * TILE_LEAVES,
            })
        };
        std::iter::successors(Some(self.lowest()), above).take_while(|tier| tier.leaves > 1)
    }
}

impl Tile {
    /// Whether its leaves are the file's.
    pub fn is_lowest(self) -> bool {
        self.tier.unit == 1
    }

    /// Its places, from the stored tree that `read` reads, if they lead to `top`.
    pub fn load(self, top: Value, read: &impl ReadAt) -> Result<Vec<Value>, Fault> {
        let leaves = (self.below.end - self.below.start).div_ceil(self.tier.unit);
        let mut places = vec![top; 2 * leaves as usize - 1];
        if leaves > 1 {
            read(self.start * VALUE_BYTES, places.as_flattened_mut())?;
        }
        if lanes::fill(&mut places, leaves == self.tier.leaves) != top {
            return Err(Fault::damaged("the hashes stored for it have changed"));
        }
        Ok(places)
    }
}

/// Appends two places for each of `leaves`, from a tier of `tier_leaves`, and returns the tiles' tops.
fn write_tiles(leaves: &[Value], tier_leaves: u64, tree: &mut Vec<u8>) -> Vec<Value> {
    let write_tile = |leaves: &[Value]| {
        let mut places: Vec<Value> = leaves.iter().flat_map(|leaf| [*leaf, [0; 32]]).collect();
        let top =
            lanes::fill(&mut places[..2 * leaves.len() - 1], leaves.len() as u64 == tier_leaves);
        tree.extend_from_slice(places.as_flattened());
        top
    };
    leaves.chunks(TILE_LEAVES as usize).map(write_tile).collect()
}

/// Reads from a file or its stored tree: fills a buffer from an offset.
pub(crate) trait ReadAt: Fn(u64, &mut [u8]) -> Result<(), Fault> {}

impl<F: Fn(u64, &mut [u8]) -> Result<(), Fault>> ReadAt for F {}
