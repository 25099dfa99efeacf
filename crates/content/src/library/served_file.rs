//! A shared file that is open to be served.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use countdown_model::SharePath;

use super::disk::OpenFile;
use super::stored_version::{FileCopy, StoredVersion};
use crate::file_tree::FileTree;
use crate::range::Blocks;
use crate::source::Fault;
use crate::verified_tree::{ReadAt, VerifiedTree};
use crate::{FileEntry, Unserved, Wait};

/// Past this, all files are closed, and checked afresh. It covers 5 to 24 GiB of them.
pub(super) const MAX_TREE_MEMORY: usize = 128 << 20;
/// A holder in the middle of a file may get its right bytes for this long after it was removed.
const RECHECK_LIVE_MS: u64 = 100;

pub(super) struct ServedFile {
    data: OpenFile,
    /// Absent for a file so small that it has no tree.
    pack: Option<Arc<OpenFile>>,
    tree_at: u64,
    checked: VerifiedTree,
    opened: Instant,
    seen_live_ms: AtomicU64,
}

impl ServedFile {
    pub fn open(version: &StoredVersion, copy: &FileCopy, path: &SharePath) -> Result<Self, Fault> {
        let data = OpenFile::new(copy.open(path)?)?;
        let has_tree = FileTree::of(copy.entry.size).stored_bytes() > 0;
        let pack = has_tree.then(|| version.pack(copy.pack)).transpose()?;
        Ok(Self {
            data,
            pack,
            tree_at: copy.tree_at,
            checked: VerifiedTree::new(copy.entry),
            opened: Instant::now(),
            seen_live_ms: 0.into(),
        })
    }

    /// Leaves `out` as it was on any error.
    pub fn read(&self, blocks: &Blocks, wait: Wait, out: &mut Vec<u8>) -> Result<(), Fault> {
        self.require_live()?;
        self.read_open(blocks, wait, out)
    }

    /// Checks the blocks as the disk has them, whatever the page cache holds.
    pub fn check(&self, blocks: &Blocks, scratch: &mut Vec<u8>) -> Result<(), Fault> {
        self.require_live()?;
        scratch.clear();
        let data = |offset, blocks: &mut [u8]| Ok(self.data.read_from_disk(offset, blocks)?);
        blocks.write(&self.checked, data, self.tree(Wait::Yes), scratch)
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
        blocks.write(&self.checked, data, self.tree(wait), out).inspect_err(|_| out.truncate(start))
    }

    fn tree(&self, wait: Wait) -> impl ReadAt {
        move |offset, tile: &mut [u8]| match &self.pack {
            Some(pack) => pack.read(self.tree_at + offset, tile, wait),
            None => Err(Fault::damaged("it has no stored tree")),
        }
    }

    fn require_live(&self) -> Result<(), Fault> {
        if !self.data.is_live(self.checked.file().size)? {
            return Err(Fault::damaged("it was removed, or its size has changed"));
        }
        Ok(())
    }
}
