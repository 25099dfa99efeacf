//! The shape of every hash tree here, which is BLAKE3's: a node's left child takes the largest
//! power of two of its leaves that leaves some for the right.

use std::ops::Range;

/// The value of one node.
pub(crate) type Value = [u8; 32];
pub(crate) const VALUE_BYTES: u64 = 32;

/// A node, named by the leaves `start..end` below it. Never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl Span {
    /// The top of a tree with `leaves` leaves.
    pub fn top(leaves: u64) -> Self {
        Self { start: 0, end: leaves }
    }

    /// The left and right child, or `None` for a leaf.
    pub fn children(self) -> Option<(Self, Self)> {
        let middle = self.start + (1 << (self.end - self.start - 1).checked_ilog2()?);
        Some((Self { end: middle, ..self }, Self { start: middle, ..self }))
    }

    /// The leaves from the first of either to the last of either.
    pub fn hull(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    /// The runs of `unit` leaves that it touches. `unit` is a power of two.
    pub fn in_units_of(self, unit: u64) -> Self {
        let shift = unit.trailing_zeros();
        Self { start: self.start >> shift, end: ((self.end - 1) >> shift) + 1 }
    }

    /// Its leaves that lie in run `number`, of the runs of `unit` leaves.
    pub fn part_in(self, number: u64, unit: u64) -> Self {
        Self { start: self.start.max(number * unit), end: self.end.min((number + 1) * unit) }
    }

    /// Where the bytes of `part` lie among its own, in a file of `size` whose leaves have `leaf_bytes`.
    pub fn bytes_of(self, part: Self, leaf_bytes: u64, size: u64) -> Range<usize> {
        let offset = |leaf: u64| leaf.saturating_mul(leaf_bytes).min(size);
        let at = |leaf| (offset(leaf) - offset(self.start)) as usize;
        at(part.start)..at(part.end)
    }

    /// The largest nodes that hold none of its leaves, from left to right, in a tree of `leaves`.
    pub fn siblings(self, leaves: u64) -> impl Iterator<Item = Self> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let start = if next == self.start { self.end } else { next };
            next = match start {
                _ if start >= leaves => return None,
                _ if start < self.start => start + (1 << (self.start - start).ilog2()),
                _ => leaves.min(start + (1 << start.trailing_zeros())),
            };
            Some(Self { start, end: next })
        })
    }

    /// The node's place when the tree is laid out in order: leaves at even places, and each parent
    /// between its children. A tree of n leaves fills 2n - 1 places.
    pub fn place(self) -> u64 {
        self.children().map_or(2 * self.start, |(left, _)| 2 * left.end - 1)
    }

    /// Computes the parents at and below this node, given the leaves in their `places`.
    pub fn fill(
        self,
        places: &mut [Value],
        merge: &impl Fn(Self, &Value, &Value) -> Value,
    ) -> Value {
        if let Some((left, right)) = self.children() {
            let (left, right) = (left.fill(places, merge), right.fill(places, merge));
            places[self.place() as usize] = merge(self, &left, &right);
        }
        places[self.place() as usize]
    }
}

/// The unit in which file bytes are proven, which is BLAKE3's chunk. A reply is widened to whole blocks.
pub const BLOCK_BYTES: u64 = blake3::CHUNK_LEN as u64;
