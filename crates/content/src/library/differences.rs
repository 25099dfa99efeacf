//! Compares two stored versions. It loads only the folders whose hashes differ.

use std::cmp::Ordering;

use countdown_model::SharePath;
use countdown_model::history::Touched;

use super::stored_version::Handle;
use super::{Catalog, LibraryError};
use crate::fault::Fault;
use crate::row::Row;
use crate::tree::Node;
use crate::{Kind, Wait};

/// A name whose file or link is not the same in two versions, or a folder that may have such a name.
pub struct Difference<'a> {
    pub path: SharePath,
    pub from: Option<Kind>,
    pub to: Option<Kind>,
    /// The last name of `path`, as the version `to` spells it if that has it.
    pub spelled: &'a str,
    /// The files and bytes below it, if it is a folder. For two folders, those of `to`.
    pub below: (u64, u64),
}

/// Where a comparison goes from a [`Difference`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Into it, if it is a folder in either version.
    Enter,
    Skip,
    Stop,
}

/// One version's folder, with the position of its next row.
#[derive(Clone, Copy)]
struct Side<'a>(Option<Handle<'a>>, usize);

impl Catalog {
    /// Visits what differs from the version `earlier`, or without one all that it has. A folder
    /// precedes its entries, which come in the order of their names. Times do not count.
    pub fn differences_from(
        &self,
        earlier: Option<&Self>,
        visit: impl FnMut(Difference) -> Next,
    ) -> Result<(), LibraryError> {
        let from = earlier.map(|it| it.told(it.0.top(Wait::Yes))).transpose()?;
        self.told(self.0.top(Wait::Yes).and_then(|to| compare(from, to, visit)))
    }

    /// The filter of those paths. Where they are too many for it, it has their upper levels.
    pub fn touched_since(&self, earlier: &Self) -> Result<Touched, LibraryError> {
        let (mut paths, mut depth) = (Vec::new(), usize::MAX);
        let level = |path: &SharePath| path.parts().count();
        self.differences_from(Some(earlier), |Difference { path, .. }| {
            let own = level(&path);
            paths.extend((own <= depth).then_some(path));
            if paths.len() > Touched::MOST_PATHS {
                depth = paths.iter().map(level).max().unwrap_or(1) - 1;
                paths.retain(|it| level(it) <= depth);
            }
            match depth {
                0 => Next::Stop,
                _ if own < depth => Next::Enter,
                _ => Next::Skip,
            }
        })?;
        Ok(Touched::new(&paths, depth))
    }
}

fn compare<'a>(
    from: Option<Handle<'a>>,
    to: Handle<'a>,
    mut visit: impl FnMut(Difference) -> Next,
) -> Result<(), Fault> {
    let mut open = vec![(SharePath::root(), Side(from, 0), Side(Some(to), 0))];
    while let Some((folder, from, to)) = open.last_mut() {
        let order = match (from.row(), to.row()) {
            (Some(old), Some(new)) => old.name.cmp(&new.name),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
            (None, None) => {
                open.pop();
                continue;
            }
        };
        let (old, new) = (from.pass_if(order.is_le()), to.pass_if(order.is_ge()));
        let Some(row) = new.row().or(old.row()).filter(|_| !are_same(old.row(), new.row())) else {
            continue;
        };
        let path = folder.join(&row.name)?;
        let totals = new.folder().or(old.folder()).map(|(it, at)| it.totals_below(at));
        let totals = totals.transpose()?.unwrap_or_default();
        let [from, to] = [old, new].map(|it| it.row().map(|it| it.target.kind()));
        let (spelled, below) = (row.spelled(), (totals.files, totals.bytes));
        match visit(Difference { path: path.clone(), from, to, spelled, below }) {
            Next::Enter => open.push((path, old.inside()?, new.inside()?)),
            Next::Skip => {}
            Next::Stop => break,
        }
    }
    Ok(())
}

fn are_same(old: Option<&Row>, new: Option<&Row>) -> bool {
    use crate::row::Target::Folder;
    match old.zip(new).map(|(old, new)| (&old.target, &new.target)) {
        Some((Folder(old), Folder(new))) => old == new,
        Some((old, new)) => Kind::are_same(Some(&old.kind()), Some(&new.kind())),
        None => false,
    }
}

impl<'a> Side<'a> {
    fn row(self) -> Option<&'a Row> {
        self.0?.folder().rows.get(self.1)
    }

    /// Moves on, and returns the side as it was. Otherwise returns an empty one.
    fn pass_if(&mut self, has_the_name: bool) -> Self {
        let passed = if has_the_name { *self } else { Self(None, 0) };
        self.1 += usize::from(has_the_name);
        passed
    }

    /// Where its row is, if that is a folder.
    fn folder(self) -> Option<(Handle<'a>, usize)> {
        self.row().filter(|it| it.target.is_folder()).and(self.0).map(|it| (it, self.1))
    }

    fn inside(self) -> Result<Self, Fault> {
        Ok(Self(self.folder().map(|(it, at)| it.below(at)).transpose()?, 0))
    }
}
