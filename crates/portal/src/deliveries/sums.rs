//! Adds up what replies have sent of each file, and says when that is all of it. Pure.

use std::collections::BTreeMap;
use std::ops::Range;

use countdown_model::portal::SentFile;
use countdown_model::{CapId, Hash, SharePath};
use lru::LruCache;
use serde::{Deserialize, Serialize};

use super::layers::Layers;

/// Files of which some parts have been sent.
const MAX_BEGUN: usize = 16_384;
/// The starts and ends of separate parts, in all those files.
const MAX_EDGES: usize = 1 << 20;

pub struct Sums {
    /// The replies that are under way, by their random ids.
    open: BTreeMap<u64, (File, Ranges)>,
    /// How many bytes of some of those were last [held](Event::Held).
    held: BTreeMap<u64, u64>,
    /// What ended replies have sent and no delivery has used, by [`File::key`].
    begun: LruCache<Hash, Layers>,
    edges: usize,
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
    /// The reply's last bytes have not left after all.
    Unsent {
        reply: u64,
        bytes: u64,
    },
    /// The reply's last bytes wait for the socket. None of them leaves before the next such event.
    Held {
        reply: u64,
        bytes: u64,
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

/// In the order in which they were sent. They may overlap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ranges(Vec<Range<u64>>);

impl Sums {
    pub fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            held: BTreeMap::new(),
            begun: LruCache::unbounded(),
            edges: 0,
        }
    }

    /// Gives the delivery that `event` completes. No byte counts for two deliveries.
    pub fn apply(&mut self, event: Event) -> Option<SentFile> {
        match event {
            Event::Began { reply, file, sent } => _ = self.open.insert(reply, (file, sent)),
            Event::Sending { reply, chunk } => self.open.get_mut(&reply)?.1.add(chunk),
            Event::Unsent { reply, bytes } => {
                self.held.remove(&reply);
                self.open.get_mut(&reply)?.1.take_back(bytes);
            }
            Event::Held { reply, bytes } => _ = self.held.insert(reply, bytes),
            Event::Parts { key, sent } => self.change(key, |all| all.add(&sent.0)),
            Event::Ended { reply, is_complete, unix_ms } => {
                return self.end(reply, is_complete, unix_ms);
            }
        }
        None
    }

    /// The events that end every open reply after a kill at `unix_ms`.
    pub fn ends_at_a_kill(&self, unix_ms: u64) -> Vec<Event> {
        let unsent = self.held.iter().map(|(&reply, &bytes)| Event::Unsent { reply, bytes });
        let ended =
            self.open.keys().map(|&reply| Event::Ended { reply, is_complete: false, unix_ms });
        unsent.chain(ended).collect()
    }

    /// The fewest events that give these sums.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        let parts = self.begun.iter().rev();
        let open = self.open.clone().into_iter();
        parts
            .map(|(key, sent)| Event::Parts { key: *key, sent: Ranges(sent.ranges()) })
            .chain(open.map(|(reply, (file, sent))| Event::Began { reply, file, sent }))
            .chain(self.held.iter().map(|(&reply, &bytes)| Event::Held { reply, bytes }))
    }

    fn end(&mut self, id: u64, is_complete: bool, unix_ms: u64) -> Option<SentFile> {
        self.held.remove(&id);
        let (File { key, link, path, hash, bytes }, mut sent) = self.open.remove(&id)?;
        tracing::debug!("link {link} has sent bytes {:?} of `{path}`", sent.0);
        // Nobody knows to the byte how much a cut-off reply has delivered. A viewer that
        // resumes fetches what is missing, so only the end of the file needs a complete reply.
        if !is_complete {
            sent.truncate(bytes.saturating_sub(1));
        }
        let mut alone = Layers::default();
        alone.add(&sent.0);
        let in_parts = !(is_complete && alone.take_whole(bytes));
        if in_parts {
            sent.0.first()?;
            let is_whole = self.change(key, |all| {
                all.add(&sent.0);
                all.take_whole(bytes)
            });
            is_whole.then_some(())?;
        }
        Some(SentFile { id, link, path, hash, bytes, in_parts, unix_ms })
    }

    /// Changes one file's sums, and then forgets the oldest files beyond the bounds.
    fn change<T>(&mut self, key: Hash, change: impl FnOnce(&mut Layers) -> T) -> T {
        let mut all = self.begun.pop(&key).unwrap_or_default();
        self.edges -= all.edges();
        let result = change(&mut all);
        self.edges += all.edges();
        if all.edges() > 0 {
            self.begun.put(key, all);
        }
        while (self.begun.len() > MAX_BEGUN || self.edges > MAX_EDGES)
            && let Some((_, oldest)) = self.begun.pop_lru()
        {
            self.edges -= oldest.edges();
        }
        result
    }
}

impl Ranges {
    fn add(&mut self, new: Range<u64>) {
        match self.0.last_mut() {
            Some(last) if last.end == new.start => last.end = new.end,
            _ => self.0.push(new),
        }
    }

    fn take_back(&mut self, mut bytes: u64) {
        for range in self.0.iter_mut().rev() {
            let taken = bytes.min(range.end - range.start);
            (range.end, bytes) = (range.end - taken, bytes - taken);
        }
    }

    fn truncate(&mut self, end: u64) {
        self.0.iter_mut().for_each(|range| range.end = range.end.min(end));
        self.0.retain(|range| !range.is_empty());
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

    #[test]
    fn there_are_as_many_deliveries_as_copies_of_the_byte_that_was_sent_least() {
        for _ in 0..100 {
            let (sums, mut copies, mut deliveries) = (&mut Sums::new(), [0; 100], 0);
            let mut history = Vec::new();
            for _ in 0..60 {
                let start = rand::random_range(0..10) * 10;
                let end = (start + rand::random_range(1..50)).min(100);
                history.push(start..end);
                copies[start as usize..end as usize].iter_mut().for_each(|it| *it += 1);
                deliveries += u32::from(reply(sums, start..end, true).is_some());
                assert_eq!(Some(&deliveries), copies.iter().min(), "{history:?}");
            }
        }
    }
}
