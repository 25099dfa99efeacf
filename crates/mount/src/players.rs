//! Tells [`Misled`] what each process looks up and opens.

use std::num::NonZeroUsize;

use countdown_client::misled::{Misled, differing_numbers, hides_a_name, is_numbered};
use countdown_host::process::{Process, is_opening};
use countdown_model::{Refusal, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

const MAX_AWAITED: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();
const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();
/// As in Linux.
const MAX_LINKS: usize = 40;

/// It reads `/proc` to find a thread's process, but only once something was refused.
pub struct Players {
    misled: Mutex<Misled>,
    /// The numbered names whose look-up was refused.
    awaited: Mutex<LruCache<SharePath, ()>>,
    /// The symbolic links that each thread has last passed in a row, and where the last one leads.
    passed: Mutex<LruCache<u32, (Vec<SharePath>, SharePath)>>,
}

impl Players {
    pub fn new() -> Self {
        let awaited = Mutex::new(LruCache::sparse(MAX_AWAITED));
        Self {
            misled: Mutex::default(),
            awaited,
            passed: Mutex::new(LruCache::sparse(MAX_THREADS)),
        }
    }

    /// `thread` has read the symbolic link at `path`, and may go on to `target`.
    pub fn on_link(&self, thread: u32, path: &SharePath, target: SharePath) {
        // If it is refused on the way again, that is noted again.
        self.forget(thread, path);
        let mut links = self.names_of(thread, path);
        links.truncate(MAX_LINKS);
        self.passed.lock().put(thread, (links, target));
    }

    /// `path`, and the symbolic links through which `thread` may have come to it.
    pub fn names_of(&self, thread: u32, path: &SharePath) -> Vec<SharePath> {
        let mut names = vec![path.clone()];
        if let Some((links, target)) = self.passed.lock().get(&thread)
            && (target.is_within(path) || path.is_within(target))
        {
            names.extend(links.iter().filter(|link| is_numbered(link)).cloned());
        }
        names
    }

    /// Whether every look-up of `path` must reach the mount, as it may end a process's refusal.
    pub fn awaits(&self, path: &SharePath) -> bool {
        self.awaited.lock().contains(path)
    }

    /// Whether some process may be misled about the sequence that `path` is in.
    pub fn is_in_doubt(&self, path: &SharePath) -> bool {
        let is_beside =
            |(refused, ()): (&SharePath, &())| differing_numbers(path, refused).is_some();
        self.may_be_misled(path) && self.awaited.lock().iter().any(is_beside)
    }

    /// Whether the process of `thread` may be.
    pub fn has_doubt(&self, thread: u32, path: &SharePath) -> bool {
        self.is_in_doubt(path)
            && self.caller(thread, path).is_some_and(|it| self.misled.lock().concerns(it, path))
    }

    /// A look-up `is_repeat` if the kernel was given the name before. The kernel does not say
    /// which call it is for, and an `open` that is refused is an error and no missing frame.
    pub async fn on_look_up(
        &self,
        thread: u32,
        path: &SharePath,
        refusal: Option<&Refusal>,
        is_repeat: bool,
    ) {
        if is_numbered(path) && refusal.is_some_and(hides_a_name) {
            if is_opening(thread).await {
                return self.forget(thread, path);
            }
            self.awaited.lock().put(path.clone(), ());
        } else if self.misled.lock().is_empty() {
            return;
        }
        let process = Process::of(thread);
        self.misled.lock().on_look_up(process, path, refusal, is_repeat);
    }

    /// The refused name for which [`Self::on_open`] would fail.
    pub fn blocker(&self, thread: u32, path: &SharePath) -> Option<SharePath> {
        let process = self.caller(thread, path)?;
        self.misled.lock().blocker(process, path)
    }

    /// The caller has no wrong idea of `path`.
    pub fn forget(&self, thread: u32, path: &SharePath) {
        if let Some(process) = self.caller(thread, path) {
            self.misled.lock().forget(process, path);
        }
    }

    /// Fails if a refusal has given the caller a wrong idea of the sequence that `path` is in.
    pub fn on_open(&self, thread: u32, path: &SharePath) -> Result<(), Refusal> {
        let Some(process) = self.caller(thread, path) else { return Ok(()) };
        self.misled.lock().on_open(process, path)
    }

    /// The process of `thread`, unless none can be misled about `path`.
    fn caller(&self, thread: u32, path: &SharePath) -> Option<Process> {
        self.may_be_misled(path).then(|| Process::of(thread))
    }

    fn may_be_misled(&self, path: &SharePath) -> bool {
        is_numbered(path) && !self.misled.lock().is_empty()
    }
}
