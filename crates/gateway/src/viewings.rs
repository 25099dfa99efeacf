//! Tells the players of a playlist apart, so that each stays in the contents that it began with.
//!
//! Such a player opens each segment afresh, with a bare range. So it is sent to a URL whose first part
//! ends in `~` and the number of a new *viewing*. The playlist's relative addresses keep that number.

use std::collections::HashMap;

use countdown_model::{Hash, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

use crate::guard::split_secret;

const MAX_VIEWINGS: usize = 1_024;
/// Past this many files in all viewings, the idlest viewings are forgotten.
const MAX_FILES: usize = 1 << 18;

pub struct Viewings(Mutex<Remembered>);

struct Remembered {
    /// For each viewing, the content that it has of each file, by the hash of the file's path.
    viewings: LruCache<u64, HashMap<Hash, Hash>>,
    files: usize,
}

impl Default for Viewings {
    fn default() -> Self {
        Self(Mutex::new(Remembered { viewings: LruCache::unbounded(), files: 0 }))
    }
}

impl Remembered {
    fn trim(&mut self) {
        while (self.viewings.len() > MAX_VIEWINGS || self.files > MAX_FILES)
            && let Some((_, files)) = self.viewings.pop_lru()
        {
            self.files -= files.len();
        }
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
        let mut all = self.0.lock();
        all.viewings.put(number, HashMap::new());
        all.trim();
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
        let (files, key) = (all.viewings.get_mut(&number)?, blake3::hash(path.as_str().as_bytes()));
        let before = files.len();
        let content = files.entry(Hash(key.into())).or_insert(newest);
        if starts_over {
            *content = newest;
        }
        let (content, added) = (*content, files.len() - before);
        all.files += added;
        all.trim();
        Some(content)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_playlist_stays_in_its_contents_at_the_cost_of_idle_viewings() {
        let (viewings, old, new) = (Viewings::default(), Hash([1; 32]), Hash([2; 32]));
        let begin = || number_in(viewings.begin("/secret/a.m3u8").trim_start_matches("../"));
        let content = |number: Option<u64>, file: usize, newest| {
            viewings.content(number?, &file.to_string().parse().unwrap(), newest, false)
        };
        let (idle, long) = (begin(), begin());
        assert_eq!(content(idle, 0, old), Some(old));
        assert!((0..1 << 18).all(|file| content(long, file, old) == Some(old)));
        assert_eq!([long, idle].map(|number| content(number, 0, new)), [Some(old), None]);
    }
}
