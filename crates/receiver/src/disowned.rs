//! Marks the delivered files that someone else has replaced. Such a file is not its writer's own again when
//! it is put back, even with its exact time.
//!
//! An owner's `share` makes marks too, and only a receiver may write its log. So each mark is an empty file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::Places;
use countdown_model::{CapId, Name, SharePath};
use countdown_wire::Home;

use crate::area::Area;
use crate::log::Log;
use crate::notes::Written;

const FOLDER: &str = "disowned";

/// Marks each file of each receiver that has been replaced in `folder`. Call it in the folder's turn.
pub fn disown_replaced_files(home: &Home, folder: &Path, share: &Name) {
    for area in Area::all_known(home.path(), folder, share) {
        let Ok(log) = Log::open(&area.dir) else { continue };
        // A user who may not write there leaves no mark, and the file's time decides.
        mark_replaced(&area, log.notes().settled()).ok();
    }
}

/// Marks each of the `files` whose path now has another file. Those of one writer must be together.
pub fn mark_replaced(area: &Area, mut files: Vec<(CapId, SharePath, Written)>) -> io::Result<()> {
    let places = Places::of(&area.top);
    files.retain(|(cap, path, it)| is_replaced(&places, path, it) && !has(area, *cap, path, it));
    for of_one in files.chunk_by(|one, other| one.0 == other.0) {
        let folder = area.make(&[FOLDER, &of_one[0].0.to_string()])?;
        for (cap, path, written) in of_one {
            File::create(mark_of(area, *cap, path, written))?;
        }
        folder.sync()?;
    }
    Ok(())
}

pub fn has(area: &Area, cap: CapId, path: &SharePath, written: &Written) -> bool {
    mark_of(area, cap, path, written).exists()
}

/// What `cap` last wrote at each name in `folder`, by the `log` of `area`, but for the marked files.
pub fn own_files_in(
    area: &Area,
    log: &Log,
    cap: CapId,
    folder: &SharePath,
) -> Vec<(SharePath, Written)> {
    let mut files = log.notes().written_in(cap, folder);
    files.retain(|(path, written)| !has(area, cap, path, written));
    files
}

/// For a capability that will write no more.
pub fn forget(area: &Area, cap: CapId) {
    fs::remove_dir_all(folder_of(area, cap)).ok();
}

/// Only whole seconds count, as an owner may see the folder through a mount that drops the rest.
fn is_replaced(places: &Places, path: &SharePath, written: &Written) -> bool {
    places.status(path).is_ok_and(|now| {
        now.len() != written.content.size
            || written.modified.is_some_and(|(seconds, _)| seconds != now.mtime())
    })
}

fn folder_of(area: &Area, cap: CapId) -> PathBuf {
    area.dir.join(FOLDER).join(cap.to_string())
}

fn mark_of(area: &Area, cap: CapId, path: &SharePath, written: &Written) -> PathBuf {
    let (hash, (seconds, nanos)) = (written.content.hash, written.modified.unwrap_or_default());
    let key = blake3::hash(format!("{hash} {seconds} {nanos} {}", path.as_str()).as_bytes());
    folder_of(area, cap).join(&key.to_hex()[..32])
}
