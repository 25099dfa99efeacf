//! A locked file in the runtime folder, which is made again if something deletes it.
//!
//! logind empties a user's part of `/dev/shm` at logout, under running processes. Such a file is
//! evidence for the process's next start, so the process that holds it keeps it in place.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

const CHECK_EVERY: Duration = Duration::from_millis(500);

/// Turns a lost file's contents into those of its replacement.
pub type Recreate = fn(contents: Vec<u8>, lost: &Metadata, new: &Metadata) -> Vec<u8>;

/// Holds an exclusive lock until it is released or dropped, or the process ends.
pub struct RuntimeFile(Arc<Mutex<Held>>);

struct Held {
    path: PathBuf,
    /// `None` once released.
    file: Option<File>,
    /// Earlier files stay open, so that no other file gets their inode numbers.
    lost: Vec<File>,
    recreate: Recreate,
}

impl RuntimeFile {
    /// Opens or creates the file. Fails with `WouldBlock` while another process holds it.
    pub fn lock(path: &Path, recreate: Recreate) -> io::Result<Self> {
        let file = Some(open_locked(path)?);
        let held = Held { path: path.to_owned(), file, lost: Vec::new(), recreate };
        let held = Arc::new(Mutex::new(held));
        let watched = Arc::downgrade(&held);
        thread::Builder::new().name("runtime-file".into()).spawn(move || {
            while watched.upgrade().is_some_and(|held| held.lock().keep_in_place()) {
                thread::sleep(CHECK_EVERY);
            }
        })?;
        Ok(Self(held))
    }

    /// The contents, and the metadata of the file that has them now.
    pub fn read(&self) -> io::Result<(Vec<u8>, Metadata)> {
        let held = self.0.lock();
        Ok((contents(held.file()?)?, held.file()?.metadata()?))
    }

    /// Overwrites the file's start. Within one page, a killed process leaves all of it or none.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().file()?.write_all_at(bytes, 0)
    }

    /// Empties the file.
    pub fn clear(&self) -> io::Result<()> {
        self.0.lock().file()?.set_len(0)
    }

    /// Leaves the file in place for the next process, and unlocks it.
    pub fn release(&self) {
        let mut held = self.0.lock();
        held.keep_in_place();
        // A child that is between fork and exec shares the lock, so closing may not be enough.
        drop(held.file.take().map(|file| file.unlock()));
        // The checking thread may keep these open a moment longer.
        held.lost.iter().for_each(|file| drop(file.unlock()));
    }
}

impl Drop for RuntimeFile {
    fn drop(&mut self) {
        self.release();
    }
}

impl Held {
    fn file(&self) -> io::Result<&File> {
        self.file.as_ref().ok_or_else(|| io::Error::other("the runtime file was released"))
    }

    /// Returns whether the file is still held. A failure is tried again at the next call.
    fn keep_in_place(&mut self) -> bool {
        let Some(file) = &self.file else { return false };
        let inode = |metadata: Metadata| (metadata.dev(), metadata.ino());
        if fs::metadata(&self.path).ok().map(inode) != file.metadata().ok().map(inode) {
            match self.replace() {
                Ok(()) => tracing::warn!(path = ?self.path, "made a deleted runtime file again"),
                Err(error) => tracing::debug!(path = ?self.path, %error, "a runtime file is lost"),
            }
        }
        true
    }

    fn replace(&mut self) -> io::Result<()> {
        // Only the runtime folder itself is made again, not a tree that someone removed around it.
        let folder = self.path.parent().filter(|folder| folder.parent().is_some_and(Path::exists));
        crate::machine::own_folder(folder.ok_or(ErrorKind::NotFound)?)?;
        let (old, new) = (self.file()?, open_locked(&self.path)?);
        let contents = (self.recreate)(contents(old)?, &old.metadata()?, &new.metadata()?);
        // The old file may only have been moved. It is emptied first, so that there are never two.
        old.set_len(0)?;
        new.set_len(0)?;
        self.lost.extend(self.file.replace(new));
        self.file()?.write_all_at(&contents, 0)
    }
}

fn open_locked(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
    file.try_lock()?;
    Ok(file)
}

fn contents(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_was_moved_away_is_made_again_and_the_moved_one_emptied() {
        let root = tempfile::tempdir().unwrap();
        let [folder, moved] = ["runtime", "moved"].map(|name| root.path().join(name));
        fs::create_dir(&folder).unwrap();
        let file = RuntimeFile::lock(&folder.join("f"), |contents, _, _| contents).unwrap();
        file.write(b"first").unwrap();
        fs::rename(&folder, &moved).unwrap();
        while !fs::read(folder.join("f")).is_ok_and(|bytes| bytes == b"first") {
            thread::sleep(CHECK_EVERY / 10);
        }
        assert_eq!(open_locked(&folder.join("f")).unwrap_err().kind(), ErrorKind::WouldBlock);
        file.write(b"later").unwrap();
        assert_eq!(fs::read(folder.join("f")).unwrap(), b"later");
        assert_eq!(fs::read(moved.join("f")).unwrap(), b"");

        file.release();
        open_locked(&moved.join("f")).expect("the moved file is unlocked too");
    }
}
