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
//! | Loses a block that was paid for | Its readers still have it open |
//! | Was forged, checksum and all | The hash shows that. The block is paid for again, and the process leaves the cache |
//!
//! See `journal/one-cache-for-a-device.md`.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use countdown_content::{FileEntry, PieceTree, Verified};
use countdown_host::errands::KeptFile;
use countdown_host::room::free_bytes;
use countdown_host::{Patience, files};
use countdown_model::{Hash, ShareId, SharePath};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::sealed::{CLOSING, Key, Sealed};
use super::spill::SPARE_BYTES;
use crate::BLOCK_BYTES;

/// A shorter block costs less to fetch than to share.
pub(super) const MIN_SHARED_BYTES: u64 = 32 << 10;
/// Files count in multiples of this, which bounds their number.
const WEIGHT_BYTES: u64 = 128 << 10;
/// How long the disk is waited for, and another process that is fetching the same block.
const PATIENCE: Duration = Duration::from_secs(2);
/// A block's time of use is kept no more exactly.
const TIME_STEP: Duration = Duration::from_secs(60);
/// Blocks that are on disk only to save memory may take one in this many descriptors.
const DESCRIPTOR_SHARE: u64 = 8;

static DISK: Patience = Patience::new(PATIENCE);

/// Follows a block in its file: the tags of its content and of its version, and its checksum.
const TRAILER_BYTES: usize = 2 * size_of::<Tag>() + size_of::<u32>();
type Tag = [u8; 16];

/// Where a block will be found on disk, once it is there.
pub(super) type OnDisk = Arc<OnceLock<Arc<Sealed>>>;

pub(super) struct DeviceCache {
    folder: PathBuf,
    /// It grows by a byte for each [`WEIGHT_BYTES`] that were added since the last sweep. Whoever is
    /// fetching a block locks a byte far past its end.
    tally: KeptFile,
    most_bytes: u64,
    /// A block that the disk has no time for is not kept.
    writers: Arc<Semaphore>,
    has_lied: AtomicBool,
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
pub(super) struct Turn(Arc<DeviceCache>, Place);

impl DeviceCache {
    /// The cache in `cache_dir`. It waits for the disk.
    pub fn open(cache_dir: &Path, most_bytes: u64, writers: usize) -> io::Result<Self> {
        let folder = cache_dir.join("blocks");
        files::private_folder(&folder)?;
        let tally =
            File::options().append(true).create(true).mode(0o600).open(folder.join("tally"));
        let (tally, writers) = (KeptFile::new(tally?, &CLOSING), Arc::new(Semaphore::new(writers)));
        Ok(Self { folder, tally, most_bytes, writers, has_lied: AtomicBool::new(false) })
    }

    /// Waits while another process fetches the block. With no `entry`, only a block that was fetched
    /// in the same version will do.
    pub async fn find(self: &Arc<Self>, place: Place, entry: Option<FileEntry>) -> Found {
        let began = Instant::now();
        while began.elapsed() < PATIENCE && !self.has_lied.load(Relaxed) {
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
    pub fn unlock(&self, unpaid: Unpaid, paid: &Verified) -> Option<(Bytes, OnDisk)> {
        let (Unpaid { file, mut bytes }, on_disk) = (unpaid, OnDisk::default());
        let opened = paid.piece.as_ref().and_then(|proven| {
            let (key, (offset, length)) = (Key::of(proven), proven.extent());
            key.apply(0, &mut bytes);
            let tree = (bytes.len() == length).then(|| PieceTree::of(offset, &bytes))?;
            (tree.secret() == proven.secret()).then_some((tree, key))
        });
        let Some((tree, key)) = opened else {
            tracing::warn!(folder = %self.folder.display(), "a cached block was forged");
            self.has_lied.store(true, Relaxed);
            return None;
        };
        keep_open(&on_disk, file, tree, key);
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
            let written = cache.write(place, tags, key, &bytes);
            drop((turn, writer, bytes));
            written.map(|file| keep_open(&on_disk, file, tree, key)).ok();
            cache.count(length)
        }));
        Some(result)
    }

    /// `None` while another process has the turn.
    fn look(self: Arc<Self>, place: Place, entry: Option<FileEntry>) -> io::Result<Option<Found>> {
        if let Some(unpaid) = self.read(place, entry) {
            return Ok(Some(Found::Block(unpaid)));
        }
        match self.lock(place, libc::F_WRLCK) {
            Err(Errno::EAGAIN | Errno::EACCES) => return Ok(None),
            locked => locked?,
        }
        // The last to have the turn may just have finished.
        let turn = Turn(self.clone(), place);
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
        if !about.modified().ok()?.elapsed().is_ok_and(|age| age < TIME_STEP) {
            file.set_modified(SystemTime::now()).ok();
        }
        bytes.truncate(block.len());
        Some(Unpaid { file: KeptFile::new(file, &CLOSING), bytes })
    }

    /// Nothing is synced, as the checksum shows what a power cut has torn.
    fn write(&self, place: Place, tags: [Tag; 2], key: Key, bytes: &[u8]) -> io::Result<KeptFile> {
        if self.room_beside(0) < WEIGHT_BYTES.max(bytes.len() as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut new = tempfile::NamedTempFile::new_in(&self.folder)?;
        let checksum = key.write(bytes, new.as_file())?;
        new.write_all(&[tags.as_flattened(), &checksum.to_le_bytes()].concat())?;
        Ok(KeptFile::new(new.persist(self.path_of(place))?, &CLOSING))
    }

    /// Sweeps whenever an eighth of the room has been offered, whether or not the disk took it.
    fn count(&self, bytes: u64) -> io::Result<()> {
        (&*self.tally).write_all(&vec![0; bytes.div_ceil(WEIGHT_BYTES) as usize])?;
        if self.tally.known_length()? * WEIGHT_BYTES < self.room_beside(0) / 8 {
            return Ok(());
        }
        self.tally.set_len(0)?;
        self.sweep()
    }

    /// Deletes the blocks that were used least recently, and with them what killed processes have left.
    fn sweep(&self) -> io::Result<()> {
        let weighed = |entry: fs::DirEntry| {
            let about = entry.metadata().ok().filter(|_| entry.file_name() != "tally")?;
            let bytes = about.len().saturating_sub(TRAILER_BYTES as u64).max(1);
            Some((about.modified().ok()?, bytes.next_multiple_of(WEIGHT_BYTES), entry.path()))
        };
        let mut all = Vec::from_iter(fs::read_dir(&self.folder)?.flatten().filter_map(weighed));
        all.sort_unstable();
        let mut used = all.iter().map(|(_, bytes, _)| bytes).sum();
        let most = self.room_beside(used) / 8 * 7;
        for (_, bytes, path) in all {
            if used <= most {
                break;
            }
            fs::remove_file(path).ok();
            used -= bytes;
        }
        Ok(())
    }

    /// The most that it may hold, if it has `used` so much: a third of what would be free without it.
    fn room_beside(&self, used: u64) -> u64 {
        self.most_bytes.min((free_bytes(&self.tally) + used).saturating_sub(SPARE_BYTES) / 3)
    }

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

    fn path_of(&self, place: Place) -> PathBuf {
        self.folder.join(&place.name.to_hex()[..32])
    }
}

fn keep_open(on_disk: &OnDisk, file: KeptFile, tree: PieceTree, key: Key) {
    if Sealed::take_less_than(DESCRIPTOR_SHARE) {
        on_disk.get_or_init(|| Arc::new(Sealed::new(file, tree, key)));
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
