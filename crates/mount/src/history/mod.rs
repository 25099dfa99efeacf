//! Keeps the [`Dates`] of a share on disk, so that a later mount knows what has changed.
//!
//! Each mount appends to a small [log](log) of its own. Logs that are full or have ended are folded into a
//! few sorted [tables](table), in the background. A mount reads the logs when it starts and at each new
//! version, and of the tables only what its names need.

mod folder;
mod log;
mod table;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use countdown_client::Modified;
use countdown_host::errands::{Errands, LAST_WAIT};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::dates::{Dates, SECOND};
use crate::records::{Archive, Index, Record};
use folder::{Contents, FULL_LOG};
use log::{Log, Mark};
use table::Table;

/// Ended logs with this many records are quicker to fold than to load. Earlier releases left such logs.
const LONG_LOGS: usize = 1 << 17;

/// A read of a table holds the memory's lock, which a save needs. And no call waits for a fold.
static SAVES: Errands = Errands::new();
static READS: Errands = Errands::new();
static FOLDS: Errands = Errands::new();

/// A failure to write is logged, and costs this mount nothing. Nor does a disk that hangs, which gets
/// the records once it answers. While tables cannot be read, what only they know counts as changed.
pub struct History(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    /// Only an errand's patience bounds how long this waits for the disk.
    memory: Mutex<Memory>,
    /// Only errands take it.
    disk: Mutex<Disk>,
    will_be_tidied: AtomicBool,
}

struct Memory {
    dates: Dates,
    /// What the log should have.
    mark: Mark,
    /// An errand that has not begun will save all of this.
    will_be_saved: bool,
}

struct Disk {
    log: Option<Log>,
    /// Those that the dates have as their archive.
    tables: Arc<[Table]>,
}

struct Tables(Arc<[Table]>);

impl History {
    /// Finds what earlier mounts have left in `folder`. It blocks.
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        let mut contents = Contents::of(&folder)?;
        if contents.ended_records() >= LONG_LOGS {
            folder::tidy(&folder).inspect_err(warn).ok();
            contents = Contents::of(&folder)?;
        }
        let memory = Memory { dates: Dates::default(), mark: Mark::Whole, will_be_saved: false };
        let log = Log::create(&folder, memory.mark).inspect_err(warn).ok();
        let (memory, disk) = (Mutex::new(memory), Mutex::new(Disk { log, tables: [].into() }));
        let shared = Arc::new(Shared { folder, memory, disk, will_be_tidied: false.into() });
        shared.take_in(contents)?;
        Ok(Self(shared))
    }

    /// To be called before the first answer, and followed by [`Self::finish`].
    pub fn begin(&self) {
        self.set_mark(Mark::Serving);
    }

    /// Notes that the device reads now.
    pub fn on_read(&self) {
        self.on_use(Dates::on_read);
    }

    /// Notes that the device may read at any time, until [`Self::finish`].
    pub fn on_unseen_reads(&self) {
        self.set_mark(Mark::Reading);
    }

    /// Marks the log as whole, and waits a while for the records that are not on the disk yet.
    pub fn finish(&self) {
        self.set_mark(Mark::Whole);
        let until = Instant::now() + LAST_WAIT;
        SAVES.finish(LAST_WAIT);
        FOLDS.finish(until.saturating_duration_since(Instant::now()));
    }

    fn set_mark(&self, mark: Mark) {
        if std::mem::replace(&mut self.0.memory.lock().mark, mark) != mark {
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
        if let Err(error) = SAVES.ask(move || shared.load_others()) {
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
        if std::mem::take(&mut memory.dates.has_news) {
            drop(memory);
            self.save_now();
        } else if is_unsaved && !std::mem::replace(&mut memory.will_be_saved, true) {
            drop(memory);
            let shared = self.0.clone();
            SAVES.post(move || shared.save());
        }
        result
    }

    fn save_now(&self) {
        let shared = self.0.clone();
        let save = move || {
            shared.save();
            Ok(())
        };
        SAVES.replace(self.0.folder.clone(), save).ok();
    }
}

impl Shared {
    fn save(self: &Arc<Self>) {
        let (Disk { log, .. }, mut memory) = (&mut *self.disk.lock(), self.memory.lock());
        let (records, mark) = (std::mem::take(&mut memory.dates.unsaved), memory.mark);
        memory.will_be_saved = false;
        drop(memory);
        let Some(own) = log else { return };
        if let Err(error) = own.write(records) {
            warn(&error);
            *log = None;
            return;
        }
        own.set_mark(mark).inspect_err(warn).ok();
        if own.len >= FULL_LOG
            && let Ok(next) = Log::create(&self.folder, mark)
        {
            std::mem::replace(own, next).set_mark(Mark::Whole).inspect_err(warn).ok();
            self.tidy_soon();
        }
    }

    fn load_others(self: &Arc<Self>) -> io::Result<()> {
        self.take_in(Contents::of(&self.folder)?)
    }

    fn take_in(self: &Arc<Self>, contents: Contents) -> io::Result<()> {
        if contents.is_untidy() {
            self.tidy_soon();
        }
        let (Contents { mut logs, tables }, mut disk) = (contents, self.disk.lock());
        if !tables.iter().map(|it| &it.path).eq(disk.tables.iter().map(|it| &it.path)) {
            disk.tables = tables.into();
            let archive = Box::new(Tables(disk.tables.clone()));
            // Closing the last tables may wait for the disk too.
            let last = self.memory.lock().dates.records.set_archive(archive);
            drop(last);
        }
        logs.retain(|found| disk.log.as_ref().is_none_or(|own| own.path != found.path));
        drop(disk);
        for found in &logs {
            let (records, memory) = (log::read(&found.file)?, &mut *self.memory.lock());
            records.into_iter().for_each(|(key, record)| memory.dates.records.load(key, record));
        }
        logs.retain(|it| it.mark == Mark::Reading || (it.mark == Mark::Serving && it.has_ended));
        if !logs.is_empty() {
            self.memory.lock().dates.on_read(modified(SystemTime::now()));
            self.save();
        }
        // A killed mount has now counted as a read, and need not do so again.
        if self.disk.lock().log.is_some() {
            for killed in logs.iter().filter(|found| found.has_ended) {
                _ = killed.mark.change(&killed.path, Mark::Whole);
            }
        }
        Ok(())
    }

    fn tidy_soon(self: &Arc<Self>) {
        if !self.will_be_tidied.swap(true, SeqCst) {
            let shared = self.clone();
            FOLDS.post(move || {
                shared.will_be_tidied.store(false, SeqCst);
                if let Err(error) = folder::tidy(&shared.folder) {
                    tracing::warn!(
                        "the mounts' records cannot be merged, so they pile up: {error}"
                    );
                }
            });
        }
    }
}

impl Archive for Tables {
    fn last_used(&self) -> i64 {
        self.0.iter().map(|table| table.last_used).max().unwrap_or(0)
    }

    fn slice(&self, index: Index, slice: usize) -> Option<Vec<(u64, Record)>> {
        let tables = self.0.clone();
        let read = move || tables.iter().rev().map(|table| table.slice(index, slice)).collect();
        READS.ask::<Vec<_>>(read).ok().map(|slices| slices.concat())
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

fn warn(error: &io::Error) {
    tracing::warn!("the mount cannot record what it shows, so the next may miss changes: {error}");
}

#[cfg(test)]
mod tests {
    use std::fs;

    use countdown_client::{FileEntry, Kind};

    use super::*;
    use crate::dates::Stamp;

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
            SAVES.finish(Duration::from_secs(60));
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

    fn shown(history: &History, name: usize, bytes: &str, number: u64) -> Modified {
        let mut entry = FileEntry::of(bytes.as_bytes());
        entry.attributes.modified = Some(Modified(10));
        history.with(|dates, now| {
            let stamp = Stamp { number, date: now, read_before: dates.last_read(), scope: 1 };
            dates.date(&format!("f{name}").parse().unwrap(), &Kind::File(entry), stamp, now)
        })
    }

    fn settle() {
        [&SAVES, &FOLDS].into_iter().for_each(|it| it.finish(Duration::from_secs(600)));
    }

    #[test]
    fn times_of_use_do_not_fill_a_log() {
        let top = tempfile::tempdir().unwrap();
        let (history, last) = (History::open(top.path().into()).unwrap(), 4 * FULL_LOG as i64);
        for time in 1..=last {
            history.with(|dates, _| dates.on_read(Modified(time)));
            history.0.save();
        }
        let Contents { logs, tables } = Contents::of(top.path()).unwrap();
        assert_eq!((logs.len(), tables.len()), (1, 0));
        let next = History::open(top.path().into()).unwrap();
        assert_eq!(next.with(|dates, _| dates.last_read()), Modified(last));
    }

    #[test]
    fn a_mount_loads_little_of_what_running_and_ended_mounts_have_shown_and_misses_no_change() {
        let top = tempfile::tempdir().unwrap();
        let (open, names) = (|| open_patiently(top.path()), 10 * FULL_LOG);
        let running = open();
        (0..names).for_each(|name| _ = shown(&running, name, &name.to_string(), 1));
        for name in names..names + 40 {
            let ended = open();
            shown(&ended, name, &name.to_string(), 1);
            ended.on_read();
            settle();
        }
        let Contents { logs, tables } = Contents::of(top.path()).unwrap();
        let logged: usize = logs.iter().map(|it| log::read(&it.file).unwrap().len()).sum();
        assert!(logged < 2 * FULL_LOG && logs.len() < 20 && tables.len() <= 3);

        let next = open();
        for name in (0..names + 40).step_by(7) {
            assert_eq!(shown(&next, name, &name.to_string(), 2), Modified(10));
            assert!(shown(&next, name + 1, "changed", 2) > Modified(10));
        }
    }

    /// A table would be given up on if a busy machine were late to read it.
    fn open_patiently(folder: &std::path::Path) -> History {
        let history = History::open(folder.into()).unwrap();
        let archive = Box::new(Patient(history.0.disk.lock().tables.clone()));
        history.with(|dates, _| dates.records.set_archive(archive));
        history
    }

    struct Patient(Arc<[Table]>);

    impl Archive for Patient {
        fn last_used(&self) -> i64 {
            Tables(self.0.clone()).last_used()
        }

        fn slice(&self, index: Index, slice: usize) -> Option<Vec<(u64, Record)>> {
            Some(self.0.iter().flat_map(|table| table.slice(index, slice).unwrap()).collect())
        }
    }

    #[test]
    fn the_long_log_of_an_earlier_release_is_folded_before_it_is_loaded() {
        let top = tempfile::tempdir().unwrap();
        let record = |used| Record { content: 7, modified: used, date: used + 1, used };
        let key = |used: i64| (used as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let records = (1..=LONG_LOGS as i64).flat_map(|used| log::encode(key(used), record(used)));
        fs::write(top.path().join("old.dates1"), Vec::from_iter(records)).unwrap();
        let history = open_patiently(top.path());
        assert!(!top.path().join("old.dates1").exists());
        history.with(|Dates { records, .. }, _| {
            assert_eq!(records.date_of(record(99).identity()), Some(100));
            assert!((1..=LONG_LOGS as i64).all(|it| records.get(key(it)) == Some(record(it))));
        });
    }
}
