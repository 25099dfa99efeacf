//! Finding out what a name stands for, at the least cost in units.
//!
//! The kernel looks up every part of a path before it opens it, and does not say whether a read
//! will follow. So a look-up asks for the first block: for a file that proves its size and is
//! wanted anyway, and for a folder or a missing name it is refused, which is free. Only a program
//! that looks at files without opening them makes the mount list their folder.

use std::collections::HashMap;

use countdown_client::{BlockReader, Kind, Modified};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

/// A folder is listed once this many of its files were paid for but not opened.
const UNOPENED_BEFORE_LISTING: usize = 2;
/// Past this many folders the counts start again, which only delays a listing.
const MAX_FOLDERS: usize = 4_096;

/// Looks up names in one version.
pub struct Names {
    blocks: BlockReader,
    /// For each folder, its files that were looked up at a cost and not opened since.
    unopened: Mutex<HashMap<SharePath, Vec<SharePath>>>,
}

impl Names {
    pub fn new(blocks: BlockReader) -> Self {
        Self { blocks, unopened: Mutex::default() }
    }

    /// What is at `path`. Names that are known already are never refused, since programs take a
    /// failed `stat` for a missing frame. Opening them is.
    ///
    /// A file that `was_known` in an earlier version is proven again for free if it has not changed.
    /// Otherwise it may still be cached, so its block is wasted even if it is opened.
    pub async fn look_up(&self, path: &SharePath, was_known: bool) -> Result<Kind, Refusal> {
        match self.blocks.capability().cached_kind(path) {
            Some(Ok(Kind::Folder(None))) if path.is_root() => return self.top().await,
            Some(kind) => return kind,
            None => {}
        }
        self.blocks.confirm().await?;
        let folder = path.parent().unwrap_or_default();
        if was_known && self.blocks.capability().has_listed_folder_of(path) {
            return self.find_in_folder(path).await;
        }
        if was_known && let Some(entry) = self.blocks.capability().unchanged_file(path).await? {
            return Ok(Kind::File(entry));
        }
        if self.unopened.lock().get(&folder).map_or(0, Vec::len) >= UNOPENED_BEFORE_LISTING {
            return self.find_in_folder(path).await;
        }
        match self.blocks.open(path).await {
            Ok(file) => {
                self.note_unopened(folder.clone(), if was_known { &folder } else { path });
                Ok(Kind::File(file.entry()))
            }
            Err(Refusal::IsFolder(_, modified)) => Ok(Kind::Folder(modified.map(Modified))),
            // A pass allows nothing for a link but its folder's listing, which proves them all.
            Err(Refusal::IsLink(link)) if link == *path => self.find_in_folder(path).await,
            Err(Refusal::IsLink(_)) => self.blocks.capability().stat(path).await,
            Err(refusal) => Err(refusal),
        }
    }

    /// The unit that the look-up of `path` cost was not wasted.
    pub fn note_opened(&self, path: &SharePath) {
        if let Some(unopened) = self.unopened.lock().get_mut(&path.parent().unwrap_or_default()) {
            unopened.retain(|other| other != path);
        }
    }

    async fn find_in_folder(&self, path: &SharePath) -> Result<Kind, Refusal> {
        self.blocks.capability().stat_in_folder(path).await
    }

    /// A read of a folder is refused with its time, and costs nothing.
    async fn top(&self) -> Result<Kind, Refusal> {
        match self.blocks.capability().read(&SharePath::root(), 0, 0).await {
            Err(Refusal::IsFolder(_, modified)) => Ok(Kind::Folder(modified.map(Modified))),
            read => read.map(|_| Kind::Folder(None)),
        }
    }

    fn note_unopened(&self, folder: SharePath, path: &SharePath) {
        let mut unopened = self.unopened.lock();
        if unopened.len() >= MAX_FOLDERS {
            unopened.clear();
        }
        unopened.entry(folder).or_default().push(path.clone());
    }
}
