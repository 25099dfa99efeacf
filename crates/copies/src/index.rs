//! The names of a copy's files, and how each looked when its bytes were last known.
//!
//! The [record](super::record) has only hashes of paths, so it cannot name a file that has gone, and it
//! has no times. A row that is lost or damaged costs a hash, or leaves a deletion unseen until the next download.
//! A download adds a row before it changes a name, and another once that is durable, so the index also shows where
//! one was cut off. Only those last rows are synced.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_host::files;
use countdown_model::SharePath;
use rustix::fs::Stat;

use super::lock::lock;

/// The first row has the length that the file had when it was last rewritten.
const HEAD_BYTES: usize = 17;
/// The file is rewritten once it has twice that length, and this much more.
const SPARE_BYTES: u64 = 1 << 20;

/// The word that stands in the place of a stamp, for each state that has none.
const WORDS: [(State, &str); 7] = [
    (State::File(None), ""),
    (State::Put, "put"),
    (State::Link, "link"),
    (State::Folder, "folder"),
    (State::Arriving { executable: false }, "arriving"),
    (State::Arriving { executable: true }, "arriving+x"),
    (State::Leaving, "leaving"),
];

/// Changes whenever a file does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp([u8; 12]);

/// The start of a file's hash, and what is known of that file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Row {
    pub content: [u8; 10],
    pub state: State,
    /// When the download began that brought these bytes. `None` for the copy's own work.
    pub since: Option<Moment>,
}

/// Microseconds since 1970.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(i64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// It had the content at this stamp.
    File(Option<Stamp>),
    /// A file that no download has brought, and that a `put` has delivered.
    Put,
    Link,
    Folder,
    /// A download was about to give it the name.
    Arriving {
        executable: bool,
    },
    /// A download was about to delete it.
    Leaving,
}

impl Moment {
    pub fn now() -> Self {
        Self(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64)
    }

    pub fn new(seconds: i64, nanoseconds: i64) -> Self {
        Self(seconds.saturating_mul(1_000_000).saturating_add(nanoseconds / 1_000))
    }
}

impl Row {
    pub fn is_settled(&self) -> bool {
        matches!(self.state, State::File(_) | State::Put | State::Link | State::Folder)
    }
}

/// A log of rows, each ended by a NUL. A later row of a path replaces an earlier one.
pub(crate) struct Index(PathBuf);

impl Stamp {
    /// `None` for a file that was written just now.
    pub(crate) fn of(it: &Stat) -> Option<Self> {
        let now = SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs() as i64;
        let (modified, changed) = (it.st_mtime_nsec as i64, it.st_ctime_nsec as i64);
        let parts = [it.st_ino as i64, it.st_size, it.st_mtime, modified, it.st_ctime, changed];
        let hash = blake3::hash(parts.map(i64::to_le_bytes).as_flattened());
        (now.abs_diff(it.st_mtime) > files::COARSEST_TICK.as_secs())
            .then(|| Self(std::array::from_fn(|at| hash.as_bytes()[at])))
    }
}

impl Index {
    /// All folders that take turns at one path share it, since a stamp tells their files apart.
    pub fn beside(record: &Path) -> Option<Self> {
        Some(Self(record.parent()?.parent()?.join("indexes").join(record.file_stem()?)))
    }

    /// False also for one that a power cut has emptied.
    pub fn exists(&self) -> bool {
        File::open(&self.0).is_ok_and(|it| head_of(&it).is_some())
    }

    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_data()
    }

    pub fn read(&self) -> HashMap<SharePath, Row> {
        let bytes = fs::read(&self.0).unwrap_or_default();
        let mut all = HashMap::new();
        bytes.split(|byte| *byte == 0).filter_map(decode).for_each(|it| take_in(&mut all, it));
        all
    }

    /// If it rewrites the file, it keeps only the paths that are `known`.
    pub fn add(
        &self,
        rows: &[(SharePath, Row)],
        known: impl Fn(&SharePath) -> bool,
    ) -> io::Result<()> {
        let folder = self.0.parent().expect("it is in the cache");
        files::private_folder(folder)?;
        let _lock = lock(folder)?;
        let mut file = File::options().read(true).append(true).create(true).open(&self.0)?;
        let (last, length) = (head_of(&file), file.metadata()?.len());
        if last.is_some_and(|last| length <= last.saturating_mul(2).saturating_add(SPARE_BYTES)) {
            // The first NUL ends a row that a kill has cut short.
            return file
                .write_all(&[&[0][..], &encode(rows.iter().map(|it| (&it.0, &it.1)))].concat());
        }
        let mut all = self.read();
        all.retain(|path, _| known(path));
        rows.iter().for_each(|it| take_in(&mut all, it.clone()));
        let rows = encode(all.iter());
        files::replace(&self.0, &[format!("{:016x}\0", rows.len()).into_bytes(), rows].concat())
    }

    pub fn delete(self) {
        fs::remove_file(self.0).ok();
    }
}

fn head_of(file: &File) -> Option<u64> {
    let mut head = [0; HEAD_BYTES - 1];
    file.read_exact_at(&mut head, 0).ok()?;
    u64::from_str_radix(str::from_utf8(&head).ok()?, 16).ok()
}

/// Bytes that are only seen again keep their `since`.
fn take_in(all: &mut HashMap<SharePath, Row>, (path, row): (SharePath, Row)) {
    let known = all.entry(path).or_insert(row);
    let is_seen_again = row.is_settled() && known.content == row.content;
    *known = Row { since: if is_seen_again { known.since } else { row.since }, ..row };
}

fn encode<'a>(rows: impl Iterator<Item = (&'a SharePath, &'a Row)>) -> Vec<u8> {
    let text = |(path, Row { content, state, since }): (&SharePath, &Row)| {
        let stamp = match state {
            State::File(Some(stamp)) => hex::encode(stamp.0),
            _ => WORDS.iter().filter(|it| it.0 == *state).map(|it| it.1).collect(),
        };
        let since = since.map(|it| format!("@{:x}", it.0)).unwrap_or_default();
        format!("{}{since} {stamp} {}\0", hex::encode(content), path.as_str())
    };
    rows.map(text).collect::<String>().into_bytes()
}

fn decode(row: &[u8]) -> Option<(SharePath, Row)> {
    let mut parts = str::from_utf8(row).ok()?.splitn(3, ' ');
    let mut first = parts.next()?.split('@');
    let content = hex::FromHex::from_hex(first.next()?).ok()?;
    let since = first.next().and_then(|it| i64::from_str_radix(it, 16).ok()).map(Moment);
    let stamp = parts.next()?;
    let stamped = || Some(State::File(Some(Stamp(hex::FromHex::from_hex(stamp).ok()?))));
    let state = WORDS.iter().find(|it| it.1 == stamp).map(|it| it.0).or_else(stamped)?;
    Some((SharePath::canonical(parts.next()?).ok()?, Row { content, state, since }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_row_of_a_path_counts_after_a_torn_row_and_a_rewriting() {
        let cache = tempfile::tempdir().unwrap();
        let index = Index::beside(&cache.path().join("copies/record.0")).unwrap();
        let row = |path: &str, take| {
            (
                path.parse().unwrap(),
                Row {
                    content: [take; 10],
                    state: State::File(Some(Stamp([take; 12]))),
                    since: Some(Moment(take.into())),
                },
            )
        };
        index.add(&[row("a b\nc", 1), row("gone", 1)], |_| true).unwrap();
        File::options().append(true).open(&index.0).unwrap().write_all(b"0101").unwrap();
        index.add(&[row("a b\nc", 2)], |_| true).unwrap();
        assert!(index.read() == HashMap::from([row("a b\nc", 2), row("gone", 1)]));

        index.add(&vec![row("busy", 3); 30_000], |_| true).unwrap();
        index.add(&[row("busy", 4)], |path| path.as_str() != "gone").unwrap();
        assert!(index.read() == HashMap::from([row("a b\nc", 2), row("busy", 4)]));
        assert!(fs::metadata(&index.0).unwrap().len() < 200);
    }
}
