//! The processes that a job's command leaves behind, which may still write its output.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_host::writers::Lookout;
use countdown_model::escape;
use rustix::process::{Pid, WaitOptions, getpid, set_child_subreaper, waitpid};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::input::shown;

/// Once the output has not changed for this long, the processes that remain are taken to stay.
const STILLNESS: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// The kernel keeps this much of a program's name.
const NAME_BYTES: usize = 15;

/// Makes this process the parent of every orphan among its descendants. So it has a child for as
/// long as any of them runs.
pub struct Stragglers {
    /// The children that something else waits for.
    others: Vec<u32>,
    child_ended: Signal,
}

/// A line of `/proc/PID/stat`.
struct Stat {
    id: u32,
    name: String,
    parent: u32,
}

impl Stragglers {
    pub fn adopt() -> io::Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let others = children()?.iter().map(|it| it.id).collect();
        Ok(Self { others, child_ended: signal(SignalKind::child())? })
    }

    /// Reaps orphans as they end, as `init` would, while `command` runs. Returns only an error.
    pub async fn reap_beside(&mut self, command: Option<u32>) -> io::Error {
        loop {
            self.child_ended.recv().await;
            if let Err(error) = self.reap(command) {
                return error;
            }
        }
    }

    /// Waits until nothing can write to `output`, and fails if that has stood still meanwhile.
    /// One of the `helpers`, with its children, counts only if it has a file open for writing.
    pub async fn finish_with(&mut self, output: &Path, helpers: &[PathBuf]) -> Result<()> {
        let (mut seen, mut still_since) = (Vec::new(), Instant::now());
        loop {
            let (running, files) = (self.reap(None)?, dated_files(output));
            let lookout = Lookout::default();
            let open = files.iter().map(|(path, _)| path).find(|path| {
                File::open(path).is_ok_and(|file| lookout.has_writer(&file) == Some(true))
            });
            let writer = running.iter().find(|it| !helpers.iter().any(|helper| it.runs(helper)));
            if writer.is_none() && open.is_none() {
                return Ok(());
            }
            if files != seen {
                (seen, still_since) = (files, Instant::now());
            } else if still_since.elapsed() >= STILLNESS {
                if let Some(Stat { id, name, .. }) = writer {
                    bail!(
                        "the command left `{}` running as process {id}; wait for it, or name it \
                         with --helper if it writes no output",
                        escape(name)
                    );
                }
                if let Some(path) = open {
                    bail!(
                        "`{}` is still open for writing; have the command wait for its writer",
                        shown(path)
                    );
                }
            }
            tokio::time::timeout(LOOK_INTERVAL, self.child_ended.recv()).await.ok();
        }
    }

    /// Gives the orphans that still run.
    fn reap(&self, command: Option<u32>) -> io::Result<Vec<Stat>> {
        let mut orphans = children()?;
        orphans.retain(|it| !self.others.contains(&it.id) && Some(it.id) != command);
        orphans.retain(|it| {
            matches!(waitpid(Pid::from_raw(it.id as i32), WaitOptions::NOHANG), Ok(None))
        });
        Ok(orphans)
    }
}

impl Stat {
    fn read(process: &str) -> Option<Self> {
        let line = fs::read(format!("/proc/{process}/stat")).ok()?;
        let line = String::from_utf8_lossy(&line);
        let (id, rest) = line.split_once(" (")?;
        let (name, rest) = rest.rsplit_once(") ")?;
        let parent = rest.split(' ').nth(1)?.parse().ok()?;
        Some(Self { id: id.parse().ok()?, name: name.into(), parent })
    }

    fn runs(&self, program: &Path) -> bool {
        let name = program.file_name().unwrap_or_default().as_encoded_bytes();
        self.name == String::from_utf8_lossy(&name[..name.len().min(NAME_BYTES)])
    }
}

fn children() -> io::Result<Vec<Stat>> {
    let names = fs::read_dir("/proc")?.flatten().map(|entry| entry.file_name());
    let all = names.filter_map(|name| Stat::read(name.to_str()?));
    Ok(all.filter(|it| it.parent == std::process::id()).collect())
}

/// Every regular file beneath `top`, with its size and the time of its last change.
fn dated_files(top: &Path) -> Vec<(PathBuf, (u64, i64, i64))> {
    let (mut folders, mut files) = (vec![top.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(it) if it.is_dir() => folders.push(entry.path()),
                Ok(it) if it.is_file() => {
                    files.push((entry.path(), (it.len(), it.ctime(), it.ctime_nsec())));
                }
                _ => {}
            }
        }
    }
    files
}
