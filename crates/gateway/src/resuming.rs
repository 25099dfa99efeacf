//! Keeps a reader that does not say which bytes it has from joining the parts of two files.
//!
//! `curl -C -`, `wget -c` and `aria2c -c` send only a `Range`. If the capability follows its share,
//! the path may hold other bytes by then, and the gateway cannot tell one reader from another. So
//! once it has answered for two files at one path, it refuses every such range there.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use countdown_client::{FileEntry, Modified};
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;

/// Nothing is ever forgotten, so further paths take no bare range.
const MAX_PATHS: usize = 1 << 21;

/// What was sent of each path. Paths and contents are kept as keyed hashes, to save memory.
#[derive(Default)]
pub struct Sent {
    key: RandomState,
    paths: Mutex<HashMap<u64, Contents>>,
}

#[derive(Clone, Copy)]
struct Contents {
    latest: u64,
    modified: Modified,
    /// If there were other bytes before that, the latest of their times.
    others: Option<Modified>,
    /// Whether any reader has asked for bytes, and not only for headers.
    was_read: bool,
}

/// What a request says of the bytes that its reader has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    /// It wants only headers.
    Looks,
    /// It starts at the first byte, or names the bytes that it expects.
    Begins,
    /// It wants a range, perhaps of a file that it has opened.
    Seeks,
    /// It wants all from some byte on, and may have got the rest from another gateway.
    Resumes,
}

impl Sent {
    /// The latest time that was sent with other bytes than those of `hash`.
    pub fn others(&self, path: &SharePath, hash: Hash) -> Option<Modified> {
        self.paths.lock().get(&self.key.hash_one(path))?.other_than(self.key.hash_one(hash))
    }

    /// Notes that `entry` is sent, unless `reader` may hold a part of something else.
    pub fn admit(&self, path: &SharePath, entry: FileEntry, reader: Reader) -> Result<(), Refusal> {
        let (key, latest) = (self.key.hash_one(path), self.key.hash_one(entry.hash));
        let mut paths = self.paths.lock();
        let before = paths.get(&key).copied();
        let has_room = before.is_some() || paths.len() < MAX_PATHS;
        let others = before.and_then(|before| before.other_than(latest));
        let was_read = before.is_some_and(|before| before.was_read);
        let is_safe = match reader {
            Reader::Looks | Reader::Begins => true,
            Reader::Seeks => others.is_none() && has_room,
            Reader::Resumes => others.is_none() && was_read,
        };
        if !is_safe {
            return Err(may_have_changed(path));
        }
        if has_room {
            let modified = entry.attributes.modified.unwrap_or(Modified(i64::MIN));
            let was_read = was_read || reader != Reader::Looks;
            paths.insert(key, Contents { latest, modified, others, was_read });
        }
        Ok(())
    }
}

pub fn may_have_changed(path: &SharePath) -> Refusal {
    Refusal::Mixed(format!(
        "`{path}` may have changed since its other parts were read; download it whole, end its URL \
         in `?hash=ETAG`, or send its ETag in If-Range or If-Match (`*` takes any version). A tool \
         that can only seek needs a new gateway, with --pin"
    ))
}

impl Contents {
    fn other_than(&self, content: u64) -> Option<Modified> {
        self.others.max((self.latest != content).then_some(self.modified))
    }
}
