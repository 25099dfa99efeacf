//! Carries out the [`plan`] of a deletion on this device's disks.

use std::borrow::Cow;
use std::collections::HashSet;
use std::io;
use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use countdown_content::{Hashes, Library, LibraryError, OldFiles};
use countdown_host::{deep, heap};
use countdown_model::mirror::Claims;
use countdown_model::upkeep::Leave;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use countdown_wire::Home;

use super::plan::{self, Deletion, Facts, Fate, Marks};
use crate::copying::hash_of;
use crate::holding::{Holding, LocalShare};
use crate::later_work::set_later_work_aside;
use crate::local;
use crate::names::Names;
use crate::store::Store;

/// What came of a deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Freed {
    /// The disk that came back.
    pub bytes: u64,
    /// Whether something stayed because it may be the last copy.
    pub has_withheld: bool,
    /// Whether a version or a fetched file went.
    pub has_deleted: bool,
    /// The granted versions for want of whose manifests everything stayed.
    pub missing_manifests: Vec<Hash>,
}

/// What a deletion must leave.
#[derive(Clone)]
pub(super) struct Wants {
    /// What the device should hold of each version that stays.
    pub scope: Scope,
    /// The versions that the ledger keeps.
    pub kept: Vec<Hash>,
    /// Those of them that a tag or a holder's capability names.
    pub pinned: Vec<Hash>,
    pub newest: Hash,
    /// What the ledger counts on this device for. Its paths may once have been wider.
    pub claims: Vec<Claims>,
    /// The files of the newest version, if the disk has no room even for its record.
    pub coming: Option<Hashes>,
    pub granted: Granted,
}

/// The granted and the recent versions of which the library has no record.
#[derive(Clone, Default)]
pub(super) struct Granted {
    pub files: Hashes,
    /// A version whose manifest cannot be had may use any file.
    pub missing_manifests: Vec<Hash>,
}

/// Deletes what this device keeps only for the versions `roots` of the `share` with that name and
/// number, of which it should hold `scope`, as far as `leave` allows. It waits for the disk.
///
/// It is for owners and mirrors alike, and never touches a shared or adopted folder. It is safe to
/// kill and to repeat, also beside `share` and `serve`. The caller decides that no capability names
/// the versions; [`Library::versions`] lists them.
pub fn forget(
    home: &Home,
    library: Arc<Library>,
    (name, id): (&Name, ShareId),
    scope: Scope,
    roots: &[Hash],
    leave: Leave,
) -> Result<Freed, Refusal> {
    let share = LocalShare { home: home.clone(), library, name: name.clone(), id };
    let (kept, pinned, newest, claims, coming, granted) = Default::default();
    Wants { scope, kept, pinned, newest, claims, coming, granted }.delete(&share, roots, leave)
}

impl Wants {
    /// See [`forget`].
    pub fn delete(
        &self,
        share: &LocalShare,
        unwanted: &[Hash],
        leave: Leave,
    ) -> Result<Freed, Refusal> {
        let LocalShare { home, library, name, id } = share;
        Store(home).require_in_reach_if_any(name)?;
        set_later_work_aside(share)?;
        let holding = &share.open(&|_| ControlFlow::Continue(()))?;
        holding.own.mark().map_err(local)?;
        // It may have files that nothing else has, and holds on to those of the objects.
        if holding.own.has_old_tree().map_err(local)? {
            holding.migrate();
        }
        let mut freed = Freed::default();
        let roots = match self.decide(holding, unwanted, leave)? {
            Deletion::Withheld => {
                let missing_manifests = self.granted.missing_manifests.clone();
                let has_withheld =
                    !missing_manifests.is_empty() || self.has_surplus(holding, unwanted)?;
                return Ok(Freed { has_withheld, missing_manifests, ..freed });
            }
            Deletion::Everything => {
                // The files first: a repeat needs the records, to show again that another copy is whole.
                delete_files(holding, &mut freed, |_| true, |_| true).map_err(local)?;
                holding.own.tidy(None).map_err(local)?;
                unwanted.to_vec()
            }
            Deletion::Versions(roots) => roots,
        };
        holding.migrate();
        // First, or an export could take the home for older than the store.
        let (recorded, going) = (library.versions(*id)?, HashSet::<_>::from_iter(&roots));
        let known = HashSet::<_>::from_iter(recorded.iter().chain(&self.kept));
        Names(&holding.own).forget(name, |root| going.contains(root) || !known.contains(root));
        // Only a disk that is too full for the migration still has such folders.
        let has_old_folders = !holding.own.old_folders().map_err(local)?.is_empty();
        let old = has_old_folders.then(|| holding.mirrored.old_files()).transpose()?;
        let sweep = |named: &mut Hashes| self.sweep(holding, (named, old), leave, &mut freed);
        let bytes = library.forget(name, *id, &roots, sweep)?;
        heap::give_back_freed_memory();
        freed.bytes += bytes;
        freed.has_withheld |= roots.len() < unwanted.len();
        freed.has_deleted |= !roots.is_empty();
        Ok(freed)
    }

    /// False if the store was only ever filled for versions and paths that stay, so that nothing is to go.
    fn has_surplus(&self, holding: &Holding, unwanted: &[Hash]) -> Result<bool, Refusal> {
        let kept = HashSet::from_iter(self.kept.iter().copied());
        Ok(!unwanted.is_empty()
            || kept.is_empty()
            || self.scope != Scope::everything()
            || !holding.own.versions().map_err(local)?.is_subset(&kept))
    }

    fn decide(
        &self,
        holding: &Holding,
        unwanted: &[Hash],
        leave: Leave,
    ) -> Result<Deletion, Refusal> {
        let Holding { share: LocalShare { library, id, .. }, own, mirrored, .. } = holding;
        let versions = &library.versions(*id)?;
        let recorded = HashSet::<_>::from_iter(versions);
        // As when the library is older than the store.
        let is_forgotten = |root: &Hash| {
            !recorded.contains(root) && leave != Leave::Elsewhere(*root) && own.has_version(*root)
        };
        let facts = Facts {
            versions,
            unwanted,
            completed: mirrored.completed(),
            has_files: own.has_files().map_err(local)?,
            has_unknown_version: !self.granted.missing_manifests.is_empty()
                || self.kept.iter().any(is_forgotten),
            makes_room: self.coming.is_some(),
            leave,
        };
        Ok(plan::deletion(&facts, |root| library.holds(*id, root, &self.scope)))
    }

    /// Deletes the objects that may go, and takes their hashes out of `named`.
    fn sweep(
        &self,
        holding: &Holding,
        (named, old): (&mut Hashes, Option<OldFiles>),
        leave: Leave,
        freed: &mut Freed,
    ) -> Result<(), LibraryError> {
        let Holding { share: LocalShare { library, id, .. }, own, .. } = holding;
        let staying = library.versions(*id)?;
        // Another process may have deleted the versions that were to stay.
        if (staying.is_empty() && self.coming.is_none()) || !own.store.exists() {
            return Ok(());
        }
        let marks = self.marks(holding.share, &staying, named, leave)?;
        let (objects, mut gone, mut has_spared) = (own.objects(), Vec::new(), false);
        let may_go = |file: &Path| {
            // A download's working files are named after their object, with an extension.
            let is_object = file.starts_with(&objects);
            let hash = match is_object {
                true => file.file_stem().and_then(|it| it.to_str()?.parse().ok()),
                false => old
                    .as_ref()
                    .and_then(|it| it.recorded(file).or_else(|| hash_of(file, holding.gain).ok())),
            };
            let (Some(hash), is_partial) = (hash, is_object && file.extension().is_some()) else {
                return false;
            };
            let fate = marks.fate(hash);
            has_spared |= fate == Fate::Spared && !is_partial;
            gone.extend(Some(hash).filter(|it| fate == Fate::Deleted && named.contains(*it)));
            fate == Fate::Deleted || (fate == Fate::Spared && is_partial)
        };
        let tops = own.old_folders().map_err(local)?.into_iter().map(|(_, folder)| folder);
        let tops = HashSet::<_>::from_iter(tops.chain([objects.clone()]));
        delete_files(holding, freed, |top| tops.contains(top), may_go).map_err(local)?;
        gone.into_iter().for_each(|hash| named.remove(hash));
        // With the newest version found elsewhere, those are the files of others that stay.
        freed.has_withheld |= has_spared && matches!(leave, Leave::None | Leave::Outside(_));
        let staying = HashSet::from_iter(staying.iter().chain(&self.kept).copied());
        Ok(own.tidy(Some(&staying)).map_err(local)?)
    }

    fn marks<'a>(
        &'a self,
        LocalShare { library, name, .. }: &LocalShare,
        staying: &[Hash],
        named: &'a Hashes,
        leave: Leave,
    ) -> Result<Marks<'a>, LibraryError> {
        let (mut needed, mut elsewhere) =
            (self.coming.clone().unwrap_or_default(), Hashes::default());
        let (recorded, everything) = (HashSet::<_>::from_iter(staying), &Scope::everything());
        let mut named = Cow::Borrowed(named);
        if self.coming.is_none() && self.scope == *everything {
            needed = Hashes::clone(&named);
        } else {
            library.add_hashes(name, staying, &self.scope, &mut needed)?;
            for Claims { scope, versions } in &self.claims {
                let roots =
                    versions.iter().map(|it| it.version.root).filter(|it| recorded.contains(it));
                library.add_hashes(name, &Vec::from_iter(roots), scope, &mut needed)?;
            }
            let newest = match leave {
                Leave::Elsewhere(root) => Some(root),
                Leave::LastCopy | Leave::Everything => {
                    let mut pinned = self.pinned.clone();
                    pinned.retain(|it| recorded.contains(it));
                    named = Cow::Owned(Hashes::default());
                    library.add_hashes(name, &pinned, everything, named.to_mut())?;
                    Some(self.newest)
                }
                Leave::None | Leave::Outside(_) => None,
            };
            if let Some(root) = newest.filter(|it| recorded.contains(it)) {
                library.add_hashes(name, &[root], everything, &mut elsewhere)?;
            }
        }
        Ok(Marks { needed, named: [named, Cow::Borrowed(&self.granted.files)], elsewhere })
    }
}

/// Goes through this device's entries of the store that it `enters`, and deletes the files that
/// `may_go`, and then the folders that are empty.
fn delete_files(
    Holding { share, own, .. }: &Holding,
    freed: &mut Freed,
    enters: impl Fn(&Path) -> bool,
    mut may_go: impl FnMut(&Path) -> bool,
) -> io::Result<()> {
    // Releases before 0.5 let another share adopt a folder in here.
    let adopted = Store(&share.home).all_adopted(None).map_err(io::Error::other)?;
    let (tops, mut folders) = (HashSet::<_>::from_iter(own.list()?), Vec::new());
    deep::walk(&own.store, |path, found| {
        let is_own = path.parent() != Some(&own.store) || (tops.contains(path) && enters(path));
        let is_own = is_own && !adopted.iter().any(|it| it == path || *it == own.store);
        if is_own && found.is_dir() {
            folders.push(path.to_owned());
        } else if is_own && may_go(path) {
            deep::remove_file(path)?;
            freed.has_deleted = true;
            freed.bytes += if found.nlink() == 1 { found.blocks() * 512 } else { 0 };
        }
        Ok(is_own)
    })?;
    deep::remove_if_empty(&folders);
    Ok(())
}
