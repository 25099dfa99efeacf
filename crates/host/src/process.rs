//! Which process a call comes from. The kernel names only a thread, or a socket.

use std::fs;
use std::time::Duration;

/// The place of `starttime` in `/proc/PID/stat`, counted from the field after the program's name.
const START_FIELD: usize = 19;
/// A thread falls asleep just after it has sent its request, as soon as it has a core for that.
const SLEEP_CHECKS: usize = 1_000;
const SLEEP_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// Unlike a process id, it is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    id: u32,
    started: u64,
}

impl Process {
    /// A thread that `/proc` does not show counts as a process of its own.
    pub fn of(thread: u32) -> Self {
        Self::find(thread).unwrap_or(Self::numbered(thread))
    }

    /// A stand-in for a process that `/proc` does not show.
    pub fn numbered(id: u32) -> Self {
        Self { id, started: 0 }
    }

    /// The process that has the socket with this inode open. `None` if it is another user's, or in
    /// another process namespace. The `likely` ones are searched first, and then the newest.
    pub fn with_socket(inode: u32, likely: impl IntoIterator<Item = Self>) -> Option<Self> {
        let socket = format!("socket:[{inode}]");
        let has_it = |id: &u32| {
            let mut open = fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
            open.any(|it| fs::read_link(it.path()).is_ok_and(|to| to.as_os_str() == &*socket))
        };
        let among_all = || {
            let names = fs::read_dir("/proc").ok()?.flatten().map(|entry| entry.file_name());
            let ids: Vec<u32> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
            ids.into_iter().rev().find(has_it)
        };
        Self::find(likely.into_iter().map(|it| it.id).find(has_it).or_else(among_all)?)
    }

    /// Its number, for a message.
    pub fn id(self) -> u32 {
        self.id
    }

    fn find(thread: u32) -> Option<Self> {
        let status = read(thread, "status")?;
        let id = status.lines().find_map(|line| line.strip_prefix("Tgid:"))?.trim().parse().ok()?;
        let stat = read(id, "stat")?;
        let started = stat.rsplit_once(')')?.1.split_whitespace().nth(START_FIELD)?.parse().ok()?;
        Some(Self { id, started })
    }
}

/// Whether `thread`, which waits for a filesystem's answer, is opening a path in order to read it.
/// False if `/proc` does not say, as when this process may not trace that one.
pub async fn is_opening(thread: u32) -> bool {
    let flags = system_call(thread).await.as_deref().and_then(open_flags);
    flags.is_some_and(|flags| flags & libc::O_PATH as u64 == 0)
}

/// Like [`is_opening`], for `stat` and its kin.
pub async fn is_in_stat(thread: u32) -> bool {
    match call_number(thread).await {
        Some(libc::SYS_statx) => true,
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        Some(libc::SYS_fstat | libc::SYS_newfstatat) => true,
        _ => false,
    }
}

/// Like [`is_opening`], for the calls that fill a mapping before they return.
pub async fn is_populating(thread: u32) -> bool {
    use libc::{SYS_mlock, SYS_mlock2, SYS_mlockall, SYS_mmap};
    let calls = [SYS_mmap, SYS_mlock, SYS_mlock2, SYS_mlockall];
    call_number(thread).await.is_some_and(|number| calls.contains(&number))
}

async fn call_number(thread: u32) -> Option<libc::c_long> {
    system_call(thread).await?.split(' ').next()?.parse().ok()
}

/// The system call in which `thread` waits, as `/proc` shows it.
async fn system_call(thread: u32) -> Option<String> {
    for _ in 0..SLEEP_CHECKS {
        let call = read(thread, "syscall")?;
        if !call.starts_with("running") {
            return Some(call);
        }
        tokio::time::sleep(SLEEP_CHECK_INTERVAL).await;
    }
    None
}

/// Whether `thread` has a signal pending that will end it as soon as its call returns.
pub fn is_killed(thread: u32) -> bool {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let harmless = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
    let harmless = harmless.iter().fold(0, |set, signal| set | 1 << (signal - 1));
    let status = read(thread, "status").unwrap_or_default();
    let set = |name| {
        let digits = status.lines().find_map(|line| line.strip_prefix(name));
        digits.and_then(|it| u64::from_str_radix(it.trim(), 16).ok()).unwrap_or(0)
    };
    let survived = harmless | set("SigBlk:") | set("SigIgn:") | set("SigCgt:");
    (set("SigPnd:") | set("ShdPnd:")) & !survived != 0
}

/// The flags of `call` if it is an `open`. It is a decimal number, and then arguments in hex.
fn open_flags(call: &str) -> Option<u64> {
    let mut words = call.split_whitespace();
    let place = match words.next()?.parse().ok()? {
        libc::SYS_openat => 2,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => 1,
        _ => return None,
    };
    u64::from_str_radix(words.nth(place)?.strip_prefix("0x")?, 16).ok()
}

/// A program's name need not be UTF-8.
fn read(id: u32, file: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(format!("/proc/{id}/{file}")).ok()?).into())
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;

    use super::*;

    #[test]
    fn threads_and_sockets_belong_to_their_process() {
        let process = Process::of(std::process::id());
        let thread = || fs::read_link("/proc/thread-self").unwrap();
        let other = move || Some(Process::of(thread().file_name()?.to_str()?.parse().ok()?));
        assert_eq!(std::thread::spawn(other).join().unwrap(), Some(process));
        assert!(process.started > 0);

        let socket = UnixDatagram::unbound().unwrap();
        let inode = rustix::fs::fstat(&socket).unwrap().st_ino as u32;
        assert_eq!(Process::with_socket(inode, [Process::numbered(1)]), Some(process));
        assert_eq!(Process::with_socket(0, [process]), None);
    }
}
