//! A file that is read a checksummed page at a time.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use quick_cache::sync::Cache;

use crate::codec::{Format, Truncated};
use crate::fault::Fault;

const PAGE_BYTES: usize = 16 << 10;
const STORED_PAGE_BYTES: u64 = (PAGE_BYTES + blake3::OUT_LEN) as u64;
/// A folder is read in five places at once, by a few threads.
const CACHED_PAGES: usize = 64;

pub(super) struct Paged {
    file: File,
    /// After the format's header.
    stored_bytes: u64,
    pages: Cache<u64, Arc<[u8]>>,
}

impl Paged {
    pub fn new(file: File) -> io::Result<Self> {
        let stored_bytes = file.metadata()?.len().saturating_sub(Format::BYTES as u64);
        Ok(Self { file, stored_bytes, pages: Cache::new(CACHED_PAGES) })
    }

    pub fn at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Fault> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let at = offset + bytes.len() as u64;
            let number = at / PAGE_BYTES as u64;
            let page = self.pages.get_or_insert_with(&number, || self.read(number))?;
            let rest = page.get(at as usize % PAGE_BYTES..).filter(|rest| !rest.is_empty());
            let rest = rest.ok_or(Truncated)?;
            bytes.extend_from_slice(&rest[..rest.len().min(length - bytes.len())]);
        }
        Ok(bytes)
    }

    fn read(&self, number: u64) -> Result<Arc<[u8]>, Fault> {
        let start = number * STORED_PAGE_BYTES;
        let mut stored =
            vec![0; self.stored_bytes.saturating_sub(start).min(STORED_PAGE_BYTES) as usize];
        self.file.read_exact_at(&mut stored, Format::BYTES as u64 + start)?;
        let checksum =
            |page| blake3::Hasher::new().update(page).update(&number.to_le_bytes()).finalize();
        match stored.split_last_chunk::<{ blake3::OUT_LEN }>() {
            Some((page, sum)) if checksum(page) == *sum => Ok(page.into()),
            _ => Err(Fault::damaged("the library's record of this version is damaged")),
        }
    }
}
