//! One reply that the cache keeps, and where its bytes are.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use bytes::Bytes;
use countdown_model::{Hash, ShareId, SharePath};
use parking_lot::Mutex;

use crate::codec::{Reader, Truncated};
use crate::fault::Fault;
use crate::library::disk::OpenFile;
use crate::{FileEntry, Unserved, Wait};

/// A key and a length, which go before each record on disk.
pub const HEAD_BYTES: usize = 4 + 1 + 32 + 16 + 4;

/// Names the question that a record answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    pub share: ShareId,
    pub kind: Kind,
    /// The file's hash for a piece, and otherwise the version's root.
    pub within: Hash,
    part: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// The proof that a file is at a path.
    Entry,
    /// A page of a listing that hides nothing.
    Page,
    Piece,
}

pub struct Record {
    pub key: Key,
    pub length: u32,
    place: Mutex<Place>,
    /// How often it has been read, up to 2. Once does not count, as that is what it was fetched for.
    reads: AtomicU8,
}

#[derive(Clone)]
pub enum Place {
    Memory(Bytes),
    Disk(Arc<OpenFile>, u64),
    Gone,
}

impl Key {
    pub fn of_entry(share: ShareId, root: Hash, path: &SharePath) -> Self {
        Self { kind: Kind::Entry, ..Self::of_page(share, root, path, 0) }
    }

    pub fn of_page(share: ShareId, root: Hash, path: &SharePath, cursor: u64) -> Self {
        let mut part = [0; 16];
        let mut hasher = blake3::Hasher::new();
        hasher.update(&cursor.to_le_bytes()).update(path.as_str().as_bytes());
        hasher.finalize_xof().fill(&mut part);
        Self { share, kind: Kind::Page, within: root, part: u128::from_le_bytes(part) }
    }

    /// It has the size too, since an owner can name one hash with two sizes.
    pub fn of_piece(share: ShareId, file: &FileEntry, number: u64) -> Self {
        let part = u128::from(file.size) << 64 | u128::from(number);
        Self { share, kind: Kind::Piece, within: file.hash, part }
    }
}

impl Record {
    pub fn new(key: Key, length: u32, place: Place) -> Arc<Self> {
        let reads = u8::from(matches!(place, Place::Disk(..))).into();
        Arc::new(Self { key, length, place: Mutex::new(place), reads })
    }

    pub fn head(&self) -> Vec<u8> {
        let Key { share, kind, within, part } = self.key;
        let (share, part, length) =
            (share.to_le_bytes(), part.to_le_bytes(), self.length.to_le_bytes());
        [&share[..], &[kind as u8 + 1], &within.0, &part, &length].concat()
    }

    /// The key and length in what [`Self::head`] wrote.
    pub fn parse_head(head: &[u8]) -> Result<(Key, u32), Truncated> {
        let mut head = Reader(head);
        let share = head.u32()?;
        let kinds = [Kind::Entry, Kind::Page, Kind::Piece];
        let kind = *kinds.get(usize::from(head.u8()?).wrapping_sub(1)).ok_or(Truncated)?;
        let (within, part) = (Hash(head.array()?), u128::from_le_bytes(head.array()?));
        Ok((Key { share, kind, within, part }, head.u32()?))
    }

    /// Fills `buffer` from `offset`. The bytes are not checked.
    pub fn read(&self, offset: u64, buffer: &mut [u8], wait: Wait) -> Result<(), Fault> {
        match self.place() {
            Place::Memory(bytes) => {
                buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
                Ok(())
            }
            Place::Disk(file, start) => file.read(start + offset, buffer, wait),
            Place::Gone => Err(Unserved::Missing.into()),
        }
    }

    pub fn read_all(&self, wait: Wait) -> Result<Bytes, Fault> {
        if let Place::Memory(bytes) = self.place() {
            return Ok(bytes);
        }
        let mut bytes = vec![0; self.length as usize];
        self.read(0, &mut bytes, wait).map(|()| bytes.into())
    }

    pub fn place(&self) -> Place {
        self.place.lock().clone()
    }

    pub fn is_gone(&self) -> bool {
        matches!(*self.place.lock(), Place::Gone)
    }

    /// What has gone stays gone.
    pub fn move_to(&self, new: Place) {
        let mut place = self.place.lock();
        if !matches!(*place, Place::Gone) {
            *place = new;
        }
    }

    pub fn mark_used(&self) {
        self.reads.store(2.min(self.reads.load(Relaxed) + 1), Relaxed);
    }

    /// Whether it has been read again since it was last written.
    pub fn take_used(&self) -> bool {
        self.reads.swap(1, Relaxed) > 1
    }
}
