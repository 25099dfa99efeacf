//! What a mount has said of the lengths of sequences, and which of that a job went by. Pure.
//!
//! The mount cannot tell a job's processes from other programs, which list and seek too. So it keeps
//! the earlier answers, and the frames that were opened show which one counts.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use countdown_client::Entry;
use countdown_model::SharePath;

/// Past this many differing listings of a sequence, the first and the latest are kept.
const MAX_LISTINGS: usize = 64;

/// The same for all names in a folder that differ only in their digits.
pub type Sequence = u64;

/// The lowest and the highest number of some frames.
#[derive(Clone, Copy)]
pub struct Ends {
    pub first: u64,
    pub last: u64,
}

/// One sequence in one listing.
#[derive(Clone, Copy)]
pub struct Shown {
    /// The [`digest`]s of its names, joined by exclusive or.
    pub names: u64,
    pub version: Option<u64>,
    ends: Ends,
}

/// The differing listings of one sequence, oldest first.
#[derive(Clone, Default)]
pub struct Listings(Vec<Shown>);

impl Listings {
    pub fn add(&mut self, shown: Shown) {
        self.0.retain(|it| it.names != shown.names);
        if self.0.len() >= MAX_LISTINGS {
            self.0.remove(1);
        }
        self.0.push(shown);
    }

    /// The latest of those that end where the `opened` frames do, or else the latest of all.
    pub fn used(&self, opened: Ends) -> Option<Shown> {
        let fit = |Shown { ends, .. }: &Shown| {
            let is_read_to_its_end = ends.first <= opened.first && ends.last == opened.last;
            is_read_to_its_end.then_some(ends.first == opened.first)
        };
        self.0.iter().copied().max_by_key(fit)
    }
}

impl Ends {
    fn of(number: u64) -> Self {
        Self { first: number, last: number }
    }

    fn include(&mut self, number: u64) {
        *self = Self { first: self.first.min(number), last: self.last.max(number) };
    }
}

/// The sequences among the `entries` that `folder` has in `version`.
pub fn shown(
    folder: &SharePath,
    entries: &[Entry],
    version: Option<u64>,
) -> HashMap<Sequence, Shown> {
    let mut all = HashMap::new();
    for Entry { name, .. } in entries {
        if let Some((sequence, number)) = frame_in(folder, name) {
            let new = Shown { names: 0, version, ends: Ends::of(number) };
            let shown = all.entry(sequence).or_insert(new);
            shown.names ^= digest(name);
            shown.ends.include(number);
        }
    }
    all
}

/// The ends of each sequence among `paths`.
pub fn ends(paths: impl Iterator<Item = SharePath>) -> HashMap<Sequence, Ends> {
    let mut all = HashMap::new();
    for (sequence, number) in paths.filter_map(|it| frame(&it)) {
        all.entry(sequence).or_insert(Ends::of(number)).include(number);
    }
    all
}

/// The sequence and the number of `path`. `None` if its name has no digit.
pub fn frame(path: &SharePath) -> Option<(Sequence, u64)> {
    frame_in(&path.parent()?, path.name())
}

/// Like [`frame`]. All the digits of `name` make one number.
pub fn frame_in(folder: &SharePath, name: &str) -> Option<(Sequence, u64)> {
    let digits = name.chars().filter_map(|it| it.to_digit(10)).map(u64::from);
    let number = digits.reduce(|number, digit| number.wrapping_mul(10).wrapping_add(digit))?;
    Some((digest((folder, name.replace(|it: char| it.is_ascii_digit(), ""))), number))
}

/// Whether adding 1 to some run of digits in `name` raises the number of its [`frame`] by `rise`.
pub fn is_one_step(name: &str, rise: u64) -> bool {
    let mut step = 1_u64;
    for run in name.rsplit(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty()) {
        if step == rise {
            return true;
        }
        step = run.bytes().fold(step, |step, _| step.wrapping_mul(10));
    }
    false
}

pub fn digest(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
