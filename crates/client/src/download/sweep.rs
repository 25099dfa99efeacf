//! Deletes from a destination what a version does not have.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::TryLockError;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use countdown_content::Entry;
use countdown_model::{Refusal, Scope, SharePath};
use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, statat, unlinkat};
use rustix::io::Errno;

use super::destination::{Destination, WORKING_PREFIX, open_in};
use crate::listing::find;

pub(super) struct Sweep {
    pub destination: Destination,
    /// Only what all of these cover is deleted. Another capability may have brought the rest.
    pub scopes: Option<[Scope; 2]>,
    /// Working names that go in any case.
    pub abandoned: HashSet<String>,
}

impl Sweep {
    pub fn has_work(&self) -> bool {
        self.scopes.is_some() || !self.abandoned.is_empty()
    }

    /// Gives the paths in `folders` that are not among their entries, and deletes them if `for_real`.
    pub fn run(
        &self,
        folders: &[(SharePath, Arc<[Entry]>)],
        for_real: bool,
    ) -> Result<Vec<String>, Refusal> {
        let (mut waiting, mut extras) = (folders.to_vec(), Vec::new());
        while self.has_work()
            && let Some((path, wanted)) = waiting.pop()
        {
            let failed = |error| self.destination.refusal(&path, error);
            let Some(folder) = self.destination.existing_folder(&path).map_err(failed)? else {
                continue;
            };
            let names = Dir::read_from(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            let (mut has_deleted, folded) = (false, LazyCell::new(|| by_lower_case(&wanted)));
            for entry in names.map_err(|error| failed(error.into()))? {
                let name = OsStr::from_bytes(entry.file_name().to_bytes());
                let child = name
                    .to_str()
                    .and_then(|name| format!("{}/{name}", path.as_str()).parse::<SharePath>().ok());
                let is_wanted = |child: &SharePath| {
                    find(&wanted, child.name()).is_some_and(|entry| name == entry.spelled())
                        || folded
                            .get(&child.name().to_lowercase())
                            .is_some_and(|other| is_one_file(&folder, name, other))
                };
                if name == "." || name == ".." || child.as_ref().is_some_and(is_wanted) {
                    continue;
                }
                let covers = |scope: &Scope| scope.covers(child.as_ref().unwrap_or(&path));
                let is_extra = self.scopes.as_ref().is_some_and(|all| all.iter().all(covers));
                let stem = name.to_str().and_then(working_stem);
                let is_doomed = match stem {
                    Some(stem) => {
                        (is_extra || self.abandoned.contains(stem)) && !is_in_use(&folder, stem)
                    }
                    None => is_extra,
                };
                if !is_doomed {
                    // A folder on the way to what is covered may have left the share with it.
                    let leads_on = |child: &SharePath| {
                        self.scopes
                            .as_ref()
                            .is_some_and(|all| all.iter().all(|it| it.reveals(child)))
                    };
                    waiting.extend(child.filter(leads_on).map(|child| (child, Arc::default())));
                    continue;
                }
                if stem.is_none() {
                    extras.push(Path::new(path.as_str()).join(name).to_string_lossy().into());
                }
                if for_real {
                    remove(&folder, name).map_err(failed)?;
                    has_deleted = true;
                }
            }
            if has_deleted {
                self.destination.sync_folder(&path)?;
            }
        }
        extras.sort();
        Ok(extras)
    }
}

/// A file system that ignores case or Unicode form may have a wanted file under another spelling.
fn by_lower_case(wanted: &[Entry]) -> HashMap<String, &str> {
    wanted.iter().map(|entry| (entry.name.to_lowercase(), entry.spelled())).collect()
}

fn is_one_file(folder: &OwnedFd, name: &OsStr, other: &str) -> bool {
    let inode = |name: &OsStr| statat(folder, name, AtFlags::SYMLINK_NOFOLLOW).map(|it| it.st_ino);
    inode(name) == inode(other.as_ref())
}

/// What the working files of one download have in common, if `name` is one of them.
fn working_stem(name: &str) -> Option<&str> {
    let (stem, kind) = name.rsplit_once('.')?;
    (stem.starts_with(WORKING_PREFIX) && matches!(kind, "part" | "blocks")).then_some(stem)
}

fn is_in_use(folder: &OwnedFd, stem: &str) -> bool {
    let file = open_in(folder, &format!("{stem}.part"), OFlags::RDWR);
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
