//! What downloads of other shares have put in a copy. Its readers may be other people than theirs.
//!
//! Such a download may have gone to the copy's top, to a folder inside it, or to one above it.

use std::fs::File;
use std::iter::successors;
use std::path::Path;
use std::sync::Arc;

use countdown_model::SharePath;
use countdown_model::delivery::Content;

use super::fetched::Fetched;
use super::item::{Item, ItemKind};
use super::marks::{Claim, Identity, Mark};
use super::record::neighbours::Neighbour;
use super::record::{Place, recorded_folder};

impl Fetched {
    /// Whether a download of another share wrote the very file `local`, and it still has that `content`.
    pub fn is_another_shares(&self, content: Content, local: &Path) -> bool {
        let was_written = |folder: &Path| {
            let marks = &self.neighbour(folder)?.marks;
            let path = local.strip_prefix(folder).ok()?.to_str()?.parse().ok()?;
            let identity = File::open(local).and_then(|it| Identity::of(&it)).ok()?;
            Some(marks.claim(Place::of(&path, true), Mark::file(content.hash), identity))
        };
        local.ancestors().skip(1).any(|it| was_written(it) == Some(Claim::Written))
    }

    /// Whether the folder `local` at `path` is the top of another share's copy, and no folder of this share.
    pub fn is_another_copy(&self, path: &SharePath, local: &Path) -> bool {
        !path.is_root()
            && !self.has_folder(path)
            && self.neighbour(local).is_some_and(|it| it.is_this_folder)
    }

    /// Whether `item` is new, and is or lies in [such a folder](Self::is_another_copy).
    pub fn is_in_another_copy(&self, item: &Item) -> bool {
        let paths = successors(Some(item.path.path().clone()), SharePath::parent);
        let is_a_file = item.kind != ItemKind::EmptyFolder;
        let mut folders = paths.zip(item.local.ancestors()).skip(is_a_file.into());
        !self.knows(item.path.path())
            && folders.any(|(path, local)| self.is_another_copy(&path, local))
    }

    fn neighbour(&self, folder: &Path) -> Option<Arc<Neighbour>> {
        let find = || {
            let (record, top) = (self.record.lock(), folder.canonicalize().ok()?);
            let identity = File::open(&top).and_then(|it| Identity::of_copy(&it)).ok()?;
            let recorded = recorded_folder(&record.cache_dir()?, &top, identity)?;
            let (marks, is_this_folder) = record.of_other_shares_in(&recorded, identity);
            Some(Arc::new(Neighbour { marks, is_this_folder }))
        };
        self.neighbours.0.lock().entry(folder.into()).or_insert_with(find).clone()
    }
}
