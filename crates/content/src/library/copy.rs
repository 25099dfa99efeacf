//! This device's copy of one file.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::SharePath;
use countdown_model::delivery::is_a_hidden_name;
use rustix::fs::FileType;

use super::disk::{Status, Tree};
use super::inode::Inode;
use crate::file_tree::FileTree;
pub use crate::places::is_gone;
use crate::{FileEntry, Places};

#[derive(Clone, PartialEq)]
pub struct FileCopy {
    pub entry: FileEntry,
    pub spot: Spot,
}

/// Where a copy is, and where the tree of its hashes is.
#[derive(Clone, PartialEq)]
pub struct Spot {
    pub site: Arc<Site>,
    pub stamp: u64,
    /// Only of a file that an owner has shared, since release 0.8.
    pub inode: Option<Inode>,
    pub pack: u32,
    pub tree_at: u64,
}

/// Where copies lie. All in one folder that have their own paths share one.
#[derive(PartialEq)]
pub struct Site {
    /// The top of that folder. Canonical when the copy was hashed.
    pub folder: Arc<Path>,
    /// The copy's path in it, if that is not its path in the share.
    pub spelling: Option<Box<str>>,
}

impl Site {
    pub fn new(folder: Arc<Path>) -> Arc<Self> {
        Arc::new(Self { folder, spelling: None })
    }

    /// The site of a copy in the same folder.
    pub fn spelled(self: &Arc<Self>, spelling: Option<&str>) -> Arc<Self> {
        if self.spelling.as_deref() == spelling {
            return self.clone();
        }
        Arc::new(Self { folder: self.folder.clone(), spelling: spelling.map(Box::from) })
    }
}

impl FileCopy {
    /// The path in its folder of the copy of what the share calls `path`.
    pub fn on_disk<'a>(&'a self, path: &'a SharePath) -> &'a str {
        self.spot.site.spelling.as_deref().unwrap_or(path.as_str())
    }

    pub fn place(&self, path: &SharePath) -> PathBuf {
        self.spot.site.folder.join(self.on_disk(path))
    }

    /// Whether it lies in a mirror's `store` or in one of its `adopted` folders.
    pub fn is_within(&self, store: &Path, adopted: &[PathBuf]) -> bool {
        let folder = &*self.spot.site.folder;
        folder.starts_with(store) || adopted.iter().any(|it| it == folder)
    }

    pub fn open(&self, path: &SharePath) -> io::Result<File> {
        let tree = Tree::open(&self.spot.site.folder)?;
        match tree.entry(self.on_disk(path)) {
            Err(error) if is_gone(&error) && self.is_staged() && !path.is_root() => {
                tree.entry(&self.own_spelling(path))
            }
            opened => opened,
        }
    }

    /// Whether it was recorded under a delivery's hidden name. It may have got its own since.
    pub fn is_staged(&self) -> bool {
        self.spot
            .site
            .spelling
            .as_deref()
            .and_then(|it| it.rsplit('/').next())
            .is_some_and(is_a_hidden_name)
    }

    /// Whether it has left a delivery's hidden name, and `path` has a file. The copy must spell out its path.
    pub fn has_got_name(&self, path: &SharePath) -> bool {
        self.is_staged() && self.is_gone(&SharePath::root()) && !self.is_gone(path)
    }

    pub fn status(&self, path: &SharePath) -> io::Result<Status> {
        Status::of(&self.open(path)?)
    }

    /// Whether its file is on disk as it was when it was hashed.
    pub fn is_untouched(&self, path: &SharePath) -> bool {
        self.status(path).is_ok_and(|status| status.is_stamped(self.spot.stamp))
    }

    /// Whether its name has a file that was written since it was hashed. Rot moves no time.
    pub fn was_saved_again(&self, path: &SharePath) -> bool {
        self.status(path).is_ok_and(|status| {
            status.kind == FileType::RegularFile
                && !status.is_stamped(self.spot.stamp)
                && self.entry.attributes.modified != Some(status.modified)
        })
    }

    /// The length of its stored tree. A small file needs none.
    pub fn tree_bytes(&self) -> u64 {
        FileTree::of(self.entry.size).stored_bytes()
    }

    /// Whether no file has its name any more.
    pub fn is_gone(&self, path: &SharePath) -> bool {
        self.status(path)
            .map_or_else(|error| is_gone(&error), |it| it.kind != FileType::RegularFile)
    }

    /// How its folder spells `path` now, wherever this copy is in it.
    pub fn own_spelling(&self, path: &SharePath) -> String {
        Places::of(&self.spot.site.folder).spelling(path)
    }

    /// The file in the same folder that has `path`, if this copy may have another.
    pub fn at_own_path(&self, path: &SharePath) -> Option<Self> {
        self.spot.site.spelling.as_ref()?;
        let site = self.spot.site.spelled(Some(&self.own_spelling(path)));
        Some(Self { entry: self.entry, spot: Spot { site, ..self.spot.clone() } })
    }

    /// This copy of `path`, so that it serves for any path with the same bytes.
    pub fn spelled_out(&self, path: &SharePath) -> Self {
        let site = self.spot.site.spelled(Some(self.on_disk(path)));
        Self { entry: self.entry, spot: Spot { site, ..self.spot.clone() } }
    }
}
