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
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use countdown_client::Modified;
use countdown_host::errands::Errands;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::dates::{Dates, Record, SECOND};

/// Names the format: each record is its key and four numbers, of 8 bytes each and little-endian.
const SUFFIX: &str = ".dates1";
/// The log of a mount whose reads the kernel may be answering unseen. It counts as a read whenever it
/// is loaded.
const READING_SUFFIX: &str = ".reading.dates1";
/// The log of a mount that answers calls. If that is killed, the log may lack its last times of use,
/// so it counts as a read when it is found.
const SERVING_SUFFIX: &str = ".serving.dates1";
const RECORD_BYTES: usize = 40;
/// A log is written afresh when it has twice the records that count, and this many more.
const SPARE_RECORDS: usize = 1 << 16;
/// How long a mount that ends waits for a slow disk.
const LAST_WAIT: Duration = Duration::from_secs(3);

static ERRANDS: Errands = Errands::new();

/// A failure to write is logged, and costs this mount nothing. Nor does a disk that hangs, which gets
/// the records once it answers.
pub struct History(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    /// Never held while the disk is used.
    memory: Mutex<Memory>,
    /// Only errands take it.
    disk: Mutex<Disk>,
}

struct Memory {
    dates: Dates,
    /// How many records the log has been handed. `None` if it is to be written afresh.
    logged: Option<usize>,
    /// What the log's name should end in.
    suffix: &'static str,
    /// An errand that has not begun will save all of this.
    will_be_saved: bool,
}

struct Disk {
    log: Option<Log>,
    loaded: Loaded,
}

/// How many bytes of each log were taken in, and whether its mount had ended.
type Loaded = HashMap<PathBuf, (u64, bool)>;

struct Log {
    file: File,
    path: PathBuf,
    suffix: &'static str,
}

impl History {
    /// Loads the logs in `folder`. It blocks, for up to a second more if a date was just given.
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        let memory =
            Memory { dates: Dates::default(), logged: None, suffix: SUFFIX, will_be_saved: false };
        let (memory, mut loaded) = (Mutex::new(memory), Loaded::new());
        let ended = load_all(&folder, &memory, &mut loaded)?;
        let (records, _) = memory.lock().take_unsaved();
        let log = Log::create(&folder, &records, SUFFIX).inspect_err(warn).ok();
        ended.iter().filter(|_| log.is_some()).for_each(|path| _ = fs::remove_file(path));
        // rsync compares whole seconds, so this mount's dates must not share one with the last's.
        let last_given = memory.lock().dates.last_given();
        while last_given.is_some_and(|last| last.0 / SECOND == now().0 / SECOND) {
            std::thread::sleep(Duration::from_nanos((SECOND - now().0 % SECOND) as u64));
        }
        Ok(Self(Arc::new(Shared { folder, memory, disk: Mutex::new(Disk { log, loaded }) })))
    }

    /// To be called before the first answer, and followed by [`Self::finish`].
    pub fn begin(&self) {
        self.rename_log(SERVING_SUFFIX);
    }

    /// Notes that the device reads now.
    pub fn on_read(&self) {
        self.on_use(Dates::on_read);
    }

    /// Notes that the device may read at any time, until [`Self::finish`].
    pub fn on_unseen_reads(&self) {
        self.rename_log(READING_SUFFIX);
    }

    /// Marks the log as whole, and waits a while for the records that are not on the disk yet.
    pub fn finish(&self) {
        self.rename_log(SUFFIX);
        ERRANDS.finish(LAST_WAIT);
    }

    fn rename_log(&self, suffix: &'static str) {
        if std::mem::replace(&mut self.0.memory.lock().suffix, suffix) != suffix {
            self.save_now();
        }
    }

    /// Gives `note` the exact time. A file's time may be finer than [`now`], and an edit from
    /// earlier in this tick must not look as if it came after.
    pub fn on_use(&self, note: impl FnOnce(&mut Dates, Modified)) {
        self.with(|dates, _| note(dates, modified(SystemTime::now())));
    }

    /// Learns what the device's other mounts have shown and read meanwhile.
    pub fn take_in_others(&self) {
        let shared = self.0.clone();
        if let Err(error) = ERRANDS.ask(move || shared.load_others()) {
            tracing::warn!(
                "the other mounts' records cannot be read, so every change is late: {error}"
            );
            self.on_read();
        }
    }

    /// Runs `change` with the present time, and stores what it records. News is waited for, or a
    /// mount that is killed after its answer would forget it. Times of use are not, as every call moves one.
    pub fn with<T>(&self, change: impl FnOnce(&mut Dates, Modified) -> T) -> T {
        let mut memory = self.0.memory.lock();
        let result = change(&mut memory.dates, now());
        let is_unsaved = !memory.dates.unsaved.is_empty();
        memory.bound_the_log();
        if std::mem::take(&mut memory.dates.has_news) {
            drop(memory);
            self.save_now();
        } else if is_unsaved && !std::mem::replace(&mut memory.will_be_saved, true) {
            drop(memory);
            let shared = self.0.clone();
            ERRANDS.post(move || shared.save());
        }
        result
    }

    fn save_now(&self) {
        let shared = self.0.clone();
        let save = move || {
            shared.save();
            Ok(())
        };
        ERRANDS.replace(self.0.folder.clone(), save).ok();
    }
}

impl Shared {
    fn save(&self) {
        let (Disk { log, .. }, mut memory) = (&mut *self.disk.lock(), self.memory.lock());
        let ((records, are_all), suffix) = (memory.take_unsaved(), memory.suffix);
        drop(memory);
        let Some(own) = log else { return };
        let saved = match are_all {
            true => Log::create(&self.folder, &records, suffix)
                .and_then(|new| fs::remove_file(std::mem::replace(own, new).path)),
            false => write(&own.file, &records),
        };
        if let Err(error) = saved {
            warn(&error);
            *log = None;
        } else if own.suffix != suffix {
            own.rename(suffix).inspect_err(warn).ok();
        }
    }

    fn load_others(&self) -> io::Result<()> {
        let Disk { log, loaded } = &mut *self.disk.lock();
        if let Some(own) = log {
            loaded.insert(own.path.clone(), (own.file.stream_position()?, false));
        }
        load_all(&self.folder, &self.memory, loaded).map(drop)
    }
}

impl Memory {
    /// This also bounds what waits for a disk that hangs.
    fn bound_the_log(&mut self) {
        let most = 2 * self.dates.len() + SPARE_RECORDS;
        if self.logged.is_none_or(|logged| logged + self.dates.unsaved.len() > most) {
            self.logged = None;
            self.dates.unsaved.clear();
        }
    }

    /// The records to write, and whether they are all, for a new log.
    fn take_unsaved(&mut self) -> (Vec<(u64, Record)>, bool) {
        let records = match self.logged {
            Some(_) => std::mem::take(&mut self.dates.unsaved),
            None => self.dates.compact().collect(),
        };
        let are_all = self.logged.is_none();
        self.logged = Some(self.logged.unwrap_or(0) + records.len());
        self.will_be_saved = false;
        (records, are_all)
    }
}

impl Log {
    fn create(folder: &Path, records: &[(u64, Record)], suffix: &'static str) -> io::Result<Self> {
        countdown_host::files::private_folder(folder)?;
        // Locked before it has its name, or another mount could take it for an ended one.
        let new = tempfile::NamedTempFile::new_in(folder)?;
        new.as_file().lock()?;
        let mut path = new.path().as_os_str().to_owned();
        path.push(suffix);
        let file = new.persist(&path)?;
        write(&file, records)?;
        if !records.is_empty() {
            // The logs that it was made from are deleted next.
            file.sync_data()?;
            File::open(folder)?.sync_all()?;
        }
        Ok(Self { file, path: path.into(), suffix })
    }

    fn rename(&mut self, suffix: &'static str) -> io::Result<()> {
        let path = self.path.as_os_str().as_bytes();
        let path = [&path[..path.len() - self.suffix.len()], suffix.as_bytes()].concat();
        let path = PathBuf::from(OsStr::from_bytes(&path));
        fs::rename(&self.path, &path)?;
        (self.path, self.suffix) = (path, suffix);
        Ok(())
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
fn load_all(
    folder: &Path,
    memory: &Mutex<Memory>,
    loaded: &mut Loaded,
) -> io::Result<Vec<PathBuf>> {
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
            let (from, had_ended) = loaded.get(&path).copied().unwrap_or_default();
            let (name, has_ended) = (path.to_string_lossy(), file.try_lock_shared().is_ok());
            let was_killed = has_ended && !had_ended && name.ends_with(SERVING_SUFFIX);
            if was_killed || name.ends_with(READING_SUFFIX) {
                memory.lock().dates.on_read(modified(SystemTime::now()));
            }
            ended.extend(has_ended.then(|| path.clone()));
            present.insert(path, (load(file, from, memory)?, has_ended));
        }
        *loaded = present;
        return Ok(ended);
    }
    Ok(Vec::new())
}

/// Loads the records from `offset` on, and gives their end. One that is cut short is left out.
fn load(mut file: File, mut offset: u64, memory: &Mutex<Memory>) -> io::Result<u64> {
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
        let record = Record { content: content as u64, modified, date, used };
        memory.lock().dates.load(key as u64, record);
    }
}

fn write(file: &File, records: &[(u64, Record)]) -> io::Result<()> {
    let mut file = BufWriter::new(file);
    for &(key, Record { content, modified, date, used }) in records {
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
    fn a_killed_mount_counts_once_as_a_read_and_a_running_or_finished_one_does_not() {
        let top = tempfile::tempdir().unwrap();
        let [watching, finished, killed] =
            [(); 3].map(|()| History::open(top.path().into()).unwrap());
        let last_read = || {
            ERRANDS.finish(Duration::from_secs(60));
            watching.0.load_others().unwrap();
            watching.with(|dates, _| dates.last_read())
        };
        let never = last_read();
        [&finished, &killed].into_iter().for_each(History::begin);
        finished.finish();
        drop(finished);
        assert_eq!(last_read(), never);
        drop(killed);
        let found = last_read();
        assert!(found > never);
        assert_eq!(last_read(), found);
    }

    #[test]
    fn logs_stay_small_and_those_of_ended_mounts_are_merged() {
        let top = tempfile::tempdir().unwrap();
        let open = || History::open(top.path().into()).unwrap();
        let logs = || Vec::from_iter(fs::read_dir(top.path()).unwrap().flatten());
        let (running, ended, last) = (open(), open(), 2 * SPARE_RECORDS as i64);
        (1..=last).for_each(|time| ended.with(|dates, _| dates.on_read(Modified(time))));
        ERRANDS.finish(Duration::from_secs(60));
        let bytes: u64 = logs().iter().map(|log| log.metadata().unwrap().len()).sum();
        assert!(bytes as usize <= (SPARE_RECORDS + 2) * RECORD_BYTES);
        running.with(|dates, _| dates.on_read(Modified(1)));
        ERRANDS.finish(Duration::from_secs(60));
        drop(ended);
        let next = open();
        assert_eq!(next.with(|dates, _| dates.last_read()), Modified(last));
        assert_eq!(logs().len(), 2);
    }
}
