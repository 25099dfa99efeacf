//! Renames that lose no file, with whatever calls a disk has.

use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;

use rustix::fs::{AtFlags, RenameFlags, linkat, renameat, renameat_with, unlinkat};
use rustix::io::Errno;

/// A name in an open folder.
pub type At<'a> = (BorrowedFd<'a>, &'a Path);

/// Fails if something has taken the name `to`.
pub fn rename_if_free(from: At, to: At) -> io::Result<()> {
    match renameat_with(from.0, from.1, to.0, to.1, RenameFlags::NOREPLACE) {
        // NFS has no such rename.
        Err(Errno::INVAL) => match linkat(from.0, from.1, to.0, to.1, AtFlags::empty()) {
            Ok(()) => Ok(unlinkat(from.0, from.1, AtFlags::empty())?),
            // The kernel has just found the name free, or the error would say so.
            Err(error) if has_no_links(error) => Ok(renameat(from.0, from.1, to.0, to.1)?),
            Err(error) => Err(error.into()),
        },
        renamed => Ok(renamed?),
    }
}

/// Gives the file at `from` the name `to`, and moves whatever has that at the very instant to `kept`.
/// A kill can leave the earlier file at `from`, or the name empty.
pub fn replace(from: At, to: At, kept: At) -> io::Result<()> {
    match renameat_with(from.0, from.1, to.0, to.1, RenameFlags::EXCHANGE) {
        Ok(()) => Ok(renameat(from.0, from.1, kept.0, kept.1)?),
        // The earlier file is moved, since a link or a copy would miss its owner's next save.
        Err(Errno::INVAL) => {
            renameat(to.0, to.1, kept.0, kept.1)?;
            rename_if_free(from, to)
        }
        Err(error) => Err(error.into()),
    }
}

/// Whether a failure to make a hard link means that the disk has none, as exFAT.
fn has_no_links(error: Errno) -> bool {
    matches!(error, Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL)
}
