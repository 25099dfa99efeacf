//! Which process a call comes from. The kernel names only the thread.

use std::fs;

/// The place of `starttime` in `/proc/PID/stat`, counted from the field after the program's name.
const START_FIELD: usize = 19;

/// The number that all threads outside the mount's process namespace have.
pub const OUTSIDER: u32 = 0;

/// Unlike a process id, it is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    id: u32,
    started: u64,
    /// Going by its name. That covers ffprobe and ffplay.
    pub is_ffmpeg: bool,
}

impl Process {
    /// A thread that `/proc` does not show counts as a process of its own.
    pub fn of(thread: u32) -> Self {
        Self::find(thread).unwrap_or(Self::numbered(thread))
    }

    pub fn numbered(id: u32) -> Self {
        Self { id, started: 0, is_ffmpeg: false }
    }

    fn find(thread: u32) -> Option<Self> {
        let status = read(thread, "status")?;
        let id = status.lines().find_map(|line| line.strip_prefix("Tgid:"))?.trim().parse().ok()?;
        let stat = read(id, "stat")?;
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
        let is_ffmpeg = ["ffmpeg", "ffprobe", "ffplay"].iter().any(|it| name.starts_with(it));
        let started = fields.split_whitespace().nth(START_FIELD)?.parse().ok()?;
        Some(Self { id, started, is_ffmpeg })
    }
}

/// A program's name need not be UTF-8.
fn read(id: u32, file: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(format!("/proc/{id}/{file}")).ok()?).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_belong_to_their_process() {
        let process = Process::of(std::process::id());
        let other = || Process::of(rustix::thread::gettid().as_raw_nonzero().get() as u32);
        assert_eq!(std::thread::spawn(other).join().unwrap(), process);
        assert!(process.started > 0);
    }
}
