//! Writes stdout and stderr from threads of their own, so that no reader of them holds up the work.

use std::collections::VecDeque;
use std::io::{self, IsTerminal};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

/// Once this much waits for a reader, nothing more is taken.
const MAX_WAITING_BYTES: usize = 16 << 20;
/// How long a process that has done its work waits for a reader that may never come back.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// What a pipe takes at once. Each such piece counts as a sign of life from the reader.
pub const PIECE_BYTES: usize = 4_096;

/// Set by a signal to stop, after which not even a result is waited for without limit.
pub static IS_STOPPING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

static STDOUT: Outlet = Outlet::new();
static STDERR: Outlet = Outlet::new();
/// Whether both go to one place, where their order matters. They then share a queue.
static IS_JOINED: LazyLock<bool> = LazyLock::new(|| {
    let place = |stream: Stream| rustix::fs::fstat(stream.fd()).map(|it| (it.st_dev, it.st_ino));
    place(Stream::Results) == place(Stream::Notes)
});

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stream {
    /// stdout. What cannot be written there is a failure.
    Results,
    /// stderr. What cannot be written there is only lost.
    Notes,
}

/// Why a result did not reach stdout.
#[derive(Debug, thiserror::Error)]
#[error("cannot write to stdout")]
pub struct Unwritten(#[source] pub io::Error);

struct Outlet {
    queue: Mutex<Queue>,
    changed: Condvar,
    has_thread: OnceLock<bool>,
}

struct Queue {
    waiting: VecDeque<(Stream, Vec<u8>)>,
    /// Those that wait, and those that are being written.
    bytes: usize,
    /// Only grows, so that a waiter can tell a slow reader from one that has stopped.
    pieces_written: u64,
    notes_dropped: u64,
    /// Why a result was not written.
    fault: Option<io::Error>,
}

impl Stream {
    /// Takes whole lines, and waits only if no thread could be started. `on_dropped` words how many notes were dropped before these.
    pub fn send(self, lines: Vec<u8>, on_dropped: impl FnOnce(u64) -> String) {
        let outlet = if self == Self::Results || *IS_JOINED { &STDOUT } else { &STDERR };
        let start = || std::thread::Builder::new().spawn(|| outlet.write_forever()).is_ok();
        if !outlet.has_thread.get_or_init(start) {
            if let (Err(fault), Self::Results) = (self.write_now(&lines), self) {
                outlet.lock().fault.get_or_insert(fault);
            }
            return;
        }
        let mut queue = outlet.lock();
        match (queue.bytes < MAX_WAITING_BYTES, self) {
            (false, Self::Notes) => queue.notes_dropped += 1,
            (false, Self::Results) => _ = queue.fault.get_or_insert_with(unread),
            (true, _) => {
                let dropped = std::mem::take(&mut queue.notes_dropped);
                let note = (dropped > 0).then(|| (Self::Notes, on_dropped(dropped).into_bytes()));
                for (stream, bytes) in note.into_iter().chain([(self, lines)]) {
                    queue.bytes += bytes.len();
                    queue.waiting.push_back((stream, bytes));
                }
                outlet.changed.notify_all();
            }
        }
    }

    /// Writes past the queue, and waits for the reader even if the caller's pipe is non-blocking.
    pub fn write_now(self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match rustix::io::write(self.fd(), bytes) {
                Ok(count) => bytes = &bytes[count..],
                Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => _ = poll(&mut [PollFd::new(&self.fd(), PollFlags::OUT)], None),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn fd(self) -> BorrowedFd<'static> {
        match self {
            Self::Results => rustix::stdio::stdout(),
            Self::Notes => rustix::stdio::stderr(),
        }
    }
}

/// Waits until all that was sent is written, and fails if some result was not. Results, and notes
/// on a terminal, may wait for a person. Other notes are given up once their reader has stalled.
pub fn flush() -> io::Result<()> {
    let has_results = STDOUT.drain(true);
    STDERR.drain(io::stderr().is_terminal());
    STDOUT.lock().fault.take().or_else(|| (!has_results).then(unread)).map_or(Ok(()), Err)
}

fn unread() -> io::Error {
    io::Error::other("nothing reads it")
}

impl Outlet {
    const fn new() -> Self {
        let waiting = VecDeque::new();
        let queue = Queue { waiting, bytes: 0, pieces_written: 0, notes_dropped: 0, fault: None };
        Self { queue: Mutex::new(queue), changed: Condvar::new(), has_thread: OnceLock::new() }
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics under this lock")
    }

    fn write_forever(&self) {
        loop {
            let waiting = self.changed.wait_while(self.lock(), |it| it.waiting.is_empty());
            let Some((stream, bytes)) = waiting.ok().and_then(|mut it| it.waiting.pop_front())
            else {
                return;
            };
            let written = bytes.chunks(PIECE_BYTES).try_for_each(|piece| {
                stream.write_now(piece).map(|()| self.lock().pieces_written += 1)
            });
            let mut queue = self.lock();
            queue.bytes -= bytes.len();
            if let (Err(fault), Stream::Results) = (written, stream) {
                queue.fault.get_or_insert(fault);
            }
            self.changed.notify_all();
        }
    }

    /// Returns whether no result is left.
    fn drain(&self, is_patient: bool) -> bool {
        let mut queue = self.lock();
        let (mut seen, mut since) = (queue.pieces_written, Instant::now());
        while queue.bytes > 0 {
            if queue.pieces_written != seen {
                (seen, since) = (queue.pieces_written, Instant::now());
            } else if since.elapsed() >= PATIENCE
                && (!is_patient || IS_STOPPING.load(Ordering::Relaxed))
            {
                return false;
            }
            queue = self.changed.wait_timeout(queue, PATIENCE).expect("see `lock`").0;
        }
        true
    }
}
