//! The files that a download has under way, and how it opens a file in a folder.

use std::ffi::OsStr;
use std::fs::{File, TryLockError};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, unlinkat};
use rustix::io::Errno;

pub(super) const WORKING_PREFIX: &str = ".countdown-";

/// Opens `name` in `folder`, unless it is a link.
pub(super) fn open_in(
    folder: &OwnedFd,
    name: impl AsRef<OsStr>,
    flags: OFlags,
) -> io::Result<File> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC | OFlags::NONBLOCK;
    Ok(openat(folder, name.as_ref(), flags, Mode::from_raw_mode(0o666))?.into())
}

/// What the working files of one download have in common, if `name` is one of them.
pub(super) fn working_stem(name: &str) -> Option<&str> {
    let (stem, kind) = name.rsplit_once('.')?;
    (stem.starts_with(WORKING_PREFIX) && matches!(kind, "part" | "blocks")).then_some(stem)
}

pub(super) fn is_in_use(folder: &OwnedFd, stem: &str) -> bool {
    let file = open_in(folder, format!("{stem}.part"), OFlags::RDWR);
    file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
}

/// It follows no link, and fails at a mount point before it has deleted anything on that disk.
pub(super) fn remove(folder: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let removed = match unlinkat(folder, name, AtFlags::empty()) {
        Err(Errno::ISDIR) => unlinkat(folder, name, AtFlags::REMOVEDIR),
        removed => removed,
    };
    match removed {
        Ok(()) | Err(Errno::NOENT) => Ok(()),
        Err(Errno::NOTEMPTY | Errno::EXIST) => {
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let inner = openat(folder, name, flags, Mode::empty())?;
            let names = Dir::read_from(&inner)?.collect::<Result<Vec<_>, _>>()?;
            let names = names.iter().map(|entry| OsStr::from_bytes(entry.file_name().to_bytes()));
            names.filter(|it| *it != "." && *it != "..").try_for_each(|it| remove(&inner, it))?;
            Ok(unlinkat(folder, name, AtFlags::REMOVEDIR)?)
        }
        Err(error) => Err(error.into()),
    }
}
