//! `serve --read-log`: who read which file from this peer.
//!
//! A path is on the disk before its first reply leaves, so no crash hides who got it. Reads are then
//! added up where a killed process leaves them for the next, and written once a second.

mod counts;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind::BrokenPipe;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use countdown_content::{Fetching, Need, Source, Unserved, Wait};
use countdown_host::machine::runtime_folder;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, Hash, Refusal, SharePath};
use countdown_wire::Home;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::input::shown;
use crate::outlet::{PATIENCE, PIECE_BYTES};
use crate::output::time;
use counts::{Counts, Left, Places};

const INTERVAL: Duration = Duration::from_secs(1);
/// Disk that is kept for the next lines, so that a peer stops before a full disk loses any.
const RESERVED_BYTES: u64 = 256 << 10;
/// The file in a home that says that its peer's log may lack counts.
const NOTE_FILE: &str = "read-log-is-open";
/// Most paths that it remembers having named. Past that, each is named again.
const MAX_NAMED: usize = 100_000;

/// A source that notes what another serves.
pub struct ReadLog {
    source: Arc<dyn Source>,
    path: PathBuf,
    unwritten: Mutex<Counts<Line>>,
    places: Places,
    named: Mutex<BTreeSet<Line>>,
    /// Keeps the lines of two threads apart, and a pipe open. One that is closed would end its
    /// reader's input, and lose the lines that it holds.
    writing: Mutex<Option<File>>,
    /// Held from taking the counts until they are written, so that the last write ends last.
    flushing: Mutex<()>,
    /// Whether the log was no regular file at the start.
    is_pipe: bool,
    /// Set each time that a pipe takes some bytes.
    has_moved: AtomicBool,
}

/// Writes to a log that is no regular file. If a named pipe's reader has left, it waits for the next.
struct Pipe<'a>(&'a mut File, &'a ReadLog);

impl Write for Pipe<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self(file, ReadLog { path, has_moved, .. }) = self;
        loop {
            match file.write(&bytes[..bytes.len().min(PIECE_BYTES)]) {
                // A pipe with no name, as behind `/dev/stdout`, gets no other reader.
                Err(error) if error.kind() == BrokenPipe && path.canonicalize().is_ok() => {
                    **file = open(path)?;
                }
                written => return written.inspect(|_| has_moved.store(true, Relaxed)),
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    List,
    Manifest,
    Read,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Line {
    cap: CapId,
    device: DeviceId,
    version: Hash,
    action: Action,
    path: Option<SharePath>,
}

impl Line {
    fn of(cap: CapId, terms: &Terms, operation: &Operation) -> Self {
        let action = match operation {
            Operation::Read { .. } => Action::Read,
            Operation::List { .. } | Operation::Missing { .. } => Action::List,
            Operation::Manifest { .. } => Action::Manifest,
        };
        let path = operation.path().cloned();
        Self { cap, device: terms.holder, version: terms.root, action, path }
    }

    fn json(&self, time: &str, reads: u64) -> Value {
        let Self { cap, device, version, action, path } = self;
        json!({"time": time, "device": device, "id": cap, "version": version,
               "action": action, "path": path.as_ref().map(SharePath::as_str), "reads": reads})
    }
}

impl ReadLog {
    /// Fails if the file cannot take a line. A named pipe is waited for until it has a reader.
    /// The caller must have the `device`'s right to serve.
    pub async fn open(
        path: PathBuf,
        source: Arc<dyn Source>,
        home: &Home,
        device: DeviceId,
    ) -> Result<Arc<Self>> {
        let copy = runtime_folder()?.join(format!("reads-{device}"));
        let places = Places::new(&copy, home.path().join(NOTE_FILE));
        let open = move || {
            let log = Self {
                source,
                is_pipe: path.metadata().is_ok_and(|it| !it.is_file()),
                path,
                unwritten: Mutex::new(Counts::new(places.clone())),
                places,
                named: Mutex::default(),
                writing: Mutex::default(),
                flushing: Mutex::default(),
                has_moved: AtomicBool::default(),
            };
            if !log.append("")? {
                log.append(&format!("{}\n", json!({"time": now()?, "left_out": 0})))?;
            }
            let Left { rows, has_gap, unix_ms } = log.places.take_over();
            let mut text = lines(rows.into_iter(), &time(unix_ms));
            if has_gap {
                text += &format!("{}\n", json!({"time": now()?, "left_out": 0, "gap": true}));
            }
            log.append(&text)?;
            locked(&log.unwritten).begin();
            Ok(Arc::new(log))
        };
        spawn_blocking(open).await?
    }

    /// Writes the last counts. Like stdout, a pipe is waited for only while its reader takes something.
    pub async fn close(self: Arc<Self>) -> Result<()> {
        let log = self.clone();
        let mut writing = spawn_blocking(move || log.write().inspect(|()| log.places.close()));
        loop {
            self.has_moved.store(false, Relaxed);
            if let Ok(written) = timeout(PATIENCE, &mut writing).await {
                return written?;
            } else if self.is_pipe && !self.has_moved.load(Relaxed) {
                bail!(
                    "nothing reads the read log `{}`, so it lacks the last counts",
                    shown(&self.path)
                );
            }
        }
    }

    /// Writes until that fails. A peer that must keep a log does not serve without it.
    pub async fn keep(self: &Arc<Self>) -> Result<()> {
        loop {
            sleep(INTERVAL).await;
            let log = self.clone();
            spawn_blocking(move || log.write()).await??;
        }
    }

    /// Appends what was served since the last call.
    fn write(&self) -> Result<()> {
        let _alone = locked(&self.flushing);
        let rows = locked(&self.unwritten).take();
        let text = lines(rows, &now()?);
        if text.is_empty() {
            Ok(())
        } else {
            self.places.hand_over(|| self.append(&text).map(drop))
        }
    }

    /// Writes `line` with no reads. If that fails, the next [`Self::write`] tries it, and stops the peer.
    fn name(&self, line: Line) -> Result<(), Refusal> {
        if now().and_then(|time| self.append(&format!("{}\n", line.json(&time, 0)))).is_err() {
            locked(&self.unwritten).add(line, 0);
            return Err(Refusal::Unavailable("a peer cannot write its read log".into()));
        }
        let mut named = locked(&self.named);
        if named.len() >= MAX_NAMED {
            named.clear();
        }
        named.insert(line);
        Ok(())
    }

    /// The file is opened anew each time, so that it can be rotated by renaming it. Says whether
    /// room for more is reserved, which not every file system can do.
    fn append(&self, text: &str) -> Result<bool> {
        let path = &self.path;
        let write = || {
            let mut file = open(path)?;
            let before = file.metadata()?;
            let mut writing = locked(&self.writing);
            if !before.is_file() {
                return Pipe(writing.insert(file), self).write_all(text.as_bytes()).map(|()| false);
            }
            file.write_all(text.as_bytes())?;
            drop(writing);
            file.sync_data()?;
            if before.len() == 0 {
                path.canonicalize()?.parent().map_or(Ok(()), |it| File::open(it)?.sync_all())?;
            }
            let end = before.len() + text.len() as u64;
            match fallocate(&file, FallocateFlags::KEEP_SIZE, end, RESERVED_BYTES) {
                Err(Errno::OPNOTSUPP) => Ok(false),
                reserved => reserved.map(|()| true).map_err(io::Error::from),
            }
        };
        write().with_context(|| format!("cannot write the read log `{}`", shown(path)))
    }
}

fn lines(rows: impl Iterator<Item = (Option<Line>, u64)>, time: &str) -> String {
    let json = |(line, reads): (Option<Line>, u64)| match line {
        Some(line) => line.json(time, reads),
        None => json!({"time": time, "left_out": reads}),
    };
    rows.map(|row| format!("{}\n", json(row))).collect()
}

fn open(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).mode(0o600).open(path)
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

fn now() -> Result<String> {
    Ok(time(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64))
}

impl Source for ReadLog {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        self.source.answer(terms, operation, wait, out)
    }

    fn answer_under(
        &self,
        cap: CapId,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let (line, start) = (Line::of(cap, terms, operation), out.len());
        if locked(&self.named).contains(&line) {
            return self.source.answer_under(cap, terms, operation, wait, out);
        }
        if wait == Wait::No {
            return Err(Unserved::WouldBlock);
        }
        self.source.answer_under(cap, terms, operation, wait, out)?;
        Ok(self.name(line).inspect_err(|_| out.truncate(start))?)
    }

    fn fetch(&self, cap: CapId, terms: Terms, operation: Operation, need: Need) -> Fetching {
        self.source.fetch(cap, terms, operation, need)
    }

    fn on_served(&self, cap: CapId, terms: &Terms, operation: &Operation) {
        self.source.on_served(cap, terms, operation);
        let line = Line::of(cap, terms, operation);
        locked(&self.unwritten).add(line, 1);
    }
}
