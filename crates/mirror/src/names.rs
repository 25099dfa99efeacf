//! What a store's objects are called. The home's library has the manifests that are served. The store has
//! its own, in a second library among its marks, so that its disk is of use without the home.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_content::{Catalog, Library, LibraryError, Manifest};
use countdown_model::{GroupId, Hash, Name, Refusal, Scope, ShareId};
use countdown_wire::Home;

use crate::own_names::OwnNames;
use crate::store::Store;

/// The folder of that library.
const MANIFESTS: &str = "manifests";
/// A file with `GROUP NUMBER ROOT` of the newest version.
const NUMBER: &str = "number";
/// A file in that folder with `FROM TO`: the roots of the newest version, and of the one that was to follow it.
const NEXT: &str = "next";
/// A store has only one share.
const ID: ShareId = 0;

/// The home's library, and the share's name and number there.
type Share<'a> = (&'a Library, &'a Name, ShareId);

/// The manifests in a store. All methods wait for the disk.
pub(crate) struct Names<'a>(pub &'a OwnNames);

/// A version of which a device has the manifest.
#[derive(Clone)]
pub(crate) struct Stored {
    pub root: Hash,
    /// Whether only the store has it, as when the home is new or from a backup.
    pub is_only_in_store: bool,
    library: Arc<Library>,
    /// The store's, in case the home's is damaged.
    spare: Option<Arc<Library>>,
    share: Name,
}

impl Stored {
    pub fn catalog(&self) -> Result<Catalog, LibraryError> {
        self.read(|it| it.unbound_catalog(&self.share, self.root))
    }

    pub fn manifest(&self, scope: &Scope) -> Result<Manifest, LibraryError> {
        self.read(|it| it.unbound_manifest(&self.share, self.root, scope))
    }

    fn read<T>(
        &self,
        read: impl Fn(&Library) -> Result<T, LibraryError>,
    ) -> Result<T, LibraryError> {
        read(&self.library).or_else(|why| self.spare.as_deref().map_or(Err(why), &read))
    }
}

/// The versions of `share` that this device has, the newest first. `lost` are those that it served
/// before its group forgot the share.
pub(crate) fn stored_versions(
    home: &Home,
    share: &Name,
    lost: Vec<Hash>,
) -> Result<Vec<Stored>, Refusal> {
    let (library, mut roots) = (Arc::new(Library::open(home.library_dir())?), Vec::new());
    for id in library.shares_bound_to(share)? {
        roots.extend(library.versions(id)?);
    }
    if roots.is_empty() {
        roots = lost;
    }
    let stored = |root| Stored {
        root,
        is_only_in_store: false,
        spare: None,
        library: library.clone(),
        share: share.clone(),
    };
    let mut all = Vec::from_iter(roots.iter().copied().map(stored));
    let (roots, mut more) = (HashSet::<Hash>::from_iter(roots), Vec::new());
    let in_store = Names(&Store(home).own_names(share)).versions(share);
    // The store's newest follows the home's, so a home that does not know it is the older.
    let is_behind = in_store.first().is_some_and(|it| !roots.contains(&it.root));
    for version in in_store {
        match roots.contains(&version.root) {
            true => all
                .iter_mut()
                .filter(|it| it.root == version.root)
                .for_each(|it| it.spare = Some(version.library.clone())),
            false => more.push(version),
        }
    }
    Ok(if is_behind { [more, all] } else { [all, more] }.concat())
}

impl Names<'_> {
    /// Makes `root`, which the home's library has, the store's newest version. It costs what has changed.
    /// The mirror needs none of this to serve, so a full disk or a lack of `room` only puts it off.
    pub fn add(
        &self,
        share: Share,
        root: Hash,
        room: &(impl FnOnce(u64) -> Result<(), Refusal> + Clone),
    ) {
        if !self.0.marks().exists() || self.0.is_anothers() {
            return;
        }
        let copy = |reuses| self.copy(share, root, (reuses, room));
        if let Err(why) = copy(true).or_else(|_| copy(false)) {
            tracing::warn!(share = %share.1, "cannot keep the manifest in its store: {why}");
        }
    }

    fn copy(
        &self,
        share: Share,
        root: Hash,
        (reuses, room): (bool, &(impl FnOnce(u64) -> Result<(), Refusal> + Clone)),
    ) -> Result<(), Refusal> {
        let (library, name, id) = share;
        let (second, all) = (Library::open(self.folder())?, Scope::everything());
        let mirrored = second.mirrored(name, ID, Vec::new())?;
        let newest = second.newest(ID).ok().flatten();
        if let Some(from) = newest.filter(|it| it.root != root) {
            // Without it, an export only asks for the version.
            fs::write(self.folder().join(NEXT), format!("{} {root}", from.root)).ok();
        }
        if second.catalog(ID, root).is_err() {
            let since = newest.filter(|_| reuses).map(|it| (it.root, &[][..]));
            let manifest = library.manifest_for(id, root, &all, since)?;
            room.clone()(manifest.record_bytes())?;
            mirrored.record(&manifest)?;
        }
        Ok(mirrored.set_newest(root)?)
    }

    /// Adds those of the earlier versions `roots` that the store lacks. It is put off like [`Self::add`].
    pub fn add_earlier(
        &self,
        (library, name, id): Share,
        roots: &[Hash],
        room: &(impl FnOnce(u64) -> Result<(), Refusal> + Clone),
    ) {
        let Some(second) = self.library().filter(|_| !self.0.is_anothers()) else { return };
        // With no newest version, an export would take one of these for that.
        let Ok(Some(newest)) = second.newest(ID) else { return };
        let add = |root| -> Result<(), Refusal> {
            let since = Some((newest.root, &[][..]));
            let manifest = library.manifest_for(id, root, &Scope::everything(), since)?;
            room.clone()(manifest.record_bytes())?;
            Ok(second.mirrored(name, ID, Vec::new())?.record(&manifest)?)
        };
        let mut lacking = roots.iter().copied().filter(|it| second.catalog(ID, *it).is_err());
        if let Err(why) = lacking.try_for_each(add) {
            tracing::warn!(share = %name, "cannot keep an earlier manifest in its store: {why}");
        }
    }

    /// Whether [`Self::add`] has begun to make `root` the newest version, after `newest`.
    pub fn is_next(&self, newest: Hash, root: Hash) -> bool {
        fs::read_to_string(self.folder().join(NEXT))
            .is_ok_and(|it| it == format!("{newest} {root}"))
    }

    /// Deletes them all if the manifest of `root` is damaged, so that [`Self::add`] begins anew.
    pub fn drop_if_damaged(&self, root: Hash) {
        let is_damaged =
            |it: Library| it.catalog(ID, root).is_ok() && it.manifest(ID, root).is_err();
        if !self.0.is_anothers() && self.library().is_some_and(is_damaged) {
            fs::remove_dir_all(self.folder()).ok();
        }
    }

    /// Deletes those of the versions that `is_gone`. If damage is in the way, all go.
    pub fn forget(&self, share: &Name, is_gone: impl Fn(&Hash) -> bool) {
        let Some(second) = self.library().filter(|_| !self.0.is_anothers()) else { return };
        let gone = Vec::from_iter(second.versions(ID).into_iter().flatten().filter(is_gone));
        if !gone.is_empty() && second.forget(share, ID, &gone, |_| Ok(())).is_err() {
            fs::remove_dir_all(self.folder()).ok();
        }
    }

    pub fn bytes(&self, share: &Name) -> u64 {
        self.library().map_or(0, |it| it.record_bytes(share))
    }

    /// The newest first.
    pub fn versions(&self, share: &Name) -> Vec<Stored> {
        let Some(library) = self.library().map(Arc::new) else { return Vec::new() };
        let stored = |root| Stored {
            root,
            is_only_in_store: true,
            spare: None,
            library: library.clone(),
            share: share.clone(),
        };
        library.versions(ID).unwrap_or_default().into_iter().map(stored).collect()
    }

    /// The record of an export needs the number, which no manifest has.
    pub fn set_number(&self, root: Hash, (group, number): (GroupId, u64)) {
        if self.number(root) != Some((group, number)) && !self.0.is_anothers() {
            fs::write(self.0.marks().join(NUMBER), format!("{group} {number} {root}")).ok();
        }
    }

    pub fn number(&self, root: Hash) -> Option<(GroupId, u64)> {
        let text = fs::read_to_string(self.0.marks().join(NUMBER)).ok()?;
        let (group, number) = text.strip_suffix(&format!(" {root}"))?.split_once(' ')?;
        group.parse().ok().zip(number.parse().ok())
    }

    fn library(&self) -> Option<Library> {
        Library::open(Some(self.folder()).filter(|it| it.exists())?).ok()
    }

    fn folder(&self) -> PathBuf {
        self.0.marks().join(MANIFESTS)
    }
}
