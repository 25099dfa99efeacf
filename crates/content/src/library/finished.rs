//! Tells a finished file from one that is still being written.
//!
//! The kernel is asked first. Where it will not say, a watch goes by the writes and closes that it
//! has seen, and failing those by how long the file has stayed the same.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use countdown_host::writers::is_open_for_writing;
use countdown_model::SharePath;

use super::disk::Status;

/// How long a writer is given to close a file, or to write to it again.
const GRACE: Duration = Duration::from_secs(3);
/// How long a file must stay the same under a watch, if nothing else tells that it is finished.
const DOUBT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

/// What a watch has seen of the files that were written lately.
#[derive(Clone, Debug)]
pub struct Watched {
    /// It has seen every event before this.
    pub as_of: SystemTime,
    /// Written, and not closed since.
    pub open: BTreeSet<SharePath>,
    /// Closed, and not written since. It need only go back by [`Self::MEMORY`].
    pub closed: BTreeSet<SharePath>,
}

/// Decides for one run which files are finished.
pub(super) struct Writers<'a> {
    watched: Option<&'a Watched>,
    /// A run without a watch waits for all its files together, from when it meets the first.
    waiting_since: OnceLock<Instant>,
}

/// How long a file has been left alone.
struct Age {
    written: Duration,
    /// Renaming it, or giving it a mode or a date, also changes it.
    changed: Duration,
}

impl Watched {
    /// Long enough for a file that was closed to be dated, renamed or removed.
    pub const QUIET: Duration = Duration::from_millis(100);
    /// After this, it no longer matters that a file was seen to be closed.
    pub const MEMORY: Duration = DOUBT;

    /// `has_writer` asks the kernel.
    fn is_finished(
        &self,
        path: &SharePath,
        age: Age,
        has_writer: impl FnOnce() -> Option<bool>,
    ) -> bool {
        let is_open = self.open.contains(path);
        // An NFS 3 server has a file open only while writes keep coming, and closes it when asked.
        if age.changed < if is_open { GRACE } else { Self::QUIET } {
            return false;
        }
        match has_writer() {
            Some(has_writer) => !has_writer,
            None => !is_open && (self.closed.contains(path) || age.written >= DOUBT),
        }
    }
}

impl<'a> Writers<'a> {
    pub fn new(watched: Option<&'a Watched>) -> Self {
        Self { watched, waiting_since: OnceLock::new() }
    }

    /// The status of `file` at a moment when it was finished. `None` if it is still being written.
    pub fn finished(&self, path: &SharePath, file: &File) -> io::Result<Option<Status>> {
        loop {
            // The status comes first, so that a writer who opens the file later changes its stamp.
            let status = Status::of(file)?;
            if let Some(watched) = self.watched {
                let age = Age::of(file, watched.as_of)?;
                let is_finished = watched.is_finished(path, age, || is_open_for_writing(file));
                return Ok(is_finished.then_some(status));
            }
            let has_writer = match is_open_for_writing(file) {
                Some(has_writer) => has_writer,
                None => Age::of(file, SystemTime::now())?.written < GRACE,
            };
            if !has_writer {
                return Ok(Some(status));
            }
            if self.waiting_since.get_or_init(Instant::now).elapsed() > GRACE + Watched::QUIET {
                return Ok(None);
            }
            std::thread::sleep(POLL);
        }
    }
}

impl Age {
    fn of(file: &File, as_of: SystemTime) -> io::Result<Self> {
        // A date in the future comes from another clock, or was set by hand. Its distance counts as
        // its age, so that the file need not wait for that date.
        let age = |date: SystemTime| {
            let ahead = |_| date.duration_since(SystemTime::now());
            as_of.duration_since(date).or_else(ahead).unwrap_or_default()
        };
        let metadata = file.metadata()?;
        let changed = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        Ok(Self { written: age(metadata.modified()?), changed: age(UNIX_EPOCH + changed) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_decides_and_then_the_events_and_then_the_time() {
        let [open, closed, unseen] = ["open", "closed", "unseen"].map(|it| it.parse().unwrap());
        let watched = Watched {
            as_of: SystemTime::now(),
            open: [SharePath::clone(&open)].into(),
            closed: [SharePath::clone(&closed)].into(),
        };
        let waits = [Duration::ZERO, Watched::QUIET, GRACE, DOUBT, Duration::MAX];
        let finished_after = |kernel| {
            [&open, &closed, &unseen].map(|path| {
                let age = |wait| Age { written: wait, changed: wait };
                waits.into_iter().find(|wait| watched.is_finished(path, age(*wait), || kernel))
            })
        };
        let quiet = Some(Watched::QUIET);
        assert_eq!(finished_after(Some(true)), [None; 3]);
        assert_eq!(finished_after(Some(false)), [Some(GRACE), quiet, quiet]);
        assert_eq!(finished_after(None), [None, quiet, Some(DOUBT)]);
    }
}
