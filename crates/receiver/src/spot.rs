//! The system calls on the share's own paths. Each goes down from the top a name at a time, and
//! follows no link.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_host::writers::is_open_for_writing;
use countdown_model::delivery::{Content, Spelled, is_a_hidden_name, link_hash};
use countdown_model::{Hash, SharePath};
use countdown_publishing::Excludes;
use rustix::fs::{Access, AtFlags, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use crate::hidden::{Hidden, join};
use crate::layout::Layout;
use crate::notes::{FileTime, Seen};
use crate::renames::At;
use crate::rules::Found;

/// How far a path leads in the folder: to its last name, or to the first that is no folder.
pub struct Spot {
    /// The folder that has, or lacks, `name`.
    pub folder: File,
    /// The path of `folder`. Both are as the disk spells them.
    pub way: String,
    name: String,
    status: Option<Stat>,
    /// How many names of the path lead here.
    depth: usize,
    pub is_last: bool,
}

/// A file that was hashed, and what told its state then.
pub type Hashed = Option<(Stamp, Content)>;
type Stamp = (u64, i64, i64, i64);

impl Spot {
    pub fn find(layout: &Layout, path: &Spelled) -> io::Result<Self> {
        Self::walk(layout, path, |_| Ok(()))
    }

    /// Makes the missing folders on the way.
    pub fn reach(layout: &Layout, path: &Spelled) -> io::Result<Self> {
        Self::walk(layout, path, |spot| match spot.status {
            None if !spot.is_last => spot.make_folder(),
            _ => Ok(()),
        })
    }

    pub fn of_hidden(layout: &Layout, hidden: &Hidden) -> io::Result<Self> {
        let (folder, name) = (layout.open(&hidden.folder)?, hidden.name.clone());
        let (status, way) = (status_of(&folder, &name)?, hidden.folder.clone());
        Ok(Self { folder, way, name, status, depth: 0, is_last: true })
    }

    /// Visits each name on the way, in its folder.
    pub fn walk(
        layout: &Layout,
        path: &Spelled,
        mut visit: impl FnMut(&mut Self) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (folder, way, name) = (File::open(&layout.top)?, String::new(), String::new());
        let mut spot = Self { folder, way, name, status: None, depth: 0, is_last: false };
        let mut names = path.path().parts().zip(path.text().split('/')).peekable();
        while let Some((name, spelled)) = names.next() {
            spot.look_up(layout, name, spelled)?;
            (spot.depth, spot.is_last) = (spot.depth + 1, names.peek().is_none());
            visit(&mut spot)?;
            if spot.is_last || !spot.is_a_folder() {
                return Ok(spot);
            }
            spot.folder = open(&spot.folder, &spot.name, OFlags::DIRECTORY)?;
            spot.way = join(&spot.way, &spot.name);
        }
        Err(ErrorKind::InvalidInput.into())
    }

    /// The disk may have the name in any Unicode form. A new one is `spelled` as its writer has it.
    fn look_up(&mut self, layout: &Layout, name: &str, spelled: &str) -> io::Result<()> {
        (self.name, self.status) = (spelled.into(), status_of(&self.folder, spelled)?);
        if self.status.is_none()
            && let Some(other) = layout.places.name_in((&self.way, self.folder.as_fd()), name)?
        {
            (self.status, self.name) = (status_of(&self.folder, &other)?, other);
        }
        Ok(())
    }

    /// `path`, which led here, with the disk's spelling as far as the disk has it.
    pub fn spelling_of(&self, path: &Spelled) -> Spelled {
        let rest = path.text().split('/').skip(self.depth);
        let text = rest.fold(join(&self.way, &self.name), |above, name| above + "/" + name);
        text.parse().expect("it is the same path")
    }

    /// The folders that are missing above `path`, which led here.
    pub fn missing_above<'a>(
        &self,
        path: &'a SharePath,
    ) -> impl Iterator<Item = &'a str> + use<'a> {
        path.lineage().skip(self.depth).filter(|it| it.len() < path.as_str().len())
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
            FileType::Symlink if self.is_last => Found::Link(link_hash(&self.target()?)),
            FileType::RegularFile | FileType::Symlink => Found::FileOnTheWay,
            _ => Found::Obstacle,
        })
    }

    /// That of a link.
    pub fn target(&self) -> io::Result<Vec<u8>> {
        Ok(rustix::fs::readlinkat(&self.folder, &self.name, Vec::new())?.into_bytes())
    }

    /// Whether it still has its size and time, now that it has been renamed to `name`.
    pub fn is_unchanged_as(&self, name: &str) -> io::Result<bool> {
        let shape = |it: Stat| (it.st_size, it.st_mtime, it.st_mtime_nsec);
        Ok(status_of(&self.folder, name)?.map(shape) == self.status.map(shape))
    }

    /// Whether a process is known to have this file open for writing. Its save would follow a rename.
    pub fn has_a_writer(&self) -> bool {
        self.status.is_some_and(|it| kind(&it) == FileType::RegularFile)
            && self.open().is_ok_and(|it| is_open_for_writing(&it) == Some(true))
    }

    /// The group and the ACL that its folder gives to a new file, if any.
    pub fn inheritance(&self) -> io::Result<(Option<u32>, Vec<u8>)> {
        let (status, mut acl) = (self.folder.metadata()?, vec![0; 4096]);
        let length = rustix::fs::fgetxattr(&self.folder, "system.posix_acl_default", &mut acl[..]);
        acl.truncate(length.unwrap_or(0));
        Ok(((status.mode() & Mode::SGID.bits() != 0).then(|| status.gid()), acl))
    }

    pub fn has_bytes_of(&self, content: Content) -> io::Result<bool> {
        let found = self.found(|size| size == content.size, &mut None)?;
        Ok(matches!(found, Found::File(Some(Content { hash, .. })) if hash == content.hash))
    }

    pub fn inode(&self) -> Option<u64> {
        self.status.filter(|_| self.is_last).map(|it| it.st_ino)
    }

    /// What has the last name, if anything does.
    pub fn seen(&self) -> Option<Seen> {
        let status = self.status.filter(|_| self.is_last)?;
        Some(Seen {
            size: status.st_size as u64,
            modified: (status.st_mtime, status.st_mtime_nsec as i64),
        })
    }

    pub fn modified(&self) -> Option<FileTime> {
        self.seen().map(|it| it.modified)
    }

    pub fn is_a_folder(&self) -> bool {
        self.status.is_some_and(|it| kind(&it) == FileType::Directory)
    }

    /// Whether a disk is mounted on this folder.
    pub fn is_a_mount_point(&self) -> io::Result<bool> {
        Ok(self.open()?.metadata()?.dev() != self.folder.metadata()?.dev())
    }

    /// Whether the folder's ignore file is a link to this file.
    pub fn is_ignore_file(&self, top: &Path) -> bool {
        let is_it = |own: Stat| {
            let ignore = fs::metadata(top.join(Excludes::FILE));
            ignore.is_ok_and(|it| (it.dev(), it.ino()) == (own.st_dev, own.st_ino))
        };
        self.status.is_some_and(is_it)
    }

    /// Hidden files do not count.
    pub fn is_an_empty_folder(&self) -> io::Result<bool> {
        Ok(names_in(&self.open()?)?.iter().all(is_a_hidden_name))
    }

    /// Fails unless this user may give the name to another file, or take it away.
    pub fn require_leave_to_rename(&self) -> io::Result<()> {
        let (rights, user) = (Access::WRITE_OK | Access::EXEC_OK, rustix::process::geteuid());
        rustix::fs::accessat(&self.folder, ".", rights, AtFlags::EACCESS)?;
        let Some(file) = self.status.filter(|it| !user.is_root() && it.st_uid != user.as_raw())
        else {
            return Ok(());
        };
        let folder = self.folder.metadata()?;
        if folder.mode() & Mode::SVTX.bits() != 0 && folder.uid() != user.as_raw() {
            let why = format!("its folder is sticky, and it is the file of user {}", file.st_uid);
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        Ok(())
    }

    pub fn open(&self) -> io::Result<File> {
        open(&self.folder, &self.name, OFlags::NONBLOCK | OFlags::NOCTTY)
    }

    pub fn at(&self) -> At<'_> {
        self.beside(&self.name)
    }

    /// Another name in the same folder.
    pub fn beside<'a>(&'a self, name: &'a str) -> At<'a> {
        (self.folder.as_fd(), Path::new(name))
    }

    /// Whatever has taken the name meanwhile stays.
    pub fn make_folder(&mut self) -> io::Result<()> {
        match rustix::fs::mkdirat(&self.folder, &self.name, Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(Errno::EXIST) => self.status = status_of(&self.folder, &self.name)?,
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Fails unless it is an empty folder.
    pub fn remove_folder(&self) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.folder, &self.name, AtFlags::REMOVEDIR)?)
    }

    pub fn remove_file(&self) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.folder, &self.name, AtFlags::empty())?)
    }
}

/// Those that are UTF-8 are exact.
pub fn names_in(folder: &File) -> io::Result<Vec<String>> {
    let names =
        Dir::read_from(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned()));
    names.filter(|it| !matches!(it.as_deref(), Ok("." | ".."))).collect()
}

pub fn status_of(folder: &File, name: &str) -> io::Result<Option<Stat>> {
    match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
        // A name that the disk has in one Unicode form may be too long for it in another.
        Err(Errno::NOENT | Errno::NAMETOOLONG) if !name.is_ascii() => Ok(None),
        Err(Errno::NOENT) => Ok(None),
        status => Ok(Some(status?)),
    }
}

/// Reads from the file's position to its end.
pub fn hash_of(file: &File) -> io::Result<Hash> {
    Ok(Hash(blake3::Hasher::new().update_reader(file)?.finalize().into()))
}

pub fn open(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(folder, name, flags, Mode::empty())?.into())
}

fn kind(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}

fn stamp(status: &Stat) -> Stamp {
    (status.st_ino, status.st_size, status.st_ctime, status.st_ctime_nsec as i64)
}
