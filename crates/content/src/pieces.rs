//! Finds the pieces of 1 MiB that a file has in common with an earlier take, from ordinary reads.
//!
//! The proof of a read has the hash of each subtree beside it: of the next piece, the next two, the next
//! four, and so on. One that equals the earlier take's needs no fetch, and a read in any other divides it
//! further. So one changed piece among n is found with about log2(n) reads. Nothing here does I/O.

use std::collections::BTreeSet;

use crate::codec::Reader;
use crate::file_tree::GROUP_BYTES;
use crate::range::Blocks;
use crate::shape::{BLOCK_BYTES, Span, Value};
use crate::{BadProof, FileEntry, lanes};

/// With fewer pieces in question, the round trips of a search take longer than it can save.
pub const FEWEST_PIECES: usize = 16;
/// A shorter run that differs is fetched whole, as a search of it could save no unit.
const SHORTEST_SEARCHED: usize = 3;

/// The hash of one piece, which depends on its place in the file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PieceHash(Value);

impl PieceHash {
    pub fn of(number: u64, bytes: &[u8]) -> Self {
        Self(lanes::subtree(number * GROUP_BYTES, bytes))
    }
}

/// What a verified read has shown of a file: the hashes of some runs of pieces, the shortest first.
pub struct ProvenRuns(Vec<(Span, Value)>);

impl ProvenRuns {
    /// Checks the reply to a read of a known entry from the start of the piece `number`. The bytes
    /// that were read are at the front of `body`.
    pub fn verify(
        file: FileEntry,
        number: u64,
        length: u32,
        body: &[u8],
    ) -> Result<Self, BadProof> {
        let (pieces, mut reader, mut runs) = (file.reads(), Reader(body), Vec::new());
        let blocks = Blocks::touched_by(file, number * GROUP_BYTES, length);
        let visit = |height: u32, first: u64, values: &[Value]| {
            let Some(height) = height.checked_sub((GROUP_BYTES / BLOCK_BYTES).ilog2()) else {
                return;
            };
            let run =
                |node: u64| Span { start: node << height, end: pieces.min((node + 1) << height) };
            runs.extend((first..).map(run).zip(values.iter().copied()));
        };
        blocks.ok_or(BadProof("it has no bytes"))?.check_visiting(&mut reader, visit)?;
        reader.finish().map(|()| Self(runs))
    }

    /// The single pieces among them: the one that was read, and its neighbour.
    pub fn pieces(&self) -> impl Iterator<Item = (u64, PieceHash)> {
        let single = self.0.iter().filter(|(run, _)| run.end - run.start == 1);
        single.map(|(run, value)| (run.start, PieceHash(*value)))
    }
}

/// The comparison of one file with an earlier take.
pub struct PieceSearch {
    /// The hash of each piece of the earlier take.
    pub earlier: Vec<PieceHash>,
    /// The pieces that are neither fetched nor known to be the same.
    pub missing: BTreeSet<u64>,
    /// The runs that differ somewhere.
    open: Vec<Span>,
    /// The units that equal pieces have saved, less those spent on short reads.
    saved: u64,
}

/// A read that a search asks for.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub piece: u64,
    /// Whether to read all of the piece, and keep it. Otherwise one byte is enough.
    pub is_whole: bool,
    /// What it is to divide.
    run: Span,
}

impl Probe {
    /// The read with which a search can begin.
    pub fn first(piece: u64) -> Self {
        Self { piece, is_whole: true, run: Span::top(u64::MAX) }
    }
}

impl PieceSearch {
    pub fn new(missing: impl IntoIterator<Item = u64>) -> Self {
        Self {
            earlier: Vec::new(),
            missing: missing.into_iter().collect(),
            open: Vec::new(),
            saved: 0,
        }
    }

    /// Takes in the proof of a `probe`. Returns the missing pieces that are now known to be the same.
    pub fn learn(&mut self, probe: Probe, ProvenRuns(mut runs): ProvenRuns) -> Vec<u64> {
        runs.retain(|(it, _)| {
            let is_divided = (it.start..it.end).contains(&probe.piece) && it.end - it.start > 1;
            probe.run.hull(*it) == probe.run && !is_divided
        });
        let mut same = Vec::new();
        for (run, value) in runs {
            if self.earlier_value(run) == Some(value) {
                same.extend((run.start..run.end).filter(|it| self.missing.remove(it)));
            } else {
                self.open.push(run);
            }
        }
        self.saved += same.len() as u64;
        same
    }

    /// A short read is paid for by what was saved before, so a search never costs more units than
    /// fetching all that is missing.
    pub fn next_probe(&mut self) -> Option<Probe> {
        loop {
            let (run, earlier) = (self.open.pop()?, self.earlier.len() as u64);
            let mut pieces = self.missing.range(run.start..run.end).take_while(|it| **it < earlier);
            if let Some(&piece) = pieces.nth(SHORTEST_SEARCHED - 1) {
                let is_whole = self.saved == 0;
                self.saved = self.saved.saturating_sub(1);
                return Some(Probe { piece, is_whole, run });
            }
        }
    }

    /// `run` is never all of the file, whose hash is made differently.
    fn earlier_value(&self, run: Span) -> Option<Value> {
        let last = self.earlier.get(run.end as usize - 1)?;
        let Some((left, right)) = run.children() else { return Some(last.0) };
        Some(lanes::merge(&self.earlier_value(left)?, &self.earlier_value(right)?, false))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn take(pieces: &[u8]) -> PieceSearch {
        let earlier = (0..).zip(pieces).map(|(at, it)| PieceHash::of(at, &[*it])).collect();
        PieceSearch { earlier, ..PieceSearch::new([]) }
    }

    /// The units that `new` costs, and the pieces that are sent. One byte stands for each piece.
    fn cost(old: &[u8], new: &[u8], first: u64) -> (usize, usize) {
        let (truth, count) = (take(new), new.len() as u64);
        let mut search = PieceSearch { missing: (0..count).collect(), ..take(old) };
        let (mut next, mut reads, mut sent) = (Some(Probe::first(first)), 0, 0);
        while let Some(probe) = next {
            let own = Span { start: probe.piece, end: probe.piece + 1 };
            let runs =
                own.siblings(count).chain([own]).map(|it| (it, truth.earlier_value(it).unwrap()));
            assert!(!probe.is_whole || search.missing.remove(&probe.piece));
            (reads, sent) = (reads + 1, sent + usize::from(probe.is_whole));
            let same = search.learn(probe, ProvenRuns(runs.collect()));
            assert!(same.iter().all(|it| old[*it as usize] == new[*it as usize]));
            next = search.next_probe();
        }
        (reads + search.missing.len(), sent + search.missing.len())
    }

    #[test]
    fn two_changed_neighbours_among_2048_send_at_most_five_pieces_wherever_they_are() {
        for at in (0..2047).step_by(3) {
            let mut new = [0; 2048];
            new[at..at + 2].fill(1);
            let (units, sent) = cost(&[0; 2048], &new, 512);
            assert!(sent <= 5 && units <= 24, "at {at}: {units} units, {sent} pieces");
        }
    }

    #[test]
    fn what_is_appended_costs_little_more_than_itself() {
        assert!(cost(&[0; 300], &[0; 1000], 75).0 <= 700 + 10);
    }

    proptest! {
        #[test]
        fn no_search_takes_a_changed_piece_or_costs_more_than_the_whole_file(
            old in prop::collection::vec(prop::bool::weighted(0.2), 1..100),
            new in prop::collection::vec(0..3u8, 2..100),
            first in any::<prop::sample::Index>(),
        ) {
            let old = Vec::from_iter(old.into_iter().map(u8::from));
            prop_assert!(cost(&old, &new, first.index(new.len()) as u64).0 <= new.len());
        }
    }
}
