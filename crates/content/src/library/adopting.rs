//! Finds the copies that a mirror has of someone else's files.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};
use rayon::prelude::*;

use super::copy::{FileCopy, Spot};
use super::run::Run;
use super::searching::{Lack, Search};
use super::stored_folder::{Below, FolderWriter, Held};
use super::stored_version::StoredVersion;
use super::suspects::Suspects;
use super::{Adopted, Library, LibraryError, Origin, Progress, on_own_threads, problems};
use crate::folder::Folder;
use crate::row::Target;
use crate::{FileEntry, Manifest};

/// Folders are worked on in batches of about this many entries. Looking for a file takes ten times
/// the memory of knowing where it is.
const BATCH_ROWS: usize = 16_384;

/// One folder of the version, and what has been found of its files.
struct Findings<'a> {
    path: SharePath,
    folder: &'a Folder,
    /// By row.
    spots: Vec<Option<Spot>>,
    /// The rows whose copies this run has come upon.
    new: Vec<u32>,
}

/// A sound copy of each content, with the path that it is the copy of.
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
    /// If given, copies count only in the store and in these folders. A file in any other, such as one
    /// that this device has shared, is served for the time being and is named as missing.
    pub adopted: Option<&'a [PathBuf]>,
    /// Files to hash again, besides those that are withdrawn.
    pub suspects: &'a Suspects,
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
        let (is_downloaded, is_earlier, suspects) = (false, false, &Suspects::default());
        let adoption = Adoption {
            name,
            share,
            manifest,
            scope,
            is_downloaded,
            is_earlier,
            adopted: None,
            suspects,
        };
        self.take_up(adoption, folder, progress)
    }

    /// [`Self::adopt`], with all its choices.
    pub fn take_up(
        &self,
        adoption: Adoption,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Adopted, LibraryError> {
        let mut run = Run::start(self, adoption.name, folder.as_ref())?;
        run.suspects.add(adoption.suspects);
        on_own_threads(0, || self.find_and_store(run, adoption, &progress))
    }

    fn find_and_store(
        &self,
        run: Run,
        Adoption { name, share, manifest, scope, is_downloaded, is_earlier, adopted, .. }: Adoption,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<Adopted, LibraryError> {
        let origin = if is_downloaded { Origin::Download } else { Origin::Unknown };
        let open = |root: Hash| {
            let bound = self.layout.bound(share, root).ok()?;
            bound.filter(|share_dir| share_dir.name == *name).and_then(|_| run.version(root))
        };
        // A pointer that is damaged is written anew below.
        let newest = self.layout.newest(share).ok().flatten().filter(|it| *it != manifest.root());
        let store_dir = run.share_dir.store();
        let counts = |copy: &FileCopy| adopted.is_none_or(|it| copy.is_within(&store_dir, it));
        // After a publication of its own, the files that count are those of an earlier version.
        let was_mirrored = |root: &Hash| store_dir.join(root.to_string()).exists();
        let mut mirrored = Vec::new();
        if adopted.is_some() && newest.is_some_and(|newest| !was_mirrored(&newest)) {
            let others = self.versions(share)?.into_iter().filter(|it| *it != manifest.root());
            mirrored.extend(others.filter(was_mirrored).take(2));
        }
        let roots = Vec::from_iter([manifest.root()].into_iter().chain(newest).chain(mirrored));
        // Opened for each batch, as a version keeps every folder that it has loaded.
        let earlier = || Vec::from_iter(roots.iter().copied().filter_map(open));
        let mut search = Search::new(&run, scope, origin, progress);
        let (mut folders, mut missing, mut found) =
            (folders_of(manifest)?, Vec::new(), Found::new());
        for batch in batches(&folders) {
            let mut lacks = keep_untouched(&run, scope, &mut folders, batch, &earlier(), &counts)?;
            found.extend(settle(search.in_folder(&lacks)?, &mut lacks, &mut folders));
            missing.append(&mut lacks);
        }
        add_namesakes(&folders, &missing, &mut found)?;
        settle_by_content(&found, &mut missing, &mut folders);
        let mut strays = Vec::new();
        if !missing.is_empty() {
            let (roots, contents) =
                (self.layout.roots(share)?, self.contents.lock().entry(share).or_default().clone());
            let versions = || roots.iter().copied().filter_map(open);
            let elsewhere = contents.lock().find(versions, missing.iter().map(|it| &it.entry));
            let (elsewhere, others): (Vec<_>, Vec<_>) =
                elsewhere.into_iter().partition(|(_, copy)| counts(copy));
            strays.extend(others.iter().map(|(path, copy)| (copy.place(path), copy.entry)));
            missing.sort_unstable_by(|one, other| one.path.cmp(&other.path));
            found = settle(search.elsewhere(elsewhere)?, &mut missing, &mut folders);
            add_namesakes(&folders, &missing, &mut found)?;
            settle_by_content(&found, &mut missing, &mut folders);
        }
        let held = folders.iter().flat_map(|it| it.folder.rows.iter().zip(&it.spots));
        let sizes = held.filter_map(|(row, spot)| spot.as_ref().and(row.target.kind().file()));
        let (files, bytes) = sizes.fold((0, 0), |(files, bytes), it| (files + 1, bytes + it.size));
        for lacks in missing.chunks(BATCH_ROWS).filter(|_| !strays.is_empty()) {
            let earlier = earlier();
            for Lack { path, entry, folder, row } in lacks {
                folders[*folder as usize].spots[*row as usize] =
                    untouched(&run, &earlier, path, *entry, |_| true);
            }
        }
        store(&run, manifest.root(), folders, earlier)?;
        if missing.is_empty() {
            run.share_dir.clear_mirrored(manifest.root())?;
        }
        if is_earlier {
            self.layout.bind_earlier(share, manifest.root(), name)?;
        } else {
            self.layout.bind(share, manifest.root(), name)?;
            // A withdrawn file may lie in a folder that was not looked at.
            if manifest.left_out(scope).next().is_none() {
                problems::clear(&run.share_dir)?;
            }
        }
        let missing = missing.into_iter().map(|lack| (lack.path, lack.entry)).collect();
        Ok(Adopted { files, bytes, missing, strays })
    }
}

/// The folders that `manifest` does not leave out. Each precedes those in it.
fn folders_of(manifest: &Manifest) -> Result<Vec<Findings<'_>>, Refusal> {
    let (mut waiting, mut folders) = (vec![(SharePath::root(), &*manifest.top)], Vec::new());
    while let Some((path, subtree)) = waiting.pop() {
        let folder = &subtree.folder;
        for (position, below) in subtree.below.iter().filter(|(_, below)| !below.is_left_out) {
            waiting.push((path.join(&folder.rows[*position].name)?, below));
        }
        folders.push(Findings { path, folder, spots: vec![None; folder.rows.len()], new: vec![] });
    }
    Ok(folders)
}

fn batches(folders: &[Findings]) -> Vec<Range<usize>> {
    let (mut batches, mut start, mut rows) = (Vec::new(), 0, 0);
    for (at, findings) in folders.iter().enumerate() {
        rows += findings.spots.len();
        if rows >= BATCH_ROWS || at + 1 == folders.len() {
            batches.push(start..at + 1);
            (start, rows) = (at + 1, 0);
        }
    }
    batches
}

/// Gives the files in `batch` the copies that `earlier` versions have of them. Returns the other
/// files in `scope`, sorted by path.
fn keep_untouched(
    run: &Run,
    scope: &Scope,
    folders: &mut [Findings],
    batch: Range<usize>,
    earlier: &[StoredVersion],
    counts: &(dyn Fn(&FileCopy) -> bool + Sync),
) -> Result<Vec<Lack>, Refusal> {
    let mut files = Vec::new();
    for folder in batch {
        for (position, row) in folders[folder].folder.rows.iter().enumerate() {
            let Target::File(entry) = row.target else { continue };
            let path = folders[folder].path.join(&row.name)?;
            if scope.covers(&path) {
                files.push(Lack { path, entry, folder: folder as u32, row: position as u32 });
            }
        }
    }
    let look = |file: &Lack| untouched(run, earlier, &file.path, file.entry, counts);
    let mut spots = files.par_iter().map(look).collect::<Vec<_>>().into_iter();
    files.retain(|file| {
        let spot = &mut folders[file.folder as usize].spots[file.row as usize];
        *spot = spots.next().flatten();
        spot.is_none()
    });
    files.sort_unstable_by(|one, other| one.path.cmp(&other.path));
    Ok(files)
}

/// A trusted copy of `entry` at the same path, that is still on disk as it was.
fn untouched(
    run: &Run,
    versions: &[StoredVersion],
    path: &SharePath,
    entry: FileEntry,
    counts: impl Fn(&FileCopy) -> bool,
) -> Option<Spot> {
    let mut copies = versions.iter().filter_map(|version| version.copy_of(path).ok()?);
    let copy = copies.find(|copy| {
        copy.entry.content() == entry.content()
            && counts(copy)
            && run.trusts(path, copy)
            && copy.is_untouched(path)
    });
    copy.map(|copy| copy.spot)
}

/// Takes out of the sorted `missing` each file whose path has its bytes among `copies`. Returns the
/// other copies.
fn settle(
    copies: Vec<(SharePath, FileCopy)>,
    missing: &mut Vec<Lack>,
    folders: &mut [Findings],
) -> Found {
    let mut others = Found::new();
    for (path, copy) in copies {
        let lack = missing.binary_search_by(|it| it.path.cmp(&path)).ok().map(|at| &missing[at]);
        match lack.filter(|lack| lack.entry.content() == copy.entry.content()) {
            Some(lack) => {
                let findings = &mut folders[lack.folder as usize];
                findings.spots[lack.row as usize] = Some(copy.spot);
                findings.new.push(lack.row);
            }
            None => drop(others.insert(copy.entry.content(), (path, copy))),
        }
    }
    missing.retain(|lack| folders[lack.folder as usize].spots[lack.row as usize].is_none());
    others
}

/// Adds to `found` the new copies whose bytes a `missing` file has under another name.
fn add_namesakes(folders: &[Findings], missing: &[Lack], found: &mut Found) -> Result<(), Refusal> {
    if folders.iter().all(|findings| findings.new.is_empty()) {
        return Ok(());
    }
    let wanted: HashSet<_> = missing.iter().map(|lack| lack.entry.content()).collect();
    for Findings { path, folder, spots, new } in folders {
        for (row, spot) in new.iter().map(|&at| (&folder.rows[at as usize], &spots[at as usize])) {
            if let (&Target::File(entry), Some(spot)) = (&row.target, spot)
                && wanted.contains(&entry.content())
            {
                let copy = FileCopy { entry, spot: spot.clone() };
                found.insert(entry.content(), (path.join(&row.name)?, copy));
            }
        }
    }
    Ok(())
}

/// Gives each missing file the copy of its bytes that was `found`.
fn settle_by_content(found: &Found, missing: &mut Vec<Lack>, folders: &mut [Findings]) {
    missing.retain(|Lack { path, entry, folder, row }| {
        let Some((other, copy)) = found.get(&entry.content()) else { return true };
        let spot = copy.standing_for(other, path, *entry).spot;
        folders[*folder as usize].spots[*row as usize] = Some(spot);
        false
    });
}

fn store(
    run: &Run,
    root: Hash,
    mut folders: Vec<Findings>,
    earlier: impl Fn() -> Vec<StoredVersion>,
) -> Result<(), LibraryError> {
    let (mut writer, mut done) = (FolderWriter::new(&run.share_dir)?, HashMap::new());
    for batch in batches(&folders).into_iter().rev() {
        let earlier = earlier();
        for Findings { path, folder, spots, .. } in folders.drain(batch).rev() {
            let mut held = Vec::new();
            for (row, spot) in folder.rows.iter().zip(spots) {
                let Target::Folder(wanted) = &row.target else {
                    held.push(spot.map_or(Held::Nothing, Held::File));
                    continue;
                };
                let path = path.join(&row.name)?;
                let left_out = || {
                    let mut usable = earlier.iter().filter(|version| !version.is_in_format_1());
                    usable.find_map(|version| version.address_if(&path, wanted))
                };
                let address = done.remove(&path).or_else(left_out).ok_or_else(|| {
                    let why = "an earlier version was deleted meanwhile; try again";
                    Refusal::Unavailable(why.into())
                })?;
                held.push(Held::Folder(Below::new(address)));
            }
            let earlier = earlier.first().and_then(|earlier| earlier.folder(&path).ok()?);
            done.insert(path, writer.add(folder, &held, earlier)?);
        }
    }
    run.store(writer, root, done[&SharePath::root()])
}
