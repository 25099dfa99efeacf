//! Writes a version as an ordinary folder, for an export and for a store that is set aside.

use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use countdown_client::timestamps;
use countdown_content::{Kind, Manifest, Modified, RECORD_FOLDER};
use countdown_host::deep::{self, at, look};
use countdown_host::durable;
use countdown_model::{Scope, SharePath};
use rustix::fs::{AtFlags, CWD, utimensat};

/// One name of a version, and where it belongs.
pub(crate) struct Placed {
    pub path: SharePath,
    pub kind: Kind,
    pub place: PathBuf,
}

/// What `scope` shows of a version, as it would lie in `top`. A folder precedes its entries.
pub(crate) fn places(manifest: &Manifest, scope: &Scope, top: &Path) -> Vec<Placed> {
    let mut folders = HashMap::from([(SharePath::root(), top.to_owned())]);
    let kind = Kind::Folder(manifest.modified());
    let mut all = vec![Placed { path: SharePath::root(), kind, place: top.into() }];
    for (folder, entries) in manifest.listings(scope) {
        let Some(folder) = folders.remove(&folder) else { continue };
        // A version from release 0.5 or earlier can have the record's name.
        for (path, entry) in entries.into_iter().filter(|it| it.0.as_str() != RECORD_FOLDER) {
            let place = folder.join(entry.spelled());
            if entry.kind.is_folder() {
                folders.insert(path.clone(), place.clone());
            }
            all.push(Placed { path, kind: entry.kind, place });
        }
    }
    all
}

/// Makes the folders and links among `all`. It replaces nothing, and follows no link below the top.
pub(crate) fn make_all_but_files(all: &[Placed]) -> io::Result<()> {
    for Placed { path, kind, place } in all {
        match kind {
            Kind::Folder(_) if path.is_root() => deep::make_folders(place)?,
            Kind::Folder(_) if !look(place).is_ok_and(|it| it.is_dir()) => {
                at(place, |it| fs::create_dir(it)).map_err(naming(place))?;
            }
            Kind::Link(link) if !is_link_to(place, link.target()) => {
                at(place, |it| symlink(link.target(), it)).map_err(naming(place))?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// Dates the folders and links, and makes all names durable. Call it once the files are in place.
pub(crate) fn finish(all: &[Placed]) -> io::Result<()> {
    for Placed { kind, place, .. } in all.iter().filter(|it| it.kind.file().is_none()) {
        kind.modified().map_or(Ok(()), |time| set_time(place, time)).map_err(naming(place))?;
        if kind.is_folder() {
            durable::sync_folder(&deep::open(place)?)?;
        }
    }
    all.first().map_or(Ok(()), |top| durable::sync_path(&top.place))
}

pub(crate) fn is_link_to(place: &Path, target: &str) -> bool {
    at(place, Path::read_link).is_ok_and(|it| it.as_os_str() == target)
}

pub(crate) fn naming(place: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("`{}`: {error}", place.display()))
}

/// Only its owner may date a folder, and some disks date none.
fn set_time(place: &Path, modified: Modified) -> io::Result<()> {
    let times = timestamps(modified);
    match at(place, |it| Ok(utimensat(CWD, it, &times, AtFlags::SYMLINK_NOFOLLOW)?)) {
        Err(it) if matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) => {
            Ok(())
        }
        set => set,
    }
}
