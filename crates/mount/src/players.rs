//! Tells [`Misled`] what each process looks up and opens.

use std::num::NonZeroUsize;

use countdown_client::misled::{Misled, hides_a_name, is_numbered};
use countdown_host::process::Process;
use countdown_model::{Refusal, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

const MAX_AWAITED: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// It reads `/proc` to find a thread's process, but only once something was refused.
pub struct Players {
    misled: Mutex<Misled>,
    /// The numbered names whose look-up was refused.
    awaited: Mutex<LruCache<SharePath, ()>>,
}

impl Players {
    pub fn new() -> Self {
        Self { misled: Mutex::default(), awaited: Mutex::new(LruCache::sparse(MAX_AWAITED)) }
    }

    /// Whether every look-up of `path` must reach the mount, as it may end a process's refusal.
    pub fn awaits(&self, path: &SharePath) -> bool {
        self.awaited.lock().contains(path)
    }

    /// A look-up `is_repeat` if the kernel was given the name before.
    pub fn on_look_up(
        &self,
        thread: u32,
        path: &SharePath,
        refusal: Option<&Refusal>,
        is_repeat: bool,
    ) {
        if is_numbered(path) && refusal.is_some_and(hides_a_name) {
            self.awaited.lock().put(path.clone(), ());
        } else if self.misled.lock().is_empty() {
            return;
        }
        let process = Process::of(thread);
        self.misled.lock().on_look_up(process, path, refusal, is_repeat);
    }

    /// Fails if a refusal has given the caller a wrong idea of the sequence that `path` is in.
    pub fn on_open(&self, thread: u32, path: &SharePath) -> Result<(), Refusal> {
        if !is_numbered(path) || self.misled.lock().is_empty() {
            return Ok(());
        }
        let process = Process::of(thread);
        self.misled.lock().on_open(process, path)
    }
}
