//! One pass over a folder, to share it. It is alone in its share's directory.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use countdown_model::{Hash, Name, Scope, SharePath};
use rayon::prelude::*;

use super::choice::Chooser;
use super::copy::{FileCopy, Site, Spot};
use super::disk::Tree;
use super::hashing::Hasher;
use super::layout::{ShareDir, TREES, TreePacks};
use super::scan::{Item, Scan, Scanner};
use super::stored_folder::{Address, FolderWriter};
use super::stored_version::StoredVersion;
use super::suspects::Suspects;
use super::{Library, LibraryError, Origin, Progress, problems};
use crate::{Attributes, Places};

pub struct Run {
    pub share_dir: ShareDir,
    pub folder: Arc<Path>,
    /// That of the copies in `folder`.
    pub site: Arc<Site>,
    pub tree: Tree,
    pub places: Places,
    packs: TreePacks,
    pub suspects: Suspects,
    _lock: File,
}

impl Run {
    pub fn start(library: &Library, name: &Name, folder: &Path) -> Result<Self, LibraryError> {
        let folder = folder.canonicalize().map_err(LibraryError::unreadable(folder))?;
        let tree = Tree::open(&folder).map_err(LibraryError::unreadable(&folder))?;
        let share_dir = library.layout.share_dir(name);
        let _lock = share_dir.lock()?;
        let suspects = Suspects::of(&share_dir, problems::list(&share_dir)?);
        let (packs, folder) = (share_dir.tree_packs(), Arc::<Path>::from(folder));
        let (site, places) = (Site::new(folder.clone()), Places::of(&folder));
        Ok(Self { share_dir, folder, site, tree, places, packs, suspects, _lock })
    }

    pub fn scan(&self, only: &Scope, excludes: &impl Chooser) -> Result<Scan, LibraryError> {
        Scanner { folder: &self.folder, tree: &self.tree, only, excludes }.run()
    }

    /// What an earlier run learned. Whatever part of it cannot be read is simply hashed again.
    pub fn version(&self, root: Hash) -> Option<StoredVersion> {
        StoredVersion::open(self.share_dir.clone(), root).ok()
    }

    pub fn latest(&self) -> Option<StoredVersion> {
        self.version(self.share_dir.latest().ok()??)
    }

    /// Whether the folder may have something at `path`.
    pub fn has(&self, path: &SharePath) -> bool {
        !self.places.lacks(path)
    }

    /// Whether there is no reason to doubt `copy` of `path`, or its tree.
    pub fn trusts(&self, path: &SharePath, copy: &FileCopy) -> bool {
        self.packs.have_tree_of(copy) && !self.suspects.include(path, copy)
    }

    /// Gives each file that is as `earlier` saw it the copy that it had there.
    pub fn recognise(&self, files: &mut [&mut Item], earlier: &StoredVersion) {
        files.par_iter_mut().for_each(|item| {
            let copy = earlier.copy_of(&item.path).ok().flatten();
            let copy =
                copy.filter(|it| it.spot.stamp == item.status.stamp && self.trusts(&item.path, it));
            item.copy = copy.map(|FileCopy { mut entry, spot }| {
                // `earlier` may be another owner's version, with that owner's times and modes. But the
                // disk that a file takes may change while the file does not.
                let on_disk = item.status.attributes();
                if entry.attributes != (Attributes { holes: entry.attributes.holes, ..on_disk }) {
                    entry.attributes = on_disk;
                }
                let site = self.site.spelled(item.spelling.as_deref());
                Box::new(FileCopy {
                    entry,
                    spot: Spot { site, inode: Some(item.status.inode), ..spot },
                })
            });
        });
    }

    pub fn hasher<'a>(
        &self,
        origin: Origin,
        progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Result<Hasher<'a>, LibraryError> {
        Hasher::new(&self.share_dir, self.share_dir.next_pack(&TREES)?, origin, progress)
    }

    /// Makes the version durable, and the one whose hashes the next run reuses.
    pub fn finish(
        &self,
        folders: FolderWriter,
        root: Hash,
        top: Address,
    ) -> Result<(), LibraryError> {
        let is_elsewhere =
            |it: Address| matches!(it, Address::Stored(at, _) if at != top.stored().0);
        if self.version(root).is_some_and(|it| is_elsewhere(it.top_address())) {
            self.share_dir.keep_displaced(root)?;
        }
        folders.commit()?;
        StoredVersion::write(&self.share_dir, root, top)
    }
}
