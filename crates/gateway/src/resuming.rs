//! Keeps a reader that does not say which bytes it has from joining the parts of two files.
//!
//! `curl -C -` and `wget -c` send only a `Range`. If the capability follows its share, the path may
//! hold other bytes by then. So the gateway remembers what it has sent of each path, and refuses a
//! range that may continue anything else.

use std::num::NonZeroUsize;

use countdown_client::{FileEntry, Modified};
use countdown_model::{Hash, Refusal, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

/// A path that is forgotten cannot be resumed.
const MAX_PATHS: NonZeroUsize = NonZeroUsize::new(65_536).unwrap();

/// What was sent of each path.
pub struct Sent(Mutex<LruCache<SharePath, Contents>>);

#[derive(Clone, Copy)]
pub struct Contents {
    /// What the last reader that began anew got.
    latest: FileEntry,
    /// If there were other bytes before that, the latest of their times.
    others: Option<Modified>,
}

/// What a request says of the bytes that its reader has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    /// It starts at the first byte, wants none, or names the bytes that it expects.
    Begins,
    /// It wants a range, perhaps of a file that it has opened.
    Seeks,
    /// It wants all from some byte on, and may have got the rest at any time.
    Resumes,
}

impl Sent {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_PATHS)))
    }

    /// The latest time that was sent with other bytes than those of `hash`.
    pub fn others(&self, path: &SharePath, hash: Hash) -> Option<Modified> {
        self.0.lock().get(path)?.other_than(hash)
    }

    /// Notes that `entry` is sent, unless `reader` may hold a part of something else.
    pub fn admit(&self, path: &SharePath, entry: FileEntry, reader: Reader) -> Result<(), Refusal> {
        let mut sent = self.0.lock();
        let before = sent.get(path).copied();
        let others = before.and_then(|before| before.other_than(entry.hash));
        let is_safe = match reader {
            Reader::Begins => true,
            Reader::Seeks => before.is_none_or(|before| before.latest.hash == entry.hash),
            Reader::Resumes => before.is_some() && others.is_none(),
        };
        if !is_safe {
            return Err(Refusal::Mixed(format!(
                "`{path}` may have changed since its other parts were read; read it from its \
                 start, or send its ETag in If-Range or If-Match (`*` takes any version)"
            )));
        }
        sent.put(path.clone(), Contents { latest: entry, others });
        Ok(())
    }
}

impl Contents {
    fn other_than(&self, hash: Hash) -> Option<Modified> {
        let latest = self.latest.attributes.modified.unwrap_or(Modified(i64::MIN));
        self.others.max((self.latest.hash != hash).then_some(latest))
    }
}
