//! What a mount has said of the lengths of sequences, and which of that a job went by. Pure.
//!
//! The mount cannot tell a job's processes from other programs, which list and seek too. So it keeps
//! the earlier answers, and the frames that were opened show which one counts. If they do not, each does.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use countdown_client::Entry;
use countdown_model::SharePath;

/// Past this many differing listings of a sequence, the first and the latest are kept.
const MAX_LISTINGS: usize = 64;

/// The same for all names in a folder that differ only in their digits.
pub type Sequence = u64;

/// The lowest and the highest number of some frames.
#[derive(Clone, Copy)]
struct Ends {
    first: u64,
    last: u64,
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

    /// The one that has just the `opened` frames, or the latest that ends where they do. If none
    /// does, the one that a job got which listed in `version`.
    pub fn used(&self, opened: Shown, version: Option<u64>) -> Option<Shown> {
        let then = || self.0.iter().find(|it| it.version >= version).or(self.0.last()).copied();
        self.fitting(opened).or_else(then)
    }

    /// The versions of those that the job may have gone by, if the `opened` frames do not show which.
    pub fn in_doubt(&self, opened: Shown) -> impl Iterator<Item = Option<u64>> {
        let is_in_doubt = self.0.len() > 1 && self.fitting(opened).is_none();
        self.0.iter().filter(move |_| is_in_doubt).map(|it| it.version)
    }

    fn fitting(&self, Shown { names: read, ends: opened, .. }: Shown) -> Option<Shown> {
        let is_read_to_its_end =
            |it: &&Shown| it.ends.first <= opened.first && it.ends.last == opened.last;
        let fit = |it: &&Shown| (it.ends.first == opened.first, it.names == read);
        self.0.iter().filter(is_read_to_its_end).max_by_key(fit).copied()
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
    gather(entries.iter().filter_map(|it| Some((frame_in(folder, &it.name)?, &*it.name))), version)
}

/// The sequences among `paths`, as if a listing had shown just those.
pub fn among<'a>(paths: impl Iterator<Item = &'a SharePath>) -> HashMap<Sequence, Shown> {
    gather(paths.filter_map(|path| Some((frame(path)?, path.name()))), None)
}

fn gather<'a>(
    frames: impl Iterator<Item = ((Sequence, u64), &'a str)>,
    version: Option<u64>,
) -> HashMap<Sequence, Shown> {
    let mut all = HashMap::new();
    for ((sequence, number), name) in frames {
        let new = Shown { names: 0, version, ends: Ends::of(number) };
        let shown = all.entry(sequence).or_insert(new);
        shown.names ^= digest(name);
        shown.ends.include(number);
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

/// How far a job has counted. It has the two highest values of each run of digits, for names that
/// differ in nothing else.
pub struct Counted(HashMap<u64, BTreeSet<u64>>);

impl Counted {
    pub fn through<'a>(paths: impl Iterator<Item = &'a SharePath>) -> Self {
        let mut all = HashMap::<_, BTreeSet<_>>::new();
        for (counter, value) in paths.flat_map(counters) {
            let highest = all.entry(counter).or_default();
            if highest.insert(value) && highest.len() > 2 {
                highest.pop_first();
            }
        }
        Self(all)
    }

    /// Whether `path` comes next, by a step of 1 or by the job's last step.
    pub fn leads_to(&self, path: &SharePath) -> bool {
        counters(path).any(|(counter, value)| {
            let mut highest = self.0.get(&counter).into_iter().flatten().rev();
            let Some(last) = highest.next().filter(|last| **last < value) else { return false };
            value - last == 1 || highest.next().is_some_and(|before| last - before == value - last)
        })
    }
}

/// The value of each run of digits in the name of `path`, with a digest of all that is around it.
fn counters(path: &SharePath) -> impl Iterator<Item = (u64, u64)> {
    let text = path.as_str();
    let mut end = text.len() - path.name().len();
    let runs = path.name().as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    runs.filter_map(move |run| {
        let start = end;
        end += run.len();
        let value = text[start..end].parse().ok()?;
        Some((digest((&text[..start], &text[end..])), value))
    })
}

pub fn digest(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
