//! What a peer remembers of bytes that it has hashed, so that it can serve some of them without the rest.
//!
//! It remembers by *sectors* of four blocks. Remembering every block would take four times the memory,
//! so a range's two outermost sectors are hashed again instead. See journal/block-size.md.

use crate::BLOCK_BYTES;
use crate::block_mac::BlockMac;
use crate::fault::Fault;
use crate::lanes;
use crate::shape::{Span, Value};

pub(crate) const SECTOR_BLOCKS: u64 = 4;
pub(crate) const SECTOR_BYTES: u64 = SECTOR_BLOCKS * BLOCK_BYTES;

/// A subtree of a file with at most `COUNT` sectors, which fill `PLACES` places.
pub(crate) struct Sectors<const COUNT: usize, const PLACES: usize> {
    macs: [BlockMac; COUNT],
    places: [Value; PLACES],
}

impl<const COUNT: usize, const PLACES: usize> Sectors<COUNT, PLACES> {
    /// Hashes the subtree's `bytes`, which start at `offset` in a file of `file_size`. Also returns
    /// its value. It vouches for nothing until that has been checked.
    pub fn hash(offset: u64, bytes: &[u8], file_size: u64) -> (Self, Value) {
        const { assert!(PLACES == 2 * COUNT - 1) };
        let mut own = Self { macs: [BlockMac::default(); COUNT], places: [[0; 32]; PLACES] };
        let sectors = bytes.chunks(SECTOR_BYTES as usize);
        let (count, is_file) = (sectors.len(), bytes.len() as u64 == file_size);
        own.macs.iter_mut().zip(sectors).for_each(|(mac, bytes)| *mac = BlockMac::of(bytes));
        if is_file && count == 1 {
            return (own, blake3::hash(bytes).into());
        }

        let mut levels = [[[Value::default(); SECTOR_BLOCKS as usize]; COUNT]; 2];
        let [mut level, mut above] = levels.each_mut().map(|level| level.as_flattened_mut());
        let mut width = bytes.len().div_ceil(BLOCK_BYTES as usize);
        lanes::blocks(offset / BLOCK_BYTES, bytes, level);
        for _ in 0..SECTOR_BLOCKS.ilog2() {
            width = lanes::parents(&level[..width], false, above);
            (level, above) = (above, level);
        }
        (0..count).for_each(|sector| own.places[2 * sector] = level[sector]);
        let value = lanes::fill(&mut own.places[..2 * count - 1], is_file);
        (own, value)
    }

    /// Checks `bytes`, which are whole sectors of this subtree, from the file's sector `first`.
    pub fn check(&self, first: u64, bytes: &[u8]) -> Result<(), Fault> {
        let mut known = self.macs[first as usize % COUNT..].iter();
        let mut macs = bytes.chunks(SECTOR_BYTES as usize).map(BlockMac::of);
        Fault::unless_unchanged(macs.all(|mac| known.next() == Some(&mac)))
    }

    /// The value of `node`, which lies in this subtree and is counted in the file's sectors.
    pub fn value(&self, node: Span) -> &Value {
        let first = node.start - node.start % COUNT as u64;
        &self.places[Span { start: node.start - first, end: node.end - first }.place() as usize]
    }

    /// Brings it into the processor's cache.
    pub fn prefetch(&self) {
        std::hint::black_box((self.macs[0], self.places.each_ref().map(|value| value[0])));
    }
}
