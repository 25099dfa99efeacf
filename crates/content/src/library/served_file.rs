//! A shared file that is open to be served.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use countdown_model::SharePath;

use super::copy::FileCopy;
use super::disk::{OpenFile, Tree};
use super::stored_version::StoredVersion;
use crate::fault::Fault;
use crate::file_tree::ReadAt;
use crate::range::Blocks;
use crate::verified_tree::VerifiedTree;
use crate::{FileEntry, Unserved, Wait};

/// Past this, all files are closed, and checked afresh. It covers 5 to 24 GiB of them.
pub(super) const MAX_TREE_MEMORY: usize = 128 << 20;
/// A holder in the middle of a file may get its right bytes for this long after it was removed.
pub(super) const RECHECK_LIVE_MS: u64 = 100;

pub(super) struct ServedFile {
    data: OpenFile,
    /// Absent for a file so small that it has no tree.
    pack: Option<Arc<OpenFile>>,
    tree_at: u64,
    checked: VerifiedTree,
    opened: Instant,
    seen_live_ms: AtomicU64,
    was_read: AtomicBool,
}

impl ServedFile {
    pub fn open(version: &StoredVersion, copy: &FileCopy, path: &SharePath) -> Result<Self, Fault> {
        let data = OpenFile::new(copy.open(path)?)?;
        let pack = (copy.tree_bytes() > 0).then(|| version.pack(copy.spot.pack)).transpose()?;
        Ok(Self::new(copy, data, pack))
    }

    /// `None` if opening it might wait, or fails. The copy's folder must be on a local disk.
    pub fn open_cached(version: &StoredVersion, copy: &FileCopy, path: &SharePath) -> Option<Self> {
        let pack =
            if copy.tree_bytes() > 0 { Some(version.pack_if_open(copy.spot.pack)?) } else { None };
        let file = Tree::cached_entry(&copy.spot.site.folder, copy.on_disk(path));
        Some(Self::new(copy, file.and_then(OpenFile::new).ok()?, pack))
    }

    fn new(copy: &FileCopy, data: OpenFile, pack: Option<Arc<OpenFile>>) -> Self {
        Self {
            data,
            pack,
            tree_at: copy.spot.tree_at,
            checked: VerifiedTree::new(copy.entry),
            opened: Instant::now(),
            seen_live_ms: 0.into(),
            was_read: true.into(),
        }
    }

    /// Leaves `out` as it was on any error.
    pub fn read(&self, blocks: &Blocks, wait: Wait, out: &mut Vec<u8>) -> Result<(), Fault> {
        self.require_live()?;
        self.was_read.store(true, Relaxed);
        self.read_open(blocks, wait, out)
    }

    /// Checks the blocks as the disk has them, whatever the page cache holds.
    pub fn check(&self, blocks: &Blocks, scratch: &mut Vec<u8>) -> Result<(), Fault> {
        self.require_live()?;
        scratch.clear();
        let data = |offset, blocks: &mut [u8]| Ok(self.data.read_from_disk(offset, blocks)?);
        self.checked.write(blocks, data, self.tree(Wait::Yes), scratch)
    }

    /// Whether it was read since this was last asked, give or take [`RECHECK_LIVE_MS`].
    pub fn take_was_read(&self) -> bool {
        self.was_read.swap(false, Relaxed)
    }

    pub fn entry(&self) -> FileEntry {
        self.checked.file()
    }

    /// Like [`Self::read`] without waiting, and asks only now and then whether the file is there.
    pub fn read_again(&self, blocks: &Blocks, out: &mut Vec<u8>) -> Result<(), Fault> {
        let now = self.opened.elapsed().as_millis() as u64;
        if now < self.seen_live_ms.load(Relaxed) + RECHECK_LIVE_MS {
            return self.read_open(blocks, Wait::No, out);
        }
        self.read(blocks, Wait::No, out).map(|()| self.seen_live_ms.store(now, Relaxed))
    }

    /// Like [`Self::read`], even if the file no longer has a name.
    fn read_open(&self, blocks: &Blocks, wait: Wait, out: &mut Vec<u8>) -> Result<(), Fault> {
        if wait == Wait::No && VerifiedTree::memory_used() > MAX_TREE_MEMORY {
            return Err(Unserved::WouldBlock.into());
        }
        let start = out.len();
        let data = |offset, blocks: &mut [u8]| self.data.read(offset, blocks, wait);
        self.checked.write(blocks, data, self.tree(wait), out).inspect_err(|_| out.truncate(start))
    }

    fn tree(&self, wait: Wait) -> impl ReadAt {
        move |offset, tile: &mut [u8]| match &self.pack {
            Some(pack) => pack.read(self.tree_at + offset, tile, wait),
            None => Err(Fault::damaged("it has no stored tree")),
        }
    }

    pub fn require_live(&self) -> Result<(), Fault> {
        if !self.data.is_live(self.checked.file().size)? {
            return Err(Fault::damaged("it was removed, or its size has changed"));
        }
        Ok(())
    }
}
