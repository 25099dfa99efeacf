//! The hashes inside one piece of 1 MiB, with which a reader locks the piece away and checks it later.

use crate::file_tree::GROUP_BYTES;
use crate::lanes;
use crate::shape::{BLOCK_BYTES, Value};

/// The height of a stretch above the blocks.
const STRETCH_HEIGHT: u32 = 4;

/// What a read from the start of a piece has proven of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PieceTree {
    offset: u64,
    length: u64,
    /// Of as many stretches as the read has shown.
    stretches: Vec<Value>,
    halves: Option<[Value; 2]>,
}

impl PieceTree {
    /// What one hash covers, and so the least that can be checked.
    pub const STRETCH_BYTES: usize = (BLOCK_BYTES as usize) << STRETCH_HEIGHT;

    /// The tree of a whole piece that starts at `offset`, whatever its `bytes` are. They are not empty.
    pub fn of(offset: u64, bytes: &[u8]) -> Self {
        let mut tree = Self::unknown(offset, bytes.len() as u64);
        let mut width = bytes.len().div_ceil(BLOCK_BYTES as usize);
        let [mut level, mut above] = [(); 2].map(|()| vec![Value::default(); width]);
        lanes::blocks(offset / BLOCK_BYTES, bytes, &mut level);
        for height in 0..(GROUP_BYTES / BLOCK_BYTES).ilog2() {
            tree.visit(height, &level[..width]);
            width = lanes::parents(&level[..width], false, &mut above);
            (level, above) = (above, level);
        }
        tree
    }

    /// For a read at `offset` of a file of `size`, if it starts a piece of several stretches.
    pub(crate) fn started_at(offset: u64, size: u64) -> Option<Self> {
        let length = (size - offset).min(GROUP_BYTES);
        let starts_one = offset.is_multiple_of(GROUP_BYTES) && length > Self::STRETCH_BYTES as u64;
        starts_one.then(|| Self::unknown(offset, length))
    }

    fn unknown(offset: u64, length: u64) -> Self {
        Self { offset, length, stretches: Vec::new(), halves: None }
    }

    /// Takes the `known` nodes at `height`, from the piece's first on.
    pub(crate) fn visit(&mut self, height: u32, known: &[Value]) {
        let width = self.length.div_ceil(BLOCK_BYTES << height) as usize;
        if height == STRETCH_HEIGHT {
            self.stretches = known[..width.min(known.len())].to_vec();
        }
        if width == 2 {
            self.halves = Some([known[0], known[1]]);
        }
    }

    /// The same for the same bytes, and for no others. Only a read of some of them reveals it: a listing
    /// or another piece's proof shows the hash above the two halves, and not those.
    pub fn secret(&self) -> Option<[u8; 32]> {
        Some(blake3::derive_key("countdown 2027 secret of a piece", self.halves?.as_flattened()))
    }

    /// Where the piece starts in its file, and its length.
    pub fn extent(&self) -> (u64, usize) {
        (self.offset, self.length as usize)
    }

    /// Whether `bytes` are whole stretches of the piece, from its stretch `first` on.
    pub fn has(&self, first: usize, bytes: &[u8]) -> bool {
        (first..).zip(bytes.chunks(Self::STRETCH_BYTES)).all(|(number, bytes)| {
            let offset = self.offset + (number * Self::STRETCH_BYTES) as u64;
            self.stretches.get(number) == Some(&lanes::subtree(offset, bytes))
        })
    }
}
