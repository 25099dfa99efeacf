//! Keeps a folder's record for the group that it leaves, which may still be running: a restore can be a rehearsal.

use std::path::Path;
use std::{fs, io};

use countdown_model::{GroupId, Scope};

use crate::base::dir::RecordDir;
use crate::base::store::{Edits, Store};

/// A folder's records for one share's name, as `group` sees them.
pub(super) struct RecordsByGroup<'a> {
    pub folder: &'a Path,
    /// The name of the directory in `folder` that holds them.
    pub within: &'a str,
    pub share: &'a str,
    pub group: GroupId,
}

impl RecordsByGroup<'_> {
    /// Call it before writing. It copies the folder's record aside, if that is another group's.
    pub fn keep_other_groups(&self) -> io::Result<()> {
        match self.other_group() {
            Some(other) => self.copy(self.share, &self.name_for(other)),
            None => Ok(()),
        }
    }

    /// Puts this group's record back, if another group's has taken its place.
    pub fn return_to_group(&self) -> io::Result<()> {
        let kept = self.name_for(self.group);
        let dir = self.folder.join(self.within).join(&kept);
        if !Store::exists(&dir) || self.other_group().is_none() {
            return Ok(());
        }
        self.keep_other_groups()?;
        self.copy(&kept, self.share)?;
        fs::remove_dir_all(dir)
    }

    /// Call it after a fetch. By a kept record, the fetched changes would look like the folder's own work.
    pub fn forget_other_groups(&self) -> io::Result<()> {
        let prefix = self.name_for("");
        for entry in fs::read_dir(self.folder.join(self.within)).into_iter().flatten().flatten() {
            if entry.file_name().to_str().is_some_and(|it| it.starts_with(&prefix)) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }

    fn other_group(&self) -> Option<GroupId> {
        Store::peek(&self.folder.join(self.within).join(self.share))
            .ok()?
            .group
            .filter(|it| *it != self.group)
    }

    /// No share has such a name.
    fn name_for(&self, group: impl std::fmt::Display) -> String {
        format!("{} in {group}", self.share)
    }

    fn copy(&self, from: &str, to: &str) -> io::Result<()> {
        let source = Store::to_read(&self.folder.join(self.within).join(from))?;
        let source = source.filter(|it| it.head.group.is_some()).ok_or(io::ErrorKind::NotFound)?;
        let (head, rows) = (source.head.clone(), source.rows(&Scope::everything())?);
        drop(source);
        let mut copy = Store::to_write(RecordDir::make(self.folder, &[self.within, to])?, false)?;
        copy.head.take_over(head);
        copy.commit(&Edits::from_iter(rows))
    }
}
