//! The gate that every deletion of a version's content passes.
//!
//! Without a [`Leave`], a device deletes only what it can see that nothing needs. It keeps the latest
//! version that it sees whole and all since, and each file whose bytes a remaining version has and
//! could not otherwise find.

use std::collections::HashSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::{Library, LibraryError, Needed};
use countdown_host::durable;
use countdown_model::upkeep::Leave;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use countdown_wire::Home;

use crate::granted::GrantedFiles;
use crate::label::Label;
use crate::later_work::set_later_work_aside;
use crate::own_names::OwnNames;
use crate::store::{Store, content_among};
use crate::{deep, local, tree};

/// What came of a deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Freed {
    /// The disk that came back.
    pub bytes: u64,
    /// Whether something stayed because it may be the last copy.
    pub has_withheld: bool,
    /// Whether a version or a fetched file went, and not only working files.
    pub has_deleted: bool,
    /// The granted versions for want of whose manifests everything stayed.
    pub missing_manifests: Vec<Hash>,
}

/// One deletion from this device's copy of a share.
pub(crate) struct Gate<'a> {
    pub home: &'a Home,
    pub library: &'a Library,
    pub share: (&'a Name, ShareId),
    /// What the device should hold.
    pub scope: &'a Scope,
    /// The versions that the ledger keeps.
    pub kept: &'a [Hash],
    /// The sizes and hashes in the newest version, if the disk has no room even for its record.
    pub coming: Option<&'a HashSet<(u64, Hash)>>,
    pub granted: &'a GrantedFiles,
    /// The newest version, if this device has published it, and so no longer tends its tree.
    pub published: Option<Hash>,
}

/// Deletes what this device keeps only for the versions `roots` of the `share` with that name and
/// number, of which it should hold `scope`, as far as `leave` allows. It waits for the disk.
///
/// It is for owners and mirrors alike, and never touches a shared or adopted folder. It is safe to
/// kill and to repeat, also beside `share` and `serve`. The caller decides that no capability names
/// the versions; [`Library::versions`] lists them. With the last, a mirror's tree goes too.
pub fn forget(
    home: &Home,
    library: &Library,
    share: (&Name, ShareId),
    scope: &Scope,
    roots: &[Hash],
    leave: Leave,
) -> Result<Freed, Refusal> {
    let granted = &GrantedFiles::default();
    Gate { home, library, share, scope, kept: &[], coming: None, granted, published: None }
        .pass(roots, leave)
}

impl Gate<'_> {
    /// See [`forget`].
    pub fn pass(&self, roots: &[Hash], leave: Leave) -> Result<Freed, Refusal> {
        let Self { home, library, share: (name, share), scope, kept, coming, granted, published } =
            *self;
        Store(home).require_in_reach_if_any(name)?;
        set_later_work_aside(home, name)?;
        let (store, versions) = (Store(home).own_names(name), library.versions(share)?);
        store.mark().map_err(local)?;
        let (mut roots, mut freed) = (roots.to_vec(), Freed::default());
        let adopted = Store(home).all_adopted(None)?;
        let takes_all = coming.is_none() && versions.iter().all(|root| roots.contains(root));
        let has_files = store.has_files().map_err(local)?;
        let elsewhere = if let Leave::Elsewhere(root) = leave { Some(root) } else { None };
        let spares = !matches!(leave, Leave::LastCopy | Leave::Everything);
        let withheld = Freed { has_withheld: true, ..Freed::default() };
        // Such a version may use any file, as when the library is older than the store.
        let recorded = HashSet::<_>::from_iter(versions.iter().chain(&elsewhere));
        let is_unrecorded =
            |root: &Hash| !recorded.contains(root) && store.store.join(root.to_string()).exists();
        if spares && has_files && !granted.missing_manifests.is_empty() {
            return Ok(Freed { missing_manifests: granted.missing_manifests.clone(), ..withheld });
        }
        if spares && has_files && kept.iter().any(is_unrecorded) {
            return Ok(withheld);
        }
        if takes_all && (leave == Leave::Everything || !has_files) {
            // The files first: a repeat needs the records, to show again that another copy is whole.
            (freed, _) =
                sweep(&store, &[], &Needed::default(), &HashSet::new(), &adopted).map_err(local)?;
        } else if has_files && (matches!(leave, Leave::None | Leave::Outside(_)) || takes_all) {
            // One that is not whole just now may lack only a file, or a disk that is not mounted.
            let whole = versions.iter().position(|root| library.holds(share, *root, scope));
            let Some(whole) = whole else { return Ok(withheld) };
            let (count, mut staying) =
                (roots.len(), HashSet::<Hash>::from_iter(versions[..=whole].to_vec()));
            // The order is that in which they were stored, and an old version may have come late.
            if let (1.., Some(Label::Shows(shown))) = (whole, Label::of(&store.store)) {
                staying.extend(library.holds(share, shown, scope).then_some(shown));
            }
            roots.retain(|root| !staying.contains(root));
            freed.has_withheld = roots.len() < count;
        }
        if let Some(newest) = published {
            give_up_tree(&store, newest, leave)?;
        }
        let sweep = |needed: &Needed| {
            let mut staying = library.versions(share)?;
            // Another process may have deleted the versions that were to stay.
            if staying.is_empty() && coming.is_none() {
                return Ok(0);
            }
            staying.extend(kept);
            let lacking = needed
                .bytes
                .iter()
                .chain(&granted.bytes)
                .filter(|_| spares)
                .chain(coming.into_iter().flatten());
            let swept = sweep(&store, &staying, needed, &lacking.collect(), &adopted);
            let (swept, has_spared) = swept.map_err(|error| LibraryError::from(local(error)))?;
            // With the newest version found elsewhere, those are the files of others that stay.
            freed.has_withheld |= swept.has_withheld || (has_spared && elsewhere.is_none());
            freed.has_deleted |= swept.has_deleted;
            Ok(swept.bytes)
        };
        let bytes = library.forget(name, share, &roots, elsewhere, sweep)?;
        Ok(Freed {
            bytes: freed.bytes + bytes,
            has_deleted: freed.has_deleted || !roots.is_empty(),
            ..freed
        })
    }
}

/// Deletes a mirror's tree, which may be its only whole version, to make room for the version
/// `newest`. False if there was none, or `leave` does not allow it.
pub(crate) fn give_up_tree(store: &OwnNames, newest: Hash, leave: Leave) -> Result<bool, Refusal> {
    Ok([Leave::LastCopy, Leave::Elsewhere(newest)].contains(&leave) && tree::delete(store)?)
}

/// The folders of `kept` versions stay whole, as a download may be under way in them. So do the
/// files with `lacking` bytes, and it says whether there were any. None goes for a copy that has not
/// been read.
fn sweep(
    store: &OwnNames,
    kept: &[Hash],
    needed: &Needed,
    lacking: &HashSet<&(u64, Hash)>,
    adopted: &[PathBuf],
) -> io::Result<(Freed, bool)> {
    let mut waiting = store.list()?;
    waiting.retain(|entry| {
        let root = entry.file_name().and_then(|name| name.to_str()?.parse::<Hash>().ok());
        root.map_or(kept.is_empty(), |root| !kept.contains(&root))
    });
    // Releases before 0.5 let another share adopt a folder in here.
    waiting.retain(|_| !adopted.contains(&store.store));
    let sizes =
        lacking.iter().copied().chain(needed.stored.keys()).map(|(size, _)| *size).collect();
    let is_wanted = |it: &(u64, Hash)| lacking.contains(it) || needed.stored.contains_key(it);
    let (mut freed, mut has_spared, mut folders) = (Freed::default(), false, Vec::new());
    while let Some(path) = waiting.pop() {
        let found = deep::look(&path)?;
        if adopted.contains(&path) || needed.files.contains(&*path) {
            continue;
        }
        if found.is_dir() {
            for entry in deep::list(&path)? {
                waiting.push(entry?.0);
            }
            folders.push(path);
            continue;
        }
        let content = match found.is_file() && needed.gone.get(&path).is_none_or(is_wanted) {
            true => content_among(&path, found.len(), &sizes, is_wanted),
            false => Ok(None),
        };
        let is_spare = match content {
            Ok(Some(content)) => match needed.stored.get(&content) {
                Some(place) if !adopted.iter().any(|it| place.starts_with(it)) => {
                    mend(place, content, &path).is_ok()
                }
                _ => {
                    has_spared = true;
                    continue;
                }
            },
            Ok(None) => true,
            // One that cannot be read just now may have any bytes.
            Err(_) => lacking.is_empty(),
        };
        if !is_spare {
            freed.has_withheld = true;
            continue;
        }
        deep::remove_file(&path)?;
        freed.has_deleted = true;
        freed.bytes += if found.nlink() == 1 { found.blocks() * 512 } else { 0 };
    }
    // Only those that are empty by now go.
    folders.iter().rev().for_each(|folder| drop(deep::at(folder, |it| fs::remove_dir(it))));
    store.tidy(kept.is_empty())?;
    Ok((freed, has_spared))
}

/// Sees to it that `place` has `content`, which the file `spare` has.
fn mend(place: &Path, content: (u64, Hash), spare: &Path) -> io::Result<()> {
    let (size, _) = content;
    if let Ok(Some(_)) = content_among(place, size, &HashSet::from([size]), |it| *it == content) {
        return Ok(());
    }
    let folder = place.parent().ok_or(ErrorKind::InvalidInput)?;
    deep::make_folders(folder)?;
    let draft = spare.with_file_name(format!(".mending-{}", content.1));
    deep::remove_file(&draft).ok();
    deep::link(spare, &draft)?;
    deep::rename(&draft, place)?;
    durable::sync_folder(&deep::open(folder)?)
}
