//! Small files that must survive a crash whole.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use tempfile::NamedTempFile;

/// A second write within one tick of a disk's clock may move no time. FAT's tick is the longest.
pub const COARSEST_TICK: Duration = Duration::from_secs(2);

/// Durably gives `path` these contents, or leaves it as it was. Only its owner may read it.
/// If it has them already, that takes no room on the disk.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    if let Err(error) = staged(path, contents).and_then(|file| Ok(file.persist(path)?))
        && !std::fs::read(path).is_ok_and(|present| present == contents)
    {
        return Err(error);
    }
    File::open(folder_of(path))?.sync_all()
}

/// Like [`replace`], for a file that a power cut may leave older or empty. `contents` gets the new file.
pub fn replace_unsynced(
    path: &Path,
    contents: impl FnOnce(&File) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(folder_of(path))?;
    let contents = contents(file.as_file())?;
    file.write_all(&contents)?;
    file.persist(path)?;
    Ok(())
}

/// Like [`replace`], but fails with `AlreadyExists` if there is such a file. The folder may be new.
pub fn create(path: &Path, contents: &[u8]) -> io::Result<()> {
    let staged = staged(path, contents)?;
    // First, as whoever finds the file later takes its folder for durable.
    crate::durable::sync_path(folder_of(path))?;
    staged.persist_noclobber(path)?;
    File::open(folder_of(path))?.sync_all()
}

/// Creates a folder, and any missing parents, for the current user alone.
pub fn private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn staged(path: &Path, contents: &[u8]) -> io::Result<NamedTempFile> {
    private_folder(folder_of(path))?;
    let mut file = NamedTempFile::new_in(folder_of(path))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
