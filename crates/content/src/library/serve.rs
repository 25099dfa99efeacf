//! Answers from the library's files, through two caches that all libraries in a process share.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Hash, Refusal, ShareId, SharePath};
use quick_cache::sync::Cache;
use rustix::process::{Resource, getrlimit};

use super::disk::OpenFile;
use super::holding::{FileCopy, Holding};
use super::paged::Paged;
use super::{Library, LibraryError, problems};
use crate::checked::Checked;
use crate::file_tree::FileTree;
use crate::range::Blocks;
use crate::source::{self, Admitted, Fault, Wanted};
use crate::{Source, Unserved, Wait};

/// One version of one share in one library.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    library: u64,
    share: ShareId,
    root: Hash,
}

/// Each holds one descriptor, and the pages of its manifest that have been touched.
static HOLDINGS: LazyLock<Cache<Key, Arc<Holding>>> = LazyLock::new(|| bounded(16, 1024));
/// By path. Each holds one descriptor, and shares a second with the other files of its pack.
static FILES: LazyLock<Cache<(Key, SharePath), Arc<ServedFile>>> =
    LazyLock::new(|| bounded(6, 4096));

/// Past this, all manifest pages are dropped, to be loaded again as they are needed. It holds two
/// whole versions of a million files.
const MANIFEST_MEMORY: usize = 320 << 20;
/// Past this, all files are closed, and checked afresh. It covers 5 to 24 GiB of them.
const CHECKED_MEMORY: usize = 128 << 20;
/// A holder in the middle of a file may get its right bytes for this long after it was removed.
const RECHECK_LIVE_MS: u64 = 100;

/// A cache of at most `most` items, and at most one for every `divisor` descriptors allowed.
fn bounded<K: Eq + std::hash::Hash, V: Clone>(divisor: u64, most: u64) -> Cache<K, V> {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Cache::new((allowed / divisor).clamp(1, most) as usize)
}

impl Source for Library {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        // A page of a listing takes milliseconds even from memory, too long for a thread of reads.
        if wait == Wait::No && !matches!(operation, Operation::Read { .. }) {
            return Err(Unserved::WouldBlock);
        }
        let key = Key { library: self.serial, share: terms.share, root: terms.root };
        let admitted = Admitted::new(terms, operation)?;
        if wait == Wait::No && answer_again(key, &admitted, out).is_some() {
            return Ok(());
        }
        let answered = self.holding(key, wait).and_then(|holding| {
            let read =
                |wanted: &Wanted, out: &mut Vec<u8>| self.read(key, &holding, wanted, wait, out);
            source::answer(&holding.index(wait), &admitted, out, read)
        });
        answered
            .inspect_err(|fault| self.note_damaged_record(key, fault))
            .map_err(|fault| fault.told(operation))
    }
}

impl Library {
    /// With [`Wait::Yes`], notices that the version was stored or replaced by another process.
    fn holding(&self, key: Key, wait: Wait) -> Result<Arc<Holding>, Fault> {
        if wait == Wait::Yes && Paged::loaded_bytes() > MANIFEST_MEMORY {
            HOLDINGS.clear();
        }
        match HOLDINGS.get(&key) {
            Some(holding) if wait == Wait::No || holding.is_current() => return Ok(holding),
            _ if wait == Wait::No => return Err(Unserved::WouldBlock.into()),
            _ => {}
        }
        let shelf = self.layout.bound(key.share, key.root)?.ok_or(Refusal::NotHere)?;
        let holding = Arc::new(Holding::open(shelf, key.root)?);
        HOLDINGS.insert(key, holding.clone());
        Ok(holding)
    }

    fn read(
        &self,
        key: Key,
        holding: &Holding,
        wanted: &Wanted,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        if wait == Wait::Yes && Checked::memory_used() > CHECKED_MEMORY {
            FILES.clear();
        }
        let name = (key, wanted.path.clone());
        if let Some(file) = FILES.get(&name) {
            match file.read(&wanted.blocks, wait, out) {
                // It may only have been replaced, by a file that is just as good.
                Err(Fault::Damaged(_)) => drop(FILES.remove(&name)),
                done => return done,
            }
        }
        if wait == Wait::No {
            return Err(Unserved::WouldBlock.into());
        }
        let corrupt = || Refusal::Corrupt(wanted.path.clone()).into();
        if problems::is_withdrawn(&holding.shelf, key.root, wanted.path) {
            return Err(corrupt());
        }
        let newest = std::iter::once_with(|| self.newer_copy(key, wanted)).flatten();
        let own =
            holding.copy_of(wanted.path)?.map(|copy| ServedFile::open(holding, &copy, wanted.path));
        let mut damage = None;
        for file in own.into_iter().chain(newest) {
            match file.and_then(|file| file.read(&wanted.blocks, wait, out).map(|()| file)) {
                Ok(file) => {
                    FILES.insert(name, Arc::new(file));
                    return Ok(());
                }
                Err(Fault::Damaged(reason)) => damage = damage.or(Some(reason)),
                Err(fault) => return Err(fault),
            }
        }
        problems::withdraw(&holding.shelf, key.root, wanted.path, damage.ok_or(Refusal::NotHere)?);
        Err(corrupt())
    }

    /// The same bytes at the same path in the share's newest version. They keep an older version
    /// served after its folder has moved, or its tree was damaged and stored anew.
    fn newer_copy(&self, key: Key, wanted: &Wanted) -> Option<Result<ServedFile, Fault>> {
        let root = self.layout.newest(key.share).ok()?.filter(|root| *root != key.root)?;
        let holding = self.holding(Key { root, ..key }, Wait::Yes).ok()?;
        let copy = holding.copy_of(wanted.path).ok()?.filter(|copy| copy.entry == wanted.file)?;
        Some(ServedFile::open(&holding, &copy, wanted.path))
    }

    /// Damage to a shared file is dealt with in `read`, so any that is left is the library's own.
    fn note_damaged_record(&self, key: Key, fault: &Fault) {
        if let Fault::Damaged(reason) = fault
            && let Ok(Some(shelf)) = self.layout.bound(key.share, key.root)
            && !problems::is_withdrawn(&shelf, key.root, &SharePath::root())
        {
            problems::withdraw(&shelf, key.root, &SharePath::root(), reason.clone());
        }
    }
}

/// The usual read: of a file that is open, by a holder who knows its entry. It needs no manifest.
/// Anything else, and any fault, is left to the full path.
fn answer_again(key: Key, admitted: &Admitted, out: &mut Vec<u8>) -> Option<()> {
    let (path, offset, length) = admitted.bare_read()?;
    let file = FILES.get(&(key, path.clone()))?;
    let blocks = Blocks::touched_by(file.checked.file(), offset, length)?;
    let now = file.opened.elapsed().as_millis() as u64;
    if now < file.seen_live_ms.load(Relaxed) + RECHECK_LIVE_MS {
        return file.read_open(&blocks, Wait::No, out).ok();
    }
    file.read(&blocks, Wait::No, out).ok().map(|()| file.seen_live_ms.store(now, Relaxed))
}

impl Drop for Library {
    fn drop(&mut self) {
        FILES.retain(|(key, _), _| key.library != self.serial);
        HOLDINGS.retain(|key, _| key.library != self.serial);
    }
}

/// The details name this device's folders, so they go to its log and not to the holder.
impl From<LibraryError> for Fault {
    fn from(error: LibraryError) -> Self {
        tracing::warn!("{error}");
        Refusal::Unavailable("the peer cannot read its library; see its log".into()).into()
    }
}

struct ServedFile {
    data: OpenFile,
    /// Absent for a file so small that it has no tree.
    pack: Option<Arc<OpenFile>>,
    tree_at: u64,
    checked: Checked,
    opened: Instant,
    seen_live_ms: AtomicU64,
}

impl ServedFile {
    fn open(holding: &Holding, copy: &FileCopy, path: &SharePath) -> Result<Self, Fault> {
        let data = OpenFile::new(copy.open(path)?)?;
        let has_tree = FileTree::of(copy.entry.size).stored_bytes() > 0;
        let pack = has_tree.then(|| holding.pack(copy.pack)).transpose()?;
        Ok(Self {
            data,
            pack,
            tree_at: copy.tree_at,
            checked: Checked::new(copy.entry),
            opened: Instant::now(),
            seen_live_ms: 0.into(),
        })
    }

    /// Leaves `out` as it was on any error.
    fn read(&self, blocks: &Blocks, wait: Wait, out: &mut Vec<u8>) -> Result<(), Fault> {
        if !self.data.is_live(self.checked.file().size)? {
            return Err(Fault::damaged("it was removed, or its size has changed"));
        }
        self.read_open(blocks, wait, out)
    }

    /// Like [`Self::read`], even if the file no longer has a name.
    fn read_open(&self, blocks: &Blocks, wait: Wait, out: &mut Vec<u8>) -> Result<(), Fault> {
        if wait == Wait::No && Checked::memory_used() > CHECKED_MEMORY {
            return Err(Unserved::WouldBlock.into());
        }
        let tree = |offset, tile: &mut [u8]| match &self.pack {
            Some(pack) => pack.read(self.tree_at + offset, tile, wait),
            None => Err(Fault::damaged("it has no stored tree")),
        };
        let start = out.len();
        let data = |offset, blocks: &mut [u8]| self.data.read(offset, blocks, wait);
        blocks.write(&self.checked, data, tree, out).inspect_err(|_| out.truncate(start))
    }
}
