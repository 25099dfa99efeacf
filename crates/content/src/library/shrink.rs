//! Tells a folder whose disk is not mounted from one whose files were deleted on purpose.

use std::path::Path;

use countdown_model::command::Version;
use countdown_model::{Name, Scope, SharePath};

use super::copy::is_gone;
use super::disk::{Status, Tree};
use super::error::Loss;
use super::layout::ShareDir;
use super::peaks::is_under_half;
use super::scan::{Item, Scan};
use super::small_files;
use super::stored_version::StoredVersion;
use super::{Library, LibraryError};
use crate::Wait;
use crate::codec::{Format, Reader};
use crate::fault::Fault;
use crate::folder::Totals;
use crate::row::Target;
use crate::tree::Node;

const MOUNTS: Format = Format { magic: *b"CNTDNMNT", version: 1 };

/// The disks that were mounted on a share's folder or in it.
pub(super) struct Disks {
    share_dir: ShareDir,
    /// Each with the files that it had when it was last read whole. One in the folder goes by its
    /// path in the share, and one on the folder by the folder's absolute path.
    known: Vec<(String, u64)>,
}

/// The first sign that a version is much smaller than one of `earlier`. It has the `read` files, and
/// `kept` besides. Files that were renamed or moved are no loss.
pub(super) fn loss<'a>(
    share_dir: &ShareDir,
    earlier: &[Version],
    read: impl Iterator<Item = &'a Item> + Clone,
    kept: Totals,
) -> Option<Loss> {
    let files = kept.files + read.clone().count() as u64;
    let bytes = kept.bytes + read.clone().map(size_of_file).sum::<u64>();
    earlier.iter().find_map(|before| {
        if is_under_half(files, before.files) {
            return Some(Loss::Files { before: before.files, now: files });
        }
        // Files that were only made smaller are no loss either, if this device can tell.
        let were_kept = || {
            bytes_at(share_dir, *before, read.clone())
                .is_ok_and(|it| !is_under_half(kept.bytes + it, before.bytes))
        };
        let has_shrunk = is_under_half(bytes, before.bytes) && !were_kept();
        has_shrunk.then_some(Loss::Bytes { before: before.bytes, now: bytes })
    })
}

/// What `version` has within both `scope` and `folder`.
pub(super) fn totals_in(
    version: &StoredVersion,
    scope: &Scope,
    folder: &SharePath,
) -> Result<Totals, Fault> {
    let mut totals = Totals::default();
    for visit in version.top(Wait::Yes)?.walk(scope) {
        for (path, row) in visit?.shown {
            match row.target {
                Target::File(file) if path.is_within(folder) => totals.add(Totals::of_file(file)),
                _ => {}
            }
        }
    }
    Ok(totals)
}

/// A disk that `scan` met, and that has left `tree` since. Its files would pass for deleted.
pub(super) fn disk_that_left(tree: &Tree, scan: &Scan) -> Option<Loss> {
    let is_mount = |item: &Item| {
        let status = tree.entry(item.on_disk()).and_then(|it| Status::of(&it));
        // One that may not be read is named as that.
        status.map_or_else(|error| !is_gone(&error), |it| it.is_mount)
    };
    let mut mounts = scan.items().filter(|it| it.status.is_mount && !it.is_file());
    mounts.find(|it| !is_mount(it)).map(|it| Loss::Disk(it.path.clone()))
}

pub(super) fn size_of_file(item: &Item) -> u64 {
    item.copy.as_ref().map_or(item.status.size, |copy| copy.entry.size)
}

impl Library {
    /// Where disks were mounted inside the share's folder when it was last read.
    pub fn inner_disks(&self, name: &Name) -> Result<Vec<SharePath>, LibraryError> {
        let known = Disks::load(&self.layout.share_dir(name))?.known;
        Ok(known.iter().filter_map(|(place, _)| SharePath::canonical(place).ok()).collect())
    }
}

impl Disks {
    pub fn load(share_dir: &ShareDir) -> Result<Self, LibraryError> {
        let parse = |body: &[u8]| {
            let (mut body, mut known) = (Reader(body), Vec::new());
            while !body.0.is_empty() {
                let (files, length) = (body.u64().ok()?, body.u32().ok()?);
                known.push((str::from_utf8(body.take(length as usize).ok()?).ok()?.into(), files));
            }
            Some(known)
        };
        let known = small_files::read(&share_dir.mounts(), &MOUNTS, parse)?.unwrap_or_default();
        Ok(Self { share_dir: share_dir.clone(), known })
    }

    pub fn none(share_dir: &ShareDir) -> Self {
        Self { share_dir: share_dir.clone(), known: Vec::new() }
    }

    /// Compares them with the `scan` of `only` in `folder`. Returns the first disk that has gone
    /// with over half of the files that `newest` has there, unless that `may_shrink`. Otherwise it
    /// records the disks as they are now.
    pub fn review(
        self,
        (folder, scan, only): (&Path, &Scan, &Scope),
        newest: Option<&StoredVersion>,
        may_shrink: bool,
    ) -> Result<Option<Loss>, LibraryError> {
        let top = folder.to_string_lossy();
        let files_in = |mount| scan.files().filter(|it| it.path.is_within(&mount)).count() as u64;
        let mounts = scan.folders.iter().filter(|it| it.is_mount).map(|it| &it.path);
        let name = |it: &SharePath| if it.is_root() { top.to_string() } else { it.as_str().into() };
        let mut now: Vec<_> = mounts.map(|it| (name(it), files_in(it.clone()))).collect();
        for (name, files) in &self.known {
            let mount = match name.starts_with('/') {
                true => (*name == top).then(SharePath::root),
                false => SharePath::canonical(name).ok(),
            };
            let Some(mount) = mount.filter(|mount| only.reveals(mount)) else {
                now.push((name.clone(), *files));
                continue;
            };
            if let Some((_, counted)) = now.iter_mut().find(|(mounted, _)| mounted == name) {
                *counted = if only.covers(&mount) { *counted } else { *files };
                continue;
            }
            let before = newest.and_then(|newest| totals_in(newest, only, &mount).ok());
            let before = before.map_or(*files, |totals| totals.files);
            if !may_shrink && is_under_half(files_in(mount.clone()), before) {
                return Ok(Some(Loss::Disk(mount)));
            }
            // A part that never had a file does not show whether the others were moved.
            if before == 0 && !only.covers(&mount) {
                now.push((name.clone(), *files));
            }
        }
        if now != self.known {
            small_files::write(&self.share_dir.mounts(), &MOUNTS, &encode(&now))?;
        }
        Ok(None)
    }
}

fn encode(disks: &[(String, u64)]) -> Vec<u8> {
    let mut body = Vec::new();
    for (name, files) in disks {
        body.extend(files.to_le_bytes());
        body.extend((name.len() as u32).to_le_bytes());
        body.extend(name.as_bytes());
    }
    body
}

/// The bytes that `before` has at the paths of `files`.
fn bytes_at<'a>(
    share_dir: &ShareDir,
    before: Version,
    files: impl Iterator<Item = &'a Item>,
) -> Result<u64, Fault> {
    let version = StoredVersion::open(share_dir.clone(), before.root)?;
    files.map(|it| Ok(version.entry_of(&it.path)?.map_or(0, |entry| entry.size))).sum()
}
