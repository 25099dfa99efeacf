//! Snapshot files. Their checksums live in the log, which also says which one is installed.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, mem};

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::disk::{closed, damage, on_lane};
use crate::format::{self, FILE_HEADER, SNAPSHOT_MAGIC, SNAPSHOT_PREFIX, SnapshotInfo};
use crate::{Disk, DiskFile, Lane};

/// A complete, durable snapshot. Unless it is installed, its file goes with the last clone.
#[derive(Clone)]
pub struct Snapshot {
    info: SnapshotInfo,
    file: Arc<SnapshotFile>,
}

impl Snapshot {
    /// What it is.
    pub fn info(&self) -> &SnapshotInfo {
        &self.info
    }

    /// Two files may hold the same contents.
    pub fn is_same_file(&self, other: &Self) -> bool {
        self.name() == other.name()
    }

    /// Up to `max` bytes from `offset`, and none at the end. Their receiver checks them.
    pub async fn chunk(&self, offset: u64, max: usize) -> io::Result<Bytes> {
        let file = self.file.handle().clone();
        let mut bytes = vec![0; self.info.length.saturating_sub(offset).min(max as u64) as usize];
        let offset = FILE_HEADER as u64 + offset.min(self.info.length);
        let read = move || file.read_at(offset, &mut bytes).map(|()| bytes.into());
        on_lane(&*self.file.disk, Lane::Short, read).await
    }

    /// The contents in pieces of up to `max` bytes, checked as they are read.
    pub fn chunks(&self, max: usize) -> Chunks {
        Chunks { snapshot: self.clone(), max, offset: 0, hasher: Box::default() }
    }

    /// Streams the contents to `parse` in the background. Fails if the checksum is wrong.
    pub async fn read<T: Send + 'static>(
        &self,
        parse: impl FnOnce(&mut dyn BufRead) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        on_lane(&*self.file.disk, Lane::Long, move || this.read_now(parse)).await
    }

    /// Opens and checks the installed snapshot.
    pub(crate) fn reopen(
        disk: Arc<dyn Disk>,
        name: String,
        info: SnapshotInfo,
    ) -> io::Result<Self> {
        let handle = disk.open(&name)?;
        if handle.size()? != FILE_HEADER as u64 + info.length {
            return Err(damage(format!("{name} has the wrong length")));
        }
        let mut header = [0; FILE_HEADER];
        handle.read_at(0, &mut header)?;
        format::check_file_header(&name, SNAPSHOT_MAGIC, &header)?;
        let file = Arc::new(SnapshotFile { disk, name, handle: Some(handle), keep: true.into() });
        let snapshot = Self { info, file };
        snapshot.read_now(|_| Ok(()))?;
        Ok(snapshot)
    }

    pub(crate) fn name(&self) -> &str {
        &self.file.name
    }

    pub(crate) fn keep(&self, keep: bool) {
        self.file.keep.store(keep, Ordering::SeqCst);
    }

    fn read_now<T>(&self, parse: impl FnOnce(&mut dyn BufRead) -> io::Result<T>) -> io::Result<T> {
        let source = Source { snapshot: self, offset: 0, hasher: Xxh3::new() };
        let mut reader = BufReader::with_capacity(self.file.disk.sizes().burst, source);
        let parsed = parse(&mut reader);
        io::copy(&mut reader, &mut io::sink())?;
        self.check(&reader.get_ref().hasher).and(parsed)
    }

    fn check(&self, contents: &Xxh3) -> io::Result<()> {
        if contents.digest() != self.info.checksum {
            return Err(damage(format!("{} has the wrong checksum", self.name())));
        }
        Ok(())
    }
}

/// A snapshot that is being read to be sent.
pub struct Chunks {
    snapshot: Snapshot,
    max: usize,
    offset: u64,
    hasher: Box<Xxh3>,
}

impl Chunks {
    /// The next piece. In place of the end, it fails if the pieces have the wrong checksum.
    pub async fn next(&mut self) -> io::Result<Option<Bytes>> {
        if self.offset == self.snapshot.info.length {
            return self.snapshot.check(&self.hasher).map(|()| None);
        }
        let chunk = self.snapshot.chunk(self.offset, self.max).await?;
        self.hasher.update(&chunk);
        self.offset += chunk.len() as u64;
        Ok(Some(chunk))
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Snapshot").field(&self.name()).field(&self.info.index).finish()
    }
}

/// A snapshot that is arriving from another replica. Dropping it removes what has arrived.
pub struct Incoming {
    disk: Arc<dyn Disk>,
    /// Absent after a write that failed or was cancelled.
    sink: Option<Sink>,
}

impl Incoming {
    pub(crate) async fn begin(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let owned = disk.clone();
        let sink = on_lane(&*disk, Lane::Short, move || Sink::create(owned)).await?;
        Ok(Self { disk, sink: Some(sink) })
    }

    /// Adds the next bytes.
    pub async fn write(&mut self, chunk: Bytes) -> io::Result<()> {
        let mut sink = self.sink.take().ok_or_else(closed)?;
        let write = move || sink.write_all(&chunk).map(|()| sink);
        self.sink = Some(on_lane(&*self.disk, Lane::Short, write).await?);
        Ok(())
    }

    /// Makes it durable. Fails unless the bytes are those that `info` describes.
    pub async fn finish(self, info: SnapshotInfo) -> io::Result<Snapshot> {
        let sink = self.sink.ok_or_else(closed)?;
        let (index, meta) = (info.index, info.meta.clone());
        let snapshot = on_lane(&*self.disk, Lane::Short, move || sink.finish(index, meta)).await?;
        if snapshot.info != info {
            return Err(damage("the snapshot that arrived does not match its checksum"));
        }
        Ok(snapshot)
    }
}

struct SnapshotFile {
    disk: Arc<dyn Disk>,
    name: String,
    /// Taken only when this is dropped.
    handle: Option<Arc<dyn DiskFile>>,
    keep: AtomicBool,
}

impl SnapshotFile {
    fn handle(&self) -> &Arc<dyn DiskFile> {
        self.handle.as_ref().expect("it has not been dropped")
    }
}

impl Drop for SnapshotFile {
    fn drop(&mut self) {
        if *self.keep.get_mut() {
            return;
        }
        // Freeing a large file is slow, and happens at the last close: do both in the background.
        let (disk, name, handle) =
            (self.disk.clone(), mem::take(&mut self.name), self.handle.take());
        self.disk.run(Lane::Long, Box::new(move || drop((disk.remove(&name), handle))));
    }
}

/// Writes a snapshot in bursts, syncing each, so that the log never waits behind much of it.
pub(crate) struct Sink {
    file: Arc<SnapshotFile>,
    buffer: Vec<u8>,
    burst: usize,
    length: u64,
    hasher: Box<Xxh3>,
}

impl Sink {
    pub fn create(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let name = format!("{SNAPSHOT_PREFIX}{:016x}", disk.random());
        let (handle, burst) = (disk.create(&name)?, disk.sizes().burst);
        let file = Arc::new(SnapshotFile { disk, name, handle: Some(handle), keep: false.into() });
        file.handle().write_at(0, &format::file_header(SNAPSHOT_MAGIC))?;
        Ok(Self { file, buffer: Vec::new(), burst, length: 0, hasher: Box::default() })
    }

    pub fn finish(mut self, index: u64, meta: Vec<u8>) -> io::Result<Snapshot> {
        self.flush()?;
        self.file.disk.sync_folder()?;
        let info =
            SnapshotInfo { index, meta, length: self.length, checksum: self.hasher.digest() };
        Ok(Snapshot { info, file: self.file })
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == self.burst {
            self.flush()?;
        }
        let taken = bytes.len().min(self.burst - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.handle().write_at(FILE_HEADER as u64 + self.length, &self.buffer)?;
        self.file.handle().sync()?;
        self.hasher.update(&self.buffer);
        self.length += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

struct Source<'a> {
    snapshot: &'a Snapshot,
    offset: u64,
    hasher: Xxh3,
}

impl Read for Source<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.snapshot.info.length - self.offset).min(buffer.len() as u64);
        let buffer = &mut buffer[..length as usize];
        self.snapshot.file.handle().read_at(FILE_HEADER as u64 + self.offset, buffer)?;
        self.hasher.update(buffer);
        self.offset += length;
        Ok(buffer.len())
    }
}
