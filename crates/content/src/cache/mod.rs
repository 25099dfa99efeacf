//! What a mirror keeps of the replies that it has fetched: pieces of files, the proofs of their
//! entries, and pages of listings. All of it is disposable, and is checked before it is sent.

mod checked;
mod index;
mod piece;
mod record;
mod segments;
mod unpaid;

use std::collections::HashSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use checked::{Checked, Name};
use countdown_host::room::within_memory;
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::Operation;
use countdown_model::{Hash, Refusal, Scope, ShareId, SharePath};
use index::Index;
use parking_lot::Mutex;
pub use piece::PIECE_BYTES;
use piece::{Piece, pieces_touched, split_entry, verify_pieces, write_from_pieces};
use record::{Key, Kind, Place, Record};
use segments::Segments;
pub use unpaid::Unpaid;

use crate::codec::Reader;
use crate::fault::Fault;
use crate::fingerprint::require_same;
use crate::{BadProof, FileEntry, Listing, Unserved, Wait, verify_page};

/// The most that waits in memory for the disk.
const MAX_UNWRITTEN: u64 = 256 << 20;
/// How long a disk that has refused a write is left alone.
const AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// Parts of the files and listings of any number of shares, up to a size.
pub struct PieceCache {
    index: Arc<Index>,
    max_bytes: u64,
    disk: Option<Arc<Mutex<Segments>>>,
    writer: Mutex<Option<JoinHandle<()>>>,
    checked: Arc<Checked>,
}

/// A reply from another peer that has been verified, for [`PieceCache::keep`].
pub struct Arrived {
    share: ShareId,
    root: Hash,
    path: SharePath,
    /// With its proof, if the reply had that.
    entry: Option<(FileEntry, Option<Bytes>)>,
    pieces: Vec<(Piece, Bytes)>,
    page: Option<(u64, Bytes)>,
}

impl Arrived {
    /// Checks the reply to `operation`, which lists a path or reads whole pieces. `known` is the
    /// file's entry, exactly if the operation said that it is known.
    pub fn verify(
        (share, root): (ShareId, Hash),
        operation: &Operation,
        known: Option<FileEntry>,
        body: Bytes,
    ) -> Result<Self, BadProof> {
        let path = operation.path().ok_or(BadProof("it has no path"))?.clone();
        let empty = Self { share, root, path, entry: None, pieces: Vec::new(), page: None };
        match *operation {
            Operation::Read { ref path, offset, length, .. } => {
                let (file, proof, body) = match known {
                    Some(file) => (file, None, body),
                    None => split_entry(root, path, body)
                        .map(|(file, proof, rest)| (file, Some(labelled(path, &proof)), rest))?,
                };
                let pieces = verify_pieces(&file, pieces_touched(&file, offset, length), &body)?;
                let stored = |(piece, at): (Piece, _)| {
                    let record = piece.record(&body[at]).into();
                    (piece, record)
                };
                let pieces = pieces.into_iter().map(stored).collect();
                Ok(Self { entry: Some((file, proof)), pieces, ..empty })
            }
            Operation::List { ref path, cursor, .. } => {
                verify_page(root, &Scope::everything(), path, cursor, &body)?;
                Ok(Self { page: Some((cursor, labelled(path, &body))), ..empty })
            }
            Operation::Manifest { .. } | Operation::Missing { .. } => Ok(empty),
        }
    }
}

impl PieceCache {
    /// A cache that takes at most `max_bytes` of the disk in `folder`, or else a quarter of what would be
    /// free without it. What an earlier run left there is found in the background. Without a working
    /// disk it holds a little in memory.
    pub fn open(folder: PathBuf, max_bytes: Option<u64>) -> std::io::Result<Self> {
        let mut cache = Self::in_memory(within_memory(MAX_UNWRITTEN));
        let max_bytes =
            max_bytes.map_or_else(|| segments::room_for(&folder).map(|it| it / 4), Ok)?;
        let segments = Arc::new(Mutex::new(Segments::new(folder, max_bytes)));
        let (index, theirs, (tell, locked)) =
            (cache.index.clone(), segments.clone(), std::sync::mpsc::channel());
        let checked = cache.checked.clone();
        let writer = std::thread::Builder::new().name("cache".into()).spawn(move || {
            {
                let mut segments = theirs.lock();
                tell.send(()).ok();
                segments.load(&index);
            }
            write_all(&index, &checked, &theirs);
        })?;
        // Otherwise `retain` could pass over the files that have yet to be found.
        locked.recv().ok();
        (cache.disk, cache.max_bytes) = (Some(segments), max_bytes);
        cache.writer = Some(writer).into();
        Ok(cache)
    }

    /// Empties the cache if it was filled for another group, in which a share's number may have meant
    /// another share. Of one that a release before 0.5 filled, it keeps the `inherited` shares. Call
    /// it before any other use. It waits for the disk.
    pub fn dedicate(
        &self,
        group: countdown_model::GroupId,
        inherited: &[ShareId],
    ) -> std::io::Result<()> {
        let Some(segments) = &self.disk else { return Ok(()) };
        segments.lock().dedicate(&group.to_string(), inherited, &self.index)
    }

    /// A cache of the latest `max_bytes`, with no disk and no thread.
    pub fn in_memory(max_bytes: u64) -> Self {
        Self {
            index: Arc::new(Index::new(max_bytes)),
            max_bytes,
            disk: None,
            writer: Mutex::default(),
            checked: Arc::new(Checked::new()),
        }
    }

    /// Appends the reply to `operation` in a version, for a holder whose scope covers its path.
    /// Whatever is not held, or no longer verifies, is [`Unserved::Missing`].
    pub fn answer(
        &self,
        version: (ShareId, Hash),
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let start = out.len();
        let answered = match *operation {
            Operation::Read {
                ref path,
                offset,
                length: length @ ..=OPERATION_BYTES,
                known_entry,
            } => self.read(version, path, (offset, length), known_entry, wait, out),
            // Comparing a page takes milliseconds, too long for a thread of reads.
            Operation::List { same_as: Some(_), .. } if wait == Wait::No => {
                Err(Unserved::WouldBlock)
            }
            Operation::List { ref path, cursor, same_as } => {
                self.list(version, path, cursor, wait, out).and_then(|()| {
                    Ok(require_same(same_as, &Scope::everything(), path, cursor, &out[start..])?)
                })
            }
            _ => Err(Refusal::NotHere.into()),
        };
        answered.inspect_err(|_| out.truncate(start))
    }

    /// Writes what is still in memory, unless the disk refuses, and nothing after that. It blocks.
    pub fn close(&self) {
        self.index.close();
        self.writer.lock().take().map(JoinHandle::join);
    }

    /// Adds what was paid for in advance.
    pub fn keep(&self, arrived: Arrived) {
        self.index.pay(self.hold(arrived).records.iter().map(|record| record.key));
    }

    /// Adds what a read has yet to pay for.
    pub fn hold(&self, arrived: Arrived) -> Unpaid {
        let Arrived { share, root, path, entry, pieces, page } = arrived;
        let mut held = Unpaid { index: self.index.clone(), records: Vec::new() };
        let mut add = |key, bytes| held.records.push_mut(self.index.add(key, bytes)).clone();
        if let Some((cursor, page)) = page {
            add(Key::of_page(share, root, &path, cursor), page);
        }
        let Some((file, proof)) = entry else { return held };
        for (piece, bytes) in pieces {
            let (key, length) = (Key::of_piece(share, &file, piece.number()), bytes.len());
            let record = add(key, bytes);
            // One from an earlier run may have any length.
            if record.length as usize == length {
                self.checked.pieces.insert(key, Arc::new((piece, record)));
            }
        }
        if let Some(proof) = proof {
            let record = add(Key::of_entry(share, root, &path), proof);
            self.checked.entries.insert((share, root, path), (file, record));
        }
        held
    }

    /// A unit was spent on `operation`, so what answered it stays in the cache.
    pub fn pay(&self, (share, root): (ShareId, Hash), operation: &Operation) {
        match *operation {
            _ if !self.index.has_unpaid() => {}
            Operation::Read { ref path, offset, length, .. } => {
                let Some(file) = self.entry((share, root), path) else { return };
                let pieces = pieces_touched(&file, offset, length);
                let pieces = pieces.map(|number| Key::of_piece(share, &file, number));
                self.index.pay(pieces.chain([Key::of_entry(share, root, path)]));
            }
            Operation::List { ref path, cursor, .. } => {
                self.index.pay([Key::of_page(share, root, path, cursor)]);
            }
            Operation::Manifest { .. } | Operation::Missing { .. } => {}
        }
    }

    /// The entry of the file at `path`, if it has been verified and its proof is held.
    pub fn entry(&self, (share, root): (ShareId, Hash), path: &SharePath) -> Option<FileEntry> {
        let known = self.checked.entries.get(&(share, root, path.clone()));
        known.filter(|(_, record)| !record.is_gone()).map(|(file, _)| file)
    }

    /// Whether it holds this page of the listing of `path`.
    pub fn has_page(&self, (share, root): (ShareId, Hash), path: &SharePath, cursor: u64) -> bool {
        self.index.get(&Key::of_page(share, root, path, cursor)).is_some()
    }

    /// The start of the listing of `path`, if that can be had without waiting.
    pub fn first_page(&self, (share, root): (ShareId, Hash), path: &SharePath) -> Option<Listing> {
        let check = |page| verify_page(root, &Scope::everything(), path, 0, unlabelled(page)?.1);
        Some(self.checked(&Key::of_page(share, root, path, 0), Wait::No, check).ok()?.0.listing)
    }

    /// The numbers, among `pieces`, of those that the file has and the cache lacks.
    pub fn lacking(&self, share: ShareId, file: &FileEntry, pieces: Range<u64>) -> Vec<u64> {
        let pieces = pieces.start..pieces.end.min(file.size.div_ceil(PIECE_BYTES));
        pieces.filter(|it| self.index.get(&Key::of_piece(share, file, *it)).is_none()).collect()
    }

    /// Whether [`Self::retain`] may have to wait.
    pub fn has_disk(&self) -> bool {
        self.disk.is_some()
    }

    /// The bytes that it holds.
    pub fn bytes(&self) -> u64 {
        self.index.bytes()
    }

    /// The bytes that it holds of one share.
    pub fn bytes_of(&self, share: ShareId) -> u64 {
        self.index.bytes_of(share)
    }

    /// The most that it may hold.
    pub fn max_bytes(&self) -> u64 {
        self.max_bytes
    }

    /// Deletes all but what belongs to the paths, each in a version, that `is_kept` accepts. Waits for
    /// the disk. After an error the rest is no longer served, but some may still be on the disk.
    pub fn retain(
        &self,
        is_kept: impl Fn(ShareId, Hash, &SharePath) -> bool,
    ) -> std::io::Result<()> {
        let mut segments = self.disk.as_ref().map(|segments| segments.lock());
        let (records, mut names, mut files) =
            (self.index.records(), HashSet::new(), HashSet::new());
        for record in records.iter().filter(|it| it.key.kind != Kind::Piece) {
            let Key { share, within: root, kind, .. } = record.key;
            let read = || {
                let (path, body) = unlabelled(record.read_all(Wait::Yes).ok()?).ok()?;
                Some((SharePath::canonical(str::from_utf8(&path).ok()?).ok()?, body))
            };
            let Some((_, body)) = read().filter(|(path, _)| is_kept(share, root, path)) else {
                continue;
            };
            names.insert(record.key);
            if kind == Kind::Entry {
                files.extend(FileEntry::read(&mut Reader(&body)).map(|file| (share, file.hash)));
            }
        }
        let keep = |key: &Key| match key.kind {
            Kind::Piece => files.contains(&(key.share, key.within)),
            Kind::Entry | Kind::Page => names.contains(key),
        };
        records.iter().filter(|it| !keep(&it.key)).for_each(|it| self.index.forget(it));
        self.checked.thin_out(&self.index);
        segments.iter_mut().try_for_each(|segments| segments.erase_unless(keep, &self.index))
    }

    fn read(
        &self,
        (share, root): (ShareId, Hash),
        path: &SharePath,
        (offset, length): (u64, u32),
        known_entry: bool,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let file = self.file((share, root, path.clone()), (!known_entry).then_some(out), wait)?;
        if offset > file.size {
            return Err(Refusal::NotHere.into());
        }
        let (mut held, mut lacking) = (Vec::new(), Ok(()));
        // All are tried, so that one fetch can replace all that are damaged.
        for number in pieces_touched(&file, offset, length) {
            lacking = lacking.and(self.piece(share, &file, number, wait).map(|it| held.push(it)));
        }
        lacking?;
        let read = |at: usize, offset, buffer: &mut [u8]| held[at].1.read(offset, buffer, wait);
        write_from_pieces(&file, (offset, length), |at| &held[at].0, read, out).map_err(
            |(at, fault)| {
                if !matches!(fault, Fault::Unserved(_)) {
                    held[at..].iter().for_each(|unchecked| self.index.forget(&unchecked.1));
                }
                self.on_fault(&held[at].1, fault)
            },
        )
    }

    /// The entry of a file. Appends its proof if there is an `out`.
    fn file(
        &self,
        name: Name,
        out: Option<&mut Vec<u8>>,
        wait: Wait,
    ) -> Result<FileEntry, Unserved> {
        let known = self.checked.entries.get(&name).filter(|(_, record)| !record.is_gone());
        let proof = if out.is_some() { self.checked.proofs.get(&name) } else { Some(Bytes::new()) };
        let (file, proof) = match known.zip(proof) {
            Some(((file, record), proof)) => {
                record.mark_used();
                (file, proof)
            }
            None => {
                let (share, root, ref path) = name;
                let check = |body| split_entry(root, path, unlabelled(body)?.1);
                let ((file, proof, _), record) =
                    self.checked(&Key::of_entry(share, root, path), wait, check)?;
                self.checked.proofs.insert(name.clone(), proof.clone());
                self.checked.entries.insert(name, (file, record));
                (file, proof)
            }
        };
        out.into_iter().for_each(|out| out.extend_from_slice(&proof));
        Ok(file)
    }

    fn list(
        &self,
        (share, root): (ShareId, Hash),
        path: &SharePath,
        cursor: u64,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let key = Key::of_page(share, root, path, cursor);
        let page = match self.index.get(&key).ok_or(Unserved::Missing)?.place() {
            Place::Memory(page) => unlabelled(page).map_err(|_| Unserved::Missing)?.1,
            // Checking a page takes milliseconds, too long for a thread of reads.
            _ if wait == Wait::No => return Err(Unserved::WouldBlock),
            _ => {
                let all = Scope::everything();
                let check = |page| {
                    let (_, page) = unlabelled(page)?;
                    verify_page(root, &all, path, cursor, &page).map(|_| page)
                };
                self.checked(&key, wait, check)?.0
            }
        };
        out.extend_from_slice(&page);
        Ok(())
    }

    fn piece(
        &self,
        share: ShareId,
        file: &FileEntry,
        number: u64,
        wait: Wait,
    ) -> Result<Arc<(Piece, Arc<Record>)>, Unserved> {
        let key = Key::of_piece(share, file, number);
        if let Some(held) = self.checked.pieces.get(&key).filter(|held| !held.1.is_gone()) {
            held.1.mark_used();
            return Ok(held);
        }
        let check = |body: Bytes| Ok(verify_pieces(file, number..number + 1, &body)?.remove(0).0);
        let held = Arc::new(self.checked(&key, wait, check)?);
        self.checked.pieces.insert(key, held.clone());
        Ok(held)
    }

    /// Reads a whole record, and has `check` verify it.
    fn checked<T>(
        &self,
        key: &Key,
        wait: Wait,
        check: impl FnOnce(Bytes) -> Result<T, BadProof>,
    ) -> Result<(T, Arc<Record>), Unserved> {
        let record = self.index.get(key).ok_or(Unserved::Missing)?;
        record.mark_used();
        match record.read_all(wait).and_then(|body| Ok(check(body)?)) {
            Ok(checked) => Ok((checked, record)),
            Err(fault) => Err(self.on_fault(&record, fault)),
        }
    }

    /// A record that cannot be used is dropped, to be fetched again.
    fn on_fault(&self, record: &Arc<Record>, fault: Fault) -> Unserved {
        if let Fault::Unserved(unserved) = fault {
            return unserved;
        }
        tracing::warn!("dropped a piece of the cache: {fault}");
        self.index.forget(record);
        Unserved::Missing
    }
}

impl Drop for PieceCache {
    fn drop(&mut self) {
        self.close();
    }
}

fn write_all(index: &Index, checked: &Checked, segments: &Mutex<Segments>) {
    let mut is_failing = false;
    while let Some(records) = index.next_unwritten() {
        let written = segments.lock().write(&records, index);
        match &written {
            Ok(count) => index.on_written(&records[..*count]),
            Err(_) if index.is_closed() => return,
            Err(error) => {
                if !is_failing {
                    tracing::warn!("the cache cannot write, and keeps to memory for now: {error}");
                }
                std::thread::sleep(AFTER_REFUSAL);
            }
        }
        is_failing = written.is_err();
        checked.thin_out(index);
    }
}

/// The record of an entry or a page starts with its path, so that [`PieceCache::retain`] can judge it.
fn labelled(path: &SharePath, reply: &[u8]) -> Bytes {
    let path = path.as_str().as_bytes();
    [&(path.len() as u32).to_le_bytes(), path, reply].concat().into()
}

/// The path and the reply.
fn unlabelled(record: Bytes) -> Result<(Bytes, Bytes), BadProof> {
    let mut reader = Reader(&record);
    let length = reader.u32()?;
    let path = reader.take(length as usize)?;
    Ok((record.slice_ref(path), record.slice_ref(reader.0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_checked_is_forgotten_with_its_records() {
        let cache = PieceCache::in_memory(u64::MAX);
        let (file, path) = (FileEntry::of(b""), "f".parse::<SharePath>().unwrap());
        for version in 0..=200 {
            let (root, entry) = (Hash([version; 32]), Some((file, Some(labelled(&path, b"")))));
            let (path, pieces) = (path.clone(), Vec::new());
            cache.keep(Arrived { share: 1, root, path, entry, pieces, page: None });
            cache.retain(|_, other, _| other == root).unwrap();
            assert!(cache.entry((1, root), &"f".parse().unwrap()).is_some());
            assert!(cache.checked.entries.len() <= 2);
        }
    }
}
