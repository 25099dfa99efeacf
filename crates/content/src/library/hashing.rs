//! Hashes files on all cores, and packs their trees into one file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use countdown_host::durable;
use countdown_model::{Hash, SharePath};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::FileType;
use tempfile::NamedTempFile;

use super::copy::{FileCopy, Site, Spot, is_gone};
use super::disk::{Status, Tree};
use super::finished::Writers;
use super::layout::{ShareDir, TREES};
use super::same_bytes::SameBytes;
use super::scan::Item;
use super::small_files;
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
        Ok(Self::new(size, hash_file(file, size, |error| error, |_, _, _| Ok(()))?))
    }
}

/// A file to hash.
pub struct Job<'a> {
    pub site: &'a Arc<Site>,
    /// That folder, if it is open.
    pub tree: Option<&'a Tree>,
    pub item: &'a mut Item,
}

/// A file that has no copy.
pub struct Failure {
    pub path: SharePath,
    pub place: PathBuf,
    pub cause: Cause,
}

pub enum Cause {
    Unfinished,
    /// While it was being hashed.
    Changed,
    Unreadable(io::Error),
}

/// Why hashing a file ended early.
enum Stop {
    File(Cause),
    Library(LibraryError),
}

pub struct Hasher<'a> {
    origin: Origin,
    /// Without this, files are taken as they are.
    writers: Option<(Writers<'a>, SameBytes<'a>)>,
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
        origin: Origin,
        progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Result<Self, LibraryError> {
        let pack_path = share_dir.pack(&TREES, pack_number);
        let pack = small_files::draft(&pack_path, &TREES.format)
            .map_err(LibraryError::store(&pack_path))?;
        Ok(Self {
            origin,
            writers: None,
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

    /// Hashes only the files that `writers` have finished, and takes others only with the `same` bytes.
    pub fn heeding(self, writers: Writers<'a>, same: SameBytes<'a>) -> Self {
        Self { writers: Some((writers, same)), ..self }
    }

    /// Gives each job's item its copy. Returns the bytes that took, and the files that were being
    /// written or gave a `tolerated` error. Any other error ends the work.
    pub fn run(
        mut self,
        jobs: Vec<Job>,
        tolerated: fn(&io::Error) -> bool,
    ) -> Result<(u64, Vec<Failure>), LibraryError> {
        self.totals.total_files = jobs.len() as u64;
        self.totals.total_bytes = jobs.iter().map(|job| job.item.status.size).sum();
        let (mut small, mut large): (Vec<_>, Vec<_>) =
            jobs.into_iter().partition(|job| job.item.status.size <= TASK_GROUPS * GROUP_BYTES);
        self.advance(0, 0);
        let failures = Mutex::new(Vec::new());
        for batch in large.chunks_mut(LARGE_FILES_AT_ONCE).chain([&mut small[..]]) {
            batch.par_iter_mut().try_for_each(|job| {
                let hashed = self.hash(job);
                self.advance(1, 0);
                let place = || job.site.folder.join(job.item.on_disk());
                let cause = match hashed {
                    Ok(copy) => {
                        job.item.copy = copy.map(Box::new);
                        return Ok(());
                    }
                    Err(Stop::File(Cause::Unreadable(error))) if !tolerated(&error) => {
                        return Err(LibraryError::unreadable(&place())(error));
                    }
                    Err(Stop::File(cause)) => cause,
                    Err(Stop::Library(error)) => return Err(error),
                };
                failures.lock().push(Failure {
                    path: job.item.path.clone(),
                    place: place(),
                    cause,
                });
                Ok(())
            })?;
        }
        let mut copies = small.iter().chain(&large).filter_map(|job| job.item.copy.as_ref());
        if copies.any(|copy| copy.tree_bytes() > 0) {
            small_files::commit(self.pack, &self.pack_path)
                .map_err(LibraryError::store(&self.pack_path))?;
        }
        Ok((self.bytes.into_inner(), failures.into_inner()))
    }

    /// Takes the file as it is now, whatever the scan saw. `None` if it is no longer there.
    fn hash(&self, job: &Job) -> Result<Option<FileCopy>, Stop> {
        let Job { site, tree, item } = job;
        let opened = match tree {
            Some(tree) => tree.entry(item.on_disk()),
            None => Tree::open(&site.folder).and_then(|tree| tree.entry(item.on_disk())),
        };
        let file = match opened {
            Err(error) if is_gone(&error) => return Ok(None),
            // Another process has a write lease on it, as Samba takes for its clients.
            Err(error) if error.kind() == ErrorKind::WouldBlock && self.writers.is_some() => {
                return Err(Stop::File(Cause::Unfinished));
            }
            opened => opened?,
        };
        let Some((writers, same)) = &self.writers else {
            return self.read(job, &file, Status::of(&file)?);
        };
        let why = match writers.finished_now(&item.path, item.status.stamp, &file)? {
            Ok(status) => return self.read(job, &file, status),
            Err(why) => why,
        };
        let status = Status::of(&file)?;
        if let Some(earlier) = same.earlier_hashes(&item.path, status)
            && let Some(copy) = self.read(job, &file, status)?
            && earlier.contain(copy.entry.hash)
        {
            return Ok(Some(copy));
        }
        let announce = || (self.progress)(Progress { awaits_rest: true, ..self.count(0, 0) });
        match writers.wait_for((&item.path, item.status.stamp, &file), why, announce)? {
            Some(status) => self.read(job, &file, status),
            None => Err(Stop::File(Cause::Unfinished)),
        }
    }

    /// Fails unless `file` keeps its `status` throughout.
    fn read(&self, job: &Job, file: &File, status: Status) -> Result<Option<FileCopy>, Stop> {
        if status.kind != FileType::RegularFile {
            return Ok(None);
        }
        let (size, tree) = (status.size, FileTree::of(status.size));
        let tree_at = self.pack_bytes.fetch_add(tree.stored_bytes(), Relaxed);
        if matches!(self.origin, Origin::Unknown | Origin::Store) {
            durable::settle(file)?;
        }
        let keep = |group, tiles: &[u8], hashed| {
            self.advance(0, hashed);
            self.store(tree_at + tree.offset_of(group), tiles).map_err(Stop::Library)
        };
        let hash = hash_file(file, size, Stop::from, keep)?;
        if Status::of(file)?.stamp != status.stamp {
            return Err(Stop::File(Cause::Changed));
        }
        let spot = Spot {
            site: job.site.spelled(job.item.spelling.as_deref()),
            stamp: if matches!(self.origin, Origin::Download | Origin::Store) {
                status.linkable_stamp
            } else {
                status.stamp
            },
            inode: matches!(self.origin, Origin::Owner).then_some(status.inode),
            pack: self.pack_number,
            tree_at,
        };
        Ok(Some(FileCopy {
            entry: FileEntry { size, hash, attributes: status.attributes() },
            spot,
        }))
    }

    fn store(&self, offset: u64, tiles: &[u8]) -> Result<(), LibraryError> {
        let (pack, length) = (self.pack.as_file(), tiles.len() as u64);
        pack.write_all_at(tiles, offset).map_err(LibraryError::store(&self.pack_path))?;
        if self.stored.fetch_add(length, Relaxed) % SYNC_BYTES + length >= SYNC_BYTES {
            pack.sync_data().map_err(LibraryError::store(&self.pack_path))?;
        }
        Ok(())
    }

    fn advance(&self, files: u64, bytes: u64) {
        (self.progress)(self.count(files, bytes));
    }

    fn count(&self, files: u64, bytes: u64) -> Progress {
        let files = self.files.fetch_add(files, Relaxed) + files;
        Progress { files, bytes: self.bytes.fetch_add(bytes, Relaxed) + bytes, ..self.totals }
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof {
            Self::File(Cause::Changed)
        } else {
            Self::File(Cause::Unreadable(error))
        }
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
    let tasks = 0..groups.div_ceil(TASK_GROUPS) as usize;
    let tops: Vec<Vec<Value>> = if crate::cores::has_pool() {
        let tasks = tasks.into_par_iter().with_max_len(2);
        tasks.map_init(Vec::new, |buffer, it| task(buffer, it as u64)).collect::<Result<_, _>>()?
    } else {
        tasks.map(|it| task(&mut Vec::new(), it as u64)).collect::<Result<_, _>>()?
    };
    let mut upper_tiers = Vec::new();
    let hash = FileTree::finish(tops.concat(), &mut upper_tiers);
    keep(groups, &upper_tiers, 0).map(|()| hash)
}
