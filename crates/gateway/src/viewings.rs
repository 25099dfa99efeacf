//! Tells the players of a playlist apart, so that each stays in the contents that it began with.
//!
//! Such a player opens each segment afresh, with a bare range. So it is sent to a URL whose first part
//! ends in `~` and the number of a new *viewing*. The playlist's relative addresses keep that number.

use std::collections::HashMap;
use std::num::NonZeroUsize;

use countdown_model::{Hash, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

use crate::guard::split_secret;

const MAX_VIEWINGS: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();
/// A viewing that opens more files than this is forgotten.
const MAX_FILES: usize = 256;

/// For each viewing, the content that it has of each file, by the hash of the file's path.
pub struct Viewings(Mutex<LruCache<u64, HashMap<Hash, Hash>>>);

impl Default for Viewings {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_VIEWINGS)))
    }
}

/// The viewing that `target` belongs to. That is a URL's path from its secret on.
pub(crate) fn number_in(target: &str) -> Option<u64> {
    target.trim_start_matches('/').split('/').next()?.split_once('~')?.1.parse().ok()
}

impl Viewings {
    /// Gives the address of `target` in a new viewing, relative to `target`.
    pub(crate) fn begin(&self, target: &str) -> String {
        let (number, (secret, path)) = (rand::random(), split_secret(target));
        self.0.lock().put(number, HashMap::new());
        format!("{}{secret}~{number}/{path}", "../".repeat(path.split('/').count()))
    }

    /// The content of `path` for this viewing: the one that it has begun, or else `newest`. `None` if
    /// the viewing is forgotten. Its player is then held to [the rule for all](crate::resuming).
    pub(crate) fn content(
        &self,
        number: u64,
        path: &SharePath,
        newest: Hash,
        starts_over: bool,
    ) -> Option<Hash> {
        let mut all = self.0.lock();
        let (files, key) = (all.get_mut(&number)?, blake3::hash(path.as_str().as_bytes()));
        let content = files.entry(Hash(key.into())).or_insert(newest);
        if starts_over {
            *content = newest;
        }
        let content = *content;
        if files.len() > MAX_FILES {
            all.pop(&number);
        }
        Some(content)
    }
}
