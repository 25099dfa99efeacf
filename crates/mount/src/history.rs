//! Keeps the [`Dates`] of a share on disk, so that a later mount knows what has changed.
//!
//! Each mount appends to a log of its own, which it keeps locked. A mount that starts merges all
//! the share's logs into its own, and deletes those of mounts that have ended. At each new version
//! it takes in what the others have added.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use countdown_client::Modified;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::dates::{Dates, Record, SECOND};

/// Names the format: each record is its key and four numbers, of 8 bytes each and little-endian.
const SUFFIX: &str = ".dates1";
/// The log of a mount whose reads the kernel may be answering unseen. It counts as a read whenever it
/// is loaded.
const READING_SUFFIX: &str = ".reading.dates1";
const RECORD_BYTES: usize = 40;
/// A log is written afresh when it has twice the records that count, and this many more.
const SPARE_RECORDS: usize = 1 << 16;

/// A failure to write is logged, and costs this mount nothing.
pub struct History {
    folder: PathBuf,
    inner: Mutex<(Dates, Option<Log>)>,
    loaded: Mutex<Loaded>,
}

/// How many bytes of each log were taken in.
type Loaded = HashMap<PathBuf, u64>;

struct Log {
    file: File,
    path: PathBuf,
    records: usize,
    suffix: &'static str,
}

impl History {
    /// Loads the logs in `folder`. It blocks, for up to a second more if a date was just given.
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        let (mut dates, mut loaded) = (Dates::default(), Loaded::new());
        let ended = load_all(&folder, &mut dates, &mut loaded)?;
        let log = Log::create(&folder, &mut dates, SUFFIX).inspect_err(warn).ok();
        ended.iter().filter(|_| log.is_some()).for_each(|path| _ = fs::remove_file(path));
        // rsync compares whole seconds, so this mount's dates must not share one with the last's.
        while dates.last_given().is_some_and(|last| last.0 / SECOND == now().0 / SECOND) {
            std::thread::sleep(Duration::from_nanos((SECOND - now().0 % SECOND) as u64));
        }
        Ok(Self { folder, inner: Mutex::new((dates, log)), loaded: Mutex::new(loaded) })
    }

    /// Notes that the device reads now.
    pub fn on_read(&self) {
        self.on_use(Dates::on_read);
    }

    /// Notes that the device may read at any time, until [`Self::on_last_read`].
    pub fn on_unseen_reads(&self) {
        self.rename_log(READING_SUFFIX);
    }

    pub fn on_last_read(&self) {
        self.on_read();
        self.rename_log(SUFFIX);
    }

    fn rename_log(&self, suffix: &'static str) {
        if let Some(log) = self.inner.lock().1.as_mut().filter(|it| it.suffix != suffix) {
            log.rename(suffix).inspect_err(warn).ok();
        }
    }

    /// Gives `note` the exact time. A file's time may be finer than [`now`], and an edit from
    /// earlier in this tick must not look as if it came after.
    pub fn on_use(&self, note: impl FnOnce(&mut Dates, Modified)) {
        self.with(|dates, _| note(dates, modified(SystemTime::now())));
    }

    /// Learns what the device's other mounts have shown and read meanwhile.
    pub fn take_in_others(&self) {
        let ((dates, log), loaded) = (&mut *self.inner.lock(), &mut *self.loaded.lock());
        loaded
            .extend(log.iter().map(|own| (own.path.clone(), (own.records * RECORD_BYTES) as u64)));
        if let Err(error) = load_all(&self.folder, dates, loaded) {
            tracing::warn!(
                "the other mounts' records cannot be read, so every change is late: {error}"
            );
            dates.on_read(modified(SystemTime::now()));
        }
    }

    /// Runs `change` with the present time, and stores what it records.
    pub fn with<T>(&self, change: impl FnOnce(&mut Dates, Modified) -> T) -> T {
        let (dates, log) = &mut *self.inner.lock();
        let result = change(dates, now());
        if let Some(Err(error)) = log.as_mut().map(|log| log.append(&self.folder, dates)) {
            warn(&error);
            *log = None;
        }
        dates.unsaved.clear();
        result
    }
}

impl Log {
    fn create(folder: &Path, dates: &mut Dates, suffix: &'static str) -> io::Result<Self> {
        countdown_host::files::private_folder(folder)?;
        // Locked before it has its name, or another mount could take it for an ended one.
        let new = tempfile::NamedTempFile::new_in(folder)?;
        new.as_file().lock()?;
        let mut path = new.path().as_os_str().to_owned();
        path.push(suffix);
        let file = new.persist(&path)?;
        write(&file, dates.compact())?;
        if dates.len() > 0 {
            // The logs that it was made from are deleted next.
            file.sync_data()?;
            File::open(folder)?.sync_all()?;
        }
        Ok(Self { file, path: path.into(), records: dates.len(), suffix })
    }

    fn rename(&mut self, suffix: &'static str) -> io::Result<()> {
        let path = self.path.as_os_str().as_bytes();
        let path = [&path[..path.len() - self.suffix.len()], suffix.as_bytes()].concat();
        let path = PathBuf::from(OsStr::from_bytes(&path));
        fs::rename(&self.path, &path)?;
        (self.path, self.suffix) = (path, suffix);
        Ok(())
    }

    fn append(&mut self, folder: &Path, dates: &mut Dates) -> io::Result<()> {
        if dates.unsaved.is_empty() {
            return Ok(());
        }
        self.records += dates.unsaved.len();
        if self.records <= 2 * dates.len() + SPARE_RECORDS {
            return write(&self.file, dates.unsaved.drain(..));
        }
        let new = Self::create(folder, dates, self.suffix)?;
        fs::remove_file(std::mem::replace(self, new).path)
    }
}

/// The time by the clock that dates new files, so that what is made next is no older.
pub fn now() -> Modified {
    let time = clock_gettime(ClockId::RealtimeCoarse);
    Modified(time.tv_sec * SECOND + time.tv_nsec)
}

/// Waits out a date that was moved to the next second, so that what is made from its file is no
/// older, and the dates of a file that keeps changing do not run ahead.
pub async fn await_date(date: Modified, owners: Option<Modified>) {
    while Some(date) != owners && (1..=SECOND).contains(&date.0.saturating_sub(now().0)) {
        tokio::time::sleep(Duration::from_nanos(date.0.saturating_sub(now().0).max(0) as u64))
            .await;
    }
}

pub fn modified(time: SystemTime) -> Modified {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Modified(since.as_nanos().try_into().unwrap_or(i64::MAX))
}

/// Gives the logs whose mounts have ended.
fn load_all(folder: &Path, dates: &mut Dates, loaded: &mut Loaded) -> io::Result<Vec<PathBuf>> {
    'again: while folder.exists() {
        let (mut ended, mut present) = (Vec::new(), Loaded::new());
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if !path.to_string_lossy().ends_with(SUFFIX) {
                continue;
            }
            let file = match File::open(&path) {
                // Another mount has moved its records to a new log.
                Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {
                    continue 'again;
                }
                file => file?,
            };
            ended.extend(file.try_lock_shared().is_ok().then(|| path.clone()));
            if path.to_string_lossy().ends_with(READING_SUFFIX) {
                dates.on_read(modified(SystemTime::now()));
            }
            let from = loaded.get(&path).copied().unwrap_or_default();
            present.insert(path, load(file, from, dates)?);
        }
        *loaded = present;
        return Ok(ended);
    }
    Ok(Vec::new())
}

/// Loads the records from `offset` on, and gives their end. One that is cut short is left out.
fn load(mut file: File, mut offset: u64, dates: &mut Dates) -> io::Result<u64> {
    file.seek(SeekFrom::Start(offset))?;
    let (mut file, mut bytes) = (BufReader::new(file), [0; RECORD_BYTES]);
    loop {
        match file.read_exact(&mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(offset),
            read => read?,
        }
        offset += RECORD_BYTES as u64;
        let [key, content, modified, date, used] =
            std::array::from_fn(|index| i64::from_le_bytes(bytes.as_chunks().0[index]));
        dates.load(key as u64, Record { content: content as u64, modified, date, used });
    }
}

fn write(file: &File, records: impl Iterator<Item = (u64, Record)>) -> io::Result<()> {
    let mut file = BufWriter::new(file);
    for (key, Record { content, modified, date, used }) in records {
        let numbers = [key as i64, content as i64, modified, date, used];
        file.write_all(numbers.map(i64::to_le_bytes).as_flattened())?;
    }
    file.flush()
}

fn warn(error: &io::Error) {
    tracing::warn!("the mount cannot record what it shows, so the next may miss changes: {error}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_just_before_a_read_is_never_after_it() {
        let top = tempfile::tempdir().unwrap();
        let (history, file) = (History::open(top.path().into()).unwrap(), top.path().join("f"));
        for _ in 0..100 {
            fs::write(&file, "edit").unwrap();
            let edited = modified(file.metadata().unwrap().modified().unwrap());
            history.on_read();
            assert!(edited <= history.with(|dates, _| dates.last_read()));
        }
    }

    #[test]
    fn logs_stay_small_and_those_of_ended_mounts_are_merged() {
        let top = tempfile::tempdir().unwrap();
        let open = || History::open(top.path().into()).unwrap();
        let logs = || Vec::from_iter(fs::read_dir(top.path()).unwrap().flatten());
        let (running, ended, last) = (open(), open(), 2 * SPARE_RECORDS as i64);
        (1..=last).for_each(|time| ended.with(|dates, _| dates.on_read(Modified(time))));
        let bytes: u64 = logs().iter().map(|log| log.metadata().unwrap().len()).sum();
        assert!(bytes as usize <= (SPARE_RECORDS + 2) * RECORD_BYTES);
        running.with(|dates, _| dates.on_read(Modified(1)));
        drop(ended);
        let next = open();
        assert_eq!(next.with(|dates, _| dates.last_read()), Modified(last));
        assert_eq!(logs().len(), 2);
    }
}
