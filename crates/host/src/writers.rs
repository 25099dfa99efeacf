//! Asks the kernel whether a file is open for writing.
//!
//! Linux refuses a read lease on a file that any process has open or mapped for writing. The lease
//! is given back at once, because a writer that opens the file meanwhile has to wait for it. Where there
//! is no lease, `/proc` may still show a writer, but cannot show that there is none.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use libc::c_int;
use rustix::io::Errno;
use rustix::process;

/// From `asm-generic/fcntl.h`. The `libc` crate lacks it for some targets.
const F_SETSIG: c_int = 10;
/// NFS, CIFS and SMB2, which also refuse a lease that their server has not delegated.
const REMOTE_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Those on which every writer is a process of this kernel, and holds the file that a lease is on.
const LOCAL_FILE_SYSTEMS: [u32; 19] = [
    0xef53,      // ext2, ext3 and ext4
    0x5846_5342, // XFS
    0x9123_683e, // Btrfs
    0x2fc1_2fc1, // ZFS
    0xf2f5_2010, // F2FS
    0xca45_1a4e, // bcachefs
    0x3153_464a, // JFS
    0x5265_4973, // ReiserFS
    0x3434,      // NILFS
    0x0102_1994, // tmpfs
    0x8584_58f6, // ramfs
    0x4d44,      // FAT
    0x2011_bab0, // exFAT
    0x7366_746e, // ntfs3
    0x482b,      // HFS+
    0x1501_3346, // UDF
    0x9660,      // ISO 9660
    0x7371_7368, // SquashFS
    0xe0f5_e1e2, // EROFS
];
/// Its writers are local too, but a mapping holds only the file beneath.
const OVERLAY: u32 = 0x794c_7630;
/// tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];
/// A file's times may lag behind the clock by this.
const CLOCK_TICK: Duration = Duration::from_millis(20);

/// Like [`is_open_for_writing`] for many files, but says no only where that is known to be true.
#[derive(Default)]
pub struct Lookout {
    mapped: Census<Vec<Mapping>>,
    opened: Census<Descriptors>,
}

/// A file's inode and path.
type Mapping = (u64, PathBuf);
/// The links in `/proc` to files that are open for writing, by the files' names.
type Descriptors = HashMap<OsString, Vec<PathBuf>>;

/// What a search of `/proc` has found, and when it began.
#[derive(Default)]
struct Census<T>(Mutex<Option<(SystemTime, T)>>);

impl Lookout {
    /// `None` also on FUSE and on shared disks, where a lease knows nothing of other machines.
    pub fn has_writer(&self, file: &File) -> Option<bool> {
        let (leased, kind) = (is_open_for_writing(file), file_system(file)?);
        match leased {
            Some(true) => leased,
            _ if kind == OVERLAY && self.is_mapped(file)? => Some(true),
            _ => leased.filter(|_| is_local(file)),
        }
    }

    /// Whether a process that this one may inspect has `file` open or mapped for writing.
    pub fn sees_writer(&self, file: &File) -> bool {
        self.is_opened(file) == Some(true) || self.is_mapped(file) == Some(true)
    }

    fn is_opened(&self, file: &File) -> Option<bool> {
        let (metadata, path) = (file.metadata().ok()?, path_of(file)?);
        let links = self
            .opened
            .since(&metadata, writable_descriptors, |all| all.get(path.file_name()?).cloned());
        let is_it = |it: Metadata| (it.dev(), it.ino()) == (metadata.dev(), metadata.ino());
        Some(links?.iter().any(|link| is_writable(link) && link.metadata().is_ok_and(is_it)))
    }

    fn is_mapped(&self, file: &File) -> Option<bool> {
        let (metadata, path) = (file.metadata().ok()?, path_of(file)?);
        let is_it = |(inode, other): &Mapping| {
            *other == path || (*inode == metadata.ino() && other.file_name() == path.file_name())
        };
        let look = || self.mapped.since(&metadata, writable_mappings, |all| all.iter().any(is_it));
        if !look() {
            return Some(false);
        }
        // It may have been unmapped since.
        self.mapped.forget();
        Some(look())
    }
}

impl<T> Census<T> {
    /// Searches anew if the file has changed since the last search. A new writer's first write dates it.
    fn since<R>(&self, file: &Metadata, search: fn() -> T, look: impl FnOnce(&T) -> R) -> R {
        let changed =
            UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
        let (mut last, now) =
            (self.0.lock().unwrap_or_else(PoisonError::into_inner), SystemTime::now());
        // A server whose clock is ahead must not cost a search for each of its files.
        last.take_if(|(at, _)| *at < changed + CLOCK_TICK && changed <= now);
        look(&last.get_or_insert_with(|| (now, search())).1)
    }

    fn forget(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

fn path_of(file: &File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()
}

/// The mode of a descriptor's link is the one that its file was opened with.
fn is_writable(link: &Path) -> bool {
    link.symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
}

/// It follows no link, as some may lead to a disk that hangs.
fn writable_descriptors() -> Descriptors {
    let (processes, mut all) =
        (fs::read_dir("/proc").into_iter().flatten().flatten(), Descriptors::new());
    let links = processes.flat_map(|it| fs::read_dir(it.path().join("fd"))).flatten().flatten();
    for link in links.map(|it| it.path()) {
        if let Ok(target) = link.read_link()
            && let Some(name) =
                target.file_name().filter(|_| target.is_absolute() && is_writable(&link))
        {
            all.entry(name.into()).or_default().push(link);
        }
    }
    all
}

/// Whether this kernel sees every write to `file`, and dates it by this machine's clock.
pub fn is_local(file: &File) -> bool {
    file_system(file).is_some_and(|kind| kind == OVERLAY || LOCAL_FILE_SYSTEMS.contains(&kind))
}

/// Such a file system dates a write through a mapping only if its page was not read first.
pub fn is_in_memory(file: &File) -> bool {
    file_system(file).is_some_and(|kind| IN_MEMORY.contains(&kind))
}

/// This process's descriptors that have `file` open for writing.
pub fn own_writers(file: &File) -> Vec<RawFd> {
    let (Ok(metadata), Some(path)) = (file.metadata(), path_of(file)) else { return Vec::new() };
    let is_it = |link: &PathBuf| {
        // The name comes first, as another file's disk may hang.
        link.read_link().is_ok_and(|it| it.file_name() == path.file_name())
            && is_writable(link)
            && link
                .metadata()
                .is_ok_and(|it| (it.dev(), it.ino()) == (metadata.dev(), metadata.ino()))
    };
    let links = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().map(|it| it.path());
    links.filter(is_it).filter_map(|link| link.file_name()?.to_str()?.parse().ok()).collect()
}

fn file_system(file: &File) -> Option<u32> {
    Some(rustix::fs::fstatfs(file).ok()?.f_type as u32)
}

fn writable_mappings() -> Vec<Mapping> {
    let mapping = |line: &[u8]| {
        let fields: Vec<_> = line.splitn(6, |byte| *byte == b' ').collect();
        let [_, [_, b'w', _, b's'], _, _, inode, path] = fields[..] else { return None };
        let path = Path::new(OsStr::from_bytes(path.trim_ascii_start()));
        Some((str::from_utf8(inode).ok()?.parse().ok()?, path.into()))
    };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let tables = processes.filter_map(|process| fs::read(process.path().join("maps")).ok());
    tables
        .flat_map(|it| Vec::from_iter(it.split(|byte| *byte == b'\n').filter_map(mapping)))
        .collect()
}

/// Whether any process has `file` open or mapped for writing. `file` must be open only for reading.
///
/// `None` if the kernel will not say: the file is another user's and this process has neither
/// `CAP_LEASE` nor root's `CAP_SETUID`, or its file system has no leases.
pub fn is_open_for_writing(file: &File) -> Option<bool> {
    // A writer that meets the lease signals its holder. SIGIO would end this process. SIGCONT does
    // nothing to one that runs, and wakes one that was stopped here, which would hold the writer 45 s.
    fcntl(file, F_SETSIG, libc::SIGCONT).ok()?;
    let leased = match try_lease(file) {
        Err(Errno::ACCESS) if process::geteuid().is_root() => {
            as_user(file.metadata().ok()?.uid(), || try_lease(file))
        }
        leased => leased,
    };
    match leased {
        Ok(()) => Some(false),
        Err(Errno::AGAIN) => (!REMOTE_FILE_SYSTEMS.contains(&file_system(file)?)).then_some(true),
        Err(_) => None,
    }
}

fn try_lease(file: &File) -> Result<(), Errno> {
    fcntl(file, libc::F_SETLEASE, libc::F_RDLCK)?;
    // This fails only if the kernel has taken the lease back already.
    fcntl(file, libc::F_SETLEASE, libc::F_UNLCK).ok();
    Ok(())
}

/// Runs `work` while this thread is `user` to the file systems, if root may be so.
#[expect(unsafe_code, reason = "rustix does not wrap setfsuid")]
fn as_user<T>(user: u32, work: impl FnOnce() -> T) -> T {
    // A change of user clears this signal, and stops core dumps.
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let (signal, dumps) = (process::parent_process_death_signal(), process::dumpable_behavior());
    // SAFETY: it takes an integer, touches no memory, and concerns only the calling thread.
    let become_user = |user| unsafe { libc::setfsuid(user) } as u32;
    let before = become_user(user);
    let result = work();
    become_user(before);
    signal.and_then(process::set_parent_process_death_signal).ok();
    dumps.and_then(process::set_dumpable_behavior).ok();
    result
}

#[expect(unsafe_code, reason = "neither rustix nor nix wraps leases")]
fn fcntl(file: &File, command: c_int, argument: c_int) -> Result<(), Errno> {
    // SAFETY: the descriptor is open, and both commands in use take an integer and touch no memory.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        -1 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::Instant;

    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::*;

    /// A child holds every descriptor of this process until it has started its program.
    static NO_CHILD_STARTS: Mutex<()> = Mutex::new(());

    #[test]
    fn a_writer_is_seen_until_it_closes() {
        let _alone = NO_CHILD_STARTS.lock();
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let reader = File::open(&path).unwrap();
        assert_eq!(is_open_for_writing(&reader), Some(true));
        drop(writer);
        assert_eq!(is_open_for_writing(&reader), Some(false));
    }

    /// Runs by itself in a child of the next test, which stops it.
    #[test]
    #[ignore = "a part of another test"]
    fn ask_until_the_file_is_deleted() {
        let Some(path) = std::env::var_os("FILE_TO_ASK_ABOUT").map(PathBuf::from) else { return };
        let file = File::open(&path).unwrap();
        while path.exists() {
            (0..1_000).for_each(|_| _ = is_open_for_writing(&file));
        }
    }

    #[test]
    fn a_process_that_is_stopped_while_it_asks_holds_up_no_writer() {
        let _alone = NO_CHILD_STARTS.lock();
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut asker = Command::new(std::env::current_exe().unwrap());
        asker.args(["--ignored", "ask_until_the_file_is_deleted"]).env("FILE_TO_ASK_ABOUT", &path);
        let mut asker = asker.stdout(Stdio::null()).spawn().unwrap();
        let pid = Pid::from_child(&asker);
        let holds_lease = || {
            let descriptors = fs::read_dir(format!("/proc/{pid}/fdinfo")).unwrap().flatten();
            descriptors.flat_map(|it| fs::read_to_string(it.path())).any(|it| it.contains("LEASE"))
        };
        loop {
            kill_process(pid, Signal::STOP).unwrap();
            waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
            if holds_lease() {
                break;
            }
            kill_process(pid, Signal::CONT).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
        // On a busy machine both processes also wait for a processor, which does not count.
        let queued = || -> Duration {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let threads = threads.map(|it| it.path()).chain(["/proc/thread-self".into()]);
            let figures = threads.flat_map(|it| fs::read_to_string(it.join("schedstat")));
            figures
                .flat_map(|it| it.split(' ').nth(1)?.parse().ok())
                .map(Duration::from_nanos)
                .sum()
        };
        let (queued_before, began) = (queued(), Instant::now());
        File::options().write(true).open(&path).unwrap();
        let took = (began.elapsed() + queued_before).saturating_sub(queued());
        asker.kill().unwrap();
        asker.wait().unwrap();
        assert!(took < Duration::from_secs(2), "the kernel ends a lease after 45 s: {took:?}");
    }

    #[test]
    fn a_writer_that_meets_the_lease_harms_neither_side() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let (reader, done) = (File::open(&path).unwrap(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !done.load(Relaxed) {
                    assert!(is_open_for_writing(&reader).is_some());
                }
            });
            let opened = (0..20_000).all(|_| File::options().write(true).open(&path).is_ok());
            done.store(true, Relaxed);
            assert!(opened);
        });
    }
}
