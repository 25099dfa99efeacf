//! Gives a downloaded file what it has at its owner's besides its bytes.

use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};

use countdown_content::{Attributes, FileEntry, Modified};
use rustix::fs::{FallocateFlags, Timespec, Timestamps, UTIME_NOW, fallocate, futimens};
use rustix::io::Errno;

/// The smallest hole on most file systems.
const PAGE_BYTES: usize = 4096;
/// Some file systems round a file's time down, by up to this many nanoseconds.
const COARSEST_TIME: i64 = 2_000_000_000;
/// A download's memory grows with a file's size. Past this, the disk must vouch for that size.
const MAX_SPARSE_BYTES: u64 = 4 << 40;

/// Whether a file that `found` describes has the time and the executable bit in `attributes`.
pub fn has_attributes(found: &Metadata, attributes: Attributes) -> bool {
    attributes.modified.is_none_or(|modified| {
        modified == Modified::new(found.mtime(), found.mtime_nsec() as u32)
            && attributes.executable == is_executable(found)
    })
}

pub(super) fn is_executable(found: &Metadata) -> bool {
    found.mode() & 0o100 != 0
}

/// Like [`has_attributes`], on a file system that may round times down.
pub(super) fn is_rounded_from(found: &Metadata, attributes: Attributes) -> bool {
    let time = Modified::new(found.mtime(), found.mtime_nsec() as u32);
    attributes.modified.is_none_or(|own| is_rounded(time, own))
        && has_attributes(found, Attributes { modified: Some(time), ..attributes })
}

/// Whether a file system that was given the time `own` may show `time`.
pub(super) fn is_rounded(time: Modified, own: Modified) -> bool {
    (0..COARSEST_TIME).contains(&own.0.saturating_sub(time.0))
}

/// Sets the time and the executable bit, as far as the file system keeps them.
pub fn set_attributes(file: &File, attributes: Attributes) -> io::Result<()> {
    let Some(modified) = attributes.modified else { return Ok(()) };
    let mode = file.metadata()?.mode() & 0o7777;
    if attributes.executable != (mode & 0o100 != 0) {
        // Whoever may read it may run it, so the user's umask holds.
        let mode = if attributes.executable { mode | (mode & 0o444) >> 2 } else { mode & !0o111 };
        where_possible(file.set_permissions(Permissions::from_mode(mode)))?;
    }
    where_possible(futimens(file, &timestamps(modified)).map_err(io::Error::from))
}

/// Sets the modification time. libfuse 2 ignores a call that does not set the time of access too.
pub fn timestamps(modified: Modified) -> Timestamps {
    let (seconds, nanoseconds) = modified.parts();
    Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_NOW },
        last_modification: Timespec { tv_sec: seconds, tv_nsec: nanoseconds.into() },
    }
}

/// Some file systems keep no modes, and only a file's owner may set its time.
pub(super) fn where_possible(result: io::Result<()>) -> io::Result<()> {
    let errno = result.as_ref().err().and_then(Errno::from_io_error);
    if matches!(errno, Some(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS)) {
        Ok(())
    } else {
        result
    }
}

pub(super) fn is_sparse(entry: FileEntry) -> bool {
    entry.attributes.holes > 0 && entry.size <= MAX_SPARSE_BYTES
}

/// Writes `bytes` inside `file`, leaving a hole for each page of zeros.
pub fn write_sparsely(file: &File, bytes: &[u8], mut offset: u64) -> io::Result<()> {
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let pages = bytes.chunks(PAGE_BYTES).map(|page| *page == [0; PAGE_BYTES][..page.len()]);
    let mut rest = bytes;
    for run in pages.collect::<Vec<_>>().chunk_by(PartialEq::eq) {
        let part;
        (part, rest) = rest.split_at(rest.len().min(run.len() * PAGE_BYTES));
        // An earlier run may have left other bytes there.
        if !run[0] || fallocate(file, hole, offset, part.len() as u64).is_err() {
            file.write_all_at(part, offset)?;
        }
        offset += part.len() as u64;
    }
    Ok(())
}
