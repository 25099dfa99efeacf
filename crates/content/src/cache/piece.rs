//! Parts of files, each of which can be checked and proven without the rest of its file.
//!
//! A mirror that holds only what was read keeps a file in *pieces*. A piece is stored as the reply
//! to a read of just that piece, so whatever comes back from a disk is checked like a reply.

use std::ops::Range;

use bytes::Bytes;
use countdown_model::{Hash, SharePath};

use crate::block_mac::BlockMac;
use crate::codec::Reader;
use crate::range::{Blocks, merge, subtree};
use crate::shape::{Span, Value};
use crate::source::Fault;
use crate::{BLOCK_BYTES, BadProof, FileEntry};

/// Every piece but a file's last has this size.
pub const PIECE_BYTES: u64 = 64 << 10;
const PIECE_BLOCKS: u64 = PIECE_BYTES / BLOCK_BYTES;

/// What is known of a piece that has matched its file's hash. It holds none of the file's bytes.
pub struct Piece {
    blocks: Span,
    /// The piece's own tree, down to its blocks.
    places: Box<[Value]>,
    macs: Box<[BlockMac]>,
    /// The subtrees beside it, from left to right, each with its first block.
    beside: Box<[(u64, Value)]>,
}

/// The numbers of the pieces that a read touches.
pub fn pieces_touched(file: &FileEntry, offset: u64, length: u32) -> Range<u64> {
    let end = offset.saturating_add(length.into()).min(file.size);
    if offset < end { offset / PIECE_BYTES..end.div_ceil(PIECE_BYTES) } else { 0..0 }
}

/// Splits a reply that starts with the proof of its file's entry. Returns the entry, that proof, and
/// the rest unchecked. The proof alone is the reply to a read of no bytes.
pub fn split_entry(
    root: Hash,
    path: &SharePath,
    mut body: Bytes,
) -> Result<(FileEntry, Bytes, Bytes), BadProof> {
    let mut reader = Reader(&body);
    let entry = crate::verify::check_entry(root, path, &mut reader)?;
    let rest = body.split_off(body.len() - reader.0.len());
    Ok((entry, body, rest))
}

/// Checks the reply to a read of the whole `pieces`, by a holder who knows the entry. Those past the
/// end of the file are left out. Returns each piece, and where its bytes lie in `body`.
pub fn verify_pieces(
    file: &FileEntry,
    pieces: Range<u64>,
    body: &[u8],
) -> Result<Vec<(Piece, Range<usize>)>, BadProof> {
    let (mut reader, first) = (Reader(body), pieces.start.saturating_mul(PIECE_BYTES));
    let end = pieces.end.saturating_mul(PIECE_BYTES).min(file.size);
    if first >= end {
        return reader.finish().map(|()| Vec::new());
    }
    let bytes = reader.take((end - first) as usize)?;
    let top = Span::top(file.size.div_ceil(BLOCK_BYTES));
    let read = Span { start: first / BLOCK_BYTES, end: end.div_ceil(BLOCK_BYTES) };
    let mut splitter = Splitter { top, read, bytes, proof: reader, pieces: Vec::new() };
    if splitter.fold(top)? != file.hash.0 {
        return Err(BadProof("its bytes do not match the file's hash"));
    }
    splitter.proof.finish()?;
    let finish = |(mut piece, mut beside, at): Unfinished| {
        beside.sort_unstable_by_key(|(start, _)| *start);
        piece.beside = beside.into();
        (piece, at)
    };
    Ok(splitter.pieces.into_iter().map(finish).collect())
}

/// Appends the bytes and proof for a read, from the `pieces` that it [touches](pieces_touched).
/// `read` fills a buffer from an offset within the piece at an index of `pieces`. A fault comes with
/// the index of its piece.
pub fn write_from_pieces(
    file: &FileEntry,
    (offset, length): (u64, u32),
    pieces: &[&Piece],
    mut read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), Fault>,
    out: &mut Vec<u8>,
) -> Result<(), (usize, Fault)> {
    let Some(wanted) = Blocks::touched_by(*file, offset, length) else { return Ok(()) };
    let span = wanted.span();
    for (index, piece) in pieces.iter().enumerate() {
        let (first, end) = (span.start.max(piece.blocks.start), span.end.min(piece.blocks.end));
        let (start, skipped) = (out.len(), first - piece.blocks.start);
        out.resize(start + ((end * BLOCK_BYTES).min(file.size) - first * BLOCK_BYTES) as usize, 0);
        read(index, skipped * BLOCK_BYTES, &mut out[start..]).map_err(|fault| (index, fault))?;
        let macs = out[start..].chunks(BLOCK_BYTES as usize).map(BlockMac::of);
        if !macs.zip(&piece.macs[skipped as usize..]).all(|(mac, known)| mac == *known) {
            return Err((index, Fault::damaged("its bytes have changed")));
        }
    }
    let (first, last) = (pieces[0], pieces[pieces.len() - 1]);
    wanted.for_each_sibling(|node| {
        out.extend(if node.start < span.start { first.value(node) } else { last.value(node) })
    });
    Ok(())
}

impl Piece {
    /// Its place in the file, counted in pieces.
    pub fn number(&self) -> u64 {
        self.blocks.start / PIECE_BLOCKS
    }

    /// The stored form of the piece, whose bytes are `bytes`.
    pub fn record(&self, bytes: &[u8]) -> Vec<u8> {
        let mut record = Vec::with_capacity(bytes.len() + self.beside.len() * size_of::<Value>());
        record.extend_from_slice(bytes);
        self.beside.iter().for_each(|(_, value)| record.extend_from_slice(value));
        record
    }

    /// The value of a subtree inside the piece or beside it.
    fn value(&self, node: Span) -> &Value {
        match node.start.checked_sub(self.blocks.start).filter(|_| node.end <= self.blocks.end) {
            Some(start) => {
                &self.places[Span { start, end: node.end - self.blocks.start }.place() as usize]
            }
            None => {
                let found = self.beside.binary_search_by_key(&node.start, |(start, _)| *start);
                &self.beside[found.expect("a range's siblings are those of its edges")].1
            }
        }
    }
}

/// A piece, the subtrees that have been found beside it so far, and where its bytes are.
type Unfinished = (Piece, Vec<(u64, Value)>, Range<usize>);

/// Hashes a reply once, and keeps what each of its pieces needs.
struct Splitter<'a> {
    top: Span,
    read: Span,
    bytes: &'a [u8],
    proof: Reader<'a>,
    pieces: Vec<Unfinished>,
}

impl Splitter<'_> {
    fn fold(&mut self, node: Span) -> Result<Value, BadProof> {
        if node.end <= self.read.start || self.read.end <= node.start {
            return Ok(self.proof.array()?);
        }
        let Some((left, right)) = node.children().filter(|_| node.end - node.start > PIECE_BLOCKS)
        else {
            return Ok(self.hash_piece(node));
        };
        let before = self.pieces.len();
        let left_value = self.fold(left)?;
        let middle = self.pieces.len();
        let right_value = self.fold(right)?;
        let (on_left, on_right) = self.pieces[before..].split_at_mut(middle - before);
        on_left.iter_mut().for_each(|(_, beside, _)| beside.push((right.start, right_value)));
        on_right.iter_mut().for_each(|(_, beside, _)| beside.push((left.start, left_value)));
        Ok(merge(&left_value, &right_value, node == self.top))
    }

    fn hash_piece(&mut self, blocks: Span) -> Value {
        let at = |block: u64| ((block - self.read.start) * BLOCK_BYTES) as usize;
        let within = at(blocks.start)..at(blocks.end).min(self.bytes.len());
        let (bytes, own) = (&self.bytes[within.clone()], Span::top(blocks.end - blocks.start));
        let mut places = vec![Value::default(); 2 * own.end as usize - 1];
        for (index, block) in bytes.chunks(BLOCK_BYTES as usize).enumerate() {
            places[2 * index] = match self.top.end {
                1 => blake3::hash(block).into(),
                _ => subtree((blocks.start + index as u64) * BLOCK_BYTES, block),
            };
        }
        let is_file = blocks == self.top;
        let value = own.fill(&mut places, &|node, l, r| merge(l, r, is_file && node == own));
        let macs = bytes.chunks(BLOCK_BYTES as usize).map(BlockMac::of).collect();
        let piece = Piece { blocks, places: places.into(), macs, beside: Box::default() };
        self.pieces.push((piece, Vec::new(), within));
        value
    }
}
