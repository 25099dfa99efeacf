//! How a process has ended that is not this one's child.

use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// The kernel's `PF_EXITING`, among a thread's flags.
const EXITING: u32 = 4;
/// Places in `stat`, counted from the field after the name.
const STATE: usize = 0;
const FLAGS: usize = 6;
const EXIT_CODE: usize = 49;

/// A process that its own parent may reap at any time.
pub struct Observed {
    folder: PathBuf,
    pidfd: Option<OwnedFd>,
}

/// What has become of an [`Observed`] process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Runs,
    /// Its files may be closed already.
    IsEnding,
    /// Once it is reaped, only Linux 6.15 and later tell how.
    Ended(Option<ExitStatus>),
}

impl Observed {
    /// The process with this `folder` in `/proc`, and this `id` in the caller's namespace.
    pub fn new(folder: &Path, id: Option<u32>) -> Self {
        let open = |id| pidfd_open(Pid::from_raw(id as i32)?, PidfdFlags::empty()).ok();
        Self { folder: folder.into(), pidfd: id.and_then(open) }
    }

    /// A process that has closed its files by ending is never said to run.
    pub fn fate(&self) -> Fate {
        let is_ending = is_ending(&self.folder);
        let Some(stat) = stat(&self.folder) else {
            return Fate::Ended(self.pidfd.as_ref().and_then(status_of_reaped));
        };
        match stat[STATE].as_str() {
            "Z" if is_ending => {
                let code = stat.get(EXIT_CODE).and_then(|it| it.parse().ok());
                Fate::Ended(code.map(ExitStatus::from_raw))
            }
            "X" => Fate::IsEnding,
            _ if is_ending => Fate::IsEnding,
            _ => Fate::Runs,
        }
    }
}

/// Whether every thread of a `process` in `/proc` has begun to exit.
pub fn is_ending(process: &Path) -> bool {
    let flags = |thread: fs::DirEntry| stat(&thread.path())?.get(FLAGS)?.parse::<u32>().ok();
    let threads = fs::read_dir(process.join("task")).into_iter().flatten().flatten();
    let flags = Vec::from_iter(threads.filter_map(flags));
    !flags.is_empty() && flags.iter().all(|it| it & EXITING != 0)
}

/// It has at least one field.
fn stat(process: &Path) -> Option<Vec<String>> {
    let stat = fs::read(process.join("stat")).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    Some(stat.rsplit_once(") ")?.1.trim_end().split(' ').map(String::from).collect())
}

#[expect(unsafe_code, reason = "neither rustix nor nix wraps PIDFD_GET_INFO")]
fn status_of_reaped(pidfd: &OwnedFd) -> Option<ExitStatus> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: it holds only integers.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the descriptor is open, and the request names the size of the struct that it fills.
    let result = unsafe { libc::ioctl(pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) };
    (result == 0 && info.mask & wanted != 0).then(|| ExitStatus::from_raw(info.exit_code))
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_killed_process_is_known_as_such_before_it_is_reaped_and_never_taken_for_a_success() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let pidfd = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).unwrap();
        // `/proc` may be an outer namespace's.
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", pidfd.as_raw_fd())).unwrap();
        let listed = info.lines().find_map(|it| it.strip_prefix("Pid:")).unwrap().trim();
        let folder = Path::new("/proc").join(listed);
        let [observed, as_on_an_old_kernel] =
            [Some(child.id()), None].map(|id| Observed::new(&folder, id));
        assert_eq!(observed.fate(), Fate::Runs);
        child.kill().unwrap();
        while matches!(observed.fate(), Fate::Runs | Fate::IsEnding) {
            std::thread::yield_now();
        }
        let as_a_zombie = as_on_an_old_kernel.fate();
        let killed = Fate::Ended(Some(child.wait().unwrap()));
        assert_eq!(as_a_zombie, killed);
        assert!([killed, Fate::Ended(None)].contains(&observed.fate()));
        assert_eq!(as_on_an_old_kernel.fate(), Fate::Ended(None));
    }
}
