//! One reader of a file in a [`BlockReader`], and what is read ahead for it.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use countdown_content::{FileEntry, Kind};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use crate::parts::LONG_BYTES;
use crate::{BLOCK_BYTES, BlockReader, Listed};

/// Read-ahead starts once this many blocks were read in a row, so that a probe pays for none.
const RUN_BEFORE_READ_AHEAD: u64 = 3;
const MAX_BLOCKS_AHEAD: u64 = 8;

/// One reader's view of a file. It follows that reader's reads to tell whether they are sequential.
pub struct OpenFile {
    blocks: BlockReader,
    path: SharePath,
    entry: FileEntry,
    /// Nothing from here on is read ahead.
    horizon: u64,
    run: Mutex<Run>,
}

/// The consecutive blocks that a reader has touched.
#[derive(Default)]
struct Run {
    first: u64,
    length: u64,
    /// All that was asked for in them.
    bytes: u64,
    /// Blocks before this one have been asked for.
    asked_until: u64,
    streaming: bool,
}

impl OpenFile {
    pub(crate) fn new(blocks: BlockReader, path: SharePath, entry: FileEntry) -> Self {
        Self { blocks, path, entry, horizon: entry.size, run: Mutex::default() }
    }

    /// The file's path in its share.
    pub fn path(&self) -> &SharePath {
        &self.path
    }

    /// The file's size and hash.
    pub fn entry(&self) -> FileEntry {
        self.entry
    }

    /// The same bytes for another reader.
    pub fn reopen(&self) -> Self {
        self.blocks.file(self.path.clone(), self.entry)
    }

    /// Tells the file that its reader will stop at `end`, so that nothing past it is read ahead.
    pub fn stop_at(&mut self, end: u64) {
        self.horizon = end.min(self.entry.size);
    }

    /// Starts to fetch those of these blocks that the file has, for a reader that is expected.
    pub fn fetch_ahead(&self, blocks: Range<u64>) {
        for index in blocks.start..blocks.end.min(self.entry.size.div_ceil(BLOCK_BYTES)) {
            self.blocks.fetch_ahead(&self.path, self.entry, index);
        }
    }

    /// Reads `length` bytes from `offset`. The result is short only at the end of the file.
    pub async fn read(&self, offset: u64, length: u64) -> Result<Bytes, Refusal> {
        let end = offset.saturating_add(length).min(self.entry.size);
        let first = self.read_in_block(offset, end).await?;
        if offset + first.len() as u64 >= end {
            return Ok(first);
        }
        let mut all = Vec::new();
        // Only a hint: the size is the word of the share's owner.
        all.try_reserve_exact((end - offset) as usize).ok();
        all.extend_from_slice(&first);
        while offset + (all.len() as u64) < end {
            all.extend_from_slice(&self.read_in_block(offset + all.len() as u64, end).await?);
        }
        Ok(all.into())
    }

    /// The bytes from `offset` up to `end` or the end of their block, with no copy.
    pub async fn read_in_block(&self, offset: u64, end: u64) -> Result<Bytes, Refusal> {
        self.blocks.check()?;
        let end = end.min(self.entry.size);
        if offset >= end {
            return Ok(Bytes::new());
        }
        let index = offset / BLOCK_BYTES;
        let range = offset..end.min((index + 1) * BLOCK_BYTES);
        let bytes = {
            let mut run = self.run.lock();
            run.touch(index);
            let is_scattered = run.bytes.max(end - offset) < LONG_BYTES;
            run.bytes += range.end - range.start;
            let bytes = self.blocks.bytes(&self.path, self.entry, range, is_scattered);
            self.read_ahead(index, &mut run);
            bytes
        };
        bytes.await
    }

    fn read_ahead(&self, index: u64, run: &mut Run) {
        let streams = self.set_streaming(run.length >= RUN_BEFORE_READ_AHEAD, run);
        // Blocks read ahead must not push each other out before they are used.
        let fair_share = self.blocks.most_bytes() / 2 / streams.max(1);
        let ahead = run.earned().min(fair_share as u64 / BLOCK_BYTES);
        let until = (index + 1 + ahead).min(self.horizon.div_ceil(BLOCK_BYTES));
        self.fetch_ahead(run.asked_until.max(index + 1)..until);
        run.asked_until = run.asked_until.max(until);
    }

    /// Returns how many files are streaming.
    fn set_streaming(&self, streaming: bool, run: &mut Run) -> usize {
        let streams = self.blocks.streams();
        match (std::mem::replace(&mut run.streaming, streaming), streaming) {
            (false, true) => streams.fetch_add(1, Ordering::Relaxed) + 1,
            (true, false) => streams.fetch_sub(1, Ordering::Relaxed) - 1,
            _ => streams.load(Ordering::Relaxed),
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.set_streaming(false, &mut self.run.lock());
    }
}

impl Run {
    /// The kernel sends a mount its reads slightly out of order, so the block before the newest
    /// does not end the run.
    fn touch(&mut self, index: u64) {
        let next = self.first + self.length;
        if index == next {
            self.length += 1;
        } else if index > next || index + 2 < next || index < self.first {
            (self.first, self.length, self.bytes, self.asked_until) = (index, 1, 0, 0);
        }
    }

    /// Grows with the run, so that a reader that stops wastes less than it used.
    fn earned(&self) -> u64 {
        (self.length + 1).saturating_sub(RUN_BEFORE_READ_AHEAD).min(MAX_BLOCKS_AHEAD)
    }
}

impl BlockReader {
    /// Opens a file that is about to be read from its start. See [`Self::open_at`].
    pub async fn open(&self, path: &SharePath) -> Result<OpenFile, Refusal> {
        self.open_at(path, 0).await
    }

    /// Opens a file that is about to be read at `offset`. If its entry is not cached, the block
    /// there is fetched, since that proves the entry for no extra unit. It follows no link; see
    /// [`Capability::following`](crate::Capability::following). The file stays in the version that it was opened in.
    pub async fn open_at(&self, path: &SharePath, offset: u64) -> Result<OpenFile, Refusal> {
        self.open_to_read(path, offset..u64::MAX).await
    }

    /// Like [`Self::open_at`], for a reader that wants only `range`, which may cost fewer bytes.
    pub async fn open_to_read(
        &self,
        path: &SharePath,
        range: Range<u64>,
    ) -> Result<OpenFile, Refusal> {
        self.check()?;
        let range = &range;
        let open = self.capability().in_one_version(|fixed| async move {
            self.over(fixed.into_owned()).open_in_version(path, range).await
        });
        open.await
    }

    async fn open_in_version(
        &self,
        path: &SharePath,
        range: &Range<u64>,
    ) -> Result<OpenFile, Refusal> {
        let entry = match self.capability().cached_kind(path).transpose()? {
            Some(Kind::File(entry)) => entry,
            Some(Kind::Folder(modified)) => {
                return Err(Refusal::IsFolder(path.clone(), modified.map(|it| it.0)));
            }
            Some(Kind::Link(_)) => return Err(Refusal::IsLink(path.clone())),
            None => match self.capability().unchanged_file(path).await? {
                Some(entry) => entry,
                None => self.prove_entry(path, range).await?,
            },
        };
        Ok(self.file(path.clone(), entry))
    }

    /// Opens a file whose `entry` came from this handle's listing, so a following capability's must
    /// be fixed. Free.
    pub fn file(&self, path: SharePath, entry: FileEntry) -> OpenFile {
        self.capability().remember_entry(&path, entry);
        self.capability().feed().inspect(|it| it.listings.keep(&path, Listed::File(entry), None));
        OpenFile::new(self.clone(), path, entry)
    }
}
