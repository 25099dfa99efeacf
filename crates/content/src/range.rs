//! Ranges of a file, and their proofs.
//!
//! A reply holds the whole blocks that the range touches, then the hash of each subtree beside
//! them, from left to right. Nothing that the holder can compute is sent.

use std::ops::Range;

use crate::codec::Reader;
use crate::lanes::{self, LANES};
use crate::sectors::{SECTOR_BLOCKS, SECTOR_BYTES};
use crate::shape::{BLOCK_BYTES, Span, Value};
use crate::{BadProof, FileEntry};

/// A file has under 2^54 blocks, and a range has at most one sibling on each side at each level.
const MAX_SIBLINGS: usize = 2 * 54;
/// Room for the siblings of nearly any range.
const USUAL_PROOF_BYTES: usize = 32 * size_of::<Value>();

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

    /// The sectors that the blocks touch.
    pub fn sectors(&self) -> Span {
        self.span.in_units_of(SECTOR_BLOCKS)
    }

    /// Appends the blocks and their proof.
    ///
    /// `load` fills a buffer with the sectors `loaded`, which include [`Self::sectors`], and checks them.
    /// `value` gives the checked value of a subtree beside those, counted in sectors.
    pub fn write<'a, E>(
        &self,
        loaded: Span,
        load: impl FnOnce(&mut [u8]) -> Result<(), E>,
        value: impl Fn(Span) -> Result<&'a Value, E>,
        out: &mut Vec<u8>,
    ) -> Result<(), E> {
        let (start, length) =
            (out.len(), loaded.bytes_of(loaded, SECTOR_BYTES, self.file.size).end);
        out.reserve(length + USUAL_PROOF_BYTES);
        out.resize(start + length, 0);
        load(&mut out[start..])?;

        let (first, end) = (loaded.start * SECTOR_BLOCKS, loaded.end * SECTOR_BLOCKS);
        let loaded = Span { start: first, end };
        let edges = Edges::hash(self, loaded, &out[start..]);
        let sent = self.within(loaded, self.span);
        out.truncate(start + sent.end);
        out.drain(start..start + sent.start);

        // Finding all the values before copying any lets their cache misses overlap.
        let (mut siblings, mut count) = ([&self.file.hash.0; MAX_SIBLINGS], 0);
        for node in self.span.siblings(self.file_blocks()) {
            siblings[count] = match edges.value(node) {
                Some(value) => value,
                None => value(node.in_units_of(SECTOR_BLOCKS))?,
            };
            count += 1;
        }
        siblings[..count].iter().for_each(|value| out.extend_from_slice(*value));
        Ok(())
    }

    /// Checks what [`Self::write`] appended. `visit` is as for [`climb`], from the level of blocks up.
    pub fn check_visiting(
        &self,
        body: &mut Reader,
        visit: impl FnMut(u32, u64, &[Value]),
    ) -> Result<(), BadProof> {
        let bytes = body.take(self.within(self.span, self.span).end)?;
        if self.file_blocks() == 1 {
            return require_hash(&self.file, blake3::hash(bytes).into());
        }
        let hash = |values: &mut [Value]| lanes::blocks(self.span.start, bytes, values);
        let top = climb(self.span, self.file_blocks(), hash, body, visit)?;
        require_hash(&self.file, top)
    }

    /// Where the bytes of `part` lie among those of `whole`.
    fn within(&self, whole: Span, part: Span) -> Range<usize> {
        whole.bytes_of(part, BLOCK_BYTES, self.file.size)
    }

    fn file_blocks(&self) -> u64 {
        self.file.size.div_ceil(BLOCK_BYTES)
    }
}

/// The siblings of a range that lie inside its two outermost sectors. No peer remembers those.
struct Edges {
    /// On each side, a single block and a pair.
    nodes: [Option<(Span, Value)>; 4],
}

impl Edges {
    /// `bytes` are those of the blocks `loaded`.
    fn hash(range: &Blocks, loaded: Span, bytes: &[u8]) -> Self {
        let (Span { start, end }, sectors) = (range.span, range.sectors());
        let first = sectors.start * SECTOR_BLOCKS;
        let last = (sectors.end * SECTOR_BLOCKS).min(range.file_blocks());
        let hash = |start, end, values: &mut [Value]| {
            lanes::blocks(start, &bytes[range.within(loaded, Span { start, end })], values);
        };
        let mut values = [Value::default(); LANES];
        // The blocks of one pass must be consecutive, so only a short range has both edges in one.
        let right_at = if first < start && end < last && last - first <= LANES as u64 {
            hash(first, last, &mut values);
            (end - first) as usize
        } else {
            hash(first, start, &mut values);
            hash(end, last, &mut values[LANES / 2..]);
            LANES / 2
        };
        let mut nodes = [None; 4];
        let inside = |node: &Span| first <= node.start && node.end <= last;
        for (slot, node) in nodes.iter_mut().zip(range.span.siblings(last).filter(inside)) {
            let at = match node.start.checked_sub(end) {
                Some(past) => right_at + past as usize,
                None => (node.start - first) as usize,
            };
            *slot = Some(match node.end - node.start {
                1 => (node, values[at]),
                _ => (node, lanes::merge(&values[at], &values[at + 1], false)),
            });
        }
        Self { nodes }
    }

    fn value(&self, node: Span) -> Option<&Value> {
        self.nodes.iter().flatten().find(|(own, _)| *own == node).map(|(_, value)| value)
    }
}

/// Computes a file's hash from a `run` of the `width` nodes of one level, and the `siblings` of that run.
///
/// `fill` puts the run's values at the front of a buffer. `visit` sees each level below the top: its
/// height above the run, the number of its first known node, and the known nodes. A level of one
/// node is the top already.
pub(crate) fn climb(
    run: Span,
    mut width: u64,
    fill: impl FnOnce(&mut [Value]),
    siblings: &mut Reader,
    mut visit: impl FnMut(u32, u64, &[Value]),
) -> Result<Value, BadProof> {
    let (mut start, mut count) = (run.start, (run.end - run.start) as usize);
    let mut on_left = siblings.take(start.count_ones() as usize * size_of::<Value>())?;
    // A level's nodes start at 1, which leaves room for a sibling on each side.
    let mut room = vec![Value::default(); count + 2 + count / 2 + 4];
    let (mut level, mut above) = room.split_at_mut(count + 2);
    fill(&mut level[1..]);
    for height in 0..width.next_power_of_two().ilog2() {
        let (mut known, end) = (1..1 + count, start + count as u64);
        if start % 2 == 1 {
            let (rest, sibling) =
                on_left.split_last_chunk().expect("there is one for each set bit");
            (on_left, level[0], known.start) = (rest, *sibling, 0);
        }
        if end % 2 == 1 && end < width {
            level[known.end] = siblings.array()?;
            known.end += 1;
        }
        visit(height, start & !1, &level[known.clone()]);
        count = lanes::parents(&level[known], width == 2, &mut above[1..]);
        (start, width, level, above) = (start / 2, width.div_ceil(2), above, level);
    }
    Ok(level[1])
}

pub(crate) fn require_hash(file: &FileEntry, found: Value) -> Result<(), BadProof> {
    if found != file.hash.0 {
        return Err(BadProof("its bytes do not match the file's hash"));
    }
    Ok(())
}
