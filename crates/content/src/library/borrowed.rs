//! A file in an adopted folder may be edited at any time, so it is a safe copy only of its own path.
//!
//! The inventory has one copy for each hash, and serves every name with those bytes from it. A name
//! that has no other copy has *borrowed* that one, and needs an object of its own.

use std::ops::ControlFlow;

use countdown_model::{Hash, Refusal, Scope, SharePath};

use super::copy::FileCopy;
use super::lacking::{Files, Mirrored};
use super::rereading::{Pass, Rereader};
use super::suspects::Suspects;
use super::{LibraryError, problems};

type AfterRead<'a> = &'a (dyn Fn(u64) -> ControlFlow<()> + Sync);

impl Mirrored<'_> {
    /// The files in `scope` of the version `root` that an edit of some other file would destroy.
    pub fn borrowed(
        &self,
        root: Hash,
        scope: &Scope,
        after_read: AfterRead,
    ) -> Result<Files, LibraryError> {
        if self.adopted.is_empty() {
            return Ok(Files::new());
        }
        let version = &self.library.bound_version(self.share, root)?;
        let (reader, mut found) =
            (Rereader { version, pass: Pass::Fast, after_read }, Files::new());
        for file in version.files(0, |path, _| scope.reveals(path)) {
            let (path, entry, _) =
                file.map_err(|it| LibraryError::unusable(&self.share_dir.version(root), it))?;
            let copy = self.share_dir.inventory.get(entry).filter(|it| self.counts(it));
            if scope.covers(&path) && copy.is_some_and(|it| self.is_borrowed(&path, &it, &reader)) {
                found.push((path, entry));
            }
        }
        Ok(found)
    }

    /// For each of `files`, whether it has a copy that counts, is as it was hashed, and is neither
    /// withdrawn nor borrowed.
    pub fn holds(&self, files: &Files, after_read: AfterRead) -> Result<Vec<bool>, LibraryError> {
        let newest = self.library.layout.newest(self.share)?.ok_or(Refusal::NotHere)?;
        let version = &self.library.bound_version(self.share, newest)?;
        let reader = Rereader { version, pass: Pass::Fast, after_read };
        let suspects = Suspects::of(&self.share_dir, problems::list(&self.share_dir)?);
        let (packs, top) = (self.share_dir.tree_packs(), SharePath::root());
        let is_safe = |path, copy: FileCopy| {
            !suspects.include(&top, &copy) && !self.is_borrowed(path, &copy, &reader)
        };
        let copies = files.iter().map(|(path, entry)| (path, self.held(*entry, &packs)));
        Ok(copies.map(|(path, copy)| copy.is_some_and(|it| is_safe(path, it))).collect())
    }

    /// `copy` counts, and is the inventory's for the bytes of `path`.
    fn is_borrowed(&self, path: &SharePath, copy: &FileCopy, reader: &Rereader) -> bool {
        let is_own = || copy.on_disk(path).parse::<SharePath>().is_ok_and(|it| it == *path);
        let is_equal = |own: FileCopy| {
            let inventory = &self.share_dir.inventory;
            let status = own.status(path).ok().filter(|it| it.size == own.entry.size);
            status.is_some_and(|it| {
                inventory.is_duplicate(own.entry.hash, it.stamp, || reader.read(path, &own).is_ok())
            })
        };
        !copy.is_within(&self.store, &[])
            && !is_own()
            && !copy.at_own_path(path).is_some_and(is_equal)
    }
}
