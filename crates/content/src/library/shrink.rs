//! Tells a folder whose disk is not mounted from one whose files were deleted on purpose.

use countdown_model::command::Version;
use countdown_model::{Scope, SharePath};

use super::error::Loss;
use super::layout::{self, ShareDir};
use super::peaks::is_under_half;
use super::scan::Scan;
use super::stored_version::StoredVersion;
use super::{LibraryError, peaks};
use crate::codec::{Format, Reader};
use crate::fault::Fault;
use crate::folder::Totals;

const MOUNTS: Format = Format { magic: *b"CNTDNMNT", version: 1 };

/// The first sign that `scan` lacks a disk. Files that were renamed or moved are no loss.
///
/// It has looked at `only`, and `kept` is what stays besides.
pub(super) fn loss(
    share_dir: &ShareDir,
    newest: Version,
    scan: &Scan,
    only: &Scope,
    kept: Totals,
) -> Result<Option<Loss>, LibraryError> {
    for (mount, before) in mounts(share_dir)? {
        let is_mounted = || scan.items().any(|it| it.status.is_mount && it.path == mount);
        if only.reveals(&mount) && !is_mounted() && is_under_half(files_in(scan, &mount), before) {
            return Ok(Some(Loss::Disk(mount)));
        }
    }
    let files = kept.files + scan.files().count() as u64;
    let bytes = kept.bytes + scan.files().map(|it| it.status.size).sum::<u64>();
    let loss_since = |before: Version| {
        if is_under_half(files, before.files) {
            return Some(Loss::Files { before: before.files, now: files });
        }
        // Files that were only made smaller are no loss either, if this device can tell.
        let were_kept = || {
            bytes_kept(share_dir, before, scan)
                .is_ok_and(|it| !is_under_half(kept.bytes + it, before.bytes))
        };
        let has_shrunk = is_under_half(bytes, before.bytes) && !were_kept();
        has_shrunk.then_some(Loss::Bytes { before: before.bytes, now: bytes })
    };
    Ok([newest].into_iter().chain(peaks::note(share_dir, newest)?).find_map(loss_since))
}

/// Records the disks inside the folder, and how many files each holds. What is known of those that
/// the scan did not see whole stays as it is.
pub(super) fn note_mounts(
    share_dir: &ShareDir,
    scan: &Scan,
    only: &Scope,
) -> Result<(), LibraryError> {
    let before = mounts(share_dir).unwrap_or_default();
    let unseen = before.iter().filter(|(mount, _)| !only.covers(mount)).cloned();
    let seen =
        scan.items().filter(|it| it.status.is_mount && !it.is_file() && only.covers(&it.path));
    let now: Vec<_> =
        unseen.chain(seen.map(|it| (it.path.clone(), files_in(scan, &it.path)))).collect();
    let (path, mut body) = (share_dir.mounts(), Vec::new());
    for (mount, files) in &now {
        body.extend(files.to_le_bytes());
        body.extend((mount.as_str().len() as u32).to_le_bytes());
        body.extend(mount.as_str().as_bytes());
    }
    if body.is_empty() && !path.exists() { Ok(()) } else { layout::write(&path, &MOUNTS, &body) }
}

fn mounts(share_dir: &ShareDir) -> Result<Vec<(SharePath, u64)>, LibraryError> {
    let parse = |body: &[u8]| {
        let (mut body, mut mounts) = (Reader(body), Vec::new());
        while !body.0.is_empty() {
            let (files, length) = (body.u64().ok()?, body.u32().ok()?);
            let path = str::from_utf8(body.take(length as usize).ok()?).ok()?;
            mounts.push((SharePath::canonical(path).ok()?, files));
        }
        Some(mounts)
    };
    Ok(layout::read(&share_dir.mounts(), &MOUNTS, parse)?.unwrap_or_default())
}

/// The bytes that `before` has at paths that are still files.
fn bytes_kept(share_dir: &ShareDir, before: Version, scan: &Scan) -> Result<u64, Fault> {
    let version = StoredVersion::open(share_dir.clone(), before.root)?;
    scan.files().map(|it| Ok(version.entry_of(&it.path)?.map_or(0, |entry| entry.size))).sum()
}

fn files_in(scan: &Scan, folder: &SharePath) -> u64 {
    scan.files().filter(|item| item.path.is_within(folder)).count() as u64
}
