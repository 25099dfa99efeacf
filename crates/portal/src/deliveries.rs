//! Tells when every byte of a file has been sent under one link, in one reply or in several.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use countdown_client::FileEntry;
use countdown_model::portal::SentFile;
use countdown_model::{CapId, Hash, SharePath};
use lru::LruCache;
use parking_lot::Mutex;

use crate::outbox::Outbox;

/// Files of which some parts have been sent.
const MAX_BEGUN: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Beyond this many separate ranges of a file, the shortest is forgotten.
const MAX_RANGES: usize = 256;

pub struct Deliveries {
    begun: Mutex<LruCache<File, Ranges>>,
    outbox: Outbox,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct File {
    link: CapId,
    path: SharePath,
    hash: Hash,
    bytes: u64,
}

/// What one reply has sent of its file. It counts when it is dropped.
pub struct Tally {
    deliveries: Arc<Deliveries>,
    file: File,
    sent: Ranges,
    /// The latest chunk, which the server may still hold.
    buffered: Range<u64>,
    is_complete: bool,
}

/// Ranges that neither overlap nor touch.
#[derive(Default)]
struct Ranges(Vec<Range<u64>>);

impl Deliveries {
    pub fn new(outbox: Outbox) -> Arc<Self> {
        Arc::new(Self { begun: Mutex::new(LruCache::sparse(MAX_BEGUN)), outbox })
    }

    pub fn tally(self: &Arc<Self>, link: CapId, path: SharePath, entry: FileEntry) -> Tally {
        let file = File { link, path, hash: entry.hash, bytes: entry.size };
        let (sent, buffered, is_complete) = Default::default();
        Tally { deliveries: self.clone(), file, sent, buffered, is_complete }
    }

    /// Whether `parts` were all that was missing. The next delivery then starts from nothing.
    fn add_parts(&self, file: &File, parts: &Ranges) -> bool {
        let mut begun = self.begun.lock();
        let all = begun.get_or_insert_mut_ref(file, Ranges::default);
        parts.0.iter().for_each(|part| all.add(part.clone()));
        all.are_all_of(file) && begun.pop(file).is_some()
    }

    fn record(&self, file: &File, in_parts: bool) {
        let File { link, path, hash, bytes } = file.clone();
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64);
        self.outbox.post(SentFile {
            id: rand::random(),
            link,
            path,
            hash,
            bytes,
            in_parts,
            unix_ms,
        });
    }
}

impl Tally {
    /// The server is given `chunk`. It asks for one only when it has sent most of the last.
    pub fn add(&mut self, chunk: Range<u64>) {
        self.sent.add(std::mem::replace(&mut self.buffered, chunk));
    }

    /// The whole reply has been handed to the network.
    pub fn complete(mut self) {
        self.add(0..0);
        self.is_complete = true;
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        let Self { deliveries, file, sent, .. } = &*self;
        tracing::debug!("link {} has sent bytes {:?} of `{}`", file.link, sent.0, file.path);
        if self.is_complete && sent.are_all_of(file) {
            deliveries.record(file, false);
        } else if !sent.0.is_empty() && deliveries.add_parts(file, sent) {
            deliveries.record(file, true);
        }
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

    fn are_all_of(&self, file: &File) -> bool {
        self.0.iter().map(|range| range.end - range.start).sum::<u64>() == file.bytes
    }
}
