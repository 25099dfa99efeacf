//! Lets all who want the same thing wait out an outage once.
//!
//! The kernel runs the look-ups of one name, and the reads of one page, one after another, and it
//! repeats a failed read-ahead page by page. Each would wait for the peers anew.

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
pub struct Outages(Mutex<LruCache<Wanted, (Instant, Refusal)>>);

impl Outages {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_REMEMBERED)))
    }

    /// Runs `fetch`, unless the same was unavailable a moment ago.
    pub async fn ask<T>(
        &self,
        wanted: Wanted,
        fetch: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        if let Some((at, refusal)) = self.0.lock().get(&wanted)
            && at.elapsed() < MEMORY
        {
            return Err(refusal.clone());
        }
        fetch.await.inspect_err(|refusal| {
            if refusal.outcome() == Outcome::Unavailable {
                self.0.lock().put(wanted, (Instant::now(), refusal.clone()));
            }
        })
    }
}
