//! Reading ahead from one frame of a sequence into the next.
//!
//! A guess costs units if the reader stops. A whole file may cost 1.1 units a MiB plus one, and
//! really costs a unit for each MiB begun, so guesses are paid for only from what that leaves over.
//! Their cost comes back when its frame is read whole.

use std::collections::VecDeque;

use countdown_client::{BLOCK_BYTES, BlockReader};
use countdown_model::SharePath;

const MAX_BLOCKS_AHEAD: u64 = 16;
const MAX_FRAMES_AHEAD: i64 = 8;
/// Sequences that can be followed at once.
const MAX_RECENT: usize = 16;

/// Decides what to fetch ahead. It does no I/O.
pub struct Sequences {
    max_blocks: u64,
    /// In bytes, at a block to the unit.
    credit: u64,
    /// The files that were last read whole.
    recent: VecDeque<SharePath>,
    /// Oldest first.
    prefetches: VecDeque<Prefetch>,
}

/// The first blocks of a frame that nobody has asked for yet.
#[derive(Clone, Debug, PartialEq)]
pub struct Prefetch {
    path: SharePath,
    blocks: u64,
}

impl Sequences {
    /// Guesses take up a small part of a cache of `cache_bytes`, so that they stay until used.
    pub fn new(cache_bytes: usize) -> Self {
        let max_blocks = MAX_BLOCKS_AHEAD.min(cache_bytes as u64 / BLOCK_BYTES / 8);
        Self { max_blocks, credit: 0, recent: VecDeque::new(), prefetches: VecDeque::new() }
    }

    /// Notes that all `size` bytes of `path` were read, and gives what to fetch now.
    pub fn on_read_whole(&mut self, path: &SharePath, size: u64) -> Vec<Prefetch> {
        let blocks = size.div_ceil(BLOCK_BYTES).max(1);
        let left_over = size + size / 10 + BLOCK_BYTES - blocks * BLOCK_BYTES;
        let used = self.prefetches.iter().position(|prefetch| prefetch.path == *path);
        let used = used
            .and_then(|index| self.prefetches.remove(index))
            .map_or(0, |prefetch| prefetch.blocks);
        self.credit = (self.credit + left_over + used * BLOCK_BYTES).min(self.max_credit());

        let follows = path.frame_after(-1).is_some_and(|before| self.recent.contains(&before));
        self.recent.truncate(MAX_RECENT - 1);
        self.recent.push_front(path.clone());
        if follows { self.prefetch_after(path, blocks) } else { Vec::new() }
    }

    /// Takes the next frames to be `blocks` long too.
    fn prefetch_after(&mut self, path: &SharePath, blocks: u64) -> Vec<Prefetch> {
        let frames = (self.max_blocks / blocks).max(1) as usize;
        let mut new = Vec::new();
        for next in (1..=MAX_FRAMES_AHEAD).take(frames).map_while(|step| path.frame_after(step)) {
            let blocks = blocks.min(self.credit / BLOCK_BYTES);
            if blocks > 0 && self.prefetches.iter().all(|prefetch| prefetch.path != next) {
                self.credit -= blocks * BLOCK_BYTES;
                new.push(Prefetch { path: next, blocks });
            }
        }
        self.prefetches.extend(new.iter().cloned());
        // Older ones may have left the cache, and are lost.
        while self.prefetches.iter().map(|prefetch| prefetch.blocks).sum::<u64>()
            > 2 * self.max_blocks
        {
            self.prefetches.pop_front();
        }
        new
    }

    fn max_credit(&self) -> u64 {
        self.max_blocks * BLOCK_BYTES
    }
}

impl Prefetch {
    /// Fills the cache. A refusal is left for the real read to meet.
    pub async fn fetch(self, cache: BlockReader) {
        let Ok(file) = cache.open(&self.path).await else { return };
        file.fetch_ahead(1..self.blocks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(number: u64) -> SharePath {
        format!("plate.{number:04}.exr").parse().unwrap()
    }

    #[test]
    fn a_reader_that_stops_anywhere_has_paid_no_more_than_its_files_may_cost() {
        for size in [1, 32 << 10, BLOCK_BYTES, BLOCK_BYTES + 1, 8 * BLOCK_BYTES, 50 * BLOCK_BYTES] {
            for run in [2, 3, 10, 500] {
                let mut sequences = Sequences::new(BlockReader::DEFAULT_BYTES);
                let mut unused = Vec::<Prefetch>::new();
                for read in 1..=500 {
                    let path = frame(read + read / run * 20);
                    unused.retain(|prefetch| prefetch.path != path);
                    unused.extend(sequences.on_read_whole(&path, size));
                    let wasted: u64 = unused.iter().map(|prefetch| prefetch.blocks).sum();
                    let paid = (read * size.div_ceil(BLOCK_BYTES) + wasted) * BLOCK_BYTES;
                    assert!(paid <= read * (size + size / 10 + BLOCK_BYTES), "{size} {run} {read}");
                }
            }
        }
    }

    #[test]
    fn only_frames_in_a_row_are_read_ahead() {
        let mut sequences = Sequences::new(BlockReader::DEFAULT_BYTES);
        for number in (0..40).step_by(2) {
            assert_eq!(sequences.on_read_whole(&frame(number), 8 * BLOCK_BYTES), []);
        }
        let ahead = [40, 41].map(|number| Prefetch { path: frame(number), blocks: 8 });
        assert_eq!(sequences.on_read_whole(&frame(39), 8 * BLOCK_BYTES), ahead);
    }
}
