//! Answers from the library's files, through two caches that all libraries in a process share.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock, Once};
use std::time::Duration;

use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Hash, Refusal, ShareId, SharePath};
use quick_cache::sync::Cache;
use rustix::process::{Resource, getrlimit};

use super::served_file::{MAX_TREE_MEMORY, ServedFile};
use super::stored_version::StoredVersion;
use super::{Library, LibraryError, problems};
use crate::fault::Fault;
use crate::range::Blocks;
use crate::source::{self, Admitted, Wanted};
use crate::verified_tree::VerifiedTree;
use crate::{Source, Unserved, Wait};

/// One version of one share in one library.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    library: u64,
    share: ShareId,
    root: Hash,
}

/// Each holds one descriptor, and the folders of its manifest that have been touched.
static VERSIONS: LazyLock<Cache<Key, Arc<StoredVersion>>> = LazyLock::new(|| bounded(16, 1024));
/// By path. Each holds one descriptor, and shares a second with the other files of its pack.
static FILES: LazyLock<Cache<(Key, SharePath), Arc<ServedFile>>> =
    LazyLock::new(|| bounded(6, 4096));

/// Past this, all folders are dropped, to be loaded again as they are needed. It holds a whole
/// version of a million files.
const MAX_MANIFEST_MEMORY: usize = 320 << 20;
/// The files of a version are closed once none of them was read for one to two times this long.
/// Until then their disk cannot be unmounted, and a deleted one keeps its room.
const IDLE: Duration = Duration::from_secs(2);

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
        if wait == Wait::No
            && let Some(answered) = answer_again(key, &admitted, out)
        {
            return answered;
        }
        let answered = self.version(key, wait).and_then(|version| {
            let read =
                |wanted: &Wanted, out: &mut Vec<u8>| self.read(key, &version, wanted, wait, out);
            source::answer(version.top(wait)?, &admitted, out, read)
        });
        answered
            .inspect_err(|fault| self.note_damaged_record(key, fault))
            .map_err(|fault| fault.told(operation))
    }
}

impl Library {
    /// With [`Wait::Yes`], notices that the version was stored or replaced by another process.
    fn version(&self, key: Key, wait: Wait) -> Result<Arc<StoredVersion>, Fault> {
        if wait == Wait::Yes
            && StoredVersion::memory_used() > MAX_MANIFEST_MEMORY
            && VERSIONS.iter().map(|(_, it)| it.memory()).sum::<usize>() > MAX_MANIFEST_MEMORY
        {
            VERSIONS.clear();
        }
        match VERSIONS.get(&key) {
            Some(version) if wait == Wait::No || version.is_current() => return Ok(version),
            _ if wait == Wait::No => return Err(Unserved::WouldBlock.into()),
            _ => {}
        }
        let share_dir = self.layout.bound(key.share, key.root)?.ok_or(Refusal::NotHere)?;
        let version = Arc::new(StoredVersion::open(share_dir, key.root)?);
        VERSIONS.insert(key, version.clone());
        static CLOSER: Once = Once::new();
        CLOSER.call_once(|| drop(std::thread::spawn(close_idle_files)));
        Ok(version)
    }

    fn read(
        &self,
        key: Key,
        version: &StoredVersion,
        wanted: &Wanted,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        if wait == Wait::Yes && VerifiedTree::memory_used() > MAX_TREE_MEMORY {
            FILES.clear();
        }
        let name = (key, wanted.path.clone());
        if let Some(file) = FILES.get(&name) {
            match file.read(&wanted.blocks, wait, out) {
                // It may only have been replaced, by a file that is just as good.
                Err(Fault::Damaged(_) | Fault::Unreadable(_)) => drop(FILES.remove(&name)),
                done => return done,
            }
        }
        if wait == Wait::No {
            return Err(Unserved::WouldBlock.into());
        }
        FILES.insert(name, Arc::new(self.open_and_read(key.share, version, wanted, out)?));
        Ok(())
    }

    /// The share's newest version, unless that is `version`.
    pub(super) fn newest_after(
        &self,
        share: ShareId,
        version: &StoredVersion,
    ) -> Option<Arc<StoredVersion>> {
        let root = self.layout.newest(share).ok()?.filter(|root| *root != version.root)?;
        self.version(Key { library: self.serial, share, root }, Wait::Yes).ok()
    }

    /// Damage to a shared file is dealt with in `read`, so any that is left is the library's own.
    fn note_damaged_record(&self, key: Key, fault: &Fault) {
        if !matches!(fault, Fault::Unserved(_))
            && let Ok(Some(share_dir)) = self.layout.bound(key.share, key.root)
            && problems::find(&share_dir, key.root, &SharePath::root()).is_none()
        {
            problems::withdraw(&share_dir, key.root, &SharePath::root(), (0, 0), fault);
        }
    }
}

/// A version that is being read keeps all its files, as opening one again means checking it afresh.
fn close_idle_files() {
    loop {
        std::thread::sleep(IDLE);
        let (read, unread): (Vec<_>, Vec<_>) = FILES.iter().partition(|(_, it)| it.take_was_read());
        let in_use: HashSet<Key> = read.into_iter().map(|((key, _), _)| key).collect();
        for (name, _) in unread.iter().filter(|((key, _), _)| !in_use.contains(key)) {
            FILES.remove(name);
        }
        // A version that was pruned keeps its room for as long as it is open.
        for (key, _) in VERSIONS.iter().filter(|(_, version)| !version.is_current()) {
            VERSIONS.remove(&key);
        }
    }
}

/// The usual read: of a file that is open, by a holder who knows its entry. It needs no manifest.
/// Anything else, and any fault, is left to the full path.
fn answer_again(key: Key, admitted: &Admitted, out: &mut Vec<u8>) -> Option<Result<(), Unserved>> {
    let (path, offset, length) = admitted.bare_read()?;
    let file = FILES.get(&(key, path.clone()))?;
    match file.read_again(&Blocks::touched_by(file.entry(), offset, length)?, out) {
        Ok(()) => Some(Ok(())),
        Err(Fault::Unserved(Unserved::Loading)) => Some(Err(Unserved::Loading)),
        Err(_) => None,
    }
}

impl Drop for Library {
    fn drop(&mut self) {
        FILES.retain(|(key, _), _| key.library != self.serial);
        VERSIONS.retain(|key, _| key.library != self.serial);
    }
}

/// The details name this device's folders, so they go to its log and not to the holder.
impl From<LibraryError> for Fault {
    fn from(error: LibraryError) -> Self {
        tracing::warn!("{error}");
        Refusal::Unavailable("the peer cannot read its library; see its log".into()).into()
    }
}
