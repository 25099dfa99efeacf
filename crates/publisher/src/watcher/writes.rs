//! What the kernel's events say of who is writing each file. It does no I/O.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use countdown_content::{DEFAULT_SETTLE, Written};
use rustix::fs::inotify::ReadFlags;

/// A disk may date a write this much too early. FAT keeps only even seconds.
const DATE_ERROR: Duration = Duration::from_secs(2);

/// Paths here are as they are spelled on disk. Excluded files count too, as they may be renamed.
pub struct Writes {
    files: BTreeMap<PathBuf, Events>,
    /// The number of the last rename, and the files that it took away, by their paths below its old name.
    moving: (u32, Vec<(PathBuf, Events)>),
    /// Every event that is yet to be noted came after this.
    read_until: SystemTime,
}

struct Events {
    written: Written,
    /// Whether the file was made, and has not been closed since.
    is_new: bool,
    last: Instant,
}

impl Writes {
    pub fn new() -> Self {
        Self { files: BTreeMap::new(), moving: (0, Vec::new()), read_until: SystemTime::now() }
    }

    pub fn all(&self) -> impl Iterator<Item = (&Path, Written)> {
        self.files.iter().map(|(path, it)| (path.as_path(), it.written))
    }

    /// The two halves of a rename have the same `cookie`. For a close, `changed` is the file's time of change.
    pub fn note(
        &mut self,
        path: &Path,
        (event, cookie): (ReadFlags, u32),
        changed: Option<(i64, i64)>,
    ) {
        let since = self.read_until - DATE_ERROR;
        match event - ReadFlags::ISDIR {
            ReadFlags::MOVED_FROM => self.moving = (cookie, self.take(path)),
            ReadFlags::MOVED_TO => {
                self.take(path);
                let (of, moved) = std::mem::take(&mut self.moving);
                let renamed = |(below, it): (PathBuf, _)| (path.iter().chain(&below).collect(), it);
                self.files.extend(moved.into_iter().filter(|_| of == cookie).map(renamed));
                self.file(path);
            }
            ReadFlags::DELETE => drop(self.take(path)),
            _ if event.contains(ReadFlags::ISDIR) => {}
            ReadFlags::CREATE => {
                self.take(path);
                self.file(path).is_new = true;
            }
            ReadFlags::MODIFY => {
                let file = self.file(path);
                // Whoever made a file and has yet to close it is its writer, whatever date it gives it.
                file.written.unclosed_since.get_or_insert(if file.is_new {
                    UNIX_EPOCH
                } else {
                    since
                });
            }
            ReadFlags::CLOSE_WRITE => {
                let Events { written, is_new, .. } = self.file(path);
                *is_new = false;
                if written.unclosed_since.take().is_some() {
                    (written.saves, written.saved_as) = (written.saves.saturating_add(1), changed);
                }
            }
            _ => {}
        }
    }

    /// Every event from before this `time` has been noted.
    pub fn note_all_read(&mut self, time: SystemTime) {
        self.read_until = time;
    }

    /// Forgets the files of folders that are not watched, where a close would go unseen. Also those
    /// that were closed long ago, and that no publication awaits.
    pub fn tidy(&mut self, is_watched: impl Fn(&Path) -> bool, is_awaited: impl Fn(&Path) -> bool) {
        self.files.retain(|path, it| {
            let is_over = it.written.unclosed_since.is_none() && it.last.elapsed() > DEFAULT_SETTLE;
            path.parent().is_some_and(&is_watched) && (!is_over || is_awaited(path))
        });
    }

    fn file(&mut self, path: &Path) -> &mut Events {
        let new = Events { written: Written::default(), is_new: false, last: Instant::now() };
        self.files.entry(path.into()).and_modify(|it| it.last = new.last).or_insert(new)
    }

    /// Takes out `top` and all that is below it.
    fn take(&mut self, top: &Path) -> Vec<(PathBuf, Events)> {
        let from_top = self.files.range(top.to_owned()..).map(|(path, _)| path);
        let paths =
            from_top.map_while(|it| Some((it.clone(), it.strip_prefix(top).ok()?.to_owned())));
        let paths = Vec::from_iter(paths).into_iter();
        paths.filter_map(|(path, below)| Some((below, self.files.remove(&path)?))).collect()
    }
}
