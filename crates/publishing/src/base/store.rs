//! The files of one record: a sorted list of paths in chunks, and a head that names the chunks.
//!
//! A change writes the chunks that it touches, and then replaces the head. No file is changed in
//! place, so a kill leaves the record whole, and a backup made of hard links keeps the record of its day.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::SystemTime;

use countdown_content::store::Format;
use countdown_host::Turn;
use countdown_model::{GroupId, Hash, Scope, SharePath};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::dir::RecordDir;
use super::disks::Disk;
use super::{LastShared, Origin, Recorded, short};

const FORMAT: Format = Format { magic: *b"CNTDNREC", version: 1 };
const HEAD: &str = "head";
/// Locked while the record is read or changed.
const LOCK: &str = "lock";
/// Locked from a check of the folder until the act that relies on that check.
const TURN: &str = "turn";
/// A record that git committed would go back with a checkout, and hide that from `share`.
const GIT_IGNORE: &str = ".gitignore";
/// A chunk with more paths is split. A million paths then have a head of about half a chunk's size.
const CHUNK_PATHS: usize = 4096;

/// A path with the default value is taken out.
pub(crate) type Edits = BTreeMap<SharePath, Recorded>;
pub(crate) type Rows = Vec<(SharePath, Recorded)>;

/// What a record says besides its paths. A new field goes at the end, as an `Option`: earlier releases
/// pass over it, and their heads are read with `None` there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub group: Option<GroupId>,
    /// The canonical path of the folder when it was last shared.
    pub place: Vec<u8>,
    /// The version that was last made of the folder. The next run reuses its hashes.
    pub last: Option<Hash>,
    /// The root and number of a version that has just the paths and contents of this record.
    pub equals: Option<(Hash, u64)>,
    /// The folder's time before and after the record was made in it, if that could not be set back.
    pub redated: Option<(i64, i64)>,
    /// Whether the folder was ever shared whole. Any other is a job's.
    pub is_main: bool,
    pub origin: Origin,
    /// Each with its first path.
    chunks: Vec<(SharePath, u128)>,
    /// `None` while only a home lists the folder's disks.
    pub disks: Option<Vec<Disk>>,
    /// In a record that a home keeps: the checksum of the folder's own head, when it was last taken in.
    pub follows: Option<u128>,
    /// Tells the folder that was last shared from its copies.
    pub identity: Option<String>,
    /// The hash of the text that its ignore file had then, unless one was fetched since. The inner `None`
    /// stands for no file.
    pub ignore_text: Option<Option<Hash>>,
    pub shared: Option<LastShared>,
    /// The texts of its ignore file that have kept files out, without being the share's.
    pub outdated_texts: Option<Vec<String>>,
    /// The number of the last version when a `--path` found the folder with no record or no untouched file,
    /// and files missing outside that path.
    pub reset_at: Option<u64>,
    /// A row from before this version may be of a file that release 0.6 fetched, though it has no mark. `None` until
    /// release 0.8 has shared the folder.
    pub unmarked_before: Option<u64>,
}

/// A record's folder, locked until this is dropped.
pub(super) struct Store {
    dir: RecordDir,
    pub head: Head,
    _lock: Option<File>,
}

/// A record's head, and the bytes of its chunks.
#[derive(Debug, Default)]
pub(super) struct InMemory {
    head: Head,
    chunks: HashMap<u128, Vec<u8>>,
    /// What was published since the chunks were copied.
    later: Edits,
}

impl InMemory {
    /// `None` if no shared folder's record was copied whole.
    pub fn read(&self) -> Option<(Head, Edits)> {
        let mut rows = Edits::new();
        for (_, sum) in &self.head.chunks {
            rows.extend(decode::<Rows>(self.chunks.get(sum)?).ok()?);
        }
        rows.extend(self.later.clone());
        self.head.last.map(|_| (self.head.clone(), rows))
    }

    pub fn change(&mut self, edits: Edits) {
        self.later.extend(edits);
        self.head.equals = None;
    }
}

impl Head {
    pub fn checksum(&self) -> u128 {
        encode(self).1
    }

    /// Takes all of `other` but its chunks.
    pub fn take_over(&mut self, other: Self) {
        *self = Self { chunks: std::mem::take(&mut self.chunks), ..other };
    }
}

impl Store {
    pub fn written_at(dir: &Path) -> Option<SystemTime> {
        dir.join(HEAD).metadata().ok()?.modified().ok()
    }

    /// The birth of the head, if the lock is dated before its own birth. Nothing ever writes to the lock.
    pub fn copied_at(dir: &Path) -> Option<SystemTime> {
        let (lock, head) = (dir.join(LOCK).metadata().ok()?, dir.join(HEAD).metadata().ok()?);
        let has_kept_dates = lock.modified().ok()? < lock.created().ok()?;
        head.created().ok().filter(|_| has_kept_dates)
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(HEAD).exists()
    }

    /// `None` if there is no record.
    pub fn to_read(dir: &Path) -> io::Result<Option<Self>> {
        let Some(dir) = RecordDir::open(dir)? else { return Ok(None) };
        let (_lock, head) = (dir.lock_to_read(LOCK), Self::head_in(&dir)?);
        Ok(Some(Self { dir, head, _lock }))
    }

    /// Unless it `keeps` what is there, it starts empty.
    pub fn to_write(dir: RecordDir, keeps: bool) -> io::Result<Self> {
        let _lock = dir.lock_to_write(LOCK)?;
        let head = if keeps { Self::head_in(&dir)? } else { Head::default() };
        Ok(Self { dir, head, _lock })
    }

    /// Waits for no lock, as a head is replaced at once.
    pub fn peek(dir: &Path) -> io::Result<Head> {
        RecordDir::open(dir)?.map_or(Ok(Head::default()), |dir| Self::head_in(&dir))
    }

    pub fn take_turn(dir: &Path) -> io::Result<Option<Turn>> {
        RecordDir::open(dir)?.map_or(Ok(None), |dir| dir.take_turn(TURN))
    }

    fn head_in(dir: &RecordDir) -> io::Result<Head> {
        let Some(bytes) = dir.read(HEAD)? else { return Ok(Head::default()) };
        // A zero is the `None` of a field that the head's release did not have.
        postcard::from_bytes(&[body_of(&bytes)?, &[0; 16]].concat()).map_err(|_| damaged())
    }

    /// The paths that `scope` covers or leads through. It reads only the chunks around them.
    pub fn rows(&self, scope: &Scope) -> io::Result<Rows> {
        let mut wanted = BTreeSet::new();
        for top in scope.paths().iter().chain(scope.frames().iter().map(|it| &it.folder)) {
            wanted.extend(top.lineage().map(|it| self.chunk_of(it)));
            // `0` follows `/`.
            let end = self.chunk_of(&format!("{}0", top.as_str())) + 1;
            let end = if top.is_root() { self.head.chunks.len() } else { end };
            wanted.extend(self.chunk_of(top.as_str())..end);
        }
        let mut rows = Vec::new();
        for at in wanted {
            rows.extend(self.chunk(at)?.into_iter().filter(|(path, _)| scope.reveals(path)));
        }
        Ok(rows)
    }

    /// Reads no further than the first row that `matches`.
    pub fn any(&self, mut matches: impl FnMut(&SharePath, &Recorded) -> bool) -> io::Result<bool> {
        for at in 0..self.head.chunks.len() {
            if self.chunk(at)?.iter().any(|(path, row)| matches(path, row)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Durably stores `edits` and the head.
    pub fn commit(mut self, edits: &Edits) -> io::Result<()> {
        let mut by_chunk = BTreeMap::<_, Vec<_>>::new();
        for (path, row) in edits {
            by_chunk.entry(self.chunk_of(path.as_str())).or_default().push((path.clone(), *row));
        }
        for (at, edits) in by_chunk.into_iter().rev() {
            let rows = Edits::from_iter(self.chunk(at)?.into_iter().chain(edits));
            let rows = Rows::from_iter(rows.into_iter().filter(|it| it.1 != Recorded::default()));
            let size = rows.len().div_ceil(rows.len().div_ceil(CHUNK_PATHS).max(1)).max(1);
            let written = rows.chunks(size).map(|rows| {
                let (bytes, sum) = encode(&rows);
                self.dir.write(&name_of(sum), &bytes).map(|()| (rows[0].0.clone(), sum))
            });
            let written: Vec<_> = written.collect::<io::Result<_>>()?;
            self.head.chunks.splice(at..self.head.chunks.len().min(at + 1), written);
        }
        let (dir, head) = (&self.dir, encode(&self.head).0);
        match dir.read(HEAD) {
            Ok(Some(old)) if old == head => return Ok(()),
            Ok(None) => dir.write(GIT_IGNORE, b"*\n")?,
            _ => {}
        }
        dir.sync()?;
        dir.write(HEAD, &head)?;
        dir.sync()?;
        let chunks = HashSet::<_>::from_iter(self.head.chunks.iter().map(|it| name_of(it.1)));
        dir.sweep(|name| [HEAD, LOCK, TURN, GIT_IGNORE].contains(&name) || chunks.contains(name))
    }

    /// Brings a copy of its files up to date. It reads only the chunks that the copy lacks.
    pub fn copy_to(&self, copy: &mut InMemory) -> io::Result<()> {
        let wanted = HashSet::<_>::from_iter(self.head.chunks.iter().map(|(_, sum)| *sum));
        for sum in &wanted {
            if !copy.chunks.contains_key(sum) {
                copy.chunks.insert(*sum, self.bytes_of(*sum)?);
            }
        }
        copy.chunks.retain(|sum, _| wanted.contains(sum));
        (copy.head, copy.later) = (self.head.clone(), Edits::new());
        Ok(())
    }

    fn chunk_of(&self, path: &str) -> usize {
        self.head.chunks.partition_point(|(first, _)| first.as_str() <= path).saturating_sub(1)
    }

    /// The place and checksum of the chunk that would have `path`.
    pub fn chunk_with(&self, path: &SharePath) -> Option<(usize, u128)> {
        let at = self.chunk_of(path.as_str());
        Some((at, self.head.chunks.get(at)?.1))
    }

    pub fn chunk(&self, at: usize) -> io::Result<Rows> {
        let chunk = self.head.chunks.get(at);
        chunk.map_or(Ok(Vec::new()), |(_, sum)| decode(&self.bytes_of(*sum)?))
    }

    fn bytes_of(&self, chunk: u128) -> io::Result<Vec<u8>> {
        self.dir.read(&name_of(chunk))?.ok_or_else(damaged)
    }
}

fn name_of(sum: u128) -> String {
    format!("{sum:032x}")
}

/// The bytes of a file, and the checksum with which they end.
fn encode(value: &impl Serialize) -> (Vec<u8>, u128) {
    let mut bytes = postcard::to_extend(value, FORMAT.header()).expect("a record encodes");
    let sum: [u8; 16] = short(blake3::hash(&bytes));
    bytes.extend(sum);
    (bytes, u128::from_le_bytes(sum))
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body_of(bytes)?).map_err(|_| damaged())
}

fn body_of(bytes: &[u8]) -> io::Result<&[u8]> {
    let body = bytes.split_last_chunk::<16>().filter(|it| short(blake3::hash(it.0)) == *it.1);
    Ok(FORMAT.body(body.ok_or_else(damaged)?.0).map_err(io::Error::other)?.0)
}
