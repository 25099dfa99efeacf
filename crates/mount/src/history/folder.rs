//! The logs and tables of one share, and keeping them few.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::log::{self, Mark, RECORD_BYTES};
use super::table::{self, Table};
use crate::dates::forgetting;
use crate::records::MAX_RECORDS;

/// A mount starts a new log after this many records, since every mount that starts reads all logs.
pub const FULL_LOG: usize = 1_024;
/// Ended logs are folded into a table once they are this many, or have as many records as a full one.
const MAX_ENDED_LOGS: usize = 16;
/// A table is merged with the smaller ones unless it has over this many times their records.
const GROWTH: usize = 3;
/// A fold merges no larger table, so that it ends even in a mount that lives for a moment.
const SMALL_TABLE: usize = 1 << 15;
const LOCK: &str = "lock";

/// What a folder had at one time. A file that is deleted later stays readable.
#[derive(Default)]
pub struct Contents {
    pub logs: Vec<FoundLog>,
    /// Smallest first.
    pub tables: Vec<Table>,
}

pub struct FoundLog {
    pub file: File,
    pub path: PathBuf,
    pub mark: Mark,
    pub has_ended: bool,
    len: usize,
}

impl Contents {
    pub fn of(folder: &Path) -> io::Result<Self> {
        'again: while folder.exists() {
            let mut contents = Self::default();
            for entry in fs::read_dir(folder)? {
                let path = entry?.path();
                match contents.add(path.clone()) {
                    // Another mount has moved its records to a new file.
                    Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {
                        continue 'again;
                    }
                    added => added?,
                }
            }
            contents.tables.sort_by(|a, b| (a.len, &a.path).cmp(&(b.len, &b.path)));
            return Ok(contents);
        }
        Ok(Self::default())
    }

    fn add(&mut self, path: PathBuf) -> io::Result<()> {
        if let Some(mark) = Mark::of(&path) {
            let file = File::open(&path)?;
            let has_ended = file.try_lock_shared().is_ok();
            let len = file.metadata()?.len() as usize / RECORD_BYTES;
            self.logs.push(FoundLog { file, path, mark, has_ended, len });
        } else if path.to_string_lossy().ends_with(table::SUFFIX) {
            self.tables.push(Table::open(path)?);
        }
        Ok(())
    }

    /// Whether [`tidy`] has work.
    pub fn is_untidy(&self) -> bool {
        self.has_logs_to_fold() || self.mergeable(0, usize::MAX) > 1
    }

    /// The records in logs that no mount adds to, and that have counted as a read if they must.
    pub fn ended_records(&self) -> usize {
        self.ended_logs().map(|log| log.len).sum()
    }

    fn ended_logs(&self) -> impl Iterator<Item = &FoundLog> {
        self.logs.iter().filter(|log| log.has_ended && log.mark == Mark::Whole)
    }

    fn has_logs_to_fold(&self) -> bool {
        self.ended_logs().count() >= MAX_ENDED_LOGS || self.ended_records() >= FULL_LOG
    }

    /// How many of the tables, none larger than `most`, should be merged with `records` others.
    fn mergeable(&self, mut records: usize, most: usize) -> usize {
        let mut count = 0;
        for (at, table) in self.tables.iter().enumerate().take_while(|(_, it)| it.len <= most) {
            if table.len <= GROWTH * records.max(FULL_LOG) {
                count = at + 1;
            }
            records += table.len;
        }
        count
    }
}

/// Folds ended logs into a table, and merges tables of like sizes, unless another mount is at it.
pub fn tidy(folder: &Path) -> io::Result<()> {
    let lock = File::options().append(true).create(true).open(folder.join(LOCK))?;
    if lock.try_lock().is_err() {
        return Ok(());
    }
    while let contents = Contents::of(folder)?
        && contents.is_untidy()
    {
        let (logs, tables) = match contents.has_logs_to_fold() {
            true => {
                let tables = contents.mergeable(contents.ended_records(), SMALL_TABLE);
                (contents.ended_logs().collect(), tables)
            }
            false => (Vec::new(), contents.mergeable(0, usize::MAX)),
        };
        merge(folder, &logs, &contents.tables[..tables])?;
    }
    Ok(())
}

/// Until the sources are deleted their records are there twice, which changes nothing.
fn merge(folder: &Path, logs: &[&FoundLog], tables: &[Table]) -> io::Result<()> {
    let mut records = Vec::new();
    for table in tables.iter().rev() {
        records.extend(table.all()?);
    }
    for found in logs {
        records.extend(log::read(&found.file)?);
    }
    let mut records = table::latest(records);
    if records.len() >= MAX_RECORDS {
        records = table::latest(forgetting(&records));
    }
    Table::create(folder, &records)?;
    let mut sources = logs.iter().map(|it| &it.path).chain(tables.iter().map(|it| &it.path));
    sources.try_for_each(fs::remove_file)
}
