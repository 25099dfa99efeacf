//! A block on disk. It is encrypted, and its key and hashes are only in the memory of those who paid for it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use bytes::Bytes;
use countdown_content::PieceTree;
use countdown_host::errands::{Errands, KeptFile};
use countdown_host::room::descriptors;
use parking_lot::Mutex;

use crate::BLOCK_BYTES;

/// A block is encrypted and written in pieces that stay in the processor's cache.
const WRITE_BYTES: usize = 256 << 10;
/// Files of the device's cache may take one in this many descriptors.
const DESCRIPTOR_SHARE: u64 = 8;

/// Closing a file that was deleted waits for the disk.
pub(super) static CLOSING: Errands = Errands::new();
/// The files of the device's cache that this process holds, and their bytes.
static OPEN: AtomicU64 = AtomicU64::new(0);
static OPEN_BYTES: AtomicU64 = AtomicU64::new(0);

/// Its file is open, so it outlasts its name in the device's cache, and ends with the process.
pub(super) struct Sealed {
    copy: Where,
    tree: PieceTree,
    key: Key,
}

enum Where {
    /// A file of the device's cache.
    Shared(Arc<KeptFile>),
    /// At this offset.
    Own(Arc<Shelf>, u64),
}

/// One file with no name, for any number of a reader's own blocks.
pub(super) struct Shelf {
    pub file: KeptFile,
    /// The offsets that are free again.
    vacant: Mutex<Vec<u64>>,
    end: AtomicU64,
}

/// A key encrypts only the bytes that it was derived from, so every block counts from zero.
#[derive(Clone, Copy)]
pub(super) struct Key([u8; 16]);

impl Key {
    /// A block with no secret is never shared, so any key will do.
    pub fn of(tree: &PieceTree) -> Self {
        let secret = tree.secret().unwrap_or_else(rand::random);
        Self(*secret.first_chunk().expect("it is longer"))
    }

    /// Encrypts or decrypts `bytes`, which start at a stretch at `offset` in their block.
    pub fn apply(self, offset: usize, bytes: &mut [u8]) {
        let counter = (offset as u128 / 16).to_be_bytes();
        let key = UnboundCipherKey::new(&AES_128, &self.0).and_then(EncryptingKey::ctr);
        key.and_then(|key| key.less_safe_encrypt(bytes, EncryptionContext::Iv128(counter.into())))
            .expect("the key and the counter fit the cipher");
    }

    /// Writes a block at `start` of `file`, and gives the checksum of what it wrote.
    pub fn write(self, bytes: &[u8], file: &File, start: u64) -> io::Result<u32> {
        let (mut buffer, mut checksum) = (Vec::new(), crc32fast::Hasher::new());
        for (offset, piece) in (0..).step_by(WRITE_BYTES).zip(bytes.chunks(WRITE_BYTES)) {
            piece.clone_into(&mut buffer);
            self.apply(offset, &mut buffer);
            checksum.update(&buffer);
            file.write_all_at(&buffer, start + offset as u64)?;
        }
        Ok(checksum.finalize())
    }
}

impl Shelf {
    pub fn new(file: File) -> Self {
        Self { file: KeptFile::new(file, &CLOSING), vacant: Mutex::default(), end: 0.into() }
    }

    /// Writes the block that has `bytes` at `offset` of its file. It waits for the disk.
    pub fn add(self: Arc<Self>, offset: u64, bytes: &[u8]) -> io::Result<Sealed> {
        let vacant = self.vacant.lock().pop();
        let start = vacant.unwrap_or_else(|| self.end.fetch_add(BLOCK_BYTES, Relaxed));
        let tree = PieceTree::of(offset, bytes);
        let sealed = Sealed { copy: Where::Own(self.clone(), start), key: Key::of(&tree), tree };
        sealed.key.write(bytes, &self.file, start).map(|_| sealed)
    }
}

impl Sealed {
    /// `tree` is that of the whole block, as verified. `None` if too many such files are open, or if
    /// they would have more than `most_bytes`.
    pub fn shared(file: Arc<KeptFile>, tree: PieceTree, key: Key, most_bytes: u64) -> Option<Self> {
        let has_descriptor = OPEN.fetch_add(1, Relaxed) < descriptors() / DESCRIPTOR_SHARE;
        let bytes = tree.extent().1 as u64;
        let has_room = OPEN_BYTES.fetch_add(bytes, Relaxed) + bytes <= most_bytes;
        let sealed = Self { copy: Where::Shared(file), tree, key };
        (has_descriptor && has_room).then_some(sealed)
    }

    pub fn length(&self) -> usize {
        self.tree.extent().1
    }

    /// `None` if the disk has lost or altered any of `range`. It waits for the disk.
    pub fn read(&self, range: Range<usize>) -> Option<Bytes> {
        const STRETCH: usize = PieceTree::STRETCH_BYTES;
        let (first, end) = (range.start / STRETCH, range.end.next_multiple_of(STRETCH));
        let start = first * STRETCH;
        let mut bytes = vec![0; end.min(self.length()).checked_sub(start)?];
        let (file, block_start) = match &self.copy {
            Where::Shared(file) => (&**file, 0),
            Where::Own(shelf, start) => (&shelf.file, *start),
        };
        file.read_exact_at(&mut bytes, block_start + start as u64).ok()?;
        self.key.apply(start, &mut bytes);
        let bytes = Some(Bytes::from(bytes)).filter(|it| self.tree.has(first, it))?;
        Some(bytes.slice_ref(bytes.get(range.start - start..range.end - start)?))
    }
}

impl Drop for Sealed {
    fn drop(&mut self) {
        match &self.copy {
            Where::Shared(_) => {
                OPEN.fetch_sub(1, Relaxed);
                OPEN_BYTES.fetch_sub(self.length() as u64, Relaxed);
            }
            Where::Own(shelf, start) => shelf.vacant.lock().push(*start),
        }
    }
}
