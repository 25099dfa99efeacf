//! Keeps a folder's record for the group that it leaves, which may still be running: a restore can be a rehearsal.

use std::path::Path;
use std::{fs, io};

use countdown_model::{GroupId, Scope};

use crate::base::dir::RecordDir;
use crate::base::store::{Edits, Head, Store};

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
            Some(other) => self.copy(self.share, &self.name_for(other), Vec::new()),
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
        self.copy(&kept, self.share, Vec::new())?;
        fs::remove_dir_all(dir)
    }

    /// Puts back the record that was kept for `ancestor`, if that `fits` and a third group's record does not.
    /// The third group may have been no rehearsal, so its excludes stay.
    pub fn return_to_ancestor(
        &self,
        ancestor: GroupId,
        fits: impl Fn(&Head) -> bool,
    ) -> io::Result<()> {
        let (kept, records) = (self.name_for(ancestor), self.folder.join(self.within));
        let present = Store::peek(&records.join(self.share))?;
        if self.other_group().is_none_or(|it| it == ancestor)
            || fits(&present)
            || !fits(&Store::peek(&records.join(&kept))?)
        {
            return Ok(());
        }
        self.keep_other_groups()?;
        self.copy(&kept, self.share, present.shared.map(|it| it.patterns).unwrap_or_default())
    }

    /// Call it for a fetch. By a kept record, the fetched changes would look like the folder's own work.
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

    fn copy(&self, from: &str, to: &str, mut more_patterns: Vec<String>) -> io::Result<()> {
        let source = Store::to_read(&self.folder.join(self.within).join(from))?;
        let source = source.filter(|it| it.head.group.is_some()).ok_or(io::ErrorKind::NotFound)?;
        let (mut head, rows) = (source.head.clone(), source.rows(&Scope::everything())?);
        drop(source);
        if let Some(shared) = &mut head.shared {
            more_patterns.retain(|it| !shared.patterns.contains(it));
            shared.patterns.extend(more_patterns);
        }
        let mut copy = Store::to_write(RecordDir::make(self.folder, &[self.within, to])?, false)?;
        copy.head.take_over(head);
        copy.commit(&Edits::from_iter(rows))
    }
}
