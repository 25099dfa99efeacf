//! Adds up what replies have sent of each file, and says when that is all of it. Pure.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;

use countdown_model::portal::SentFile;
use countdown_model::{CapId, Hash, SharePath};
use lru::LruCache;
use serde::{Deserialize, Serialize};

/// Files of which some parts have been sent.
const MAX_BEGUN: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Beyond this many separate ranges of a file, the shortest is forgotten.
const MAX_RANGES: usize = 256;

pub struct Sums {
    /// The replies that are under way, by their random ids.
    open: BTreeMap<u64, (File, Ranges)>,
    /// What ended replies have sent, by [`File::key`].
    begun: LruCache<Hash, Ranges>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    /// Stands for the URL and the content, so a renewal of the link does not change it.
    pub key: Hash,
    pub link: CapId,
    pub path: SharePath,
    pub hash: Hash,
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    Began {
        reply: u64,
        file: File,
        sent: Ranges,
    },
    /// The chunk is about to leave, so the viewer may get any part of it.
    Sending {
        reply: u64,
        chunk: Range<u64>,
    },
    Ended {
        reply: u64,
        is_complete: bool,
        unix_ms: u64,
    },
    /// Stands for replies that ended before the log was last rewritten.
    Parts {
        key: Hash,
        sent: Ranges,
    },
}

/// Ranges that neither overlap nor touch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ranges(Vec<Range<u64>>);

impl Sums {
    pub fn new() -> Self {
        Self { open: BTreeMap::new(), begun: LruCache::sparse(MAX_BEGUN) }
    }

    /// Gives the delivery that `event` completes. The next delivery of that file starts from nothing.
    pub fn apply(&mut self, event: Event) -> Option<SentFile> {
        match event {
            Event::Began { reply, file, sent } => _ = self.open.insert(reply, (file, sent)),
            Event::Sending { reply, chunk } => self.open.get_mut(&reply)?.1.add(chunk),
            Event::Parts { key, sent } => _ = self.begun.put(key, sent),
            Event::Ended { reply, is_complete, unix_ms } => {
                return self.end(reply, is_complete, unix_ms);
            }
        }
        None
    }

    pub fn open_replies(&self) -> Vec<u64> {
        self.open.keys().copied().collect()
    }

    /// The fewest events that give these sums.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        let parts = self.begun.iter().rev();
        let open = self.open.clone().into_iter();
        parts
            .map(|(key, sent)| Event::Parts { key: *key, sent: sent.clone() })
            .chain(open.map(|(reply, (file, sent))| Event::Began { reply, file, sent }))
    }

    fn end(&mut self, id: u64, is_complete: bool, unix_ms: u64) -> Option<SentFile> {
        let (File { key, link, path, hash, bytes }, mut sent) = self.open.remove(&id)?;
        tracing::debug!("link {link} has sent bytes {:?} of `{path}`", sent.0);
        // Nobody knows how much of its last chunk a cut-off reply has delivered. A viewer that
        // resumes fetches what is missing, so only the end of the file needs a complete reply.
        if !is_complete {
            sent.truncate(bytes.saturating_sub(1));
        }
        let in_parts = !is_complete || sent.bytes() < bytes;
        if in_parts {
            sent.0.first()?;
            let all = self.begun.get_or_insert_mut(key, Ranges::default);
            sent.0.into_iter().for_each(|part| all.add(part));
            if all.bytes() < bytes {
                return None;
            }
            self.begun.pop(&key);
        }
        Some(SentFile { id, link, path, hash, bytes, in_parts, unix_ms })
    }
}

impl Ranges {
    fn add(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let touching = self.0.extract_if(.., |old| old.start <= new.end && new.start <= old.end);
        let joined =
            touching.fold(new.clone(), |all, old| all.start.min(old.start)..all.end.max(old.end));
        self.0.push(joined);
        if self.0.len() > MAX_RANGES {
            self.0.sort_unstable_by_key(|range| std::cmp::Reverse(range.end - range.start));
            self.0.pop();
        }
    }

    fn truncate(&mut self, end: u64) {
        self.0.iter_mut().for_each(|range| range.end = range.end.min(end));
        self.0.retain(|range| !range.is_empty());
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether one reply with `chunk` of a file of 100 bytes delivers it, and if so whether in parts.
    fn reply(sums: &mut Sums, chunk: Range<u64>, is_complete: bool) -> Option<bool> {
        let (key, link, path) = (Hash([0; 32]), "0".repeat(16).parse().unwrap(), SharePath::root());
        let file = File { key, link, path, hash: key, bytes: 100 };
        sums.apply(Event::Began { reply: 1, file, sent: Ranges::default() });
        sums.apply(Event::Sending { reply: 1, chunk });
        // The log may be rewritten at any time.
        let earlier = std::mem::replace(sums, Sums::new());
        earlier.events().for_each(|event| assert_eq!(sums.apply(event), None));
        sums.apply(Event::Ended { reply: 1, is_complete, unix_ms: 0 }).map(|sent| sent.in_parts)
    }

    #[test]
    fn the_end_of_a_file_counts_only_in_a_complete_reply() {
        let sums = &mut Sums::new();
        assert_eq!(reply(sums, 0..100, false), None);
        assert_eq!(reply(sums, 60..100, false), None);
        assert_eq!(reply(sums, 70..100, true), Some(true));
        assert_eq!(reply(sums, 70..100, true), None);
        assert_eq!(reply(sums, 0..100, true), Some(false));
        // A player has the index already, and hangs up when it gets there.
        assert_eq!(reply(sums, 0..80, false), Some(true));
    }
}
