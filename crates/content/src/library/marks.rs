//! Knows a file again on another machine, or by another path.
//!
//! A mirror's tree may be exported or mounted elsewhere, and then looks like a copy. But no copy
//! gets its original's status time, and a mount passes that on. See `journal/one-gate-for-deletion.md`.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_host::mounts::Fronts;
use countdown_model::SharePath;
use countdown_model::upkeep::{FileMark, FileMarks};
use rustix::fs::{Dir, FileType, FsWord, Mode, OFlags};
use rustix::io::Errno;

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

/// The files of a store.
#[derive(Default)]
pub(super) struct Stored {
    /// Those that would go with it, as they have no name outside it.
    pub sole: FileMarks,
    pub linked: FileMarks,
}

pub(super) fn of_store(store: &Path, progress: impl Fn() -> ControlFlow<()>) -> io::Result<Stored> {
    let mut open = match File::open(store) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Stored::default()),
        top => vec![Dir::new(top?)?],
    };
    let (mut marks, mut names) = (Stored::default(), HashMap::new());
    while let (depth, Some(folder)) = (open.len(), open.last_mut()) {
        if progress().is_break() {
            return Err(ErrorKind::Interrupted.into());
        }
        let Some(entry) = folder.next().transpose()? else {
            open.pop();
            continue;
        };
        let (at, name) = (folder.fd()?, entry.file_name());
        let found = match rustix::fs::statat(at, name, rustix::fs::AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => continue,
            found => found?,
        };
        match FileType::from_raw_mode(found.st_mode) {
            FileType::Directory if name != c"." && name != c".." => {
                let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                match rustix::fs::openat(at, name, flags, Mode::empty()) {
                    // Such as `lost+found`. What cannot be read cannot be deleted either.
                    Err(Errno::ACCESS) if depth == 1 => {}
                    inner => open.push(Dir::new(inner?)?),
                }
            }
            FileType::RegularFile => {
                let seen = names.entry((found.st_dev, found.st_ino)).or_insert(0);
                *seen += 1;
                let mark = mark(&found);
                if *seen >= found.st_nlink {
                    marks.linked.remove(&mark);
                    marks.sole.insert(mark);
                } else {
                    marks.linked.insert(mark);
                }
            }
            _ => {}
        }
    }
    Ok(marks)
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
