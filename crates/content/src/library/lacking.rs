//! Finds the files of a version that a mirror does not hold.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::path::PathBuf;

use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::copy::FileCopy;
use super::inventory::Hashes;
use super::layout::{ShareDir, TreePacks};
use super::rereading::{Pass, Rereader, THREADS};
use super::stored_folder::{Address, Place};
use super::{Library, LibraryError, on_own_threads, problems};
use crate::FileEntry;
use crate::fault::Fault;

/// Files, by their paths in a version.
pub type Files = Vec<(SharePath, FileEntry)>;

/// What a device has of one share as its mirror. All methods wait for the disk.
pub struct Mirrored<'a> {
    pub(super) library: &'a Library,
    pub(super) share: ShareId,
    pub(super) share_dir: ShareDir,
    pub(super) store: PathBuf,
    pub(super) adopted: Vec<PathBuf>,
}

/// What some looks at versions have found whole. A look passes over that, so a version costs what it
/// has changed. It starts anew by itself once a copy is lost or deleted.
#[derive(Default)]
pub struct Survey {
    reads: Option<Pass>,
    generation: u64,
    whole_folders: HashMap<Scope, HashSet<Place>>,
    read: Mutex<Hashes>,
}

impl Survey {
    /// One that also reads each copy from its disk, once. The default goes by sizes and times.
    pub fn reading(pass: Pass) -> Self {
        Self { reads: Some(pass), ..Self::default() }
    }
}

impl Library {
    /// A copy counts only in the store and in the `adopted` folders. A file in any other folder, such
    /// as one that this device has shared, is served for the time being but is named as lacking.
    pub fn mirrored(
        &self,
        name: &Name,
        share: ShareId,
        adopted: Vec<PathBuf>,
    ) -> Result<Mirrored<'_>, LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let store = share_dir.store();
        share_dir.inventory.refresh(&store)?;
        Ok(Mirrored { library: self, share, share_dir, store, adopted })
    }

    /// How often this process has found a mirrored file of `name` lost or damaged. Never waits.
    pub fn losses(&self, name: &Name) -> u64 {
        self.layout.share_dir(name).inventory.losses()
    }
}

impl Mirrored<'_> {
    /// Where the copy of `entry` is that is served, and whether it counts.
    pub fn place_of(&self, entry: FileEntry) -> Option<(PathBuf, bool)> {
        let copy = self.share_dir.inventory.get(entry)?;
        Some((copy.place(&SharePath::root()), self.counts(&copy)))
    }

    /// Whether that copy has the size and time that it had when it was hashed.
    pub fn is_untouched(&self, entry: FileEntry) -> bool {
        self.share_dir.inventory.get(entry).is_some_and(|it| it.is_untouched(&SharePath::root()))
    }

    /// The files in `scope` of the version `root` that have no copy that counts, sorted. `None` if the
    /// version has no record, or a damaged one. A copy that is read and fails is served no longer.
    ///
    /// `after_read` is given the bytes of each read. It may sleep, or end the look, which then fails.
    pub fn lacking(
        &self,
        root: Hash,
        scope: &Scope,
        survey: &mut Survey,
        after_read: &(dyn Fn(u64) -> ControlFlow<()> + Sync),
    ) -> Result<Option<Files>, Refusal> {
        let Ok(version) = self.library.bound_version(self.share, root) else { return Ok(None) };
        let (inventory, packs) = (&self.share_dir.inventory, self.share_dir.tree_packs());
        let Survey { reads, generation, whole_folders, read } = survey;
        if std::mem::replace(generation, inventory.generation()) != *generation {
            whole_folders.clear();
        }
        let reader = reads.map(|pass| Rereader { version: &version, pass, after_read });
        let is_held = |path: &SharePath, entry: FileEntry| {
            let Some(copy) = self.held(entry, &packs) else {
                if inventory.get(entry).is_some_and(|it| self.counts(&it)) {
                    inventory.note_loss();
                }
                return Ok(false);
            };
            let Some(reader) = reader.as_ref().filter(|_| !read.lock().contains(entry.hash)) else {
                return Ok(true);
            };
            let passes = reader.passes(path, &copy)?;
            read.lock().extend(passes.then_some(entry.hash));
            Ok::<_, Refusal>(passes)
        };
        let (whole, mut entered) = (whole_folders.entry(scope.clone()).or_default(), Vec::new());
        let (threads, start) = reads.map_or((THREADS, 0), Pass::threads_and_start);
        let files = version.files(start, |path, address| {
            let is_wanted = (reads.is_some() || scope.reveals(path)) && !address.is_in(whole);
            entered.extend(is_wanted.then(|| (path.clone(), address)));
            is_wanted
        });
        let lacking = Mutex::new(Files::new());
        let look = |file: Result<(SharePath, FileEntry, _), Fault>| {
            let (path, entry, _) = file?;
            if scope.covers(&path) && !is_held(&path, entry)? {
                lacking.lock().push((path, entry));
            }
            Ok(())
        };
        let mut lacking = match on_own_threads(threads, || files.par_bridge().try_for_each(look)) {
            Ok(()) => lacking.into_inner(),
            Err(Fault::Unserved(why)) => return Err(Refusal::Unavailable(why.to_string())),
            Err(_) => {
                inventory.note_loss();
                return Ok(None);
            }
        };
        lacking.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        let holed = HashSet::<&str>::from_iter(lacking.iter().flat_map(|it| it.0.lineage()));
        for (path, address) in entered {
            if let (false, Address::Stored(place, _)) = (holed.contains(path.as_str()), address) {
                whole.insert(place);
            }
        }
        Ok(Some(lacking))
    }

    /// Takes over the notes of withdrawn files: their copies must be hashed again. Returns the versions
    /// whose records are damaged, with the default hash for a note that cannot be read.
    pub fn take_notes(&self) -> Result<Vec<Hash>, LibraryError> {
        let Self { library, share_dir, .. } = self;
        let _alone = share_dir.lock()?;
        let (mut copies, mut records) = (Vec::new(), Vec::new());
        for note in problems::list(share_dir)?.iter().filter(|it| !library.is_over(share_dir, it)) {
            let problems::Problem { root, path, .. } = &note.problem;
            let version = library.bound_version(self.share, *root).ok();
            match version.and_then(|it| it.entry_of(path).ok()?) {
                Some(entry) => copies.extend(share_dir.inventory.get(entry)),
                None => records.push(*root),
            }
            share_dir.inventory.note_loss();
        }
        // Any look finds the others, which may be on a disk that comes back.
        copies.retain(|copy| copy.is_untouched(&SharePath::root()));
        share_dir.inventory.distrust(copies);
        problems::clear(share_dir).map(|()| records)
    }

    pub(super) fn counts(&self, copy: &FileCopy) -> bool {
        copy.is_within(&self.store, &self.adopted)
    }

    /// The copy of `entry`, if it counts and is as it was hashed.
    pub(super) fn held(&self, entry: FileEntry, packs: &TreePacks) -> Option<FileCopy> {
        let copy = self.share_dir.inventory.get(entry);
        copy.filter(|it| {
            self.counts(it) && packs.have_tree_of(it) && it.is_untouched(&SharePath::root())
        })
    }
}
