//! Checks that the copies of a version are still there, and still right, before a holder asks.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use countdown_host::durable;
use countdown_model::upkeep::{Check, FileMarks};
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::FileType;

use super::copy::FileCopy;
use super::disk::Status;
use super::layout::{TREES, has_stores};
use super::served_file::ServedFile;
use super::stored_version::StoredVersion;
use super::suspects::Suspects;
use super::{Library, LibraryError, marks, on_own_threads, problems};
use crate::fault::Fault;
use crate::range::Blocks;

const READ_BYTES: u32 = 1 << 20;
/// The part of a file that one thread takes. It bounds the memory for checked hashes.
const PART_BYTES: u64 = 64 << 20;
/// Enough to keep a disk or a file server busy.
const THREADS: usize = 8;

/// How [`Library::rehash`] goes through a version.
#[derive(Clone, Copy, Debug)]
pub enum Pass {
    /// Several files at a time.
    Fast,
    /// One read at a time, starting where this number says. With a random one, a device that never
    /// runs for a whole pass still comes to every file.
    Slow { start: u64 },
}

impl Pass {
    fn threads_and_start(self) -> (usize, u64) {
        match self {
            Self::Fast => (THREADS, 0),
            Self::Slow { start } => (1, start),
        }
    }
}

/// The versions that [`Library::inspect`] is to look through.
pub struct Inspection<'a> {
    pub share: ShareId,
    pub roots: &'a [Hash],
    pub scope: &'a Scope,
    /// Copies count only in the store and in these folders.
    pub adopted: &'a [PathBuf],
    /// The copies to read, besides those that were saved again in an adopted folder. The others need only
    /// be there.
    pub suspects: &'a Suspects,
    /// A version that is checked by other means. Its copies are taken to be sound.
    pub checked: Option<Hash>,
    pub pass: Pass,
}

/// What [`Library::inspect`] has found.
#[derive(Debug, Default)]
pub struct Damage {
    /// Those that are not whole.
    pub versions: Vec<Hash>,
    pub files: Suspects,
}

impl Library {
    /// The withdrawn files of the share, if there are any.
    pub fn suspects(&self, name: &Name) -> Result<Option<Suspects>, LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let notes = problems::list(&share_dir)?;
        Ok((!notes.is_empty()).then(|| Suspects::of(&share_dir, notes)))
    }

    /// Whether the record of a version that [`Self::share_with`] has made lacks a copy of some file.
    pub fn has_only_part(&self, name: &Name, root: Hash) -> bool {
        let version = StoredVersion::open(self.layout.share_dir(name), root);
        version.ok().and_then(|it| it.totals().ok()).is_some_and(|it| it.copies < it.files)
    }

    /// Every file that a version of the share is known to use.
    pub fn used_files(&self, share: ShareId) -> Result<HashSet<PathBuf>, LibraryError> {
        let (mut used, mut seen) = (HashSet::new(), HashSet::new());
        for root in self.layout.roots(share)? {
            let Ok(version) = self.bound_version(share, root) else { continue };
            let files = version.files(0, |_, address| address.is_new(&mut seen)).flatten();
            used.extend(files.filter_map(|(path, copy)| Some(copy?.place(&path))));
        }
        Ok(used)
    }

    /// Finds the versions that are not whole, and changes nothing. A folder or a copy that several
    /// have is looked at once. `after_read` is as for [`Self::rehash`].
    pub fn inspect(
        &self,
        Inspection { share, roots, scope, adopted, suspects, checked, pass }: Inspection,
        after_read: impl Fn(u64) -> ControlFlow<()> + Sync,
    ) -> Result<Damage, Refusal> {
        let (threads, start) = pass.threads_and_start();
        let (verdicts, files) = (Mutex::new(HashMap::new()), Mutex::new(Suspects::default()));
        let (mut whole_folders, mut versions) = (HashSet::new(), Vec::new());
        for &root in checked.iter().filter(|_| !roots.is_empty()).chain(roots) {
            let Ok(version) = self.bound_version(share, root) else {
                versions.push(root);
                continue;
            };
            let version = StoredVersion::mirrored(&version.share_dir, root).unwrap_or(version);
            let (store, is_whole) = (version.share_dir.store(), AtomicBool::new(true));
            let is_sound = |path: &SharePath, copy: FileCopy| {
                if !copy.is_within(&store, adopted) {
                    return Ok(false);
                }
                let name = copy.place(path);
                let key =
                    blake3::keyed_hash(&copy.entry.hash.0, name.as_os_str().as_encoded_bytes());
                if let Some(verdict) = verdicts.lock().get(&key) {
                    return Ok(*verdict);
                }
                let is_checked = Some(root) == checked;
                let mut verdict =
                    is_checked || copy.status(path).is_ok_and(|it| it.size == copy.entry.size);
                // An adopted folder is its user's, who may have written other bytes of that size.
                let may_be_edited = || !copy.is_within(&store, &[]) && copy.was_saved_again(path);
                if !is_checked && (suspects.include(path, &copy) || may_be_edited()) {
                    for part in parts_of(Ok((path.clone(), Some(copy.clone()))), 0).iter().flatten()
                    {
                        verdict = verdict && part.check(&version, &after_read)?.is_none();
                    }
                }
                if !verdict {
                    files.lock().insert(&copy);
                }
                verdicts.lock().insert(key, verdict);
                Ok(verdict)
            };
            let look = |file: Result<(SharePath, Option<FileCopy>), Fault>| {
                let passes = match file {
                    Ok((path, _)) if !scope.covers(&path) => true,
                    Ok((path, Some(copy))) => is_sound(&path, copy)?,
                    _ => false,
                };
                is_whole.fetch_and(passes, Relaxed);
                Ok(())
            };
            let mut folders = HashSet::new();
            let all = version.files(start, |path, address| {
                scope.reveals(path)
                    && !address.is_in(&whole_folders)
                    && address.is_new(&mut folders)
            });
            match on_own_threads(threads, || all.par_bridge().try_for_each(look)) {
                Err(Ended::Failed(refusal)) => return Err(refusal),
                Err(Ended::Early) => return Err(Refusal::Unavailable("it was broken off".into())),
                Ok(()) if is_whole.into_inner() => whole_folders.extend(folders),
                Ok(()) => versions.push(root),
            }
        }
        versions.retain(|root| Some(*root) != checked);
        Ok(Damage { versions, files: files.into_inner() })
    }

    /// Whether a mirror has each file that the version `root` has in `scope`, in that version or under
    /// the same name in its newest. It need not have all of either version.
    pub fn has_mirrored_files(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        adopted: &[PathBuf],
    ) -> bool {
        let Ok(manifest) = self.manifest_for(share, root, scope, None) else { return false };
        let roots = self.layout.newest(share).ok().flatten().into_iter().chain([root]);
        let versions = Vec::from_iter(roots.filter_map(|it| self.bound_version(share, it).ok()));
        let Some(share_dir) = versions.first().map(|it| &it.share_dir) else { return false };
        let Ok(notes) = problems::list(share_dir) else { return false };
        let (suspects, store) = (Suspects::of(share_dir, notes), share_dir.store());
        let mut files =
            manifest.entries(scope).filter_map(|(path, it)| Some((path, it.kind.file()?)));
        files.all(|(path, entry)| {
            versions.iter().filter_map(|it| it.copy_of(&path).ok()?).any(|copy| {
                copy.entry.content() == entry.content()
                    && copy.is_within(&store, adopted)
                    && !suspects.include(&path, &copy)
                    && copy.is_untouched(&path)
            })
        })
    }

    /// Like [`Self::holds`], but counts only the copies in the store and in `adopted` folders.
    pub fn holds_as_mirror(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        adopted: &[PathBuf],
    ) -> bool {
        let Ok(Some(share_dir)) = self.layout.bound(share, root) else { return false };
        let store = share_dir.store();
        self.holds_within(share, root, scope, |path, copy| {
            copy.is_within(&store, adopted) && copy.is_untouched(path)
        })
    }

    /// Whether every file in `scope` of the version has a copy that is not withdrawn, with the size
    /// and times that it had when it was hashed. Reads only what was withdrawn, and changes nothing.
    pub fn holds(&self, share: ShareId, root: Hash, scope: &Scope) -> bool {
        self.holds_within(share, root, scope, |path, copy| copy.is_untouched(path))
    }

    fn holds_within(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        counts: impl Fn(&SharePath, &FileCopy) -> bool + Sync,
    ) -> bool {
        self.holds_all_but(share, root, (scope, None), counts)
    }

    fn holds_all_but(
        &self,
        share: ShareId,
        root: Hash,
        (scope, except): (&Scope, Option<&Scope>),
        counts: impl Fn(&SharePath, &FileCopy) -> bool + Sync,
    ) -> bool {
        let is_excepted = |path: &SharePath| except.is_some_and(|it| it.covers(path));
        let Ok(version) = self.bound_version(share, root) else { return false };
        let share_dir = &version.share_dir;
        let (Ok(packs), Ok(mut notes)) = (share_dir.packs(&TREES), problems::list(share_dir))
        else {
            return false;
        };
        notes.retain(|note| !self.is_over(share_dir, note));
        let suspects = Suspects::of(share_dir, notes);
        let is_held = |file: Result<(SharePath, Option<FileCopy>), Fault>| {
            let Ok((path, copy)) = file else { return false };
            let is_intact = |copy: FileCopy| {
                copy.has_tree(&packs) && !suspects.include(&path, &copy) && counts(&path, &copy)
            };
            !scope.covers(&path) || is_excepted(&path) || copy.is_some_and(is_intact)
        };
        let files = version.files(0, |path, _| scope.reveals(path) && !is_excepted(path));
        on_own_threads(THREADS, || files.par_bridge().all(is_held))
    }

    /// See [`Check::Readable`].
    fn could_serve(
        &self,
        share: ShareId,
        root: Hash,
        files: (&Scope, Option<&Scope>),
        progress: impl Fn() -> ControlFlow<()> + Sync,
    ) -> bool {
        let Ok(version) = self.bound_version(share, root) else { return false };
        let passes = |part: &Part| matches!(part.check(&version, |_| progress()), Ok(None));
        let has_its_bytes = |path: &SharePath, copy: &FileCopy| {
            copy.status(path).is_ok_and(|it| it.size == copy.entry.size)
                && parts_of(Ok((path.clone(), Some(copy.clone()))), 0).iter().flatten().all(passes)
        };
        self.holds_all_but(share, root, files, |path, copy| {
            progress().is_continue() && (copy.is_untouched(path) || has_its_bytes(path, copy))
        })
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
        let stores = [self.layout.stores(), self.layout.share_dir(name).store()];
        let stored = || marks::of_store(&stores[1], &progress).ok();
        let root = match check {
            Check::Held { root, .. } | Check::Outside { root } => *root,
            Check::Store => return stored(),
            Check::Readable { root, scope, except } => {
                let files = (scope, except.as_ref());
                return self.could_serve(share, *root, files, progress).then(FileMarks::new);
            }
        };
        let (plain, marked) = (Mutex::new(HashSet::new()), Mutex::new(FileMarks::new()));
        let folders = Mutex::new(HashMap::<Arc<Path>, Option<PathBuf>>::new());
        // Another device's store may be in reach, and that device may be about to empty it.
        let is_in_no_store = |path: &SharePath, copy: &FileCopy| {
            let (folder, mut folders) = (&copy.spot.site.folder, folders.lock());
            let now = folders.entry(folder.clone()).or_insert_with(|| folder.canonicalize().ok());
            let Some(place) = now.as_ref().map(|it| it.join(copy.on_disk(path))) else {
                return false;
            };
            let mut plain = plain.lock();
            let new = place.ancestors().skip(1).take_while(|it| !plain.contains(*it));
            let new = Vec::from_iter(new.map(Path::to_owned));
            let is_plain = !new.iter().any(|it| stores.contains(it) || has_stores(it));
            plain.extend(new.into_iter().filter(|_| is_plain));
            is_plain
        };
        if let Check::Held { scope, .. } = check {
            let is_held = self.holds_within(share, root, scope, |path, copy| {
                (copy.is_within(&stores[1], &[]) || is_in_no_store(path, copy))
                    && copy.is_untouched(path)
                    && goes_on()
            });
            return is_held.then(FileMarks::new);
        }
        // Nobody has synced a folder that was only shared. One sync of its whole disk would also wait
        // for other programs' writes, with no sign of progress.
        let is_synced = |file: &File| durable::sync_folder(file).is_ok() && goes_on();
        // Its times do not matter, as all of it is read.
        let is_outside = |path: &SharePath, copy: &FileCopy| {
            let is_there =
                |it: Status| it.kind == FileType::RegularFile && it.size == copy.entry.size;
            let is_good = |file: &File| Status::of(file).is_ok_and(is_there) && is_synced(file);
            let file = copy.open(path).ok().filter(|it| is_in_no_store(path, copy) && is_good(it));
            let mark = file.as_ref().and_then(marks::of_file);
            marked.lock().extend(mark);
            mark.is_some()
        };
        let is_whole = self.holds_within(share, root, &Scope::everything(), is_outside)
            && stored()?.is_disjoint(&marked.lock())
            && plain.lock().iter().flat_map(File::open).all(|folder| is_synced(&folder))
            && self.rehash(share, root, Pass::Fast, |_| progress()) == Ok(0)
            && goes_on();
        is_whole.then(|| marked.into_inner())
    }

    /// Reads the version's copies from their disks, past the page cache, and withdraws those that
    /// fail. Returns how many failures it found.
    ///
    /// `after_read` is given the bytes of each read. It may sleep, or end the pass.
    pub fn rehash(
        &self,
        share: ShareId,
        root: Hash,
        pass: Pass,
        after_read: impl Fn(u64) -> ControlFlow<()> + Sync,
    ) -> Result<u64, Refusal> {
        let (threads, start) = pass.threads_and_start();
        let (version, failures) = (self.bound_version(share, root)?, AtomicU64::new(0));
        let parts = version.files(start, |_, _| true).flat_map(|file| parts_of(file, start));
        let check = |part: Result<Part, Fault>| {
            let part = part.map_err(|fault| {
                problems::withdraw(&version.share_dir, root, &SharePath::root(), (0, 0), &fault);
                failures.fetch_add(1, Relaxed);
                Ended::Early
            })?;
            if let Some((blocks, fault)) = part.check(&version, &after_read)? {
                failures.fetch_add(1, Relaxed);
                self.withdraw_copy(share, &version, &part, blocks.range(), &fault)
                    .map_err(|error| Ended::Failed(error.into()))?;
            }
            Ok(())
        };
        match on_own_threads(threads, || parts.par_bridge().try_for_each(check)) {
            Ok(()) | Err(Ended::Early) => Ok(failures.into_inner()),
            Err(Ended::Failed(refusal)) => Err(refusal),
        }
    }

    /// A pass can take days. So the note goes to the version that is the newest now, and only if
    /// that still relies on this copy.
    fn withdraw_copy(
        &self,
        share: ShareId,
        version: &StoredVersion,
        Part { path, copy, .. }: &Part,
        range: (u64, u32),
        fault: &Fault,
    ) -> Result<(), LibraryError> {
        // The cache may still have the right bytes, which would make the note look out of date.
        copy.open(path).and_then(|file| durable::settle(&file)).ok();
        // Whoever holds the lock is about to clear the notes that it started with, and any others.
        let _alone = version.share_dir.lock()?;
        let newest = self.layout.newest(share).ok().flatten().unwrap_or(version.root);
        if self
            .bound_version(share, newest)?
            .copy_of(path)
            .ok()
            .flatten()
            .is_some_and(|it| it.spot == copy.spot)
        {
            problems::record(&version.share_dir, newest, path, range, fault)
                .map_err(LibraryError::store(&version.share_dir.withdrawn()))?;
        }
        Ok(())
    }
}

/// Why a pass did not reach its end.
enum Ended {
    Early,
    Failed(Refusal),
}

/// Some bytes of one copy.
struct Part {
    path: SharePath,
    copy: FileCopy,
    bytes: Range<u64>,
}

impl Part {
    /// The first read that fails, and why it does.
    fn check(
        &self,
        version: &StoredVersion,
        after_read: impl Fn(u64) -> ControlFlow<()>,
    ) -> Result<Option<(Blocks, Fault)>, Ended> {
        let (mut file, mut scratch) = (None, Vec::new());
        for offset in self.bytes.clone().step_by(READ_BYTES as usize) {
            let Some(blocks) = Blocks::touched_by(self.copy.entry, offset, READ_BYTES) else {
                break;
            };
            let opened =
                file.take().map_or_else(|| ServedFile::open(version, &self.copy, &self.path), Ok);
            let read = opened.and_then(|opened| file.insert(opened).check(&blocks, &mut scratch));
            if after_read(blocks.wanted.len() as u64).is_break() {
                return Err(Ended::Early);
            }
            match read {
                Ok(()) => {}
                // Such as a lack of descriptors, which says nothing against the copy.
                Err(Fault::Unserved(why)) => {
                    return Err(Ended::Failed(Refusal::Unavailable(why.to_string())));
                }
                Err(fault) => return Ok(Some((blocks, fault))),
            }
        }
        Ok(None)
    }
}

/// The parts of a file, if this device has a copy.
fn parts_of(
    file: Result<(SharePath, Option<FileCopy>), Fault>,
    start: u64,
) -> Vec<Result<Part, Fault>> {
    let (path, copy) = match file {
        Ok((path, Some(copy))) => (path, copy),
        Ok((_, None)) => return Vec::new(),
        Err(fault) => return vec![Err(fault)],
    };
    let parts = copy.entry.size.div_ceil(PART_BYTES);
    let part = |number: u64| {
        let offset = (start % parts + number) % parts * PART_BYTES;
        Ok(Part { path: path.clone(), copy: copy.clone(), bytes: offset..offset + PART_BYTES })
    };
    (0..parts).map(part).collect()
}
