//! The files of a folder that are from a later version than one that is being fetched into it.

use std::collections::{HashMap, HashSet};
use std::io;

use countdown_host::Turn;
use countdown_model::{Hash, SharePath};

use super::store::Store;
use super::{Record, Recorded, Standing};

/// Answers for many paths, and reads each chunk of the record once.
pub struct LaterWork {
    record: Record,
    /// The version, if it is pinned and may not be the newest.
    pinned: Option<Hash>,
    by_chunk: HashMap<u128, HashSet<SharePath>>,
}

impl LaterWork {
    /// For the version that `record` is [of](Record::of_version).
    pub fn in_folder_of(record: Record) -> Self {
        Self { record, pinned: None, by_chunk: HashMap::new() }
    }

    /// For the pinned version `root`. A copy may go back to it, so only what the folder has
    /// published itself counts. Without a `number`, all of that may be later, unless the record
    /// came with a copy of the folder.
    pub fn since_pinned(record: Record, root: Hash, number: Option<u64>) -> Self {
        let pinned = (number.is_some() || record.copied_at().is_none()).then_some(root);
        Self { pinned, ..Self::in_folder_of(record.of_version(number)) }
    }

    /// An answer holds only for as long as this turn.
    pub fn take_turn(&self) -> io::Result<Option<Turn>> {
        self.record.take_turn()
    }

    /// False if the record cannot be read, as nothing is published from the folder then.
    pub fn has(&mut self, path: &SharePath) -> bool {
        let Ok(Some(store)) = Store::to_read(&self.record.dir()) else { return false };
        self.has_in(&store, path)
    }

    pub(super) fn has_in(&mut self, store: &Store, path: &SharePath) -> bool {
        let may_be_older = self.pinned.is_some_and(|root| store.head.last != Some(root));
        let number = self.record.number_in(&store.head).or(may_be_older.then_some(0));
        let Some(number) = number else { return false };
        let counts = |row: &Recorded| self.pinned.is_none() || row.standing == Standing::Sure;
        // A delivery that was taken back leaves the number of a version that was never made.
        let is_no_later = store.head.equals.is_some_and(|(_, newest)| newest <= number);
        let Some((at, sum)) = store.chunk_with(path).filter(|_| !is_no_later) else { return false };
        let later = self.by_chunk.entry(sum).or_insert_with(|| {
            let rows = store.chunk(at).unwrap_or_default().into_iter();
            let rows = rows.filter(|(_, row)| row.had.is_some() && row.is_settled());
            rows.filter(|(_, row)| row.seen_in > number && counts(row))
                .map(|(path, _)| path)
                .collect()
        });
        later.contains(path)
    }
}
