//! Counts the stakes of all a device's processes under one capability.
//!
//! The count is a file in the home that only grows, by a byte for each stake that is taken or given
//! back. Appends need no lock, so a process that is stopped holds up no other. One that is killed
//! leaves its stakes counted. A power cut loses only the end of the file.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use countdown_model::CapId;

use crate::disk_cache::prune;

const TAKEN: u8 = b'+';
const GIVEN_BACK: u8 = b'-';

pub(super) struct StakeLog {
    file: File,
    bytes_read: u64,
    /// What those bytes add up to.
    total: i64,
    /// This process's part of that.
    own: u64,
}

impl StakeLog {
    pub fn open(cache_dir: &Path, cap: CapId) -> io::Result<Self> {
        let folder = cache_dir.join("stakes");
        let path = folder.join(cap.to_string());
        if !path.exists() {
            countdown_host::files::private_folder(&folder)?;
            prune(&folder)?;
        }
        let file = File::options().read(true).append(true).create(true).open(path)?;
        let mut log = Self { file, bytes_read: 0, total: 0, own: 0 };
        log.read_on().map(|()| log)
    }

    /// Whether this process may have `stakes`, if all together may have `most`. It books a quarter
    /// more, so that a reader seldom writes.
    pub fn raise_to(&mut self, stakes: u64, most: u64) -> io::Result<bool> {
        let before = self.own;
        if stakes > self.room(most) {
            self.read_on()?;
        }
        if (before + 1..=self.room(most)).contains(&stakes) {
            self.set((stakes + stakes / 4).min(self.room(most)))?;
            // Another process may have appended first.
            if self.own > self.room(most) {
                self.set(before.max(self.room(most)))?;
            }
        }
        Ok(stakes <= self.own.min(self.room(most)))
    }

    pub fn lower_to(&mut self, stakes: u64) {
        if self.own > stakes + stakes / 2 {
            self.set(stakes).ok();
        }
    }

    /// What the other processes leave of `most`.
    fn room(&self, most: u64) -> u64 {
        most.saturating_sub((self.total.max(0) as u64).saturating_sub(self.own))
    }

    fn set(&mut self, stakes: u64) -> io::Result<()> {
        let mark = if stakes > self.own { TAKEN } else { GIVEN_BACK };
        self.file.write_all(&vec![mark; stakes.abs_diff(self.own) as usize])?;
        self.own = stakes;
        self.read_on()
    }

    fn read_on(&mut self) -> io::Result<()> {
        let mut marks = [0; 4096];
        loop {
            let length = self.file.read_at(&mut marks, self.bytes_read)?;
            let change = |mark: &u8| i64::from(*mark == TAKEN) - i64::from(*mark == GIVEN_BACK);
            self.total += marks[..length].iter().map(change).sum::<i64>();
            self.bytes_read += length as u64;
            if length < marks.len() {
                return Ok(());
            }
        }
    }
}
