//! The one rule of a copy: it changes or deletes only what it wrote itself, and only while that is
//! still as it wrote it. The bytes decide, so no file's time has to be trusted.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use countdown_content::FileEntry;
use countdown_host::durable;
use countdown_host::writers::is_open_for_writing;
use countdown_model::SharePath;
use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, Stat, openat, readlinkat, statat, unlinkat,
};
use rustix::io::Errno;

use super::Existing;
use super::record::{Mark, Record};
use super::working::{is_in_use, open_in, working_stem};

/// Tells the copy's files from the user's, during one download.
pub(super) struct Guard {
    pub record: Arc<Mutex<Record>>,
    /// What to do about a file or link of the user's that has a wanted name.
    edits: Existing,
    /// A file is looked at twice before it is replaced, and this saves hashing it again.
    hashed: Mutex<HashMap<Stamp, Mark>>,
    /// The wanted names that hold something of the user's.
    pub in_the_way: Mutex<BTreeSet<SharePath>>,
}

/// Changes whenever a file does.
type Stamp = (u64, u64, i64, [(i64, u64); 2]);

impl Guard {
    pub fn new(record: Arc<Mutex<Record>>, edits: Existing) -> Self {
        Self { record, edits, hashed: Mutex::default(), in_the_way: Mutex::default() }
    }

    /// Whether what `folder` has under `name`, if anything, may give way to the share's `path`.
    /// A folder that holds anything of the user's never does.
    pub fn may_replace(&self, folder: &OwnedFd, name: &str, path: &SharePath) -> io::Result<bool> {
        let may = match look(folder, name.as_ref())? {
            None => true,
            Some(found) if self.edits == Existing::Replace && !is_folder(&found) => true,
            Some(_) => self.remove_own(folder, name.as_ref(), path, false, &mut Vec::new())?,
        };
        if !may {
            self.in_the_way.lock().insert(path.clone());
        }
        Ok(may)
    }

    /// Finds what is the copy's own at or below `name`, and deletes it if `for_real`. Adds its
    /// paths to `own`, where a folder stands for all in it. Gives whether that was everything.
    pub fn remove_own(
        &self,
        folder: &OwnedFd,
        name: &OsStr,
        path: &SharePath,
        for_real: bool,
        own: &mut Vec<SharePath>,
    ) -> io::Result<bool> {
        let Some(found) = look(folder, name)? else { return Ok(true) };
        // First, so that nothing is hashed or searched that cannot be the copy's.
        if !self.record.lock().knows(path) {
            return Ok(false);
        }
        let mark = self.mark_of(folder, name, &found)?;
        let Some(mark) = mark.filter(|mark| self.record.lock().has(path, *mark)) else {
            return Ok(false);
        };
        let before = own.len();
        if is_folder(&found) && !self.empty(folder, name, path, for_real, own)? {
            return Ok(false);
        }
        if for_real {
            let flags = if is_folder(&found) { AtFlags::REMOVEDIR } else { AtFlags::empty() };
            match unlinkat(folder, name, flags) {
                Ok(()) | Err(Errno::NOENT) => self.record.lock().remove(path, mark),
                // The user has just put something in it, or has mounted a disk on it.
                Err(Errno::NOTEMPTY | Errno::EXIST | Errno::BUSY) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
        own.truncate(before);
        own.push(path.clone());
        Ok(true)
    }

    /// [`Self::remove_own`] for everything in the folder `name`.
    fn empty(
        &self,
        above: &OwnedFd,
        name: &OsStr,
        path: &SharePath,
        for_real: bool,
        own: &mut Vec<SharePath>,
    ) -> io::Result<bool> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = openat(above, name, flags, Mode::empty())?;
        let (before, mut is_all_own) = (own.len(), true);
        for entry in Dir::read_from(&folder)?.collect::<Result<Vec<_>, _>>()? {
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            is_all_own &= match (name.to_str().and_then(working_stem), child_of(path, name)) {
                _ if name == "." || name == ".." => true,
                (Some(stem), _) if is_in_use(&folder, stem) => false,
                (Some(_), _) => !for_real || unlinkat(&folder, name, AtFlags::empty()).is_ok(),
                (None, Some(child)) => self.remove_own(&folder, name, &child, for_real, own)?,
                (None, None) => false,
            };
        }
        if for_real && !is_all_own && own.len() > before {
            durable::sync_folder(&folder.into())?;
        }
        Ok(is_all_own)
    }

    /// `None` for what no copy makes, and for a file that cannot be read or is being written.
    fn mark_of(&self, folder: &OwnedFd, name: &OsStr, found: &Stat) -> io::Result<Option<Mark>> {
        match FileType::from_raw_mode(found.st_mode) {
            FileType::Directory => return Ok(Some(Mark::FOLDER)),
            FileType::Symlink => {
                return Ok(Some(Mark::link(readlinkat(folder, name, Vec::new())?.as_bytes())));
            }
            FileType::RegularFile => {}
            _ => return Ok(None),
        }
        let Ok(file) = open_in(folder, name, OFlags::RDONLY) else { return Ok(None) };
        // Whatever that program saved later would go to a file that has no name.
        if is_open_for_writing(&file) == Some(true) {
            return Ok(None);
        }
        if let Some(&mark) = self.hashed.lock().get(&stamp(found)) {
            return Ok(Some(mark));
        }
        let hashed = FileEntry::of_file(&file, found.st_size as u64);
        let is_unchanged = look(folder, name)?.is_some_and(|now| stamp(&now) == stamp(found));
        let mark = hashed.ok().filter(|_| is_unchanged).map(|entry| Mark::file(entry.hash));
        self.hashed.lock().extend(mark.map(|mark| (stamp(found), mark)));
        Ok(mark)
    }
}

/// The path that a `name` on disk has in the share, if it can have one.
pub(super) fn child_of(folder: &SharePath, name: &OsStr) -> Option<SharePath> {
    format!("{}/{}", folder.as_str(), name.to_str()?).parse().ok()
}

pub(super) fn look(folder: &OwnedFd, name: &OsStr) -> io::Result<Option<Stat>> {
    match statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => Ok(None),
        found => Ok(Some(found?)),
    }
}

pub(super) fn is_folder(found: &Stat) -> bool {
    FileType::from_raw_mode(found.st_mode) == FileType::Directory
}

fn stamp(found: &Stat) -> Stamp {
    let times = [(found.st_mtime, found.st_mtime_nsec), (found.st_ctime, found.st_ctime_nsec)];
    (found.st_dev, found.st_ino, found.st_size, times)
}
