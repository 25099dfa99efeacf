//! Gives a new file or link its final name. A name that is taken is freed only by the guard.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

use countdown_content::FileEntry;
use countdown_model::{Refusal, SharePath};
use rustix::fs::{AtFlags, renameat, unlinkat};
use rustix::io::Errno;

use super::destination::{Destination, Found, changed_meanwhile};
use super::later::is_later_work;
use super::marks::{Identity, Mark};
use super::readers::{create_for, inherit_owner, inherit_readers};
use super::working::{is_folder, is_named, look, remove, rename_if_free};

impl Destination {
    /// Makes the file `working`, in which `path` is assembled.
    pub(super) fn create(
        &self,
        folder: &OwnedFd,
        working: &str,
        path: &SharePath,
    ) -> io::Result<File> {
        create_for(folder, working, self.guard.as_ref().map(|_| self.spelled(path)))
    }

    /// Marks `file` as written for `path`. The mark must be saved before the file gets that name.
    pub(super) fn mark(
        &self,
        path: &SharePath,
        entry: FileEntry,
        file: &File,
    ) -> Result<Mark, Refusal> {
        let Some(guard) = &self.guard else { return Ok(Mark::file(entry.hash)) };
        let identity = Identity::once_given(file, entry.attributes)
            .map_err(|error| self.refusal(path, error))?;
        let mark = Mark::file(entry.hash).written(identity);
        guard.on_arriving(path, mark, entry.attributes.executable);
        Ok(mark)
    }

    /// Gives `file`, which is `from` in `folder`, its final name. False if it is not needed, because the same
    /// bytes have been put there meanwhile.
    pub(super) fn name(
        &self,
        folder: &OwnedFd,
        (from, file): (&str, &File),
        path: &SharePath,
        entry: FileEntry,
        mark: Mark,
    ) -> Result<bool, Refusal> {
        let check = || match is_named(folder, from, file) {
            Ok(true) => Ok(()),
            Ok(false) => Err(Errno::NOENT),
            Err(error) => Err(Errno::from_io_error(&error).unwrap_or(Errno::IO)),
        };
        let make = |name: &str| {
            check().and_then(|()| rename_if_free(folder, from.as_ref(), name.as_ref()))
        };
        if self.guard.is_none() {
            check().map_err(|error| self.refusal(path, error.into()))?;
            self.overwrite(folder, from, path)?;
        } else if let Err(error) = make(self.spelled(path)) {
            if error != Errno::EXIST {
                return Err(self.refusal(path, error.into()));
            }
            if self.examine(folder, path, entry, Found::Nothing)? == Found::Identical {
                return Ok(false);
            }
            inherit_readers(file, folder, self.spelled(path))
                .and_then(|()| inherit_owner(file, folder, self.spelled(path)))
                .map_err(|it| self.refusal(path, it))?;
            self.replace(folder, path, make)?;
        }
        if let Some(guard) = &self.guard {
            guard.note_executable(guard.place(path), Some(entry.attributes.executable));
        }
        self.on_named(folder, path, mark);
        Ok(true)
    }

    pub(super) fn on_named(&self, folder: &OwnedFd, path: &SharePath, mark: Mark) {
        self.guard.iter().for_each(|guard| guard.on_placed(path, mark));
        self.on_done(folder, path, None);
    }

    /// Gives `path`, which is taken, to what `make` puts under the free name that it is told. The
    /// guard is asked again, as a download can take hours.
    pub(super) fn replace(
        &self,
        folder: &OwnedFd,
        path: &SharePath,
        make: impl Fn(&str) -> Result<(), Errno>,
    ) -> Result<(), Refusal> {
        let (name, failed) = (self.spelled(path), |error| self.refusal(path, error));
        let Some(guard) = &self.guard else {
            let working = format!("{}.link", self.working_name(path));
            unlinkat(folder, &working, AtFlags::empty()).ok();
            make(&working).map_err(|error| failed(error.into()))?;
            let named = self.overwrite(folder, &working, path);
            unlinkat(folder, &working, AtFlags::empty()).ok();
            return named;
        };
        let was_folder =
            look(folder, name.as_ref()).map_err(failed)?.is_some_and(|it| is_folder(&it));
        if !guard.may_replace(folder, name, path).map_err(failed)?
            || (was_folder && !guard.free_of_folder(folder, name, path).map_err(failed)?)
        {
            return Err(changed_meanwhile(path));
        }
        let is_replaced = guard.replace(folder, name, path, make).map_err(failed)?;
        is_replaced.then_some(()).ok_or_else(|| is_later_work(path))
    }

    /// For a mirror, whose folder holds nothing of a user's.
    fn overwrite(&self, folder: &OwnedFd, from: &str, path: &SharePath) -> Result<(), Refusal> {
        let (to, failed) = (self.spelled(path), |error| self.refusal(path, error));
        let mut renamed = renameat(folder, from, folder, to);
        if renamed == Err(Errno::ISDIR) {
            remove(folder, to.as_ref()).map_err(failed)?;
            renamed = renameat(folder, from, folder, to);
        }
        renamed.map_err(|error| failed(error.into()))
    }
}
