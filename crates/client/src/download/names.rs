//! What a download makes without fetching: spellings, links, and the times of folders.

use std::collections::{BTreeMap, HashMap};
use std::io;

use countdown_content::{FileEntry, Link, Modified};
use countdown_model::{Refusal, SharePath};
use rustix::fs::{
    AtFlags, Dir, futimens, linkat, readlinkat, renameat, statat, symlinkat, unlinkat, utimensat,
};
use rustix::io::Errno;

use super::Existing;
use super::attributes::{timestamps, where_possible};
use super::destination::{Destination, Found, LastFolder, taken};
use super::wanted::{Files, Wanted};

/// The first name of each file that has several.
#[derive(Default)]
pub(super) struct HardLinks(HashMap<FileEntry, SharePath>);

impl HardLinks {
    /// Whether the bytes of `file` come under a name that was given here before.
    pub fn is_further_name(&mut self, file: &Wanted) -> bool {
        file.entry.attributes.hard_linked
            && *self.0.entry(file.entry).or_insert_with(|| file.path.clone()) != file.path
    }

    /// Links each of `files` to its first name, which has its bytes by now. Returns those that the
    /// file system would not link, which have to be fetched.
    pub fn make(&self, destination: &Destination, files: Files) -> Result<Files, Refusal> {
        let (mut unlinked, mut from, mut to) =
            (Vec::new(), LastFolder::default(), LastFolder::default());
        for file in files {
            let (first, path) = (&self.0[&file.entry], &file.path);
            let (from, to) =
                (destination.folder_of(first, &mut from)?, destination.folder_of(path, &mut to)?);
            let inode = |folder, path| {
                let stat = statat(folder, destination.spelled(path), AtFlags::SYMLINK_NOFOLLOW);
                stat.ok().map(|stat| (stat.st_dev, stat.st_ino))
            };
            let is_there = file.found == Found::Identical;
            if is_there
                && (destination.existing == Existing::Refuse
                    || inode(&from, first) == inode(&to, path))
            {
                continue;
            }
            let working = format!("{}.link", destination.working_name(path));
            unlinkat(&to, &working, AtFlags::empty()).ok();
            if linkat(&from, destination.spelled(first), &to, &working, AtFlags::empty()).is_ok() {
                let named = destination.name(&to, &working, path, file.entry);
                unlinkat(&to, &working, AtFlags::empty()).ok();
                named?;
            } else if !is_there {
                unlinked.push(file);
            }
        }
        Ok(unlinked)
    }
}

impl Destination {
    /// Renames what an earlier copy spells in another Unicode form, rather than put a twin beside it.
    pub(super) fn respell<'a>(
        &self,
        paths: impl Iterator<Item = &'a SharePath>,
    ) -> Result<(), Refusal> {
        let mut by_folder = BTreeMap::<SharePath, HashMap<&str, &SharePath>>::new();
        for path in paths.filter(|path| !self.spelled(path).is_ascii()) {
            by_folder
                .entry(path.parent().unwrap_or_default())
                .or_default()
                .insert(path.name(), path);
        }
        for (path, wanted) in by_folder {
            let folder = self.folder(&path)?;
            let names = Dir::read_from(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            for entry in names.map_err(|error| self.refusal(&path, error.into()))? {
                let name =
                    entry.file_name().to_str().ok().and_then(|it| it.parse::<SharePath>().ok());
                let Some(path) = name.and_then(|name| wanted.get(name.as_str())) else { continue };
                let to = self.spelled(path);
                if statat(&folder, to, AtFlags::SYMLINK_NOFOLLOW).err() == Some(Errno::NOENT) {
                    renameat(&folder, entry.file_name(), &folder, to)
                        .map_err(|error| self.refusal(path, error.into()))?;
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

    pub(super) fn make_link(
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
        if !self.has_link(path, link, last)? {
            let made = symlinkat(link.target(), &folder, name);
            // It may be another download that has just made it.
            if made == Err(Errno::EXIST) && !self.has_link(path, link, last)? {
                let working = format!("{}.link", self.working_name(path));
                unlinkat(&folder, &working, AtFlags::empty()).ok();
                symlinkat(link.target(), &folder, &working).map_err(not_made)?;
                let replaced = self.replace(&folder, &working, path);
                replaced.inspect_err(|_| _ = unlinkat(&folder, &working, AtFlags::empty()))?;
            } else if made != Err(Errno::EXIST) {
                made.map_err(not_made)?;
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
