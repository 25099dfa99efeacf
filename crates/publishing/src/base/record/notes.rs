//! What a user has published from a folder whose record only others may write.
//!
//! Its own record is in its home, which those others cannot read. So it also notes each change in the
//! highest folder above the path that it may write. The disk's modes then say who may record what.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use countdown_content::Places;
use countdown_model::{Scope, SharePath};

use super::{RECORD_FOLDER, Record};
use crate::base::Recorded;
use crate::base::dir::RecordDir;
use crate::base::store::{Edits, Store};

/// The notes of one folder. Each set of them is read once, when a path below it is asked for.
pub(crate) struct Notes<'a> {
    record: &'a Record,
    only: &'a Scope,
    places: Places,
    by_folder: HashMap<SharePath, Edits>,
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
        let (mut rest, places) = (Vec::from_iter(published), Places::of(&self.folder));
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
                match self.write_notes(&places.find(&folder), &rows) {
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
        Notes { record: self, only, places: Places::of(&self.folder), by_folder: HashMap::new() }
    }

    fn write_notes(&self, place: &Path, rows: &[(&SharePath, &Recorded)]) -> io::Result<()> {
        if !place.symlink_metadata()?.is_dir() {
            return Ok(());
        }
        // Notes that are damaged, or another group's, are begun anew.
        let keeps = Store::peek(&self.notes_in(place)).is_ok_and(|it| it.group == Some(self.group));
        let dir = RecordDir::make(place, &[RECORD_FOLDER, &self.name_of_notes()])?;
        let mut store = Store::to_write(dir, keeps)?;
        store.head.group = Some(self.group);
        store.commit(&rows.iter().map(|&(path, row)| (path.clone(), *row)).collect())
    }

    fn notes_in(&self, place: &Path) -> PathBuf {
        place.join(RECORD_FOLDER).join(self.name_of_notes())
    }

    /// No share has such a name.
    fn name_of_notes(&self) -> String {
        format!("{} by others", self.share)
    }
}

impl Notes<'_> {
    /// The latest note of `path`. Notes that cannot be read count as none, which deletes nothing.
    pub fn of(&mut self, path: &SharePath) -> Option<Recorded> {
        let Self { record, only, places, by_folder } = self;
        let read = |folder: &SharePath| {
            let store = Store::to_read(&record.notes_in(&places.find(folder))).ok()??;
            store.rows(only).ok().filter(|_| store.head.group == Some(record.group))
        };
        let notes = folders_above(path).filter_map(|folder| {
            let rows = by_folder
                .entry(folder)
                .or_insert_with_key(|it| read(it).into_iter().flatten().collect());
            rows.get(path).copied()
        });
        notes.max_by_key(|it| it.seen_in)
    }
}

/// The top comes first.
fn folders_above(path: &SharePath) -> impl Iterator<Item = SharePath> {
    Vec::from_iter(std::iter::successors(path.parent(), SharePath::parent)).into_iter().rev()
}
