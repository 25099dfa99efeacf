//! The files of a folder that are from a later version than one that is being fetched into it.

use std::collections::{HashMap, HashSet};
use std::io;

use countdown_host::Turn;
use countdown_model::SharePath;

use super::Record;
use super::store::Store;

/// Answers for many paths, and reads each chunk of the record once.
pub struct LaterWork {
    record: Record,
    by_chunk: HashMap<u128, HashSet<SharePath>>,
}

impl LaterWork {
    /// For the version that `record` is [of](Record::of_version).
    pub fn in_folder_of(record: Record) -> Self {
        Self { record, by_chunk: HashMap::new() }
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
        let Some(number) = self.record.number_in(&store.head) else { return false };
        // A delivery that was taken back leaves the number of a version that was never made.
        let is_no_later = store.head.equals.is_some_and(|(_, newest)| newest <= number);
        let Some((at, sum)) = store.chunk_with(path).filter(|_| !is_no_later) else { return false };
        let later = self.by_chunk.entry(sum).or_insert_with(|| {
            let rows = store.chunk(at).unwrap_or_default().into_iter();
            let rows = rows.filter(|(_, row)| row.had.is_some() && row.is_settled());
            rows.filter(|(_, row)| row.seen_in > number).map(|(path, _)| path).collect()
        });
        later.contains(path)
    }
}
