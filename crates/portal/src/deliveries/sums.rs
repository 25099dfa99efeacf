//! Adds up what replies have sent of each file, and says when that is all of it. Pure.

use std::collections::BTreeMap;
use std::ops::Range;

use countdown_model::portal::SentFile;
use countdown_model::{CapId, Hash, SharePath};
use lru::LruCache;
use serde::{Deserialize, Serialize};

use super::layers::Layers;
use crate::outbox::Report;

/// Files of which some parts have been sent.
const MAX_BEGUN: usize = 16_384;
/// The starts and ends of separate parts, in all those files.
const MAX_EDGES: usize = 1 << 20;

pub struct Sums {
    /// The replies that are under way, by their random ids.
    open: BTreeMap<u64, (File, Ranges)>,
    /// What ended replies have sent and no delivery has used, by [`File::key`].
    begun: LruCache<Hash, Parts>,
    edges: usize,
}

/// Those of one file.
#[derive(Default)]
struct Parts {
    /// What may have left, and no report has used.
    all: Layers,
    /// What has left, and no confirmed report has used. So unsure bytes never take a delivery's parts.
    sure: Layers,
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
    /// Only release 0.7 wrote this.
    Held {},
    Ended {
        reply: u64,
        is_complete: bool,
        /// How many of its last bytes may not have left.
        #[serde(default)]
        unsure: u64,
        unix_ms: u64,
    },
    /// Stands for replies that ended before the log was last rewritten.
    Parts {
        key: Hash,
        sent: Ranges,
        /// If not the same.
        #[serde(default)]
        sure: Option<Ranges>,
    },
}

/// In the order in which they were sent. They may overlap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ranges(Vec<Range<u64>>);

impl Sums {
    pub fn new() -> Self {
        Self { open: BTreeMap::new(), begun: LruCache::unbounded(), edges: 0 }
    }

    /// Gives the delivery that `event` completes. No byte counts for two deliveries.
    pub fn apply(&mut self, event: Event) -> Option<Report> {
        match event {
            Event::Began { reply, file, sent } => _ = self.open.insert(reply, (file, sent)),
            Event::Sending { reply, chunk } => self.open.get_mut(&reply)?.1.add(chunk),
            Event::Unsent { reply, bytes } => self.open.get_mut(&reply)?.1.take_back(bytes),
            Event::Held {} => {}
            Event::Parts { key, sent, sure } => {
                self.change(key, |parts| parts.add(&sent, sure.as_ref().unwrap_or(&sent)));
            }
            Event::Ended { reply, is_complete, unsure, unix_ms } => {
                return self.end(reply, is_complete, unsure, unix_ms);
            }
        }
        None
    }

    /// The events that end every open reply after a kill at `unix_ms`. The kernel went on sending
    /// until the viewer hung up, and nothing tells how far it got.
    pub fn ends_at_a_kill(&self, unix_ms: u64) -> Vec<Event> {
        let end = |&reply| Event::Ended { reply, is_complete: false, unsure: u64::MAX, unix_ms };
        self.open.keys().map(end).collect()
    }

    /// The fewest events that give these sums.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        let parts = self.begun.iter().rev();
        let open = self.open.clone().into_iter();
        parts
            .map(|(key, Parts { all, sure })| {
                let sure = (sure != all).then(|| Ranges(sure.ranges()));
                Event::Parts { key: *key, sent: Ranges(all.ranges()), sure }
            })
            .chain(open.map(|(reply, (file, sent))| Event::Began { reply, file, sent }))
    }

    fn end(&mut self, id: u64, is_complete: bool, unsure: u64, unix_ms: u64) -> Option<Report> {
        let (File { key, link, path, hash, bytes }, mut sent) = self.open.remove(&id)?;
        tracing::debug!("link {link} has sent bytes {:?} of `{path}`", sent.0);
        let mut sure = sent.clone();
        sure.take_back(unsure);
        // Nobody knows to the byte how much a cut-off reply has delivered. A viewer that
        // resumes fetches what is missing, so only the end of the file needs a complete reply.
        if !is_complete {
            [&mut sent, &mut sure].into_iter().for_each(|it| it.truncate(bytes.saturating_sub(1)));
        }
        let mut alone = Layers::default();
        alone.add(&sent.0);
        let in_parts = !(is_complete && alone.take_whole(bytes));
        let mut is_unconfirmed = false;
        if in_parts {
            sent.0.first()?;
            let [may_be_whole, is_whole] = self.change(key, |parts| {
                parts.add(&sent, &sure);
                [parts.all.take_whole(bytes), parts.sure.take_whole(bytes)]
            });
            if !may_be_whole && !is_whole {
                return None;
            }
            is_unconfirmed = !is_whole;
        }
        let file = SentFile { id, link, path, hash, bytes, in_parts, unix_ms };
        Some(Report { file, is_unconfirmed })
    }

    /// Changes one file's sums, and then forgets the oldest files beyond the bounds.
    fn change<T>(&mut self, key: Hash, change: impl FnOnce(&mut Parts) -> T) -> T {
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

impl Parts {
    fn add(&mut self, sent: &Ranges, sure: &Ranges) {
        self.all.add(&sent.0);
        self.sure.add(&sure.0);
    }

    fn edges(&self) -> usize {
        self.all.edges().max(self.sure.edges())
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
        let report = report(sums, chunk, is_complete, 0)?;
        assert!(!report.is_unconfirmed);
        Some(report.file.in_parts)
    }

    fn report(
        sums: &mut Sums,
        chunk: Range<u64>,
        is_complete: bool,
        unsure: u64,
    ) -> Option<Report> {
        let (key, link, path) = (Hash([0; 32]), "0".repeat(16).parse().unwrap(), SharePath::root());
        let file = File { key, link, path, hash: key, bytes: 100 };
        sums.apply(Event::Began { reply: 1, file, sent: Ranges::default() });
        sums.apply(Event::Sending { reply: 1, chunk });
        // The log may be rewritten at any time.
        let earlier = std::mem::replace(sums, Sums::new());
        earlier.events().for_each(|event| assert_eq!(sums.apply(event), None));
        sums.apply(Event::Ended { reply: 1, is_complete, unsure, unix_ms: 0 })
    }

    #[test]
    fn unsure_bytes_make_only_an_unconfirmed_report_and_take_no_part_of_a_delivery() {
        let sums = &mut Sums::new();
        assert_eq!(report(sums, 0..60, false, 20), None);
        assert!(report(sums, 41..100, true, 0).unwrap().is_unconfirmed);
        assert_eq!(reply(sums, 90..100, true), None);
        assert_eq!(reply(sums, 40..41, true), Some(true));
    }

    #[test]
    fn the_log_and_the_outbox_of_a_killed_release_0_7_are_read() {
        let hash = "0".repeat(64);
        let file = format!(r#""link":"{:016}","path":"cut","hash":"{hash}","bytes":100"#, 0);
        let log = [
            format!(r#"{{"Parts":{{"key":"{hash}","sent":[{{"start":0,"end":30}}]}}}}"#),
            format!(r#"{{"Began":{{"reply":7,"file":{{"key":"{hash}",{file}}},"sent":[]}}}}"#),
            r#"{"Sending":{"reply":7,"chunk":{"start":30,"end":60}}}"#.into(),
            r#"{"Held":{"reply":7,"bytes":5}}"#.into(),
            r#"{"Ended":{"reply":7,"is_complete":true,"unix_ms":1}}"#.into(),
        ];
        let sums = &mut Sums::new();
        log.iter().for_each(|line| _ = sums.apply(serde_json::from_str(line).unwrap()));
        assert_eq!(reply(sums, 60..100, true), Some(true));
        let posted = format!(r#"{{"id":{},{file},"in_parts":false,"unix_ms":1}}"#, u64::MAX);
        assert!(!serde_json::from_str::<Report>(&posted).unwrap().is_unconfirmed);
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
