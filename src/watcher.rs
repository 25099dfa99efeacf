//! Tells which paths in a folder have changed, once nothing writes to them any more.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use countdown_content::Excludes;
use countdown_model::{Refusal, Scope, SharePath};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tokio::sync::mpsc;
use tokio::time::timeout_at;

use crate::input::shown;

/// Long enough for a file that was closed to be dated, renamed or removed.
const QUIET: Duration = Duration::from_millis(100);
/// A file that is written and then left open counts as finished after this.
const QUIET_WHILE_OPEN: Duration = Duration::from_secs(30);

const EVENTS: WatchFlags = WatchFlags::CREATE
    .union(WatchFlags::DELETE)
    .union(WatchFlags::MOVE)
    .union(WatchFlags::MODIFY)
    .union(WatchFlags::CLOSE_WRITE)
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::ONLYDIR)
    .union(WatchFlags::DONT_FOLLOW)
    .union(WatchFlags::EXCL_UNLINK);

/// Watches a folder until the process ends.
pub struct Watcher {
    events: mpsc::Receiver<Result<Event, Refusal>>,
    changed: Changed,
}

struct Event {
    path: SharePath,
    /// Whether the file is now open for writing, if the event tells.
    is_open: Option<bool>,
    at: Instant,
}

/// For each path that has changed, when it counts as settled and whether it is open. It does no I/O.
#[derive(Default)]
struct Changed(BTreeMap<SharePath, (Instant, bool)>);

/// The kernel's watches, one on each folder.
struct Folders {
    inotify: Arc<OwnedFd>,
    top: PathBuf,
    only: Scope,
    patterns: Vec<String>,
    excludes: Excludes,
    /// Each one's path on disk below `top`.
    watched: HashMap<i32, PathBuf>,
}

impl Watcher {
    /// Returns once every later change under `only` will be seen, unless it is excluded.
    pub fn start(folder: &Path, only: Scope, patterns: Vec<String>) -> Result<Self, Refusal> {
        let unusable =
            |error| Refusal::BadInput(format!("cannot watch `{}`: {error}", shown(folder)));
        let top = folder.canonicalize().map_err(unusable)?;
        let inotify = Arc::new(inotify::init(CreateFlags::CLOEXEC).map_err(cannot_watch)?);
        let (excludes, watched) = (Excludes::of(&top, &patterns)?, HashMap::new());
        let mut folders = Folders { inotify, top, only, patterns, excludes, watched };
        folders.watch(PathBuf::new())?;
        // When this is full the kernel's queue overflows, and the whole folder counts as changed.
        let (sender, events) = mpsc::channel(1 << 16);
        std::thread::spawn(move || {
            if let Err(refusal) = folders.report(&sender) {
                sender.blocking_send(Err(refusal)).ok();
            }
        });
        Ok(Self { events, changed: Changed::default() })
    }

    /// Waits for paths to settle, but not past `deadline`. The top folder stands for everything.
    pub async fn settled(&mut self, deadline: Option<Instant>) -> Result<Vec<SharePath>, Refusal> {
        loop {
            while let Ok(event) = self.events.try_recv() {
                self.changed.note(event?);
            }
            let now = Instant::now();
            let settled = self.changed.take_settled(now);
            if !settled.is_empty() || deadline.is_some_and(|deadline| deadline <= now) {
                return Ok(settled);
            }
            let event = match self.changed.next_due().into_iter().chain(deadline).min() {
                Some(due) => timeout_at(due.into(), self.events.recv()).await.ok(),
                None => Some(self.events.recv().await),
            };
            if let Some(event) = event {
                self.changed.note(event.expect("the thread says why it ends")?);
            }
        }
    }

    /// The files that are still being written.
    pub fn unsettled(&self) -> BTreeSet<SharePath> {
        let open = self.changed.0.iter().filter(|(_, (_, is_open))| *is_open);
        open.map(|(path, _)| path.clone()).collect()
    }
}

impl Changed {
    fn note(&mut self, Event { path, is_open, at }: Event) {
        let is_open = is_open.unwrap_or_else(|| self.0.get(&path).is_some_and(|(_, was)| *was));
        self.0.insert(path, (at + if is_open { QUIET_WHILE_OPEN } else { QUIET }, is_open));
    }

    fn next_due(&self) -> Option<Instant> {
        self.0.values().map(|(due, _)| *due).min()
    }

    fn take_settled(&mut self, now: Instant) -> Vec<SharePath> {
        self.0.extract_if(.., |_, (due, _)| *due <= now).map(|(path, _)| path).collect()
    }
}

impl Folders {
    fn report(&mut self, sender: &mpsc::Sender<Result<Event, Refusal>>) -> Result<(), Refusal> {
        let mut buffer = vec![MaybeUninit::uninit(); 64 << 10];
        let mut reader = inotify::Reader::new(self.inotify.clone(), &mut buffer);
        loop {
            let event = match reader.next() {
                Err(Errno::INTR) => continue,
                event => event.map_err(cannot_watch)?,
            };
            let name = OsStr::from_bytes(event.file_name().unwrap_or_default().to_bytes());
            if let Some((path, is_open)) = self.interpret(event.wd(), event.events(), name)?
                && sender.blocking_send(Ok(Event { path, is_open, at: Instant::now() })).is_err()
            {
                return Ok(());
            }
        }
    }

    fn interpret(
        &mut self,
        watch: i32,
        events: ReadFlags,
        name: &OsStr,
    ) -> Result<Option<(SharePath, Option<bool>)>, Refusal> {
        let folder = self.watched.get(&watch).cloned();
        let on_disk = folder.as_ref().map(|folder| folder.join(name));
        let has_new_rules = on_disk.as_deref() == Some(Path::new(Excludes::FILE));
        if has_new_rules || events.contains(ReadFlags::QUEUE_OVERFLOW) {
            // If they cannot be read, sharing says so.
            if let Ok(excludes) = Excludes::of(&self.top, &self.patterns) {
                self.excludes = excludes;
            }
            self.watch(PathBuf::new())?;
            return Ok(Some((SharePath::root(), None)));
        }
        if events.contains(ReadFlags::IGNORED) {
            self.watched.remove(&watch);
            return Ok(None);
        }
        let (Some(folder), Some(on_disk)) = (folder, on_disk) else { return Ok(None) };
        let is_folder = events.contains(ReadFlags::ISDIR);
        let Some(path) = path_of(&on_disk) else {
            // Sharing its folder names it.
            let folder = path_of(&folder).filter(|_| !self.excludes.exclude(&on_disk, is_folder));
            return Ok(folder.map(|folder| (folder, None)));
        };
        if !self.concerns(&path, is_folder) {
            return Ok(None);
        }
        // A new link comes whole, and is never closed.
        let is_empty_file = || {
            self.top.join(&on_disk).symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0)
        };
        let is_open = (!events.contains(ReadFlags::ATTRIB)).then(|| {
            events.contains(ReadFlags::MODIFY)
                || (events.contains(ReadFlags::CREATE) && is_empty_file())
        });
        if is_folder
            && events.intersects(ReadFlags::CREATE | ReadFlags::MOVED_TO | ReadFlags::ATTRIB)
        {
            self.watch(on_disk)?;
        }
        Ok(Some((path, is_open)))
    }

    /// Watches a folder and all in it. One that was watched under another name is renamed.
    fn watch(&mut self, on_disk: PathBuf) -> Result<(), Refusal> {
        let mut waiting = vec![on_disk];
        while let Some(on_disk) = waiting.pop() {
            let folder = self.top.join(&on_disk);
            let watch = match inotify::add_watch(&self.inotify, &folder, EVENTS) {
                Err(error @ (Errno::NOSPC | Errno::NOMEM)) => return Err(cannot_watch(error)),
                // It has gone, or sharing will name it.
                Err(_) => continue,
                Ok(watch) => watch,
            };
            for entry in folder.read_dir().into_iter().flatten().flatten() {
                let below = entry
                    .file_type()
                    .is_ok_and(|it| it.is_dir())
                    .then(|| on_disk.join(entry.file_name()));
                waiting.extend(
                    below.filter(|it| path_of(it).is_some_and(|it| self.concerns(&it, true))),
                );
            }
            self.watched.insert(watch, on_disk);
        }
        Ok(())
    }

    fn concerns(&self, path: &SharePath, is_folder: bool) -> bool {
        path.is_root()
            || (self.only.reveals(path) && !self.excludes.exclude(path.as_str(), is_folder))
    }
}

fn path_of(on_disk: &Path) -> Option<SharePath> {
    on_disk.to_str()?.parse().ok()
}

fn cannot_watch(error: Errno) -> Refusal {
    Refusal::LocalFault(format!(
        "cannot watch the folder: {error}; raise the limits under `sysctl fs.inotify`, or exclude \
         some folders"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_settles_soon_after_it_is_closed_and_late_if_it_is_not() {
        let (mut changed, at, path) = (Changed::default(), Instant::now(), SharePath::root());
        let mut note = |is_open| {
            changed.note(Event { path: path.clone(), is_open, at });
            changed.next_due().unwrap() - at
        };
        let waits = [None, Some(true), None, Some(false)].map(&mut note);
        assert_eq!(waits, [QUIET, QUIET_WHILE_OPEN, QUIET_WHILE_OPEN, QUIET]);
        assert_eq!(changed.take_settled(at), []);
        assert_eq!(changed.take_settled(at + QUIET), [path]);
    }
}
