//! Where this device has each of the files that it mirrors, by hash, whatever versions name them.
//!
//! A copy is an *object*, which is a file in the store that is named after its hash, or a
//! *reference* to a file in a folder of the user's. The inventory also has the copy's stamp, and the
//! place of its tree of hashes. If the inventory is lost, the objects are only hashed again.
//!
//! On disk it is a log of batches, each with a checksum. Only the holder of the share's lock writes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::{Hash, SharePath};
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::LibraryError;
use super::copy::{FileCopy, Site, Spot};
use super::small_files::{self, checksum};
use crate::FileEntry;
use crate::codec::{Format, Reader, Truncated, write_text};

/// The folder of a store that has its objects.
pub const OBJECTS: &str = "countdown-objects";
const FORMAT: Format = Format { magic: *b"CNTDNINV", version: 1 };
/// The format, and a random number that tells one log from the one that replaces it.
const HEADER_BYTES: u64 = Format::BYTES as u64 + 8;
/// Bounds the memory for one batch, and how long it keeps reads from the inventory.
const BATCH_ITEMS: usize = 1024;
/// The stamp of a copy that has failed a check. It is not served until it has been hashed again.
pub(super) const DISTRUSTED: u64 = 0;

/// Where the object with this hash lies in [`OBJECTS`].
pub fn object_path(hash: Hash) -> SharePath {
    let name = blake3::Hash::from(hash.0).to_hex();
    SharePath::canonical(&format!("{}/{name}", &name[..2])).expect("it has only hex digits")
}

/// Half of a hash, which is still too long for anyone to match a given file's.
type Key = [u8; 16];

fn key(hash: Hash) -> Key {
    std::array::from_fn(|byte| hash.0[byte])
}

/// A set of files' hashes.
#[derive(Clone, Debug, Default)]
pub struct Hashes(HashSet<Key>);

impl Hashes {
    pub fn insert(&mut self, hash: Hash) -> bool {
        self.0.insert(key(hash))
    }

    pub fn remove(&mut self, hash: Hash) {
        self.0.remove(&key(hash));
    }

    pub fn contains(&self, hash: Hash) -> bool {
        self.0.contains(&key(hash))
    }
}

impl Extend<Hash> for Hashes {
    fn extend<T: IntoIterator<Item = Hash>>(&mut self, hashes: T) {
        self.0.extend(hashes.into_iter().map(key));
    }
}

pub struct Inventory {
    path: PathBuf,
    state: RwLock<State>,
    /// Held while the log is read, so that `state` is never locked during a wait. `None` while this
    /// process writes: no other can then have written, and reads must not wait for the sync.
    log: Mutex<Option<Log>>,
}

#[derive(Default)]
struct State {
    items: BTreeMap<Key, Item>,
    /// The folder of the objects, as it was last reached without links.
    objects: Option<Arc<Path>>,
    /// The copies that this process has hashed since it last completed a version.
    just_hashed: Hashes,
    /// The stamps of files in adopted folders that this process has read, and found equal to a copy.
    duplicates: HashSet<(Key, u64)>,
    losses: u64,
    resets: u64,
}

/// Which log has been read, and how far.
#[derive(Default)]
struct Log {
    id: Option<[u8; 8]>,
    length: u64,
}

#[derive(Clone)]
struct Item {
    /// `None` for an object.
    site: Option<Arc<Site>>,
    size: u64,
    stamp: u64,
    pack: u32,
    tree_at: u64,
}

impl Inventory {
    /// It is empty until it is refreshed.
    pub fn new(path: PathBuf) -> Self {
        Self { path, state: RwLock::default(), log: Mutex::new(Some(Log::default())) }
    }

    /// The copy that is served for `entry`. Never waits for a disk.
    pub fn get(&self, entry: FileEntry) -> Option<FileCopy> {
        self.last_known(entry).filter(|copy| copy.spot.stamp != DISTRUSTED)
    }

    /// The same, even if it is distrusted.
    pub fn last_known(&self, entry: FileEntry) -> Option<FileCopy> {
        let state = self.state.read();
        let Item { site, size, stamp, pack, tree_at } = state.items.get(&key(entry.hash))?.clone();
        let site = site.or_else(|| Some(object_site(state.objects.clone()?, entry.hash)))?;
        let spot = Spot { site, stamp, inode: None, pack, tree_at };
        (size == entry.size).then_some(FileCopy { entry, spot })
    }

    /// Where the object with this hash belongs.
    pub fn object(&self, hash: Hash) -> Arc<Site> {
        object_site(self.state.read().objects.clone().expect("it has been refreshed"), hash)
    }

    pub fn is_empty(&self) -> bool {
        self.state.read().items.is_empty()
    }

    /// Whether it has a copy that was not just hashed.
    pub fn has_old_copy(&self, hash: Hash) -> bool {
        let state = self.state.read();
        state.items.contains_key(&key(hash)) && !state.just_hashed.contains(hash)
    }

    pub fn note_hashed(&self, hashes: impl IntoIterator<Item = Hash>) {
        self.state.write().just_hashed.extend(hashes);
    }

    /// From now on every copy is an old one.
    pub fn forget_hashed(&self) {
        self.state.write().just_hashed = Hashes::default();
    }

    /// Whether the file with this `stamp` has the bytes of `hash`. It is `read` only until it passes.
    pub fn is_duplicate(&self, hash: Hash, stamp: u64, read: impl FnOnce() -> bool) -> bool {
        let file = (key(hash), stamp);
        let is_known = self.state.read().duplicates.contains(&file);
        let is_new = !is_known && read();
        if is_new {
            self.state.write().duplicates.insert(file);
        }
        is_known || is_new
    }

    /// How often a copy has been found lost or damaged.
    pub fn losses(&self) -> u64 {
        self.state.read().losses
    }

    pub fn note_loss(&self) {
        self.state.write().losses += 1;
    }

    /// Changes whenever a copy may have gone, also on purpose.
    pub fn generation(&self) -> u64 {
        let state = self.state.read();
        state.losses + state.resets
    }

    /// Reads what other processes have written. The share's store is now at `store`.
    pub fn refresh(&self, store: &Path) -> Result<(), LibraryError> {
        let objects = store.join(OBJECTS);
        if self.state.read().objects.as_deref() != Some(&objects) {
            self.state.write().objects = Some(objects.into());
        }
        let read = self.log.lock().as_mut().map_or(Ok(()), |log| self.read_on(log));
        read.map_err(LibraryError::store(&self.path))
    }

    /// Durably makes these the copies of their hashes. Each must spell out its path.
    pub fn add(&self, copies: &[FileCopy]) -> Result<(), LibraryError> {
        if copies.is_empty() {
            return Ok(());
        }
        let items = self.items_of(copies);
        self.write(|log| {
            if log.id.is_none() {
                *log = self.write_anew([].into_iter())?;
            }
            let mut file = File::options().write(true).open(&self.path)?;
            // What lies beyond is torn or damaged.
            file.set_len(log.length)?;
            file.seek(SeekFrom::End(0))?;
            let written = write_batches(&file, &items)?;
            file.sync_data().inspect_err(|_| drop(file.set_len(log.length)))?;
            log.length += written;
            Ok(())
        })?;
        self.apply(&items);
        Ok(())
    }

    /// Like [`Self::add`], for what a restart would find again. A full disk leaves it in memory.
    pub fn note(&self, copies: &[FileCopy]) {
        if let Err(error) = self.add(copies) {
            tracing::warn!("{error}");
            self.apply(&self.items_of(copies));
        }
    }

    /// Stops serving those of `copies` that are still the inventory's.
    pub fn distrust(&self, mut copies: Vec<FileCopy>) {
        copies.retain(|copy| self.get(copy.entry).as_ref() == Some(copy));
        copies.iter_mut().for_each(|copy| copy.spot.stamp = DISTRUSTED);
        self.note(&copies);
    }

    /// Once refreshed, forgets all copies but those of `hashes`. If that cannot be written, it forgets none.
    pub fn retain(&self, hashes: &Hashes) -> Result<(), LibraryError> {
        let state = self.state.read();
        let gone = Vec::from_iter(state.items.keys().filter(|it| !hashes.0.contains(*it)).copied());
        let keeps_none = gone.len() == state.items.len();
        drop(state);
        if keeps_none {
            small_files::remove(&self.path)?;
        } else if !gone.is_empty() {
            let kept = self.batches().flatten().filter(|(key, _)| hashes.0.contains(key));
            self.write(|log| self.write_anew(kept).map(|new| *log = new))?;
        }
        for keys in gone.chunks(BATCH_ITEMS) {
            let mut state = self.state.write();
            keys.iter().for_each(|key| drop(state.items.remove(key)));
            state.resets += 1;
        }
        Ok(())
    }

    /// The size of each copy, and the pack and offset of its tree.
    pub fn trees(&self) -> impl Iterator<Item = (u64, u32, u64)> {
        self.batches().flatten().map(|(_, item)| (item.size, item.pack, item.tree_at))
    }

    /// Reads the log to its end, and has `change` write.
    fn write(&self, change: impl FnOnce(&mut Log) -> io::Result<()>) -> Result<(), LibraryError> {
        let mut slot = self.log.lock();
        let mut log =
            slot.take().ok_or(ErrorKind::ResourceBusy).map_err(LibraryError::store(&self.path))?;
        let read = self.read_on(&mut log);
        let written = read.and_then(|()| MutexGuard::unlocked(&mut slot, || change(&mut log)));
        *slot = Some(log);
        written.map_err(LibraryError::store(&self.path))
    }

    fn batches(&self) -> impl Iterator<Item = Vec<(Key, Item)>> {
        use std::ops::Bound::{Excluded, Unbounded};
        let after = |start| {
            let state = self.state.read();
            let items = state.items.range((start, Unbounded::<Key>)).take(BATCH_ITEMS);
            Vec::from_iter(items.map(|(key, item)| (*key, item.clone())))
        };
        std::iter::successors(Some(after(Unbounded)), move |it| Some(after(Excluded(it.last()?.0))))
    }

    fn items_of(&self, copies: &[FileCopy]) -> Vec<(Key, Item)> {
        let item = |copy: &FileCopy| {
            let Spot { site, stamp, pack, tree_at, .. } = copy.spot.clone();
            let site = Some(site).filter(|it| *it != self.object(copy.entry.hash));
            (key(copy.entry.hash), Item { site, size: copy.entry.size, stamp, pack, tree_at })
        };
        copies.iter().map(item).collect()
    }

    fn apply(&self, items: &[(Key, Item)]) {
        for batch in items.chunks(BATCH_ITEMS) {
            let mut state = self.state.write();
            for (key, item) in batch {
                let before = state.items.insert(*key, item.clone());
                let was_trusted = before.is_some_and(|it| it.stamp != DISTRUSTED);
                state.losses += u64::from(was_trusted && item.stamp == DISTRUSTED);
            }
        }
    }

    fn read_on(&self, log: &mut Log) -> io::Result<()> {
        let opened = small_files::open(&self.path, &FORMAT).and_then(|mut file| {
            let mut id = [0; 8];
            file.read_exact(&mut id).map(|()| (file, id))
        });
        let (file, id) = unless_damaged(opened)?.unzip();
        if id != log.id {
            let mut state = self.state.write();
            let _freed_after_the_lock = std::mem::take(&mut state.items);
            state.resets += 1;
            drop(state);
            *log = Log { id, length: HEADER_BYTES };
        }
        let Some(mut file) = file.map(BufReader::new) else { return Ok(()) };
        file.seek(SeekFrom::Start(log.length))?;
        let mut folders = HashMap::new();
        while let Some((items, bytes)) = unless_damaged(read_batch(&mut file, &mut folders))? {
            self.apply(&items);
            log.length += bytes;
        }
        Ok(())
    }

    fn write_anew(&self, mut items: impl Iterator<Item = (Key, Item)>) -> io::Result<Log> {
        let (mut draft, mut id) = (small_files::draft(&self.path, &FORMAT)?, [0; 8]);
        getrandom::fill(&mut id)?;
        draft.write_all(&id)?;
        let mut length = HEADER_BYTES;
        while let batch @ [_, ..] = &Vec::from_iter(items.by_ref().take(BATCH_ITEMS))[..] {
            length += write_batches(draft.as_file(), batch)?;
        }
        small_files::commit(draft, &self.path).map(|()| Log { id: Some(id), length })
    }
}

fn object_site(folder: Arc<Path>, hash: Hash) -> Arc<Site> {
    Arc::new(Site { folder, spelling: Some(object_path(hash).as_str().into()) })
}

/// `None` if the file is absent, ends, or makes no sense. Any other error may pass.
fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    let is_damage = |error: &io::Error| {
        error.raw_os_error().is_none()
            || error.kind() == ErrorKind::NotFound
            || countdown_host::durable::is_lost(error)
    };
    read.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

/// Returns the bytes that it wrote.
fn write_batches(mut file: &File, items: &[(Key, Item)]) -> io::Result<u64> {
    let mut written = 0;
    for batch in items.chunks(BATCH_ITEMS) {
        let mut body = Vec::new();
        for (key, Item { site, size, stamp, pack, tree_at }) in batch {
            body.extend(key);
            [size, stamp, tree_at].iter().for_each(|it| body.extend(it.to_le_bytes()));
            body.extend(pack.to_le_bytes());
            let path = site.as_ref().and_then(|it| it.spelling.as_deref()).unwrap_or_default();
            write_text(path.as_bytes(), &mut body);
            site.iter().for_each(|it| write_text(it.folder.as_os_str().as_bytes(), &mut body));
        }
        let batch = [&(body.len() as u32).to_le_bytes()[..], &checksum(&body), &body].concat();
        file.write_all(&batch)?;
        written += batch.len() as u64;
    }
    Ok(written)
}

/// With the bytes that it read. References into one folder share its name, through `folders`.
fn read_batch(
    file: &mut impl Read,
    folders: &mut HashMap<Vec<u8>, Arc<Path>>,
) -> io::Result<(Vec<(Key, Item)>, u64)> {
    let (mut length, mut sum, mut body) = ([0; 4], [0; 16], Vec::new());
    file.read_exact(&mut length).and_then(|()| file.read_exact(&mut sum))?;
    file.take(u32::from_le_bytes(length).into()).read_to_end(&mut body)?;
    let (mut reader, mut items) = (Reader(&body), Vec::new());
    let mut read_item = |reader: &mut Reader| -> Result<_, Truncated> {
        let (key, size, stamp) = (reader.array()?, reader.u64()?, reader.u64()?);
        let (tree_at, pack, mut site) = (reader.u64()?, reader.u32()?, None);
        if let path @ [_, ..] = reader.text()? {
            let folder = folders.entry(reader.text()?.into());
            let folder = folder.or_insert_with_key(|it| Path::new(OsStr::from_bytes(it)).into());
            let spelling = Some(String::from_utf8_lossy(path).into());
            site = Some(Arc::new(Site { folder: folder.clone(), spelling }));
        }
        Ok((key, Item { site, size, stamp, pack, tree_at }))
    };
    if checksum(&body) != sum {
        return Err(ErrorKind::InvalidData.into());
    }
    while !reader.0.is_empty() {
        items.push(read_item(&mut reader).map_err(|_| ErrorKind::InvalidData)?);
    }
    Ok((items, (length.len() + sum.len() + body.len()) as u64))
}
