//! Settles what releases 0.6 and 0.7 left half done. They gave a file its name first, and then published it.
//! Such a file stays if the share has it. Otherwise it is taken back, as its writer may be revoked.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::iter::successors;
use std::os::unix::fs::DirEntryExt;
use std::path::PathBuf;

use countdown_content::RECORD_FOLDER;
use countdown_host::durable;
use countdown_model::SharePath;
use rustix::fs::CWD;

use crate::notes::{Entry, OldNote};
use crate::old_areas::{aside_of, on_each_disk, place_to_keep, staged_at};
use crate::owner::Hashes;
use crate::renames::rename_if_free;
use crate::spot::Spot;
use crate::store::Store;

/// Returns the places of the files that it took back. If what the share has is unknown, only retakes are
/// taken back, as what they replaced is certain. No bytes are deleted.
pub fn settle(store: &Store, shared: Option<&Hashes>) -> io::Result<Vec<SharePath>> {
    let notes = Vec::from_iter(store.log.notes().old_notes().cloned());
    if notes.is_empty() {
        return Ok(Vec::new());
    }
    let replaced = on_each_disk(&store.area, "replaced");
    notes.iter().try_for_each(|note| fill_empty_name(store, &replaced, note))?;
    let (places, mut entries, mut taken_back) = (whereabouts(store, &notes)?, vec![], vec![]);
    for note in notes {
        let kept = replaced.iter().map(|it| it.join(&note.kept_as)).find(|it| it.exists());
        let stays = shared.map_or(kept.is_none(), |it| {
            it.get(&note.path).and_then(|it| it.hash()) == Some(note.content.hash)
        });
        let mut modified = None;
        if let Some(place) = places.get(&note.path) {
            let spot = Spot::find(&store.layout, &place.into())?;
            if stays {
                modified = spot.modified().filter(|_| !note.is_a_repeat);
            } else {
                take_back(store, (&replaced, kept), &note, &spot)?;
                taken_back.push(place.clone());
            }
        }
        if !stays {
            remove_new_folders(store, &note);
        }
        let OldNote { cap, path, content, .. } = note;
        entries.push(match modified {
            Some(_) => Entry::Published { cap, path, content, modified },
            None => Entry::Abandoned(path),
        });
    }
    let folders = [replaced, on_each_disk(&store.area, "replaced/private")].concat();
    folders.iter().try_for_each(|it| durable::sync_folder(&File::open(it)?))?;
    store.sync_folders_above(taken_back.iter().map(Into::into))?;
    store.log.record(entries).map(|()| taken_back)
}

/// A kill between two renames has left the earlier file aside.
fn fill_empty_name(store: &Store, replaced: &[PathBuf], note: &OldNote) -> io::Result<()> {
    for folder in replaced {
        let kept = folder.join(&note.kept_as);
        let aside = aside_of(&kept);
        if aside.try_exists()? {
            let spot = Spot::find(&store.layout, &(&note.path).into())?;
            if spot.is_last && spot.seen().is_none() {
                rename_if_free((CWD, &aside), spot.at())?;
            } else if kept.exists() {
                fs::rename(aside, place_to_keep(folder, &note.path, store.group)?)?;
            } else {
                fs::rename(aside, kept)?;
            }
        }
    }
    Ok(())
}

/// The file goes to where the earlier one lay aside, so [`fill_empty_name`] mends a kill here too.
fn take_back(
    store: &Store,
    (replaced, kept): (&[PathBuf], Option<PathBuf>),
    note: &OldNote,
    spot: &Spot,
) -> io::Result<()> {
    kept.iter().try_for_each(|kept| fs::rename(kept, aside_of(kept)))?;
    let mut moved = Err(ErrorKind::NotFound.into());
    for folder in replaced {
        if moved.is_err() {
            moved =
                rename_if_free(spot.at(), (CWD, &place_to_keep(folder, &note.path, store.group)?));
        }
    }
    moved?;
    kept.iter().try_for_each(|kept| rename_if_free((CWD, &aside_of(kept)), spot.at()))
}

/// Only those that are empty.
fn remove_new_folders(store: &Store, note: &OldNote) {
    let is_new = |it: &SharePath| note.new_folder.iter().any(|first| it.is_within(first));
    for folder in successors(note.path.parent(), SharePath::parent).take_while(is_new) {
        if let Ok(spot) = Spot::find(&store.layout, &(&folder).into())
            && spot.is_last
        {
            spot.remove_folder().ok();
        }
    }
}

/// For each noted path whose file is in the folder, unchanged: where it is now. It searches the whole folder
/// only if a file has left its staging and is not at its path.
fn whereabouts(store: &Store, notes: &[OldNote]) -> io::Result<HashMap<SharePath, SharePath>> {
    let (mut found, mut by_inode) = (HashMap::new(), HashMap::new());
    for note in notes {
        let spot = Spot::find(&store.layout, &(&note.path).into())?;
        let file = (note.staged_by.unwrap_or(note.cap), &note.path, note.content);
        // Another user may be shut out of the staging.
        let is_staged =
            staged_at(&store.old_stagings, file).any(|it| it.try_exists().unwrap_or(true));
        let is_noted = spot.inode() == Some(note.inode)
            || spot.modified().is_some_and(|it| Some(it) == note.modified);
        if is_staged && !is_noted {
            continue;
        }
        // In a copy of the folder, only the bytes may be the same.
        if spot.has_bytes_of(note.content)? {
            found.insert(note.path.clone(), note.path.clone());
        } else {
            by_inode.insert(note.inode, note);
        }
    }
    let mut folders = vec![PathBuf::new()];
    while let Some(folder) = folders.pop().filter(|_| !by_inode.is_empty()) {
        for entry in fs::read_dir(store.area.top.join(&folder)).into_iter().flatten().flatten() {
            let place = folder.join(entry.file_name());
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                folders.extend((entry.file_name() != RECORD_FOLDER).then_some(place));
            } else if let Some(note) = by_inode.get(&entry.ino())
                && let Some(path) = place.to_str().and_then(|it| it.parse().ok())
                && let spot = Spot::find(&store.layout, &path)?
                // A later file may have got the inode.
                && note.modified.is_none_or(|it| spot.modified() == Some(it))
                && spot.has_bytes_of(note.content)?
            {
                found.insert(note.path.clone(), path.path().clone());
                by_inode.remove(&entry.ino());
            }
        }
    }
    Ok(found)
}
