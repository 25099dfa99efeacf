//! Sharing a folder, and adopting a copy of someone else's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use countdown_host::durable;
use countdown_model::command::Version;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};
use rayon::iter::Either;
use rayon::prelude::*;

use super::disk::Tree;
use super::hashing::Hasher;
use super::layout::ShareDir;
use super::scan::{Item, Scan, Scanner};
use super::stored_version::{FileCopy, StoredVersion};
use super::{
    Adopted, Library, LibraryError, Loss, Origin, Progress, Shared, on_own_threads, problems,
    shrink,
};
use crate::{FileEntry, Manifest};

impl Library {
    /// Makes a version of what `folder` now holds, hashing only what is new, changed or withdrawn.
    /// An unchanged folder gives the same root again. Publish the version, then [`Self::bind`] it.
    ///
    /// `progress` is called often, from many threads. Nothing in `folder` is written.
    pub fn share(
        &self,
        name: &Name,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Shared, LibraryError> {
        self.share_if(name, folder, progress, None, |_| Ok(()))
    }

    /// Like [`Self::share`], but first asks `accept` if the folder has lost so much of `newest`
    /// that a disk may be missing. If it refuses, nothing is hashed and the library stays as it was.
    pub fn share_if(
        &self,
        name: &Name,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
        newest: Option<Version>,
        accept: impl FnOnce(Loss) -> Result<(), Refusal>,
    ) -> Result<Shared, LibraryError> {
        let run = Run::start(self, name, folder.as_ref())?;
        if self.layout.lies_within(&run.folder) {
            return Err(LibraryError::HoldsLibrary(run.folder.to_path_buf()));
        }
        let scan = run.scan(None)?;
        if let Some(newest) = newest {
            shrink::loss(&run.share_dir, newest, &scan)?.map_or(Ok(()), accept)?;
        }
        shrink::note_mounts(&run.share_dir, &scan)?;
        let Scan { files, folders, left_out, .. } = scan;
        let (copies, hashed_bytes) = run.hash(files, &progress, Origin::Owner, |_| false)?;
        let key = blake3::keyed_hash(&self.key, name.as_str().as_bytes());
        let rows = copies.iter().map(|(path, copy)| (path.clone(), copy.entry));
        let manifest = Manifest::build(key.as_bytes(), rows, folders)?;
        run.finish(&manifest, &copies)?;
        // Freeing a million paths takes a quarter of a second.
        rayon::spawn(|| drop(copies));
        Ok(Shared { version: manifest.version(), left_out, hashed_bytes })
    }

    /// Serves, as `share`, those files of `manifest` in `scope` that this device has intact.
    ///
    /// It adds to what is held: a file that this version or the share's newest already has at the
    /// same path, untouched on disk, stays where it is and is not hashed. The others are looked for
    /// in `folder`, under their own paths. Fetch what is missing, then call this again. Whatever is
    /// served is on disk.
    pub fn adopt(
        &self,
        name: &Name,
        share: ShareId,
        manifest: &Manifest,
        scope: &Scope,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Adopted, LibraryError> {
        let run = Run::start(self, name, folder.as_ref())?;
        on_own_threads(0, || self.take_up(run, share, manifest, scope, Origin::Unknown, &progress))
    }

    /// Like [`Self::adopt`], for a folder that only downloads write to. Its files are known to be on
    /// disk, so they are hashed from the page cache.
    pub fn adopt_downloads(
        &self,
        name: &Name,
        share: ShareId,
        manifest: &Manifest,
        scope: &Scope,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Adopted, LibraryError> {
        let run = Run::start(self, name, folder.as_ref())?;
        on_own_threads(0, || self.take_up(run, share, manifest, scope, Origin::Download, &progress))
    }

    fn take_up(
        &self,
        run: Run,
        share: ShareId,
        manifest: &Manifest,
        scope: &Scope,
        origin: Origin,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<Adopted, LibraryError> {
        let name = &run.share_dir.name;
        let roots = [Some(manifest.root()), self.layout.newest(share)?].into_iter().flatten();
        let is_bound = |root: &Hash| matches!(self.layout.bound(share, *root), Ok(Some(share_dir)) if share_dir.name == *name);
        let earlier: Vec<StoredVersion> =
            roots.filter(is_bound).filter_map(|root| run.version(root)).collect();
        let wanted: Vec<_> = manifest.entries(scope).collect();
        let (mut copies, mut missing): (Copies, BTreeMap<_, _>) = wanted
            .into_par_iter()
            .filter_map(|(path, kind)| Some((path, kind.file()?)))
            .partition_map(|(path, entry)| match run.untouched(&earlier, &path, entry) {
                Some(copy) => Either::Left((path, copy)),
                None => Either::Right((path, entry)),
            });

        let mut files = run.scan(Some(scope))?.files;
        files.retain(|item| {
            missing.get(&item.path).is_some_and(|entry| entry.size == item.status.size)
        });
        let is_missing = |error: &LibraryError| match error {
            LibraryError::Unreadable { cause, .. } => durable::is_lost(cause),
            error => matches!(error, LibraryError::Changed(_)),
        };
        run.sync_names(&files)?;
        for (path, copy) in run.hash(files, progress, origin, is_missing)?.0 {
            if missing.get(&path) == Some(&copy.entry) {
                missing.remove(&path);
                copies.push((path, copy));
            }
        }
        run.finish(manifest, &copies)?;
        self.bind(name, manifest.root(), share)?;
        let bytes = copies.iter().map(|(_, copy)| copy.entry.size).sum();
        Ok(Adopted { files: copies.len() as u64, bytes, missing: missing.into_iter().collect() })
    }
}

type Copies = Vec<(SharePath, FileCopy)>;

/// One pass over a folder, alone in its share's directory.
struct Run {
    share_dir: ShareDir,
    folder: Arc<Path>,
    tree: Tree,
    packs: Vec<u32>,
    /// Files that were withdrawn. Rot leaves a stamp as it was, so theirs are not believed.
    suspects: BTreeSet<SharePath>,
    _lock: File,
}

impl Run {
    fn start(library: &Library, name: &Name, folder: &Path) -> Result<Self, LibraryError> {
        let folder = folder.canonicalize().map_err(LibraryError::unreadable(folder))?;
        let tree = Tree::open(&folder).map_err(LibraryError::unreadable(&folder))?;
        let share_dir = library.layout.share_dir(name);
        let _lock = share_dir.lock()?;
        let suspects =
            problems::list(&share_dir)?.into_iter().map(|note| note.problem.path).collect();
        Ok(Self {
            packs: share_dir.packs()?,
            share_dir,
            folder: folder.into(),
            tree,
            suspects,
            _lock,
        })
    }

    fn scan(&self, only: Option<&Scope>) -> Result<Scan, LibraryError> {
        Scanner { folder: &self.folder, tree: &self.tree, only }.run()
    }

    /// Makes the names of `files` durable. Whoever made them may have been killed before it could.
    fn sync_names(&self, files: &[Item]) -> Result<(), LibraryError> {
        if files.is_empty() {
            return Ok(());
        }
        durable::sync_path(&self.folder).map_err(LibraryError::unreadable(&self.folder))?;
        let paths = files.iter().map(Item::on_disk);
        let above = paths.flat_map(|path| path.match_indices('/').map(|(at, _)| &path[..at]));
        above.collect::<BTreeSet<_>>().into_par_iter().try_for_each(|folder| {
            let synced = self.tree.entry(folder).and_then(|folder| durable::sync_folder(&folder));
            synced.map_err(LibraryError::unreadable(&self.folder.join(folder)))
        })
    }

    /// The copies of `files`, and how many bytes had to be hashed.
    fn hash(
        &self,
        files: Vec<Item>,
        progress: &(dyn Fn(Progress) + Sync),
        origin: Origin,
        tolerated: fn(&LibraryError) -> bool,
    ) -> Result<(Copies, u64), LibraryError> {
        let latest = self.share_dir.latest().ok().flatten().and_then(|root| self.version(root));
        let unchanged = |item: &Item| {
            let copy = self.trusted(latest.as_ref()?, &item.path)?;
            let copy =
                FileCopy { folder: self.folder.clone(), spelling: item.spelling.clone(), ..copy };
            (copy.stamp == item.status.stamp).then_some(copy)
        };
        let mut files: Vec<_> = files.into_par_iter().map(|item| (item, None)).collect();
        files.par_iter_mut().for_each(|(item, copy)| *copy = unchanged(item));
        drop(latest);
        let pack = self.packs.last().map_or(0, |last| last.saturating_add(1));
        let hasher = Hasher::new(&self.share_dir, pack, &self.folder, &self.tree, progress)?;
        let hashed = hasher.run(&mut files, origin, tolerated)?;
        Ok((
            files.into_iter().filter_map(|(item, copy)| Some((item.path, copy?))).collect(),
            hashed,
        ))
    }

    fn finish(&self, manifest: &Manifest, copies: &Copies) -> Result<(), LibraryError> {
        StoredVersion::write(&self.share_dir, manifest, copies)
            .map_err(LibraryError::store(&self.share_dir.version(manifest.root())))?;
        self.share_dir.set_latest(manifest.root())?;
        durable::sync_path(&self.share_dir.dir)
            .map_err(LibraryError::store(&self.share_dir.dir))?;
        problems::clear(&self.share_dir)
    }

    /// What an earlier run learned. Whatever part of it cannot be read is simply hashed again.
    fn version(&self, root: Hash) -> Option<StoredVersion> {
        StoredVersion::open(self.share_dir.clone(), root).ok()
    }

    /// The copy in `version`, unless there is a reason to doubt it or its tree.
    fn trusted(&self, version: &StoredVersion, path: &SharePath) -> Option<FileCopy> {
        let copy = version.copy_of(path).ok()??;
        (copy.has_tree(&self.packs) && !self.suspects.contains(path)).then_some(copy)
    }

    /// A trusted copy of `entry` that is still on disk as it was, wherever that is.
    fn untouched(
        &self,
        versions: &[StoredVersion],
        path: &SharePath,
        entry: FileEntry,
    ) -> Option<FileCopy> {
        versions
            .iter()
            .filter_map(|version| self.trusted(version, path))
            .find(|copy| copy.entry == entry && copy.is_untouched(path))
    }
}
