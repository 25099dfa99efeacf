//! One reader of a file in a [`BlockReader`], and what is read ahead for it.

use std::ops::Range;

use bytes::Bytes;
use countdown_content::{FileEntry, Kind};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use super::blocks::{BlockReader, Claim};
use super::forecast::{Names, Read, Request, Run, Size};
use super::memory::Loan;
use super::stakes::Stake;
use crate::{BLOCK_BYTES, Capability, Listed};

/// One reader's view of a file. It follows that reader's reads to tell whether they are sequential.
pub struct OpenFile {
    blocks: BlockReader,
    path: SharePath,
    entry: FileEntry,
    request: Option<Request>,
    run: Mutex<Run>,
    /// On the block that its request is in the middle of.
    claim: Mutex<Option<Claim>>,
}

impl OpenFile {
    fn new(blocks: BlockReader, path: SharePath, entry: FileEntry) -> Self {
        Self { blocks, path, entry, request: None, run: Mutex::default(), claim: Mutex::default() }
    }

    /// The file's path in its share.
    pub fn path(&self) -> &SharePath {
        &self.path
    }

    /// The file's size and hash.
    pub fn entry(&self) -> FileEntry {
        self.entry
    }

    /// To be passed before bytes that were read earlier are handed out. See [`BlockReader::confirm`].
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.blocks.confirm().await
    }

    /// The same bytes for another reader.
    pub fn reopen(&self) -> Self {
        self.blocks.file(self.path.clone(), self.entry)
    }

    /// Tells the file that its reader will stop at `end`. Nothing past it is read ahead, unless the
    /// reader goes on from where another stopped.
    pub fn stop_at(&mut self, end: u64) {
        self.request = Some(Request { end: end.min(self.entry.size), is_firm: false });
    }

    /// Like [`Self::stop_at`], for a reader that wants all up to `end`. It is read ahead from its first read.
    pub fn will_read_to(&mut self, end: u64) {
        self.request = Some(Request { end: end.min(self.entry.size), is_firm: true });
    }

    /// Room to hold the result of one [`Self::read_in_block`], which keeps its whole block alive.
    /// Without it, a reader that may pause should copy the few bytes that it needs.
    pub fn try_loan(&self) -> Option<Loan> {
        self.blocks.memory().try_loan(self.entry.size.min(BLOCK_BYTES))
    }

    /// Waits for room to hold `bytes` of the file. It takes at most a quarter of the cache.
    pub async fn loan(&self, bytes: u64) -> Loan {
        self.blocks.memory().loan(bytes).await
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
        self.blocks.confirm().await?;
        let end = end.min(self.entry.size);
        if offset >= end {
            return Ok(Bytes::new());
        }
        let index = offset / BLOCK_BYTES;
        let range = offset..end.min((index + 1) * BLOCK_BYTES);
        let wanted_end = self.request.map_or(end, |it| it.end.max(end));
        let request = self.request.unwrap_or(Request { end: self.entry.size, is_firm: false });
        let (path, size) = (&self.path, self.entry.size);
        let read = Read { path, size, range: range.clone(), wanted_end, request };
        let capability = self.blocks.capability();
        let limits = self.blocks.limits(path);
        let (ahead, scattered_end) = {
            let mut run = self.run.lock();
            let ahead = self.blocks.forecast().lock().on_read(&mut run, &read, limits, capability);
            (ahead, (!run.is_stream).then_some(wanted_end))
        };
        let goes_on =
            self.request.is_some_and(|it| range.end < it.end.min((index + 1) * BLOCK_BYTES));
        let bytes = {
            let mut claim = self.claim.lock();
            // The old claim lasts until the bytes are found.
            let mut old = claim.take().filter(|it| it.block.1 == index);
            *claim =
                goes_on.then(|| old.take().unwrap_or_else(|| self.blocks.claim(&self.path, index)));
            self.blocks.bytes(&self.path, self.entry, range, scattered_end)
        };
        self.read_ahead(ahead);
        bytes.await
    }

    fn read_ahead(&self, blocks: Vec<(SharePath, u64)>) {
        if !blocks.is_empty() {
            self.blocks.capability().remember_entry(&self.path, self.entry);
        }
        for block in blocks {
            let stake = if block.0 == self.path { Stake::OpenFile } else { Stake::NextFile };
            if !self.blocks.guess(block, stake) {
                break;
            }
        }
    }
}

impl Names for Capability {
    fn size_of(&self, path: &SharePath) -> Size {
        match self.cached_kind(path) {
            Some(Ok(Kind::File(entry))) => Size::Bytes(entry.size),
            Some(_) => Size::NoFile,
            None => Size::Unknown,
        }
    }

    fn listed_after(&self, path: &SharePath) -> Option<(SharePath, u64)> {
        let folder = path.parent()?;
        let entries = self.payer(path).cached_entries(&folder)?;
        let later = &entries[entries.partition_point(|it| it.name.as_str() <= path.name())..];
        let mut files = later.iter().filter_map(|it| Some((&it.name, it.kind.file()?.size)));
        let (name, size) = files.find(|(_, size)| *size > 0)?;
        Some((folder.join(name).ok()?, size))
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
        let file = self.open_to_read(path, offset..u64::MAX).await?;
        Ok(OpenFile { claim: Mutex::default(), ..file })
    }

    /// Like [`Self::open_at`], for a reader that wants only `range`, which may cost fewer bytes.
    /// The cache keeps the first block for it until it reads, or drops the file.
    pub async fn open_to_read(
        &self,
        path: &SharePath,
        range: Range<u64>,
    ) -> Result<OpenFile, Refusal> {
        self.confirm().await?;
        let (claim, range) = (self.claim(path, range.start / BLOCK_BYTES), &range);
        let open = self.capability().in_one_version(|fixed| async move {
            self.over(fixed.into_owned()).open_in_version(path, range).await
        });
        Ok(OpenFile { claim: Some(claim).into(), ..open.await? })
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
        if self.capability().keeps_listings() {
            let earlier =
                self.capability().covering(&path).filter_map(Capability::earlier_listings);
            earlier.for_each(|it| it.keep(&path, Listed::File(entry), None));
        }
        OpenFile::new(self.clone(), path, entry)
    }
}
