//! Opens a file for its first read without a thread, if the kernel has its name cached.
//!
//! Handing a read to a thread and back takes longer than opening, checking and sending a small file.
//! But some checks before an open may wait for a disk. So a thread makes them for a whole folder, and
//! its finding stands for a moment. Every byte is verified either way.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::disk::Tree;
use super::open_versions::{EVICTED, FILES, Key, close_evicted};
use super::problems;
use super::served_file::{RECHECK_LIVE_MS, ServedFile};
use super::stored_version::StoredVersion;
use crate::fault::Fault;
use crate::source::Wanted;
use crate::{Unserved, Wait};

/// Once this many files wait to be closed, the next open takes a thread, which closes them.
const MAX_EVICTED: usize = 64;

static FINDINGS: Mutex<Vec<Finding>> = Mutex::new(Vec::new());

/// Whether a version is current, its share has no withdrawn file, and `folder` is on a local disk. Any
/// other may ask a server at each open.
struct Finding {
    is_clear: bool,
    version: Key,
    folder: Arc<Path>,
    at: Instant,
}

impl Finding {
    fn stands(&self) -> bool {
        self.at.elapsed() < Duration::from_millis(RECHECK_LIVE_MS)
    }
}

/// Opens a file and appends the wanted blocks, and never waits. Every fault is left to a thread.
pub(super) fn read(
    key: Key,
    version: &StoredVersion,
    wanted: &Wanted,
    out: &mut Vec<u8>,
) -> Result<(), Unserved> {
    let own = version.find_copy(wanted.path, Wait::No).map_err(|_| Unserved::WouldBlock)?;
    let copy = version.copies(wanted.file, own).next();
    let file = copy
        .filter(|it| {
            is_clear(key, &it.spot.site.folder) == Some(true) && EVICTED.lock().len() < MAX_EVICTED
        })
        .and_then(|copy| ServedFile::open_cached(version, &copy, wanted.path))
        .ok_or(Unserved::WouldBlock)?;
    file.read(&wanted.blocks, Wait::No, out).map_err(|fault| match fault {
        Fault::Unserved(Unserved::Loading) => Unserved::Loading,
        _ => Unserved::WouldBlock,
    })?;
    let mut evicted = Default::default();
    FILES.insert_with_lifecycle((key, wanted.path.clone()), Arc::new(file), &mut evicted);
    EVICTED.lock().extend(evicted.into_iter().flatten().map(|(_, file)| file));
    Ok(())
}

/// Checks the folder that holds the file. The caller has just found `version` current. May wait.
pub(super) fn prepare(key: Key, version: &StoredVersion, wanted: &Wanted) {
    close_evicted();
    let (at, Ok(own)) = (Instant::now(), version.copy_of(wanted.path)) else { return };
    let Some(copy) = version.copies(wanted.file, own).next() else { return };
    let folder = copy.spot.site.folder.clone();
    if is_clear(key, &folder).is_none() {
        let is_clear = Tree::open(&folder).is_ok_and(|it| it.is_local())
            && problems::has_none(&version.share_dir);
        let mut findings = FINDINGS.lock();
        findings.retain(Finding::stands);
        findings.push(Finding { is_clear, version: key, folder, at });
    }
}

/// A file of `version` may have been withdrawn.
pub(super) fn forget(version: Key) {
    FINDINGS.lock().retain(|it| it.version != version);
}

fn is_clear(version: Key, folder: &Arc<Path>) -> Option<bool> {
    let applies = |it: &&Finding| it.version == version && it.folder == *folder && it.stands();
    FINDINGS.lock().iter().find(applies).map(|it| it.is_clear)
}
