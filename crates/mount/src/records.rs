//! The records of [`crate::dates`]. Those of earlier mounts are taken in only as they are needed, so
//! that a mount's start does not depend on how many there are. Pure: the caller gives the archive.

use foldhash::{HashMap, HashSet};

/// Keys are hashes. An archive is read in this many even slices of them.
pub const SLICES: usize = 1 << 12;
/// Past this many records all are forgotten, and every name counts as changed.
pub const MAX_RECORDS: usize = 4 << 20;

/// What a name was when it was last shown. Times are nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Record {
    pub content: u64,
    /// The owner's time.
    pub modified: i64,
    pub date: i64,
    /// When it was recorded or opened. Between two mounts' records, the later counts.
    pub used: i64,
}

/// What an archive's records are found by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Index {
    Key,
    /// [`Record::identity`].
    Identity,
}

/// Records that were stored earlier.
pub trait Archive: Send {
    /// The latest `used` in it.
    fn last_used(&self) -> i64;

    /// One slice of an index, in any order. `None` if it cannot be read now.
    fn slice(&self, index: Index, slice: usize) -> Option<Vec<(u64, Record)>>;
}

#[derive(Default)]
pub struct Records {
    by_key: HashMap<u64, Record>,
    /// So that a file keeps its date under another name.
    dates: HashMap<u64, i64>,
    archive: Option<Box<dyn Archive>>,
    taken_in: HashSet<(Index, usize)>,
    /// The latest `used`, which only rises, whatever the clock does.
    pub used: i64,
    /// Set when the archive was needed and could not be read. The caller clears it.
    pub is_incomplete: bool,
}

impl Record {
    pub fn is_late(&self) -> bool {
        self.date != self.modified
    }

    /// The same for one file under any name.
    pub fn identity(&self) -> u64 {
        self.content.wrapping_add(self.modified as u64)
    }

    /// Whether it says no more than `old`, but for a time of use.
    pub fn renews(&self, old: &Self) -> bool {
        *self == Self { used: self.used, ..*old }
    }
}

pub fn slice_of(key: u64) -> usize {
    (key >> (u64::BITS - SLICES.ilog2())) as usize
}

impl Records {
    /// Returns the last one.
    pub fn set_archive(&mut self, archive: Box<dyn Archive>) -> Option<Box<dyn Archive>> {
        self.used = self.used.max(archive.last_used());
        self.taken_in.clear();
        self.archive.replace(archive)
    }

    /// Takes a stored record, unless a later one is known.
    pub fn load(&mut self, key: u64, record: Record) {
        self.used = self.used.max(record.used);
        if self.by_key.get(&key).is_none_or(|known| known.used <= record.used) {
            self.insert(key, record);
        }
    }

    pub fn insert(&mut self, key: u64, record: Record) {
        self.by_key.insert(key, record);
        // A name that keeps changing adds no key, but a date each time. A file whose date is
        // forgotten only counts as changed when it gets another name.
        if self.dates.len() >= MAX_RECORDS {
            self.dates.clear();
        }
        self.dates.insert(record.identity(), record.date);
    }

    pub fn get(&mut self, key: u64) -> Option<Record> {
        let Some(stored) = self.take_in(Index::Key, key) else {
            let last_archived = self.archive.as_ref().map(|archive| archive.last_used());
            let newer = self.by_key.get(&key).filter(|it| Some(it.used) > last_archived);
            self.is_incomplete |= newer.is_none();
            return newer.copied();
        };
        stored.into_iter().for_each(|(key, record)| self.load(key, record));
        self.by_key.get(&key).copied()
    }

    /// The date that was shown for the file with this [`Record::identity`].
    pub fn date_of(&mut self, identity: u64) -> Option<i64> {
        let mut stored = self.take_in(Index::Identity, identity).unwrap_or_default();
        stored.sort_unstable_by_key(|(_, record)| std::cmp::Reverse(record.used));
        for (identity, record) in stored {
            self.dates.entry(identity).or_insert(record.date);
        }
        self.dates.get(&identity).copied()
    }

    pub fn is_full(&self) -> bool {
        self.by_key.len() >= MAX_RECORDS
    }

    /// Forgets all records but that of `key`, and the archive.
    pub fn keep_only(&mut self, key: u64) {
        let kept = self.get(key);
        *self = Self { used: self.used, ..Self::default() };
        self.by_key.extend(kept.map(|record| (key, record)));
    }

    /// What the archive has yet to give of the slice with `key`.
    fn take_in(&mut self, index: Index, key: u64) -> Option<Vec<(u64, Record)>> {
        let slice = slice_of(key);
        match &self.archive {
            Some(archive) if !self.taken_in.contains(&(index, slice)) => {
                archive.slice(index, slice).inspect(|_| _ = self.taken_in.insert((index, slice)))
            }
            _ => Some(Vec::new()),
        }
    }
}
