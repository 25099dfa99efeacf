//! A mirror may have adopted the very folder that an owner shares. Its files are then no second copy.

use std::collections::HashMap;
use std::path::Path;

use countdown_host::mounts::Fronts;
use countdown_model::upkeep::{FileMarks, Original};
use countdown_model::{Scope, ShareId, SharePath};

use super::adopting::in_folder;
use super::copy::{FileCopy, is_gone};
use super::disk::Tree;
use super::lacking::{Files, Mirrored};
use super::{Library, marks};

/// What the shared `folder` has of each of `files`. It waits for the disk.
pub fn originals_in(folder: &Path, files: &Files) -> Vec<Original> {
    let mut sorted = Vec::from_iter(files);
    sorted.sort_by_key(|it| &it.0);
    let (tree, found) =
        match (folder.canonicalize().and_then(|it| Tree::open(&it)), in_folder(folder, &sorted)) {
            (Ok(tree), Ok(found)) => (tree, found),
            (Err(error), _) if is_gone(&error) => return vec![Original::Absent; files.len()],
            _ => return vec![Original::Unmarked; files.len()],
        };
    let fronts = Fronts::read();
    let marked = HashMap::<_, _>::from_iter(found.iter().map(|it| {
        let mark = tree.entry(it.item.on_disk()).ok().and_then(|it| marks::of_file(&it, &fronts));
        (&it.item.path, mark.map_or(Original::Unmarked, Original::Marked))
    }));
    files.iter().map(|(path, _)| marked.get(path).copied().unwrap_or(Original::Absent)).collect()
}

impl Library {
    /// The answer to [`countdown_model::upkeep::Check::Shared`], or to its twin if `is_adopted`.
    pub(super) fn marks_in_place(
        &self,
        share: ShareId,
        scope: &Scope,
        is_adopted: bool,
        goes_on: impl Fn() -> bool,
    ) -> Option<FileMarks> {
        let version = self.bound_version(share, self.layout.newest(share).ok()??).ok()?;
        let (share_dir, fronts, mut all) = (&version.share_dir, Fronts::read(), FileMarks::new());
        let store = share_dir.refresh().ok().map(|()| share_dir.store())?;
        for file in version.files(0, |path, _| scope.reveals(path)) {
            let (path, entry, own) = file.ok().filter(|_| goes_on())?;
            let copy = if is_adopted { share_dir.inventory.get(entry) } else { own };
            let copy = copy.filter(|it| scope.covers(&path) && !it.is_within(&store, &[]));
            // The inventory names only one of several equal files.
            let at_own_path = copy.as_ref().and_then(|it| it.at_own_path(&path));
            for file in copy.iter().chain(&at_own_path).flat_map(|it| it.open(&path)) {
                let unmarked = || marks::of_path(&SharePath::root());
                all.insert(marks::of_file(&file, &fronts).unwrap_or_else(unmarked));
            }
        }
        Some(all)
    }
}

impl Mirrored<'_> {
    pub fn has_adopted(&self) -> bool {
        !self.adopted.is_empty()
    }

    /// For each of `files`, whether its copy lies in an adopted folder, and may be its original.
    pub fn may_be_originals(&self, files: &Files, originals: &[Original]) -> Vec<bool> {
        let fronts = std::cell::LazyCell::new(Fronts::read);
        let may_be = |original: Original, path: &SharePath, copy: &FileCopy| match original {
            Original::Absent => false,
            Original::Unmarked => true,
            Original::Marked(mark) => copy
                .open(path)
                .is_ok_and(|it| marks::of_file(&it, &fronts).is_none_or(|own| own == mark)),
        };
        let judged = files.iter().zip(originals).map(|((path, entry), original)| {
            let copy = self.share_dir.inventory.get(*entry);
            let adopted = copy.filter(|it| !it.is_within(&self.store, &[]));
            // The inventory names only one of several equal files.
            let own = adopted.as_ref().and_then(|it| it.at_own_path(path));
            adopted.iter().chain(&own).any(|it| may_be(*original, path, it))
        });
        judged.collect()
    }
}
