//! Counts the stakes of all a device's processes under one capability.
//!
//! The count is a file in the home that only grows, by a byte for each stake that is taken or given
//! back. Appends need no lock, so a process that is stopped holds up no other. One that is killed
//! leaves its stakes counted. A power cut loses only the end of the file.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use countdown_host::errands::KeptFile;
use countdown_model::CapId;
use tokio::sync::Mutex;

use crate::disk_cache::{ERRANDS, prune};

const TAKEN: u8 = b'+';
const GIVEN_BACK: u8 = b'-';

/// An errand that the disk holds up keeps the lock, and no stake is taken meanwhile.
pub(super) struct StakeLog(Arc<Mutex<Option<Count>>>);

struct Count {
    file: KeptFile,
    bytes_read: u64,
    /// What those bytes add up to.
    total: i64,
    /// This process's part of that.
    own: u64,
}

impl StakeLog {
    pub fn open(cache_dir: &Path, cap: CapId) -> io::Result<Self> {
        let (log, folder) = (Self(Arc::default()), cache_dir.join("stakes"));
        let mut count = log.0.clone().try_lock_owned().expect("nobody else has it yet");
        let open = move || Count::open(&folder, cap).map(|opened| *count = Some(opened));
        unless_hung(ERRANDS.run(open)).map(|()| log)
    }

    /// Whether this process may have `stakes`, if all together may have `most`.
    pub fn raise_to(&self, stakes: u64, most: u64) -> io::Result<bool> {
        let Ok(mut count) = self.0.clone().try_lock_owned() else { return Ok(false) };
        if let Some(may_have) = count.as_ref().and_then(|it| it.known_answer(stakes, most)) {
            return Ok(may_have);
        }
        let unopened = || io::Error::other("its file could not be opened");
        unless_hung(
            ERRANDS.ask(move || count.as_mut().ok_or_else(unopened)?.raise_to(stakes, most)),
        )
    }

    pub fn lower_to(&self, stakes: u64) {
        if let Ok(mut count) = self.0.clone().try_lock_owned()
            && count.as_ref().is_some_and(|it| it.own > stakes + stakes / 2)
        {
            ERRANDS.ask(move || count.as_mut().map_or(Ok(()), |it| it.set(stakes))).ok();
        }
    }
}

/// A disk that hangs may come back, so that is no reason to give the log up.
fn unless_hung<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::TimedOut => Ok(T::default()),
        result => result,
    }
}

impl Count {
    fn open(folder: &Path, cap: CapId) -> io::Result<Self> {
        let path = folder.join(cap.to_string());
        if !path.exists() {
            countdown_host::files::private_folder(folder)?;
            prune(folder)?;
        }
        let file = File::options().read(true).append(true).create(true).open(path)?;
        let file = KeptFile::new(file, &ERRANDS);
        let mut count = Self { file, bytes_read: 0, total: 0, own: 0 };
        count.read_on().map(|()| count)
    }

    /// What [`Self::raise_to`] would say, if that takes no disk.
    fn known_answer(&self, stakes: u64, most: u64) -> Option<bool> {
        if stakes <= self.room(most) {
            return (stakes <= self.own).then_some(true);
        }
        (self.file.known_length().ok()? == self.bytes_read).then_some(false)
    }

    /// It books a quarter more, so that a reader seldom writes.
    fn raise_to(&mut self, stakes: u64, most: u64) -> io::Result<bool> {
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

    /// What the other processes leave of `most`.
    fn room(&self, most: u64) -> u64 {
        most.saturating_sub((self.total.max(0) as u64).saturating_sub(self.own))
    }

    fn set(&mut self, stakes: u64) -> io::Result<()> {
        let mark = if stakes > self.own { TAKEN } else { GIVEN_BACK };
        (&*self.file).write_all(&vec![mark; stakes.abs_diff(self.own) as usize])?;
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
