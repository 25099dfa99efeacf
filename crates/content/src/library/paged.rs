//! A file that is loaded a checksummed page at a time, as it is touched.
//!
//! Unlike a memory map, it can say that it would have to wait, and damage is an error, not a signal.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::layout;
use crate::codec::{Format, Truncated};
use crate::index::Image;
use crate::source::Fault;
use crate::{Unserved, Wait};

const PAGE_BYTES: usize = 16 << 10;
const STORED_PAGE_BYTES: u64 = (PAGE_BYTES + blake3::OUT_LEN) as u64;

static LOADED_PAGES: AtomicUsize = AtomicUsize::new(0);

pub(super) struct Paged {
    file: File,
    inode: u64,
    /// After the format's header.
    stored_bytes: u64,
    pages: Box<[OnceLock<Box<[u8]>>]>,
}

/// The bytes of a [`Paged`] file.
#[derive(Clone, Copy)]
pub(super) struct Pages<'a>(pub &'a Paged, pub Wait);

impl Paged {
    /// Stores `content` at `path`, durably.
    pub fn write(path: &Path, format: &Format, mut content: impl Read) -> io::Result<()> {
        let mut draft = layout::draft(path, format)?;
        let mut page = Vec::new();
        for number in 0.. {
            page.clear();
            if content.by_ref().take(PAGE_BYTES as u64).read_to_end(&mut page)? == 0 {
                break;
            }
            page.extend(checksum(number, &page));
            draft.write_all(&page)?;
        }
        layout::commit(draft, path)
    }

    pub fn open(path: &Path, format: &Format) -> io::Result<Self> {
        let file = layout::open(path, format)?;
        let metadata = file.metadata()?;
        let stored_bytes = metadata.len().saturating_sub(Format::BYTES as u64);
        let pages = (0..stored_bytes.div_ceil(STORED_PAGE_BYTES)).map(|_| OnceLock::new());
        Ok(Self { file, inode: metadata.ino(), stored_bytes, pages: pages.collect() })
    }

    /// The memory that the pages of all open files take in this process.
    pub fn loaded_bytes() -> usize {
        LOADED_PAGES.load(Relaxed) * PAGE_BYTES
    }

    /// Whether `path` still names this file.
    pub fn is_at(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|metadata| metadata.ino() == self.inode)
    }

    pub fn at(&self, mut offset: u64, length: usize, wait: Wait) -> Result<Cow<'_, [u8]>, Fault> {
        let mut bytes = Cow::Borrowed(&[][..]);
        while bytes.len() < length {
            let page = self.page(offset / PAGE_BYTES as u64, wait)?;
            let rest = page.get(offset as usize % PAGE_BYTES..).filter(|rest| !rest.is_empty());
            let rest = rest.ok_or(Truncated)?;
            let part = &rest[..rest.len().min(length - bytes.len())];
            if bytes.is_empty() {
                bytes = part.into()
            } else {
                bytes.to_mut().extend_from_slice(part)
            }
            offset += part.len() as u64;
        }
        Ok(bytes)
    }

    pub fn load_all(&self) -> Result<(), Fault> {
        (0..self.pages.len() as u64).try_for_each(|number| self.page(number, Wait::Yes).map(drop))
    }

    fn page(&self, number: u64, wait: Wait) -> Result<&[u8], Fault> {
        let slot = self.pages.get(number as usize).ok_or(Truncated)?;
        if let Some(page) = slot.get() {
            return Ok(page);
        }
        if wait == Wait::No {
            return Err(Unserved::WouldBlock.into());
        }
        let start = number * STORED_PAGE_BYTES;
        let mut stored = vec![0; (self.stored_bytes - start).min(STORED_PAGE_BYTES) as usize];
        self.file.read_exact_at(&mut stored, Format::BYTES as u64 + start)?;
        match stored.split_last_chunk() {
            Some((page, sum)) if *sum == checksum(number, page) => Ok(slot.get_or_init(|| {
                LOADED_PAGES.fetch_add(1, Relaxed);
                page.into()
            })),
            _ => Err(Fault::damaged("the library's record of this version is damaged")),
        }
    }
}

impl Drop for Paged {
    fn drop(&mut self) {
        LOADED_PAGES.fetch_sub(self.pages.iter().filter_map(OnceLock::get).count(), Relaxed);
    }
}

impl Image for Pages<'_> {
    fn at(&self, offset: u64, length: usize) -> Result<Cow<'_, [u8]>, Fault> {
        self.0.at(offset, length, self.1)
    }
}

fn checksum(number: u64, page: &[u8]) -> [u8; blake3::OUT_LEN] {
    // The number goes last so that the page starts on a chunk, where BLAKE3 is fastest.
    blake3::Hasher::new().update(page).update(&number.to_le_bytes()).finalize().into()
}
