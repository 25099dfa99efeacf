//! Slows the durable writes of child processes, with no privilege and no help from the child.
//!
//! A seccomp filter makes the kernel hold each `fsync` and `fdatasync` until the lab lets it go on.
//! A filter belongs to a thread and its descendants, so each disk has a thread that starts children.

use std::collections::BTreeSet;
use std::io;
use std::mem::{offset_of, zeroed};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;

use super::process::{Launch, Process};

type Job = Box<dyn FnOnce() + Send>;

/// Holds each durable write of its processes for the longest delay in force, before the real one.
/// Dropping it kills them.
pub struct SlowDisk {
    jobs: mpsc::Sender<Job>,
    delays: Arc<Mutex<Vec<Duration>>>,
}

impl SlowDisk {
    /// Fails on a kernel before 5.5, and where a container forbids such filters.
    pub fn new() -> io::Result<Self> {
        let ((jobs, queue), (installed, outcome)) = (mpsc::channel::<Job>(), mpsc::channel());
        thread::Builder::new().spawn(move || {
            let _ = installed.send(intercept_syncs());
            queue.into_iter().for_each(|job| job());
        })?;
        let listener = outcome.recv().map_err(io::Error::other)??;
        let delays = Arc::<Mutex<Vec<Duration>>>::default();
        let in_force = delays.clone();
        let delay = move || in_force.lock().iter().copied().max().unwrap_or_default();
        thread::Builder::new().spawn(move || hold_calls(&listener, delay))?;
        Ok(Self { jobs, delays })
    }

    pub fn start(&self, launch: Launch) -> Result<Process> {
        let runtime = tokio::runtime::Handle::current();
        self.run(move || {
            let _inside = runtime.enter();
            launch.start()
        })
    }

    /// Lasts until a matching [`Self::lift`].
    pub fn impose(&self, delay: Duration) {
        self.delays.lock().push(delay);
    }

    pub fn lift(&self, delay: Duration) {
        let mut delays = self.delays.lock();
        delays.iter().position(|it| *it == delay).map(|at| delays.swap_remove(at));
    }

    /// Runs `job` on the disk's thread. The syncs of any thread that it starts are held too.
    pub fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = mpsc::channel();
        let _ = self.jobs.send(Box::new(move || drop(done.send(job()))));
        result.recv().expect("the disk's thread lives as long as the disk")
    }
}

/// Filters the calling thread, and returns the file on which its calls arrive.
#[expect(unsafe_code, reason = "the safe wrappers of seccomp need a C library or cannot listen")]
fn intercept_syncs() -> io::Result<OwnedFd> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, k: u32, skip_if_equal: u8| libc::sock_filter {
        code: code as u16,
        jt: skip_if_equal,
        jf: 0,
        k,
    };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, offset_of!(libc::seccomp_data, nr) as u32, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_fsync as u32, 2),
        step(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_fdatasync as u32, 1),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: the kernel copies the program, which outlives the call, and returns a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) {
            -1 => Err(io::Error::last_os_error()),
            listener => Ok(OwnedFd::from_raw_fd(listener as i32)),
        }
    }
}

/// Holds each call for `delay`, until no thread has the filter. A thread for each call would map and
/// unmap a stack, which interrupts every core that the lab's readers run on.
fn hold_calls(listener: &OwnedFd, delay: impl Fn() -> Duration) {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let mut held = BTreeSet::<(Instant, u64)>::new();
    loop {
        let wait = held.first().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        let mut ready = [PollFd::new(listener, PollFlags::IN)];
        let _ = poll(&mut ready, wait.and_then(|it| Timespec::try_from(it).ok()).as_ref());
        if ready[0].revents().contains(PollFlags::HUP) {
            return;
        }
        if ready[0].revents().contains(PollFlags::IN) {
            held.extend(next_call(listener).map(|call| (Instant::now() + delay(), call)));
        }
        let due = held.extract_if(..=(Instant::now(), u64::MAX), |_| true);
        due.for_each(|(_, call)| release(listener, call));
    }
}

/// The id of the call that waits, unless its caller has been stopped or killed meanwhile.
#[expect(unsafe_code, reason = "as above")]
fn next_call(listener: &OwnedFd) -> Option<u64> {
    // SAFETY: the struct is plain integers, and is the one that this request fills in.
    unsafe {
        let mut call: libc::seccomp_notif = zeroed();
        let result =
            libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call);
        (result == 0).then_some(call.id)
    }
}

/// Lets the real call go ahead, unless its caller has gone.
#[expect(unsafe_code, reason = "as above")]
fn release(listener: &OwnedFd, id: u64) {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let answer = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
    // SAFETY: the struct is the one that this request reads.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_child_s_sync_is_held_only_while_a_delay_is_in_force() {
        const HOUR: Duration = Duration::from_secs(3600);
        let disk = SlowDisk::new().unwrap();
        let sync = || disk.run(|| Command::new("sync").args(["--data", "Cargo.toml"]).spawn());
        disk.impose(HOUR);
        let mut held = sync().unwrap();
        thread::sleep(Duration::from_millis(500));
        assert_eq!(held.try_wait().unwrap(), None);
        held.kill().and_then(|()| held.wait()).unwrap();
        disk.lift(HOUR);
        assert!(sync().unwrap().wait().unwrap().success());
    }
}
