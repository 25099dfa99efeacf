//! Guesses what a leaf will read next, from what it has done with the files that it has met. Pure.
//!
//! A renderer comes back to other parts of a file and to other files of a shot. A review bot does only
//! the second, and a reader that samples a huge file does neither, so nothing is read ahead for it.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use countdown_content::PIECE_BYTES;
use countdown_model::SharePath;
use countdown_model::limits::OPERATION_BYTES;
use foldhash::fast::FixedState;
use lru::LruCache;

/// A file is divided into regions of this many pieces, which is what one fetch can bring.
pub const REGION_PIECES: u64 = OPERATION_BYTES as u64 / PIECE_BYTES;
/// A stream is read this many regions ahead. So is a file that a leaf has yet to open.
const LEAD_PIECES: u64 = 3 * REGION_PIECES;
/// The places that are remembered for each habit.
const PLACES: usize = 64;
/// A habit is lost after this many places in a row that the leaf did not come back to.
const MAX_EVIDENCE: i8 = 16;

#[derive(Default)]
pub struct Habits {
    /// Of coming back to a region, for another piece.
    regions: Habit,
    /// Of coming back to a folder, for another file.
    folders: Habit,
}

/// What to read ahead.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Guess {
    /// Of the file that is being read.
    pub pieces: Range<u64>,
    /// How many of the first pieces of the next files in its folder.
    pub of_next_files: u64,
}

struct Habit {
    /// For each place, what the leaf first wanted there, until it has come back for something else.
    places: LruCache<u64, Option<u64>, FixedState>,
    evidence: i8,
}

impl Habits {
    /// Guesses only as the leaf enters a region, or first comes back to one. A repeat changes nothing.
    pub fn on_read(&mut self, path: &SharePath, offset: u64) -> Option<Guess> {
        let (file, piece) = (digest(path), offset / PIECE_BYTES);
        let region = piece / REGION_PIECES;
        let is_new = self.regions.on_visit(digest((file, region)), piece)?;
        let folder = path.as_str().rsplit_once('/').map_or("", |(folder, _)| folder);
        self.folders.on_visit(digest(folder), file);

        let (start, is_deep) = (region * REGION_PIECES, self.regions.is_held());
        let goes_on = self.regions.places.contains(&digest((file, region.wrapping_sub(1))));
        let pieces = match (is_deep || !is_new, goes_on) {
            (false, _) => 0..0,
            _ if is_deep && start < LEAD_PIECES && !goes_on => 0..LEAD_PIECES,
            (_, true) => start..start + REGION_PIECES + LEAD_PIECES,
            (_, false) => start..start + REGION_PIECES,
        };
        let depth = if is_deep { LEAD_PIECES } else { u64::from(piece == 0) };
        let of_next_files = if is_new && self.folders.is_held() { depth } else { 0 };
        Some(Guess { pieces, of_next_files }).filter(|guess| *guess != Guess::default())
    }
}

impl Default for Habit {
    fn default() -> Self {
        Self { places: LruCache::unbounded_with_hasher(FixedState::default()), evidence: 0 }
    }
}

impl Habit {
    /// `Some(true)` for a new place, and `Some(false)` for the first return to one.
    fn on_visit(&mut self, place: u64, wanted: u64) -> Option<bool> {
        let is_new = match self.places.get_mut(&place) {
            Some(first) => first.take_if(|first| *first != wanted).map(|_| false)?,
            None => self.places.put(place, Some(wanted)).is_none(),
        };
        if self.places.len() > PLACES {
            self.places.pop_lru();
        }
        // It holds while the leaf comes back to more than a third of its places.
        self.evidence = (self.evidence + if is_new { -1 } else { 3 }).clamp(-2, MAX_EVIDENCE);
        Some(is_new)
    }

    fn is_held(&self) -> bool {
        self.evidence > 0
    }
}

fn digest(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The guess at the last of `reads`, which are paths and numbers of pieces.
    fn guess(reads: impl IntoIterator<Item = (String, u64)>) -> Option<Guess> {
        let mut habits = Habits::default();
        let read = |(path, piece): (String, u64)| {
            habits.on_read(&path.parse().unwrap(), piece * PIECE_BYTES)
        };
        reads.into_iter().map(read).last().flatten()
    }

    #[test]
    fn a_reader_of_heads_gets_only_the_next_heads() {
        let heads = (0..9).map(|it| (format!("sh{}/frame{it}", it / 4), 0));
        assert_eq!(guess(heads), Some(Guess { pieces: 0..0, of_next_files: 1 }));
    }

    #[test]
    fn a_reader_that_scatters_over_its_shots_gets_small_files_whole() {
        let scattered = (0..17).map(|it| (format!("sh{}/tile{}", it / 8, it / 4), 1 + it * 3 % 7));
        assert_eq!(guess(scattered), Some(Guess { pieces: 0..48, of_next_files: 48 }));
    }

    #[test]
    fn a_stream_is_read_ahead_and_samples_of_a_huge_file_are_not() {
        let stream = (0..=160).map(|piece| ("clip".into(), piece));
        assert_eq!(guess(stream), Some(Guess { pieces: 160..224, of_next_files: 0 }));
        assert_eq!(guess((0..99).map(|it| ("scan".into(), it * 1_000))), None);
    }

    #[test]
    fn a_habit_ends_when_the_leaf_stops_coming_back() {
        let stream = (0..999).map(|piece| ("clip".into(), piece));
        assert_eq!(guess(stream.chain((1..=17).map(|it| ("scan".into(), it * 1_000)))), None);
    }
}
