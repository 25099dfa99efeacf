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
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

/// The server buffers a chunk or two. Were they whole blocks, each hang-up would waste a unit more.
const CHUNK_BYTES: u64 = 256 << 10;
/// Long enough for a local reader to take the headers and hang up.
const HANG_UP_DELAY: Duration = Duration::from_millis(20);

/// What is left to send.
pub struct Pieces {
    file: OpenFile,
    queue: VecDeque<Piece>,
    delay_start: bool,
    must_gather: bool,
    _permit: Arc<OwnedSemaphorePermit>,
}

/// One stretch of a body.
pub enum Piece {
    Ready(Bytes),
    File(Range<u64>),
}

impl Pieces {
    pub fn new(file: OpenFile, pieces: Vec<Piece>, permit: Arc<OwnedSemaphorePermit>) -> Self {
        Self { file, queue: pieces.into(), delay_start: false, must_gather: false, _permit: permit }
    }

    /// The length of the whole body.
    pub fn length(&self) -> u64 {
        let lengths = self.queue.iter().map(|piece| match piece {
            Piece::Ready(bytes) => bytes.len() as u64,
            Piece::File(range) => range.end - range.start,
        });
        lengths.fold(0, u64::saturating_add)
    }

    /// Fetches the first block now, while a refusal can still have its own status.
    pub async fn prime(&mut self) -> Result<(), Refusal> {
        let first = self.queue.iter().find_map(|piece| match piece {
            Piece::Ready(_) => None,
            Piece::File(range) => Some(range.clone()),
        });
        let Range { start, end } = first.unwrap_or_default();
        // A file of its own, so that these bytes do not count twice toward a sequential run.
        self.file.reopen().read_in_block(start, end).await.map(drop)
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
            let mut all = VecDeque::new();
            while let Some(chunk) = self.next().await? {
                all.push_back(Piece::Ready(chunk));
            }
            self.queue = all;
        }
        self.next().await
    }

    async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        let Range { start, end } = match self.queue.pop_front() {
            None => return Ok(None),
            Some(Piece::Ready(bytes)) => return Ok(Some(bytes)),
            Some(Piece::File(range)) => range,
        };
        self.file.stop_at(end);
        let chunk = self.file.read_in_block(start, end.min(start + CHUNK_BYTES)).await?;
        let rest = start + chunk.len() as u64..end;
        if !rest.is_empty() {
            self.queue.push_front(Piece::File(rest));
        }
        Ok(Some(chunk))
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
