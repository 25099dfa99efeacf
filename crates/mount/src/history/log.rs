//! One mount's latest records, in a file that it keeps locked.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use foldhash::HashMap;

use crate::records::Record;

/// Each record is its key and four numbers, of 8 bytes each and little-endian.
pub const RECORD_BYTES: usize = 40;
/// Where the time of use lies in those.
const USED_AT: usize = 32;

/// What a log's name says of its mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// The log lacks nothing.
    Whole,
    /// The kernel may be answering its reads unseen. It counts as a read whenever it is loaded.
    Reading,
    /// It answers calls. If it is killed, the log may lack its last times of use, so that counts as a
    /// read when it is found.
    Serving,
}

pub struct Log {
    file: File,
    pub path: PathBuf,
    pub mark: Mark,
    /// The latest record of each key, and its place in the file.
    latest: HashMap<u64, (usize, Record)>,
    pub len: usize,
}

impl Mark {
    /// `None` unless `path` is a log's.
    pub fn of(path: &Path) -> Option<Self> {
        let is_it = |mark: &Self| path.as_os_str().as_bytes().ends_with(mark.suffix().as_bytes());
        [Self::Reading, Self::Serving, Self::Whole].into_iter().find(is_it)
    }

    /// Also names the format.
    fn suffix(self) -> &'static str {
        match self {
            Self::Whole => ".dates1",
            Self::Reading => ".reading.dates1",
            Self::Serving => ".serving.dates1",
        }
    }

    /// Gives the log at `path`, which has this mark, another. Returns its new path.
    pub fn change(self, path: &Path, new: Self) -> io::Result<PathBuf> {
        let old = path.as_os_str().as_bytes();
        let name = [&old[..old.len() - self.suffix().len()], new.suffix().as_bytes()].concat();
        let renamed = PathBuf::from(OsStr::from_bytes(&name));
        fs::rename(path, &renamed).map(|()| renamed)
    }
}

impl Log {
    pub fn create(folder: &Path, mark: Mark) -> io::Result<Self> {
        countdown_host::files::private_folder(folder)?;
        // Locked before it has its name, or another mount could take it for an ended one.
        let new = tempfile::NamedTempFile::new_in(folder)?;
        new.as_file().lock()?;
        let mut path = new.path().as_os_str().to_owned();
        path.push(mark.suffix());
        let file = new.persist(&path)?;
        Ok(Self { file, path: path.into(), mark, latest: HashMap::default(), len: 0 })
    }

    /// Every call moves some time of use. Those are changed in place, so that only news fills the log.
    pub fn write(&mut self, records: HashMap<u64, Record>) -> io::Result<()> {
        let (end, mut appended) = (self.len * RECORD_BYTES, Vec::new());
        for (key, record) in records {
            if let Some((place, _)) = self.latest.get(&key).filter(|(_, old)| record.renews(old)) {
                let at = place * RECORD_BYTES + USED_AT;
                self.file.write_all_at(&record.used.to_le_bytes(), at as u64)?;
            } else {
                self.latest.insert(key, (self.len, record));
                appended.extend(encode(key, record));
                self.len += 1;
            }
        }
        self.file.write_all_at(&appended, end as u64)
    }

    pub fn set_mark(&mut self, mark: Mark) -> io::Result<()> {
        if mark != self.mark {
            (self.path, self.mark) = (self.mark.change(&self.path, mark)?, mark);
        }
        Ok(())
    }
}

/// A log's records, oldest first.
pub fn read(mut file: &File) -> io::Result<Vec<(u64, Record)>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(decode(&bytes).collect())
}

pub fn encode(key: u64, Record { content, modified, date, used }: Record) -> [u8; RECORD_BYTES] {
    let numbers = [key as i64, content as i64, modified, date, used].map(i64::to_le_bytes);
    numbers.as_flattened().try_into().expect("five numbers")
}

/// Leaves out a last record that is cut short.
pub fn decode(bytes: &[u8]) -> impl Iterator<Item = (u64, Record)> {
    bytes.as_chunks::<RECORD_BYTES>().0.iter().map(|record| {
        let [key, content, modified, date, used] =
            std::array::from_fn(|index| i64::from_le_bytes(record.as_chunks().0[index]));
        (key as u64, Record { content: content as u64, modified, date, used })
    })
}
