//! Finds the copies that any version of a share has of some bytes, whatever their names.

use std::collections::{BTreeMap, HashSet};

use countdown_model::{Hash, SharePath};

use super::copy::FileCopy;
use super::stored_folder::Place;
use super::stored_version::StoredVersion;
use crate::FileEntry;

/// Which bytes a device has ever had a copy of, so that new ones need no search. Each stored folder
/// is read once. It may know of copies that are gone.
#[derive(Default)]
pub(super) struct Contents {
    read: HashSet<Place>,
    prefixes: HashSet<u64>,
}

impl Contents {
    /// The copies in `versions` that once had the bytes of `files`. Their stamps prove nothing: one
    /// that was found to be rotten is dropped only from the version that it was read under.
    pub fn find<'a, V: Iterator<Item = StoredVersion>>(
        &mut self,
        versions: impl Fn() -> V,
        files: impl Iterator<Item = &'a FileEntry>,
    ) -> Vec<(SharePath, FileCopy)> {
        each_copy(versions(), &mut self.read, |_, copy| {
            self.prefixes.insert(prefix(copy.entry.hash));
        });
        let known = files.filter(|file| self.prefixes.contains(&prefix(file.hash)));
        let wanted: HashSet<_> = known.map(FileEntry::content).collect();
        let mut copies = BTreeMap::new();
        if !wanted.is_empty() {
            each_copy(versions(), &mut HashSet::new(), |path, copy| {
                if wanted.contains(&copy.entry.content()) {
                    copies.insert(copy.place(&path), (path, copy));
                }
            });
        }
        copies.into_values().collect()
    }
}

/// Skips the folders in `read`, and adds the others to it.
fn each_copy(
    versions: impl Iterator<Item = StoredVersion>,
    read: &mut HashSet<Place>,
    mut take: impl FnMut(SharePath, FileCopy),
) {
    for version in versions {
        let files =
            version.files(0, |_, address| address.may_have_copies() && address.is_new(read));
        for (path, copy) in files.flatten().filter_map(|(path, copy)| Some((path, copy?))) {
            take(path, copy);
        }
    }
}

fn prefix(hash: Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|byte| hash.0[byte]))
}
