//! Tells a copy's base record what has arrived and gone, so that `share` can tell the user's edits
//! from what was fetched.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::OwnedFd;

use countdown_content::Kind;
use countdown_model::SharePath;
use countdown_publishing::Record;
use rustix::fs::readlinkat;

use super::destination::{Destination, Done};
use super::shortfall::all_folders;
use super::working::{is_folder, look};
use crate::Inventory;

/// All that `inventory` would put in a copy, with each folder before what it holds.
pub(super) fn entries(inventory: &Inventory) -> Vec<(SharePath, Kind)> {
    let folders = all_folders(inventory).into_iter().map(|path| (path, Kind::Folder(None)));
    let files = inventory.files.iter().map(|(path, file)| (path.clone(), Kind::File(*file)));
    let links = inventory.links.iter().map(|(path, link)| (path.clone(), Kind::Link(link.clone())));
    folders.chain(files).chain(links).collect()
}

/// Records the paths that are `gone`, and those of the `wanted` entries that are in place. Their
/// folders are synced first, unless they are known to be: a name that a power cut took back would
/// pass for the user's deletion.
pub(super) fn note(
    record: &Record,
    to: &Destination,
    (wanted, done): (Vec<(SharePath, Kind)>, &Done),
    gone: Vec<SharePath>,
    is_synced: bool,
) -> io::Result<()> {
    let mut changes = Vec::from_iter(gone.into_iter().map(|path| (path, None)));
    let mut open: Option<(SharePath, Option<OwnedFd>)> = None;
    for (path, kind) in wanted {
        let Some(parent) = path.parent() else { continue };
        if open.as_ref().is_none_or(|(known, _)| *known != parent) {
            open = Some((parent.clone(), to.existing_folder(&parent)?));
        }
        if let Some((_, Some(folder))) = &open
            && (kind.file().is_none() || done.contains_key(&path))
            && let Some(kind) = as_on_disk(folder, to.spelled(&path), kind)?
        {
            changes.push((path, Some(kind)));
        }
    }
    let unsynced = changes.iter().filter(|_| !is_synced).filter_map(|(path, _)| path.parent());
    for path in BTreeSet::from_iter(unsynced) {
        if let Some(folder) = to.existing_folder(&path)? {
            countdown_host::durable::sync_folder(&folder.into())?;
        }
    }
    record.note_fetched(changes)
}

/// `kind`, if `name` is that. A file keeps its mode where it is the user's or the disk has no
/// other, and that must not pass for an edit.
fn as_on_disk(folder: &OwnedFd, name: &str, kind: Kind) -> io::Result<Option<Kind>> {
    let Some(found) = look(folder, name.as_ref())? else { return Ok(None) };
    Ok(match kind {
        Kind::Folder(_) => is_folder(&found).then_some(kind),
        Kind::Link(ref link) => readlinkat(folder, name, Vec::new())
            .is_ok_and(|target| target.as_bytes() == link.target().as_bytes())
            .then_some(kind),
        Kind::File(mut file) => {
            file.attributes.executable = found.st_mode & 0o100 != 0;
            Some(Kind::File(file))
        }
    })
}
