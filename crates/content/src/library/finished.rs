//! Tells a finished file from one that is still being written.
//!
//! The kernel is asked first. Where it cannot say, a watch goes by the writes and closes that it
//! has seen, and all else by how long the file has stayed the same.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use countdown_host::writers::{Lookout, is_local};
use countdown_model::SharePath;
use parking_lot::Mutex;

use super::disk::Status;

/// How long a writer is given to close a file, or to write to it again.
const GRACE: Duration = Duration::from_secs(3);
/// How long a file must stay the same, if nothing else tells that it is finished.
const SETTLE: Duration = Duration::from_secs(60);
/// Where times are in whole seconds, a write this soon after another may leave them as they were.
const COARSE_TICK: Duration = Duration::from_millis(2_100);
const POLL: Duration = Duration::from_millis(20);

/// What a watch has seen of the files that were written lately.
#[derive(Clone, Debug)]
pub struct Watched {
    /// It has seen every event before this.
    pub as_of: SystemTime,
    /// Whether it has published the folder before.
    pub has_published: bool,
    /// Written, and not closed since.
    pub open: BTreeSet<SharePath>,
    /// Closed, and not written since. It need only go back by [`Self::MEMORY`].
    pub closed: BTreeSet<SharePath>,
    /// The stamps of the unfinished files, and since when each has stood. Runs pass it on.
    standing: Arc<Mutex<HashMap<SharePath, (u64, Instant)>>>,
}

/// Why a file is not taken yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unfinished {
    BeingWritten,
    /// Nothing says whether it is, and it has not stayed the same for long enough.
    Unsettled,
}

/// Decides for one run which files are finished.
pub(super) struct Writers<'a> {
    watched: Option<&'a Watched>,
    /// If the owner has stated it.
    settle: Option<Duration>,
    lookout: Lookout,
    /// After the scan.
    began: Instant,
    /// A run without a watch waits for all its files together, from when it meets the first.
    waiting_since: OnceLock<Instant>,
}

/// What is known of one file.
#[derive(Clone, Copy)]
struct Signs {
    /// Whether this kernel sees every write to it, and dates each by this machine's clock.
    is_local: bool,
    has_coarse_times: bool,
    /// Since its time of change, which no writer can set. An error if that is in the future.
    dated: Result<Duration, Duration>,
    /// How long this process has seen it stay the same.
    stood: Duration,
    /// `Some(true)` if a watch saw it written and not closed, and `Some(false)` if closed.
    is_open: Option<bool>,
}

impl Watched {
    /// Long enough for a file that was closed to be dated, renamed or removed.
    pub const QUIET: Duration = Duration::from_millis(100);
    /// After this, it no longer matters that a file was seen to be closed.
    pub const MEMORY: Duration = SETTLE;

    /// Has seen nothing.
    pub fn new() -> Self {
        let (open, closed, standing) = Default::default();
        Self { as_of: SystemTime::now(), has_published: false, open, closed, standing }
    }

    /// The same watch as of now, with no file open or closed yet.
    pub fn renewed(&self) -> Self {
        // A file that is still there is looked at again long before this.
        self.standing.lock().retain(|_, (_, since)| since.elapsed() < 10 * SETTLE);
        Self { standing: self.standing.clone(), ..Self::new() }
    }

    pub(super) fn is_open(&self, path: &SharePath) -> Option<bool> {
        let is_open = self.open.contains(path);
        (is_open || self.closed.contains(path)).then_some(is_open)
    }
}

impl Default for Watched {
    fn default() -> Self {
        Self::new()
    }
}

impl<'a> Writers<'a> {
    pub fn new(watched: Option<&'a Watched>, settle: Option<Duration>) -> Self {
        let (lookout, waiting_since) = Default::default();
        Self { watched, settle, lookout, began: Instant::now(), waiting_since }
    }

    /// The status of `file` at a moment when it was finished. The scan saw the stamp `scanned`.
    pub fn finished(
        &self,
        path: &SharePath,
        scanned: u64,
        file: &File,
    ) -> io::Result<Result<Status, Unfinished>> {
        let remembered = self.watched.and_then(|it| it.standing.lock().remove(path));
        let mut standing = remembered.unwrap_or((scanned, self.began));
        loop {
            // The status comes first, so that a writer who opens the file later changes its stamp.
            let status = Status::of(file)?;
            if status.stamp != standing.0 {
                standing = (status.stamp, Instant::now());
            }
            let signs = self.signs(path, file, standing.1.elapsed())?;
            let (is_watched, settle) = (self.watched.is_some(), self.settle);
            let Err(why) = signs.judge(is_watched, settle, || self.lookout.has_writer(file)) else {
                return Ok(Ok(status));
            };
            if let Some(watched) = self.watched {
                watched.standing.lock().insert(path.clone(), standing);
                return Ok(Err(why));
            }
            let patience = self.settle.filter(|_| why == Unfinished::Unsettled).unwrap_or_default();
            let waited = self.waiting_since.get_or_init(Instant::now).elapsed();
            if waited > patience.max(GRACE) + Watched::QUIET {
                return Ok(Err(why));
            }
            std::thread::sleep(POLL);
        }
    }

    fn signs(&self, path: &SharePath, file: &File, stood: Duration) -> io::Result<Signs> {
        let metadata = file.metadata()?;
        let changed = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        let (changed, now) = (UNIX_EPOCH + changed, SystemTime::now());
        let as_of = self.watched.map_or(now, |watched| watched.as_of);
        Ok(Signs {
            is_local: is_local(file),
            has_coarse_times: metadata.ctime_nsec() == 0,
            dated: match changed.duration_since(now) {
                Ok(ahead) => Err(ahead),
                Err(_) => Ok(as_of.duration_since(changed).unwrap_or_default()),
            },
            stood,
            is_open: self.watched.and_then(|watched| watched.is_open(path)),
        })
    }
}

impl Signs {
    /// `stated` is the owner's time to settle. `has_writer` asks the kernel.
    fn judge(
        self,
        is_watched: bool,
        stated: Option<Duration>,
        has_writer: impl FnOnce() -> Option<bool>,
    ) -> Result<(), Unfinished> {
        let pause = match self.is_open {
            // An NFS 3 server has a file open only while writes keep coming, and closes it when asked.
            Some(true) => GRACE,
            _ if self.has_coarse_times => COARSE_TICK,
            _ if is_watched => Watched::QUIET,
            _ => Duration::ZERO,
        };
        // A file need not wait for a date that is far in the future.
        if self.dated.unwrap_or_else(|ahead| ahead).max(self.stood) < pause {
            return Err(Unfinished::BeingWritten);
        }
        match (has_writer(), self.is_open) {
            (Some(true), _) => return Err(Unfinished::BeingWritten),
            // A file that was shortened by its name has a write's event, and is never closed.
            (None, Some(true)) if stated.is_none() => return Err(Unfinished::BeingWritten),
            (Some(false), _) => return Ok(()),
            (None, _) => {}
        }
        // Elsewhere a close is only that of this machine, and a date is by another's clock.
        let settle = stated.unwrap_or(SETTLE);
        let is_believed = self.is_local || self.stood >= GRACE;
        let looks_done = self.is_open == Some(false) || self.dated.is_ok_and(|age| age >= settle);
        let has_settled = self.stood >= settle || (is_believed && looks_done);
        if has_settled { Ok(()) } else { Err(Unfinished::Unsettled) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long after its last write a watch takes a file whose date is `skew` too early.
    fn finished_after(
        is_local: bool,
        kernel: Option<bool>,
        skew: Duration,
    ) -> [Option<Duration>; 3] {
        [Some(true), Some(false), None].map(|is_open| {
            [Duration::ZERO, Watched::QUIET, GRACE, SETTLE, 9 * SETTLE].into_iter().find(|&stood| {
                let dated = Ok(stood + skew);
                let signs = Signs { is_local, has_coarse_times: false, dated, stood, is_open };
                signs.judge(true, None, || kernel).is_ok()
            })
        })
    }

    #[test]
    fn the_kernel_decides_and_then_the_events_and_then_the_time() {
        let (quiet, local) =
            (Some(Watched::QUIET), |kernel| finished_after(true, kernel, Duration::ZERO));
        assert_eq!(local(Some(true)), [None; 3]);
        assert_eq!(local(Some(false)), [Some(GRACE), quiet, quiet]);
        assert_eq!(local(None), [None, quiet, Some(SETTLE)]);
    }

    #[test]
    fn a_file_with_coarse_times_is_not_hashed_while_a_write_could_leave_them_as_they_are() {
        let is_finished = |age| {
            let (dated, stood) = (Ok(age), Duration::ZERO);
            let signs =
                Signs { is_local: true, has_coarse_times: true, dated, stood, is_open: None };
            signs.judge(false, None, || Some(false)).is_ok()
        };
        assert_eq!([Duration::from_secs(2), GRACE].map(is_finished), [false, true]);
    }

    #[test]
    fn another_machines_file_must_also_be_seen_to_stand_still() {
        assert_eq!(finished_after(false, None, Duration::ZERO), [None, Some(GRACE), Some(SETTLE)]);
        assert_eq!(finished_after(false, None, 9 * SETTLE), [None, Some(GRACE), Some(GRACE)]);
    }
}
