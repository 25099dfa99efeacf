//! Checks that this device has a copy of a version, before another relies on that.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use countdown_host::{deep, durable};
use countdown_model::upkeep::{Check, FileMarks};
use countdown_model::{Hash, Name, Scope, ShareId, SharePath};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::FileType;

use super::copy::FileCopy;
use super::disk::Status;
use super::layout::has_stores;
use super::marks::Disks;
use super::rereading::{Pass, Rereader, THREADS};
use super::stored_version::StoredVersion;
use super::suspects::Suspects;
use super::{Library, marks, on_own_threads, problems};
use crate::FileEntry;
use crate::fault::Fault;

impl Library {
    /// Whether this device lacks a copy of some file of a version that `share` has made.
    pub fn has_only_part(&self, name: &Name, root: Hash) -> bool {
        let share_dir = self.layout.share_dir(name);
        let open = |root| StoredVersion::open(share_dir.clone(), root).ok();
        let Some(version) = open(root).filter(|it| !it.is_in_format_1()) else { return false };
        // It spares a look at the inventory for all that has not changed since.
        let mirrored = share_dir.completed().filter(|it| it.1).and_then(|it| open(it.0));
        let was_mirrored = |path: &SharePath, entry| {
            mirrored.as_ref().is_some_and(|it| it.entry_of(path).ok() == Some(Some(entry)))
        };
        let inventory = LazyLock::new(|| share_dir.refresh().map(|()| &share_dir.inventory));
        let files = version.files(0, |path, address| {
            !address.is_complete() && !mirrored.as_ref().is_some_and(|it| it.has_at(path, address))
        });
        files.flatten().any(|(path, entry, own)| {
            own.is_none()
                && !was_mirrored(&path, entry)
                && !inventory.as_ref().is_ok_and(|it| it.get(entry).is_some())
        })
    }

    /// Whether every file in `scope` of the version has a copy that is not withdrawn, with the size
    /// and times that it had when it was hashed. Reads only what was withdrawn, and changes nothing.
    pub fn holds(&self, share: ShareId, root: Hash, scope: &Scope) -> bool {
        let counts = |path: &SharePath, copy: &FileCopy| copy.is_untouched(path);
        self.bound_version(share, root).is_ok_and(|it| self.has_all(&it, (scope, None), counts))
    }

    /// Whether each file in `scope` but not in `except` has a copy that is not withdrawn, and `counts`.
    fn has_all(
        &self,
        version: &StoredVersion,
        (scope, except): (&Scope, Option<&Scope>),
        counts: impl Fn(&SharePath, &FileCopy) -> bool + Sync,
    ) -> bool {
        self.has_all_but(version, (scope, except), counts, |_| false)
    }

    /// The same, but a file with no such copy passes if it `is_excused`.
    fn has_all_but(
        &self,
        version: &StoredVersion,
        (scope, except): (&Scope, Option<&Scope>),
        counts: impl Fn(&SharePath, &FileCopy) -> bool + Sync,
        is_excused: impl Fn(&SharePath) -> bool + Sync,
    ) -> bool {
        let is_excepted = |path: &SharePath| except.is_some_and(|it| it.covers(path));
        let share_dir = &version.share_dir;
        let (Ok(()), packs, Ok(mut notes)) =
            (share_dir.refresh(), share_dir.tree_packs(), problems::list(share_dir))
        else {
            return false;
        };
        notes.retain(|note| !self.is_over(share_dir, note));
        let suspects = Suspects::of(share_dir, notes);
        let is_held = |file: Result<(SharePath, FileEntry, _), Fault>| {
            let Ok((path, entry, own)) = file else { return false };
            let is_intact = |copy: FileCopy| {
                packs.have_tree_of(&copy) && !suspects.include(&path, &copy) && counts(&path, &copy)
            };
            !scope.covers(&path)
                || is_excepted(&path)
                || version.copies(entry, own).any(is_intact)
                || is_excused(&path)
        };
        let files = version.files(0, |path, _| scope.reveals(path) && !is_excepted(path));
        on_own_threads(THREADS, || files.par_bridge().all(is_held))
    }

    /// `None` unless this device has the copy that `check` asks for. `progress` is called
    /// for each file and each read, and may end the check, which then fails.
    pub fn confirms(
        &self,
        (name, share): (&Name, ShareId),
        check: &Check,
        progress: impl Fn() -> ControlFlow<()> + Sync,
    ) -> Option<FileMarks> {
        let goes_on = || progress().is_continue();
        let store = self.layout.share_dir(name).store();
        let root = match check {
            Check::Store => return has_files(&store).then(FileMarks::new),
            Check::Shared { scope } => return self.marks_in_place(share, scope, false, goes_on),
            Check::Adopted { scope } => {
                return self
                    .marks_in_place(share, scope, true, goes_on)
                    .filter(|it| !it.is_empty());
            }
            Check::Within { root, scope } => {
                let is_within = self.catalog(share, *root).and_then(|it| it.is_within(scope));
                return is_within.ok()?.then(FileMarks::new);
            }
            Check::Held { root, .. }
            | Check::Outside { root }
            | Check::Readable { root, .. }
            | Check::Lacking { root, .. } => root,
        };
        let version = &self.bound_version(share, *root).ok()?;
        let reader = Rereader { version, pass: Pass::Fast, after_read: &|_| progress() };
        let plain = PlainFolders::outside([self.layout.stores(), store.clone()]);
        let (marked, disks) = (Mutex::new(FileMarks::new()), LazyLock::new(Disks::read));
        // Nobody has synced a folder that was only shared. One sync of its whole disk would also wait
        // for other programs' writes, with no sign of progress.
        let is_synced = |file: &File| durable::sync_folder(file).is_ok() && goes_on();
        let is_readable = |path: &SharePath, copy: &FileCopy| {
            goes_on() && (copy.is_untouched(path) || reader.read(path, copy).is_ok())
        };
        let is_confirmed = match check {
            Check::Held { scope, .. } => self.has_all(version, (scope, None), |path, copy| {
                let counts = |file: File| {
                    Status::of(&file).is_ok_and(|it| it.is_stamped(copy.spot.stamp))
                        && (copy.is_within(&store, &[])
                            || (plain.contain(path, copy) && disks.keep(&file)))
                };
                copy.open(path).is_ok_and(counts) && goes_on()
            }),
            Check::Readable { scope, except, .. } => {
                self.has_all(version, (scope, except.as_ref()), is_readable)
            }
            Check::Lacking { scope, except, .. } => {
                self.has_all_but(version, (scope, except.as_ref()), is_readable, |path| {
                    marked.lock().insert(marks::of_path(path));
                    goes_on()
                })
            }
            _ => {
                let has_failed = AtomicBool::new(false);
                // Its times do not matter, as all of it is read.
                let is_outside = |path: &SharePath, copy: &FileCopy| {
                    let is_there =
                        |it: Status| it.kind == FileType::RegularFile && it.size == copy.entry.size;
                    let counts = copy.open(path).is_ok_and(|it| {
                        plain.contain(path, copy)
                            && Status::of(&it).is_ok_and(is_there)
                            && disks.keep(&it)
                            && is_synced(&it)
                    });
                    // It reads on after a failure, so that sharing again mends every file.
                    if counts && reader.passes(path, copy) != Ok(true) {
                        has_failed.store(true, Relaxed);
                    }
                    counts
                };
                let reads_on = |_: &SharePath| {
                    has_failed.store(true, Relaxed);
                    goes_on()
                };
                self.has_all_but(version, (&Scope::everything(), None), is_outside, reads_on)
                    && !has_failed.load(Relaxed)
                    && plain.known.lock().iter().flat_map(File::open).all(|it| is_synced(&it))
            }
        };
        (is_confirmed && goes_on()).then(|| marked.into_inner())
    }
}

/// Whether a `store` has more than its hidden marks and its note. One that cannot be read may.
fn has_files(store: &Path) -> bool {
    let mut has_files = false;
    let walked = deep::walk(store, |path, found| {
        let is_top = path.parent() == Some(store);
        has_files |= found.is_file() && !is_top;
        let is_hidden = path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
        Ok(!(has_files || (is_top && is_hidden)))
    });
    has_files || walked.is_err()
}

/// The folders that lie in no store. Another device's may be in reach, and about to be emptied.
struct PlainFolders {
    stores: [PathBuf; 2],
    known: Mutex<HashSet<PathBuf>>,
    /// Where the top of each copy's folder now leads.
    tops: Mutex<HashMap<Arc<Path>, Option<PathBuf>>>,
}

impl PlainFolders {
    fn outside(stores: [PathBuf; 2]) -> Self {
        Self { stores, known: Mutex::default(), tops: Mutex::default() }
    }

    fn contain(&self, path: &SharePath, copy: &FileCopy) -> bool {
        let (top, mut tops) = (&copy.spot.site.folder, self.tops.lock());
        let now = tops.entry(top.clone()).or_insert_with(|| top.canonicalize().ok());
        let Some(place) = now.as_ref().map(|it| it.join(copy.on_disk(path))) else { return false };
        let mut known = self.known.lock();
        let new = place.ancestors().skip(1).take_while(|it| !known.contains(*it));
        let new = Vec::from_iter(new.map(Path::to_owned));
        let is_plain = !new.iter().any(|it| self.stores.contains(it) || has_stores(it));
        known.extend(new.into_iter().filter(|_| is_plain));
        is_plain
    }
}
