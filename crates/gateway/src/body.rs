//! A reply's bytes, fetched only as fast as the reader takes them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::IntoResponse;
use bytes::Bytes;
use countdown_client::OpenFile;
use countdown_model::{Refusal, SharePath};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::gathered::Gathered;
use crate::head::Piece;

/// The server buffers a chunk or two. Were they whole blocks, each hang-up would waste a unit more.
const CHUNK_BYTES: u64 = 256 << 10;
/// All that a reply holds while the cache has no room to lend it a block.
const COPY_BYTES: u64 = 16 << 10;
/// Long enough for a local reader to take the headers and hang up.
const HANG_UP_DELAY: Duration = Duration::from_millis(20);

/// What is left to send.
pub struct Pieces {
    file: OpenFile,
    queue: VecDeque<Piece>,
    delay_start: bool,
    must_gather: bool,
    /// Whether the reader has asked for just these bytes, and not for all from some place on.
    is_firm: bool,
    gathered: Option<Gathered>,
    /// Its one permit goes with each copied chunk, so the next waits until that was sent.
    copies: Arc<Semaphore>,
    _permit: Arc<OwnedSemaphorePermit>,
}

/// A chunk, and what accounts for its memory until the server has sent it.
struct Counted<T>(Bytes, T);

impl<T> AsRef<[u8]> for Counted<T> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Pieces {
    pub fn new(
        file: OpenFile,
        pieces: Vec<Piece>,
        is_firm: bool,
        permit: Arc<OwnedSemaphorePermit>,
    ) -> Self {
        Self {
            file,
            queue: pieces.into(),
            delay_start: false,
            must_gather: false,
            is_firm,
            gathered: None,
            copies: Arc::new(Semaphore::new(1)),
            _permit: permit,
        }
    }

    /// Fetches the first block now, while a refusal can still have its own status.
    pub async fn prime(&mut self) -> Result<(), Refusal> {
        let first = self.queue.iter().position(|piece| matches!(piece, Piece::File(_)));
        let mut chunks = Vec::new();
        for _ in 0..first.map_or(0, |place| place + 1) {
            chunks.extend(self.next().await?);
        }
        chunks.into_iter().rev().for_each(|chunk| self.queue.push_front(Piece::Ready(chunk)));
        Ok(())
    }

    /// Gives the reader a moment to hang up before anything is fetched.
    pub fn delay_start(&mut self) {
        self.delay_start = true;
    }

    /// Holds the whole body in memory before its first byte is sent.
    pub fn send_all_or_nothing(&mut self) {
        self.must_gather = true;
    }

    /// A refusal breaks the connection short of the promised length.
    pub fn into_body(self) -> Body {
        Body::from_stream(futures::stream::try_unfold(self, |mut pieces| async move {
            if std::mem::take(&mut pieces.delay_start) {
                sleep(HANG_UP_DELAY).await;
            }
            match pieces.next_to_send().await {
                Ok(chunk) => Ok(chunk.map(|chunk| (chunk, pieces))),
                Err(refusal) => Err(break_off(pieces.file.path(), refusal).await),
            }
        }))
    }

    async fn next_to_send(&mut self) -> Result<Option<Bytes>, Refusal> {
        if std::mem::take(&mut self.must_gather) {
            let ranges = self.queue.iter().filter_map(|piece| match piece {
                Piece::File(range) => Some(range.clone()),
                Piece::Ready(_) => None,
            });
            let ranges = ranges.collect();
            self.gathered = Some(Gathered::fetch(&mut self.file, ranges).await?);
        }
        if !self.gathered.as_ref().is_some_and(Gathered::may_be_image) && !self.queue.is_empty() {
            self.file.confirm().await?;
        }
        self.next().await
    }

    async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        let Range { start, end } = match self.queue.pop_front() {
            None => return Ok(None),
            Some(Piece::Ready(bytes)) => return Ok(Some(bytes)),
            Some(Piece::File(range)) => range,
        };
        match self.is_firm {
            true => self.file.will_read_to(end),
            false => self.file.stop_at(end),
        }
        let chunk = self.read(start, end).await?;
        let rest = start + chunk.len() as u64..end;
        if !rest.is_empty() {
            self.queue.push_front(Piece::File(rest));
        }
        Ok(Some(chunk))
    }

    /// The first chunk of a range.
    async fn read(&self, start: u64, end: u64) -> Result<Bytes, Refusal> {
        let read = |most| async move {
            let end = end.min(start.saturating_add(most));
            match self.gathered.as_ref().and_then(|it| it.first_of(start..end)) {
                Some(bytes) => Ok(bytes),
                None => self.file.read_in_block(start, end).await,
            }
        };
        if let Some(loan) = self.file.try_loan() {
            return Ok(Bytes::from_owner(Counted(read(CHUNK_BYTES).await?, loan)));
        }
        let turn = self.copies.clone().acquire_owned().await;
        Ok(Bytes::from_owner(Counted(Bytes::copy_from_slice(&read(COPY_BYTES).await?), turn)))
    }
}

/// A body that breaks before its first byte.
pub fn broken(path: SharePath, refusal: Refusal) -> impl IntoResponse {
    let failure = async move { Err::<Bytes, _>(break_off(&path, refusal).await) };
    // With no length, ffmpeg would take the closed connection for the end of an empty file.
    ([(header::CONTENT_LENGTH, "1")], Body::from_stream(futures::stream::once(failure)))
}

async fn break_off(path: &SharePath, refusal: Refusal) -> Refusal {
    tracing::warn!("a reply of `{path}` was cut short: {refusal}");
    // The server drops what it has buffered when a body fails, headers included.
    sleep(HANG_UP_DELAY).await;
    refusal
}
