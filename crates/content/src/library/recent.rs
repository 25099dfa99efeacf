//! Keeps the last few states of small files that are overwritten again and again.
//!
//! Such a file, like a status report, may change again before its version is even published. No
//! mirror could then complete a version, and no follower could read the file. These copies are
//! disposable: they are not synced, and are checked as any file is before they are sent.

use std::fs;
use std::io::{self, Read};
use std::path::PathBuf;

use countdown_model::Hash;
use countdown_model::limits::OPERATION_BYTES;

use super::copy::{FileCopy, Site, Spot};
use super::layout::ShareDir;
use super::run::Run;
use super::scan::{Item, Scan};
use super::stored_version::StoredVersion;

const MAX_FILE_BYTES: u64 = OPERATION_BYTES as u64;
/// For one file at two versions a second, that is half a minute.
const MAX_FILES: usize = 64;

/// Copies the small files of `scan` that were overwritten since `earlier`, and drops the oldest copies.
pub(super) fn keep(run: &Run, scan: &Scan, earlier: &StoredVersion) -> io::Result<()> {
    let is_overwritten = |item: &&Item| {
        item.status.size <= MAX_FILE_BYTES
            && matches!(earlier.copy_of(&item.path), Ok(Some(it)) if it.spot.stamp != item.status.stamp)
    };
    let overwritten: Vec<_> = scan.files().filter(is_overwritten).take(MAX_FILES).collect();
    if overwritten.is_empty() {
        return Ok(());
    }
    let folder = folder(&run.share_dir);
    fs::create_dir_all(&folder)?;
    for item in overwritten {
        let Ok(file) = run.tree.entry(item.on_disk()) else { continue };
        let mut bytes = Vec::new();
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
        fs::write(folder.join("draft"), &bytes)?;
        fs::rename(
            folder.join("draft"),
            folder.join(Hash(blake3::hash(&bytes).into()).to_string()),
        )?;
    }
    let dated = |entry: io::Result<fs::DirEntry>| {
        entry.and_then(|entry| Ok((entry.metadata()?.modified()?, entry.path())))
    };
    let mut copies = fs::read_dir(folder)?.map(dated).collect::<io::Result<Vec<_>>>()?;
    copies.sort_unstable();
    copies.iter().rev().skip(MAX_FILES).try_for_each(|(_, path)| fs::remove_file(path))
}

/// Where the bytes that `copy` had would be kept.
pub(super) fn of(share_dir: &ShareDir, copy: &FileCopy) -> FileCopy {
    let site = Site::new(folder(share_dir).into()).spelled(Some(&copy.entry.hash.to_string()));
    FileCopy { entry: copy.entry, spot: Spot { site, ..copy.spot.clone() } }
}

pub(super) fn clear(share_dir: &ShareDir) -> io::Result<()> {
    match fs::remove_dir_all(folder(share_dir)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn folder(share_dir: &ShareDir) -> PathBuf {
    share_dir.dir.join("recent")
}
