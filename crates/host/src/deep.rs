//! Files, however deep. A share's longest paths, with the home's before them, are
//! more than the kernel takes in one call.

use std::ffi::OsStr;
use std::fs::{self, DirEntry, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const LONGEST_PATH: usize = 4095;

/// Gives `work` a path to the same place that is short enough, by way of an open folder if need be.
pub fn at<T>(path: &Path, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let bytes = path.as_os_str().as_bytes();
    if bytes.len() <= LONGEST_PATH {
        return work(path);
    }
    // The kernel's own limit on a name is far below what is left on either side.
    let cut = bytes[..LONGEST_PATH].iter().rposition(|byte| *byte == b'/');
    let cut = cut.filter(|cut| *cut > LONGEST_PATH / 2).ok_or(ErrorKind::InvalidFilename)?;
    let folder = File::open(OsStr::from_bytes(&bytes[..cut]))?;
    let shorter =
        [format!("/proc/self/fd/{}", folder.as_raw_fd()).as_bytes(), &bytes[cut..]].concat();
    at(OsStr::from_bytes(&shorter).as_ref(), work)
}

/// It follows no link at the path's end.
pub fn look(path: &Path) -> io::Result<Metadata> {
    at(path, Path::symlink_metadata)
}

pub fn open(path: &Path) -> io::Result<File> {
    at(path, |path| File::open(path))
}

pub fn list(folder: &Path) -> io::Result<impl Iterator<Item = io::Result<(PathBuf, DirEntry)>>> {
    let entries = at(folder, Path::read_dir)?;
    Ok(entries.map(move |entry| entry.map(|entry| (folder.join(entry.file_name()), entry))))
}

/// Visits all that lies below `top`, which need not exist. It enters a folder if `visit` says so.
pub fn walk(
    top: &Path,
    mut visit: impl FnMut(&Path, &Metadata) -> io::Result<bool>,
) -> io::Result<()> {
    let mut waiting = vec![top.to_owned()];
    while let Some(folder) = waiting.pop() {
        for entry in unless_gone(list(&folder))?.into_iter().flatten() {
            let (path, entry) = entry?;
            let Some(found) = unless_gone(entry.metadata())? else { continue };
            if visit(&path, &found)? && found.is_dir() {
                waiting.push(path);
            }
        }
    }
    Ok(())
}

pub fn make_folders(folder: &Path) -> io::Result<()> {
    let lacking = folder.ancestors().take_while(|above| at(above, Path::metadata).is_err());
    for folder in Vec::from_iter(lacking).into_iter().rev() {
        at(folder, |folder| fs::create_dir_all(folder))?;
    }
    Ok(())
}

pub fn link(from: &Path, to: &Path) -> io::Result<()> {
    at(from, |from| at(to, |to| fs::hard_link(from, to)))
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    at(from, |from| at(to, |to| fs::rename(from, to)))
}

pub fn remove_file(path: &Path) -> io::Result<()> {
    at(path, |path| fs::remove_file(path))
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The files and the folders below `top`, which is itself the first folder.
pub fn all_below(top: &Path) -> io::Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let (mut files, mut folders) = (Vec::new(), vec![top.to_owned()]);
    walk(top, |path, found| {
        if found.is_dir() { &mut folders } else { &mut files }.push(path.to_owned());
        Ok(true)
    })?;
    Ok((files, folders))
}

/// Removes those of `folders` that hold nothing but others of them. Each must precede those in it.
pub fn remove_if_empty(folders: &[PathBuf]) {
    folders.iter().rev().for_each(|folder| drop(at(folder, |it| fs::remove_dir(it))));
}
