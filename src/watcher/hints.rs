//! The paths that may have changed, each until it has been quiet for long enough.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use countdown_content::Watched;
use countdown_model::SharePath;

/// A path that never falls quiet is still looked at this often.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// The paths that may have changed.
#[derive(Default)]
pub(crate) struct Hints(BTreeMap<SharePath, Hint>);

struct Hint {
    pub(crate) first: Instant,
    /// When the path will have been quiet for long enough.
    pub(crate) due: Instant,
}

impl Hints {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn paths(&self) -> Vec<SharePath> {
        self.0.keys().cloned().collect()
    }

    pub(crate) fn add(&mut self, path: SharePath) {
        let now = Instant::now();
        let hint = self.0.entry(path).or_insert(Hint { first: now, due: now });
        hint.due = (now + Watched::QUIET).min(hint.first + LONGEST_WAIT);
    }

    /// Also says when the next of the others is due.
    pub(crate) fn take_quiet(&mut self, now: Instant) -> (Vec<SharePath>, Option<Instant>) {
        let quiet =
            self.0.extract_if(.., |_, hint| hint.due <= now).map(|(path, _)| path).collect();
        (quiet, self.0.values().map(|hint| hint.due).min())
    }
}
