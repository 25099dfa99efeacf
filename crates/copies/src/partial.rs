//! A file on its way in: verified blocks in a hidden file beside its final name.
//!
//! A file of several blocks also has a list of the hash of each block that was written. The list is
//! never synced. A later run trusts a block only if the disk has it with its listed hash, so a kill,
//! a failed sync or a power cut costs just the blocks that it really lost.
//!
//! The hidden file is locked, so that downloads into one folder never fetch the same file twice.

use std::fs::{File, Metadata, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use countdown_content::{FileEntry, map_on_all_cores};
use countdown_host::durable;
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;
use rustix::fs::{
    Advice, AtFlags, FallocateFlags, OFlags, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, fadvise,
    fallocate, fstatvfs, futimens, renameat, unlinkat,
};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::attributes::{is_sparse, set_attributes, write_sparsely};
use super::destination::{Destination, Found, LastFolder, StatusTime, changed_meanwhile};
use super::marks::Mark;
use super::readers::inherit_readers;
use super::wanted::Wanted;
use super::working::{is_named, open_in, private_stem};
use crate::BLOCK_BYTES;

const LIST_HEADER: &[u8] = b"countdown blocks 1\n";
const HASH_BYTES: u64 = blake3::OUT_LEN as u64;

pub(super) struct Partial {
    pub path: SharePath,
    pub entry: FileEntry,
    destination: Destination,
    folder: Arc<OwnedFd>,
    stem: String,
    data: File,
    list: Option<File>,
    /// Whether it holds blocks that another run wrote.
    resumed: bool,
    /// How many blocks were missing at first, and how many have been written since.
    missing: usize,
    written: AtomicUsize,
    /// How many of those are synced. The kernel reports a failure only once, so it is kept.
    synced: Mutex<Result<usize, Refusal>>,
    /// Whether it is new and nothing has been put in it.
    blank: AtomicBool,
}

/// How a file stands when its turn comes.
pub(super) enum Opened {
    /// With the blocks that are missing.
    Partial(Arc<Partial>, Vec<u64>),
    /// Another download is writing it, and last showed a sign of life then.
    Busy(Wanted, StatusTime),
    /// Another download has finished it.
    Done(FileEntry),
}

/// A file that is verified and on disk.
pub(super) struct Sealed(Arc<Partial>, Mark);

/// What became of a block.
pub(super) struct Written {
    /// The blocks written by this run, up to this one.
    pub count: usize,
    /// Whether it was the last that was missing.
    pub completes: bool,
}

impl Partial {
    /// Opens or creates the working files, with room for every byte so that a full disk shows
    /// before a unit is spent.
    pub fn open(
        destination: Destination,
        wanted: Wanted,
        last: &mut LastFolder,
    ) -> Result<Opened, Refusal> {
        let (path, entry) = (wanted.path.clone(), wanted.entry);
        let (folder, stem) =
            (destination.folder_of(&path, last)?, destination.partial_name(&path, entry));
        let failed = |error| destination.refusal(&path, error);
        let create = |kind| {
            open_in(&folder, format!("{stem}.{kind}"), OFlags::RDWR | OFlags::CREATE)
                .map_err(failed)
        };
        let working = format!("{stem}.part");
        let (mut data, is_new) = match destination.create(&folder, &working, &path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => (create("part")?, false),
            made => (made.map_err(failed)?, true),
        };
        let Some(mut found) = lock(&folder, &working, &data).map_err(failed)? else {
            let held = data.metadata().map_err(failed)?;
            return Ok(Opened::Busy(wanted, (held.ctime(), held.ctime_nsec())));
        };
        let named = match destination.examine(&folder, &path, entry, wanted.found) {
            Ok(Found::Foreign) => Err(changed_meanwhile(&path)),
            named => named,
        };
        if let Ok(Found::Identical) | Err(_) = named {
            if named.is_ok() || found.len() == 0 {
                unlinkat(&folder, working, AtFlags::empty()).ok();
            }
            return named.map(|_| Opened::Done(entry));
        }
        if !is_new && found.uid() != geteuid().as_raw() {
            let create = |name: &str| destination.create(&folder, name, &path);
            data = take_over(&folder, &working, data, entry, create).map_err(failed)?;
            found = data.metadata().map_err(failed)?;
        }
        if !is_new && destination.guard.is_some() {
            inherit_readers(&data, &folder, destination.spelled(&path)).map_err(failed)?;
        }
        let list = (entry.size > BLOCK_BYTES).then(|| create("blocks")).transpose()?;
        let blank = AtomicBool::new(found.len() == 0);
        let (resumed, missing, written, synced) = (false, 0, 0.into(), Mutex::new(Ok(0)));
        let mut file = Self {
            path,
            entry,
            destination,
            folder,
            stem,
            data,
            list,
            resumed,
            missing,
            written,
            synced,
            blank,
        };
        let missing = file.prepare(&found).map_err(|error| file.refusal(error))?;
        file.resumed = (missing.len() as u64) < entry.size.div_ceil(BLOCK_BYTES);
        file.missing = missing.len();
        Ok(Opened::Partial(Arc::new(file), missing))
    }

    /// What the share calls the file.
    pub fn source(&self) -> &SharePath {
        self.destination.source(&self.path, self.entry)
    }

    /// The file that this one takes the place of, if there is one.
    pub fn earlier_take(&self) -> Option<File> {
        match self.destination.earlier_takes.get(&self.entry.hash) {
            Some(place) => open_in(
                &File::open(place.parent()?).ok()?.into(),
                place.file_name()?,
                OFlags::RDONLY,
            )
            .ok(),
            None => {
                open_in(&self.folder, self.destination.spelled(&self.path), OFlags::RDONLY).ok()
            }
        }
    }

    /// Copies the `missing` blocks from the destination's file `other`, which the user may have saved
    /// over. Returns those that are still to be fetched: all, unless the file then has its hash.
    pub fn copy_from(&self, other: &SharePath, missing: Vec<u64>) -> Result<Vec<u64>, Refusal> {
        let open = || {
            let folder = self.destination.existing_folder(&other.parent()?).ok()??;
            open_in(&folder, self.destination.spelled(other), OFlags::RDONLY).ok()
        };
        let copy = |from| copy_blocks(&from, &self.data, self.entry, missing.iter().copied());
        let is_whole = matches!(open().map(copy), Some(Ok(()))) && self.is_whole()?;
        Ok(if is_whole { Vec::new() } else { missing })
    }

    pub fn block_length(&self, index: u64) -> u64 {
        (self.entry.size - index * BLOCK_BYTES).min(BLOCK_BYTES)
    }

    /// Writes a verified block.
    pub fn store(&self, index: u64, bytes: &[u8]) -> Result<Written, Refusal> {
        self.write(index, bytes).map_err(|error| self.refusal(error))?;
        let count = self.written.fetch_add(1, Ordering::AcqRel) + 1;
        Ok(Written { count, completes: count == self.missing })
    }

    /// Returns once the first `count` blocks that were written are on disk. Callers share syncs.
    pub fn sync(&self, count: usize) -> Result<(), Refusal> {
        let mut synced = self.synced.lock();
        if synced.clone()? < count {
            let written = self.written.load(Ordering::Acquire);
            *synced = self.data.sync_data().map(|()| written).map_err(|error| self.refusal(error));
            if self.entry.size > self.destination.max_cached {
                fadvise(&self.data, 0, None, Advice::DontNeed).ok();
            }
        }
        synced.clone().map(drop)
    }

    /// Moves the working file's status time, which tells a download that waits for it to go on waiting.
    pub fn show_life(&self) {
        let time = |tv_nsec| Timespec { tv_sec: 0, tv_nsec };
        let times =
            Timestamps { last_access: time(UTIME_NOW), last_modification: time(UTIME_OMIT) };
        futimens(&self.data, &times).ok();
    }

    /// Checks, syncs and marks the complete file. Only then may it be named, or a crash could leave the
    /// name on blocks that never reached the disk.
    pub fn seal(self: Arc<Self>) -> Result<Sealed, Refusal> {
        // The list is only the word of whoever could write here, so the file's own hash decides.
        if self.resumed && self.list.is_some() && !self.is_whole()? {
            self.remove("blocks");
            let altered = format!("the partial copy of `{}` was altered; try again", self.path);
            return Err(Refusal::LocalFault(altered));
        }
        set_attributes(&self.data, self.entry.attributes).map_err(|error| self.refusal(error))?;
        if self.entry.size > 0 {
            self.sync(usize::MAX)?;
        }
        let mark = self.destination.mark(&self.path, self.entry, &self.data)?;
        Ok(Sealed(self, mark))
    }

    fn is_whole(&self) -> Result<bool, Refusal> {
        let found =
            self.data.metadata().and_then(|found| FileEntry::of_file(&self.data, found.len()));
        Ok(found.map_err(|error| self.refusal(error))?.content() == self.entry.content())
    }

    fn prepare(&self, found: &Metadata) -> io::Result<Vec<u64>> {
        let blocks = self.entry.size.div_ceil(BLOCK_BYTES);
        // First, as it also bounds the memory that a size made up by the owner can claim.
        if let Err(error) = reserve(&self.data, found, self.entry) {
            // A failed reservation keeps what it got, which would leave the disk quite full.
            self.data.set_len(found.len()).ok();
            return Err(error);
        }
        let mut listed = vec![0; (blocks * HASH_BYTES) as usize];
        match &self.list {
            None => listed.copy_from_slice(&self.entry.hash.0[..(blocks * HASH_BYTES) as usize]),
            Some(list) => read_or_start_list(list, &mut listed)?,
        }
        if found.len() != self.entry.size {
            return Ok((0..blocks).collect());
        }
        durable::settle(&self.data)?;
        let if_missing = |(index, listed): (usize, &[u8; 32])| {
            let index = index as u64;
            if Hash(*listed) == Hash::default() {
                return Ok(Some(index));
            }
            let block = &mut vec![0; self.block_length(index) as usize];
            match self.data.read_exact_at(block, index * BLOCK_BYTES) {
                Err(error) if durable::is_lost(&error) => Ok(Some(index)),
                read => read.map(|()| (blake3::hash(block) != *listed).then_some(index)),
            }
        };
        let checked = map_on_all_cores(listed.as_chunks().0.iter().enumerate(), if_missing);
        checked.into_iter().filter_map(io::Result::transpose).collect()
    }

    fn write(&self, index: u64, bytes: &[u8]) -> io::Result<()> {
        self.blank.store(false, Ordering::Relaxed);
        let offset = index * BLOCK_BYTES;
        if is_sparse(self.entry) {
            write_sparsely(&self.data, bytes, offset)?;
        } else {
            self.data.write_all_at(bytes, offset)?;
        }
        let Some(list) = &self.list else { return Ok(()) };
        let slot = LIST_HEADER.len() as u64 + index * HASH_BYTES;
        list.write_all_at(blake3::hash(bytes).as_bytes(), slot)
    }

    fn remove(&self, kind: &str) {
        unlinkat(&self.folder, format!("{}.{kind}", self.stem), AtFlags::empty()).ok();
    }

    fn refusal(&self, error: io::Error) -> Refusal {
        self.destination.refusal(&self.path, error)
    }
}

impl Sealed {
    /// Gives the file its name. Its mark must have been saved.
    pub fn name(self) -> Result<(), Refusal> {
        let file = self.0;
        let working = format!("{}.part", file.stem);
        let from = (working.as_str(), &file.data);
        if !file.destination.name(&file.folder, from, &file.path, file.entry, self.1)? {
            file.remove("part");
        }
        file.blank.store(false, Ordering::Relaxed);
        if file.list.is_some() {
            file.remove("blocks");
        }
        Ok(())
    }
}

/// Files are prepared ahead of their turn. One whose turn never came gives its room back.
impl Drop for Partial {
    fn drop(&mut self) {
        let is_ours = || is_named(&self.folder, &format!("{}.part", self.stem), &self.data);
        if self.blank.load(Ordering::Relaxed) && is_ours().unwrap_or(false) {
            self.remove("blocks");
            self.remove("part");
        }
    }
}

/// Locks `file`, which was opened as `name`. `None` if another download holds it, or has renamed
/// or removed it since.
fn lock(folder: &OwnedFd, name: &str, file: &File) -> io::Result<Option<Metadata>> {
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        return Ok(None);
    }
    is_named(folder, name, file)?.then(|| file.metadata()).transpose()
}

/// Replaces the locked working file `theirs` at `name` with a locked copy, if it is another user's.
/// Only a file's owner can give it its mode and time.
fn take_over(
    folder: &OwnedFd,
    name: &str,
    theirs: File,
    entry: FileEntry,
    create: impl FnOnce(&str) -> io::Result<File>,
) -> io::Result<File> {
    let private = format!("{}.part", private_stem());
    let own = create(&private)?;
    let replace = || {
        let made = lock(folder, &private, &own)?.ok_or(Errno::NOENT)?;
        let found = theirs.metadata()?;
        // Some file systems show this user's files as someone else's.
        if made.uid() == found.uid() {
            return Ok(theirs);
        }
        if found.len() == entry.size {
            reserve(&own, &made, entry)?;
            copy_blocks(&theirs, &own, entry, 0..entry.size.div_ceil(BLOCK_BYTES))?;
            own.sync_data()?;
        }
        renameat(folder, &private, folder, name)?;
        Ok(own)
    };
    let kept = replace();
    unlinkat(folder, &private, AtFlags::empty()).ok();
    kept
}

/// Copies `blocks` between two files that are laid out as `entry`. It verifies nothing.
fn copy_blocks(
    mut from: &File,
    mut to: &File,
    entry: FileEntry,
    blocks: impl Iterator<Item = u64>,
) -> io::Result<()> {
    for offset in blocks.map(|index| index * BLOCK_BYTES) {
        let length = (entry.size - offset).min(BLOCK_BYTES);
        if is_sparse(entry) {
            let block = &mut vec![0; length as usize];
            from.read_exact_at(block, offset)?;
            write_sparsely(to, block, offset)?;
        } else {
            // Done by the kernel, so that a file system with reflinks can share the room.
            from.seek(SeekFrom::Start(offset))?;
            to.seek(SeekFrom::Start(offset))?;
            io::copy(&mut from.take(length), &mut to)?;
        }
    }
    Ok(())
}

/// Fills `hashes` from a list of this format. Any other is started afresh, which only costs units.
fn read_or_start_list(list: &File, hashes: &mut [u8]) -> io::Result<()> {
    let mut all = vec![0; LIST_HEADER.len() + hashes.len()];
    if list.read_exact_at(&mut all, 0).is_ok() && all.starts_with(LIST_HEADER) {
        hashes.copy_from_slice(&all[LIST_HEADER.len()..]);
        return Ok(());
    }
    list.write_all_at(&[LIST_HEADER, hashes].concat(), 0)
}

/// Makes `file`, which is as `found` describes it, as long as `entry`, with room for all its bytes.
/// Where a sparse file has its holes is not known yet, so its room is only looked for.
fn reserve(file: &File, found: &Metadata, entry: FileEntry) -> io::Result<()> {
    let (size, holes) = (entry.size, if is_sparse(entry) { entry.attributes.holes } else { 0 });
    let needed = size.saturating_sub(holes).saturating_sub(found.blocks() * 512);
    // Some file systems report no size at all, and others cannot reserve.
    let check_room = || match fstatvfs(file)? {
        disk if disk.f_blocks > 0 && needed > disk.f_bfree.saturating_mul(disk.f_frsize) => {
            Err(io::Error::from(io::ErrorKind::StorageFull))
        }
        _ => Ok(()),
    };
    // A large reservation that fails would fill the disk for a moment.
    if needed > BLOCK_BYTES {
        check_room()?;
    }
    if size > 0 && holes == 0 {
        match fallocate(file, FallocateFlags::empty(), 0, size) {
            Ok(()) if found.len() <= size => return Ok(()),
            Ok(()) => {}
            Err(Errno::OPNOTSUPP) => check_room()?,
            Err(error) => return Err(error.into()),
        }
    }
    if found.len() == size { Ok(()) } else { file.set_len(size) }
}
