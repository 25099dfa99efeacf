//! Deletes from a destination what a version does not have, if the copy put it there.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use countdown_content::Entry;
use countdown_content::find_entry as find;
use countdown_model::{Refusal, Scope, SharePath};

use super::clear::Cleared;
use super::destination::Destination;
use super::folding::fold;
use super::guard::{Guard, child_of};
use super::marks::Claim;
use super::shortfall::Scopes;
use super::working::{is_folder, look, names_in};

pub(super) struct Sweep {
    pub destination: Destination,
    pub guard: Arc<Guard>,
    /// Only what these cover is deleted. Another capability may have brought the rest.
    pub scopes: Scopes,
    /// The items of those scopes that the version lacks. Nothing is deleted there.
    pub absent: Vec<Scope>,
}

impl Sweep {
    /// Reports the copy's own paths in `folders` that are not among their entries, and deletes them
    /// if `for_real`. Trouble at one name stops no other.
    pub fn run(
        &self,
        folders: &[(SharePath, Arc<[Entry]>)],
        for_real: bool,
    ) -> Result<(), Refusal> {
        let to = &self.destination;
        for (path, wanted) in folders {
            let mut cleared = Cleared::default();
            let swept = self.sweep(path, wanted, for_real, &mut cleared);
            let has_deleted = for_real && !cleared.deleted.is_empty();
            self.guard.report_deleted(cleared.deleted);
            let left = cleared.left.iter().map(|path| path.as_str().into());
            self.guard.changes.lock().left.extend(left);
            to.excuse(swept)?;
            if has_deleted {
                to.excuse(to.sync_folder(path))?;
            }
        }
        to.outcome()
    }

    fn sweep(
        &self,
        path: &SharePath,
        wanted: &[Entry],
        for_real: bool,
        out: &mut Cleared,
    ) -> Result<(), Refusal> {
        let to = &self.destination;
        let folder = to.existing_folder(path).map_err(|error| to.refusal(path, error))?;
        let Some(folder) = folder else { return Ok(()) };
        let names = names_in(&folder).map_err(|error| to.refusal(path, error))?;
        let respelled = LazyCell::new(|| found_otherwise(&folder, &names, wanted));
        for name in &names {
            let Some(child) = child_of(path, name).filter(|child| child != path) else { continue };
            if !self.scopes.cover(&child) || self.absent.iter().any(|item| item.covers(&child)) {
                continue;
            }
            let cleared = match find(wanted, child.name()).filter(|it| name == it.spelled()) {
                Some(_) if for_real => continue,
                Some(entry) => self.foresee(&folder, name, &child, entry, out),
                None if respelled.contains(&fold(child.name())) => continue,
                None => self.guard.clear(&folder, name, &child, for_real, out).map(drop),
            };
            to.excuse(cleared.map_err(|error| to.refusal(&child, error)))?;
        }
        Ok(())
    }

    /// Adds what would be deleted because `name` is to become a folder, or to stop being one.
    fn foresee(
        &self,
        folder: &OwnedFd,
        name: &OsStr,
        path: &SharePath,
        entry: &Entry,
        out: &mut Cleared,
    ) -> io::Result<()> {
        let is_one = look(folder, name)?.as_ref().is_some_and(is_folder);
        if is_one == entry.kind.is_folder() {
            return Ok(());
        }
        let mut cleared = Cleared::default();
        if !is_one && self.guard.rules().overwrites {
            out.deleted.push(path.clone());
        } else if self.guard.clear(folder, name, path, false, &mut cleared)? >= Claim::Found {
            out.deleted.append(&mut cleared.deleted);
        }
        Ok(())
    }
}

/// The folded names of the `wanted` entries that `folder` finds, though they are not among its
/// `names`. It ignores case or Unicode form, and has them under another spelling.
fn found_otherwise(
    folder: &OwnedFd,
    names: &[impl AsRef<OsStr>],
    wanted: &[Entry],
) -> HashSet<String> {
    let names: HashSet<&OsStr> = names.iter().map(AsRef::as_ref).collect();
    let is_hidden = |entry: &&Entry| {
        let name = OsStr::new(entry.spelled());
        !names.contains(name) && !matches!(look(folder, name), Ok(None))
    };
    wanted.iter().filter(is_hidden).map(|entry| fold(&entry.name)).collect()
}
