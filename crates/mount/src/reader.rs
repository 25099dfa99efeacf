//! One open file.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use countdown_client::OpenFile;
use countdown_model::{Outcome, Refusal};
use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The kernel repeats a failed read-ahead at once, page by page. Without this memory one `read`
/// would wait out a silent peer twice.
const OUTAGE_MEMORY: Duration = Duration::from_millis(250);

/// The state behind one file descriptor.
pub struct Reader {
    pub file: OpenFile,
    pub inode: INodeNo,
    delivered: AtomicU64,
    outage: Mutex<Option<(Instant, Refusal)>>,
}

impl Reader {
    pub fn new(file: OpenFile, inode: INodeNo) -> Self {
        Self { file, inode, delivered: AtomicU64::default(), outage: Mutex::default() }
    }

    /// All of the range that lies in the file, or a refusal. The kernel takes anything shorter for
    /// the end of the file, and fills the rest of the page with zeros.
    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, Refusal> {
        if let Some((at, refusal)) = &*self.outage.lock()
            && at.elapsed() < OUTAGE_MEMORY
        {
            return Err(refusal.clone());
        }
        self.file.read(offset, length.into()).await.map_err(|refusal| self.explain(refusal))
    }

    /// Counts `bytes` as delivered, and tells whether they complete the file. The page cache keeps
    /// repeats away, so the count is enough.
    pub fn completes(&self, bytes: &Bytes) -> bool {
        let (length, size) = (bytes.len() as u64, self.file.entry().size);
        let before = self.delivered.fetch_add(length, Ordering::Relaxed);
        before < size && before + length >= size
    }

    fn explain(&self, refusal: Refusal) -> Refusal {
        match refusal.outcome() {
            Outcome::Unavailable => *self.outage.lock() = Some((Instant::now(), refusal.clone())),
            // The file is proven to exist, so the peer is at fault.
            Outcome::NotFound => return Refusal::NotHere,
            _ => {}
        }
        refusal
    }
}
