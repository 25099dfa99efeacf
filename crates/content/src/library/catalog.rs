//! Questions about a stored version that cost what their scope does, however large the share is.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::command::Version;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};

use super::copy::FileCopy;
use super::stored_folder::{Address, StoredFolder};
use super::stored_version::StoredVersion;
use super::{Library, LibraryError};
use crate::fault::Fault;
use crate::folder::Totals;
use crate::tree::{At, Node};
use crate::{FileEntry, Kind, Measure, Wait, survey};

/// A version's manifest, read from the library as it is needed. All methods wait for the disk.
pub struct Catalog(pub(super) Box<StoredVersion>);

impl Library {
    /// The catalog of a bound version. Refused as [`Refusal::NotHere`] if there is none.
    pub fn catalog(&self, share: ShareId, root: Hash) -> Result<Catalog, LibraryError> {
        self.bound_version(share, root).map(|version| Catalog(version.into()))
    }

    /// The catalog of a version that `share` has made, before it is bound.
    pub fn unbound_catalog(&self, name: &Name, root: Hash) -> Result<Catalog, LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let unusable = |fault| LibraryError::unusable(&share_dir.version(root), fault);
        Ok(Catalog(StoredVersion::open(share_dir.clone(), root).map_err(unusable)?.into()))
    }

    pub(super) fn bound_version(
        &self,
        share: ShareId,
        root: Hash,
    ) -> Result<StoredVersion, LibraryError> {
        let share_dir = self.layout.bound(share, root)?.ok_or(Refusal::NotHere)?;
        StoredVersion::open(share_dir.clone(), root)
            .map_err(|f| LibraryError::unusable(&share_dir.version(root), f))
    }

    /// The shares that versions of `name` are served as. Looks at every binding.
    pub fn shares_bound_to(&self, name: &Name) -> Result<BTreeSet<ShareId>, LibraryError> {
        let is_its = |&(share, root): &(ShareId, Hash)| {
            self.layout.bound(share, root).ok().flatten().is_some_and(|it| it.name == *name)
        };
        Ok(self.layout.bindings()?.into_iter().filter(is_its).map(|(share, _)| share).collect())
    }

    /// The shares that have a bound version. Looks at every binding.
    pub fn bound_shares(&self) -> Result<BTreeSet<ShareId>, LibraryError> {
        Ok(self.layout.bindings()?.into_iter().map(|(share, _)| share).collect())
    }

    /// The files on this device that the versions `roots` are served from, each as `select` gives it.
    /// `select` gets the top of a file's folder and the path in that. A file that has been saved again
    /// with other bytes is left out, and so is a version that this device lacks.
    pub fn served_files<T>(
        &self,
        share: ShareId,
        roots: &[Hash],
        mut select: impl FnMut(&Arc<Path>, &Path) -> Option<T>,
    ) -> Vec<T> {
        let (mut read, mut selected) = (HashSet::new(), Vec::new());
        for version in roots.iter().flat_map(|root| self.bound_version(share, *root)) {
            for (path, copy) in copies_in(&version, |it| it.is_new(&mut read)) {
                let has_other_bytes = || -> io::Result<bool> {
                    let file = copy.open(&path)?;
                    let size = file.metadata()?.len();
                    Ok(size != copy.entry.size
                        || FileEntry::of_file(&file, size)?.hash != copy.entry.hash)
                };
                let is_replaced =
                    || copy.was_saved_again(&path) && has_other_bytes().unwrap_or(false);
                let chosen = select(&copy.spot.site.folder, copy.on_disk(&path).as_ref());
                selected.extend(chosen.filter(|_| !is_replaced()));
            }
        }
        selected
    }

    /// The version that was last bound to `share`, if any was.
    pub fn newest(&self, share: ShareId) -> Result<Option<Version>, LibraryError> {
        let version = |root| {
            let catalog = self.catalog(share, root)?;
            let Totals { files, bytes, .. } = catalog.told(catalog.0.totals())?;
            Ok(Version { root, files, bytes })
        };
        self.layout.newest(share)?.map(version).transpose()
    }
}

impl Catalog {
    /// See [`crate::Manifest::first_unmatched`].
    pub fn first_unmatched(&self, scope: &Scope) -> Result<Option<String>, LibraryError> {
        self.told(self.0.top(Wait::Yes).and_then(|top| survey::first_unmatched(top, scope)))
    }

    /// See [`crate::Manifest::measure`].
    pub fn measure(&self, scope: &Scope) -> Result<Measure, LibraryError> {
        self.told(self.0.top(Wait::Yes).and_then(|top| survey::measure(top, scope)))
    }

    /// What `path` is, if it exists. No link is followed.
    pub fn kind_of(&self, path: &SharePath) -> Result<Option<Kind>, LibraryError> {
        let found = self.told(self.0.top(Wait::Yes).and_then(|top| top.get(path)))?;
        Ok(found.map(|found| match found.at {
            At::Folder(folder) => Kind::Folder(folder.folder().modified),
            At::Leaf(target) => target.kind(),
        }))
    }

    /// All that `scope` shows, with the top folder.
    pub fn entries(&self, scope: &Scope) -> Result<BTreeMap<SharePath, Kind>, LibraryError> {
        let top = self.told(self.0.top(Wait::Yes))?;
        let mut all = BTreeMap::from([(SharePath::root(), Kind::Folder(top.folder().modified))]);
        for visit in top.walk(scope) {
            let shown = self.told(visit)?.shown.into_iter();
            all.extend(shown.map(|(path, row)| (path, row.target.kind())));
        }
        Ok(all)
    }

    /// Whether a holder of `scope` gets all of the version, with its links and empty folders.
    pub fn is_within(&self, scope: &Scope) -> Result<bool, LibraryError> {
        let is_shown =
            |(path, kind): (&SharePath, &Kind)| scope.shows(path, matches!(kind, Kind::Folder(_)));
        Ok(self.entries(&Scope::everything())?.iter().all(is_shown))
    }

    /// What `make` makes of each file in `scope`.
    pub fn files<T>(
        &self,
        scope: &Scope,
        make: impl Fn(SharePath, crate::FileEntry) -> T,
    ) -> Result<Vec<T>, LibraryError> {
        let mut all = Vec::new();
        for file in self.0.files(0, |path, _| scope.reveals(path)) {
            let (path, entry, _) = self.told(file)?;
            all.extend(scope.covers(&path).then(|| make(path, entry)));
        }
        Ok(all)
    }

    /// Where this device has shared the file `path` from, if it has.
    pub fn place_of(&self, path: &SharePath) -> Result<Option<PathBuf>, LibraryError> {
        Ok(self.told(self.0.copy_of(path))?.map(|copy| copy.place(path)))
    }

    /// The copies that this device has of the version's files: the top of each one's folder, and its
    /// path in that.
    pub fn copies(&self) -> impl Iterator<Item = (Arc<Path>, PathBuf)> {
        let copies = copies_in(&self.0, |_| true);
        copies.map(|(path, it)| (it.spot.site.folder.clone(), it.on_disk(&path).into()))
    }

    /// The folder at `path`, if there is one.
    pub fn stored_folder(&self, path: &SharePath) -> Result<Option<&StoredFolder>, LibraryError> {
        self.told(self.0.folder(path))
    }

    pub(super) fn told<T>(&self, result: Result<T, Fault>) -> Result<T, LibraryError> {
        result
            .map_err(|fault| LibraryError::unusable(&self.0.share_dir.version(self.0.root), fault))
    }
}

/// Every copy of the files in those folders of `version` that it `enters`.
fn copies_in<'a>(
    version: &'a StoredVersion,
    mut enters: impl FnMut(Address) -> bool + Send + 'a,
) -> impl Iterator<Item = (SharePath, FileCopy)> {
    version.share_dir.refresh().ok();
    let has_mirrored = !version.share_dir.inventory.is_empty();
    let files = version.files(0, move |_, it| (has_mirrored || it.may_have_copies()) && enters(it));
    files.flatten().flat_map(|(path, entry, own)| {
        version.copies(entry, own).map(move |copy| (path.clone(), copy))
    })
}
