//! What a download makes without fetching: spellings, symbolic links, and the times of folders.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::io;

use countdown_content::{Link, Modified};
use countdown_model::{Refusal, SharePath};
use rustix::fs::{AtFlags, OFlags, futimens, readlinkat, symlinkat, utimensat};
use rustix::io::Errno;

use super::Existing;
use super::attributes::{timestamps, where_possible};
use super::destination::{Destination, LastFolder, taken};
use super::index::State;
use super::marks::{Claim, Identity, Mark};
use super::working::{look, names_in, open_in, rename_if_free};
use crate::Inventory;

impl Destination {
    /// Renames what an earlier copy spells in another Unicode form, rather than put a twin beside it.
    /// What holds anything of the user's keeps its name.
    pub(super) fn respell(&self, inventory: &Inventory) -> Result<(), Refusal> {
        // A version without times keeps no spellings either.
        if self.existing == Existing::Refuse || !inventory.is_dated() {
            return Ok(());
        }
        let paths = inventory.paths().chain(inventory.spellings.keys());
        let mut by_folder = BTreeMap::<SharePath, HashMap<&str, &SharePath>>::new();
        for path in paths.filter(|path| !self.spelled(path).is_ascii()) {
            by_folder
                .entry(path.parent().unwrap_or_default())
                .or_default()
                .insert(path.name(), path);
        }
        for (path, wanted) in by_folder {
            self.excuse(self.respell_in(&path, &wanted).map_err(|it| self.refusal(&path, it)))?;
        }
        Ok(())
    }

    fn respell_in(&self, path: &SharePath, wanted: &HashMap<&str, &SharePath>) -> io::Result<()> {
        let Some(folder) = self.existing_folder(path)? else { return Ok(()) };
        for name in names_in(&folder)? {
            let canonical = name.to_str().and_then(|it| it.parse::<SharePath>().ok());
            let Some(path) = canonical.and_then(|it| wanted.get(it.as_str())) else { continue };
            let (to, guard) = (OsStr::new(self.spelled(path)), self.guard.as_ref());
            if name == to {
                continue;
            }
            // Also if it must stay, so that the record keeps what the copy wrote there.
            let claim =
                guard.map_or(Ok(Claim::Written), |it| it.claim_to_all(&folder, &name, path))?;
            if look(&folder, to)?.is_none() && claim >= Claim::Found {
                match rename_if_free(&folder, &name, to) {
                    // Another download was first.
                    Err(Errno::NOENT | Errno::EXIST) => {}
                    renamed => renamed?,
                }
            }
        }
        Ok(())
    }

    /// Whether the link is there. Fails if its name is taken by something that must not be replaced.
    pub(super) fn has_link(
        &self,
        path: &SharePath,
        link: &Link,
        last: &mut LastFolder,
    ) -> Result<bool, Refusal> {
        match readlinkat(self.folder_of(path, last)?, self.spelled(path), Vec::new()) {
            Ok(target) if target.as_bytes() == link.target().as_bytes() => Ok(true),
            Ok(_) | Err(Errno::INVAL) if self.existing == Existing::Refuse => Err(taken(path)),
            Ok(_) | Err(Errno::INVAL | Errno::NOENT) => Ok(false),
            Err(error) => Err(self.refusal(path, error.into())),
        }
    }

    pub(super) fn make_links(&self, links: &[(SharePath, Link)]) -> Result<(), Refusal> {
        let (mut last, mut present) = (LastFolder::default(), Vec::new());
        for (path, link) in links {
            let is_there = self.excuse(self.has_link(path, link, &mut last))?;
            if let (Some(guard), Some(false)) = (&self.guard, is_there) {
                guard.mark_arriving(path, Mark::link(link.target().as_bytes()).intended());
            }
            present.extend(is_there.map(|_| (path, link)));
        }
        self.save_marks()?;
        present
            .iter()
            .try_for_each(|it| self.excuse(self.make_link(it.0, it.1, &mut last)).map(drop))
    }

    fn make_link(
        &self,
        path: &SharePath,
        link: &Link,
        last: &mut LastFolder,
    ) -> Result<(), Refusal> {
        let (folder, name) = (self.folder_of(path, last)?, self.spelled(path));
        let failed = |error: io::Error| self.refusal(path, error);
        let not_made = |error| match error {
            // What FAT, exFAT and SMB answer. A lack of rights is EACCES.
            Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS => Refusal::BadInput(format!(
                "`{path}` is a symbolic link, and the destination's disk cannot hold links; choose \
                 a destination on another disk"
            )),
            error => failed(error.into()),
        };
        let _turn = self.turn();
        if !self.has_link(path, link, last)? {
            let make = |name: &str| symlinkat(link.target(), &folder, name);
            match make(name) {
                // It may be another download that has just made it.
                Err(Errno::EXIST) if self.has_link(path, link, last)? => {}
                Err(Errno::EXIST) => self.replace(&folder, path, make)?,
                made => made.map_err(not_made)?,
            }
        }
        if let Some(guard) = &self.guard {
            let there = open_in(&folder, name, OFlags::PATH);
            let identity = there.and_then(|it| Identity::within(&folder, &it)).map_err(failed)?;
            guard.on_stamped(path, State::Link);
            if !guard.on_found(path, Mark::link(link.target().as_bytes()), identity) {
                return Ok(());
            }
        }
        let dated = utimensat(&folder, name, &timestamps(link.modified), AtFlags::SYMLINK_NOFOLLOW);
        where_possible(dated.map_err(io::Error::from)).map_err(failed)
    }

    /// Comes last, as every new name in a folder changes its time.
    pub(super) fn date_folder(&self, path: &SharePath, modified: Modified) -> Result<(), Refusal> {
        let dated = futimens(self.folder(path)?, &timestamps(modified)).map_err(io::Error::from);
        where_possible(dated).map_err(|error| self.refusal(path, error))
    }
}
