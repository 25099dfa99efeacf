//! Copies files within a destination, so that a new name for old bytes costs no unit.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;

use countdown_content::FileEntry;
use countdown_model::{Hash, Refusal, SharePath};
use rustix::fs::{AtFlags, OFlags, statat, unlinkat};
use rustix::io::Errno;

use super::attributes::{is_sparse, set_attributes};
use super::destination::{Destination, LastFolder};
use super::disk::sync_all;
use super::guard::{Guard, child_of};
use super::working::{is_named, open_in};

/// Bytes that were at `from` in an earlier version, and are wanted at `to`.
pub(super) struct LocalCopy {
    pub from: SharePath,
    pub to: SharePath,
    pub entry: FileEntry,
}

/// `from` and `to` are one destination, as the two versions spell it. Whatever cannot be copied is
/// left for the download.
pub(super) async fn copy_all(
    from: Destination,
    to: Destination,
    copies: Vec<LocalCopy>,
) -> Result<(), Refusal> {
    sync_all(copies, move |copy| copy.make(&from, &to)).await.map(drop)
}

impl Destination {
    /// For the contents of `files`, other paths at which the record says that the copy has them. Adds
    /// to `spellings` what it takes to find those. The record has only hashes of paths, so this searches.
    pub(super) fn recorded_sources(
        &self,
        guard: &Guard,
        files: &[(SharePath, FileEntry)],
        spellings: &mut BTreeMap<SharePath, Box<str>>,
    ) -> HashMap<(u64, Hash), SharePath> {
        let (mut sought, mut found) = (guard.other_places(files), HashMap::new());
        let mut waiting = vec![(SharePath::root(), self.shown.to_path_buf())];
        while let Some((folder, on_disk)) = waiting.pop().filter(|_| !sought.is_empty()) {
            for entry in on_disk.read_dir().into_iter().flatten().flatten() {
                let name = entry.file_name();
                let Some((path, kind)) = child_of(&folder, &name).zip(entry.file_type().ok())
                else {
                    continue;
                };
                if kind.is_dir() && guard.has_folder(&path) {
                    waiting.push((path.clone(), entry.path()));
                } else if kind.is_file()
                    && let Some(file) = sought.remove(&guard.place(&path).key())
                {
                    found.insert(file.content(), path.clone());
                } else {
                    continue;
                }
                if name != path.name() {
                    spellings.insert(path, name.to_string_lossy().into());
                }
            }
        }
        found
    }
}

impl LocalCopy {
    fn make(&self, from: &Destination, to: &Destination) -> Option<()> {
        // A copy would fill its holes.
        if is_sparse(self.entry) {
            return None;
        }
        let beside = from.existing_folder(&self.from.parent()?).ok()??;
        let source = open_in(&beside, from.spelled(&self.from), OFlags::RDONLY).ok()?;
        let folder = to.folder_of(&self.to, &mut LastFolder::default()).ok()?;
        let there = statat(&folder, to.spelled(&self.to), AtFlags::SYMLINK_NOFOLLOW);
        // One of that size may have the bytes already, and only a new time.
        if there.is_ok_and(|it| it.st_size as u64 == self.entry.size) {
            return None;
        }
        let working = format!("{}.part", to.partial_name(&self.to, self.entry));
        let copy = to.create(&folder, &working, &self.to).ok()?;
        copy.try_lock().ok()?;
        let name = || {
            let mark = to.mark(&self.to, self.entry, &copy)?;
            to.save_marks()?;
            to.name(&folder, (&working, &copy), &self.to, self.entry, mark)
        };
        if (self.fill(&copy, source).is_err() || name() != Ok(true))
            && is_named(&folder, &working, &copy).ok()?
        {
            unlinkat(&folder, working, AtFlags::empty()).ok();
        }
        Some(())
    }

    fn fill(&self, mut copy: &File, source: File) -> io::Result<()> {
        let size = io::copy(&mut io::Read::take(source, self.entry.size), &mut copy)?;
        if FileEntry::of_file(copy, size)?.content() != self.entry.content() {
            return Err(Errno::STALE.into());
        }
        set_attributes(copy, self.entry.attributes)?;
        copy.sync_all()
    }
}
