//! Keeps files out of the page cache, as if the share were far larger than memory.

use std::fs::{self, File};
use std::num::NonZero;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use rustix::process::Pid;

use crate::bench::Span;

/// A peer reads whole leaves of this size around a range that it has not checked before.
const LEAF_BYTES: u64 = 16 << 10;

/// Drops the cached pages of a file, or of all below a folder. They must be synced.
pub fn evict_all(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_all(&entry?.path()));
    }
    Ok(fadvise(File::open(path)?, 0, None, Advice::DontNeed)?)
}

/// Drops the pages that a read of this range brought in.
pub fn evict(file: &Path, offset: u64, length: u32) -> Result<()> {
    let start = offset / LEAF_BYTES * LEAF_BYTES;
    let end = (offset + u64::from(length)).next_multiple_of(LEAF_BYTES);
    Ok(fadvise(File::open(file)?, start, NonZero::new(end - start), Advice::DontNeed)?)
}

/// The bytes that process `pid` reads from the disk during `span`, which show how cold it was.
pub(super) async fn disk_bytes_during(span: Span, pid: Pid) -> Result<u64> {
    tokio::time::sleep_until(span.from.into()).await;
    let before = disk_bytes(pid)?;
    tokio::time::sleep_until(span.until.into()).await;
    Ok(disk_bytes(pid)? - before)
}

fn disk_bytes(pid: Pid) -> Result<u64> {
    let counters = fs::read_to_string(format!("/proc/{pid}/io"))?;
    let read = counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok());
    read.context("the kernel does not count a process's disk reads")
}
