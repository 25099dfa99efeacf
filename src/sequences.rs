//! Folds the numbered names in a folder into frame sequences.

use std::collections::BTreeMap;
use std::fmt;

use countdown_model::words::counted;
use countdown_model::{FrameKind, Frames, SharePath, escape};

/// Fewest numbered names that are worth folding.
const MIN_FRAMES: usize = 3;
/// Most gaps that are spelled out for one sequence.
const GAPS_SHOWN: usize = 10;

/// One line of a folded listing.
#[derive(Debug, PartialEq, Eq)]
pub enum Row<'a> {
    File { name: &'a str, bytes: u64 },
    Sequence(Sequence<'a>),
}

/// Names that differ only in one number. Displays in the form that `--path` takes.
#[derive(Debug, PartialEq, Eq)]
pub struct Sequence<'a> {
    prefix: &'a str,
    suffix: &'a str,
    width: usize,
    /// Ascending.
    numbers: Vec<u32>,
    pub bytes: u64,
}

struct Frame<'a> {
    name: &'a str,
    digits: &'a str,
    number: u32,
    bytes: u64,
}

/// Folds files, given as name and size. The rows are sorted by name.
pub fn fold<'a>(files: impl IntoIterator<Item = (&'a str, u64)>) -> Vec<Row<'a>> {
    let mut rows = Vec::new();
    let mut families: BTreeMap<_, Vec<Frame>> = BTreeMap::new();
    for (name, bytes) in files {
        match split(name) {
            Some((prefix, digits, number, suffix)) => {
                let frame = Frame { name, digits, number, bytes };
                families.entry((prefix, suffix)).or_default().push(frame);
            }
            None => rows.push(Row::File { name, bytes }),
        }
    }
    for ((prefix, suffix), family) in families {
        for (width, frames) in by_width(family) {
            if frames.len() < MIN_FRAMES {
                rows.extend(
                    frames.iter().map(|one| Row::File { name: one.name, bytes: one.bytes }),
                );
                continue;
            }
            let numbers = frames.iter().map(|frame| frame.number).collect();
            let bytes = frames.iter().map(|frame| frame.bytes).sum();
            rows.push(Row::Sequence(Sequence { prefix, suffix, width, numbers, bytes }));
        }
    }
    rows.sort_by_key(|row| match row {
        Row::File { name, .. } => *name,
        Row::Sequence(sequence) => sequence.prefix,
    });
    rows
}

/// Parts frames by their padding. A number with no leading zero fits several widths, and goes to the
/// one that has come nearest to it.
fn by_width(mut family: Vec<Frame>) -> BTreeMap<usize, Vec<Frame>> {
    let mut sequences = BTreeMap::<usize, Vec<Frame>>::new();
    family.sort_by_key(|frame| (frame.number, frame.digits.len()));
    for frame in family {
        let own = frame.digits.len();
        let fitting = sequences.range(..=own).rev().filter(|_| !frame.digits.starts_with('0'));
        let nearest = fitting.max_by_key(|(_, frames)| frames.last().map(|it| it.number));
        let width = nearest.map_or(own, |(width, _)| *width);
        sequences.entry(width).or_default().push(frame);
    }
    sequences
}

impl Sequence<'_> {
    /// How many frames there are.
    pub fn frames(&self) -> usize {
        self.numbers.len()
    }

    /// Counts the frames, and names the first gaps after the word `lacking`.
    pub fn remark(&self, lacking: &str) -> String {
        let mut remark = counted(self.frames() as u64, "frame");
        let gaps: Vec<String> = self.gaps().collect();
        if !gaps.is_empty() {
            remark += &format!(", {lacking} {}", gaps[..gaps.len().min(GAPS_SHOWN)].join(" "));
        }
        if gaps.len() > GAPS_SHOWN {
            remark += &format!(" and {} more", gaps.len() - GAPS_SHOWN);
        }
        remark
    }

    /// The missing frames, each as `7` or `7-9`.
    pub fn gaps(&self) -> impl Iterator<Item = String> {
        self.numbers.windows(2).filter_map(|pair| match pair[1] - pair[0] {
            1 => None,
            2 => Some((pair[0] + 1).to_string()),
            _ => Some(format!("{}-{}", pair[0] + 1, pair[1] - 1)),
        })
    }
}

impl fmt::Display for Sequence<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, last) = (self.numbers[0], self.numbers[self.numbers.len() - 1]);
        write!(f, "{}%0{}d{}@{first}-{last}", escape(self.prefix), self.width, escape(self.suffix))
    }
}

/// A range of just `path`, if its name has a number. A scope joins such ranges where they touch.
pub fn as_frame(path: &SharePath) -> Option<Frames> {
    let (prefix, digits, number, suffix) = split(path.name())?;
    Some(Frames {
        folder: path.parent()?,
        prefix: prefix.into(),
        suffix: suffix.into(),
        width: digits.len().try_into().ok()?,
        kind: FrameKind::Unstated,
        first: number,
        last: number,
    })
}

/// Splits a name around the digits that end its stem, or else around those that end the name.
fn split(name: &str) -> Option<(&str, &str, u32, &str)> {
    let before = |end: usize| {
        let prefix = name[..end].trim_end_matches(|c: char| c.is_ascii_digit());
        let digits = &name[prefix.len()..end];
        Some((prefix, digits, digits.parse().ok()?, &name[end..]))
    };
    name.rmatch_indices('.').find_map(|(dot, _)| before(dot)).or_else(|| before(name.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folded(names: &[&str]) -> Vec<String> {
        let show = |row| match row {
            Row::File { name, .. } => name.to_owned(),
            Row::Sequence(run) => format!("{run} {:?}", run.gaps().collect::<Vec<_>>()),
        };
        fold(names.iter().map(|name| (*name, 1))).into_iter().map(show).collect()
    }

    #[test]
    fn a_sequence_shows_its_gaps() {
        assert_eq!(
            folded(&["p.0998.jp2", "p.1000.jp2", "p.1004.jp2", "notes.txt", "v2.mov"]),
            ["notes.txt", r#"p.%04d.jp2@998-1004 ["999", "1001-1003"]"#, "v2.mov"]
        );
    }

    #[test]
    fn a_stray_name_of_another_width_takes_no_frame_from_a_sequence() {
        assert_eq!(
            folded(&["f1", "f0998", "f0999", "f1000", "f1001"]),
            ["f%04d@998-1001 []", "f1"]
        );
        assert_eq!(folded(&["f001", "f98", "f99", "f100", "f101"]), ["f%02d@98-101 []", "f001"]);
    }

    #[test]
    fn differently_padded_numbers_are_different_sequences() {
        assert_eq!(
            folded(&["f8", "f9", "f10", "f008", "f009", "f010"]),
            ["f%01d@8-10 []", "f%03d@8-10 []"]
        );
    }
}
