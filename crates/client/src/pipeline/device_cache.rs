//! The blocks that any process of a device has fetched lately, so that the next need only pay for them.
//!
//! Each is a [sealed](super::sealed) file in the home. A process that finds one reads a single byte
//! of that block from a peer, under its own capability. That spends the unit, and its proof gives the key
//! and the hash. So the cache has no say in who may read, or in what is right.
//!
//! | If the cache | Then |
//! |---|---|
//! | Is torn, rotten or of other bytes | A checksum or a tag shows that before the unit is spent |
//! | Is full, slow or hung | Blocks come from the peer |
//! | Is deleted | It is made again |
//! | Loses a block that was paid for | Its readers still have it open, or in memory |
//! | Was forged, checksum and all | The hash shows that. The block is paid for again, and the process leaves the cache |
//!
//! See `journal/one-cache-for-a-device.md`.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use countdown_content::{FileEntry, PieceTree, Verified};
use countdown_host::errands::KeptFile;
use countdown_host::room::free_bytes;
use countdown_host::{Patience, files};
use countdown_model::{Hash, ShareId, SharePath};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

use super::purge::{BLOCKS, ReaderNumber, TALLY, blocks_in, count_readers};
use super::sealed::{CLOSING, Key, Sealed};
use super::spill::SPARE_BYTES;
use crate::BLOCK_BYTES;
use crate::timing::CACHE_WAIT;

/// A shorter block costs less to fetch than to share.
pub(super) const MIN_SHARED_BYTES: u64 = 32 << 10;
/// Files count in multiples of this, which bounds their number.
const WEIGHT_BYTES: u64 = 128 << 10;
/// The blocks that all readers keep open may take one in this many of the disk's free bytes.
const OPEN_SHARE: u64 = 8;

static DISK: Patience = Patience::new(CACHE_WAIT);

/// Follows a block in its file: the tags of its content and of its version, and its checksum.
const TRAILER_BYTES: usize = 2 * size_of::<Tag>() + size_of::<u32>();
type Tag = [u8; 16];

/// Where a block will be found on disk, once it is there.
pub(super) type OnDisk = Arc<OnceLock<Arc<Sealed>>>;

pub(super) struct DeviceCache {
    cache_dir: PathBuf,
    /// Opened at the first block, and again if it was deleted.
    folder: Mutex<Option<Arc<Folder>>>,
    reader: ReaderNumber,
    most_bytes: u64,
    /// An open block takes disk after a sweep too. So the device's readers divide the room for those.
    most_open_bytes: AtomicU64,
    /// A block that the disk has no time for is not kept.
    writers: Arc<Semaphore>,
    uses: Arc<Notify>,
    has_lied: AtomicBool,
}

struct Folder {
    /// It grows by a byte for each [`WEIGHT_BYTES`] that were added since the last sweep. Whoever is
    /// fetching a block locks a byte far past its end.
    tally: KeptFile,
    /// See [`ReaderNumber::announce`].
    presence: KeptFile,
}

/// One block of one path. A later version's takes the place of an earlier one's.
#[derive(Clone, Copy)]
pub(super) struct Place {
    name: blake3::Hash,
    root: Hash,
}

pub(super) enum Found {
    Block(Unpaid),
    /// With the turn to fetch it, unless another process has kept that for too long.
    Nothing(Option<Turn>),
}

/// A copy of a block that is whole, but still encrypted.
pub(super) struct Unpaid {
    file: KeptFile,
    bytes: Vec<u8>,
}

/// Has the device's other processes wait for a block, until it is dropped or its process ends.
pub(super) struct Turn(Arc<Folder>, Place);

impl DeviceCache {
    /// `uses` is notified of each block that this reader adds or pays for.
    pub fn new(cache_dir: &Path, most_bytes: u64, writers: usize, uses: Arc<Notify>) -> Self {
        Self {
            cache_dir: cache_dir.into(),
            folder: Mutex::default(),
            reader: ReaderNumber::random(),
            most_bytes,
            most_open_bytes: AtomicU64::new(0),
            writers: Arc::new(Semaphore::new(writers)),
            uses,
            has_lied: AtomicBool::new(false),
        }
    }

    /// Waits while another process fetches the block. With no `entry`, only a block that was fetched
    /// in the same version will do.
    pub async fn find(self: &Arc<Self>, place: Place, entry: Option<FileEntry>) -> Found {
        let began = Instant::now();
        while began.elapsed() < CACHE_WAIT && !self.has_lied.load(Relaxed) {
            let cache = self.clone();
            match DISK.run(move || cache.look(place, entry)).await {
                Ok(Some(found)) => return found,
                Ok(None) => sleep(Duration::from_millis(1).max(began.elapsed() / 4)).await,
                Err(_) => break,
            }
        }
        Found::Nothing(None)
    }

    /// Opens a block with the reply to a read of its first byte. `None` if it is a forgery.
    pub fn unlock(self: &Arc<Self>, unpaid: Unpaid, paid: &Verified) -> Option<(Bytes, OnDisk)> {
        let (Unpaid { file, mut bytes }, on_disk) = (unpaid, OnDisk::default());
        let opened = paid.piece.as_ref().and_then(|proven| {
            let (key, (offset, length)) = (Key::of(proven), proven.extent());
            key.apply(0, &mut bytes);
            let tree = (bytes.len() == length).then(|| PieceTree::of(offset, &bytes))?;
            (tree.secret() == proven.secret()).then_some((tree, key))
        });
        let Some((tree, key)) = opened else {
            tracing::warn!(folder = %self.cache_dir.display(), "a cached block was forged");
            self.has_lied.store(true, Relaxed);
            return None;
        };
        let (file, cache) = (Arc::new(file), self.clone());
        self.keep_open(&on_disk, file.clone(), tree, key);
        // Only now, so that a reader who is refused keeps no block from being purged.
        tokio::spawn(DISK.run(move || cache.claim(&file)));
        Some((bytes.into(), on_disk))
    }

    /// Stores a whole block in the background, and then gives up the `turn`.
    pub fn add(
        self: &Arc<Self>,
        place: Place,
        turn: Option<Turn>,
        block: &Verified,
    ) -> Option<OnDisk> {
        let tree = block.piece.clone().filter(|_| block.bytes.len() as u64 >= MIN_SHARED_BYTES)?;
        let (writer, result) = (self.writers.clone().try_acquire_owned().ok()?, OnDisk::default());
        let (cache, bytes, on_disk) = (self.clone(), block.bytes.clone(), result.clone());
        let tags = [block.entry.hash, place.root].map(|hash| place.tag(hash));
        tokio::spawn(DISK.run(move || {
            let (key, length) = (Key::of(&tree), bytes.len() as u64);
            let folder = cache.folder()?;
            let written = cache.write(&folder, place, tags, key, &bytes);
            drop((turn, writer, bytes));
            written.map(|file| cache.keep_open(&on_disk, file.into(), tree, key)).ok();
            cache.count(&folder, length)
        }));
        Some(result)
    }

    /// Deletes in the background the blocks that this reader was the last to pay for.
    pub fn purge_own(&self) {
        let (reader, cache_dir) = (self.reader, self.cache_dir.clone());
        let Some(folder) = self.folder.lock().take() else { return };
        tokio::spawn(DISK.run(move || {
            reader.purge(&cache_dir);
            drop(folder);
            Ok(())
        }));
    }

    /// Makes the folder if it is missing. It waits for the disk.
    fn folder(&self) -> io::Result<Arc<Folder>> {
        let is_there = |file: &KeptFile| file.metadata().is_ok_and(|it| it.nlink() > 0);
        let known = self.folder.lock().clone();
        if let Some(folder) = known.filter(|it| is_there(&it.tally) && is_there(&it.presence)) {
            return Ok(folder);
        }
        let (presence, path) =
            (self.reader.announce(&self.cache_dir)?, self.cache_dir.join(BLOCKS));
        files::private_folder(&path)?;
        let tally = File::options().append(true).create(true).mode(0o600).open(path.join(TALLY))?;
        let folder = Folder { tally: KeptFile::new(tally, &CLOSING), presence };
        Ok(self.folder.lock().insert(Arc::new(folder)).clone())
    }

    /// A block that is not kept open stays in its reader's memory.
    fn keep_open(&self, on_disk: &OnDisk, file: Arc<KeptFile>, tree: PieceTree, key: Key) {
        if let Some(sealed) = Sealed::shared(file, tree, key, self.most_open_bytes.load(Relaxed)) {
            on_disk.get_or_init(|| Arc::new(sealed));
        }
    }

    fn claim(&self, block: &File) -> io::Result<()> {
        self.uses.notify_one();
        self.reader.claim(block)
    }

    /// `None` while another process has the turn.
    fn look(self: Arc<Self>, place: Place, entry: Option<FileEntry>) -> io::Result<Option<Found>> {
        let folder = self.folder();
        if let Ok(folder) = &folder {
            let room = free_bytes(&folder.tally).saturating_sub(SPARE_BYTES) / OPEN_SHARE;
            self.most_open_bytes.store(room / count_readers(&self.cache_dir).max(1), Relaxed);
        }
        if let Some(unpaid) = self.read(place, entry) {
            return Ok(Some(Found::Block(unpaid)));
        }
        let folder = folder?;
        match folder.lock(place, libc::F_WRLCK) {
            Err(Errno::EAGAIN | Errno::EACCES) => return Ok(None),
            locked => locked?,
        }
        // The last to have the turn may just have finished.
        let turn = Turn(folder, place);
        Ok(Some(self.read(place, entry).map_or(Found::Nothing(Some(turn)), Found::Block)))
    }

    fn read(&self, place: Place, entry: Option<FileEntry>) -> Option<Unpaid> {
        let file = File::open(self.path_of(place)).ok()?;
        let (about, most) = (file.metadata().ok()?, BLOCK_BYTES + TRAILER_BYTES as u64);
        let mut bytes = Vec::with_capacity(about.len().min(most) as usize);
        (&file).take(about.len().min(most)).read_to_end(&mut bytes).ok()?;
        let (block, trailer) = bytes.split_last_chunk::<TRAILER_BYTES>()?;
        let (tags, checksum) = trailer.as_chunks::<{ size_of::<Tag>() }>();
        let is_it = match entry {
            Some(entry) => tags[0] == place.tag(entry.hash),
            None => tags[1] == place.tag(place.root),
        };
        if !is_it || checksum != crc32fast::hash(block).to_le_bytes() {
            return None;
        }
        bytes.truncate(block.len());
        Some(Unpaid { file: KeptFile::new(file, &CLOSING), bytes })
    }

    /// Nothing is synced, as the checksum shows what a power cut has torn.
    fn write(
        &self,
        folder: &Folder,
        place: Place,
        tags: [Tag; 2],
        key: Key,
        bytes: &[u8],
    ) -> io::Result<KeptFile> {
        if self.room_beside(folder, 0) < WEIGHT_BYTES.max(bytes.len() as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let new = tempfile::NamedTempFile::new_in(self.cache_dir.join(BLOCKS))?;
        let checksum = key.write(bytes, new.as_file(), 0)?;
        let trailer = [tags.as_flattened(), &checksum.to_le_bytes()].concat();
        new.as_file().write_all_at(&trailer, bytes.len() as u64)?;
        self.claim(new.as_file())?;
        Ok(KeptFile::new(new.persist(self.path_of(place))?, &CLOSING))
    }

    /// Sweeps whenever an eighth of the room has been offered, whether or not the disk took it.
    fn count(&self, folder: &Folder, bytes: u64) -> io::Result<()> {
        (&*folder.tally).write_all(&vec![0; bytes.div_ceil(WEIGHT_BYTES) as usize])?;
        if folder.tally.known_length()? * WEIGHT_BYTES < self.room_beside(folder, 0) / 8 {
            return Ok(());
        }
        folder.tally.set_len(0)?;
        self.sweep(folder);
        Ok(())
    }

    /// Deletes the blocks that were used least recently, and with them what killed processes have left.
    fn sweep(&self, folder: &Folder) {
        let weighed = |entry: fs::DirEntry| {
            let about = entry.metadata().ok()?;
            let bytes = about.len().saturating_sub(TRAILER_BYTES as u64).max(1);
            Some((about.modified().ok()?, bytes.next_multiple_of(WEIGHT_BYTES), entry.path()))
        };
        let mut all = Vec::from_iter(blocks_in(&self.cache_dir).filter_map(weighed));
        all.sort_unstable();
        let mut used = all.iter().map(|(_, bytes, _)| bytes).sum();
        let most = self.room_beside(folder, used) / 8 * 7;
        for (_, bytes, path) in all {
            if used <= most {
                break;
            }
            fs::remove_file(path).ok();
            used -= bytes;
        }
    }

    /// The most that it may hold, if it has `used` so much: a third of what would be free without it.
    fn room_beside(&self, folder: &Folder, used: u64) -> u64 {
        self.most_bytes.min((free_bytes(&folder.tally) + used).saturating_sub(SPARE_BYTES) / 3)
    }

    fn path_of(&self, place: Place) -> PathBuf {
        self.cache_dir.join(BLOCKS).join(&place.name.to_hex()[..32])
    }
}

impl Folder {
    /// The lock belongs to the open file, so it ends with the process and never waits.
    fn lock(&self, place: Place, kind: libc::c_int) -> nix::Result<()> {
        let start = i64::from_le_bytes(*place.name.as_bytes().first_chunk().expect("it is longer"));
        let lock = libc::flock {
            l_type: kind as _,
            l_whence: libc::SEEK_SET as _,
            l_start: start & (i64::MAX >> 1),
            l_len: 1,
            l_pid: 0,
        };
        fcntl(&*self.tally, FcntlArg::F_OFD_SETLK(&lock)).map(drop)
    }
}

impl Place {
    /// Block `index` of `path`, in the version that has this `root`.
    pub fn of(share: ShareId, root: Hash, path: &SharePath, index: u64) -> Self {
        Self { name: blake3::hash(format!("{share}/{index}/{}", path.as_str()).as_bytes()), root }
    }

    fn tag(self, hash: Hash) -> Tag {
        let tag = blake3::keyed_hash(self.name.as_bytes(), &hash.0);
        *tag.as_bytes().first_chunk().expect("it is longer")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.lock(self.1, libc::F_UNLCK).ok();
    }
}
