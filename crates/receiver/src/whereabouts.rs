//! Finds the files of unsettled notes. The owner may have moved or copied them while their receiver was down.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::DirEntryExt;
use std::path::PathBuf;
use std::{fs, io};

use countdown_content::RECORD_FOLDER;
use countdown_model::SharePath;

use crate::area::{Area, aside_of, group_in, name_to_keep};
use crate::layout::Layout;
use crate::notes::Note;
use crate::spot::Spot;
use crate::staged::Staged;

/// For each noted path whose file is in the folder, unchanged: where it is now.
pub type Whereabouts = BTreeMap<SharePath, SharePath>;

/// First it fills each name that a kill has left empty between two renames.
/// It searches the whole folder, once, only if a file has left its staging and is not at its path.
pub fn find<'a>(
    area: &Area,
    layout: &Layout,
    notes: impl IntoIterator<Item = &'a Note>,
) -> io::Result<Whereabouts> {
    let (mut found, mut by_inode) = (Whereabouts::new(), HashMap::new());
    for note in notes {
        for kept in area.places_kept(&note.kept_as).filter(|it| aside_of(it).exists()) {
            let spare =
                kept.with_file_name(name_to_keep(&note.path, false, group_in(&note.kept_as)));
            let out = if kept.exists() { &spare } else { &kept };
            Spot::find(layout, &note.path)?.end_steps(&aside_of(&kept), out)?;
        }
        let spot = Spot::find(layout, &note.path)?;
        if !spot.is_file_of(note) && is_staged(area, note) {
            continue;
        }
        // In a copy of the folder, only the bytes may be the same.
        if spot.has_bytes_of(note)? {
            found.insert(note.path.clone(), note.path.clone());
        } else {
            by_inode.insert(note.inode, note);
        }
    }
    let mut folders = vec![PathBuf::new()];
    while let Some(folder) = folders.pop().filter(|_| !by_inode.is_empty()) {
        for entry in fs::read_dir(layout.top.join(&folder)).into_iter().flatten().flatten() {
            let place = folder.join(entry.file_name());
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                folders.extend((entry.file_name() != RECORD_FOLDER).then_some(place));
            } else if let Some(note) = by_inode.get(&entry.ino())
                && let Some(path) = place.to_str().and_then(|it| it.parse().ok())
                && is_moved_to(&Spot::find(layout, &path)?, note)?
            {
                found.insert(note.path.clone(), path);
                by_inode.remove(&entry.ino());
            }
        }
    }
    Ok(found)
}

fn is_staged(area: &Area, note: &Note) -> bool {
    let cap = note.staged_by.unwrap_or(note.cap);
    area.has_staged(cap, &Staged::name_of(&note.path, note.content))
}

/// A later file may have got the inode, so the time must be the same too.
fn is_moved_to(spot: &Spot, note: &Note) -> io::Result<bool> {
    Ok(note.modified.is_none_or(|it| spot.modified() == Some(it)) && spot.has_bytes_of(note)?)
}
