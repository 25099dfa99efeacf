//! Hashes files on all cores, and packs their trees into one file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use countdown_host::durable;
use countdown_model::Hash;
use rayon::prelude::*;
use tempfile::NamedTempFile;

use super::disk::{Status, Tree};
use super::layout::{self, ShareDir};
use super::scan::Item;
use super::stored_version::{FileCopy, PACK};
use super::{LibraryError, Origin, Progress};
use crate::FileEntry;
use crate::codec::Format;
use crate::file_tree::{FileTree, GROUP_BYTES};
use crate::shape::Value;

/// The groups that one task hashes.
const TASK_GROUPS: u64 = 4;
/// Small enough to stay in a core's cache between being read and being hashed.
const BUFFER_BYTES: usize = 128 << 10;
/// A thread that waits for a large file's tasks starts on other files, so this bounds how many are
/// open, and how deep its stack gets.
const LARGE_FILES_AT_ONCE: usize = 64;
/// The pack is synced each time it has grown by this, while the other threads hash on.
const SYNC_BYTES: u64 = 2 << 20;

impl FileEntry {
    /// Hashes the first `size` bytes of `file`, on all cores.
    pub fn of_file(file: &File, size: u64) -> io::Result<Self> {
        Ok(Self { size, hash: hash_file(file, size, |error| error, |_, _, _| Ok(()))? })
    }
}

pub(super) struct Hasher<'a> {
    folder: &'a Arc<Path>,
    tree: &'a Tree,
    pack: NamedTempFile,
    pack_number: u32,
    pack_path: PathBuf,
    /// What is claimed of the pack, and what is written.
    pack_bytes: AtomicU64,
    stored: AtomicU64,
    progress: &'a (dyn Fn(Progress) + Sync),
    totals: Progress,
    files: AtomicU64,
    bytes: AtomicU64,
}

impl<'a> Hasher<'a> {
    pub fn new(
        share_dir: &ShareDir,
        pack_number: u32,
        folder: &'a Arc<Path>,
        tree: &'a Tree,
        progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Result<Self, LibraryError> {
        let pack_path = share_dir.pack(pack_number);
        let pack = layout::draft(&pack_path, &PACK).map_err(LibraryError::store(&pack_path))?;
        Ok(Self {
            folder,
            tree,
            pack,
            pack_number,
            pack_path,
            pack_bytes: AtomicU64::new(Format::BYTES as u64),
            stored: AtomicU64::new(0),
            progress,
            totals: Progress::default(),
            files: AtomicU64::new(0),
            bytes: AtomicU64::new(0),
        })
    }

    /// Fills in every copy that is `None`, and returns the bytes that took. The first error ends the
    /// work, unless it is `tolerated`, which leaves that copy out.
    pub fn run(
        mut self,
        files: &mut [(Item, Option<FileCopy>)],
        origin: Origin,
        tolerated: fn(&LibraryError) -> bool,
    ) -> Result<u64, LibraryError> {
        let unknown = files.iter_mut().filter(|(_, copy)| copy.is_none());
        let (mut small, mut large): (Vec<_>, Vec<_>) =
            unknown.partition(|(item, _)| item.status.size <= TASK_GROUPS * GROUP_BYTES);
        self.totals.total_files = (small.len() + large.len()) as u64;
        self.totals.total_bytes =
            small.iter().chain(&large).map(|(item, _)| item.status.size).sum();
        self.advance(0, 0);
        for batch in large.chunks_mut(LARGE_FILES_AT_ONCE).chain([&mut small[..]]) {
            batch.par_iter_mut().try_for_each(|(item, copy)| {
                match self.hash(item, origin) {
                    Ok(hashed) => *copy = Some(hashed),
                    Err(error) if tolerated(&error) => {}
                    Err(error) => return Err(error),
                }
                self.advance(1, 0);
                Ok(())
            })?;
        }
        if self.pack_bytes.into_inner() > Format::BYTES as u64 {
            layout::commit(self.pack, &self.pack_path)
                .map_err(LibraryError::store(&self.pack_path))?;
        }
        Ok(self.totals.total_bytes)
    }

    fn hash(&self, item: &Item, origin: Origin) -> Result<FileCopy, LibraryError> {
        let size = item.status.size;
        let file = self.tree.entry(item.on_disk()).map_err(|error| self.failed(item, error))?;
        let tree = FileTree::of(size);
        let tree_at = self.pack_bytes.fetch_add(tree.stored_bytes(), Relaxed);
        let failed = |error| self.failed(item, error);
        if origin == Origin::Unknown {
            durable::settle(&file).map_err(failed)?;
        }
        let keep = |group, tiles: &[u8], hashed| {
            self.advance(0, hashed);
            self.store(tree_at + tree.offset_of(group), tiles)
        };
        let hash = hash_file(&file, size, failed, keep)?;
        if Status::of(&file).map_err(failed)? != item.status {
            return Err(LibraryError::Changed(self.folder.join(item.on_disk())));
        }
        Ok(FileCopy {
            entry: FileEntry { size, hash },
            folder: self.folder.clone(),
            stamp: item.status.stamp,
            pack: self.pack_number,
            tree_at,
            spelling: item.spelling.clone(),
        })
    }

    fn store(&self, offset: u64, tiles: &[u8]) -> Result<(), LibraryError> {
        let (pack, length) = (self.pack.as_file(), tiles.len() as u64);
        pack.write_all_at(tiles, offset).map_err(LibraryError::store(&self.pack_path))?;
        if self.stored.fetch_add(length, Relaxed) % SYNC_BYTES + length >= SYNC_BYTES {
            pack.sync_data().map_err(LibraryError::store(&self.pack_path))?;
        }
        Ok(())
    }

    fn failed(&self, item: &Item, cause: io::Error) -> LibraryError {
        let path = self.folder.join(item.on_disk());
        match cause.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::NotFound => LibraryError::Changed(path),
            _ => LibraryError::Unreadable { path, cause },
        }
    }

    fn advance(&self, files: u64, bytes: u64) {
        let files = self.files.fetch_add(files, Relaxed) + files;
        (self.progress)(Progress {
            files,
            bytes: self.bytes.fetch_add(bytes, Relaxed) + bytes,
            ..self.totals
        });
    }
}

/// Gives `keep` each part of the file's tree, in any order: the group that it starts at, its tiles,
/// and how many bytes were hashed for it.
fn hash_file<E: Send>(
    file: &File,
    size: u64,
    failed: impl Fn(io::Error) -> E + Sync,
    keep: impl Fn(u64, &[u8], u64) -> Result<(), E> + Sync,
) -> Result<Hash, E> {
    let (tree, groups) = (FileTree::of(size), size.div_ceil(GROUP_BYTES));
    let task = |buffer: &mut Vec<u8>, number: u64| {
        let first = number * TASK_GROUPS;
        let (start, end) = (first * GROUP_BYTES, size.min((first + TASK_GROUPS) * GROUP_BYTES));
        let (mut leaves, mut tiles) = (Vec::new(), Vec::new());
        for offset in (start..end).step_by(BUFFER_BYTES) {
            buffer.resize(((end - offset) as usize).min(BUFFER_BYTES), 0);
            file.read_exact_at(buffer, offset).map_err(&failed)?;
            leaves.extend(tree.hash_leaves(offset, buffer));
        }
        let tops = tree.write_groups(&leaves, &mut tiles);
        keep(first, &tiles, end - start).map(|()| tops)
    };
    // Short runs of tasks, so that no thread is left with a long one when the others have finished.
    let tasks = (0..groups.div_ceil(TASK_GROUPS) as usize).into_par_iter().with_max_len(2);
    let tops = tasks.map_init(Vec::new, |buffer, number| task(buffer, number as u64));
    let tops: Vec<Vec<Value>> = tops.collect::<Result<_, _>>()?;
    let mut upper_tiers = Vec::new();
    let hash = FileTree::finish(tops.concat(), &mut upper_tiers);
    keep(groups, &upper_tiers, 0).map(|()| hash)
}
