//! Parts of files, each of which can be checked and proven without the rest of its file.
//!
//! A mirror that holds only what was read keeps a file in *pieces*. A piece is stored as the reply
//! to a read of just that piece, so whatever comes back from a disk is checked like a reply.

use std::ops::Range;

use bytes::Bytes;
use countdown_model::{Hash, SharePath};

use crate::codec::Reader;
use crate::fault::Fault;
use crate::range::{Blocks, climb, require_hash};
use crate::sectors::{SECTOR_BYTES, Sectors};
use crate::shape::{Span, Value};
use crate::{BadProof, FileEntry};

/// Every piece but a file's last has this size.
pub const PIECE_BYTES: u64 = 64 << 10;
const PIECE_SECTORS: u64 = PIECE_BYTES / SECTOR_BYTES;

/// What is known of a piece that has matched its file's hash. It holds none of the file's bytes.
pub struct Piece {
    number: u64,
    sectors: Sectors<{ PIECE_SECTORS as usize }, { 2 * PIECE_SECTORS as usize - 1 }>,
    /// The subtrees beside it, from left to right.
    beside: Vec<Value>,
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
    let (mut reader, width) = (Reader(body), file.size.div_ceil(PIECE_BYTES));
    let run = Span { start: pieces.start, end: pieces.end.min(width) };
    if run.start >= run.end {
        return reader.finish().map(|()| Vec::new());
    }
    let bytes_of = |part| run.bytes_of(part, PIECE_BYTES, file.size);
    let bytes = reader.take(bytes_of(run).end)?;
    let hash = |number| {
        let at = bytes_of(Span { start: number, end: number + 1 });
        let (sectors, value) = Sectors::hash(number * PIECE_BYTES, &bytes[at.clone()], file.size);
        let beside = Vec::with_capacity(width.next_power_of_two().ilog2() as usize);
        ((Piece { number, sectors, beside }, at), value)
    };
    let (mut pieces, values): (Vec<_>, Vec<_>) = (run.start..run.end).map(hash).unzip();
    let fill = |level: &mut [Value]| level[..values.len()].copy_from_slice(&values);
    let keep_siblings = |height: u32, first: u64, level: &[Value]| {
        for (piece, _) in &mut pieces {
            let sibling = (piece.number >> height) ^ 1;
            if let Some(value) = level.get((sibling - first) as usize) {
                let is_left = sibling.is_multiple_of(2);
                piece.beside.insert(if is_left { 0 } else { piece.beside.len() }, *value);
            }
        }
    };
    require_hash(file, climb(run, width, fill, &mut reader, keep_siblings)?)?;
    reader.finish()?;
    Ok(pieces)
}

/// Appends the bytes and proof for a read, from the pieces that it [touches](pieces_touched).
/// `piece` gives the one at an index among those, and `read` fills a buffer from an offset within it.
/// A fault comes with the index of its piece.
pub fn write_from_pieces<'a>(
    file: &FileEntry,
    (offset, length): (u64, u32),
    piece: impl Fn(usize) -> &'a Piece,
    read: impl Fn(usize, u64, &mut [u8]) -> Result<(), Fault>,
    out: &mut Vec<u8>,
) -> Result<(), (usize, Fault)> {
    let Some(blocks) = Blocks::touched_by(*file, offset, length) else { return Ok(()) };
    let (sectors, count) = (blocks.sectors(), pieces_touched(file, offset, length).count());
    let load = |bytes: &mut [u8]| {
        (0..count).map(&piece).enumerate().try_for_each(|(index, piece)| {
            let part = sectors.part_in(piece.number, PIECE_SECTORS);
            let bytes = &mut bytes[sectors.bytes_of(part, SECTOR_BYTES, file.size)];
            read(index, part.start % PIECE_SECTORS * SECTOR_BYTES, bytes)
                .and_then(|()| piece.sectors.check(part.start, bytes))
                .map_err(|fault| (index, fault))
        })
    };
    let value =
        |node: Span| Ok(piece(if node.start < sectors.start { 0 } else { count - 1 }).value(node));
    blocks.write(sectors, load, value, out)
}

impl Piece {
    /// Its place in the file, counted in pieces.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The stored form of the piece, whose bytes are `bytes`.
    pub fn record(&self, bytes: &[u8]) -> Vec<u8> {
        [bytes, self.beside.as_flattened()].concat()
    }

    /// The value of a subtree inside the piece or beside it, counted in sectors.
    fn value(&self, node: Span) -> &Value {
        // Each set bit of a piece's number has a sibling on the left, and each other one on the right.
        match node.start / PIECE_SECTORS {
            first if first < self.number => &self.beside[first.count_ones() as usize],
            first if first > self.number => {
                &self.beside[(first.count_ones() - 1 + first.trailing_zeros()) as usize]
            }
            _ => self.sectors.value(node),
        }
    }
}
