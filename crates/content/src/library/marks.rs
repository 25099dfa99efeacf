//! Knows a file again on another machine, or by another path.
//!
//! A shared folder may be exported or mounted elsewhere, and then looks like a copy. But no copy
//! gets its original's status time, and a mount passes that on. See `journal/one-gate-for-deletion.md`.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use countdown_host::mounts::Fronts;
use countdown_model::SharePath;
use countdown_model::upkeep::FileMark;
use rustix::fs::{AtFlags, FsWord, Mode, OFlags, StatxAttributes, StatxFlags};

const FUSE_MAGIC: FsWord = 0x6573_5546;
const OVERLAY_MAGIC: FsWord = 0x794c_7630;
/// The size that rclone gives a remote that has none, such as a gateway. Its cache outlasts a revocation.
const UNKNOWN_BYTES: u64 = 1 << 50;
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
    let may_be_a_view = |kind| match kind {
        // One on a block device, such as ntfs-3g, keeps its own files.
        FUSE_MAGIC => rustix::fs::major(found.st_dev) == 0,
        // It passes on what the layer below says, and a local disk also knows a time of birth.
        OVERLAY_MAGIC => file.metadata().and_then(|it| it.created()).is_err(),
        _ => false,
    };
    let is_made_up = (found.st_ctime, found.st_ctime_nsec) == (found.st_mtime, found.st_mtime_nsec)
        && may_be_a_view(rustix::fs::fstatfs(file).ok()?.f_type);
    (!is_made_up).then(|| mark(&found))
}

/// What a file lies on.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ground {
    Disk,
    /// A program answers for it, which may be reading the share under a capability.
    Program,
    /// It keeps no file of its own.
    View,
}

pub(super) fn ground_of(file: &File, fronts: &Fronts) -> Ground {
    // A mount of a single file may show a mirror's object under the name that the share has for it.
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::TYPE);
    if status.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        return Ground::View;
    }
    let real = behind(file, fronts);
    let file = real.as_ref().unwrap_or(file);
    let (Ok(found), Ok(disk)) = (rustix::fs::fstat(file), rustix::fs::fstatfs(file)) else {
        return Ground::View;
    };
    // Countdown's mount says that it has one block. sshfs and the like pass a size on.
    let bytes = disk.f_blocks.saturating_mul(disk.f_frsize as u64);
    match disk.f_type {
        FUSE_MAGIC if disk.f_blocks == 1 || bytes == UNKNOWN_BYTES => Ground::View,
        FUSE_MAGIC if rustix::fs::major(found.st_dev) == 0 => Ground::Program,
        OVERLAY_MAGIC if as_shown(file).is_none() => Ground::View,
        _ => Ground::Disk,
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
