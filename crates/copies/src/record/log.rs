//! A record's file: rows of one size, to which any number of downloads append.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use countdown_host::files;

use super::folder::prune;
use super::place::Place;
use crate::lock::lock;
use crate::marks::{Key, Mark};

pub(super) const ADD: u8 = b'+';
pub(super) const DROP: u8 = b'-';
pub(super) const ROW_BYTES: usize = 1 + 2 * size_of::<Key>();
/// The log is rewritten once it has twice the rows that it needs, and this many more.
pub(super) const SPARE_ROWS: usize = 1024;

pub(super) type Row = (u8, Key, Key);

/// Each mark by its path, with the count of marks that had been added before it.
#[derive(Default)]
pub(super) struct Marks {
    pub all: BTreeMap<(Key, Key), u64>,
    pub clock: u64,
}

pub(super) struct Log {
    pub path: PathBuf,
    /// The magic, and the copy's path up to a NUL.
    pub header: Vec<u8>,
    /// The file that was read last, and how far. While it is open, no other can get its inode.
    pub read: Option<(File, u64)>,
}

impl Marks {
    pub(super) fn places_with_content(&self) -> Vec<Place> {
        let marks = self.all.keys().filter(|(_, mark)| {
            Mark(*mark).has_content() || Mark(*mark).content() == Mark::FOLDER.content()
        });
        marks.map(|(place, _)| Place::from_key(*place)).collect()
    }

    /// Whether it changed anything. A power cut can leave rows of zeros.
    pub(super) fn apply(&mut self, (change, path, mark): Row) -> bool {
        match change {
            ADD if !self.all.contains_key(&(path, mark)) => {
                self.all.insert((path, mark), self.clock);
                self.clock += 1;
                true
            }
            DROP => self.all.remove(&(path, mark)).is_some(),
            _ => false,
        }
    }
}

impl Log {
    /// Applies to `marks` the rows that others have appended, and then appends `rows`.
    pub(super) fn exchange(&mut self, marks: &mut Marks, rows: &[Row]) -> io::Result<()> {
        let folder = self.path.parent().expect("it is in the cache").to_owned();
        files::private_folder(&folder)?;
        let lock = lock(&folder)?;
        let found = self.read_on(marks, true)?;
        rows.iter().for_each(|row| _ = marks.apply(*row));
        let most = (self.header.len() + (2 * marks.all.len() + SPARE_ROWS) * ROW_BYTES) as u64;
        match found {
            Some((file, end)) if end <= most => {
                file.write_all_at(&encode(rows.iter().copied()), end)?;
                drop(lock);
                file.sync_all()
            }
            found => {
                let all = encode(marks.all.keys().map(|(path, mark)| (ADD, *path, *mark)));
                files::replace(&self.path, &[&self.header[..], &all].concat())?;
                drop(lock);
                found.map_or_else(|| prune(&folder, &self.path), |_| Ok(()))
            }
        }
    }

    pub(super) fn has_news(&self) -> bool {
        let is_read = |now: fs::Metadata| {
            let (file, end) = self.read.as_ref()?;
            Some(now.len() == *end && now.ino() == file.metadata().ok()?.ino())
        };
        self.path.metadata().is_ok_and(|now| is_read(now) != Some(true))
    }

    /// Gives the file and the end of its last whole row, unless there is no such log.
    pub(super) fn read_on(
        &mut self,
        marks: &mut Marks,
        to_write: bool,
    ) -> io::Result<Option<(File, u64)>> {
        let mut file = match File::options().read(true).write(to_write).open(&self.path) {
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
            marks.apply((*change, keys[0], keys[1]));
        }
        let end = start + (rows.len() * ROW_BYTES) as u64;
        self.read = Some((file.try_clone()?, end));
        Ok(Some((file, end)))
    }
}

pub(super) fn encode(rows: impl Iterator<Item = Row>) -> Vec<u8> {
    rows.flat_map(|(change, path, mark)| [change].into_iter().chain(path).chain(mark)).collect()
}
