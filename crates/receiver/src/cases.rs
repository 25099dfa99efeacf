//! Finds new names that the folder's disk would take for one, as exFAT and SMB do with `Grade` and `grade`.
//! Neither is on the disk before the commit, so no look at a path can tell.

use std::collections::HashMap;
use std::fs::File;
use std::io;

use countdown_model::CapId;
use countdown_model::delivery::STAGED_PREFIX;
use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};

use crate::spot::status_of;

/// Paths, by their lower case.
#[derive(Default)]
pub struct NewNames(HashMap<String, String>);

impl NewNames {
    /// The one that differs from `path` only in case.
    pub fn twin_of(&self, path: &str) -> Option<&str> {
        self.0.get(&path.to_lowercase()).map(String::as_str).filter(|it| *it != path)
    }

    pub fn add(&mut self, path: &str) {
        self.0.entry(path.to_lowercase()).or_insert_with(|| path.into());
    }

    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}

/// Its file is named as if `cap` had staged it, so that one which a kill leaves is swept.
pub fn ignores_case(folder: &File, cap: CapId) -> io::Result<bool> {
    let name = format!("{STAGED_PREFIX}trial-{:016x}-{cap}", rand::random::<u64>());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    openat(folder, &name, flags, Mode::from_raw_mode(0o600))?;
    let found = status_of(folder, &name.to_uppercase());
    unlinkat(folder, &name, AtFlags::empty())?;
    Ok(found?.is_some())
}
