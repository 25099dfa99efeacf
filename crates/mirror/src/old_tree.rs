//! Takes away the tree of hard links that releases up to 0.7 kept beside the objects.
//!
//! ```text
//! newest/                     the newest version, with a record
//! twins/                      a copy for each further time or mode that the same bytes had
//! shows-ROOT, updating-ROOT   an empty file that named the tree's version
//! ```
//!
//! The tree first gets a hidden name, so that no program reads a part of it. A file then goes only if an
//! export can bring it back under its path. What is left is set aside. It is safe to kill and to repeat.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_content::{Catalog, FileEntry, Kind, RECORD_FOLDER};
use countdown_host::{deep, durable};
use countdown_model::{Hash, Refusal, SharePath};

use crate::ShareRecords;
use crate::copying::remove;
use crate::holding::Holding;
use crate::laying_out::is_link_to;
use crate::names::Names;
use crate::own_names::OwnNames;
use crate::store::Store;
use crate::tree_names::{GOING, TREE, is_of_tree, label, leave_note, set_aside};

/// A tree has files of earlier versions only while some of the newest's are lost.
const VERSIONS_SEARCHED: usize = 16;
/// A catalog keeps all that it has loaded, so new ones are taken after this many entries.
const ENTRIES_PER_CATALOG: usize = 16_384;

impl Holding<'_> {
    /// Brings into the inventory what only versions' own records know of: the store of an earlier
    /// release, and the files that this device has shared. A full disk only puts the first off.
    pub fn prepare(&self) -> Result<(), Refusal> {
        self.migrate();
        self.own.record_group();
        Ok(self.mirrored.take_in_records()?)
    }

    /// Turns the versions' folders of release 0.5 into objects, and takes an old tree away. What it cannot
    /// move is served in place.
    pub fn migrate(&self) {
        if let Err(why) = self.move_old_folders_in() {
            tracing::warn!(share = %self.share.name, "cannot yet store its files by hash: {why}");
        }
        if let Err(why) = retire(self) {
            tracing::warn!(share = %self.share.name, "cannot yet remove its old tree: {why}");
        }
    }
}

/// Does nothing to a store that has no tree, or is another's.
fn retire(holding: &Holding) -> io::Result<()> {
    let Holding { share, own: own @ OwnNames { store, .. }, mirrored, .. } = holding;
    let parts = || -> io::Result<Vec<String>> {
        let names = own.list()?.into_iter().filter_map(|it| Some(it.file_name()?.to_str()?.into()));
        Ok(names.filter(|it: &String| is_of_tree(it)).collect())
    };
    // Releases before 0.5 let another share adopt a folder in here.
    let adopted = || Store(&share.home).all_adopted(None).map_err(io::Error::other);
    if parts()?.is_empty()
        || adopted()?.iter().any(|it| it == store || it.starts_with(store.join(TREE)))
    {
        return Ok(());
    }
    let _alone = File::open(store).inspect(|it| drop(it.lock()));
    let (parts, going) = (parts()?, store.join(GOING));
    if parts.iter().any(|it| it == TREE) {
        if going.exists() {
            set_aside(store, GOING)?;
        }
        fs::rename(store.join(TREE), &going)?;
        durable::sync_path(&going)?;
    }
    leave_note(store);
    own.write_marks().ok();
    let labels = Vec::from_iter(parts.iter().filter_map(|it| label(it)));
    if let Ok(Some(newest)) = share.library.newest(share.id) {
        Names(own).add((&share.library, &share.name, share.id), newest.root, &|_| Ok(()));
    }
    if let ([(root, true)], None) = (&labels[..], mirrored.completed()) {
        mirrored.set_completed_in_part(*root).ok();
    }
    if going.exists() {
        take_apart(holding, &going, &Vec::from_iter(labels.iter().map(|it| it.0)))?;
    }
    if going.exists() {
        set_aside(store, GOING)?;
    }
    parts
        .iter()
        .filter(|it| ![TREE, GOING].contains(&&***it))
        .try_for_each(|it| remove(&store.join(it)))?;
    own.mark_as_treeless();
    Ok(())
}

/// Deletes from the tree in `top` all that a version has, which is most likely one that it has `shown`.
fn take_apart(holding: &Holding, top: &Path, shown: &[Hash]) -> io::Result<()> {
    let mut versions = ShareRecords::new(&holding.share.home)
        .versions_at_hand(&holding.share.name)
        .map_err(io::Error::other)?;
    versions.sort_by_key(|it| !shown.contains(&it.root));
    versions.truncate(VERSIONS_SEARCHED);
    // With a part of the files, it would say that the others were deleted.
    remove(&top.join(RECORD_FOLDER))?;
    let (mut catalogs, mut seen, mut folders) = (Vec::<Catalog>::new(), 0, vec![top.to_owned()]);
    deep::walk(top, |place, found| {
        if seen % ENTRIES_PER_CATALOG == 0 {
            catalogs = versions.iter().flat_map(|it| it.catalog()).collect();
        }
        seen += 1;
        if (holding.gain)(1).is_break() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let path =
            place.strip_prefix(top).ok().and_then(|it| it.to_str()?.parse::<SharePath>().ok());
        let kinds =
            path.iter().flat_map(|path| catalogs.iter().filter_map(|it| it.kind_of(path).ok()?));
        let mut is_spare = false;
        for kind in kinds {
            is_spare = match kind {
                Kind::Folder(_) => found.is_dir(),
                Kind::Link(link) => is_link_to(place, link.target()),
                Kind::File(entry) => is_or_becomes_an_object(holding, (place, found), entry)?,
            };
            if is_spare {
                break;
            }
        }
        match (is_spare, found.is_dir()) {
            (true, true) => folders.push(place.to_owned()),
            (true, false) => remove(place)?,
            (false, _) => {}
        }
        Ok(true)
    })?;
    deep::remove_if_empty(&folders);
    Ok(())
}

/// Whether `file` has the bytes of `entry`. If their object is lost or damaged, the file takes its place.
fn is_or_becomes_an_object(
    holding: &Holding,
    (file, found): (&Path, &Metadata),
    entry: FileEntry,
) -> io::Result<bool> {
    let object = holding.object(entry.hash);
    let is_the_object = deep::look(&object).is_ok_and(|it| it.ino() == found.ino());
    // A write through the tree has changed the object too, and a repair would replace the user's work.
    if is_the_object && holding.mirrored.is_untouched(entry) {
        return Ok(true);
    }
    if !holding.has_bytes(file, entry) {
        return Ok(false);
    }
    if !is_the_object && !holding.has_bytes(&object, entry) {
        deep::rename(file, &holding.make_way(entry.hash)?)?;
        durable::sync_path(&object)?;
    }
    Ok(true)
}
