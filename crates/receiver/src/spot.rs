//! The system calls on the share's own paths. Each goes down from the top a name at a time, and
//! follows no link.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::Excludes;
use countdown_host::durable;
use countdown_model::SharePath;
use countdown_model::delivery::Content;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, RenameFlags, Stat, StatxFlags};
use rustix::io::Errno;

use crate::area::aside_of;
use crate::layout::Layout;
use crate::notes::{FileTime, Note};
use crate::privacy::Access;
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
    /// Where its disk is mounted in the shared folder, or the last other border on its way. Empty if neither.
    pub disk: PathBuf,
    /// Whether a folder on the way shuts out a user whom the top of its disk lets in.
    pub is_private: bool,
    /// The path of `folder`, as the disk spells it.
    way: PathBuf,
    /// Who may enter the top of its disk.
    top: Access,
}

/// A file that was hashed, and what told its state then.
pub type Hashed = Option<(Stamp, Content)>;
type Stamp = (u64, i64, i64, i64);

impl Spot {
    pub fn find(layout: &Layout, path: &SharePath) -> io::Result<Self> {
        Self::walk(layout, path, |_, _| Ok(()))
    }

    /// Syncs each folder on the way to `path`, if it `is_due`.
    pub fn sync_way(
        layout: &Layout,
        path: &SharePath,
        mut is_due: impl FnMut(&Path) -> bool,
    ) -> io::Result<Self> {
        Self::walk(
            layout,
            path,
            |at, it| if is_due(at) { durable::sync_folder(it) } else { Ok(()) },
        )
    }

    /// After a rename to here has failed with `EXDEV`: finds the first folder on the way that takes no file
    /// from the folder `from`. The trial file has a name that no share takes.
    pub fn find_border(&self, layout: &Layout, from: &Path) -> io::Result<Option<PathBuf>> {
        let (name, mut border) = (format!(".countdown-{:016x}", rand::random::<u64>()), None);
        let trial = from.join(&name);
        Self::walk(layout, &self.reached, |at, folder| {
            if border.is_none() && at.starts_with(&self.disk) && at != self.disk {
                File::create(&trial)?;
                match rustix::fs::renameat(CWD, &trial, folder, &name) {
                    Ok(()) => rustix::fs::unlinkat(folder, &name, AtFlags::empty())?,
                    Err(error) => {
                        border = (error == Errno::XDEV).then(|| at.to_owned());
                        fs::remove_file(&trial)?;
                    }
                }
            }
            Ok(())
        })?;
        Ok(border)
    }

    fn walk(
        layout: &Layout,
        path: &SharePath,
        mut visit: impl FnMut(&Path, &File) -> io::Result<()>,
    ) -> io::Result<Self> {
        let folder = File::open(&layout.top)?;
        let (name, status, is_last, disk, is_private, way) = Default::default();
        let (reached, top) = (SharePath::root(), Access::to(&folder)?);
        let mut spot = Self { folder, name, status, reached, is_last, disk, is_private, way, top };
        for (reached, part) in path.lineage().skip(1).zip(path.parts()) {
            visit(&spot.way, &spot.folder)?;
            spot.look_up(layout, part)?;
            spot.is_last = reached.len() == path.as_str().len();
            if spot.is_last || spot.status.is_none_or(|it| kind(&it) != FileType::Directory) {
                spot.reached = SharePath::canonical(reached).map_err(io::Error::other)?;
                return Ok(spot);
            }
            spot.enter(layout)?;
        }
        Err(ErrorKind::InvalidInput.into())
    }

    /// Goes on from a folder that was just made here, to the next folder on the way to `path`. `None` if
    /// only the last name is left.
    pub fn next_folder(mut self, layout: &Layout, path: &SharePath) -> Option<Self> {
        let (name, _) = path.as_str().get(self.reached.as_str().len() + 1..)?.split_once('/')?;
        self.enter(layout).ok()?;
        Some(Self {
            reached: self.reached.join(name).ok()?,
            name: name.into(),
            status: None,
            ..self
        })
    }

    /// Goes back to the folder that has this name, which a delivery must have made.
    pub fn folder_above(mut self) -> Option<Self> {
        let reached = self.reached.parent().filter(|it| !it.is_root())?;
        let folder = open(&self.folder, "..", OFlags::DIRECTORY).ok()?;
        self.way.pop();
        Some(Self { folder, name: reached.name().into(), reached, status: None, ..self })
    }

    fn enter(&mut self, layout: &Layout) -> io::Result<()> {
        let above = mount_of(&self.folder)?;
        self.folder = open(&self.folder, &self.name, OFlags::DIRECTORY)?;
        self.way.push(&self.name);
        let access = Access::to(&self.folder)?;
        self.is_private |= access.is_narrower_than(&self.top);
        if mount_of(&self.folder)? != above || layout.is_border(&self.way) {
            (self.disk, self.top, self.is_private) = (self.way.clone(), access, false);
        }
        Ok(())
    }

    /// The disk may spell `name` in another Unicode form, which is the same name in the share.
    fn look_up(&mut self, layout: &Layout, name: &str) -> io::Result<()> {
        let folder = &self.folder;
        let status = |name: &str| match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)
        {
            Err(Errno::NOENT) => Ok(None),
            status => status.map(Some),
        };
        (self.name, self.status) = (name.into(), status(name)?);
        if self.status.is_none()
            && !name.is_ascii()
            && let Some(other) = layout.other_spelling((&self.way, folder), name)?
            && let Some(found) = status(&other)?
        {
            (self.name, self.status) = (other, Some(found));
        }
        Ok(())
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

    pub fn has_bytes_of(&self, note: &Note) -> io::Result<bool> {
        let found = self.found(|size| size == note.content.size, &mut None)?;
        Ok(matches!(found, Found::File(Some(Content { hash, .. })) if hash == note.content.hash))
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
            Err(Errno::INVAL) => self.replace_in_steps(from, &aside_of(kept), kept),
            exchanged => Ok(exchanged?),
        }
    }

    /// Gives this name back to the file at `kept`, and moves the one that has it to `out`. A kill leaves
    /// the first file at `kept` or at this name.
    pub fn put_back(&self, kept: &Path, out: &Path) -> io::Result<()> {
        let Self { folder, name, .. } = self;
        match rustix::fs::renameat_with(CWD, kept, folder, name, RenameFlags::EXCHANGE) {
            Err(Errno::INVAL) => self.replace_in_steps(kept, &aside_of(kept), out),
            exchanged => exchanged.map(|()| fs::rename(kept, out))?,
        }
    }

    /// For a disk that cannot exchange two names. The file that has the name is moved, since a link or a
    /// copy would miss its owner's next save. It lies `aside` for just as long as the name may be empty.
    fn replace_in_steps(&self, from: &Path, aside: &Path, out: &Path) -> io::Result<()> {
        self.move_out(aside)?;
        match self.create(from) {
            // If this rename fails, `whereabouts::find` repeats it before the file is needed.
            Ok(()) => fs::rename(aside, out).or(Ok(())),
            Err(error) => self.end_steps(aside, out).and(Err(error)),
        }
    }

    /// Gives this name back to the file that lies `aside`, or moves that file `out` if the name is taken.
    pub fn end_steps(&self, aside: &Path, out: &Path) -> io::Result<()> {
        match self.is_last.then(|| self.create(aside)) {
            Some(Err(error)) if error.kind() == ErrorKind::AlreadyExists => fs::rename(aside, out),
            Some(created) => created,
            None => fs::rename(aside, out),
        }
    }

    pub fn move_out(&self, to: &Path) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.folder, &self.name, CWD, to)?)
    }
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

fn kind(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}

fn stamp(status: &Stat) -> Stamp {
    (status.st_ino, status.st_size, status.st_ctime, status.st_ctime_nsec as i64)
}
