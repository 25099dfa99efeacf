//! When a read fetches only its own part of a block. Pure.
//!
//! A whole block costs one unit, and 64 times the bytes of a 16 KiB tile. A part costs a unit too,
//! and few bytes. So scattered reads fetch parts until a block proves popular, and only with a small
//! share of the count: a count that was sized for whole blocks must still be enough.
//!
//! A read *goes on* from another only if it starts near that one's end. It fetches its own range,
//! unless it starts a file, goes on from a whole block or from two parts, or belongs to a
//! [stream](is_stream). The mount, the gateway and Python all pass this rule.

use std::ops::Range;

use bytes::Bytes;

use super::memory::MIN_WEIGHT;
use crate::{BLOCK_BYTES, Depth};

/// More than a header, and more than the kernel's reads of a stream are out of order.
pub(crate) const LONG_BYTES: u64 = 256 << 10;
/// Most kernels hand a mount any longer read in pieces of this size.
const PIECE_BYTES: u64 = 128 << 10;
/// With its own read-ahead, the kernel makes up to three reads of a program's one, or eleven pieces.
const STREAM_EVIDENCE: u64 = 4 * READ_EVIDENCE;
const READ_EVIDENCE: u64 = 3;
/// The [`Depth`] of a link whose round trip takes longer than two blocks.
const FAR_BYTES: u64 = 10 << 20;
/// With this many parts before the whole, tiles of 16 KiB never take 5 times their bytes.
const MAX_PARTS: usize = 16;
/// A read that goes on from this many parts in a row is sequential.
const PARTS_IN_A_ROW: usize = 2;
const ALIGNMENT: u64 = 4 << 10;

/// How much a read of `length` says for a stream. A piece says little. Over a long link two reads
/// are enough, as the round trips to find out would cost more than the blocks.
pub(crate) fn evidence(length: u64, depth: Depth) -> u64 {
    match length {
        _ if depth.bytes >= FAR_BYTES => STREAM_EVIDENCE / 2,
        PIECE_BYTES => 1,
        _ => READ_EVIDENCE,
    }
}

/// Whether a reader is a stream, if its reads in a row have this [`evidence`] and so many `bytes` in
/// all, and the latest wants `length`.
pub(crate) fn is_stream(evidence: u64, bytes: u64, length: u64) -> bool {
    length > BLOCK_BYTES + ALIGNMENT || (evidence >= STREAM_EVIDENCE && bytes >= LONG_BYTES)
}

/// The parts of one block that were fetched, by their ranges in the file. Some have kept their bytes.
#[derive(Clone, Default)]
pub(crate) struct Parts(Vec<(Range<u64>, Option<Bytes>)>);

impl Parts {
    pub fn get(&self, range: &Range<u64>) -> Option<Bytes> {
        self.0.iter().find_map(|(part, bytes)| within(part.start, bytes.as_ref()?, range))
    }

    pub fn add(&mut self, start: u64, bytes: &Bytes, keeps_bytes: bool) {
        // A short part shares its receive buffer with others, and would keep all of that alive.
        let own = || match bytes.len() > MIN_WEIGHT {
            true => bytes.clone(),
            false => Bytes::copy_from_slice(bytes),
        };
        self.0.push((start..start + bytes.len() as u64, keeps_bytes.then(own)));
    }

    /// The memory that they take.
    pub fn weight(&self) -> usize {
        let slack = |length| if length > MIN_WEIGHT { MIN_WEIGHT / 4 } else { 0 };
        let kept = self.0.iter().filter_map(|(_, bytes)| Some(bytes.as_ref()?.len()));
        kept.map(|length| length + slack(length)).sum::<usize>() + size_of_val(&self.0[..])
    }

    /// Whether a read that misses at `offset` should fetch the whole block.
    pub fn call_for_the_whole(&self, offset: u64) -> bool {
        let before = |offset: &u64| {
            let reaches = |part: &&Range<u64>| {
                part.end - part.start != PIECE_BYTES && (part.start + 1..=part.end).contains(offset)
            };
            self.0.iter().map(|(part, _)| part).find(reaches).map(|part| part.start)
        };
        let mut in_a_row = std::iter::successors(before(&offset), before);
        let bytes: u64 = self.0.iter().map(|(part, _)| part.end - part.start).sum();
        let is_popular = self.0.len() >= MAX_PARTS || bytes >= 2 * BLOCK_BYTES;
        is_popular || in_a_row.nth(PARTS_IN_A_ROW - 1).is_some()
    }
}

/// `range` of a file, out of its `bytes` from `start` on.
pub(crate) fn within(start: u64, bytes: &Bytes, range: &Range<u64>) -> Option<Bytes> {
    let from = range.start.checked_sub(start)?;
    Some(bytes.slice_ref(bytes.get(from as usize..(range.end - start) as usize)?))
}

/// The part to fetch for `range`. It is in the same block.
pub(crate) fn around(range: &Range<u64>) -> Range<u64> {
    range.start / ALIGNMENT * ALIGNMENT..range.end.div_ceil(ALIGNMENT).saturating_mul(ALIGNMENT)
}
