//! What this device has put in a copy, so that it can tell that from the user's own work.
//!
//! A mark says that some path may hold certain bytes, a certain link, or a folder. It is made before
//! the file is written, and dropped once the file is replaced or deleted. Whatever has no mark is
//! the user's, so a record that is lost or cut short can only make a copy change less.
//!
//! The record is a log of rows of one size, to which any number of downloads append. It is kept
//! outside the copy, which then holds nothing but the share's files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use countdown_content::Kind;
use countdown_host::files;
use countdown_model::{Hash, ShareId, SharePath};

const MAGIC: &[u8] = b"countdown copy 1\n";
const ADD: u8 = b'+';
const DROP: u8 = b'-';
const ROW_BYTES: usize = 1 + 2 * size_of::<Key>();
/// The log is rewritten once it has twice the rows that it needs, and this many more.
const SPARE_ROWS: usize = 1024;
/// A copy that is gone may be on a disk that is not mounted, so this many of their records stay.
const MAX_ORPHANS: usize = 256;

type Key = [u8; 16];
type Row = (u8, Key, Key);

/// What a name holds, in short.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Mark(Key);

/// The marks of one share in one folder.
#[derive(Default)]
pub(super) struct Record {
    marks: BTreeSet<(Key, Key)>,
    unsaved: Vec<Row>,
    log: Option<Log>,
}

struct Log {
    path: PathBuf,
    /// The magic, and the copy's path up to a NUL.
    header: Vec<u8>,
    /// The file that was read last, and how far. While it is open, no other can get its inode.
    read: Option<(File, u64)>,
}

impl Mark {
    pub const FOLDER: Self = Self([0; 16]);
    /// On the top folder: the files from before there was a record have been looked for.
    pub const SEARCHED: Self = Self([1; 16]);

    pub fn of(kind: &Kind) -> Self {
        match kind {
            Kind::File(file) => Self::file(file.hash),
            Kind::Link(link) => Self::link(link.target().as_bytes()),
            Kind::Folder(_) => Self::FOLDER,
        }
    }

    pub fn file(hash: Hash) -> Self {
        Self(std::array::from_fn(|at| hash.0[at]))
    }

    pub fn link(target: &[u8]) -> Self {
        Self::file(Hash(blake3::derive_key("countdown copy link", target)))
    }
}

impl Record {
    /// The record of `share` in the canonical `folder`. With no `cache_dir` it is only in memory.
    pub fn open(cache_dir: Option<&Path>, folder: &Path, share: ShareId) -> Self {
        let folder = folder.as_os_str().as_bytes();
        let log = cache_dir.map(|cache| Log {
            path: cache.join("copies").join(format!("{}-{share}", blake3::hash(folder))),
            header: [MAGIC, folder, b"\0"].concat(),
            read: None,
        });
        let mut record = Self { log, ..Self::default() };
        record.save();
        record
    }

    pub fn has(&self, path: &SharePath, mark: Mark) -> bool {
        self.marks.contains(&(key(path), mark.0))
    }

    pub fn knows(&self, path: &SharePath) -> bool {
        self.marks_at(key(path)).next().is_some()
    }

    pub fn add(&mut self, path: &SharePath, mark: Mark) {
        self.change((ADD, key(path), mark.0));
    }

    pub fn remove(&mut self, path: &SharePath, mark: Mark) {
        self.change((DROP, key(path), mark.0));
    }

    /// Drops every mark of `path` but the one that it is now known to have.
    pub fn settle(&mut self, path: &SharePath, mark: Mark) {
        let path = key(path);
        let others: Vec<Key> = self.marks_at(path).filter(|it| *it != mark.0).collect();
        others.into_iter().for_each(|other| self.change((DROP, path, other)));
    }

    /// Stores the changes, and takes in those of other downloads. A failure loses no file, so it
    /// is logged, and the next call tries again.
    pub fn save(&mut self) {
        match self.log.as_mut().map_or(Ok(()), |log| log.exchange(&mut self.marks, &self.unsaved)) {
            Ok(()) => self.unsaved = Vec::new(),
            Err(error) => tracing::warn!(%error, "the record of a copy was not saved"),
        }
    }

    fn marks_at(&self, path: Key) -> impl Iterator<Item = Key> {
        self.marks.range((path, [0; 16])..=(path, [u8::MAX; 16])).map(|(_, mark)| *mark)
    }

    fn change(&mut self, row: Row) {
        if apply(&mut self.marks, row) {
            self.unsaved.push(row);
        }
    }
}

impl Log {
    /// Applies to `marks` the rows that others have appended, and then appends `rows`.
    fn exchange(&mut self, marks: &mut BTreeSet<(Key, Key)>, rows: &[Row]) -> io::Result<()> {
        let folder = self.path.parent().expect("it is in the cache").to_owned();
        files::private_folder(&folder)?;
        let lock = File::open(&folder)?;
        lock.lock()?;
        let found = self.read_on(marks)?;
        rows.iter().for_each(|row| _ = apply(marks, *row));
        let most = (self.header.len() + (2 * marks.len() + SPARE_ROWS) * ROW_BYTES) as u64;
        match found {
            _ if rows.is_empty() => Ok(()),
            Some((file, end)) if end <= most => {
                file.write_all_at(&encode(rows.iter().copied()), end)?;
                drop(lock);
                file.sync_all()
            }
            found => {
                let all = encode(marks.iter().map(|(path, mark)| (ADD, *path, *mark)));
                files::replace(&self.path, &[&self.header[..], &all].concat())?;
                drop(lock);
                found.map_or_else(|| prune(&folder), |_| Ok(()))
            }
        }
    }

    /// Gives the file and the end of its last whole row, unless there is no such log.
    fn read_on(&mut self, marks: &mut BTreeSet<(Key, Key)>) -> io::Result<Option<(File, u64)>> {
        let mut file = match File::options().read(true).write(true).open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut header = vec![0; self.header.len()];
        if file.read_exact(&mut header).is_err() || header != self.header {
            return Ok(None);
        }
        let start = match &self.read {
            Some((last, end)) if last.metadata()?.ino() == file.metadata()?.ino() => *end,
            _ => header.len() as u64,
        };
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.read_to_end(&mut bytes)?;
        let rows = bytes.as_chunks::<ROW_BYTES>().0;
        for [change, keys @ ..] in rows {
            let keys = keys.as_chunks().0;
            apply(marks, (*change, keys[0], keys[1]));
        }
        let end = start + (rows.len() * ROW_BYTES) as u64;
        self.read = Some((file.try_clone()?, end));
        Ok(Some((file, end)))
    }
}

/// Whether it changed anything. A power cut can leave rows of zeros.
fn apply(marks: &mut BTreeSet<(Key, Key)>, (change, path, mark): Row) -> bool {
    match change {
        ADD => marks.insert((path, mark)),
        DROP => marks.remove(&(path, mark)),
        _ => false,
    }
}

fn encode(rows: impl Iterator<Item = Row>) -> Vec<u8> {
    rows.flat_map(|(change, path, mark)| [change].into_iter().chain(path).chain(mark)).collect()
}

fn key(path: &SharePath) -> Key {
    Mark::file(Hash(blake3::hash(path.as_str().as_bytes()).into())).0
}

/// Deletes the oldest records of copies that are gone.
fn prune(records: &Path) -> io::Result<()> {
    let all: Vec<_> = fs::read_dir(records)?.flatten().collect();
    // Looking costs a read of each record, so it is done only as often as that many are made.
    if all.len() % MAX_ORPHANS != 0 {
        return Ok(());
    }
    let orphan = |record: &fs::DirEntry| {
        let header = BufReader::new(File::open(record.path()).ok()?).split(0).next()?.ok()?;
        let copy = Path::new(std::ffi::OsStr::from_bytes(header.strip_prefix(MAGIC)?));
        (!copy.exists()).then_some((record.metadata().ok()?.modified().ok()?, record.path()))
    };
    let mut orphans: Vec<_> = all.iter().filter_map(orphan).collect();
    orphans.sort();
    orphans.iter().rev().skip(MAX_ORPHANS).for_each(|(_, path)| _ = fs::remove_file(path));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(cache: &Path) -> Record {
        Record::open(Some(cache), "/copy".as_ref(), 7)
    }

    fn take(number: usize) -> Mark {
        Mark::link(&number.to_le_bytes())
    }

    fn log(record: &Record) -> &Path {
        &record.log.as_ref().unwrap().path
    }

    #[test]
    fn downloads_keep_each_others_marks_while_the_log_stays_short() {
        let cache = tempfile::tempdir().unwrap();
        let (mut busy, mut quiet) = (open(cache.path()), open(cache.path()));
        let (frame, notes) = ("frame".parse().unwrap(), "notes".parse().unwrap());
        for round in 0..10 {
            quiet.add(&notes, take(round));
            quiet.save();
            for number in round * 500..(round + 1) * 500 {
                busy.add(&frame, take(number));
                busy.settle(&frame, take(number));
            }
            busy.save();
        }
        let later = open(cache.path());
        assert!((0..10).all(|round| later.has(&notes, take(round))));
        assert!(later.has(&frame, take(4999)) && later.marks.len() == 11);
        assert!(log(&later).metadata().unwrap().len() < (3 * SPARE_ROWS * ROW_BYTES) as u64);
    }

    #[test]
    fn a_row_that_is_cut_short_costs_only_its_own_mark() {
        let cache = tempfile::tempdir().unwrap();
        let (mut record, frame) = (open(cache.path()), "frame".parse().unwrap());
        for number in 0..2 {
            record.add(&frame, take(number));
            record.save();
        }
        let file = File::options().write(true).open(log(&record)).unwrap();
        file.set_len(file.metadata().unwrap().len() - 5).unwrap();
        let mut record = open(cache.path());
        record.add(&frame, take(2));
        record.save();
        let record = open(cache.path());
        assert_eq!([0, 1, 2].map(|number| record.has(&frame, take(number))), [true, false, true]);
    }
}
