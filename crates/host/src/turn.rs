//! A lock between processes whose waiters can tell a holder that is busy from one that is stopped.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, Timespec, Timestamps, UTIME_NOW, fcntl_lock, futimens};
use rustix::process::{Flock, FlockType, fcntl_getlk};

/// How often the holder shows life on the lock's file.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// How long a waiter goes on after the last sign of life.
const PATIENCE: Duration = Duration::from_secs(30);

/// An exclusive lock on a file, held until this is dropped. It is never taken away from its holder.
#[derive(Debug)]
pub struct Turn {
    file: Arc<File>,
    _heartbeat: mpsc::Sender<()>,
}

impl Turn {
    /// How often a waiter tries the lock. A holder that comes back sooner starves the waiters.
    pub const POLL: Duration = Duration::from_millis(5);

    /// Blocks for as long as the holder shows life. Fails with `TimedOut` behind a holder that is
    /// suspended, or whose disk hangs.
    pub fn take(file: File) -> io::Result<Self> {
        Self::take_within(file, PATIENCE)
    }

    fn take_within(file: File, patience: Duration) -> io::Result<Self> {
        let (mut last_sign, mut seen_at) = (None, Instant::now());
        while let Err(refused) = file.try_lock() {
            if let TryLockError::Error(error) = refused {
                return Err(error);
            }
            let sign = Some((file.metadata()?.modified()?, is_marked(&file)));
            if sign != last_sign {
                (last_sign, seen_at) = (sign, Instant::now());
            } else if seen_at.elapsed() > patience {
                let why = "another `countdown` command is suspended or stuck in it";
                return Err(io::Error::new(ErrorKind::TimedOut, why));
            }
            thread::sleep(Self::POLL);
        }
        let (file, (_heartbeat, ended)) = (Arc::new(file), mpsc::channel());
        let touched = file.clone();
        // With no thread to spare, the turn is held all the same. Waiters then give up after their patience.
        _ = thread::Builder::new().name("turn".into()).spawn(move || {
            let mut is_marked = false;
            while ended.recv_timeout(HEARTBEAT) == Err(RecvTimeoutError::Timeout) {
                if touch(&touched).is_err() {
                    is_marked = !is_marked;
                    mark(&touched, is_marked);
                }
            }
        });
        touch(&file).ok();
        Ok(Self { file, _heartbeat })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.file.unlock().ok();
    }
}

/// Setting the times to "now" needs only the right to write the file, and not its ownership.
fn touch(file: &File) -> rustix::io::Result<()> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    futimens(file, &Timestamps { last_access: now, last_modification: now })
}

/// A holder that may only read the file shows life by taking and dropping a shared record lock, which is
/// apart from the `flock` of the turn.
fn mark(file: &File, is_on: bool) {
    use FlockOperation::{NonBlockingLockShared, NonBlockingUnlock};
    fcntl_lock(file, if is_on { NonBlockingLockShared } else { NonBlockingUnlock }).ok();
}

fn is_marked(file: &File) -> bool {
    fcntl_getlk(file, &Flock::from(FlockType::WriteLock)).is_ok_and(|it| it.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_waiter_outlasts_a_busy_holder_and_gives_up_on_a_silent_one() {
        let lock = tempfile::NamedTempFile::new().unwrap();
        let (open, patience) = (|| lock.reopen().unwrap(), Duration::from_secs(4));
        let busy = Turn::take(open()).unwrap();
        thread::scope(|threads| {
            let waiter = threads.spawn(|| Turn::take_within(open(), patience));
            thread::sleep(patience + 4 * HEARTBEAT);
            assert!(!waiter.is_finished());
            drop(busy);
            waiter.join().unwrap().unwrap();
        });
        let silent = open();
        silent.try_lock().unwrap();
        assert_eq!(Turn::take_within(open(), HEARTBEAT).unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
