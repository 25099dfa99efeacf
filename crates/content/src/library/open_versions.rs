//! The versions and files that this process keeps open for serving.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock, Once};
use std::time::Duration;

use countdown_model::{Hash, Refusal, ShareId, SharePath};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::process::{Resource, getrlimit};

use super::Library;
use super::served_file::ServedFile;
use super::stored_version::StoredVersion;
use crate::fault::Fault;
use crate::{Unserved, Wait};

/// One version of one share in one library.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Key {
    pub(super) library: u64,
    pub(super) share: ShareId,
    pub(super) root: Hash,
}

/// Each holds one descriptor.
pub(super) static VERSIONS: LazyLock<Cache<Key, Arc<StoredVersion>>> =
    LazyLock::new(|| bounded(16, 1024));

/// By path. Each holds one descriptor, and shares a second with the other files of its pack.
pub(super) static FILES: LazyLock<Cache<(Key, SharePath), Arc<ServedFile>>> =
    LazyLock::new(|| bounded(6, 4096));

/// Files that a thread of reads has pushed out of [`FILES`]. Closing one may wait for its disk.
pub(super) static EVICTED: Mutex<Vec<Arc<ServedFile>>> = Mutex::new(Vec::new());

/// The files of a version are closed once none of them was read for one to two times this long.
/// Until then their disk cannot be unmounted, and a deleted one keeps its room.
const IDLE: Duration = Duration::from_secs(2);

/// A cache of at most `most` items, and at most one for every `divisor` descriptors allowed.
fn bounded<K: Eq + std::hash::Hash, V: Clone>(divisor: u64, most: u64) -> Cache<K, V> {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Cache::new((allowed / divisor).clamp(1, most) as usize)
}

pub(super) fn close_evicted() {
    let evicted = std::mem::take(&mut *EVICTED.lock());
    drop(evicted);
}

/// A version that is being read keeps all its files, as opening one again means checking it afresh.
fn close_idle_files() {
    loop {
        std::thread::sleep(IDLE);
        close_evicted();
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

impl Library {
    /// The version, for one request. With [`Wait::Yes`], notices that it was stored or replaced by
    /// another process.
    pub(super) fn version(&self, key: Key, wait: Wait) -> Result<StoredVersion, Fault> {
        Ok(self.open_version(key, wait)?.for_request(key.library, key.share))
    }

    fn open_version(&self, key: Key, wait: Wait) -> Result<Arc<StoredVersion>, Fault> {
        match VERSIONS.get(&key) {
            Some(version) if wait == Wait::No || version.is_current() => return Ok(version),
            _ if wait == Wait::No => return Err(Unserved::WouldBlock.into()),
            _ => {}
        }
        let share_dir = self.layout.bound(key.share, key.root)?.ok_or(Refusal::NotHere)?;
        let version = Arc::new(StoredVersion::open(share_dir, key.root)?);
        VERSIONS.insert(key, version.clone());
        static CLOSER: Once = Once::new();
        CLOSER.call_once(|| drop(std::thread::Builder::new().spawn(close_idle_files)));
        Ok(version)
    }

    pub(super) fn close_versions(&self) {
        FILES.retain(|(key, _), _| key.library != self.serial);
        VERSIONS.retain(|key, _| key.library != self.serial);
        StoredVersion::forget_folders(self.serial);
    }

    /// The share's newest version, unless that is `version`.
    pub(super) fn newest_after(
        &self,
        share: ShareId,
        version: &StoredVersion,
    ) -> Option<StoredVersion> {
        let root = self.layout.newest(share).ok()?.filter(|root| *root != version.root)?;
        self.version(Key { library: self.serial, share, root }, Wait::Yes).ok()
    }
}
