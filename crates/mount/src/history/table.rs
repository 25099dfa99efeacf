//! Records in a file that never changes, sorted so that one slice of them takes two small reads.
//!
//! The file has the latest time of use, then the number of records before each slice and in all, and
//! then the records: first by their keys, and again by their identities. Each number has 8 bytes.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::log::{RECORD_BYTES, decode, encode};
use crate::records::{Index, Record, SLICES, slice_of};

/// Also names the format.
pub const SUFFIX: &str = ".table1";
/// Only the holder of the folder's lock writes a table, so one that was killed leaves only this.
const STAGED: &str = "table.new";
const HEAD_BYTES: u64 = 8 * (2 * SLICES as u64 + 2);

pub struct Table {
    file: File,
    pub path: PathBuf,
    pub last_used: i64,
    /// Its records by key.
    pub len: usize,
    bytes: u64,
}

impl Table {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = File::open(&path)?;
        let bytes = file.metadata()?.len();
        let mut table = Self { file, path, last_used: 0, len: 0, bytes };
        (table.last_used, table.len) =
            (table.number(0)? as i64, table.number(1 + SLICES)? as usize);
        Ok(table)
    }

    /// Stores `records` durably. They are [`latest`].
    pub fn create(folder: &Path, records: &[(u64, Record)]) -> io::Result<()> {
        let identities = records.iter().map(|(_, record)| (record.identity(), *record));
        let indexes = [records, &latest(identities.collect())];
        let staged = File::create(folder.join(STAGED))?;
        let mut out = BufWriter::with_capacity(1 << 20, &staged);
        let last_used = records.iter().map(|(_, record)| record.used).max().unwrap_or(0);
        out.write_all(&last_used.to_le_bytes())?;
        let mut before = 0;
        for index in indexes {
            for slice in 0..SLICES {
                let start = before + index.partition_point(|(key, _)| slice_of(*key) < slice);
                out.write_all(&(start as u64).to_le_bytes())?;
            }
            before += index.len();
        }
        out.write_all(&(before as u64).to_le_bytes())?;
        for (key, record) in indexes.into_iter().flatten() {
            out.write_all(&encode(*key, *record))?;
        }
        out.flush()?;
        staged.sync_data()?;
        let name = |path: &Path| fs::rename(folder.join(STAGED), path);
        tempfile::Builder::new().suffix(SUFFIX).disable_cleanup(true).make_in(folder, name)?;
        File::open(folder)?.sync_all()
    }

    pub fn slice(&self, index: Index, slice: usize) -> io::Result<Vec<(u64, Record)>> {
        let at = 1 + index as usize * SLICES + slice;
        let mut bounds = [[0; 8]; 2];
        self.file.read_exact_at(bounds.as_flattened_mut(), 8 * at as u64)?;
        let [start, end] = bounds.map(u64::from_le_bytes);
        self.records(start, end)
    }

    pub fn all(&self) -> io::Result<Vec<(u64, Record)>> {
        self.records(0, self.len as u64)
    }

    fn records(&self, start: u64, end: u64) -> io::Result<Vec<(u64, Record)>> {
        let size = RECORD_BYTES as u64;
        if start > end || end > self.bytes.saturating_sub(HEAD_BYTES) / size {
            let why = format!("{} is damaged; delete its folder", self.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        let mut bytes = vec![0; ((end - start) * size) as usize];
        self.file.read_exact_at(&mut bytes, HEAD_BYTES + start * size)?;
        Ok(decode(&bytes).collect())
    }

    fn number(&self, at: usize) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.file.read_exact_at(&mut bytes, 8 * at as u64)?;
        Ok(u64::from_le_bytes(bytes))
    }
}

/// The latest record of each key, in the order of the keys. Of two that are as late, the last counts.
pub fn latest(mut records: Vec<(u64, Record)>) -> Vec<(u64, Record)> {
    records.reverse();
    records.sort_by_key(|(key, record)| (*key, Reverse(record.used)));
    records.dedup_by_key(|(key, _)| *key);
    records
}
