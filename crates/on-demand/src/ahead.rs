//! Which pieces to fetch before they are asked for. Pure.

use std::ops::Range;

use countdown_content::PIECE_BYTES;
use countdown_model::SharePath;
use countdown_model::limits::OPERATION_BYTES;

/// A file is divided into regions of this many pieces, which is what one fetch can bring.
pub const REGION_PIECES: u64 = OPERATION_BYTES as u64 / PIECE_BYTES;
/// The furthest that a stream is read ahead.
const MAX_LEAD: u64 = 2 * OPERATION_BYTES as u64;

/// A leaf's latest run of reads, each of which began where the last ended.
#[derive(Default)]
pub struct Stream {
    path: Option<SharePath>,
    bytes: Range<u64>,
    /// The first piece that has not been read ahead.
    ahead_to: u64,
}

/// The pieces that a read touches, in a file of any size.
pub fn touched(offset: u64, length: u32) -> Range<u64> {
    let first = offset / PIECE_BYTES;
    first..if length == 0 {
        first
    } else {
        offset.saturating_add(length.into()).div_ceil(PIECE_BYTES)
    }
}

/// The region that `piece` lies in.
pub fn region_of(piece: u64) -> Range<u64> {
    let first = piece - piece % REGION_PIECES;
    first..first + REGION_PIECES
}

/// Groups sorted pieces into runs that one fetch each can bring. A run spans gaps of at most `gap`.
pub fn runs(pieces: &[u64], gap: u64) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for &piece in pieces {
        match runs.last_mut() {
            Some(run) if piece - run.end <= gap && piece - run.start < REGION_PIECES => {
                run.end = piece + 1;
            }
            _ => runs.push(piece..piece + 1),
        }
    }
    runs
}

impl Stream {
    /// Returns the pieces to read ahead. The lead grows with the stream, and is topped up by halves.
    pub fn on_read(&mut self, path: &SharePath, offset: u64, length: u32) -> Option<Range<u64>> {
        let end = offset.saturating_add(length.into());
        if self.path.as_ref() != Some(path) || offset != self.bytes.end {
            *self = Self { path: Some(path.clone()), bytes: offset..end, ahead_to: 0 };
            return None;
        }
        self.bytes.end = end;
        let lead = (end - self.bytes.start).saturating_mul(4).min(MAX_LEAD).div_ceil(PIECE_BYTES);
        let next = end.div_ceil(PIECE_BYTES);
        let wanted = self.ahead_to.max(next)..next + lead;
        (2 * (wanted.end.saturating_sub(wanted.start)) >= lead.max(1)).then(|| {
            self.ahead_to = wanted.end;
            wanted
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_read_ahead_in_growing_steps_and_scattered_reads_are_not() {
        let (path, mut stream) = ("clip.mov".parse().unwrap(), Stream::default());
        let mut read = |piece: u64| stream.on_read(&path, piece * PIECE_BYTES, PIECE_BYTES as u32);
        let ahead = Vec::from_iter((0..24).filter_map(&mut read));
        assert_eq!(ahead, [2..10, 10..20, 20..35, 35..51]);
        assert_eq!([90, 7, 50].map(read), [None, None, None]);
    }

    #[test]
    fn a_run_fits_one_fetch() {
        assert_eq!(runs(&Vec::from_iter(3..20), 0), [3..19, 19..20]);
        assert_eq!(runs(&[1, 2, 4, 9], 1), [1..5, 9..10]);
    }
}
