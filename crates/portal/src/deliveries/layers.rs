//! Counts how often each byte of a file was sent. Pure.

use std::collections::BTreeMap;
use std::ops::Range;

/// For each offset at which that count changes, by how much.
#[derive(Default, PartialEq)]
pub struct Layers(BTreeMap<u64, i64>);

impl Layers {
    pub fn add(&mut self, ranges: &[Range<u64>]) {
        ranges.iter().for_each(|range| self.change(range, 1));
    }

    /// Takes away one whole copy of a file of this size, if there is one.
    pub fn take_whole(&mut self, size: u64) -> bool {
        let mut count = 0;
        let has_every_byte = (size == 0 || self.0.contains_key(&0))
            && self.0.range(..size).all(|(_, step)| {
                count += step;
                count > 0
            });
        if has_every_byte {
            self.change(&(0..size), -1);
        }
        has_every_byte
    }

    /// Ranges that add up to these counts.
    pub fn ranges(&self) -> Vec<Range<u64>> {
        let edges = |sign: i64| {
            let repeat = move |(at, step): (&u64, &i64)| {
                std::iter::repeat_n(*at, (sign * step).max(0) as usize)
            };
            self.0.iter().flat_map(repeat)
        };
        edges(1).zip(edges(-1)).map(|(start, end)| start..end).collect()
    }

    /// How many offsets it remembers.
    pub fn edges(&self) -> usize {
        self.0.len()
    }

    fn change(&mut self, range: &Range<u64>, by: i64) {
        for (offset, by) in [(range.start, by), (range.end, -by)] {
            let step = self.0.entry(offset).or_default();
            *step += by;
            if *step == 0 {
                self.0.remove(&offset);
            }
        }
    }
}
