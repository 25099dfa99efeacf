//! What a listing gives.

use std::sync::Arc;

pub(crate) use countdown_content::find_entry as find;
use countdown_content::{Entry, FileEntry, Kind, Link, Modified};
use countdown_model::{Hash, Refusal, SharePath};

/// Entries that one capability keeps in memory: about 100 MiB.
pub(crate) const MAX_ENTRIES: usize = 1 << 20;

/// What a path holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listed {
    File(FileEntry),
    Link(Link),
    Folder {
        /// Those that the capability shows, sorted by the bytes of their names.
        entries: Arc<[Entry]>,
        /// The units that the listing costs when it is not cached.
        pages: u64,
        modified: Option<Modified>,
        /// See [`Entry::digest`].
        digest: Option<Hash>,
        /// Whether it leaves out a folder that has the name of a granted frame. That one is denied, not absent.
        hides_folders: bool,
    },
}

impl Listed {
    /// What the path is, without its entries.
    pub fn kind(&self) -> Kind {
        match self {
            Self::File(entry) => Kind::File(*entry),
            Self::Link(link) => Kind::Link(link.clone()),
            Self::Folder { modified, .. } => Kind::Folder(*modified),
        }
    }

    /// The entry called `name`, if this is a folder that has one.
    pub fn find(&self, name: &str) -> Option<Kind> {
        self.entry(name).map(|entry| entry.kind.clone())
    }

    /// What this listing of the folder above `path` says of it. `None` if only a peer can say.
    pub fn answer_for(&self, path: &SharePath) -> Option<Result<Kind, Refusal>> {
        match (self, self.find(path.name())) {
            (Self::Folder { hides_folders: true, .. }, None) => None,
            (_, found) => Some(found.ok_or_else(|| Refusal::NoSuchPath(path.clone()))),
        }
    }

    /// What it counts toward [`MAX_ENTRIES`].
    pub(crate) fn weight(&self) -> usize {
        if let Self::Folder { entries, .. } = self { 1 + entries.len() } else { 1 }
    }

    pub(crate) fn entry(&self, name: &str) -> Option<&Entry> {
        if let Self::Folder { entries, .. } = self { find(entries, name) } else { None }
    }
}
