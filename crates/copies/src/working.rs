//! The files that a download has under way, and how it opens a file in a folder.

use std::ffi::{OsStr, OsString};
use std::fs::{File, TryLockError};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, RenameFlags, Stat, fstat, openat, renameat,
    renameat_with, statat, unlinkat,
};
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

/// Makes the file `name` in `folder`, unless the name is taken.
pub(super) fn create_in(folder: &OwnedFd, name: &str, mode: u32) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(openat(folder, name, flags, Mode::from_raw_mode(mode))?.into())
}

pub(super) fn look(folder: &OwnedFd, name: &OsStr) -> io::Result<Option<Stat>> {
    match statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => Ok(None),
        found => Ok(Some(found?)),
    }
}

/// Whether `name` is still the open `file`. If that was deleted, another download may have made its own.
pub(super) fn is_named(folder: &OwnedFd, name: &str, file: &File) -> io::Result<bool> {
    let inode = fstat(file)?.st_ino;
    Ok(look(folder, name.as_ref())?.is_some_and(|named| named.st_ino == inode))
}

pub(super) fn is_folder(found: &Stat) -> bool {
    FileType::from_raw_mode(found.st_mode) == FileType::Directory
}

/// A folder that has just been deleted has none.
pub(super) fn names_in(folder: &OwnedFd) -> io::Result<Vec<OsString>> {
    let entries = match Dir::read_from(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Err(Errno::NOENT) => Vec::new(),
        entries => entries?,
    };
    let names = entries.iter().map(|entry| OsStr::from_bytes(entry.file_name().to_bytes()));
    Ok(names.filter(|name| *name != "." && *name != "..").map(Into::into).collect())
}

/// Fails with `EXIST` rather than replace anything.
pub(super) fn rename_if_free(folder: &OwnedFd, from: &OsStr, to: &OsStr) -> Result<(), Errno> {
    match renameat_with(folder, from, folder, to, RenameFlags::NOREPLACE) {
        // NFS has no such flag, so there the check is a step of its own.
        Err(Errno::INVAL) => match statat(folder, to, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => renameat(folder, from, folder, to),
            stat => stat.and(Err(Errno::EXIST)),
        },
        renamed => renamed,
    }
}

/// The start of a working name that no other download has.
pub(super) fn private_stem() -> String {
    format!("{WORKING_PREFIX}{:032x}", rand::random::<u128>())
}

/// What the working files of one download have in common, if `name` is one of them.
pub(super) fn working_stem<'a>(folder: &OwnedFd, name: &'a OsStr) -> Option<&'a str> {
    let (stem, kind) = name.to_str()?.rsplit_once('.')?;
    let digits = stem.strip_prefix(WORKING_PREFIX)?;
    let is_one = digits.len() == 32
        && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        && matches!(kind, "part" | "blocks")
        && !look(folder, name).ok().flatten().as_ref().is_some_and(is_folder);
    is_one.then_some(stem)
}

/// Keeps downloads from the working files of `stem`. Fails if one is using them.
pub(super) fn hold(folder: &OwnedFd, stem: &str) -> Result<Option<File>, ()> {
    let Ok(file) = open_in(folder, format!("{stem}.part"), OFlags::RDWR) else { return Ok(None) };
    if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) { Err(()) } else { Ok(Some(file)) }
}

/// Deletes the working files of `stem`, unless a download is using them.
pub(super) fn discard(folder: &OwnedFd, stem: &str) -> bool {
    let remove = |kind: &&str| {
        let removed = unlinkat(folder, format!("{stem}.{kind}"), AtFlags::empty());
        matches!(removed, Ok(()) | Err(Errno::NOENT))
    };
    hold(folder, stem)
        .is_ok_and(|held| ["blocks", "part"][..1 + usize::from(held.is_some())].iter().all(remove))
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
            names_in(&inner)?.iter().try_for_each(|it| remove(&inner, it))?;
            Ok(unlinkat(folder, name, AtFlags::REMOVEDIR)?)
        }
        Err(error) => Err(error.into()),
    }
}
