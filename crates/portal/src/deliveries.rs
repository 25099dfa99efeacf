//! Tells when every byte of a file has been sent under one link, in one reply or in several.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use countdown_client::FileEntry;
use countdown_host::files;
use countdown_model::portal::SentFile;
use countdown_model::{CapId, Hash, SharePath};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::outbox::Outbox;

/// Files of which some parts have been sent.
const MAX_BEGUN: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Beyond this many separate ranges of a file, the shortest is forgotten.
const MAX_RANGES: usize = 256;

pub struct Deliveries {
    /// By [`File::key`].
    begun: Mutex<LruCache<Hash, Ranges>>,
    /// Where those are kept from a stop to the next start.
    saved: PathBuf,
    outbox: Outbox,
}

#[derive(Clone)]
struct File {
    /// Stands for the URL and the content, so a renewal of the link does not change it.
    key: Hash,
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
#[derive(Default, Serialize, Deserialize)]
struct Ranges(Vec<Range<u64>>);

impl Deliveries {
    pub fn open(saved: PathBuf, outbox: Outbox) -> Arc<Self> {
        let mut begun = LruCache::sparse(MAX_BEGUN);
        // It is deleted, so that no part counts twice after a crash.
        let json = fs::read(&saved).and_then(|json| fs::remove_file(&saved).map(|()| json));
        let all: Vec<_> = serde_json::from_slice(&json.unwrap_or_default()).unwrap_or_default();
        all.into_iter().for_each(|(key, ranges)| _ = begun.put(key, ranges));
        Arc::new(Self { begun: Mutex::new(begun), saved, outbox })
    }

    /// So a download that is resumed after a restart is recorded too.
    pub fn save(&self) -> io::Result<()> {
        let begun = self.begun.lock();
        self.saved.parent().map_or(Ok(()), files::private_folder)?;
        files::replace(&self.saved, &serde_json::to_vec(&Vec::from_iter(begun.iter().rev()))?)
    }

    /// `link` is the capability that the secret with this hash stands for now.
    pub fn tally(
        self: &Arc<Self>,
        secret_hash: Hash,
        link: CapId,
        path: SharePath,
        entry: FileEntry,
    ) -> Tally {
        let key = blake3::keyed_hash(&secret_hash.0, format!("{}{path}", entry.hash).as_bytes());
        let file = File { key: Hash(key.into()), link, path, hash: entry.hash, bytes: entry.size };
        let (sent, buffered, is_complete) = Default::default();
        Tally { deliveries: self.clone(), file, sent, buffered, is_complete }
    }

    /// Whether `parts` were all that was missing. The next delivery then starts from nothing.
    fn add_parts(&self, file: &File, parts: &Ranges) -> bool {
        let mut begun = self.begun.lock();
        let all = begun.get_or_insert_mut(file.key, Ranges::default);
        parts.0.iter().for_each(|part| all.add(part.clone()));
        all.are_all_of(file) && begun.pop(&file.key).is_some()
    }

    fn record(&self, file: &File, in_parts: bool) {
        let File { link, path, hash, bytes, .. } = file.clone();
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
