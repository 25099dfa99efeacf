//! Keeps the last few states of files that are overwritten again and again.
//!
//! Such a file, like a status report or a preview, may change again before its version is even
//! published. No mirror could then complete a version, and no follower could read the file. These
//! copies are disposable: they are not synced, and are checked as any file is before they are sent.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_model::limits::OPERATION_BYTES;
use countdown_model::{Hash, SharePath};

use super::copy::{FileCopy, Site, Spot};
use super::disk::Status;
use super::layout::ShareDir;
use super::run::Run;
use super::scan::Scan;
use super::stored_version::StoredVersion;

/// A file up to this size is kept whenever it is overwritten.
const SMALL_BYTES: u64 = OPERATION_BYTES as u64;
/// A larger one only if its last state stood for less than this, so that no single render is copied.
const BUSY_NANOSECONDS: u64 = 60_000_000_000;
/// For one file at two versions a second, that is half a minute.
const MAX_FILES: usize = 64;
/// One run may fill one of so many parts of the room for copies.
const PARTS: u64 = 4;
/// The room for copies, unless larger files need more. It is never over a quarter of the free disk.
const USUAL_BYTES: u64 = 1 << 30;

/// Copies the hashed files of `scan` that were overwritten since `earlier`, and drops the oldest
/// copies. One that has changed again already is taken out, as `unfinished`.
pub fn keep(
    run: &Run,
    scan: &mut Scan,
    earlier: &StoredVersion,
    unfinished: &mut BTreeSet<SharePath>,
) -> io::Result<()> {
    let is_overwritten = |path: &SharePath, new: &FileCopy| {
        let Ok(Some(old)) = earlier.copy_of(path) else { return false };
        let times = old.entry.attributes.modified.zip(new.entry.attributes.modified);
        let is_busy = old.entry.hash != new.entry.hash
            && times.is_some_and(|(old, new)| old.0.abs_diff(new.0) < BUSY_NANOSECONDS);
        old.spot.stamp != new.spot.stamp && (new.entry.size <= SMALL_BYTES || is_busy)
    };
    let items = scan.folders.iter_mut().flat_map(|folder| &mut folder.items);
    let items =
        items.filter(|it| it.copy.as_ref().is_some_and(|new| is_overwritten(&it.path, new)));
    let overwritten = Vec::from_iter(items.take(MAX_FILES));
    if overwritten.is_empty() {
        return Ok(());
    }
    let folder = folder(&run.share_dir);
    fs::create_dir_all(&folder)?;
    let disk = rustix::fs::statvfs(&folder)?;
    let kept = Vec::from_iter(list(&folder)?.into_iter().map(|(_, size, _)| size));
    let room = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(kept.iter().sum());
    let new = overwritten.iter().flat_map(|it| &it.copy).map(|it| it.entry.size);
    let part = kept.into_iter().fold(new.fold(0, u64::saturating_add), u64::max);
    let most = USUAL_BYTES.max(part.saturating_mul(PARTS)).min(room / 4);
    let (mut left, draft) = (most / PARTS, folder.join("draft"));
    for item in overwritten {
        let (Some(copy), Ok(file)) = (&item.copy, run.tree.entry(item.on_disk())) else { continue };
        let Some(rest) = left.checked_sub(copy.entry.size) else { continue };
        left = rest;
        let copied = io::copy(&mut (&file).take(copy.entry.size), &mut File::create(&draft)?);
        if copied.is_ok() && Status::of(&file)?.stamp == copy.spot.stamp {
            fs::rename(&draft, folder.join(copy.entry.hash.to_string()))?;
            continue;
        }
        fs::remove_file(&draft)?;
        copied?;
        item.copy = None;
        unfinished.insert(item.path.clone());
    }
    trim(&folder, most)
}

/// The time, size and path of each copy.
fn list(folder: &Path) -> io::Result<Vec<(SystemTime, u64, PathBuf)>> {
    let dated = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let found = entry.metadata()?;
        Ok((found.modified()?, found.len(), entry.path()))
    };
    fs::read_dir(folder)?.map(dated).collect()
}

/// Deletes the oldest copies past the limits.
fn trim(folder: &Path, most: u64) -> io::Result<()> {
    let mut copies = list(folder)?;
    copies.sort_unstable();
    let (mut count, mut bytes): (_, u64) =
        (copies.len(), copies.iter().map(|(_, size, _)| size).sum());
    for (_, size, path) in copies {
        if count > MAX_FILES || bytes > most {
            fs::remove_file(path)?;
            (count, bytes) = (count - 1, bytes - size);
        }
    }
    Ok(())
}

/// Where the bytes that `copy` had would be kept.
pub(super) fn of(share_dir: &ShareDir, copy: &FileCopy) -> FileCopy {
    let site = Site::new(folder(share_dir).into()).spelled(Some(&copy.entry.hash.to_string()));
    FileCopy { entry: copy.entry, spot: Spot { site, ..copy.spot.clone() } }
}

/// The hashes of the files that are kept.
pub(super) fn hashes(share_dir: &ShareDir) -> HashSet<Hash> {
    let entries = fs::read_dir(folder(share_dir)).into_iter().flatten().flatten();
    entries.filter_map(|it| hash_of(&it.path())).collect()
}

/// Deletes the copies with the `unused` hashes, and a draft.
pub(super) fn delete(share_dir: &ShareDir, unused: &HashSet<Hash>) -> io::Result<()> {
    let folder = folder(share_dir);
    let copies = match list(&folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        listed => listed?,
    };
    let (going, staying): (Vec<_>, Vec<_>) =
        copies.iter().partition(|(.., path)| hash_of(path).is_none_or(|it| unused.contains(&it)));
    going.iter().try_for_each(|(.., path)| fs::remove_file(path))?;
    if staying.is_empty() { fs::remove_dir(folder) } else { Ok(()) }
}

fn hash_of(copy: &Path) -> Option<Hash> {
    copy.file_name()?.to_str()?.parse().ok()
}

fn folder(share_dir: &ShareDir) -> PathBuf {
    share_dir.dir.join("recent")
}
