//! Finds what a folder holds, without reading any file.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use countdown_model::{Scope, SharePath};
use rayon::prelude::*;
use rustix::fs::{Dir, FileType};
use unicode_normalization::UnicodeNormalization;

use super::disk::{Status, Tree};
use super::{LeftOut, LibraryError};

/// Something on disk.
pub(super) struct Item {
    pub path: SharePath,
    /// Its path on disk, if that is not `path`.
    pub spelling: Option<Box<str>>,
    pub status: Status,
}

impl Item {
    pub fn on_disk(&self) -> &str {
        self.spelling.as_deref().unwrap_or(self.path.as_str())
    }
}

#[derive(Default)]
pub(super) struct Scan {
    pub files: Vec<Item>,
    pub folders: Vec<SharePath>,
    /// The folders on which a file system is mounted.
    pub mounts: Vec<SharePath>,
    pub left_out: Vec<LeftOut>,
}

pub(super) struct Scanner<'a> {
    pub folder: &'a Path,
    pub tree: &'a Tree,
    /// A mirror looks only at this, and other names are none of its business. An owner shares all.
    pub only: Option<&'a Scope>,
}

impl Scanner<'_> {
    /// Goes down a level at a time, so that a deep folder needs neither stack nor descriptors.
    pub fn run(&self) -> Result<Scan, LibraryError> {
        let mut scan = Scan::default();
        let mut level = vec![(SharePath::root(), String::new())];
        while !level.is_empty() {
            let listed = level.par_iter().map(|(path, on_disk)| self.list(path, on_disk));
            let listed: Vec<Vec<Item>> = listed.collect::<Result<_, _>>()?;
            scan.folders.extend(level.drain(..).map(|(path, _)| path));
            for item in listed.into_iter().flatten() {
                match item.status.kind {
                    FileType::RegularFile => scan.files.push(item),
                    FileType::Directory => {
                        scan.mounts.extend(item.status.is_mount.then(|| item.path.clone()));
                        level.push((item.path.clone(), item.on_disk().into()));
                    }
                    other => scan.left_out.push(LeftOut { path: item.path, what: describe(other) }),
                }
            }
        }
        scan.left_out.sort();
        Ok(scan)
    }

    fn list(&self, path: &SharePath, on_disk: &str) -> Result<Vec<Item>, LibraryError> {
        let place = self.folder.join(on_disk);
        let dir = self.tree.entry(on_disk).map_err(LibraryError::unreadable(&place))?;
        let mut names = Vec::new();
        for entry in Dir::read_from(&dir).map_err(LibraryError::unreadable(&place))? {
            let entry = entry.map_err(LibraryError::unreadable(&place))?;
            let name = match entry.file_name().to_str() {
                Ok("." | "..") => continue,
                Ok(name) => name,
                Err(_) if self.only.is_some() => continue,
                Err(_) => {
                    let name = OsStr::from_bytes(entry.file_name().to_bytes());
                    return Err(LibraryError::NotUtf8(place.join(name)));
                }
            };
            let child = if name.is_ascii() {
                path.join(name)
            } else {
                path.join(&name.nfc().collect::<String>())
            };
            let too_long = |refusal| {
                LibraryError::unreadable(&place.join(name))(std::io::Error::other(refusal))
            };
            let child = child.map_err(too_long)?;
            if self.only.is_none_or(|scope| scope.reveals(&child)) {
                names.push((child, name.to_owned()));
            }
        }
        names.sort_unstable();
        if let Some([(_, first), (_, second)]) = names.array_windows().find(|[a, b]| a.0 == b.0) {
            return Err(LibraryError::SameName {
                folder: place,
                first: first.clone(),
                second: second.clone(),
            });
        }
        let item = |(path, name): (SharePath, String)| {
            let status = match Status::within(&dir, &name) {
                Ok(status) => status,
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    return Some(Err(LibraryError::unreadable(&place.join(name))(error)));
                }
                Err(_) => {
                    return self
                        .only
                        .is_none()
                        .then(|| Err(LibraryError::Changed(place.join(name))));
                }
            };
            let spelling = if on_disk.is_empty() { name } else { format!("{on_disk}/{name}") };
            let spelling = (spelling != path.as_str()).then(|| spelling.into());
            Some(Ok(Item { path, spelling, status }))
        };
        names.into_par_iter().with_min_len(4096).filter_map(item).collect()
    }
}

fn describe(kind: FileType) -> &'static str {
    match kind {
        FileType::Symlink => "a symbolic link",
        FileType::Fifo => "a named pipe",
        FileType::Socket => "a socket",
        FileType::BlockDevice | FileType::CharacterDevice => "a device",
        _ => "a special file",
    }
}
