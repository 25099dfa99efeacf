//! Reads an old copy before it stands in for a new file.
//!
//! A new file may have bytes that the mirror stored long ago under another name. Its owner deletes
//! the original once the mirror confirms it, and rot changes neither a size nor a time.

use std::ops::ControlFlow;

use countdown_model::{Refusal, SharePath};
use rayon::prelude::*;

use super::inventory::Hashes;
use super::lacking::Mirrored;
use super::on_own_threads;
use super::rereading::{Pass, Rereader, THREADS};
use crate::FileEntry;

impl Mirrored<'_> {
    /// Reads the copy of each of `files` that the last completed version does not have at its
    /// path, unless that copy has been hashed since. False if one fails, and so is served no longer.
    pub fn reread_reused(
        &self,
        files: impl Iterator<Item = (SharePath, FileEntry)>,
        after_read: &(dyn Fn(u64) -> ControlFlow<()> + Sync),
    ) -> Result<bool, Refusal> {
        let completed = self.completed().map(|it| self.library.bound_version(self.share, it));
        let Some(Ok(completed)) = completed else { return Ok(true) };
        let (inventory, packs) = (&self.share_dir.inventory, self.share_dir.tree_packs());
        let mut seen = Hashes::default();
        let old = files.filter(|(_, entry)| inventory.has_old_copy(entry.hash));
        let reused = Vec::from_iter(old.filter_map(|(path, entry)| {
            let before = completed.entry_of(&path).ok().flatten();
            let is_new = before.is_none_or(|it| it.hash != entry.hash) && seen.insert(entry.hash);
            Some((path, is_new.then(|| self.held(entry, &packs))??))
        }));
        if reused.is_empty() {
            return Ok(true);
        }
        let reader = Rereader { version: &completed, pass: Pass::Fast, after_read };
        let passed = reused.par_iter().map(|(path, copy)| {
            let passes = reader.passes(path, copy)?;
            inventory.note_hashed(passes.then_some(copy.entry.hash));
            Ok(passes)
        });
        on_own_threads(reused.len().min(THREADS), || {
            passed.try_reduce(|| true, |one, other| Ok(one && other))
        })
    }
}
