//! Keeps the [`Notes`] in a file: a line with the format, then a line of JSON for each entry.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_publishing::RecordDir;
use parking_lot::{Mutex, MutexGuard};

use crate::notes::{Entry, Notes};

const FILE: &str = "log";
const HEADER: &str = "countdown deliveries 1\n";

pub struct Log {
    path: PathBuf,
    notes: Mutex<Notes>,
    /// How many bytes may be appended before the file is written anew. None may after a start or a
    /// failure, as its end may be torn.
    room: Mutex<usize>,
    /// The file as this log last read or wrote it.
    stamp: Mutex<Option<(u64, SystemTime)>>,
}

impl Log {
    /// The log in an area's `folder`. Leaves out only the lines that it cannot read, such as a torn end.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let path = folder.as_ref().join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => HEADER.into(),
            bytes => bytes?,
        };
        let lines = bytes.strip_prefix(HEADER.as_bytes()).ok_or_else(|| {
            io::Error::other(format!("`{}` is damaged, or of a later release", path.display()))
        })?;
        let mut notes = Notes::default();
        let lines = lines.split(|byte| *byte == b'\n');
        lines.filter_map(|it| serde_json::from_slice(it).ok()).for_each(|it| notes.apply(it));
        Ok(Self {
            stamp: stamp_of(&path).into(),
            path,
            notes: Mutex::new(notes),
            room: Mutex::new(0),
        })
    }

    /// Never waits for the disk.
    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    /// Applies the entries, and syncs them. After a failure they are stored with the next.
    pub fn record(&self, entries: Vec<Entry>) -> io::Result<()> {
        self.add(entries, File::sync_data)
    }

    /// For an entry whose loss costs only disk. The next sync covers it.
    pub fn record_lazily(&self, entry: Entry) -> io::Result<()> {
        self.add(vec![entry], |_| Ok(()))
    }

    fn add(&self, entries: Vec<Entry>, sync: fn(&File) -> io::Result<()>) -> io::Result<()> {
        self.catch_up();
        let mut stamp = self.stamp.lock();
        let written = self.write(entries, sync);
        *stamp = stamp_of(&self.path);
        written
    }

    /// Learns who wrote which files while the folder received under another path.
    pub fn catch_up(&self) {
        let (mut stamp, now) = (self.stamp.lock(), stamp_of(&self.path));
        if now.is_some() && *stamp != now {
            // A damaged file is written anew with the next entry.
            let stored = Self::open(self.path.parent().expect("it is in an area"));
            let stored = stored.map(|it| it.notes.into_inner()).unwrap_or_default();
            let mut notes = self.notes();
            let under_way = Vec::from_iter(notes.old_notes().cloned().map(Entry::Noted));
            let published = stored
                .entries()
                .filter(|it| matches!(it, Entry::Published { .. } | Entry::Staging { .. }));
            published.chain(under_way).for_each(|entry| notes.apply(entry));
            (*stamp, *self.room.lock()) = (now, 0);
        }
    }

    fn write(&self, entries: Vec<Entry>, sync: fn(&File) -> io::Result<()>) -> io::Result<()> {
        let mut room = self.room.lock();
        let added = lines(entries.iter().cloned());
        entries.into_iter().for_each(|entry| self.notes().apply(entry));
        *room = match std::mem::take(&mut *room)
            .checked_sub(added.len())
            .filter(|_| self.path.exists())
        {
            Some(left) => {
                let mut file = File::options().append(true).open(&self.path)?;
                file.write_all(added.as_bytes())?;
                sync(&file).map(|()| left)?
            }
            None => {
                let folder = self.path.parent().expect("it is in an area");
                let folder = RecordDir::open(folder)?.ok_or(ErrorKind::NotFound)?;
                let all = Vec::from_iter(self.notes().entries());
                let all = HEADER.to_owned() + &lines(all.into_iter());
                folder.write(FILE, all.as_bytes())?;
                folder.sync().map(|()| all.len().max(1 << 20))?
            }
        };
        Ok(())
    }
}

fn stamp_of(path: &Path) -> Option<(u64, SystemTime)> {
    fs::metadata(path).and_then(|it| Ok((it.len(), it.modified()?))).ok()
}

fn lines(entries: impl Iterator<Item = Entry>) -> String {
    entries.map(|it| serde_json::to_string(&it).expect("an entry is plain data") + "\n").collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::notes::tests::intent;

    fn paths_in(folder: impl AsRef<Path>) -> Vec<String> {
        Log::open(folder).unwrap().notes().steps().map(|it| it.path.text().into()).collect()
    }

    #[test]
    fn a_log_that_was_deleted_is_written_anew_with_the_next_entry() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::open(&folder).unwrap();
        log.record(vec![Entry::Intended(intent(1, "a"))]).unwrap();
        fs::remove_file(folder.path().join(FILE)).unwrap();
        log.record(vec![Entry::Intended(intent(2, "b"))]).unwrap();
        assert_eq!(paths_in(&folder), ["a", "b"]);
    }

    #[test]
    fn an_unreadable_line_hides_no_later_entry() {
        for unreadable in ["{\"unknown\":1}", "{\"intended\":\0\0", ""] {
            let folder = tempfile::tempdir().unwrap();
            let [a, b] =
                [intent(1, "a"), intent(2, "b")].map(|it| lines([Entry::Intended(it)].into_iter()));
            fs::write(folder.path().join(FILE), format!("{HEADER}{a}{unreadable}\n{b}")).unwrap();
            Log::open(&folder).unwrap().record(vec![Entry::Intended(intent(3, "c"))]).unwrap();
            assert_eq!(paths_in(&folder), ["a", "b", "c"]);
        }
    }

    #[test]
    fn a_torn_end_hides_no_earlier_entry_and_no_later_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        let log = Log::open(&folder).unwrap();
        log.record(vec![Entry::Intended(intent(1, "a\nb"))]).unwrap();
        let whole = fs::read(&path).unwrap().len();
        log.record(vec![Entry::Intended(intent(2, "torn"))]).unwrap();
        let bytes = fs::read(&path).unwrap();
        for length in (whole..bytes.len() - 1).step_by(37) {
            fs::write(&path, &bytes[..length]).unwrap();
            Log::open(&folder).unwrap().record(vec![Entry::Intended(intent(3, "c"))]).unwrap();
            assert_eq!(paths_in(&folder), ["a\nb", "c"]);
        }
    }
}
