//! Stores a version's manifest for a mirror, and loads one, or just the part that is worked on.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};

use super::lacking::Mirrored;
use super::stored_folder::{Address, Below, FolderWriter, Held};
use super::stored_version::StoredVersion;
use super::{Library, LibraryError};
use crate::fault::Fault;
use crate::manifest::Subtree;
use crate::row::{Row, Target};
use crate::{Earlier, Manifest};

/// A version keeps every folder that it has loaded, so it is opened again after this many rows.
const ROWS_PER_OPENING: usize = 16_384;

impl Library {
    /// The whole manifest of a bound version. Refused as not here if there is none.
    pub fn manifest(&self, share: ShareId, root: Hash) -> Result<Manifest, LibraryError> {
        self.manifest_for(share, root, &Scope::everything(), None)
    }

    /// Like [`Self::manifest`], but leaves in the library what `scope` does not show, so it must be
    /// asked only about `scope`. `since` is a version and some paths. It also leaves the folders that
    /// are just as in that version, unless they lead to one of those paths.
    pub fn manifest_for(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        since: Option<(Hash, &[SharePath])>,
    ) -> Result<Manifest, LibraryError> {
        let paths = since.iter().flat_map(|(_, paths)| *paths);
        let on_the_way = HashSet::<&str>::from_iter(paths.flat_map(SharePath::lineage));
        let since = since.and_then(|(root, _)| self.bound_version(share, root).ok());
        load_version(&self.bound_version(share, root)?, |path, address| {
            let is_unchanged = since.as_ref().is_some_and(|it| it.has_at(path, address));
            scope.reveals(path) && (!is_unchanged || on_the_way.contains(path.as_str()))
        })
    }

    /// Like [`Self::manifest_for`], for a version of `name` that need not be bound.
    pub fn unbound_manifest(
        &self,
        name: &Name,
        root: Hash,
        scope: &Scope,
    ) -> Result<Manifest, LibraryError> {
        load_version(&self.unbound_catalog(name, root)?.0, |path, _| scope.reveals(path))
    }

    /// The folders of the share's newest version, so that a copy of another manifest can skip them.
    /// Those that `loaded` shows are read, and copied after all if they are damaged. The others may be
    /// left out of that manifest.
    pub fn earlier(&self, share: ShareId, loaded: Option<Scope>) -> Option<Earlier> {
        let version = self.bound_version(share, self.layout.newest(share).ok()??).ok()?;
        Some(Earlier(Arc::new(move |path, wanted| {
            let is_needed = |path: &SharePath, address: Address| {
                address.may_have_copies() || loaded.as_ref().is_some_and(|it| it.reveals(path))
            };
            load(&version, version.address_if(path, wanted)?, path.clone(), is_needed).ok()
        })))
    }
}

impl Mirrored<'_> {
    /// Serves the version of `manifest`, with whichever of its files the inventory has or comes to have.
    /// The record names no copy, so it never has to change.
    pub fn record(&self, manifest: &Manifest) -> Result<(), LibraryError> {
        let (Self { library, share, share_dir, .. }, root) = (self, manifest.root());
        let _alone = share_dir.lock()?;
        let roots = [root].into_iter().chain(library.layout.newest(*share).ok().flatten());
        let open = || {
            let versions = roots.clone().flat_map(|it| library.bound_version(*share, it));
            Vec::from_iter(versions.filter(|it| it.share_dir.name == share_dir.name))
        };
        let (mut writer, mut done) = (FolderWriter::new(share_dir)?, HashMap::new());
        let (mut earlier, mut rows) = (open(), 0);
        for (path, Subtree { folder, .. }) in folders_of(manifest)?.into_iter().rev() {
            let hold = |row: &Row| {
                let Target::Folder(wanted) = &row.target else { return Ok(Held::Nothing) };
                let path = path.join(&row.name)?;
                let mut usable = earlier.iter().filter(|version| !version.is_in_format_1());
                let left_out = || usable.find_map(|version| version.address_if(&path, wanted));
                let why = "an earlier version was deleted meanwhile; try again";
                let address = done.remove(&path).or_else(left_out);
                address
                    .map(|it| Held::Folder(Below::new(it)))
                    .ok_or(Refusal::Unavailable(why.into()))
            };
            let held: Vec<_> = folder.rows.iter().map(hold).collect::<Result<_, _>>()?;
            let before = earlier.first().and_then(|version| version.folder(&path).ok()?);
            done.insert(path, writer.add(folder, &held, before)?);
            rows += held.len();
            if rows >= ROWS_PER_OPENING {
                (earlier, rows) = (open(), 0);
            }
        }
        writer.commit()?;
        StoredVersion::write(share_dir, root, done[&SharePath::root()])?;
        library.layout.bind_earlier(*share, root, &share_dir.name)
    }

    /// Makes a recorded version the one that the next builds on.
    pub fn set_newest(&self, root: Hash) -> Result<(), LibraryError> {
        self.library.layout.set_newest(self.share, root)
    }

    /// Whether the record of the version `root` names copies of its own. See [`Self::take_in_records`].
    pub fn names_copies(&self, root: Hash) -> bool {
        let version = self.library.bound_version(self.share, root);
        version.is_ok_and(|it| it.top_address().may_have_copies())
    }

    /// Notes that the mirror holds `scope` of the newest version, `root`. That version then relies on
    /// the inventory alone.
    pub fn set_completed(&self, root: Hash, scope: &Scope) -> Result<(), LibraryError> {
        self.share_dir.set_completed(root, scope.covers(&SharePath::root()))?;
        self.share_dir.inventory.forget_hashed();
        if !self.names_copies(root) {
            return Ok(());
        }
        let version = self.library.bound_version(self.share, root)?;
        self.record(&load_version(&version, |_, address| address.may_have_copies())?)
    }

    /// Notes only that the mirror has once held some paths of the version `root`.
    pub fn set_completed_in_part(&self, root: Hash) -> Result<(), LibraryError> {
        self.share_dir.set_completed(root, false)
    }

    /// The version of the last [`Self::set_completed`].
    pub fn completed(&self) -> Option<Hash> {
        Some(self.share_dir.completed()?.0)
    }
}

/// The folders that `manifest` does not leave out. Each precedes those in it.
fn folders_of(manifest: &Manifest) -> Result<Vec<(SharePath, &Subtree)>, Refusal> {
    let (mut waiting, mut folders) = (vec![(SharePath::root(), &*manifest.top)], Vec::new());
    while let Some((path, subtree)) = waiting.pop() {
        for (position, below) in subtree.below.iter().filter(|(_, below)| !below.is_left_out) {
            waiting.push((path.join(&subtree.folder.rows[*position].name)?, below));
        }
        folders.push((path, subtree));
    }
    Ok(folders)
}

fn load_version(
    version: &StoredVersion,
    is_needed: impl Fn(&SharePath, Address) -> bool + Send + Sync,
) -> Result<Manifest, LibraryError> {
    let load = || {
        let is_needed = |path: &SharePath, address| path.is_root() || is_needed(path, address);
        let top = load(version, version.top_address(), SharePath::root(), is_needed)?;
        let manifest = Some(Manifest::new(top)?).filter(|it| it.root() == version.root);
        manifest.ok_or_else(|| Fault::damaged("the library's record is of another version"))
    };
    load().map_err(|it| LibraryError::unusable(&version.share_dir.version(version.root), it))
}

/// Leaves out the folders that are not needed.
fn load(
    version: &StoredVersion,
    address: Address,
    path: SharePath,
    is_needed: impl Fn(&SharePath, Address) -> bool + Send,
) -> Result<Arc<Subtree>, Fault> {
    let folders =
        version.walk(address, path.clone(), 0, is_needed).collect::<Result<Vec<_>, _>>()?;
    let mut done = HashMap::new();
    let take = |done: &mut HashMap<_, _>, path: &SharePath, address: Address| {
        done.remove(path).unwrap_or_else(|| Subtree::left_out(address.stored().1))
    };
    for stored in folders.into_iter().rev() {
        let mut below = BTreeMap::new();
        for (position, (row, held)) in stored.folder.rows.iter().zip(&stored.held).enumerate() {
            if let Held::Folder(folder) = held {
                below.insert(
                    position,
                    take(&mut done, &stored.path.join(&row.name)?, folder.address),
                );
            }
        }
        done.insert(stored.path, Subtree::new(stored.folder, below));
    }
    Ok(take(&mut done, &path, address))
}
