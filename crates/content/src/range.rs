//! Ranges of a file, and their proofs.
//!
//! A reply holds the whole blocks that the range touches, then the hash of each subtree beside
//! them, from left to right. Nothing that the holder can compute is sent.

use std::ops::Range;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::codec::Reader;
use crate::shape::{Span, Value};
use crate::source::Fault;
use crate::verified_tree::{ReadAt, VerifiedTree};
use crate::{BadProof, FileEntry};

/// The unit in which file bytes are proven. A reply is widened to whole blocks.
pub const BLOCK_BYTES: u64 = 4096;

/// The blocks in a leaf of a stored tree: the fewest that fill BLAKE3's widest SIMD.
pub(crate) const LEAF_BLOCKS: u64 = 4;

const USUAL_SIBLINGS: usize = 32;

/// The whole blocks that a read needs.
pub(crate) struct Blocks {
    file: FileEntry,
    span: Span,
    /// The part of their bytes that was asked for.
    pub wanted: Range<usize>,
}

impl Blocks {
    /// `None` if the read, clipped at the end of the file, has no bytes.
    pub fn touched_by(file: FileEntry, offset: u64, length: u32) -> Option<Self> {
        let end = offset.saturating_add(length.into()).min(file.size);
        (offset < end).then(|| {
            let span = Span { start: offset / BLOCK_BYTES, end: end.div_ceil(BLOCK_BYTES) };
            let first = span.start * BLOCK_BYTES;
            Self { file, span, wanted: (offset - first) as usize..(end - first) as usize }
        })
    }

    /// The offset and length of the read.
    pub fn range(&self) -> (u64, u32) {
        (self.span.start * BLOCK_BYTES + self.wanted.start as u64, self.wanted.len() as u32)
    }

    pub fn span(&self) -> Span {
        self.span
    }

    /// Visits the subtrees whose values follow the blocks in a reply.
    pub fn for_each_sibling(&self, mut visit: impl FnMut(Span)) {
        let visited = self.each_sibling(self.top(), &mut |node| {
            visit(node);
            Ok(())
        });
        visited.expect("no visit fails");
    }

    /// Appends the blocks and their proof, having checked both against the file's hash.
    ///
    /// `read` reads the file and `stored` its tree. That ends at leaves, so a leaf at the edge of the
    /// range is read whole the first time.
    pub fn write(
        &self,
        checked: &VerifiedTree,
        read: impl ReadAt,
        stored: impl ReadAt,
        out: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        let leaves = self.span.in_units_of(LEAF_BLOCKS);
        let (edges, mut loaded) = ([leaves.start, leaves.end - 1], self.span);
        edges.into_iter().for_each(|edge| checked.prefetch(edge));
        for edge in edges {
            if self.cuts(self.blocks_of(edge)) && !checked.can_cut(edge, &stored)? {
                loaded = loaded.hull(self.blocks_of(edge));
            }
        }

        let (start, length) = (out.len(), self.within(loaded, loaded).end);
        out.reserve(length + USUAL_SIBLINGS * size_of::<Value>());
        out.resize(start + length, 0);
        self.load(loaded, checked, read, &stored, &mut out[start..])?;
        let sent = self.within(loaded, self.span);
        out.truncate(start + sent.end);
        out.drain(start..start + sent.start);
        self.prove(checked, &stored, out)
    }

    /// Fills `bytes` with the `loaded` blocks, and checks them.
    fn load(
        &self,
        loaded: Span,
        checked: &VerifiedTree,
        read: impl ReadAt,
        stored: &impl ReadAt,
        bytes: &mut [u8],
    ) -> Result<(), Fault> {
        read(loaded.start * BLOCK_BYTES, bytes)?;
        let leaves = loaded.in_units_of(LEAF_BLOCKS);
        (leaves.start..leaves.end).try_for_each(|leaf| {
            let all = self.blocks_of(leaf);
            let part = Span { start: all.start.max(loaded.start), end: all.end.min(loaded.end) };
            let bytes = &bytes[self.within(loaded, part)];
            if part != all {
                checked.check_part(part.start, bytes, stored)
            } else if self.cuts(all) {
                checked.check_to_cut(leaf, bytes, stored)
            } else {
                checked.check_leaf(leaf, bytes, stored)
            }
        })
    }

    fn prove(
        &self,
        checked: &VerifiedTree,
        stored: &impl ReadAt,
        out: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        // Finding all the values before copying any lets their cache misses overlap.
        let mut siblings = Vec::with_capacity(USUAL_SIBLINGS);
        let mut find = |node| checked.value(node, stored).map(|value| siblings.push(value));
        self.each_sibling(self.top(), &mut find)?;
        siblings.into_iter().for_each(|value| out.extend_from_slice(value));
        Ok(())
    }

    /// Checks what [`Self::write`] appended.
    pub fn check(&self, body: &mut Reader) -> Result<(), BadProof> {
        let bytes = body.take(self.within(self.span, self.span).end)?;
        if self.fold(self.top(), bytes, &mut |_| body.array())? != self.file.hash.0 {
            return Err(BadProof("its bytes do not match the file's hash"));
        }
        Ok(())
    }

    /// Where the bytes of `part` lie among those of `whole`.
    fn within(&self, whole: Span, part: Span) -> Range<usize> {
        let offset = |block: u64| block.saturating_mul(BLOCK_BYTES).min(self.file.size);
        let at = |block| (offset(block) - offset(whole.start)) as usize;
        at(part.start)..at(part.end)
    }

    fn top(&self) -> Span {
        Span::top(self.file.size.div_ceil(BLOCK_BYTES))
    }

    fn blocks_of(&self, leaf: u64) -> Span {
        Span { start: leaf * LEAF_BLOCKS, end: self.top().end.min((leaf + 1) * LEAF_BLOCKS) }
    }

    /// Whether some of `node` lies outside the range.
    fn cuts(&self, node: Span) -> bool {
        node.start < self.span.start || self.span.end < node.end
    }

    fn misses(&self, node: Span) -> bool {
        node.end <= self.span.start || self.span.end <= node.start
    }

    /// Visits the subtrees beside the range, in the order in which [`Self::fold`] takes them.
    fn each_sibling(
        &self,
        node: Span,
        visit: &mut impl FnMut(Span) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        match node.children() {
            _ if self.misses(node) => visit(node),
            Some((left, right)) if self.cuts(node) => {
                self.each_sibling(left, visit)?;
                self.each_sibling(right, visit)
            }
            _ => Ok(()),
        }
    }

    /// The value of `node`. A subtree inside the range is hashed in one call, which lets BLAKE3
    /// fill its SIMD lanes.
    fn fold<E>(
        &self,
        node: Span,
        bytes: &[u8],
        sibling: &mut impl FnMut(Span) -> Result<Value, E>,
    ) -> Result<Value, E> {
        if self.misses(node) {
            return sibling(node);
        }
        let is_top = node == self.top();
        match node.children() {
            Some((left, right)) if self.cuts(node) => {
                let left = self.fold(left, bytes, sibling)?;
                Ok(merge(&left, &self.fold(right, bytes, sibling)?, is_top))
            }
            _ if is_top => Ok(blake3::hash(bytes).into()),
            _ => Ok(subtree(node.start * BLOCK_BYTES, &bytes[self.within(self.span, node)])),
        }
    }
}

/// The value of the subtree that starts at `offset` and is not the whole file.
pub(crate) fn subtree(offset: u64, bytes: &[u8]) -> Value {
    blake3::Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root()
}

/// The parent of two subtrees, which at the top is the file's hash.
pub(crate) fn merge(left: &Value, right: &Value, is_top: bool) -> Value {
    if is_top {
        merge_subtrees_root(left, right, Mode::Hash).into()
    } else {
        merge_subtrees_non_root(left, right, Mode::Hash)
    }
}
