//! The counts that the read log has yet to get, and their copy, which outlasts a killed process.
//!
//! The copy is in the runtime folder, so a read waits for no disk. A restart of the machine empties
//! that folder. A note in the home then shows that the last run did not write all its counts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use countdown_host::files;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Most lines that wait to be written. Reads that would need another are only counted.
const MAX_LINES: usize = 100_000;
/// A row of the copy is a count of so many digits, and then its line as JSON.
const DIGITS: usize = 20;

/// Reads by their line, or under `None` if they were left out.
pub type Rows<L> = Vec<(Option<L>, u64)>;

pub struct Counts<L> {
    /// Each with the offset of its row.
    reads: BTreeMap<Option<L>, (u64, u64)>,
    /// And its length. `None` if it could not be kept.
    copy: Option<(File, u64)>,
    places: Places,
}

/// Where a device's counts are on their way to the log.
#[derive(Clone)]
pub struct Places {
    /// Those that are still being added to.
    current: PathBuf,
    /// Those that go to the log next.
    taken: PathBuf,
    /// The same, once the log may have some of them.
    writing: PathBuf,
    /// It exists from a run's start until all its counts are in the log.
    note: PathBuf,
}

/// What the last run has left.
pub struct Left<L> {
    pub rows: Rows<L>,
    /// It may have served more.
    pub has_gap: bool,
    /// When it last counted.
    pub unix_ms: u64,
}

impl Places {
    pub fn new(copy: &Path, note: PathBuf) -> Self {
        let [taken, writing] = ["taken", "writing"].map(|it| copy.with_extension(it));
        Self { current: copy.into(), taken, writing, note }
    }

    /// Takes what the last run has left. If this run ends before its copy has begun, the next finds a gap.
    pub fn take_over<L: DeserializeOwned>(&self) -> Left<L> {
        let [taken, current] = [&self.taken, &self.current].map(|it| fs::read(it).ok());
        let counted = self.current.metadata().or_else(|_| self.taken.metadata());
        let unix_ms = counted.map_or(0, |it| it.mtime().max(0) as u64 * 1_000);
        let has_gap = self.writing.exists() || (current.is_none() && self.note.exists());
        if let Err(error) = files::replace(&self.note, b"") {
            tracing::warn!("the read log will not show if a power cut costs it counts: {error}");
        }
        self.remove([&self.current, &self.taken, &self.writing]);
        let copies = [taken, current].into_iter().flatten();
        Left { rows: copies.flat_map(|it| decode(&it)).collect(), has_gap, unix_ms }
    }

    /// Runs `write`, which gives the log the counts that were [taken](Counts::take).
    pub fn hand_over<E>(&self, write: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        fs::rename(&self.taken, &self.writing).or_else(|_| fs::write(&self.writing, "")).ok();
        write().inspect(|()| self.remove([&self.writing]))
    }

    /// The log has all of this run's counts.
    pub fn close(&self) {
        self.remove([&self.note, &self.current]);
    }

    fn remove<const N: usize>(&self, paths: [&PathBuf; N]) {
        paths.into_iter().for_each(|path| _ = fs::remove_file(path));
    }
}

impl<L: Ord + Serialize> Counts<L> {
    pub fn new(places: Places) -> Self {
        Self { reads: BTreeMap::new(), copy: None, places }
    }

    /// Begins a new copy, once the last is [taken over](Places::take_over).
    pub fn begin(&mut self) {
        self.copy = File::create(&self.places.current).ok().map(|file| (file, 0));
    }

    pub fn add(&mut self, line: L, more: u64) {
        let line = Some(line);
        let has_room = self.reads.len() < MAX_LINES || self.reads.contains_key(&line);
        let line = line.filter(|_| has_room);
        let copied = if let Some((reads, offset)) = self.reads.get_mut(&line) {
            *reads += more;
            let row = format!("{reads:0DIGITS$}");
            self.copy
                .as_ref()
                .map_or(Ok(()), |(file, _)| file.write_all_at(row.as_bytes(), *offset))
        } else {
            let offset = self.append(&line, more);
            self.reads.insert(line, (more, *offset.as_ref().unwrap_or(&0)));
            offset.map(drop)
        };
        // A copy that lacks something must not pass for a whole one.
        if copied.is_err() {
            self.copy = None;
            self.places.remove([&self.places.current]);
        }
    }

    /// Starts again from nothing. Unless the result is empty, it must be [handed over](Places::hand_over).
    pub fn take(&mut self) -> impl Iterator<Item = (Option<L>, u64)> + use<L> {
        let reads = std::mem::take(&mut self.reads);
        if !reads.is_empty() {
            let Places { current, taken, writing, .. } = &self.places;
            fs::rename(current, taken).or_else(|_| fs::write(writing, "")).ok();
            self.begin();
        }
        reads.into_iter().map(|(line, (reads, _))| (line, reads))
    }

    /// Gives the offset of the new row.
    fn append(&mut self, line: &Option<L>, reads: u64) -> io::Result<u64> {
        let Some((file, length)) = &mut self.copy else { return Ok(0) };
        let mut row = format!("{reads:0DIGITS$}").into_bytes();
        serde_json::to_writer(&mut row, line)?;
        row.push(b'\n');
        file.write_all_at(&row, *length)?;
        Ok(std::mem::replace(length, *length + row.len() as u64))
    }
}

/// A last row that is cut short is that of a reply in flight.
fn decode<L: DeserializeOwned>(copy: &[u8]) -> Rows<L> {
    let row = |row: &[u8]| {
        let (reads, line) = row.split_at_checked(DIGITS)?;
        Some((serde_json::from_slice(line).ok()?, str::from_utf8(reads).ok()?.parse().ok()?))
    };
    copy.split(|byte| *byte == b'\n').filter_map(row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the next run finds after one that has done `work`, and was then killed.
    fn left_after(work: impl FnOnce(&mut Counts<char>, &Places)) -> (String, bool) {
        let folder = tempfile::tempdir().unwrap();
        let places = Places::new(&folder.path().join("copy"), folder.path().join("note"));
        assert!(!places.take_over::<char>().has_gap);
        let mut counts = Counts::new(places.clone());
        counts.begin();
        "aba".chars().for_each(|line| counts.add(line, 1));
        work(&mut counts, &places);
        let Left { rows, has_gap, .. } = places.take_over::<char>();
        (rows.iter().map(|(line, reads)| format!("{}{reads}", line.unwrap())).collect(), has_gap)
    }

    #[test]
    fn wherever_a_run_ends_each_read_is_left_once_or_there_is_a_gap() {
        assert_eq!(left_after(|_, _| {}), ("a2b1".into(), false));
        let take = |counts: &mut Counts<char>| {
            assert_eq!(Vec::from_iter(counts.take()), [(Some('a'), 2), (Some('b'), 1)]);
            counts.add('a', 1);
        };
        assert_eq!(left_after(|counts, _| take(counts)), ("a2b1a1".into(), false));
        for written in [Ok(()), Err(())] {
            let left = left_after(|counts, places| {
                take(counts);
                assert_eq!(places.hand_over(|| written), written);
            });
            assert_eq!(left, ("a1".into(), written.is_err()));
        }
        let power_cut = |_: &mut _, places: &Places| fs::remove_file(&places.current).unwrap();
        assert_eq!(left_after(power_cut), (String::new(), true));
        assert_eq!(left_after(|_, places| places.close()), (String::new(), false));
    }
}
