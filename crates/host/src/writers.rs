//! Asks the kernel whether a file is open for writing.
//!
//! Linux refuses a read lease on a file that any process has open or mapped for writing. The lease
//! is given back at once, because a writer that opens the file meanwhile has to wait for it.

use std::fs::File;
use std::os::fd::AsRawFd;

use libc::c_int;
use rustix::io::Errno;

/// From `asm-generic/fcntl.h`. The `libc` crate lacks it for some targets.
const F_SETSIG: c_int = 10;
/// NFS, CIFS and SMB2, which also refuse a lease that their server has not delegated.
const REMOTE_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Whether any process has `file` open or mapped for writing. `file` must be open only for reading.
///
/// `None` if the kernel will not say: the file is another user's and this process lacks
/// `CAP_LEASE`, or its file system has no leases.
pub fn is_open_for_writing(file: &File) -> Option<bool> {
    // A writer that meets the lease signals its holder. SIGIO would end this process, whereas
    // SIGURG is ignored by default.
    fcntl(file, F_SETSIG, libc::SIGURG).ok()?;
    match fcntl(file, libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => {
            // This fails only if the kernel has taken the lease back already.
            fcntl(file, libc::F_SETLEASE, libc::F_UNLCK).ok();
            Some(false)
        }
        Err(Errno::AGAIN) => {
            let kind = rustix::fs::fstatfs(file).ok()?.f_type as u32;
            (!REMOTE_FILE_SYSTEMS.contains(&kind)).then_some(true)
        }
        Err(_) => None,
    }
}

#[expect(unsafe_code, reason = "neither rustix nor nix wraps leases")]
fn fcntl(file: &File, command: c_int, argument: c_int) -> Result<(), Errno> {
    // SAFETY: the descriptor is open, and both commands in use take an integer and touch no memory.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        -1 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_writer_is_seen_until_it_closes() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let reader = File::open(&path).unwrap();
        assert_eq!(is_open_for_writing(&reader), Some(true));
        drop(writer);
        assert_eq!(is_open_for_writing(&reader), Some(false));
    }

    #[test]
    fn a_writer_that_meets_the_lease_harms_neither_side() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let (reader, done) = (File::open(&path).unwrap(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !done.load(Relaxed) {
                    assert!(is_open_for_writing(&reader).is_some());
                }
            });
            let opened = (0..20_000).all(|_| File::options().write(true).open(&path).is_ok());
            done.store(true, Relaxed);
            assert!(opened);
        });
    }
}
