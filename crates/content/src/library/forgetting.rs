//! Deletes versions, and gives back the disk that no other version uses.
//!
//! Bindings go first, then the versions' files, and then what only they named. Each step is durable
//! before the next begins, so a kill leaves every other version whole, and the next call carries on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_host::durable;
use countdown_model::{Hash, Name, ShareId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::layout::{FOLDERS, Packs, ShareDir, TREES};
use super::sharing::old_bases;
use super::stored_folder::{Place, StoredFolder};
use super::stored_version::StoredVersion;
use super::{Library, LibraryError, problems, recent};
use crate::codec::Format;
use crate::fault::Fault;
use crate::row::Target;

/// The smallest hole on most file systems.
const PAGE_BYTES: u64 = 4096;

/// The parts of each pack that some version names.
type Used = BTreeMap<u32, Vec<Range<u64>>>;

/// What the versions that remain need of a share's store.
#[derive(Default)]
pub struct Needed {
    /// The files that they use.
    pub files: HashSet<Arc<Path>>,
    /// The sizes and hashes of their files for which they know of no copy that surely stays.
    pub bytes: HashSet<(u64, Hash)>,
    /// Where in the store their records have each size and hash. The file may have rotted since.
    pub stored: HashMap<(u64, Hash), Arc<Path>>,
    /// The size and hash that the deleted versions' records had for their files.
    pub gone: HashMap<PathBuf, (u64, Hash)>,
}

impl Library {
    /// The versions that are served to capabilities for `share`, the newest first, and then by when
    /// they were last stored.
    pub fn versions(&self, share: ShareId) -> Result<Vec<Hash>, LibraryError> {
        let (mut roots, newest) = (self.layout.roots(share)?, self.layout.newest(share).ok());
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
    /// It touches no shared file. Before it lets others at the share again, it tells `sweep` what
    /// the remaining versions need, and adds the bytes that `sweep` frees. The bytes of the version
    /// `elsewhere` are known to stay on some other disk.
    pub fn forget(
        &self,
        name: &Name,
        share: ShareId,
        roots: &[Hash],
        elsewhere: Option<Hash>,
        sweep: impl FnOnce(&Needed) -> Result<u64, LibraryError>,
    ) -> Result<u64, LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let _alone = share_dir.lock()?;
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

        let mut marks = Marks { unused_recent: recent::hashes(&share_dir), ..Marks::default() };
        let mut seen = HashSet::new();
        let store = Some(share_dir.store()).filter(|store| store.exists());
        // First, since a folder that several versions have is read once.
        kept.sort_by_key(|root| Some(*root) != elsewhere);
        let mut mark = |version: StoredVersion| {
            version.folders(0, |_, address| address.is_new(&mut seen)).try_for_each(|folder| {
                marks.add(&folder?, store.as_deref(), Some(version.root) == elsewhere)
            })
        };
        for &root in &kept {
            let marked = StoredVersion::open(share_dir.clone(), root).and_then(&mut mark);
            marked.map_err(|fault| LibraryError::unusable(&share_dir.version(root), fault))?;
        }
        // Nothing mends these, so damage in one must stop no deletion.
        for version in kept.iter().flat_map(|root| StoredVersion::former_records(&share_dir, *root))
        {
            mark(version).ok();
        }
        for &root in gone.iter().filter(|_| store.is_some()) {
            let Ok(version) = StoredVersion::open(share_dir.clone(), root) else { continue };
            let folders = version.folders(0, |_, address| address.is_new(&mut seen));
            folders.flatten().for_each(|folder| marks.add_gone(&folder));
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
        trim(&share_dir, &FOLDERS, marks.folders)?;
        trim(&share_dir, &TREES, marks.trees)?;
        let Needed { bytes, stored, .. } = &mut marks.needed;
        bytes.retain(|it| !marks.elsewhere.contains(it) && !stored.contains_key(it));
        Ok(before.saturating_sub(disk_used(&share_dir.dir)) + sweep(&marks.needed)?)
    }
}

#[derive(Default)]
struct Marks {
    folders: Used,
    trees: Used,
    needed: Needed,
    elsewhere: HashSet<(u64, Hash)>,
    /// The overwritten files that a watch has kept, and that no remaining version has.
    unused_recent: HashSet<Hash>,
}

impl Marks {
    fn add_places(&mut self, places: &[Place]) {
        for place in places {
            let range = place.offset..place.offset + u64::from(place.length);
            self.folders.entry(place.pack).or_default().push(range);
        }
    }

    /// For a folder that only deleted versions have.
    fn add_gone(&mut self, folder: &StoredFolder) {
        for (position, row) in folder.folder.rows.iter().enumerate() {
            if let (Target::File(entry), Ok(path)) = (&row.target, folder.path.join(&row.name)) {
                // It only spares the sweep some hashing.
                let copy = folder.copy(position);
                self.needed.gone.extend(copy.map(|it| (it.place(&path), entry.content())));
            }
        }
    }

    /// Without a `store` there is no file to keep.
    fn add(
        &mut self,
        folder: &StoredFolder,
        store: Option<&Path>,
        is_elsewhere: bool,
    ) -> Result<(), Fault> {
        self.add_places(&folder.places);
        for (position, row) in folder.folder.rows.iter().enumerate() {
            let (Target::File(entry), copy) = (&row.target, folder.copy(position)) else {
                continue;
            };
            self.unused_recent.remove(&entry.hash);
            if store.is_some() {
                let contents =
                    if is_elsewhere { &mut self.elsewhere } else { &mut self.needed.bytes };
                contents.insert(entry.content());
            }
            let Some(copy) = copy else { continue };
            let place = Arc::<Path>::from(copy.place(&folder.path.join(&row.name)?));
            if store.is_some_and(|store| place.starts_with(store)) {
                self.needed.stored.entry(entry.content()).or_insert(place.clone());
            }
            self.needed.files.insert(place);
            let tree = copy.spot.tree_at..copy.spot.tree_at + copy.tree_bytes();
            if !tree.is_empty() {
                self.trees.entry(copy.spot.pack).or_default().push(tree);
            }
        }
        Ok(())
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
