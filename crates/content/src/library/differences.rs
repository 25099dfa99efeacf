//! Compares two stored versions. It loads only the folders whose hashes differ, and of those only the chunks.

use std::cmp::Ordering;
use std::iter::{Peekable, Zip};
use std::vec::IntoIter;

use countdown_model::SharePath;
use countdown_model::history::Touched;

use super::stored_folder::{Address, Held, Rows, StoredFolder};
use super::stored_version::StoredVersion;
use super::{Catalog, LibraryError};
use crate::Kind;
use crate::fault::Fault;
use crate::row::Row;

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

/// The rows of one version's folder that are yet to be compared.
type Side = Peekable<Zip<IntoIter<Row>, IntoIter<Held>>>;

impl Catalog {
    /// Visits what differs from the version `earlier`, or without one all that it has. A folder
    /// precedes its entries, which come in the order of their names. Times do not count.
    pub fn differences_from(
        &self,
        earlier: Option<&Self>,
        visit: impl FnMut(Difference) -> Next,
    ) -> Result<(), LibraryError> {
        self.told(compare([earlier.map(|it| &*it.0), Some(&self.0)], visit))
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

fn compare(
    versions: [Option<&StoredVersion>; 2],
    mut visit: impl FnMut(Difference) -> Next,
) -> Result<(), Fault> {
    let tops = versions.map(|it| it.map(|it| (it, it.top_address())));
    let mut open = vec![(SharePath::root(), enter(tops, &SharePath::root())?)];
    while let Some((folder, [from, to])) = open.last_mut() {
        let order = match (from.peek(), to.peek()) {
            (Some(old), Some(new)) => old.0.name.cmp(&new.0.name),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
            (None, None) => {
                open.pop();
                continue;
            }
        };
        let both = [from.next_if(|_| order.is_le()), to.next_if(|_| order.is_ge())];
        let [old, new] = both.each_ref().map(|it| it.as_ref().map(|it| &it.0));
        let Some(row) = new.or(old).filter(|_| !are_same(old, new)) else { continue };
        let path = folder.join(&row.name)?;
        let folders = [0, 1].map(|side| match &both[side] {
            Some((_, Held::Folder(below))) => Some((versions[side]?, below.address)),
            _ => None,
        });
        let totals = folders[1].or(folders[0]).map(|(version, at)| version.totals_of(at));
        let totals = totals.transpose()?.unwrap_or_default();
        let [from, to] = [old, new].map(|it| it.map(|it| it.target.kind()));
        let (spelled, below) = (row.spelled(), (totals.files, totals.bytes));
        match visit(Difference { path: path.clone(), from, to, spelled, below }) {
            Next::Enter => open.push((path.clone(), enter(folders, &path)?)),
            Next::Skip => {}
            Next::Stop => break,
        }
    }
    Ok(())
}

/// The rows that may differ between two versions' `folders` at `path`.
fn enter(
    folders: [Option<(&StoredVersion, Address)>; 2],
    path: &SharePath,
) -> Result<[Side; 2], Fault> {
    let side = |(rows, held): Rows| rows.into_iter().zip(held).peekable();
    if let [Some((one, Address::Stored(old, _))), Some((other, Address::Stored(new, _)))] = folders
        && one.share_dir.dir == other.share_dir.dir
        // Otherwise one may be damaged, and mended elsewhere.
        && let Ok(rows) = StoredFolder::unshared_rows(&one.share_dir, [old, new], path)
    {
        return Ok(rows.map(side));
    }
    let [from, to] = folders.map(|it| it.map(|(version, at)| version.load(at, path.clone())));
    let rows =
        |it: Option<StoredFolder>| it.map(|it| (it.folder.rows, it.held)).unwrap_or_default();
    Ok([from.transpose()?, to.transpose()?].map(rows).map(side))
}

fn are_same(old: Option<&Row>, new: Option<&Row>) -> bool {
    use crate::row::Target::Folder;
    match old.zip(new).map(|(old, new)| (&old.target, &new.target)) {
        Some((Folder(old), Folder(new))) => old == new,
        Some((old, new)) => Kind::are_same(Some(&old.kind()), Some(&new.kind())),
        None => false,
    }
}
