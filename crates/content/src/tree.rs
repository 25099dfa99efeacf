//! Lookups in the folders of a version, whether those are in memory or loaded as they are touched.

use countdown_model::{Scope, SharePath};

use crate::fault::Fault;
use crate::folder::{Folder, Totals};
use crate::row::{Row, Target};

/// A handle on one folder of a version.
pub trait Node<'a>: Copy {
    fn folder(self) -> &'a Folder;

    /// The folder, for a caller that needs its tree.
    fn hashed(self) -> Result<&'a Folder, Fault> {
        Ok(self.folder())
    }

    /// The folder, for a caller that needs its name index too.
    fn indexed(self) -> Result<&'a Folder, Fault> {
        self.hashed()
    }

    /// The folder that the row at `position` stands for.
    fn below(self, position: usize) -> Result<Self, Fault>;

    /// Whether that folder is at hand. [`Self::walk`] does not enter one that is not.
    fn has_below(self, _position: usize) -> bool {
        true
    }

    /// The totals of that folder, mostly without loading it.
    fn totals_below(self, position: usize) -> Result<Totals, Fault>;

    /// What is at `path` below this folder, or else the link that `path` leads through.
    fn find(self, path: &SharePath) -> Result<Option<Found<'a, Self>>, Fault> {
        let (mut node, mut trail, mut names) = (self, Vec::new(), path.parts());
        while let Some(name) = names.next() {
            let Some(position) = node.folder().position(name) else { return Ok(None) };
            trail.push((node, position));
            let target = &node.folder().rows[position].target;
            match target {
                Target::Folder(_) => node = node.below(position)?,
                Target::File(_) if names.next().is_some() => return Ok(None),
                _ => return Ok(Some(Found { trail, at: At::Leaf(target) })),
            }
        }
        Ok(Some(Found { trail, at: At::Folder(node) }))
    }

    /// Like [`Self::find`], but a path that leads through a link is not there.
    fn get(self, path: &SharePath) -> Result<Option<Found<'a, Self>>, Fault> {
        Ok(self.find(path)?.filter(|found| found.trail.len() == path.parts().count()))
    }

    /// The folder at `path` below this one.
    fn folder_at(self, path: &SharePath) -> Result<Option<Self>, Fault> {
        Ok(match self.find(path)?.map(|found| found.at) {
            Some(At::Folder(node)) => Some(node),
            _ => None,
        })
    }

    /// The folders that `scope` shows, from this one, which is the top. Each precedes those in it.
    fn walk(self, scope: &Scope) -> impl Iterator<Item = Result<Visit<'a>, Fault>> {
        let mut waiting = vec![(SharePath::root(), None::<(Self, usize)>)];
        let mut next = move || {
            let Some((path, above)) = waiting.pop() else { return Ok(None) };
            let node = above.map_or(Ok(self), |(above, position)| above.below(position))?;
            let (mut shown, whole) = (Vec::new(), scope.covers_all(&path));
            for (position, row) in node.folder().rows.iter().enumerate() {
                let child = path.join(&row.name).map_err(Fault::damaged)?;
                if whole || scope.shows(&child, row.target.is_folder()) {
                    if row.target.is_folder() && node.has_below(position) {
                        waiting.push((child.clone(), Some((node, position))));
                    }
                    shown.push((child, row));
                }
            }
            Ok(Some(Visit { path, shown }))
        };
        std::iter::from_fn(move || next().transpose())
    }
}

/// Something in a version, and the way to it.
pub struct Found<'a, N> {
    /// Each folder from the top down, with the position taken in it.
    pub trail: Vec<(N, usize)>,
    pub at: At<'a, N>,
}

#[derive(Clone, Copy)]
pub enum At<'a, N> {
    Folder(N),
    /// A file or a link.
    Leaf(&'a Target),
}

/// A folder, and the rows of it that a scope shows.
pub struct Visit<'a> {
    pub path: SharePath,
    pub shown: Vec<(SharePath, &'a Row)>,
}
