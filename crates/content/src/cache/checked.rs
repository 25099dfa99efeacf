//! What is remembered of records that were verified, so that a hit need not check them again.

use std::sync::Arc;

use bytes::Bytes;
use countdown_host::room::within_memory;
use countdown_model::{Hash, ShareId, SharePath};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::index::Index;
use super::piece::Piece;
use super::record::{Key, Record};
use crate::FileEntry;

/// About 256 MiB of hashes, for 10 GiB of pieces. Any other piece is hashed again when it is read.
const PIECES: u64 = 160 << 10;
const ENTRIES: u64 = 256 << 10;
/// The proofs of about 30,000 entries. Any other is read and checked again when a holder asks for it.
const PROOF_BYTES: u64 = 32 << 20;
const USUAL_PROOF_BYTES: u64 = 1 << 10;

/// A path in a version.
pub type Name = (ShareId, Hash, SharePath);

pub struct Checked {
    pub entries: Cache<Name, (FileEntry, Arc<Record>)>,
    pub proofs: Cache<Name, Bytes, ByBytes>,
    pub pieces: Cache<Key, Arc<(Piece, Arc<Record>)>>,
}

#[derive(Clone)]
pub struct ByBytes;

impl Weighter<Name, Bytes> for ByBytes {
    fn weight(&self, (.., path): &Name, proof: &Bytes) -> u64 {
        (size_of::<(Name, Bytes)>() + path.as_str().len() + proof.len()) as u64
    }
}

impl Checked {
    pub fn new() -> Self {
        let proof_bytes = within_memory(PROOF_BYTES);
        let proofs = (proof_bytes / USUAL_PROOF_BYTES) as usize;
        Self {
            entries: Cache::new(within_memory(ENTRIES) as usize),
            proofs: Cache::with_weighter(proofs, proof_bytes, ByBytes),
            pieces: Cache::new(within_memory(PIECES) as usize),
        }
    }

    /// Drops what it has of records that are gone, once those are most. So its size follows the cache's.
    pub fn thin_out(&self, index: &Index) {
        if self.entries.len() + self.pieces.len() > 2 * index.len() {
            self.entries.retain(|_, (_, record)| !record.is_gone());
            self.proofs.retain(|name, _| self.entries.contains_key(name));
            self.pieces.retain(|_, held| !held.1.is_gone());
        }
    }
}
