//! One grantor's log, and how far it has applied, compacted and indexed that.

use countdown_grantor::check_rule::StopIndex;
use countdown_model::refill::{Stop, Stops};

/// The one line of the model.
const LINE: Stop = Stop { run: 1, line: 1 };

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Entry {
    pub term: u8,
    /// It revokes the leaf, and its header names the line.
    pub revokes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Voter {
    /// With the entries that its snapshot stands for.
    pub log: Vec<Entry>,
    pub term: u8,
    pub leads: bool,
    pub applied: u8,
    pub compacted: u8,
    /// Its index has nothing up to here, and says so.
    pub forgotten: u8,
    /// Its index has nothing up to here, and does not say so. Only a planted bug raises it.
    pub unindexed: u8,
}

impl Voter {
    /// A greater one is newer.
    pub fn end(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |last| last.term), self.log.len())
    }

    /// How many of its first entries `log` has too.
    pub fn shared_with(&self, log: &[Entry]) -> u8 {
        self.log.iter().zip(log).take_while(|(own, other)| own == other).count() as u8
    }

    pub fn has_applied_stop(&self) -> bool {
        self.log[..self.applied.into()].iter().any(|entry| entry.revokes)
    }

    /// Whether an index of its first `entries` would name the line or decline, in a round from `base`.
    pub fn objects(&self, base: u8, entries: usize) -> bool {
        let mut index = StopIndex::default();
        let indexed = (1..).zip(&self.log).take(entries).skip(self.unindexed.into());
        for (position, _) in indexed.filter(|(_, entry)| entry.revokes) {
            index.add_stops(position, Stops::Lines(vec![LINE]));
        }
        index.forget_through(self.forgotten.into());
        index.beyond(base.into()).covers(LINE.run, LINE.line)
    }
}
