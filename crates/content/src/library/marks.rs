//! Knows a file again on another machine, or by another path.
//!
//! A shared folder may be exported or mounted elsewhere, and then looks like a copy. But no copy
//! gets its original's status time, and a mount passes that on. See `journal/one-gate-for-deletion.md`.

use std::collections::HashSet;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use countdown_host::mounts::Fronts;
use countdown_model::SharePath;
use countdown_model::upkeep::FileMark;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FsWord, Mode, OFlags, StatxAttributes, StatxFlags};

const FUSE_MAGIC: FsWord = 0x6573_5546;
const OVERLAY_MAGIC: FsWord = 0x794c_7630;
/// SMB has no finer times.
const NANOSECONDS_PER_STEP: u64 = 100;

/// The mark of the file itself, or of the one that a mount passes on as `file`.
pub(super) fn of_file(file: &File, fronts: &Fronts) -> Option<FileMark> {
    as_shown(behind(file, fronts).as_ref().unwrap_or(file))
}

/// A mount may name any source, so the file there must have the same number, size and time.
fn behind(file: &File, fronts: &Fronts) -> Option<File> {
    rustix::fs::fstatfs(file).ok().filter(|it| it.f_type == FUSE_MAGIC)?;
    let place = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let real = File::from(rustix::fs::open(fronts.behind(&place)?, flags, Mode::empty()).ok()?);
    let facts = |it: &File| it.metadata().ok().map(|it| (it.ino(), it.len(), it.modified().ok()));
    (facts(&real)? == facts(file)?).then_some(real)
}

/// `None` where the file system may have made the status time up, as sshfs and Countdown's mount do.
fn as_shown(file: &File) -> Option<FileMark> {
    let found = rustix::fs::fstat(file).ok()?;
    let is_made_up = (found.st_ctime, found.st_ctime_nsec) == (found.st_mtime, found.st_mtime_nsec)
        && may_be_a_view(file);
    (!is_made_up).then(|| mark(&found))
}

/// Whether a program answers for `file`. Nothing shows where that has its bytes from, or how long it keeps them.
fn may_be_a_view(file: &File) -> bool {
    let (Ok(found), Ok(disk)) = (rustix::fs::fstat(file), rustix::fs::fstatfs(file)) else {
        return true;
    };
    match disk.f_type {
        // One on a block device, such as ntfs-3g, keeps its own files.
        FUSE_MAGIC => rustix::fs::major(found.st_dev) == 0,
        // It passes on what the layer below says, and a local disk also knows a time of birth.
        OVERLAY_MAGIC => file.metadata().and_then(|it| it.created()).is_err(),
        _ => false,
    }
}

/// Says which files are known to outlast the mirrors' copies. A cache of the share hashes rightly too.
pub(super) struct Disks {
    fronts: Fronts,
    /// The devices all of whose files do. On NFS, each question about a disk is a round trip.
    plain: Mutex<HashSet<(u32, u32)>>,
}

impl Disks {
    pub fn read() -> Self {
        Self { fronts: Fronts::read(), plain: Mutex::default() }
    }

    pub fn keep(&self, file: &File) -> bool {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let status = rustix::fs::statx(file, "", flags, StatxFlags::TYPE).ok();
        // A mount of a single file may show a mirror's object under the name that the share has for it.
        if status.is_some_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
            return false;
        }
        let device = status.map(|it| (it.stx_dev_major, it.stx_dev_minor));
        if device.is_some_and(|it| self.plain.lock().contains(&it)) {
            return true;
        }
        if rustix::fs::fstatfs(file)
            .is_ok_and(|it| ![FUSE_MAGIC, OVERLAY_MAGIC].contains(&it.f_type))
        {
            self.plain.lock().extend(device);
            return true;
        }
        !may_be_a_view(behind(file, &self.fronts).as_ref().unwrap_or(file))
    }
}

/// The same on every device, whatever it has at that path.
pub fn of_path(path: &SharePath) -> FileMark {
    shortened(blake3::hash(path.as_str().as_bytes()))
}

fn mark(found: &rustix::fs::Stat) -> FileMark {
    let mut hasher = blake3::Hasher::new();
    for number in [found.st_size, found.st_mtime, found.st_ctime] {
        hasher.update(&number.to_le_bytes());
    }
    shortened(hasher.update(&(found.st_ctime_nsec / NANOSECONDS_PER_STEP).to_le_bytes()).finalize())
}

fn shortened(hash: blake3::Hash) -> FileMark {
    FileMark(std::array::from_fn(|byte| hash.as_bytes()[byte]))
}
