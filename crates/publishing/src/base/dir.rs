//! The folder that has one record's files. Another user may control it, so no link in it is followed,
//! and nothing in it is opened for more than a lock unless it is new.
//!
//! All that is made here takes the owner and modes of the folder above it, however strict the umask. So whoever
//! may read or change a shared folder may do the same to its record. A umask that lets the group write counts
//! too, as that group may change the files below a top folder that is locked.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use countdown_host::{Turn, durable};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, mkdirat, openat, renameat, unlinkat};
use rustix::io::Errno;
use rustix::path::Arg;

const DRAFT: &str = "draft";
/// In such a folder, as in `/tmp`, users may delete only their own files.
const STICKY: u32 = 0o1000;

/// An open folder in a `.countdown`.
pub struct RecordDir(File);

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
                // Only `.countdown` and `.received` hold several users' folders side by side.
                give_access_of(&above, &dir, name.starts_with('.'));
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

    /// A reader that gets no lock can do no harm, and the checksums tell if a writer came between.
    pub(super) fn lock_to_read(&self, name: &str) -> Option<File> {
        open(&self.0, name, OFlags::RDONLY).ok().filter(|it| it.lock_shared().is_ok())
    }

    /// `None` only on a disk that has no locks.
    pub(super) fn lock_to_write(&self, name: &str) -> io::Result<Option<File>> {
        let file = self.open_lock(name)?;
        where_locks_exist(file.lock().map(|()| file))
    }

    /// `None` also for a user who cannot make or lock the file, and so cannot write in the record either.
    pub(super) fn take_turn(&self, name: &str) -> io::Result<Option<Turn>> {
        let Ok(file) = self.open_lock(name) else { return Ok(None) };
        match Turn::take(file) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::BADF) => Ok(None),
            turn => where_locks_exist(turn),
        }
    }

    /// Only NFS needs the right to write for an exclusive lock.
    fn open_lock(&self, name: &str) -> io::Result<File> {
        self.create(name).or_else(|not_made| {
            let file = open(&self.0, name, OFlags::RDWR);
            file.or_else(|_| open(&self.0, name, OFlags::RDONLY)).map_err(|error| match error {
                Errno::NOENT => not_made,
                error => error.into(),
            })
        })
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let file = open(&self.0, name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        give_access_of(&self.0, &file, false);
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

fn where_locks_exist<T>(locked: io::Result<T>) -> io::Result<Option<T>> {
    match locked.as_ref().map_err(Errno::from_io_error) {
        Err(Some(Errno::NOLCK | Errno::NOSYS | Errno::OPNOTSUPP)) => Ok(None),
        _ => locked.map(Some),
    }
}

/// Only root can give away a file, and others only its group. Some disks keep no owners or modes.
fn give_access_of(folder: &File, new: &File, may_be_sticky: bool) {
    let Ok(folder) = folder.metadata() else { return };
    if fchown(new, Some(folder.uid()), Some(folder.gid())).is_err() {
        fchown(new, None, Some(folder.gid())).ok();
    }
    let Ok(made) = new.metadata() else { return };
    let mut mode = folder.mode() & 0o3777;
    if mode & STICKY != 0 && !may_be_sticky {
        mode &= 0o2775;
    }
    if mode & 0o050 == 0o050 {
        mode |= made.mode() & 0o020;
    }
    if made.gid() != folder.gid() {
        mode = mode & 0o707 | (mode & 0o007) << 3;
    }
    let mode = if made.is_dir() { mode | 0o700 } else { mode & 0o666 | 0o600 };
    new.set_permissions(Permissions::from_mode(mode)).ok();
}
