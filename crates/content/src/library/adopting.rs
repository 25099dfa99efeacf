//! Looks on this device's disks for the files that a mirror lacks, and adds those that hash rightly
//! to its inventory.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_host::durable;
use countdown_model::{Name, Refusal, Scope, ShareId, SharePath};
use rayon::prelude::*;

use super::choice::AllOrdinaryNames;
use super::copy::{FileCopy, Site};
use super::disk::{Status, Tree, blames_the_path};
use super::hashing::{Hasher, Job};
use super::inventory::{DISTRUSTED, Hashes};
use super::lacking::{Files, Mirrored, Survey};
use super::layout::TREES;
use super::scan::{Item, Scanner};
use super::stored_version::StoredVersion;
use super::{Adopted, Library, LibraryError, Origin, Progress, on_threads_for};
use crate::{FileEntry, Manifest};

/// Looking for a file takes ten times the memory of knowing where it is.
const BATCH_FILES: usize = 4096;
/// Looking for this few files by name spares a look at all the others in their folders.
const MAX_SOUGHT: usize = 1_000;

/// Where [`Mirrored::take_in`] looks.
#[derive(Clone, Copy)]
pub enum Whence<'a> {
    /// At the objects that a download or a copy has just named. It has synced them, so they are hashed from the
    /// page cache.
    Downloaded,
    /// At the objects, whoever wrote them.
    Store,
    /// Where each file was when it was last hashed.
    LastPlace,
    /// In a folder of the user's, under each file's own path.
    Folder(&'a Path),
}

impl Library {
    /// Serves, as `share`, those files of `manifest` in `scope` that `folder` or an earlier one has
    /// intact. It does all at once what a mirror does in steps, through [`Self::mirrored`].
    pub fn adopt(
        &self,
        name: &Name,
        share: ShareId,
        manifest: &Manifest,
        scope: &Scope,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Adopted, LibraryError> {
        let (folder, root) = (folder.as_ref(), manifest.root());
        let adopted = folder.canonicalize().map_err(LibraryError::unreadable(folder))?;
        let mirrored = self.mirrored(name, share, vec![adopted])?;
        mirrored.take_notes()?;
        mirrored.record(manifest).and_then(|()| mirrored.set_newest(root))?;
        let goes_on = &|_| std::ops::ControlFlow::Continue(());
        let lacking = mirrored.lacking(root, scope, &mut Survey::default(), goes_on)?;
        let mut missing = lacking.ok_or(Refusal::NotHere)?;
        mirrored.take_in(&mut missing, Whence::LastPlace, &progress)?;
        mirrored.give_up_on(&missing)?;
        missing.retain(|(_, entry)| mirrored.place_of(*entry).is_none());
        mirrored.take_in(&mut missing, Whence::Folder(folder), &progress)?;
        let files = self.catalog(share, root)?.measure(scope)?.files - missing.len() as u64;
        Ok(Adopted { files, missing })
    }
}

impl Mirrored<'_> {
    /// Hashes what may be the sorted `lacking` files, and takes those out that now have a copy that
    /// counts. Whatever it adds is on disk.
    pub fn take_in(
        &self,
        lacking: &mut Files,
        whence: Whence,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<(), LibraryError> {
        let (mut found, mut before) = (Hashes::default(), Progress::default());
        for batch in lacking.chunks(BATCH_FILES) {
            let batch = Vec::from_iter(batch.iter().filter(|it| !found.contains(it.1.hash)));
            let progress = |part: Progress| progress(part.after(before));
            let _alone = self.share_dir.lock()?;
            let bytes = batch.iter().map(|it| it.1.size).fold(0, u64::saturating_add);
            let (copies, hashed) = on_threads_for(bytes, threads_for(&batch), || {
                let candidates = self.candidates(&batch, whence)?;
                self.hash(candidates, whence, &progress)
            })?;
            before = hashed.after(before);
            self.share_dir.inventory.add(&copies)?;
            self.share_dir.inventory.note_hashed(copies.iter().map(|it| it.entry.hash));
            found.extend(copies.iter().filter(|it| self.counts(it)).map(|it| it.entry.hash));
        }
        // An entry may give another file's hash a wrong size.
        lacking.retain(|(_, it)| !found.contains(it.hash) || self.place_of(*it).is_none());
        Ok(())
    }

    /// Stops serving the copies of `lacking` that have changed or gone. Call it after the last place
    /// where they may turn up: until then, reads find a file that has only got its proper name.
    pub fn give_up_on(&self, lacking: &Files) -> Result<(), LibraryError> {
        for batch in lacking.chunks(BATCH_FILES) {
            let _alone = self.share_dir.lock()?;
            let (inventory, packs) = (&self.share_dir.inventory, self.share_dir.tree_packs());
            // A delivered file may have got its name since it was looked for.
            let known = batch.iter().filter_map(|(path, entry)| {
                inventory.get(*entry).filter(|it| !it.has_got_name(path))
            });
            let lost =
                known.filter(|it| !packs.have_tree_of(it) || !it.is_untouched(&SharePath::root()));
            inventory.distrust(lost.collect());
        }
        Ok(())
    }

    /// Adds references to the files that the versions' own records name, where the inventory has no
    /// better copy. Such records are from this device's own publications, or from release 0.5.
    pub fn take_in_records(&self) -> Result<(), LibraryError> {
        let Self { library, share, share_dir, .. } = self;
        let _alone = share_dir.lock()?;
        let rank = |copy: &FileCopy| match copy.status(&SharePath::root()) {
            Ok(status) if status.is_stamped(copy.spot.stamp) => 2,
            status => u8::from(status.is_ok_and(|it| it.size == copy.entry.size)),
        };
        let (mut seen, mut better) = (HashSet::new(), HashMap::new());
        let records = library.versions(*share)?.into_iter();
        for version in records.flat_map(|root| StoredVersion::all_records(share_dir, root)) {
            let files = version.files(0, |_, it| it.may_have_copies() && it.is_new(&mut seen));
            for mut copy in files.flatten().filter_map(|it| Some(it.2?.spelled_out(&it.0))) {
                let known = better.get(&copy.entry.hash).cloned();
                let known = known.or_else(|| share_dir.inventory.last_known(copy.entry));
                if known.as_ref().is_some_and(|it| it.spot == copy.spot) {
                    continue;
                }
                let own = rank(&copy);
                // An adopted folder's disk may come back.
                let is_first = own > 0 || !copy.is_within(&self.store, &[]);
                if known.map_or(is_first, |known| own > 0 && own > rank(&known)) {
                    if own < 2 && !copy.is_staged() {
                        copy.spot.stamp = DISTRUSTED;
                    }
                    better.insert(copy.entry.hash, copy);
                }
            }
        }
        share_dir.inventory.note(&Vec::from_iter(better.into_values()));
        Ok(())
    }

    /// The files that are where one of `lacking` may be, and have its size.
    fn candidates(
        &self,
        lacking: &[&(SharePath, FileEntry)],
        whence: Whence,
    ) -> Result<Vec<Candidate>, LibraryError> {
        let (inventory, packs) = (&self.share_dir.inventory, self.share_dir.tree_packs());
        let site_of = |path: &SharePath, entry: FileEntry| {
            let object = inventory.object(entry.hash);
            let Whence::LastPlace = whence else { return Some(object) };
            let copy = inventory.last_known(entry)?;
            if copy.has_got_name(path) {
                return Some(copy.spot.site.spelled(Some(&copy.own_spelling(path))));
            }
            let is_sound = packs.have_tree_of(&copy) && copy.is_untouched(&SharePath::root());
            Some(copy.spot.site).filter(|site| !is_sound && *site != object)
        };
        let candidate = |&&(ref path, entry): &&(SharePath, FileEntry)| {
            let site = site_of(path, entry)?;
            let file = Tree::open(&site.folder).ok()?.entry(site.spelling.as_ref()?).ok()?;
            let status = Status::of(&file).ok().filter(|it| it.size == entry.size)?;
            let (path, spelling) = (path.clone(), site.spelling.clone());
            let item = Item { path, spelling, status, link: None, copy: None };
            Some(Candidate { site, item, entry })
        };
        if let Whence::Folder(folder) = whence {
            return in_folder(folder, lacking);
        }
        let (mut lacking, mut hashes) = (lacking.to_vec(), Hashes::default());
        lacking.retain(|(_, entry)| hashes.insert(entry.hash));
        Ok(lacking.par_iter().filter_map(candidate).collect())
    }

    /// The candidates that have the wanted bytes.
    fn hash(
        &self,
        mut candidates: Vec<Candidate>,
        whence: Whence,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<(Vec<FileCopy>, Progress), LibraryError> {
        if candidates.is_empty() {
            return Ok(Default::default());
        }
        sync_names(&candidates)?;
        let origin = match whence {
            Whence::Downloaded => Origin::Download,
            Whence::Store => Origin::Store,
            Whence::LastPlace | Whence::Folder(_) => Origin::Unknown,
        };
        let pack = self.share_dir.next_pack(&TREES)?;
        let jobs =
            candidates.iter_mut().map(|it| Job { site: &it.site, tree: None, item: &mut it.item });
        let is_missing = |error: &_| durable::is_lost(error) || blames_the_path(error);
        let (bytes, _) = Hasher::new(&self.share_dir, pack, origin, progress)?
            .run(jobs.collect(), is_missing)?;
        let hashed = Progress { files: candidates.len() as u64, bytes, ..Progress::default() };
        let if_right = |Candidate { item, entry, .. }| {
            let copy = item.copy.filter(|it| it.entry.content() == entry.content())?;
            Some(copy.spelled_out(&item.path))
        };
        Ok((candidates.into_iter().filter_map(if_right).collect(), hashed))
    }
}

/// A file on disk that may have the bytes of `entry`.
pub(super) struct Candidate {
    site: Arc<Site>,
    pub item: Item,
    entry: FileEntry,
}

/// Starting a thread for each core takes longer than hashing a few small files.
fn threads_for(files: &[&(SharePath, FileEntry)]) -> usize {
    let work = files.iter().map(|it| it.1.reads()).fold(0, u64::saturating_add);
    if work < 8 { work as usize } else { 0 }
}

/// `lacking` is sorted.
pub(super) fn in_folder(
    folder: &Path,
    lacking: &[&(SharePath, FileEntry)],
) -> Result<Vec<Candidate>, LibraryError> {
    let folder: PathBuf = folder.canonicalize().map_err(LibraryError::unreadable(folder))?;
    let tree = &Tree::open(&folder).map_err(LibraryError::unreadable(&folder))?;
    let paths = || lacking.iter().map(|(path, _)| path);
    let few = (lacking.len() <= MAX_SOUGHT).then(|| paths().cloned().collect());
    let few = few.and_then(|paths| Scope::new(paths, Vec::new()).ok());
    let (only, excludes) = (&few.unwrap_or_else(Scope::everything), &AllOrdinaryNames);
    let on_the_way: HashSet<&str> = paths().flat_map(SharePath::lineage).collect();
    let scan = Scanner { folder: &folder, tree, only, excludes }
        .run_within(|folder| on_the_way.contains(folder.as_str()))?;
    let site = Site::new(folder.into());
    let candidate = |item: Item| {
        let (_, entry) = *lacking[lacking.binary_search_by(|it| it.0.cmp(&item.path)).ok()?];
        let fits = item.is_file() && entry.size == item.status.size;
        fits.then(|| Candidate { site: site.clone(), item, entry })
    };
    Ok(scan.folders.into_iter().flat_map(|folder| folder.items).filter_map(candidate).collect())
}

/// Makes the candidates' names durable. Whoever made them may have been killed before it could.
fn sync_names(candidates: &[Candidate]) -> Result<(), LibraryError> {
    let mut folders = BTreeSet::new();
    for Candidate { site, item, .. } in candidates {
        let above = item.on_disk().match_indices('/').map(|(at, _)| &item.on_disk()[..at]);
        folders.extend(above.chain([""]).map(|folder| (&*site.folder, folder)));
    }
    folders.into_par_iter().try_for_each(|(top, folder)| {
        let synced = match folder {
            "" => durable::sync_path(top),
            _ => Tree::open(top).and_then(|it| durable::sync_folder(&it.entry(folder)?)),
        };
        synced.map_err(LibraryError::unreadable(&top.join(folder)))
    })
}
