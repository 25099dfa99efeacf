//! Tells files that a disk took away, or hides, from files that were deleted.
//!
//! A folder's record lists the disks inside it. The home lists them too, by their absolute paths, for the
//! disk that holds the record and for a folder that has lost its record.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use countdown_content::store::{
    Format, Node, Reader, Scan, ShareDir, Status, StoredVersion, Tree, is_gone, small_files,
};
use countdown_content::{LibraryError, Loss, Places, Wait};
use countdown_model::{GroupId, Name, Scope, SharePath};

use crate::Sharing;
use crate::base::{Disk, Edits, Others, Record, View, identity};

const MOUNTS: Format = Format { magic: *b"CNTDNMNT", version: 1 };

/// The disks that were seen on one folder or in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Disks {
    /// Canonical.
    folder: PathBuf,
    view: View,
    /// `None` if the folder has none yet.
    record: Option<Record>,
    known: Vec<Disk>,
    /// The places whose disks are forgotten once the version is published.
    given_up: Vec<SharePath>,
}

impl Sharing<'_> {
    /// The place of a disk in the canonical `folder` that is on the way to `path`, and is not mounted.
    pub fn missing_disk(
        &self,
        name: &Name,
        folder: &Path,
        group: GroupId,
        path: &SharePath,
    ) -> Result<Option<SharePath>, LibraryError> {
        let disks = Disks::load(&self.library.layout().share_dir(name), folder, Some(group))?;
        for disk in disks.known.iter().filter(|it| !it.place.is_root() && path.is_within(&it.place))
        {
            let place = Places::of(folder).spelling(&disk.place);
            let status = Tree::open(folder).and_then(|it| Status::of(&it.entry(&place)?));
            if !status.is_ok_and(|it| it.is_mount) && disks.is_expected(disk, None)? {
                return Ok(Some(disk.place.clone()));
            }
        }
        Ok(None)
    }

    /// Fails if the record of the canonical `folder` cannot be read as far as `scope` needs it.
    pub fn require_record(
        &self,
        name: &Name,
        folder: &Path,
        group: GroupId,
        scope: &Scope,
    ) -> std::io::Result<()> {
        record_of(&self.library.layout().share_dir(name), folder, group).read(scope).map(drop)
    }

    /// Whether `folder` has been shared or fetched, by its own record or the one that this home keeps for it.
    pub fn has_record(&self, name: &Name, folder: &Path, group: GroupId) -> bool {
        folder.canonicalize().is_ok_and(|it| {
            record_of(&self.library.layout().share_dir(name), &it, group).dir().exists()
        })
    }

    /// Adds the disks that are mounted in `folder` now to its record.
    pub fn note_disks(
        &self,
        name: &Name,
        folder: &Path,
        group: GroupId,
    ) -> Result<(), LibraryError> {
        let folder = folder.canonicalize().map_err(LibraryError::unreadable(folder))?;
        let disks = Disks::load(&self.library.layout().share_dir(name), &folder, Some(group))?;
        let Some(record) = &disks.record else { return Ok(()) };
        let note = || {
            let all = record.with_present_disks(disks.inner())?;
            // A record from before a restore is left for the next `share` to judge.
            if all == disks.inner() || record.head()?.group != Some(group) {
                return Ok(());
            }
            record.change(Others::Kept, &Edits::new(), |head| head.disks = Some(all.clone()))
        };
        note().map_err(LibraryError::store(&record.dir()))
    }
}

/// The record of the canonical `folder`, which this home keeps if it cannot write there.
pub(crate) fn record_of(share_dir: &ShareDir, folder: &Path, group: GroupId) -> Record {
    Record::in_folder(folder, &share_dir.name, group).or(share_dir.records().join(identity(folder)))
}

impl Disks {
    /// Without a `group`, the folder's record is not read.
    pub fn load(
        share_dir: &ShareDir,
        folder: &Path,
        group: Option<GroupId>,
    ) -> Result<Self, LibraryError> {
        let (record, view) = (group.map(|it| record_of(share_dir, folder, it)), View::of(folder));
        // A damaged record stops every publication, with its own advice.
        let head = record.as_ref().and_then(|it| it.head().ok()).unwrap_or_default();
        let mut known = head.disks.clone().unwrap_or_default();
        for path in read_list(share_dir)? {
            // Release 0.6 listed relative paths, for whichever folder it had read.
            // It also listed the folders that a sandbox had bound onto themselves.
            if path.is_relative() && is_bound_onto_itself(&folder.join(&path)) {
                continue;
            }
            let is_own = path.is_absolute() || head.is_main;
            let place =
                if path.is_absolute() { path.strip_prefix(folder).ok() } else { Some(&*path) };
            let place = place.and_then(|it| it.to_str()?.parse::<SharePath>().ok());
            let place = place.filter(|it| it.is_root() || head.disks.is_none());
            let seen_from = if is_own { view.clone() } else { View::default() };
            known.extend(place.map(|place| Disk { place, has_the_files: true, seen_from }));
        }
        let record = record.filter(|_| head.group.is_some());
        Ok(Self { known, record, ..Self::none(folder) })
    }

    pub fn none(folder: &Path) -> Self {
        Self { folder: folder.into(), view: View::of(folder), ..Self::default() }
    }

    /// Takes in the `scan` of `only`. Returns the first disk that has come or gone since the folder had a path
    /// in `only` that it now lacks. If the owner `allows_loss`, such a disk is taken as it is now.
    pub fn review(
        &mut self,
        (tree, scan, only): (&Tree, &Scan, &Scope),
        newest: Option<&StoredVersion>,
        allows_loss: bool,
    ) -> Result<Option<Loss>, LibraryError> {
        let mounted =
            BTreeSet::from_iter(scan.folders.iter().filter(|it| it.is_mount).map(|it| &it.path));
        let known = self.known.iter().map(|it| &it.place).filter(|it| only.reveals(it));
        let mut loss = None;
        for place in BTreeSet::from_iter(known.chain(mounted.iter().copied()).cloned()) {
            let (is_mounted, mut was_mounted) = (mounted.contains(&place), false);
            for disk in self.known.iter().filter(|it| it.place == place) {
                if self.view.has_mounts_of(&disk.seen_from) {
                    was_mounted = disk.has_the_files;
                    break;
                }
                was_mounted |=
                    disk.has_the_files && (is_mounted || self.is_expected(disk, newest)?);
            }
            // A new disk hides nothing of a folder that has no record, or whose record is on that disk.
            let hides_nothing = is_mounted && (self.record.is_none() || place.is_root());
            if allows_loss && only.covers(&place) {
                self.given_up.extend((!is_mounted).then(|| place.clone()));
                if !is_mounted {
                    continue;
                }
            } else if is_mounted != was_mounted && !hides_nothing {
                let lost = self.lost_below(&place, (tree, scan, only), newest)?;
                if lost.iter().any(|path| only.covers(path)) && !allows_loss {
                    loss.get_or_insert(if is_mounted {
                        Loss::Hidden(place)
                    } else {
                        Loss::Disk(place)
                    });
                    continue;
                } else if !lost.is_empty() {
                    continue;
                }
            }
            if is_mounted || was_mounted {
                self.known
                    .retain(|it| it.place != place || !self.view.has_mounts_of(&it.seen_from));
                self.known.push(Disk {
                    place,
                    has_the_files: is_mounted,
                    seen_from: self.view.clone(),
                });
            }
        }
        self.known.sort_by(|one, other| one.place.cmp(&other.place));
        Ok(loss)
    }

    /// What the record's head lists.
    pub fn inner(&self) -> Vec<Disk> {
        self.known.iter().filter(|it| !it.place.is_root()).cloned().collect()
    }

    /// The disks that are left once the version is published.
    pub fn after_publishing(&self) -> Self {
        let mut after = self.clone();
        after.known.retain(|it| !self.given_up.contains(&it.place));
        after
    }

    /// Brings the home's list up to date for this folder.
    pub fn save_in(&self, share_dir: &ShareDir) -> Result<(), LibraryError> {
        let before = read_list(share_dir).ok();
        let own = self.known.iter().filter(|it| self.view.has_mounts_of(&it.seen_from));
        let settled = Vec::from_iter(own.clone().map(|it| &it.place).chain(&self.given_up));
        let mut after = before.clone().unwrap_or_default();
        after.retain(|path| {
            !path.starts_with(&self.folder)
                && !settled.iter().any(|it| path.to_str() == Some(it.as_str()))
        });
        let places = Places::of(&self.folder);
        let paths = own.filter(|it| it.has_the_files).map(|it| places.find(&it.place));
        after.extend(paths.map(|path| path.components().collect::<PathBuf>()));
        if before.as_ref() == Some(&after) {
            return Ok(());
        }
        small_files::write(&share_dir.mounts(), &MOUNTS, &encode(&after))
    }

    /// Whether `disk` belongs at its place. One that was seen from another view does so only if the place
    /// has lost all that it had, as in a copy that was made without the disk.
    fn is_expected(
        &self,
        disk: &Disk,
        newest: Option<&StoredVersion>,
    ) -> Result<bool, LibraryError> {
        if self.view.has_mounts_of(&disk.seen_from) {
            return Ok(true);
        }
        let names = Places::of(&self.folder).find(&disk.place).read_dir();
        let is_bare = names.map_or(true, |mut names| names.next().is_none());
        Ok(is_bare && !self.had_below(&disk.place, newest)?.is_empty())
    }

    /// The paths that the folder had below `place`, and lacks now.
    fn lost_below(
        &self,
        place: &SharePath,
        (tree, scan, only): (&Tree, &Scan, &Scope),
        newest: Option<&StoredVersion>,
    ) -> Result<Vec<SharePath>, LibraryError> {
        let scanned =
            scan.items().map(|it| &it.path).filter(|it| *it != place && it.is_within(place));
        let scanned = HashSet::<_>::from_iter(scanned);
        if self.record.is_none() && newest.is_none() {
            return Ok(Vec::from_iter(scanned.is_empty().then(|| place.clone())));
        }
        let places = Places::of(&self.folder);
        let status = |path: &SharePath| Status::of(&tree.entry(&places.spelling(path))?);
        let mut lost = self.had_below(place, newest)?;
        lost.retain(|path| !scanned.contains(path));
        // The scan passes over what is excluded, unreadable or outside `only`.
        let gone = lost.iter().filter(|path| status(path).is_err_and(|it| is_gone(&it)));
        let gone = Vec::from_iter(gone.cloned());
        let was_mounted = scan.folders.iter().any(|it| it.is_mount && it.path == *place);
        if status(place).is_ok_and(|it| it.is_mount) == was_mounted {
            return Ok(gone);
        }
        // The disk has come or gone since the scan, so only the scan counts.
        Ok(lost.into_iter().chain((!only.covers(place)).then(|| place.clone())).collect())
    }

    /// The `newest` version stands in for a record that is lost.
    fn had_below(
        &self,
        place: &SharePath,
        newest: Option<&StoredVersion>,
    ) -> Result<Vec<SharePath>, LibraryError> {
        if let Some(record) = &self.record {
            return record.paths_below(place).map_err(LibraryError::unreadable(&record.dir()));
        }
        let (scope, mut paths) = (Scope::new(vec![place.clone()], Vec::new())?, Vec::new());
        if let Some(top) = newest.and_then(|it| it.top(Wait::Yes).ok()) {
            paths.extend(top.walk(&scope).flatten().flat_map(|it| it.shown).map(|it| it.0));
        }
        paths.retain(|path| path != place && path.is_within(place));
        Ok(paths)
    }
}

/// False for an empty folder, which may be the bare mount point of a disk that is missing.
fn is_bound_onto_itself(place: &Path) -> bool {
    Status::is_any_mount(place)
        && Status::within(rustix::fs::CWD, place).is_ok_and(|it| !it.is_mount)
        && place.read_dir().is_ok_and(|mut names| names.next().is_some())
}

fn read_list(share_dir: &ShareDir) -> Result<BTreeSet<PathBuf>, LibraryError> {
    let parse = |body: &[u8]| {
        let (mut body, mut paths) = (Reader(body), BTreeSet::new());
        while !body.0.is_empty() {
            let (_files, length) = (body.u64().ok()?, body.u32().ok()?);
            paths.insert(str::from_utf8(body.take(length as usize).ok()?).ok()?.into());
        }
        Some(paths)
    };
    Ok(small_files::read(&share_dir.mounts(), &MOUNTS, parse)?.unwrap_or_default())
}

fn encode(paths: &BTreeSet<PathBuf>) -> Vec<u8> {
    let mut body = Vec::new();
    for path in paths.iter().map(|it| it.to_string_lossy()) {
        // The format has room for a count of files, which only release 0.6 and earlier read.
        body.extend(1_u64.to_le_bytes());
        body.extend((path.len() as u32).to_le_bytes());
        body.extend(path.as_bytes());
    }
    body
}
