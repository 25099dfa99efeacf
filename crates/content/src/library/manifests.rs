//! Loads a stored version's manifest, or just the part of it that a mirror of some paths works on.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use countdown_model::{Hash, Scope, ShareId, SharePath};

use super::stored_folder::{Address, Held};
use super::stored_version::StoredVersion;
use super::{Library, LibraryError, problems};
use crate::fault::Fault;
use crate::manifest::Subtree;
use crate::{Earlier, Manifest};

/// Which folders of a version to load.
struct Needed {
    scope: Scope,
    since: Option<StoredVersion>,
}

impl Library {
    /// The whole manifest of a bound version. Refused as not here if there is none.
    pub fn manifest(&self, share: ShareId, root: Hash) -> Result<Manifest, LibraryError> {
        self.manifest_for(share, root, &Scope::everything(), None)
    }

    /// Like [`Self::manifest`], to be adopted here. It leaves in the library what `scope` does not
    /// show, so it must be asked only about `scope`. It also leaves there the folders that have all
    /// their copies, and are just as in the version `since`, which the caller has looked at.
    pub fn manifest_for(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        since: Option<Hash>,
    ) -> Result<Manifest, LibraryError> {
        let version = self.bound_version(share, root)?;
        let needed = self.needed(share, &version, scope, since);
        let load = || {
            let top = load(&version, version.top_address(), SharePath::root(), &needed)?;
            let manifest = Some(Manifest::new(top)?).filter(|manifest| manifest.root() == root);
            manifest.ok_or_else(|| Fault::damaged("the library's record is of another version"))
        };
        load().map_err(|fault| LibraryError::unusable(&version.share_dir.version(root), fault))
    }

    /// The folders of the share's newest version, for a copy of another that is to be adopted here.
    /// That copy is then like one from [`Self::manifest_for`].
    pub fn earlier(&self, share: ShareId, scope: &Scope, since: Option<Hash>) -> Option<Earlier> {
        let version = self.bound_version(share, self.layout.newest(share).ok()??).ok()?;
        let needed = self.needed(share, &version, scope, since);
        Some(Earlier(Arc::new(move |path, wanted| {
            load(&version, version.address_if(path, wanted)?, path.clone(), &needed).ok()
        })))
    }

    /// A damaged file or record may lie anywhere, and is mended only where it is read.
    fn needed(
        &self,
        share: ShareId,
        version: &StoredVersion,
        scope: &Scope,
        since: Option<Hash>,
    ) -> Needed {
        let notes = problems::list(&version.share_dir).ok();
        let since = since.filter(|_| notes.as_ref().is_some_and(Vec::is_empty));
        let is_sound = notes.is_some_and(|all| all.iter().all(|it| !it.problem.path.is_root()));
        Needed {
            scope: if is_sound { scope.clone() } else { Scope::everything() },
            since: since.and_then(|root| self.bound_version(share, root).ok()),
        }
    }
}

/// Leaves out the folders that `scope` does not show, unless they hold copies that must be dropped.
fn load(
    version: &StoredVersion,
    address: Address,
    path: SharePath,
    Needed { scope, since }: &Needed,
) -> Result<Arc<Subtree>, Fault> {
    let is_needed = |path: &SharePath, address: Address| {
        (address.may_have_copies() || scope.reveals(path))
            && !since
                .as_ref()
                .is_some_and(|since| address.is_complete() && since.has_at(path, address))
    };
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
