//! What a user has published from a folder whose record only others may write.
//!
//! Its own record is in its home, which those others cannot read. So it also notes each change in the
//! highest folder above the path that it may write. The disk's modes then say who may record what.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use countdown_model::{Scope, SharePath};

use super::{RECORD_FOLDER, Record};
use crate::base::Recorded;
use crate::base::dir::RecordDir;
use crate::base::store::{Edits, Store};

/// The notes of one folder. Each set of them is read once, when a path below it is asked for.
pub(crate) struct Notes<'a> {
    record: &'a Record,
    only: &'a Scope,
    by_folder: HashMap<String, Edits>,
}

impl Record {
    /// Whether this user's rows go to the home, though the folder has a record.
    fn is_beside_anothers(&self) -> bool {
        self.dir() != self.dir_in_folder() && Store::exists(&self.dir_in_folder())
    }

    /// If this user leaves notes, the folder's identity as its other users know it.
    pub(crate) fn identity_for_others(&self) -> Option<String> {
        Store::peek(&self.dir_in_folder()).ok()?.identity.filter(|_| self.is_beside_anothers())
    }

    /// Notes the `published` rows, if they went to the home though the folder has a record.
    pub(crate) fn leave_notes(&self, published: &Edits) -> io::Result<()> {
        if !self.is_beside_anothers() {
            return Ok(());
        }
        let mut rest = Vec::from_iter(published);
        for depth in 0.. {
            let mut by_folder = BTreeMap::<_, Vec<_>>::new();
            for (path, row) in rest.drain(..) {
                if let Some(folder) = folders_above(path).nth(depth) {
                    by_folder.entry(folder).or_default().push((path, row));
                }
            }
            if by_folder.is_empty() {
                break;
            }
            for (folder, rows) in by_folder {
                match self.write_notes(folder, &rows) {
                    Err(error) if error.kind() == ErrorKind::PermissionDenied => rest.extend(rows),
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    written => written?,
                }
            }
        }
        Ok(())
    }

    /// Those of the paths in `only`.
    pub(crate) fn notes<'a>(&'a self, only: &'a Scope) -> Notes<'a> {
        Notes { record: self, only, by_folder: HashMap::new() }
    }

    fn write_notes(&self, folder: &str, rows: &[(&SharePath, &Recorded)]) -> io::Result<()> {
        let place = self.folder.join(folder);
        if !place.symlink_metadata()?.is_dir() {
            return Ok(());
        }
        // Notes that are damaged, or another group's, are begun anew.
        let keeps =
            Store::peek(&self.notes_in(folder)).is_ok_and(|it| it.group == Some(self.group));
        let dir = RecordDir::make(&place, &[RECORD_FOLDER, &self.name_of_notes()])?;
        let mut store = Store::to_write(dir, keeps)?;
        store.head.group = Some(self.group);
        store.commit(&rows.iter().map(|&(path, row)| (path.clone(), *row)).collect())
    }

    fn notes_in(&self, folder: &str) -> PathBuf {
        self.folder.join(folder).join(RECORD_FOLDER).join(self.name_of_notes())
    }

    /// No share has such a name.
    fn name_of_notes(&self) -> String {
        format!("{} by others", self.share)
    }
}

impl Notes<'_> {
    /// The latest note of `path`. Notes that cannot be read count as none, which deletes nothing.
    pub fn of(&mut self, path: &SharePath) -> Option<Recorded> {
        let Self { record, only, by_folder } = self;
        let read = |folder: &str| {
            let store = Store::to_read(&record.notes_in(folder)).ok()??;
            store.rows(only).ok().filter(|_| store.head.group == Some(record.group))
        };
        let notes = folders_above(path).filter_map(|folder| {
            if !by_folder.contains_key(folder) {
                by_folder.insert(folder.into(), read(folder).into_iter().flatten().collect());
            }
            by_folder[folder].get(path).copied()
        });
        notes.max_by_key(|it| it.seen_in)
    }
}

/// The top comes first.
fn folders_above(path: &SharePath) -> impl Iterator<Item = &str> {
    path.lineage().filter(move |it| *it != path.as_str())
}
