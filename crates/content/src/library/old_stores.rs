//! Turns the files of a store from release 0.5 or earlier into objects. Such a store has a folder for
//! each version, with the files that were fetched for it under their paths in the share.
//!
//! Each file is entered in the inventory and then renamed. A read tries the inventory's place and the
//! one that the version's record names, so a kill at any step leaves every file served.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use countdown_host::{deep, durable};
use countdown_model::Hash;

use super::LibraryError;
use super::copy::{FileCopy, Spot};
use super::disk::Status;
use super::inventory::{Hashes, OBJECTS, object_path};
use super::lacking::Mirrored;
use super::stored_version::StoredVersion;
use crate::FileEntry;

/// The files that share one sync of the inventory.
const BATCH_FILES: usize = 16_384;

/// The files in a store that the versions' own records name.
pub struct OldFiles(HashMap<PathBuf, FileCopy>);

impl OldFiles {
    pub fn places(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.keys()
    }

    /// The hash that a record has for the file.
    pub fn recorded(&self, place: &Path) -> Option<Hash> {
        Some(self.0.get(place)?.entry.hash)
    }
}

impl Mirrored<'_> {
    /// Reads every record of the share, bound or not.
    pub fn old_files(&self) -> Result<OldFiles, LibraryError> {
        let (mut seen, mut all) = (HashSet::new(), HashMap::new());
        let roots = self.share_dir.versions()?.into_iter();
        for version in roots.flat_map(|root| StoredVersion::all_records(&self.share_dir, root)) {
            let files = version.files(0, |_, it| it.may_have_copies() && it.is_new(&mut seen));
            let copies = files.flatten().filter_map(|(path, _, copy)| Some((path, copy?)));
            let stored = copies.filter(|(_, copy)| copy.is_within(&self.store, &[]));
            all.extend(stored.map(|(path, copy)| (copy.place(&path), copy)));
        }
        Ok(OldFiles(all))
    }

    /// Renames each of `files` to the object of its hash. `progress` is given the bytes that had to be
    /// hashed. A file that cannot be read stays where it is.
    pub fn move_in(
        &self,
        files: &[PathBuf],
        old: &OldFiles,
        progress: &dyn Fn(u64),
    ) -> Result<(), LibraryError> {
        let objects = self.store.join(OBJECTS);
        let failed = |error| LibraryError::store::<io::Error>(&objects)(error);
        for batch in files.chunks(BATCH_FILES) {
            let _alone = self.share_dir.lock()?;
            let (mut moves, mut copies, mut taken) = (Vec::new(), Vec::new(), Hashes::default());
            for file in batch {
                let place = |hash| objects.join(object_path(hash).as_str());
                // Rot leaves a stamp as it was, so only hashing lets a file take another's place.
                let is_free = |hash| !taken.contains(hash) && !place(hash).exists();
                let Ok((hash, copy)) = self.identify(file, old.0.get(file), is_free, progress)
                else {
                    continue;
                };
                fs::create_dir_all(place(hash).with_file_name("")).map_err(failed)?;
                taken.insert(hash);
                moves.push((file, place(hash)));
                copies.extend(copy);
            }
            if moves.is_empty() {
                continue;
            }
            durable::sync_path(&objects).map_err(failed)?;
            self.share_dir.inventory.add(&copies)?;
            for (file, object) in &moves {
                deep::rename(file, object).map_err(failed)?;
                // Renaming a file to another of its own names leaves both.
                deep::remove_file(file).ok();
            }
            for folder in HashSet::<&Path>::from_iter(moves.iter().filter_map(|it| it.1.parent())) {
                deep::open(folder).and_then(|it| durable::sync_folder(&it)).map_err(failed)?;
            }
        }
        Ok(())
    }

    /// The file's hash, and its copy as an object if the library has a tree for that hash.
    fn identify(
        &self,
        file: &Path,
        recorded: Option<&FileCopy>,
        is_free: impl Fn(Hash) -> bool,
        progress: &dyn Fn(u64),
    ) -> io::Result<(Hash, Option<FileCopy>)> {
        let file = deep::open(file)?;
        let status = Status::of(&file)?;
        let believed =
            recorded.filter(|it| status.is_stamped(it.spot.stamp) && is_free(it.entry.hash));
        let entry = match believed {
            Some(copy) => copy.entry,
            None => durable::settle(&file).and_then(|()| FileEntry::of_file(&file, status.size))?,
        };
        progress(if believed.is_some() { 1 } else { status.size });
        // A damaged file may be the best that is left, so it stays where a good copy would replace it.
        if let Some(own) =
            recorded.map(|it| it.entry.hash).filter(|it| *it != entry.hash && is_free(*it))
        {
            return Ok((own, None));
        }
        let known = recorded.filter(|it| it.entry.content() == entry.content()).cloned();
        let (site, stamp) = (self.share_dir.inventory.object(entry.hash), status.linkable_stamp);
        let known = known.or_else(|| self.share_dir.inventory.last_known(entry));
        Ok((entry.hash, known.map(|it| FileCopy { entry, spot: Spot { site, stamp, ..it.spot } })))
    }
}
