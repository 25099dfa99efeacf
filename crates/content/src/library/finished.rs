//! Tells a finished file from one that is still being written.
//!
//! The kernel is asked about each file. Where it cannot say, a file is finished once it has rested
//! for the time to settle. A watch's events can only put off the question, and never answer it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use countdown_host::writers::{Lookout, is_local};
use countdown_model::SharePath;
use parking_lot::Mutex;

use super::disk::Status;

/// How long a file must rest where the kernel cannot say who is writing, unless the owner states it.
pub const DEFAULT_SETTLE: Duration = Duration::from_secs(60);
/// How long a writer is given to close a file, or to write to it again.
const GRACE: Duration = Duration::from_secs(3);
/// Where times are in whole seconds, a write this soon after another may leave them as they were.
const COARSE_TICK: Duration = Duration::from_millis(2_100);

/// What a watch knows beyond what the folder shows.
#[derive(Clone, Debug)]
pub struct Watched {
    /// It has seen every event before this.
    pub as_of: SystemTime,
    /// Whether it has published the folder before.
    pub has_published: bool,
    /// The files that were written lately, each with whether a close followed the last write.
    pub written: BTreeMap<SharePath, bool>,
    /// The unfinished files. Each run passes them on to the next.
    rests: Arc<Mutex<HashMap<SharePath, Rest>>>,
}

/// A time in which a file has stayed the same.
#[derive(Clone, Copy, Debug)]
struct Rest {
    stamp: u64,
    since: Instant,
    /// When it will be long enough, if the file waits for nothing else.
    ends: Option<Instant>,
}

/// Why a file is not taken yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unfinished {
    BeingWritten,
    /// The kernel cannot say whether it is being written, and it must rest for this much longer.
    Resting(Duration),
}

/// Decides for one run which files are finished.
pub(super) struct Writers<'a> {
    watched: Option<&'a Watched>,
    settle: Duration,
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
    /// How long it is left alone after a change, before the kernel is asked.
    pause: Duration,
}

impl Watched {
    /// Long enough for a file that was closed to be dated, renamed or removed.
    pub const QUIET: Duration = Duration::from_millis(100);
    /// How far back [`Self::written`] need go.
    pub const MEMORY: Duration = DEFAULT_SETTLE;

    /// Has seen nothing.
    pub fn new() -> Self {
        let (written, rests) = Default::default();
        Self { as_of: SystemTime::now(), has_published: false, written, rests }
    }

    /// The same watch as of now, with no file written yet.
    pub fn renewed(&self) -> Self {
        Self { rests: self.rests.clone(), ..Self::new() }
    }

    /// Forgets all but the `unfinished` files. Returns when the first of them will have rested.
    pub fn keep_only(&self, unfinished: &BTreeSet<SharePath>) -> Option<Instant> {
        let mut rests = self.rests.lock();
        rests.retain(|path, _| unfinished.contains(path));
        rests.values().filter_map(|rest| rest.ends).filter(|ends| *ends > Instant::now()).min()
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
        let settle = settle.unwrap_or(DEFAULT_SETTLE);
        Self { watched, settle, lookout, began: Instant::now(), waiting_since }
    }

    /// The status of `file`, if it is finished now. The scan saw the stamp `scanned`.
    pub fn finished_now(
        &self,
        path: &SharePath,
        scanned: u64,
        file: &File,
    ) -> io::Result<Result<Status, Unfinished>> {
        let remembered = self.watched.and_then(|it| it.rests.lock().get(path).copied());
        let mut rest = remembered.unwrap_or(self.rest_since_scan(scanned));
        let verdict = self.judge(path, file, &mut rest)?;
        if let Some(watched) = self.watched.filter(|_| verdict.is_err()) {
            watched.rests.lock().insert(path.clone(), rest);
        }
        Ok(verdict)
    }

    /// Goes on after [`Self::finished_now`] has said `why` not. A watch comes back later instead.
    /// `announce` is called if the file has to rest for long.
    pub fn wait_for(
        &self,
        (path, scanned, file): (&SharePath, u64, &File),
        mut why: Unfinished,
        announce: impl Fn(),
    ) -> io::Result<Option<Status>> {
        let mut rest = self.rest_since_scan(scanned);
        loop {
            if matches!(why, Unfinished::Resting(left) if left > GRACE) {
                announce();
            }
            if self.watched.is_some() {
                return Ok(None);
            }
            // A file that changes after this is taken to be in use, so no wait starts over.
            let last_change = *self.waiting_since.get_or_init(Instant::now) + GRACE;
            let is_hopeless = match why {
                Unfinished::BeingWritten => Instant::now() > last_change + Watched::QUIET,
                Unfinished::Resting(_) => rest.since > last_change,
            };
            if is_hopeless {
                return Ok(None);
            }
            std::thread::sleep(Watched::QUIET);
            why = match self.judge(path, file, &mut rest)? {
                Ok(status) => return Ok(Some(status)),
                Err(why) => why,
            };
        }
    }

    fn rest_since_scan(&self, stamp: u64) -> Rest {
        Rest { stamp, since: self.began, ends: None }
    }

    fn judge(
        &self,
        path: &SharePath,
        file: &File,
        rest: &mut Rest,
    ) -> io::Result<Result<Status, Unfinished>> {
        // The status comes first, so that a writer who opens the file later changes its stamp.
        let status = Status::uncached(file)?;
        if status.stamp != rest.stamp {
            (rest.stamp, rest.since) = (status.stamp, Instant::now());
        }
        let signs = self.signs(path, file, rest.since.elapsed())?;
        let verdict = signs.judge(self.settle, || self.lookout.has_writer(file));
        rest.ends = match verdict {
            Err(Unfinished::Resting(left)) => Some(Instant::now() + left),
            _ => None,
        };
        Ok(verdict.map(|()| status))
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
            pause: match self.watched.map(|watched| watched.written.get(path)) {
                // An NFS 3 server closes a client's file when asked for a lease, even amid a save.
                Some(Some(false)) => GRACE,
                Some(_) => Watched::QUIET,
                None => Duration::ZERO,
            },
        })
    }
}

impl Signs {
    /// `has_writer` asks the kernel.
    fn judge(
        self,
        settle: Duration,
        has_writer: impl FnOnce() -> Option<bool>,
    ) -> Result<(), Unfinished> {
        let tick = if self.has_coarse_times { COARSE_TICK } else { Duration::ZERO };
        // A file need not wait for a date that is far in the future.
        if self.dated.unwrap_or_else(|ahead| ahead).max(self.stood) < self.pause.max(tick) {
            return Err(Unfinished::BeingWritten);
        }
        match has_writer() {
            Some(true) => return Err(Unfinished::BeingWritten),
            Some(false) => return Ok(()),
            None => {}
        }
        // Another machine's clock may be wrong, so its date counts only beside a short look.
        let look = if self.is_local { Duration::ZERO } else { GRACE.saturating_sub(self.stood) };
        let by_date = self.dated.map(|age| (settle + tick).saturating_sub(age).max(look));
        match settle.saturating_sub(self.stood).min(by_date.unwrap_or(settle)) {
            Duration::ZERO => Ok(()),
            left => Err(Unfinished::Resting(left)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTLE: Duration = DEFAULT_SETTLE;

    /// How long after its last write a watch takes a file whose date is `skew` too early: if no close
    /// has followed that write, and if one has.
    fn finished_after(
        is_local: bool,
        kernel: Option<bool>,
        skew: Duration,
    ) -> [Option<Duration>; 2] {
        [GRACE, Watched::QUIET].map(|pause| {
            let times = [Duration::ZERO, Watched::QUIET, GRACE, SETTLE - GRACE, SETTLE, 9 * SETTLE];
            times.into_iter().find(|&stood| {
                let dated = Ok(stood + skew);
                let signs = Signs { is_local, has_coarse_times: false, dated, stood, pause };
                signs.judge(SETTLE, || kernel).is_ok()
            })
        })
    }

    #[test]
    fn the_kernel_decides_or_else_the_time_whatever_the_events_say() {
        let local = |kernel| finished_after(true, kernel, Duration::ZERO);
        assert_eq!(local(Some(true)), [None; 2]);
        assert_eq!(local(Some(false)), [Some(GRACE), Some(Watched::QUIET)]);
        assert_eq!(local(None), [Some(SETTLE); 2]);
    }

    #[test]
    fn a_file_with_coarse_times_is_not_hashed_while_a_write_could_leave_them_as_they_are() {
        let is_finished = |age| {
            let (dated, stood, pause) = (Ok(age), Duration::ZERO, Duration::ZERO);
            let signs = Signs { is_local: true, has_coarse_times: true, dated, stood, pause };
            signs.judge(SETTLE, || Some(false)).is_ok()
        };
        assert_eq!([Duration::from_secs(2), GRACE].map(is_finished), [false, true]);
    }

    #[test]
    fn another_machines_file_must_also_be_seen_to_stand_still() {
        assert_eq!(finished_after(false, None, Duration::ZERO), [Some(SETTLE); 2]);
        assert_eq!(finished_after(false, None, 9 * SETTLE), [Some(GRACE); 2]);
    }
}
