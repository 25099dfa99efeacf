//! Keeps files out of the page cache, as if the share were far larger than memory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use rustix::process::Pid;

use crate::bench::Span;

/// Short enough that a fast disk reads only a few percent of the files meanwhile.
const INTERVAL: Duration = Duration::from_millis(50);

/// Every file in and below `folders`.
pub fn files_in(folders: &[&Path]) -> Result<Vec<PathBuf>> {
    let (mut files, mut left) = (Vec::new(), Vec::from_iter(folders.iter().map(PathBuf::from)));
    while let Some(folder) = left.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() { &mut left } else { &mut files }.push(entry.path());
        }
    }
    Ok(files)
}

/// Drops the cached pages of `files`, which must be synced.
pub fn evict(files: &[PathBuf]) -> Result<()> {
    files.iter().try_for_each(|path| Ok(fadvise(File::open(path)?, 0, None, Advice::DontNeed)?))
}

/// Evicts `files` again and again until the end of `span`. Returns the bytes that process `pid`
/// read from the disk during it, which show how cold the files really were.
pub(super) fn evict_during(span: Span, files: &[PathBuf], pid: Pid) -> Result<u64> {
    let mut at_start = None;
    while let now = Instant::now()
        && now < span.until
    {
        if now >= span.from && at_start.is_none() {
            at_start = Some(disk_bytes(pid)?);
        }
        evict(files)?;
        std::thread::sleep(INTERVAL);
    }
    Ok(disk_bytes(pid)? - at_start.unwrap_or(0))
}

fn disk_bytes(pid: Pid) -> Result<u64> {
    let counters = fs::read_to_string(format!("/proc/{pid}/io"))?;
    let read = counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok());
    read.context("the kernel does not count a process's disk reads")
}
