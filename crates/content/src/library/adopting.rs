//! Finds the copies that a mirror has of someone else's files.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;

use countdown_host::durable;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};
use rayon::iter::Either;
use rayon::prelude::*;

use super::copy::FileCopy;
use super::disk::blames_the_path;
use super::hashing::Job;
use super::run::Run;
use super::scan::Item;
use super::stored_folder::{Below, FolderWriter, Held};
use super::stored_version::StoredVersion;
use super::{Adopted, Excludes, Library, LibraryError, Origin, Progress, on_own_threads, problems};
use crate::row::Target;
use crate::{FileEntry, Manifest};

const MAX_SOUGHT: usize = 1_000;

type Copies = HashMap<SharePath, FileCopy>;
type Missing = BTreeMap<SharePath, FileEntry>;
/// One sound copy of each content, with the path that it is the copy of.
type Found = HashMap<(u64, Hash), (SharePath, FileCopy)>;

/// What [`Library::take_up`] is to serve.
#[derive(Clone, Copy)]
pub struct Adoption<'a> {
    pub name: &'a Name,
    pub share: ShareId,
    pub manifest: &'a Manifest,
    pub scope: &'a Scope,
    /// Whether only downloads write to the folder. Its files are then known to be on disk, and are
    /// hashed from the page cache.
    pub is_downloaded: bool,
    /// Whether the version was replaced by the one that the library has as the newest.
    pub is_earlier: bool,
}

impl Library {
    /// Serves, as `share`, those files of `manifest` in `scope` that this device has intact.
    ///
    /// It adds to what is held: bytes that some version of the share has on disk, under any name,
    /// stay where they are, and are hashed only if they were touched or have a new name. The others are looked for in
    /// `folder`, under their own paths. Fetch what is missing, then call this again. Whatever is
    /// served is on disk. Folders that `manifest` leaves out are neither looked at nor counted.
    pub fn adopt(
        &self,
        name: &Name,
        share: ShareId,
        manifest: &Manifest,
        scope: &Scope,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Adopted, LibraryError> {
        let adoption =
            Adoption { name, share, manifest, scope, is_downloaded: false, is_earlier: false };
        self.take_up(adoption, folder, progress)
    }

    /// [`Self::adopt`], with all its choices.
    pub fn take_up(
        &self,
        adoption: Adoption,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Adopted, LibraryError> {
        let run = Run::start(self, adoption.name, folder.as_ref())?;
        on_own_threads(0, || self.find_and_store(run, adoption, &progress))
    }

    fn find_and_store(
        &self,
        run: Run,
        Adoption { name, share, manifest, scope, is_downloaded, is_earlier }: Adoption,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<Adopted, LibraryError> {
        let origin = if is_downloaded { Origin::Download } else { Origin::Unknown };
        let open = |root: Hash| {
            let bound = self.layout.bound(share, root).ok()?;
            bound.filter(|share_dir| share_dir.name == *name).and_then(|_| run.version(root))
        };
        let newest = self.layout.newest(share)?.filter(|newest| *newest != manifest.root());
        let earlier: Vec<_> =
            [manifest.root()].into_iter().chain(newest).filter_map(open).collect();
        let files = manifest.entries(scope).filter_map(|(path, it)| Some((path, it.kind.file()?)));
        let (mut copies, mut missing): (Copies, Missing) = files
            .collect::<Vec<_>>()
            .into_par_iter()
            .partition_map(|(path, entry)| match untouched(&run, &earlier, &path, entry) {
                Some(copy) => Either::Left((path, copy)),
                None => Either::Right((path, entry)),
            });
        if !missing.is_empty() {
            let (roots, mut found) = (self.layout.roots(share)?, Found::new());
            let contents = self.contents.lock().entry(share).or_default().clone();
            let versions = || roots.iter().copied().filter_map(open);
            let elsewhere = contents.lock().find(versions, missing.values());
            for item in hash(&run, scope, &missing, elsewhere, origin, progress)? {
                let Some(copy) = item.copy else { continue };
                if let Some(&entry) =
                    missing.get(&item.path).filter(|it| it.content() == copy.entry.content())
                {
                    missing.remove(&item.path);
                    copies.insert(item.path.clone(), FileCopy { entry, ..(*copy).clone() });
                }
                found.insert(copy.entry.content(), (item.path, *copy));
            }
            settle(&found, &mut missing, &mut copies);
        }
        let (files, bytes) = (copies.len() as u64, copies.values().map(|it| it.entry.size).sum());
        store(&run, manifest, copies, &earlier)?;
        if is_earlier {
            self.layout.bind_earlier(share, manifest.root(), name)?;
        } else {
            self.layout.bind(share, manifest.root(), name)?;
            // A withdrawn file may lie in a folder that was not looked at.
            if manifest.left_out(scope).next().is_none() {
                problems::clear(&run.share_dir)?;
            }
        }
        Ok(Adopted { files, bytes, missing: missing.into_iter().collect() })
    }
}

/// A trusted copy of `entry` at the same path, that is still on disk as it was.
fn untouched(
    run: &Run,
    versions: &[StoredVersion],
    path: &SharePath,
    entry: FileEntry,
) -> Option<FileCopy> {
    let mut copies = versions.iter().filter_map(|version| version.copy_of(path).ok()?);
    let copy = copies.find(|copy| {
        copy.entry.content() == entry.content() && run.trusts(path, copy) && copy.is_untouched(path)
    });
    copy.map(|copy| FileCopy { entry, ..copy })
}

/// Gives each missing file the copy of its bytes that was `found`.
fn settle(found: &Found, missing: &mut Missing, copies: &mut Copies) {
    missing.retain(|path, entry| {
        let Some((other, copy)) = found.get(&entry.content()) else { return true };
        copies.insert(path.clone(), copy.standing_for(other, path, *entry));
        false
    });
}

/// Hashes the files in the run's folder that have a missing file's path and size, and the
/// copies that are held `elsewhere`.
fn hash(
    run: &Run,
    scope: &Scope,
    missing: &Missing,
    elsewhere: Vec<(SharePath, FileCopy)>,
    origin: Origin,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Vec<Item>, LibraryError> {
    // Looking for a few files by name spares a scan of all the others.
    let few = (missing.len() <= MAX_SOUGHT).then(|| missing.keys().cloned().collect());
    let few = few.and_then(|paths| Scope::new(paths, Vec::new()).ok());
    let scope = few.as_ref().unwrap_or(scope);
    let items = run.scan(scope, &Excludes::default())?.folders.into_iter().flat_map(|it| it.items);
    let is_wanted = |item: &Item| {
        item.is_file() && missing.get(&item.path).is_some_and(|it| it.size == item.status.size)
    };
    let mut files: Vec<_> = items.filter(is_wanted).collect();
    sync_names(run, &files)?;
    if let Some(latest) = run.latest() {
        run.recognise(&mut files.iter_mut().collect::<Vec<_>>(), &latest);
    }
    let scanned: HashSet<_> = files.iter().map(|item| run.folder.join(item.on_disk())).collect();
    let again = |(path, copy): (SharePath, FileCopy)| {
        let status = copy.status(&path).ok().filter(|it| it.size == copy.entry.size)?;
        let is_new = !scanned.contains(&copy.place(&path));
        let item = Item {
            path,
            spelling: copy.spot.site.spelling.clone(),
            status,
            link: None,
            copy: None,
        };
        is_new.then_some((copy.spot.site.clone(), item))
    };
    let (sites, mut others): (Vec<_>, Vec<_>) = elsewhere.into_iter().filter_map(again).unzip();
    let unknown = files.iter_mut().filter(|item| item.copy.is_none());
    let here = unknown.map(|item| Job { site: &run.site, tree: Some(&run.tree), item });
    let there = sites.iter().zip(&mut others).map(|(site, item)| Job { site, tree: None, item });
    let is_missing = |error: &_| durable::is_lost(error) || blames_the_path(error);
    run.hasher(origin, progress)?.run(here.chain(there).collect(), is_missing)?;
    files.append(&mut others);
    Ok(files)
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

fn store(
    run: &Run,
    manifest: &Manifest,
    mut copies: Copies,
    earlier: &[StoredVersion],
) -> Result<(), LibraryError> {
    let (mut waiting, mut folders) = (vec![(SharePath::root(), &*manifest.top)], Vec::new());
    while let Some((path, subtree)) = waiting.pop() {
        for (position, below) in subtree.below.iter().filter(|(_, below)| !below.is_left_out) {
            waiting.push((path.join(&subtree.folder.rows[*position].name)?, below));
        }
        folders.push((path, &subtree.folder));
    }
    let (mut writer, mut done) = (FolderWriter::new(&run.share_dir)?, HashMap::new());
    for (path, folder) in folders.into_iter().rev() {
        let mut held = Vec::new();
        for row in &folder.rows {
            let path = path.join(&row.name)?;
            let Target::Folder(wanted) = &row.target else {
                held.push(copies.remove(&path).map_or(Held::Nothing, |copy| Held::File(copy.spot)));
                continue;
            };
            let left_out = || {
                let mut usable = earlier.iter().filter(|version| !version.is_in_format_1());
                usable.find_map(|version| version.address_if(&path, wanted))
            };
            let address = done.remove(&path).or_else(left_out).ok_or_else(|| {
                Refusal::Unavailable("an earlier version was deleted meanwhile; try again".into())
            })?;
            held.push(Held::Folder(Below::new(address)));
        }
        let earlier = earlier.first().and_then(|earlier| earlier.folder(&path).ok()?);
        done.insert(path, writer.add(folder, &held, earlier)?);
    }
    run.finish(writer, manifest.root(), done[&SharePath::root()])
}
