//! One folder as this device holds it, stored so that versions share whatever did not change.
//!
//! ```text
//! head    the folder's key and time, and the places of its chunks
//! chunk   a run of rows, each followed by where its copy or its folder's head is
//! ```
//!
//! Both are written once into the pack of the run that needed them, and are named by their place
//! and checksum. Names decide where a chunk ends, so a new row changes only the chunk around it.
//!
//! A copy in the share's store is recorded relative to that, so a home can be moved. A damaged folder
//! that a later run has stored again is found through `mended/CHECKSUM`, which names the new head.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::num::NonZeroU64;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use countdown_model::{Hash, SharePath};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use super::LibraryError;
use super::copy::{FileCopy, Site, Spot};
use super::inode::Inode;
use super::layout::{FOLDERS, ShareDir};
use super::small_files::{self, Checksum, checksum};
use crate::Modified;
use crate::codec::{Format, Reader, Truncated, write_text};
use crate::fault::Fault;
use crate::folder::{Folder, FolderKey, Totals};
use crate::row::{Row, Target};

// What follows a file's row.
const NO_COPY: u8 = 0;
const IN_SAME_FOLDER: u8 = 1;
const IN_NEW_FOLDER: u8 = 2;
/// Added to either of those if the copy ends with its [`Inode`].
const WITH_INODE: u8 = 4;

const MENDED: Format = Format { magic: *b"CNTDNMND", version: 1 };

pub struct StoredFolder {
    pub path: SharePath,
    pub folder: Folder,
    /// One for each row.
    pub held: Vec<Held>,
    /// Its head and its chunks.
    pub places: Vec<Place>,
}

/// Rows in the order of their names, and what is held of each.
pub(super) type Rows = (Vec<Row>, Vec<Held>);

struct Head {
    key: FolderKey,
    modified: Option<Modified>,
    count: usize,
    chunks: Vec<Place>,
}

/// What this device has of a row.
#[derive(Clone)]
pub enum Held {
    Nothing,
    File(Spot),
    Folder(Arc<Below>),
}

pub struct Below {
    pub address: Address,
    pub loaded: OnceLock<StoredFolder>,
    pub loading: Mutex<()>,
}

#[derive(Clone, Copy)]
pub enum Address {
    Stored(Place, Totals),
    /// A node of a version in format 1.
    Format1(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Place {
    pub pack: u32,
    pub offset: u64,
    pub length: u32,
    checksum: Checksum,
}

/// Appends folders to a new pack. Those in a folder come before it.
pub struct FolderWriter {
    pack: BufWriter<NamedTempFile>,
    path: PathBuf,
    number: u32,
    length: u64,
    share_dir: ShareDir,
    store: PathBuf,
    /// The heads of damaged folders, each with that of the same folder as it is stored now.
    mended: Vec<(Place, Place)>,
}

/// Finds the folders that a record names.
pub(super) struct Sites<'a> {
    share_dir: &'a ShareDir,
    store: OnceCell<PathBuf>,
    known: HashMap<Vec<u8>, Arc<Site>>,
}

impl<'a> Sites<'a> {
    pub fn new(share_dir: &'a ShareDir) -> Self {
        Self { share_dir, store: OnceCell::new(), known: HashMap::new() }
    }

    /// Releases before 0.5 recorded the whole path of a version's folder in the store. That is the
    /// folder of the same name in the store of today, wherever the home was then.
    pub fn named(&mut self, recorded: &[u8]) -> Arc<Site> {
        if let Some(site) = self.known.get(recorded) {
            return site.clone();
        }
        let folder = Path::new(OsStr::from_bytes(recorded));
        let store = || self.store.get_or_init(|| self.share_dir.store());
        let is_a_root = |name: &&OsStr| name.to_str().is_some_and(|it| it.parse::<Hash>().is_ok());
        let fetched = match folder.is_relative() {
            true => Some(store().join(folder)),
            false => folder.file_name().filter(is_a_root).map(|root| store().join(root)),
        };
        // With neither in reach, it is today's disk that will come back.
        let is_away = || {
            let name = self.share_dir.name.as_str();
            folder.parent().is_some_and(|it| it.ends_with(name) && !it.exists())
        };
        let fetched = fetched.filter(|it| folder.is_relative() || it.is_dir() || is_away());
        let site = Site::new(fetched.as_deref().unwrap_or(folder).into());
        self.known.insert(recorded.into(), site.clone());
        site
    }
}

impl StoredFolder {
    pub fn new(path: SharePath, folder: Folder, held: Vec<Held>, places: Vec<Place>) -> Self {
        Self { path, folder, held, places }
    }

    pub fn load(share_dir: &ShareDir, head: Place, path: SharePath) -> Result<Self, Fault> {
        Self::read(share_dir, head, path.clone()).or_else(|fault| {
            let parse = |body: &[u8]| Place::read(&mut Reader(body)).ok();
            match small_files::read(&head.mended(share_dir), &MENDED, parse) {
                Ok(Some(head)) => Self::read(share_dir, head, path),
                _ => Err(fault),
            }
        })
    }

    fn read(share_dir: &ShareDir, head: Place, path: SharePath) -> Result<Self, Fault> {
        let mut packs = HashMap::new();
        let Head { key, modified, count, chunks } = Head::read(share_dir, head, &mut packs)?;
        let mut rows = (Vec::with_capacity(count), Vec::with_capacity(count));
        read_chunks(share_dir, chunks.iter(), &path, &mut packs, &mut rows)?;
        let places = [head].into_iter().chain(chunks).collect();
        Ok(Self::new(path, Folder::new(key, modified, rows.0), rows.1, places))
    }

    /// The rows of two folders at `path`, but for the chunks that both have. So it costs what has changed.
    pub(super) fn unshared_rows(
        share_dir: &ShareDir,
        heads: [Place; 2],
        path: &SharePath,
    ) -> Result<[Rows; 2], Fault> {
        let (mut packs, mut rows) = (HashMap::new(), <[Rows; 2]>::default());
        let one = Head::read(share_dir, heads[0], &mut packs)?.chunks;
        let other = Head::read(share_dir, heads[1], &mut packs)?.chunks;
        for ((own, others), rows) in [(&one, &other), (&other, &one)].into_iter().zip(&mut rows) {
            let others = HashSet::<_>::from_iter(others.iter().map(|it| it.checksum));
            let unshared = own.iter().filter(|it| !others.contains(&it.checksum));
            read_chunks(share_dir, unshared, path, &mut packs, rows)?;
        }
        Ok(rows)
    }

    /// The copy of the file at `position`, if this device was found to have one.
    pub fn copy(&self, position: usize) -> Option<FileCopy> {
        match (&self.folder.rows[position].target, &self.held[position]) {
            (Target::File(entry), Held::File(spot)) => {
                Some(FileCopy { entry: *entry, spot: spot.clone() })
            }
            _ => None,
        }
    }

    /// About what it takes in memory, with its tree.
    pub fn memory(&self) -> usize {
        let below = self.held.iter().filter(|it| matches!(it, Held::Folder(_))).count();
        let held = size_of_val(&*self.held) + below * size_of::<Below>();
        size_of::<Self>() + self.folder.memory() + held
    }
}

impl Head {
    fn read(
        share_dir: &ShareDir,
        place: Place,
        packs: &mut HashMap<u32, File>,
    ) -> Result<Self, Fault> {
        let bytes = place.fetch(share_dir, packs)?;
        let mut body = Reader(&bytes);
        let (key, modified) = FolderKey::read_with_time(&mut body)?;
        let (count, mut chunks) = (body.u32()? as usize, Vec::new());
        while !body.0.is_empty() {
            chunks.push(Place::read(&mut body)?);
        }
        Ok(Self { key, modified, count, chunks })
    }
}

/// Appends the rows in some `chunks` of the folder at `path`.
fn read_chunks<'a>(
    share_dir: &ShareDir,
    chunks: impl Iterator<Item = &'a Place>,
    path: &SharePath,
    packs: &mut HashMap<u32, File>,
    (rows, held): &mut Rows,
) -> Result<(), Fault> {
    let (mut sites, mut site) = (Sites::new(share_dir), None);
    for place in chunks {
        let chunk = place.fetch(share_dir, packs)?;
        let mut chunk = Reader(&chunk);
        while !chunk.0.is_empty() {
            let (row, _) = Row::read(path, &mut chunk)?;
            held.push(Held::read(&row, &mut sites, &mut site, &mut chunk)?);
            rows.push(row);
        }
    }
    Ok(())
}

impl Below {
    pub fn new(address: Address) -> Arc<Self> {
        Arc::new(Self { address, loaded: OnceLock::new(), loading: Mutex::default() })
    }
}

impl Held {
    /// `folder` is that of the last copy in the chunk.
    fn write<'a>(
        &'a self,
        row: &Row,
        store: &Path,
        folder: &mut Option<&'a Path>,
        out: &mut Vec<u8>,
    ) {
        match self {
            Self::Nothing if matches!(row.target, Target::Link(_)) => {}
            Self::Nothing => out.push(NO_COPY),
            Self::File(spot) => {
                let with_inode = if spot.inode.is_some() { WITH_INODE } else { 0 };
                if folder.replace(&spot.site.folder).map(Path::as_os_str)
                    == Some(spot.site.folder.as_os_str())
                {
                    out.push(IN_SAME_FOLDER | with_inode);
                } else {
                    out.push(IN_NEW_FOLDER | with_inode);
                    let fetched = spot.site.folder.strip_prefix(store).ok();
                    let fetched = fetched.filter(|it| !it.as_os_str().is_empty());
                    write_text(fetched.unwrap_or(&spot.site.folder).as_os_str().as_bytes(), out);
                }
                write_text(spot.site.spelling.as_deref().unwrap_or_default().as_bytes(), out);
                out.extend(spot.stamp.to_le_bytes());
                out.extend(spot.pack.to_le_bytes());
                out.extend(spot.tree_at.to_le_bytes());
                out.extend(spot.inode.iter().flat_map(|it| it.0.get().to_le_bytes()));
            }
            Self::Folder(below) => {
                let (place, totals) = below.address.stored();
                place.write(out);
                totals.write(out);
            }
        }
    }

    fn read(
        row: &Row,
        sites: &mut Sites,
        site: &mut Option<Arc<Site>>,
        chunk: &mut Reader,
    ) -> Result<Self, Fault> {
        match row.target {
            Target::Link(_) => return Ok(Self::Nothing),
            Target::Folder(_) => return Ok(Self::Folder(Below::new(Address::read(chunk)?))),
            Target::File(_) => {}
        }
        let tag = chunk.u8()?;
        match tag & !WITH_INODE {
            NO_COPY => return Ok(Self::Nothing),
            IN_NEW_FOLDER => *site = Some(sites.named(chunk.text()?)),
            _ => {}
        }
        let spelling = str::from_utf8(chunk.text()?).map_err(Fault::damaged)?;
        Ok(Self::File(Spot {
            site: site
                .as_ref()
                .ok_or(Truncated)?
                .spelled(Some(spelling).filter(|it| !it.is_empty())),
            stamp: chunk.u64()?,
            pack: chunk.u32()?,
            tree_at: chunk.u64()?,
            inode: if tag & WITH_INODE == 0 {
                None
            } else {
                NonZeroU64::new(chunk.u64()?).map(Inode)
            },
        }))
    }
}

impl Address {
    pub fn may_have_copies(self) -> bool {
        !matches!(self, Self::Stored(_, Totals { copies: 0, .. }))
    }

    /// Whether every file below it is known to have a copy.
    pub fn is_complete(self) -> bool {
        matches!(self, Self::Stored(_, totals) if totals.copies == totals.files)
    }

    pub fn is_in(self, places: &HashSet<Place>) -> bool {
        matches!(self, Self::Stored(place, _) if places.contains(&place))
    }

    /// False if it is in `seen`, to which it is added.
    pub fn is_new(self, seen: &mut HashSet<Place>) -> bool {
        !matches!(self, Self::Stored(place, _) if !seen.insert(place))
    }

    pub fn stored(self) -> (Place, Totals) {
        match self {
            Self::Stored(place, totals) => (place, totals),
            Self::Format1(_) => unreachable!("no version is built on folders in format 1"),
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Truncated> {
        Ok(Self::Stored(Place::read(reader)?, Totals::read(reader)?))
    }
}

impl Place {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.pack.to_le_bytes());
        out.extend(self.offset.to_le_bytes());
        out.extend(self.length.to_le_bytes());
        out.extend(self.checksum);
    }

    fn read(reader: &mut Reader) -> Result<Self, Truncated> {
        let (pack, offset, length) = (reader.u32()?, reader.u64()?, reader.u32()?);
        Ok(Self { pack, offset, length, checksum: reader.array()? })
    }

    fn mended(&self, share_dir: &ShareDir) -> PathBuf {
        share_dir.dir.join(format!("mended/{:032x}", u128::from_be_bytes(self.checksum)))
    }

    fn fetch(
        &self,
        share_dir: &ShareDir,
        packs: &mut HashMap<u32, File>,
    ) -> Result<Vec<u8>, Fault> {
        // A folder that has grown for long may lie in more packs than a process can open.
        if packs.len() > 8 {
            packs.clear();
        }
        let pack = match packs.entry(self.pack) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(slot) => slot.insert(File::open(share_dir.pack(&FOLDERS, self.pack))?),
        };
        let mut bytes = vec![0; self.length as usize];
        pack.read_exact_at(&mut bytes, self.offset)?;
        if checksum(&bytes) != self.checksum {
            return Err(Fault::damaged("the library's record of this version is damaged"));
        }
        Ok(bytes)
    }
}

impl FolderWriter {
    pub fn new(share_dir: &ShareDir) -> Result<Self, LibraryError> {
        let number = share_dir.next_pack(&FOLDERS)?;
        let path = share_dir.pack(&FOLDERS, number);
        let draft = small_files::empty_draft(&path).map_err(LibraryError::store(&path))?;
        let mut pack = BufWriter::with_capacity(1 << 20, draft);
        pack.write_all(&FOLDERS.format.header()).map_err(LibraryError::store(&path))?;
        let (length, store) = (Format::BYTES as u64, share_dir.store());
        Ok(Self { pack, path, number, length, share_dir: share_dir.clone(), store, mended: vec![] })
    }

    /// Stores what `earlier`, the folder at the same path in another version, does not have.
    pub fn add(
        &mut self,
        folder: &Folder,
        held: &[Held],
        earlier: Option<&StoredFolder>,
    ) -> Result<Address, LibraryError> {
        let known = earlier.iter().flat_map(|earlier| &earlier.places);
        let known: HashMap<_, _> = known.map(|place| (place.checksum, *place)).collect();
        let (mut head, mut totals) = (Vec::new(), folder.own_totals());
        folder.key.write_with_time(folder.modified, &mut head);
        head.extend((folder.rows.len() as u32).to_le_bytes());
        // A change costs a chunk and the head, so the two are kept to about one size.
        let least = (folder.rows.len().isqrt() / 4).next_power_of_two().max(16);
        let (mut chunk, mut rows, mut copies_in) = (Vec::new(), 0, None);
        for (position, (row, held)) in folder.rows.iter().zip(held).enumerate() {
            row.write(&mut chunk);
            held.write(row, &self.store, &mut copies_in, &mut chunk);
            if let Held::Folder(below) = held {
                totals.add(below.address.stored().1);
                self.mended.extend(earlier.and_then(|it| self.damaged(it, row, below.address)));
            }
            totals.copies += u64::from(matches!(held, Held::File(_)));
            rows += 1;
            if position + 1 == folder.rows.len() || (rows >= least && ends_chunk(&row.name, least))
            {
                self.put(&chunk, &known)?.write(&mut head);
                chunk.clear();
                (rows, copies_in) = (0, None);
            }
        }
        Ok(Address::Stored(self.put(&head, &known)?, totals))
    }

    pub fn commit(self) -> Result<(), LibraryError> {
        if self.length == Format::BYTES as u64 {
            return Ok(());
        }
        let draft = self.pack.into_inner().map_err(io::Error::from);
        draft
            .and_then(|it| small_files::commit(it, &self.path))
            .map_err(LibraryError::store(&self.path))?;
        self.mended.iter().try_for_each(|(damaged, sound)| {
            let (path, mut body) = (damaged.mended(&self.share_dir), Vec::new());
            std::fs::create_dir_all(path.with_file_name("")).map_err(LibraryError::store(&path))?;
            sound.write(&mut body);
            small_files::write(&path, &MENDED, &body)
        })
    }

    /// The heads of the folder `row` in `earlier` and `now`, if it is unchanged and the first cannot
    /// be read. Other versions may have that head too.
    fn damaged(&self, earlier: &StoredFolder, row: &Row, now: Address) -> Option<(Place, Place)> {
        let position = earlier.folder.position(&row.name)?;
        let (Held::Folder(before), now) = (&earlier.held[position], now.stored().0) else {
            return None;
        };
        let Address::Stored(before, _) = before.address else { return None };
        let is_damaged = |path| StoredFolder::load(&self.share_dir, before, path).is_err();
        (before != now
            && matches!((&earlier.folder.rows[position].target, &row.target),
                (Target::Folder(was), Target::Folder(is)) if was == is)
            && earlier.path.join(&row.name).is_ok_and(is_damaged))
        .then_some((before, now))
    }

    fn put(
        &mut self,
        bytes: &[u8],
        known: &HashMap<Checksum, Place>,
    ) -> Result<Place, LibraryError> {
        let checksum = checksum(bytes);
        if let Some(place) = known.get(&checksum) {
            return Ok(*place);
        }
        self.pack.write_all(bytes).map_err(LibraryError::store(&self.path))?;
        let place =
            Place { pack: self.number, offset: self.length, length: bytes.len() as u32, checksum };
        self.length += bytes.len() as u64;
        Ok(place)
    }
}

/// True for one name in `rarity`, which is a power of two.
fn ends_chunk(name: &str, rarity: usize) -> bool {
    let [low, high, ..] = checksum(name.as_bytes());
    usize::from(u16::from_le_bytes([low, high])).is_multiple_of(rarity)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder_ref::FolderRef;
    use crate::{Link, Modified};

    #[test]
    fn what_rows_keep_apart_from_the_folder_counts_as_its_memory() {
        let memory = |target: Target, held: Held| {
            let rows = vec![Row::new("a", "a", target); 1_000];
            let folder = Folder::new(FolderKey::unindexed([0; 32]), None, rows);
            StoredFolder::new(SharePath::root(), folder, vec![held; 1_000], vec![]).memory() / 1_000
        };
        let row = size_of::<Row>() + size_of::<Held>();
        let folder = Target::Folder(Box::new(FolderRef::Undated([0; 32])));
        let bytes = memory(folder, Held::Folder(Below::new(Address::Format1(0))));
        assert!(bytes >= row + size_of::<FolderRef>() + size_of::<Below>(), "{bytes}");
        let link = Link::new(&"a".parse().unwrap(), &"b".repeat(200), Modified(0)).unwrap();
        let bytes = memory(Target::Link(link), Held::Nothing);
        assert!((row + 200..row + 250).contains(&bytes), "{bytes}");
    }
}
