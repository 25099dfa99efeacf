//! The folder that has one record's files. Another user may control it, so no link in it is followed,
//! and nothing in it is opened for more than a lock unless it is new.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use countdown_host::durable;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, mkdirat, openat, renameat, unlinkat};
use rustix::io::Errno;
use rustix::path::Arg;

const DRAFT: &str = "draft";
/// In such a folder, as in `/tmp`, users may delete only their own files.
const STICKY: u32 = 0o1000;

pub(super) struct RecordDir(File);

impl RecordDir {
    /// `None` if either of the last two names of `path` is no folder that can be read.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let (Some(above), Some(name)) = (path.parent(), path.file_name()) else { return Ok(None) };
        let above = open(CWD, above, OFlags::DIRECTORY);
        match above.and_then(|above| open(&above, name, OFlags::DIRECTORY)) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::ACCESS) => Ok(None),
            dir => Ok(Some(Self(dir?))),
        }
    }

    /// Makes those of the nested folders `names` in `top` that are missing.
    pub fn make(top: &Path, names: &[&str]) -> io::Result<Self> {
        let mut above = File::open(top)?;
        for name in names {
            let found = above.metadata()?;
            let made = mkdirat(&above, *name, Mode::from_raw_mode(0o777));
            let dir = match (open(&above, *name, OFlags::DIRECTORY), made) {
                (Ok(dir), _) => dir,
                (_, Err(Errno::EXIST)) => {
                    return Err(io::Error::other(format!("`{name}` is not a folder")));
                }
                (_, Err(error)) | (Err(error), _) => return Err(error.into()),
            };
            if made.is_ok() {
                // Whoever may delete the folder's files must be able to delete these too.
                let writers = if found.mode() & STICKY == 0 { found.mode() & 0o022 } else { 0 };
                let mode = dir.metadata()?.mode() | writers << 1 | writers | writers >> 1;
                dir.set_permissions(Permissions::from_mode(mode)).ok();
                give_owner_of(&above, &dir);
                // A version has the top folder's time, and an unchanged folder keeps its version.
                above.set_modified(found.modified()?).ok();
                durable::sync_folder(&above)?;
            }
            above = dir;
        }
        Ok(Self(above))
    }

    /// `None` if there is no such file.
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let mut file = match open(&self.0, name, OFlags::RDONLY) {
            Err(Errno::NOENT) => return Ok(None),
            file => file?,
        };
        if !file.metadata()?.is_file() {
            return Err(io::Error::new(ErrorKind::InvalidData, "it is damaged"));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).map(|_| Some(bytes))
    }

    /// Replaces the file at once. Its name is durable after [`Self::sync`].
    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.remove(DRAFT);
        let mut file = self.create(DRAFT)?;
        let written = file.write_all(bytes).and_then(|()| file.sync_all());
        let renamed = written.and_then(|()| Ok(renameat(&self.0, DRAFT, &self.0, name)?));
        renamed.inspect_err(|_| self.remove(DRAFT))
    }

    pub fn sync(&self) -> io::Result<()> {
        durable::sync_folder(&self.0)
    }

    /// Deletes the files that are not `used`.
    pub fn sweep(&self, is_used: impl Fn(&str) -> bool) -> io::Result<()> {
        for entry in rustix::fs::Dir::read_from(&self.0)?.map_while(Result::ok) {
            if !is_used(&entry.file_name().to_string_lossy()) {
                self.remove(entry.file_name());
            }
        }
        Ok(())
    }

    /// `None` where there are no locks.
    pub fn lock(&self, name: &str, to_write: bool) -> Option<File> {
        if !to_write {
            return open(&self.0, name, OFlags::RDONLY).ok().filter(|it| it.lock_shared().is_ok());
        }
        let file = self.create(name).or_else(|_| open(&self.0, name, OFlags::RDWR));
        file.ok().filter(|it| it.lock().is_ok())
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let file = open(&self.0, name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        give_owner_of(&self.0, &file);
        Ok(file)
    }

    fn remove(&self, name: impl Arg) {
        unlinkat(&self.0, name, AtFlags::empty()).ok();
    }
}

fn open(above: impl std::os::fd::AsFd, name: impl Arg, flags: OFlags) -> Result<File, Errno> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    openat(above, name, flags, Mode::from_raw_mode(0o666)).map(File::from)
}

/// Only root can give away a file, and others only its group.
fn give_owner_of(folder: &File, file: &File) {
    if let Ok(found) = folder.metadata()
        && fchown(file, Some(found.uid()), Some(found.gid())).is_err()
    {
        fchown(file, None, Some(found.gid())).ok();
    }
}
