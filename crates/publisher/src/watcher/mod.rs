//! Tells which paths in a folder may have changed.
//!
//! These are hints for `share --watch`, which then looks at the folder itself. Most come at once,
//! from the kernel's events. The rest come from checking that the folder is still the one that is
//! watched, and from a slow walk through all of it.

mod anchor;
mod backlog;
mod deletions;
mod folders;
mod hints;
mod writes;

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use countdown_content::Watched;
use countdown_model::{Refusal, Scope, SharePath};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::Notify;
use tokio::time::timeout_at;

pub use self::backlog::Backlog;
pub use self::deletions::PendingDeletions;
use self::folders::Folders;

/// How often the folder is checked to be the one that is watched.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Watches a folder until it is dropped.
pub struct Watcher(Arc<Shared>);

struct Shared {
    folders: Mutex<Folders>,
    hinted: Notify,
}

impl Watcher {
    /// Returns once every later change under `only` will be seen, unless it is excluded.
    pub fn start(folder: &Path, only: Scope, excludes: Vec<String>) -> Result<Self, Refusal> {
        let folders = Folders::new(folder, only, excludes)?;
        let inotify = folders.inotify();
        let shared = Arc::new(Shared { folders: Mutex::new(folders), hinted: Notify::new() });
        let weak = Arc::downgrade(&shared);
        std::thread::spawn(move || keep_watch(&weak, &inotify));
        Ok(Self(shared))
    }

    /// Waits for changed paths to fall quiet, but not past `deadline`. The top folder stands for
    /// everything.
    pub async fn changed(&self, deadline: Instant) -> Vec<SharePath> {
        loop {
            let now = Instant::now();
            let (quiet, next) = self.0.folders().hints.take_quiet(now);
            if !quiet.is_empty() || deadline <= now {
                return quiet;
            }
            let due = next.map_or(deadline, |next| next.min(deadline));
            timeout_at(due.into(), self.0.hinted.notified()).await.ok();
        }
    }

    /// Looks at everything again, with other excludes.
    pub fn set_excludes(&self, excludes: Vec<String>) {
        self.0.folders().set_excludes(excludes);
    }

    /// What the events up to now say of the files that were written lately.
    pub fn watched(&self) -> Watched {
        self.0.folders().watched()
    }

    /// Why changes are not seen as they happen, if they are not.
    pub fn trouble(&self) -> Option<String> {
        self.0.folders().trouble()
    }
}

impl Shared {
    fn folders(&self) -> MutexGuard<'_, Folders> {
        self.folders.lock().expect("the watcher's thread does not panic")
    }
}

/// Runs on a thread of its own, so that the kernel's queue does not overflow during a long hash.
fn keep_watch(shared: &Weak<Shared>, inotify: &OwnedFd) {
    let mut checked = Instant::now();
    while let Some(shared) = shared.upgrade() {
        let mut folders = shared.folders();
        let had_hints = !folders.hints.is_empty();
        folders.read_events();
        if checked.elapsed() >= CHECK_EVERY {
            folders.check();
            checked = Instant::now();
        }
        let is_walking = folders.walk_on();
        // A later hint is never due before an earlier one.
        if !had_hints && !folders.hints.is_empty() {
            shared.hinted.notify_one();
        }
        drop(folders);
        // Even a walk pauses, so that it does not keep the lock from the publisher.
        let wait = if is_walking { Duration::from_micros(100) } else { CHECK_EVERY };
        let wait = Timespec::try_from(wait).expect("it is short");
        poll(&mut [PollFd::new(inotify, PollFlags::IN)], Some(&wait)).ok();
    }
}
