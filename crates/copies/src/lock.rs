//! The lock that downloads hold while they change the files of one folder in the cache.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

/// How often, and how far apart, a download tries for the lock that one which is stopped may hold.
const LOCKING: (usize, Duration) = (5000, Duration::from_millis(2));

pub(super) fn lock(folder: &Path) -> io::Result<File> {
    let lock = File::open(folder)?;
    for _ in 0..LOCKING.0 {
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCKING.1),
            locked => return Ok(locked.map(|()| lock)?),
        }
    }
    Err(io::Error::other("another download holds it, and may have been stopped"))
}
