//! Looks on disk for the files that a mirror lacks, and hashes what may be them.

use std::collections::{BTreeSet, HashSet};

use countdown_host::durable;
use countdown_model::{Scope, SharePath};
use rayon::prelude::*;

use super::copy::FileCopy;
use super::disk::blames_the_path;
use super::hashing::Job;
use super::run::Run;
use super::scan::{Item, Scanner};
use super::{Excludes, LibraryError, Origin, Progress};
use crate::FileEntry;

const MAX_SOUGHT: usize = 1_000;

/// A file that has no copy yet, with its place in the caller's list of folders.
pub(super) struct Lack {
    pub path: SharePath,
    pub entry: FileEntry,
    pub folder: u32,
    pub row: u32,
}

type Copies = Vec<(SharePath, FileCopy)>;

#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    run: &'a Run,
    scope: &'a Scope,
    origin: Origin,
    progress: &'a (dyn Fn(Progress) + Sync),
    /// What earlier calls have hashed.
    files: u64,
    bytes: u64,
}

impl<'a> Search<'a> {
    pub fn new(
        run: &'a Run,
        scope: &'a Scope,
        origin: Origin,
        progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Self {
        Self { run, scope, origin, progress, files: 0, bytes: 0 }
    }

    /// The files in the run's folder that have the path and size of one of the sorted `missing`.
    pub fn in_folder(&mut self, missing: &[Lack]) -> Result<Copies, LibraryError> {
        if missing.is_empty() {
            return Ok(Copies::new());
        }
        let (run, paths) = (self.run, || missing.iter().map(|lack| &lack.path));
        // Looking for a few files by name spares a look at all the others in their folders.
        let few = (missing.len() <= MAX_SOUGHT).then(|| paths().cloned().collect());
        let few = few.and_then(|paths| Scope::new(paths, Vec::new()).ok());
        let (only, excludes) = (few.as_ref().unwrap_or(self.scope), &Excludes::default());
        let on_the_way: HashSet<&str> = paths().flat_map(SharePath::lineage).collect();
        let scan = Scanner { folder: &run.folder, tree: &run.tree, only, excludes }
            .run_within(|folder| on_the_way.contains(folder.as_str()))?;
        let is_wanted = |item: &Item| {
            let at = missing.binary_search_by(|lack| lack.path.cmp(&item.path));
            item.is_file() && at.is_ok_and(|at| missing[at].entry.size == item.status.size)
        };
        let items = scan.folders.into_iter().flat_map(|folder| folder.items);
        let mut files: Vec<_> = items.filter(is_wanted).collect();
        sync_names(run, &files)?;
        if let Some(latest) = run.latest() {
            run.recognise(&mut files.iter_mut().collect::<Vec<_>>(), &latest);
        }
        let unknown = files.iter_mut().filter(|item| item.copy.is_none());
        self.hash(unknown.map(|item| Job { site: &run.site, tree: Some(&run.tree), item }))?;
        Ok(copies_of(files))
    }

    /// What `copies`, which other versions have, hold now.
    pub fn elsewhere(&mut self, copies: Copies) -> Result<Copies, LibraryError> {
        let again = |(path, copy): (SharePath, FileCopy)| {
            let status = copy.status(&path).ok().filter(|it| it.size == copy.entry.size)?;
            let spelling = copy.spot.site.spelling.clone();
            Some((copy.spot.site, Item { path, spelling, status, link: None, copy: None }))
        };
        let (sites, mut files): (Vec<_>, Vec<_>) = copies.into_iter().filter_map(again).unzip();
        self.hash(sites.iter().zip(&mut files).map(|(site, item)| Job { site, tree: None, item }))?;
        Ok(copies_of(files))
    }

    fn hash<'b>(&mut self, jobs: impl Iterator<Item = Job<'b>>) -> Result<(), LibraryError> {
        let (jobs, Self { files, bytes, progress, .. }) = (Vec::from_iter(jobs), *self);
        if jobs.is_empty() {
            return Ok(());
        }
        let progress = |part: Progress| {
            progress(Progress {
                files: files + part.files,
                total_files: files + part.total_files,
                bytes: bytes + part.bytes,
                total_bytes: bytes + part.total_bytes,
                ..part
            });
        };
        self.files += jobs.len() as u64;
        let is_missing = |error: &_| durable::is_lost(error) || blames_the_path(error);
        self.bytes += self.run.hasher(self.origin, &progress)?.run(jobs, is_missing)?.0;
        Ok(())
    }
}

fn copies_of(files: Vec<Item>) -> Copies {
    files.into_iter().filter_map(|item| Some((item.path, *item.copy?))).collect()
}

/// Makes the names of `files` durable. Whoever made them may have been killed before it could.
fn sync_names(run: &Run, files: &[Item]) -> Result<(), LibraryError> {
    if files.is_empty() {
        return Ok(());
    }
    durable::sync_path(&run.folder).map_err(LibraryError::unreadable(&run.folder))?;
    let paths = files.iter().map(Item::on_disk);
    let above = paths.flat_map(|path| path.match_indices('/').map(|(at, _)| &path[..at]));
    above.collect::<BTreeSet<_>>().into_par_iter().try_for_each(|folder| {
        let synced = run.tree.entry(folder).and_then(|folder| durable::sync_folder(&folder));
        synced.map_err(LibraryError::unreadable(&run.folder.join(folder)))
    })
}
