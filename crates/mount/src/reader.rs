//! One open file.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use countdown_client::{BLOCK_BYTES, OpenFile};
use countdown_model::{Outcome, Refusal};
use fuser::{INodeNo, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::outages::Outages;

/// The state behind one file descriptor.
pub struct Reader {
    pub file: OpenFile,
    pub inode: INodeNo,
    delivered: AtomicU64,
    /// The start and the end of each read that was refused.
    refused: Mutex<BTreeMap<u64, u64>>,
}

impl Reader {
    pub fn new(file: OpenFile, inode: INodeNo) -> Self {
        Self { file, inode, delivered: AtomicU64::default(), refused: Mutex::default() }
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
            let piece = outages.ask(block, pin!(self.file.read_in_block(at, end))).await;
            // The file is proven to exist, so the peer is at fault.
            let piece = piece.map_err(|refusal| match refusal.outcome() {
                Outcome::NotFound => Refusal::NotHere,
                _ => refusal,
            })?;
            at += piece.len() as u64;
            pieces.push(piece);
        }
        self.delivered.fetch_add(at - offset, Relaxed);
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// The page cache keeps repeats away, so the count of bytes is enough.
    pub fn has_read_all(&self) -> bool {
        self.delivered.load(Relaxed) >= self.file.entry().size
    }

    /// Notes a refused read, and tells whether a program waits for it.
    ///
    /// The kernel does not mark its read-ahead, and tells no program if that fails. It asks again
    /// for just the page that a program needs, or the group of pages if it keeps them in groups.
    pub fn on_refused(&self, offset: u64, length: u32, flags: OpenFlags) -> bool {
        let mut refused = self.refused.lock();
        let is_repeat = refused.range(..=offset).next_back().is_some_and(|(_, end)| offset < *end);
        let is_direct = OFlags::from_bits_retain(flags.0 as u32).contains(OFlags::DIRECT);
        let is_needed = is_repeat || is_direct || length as usize <= rustix::param::page_size();
        if !is_needed {
            refused.insert(offset, offset + u64::from(length));
        }
        is_needed
    }
}
