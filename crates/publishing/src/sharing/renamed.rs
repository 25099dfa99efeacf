//! Finds the files of a version again in a folder that was moved, for a run that reads only a part.

use std::collections::HashMap;

use countdown_content::LibraryError;
use countdown_content::store::{
    Below, Fault, FileCopy, FolderWriter, Held, Run, StoredFolder, StoredVersion,
};

/// Has `version` served from the folder of `run` wherever its file has gone there. That is stored
/// at once, so that a run which is tried again and again does not fill the disk with such records.
pub(super) fn follow(run: &Run, version: &StoredVersion) -> Result<StoredVersion, LibraryError> {
    let unusable = |fault: Fault| LibraryError::unusable(&run.share_dir.dir, fault);
    let folders: Result<Vec<_>, _> = version.folders(0, |_, _| true).collect();
    let (mut writer, mut done) = (FolderWriter::new(&run.share_dir)?, HashMap::new());
    let mut top = version.top_address();
    for folder in folders.map_err(unusable)?.iter().rev() {
        let mut held = Vec::new();
        for (position, row) in folder.folder.rows.iter().enumerate() {
            held.push(match done.remove(&folder.path.join(&row.name)?) {
                Some(address) => Held::Folder(Below::new(address)),
                None => {
                    moved(run, folder, position).unwrap_or_else(|| folder.held[position].clone())
                }
            });
        }
        top = writer.add(&folder.folder, &held, Some(folder))?;
        done.insert(folder.path.clone(), top);
    }
    writer.commit()?;
    StoredVersion::write(&run.share_dir, version.root, top)?;
    StoredVersion::open(run.share_dir.clone(), version.root).map_err(unusable)
}

fn moved(run: &Run, folder: &StoredFolder, position: usize) -> Option<Held> {
    let path = folder.path.join(&folder.folder.rows[position].name).ok()?;
    let mut copy: FileCopy = folder.copy(position).filter(|it| !it.is_untouched(&path))?;
    let is_gone = copy.is_gone(&path);
    copy.spot.site = run.site.spelled(copy.spot.site.spelling.as_deref());
    // On another disk it has a new stamp. Reads are verified, and the next whole run hashes it.
    let is_alike = copy.status(&path).is_ok_and(|it| it.size == copy.entry.size);
    let is_moved = is_gone && is_alike && !copy.was_saved_again(&path);
    (is_moved || copy.is_untouched(&path)).then_some(Held::File(copy.spot))
}
