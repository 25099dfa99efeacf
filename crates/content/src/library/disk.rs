//! The system calls that touch shared files. None follows a symbolic link.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use countdown_host::writers::is_local;
use countdown_host::{disk_queue, mounts};
use countdown_model::Refusal;
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, Statx, StatxAttributes, StatxFlags,
};
use rustix::io::{Errno, ReadWriteFlags};

use super::inode::Inode;
use crate::fault::Fault;
use crate::{Attributes, Modified, Unserved, Wait};

/// A shared folder. The kernel keeps every lookup inside it, so there is no check to race with.
pub struct Tree(File);

impl Tree {
    /// `folder` must be canonical.
    pub fn open(folder: &Path) -> io::Result<Self> {
        Self::open_with(folder, ResolveFlags::empty())
    }

    /// Opens a file or folder to read. A pipe that has taken its place does not make this wait.
    pub fn entry(&self, path: &str) -> io::Result<File> {
        self.entry_with(path, ResolveFlags::empty())
    }

    /// Both in one, but fails if a name is not in the kernel's cache, if the entry is on another disk
    /// than the folder, or before Linux 5.12.
    pub fn cached_entry(folder: &Path, path: &str) -> io::Result<File> {
        let cached = ResolveFlags::CACHED;
        Self::open_with(folder, cached)?.entry_with(path, cached | ResolveFlags::NO_XDEV)
    }

    /// Whether no server stands behind its disk.
    pub fn is_local(&self) -> bool {
        is_local(&self.0)
    }

    fn open_with(folder: &Path, resolve: ResolveFlags) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let resolve = resolve | ResolveFlags::NO_SYMLINKS;
        Ok(Self(rustix::fs::openat2(CWD, folder, flags, Mode::empty(), resolve)?.into()))
    }

    fn entry_with(&self, path: &str, resolve: ResolveFlags) -> io::Result<File> {
        let path = if path.is_empty() { "." } else { path };
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let resolve = resolve | ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        Ok(rustix::fs::openat2(&self.0, path, flags, Mode::empty(), resolve)?.into())
    }
}

/// From `linux/stat.h`: asks for an id of the mount that no later one gets. Linux 6.8 has it.
const MOUNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
/// The bits of a stamp that depend on the mount, where a file has no time of change.
const MOUNT_BITS: u64 = (1 << 24) - 1;

/// What the file system says of a file, without reading it.
#[derive(Clone, Copy)]
pub struct Status {
    pub kind: FileType,
    pub size: u64,
    /// Changes whenever the file is written or replaced, even if its modification time is put back.
    pub stamp: u64,
    /// Stays as it is when the file gets another name, as a mirror's downloads do.
    pub linkable_stamp: u64,
    /// The bits of `stamp` that may differ once the disk is mounted again.
    loose_bits: u64,
    pub inode: Inode,
    pub modified: Modified,
    disk_bytes: u64,
    executable: bool,
    hard_linked: bool,
    /// Whether a disk is mounted here, as [`mounts::within`] counts them. Linux says so from 5.8 on.
    pub is_mount: bool,
}

impl Status {
    pub fn of(file: &File) -> io::Result<Self> {
        Self::within(file, "")
    }

    /// Asks the server of a remote disk, whose last answer may otherwise be kept for a minute.
    pub fn uncached(file: &File) -> io::Result<Self> {
        Self::uncached_within(file, "")
    }

    pub fn uncached_within(folder: &File, name: &str) -> io::Result<Self> {
        Self::read(folder, name, AtFlags::STATX_FORCE_SYNC)
    }

    pub fn within(folder: impl AsFd, name: impl rustix::path::Arg + Copy) -> io::Result<Self> {
        Self::read(folder, name, AtFlags::empty())
    }

    fn read(
        folder: impl AsFd,
        name: impl rustix::path::Arg + Copy,
        flags: AtFlags,
    ) -> io::Result<Self> {
        let flags = flags | AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
        let statx = |wanted| rustix::fs::statx(&folder, name, flags, wanted);
        let status = statx(StatxFlags::BASIC_STATS | StatxFlags::BTIME | MOUNT_ID_UNIQUE)?;
        // The mount table has the other kind of id.
        let is_mount = status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
            && !mounts::is_bound_onto_itself(statx(StatxFlags::MNT_ID)?.stx_mnt_id);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&status.stx_ino.to_le_bytes()).update(&status.stx_size.to_le_bytes());
        let [linkable_stamp, stamp] = [status.stx_mtime, status.stx_ctime].map(|time| {
            hasher.update(&time.tv_sec.to_le_bytes()).update(&time.tv_nsec.to_le_bytes());
            let hash = hasher.finalize();
            u64::from_le_bytes(std::array::from_fn(|byte| hash.as_bytes()[byte]))
        });
        // FAT, exFAT and many FUSE disks give one coarse time for both, and number their files anew at
        // each mount. A file may then get the very stamp of another whose name it took.
        let [modified, changed] =
            [status.stx_mtime, status.stx_ctime].map(|it| (it.tv_sec, it.tv_nsec));
        let has_one_time = modified == changed && changed.1 % 10_000_000 == 0;
        let loose_bits = if has_one_time { MOUNT_BITS } else { 0 };
        let stamp = if has_one_time { stamp ^ (mount_of(&status) & loose_bits) } else { stamp };
        Ok(Self {
            kind: FileType::from_raw_mode(status.stx_mode.into()),
            size: status.stx_size,
            stamp,
            linkable_stamp,
            loose_bits,
            inode: Inode::of(&status),
            modified: Modified::new(status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec),
            disk_bytes: status.stx_blocks.saturating_mul(512),
            executable: status.stx_mode & 0o100 != 0,
            hard_linked: status.stx_nlink > 1,
            is_mount,
        })
    }

    /// Whether `place` is a mount point of any kind, even a folder that is bound onto itself.
    pub fn is_any_mount(place: &Path) -> bool {
        let status = rustix::fs::statx(CWD, place, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty());
        status.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    }

    /// Whether its disk may keep no time of change, so that putting the date back hides a write.
    pub fn has_one_time(&self) -> bool {
        self.loose_bits != 0
    }

    /// Good enough for bytes that will be verified. What is not hashed again needs the very stamp.
    pub fn is_stamped(&self, stamp: u64) -> bool {
        (stamp ^ self.stamp) & !self.loose_bits == 0 || stamp == self.linkable_stamp
    }

    pub fn attributes(&self) -> Attributes {
        let Self { executable, hard_linked, .. } = *self;
        /// Less is no hole: some file systems keep a small file in its inode.
        const MIN_HOLE_BYTES: u64 = 4096;
        let holes = self.size.saturating_sub(self.disk_bytes);
        let holes = if holes < MIN_HOLE_BYTES { 0 } else { holes };
        Attributes { modified: Some(self.modified), executable, hard_linked, holes }
    }
}

/// Differs for each time that a disk is mounted. An older kernel uses its ids again, so there it
/// differs for each process.
fn mount_of(status: &Statx) -> u64 {
    static PROCESS: LazyLock<[u8; 8]> =
        LazyLock::new(|| RandomState::new().hash_one(()).to_le_bytes());
    static BOOT: LazyLock<Option<Vec<u8>>> =
        LazyLock::new(|| std::fs::read("/proc/sys/kernel/random/boot_id").ok());
    let boot = BOOT.as_deref().filter(|_| status.stx_mask & MOUNT_ID_UNIQUE.bits() != 0);
    let mut hasher = blake3::Hasher::new();
    let hash = hasher
        .update(boot.unwrap_or(&*PROCESS))
        .update(&status.stx_mnt_id.to_le_bytes())
        .finalize();
    u64::from_le_bytes(std::array::from_fn(|byte| hash.as_bytes()[byte]))
}

/// A file that can be read without waiting for its disk.
pub struct OpenFile {
    file: File,
    /// On tmpfs, which has no disk and rejects `RWF_NOWAIT`.
    in_memory: bool,
}

impl OpenFile {
    pub fn new(file: File) -> io::Result<Self> {
        const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
        Ok(Self { in_memory: rustix::fs::fstatfs(&file)?.f_type == TMPFS_MAGIC, file })
    }

    /// Writes all `parts`, one after the other. There may be up to 1,024.
    pub fn write(&self, mut offset: u64, mut parts: &mut [IoSlice]) -> io::Result<()> {
        while !parts.is_empty() {
            match rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, parts, offset))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => {
                    offset += count as u64;
                    IoSlice::advance_slices(&mut parts, count);
                }
            }
        }
        Ok(())
    }

    /// Whether it is a regular file of `size` bytes that still has a name. Asks no server.
    pub fn is_live(&self, size: u64) -> io::Result<bool> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let wanted = StatxFlags::TYPE | StatxFlags::SIZE | StatxFlags::NLINK;
        let status = rustix::fs::statx(&self.file, "", flags, wanted)?;
        let is_file = FileType::from_raw_mode(status.stx_mode.into()) == FileType::RegularFile;
        Ok(is_file && status.stx_size == size && status.stx_nlink > 0)
    }

    /// Fills all of `buffer` past the page cache, where the file system can. That also evicts nothing
    /// that is being served. The file must have no other reader.
    pub fn read_from_disk(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        /// What direct reads ask of an offset, a length and an address on nearly all disks.
        const ALIGNMENT: usize = 4096;
        let length = buffer.len().next_multiple_of(ALIGNMENT);
        let mut room = vec![0; length + ALIGNMENT];
        let start = room.as_ptr().align_offset(ALIGNMENT);
        let aligned = &mut room[start..start + length];
        let direct = rustix::fs::fcntl_setfl(&self.file, OFlags::DIRECT)
            .and_then(|()| rustix::io::pread(&self.file, &mut *aligned, offset));
        match direct {
            Ok(read) if read >= buffer.len() => buffer.copy_from_slice(&aligned[..buffer.len()]),
            Ok(_) | Err(Errno::INVAL) => {
                rustix::fs::fcntl_setfl(&self.file, OFlags::empty())?;
                self.file.read_exact_at(buffer, offset)?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Fills all of `buffer`.
    pub fn read(&self, offset: u64, buffer: &mut [u8], wait: Wait) -> Result<(), Fault> {
        if wait == Wait::Yes || self.in_memory {
            return Ok(self.file.read_exact_at(buffer, offset)?);
        }
        let length = buffer.len();
        if disk_queue::could_sleep(&self.file, offset, length) {
            return Err(Unserved::WouldBlock.into());
        }
        let buffers = &mut [IoSliceMut::new(buffer)];
        match rustix::io::preadv2(&self.file, buffers, offset, ReadWriteFlags::NOWAIT) {
            Ok(read) if read == length => Ok(()),
            Ok(_) | Err(Errno::AGAIN) => Err(Unserved::Loading.into()),
            // Whatever went wrong, the read that may wait finds out.
            _ => Err(Unserved::WouldBlock.into()),
        }
    }
}

/// Whether `error` says that the user named the wrong thing, rather than that the machine failed.
pub fn blames_the_path(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(error.kind(), NotFound | PermissionDenied | NotADirectory | InvalidFilename)
        || Errno::from_io_error(error) == Some(Errno::LOOP)
}

/// Running out of memory or descriptors says nothing against a file. Any other error of the system
/// may pass. The rest, such as an early end, come from what was read.
impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::INTR) => {
                Refusal::Unavailable(format!("the peer is overloaded ({error}); try later")).into()
            }
            Some(Errno::LOOP) => Self::damaged("a symbolic link has taken its place"),
            Some(_) => Self::Unreadable(error),
            None => Self::damaged(error),
        }
    }
}
