//! Finds the hash that a file had in an earlier version, though it has a new name, mode or owner.
//!
//! If it still has that hash, its bytes are those that were finished then, whoever has it open now.
//! So a renamed file does not leave the share while it is open, or until it has rested.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;

use countdown_model::{Hash, Scope, SharePath};

use super::disk::{Status, Tree};
use super::stored_version::StoredVersion;
use crate::{FileEntry, Modified, Places};

/// A file's size and modification time, which a rename leaves as they are.
type Look = (u64, Modified);

pub struct SameBytes<'a> {
    earlier: &'a [&'a StoredVersion],
    only: Scope,
    tree: &'a Tree,
    places: &'a Places,
    sought: HashSet<Look>,
    /// The earlier files that have left their places. Read once some file is unfinished.
    moved: OnceLock<HashMap<Look, HashSet<Hash>>>,
}

pub struct EarlierHashes<'a> {
    own: Option<Hash>,
    moved: Option<&'a HashSet<Hash>>,
}

impl<'a> SameBytes<'a> {
    /// Searches the part `only` of the `earlier` versions for the files that have those `statuses`.
    pub fn new(
        earlier: &'a [&'a StoredVersion],
        only: Scope,
        (tree, places): (&'a Tree, &'a Places),
        statuses: impl Iterator<Item = Status>,
    ) -> Self {
        let sought = statuses.filter(|_| !earlier.is_empty()).map(look).collect();
        Self { earlier, only, tree, places, sought, moved: OnceLock::new() }
    }

    /// The hashes that the file at `path` may have had, if it has been neither written nor dated.
    pub fn earlier_hashes(&self, path: &SharePath, status: Status) -> Option<EarlierHashes<'_>> {
        let is_alike = |file: &FileEntry| look_in_version(file) == Some(look(status));
        let mut in_place = self.earlier.iter().filter_map(|it| it.entry_of(path).ok().flatten());
        let own = in_place.find(is_alike).map(|file| file.hash);
        let moved = self.moved.get_or_init(|| self.search()).get(&look(status));
        (own.is_some() || moved.is_some()).then_some(EarlierHashes { own, moved })
    }

    /// A file that is still in its place does not count: it may be an empty one, made in the same
    /// instant as one that is being written.
    fn search(&self) -> HashMap<Look, HashSet<Hash>> {
        let mut moved: HashMap<_, HashSet<_>> = HashMap::new();
        let is_wanted = |path: &SharePath, _| path.is_root() || self.only.reveals(path);
        let is_at = |path: SharePath, sought| {
            let file = self.tree.entry(&self.places.spelling(&path));
            let status = file.and_then(|file| Status::of(&file));
            status.is_ok_and(|status| look(status) == sought)
        };
        for folder in self.earlier.iter().flat_map(|it| it.folders(0, is_wanted)).flatten() {
            for row in &folder.folder.rows {
                if let Some(file) = row.target.kind().file()
                    && let Some(look) = look_in_version(&file).filter(|it| self.sought.contains(it))
                    && folder.path.join(&row.name).is_ok_and(|path| !is_at(path, look))
                {
                    moved.entry(look).or_default().insert(file.hash);
                }
            }
        }
        moved
    }
}

impl EarlierHashes<'_> {
    pub fn contain(&self, hash: Hash) -> bool {
        self.own == Some(hash) || self.moved.is_some_and(|moved| moved.contains(&hash))
    }
}

fn look_in_version(file: &FileEntry) -> Option<Look> {
    Some((file.size, file.attributes.modified?))
}

fn look(status: Status) -> Look {
    (status.size, status.modified)
}
