//! Small jobs on a disk that may hang, for callers that can do without it.
//!
//! A home may be on a NAS that stops answering. Whatever a reader keeps there has a way to carry on if
//! the disk fails, and this makes a disk that hangs fail too. See `journal/a-home-that-hangs.md`.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::Errno;

/// How long an errand is waited for. A revocation may wait as long once, and is due within a second or so.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long a process that ends waits for a slow disk to take what it has learned.
pub const LAST_WAIT: Duration = Duration::from_secs(3);

/// Runs errands in order, on a thread that starts with the first. Once one is overdue, nobody waits
/// until it has ended. An errand that is given up fails with [`io::ErrorKind::TimedOut`].
pub struct Errands {
    /// The first may be running.
    unfinished: Mutex<VecDeque<Errand>>,
    changed: Condvar,
    has_thread: OnceLock<bool>,
}

struct Errand {
    since: Instant,
    /// The file whose contents it replaces.
    replaces: Option<PathBuf>,
    /// Taken when it starts.
    job: Option<Box<dyn FnOnce() + Send>>,
}

/// A file that is closed by an errand, as closing waits for a network's disk too.
pub struct KeptFile(Option<File>, &'static Errands);

impl Errands {
    #[expect(clippy::new_without_default, reason = "it is only made as a static")]
    pub const fn new() -> Self {
        let unfinished = Mutex::new(VecDeque::new());
        Self { unfinished, changed: Condvar::new(), has_thread: OnceLock::new() }
    }

    /// Has `job` run, and does not wait. The caller must bound how many it posts.
    pub fn post(&'static self, job: impl FnOnce() + Send + 'static) {
        self.queue(None, Box::new(job));
    }

    /// Like [`Self::post`], but waits for the result while the disk answers.
    pub fn run<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.queue_and_wait(None, job)
    }

    /// Like [`Self::run`], for a job that is of no use later. It is dropped if the disk hangs already.
    pub fn ask<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.is_stalled() { Err(hanging()) } else { self.run(job) }
    }

    /// Like [`Self::run`], for a job that stores `file` anew. While the disk hangs, only the latest waits.
    pub fn replace(
        &'static self,
        file: PathBuf,
        job: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        self.queue_and_wait(Some(file), job)
    }

    /// Waits up to `limit` for those that were given up, as a process should before it ends.
    pub fn finish(&self, limit: Duration) {
        self.changed.wait_while_for(&mut self.unfinished.lock(), |all| !all.is_empty(), limit);
    }

    fn is_stalled(&self) -> bool {
        self.unfinished.lock().front().is_some_and(|it| it.since.elapsed() >= PATIENCE)
    }

    fn queue_and_wait<T: Send + 'static>(
        &'static self,
        replaces: Option<PathBuf>,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let ((sender, result), is_stalled) = (mpsc::sync_channel(1), self.is_stalled());
        if is_stalled && replaces.is_some() {
            self.unfinished.lock().retain(|it| it.job.is_none() || it.replaces != replaces);
        }
        self.queue(replaces, Box::new(move || _ = sender.send(job())));
        let patience = if is_stalled { Duration::ZERO } else { PATIENCE };
        result.recv_timeout(patience).unwrap_or_else(|_| Err(hanging()))
    }

    fn queue(&'static self, replaces: Option<PathBuf>, job: Box<dyn FnOnce() + Send>) {
        let thread = || std::thread::Builder::new().name("errands".into()).spawn(|| self.work());
        if !self.has_thread.get_or_init(|| thread().is_ok()) {
            return job();
        }
        let errand = Errand { since: Instant::now(), replaces, job: Some(job) };
        self.unfinished.lock().push_back(errand);
        self.changed.notify_all();
    }

    fn work(&self) {
        loop {
            let mut unfinished = self.unfinished.lock();
            self.changed.wait_while(&mut unfinished, |all| all.is_empty());
            let job = unfinished[0].job.take().expect("only this thread starts them");
            drop(unfinished);
            job();
            self.unfinished.lock().pop_front();
            self.changed.notify_all();
        }
    }
}

impl KeptFile {
    pub fn new(file: File, errands: &'static Errands) -> Self {
        Self(Some(file), errands)
    }

    /// Its length as this machine knows it, which has what any process here has written. It asks no disk.
    pub fn known_length(&self) -> io::Result<u64> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        Ok(statx(&**self, c"", flags, StatxFlags::SIZE)?.stx_size)
    }
}

impl Deref for KeptFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("it is there until the drop")
    }
}

impl Drop for KeptFile {
    fn drop(&mut self) {
        let file = self.0.take();
        self.1.post(|| drop(file));
    }
}

/// Tells whether a file that only grows has changed: its inode, length and time, or `None` if it is missing.
pub type Stamp = Option<(u64, u64, i64, u32)>;

/// The [`Stamp`] of `path`, if the kernel knows it without asking a disk.
pub fn known_stamp(path: &Path) -> Option<Stamp> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let file = match openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED) {
        Err(Errno::NOENT) => return Some(None),
        file => file.ok()?,
    };
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let it = statx(file, c"", flags, StatxFlags::BASIC_STATS).ok()?;
    Some(Some((it.stx_ino, it.stx_size, it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec)))
}

pub(crate) fn hanging() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "its disk does not answer")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_hung_errand_is_waited_for_once_and_only_the_latest_contents_follow_it() {
        static ERRANDS: Errands = Errands::new();
        let (resume, hung) = mpsc::channel::<()>();
        let given_up = ERRANDS.run(move || Ok(hung.recv().ok()));
        assert_eq!(given_up.unwrap_err().kind(), io::ErrorKind::TimedOut);

        let done = Arc::new(Mutex::new(Vec::new()));
        let job = |number| {
            let done = done.clone();
            move || {
                done.lock().push(number);
                Ok(())
            }
        };
        // A wait for each would take minutes.
        for number in 0..1_000 {
            assert!(ERRANDS.ask(job(-1)).is_err());
            assert!(ERRANDS.replace(format!("{}", number % 2).into(), job(number)).is_err());
        }
        drop(resume);
        ERRANDS.finish(Duration::from_secs(60));
        assert_eq!(*done.lock(), [998, 999]);
        assert!(!ERRANDS.is_stalled());
    }
}
