//! The folder in the cache that holds the records: their names, and which are deleted.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use countdown_model::ShareId;

use crate::index::Index;
use crate::marks::Identity;

/// The folder in the cache that has each copy's unfinished submission.
pub(crate) const SUBMISSIONS: &str = "submissions";
pub(super) const MAGIC: &[u8] = b"countdown copy 1\n";
/// A copy that is gone may be on a disk that is not mounted, so this many of their records stay.
const MAX_ORPHANS: usize = 256;
/// So many folders that take turns at one path keep their records.
const MAX_TURNS: usize = 32;

/// The path under which the canonical `folder` has records, of any share. That is an earlier path if
/// the folder has been moved.
pub(crate) fn recorded_folder(
    cache_dir: &Path,
    folder: &Path,
    identity: Identity,
) -> Option<PathBuf> {
    let all = Vec::from_iter(cache_dir.join("copies").read_dir().ok()?.flatten());
    let (start, end) = (blake3::hash(folder.as_os_str().as_bytes()).to_hex(), identity.to_hex());
    let is_here =
        |record: &fs::DirEntry| record.file_name().as_bytes().starts_with(start.as_bytes());
    let is_its = |record: &&fs::DirEntry| record.file_name().as_bytes().ends_with(end.as_bytes());
    // Without a time of birth, an identity is given out again.
    let is_dated = folder.metadata().is_ok_and(|it| it.created().is_ok());
    let has_left = |earlier: &PathBuf| {
        File::open(earlier).and_then(|it| Identity::of_copy(&it)).ok() != Some(identity)
    };
    let its_own = all.iter().filter(is_its);
    if is_dated
        && !its_own.clone().any(is_here)
        && let Some(earlier) = its_own.filter_map(|it| folder_of(&it.path())).find(has_left)
    {
        return Some(earlier);
    }
    all.iter().any(is_here).then(|| folder.into())
}

/// The shares that have records under the canonical `folder`.
pub(crate) fn recorded_shares(cache_dir: &Path, folder: &Path) -> BTreeSet<ShareId> {
    let start = format!("{}-", blake3::hash(folder.as_os_str().as_bytes()));
    let share = |record: fs::DirEntry| {
        record.file_name().to_str()?.strip_prefix(&start)?.split('-').next()?.parse().ok()
    };
    cache_dir.join("copies").read_dir().into_iter().flatten().flatten().filter_map(share).collect()
}

/// The records of the shares that have this number, with the last that was written at the end.
pub(super) fn records_of(cache_dir: &Path, share: ShareId) -> Vec<PathBuf> {
    let (all, share) =
        (cache_dir.join("copies").read_dir().into_iter().flatten(), share.to_string());
    let is_its =
        |it: &fs::DirEntry| it.file_name().to_string_lossy().split('-').nth(1) == Some(&share);
    by_date(all.flatten().filter(is_its).map(|it| it.path()))
}

/// Whether this device may have downloaded some of `share`.
pub fn has_copies_of(cache_dir: &Path, share: ShareId) -> bool {
    !records_of(cache_dir, share).is_empty()
}

pub(super) fn sending_beside(record: &Path) -> Option<PathBuf> {
    Some(record.parent()?.parent()?.join(SUBMISSIONS).join(record.file_name()?))
}

pub(super) fn folder_of(record: &Path) -> Option<PathBuf> {
    Some(std::ffi::OsStr::from_bytes(header_of(record)?.strip_prefix(MAGIC)?).into())
}

/// Without its NUL.
pub(super) fn header_of(record: &Path) -> Option<Vec<u8>> {
    BufReader::new(File::open(record).ok()?).split(0).next()?.ok()
}

/// Every record in the folder of `record`, which may be one of them.
pub(super) fn all_beside(record: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let all = record.parent().and_then(|it| it.read_dir().ok());
    all.into_iter().flatten().flatten().map(|it| it.path())
}

/// The records of the same share and path as `record`, with the last that was written at the end.
pub(super) fn turns(record: &Path) -> Vec<PathBuf> {
    by_date(all_beside(record).filter(|path| path.file_stem() == record.file_stem()))
}

fn by_date(records: impl Iterator<Item = PathBuf>) -> Vec<PathBuf> {
    let mut dated =
        Vec::from_iter(records.map(|it| (it.metadata().and_then(|it| it.modified()).ok(), it)));
    dated.sort();
    dated.into_iter().map(|(_, path)| path).collect()
}

/// Deletes the oldest records of copies that are gone, now that there is a `new` one.
pub(super) fn prune(records: &Path, new: &Path) -> io::Result<()> {
    let earlier = turns(new).into_iter().rev().filter(|path| path != new);
    earlier.skip(MAX_TURNS).for_each(|path| _ = fs::remove_file(path));
    let all: Vec<_> = fs::read_dir(records)?.flatten().collect();
    // Looking costs a read of each record, so it is done only as often as that many are made.
    if all.len() % MAX_ORPHANS != 0 {
        return Ok(());
    }
    let orphan = |record: &fs::DirEntry| {
        let copy = folder_of(&record.path())?;
        (!copy.exists()).then_some((record.metadata().ok()?.modified().ok()?, record.path()))
    };
    let mut orphans: Vec<_> = all.iter().filter_map(orphan).collect();
    orphans.sort();
    for (_, path) in orphans.iter().rev().skip(MAX_ORPHANS) {
        fs::remove_file(path).ok();
        Index::beside(path).into_iter().for_each(Index::delete);
        sending_beside(path).into_iter().for_each(|it| _ = fs::remove_file(it));
    }
    Ok(())
}
