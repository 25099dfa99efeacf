//! Deletes versions, and gives back the disk that no other version uses.
//!
//! Bindings go first, then the versions' files, and then what only they named. Each step is durable
//! before the next begins, so a kill leaves every other version whole, and the next call carries on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_host::durable;
use countdown_model::{Hash, Name, Scope, ShareId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::inventory::Hashes;
use super::layout::{FOLDERS, Packs, ShareDir, TREES};
use super::stored_folder::{Held, Place, StoredFolder};
use super::stored_version::StoredVersion;
use super::{Library, LibraryError, old_bases, problems, recent};
use crate::codec::Format;
use crate::file_tree::FileTree;
use crate::row::Target;

/// The smallest hole on most file systems.
const PAGE_BYTES: u64 = 4096;

/// The parts of each pack that some version names.
type Used = BTreeMap<u32, Vec<Range<u64>>>;

impl Library {
    /// The versions that are served to capabilities for `share`, the newest first, and then by when
    /// they were last stored.
    pub fn versions(&self, share: ShareId) -> Result<Vec<Hash>, LibraryError> {
        // A version is bound before it becomes the newest.
        let (newest, mut roots) = (self.layout.newest(share).ok(), self.layout.roots(share)?);
        roots.sort_by_cached_key(|root| {
            let share_dir = self.layout.bound(share, *root).ok().flatten();
            let stored =
                share_dir.and_then(|it| it.version(*root).metadata().ok()?.modified().ok());
            Reverse((newest == Some(Some(*root)), stored))
        });
        Ok(roots)
    }

    /// The disk that the records of all versions of `name` take.
    pub fn record_bytes(&self, name: &Name) -> u64 {
        disk_used(&self.layout.share_dir(name).dir)
    }

    /// Stops serving the versions `roots` of `name` as `share`, and deletes from the library all
    /// that only they used. Returns the bytes of disk that came back. Safe to kill and to repeat.
    ///
    /// It touches no shared file. Before it lets others at the share again, it gives `sweep` the hashes
    /// in the versions that remain. `sweep` takes out those whose objects it deletes nevertheless.
    pub fn forget(
        &self,
        name: &Name,
        share: ShareId,
        roots: &[Hash],
        sweep: impl FnOnce(&mut Hashes) -> Result<(), LibraryError>,
    ) -> Result<u64, LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let _alone = share_dir.lock()?;
        share_dir.remove_drafts()?;
        let before = disk_used(&share_dir.dir);
        // The latest run's version is otherwise kept, as it may be about to be published.
        if share_dir.latest().ok().flatten().is_some_and(|latest| roots.contains(&latest)) {
            share_dir.clear_latest()?;
        }
        self.layout.unbind(share, roots)?;
        let (latest, bound) = (share_dir.latest().ok().flatten(), self.layout.bound_roots()?);
        let (mut kept, gone): (Vec<_>, Vec<_>) = share_dir
            .versions()?
            .into_iter()
            .partition(|root| bound.contains(root) || latest == Some(*root));
        for note in problems::list(&share_dir)?.iter().filter(|it| !kept.contains(&it.problem.root))
        {
            problems::restore(&share_dir, &note.problem);
        }

        share_dir.refresh()?;
        let mut marks = Marks::of(&share_dir, &kept)?;
        let mut named = Hashes::default();
        if share_dir.store().exists() || !share_dir.inventory.is_empty() {
            kept.retain(|root| bound.contains(root));
            self.add_hashes(name, &kept, &Scope::everything(), &mut named)?;
        }
        if share_dir.completed().is_some_and(|(root, _)| !kept.contains(&root)) {
            share_dir.clear_completed()?;
        }
        let deleted = recent::delete(&share_dir, &marks.unused_recent);
        deleted.map_err(LibraryError::store(&share_dir.dir))?;
        for root in gone {
            share_dir.clear_mirrored(root)?;
            share_dir.clear_displaced(root)?;
            let version = share_dir.version(root);
            fs::remove_file(&version).map_err(LibraryError::store(&version))?;
        }
        durable::sync_path(&share_dir.dir).map_err(LibraryError::store(&share_dir.dir))?;
        marks.add_places(&old_bases::places(&share_dir));
        trim(&share_dir, &FOLDERS, std::mem::take(&mut marks.folders))?;
        sweep(&mut named)?;
        // A disk that is still full keeps some trees for the next time.
        share_dir.inventory.retain(&named).ok();
        share_dir.inventory.trees().for_each(|(size, pack, at)| marks.add_tree(size, pack, at));
        trim(&share_dir, &TREES, marks.trees)?;
        Ok(before.saturating_sub(disk_used(&share_dir.dir)))
    }

    /// Durably stops serving all that was mirrored under `name`, which has passed to another owner.
    pub fn clear_inventory(&self, name: &Name) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let _alone = share_dir.lock()?;
        share_dir.inventory.retain(&Hashes::default())?;
        share_dir.clear_completed()?;
        durable::sync_path(&share_dir.dir).map_err(LibraryError::store(&share_dir.dir))
    }

    /// Adds to `hashes` those of the files that the versions `roots` of `name` have in `scope`.
    pub fn add_hashes(
        &self,
        name: &Name,
        roots: &[Hash],
        scope: &Scope,
        hashes: &mut Hashes,
    ) -> Result<(), LibraryError> {
        let (share_dir, mut seen) = (self.layout.share_dir(name), HashSet::new());
        for &root in roots {
            let unusable = |fault| LibraryError::unusable(&share_dir.version(root), fault);
            let version = StoredVersion::open(share_dir.clone(), root).map_err(unusable)?;
            for file in version.files(0, |path, it| scope.reveals(path) && it.is_new(&mut seen)) {
                let (path, entry, _) = file.map_err(unusable)?;
                if scope.covers(&path) {
                    hashes.insert(entry.hash);
                }
            }
        }
        Ok(())
    }
}

/// What the remaining versions use of the library.
#[derive(Default)]
struct Marks {
    folders: Used,
    trees: Used,
    /// The overwritten files that a watch has kept, and that no remaining version has.
    unused_recent: HashSet<Hash>,
}

impl Marks {
    fn of(share_dir: &ShareDir, kept: &[Hash]) -> Result<Self, LibraryError> {
        let mut marks = Self { unused_recent: recent::hashes(share_dir), ..Self::default() };
        let mut seen = HashSet::new();
        let mut mark = |version: StoredVersion| {
            let mut folders = version.folders(0, |_, address| address.is_new(&mut seen));
            folders.try_for_each(|folder| folder.map(|it| marks.add(&it)))
        };
        for &root in kept {
            let marked = StoredVersion::open(share_dir.clone(), root).and_then(&mut mark);
            marked.map_err(|fault| LibraryError::unusable(&share_dir.version(root), fault))?;
        }
        // Nothing mends these, so damage in one must stop no deletion.
        for version in kept.iter().flat_map(|root| StoredVersion::former_records(share_dir, *root))
        {
            mark(version).ok();
        }
        Ok(marks)
    }

    fn add_places(&mut self, places: &[Place]) {
        for place in places {
            let range = place.offset..place.offset + u64::from(place.length);
            self.folders.entry(place.pack).or_default().push(range);
        }
    }

    fn add_tree(&mut self, size: u64, pack: u32, at: u64) {
        if let bytes @ 1.. = FileTree::of(size).stored_bytes() {
            self.trees.entry(pack).or_default().push(at..at + bytes);
        }
    }

    fn add(&mut self, folder: &StoredFolder) {
        self.add_places(&folder.places);
        for (row, held) in folder.folder.rows.iter().zip(&folder.held) {
            let Target::File(entry) = &row.target else { continue };
            self.unused_recent.remove(&entry.hash);
            if let Held::File(spot) = held {
                self.add_tree(entry.size, spot.pack, spot.tree_at);
            }
        }
    }
}

/// Deletes the packs that are not `used`, and makes holes of what is unused in the others.
fn trim(share_dir: &ShareDir, kind: &Packs, mut used: Used) -> Result<(), LibraryError> {
    share_dir.packs(kind)?.into_iter().try_for_each(|number| {
        let pack = share_dir.pack(kind, number);
        let trimmed = match used.remove(&number) {
            Some(ranges) => make_holes(&pack, ranges),
            None => fs::remove_file(&pack),
        };
        trimmed.map_err(LibraryError::store(&pack))
    })
}

fn make_holes(pack: &Path, mut used: Vec<Range<u64>>) -> io::Result<()> {
    let pack = File::options().write(true).open(pack)?;
    let end = pack.metadata()?.len().next_multiple_of(PAGE_BYTES);
    used.push(end..end);
    used.sort_unstable_by_key(|range| range.start);
    let mut free_from = Format::BYTES as u64;
    for range in used {
        // Only whole pages, so that no byte in use is written again.
        let (from, to) =
            (free_from.next_multiple_of(PAGE_BYTES), range.start / PAGE_BYTES * PAGE_BYTES);
        if from < to {
            match fallocate(
                &pack,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                from,
                to - from,
            ) {
                Err(Errno::OPNOTSUPP) => return Ok(()),
                punched => punched?,
            }
        }
        free_from = free_from.max(range.end);
    }
    Ok(())
}

fn disk_used(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum()
}
