//! Deletes from a destination what a version does not have, if the copy put it there.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use countdown_content::Entry;
use countdown_model::{Refusal, Scope, SharePath};
use rustix::fs::{AtFlags, Dir, statat};

use super::destination::Destination;
use super::guard::{Guard, child_of};
use super::shortfall::Scopes;
use super::working::{is_in_use, remove, working_stem};
use crate::listing::find;

pub(super) struct Sweep {
    pub destination: Destination,
    pub guard: Arc<Guard>,
    /// Only what these cover is deleted. Another capability may have brought the rest.
    pub scopes: Option<Scopes>,
    /// The items of those scopes that the version lacks. Nothing is deleted there.
    pub absent: Vec<Scope>,
    /// Working names that go in any case.
    pub abandoned: HashSet<String>,
}

impl Sweep {
    pub fn has_work(&self) -> bool {
        self.scopes.is_some() || !self.abandoned.is_empty()
    }

    /// Gives the copy's own paths in `folders` that are not among their entries, and deletes them
    /// if `for_real`.
    pub fn run(
        &self,
        folders: &[(SharePath, Arc<[Entry]>)],
        for_real: bool,
    ) -> Result<Vec<String>, Refusal> {
        let mut extras = Vec::new();
        for (path, wanted) in folders.iter().filter(|_| self.has_work()) {
            let swept = self.sweep(path, wanted, for_real, &mut extras);
            if swept.map_err(|error| self.destination.refusal(path, error))? && for_real {
                self.destination.sync_folder(path)?;
            }
        }
        extras.sort();
        Ok(extras.iter().map(|path| path.as_str().into()).collect())
    }

    /// Gives whether the folder had anything to delete.
    fn sweep(
        &self,
        path: &SharePath,
        wanted: &[Entry],
        for_real: bool,
        extras: &mut Vec<SharePath>,
    ) -> io::Result<bool> {
        let Some(folder) = self.destination.existing_folder(path)? else { return Ok(false) };
        let (mut has_deleted, folded) = (false, LazyCell::new(|| by_lower_case(wanted)));
        for entry in Dir::read_from(&folder)?.collect::<Result<Vec<_>, _>>()? {
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            let Some(child) = child_of(path, name).filter(|child| child != path) else { continue };
            let is_wanted = find(wanted, child.name()).is_some_and(|entry| name == entry.spelled())
                || folded
                    .get(&child.name().to_lowercase())
                    .is_some_and(|other| is_one_file(&folder, name, other));
            if is_wanted {
                continue;
            }
            let is_extra = self.scopes.as_ref().is_some_and(|scopes| scopes.cover(&child))
                && !self.absent.iter().any(|item| item.covers(&child));
            match name.to_str().and_then(working_stem) {
                Some(stem) if !is_extra && !self.abandoned.contains(stem) => {}
                Some(stem) if for_real && !is_in_use(&folder, stem) => {
                    remove(&folder, name)?;
                    has_deleted = true;
                }
                None if is_extra => {
                    has_deleted |=
                        self.guard.remove_own(&folder, name, &child, for_real, extras)?;
                }
                _ => {}
            }
        }
        Ok(has_deleted)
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
