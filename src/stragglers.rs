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
    /// The name of an orphan that a signal ended, if the latest reaping found one.
    killed: Option<String>,
}

/// A child of this process.
struct Child {
    /// In this process's namespace.
    id: u32,
    name: String,
    has_ended: bool,
}

impl Stragglers {
    pub fn adopt() -> io::Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let others = children()?.iter().map(|it| it.id).collect();
        Ok(Self { others, child_ended: signal(SignalKind::child())?, killed: None })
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
        let mut was_open: Option<PathBuf> = None;
        loop {
            let (orphans, files) = (self.reap(None)?, dated_files(output));
            if let Some((name, path)) = self.killed.as_ref().zip(was_open) {
                bail!(
                    "`{}` was killed while `{}` was open for writing; run the job again",
                    escape(name),
                    shown(&path)
                );
            }
            let lookout = Lookout::default();
            let open = files.iter().map(|(path, _)| path).find(|path| {
                File::open(path).is_ok_and(|file| lookout.has_writer(&file) == Some(true))
            });
            was_open = open.cloned();
            let (ended, running): (Vec<_>, Vec<_>) = orphans.iter().partition(|it| it.has_ended);
            let writer = running.iter().find(|it| !helpers.iter().any(|helper| it.runs(helper)));
            // One that has ended may have left a child that the list lacks.
            if ended.is_empty() && writer.is_none() && open.is_none() {
                return Ok(());
            }
            if files != seen {
                (seen, still_since) = (files, Instant::now());
            } else if still_since.elapsed() >= STILLNESS {
                if let Some(Child { id, name, .. }) = writer {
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
            let pause = if ended.is_empty() { LOOK_INTERVAL } else { Duration::ZERO };
            tokio::time::timeout(pause, self.child_ended.recv()).await.ok();
        }
    }

    /// Gives all orphans, and reaps those that have ended.
    fn reap(&mut self, command: Option<u32>) -> io::Result<Vec<Child>> {
        self.killed = None;
        let mut orphans = children()?;
        orphans.retain(|it| !self.others.contains(&it.id) && Some(it.id) != command);
        for orphan in &mut orphans {
            if let Some((_, status)) =
                waitpid(Pid::from_raw(orphan.id as i32), WaitOptions::NOHANG)?
            {
                orphan.has_ended = true;
                self.killed = self.killed.take().or(status.signaled().then(|| orphan.name.clone()));
            }
        }
        Ok(orphans)
    }
}

impl Child {
    fn runs(&self, program: &Path) -> bool {
        let name = program.file_name().unwrap_or_default().as_encoded_bytes();
        self.name == String::from_utf8_lossy(&name[..name.len().min(NAME_BYTES)])
    }
}

/// `/proc` may belong to an outer namespace, whose ids differ from those that `wait` takes.
fn children() -> io::Result<Vec<Child>> {
    let unlisted = || io::Error::other("/proc does not list this process");
    let own = ids_of("self");
    let (listed_id, depth) = (*own.first().ok_or_else(unlisted)?, own.len() - 1);
    let child = |process: &str| {
        let stat =
            String::from_utf8_lossy(&fs::read(format!("/proc/{process}/stat")).ok()?).into_owned();
        let (name, rest) = stat.split_once(" (")?.1.rsplit_once(") ")?;
        (rest.split(' ').nth(1)?.parse() == Ok(listed_id)).then_some(())?;
        let id = *ids_of(process).get(depth)?;
        Some(Child { id, name: name.into(), has_ended: false })
    };
    Ok(fs::read_dir("/proc")?.flatten().filter_map(|it| child(it.file_name().to_str()?)).collect())
}

/// A process's id in the namespace of `/proc`, and then in each inner one.
fn ids_of(process: &str) -> Vec<u32> {
    let status = fs::read(format!("/proc/{process}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let ids = status.lines().find_map(|line| line.strip_prefix("NSpid:"));
    ids.unwrap_or_default().split_whitespace().flat_map(str::parse).collect()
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
