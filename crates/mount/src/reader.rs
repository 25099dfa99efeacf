//! One open file.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use countdown_client::{BLOCK_BYTES, OpenFile};
use countdown_model::{Outcome, Refusal};
use fuser::INodeNo;

use crate::outages::Outages;

/// The state behind one file descriptor.
pub struct Reader {
    pub file: OpenFile,
    pub inode: INodeNo,
    delivered: AtomicU64,
}

impl Reader {
    pub fn new(file: OpenFile, inode: INodeNo) -> Self {
        Self { file, inode, delivered: AtomicU64::default() }
    }

    /// All of the range that lies in the file, or a refusal. The kernel takes anything shorter for
    /// the end of the file, and fills the rest of the page with zeros.
    pub async fn read(
        &self,
        offset: u64,
        length: u32,
        outages: &Outages,
    ) -> Result<Bytes, Refusal> {
        let (end, mut pieces) = (self.file.entry().size.min(offset + u64::from(length)), vec![]);
        let mut at = offset;
        // Block by block, so that an outage is remembered for the one that it hit.
        while pieces.is_empty() || at < end {
            let block = (self.file.path().clone(), Some(at / BLOCK_BYTES));
            let piece = outages.ask(block, self.file.read_in_block(at, end)).await;
            // The file is proven to exist, so the peer is at fault.
            let piece = piece.map_err(|refusal| match refusal.outcome() {
                Outcome::NotFound => Refusal::NotHere,
                _ => refusal,
            })?;
            at += piece.len() as u64;
            pieces.push(piece);
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Counts `bytes` as delivered, and tells whether they complete the file. The page cache keeps
    /// repeats away, so the count is enough.
    pub fn completes(&self, bytes: &Bytes) -> bool {
        let (length, size) = (bytes.len() as u64, self.file.entry().size);
        let before = self.delivered.fetch_add(length, Ordering::Relaxed);
        before < size && before + length >= size
    }
}
