//! Lets the downloads of a device take turns at changing what kind of thing a name holds.
//!
//! That takes a look and then several steps, and another download would undo them halfway. Nothing of
//! the user's depends on a turn, so a download does without once it has waited in vain.

use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use super::lock::lock;

pub(super) struct Turns {
    /// The folder that is locked for a turn.
    folder: Option<PathBuf>,
    is_stuck: AtomicBool,
}

impl Turns {
    pub fn new(folder: Option<PathBuf>) -> Self {
        Self { folder, is_stuck: AtomicBool::default() }
    }

    /// The turn lasts until this is dropped.
    pub fn take(&self) -> Option<File> {
        let folder = self.folder.as_ref().filter(|_| !self.is_stuck.load(Ordering::Relaxed))?;
        lock(folder).inspect_err(|_| self.is_stuck.store(true, Ordering::Relaxed)).ok()
    }
}
