//! Tells a finished file from one that is still being written.
//!
//! The kernel is asked about each file. Where it cannot say, any sign of a writer holds the file back,
//! however old that sign is: a write that no close has followed, or a process that has the file open.
//! Only a file with no such sign is finished by resting, and then by this machine's clock.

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
    /// The files that were written lately, and all whose last write no close has followed.
    pub written: BTreeMap<SharePath, Written>,
    /// The paths that have changed, and that the watch has yet to ask a run for.
    pub pending: Vec<SharePath>,
    /// The unfinished files. Each run passes them on to the next.
    rests: Arc<Mutex<HashMap<SharePath, Rest>>>,
}

/// What a watch's events say of one file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// If no close has followed its last write, a time before the first such write. Setting only a file's
    /// modification time raises the same event, and is told from a write by a time earlier than this.
    pub unclosed_since: Option<SystemTime>,
    /// How often a close has followed a write.
    pub saves: u32,
    /// Its time of change at the last such close. A write from another machine raises no event.
    pub saved_as: Option<(i64, i64)>,
}

/// A time in which a file has stayed the same.
#[derive(Clone, Copy, Debug)]
struct Rest {
    stamp: u64,
    since: Instant,
    /// When the file was first found unfinished, whatever changes have followed.
    waiting_since: Instant,
    /// When it will be long enough, if the file waits for nothing else.
    ends: Option<Instant>,
}

/// Why a file is not taken yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfinished {
    BeingWritten,
    /// The kernel cannot say whether it is being written, and no close has followed its last write.
    Unclosed,
    /// The kernel cannot say whether it is being written, and it must rest for this much longer.
    Resting(Duration),
}

/// Decides for one run which files are finished.
pub struct Writers<'a> {
    watched: Option<&'a Watched>,
    /// What the owner has stated.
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
    /// How long it is left alone after a change, before the kernel is asked.
    pause: Duration,
    /// Whether a watch has seen a write that no close has followed.
    is_unclosed: bool,
    /// How long it has waited, if it is saved again and again, and is as its last close left it.
    resaved_for: Option<Duration>,
}

impl Watched {
    /// Long enough for a file that was closed to be dated, renamed or removed.
    pub const QUIET: Duration = Duration::from_millis(100);

    /// Has seen nothing.
    pub fn new() -> Self {
        let (written, pending, rests) = Default::default();
        Self { as_of: SystemTime::now(), has_published: false, written, pending, rests }
    }

    /// The same watch as of now, with no file written yet.
    pub fn renewed(&self) -> Self {
        Self { rests: self.rests.clone(), ..Self::new() }
    }

    /// Whether the last run has left the file at `path` unfinished.
    pub fn awaits(&self, path: &SharePath) -> bool {
        self.rests.lock().contains_key(path)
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
        Self { watched, settle, lookout, began: Instant::now(), waiting_since }
    }

    /// For files that someone hands in. None has to rest, so where the kernel cannot say, only a writer that is
    /// seen holds a file back.
    pub fn of_a_delivery() -> Self {
        Self::new(None, Some(Duration::ZERO))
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
            if why == Unfinished::Unclosed
                || matches!(why, Unfinished::Resting(left) if left > GRACE)
            {
                announce();
            }
            if self.watched.is_some() {
                return Ok(None);
            }
            // A file that changes after this is taken to be in use, so no wait starts over.
            let last_change = *self.waiting_since.get_or_init(Instant::now) + GRACE;
            let is_hopeless = match why {
                Unfinished::BeingWritten | Unfinished::Unclosed => {
                    Instant::now() > last_change + Watched::QUIET
                }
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
        Rest { stamp, since: self.began, waiting_since: self.began, ends: None }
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
        let signs = self.signs(path, file, rest)?;
        let verdict = signs.judge(
            self.settle,
            || self.lookout.has_writer(file),
            || self.lookout.sees_writer(file),
        );
        rest.ends = match verdict {
            Err(Unfinished::Resting(left)) => Some(Instant::now() + left),
            _ => None,
        };
        Ok(verdict.map(|()| status))
    }

    fn signs(&self, path: &SharePath, file: &File, rest: &Rest) -> io::Result<Signs> {
        let metadata = file.metadata()?;
        let changed = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        let (changed, now) = (UNIX_EPOCH + changed, SystemTime::now());
        let as_of = self.watched.map_or(now, |watched| watched.as_of);
        let written = self.watched.and_then(|it| it.written.get(path).copied()).unwrap_or_default();
        // One close may be that of a program such as `touch`, beside a writer that goes on.
        let is_resaved = written.saves > 1
            && written.saved_as == Some((metadata.ctime(), metadata.ctime_nsec()));
        let modified = metadata.modified()?;
        Ok(Signs {
            is_local: is_local(file),
            has_coarse_times: metadata.ctime_nsec() == 0,
            dated: match changed.duration_since(now) {
                Ok(ahead) => Err(ahead),
                Err(_) => Ok(as_of.duration_since(changed).unwrap_or_default()),
            },
            stood: rest.since.elapsed(),
            pause: match self.watched {
                // An NFS 3 server closes a client's file when asked for a lease, even amid a save.
                Some(_) if written.unclosed_since.is_some() => GRACE,
                Some(_) => Watched::QUIET,
                None => Duration::ZERO,
            },
            is_unclosed: written.unclosed_since.is_some_and(|since| since <= modified),
            resaved_for: is_resaved.then(|| rest.waiting_since.elapsed()),
        })
    }
}

impl Signs {
    /// `has_writer` asks the kernel for a lease, and `sees_writer` searches the processes.
    fn judge(
        self,
        stated_settle: Option<Duration>,
        has_writer: impl FnOnce() -> Option<bool>,
        sees_writer: impl FnOnce() -> bool,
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
        // A file that was shortened by name is never closed, so the owner's word ends this hold.
        if self.is_unclosed && stated_settle.is_none() {
            return Err(Unfinished::Unclosed);
        }
        let settle = stated_settle.unwrap_or(DEFAULT_SETTLE);
        // Another machine's clock may be wrong, so its dates count for nothing.
        let age = self.dated.ok().filter(|_| self.is_local).map(|age| age.saturating_sub(tick));
        let rested = age.into_iter().chain(self.resaved_for).fold(self.stood, Ord::max);
        match settle.saturating_sub(rested) {
            Duration::ZERO if sees_writer() => Err(Unfinished::BeingWritten),
            Duration::ZERO => Ok(()),
            left => Err(Unfinished::Resting(left)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTLE: Duration = DEFAULT_SETTLE;
    /// A local file that a watch has seen closed.
    const CLOSED: Signs = Signs {
        is_local: true,
        has_coarse_times: false,
        dated: Ok(Duration::ZERO),
        stood: Duration::ZERO,
        pause: Watched::QUIET,
        is_unclosed: false,
        resaved_for: None,
    };
    const UNCLOSED: Signs = Signs { pause: GRACE, is_unclosed: true, ..CLOSED };

    /// How long after these `signs` a file is taken, if nothing more happens to it.
    fn finished_after(
        signs: Signs,
        settle: Option<Duration>,
        kernel: Option<bool>,
        is_seen: bool,
    ) -> Option<Duration> {
        let times = [Duration::ZERO, Watched::QUIET, GRACE, SETTLE - GRACE, SETTLE, 999 * SETTLE];
        times.into_iter().find(|&stood| {
            let (dated, resaved_for) =
                (signs.dated.map(|it| it + stood), signs.resaved_for.map(|it| it + stood));
            Signs { dated, stood, resaved_for, ..signs }
                .judge(settle, || kernel, || is_seen)
                .is_ok()
        })
    }

    #[test]
    fn the_kernels_answer_decides_whatever_the_events_say() {
        let by =
            |kernel| [UNCLOSED, CLOSED].map(|it| finished_after(it, None, Some(kernel), false));
        assert_eq!(by(true), [None; 2]);
        assert_eq!(by(false), [Some(GRACE), Some(Watched::QUIET)]);
    }

    #[test]
    fn without_a_lease_time_never_outweighs_a_sign_of_a_writer() {
        let resaved = |waited| Signs { resaved_for: Some(waited), ..CLOSED };
        for (signs, settle, after) in [
            (CLOSED, None, Some(SETTLE)),
            (UNCLOSED, None, None),
            (UNCLOSED, Some(SETTLE), Some(SETTLE)),
            (CLOSED, Some(Duration::ZERO), Some(Watched::QUIET)),
            (resaved(GRACE), None, Some(SETTLE - GRACE)),
            (resaved(SETTLE), None, Some(Watched::QUIET)),
        ] {
            assert_eq!(finished_after(signs, settle, None, false), after);
            assert_eq!(finished_after(signs, settle, None, true), None);
        }
    }

    #[test]
    fn a_file_with_coarse_times_is_not_hashed_while_a_write_could_leave_them_as_they_are() {
        let is_finished = |age| {
            let signs =
                Signs { has_coarse_times: true, dated: Ok(age), pause: Duration::ZERO, ..CLOSED };
            signs.judge(None, || Some(false), || false).is_ok()
        };
        assert_eq!([Duration::from_secs(2), GRACE].map(is_finished), [false, true]);
    }

    #[test]
    fn only_this_machines_dates_shorten_a_rest() {
        let old = |is_local| Signs { is_local, dated: Ok(9 * SETTLE), ..CLOSED };
        let after = [true, false].map(|it| finished_after(old(it), None, None, false));
        assert_eq!(after, [Some(Duration::ZERO), Some(SETTLE)]);
    }
}
