//! Lets all who want the same thing wait out an outage once.
//!
//! The kernel runs the look-ups of one name, and the reads of one page, one after another, and it
//! repeats a failed read-ahead page by page. Each would wait for the peers anew.

use std::hash::Hash;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use countdown_model::{Outcome, Refusal, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

/// Long enough for the kernel's queue to run through.
const MEMORY: Duration = Duration::from_millis(250);
const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// A path, and the block of it that is read, or none for a look-up.
type Wanted = (SharePath, Option<u64>);

/// What was lately found to be unavailable.
pub struct Outages {
    failed: Recent<Wanted>,
    /// The folders whose look-up failed, and which the kernel was let through.
    passed: Recent<SharePath>,
}

struct Recent<K>(Mutex<LruCache<K, (Instant, Refusal)>>);

impl Outages {
    pub fn new() -> Self {
        Self { failed: Recent::new(), passed: Recent::new() }
    }

    /// Runs `fetch`, unless the same was unavailable a moment ago.
    pub async fn ask<T>(
        &self,
        wanted: Wanted,
        fetch: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let above = || wanted.0.parent().filter(|_| wanted.1.is_none());
        if let Some(refusal) = self.failed.get(&wanted).or_else(|| self.passed.get(&above()?)) {
            return Err(refusal);
        }
        fetch.await.inspect_err(|refusal| self.failed.note(wanted, refusal))
    }

    /// The look-ups in `folder` that come next share its `refusal`, so that a path waits once, and
    /// not for each of its folders.
    pub fn on_passed(&self, folder: &SharePath, refusal: &Refusal) {
        if self.passed.get(folder).is_none() {
            self.passed.note(folder.clone(), refusal);
        }
    }
}

impl<K: Hash + Eq> Recent<K> {
    fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_REMEMBERED)))
    }

    fn get(&self, key: &K) -> Option<Refusal> {
        self.0.lock().get(key).filter(|(at, _)| at.elapsed() < MEMORY).map(|it| it.1.clone())
    }

    fn note(&self, key: K, refusal: &Refusal) {
        if refusal.outcome() == Outcome::Unavailable {
            self.0.lock().put(key, (Instant::now(), refusal.clone()));
        }
    }
}
