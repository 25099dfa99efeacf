//! The traces of all files that this device's versions have replaced, of which the group keeps only the last.
//!
//! A receiver judges deliveries by them. A trace of a version that then failed does no harm: the share still has
//! that file, and it has been replaced before any delivery can bring it back.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use countdown_host::{durable, files};

const ROW_BYTES: usize = size_of::<u64>();
const PAGE_BYTES: usize = 256 << 10;
/// A search passes over most rows by a table of this many flags, and hashes only the others.
const FLAGS: usize = 1 << 16;

/// A file that only grows. Every method waits for the disk.
pub(super) struct ReplacedList(pub PathBuf);

impl ReplacedList {
    pub fn add(&self, traces: &[u64]) -> io::Result<()> {
        if traces.is_empty() {
            return Ok(());
        }
        let folder = self.0.parent().expect("it is in the home");
        files::private_folder(folder)?;
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        // A kill or a full disk may have left a part of a row.
        let end = file.metadata()?.len() / ROW_BYTES as u64 * ROW_BYTES as u64;
        if end == 0 {
            durable::sync_path(folder)?;
        }
        file.write_all_at(&Vec::from_iter(traces.iter().flat_map(|it| it.to_le_bytes())), end)?;
        file.sync_data()
    }

    /// Those of the `traces` that it has.
    pub fn among(&self, traces: &[u64]) -> io::Result<HashSet<u64>> {
        let (sought, mut found) = (HashSet::<_>::from_iter(traces), HashSet::new());
        let mut file = match File::open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(found),
            file => file?,
        };
        let mut flags = vec![false; FLAGS];
        traces.iter().for_each(|it| flags[*it as usize % FLAGS] = true);
        let mut page = Vec::with_capacity(PAGE_BYTES);
        while file.by_ref().take(PAGE_BYTES as u64).read_to_end(&mut page)? > 0 {
            let rows = page.as_chunks::<ROW_BYTES>().0.iter().map(|it| u64::from_le_bytes(*it));
            found.extend(rows.filter(|it| flags[*it as usize % FLAGS] && sought.contains(it)));
            page.clear();
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traces_are_found_across_pages_and_behind_a_row_that_was_cut_short() {
        let home = tempfile::tempdir().unwrap();
        let list = ReplacedList(home.path().join("share/list"));
        assert!(list.among(&[1]).unwrap().is_empty());
        list.add(&Vec::from_iter(0..100_000)).unwrap();
        File::options().write(true).open(&list.0).unwrap().set_len(800_000 - 3).unwrap();
        list.add(&[u64::MAX]).unwrap();
        let found = list.among(&[1, 99_998, 99_999, 1 << 40, u64::MAX]).unwrap();
        assert_eq!(found, HashSet::from([1, 99_998, u64::MAX]));
    }
}
