//! Carries what one publication changes over to a base that has seen nobody else's work.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::SharePath;

use super::reading::{Builder, OpenFolder, Top, rows_of};
use crate::Kind;
use crate::fault::Fault;
use crate::library::LibraryError;
use crate::library::stored_folder::{Held, StoredFolder};
use crate::library::stored_version::StoredVersion;
use crate::row::{Row, Target};

/// Stores `base` with the changes from `newest` to `version`, at the paths that it has as `newest`
/// does. It reads only the folders in which those two differ.
pub(super) fn carry_over(
    base: Option<&StoredVersion>,
    [newest, version]: [&StoredVersion; 2],
    builder: &mut Builder,
) -> Result<Top, LibraryError> {
    let planned = plan(base, newest, version);
    builder.store(planned.map_err(|it| LibraryError::unusable(&version.share_dir.dir, it))?, base)
}

fn plan(
    base: Option<&StoredVersion>,
    newest: &StoredVersion,
    version: &StoredVersion,
) -> Result<Vec<(SharePath, OpenFolder)>, Fault> {
    let (mut planned, mut waiting) = (Vec::new(), vec![SharePath::root()]);
    while let Some(path) = waiting.pop() {
        let old = base.map(|base| base.folder(&path)).transpose()?.flatten();
        let [mut rows, before, after] =
            [old, newest.folder(&path)?, version.folder(&path)?].map(by_name);
        let mut below = Vec::new();
        for &name in BTreeSet::from_iter(before.keys().chain(after.keys())) {
            let [had, was, is] = [&rows, &before, &after].map(|it| it.get(name).copied());
            let [had_kind, was_kind, is_kind] =
                [had, was, is].map(|it| it.map(|(row, _)| row.target.kind()));
            if let (Some((was, _)), Some((is, _))) = (was, is)
                && let (Target::Folder(one), Target::Folder(other)) = (&was.target, &is.target)
            {
                if one != other && had_kind.as_ref().is_none_or(Kind::is_folder) {
                    rows.remove(name);
                    below.push((path.join(name)?, is.spelled().into()));
                }
            } else if Kind::are_same(had_kind.as_ref(), was_kind.as_ref())
                && !Kind::are_same(was_kind.as_ref(), is_kind.as_ref())
            {
                rows.remove(name);
                rows.extend(is.map(|row| (name, row)));
            }
        }
        waiting.extend(below.iter().map(|(child, _)| SharePath::clone(child)));
        let rows = rows.into_values().map(|(row, held)| (row.clone(), held.clone())).collect();
        let modified = old.and_then(|old| old.folder.modified);
        planned.push((path, OpenFolder { modified, rows, below }));
    }
    Ok(planned)
}

fn by_name(folder: Option<&StoredFolder>) -> BTreeMap<&str, (&Row, &Held)> {
    rows_of(folder).map(|(row, held)| (&*row.name, (row, held))).collect()
}
