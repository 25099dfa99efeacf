//! The system calls on the share's own paths. Each goes down from the top a name at a time, and
//! follows no link.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use countdown_content::Excludes;
use countdown_host::durable;
use countdown_model::SharePath;
use countdown_model::delivery::Content;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, RenameFlags, Stat, StatxFlags};
use rustix::io::Errno;

use crate::notes::{FileTime, Note};
use crate::rules::Found;
use crate::staged::hash_of;

/// How far a path leads in the folder: to its last name, or to the first that is no folder.
pub struct Spot {
    /// The folder that has, or lacks, `name`.
    folder: File,
    /// As the disk spells it.
    name: String,
    status: Option<Stat>,
    /// The path of `name`.
    pub reached: SharePath,
    pub is_last: bool,
    /// Where its disk is mounted in the shared folder. Empty for that folder's own.
    pub disk: PathBuf,
    /// Whether a folder on the way shuts out a user whom the top of its disk lets in.
    pub is_private: bool,
}

/// A file that was hashed, and what told its state then.
pub type Hashed = Option<(Stamp, Content)>;
type Stamp = (u64, i64, i64, i64);

impl Spot {
    pub fn find(top: &Path, path: &SharePath) -> io::Result<Self> {
        Self::walk(top, path, |_, _| Ok(()))
    }

    /// Syncs each folder on the way to `path`, if it `is_due`.
    pub fn sync_way(
        top: &Path,
        path: &SharePath,
        mut is_due: impl FnMut(&str) -> bool,
    ) -> io::Result<Self> {
        Self::walk(top, path, |at, it| if is_due(at) { durable::sync_folder(it) } else { Ok(()) })
    }

    fn walk(
        top: &Path,
        path: &SharePath,
        mut visit: impl FnMut(&str, &File) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut folder = File::open(top)?;
        let (mut way, mut disk, mut mount) = (PathBuf::new(), PathBuf::new(), mount_of(&folder)?);
        let (mut top, mut is_private) = (folder.metadata()?, false);
        for ((above, reached), part) in path.lineage().zip(path.lineage().skip(1)).zip(path.parts())
        {
            visit(above, &folder)?;
            let (name, status) = look_up(&folder, part)?;
            let is_last = reached == path.as_str();
            if is_last || status.is_none_or(|it| kind(&it) != FileType::Directory) {
                let reached = SharePath::canonical(reached).map_err(io::Error::other)?;
                return Ok(Self { folder, name, status, reached, is_last, disk, is_private });
            }
            folder = open(&folder, &name, OFlags::DIRECTORY)?;
            way.push(name);
            if std::mem::replace(&mut mount, mount_of(&folder)?) != mount {
                disk.clone_from(&way);
                (top, is_private) = (folder.metadata()?, false);
            }
            is_private |= is_more_private(&folder.metadata()?, &top);
        }
        Err(ErrorKind::InvalidInput.into())
    }

    /// Hashes a file if the caller `compares` one of its size, unless it is as it was `hashed`.
    pub fn found(&self, compares: impl Fn(u64) -> bool, hashed: &mut Hashed) -> io::Result<Found> {
        let Some(status) = &self.status else { return Ok(Found::Nothing) };
        let size = status.st_size as u64;
        Ok(match kind(status) {
            FileType::Directory => Found::Folder,
            FileType::RegularFile if self.is_last && !compares(size) => Found::File(None),
            FileType::RegularFile if self.is_last => {
                if hashed.is_none_or(|(then, _)| then != stamp(status)) {
                    let (hash, executable) = (hash_of(&self.open()?)?, status.st_mode & 0o100 != 0);
                    *hashed = Some((stamp(status), Content { size, hash, executable }));
                }
                Found::File(hashed.map(|(_, content)| content))
            }
            _ => Found::Obstacle,
        })
    }

    pub fn inode(&self) -> Option<u64> {
        self.status.filter(|_| self.is_last).map(|it| it.st_ino)
    }

    pub fn modified(&self) -> Option<FileTime> {
        self.status.filter(|_| self.is_last).map(|it| (it.st_mtime, it.st_mtime_nsec as i64))
    }

    /// Whether this is the file that was noted. On sshfs and exFAT, and in a copy, it has another inode.
    pub fn is_file_of(&self, note: &Note) -> bool {
        let has_its_size = self.status.is_some_and(|it| it.st_size as u64 == note.content.size);
        self.inode() == Some(note.inode)
            || (has_its_size && self.is_last && self.modified() == note.modified)
    }

    /// Gives the file at `from` the group that it would have got here, if this user may.
    pub fn give_group_to(&self, from: &Path) {
        if let Some(folder) =
            self.folder.metadata().ok().filter(|it| it.mode() & Mode::SGID.bits() != 0)
        {
            std::os::unix::fs::lchown(from, None, Some(folder.gid())).ok();
        }
    }

    /// Whether this is the very file that was noted, unchanged.
    pub fn holds(&self, note: &Note) -> io::Result<bool> {
        let is_it = |found| matches!(found, Found::File(Some(Content { hash, .. })) if hash == note.content.hash);
        Ok(self.is_file_of(note) && is_it(self.found(|_| true, &mut None)?))
    }

    /// Whether the folder's ignore file is a link to this file.
    pub fn is_ignore_file(&self, top: &Path) -> bool {
        let is_it = |own: Stat| {
            let ignore = fs::metadata(top.join(Excludes::FILE));
            ignore.is_ok_and(|it| (it.dev(), it.ino()) == (own.st_dev, own.st_ino))
        };
        self.status.is_some_and(is_it)
    }

    pub fn is_an_empty_folder(&self) -> io::Result<bool> {
        Ok(Dir::read_from(self.open()?)?.nth(2).is_none())
    }

    pub fn open(&self) -> io::Result<File> {
        open(&self.folder, &self.name, OFlags::NONBLOCK | OFlags::NOCTTY)
    }

    pub fn make_folder(&self) -> io::Result<()> {
        Ok(rustix::fs::mkdirat(&self.folder, &self.name, Mode::from_raw_mode(0o777))?)
    }

    /// Fails unless it is an empty folder.
    pub fn remove_folder(&self) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.folder, &self.name, AtFlags::REMOVEDIR)?)
    }

    /// Gives the file at `from` this name, unless something has taken it.
    pub fn create(&self, from: &Path) -> io::Result<()> {
        let Self { folder, name, .. } = self;
        match rustix::fs::renameat_with(CWD, from, folder, name, RenameFlags::NOREPLACE) {
            // NFS has no such rename.
            Err(Errno::INVAL) => {
                match rustix::fs::linkat(CWD, from, folder, name, AtFlags::empty()) {
                    Ok(()) => fs::remove_file(from).or(Ok(())),
                    // The kernel has just found the name free, or the error would say so.
                    Err(error) if has_no_links(error) => {
                        Ok(rustix::fs::renameat(CWD, from, folder, name)?)
                    }
                    Err(error) => Err(error.into()),
                }
            }
            renamed => Ok(renamed?),
        }
    }

    /// Gives the file at `from` this name, and moves whatever has it at that instant to `kept`.
    pub fn replace(&self, from: &Path, kept: &Path) -> io::Result<()> {
        let Self { folder, name, .. } = self;
        fs::rename(from, kept)?;
        let exchanged = rustix::fs::renameat_with(CWD, kept, folder, name, RenameFlags::EXCHANGE);
        if exchanged.is_err() {
            fs::rename(kept, from)?;
        }
        match exchanged {
            Err(Errno::INVAL) => self.replace_by_link(from, kept),
            exchanged => Ok(exchanged?),
        }
    }

    /// Gives this name back to the file at `kept`, and moves the one that has it to `out`. A kill leaves
    /// the first file at `kept` or at this name.
    pub fn put_back(&self, kept: &Path, out: &Path) -> io::Result<()> {
        let Self { folder, name, .. } = self;
        match rustix::fs::renameat_with(CWD, kept, folder, name, RenameFlags::EXCHANGE) {
            Err(Errno::INVAL) => self.replace_by_link(kept, out),
            exchanged => exchanged.map(|()| fs::rename(kept, out))?,
        }
    }

    /// For a disk that cannot exchange two names.
    fn replace_by_link(&self, from: &Path, kept: &Path) -> io::Result<()> {
        match rustix::fs::linkat(&self.folder, &self.name, CWD, kept, AtFlags::empty()) {
            Err(error) if has_no_links(error) => {
                let mut old = self.open()?;
                let status = old.metadata()?;
                let mut copy = File::options()
                    .write(true)
                    .create_new(true)
                    .mode(status.mode() & 0o777)
                    .open(kept)?;
                io::copy(&mut old, &mut copy)?;
                copy.set_modified(status.modified()?)?;
                copy.sync_all()?;
            }
            linked => linked?,
        }
        Ok(rustix::fs::renameat(CWD, from, &self.folder, &self.name)?)
    }

    pub fn move_out(&self, to: &Path) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.folder, &self.name, CWD, to)?)
    }
}

/// The disk may spell `name` in another Unicode form, which is the same name in the share.
fn look_up(folder: &File, name: &str) -> io::Result<(String, Option<Stat>)> {
    let status = |name: &str| match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => Ok(None),
        status => status.map(Some),
    };
    let exact = status(name)?;
    if exact.is_none() && !name.is_ascii() {
        for entry in Dir::read_from(folder)? {
            if let Ok(other) = entry?.file_name().to_str()
                && other.parse::<SharePath>().is_ok_and(|it| it.as_str() == name)
            {
                return Ok((other.into(), status(other)?));
            }
        }
    }
    Ok((name.into(), exact))
}

fn open(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(folder, name, flags, Mode::empty())?.into())
}

/// No rename leaves a mount, or a subvolume, which has a device number of its own.
fn mount_of(folder: &File) -> io::Result<(u64, u32, u32)> {
    let status = rustix::fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?;
    Ok((status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor))
}

/// Whether a failure to make a hard link means that the disk has none, as exFAT.
fn has_no_links(error: Errno) -> bool {
    matches!(error, Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL)
}

fn is_more_private(folder: &fs::Metadata, top: &fs::Metadata) -> bool {
    let is_open_to_all = folder.mode() & 0o011 == 0o011;
    !is_open_to_all && (folder.gid() != top.gid() || top.mode() & !folder.mode() & 0o011 != 0)
}

fn kind(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}

fn stamp(status: &Stat) -> Stamp {
    (status.st_ino, status.st_size, status.st_ctime, status.st_ctime_nsec as i64)
}
