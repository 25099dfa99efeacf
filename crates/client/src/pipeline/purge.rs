//! Deletes the blocks in the [device's cache](super::device_cache) whose readers have ended.
//!
//! A block belongs to the reader that paid for it last. It goes when that reader is revoked, or
//! has been gone for [`GRACE`], so it outlasts a capability by under ten minutes and nobody has to ask
//! the grantors. A reader keeps a locked file in `readers`. The nanoseconds of a block's date are
//! that reader's number, so a purge opens no block.

use std::collections::HashSet;
use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use countdown_host::errands::KeptFile;
use countdown_host::files::private_folder;

use super::sealed::CLOSING;

/// How often [`purge_unused_blocks`] must be called.
pub const PURGE_INTERVAL: Duration = Duration::from_secs(60);
/// How long a block waits for the node's next job.
const GRACE: Duration = PURGE_INTERVAL.saturating_mul(8);

pub(super) const BLOCKS: &str = "blocks";
/// The one file in [`BLOCKS`] that is no block.
pub(super) const TALLY: &str = "tally";
const READERS: &str = "readers";

/// A running reader, as the device's other processes know it.
#[derive(Clone, Copy)]
pub(super) struct ReaderNumber(u32);

impl ReaderNumber {
    /// A disk with coarse dates gives 0, which is no reader's.
    pub fn random() -> Self {
        Self(rand::random_range(1..1_000_000_000))
    }

    /// Keeps its blocks for as long as the result is open.
    pub fn announce(self, cache_dir: &Path) -> io::Result<KeptFile> {
        private_folder(&cache_dir.join(READERS))?;
        let file = File::create(self.file_in(cache_dir))?;
        file.lock_shared()?;
        Ok(KeptFile::new(file, &CLOSING))
    }

    /// Makes `block` its own, and dates it now.
    pub fn claim(self, block: &File) -> io::Result<()> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        block.set_modified(UNIX_EPOCH + Duration::new(now.as_secs(), self.0))
    }

    /// Deletes its blocks now.
    pub fn purge(self, cache_dir: &Path) {
        fs::remove_file(self.file_in(cache_dir)).ok();
        for block in blocks_in(cache_dir) {
            if block.metadata().is_ok_and(|it| it.mtime_nsec() == i64::from(self.0)) {
                fs::remove_file(block.path()).ok();
            }
        }
    }

    fn file_in(self, cache_dir: &Path) -> PathBuf {
        cache_dir.join(READERS).join(self.0.to_string())
    }
}

/// Deletes the shared blocks in `cache_dir` that no reader has needed lately. Tells whether any block or
/// reader is left, so that it must be called again. It waits for the disk.
pub fn purge_unused_blocks(cache_dir: &Path) -> bool {
    let mut readers = HashSet::new();
    for reader in entries(&cache_dir.join(READERS)) {
        if let Ok(file) = File::open(reader.path())
            && file.try_lock().is_err()
        {
            file.set_modified(SystemTime::now()).ok();
        } else if !is_recent(&reader) {
            fs::remove_file(reader.path()).ok();
            continue;
        }
        readers.extend(reader.file_name().to_str().and_then(|it| it.parse::<i64>().ok()));
    }
    let mut is_any_left = !readers.is_empty();
    for block in blocks_in(cache_dir) {
        if block.metadata().is_ok_and(|it| readers.contains(&it.mtime_nsec())) || is_recent(&block)
        {
            is_any_left = true;
        } else {
            fs::remove_file(block.path()).ok();
        }
    }
    is_any_left
}

/// How many readers use the cache, or have lately.
pub(super) fn count_readers(cache_dir: &Path) -> u64 {
    entries(&cache_dir.join(READERS)).count() as u64
}

/// With what killed writers have left.
pub(super) fn blocks_in(cache_dir: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    entries(&cache_dir.join(BLOCKS)).filter(|it| it.file_name() != TALLY)
}

fn entries(folder: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

/// A date that lies ahead is old too, as the clock was set back since.
fn is_recent(file: &DirEntry) -> bool {
    let Ok(date) = file.metadata().and_then(|it| it.modified()) else { return false };
    match date.elapsed() {
        Ok(age) => age < GRACE,
        Err(ahead) => ahead.duration() < PURGE_INTERVAL,
    }
}
