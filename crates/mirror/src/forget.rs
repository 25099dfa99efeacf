//! Deletes versions from a device, with the files that a mirror fetched only for them.

use std::collections::HashSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::{Library, LibraryError};
use countdown_model::{Hash, Name, Refusal, ShareId};
use countdown_wire::Home;

use crate::local;
use crate::store::Store;

/// Deletes all that this device keeps only for the versions `roots` of the share `name`, whose
/// number is `share`. Returns the bytes of disk that came back. It waits for the disk.
///
/// It is for owners and mirrors alike, and never touches a shared or adopted folder. It is safe to
/// kill and to repeat, also beside `share` and `serve`. The caller decides that no capability names
/// the versions; [`Library::versions`] lists them. With the last, a mirror's tree goes too.
pub fn forget(
    home: &Home,
    library: &Library,
    name: &Name,
    share: ShareId,
    roots: &[Hash],
) -> Result<u64, Refusal> {
    let sweep = |used: &HashSet<PathBuf>| {
        let (folder, kept) = (Store(home).share(name), library.versions(share)?);
        sweep(&folder, &kept, used).map_err(|error| LibraryError::from(local(error)))
    };
    Ok(library.forget(name, share, roots, sweep)?)
}

/// The folders of `kept` versions stay whole, as a download may be under way in them.
fn sweep(folder: &Path, kept: &[Hash], used: &HashSet<PathBuf>) -> io::Result<u64> {
    let folder = match folder.canonicalize() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        folder => folder?,
    };
    let mut waiting = Vec::new();
    for entry in fs::read_dir(&folder)? {
        let entry = entry?;
        let root = entry.file_name().to_str().and_then(|name| name.parse::<Hash>().ok());
        if root.map_or(kept.is_empty(), |root| !kept.contains(&root)) {
            waiting.push(entry.path());
        }
    }
    let (mut freed, mut folders) = (0, vec![folder]);
    while let Some(path) = waiting.pop() {
        let found = path.symlink_metadata()?;
        if found.is_dir() {
            for entry in fs::read_dir(&path)? {
                waiting.push(entry?.path());
            }
            folders.push(path);
        } else if !used.contains(&path) {
            fs::remove_file(&path)?;
            freed += if found.nlink() == 1 { found.blocks() * 512 } else { 0 };
        }
    }
    // Only those that are empty by now go.
    folders.iter().rev().for_each(|folder| drop(fs::remove_dir(folder)));
    Ok(freed)
}
