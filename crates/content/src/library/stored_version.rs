//! One version as this device holds it: a small file that names its top folder. Folders are loaded
//! as they are touched, so opening a version costs the same however large it is.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, LazyLock, Weak};
use std::time::SystemTime;

use countdown_host::durable;
use countdown_model::{Hash, ShareId, SharePath};
use parking_lot::Mutex;

use super::LibraryError;
use super::copy::FileCopy;
use super::disk::OpenFile;
use super::format1::{self, Image};
use super::inventory::OBJECTS;
use super::layout::{FOLDERS, ShareDir, TREES};
use super::loaded_folders::{LoadedFolders, Slot};
use super::small_files;
use super::stored_folder::{Address, Below, Held, Place, StoredFolder};
use crate::codec::{Format, Reader};
use crate::fault::Fault;
use crate::folder::{Folder, Totals};
use crate::folder_ref::FolderRef;
use crate::row::Target;
use crate::tree::{At, Node};
use crate::{FileEntry, Unserved, Wait};

const FORMAT: Format = Format { magic: *b"CNTDNVER", version: 3 };
/// The same, but its folders name no file relative to the store. Release 0.4 would misread those, and
/// prune the files. With a record that it cannot open, it deletes none.
const FORMAT_2: Format = Format { version: 2, ..FORMAT };

/// For the folders that are served, beside the largest. It holds a whole version of a million files.
const SERVED_MEMORY: usize = 320 << 20;
/// A folder whose head is longer has some thousands of rows.
const SMALL_HEAD_BYTES: u32 = 4 << 10;

/// By library, share and place.
static SERVED: LazyLock<LoadedFolders<(u64, ShareId, Origin), StoredFolder>> =
    LazyLock::new(|| LoadedFolders::new(SERVED_MEMORY));

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Origin {
    Stored(Place),
    Format1(Hash, u32),
}

pub struct StoredVersion {
    pub share_dir: ShareDir,
    pub root: Hash,
    /// Held open, so that no other file gets its inode.
    file: Arc<File>,
    top: Arc<Below>,
    format1: Option<Arc<Image>>,
    /// Kept open by the open files that use them.
    packs: Arc<Mutex<BTreeMap<u32, Weak<OpenFile>>>>,
    /// Without one, it keeps each folder that it has loaded for as long as it lives.
    request: Option<Request>,
}

/// One request to a peer, which takes its folders from those that all requests share.
struct Request {
    library: u64,
    share: ShareId,
    in_use: boxcar::Vec<Arc<Slot<StoredFolder>>>,
}

/// A handle on one folder of a [`StoredVersion`].
#[derive(Clone, Copy)]
pub struct Handle<'a> {
    version: &'a StoredVersion,
    pub stored: &'a StoredFolder,
    wait: Wait,
}

impl StoredVersion {
    /// Records the version whose top folder is stored at `top`, as the latest.
    pub fn write(share_dir: &ShareDir, root: Hash, top: Address) -> Result<(), LibraryError> {
        Self::write_record(share_dir, root, top)?;
        share_dir.set_latest(root)?;
        durable::sync_path(&share_dir.dir).map_err(LibraryError::store(&share_dir.dir))
    }

    /// For a stored version whose present record would do too, so that a power cut may bring that back.
    pub fn rewrite(share_dir: &ShareDir, root: Hash, top: Address) -> Result<(), LibraryError> {
        let synced = File::open(&share_dir.dir).and_then(|it| durable::sync_folder(&it));
        synced.map_err(LibraryError::store(&share_dir.dir))?;
        Self::write_record(share_dir, root, top)
    }

    fn write_record(share_dir: &ShareDir, root: Hash, top: Address) -> Result<(), LibraryError> {
        let ((place, totals), mut body) = (top.stored(), Vec::new());
        place.write(&mut body);
        totals.write(&mut body);
        body.extend(blake3::keyed_hash(&root.0, &body).as_bytes());
        small_files::write(&share_dir.version(root), &FORMAT, &body)
    }

    pub fn open(share_dir: ShareDir, root: Hash) -> Result<Self, Fault> {
        Self::read(File::open(share_dir.version(root))?, share_dir, root)
    }

    /// The record of the version `root`, and its former ones.
    pub fn all_records(share_dir: &ShareDir, root: Hash) -> impl Iterator<Item = Self> {
        Self::open(share_dir.clone(), root).into_iter().chain(Self::former_records(share_dir, root))
    }

    /// The version as it was before a run pointed its record at another folder.
    pub fn former_records(share_dir: &ShareDir, root: Hash) -> impl Iterator<Item = Self> {
        let open = move |path| Self::read(File::open(path).ok()?, share_dir.clone(), root).ok();
        [share_dir.mirrored(root), share_dir.displaced(root)].into_iter().filter_map(open)
    }

    fn read(mut file: File, share_dir: ShareDir, root: Hash) -> Result<Self, Fault> {
        let mut header = [0; Format::BYTES];
        file.read_exact(&mut header)?;
        let (top, format1, is_sound) = if format1::FORMAT.body(&header).is_ok() {
            let image = Image::open(file.try_clone()?)?;
            let is_sound = image.root()? == root;
            (Address::Format1(0), Some(image), is_sound)
        } else {
            FORMAT_2.body(&header).or_else(|_| FORMAT.body(&header)).map_err(Fault::damaged)?;
            let mut body = Vec::new();
            file.read_to_end(&mut body)?;
            let (body, sum) = body.split_at(body.len().saturating_sub(blake3::OUT_LEN));
            (Address::read(&mut Reader(body))?, None, blake3::keyed_hash(&root.0, body) == *sum)
        };
        if !is_sound {
            return Err(Fault::damaged("the library's record of this version is damaged"));
        }
        Ok(Self::new(share_dir, root, file, top, format1))
    }

    /// A tree that has no file of its own, and so is never current.
    pub fn unnamed(share_dir: ShareDir, root: Hash, top: Address) -> io::Result<Self> {
        let file = File::open(&share_dir.dir)?;
        Ok(Self::new(share_dir, root, file, top, None))
    }

    fn new(
        share_dir: ShareDir,
        root: Hash,
        file: File,
        top: Address,
        format1: Option<Image>,
    ) -> Self {
        let (file, top, format1) = (file.into(), Below::new(top), format1.map(Arc::new));
        Self { share_dir, root, file, top, format1, packs: Arc::default(), request: None }
    }

    /// The same version, which keeps the folders that it touches in memory until it is dropped.
    pub fn for_request(&self, library: u64, share: ShareId) -> Self {
        Self {
            share_dir: self.share_dir.clone(),
            root: self.root,
            file: self.file.clone(),
            top: self.top.clone(),
            format1: self.format1.clone(),
            packs: self.packs.clone(),
            request: Some(Request { library, share, in_use: boxcar::Vec::new() }),
        }
    }

    /// Frees what requests to a library have loaded.
    pub fn forget_folders(library: u64) {
        SERVED.forget(|(own, ..)| *own == library);
    }

    pub fn is_in_format_1(&self) -> bool {
        self.format1.is_some()
    }

    /// False once the version has been shared or adopted again, or forgotten.
    pub fn is_current(&self) -> bool {
        let (open, named) = (self.file.metadata(), self.share_dir.version(self.root).metadata());
        open.is_ok_and(|open| named.is_ok_and(|named| open.ino() == named.ino()))
    }

    pub fn top(&self, wait: Wait) -> Result<Handle<'_>, Fault> {
        self.handle(&self.top, wait, || Ok(SharePath::root()))
    }

    pub fn totals(&self) -> Result<Totals, Fault> {
        self.totals_of(self.top.address)
    }

    /// The folder at `path`, if there is one.
    pub fn folder(&self, path: &SharePath) -> Result<Option<&StoredFolder>, Fault> {
        Ok(self.top(Wait::Yes)?.folder_at(path)?.map(|handle| handle.stored))
    }

    pub fn top_address(&self) -> Address {
        self.top.address
    }

    /// Where the folder at `path` is stored, if it is the one that `wanted` stands for.
    pub fn address_if(&self, path: &SharePath, wanted: &FolderRef) -> Option<Address> {
        self.subfolder(path).filter(|(found, _)| *found == wanted).map(|(_, address)| address)
    }

    /// Whether `folder` stands for its folder at `path`, even if that one's record is damaged. Fails if
    /// the record of a folder above it is.
    pub fn has_folder(&self, path: &SharePath, folder: &FolderRef) -> Result<bool, Fault> {
        match path.parent() {
            None => Ok(self.root == Hash(folder.value())),
            Some(above) => self.folder(&above).map(|_| self.address_if(path, folder).is_some()),
        }
    }

    /// Whether its folder at `path` is stored at `address`, and so has the same rows and copies.
    pub fn has_at(&self, path: &SharePath, address: Address) -> bool {
        matches!((self.subfolder(path), address),
            (Some((_, Address::Stored(own, _))), Address::Stored(other, _)) if own == other)
    }

    fn subfolder(&self, path: &SharePath) -> Option<(&FolderRef, Address)> {
        let above = self.folder(&path.parent()?).ok()??;
        let position = above.folder.position(path.name())?;
        match (&above.folder.rows[position].target, &above.held[position]) {
            (Target::Folder(found), Held::Folder(below)) => Some((found, below.address)),
            _ => None,
        }
    }

    /// [`Self::walk`] from the top.
    pub fn folders<'a>(
        &'a self,
        start: u64,
        is_wanted: impl FnMut(&SharePath, Address) -> bool + Send + 'a,
    ) -> impl Iterator<Item = Result<StoredFolder, Fault>> + Send + 'a {
        self.walk(self.top.address, SharePath::root(), start, is_wanted)
    }

    /// Tells whether the folder at an address may have been stored at `time` or later.
    pub fn is_stored_since(&self, time: SystemTime) -> impl FnMut(Address) -> bool + Send {
        let mut packs = BTreeMap::new();
        move |address| {
            let Address::Stored(place, _) = address else { return false };
            *packs.entry(place.pack).or_insert_with(|| {
                let pack = self.share_dir.pack(&FOLDERS, place.pack);
                pack.metadata().and_then(|it| it.modified()).is_ok_and(|it| it >= time)
            })
        }
    }

    /// Reads a folder and then those in it, and keeps none. One that is not wanted is skipped with
    /// all below it. `start` picks the subfolder with which each folder begins.
    pub fn walk<'a>(
        &'a self,
        address: Address,
        path: SharePath,
        start: u64,
        mut is_wanted: impl FnMut(&SharePath, Address) -> bool + Send + 'a,
    ) -> impl Iterator<Item = Result<StoredFolder, Fault>> + Send + 'a {
        let mut waiting = vec![(address, path)];
        let mut next = move || {
            while let Some((address, path)) = waiting.pop() {
                if !is_wanted(&path, address) {
                    continue;
                }
                let (folder, first) = (self.load(address, path)?, waiting.len());
                for (row, held) in folder.folder.rows.iter().zip(&folder.held) {
                    if let Held::Folder(below) = held {
                        waiting.push((below.address, folder.path.join(&row.name)?));
                    }
                }
                let count = (waiting.len() - first).max(1) as u64;
                waiting[first..].rotate_left((start % count) as usize);
                waiting[first..].reverse();
                return Ok(Some(folder));
            }
            Ok(None)
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// Every file in [`Self::folders`], with the copy that the record names. `start` also picks
    /// the file with which each folder begins.
    pub fn files<'a>(
        &'a self,
        start: u64,
        is_wanted: impl FnMut(&SharePath, Address) -> bool + Send + 'a,
    ) -> impl Iterator<Item = Result<(SharePath, FileEntry, Option<FileCopy>), Fault>> + Send + 'a
    {
        self.folders(start, is_wanted).flat_map(move |folder| {
            let folder = match folder {
                Ok(folder) => folder,
                Err(fault) => return vec![Err(fault)],
            };
            let (rows, count) = (&folder.folder.rows, folder.held.len() as u64);
            let positions = (0..count).map(|at| ((start % count + at) % count) as usize);
            let files = positions.filter_map(|at| match rows[at].target {
                Target::File(entry) => Some((at, entry)),
                _ => None,
            });
            files
                .map(|(at, it)| Ok((folder.path.join(&rows[at].name)?, it, folder.copy(at))))
                .collect()
        })
    }

    /// Reads the whole record, to see that none of it is damaged.
    pub fn check_record(&self) -> Result<(), Fault> {
        self.folders(0, |_, _| true).try_for_each(|folder| folder.map(drop))
    }

    /// The file at `path`, whether or not this device has a copy.
    pub fn entry_of(&self, path: &SharePath) -> Result<Option<FileEntry>, Fault> {
        Ok(match self.top(Wait::Yes)?.find(path)?.map(|found| found.at) {
            Some(At::Leaf(Target::File(entry))) => Some(*entry),
            _ => None,
        })
    }

    /// `path` as its owner has spelled each name.
    pub fn spelled(&self, path: &SharePath) -> Result<Option<String>, Fault> {
        let trail = self.top(Wait::Yes)?.get(path)?.map(|found| found.trail);
        let name = |(folder, position): (Handle<'_>, usize)| {
            folder.folder().rows[position].spelled().to_owned()
        };
        Ok(trail.map(|trail| Vec::from_iter(trail.into_iter().map(name)).join("/")))
    }

    /// The copies of a file for which the record names `own`, in the order in which to try them. An
    /// object comes first, since nobody edits those.
    pub fn copies(
        &self,
        entry: FileEntry,
        own: Option<FileCopy>,
    ) -> impl Iterator<Item = FileCopy> + use<> {
        match self.share_dir.inventory.get(entry) {
            Some(object) if object.spot.site.folder.ends_with(OBJECTS) => [Some(object), own],
            reference => [own, reference],
        }
        .into_iter()
        .flatten()
    }

    /// The copy of the file at `path` that the record names. A mirror's records name none.
    pub fn copy_of(&self, path: &SharePath) -> Result<Option<FileCopy>, Fault> {
        self.find_copy(path, Wait::Yes)
    }

    pub fn find_copy(&self, path: &SharePath, wait: Wait) -> Result<Option<FileCopy>, Fault> {
        let found = self.top(wait)?.find(path)?;
        let last = found.and_then(|found| found.trail.last().copied());
        Ok(last.and_then(|(folder, position)| folder.stored.copy(position)))
    }

    /// Never waits, not even for a thread that is opening one.
    pub fn pack_if_open(&self, number: u32) -> Option<Arc<OpenFile>> {
        self.packs.try_lock()?.get(&number)?.upgrade()
    }

    pub fn pack(&self, number: u32) -> io::Result<Arc<OpenFile>> {
        let mut packs = self.packs.lock();
        if let Some(pack) = packs.get(&number).and_then(Weak::upgrade) {
            return Ok(pack);
        }
        let file = small_files::open(&self.share_dir.pack(&TREES, number), &TREES.format)?;
        let pack = Arc::new(OpenFile::new(file)?);
        packs.insert(number, Arc::downgrade(&pack));
        Ok(pack)
    }

    fn handle<'a>(
        &'a self,
        below: &'a Below,
        wait: Wait,
        path: impl FnOnce() -> Result<SharePath, Fault>,
    ) -> Result<Handle<'a>, Fault> {
        if let Some(Request { library, share, in_use }) = &self.request {
            let (origin, is_large) = match below.address {
                Address::Stored(head, _) => (Origin::Stored(head), head.length > SMALL_HEAD_BYTES),
                Address::Format1(number) => (Origin::Format1(self.root, number), true),
            };
            let slot = SERVED.get((*library, *share, origin), wait, is_large, || {
                let folder = self.load(below.address, path()?)?;
                let bytes = folder.memory();
                Ok((folder, bytes))
            })?;
            return Ok(Handle { version: self, stored: in_use[in_use.push(slot)].folder(), wait });
        }
        let stored = match below.loaded.get() {
            Some(stored) => stored,
            None if wait == Wait::No => return Err(Unserved::WouldBlock.into()),
            None => {
                // Many reads may wait for one large folder, which only the first of them loads.
                let _turn = below.loading.lock();
                if below.loaded.get().is_none() {
                    let folder = self.load(below.address, path()?)?;
                    below.loaded.get_or_init(|| folder);
                }
                below.loaded.wait()
            }
        };
        Ok(Handle { version: self, stored, wait })
    }

    pub(super) fn load(&self, address: Address, path: SharePath) -> Result<StoredFolder, Fault> {
        match address {
            Address::Stored(head, _) => StoredFolder::load(&self.share_dir, head, path),
            Address::Format1(number) => self.image().load(&self.share_dir, number, path),
        }
    }

    pub(super) fn totals_of(&self, address: Address) -> Result<Totals, Fault> {
        match address {
            Address::Stored(_, totals) => Ok(totals),
            Address::Format1(number) => self.image().totals(&self.share_dir, number),
        }
    }

    fn image(&self) -> &Image {
        self.format1.as_ref().expect("only an image gives addresses in itself")
    }
}

impl<'a> Handle<'a> {
    fn subfolder(self, position: usize) -> &'a Below {
        match &self.stored.held[position] {
            Held::Folder(below) => below,
            _ => unreachable!("each row of a folder has an address"),
        }
    }
}

impl<'a> Node<'a> for Handle<'a> {
    fn folder(self) -> &'a Folder {
        &self.stored.folder
    }

    /// Hashing a large folder takes too long for a thread of reads.
    fn hashed(self) -> Result<&'a Folder, Fault> {
        if self.wait == Wait::No && !self.folder().is_hashed() {
            return Err(Unserved::WouldBlock.into());
        }
        Ok(self.folder())
    }

    fn indexed(self) -> Result<&'a Folder, Fault> {
        if self.wait == Wait::No && !self.folder().is_indexed() {
            return Err(Unserved::WouldBlock.into());
        }
        self.hashed()
    }

    fn below(self, position: usize) -> Result<Self, Fault> {
        let path = || Ok(self.stored.path.join(&self.folder().rows[position].name)?);
        self.version.handle(self.subfolder(position), self.wait, path)
    }

    fn totals_below(self, position: usize) -> Result<Totals, Fault> {
        self.version.totals_of(self.subfolder(position).address)
    }
}
