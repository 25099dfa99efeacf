//! What has become of the downloads that a link's pages began. A browser does not tell its page.

use std::num::NonZeroUsize;
use std::sync::Arc;

use countdown_model::Refusal;
use lru::LruCache;
use parking_lot::Mutex;
use serde::Serialize;

use crate::words::{self, Words};

const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();

/// By the random number that the page has put in each URL.
pub struct Downloads(Mutex<LruCache<u64, Arc<Mutex<Progress>>>>);

#[derive(Clone, Default, Serialize)]
pub struct Progress {
    /// Whether its first bytes were fetched.
    started: bool,
    ended: bool,
    refusal: Option<Words>,
}

/// One reply. It has ended when this is dropped.
pub struct Download(Arc<Mutex<Progress>>);

impl Downloads {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_REMEMBERED)))
    }

    /// A browser repeats a refused request at once, so the refusal stands until one is served.
    pub fn begin(&self, number: u64) -> Download {
        let refusal = self.progress(number).and_then(|earlier| earlier.refusal);
        let progress = Arc::new(Mutex::new(Progress { refusal, ..Progress::default() }));
        self.0.lock().put(number, progress.clone());
        Download(progress)
    }

    pub fn progress(&self, number: u64) -> Option<Progress> {
        self.0.lock().get(&number).map(|it| it.lock().clone())
    }
}

impl Download {
    pub fn start(&self) {
        *self.0.lock() = Progress { started: true, ..Progress::default() };
    }

    pub fn fail(&self, refusal: &Refusal) {
        self.0.lock().refusal = Some(words::of(refusal));
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.0.lock().ended = true;
    }
}
