//! A file's bytes, fetched at the viewer's pace. Whatever is fetched for a viewer that then hangs up
//! was paid for in vain, and a player hangs up at every seek.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use countdown_client::{BLOCK_BYTES, FixedFile};
use countdown_gateway::http::Piece;
use countdown_model::Refusal;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::sync::OwnedSemaphorePermit;

use crate::deliveries::Tally;
use crate::downloads::Download;
use crate::links::Link;
use crate::socket::Unsent;
use crate::words;

/// A range earns one more block of read-ahead for this many that were taken.
const TAKEN_PER_AHEAD: u64 = 16;
/// What the server is given at a time. A revocation is noticed between two chunks.
const CHUNK_BYTES: usize = 256 << 10;

/// Where a reply's bytes come from.
pub struct Source {
    pub link: Arc<Link>,
    pub file: FixedFile,
    /// Whether the request names no range. It is then a download, and not a player.
    pub is_whole: bool,
    pub download: Option<Arc<Download>>,
}

/// What is left of a reply: `current`, then `asked`, then `unasked`.
pub struct Outgoing {
    source: Source,
    current: Stretch,
    asked: VecDeque<BoxFuture<'static, Result<Stretch, Refusal>>>,
    unasked: VecDeque<Piece>,
    /// One for each block that is read ahead.
    ahead: Vec<OwnedSemaphorePermit>,
    taken: u64,
    /// How many of those the viewer has had to wait for.
    late: u64,
    unsent: Unsent,
}

#[derive(Default)]
struct Stretch {
    /// Its place in the file. The text between two ranges has none.
    offset: Option<u64>,
    bytes: Bytes,
}

impl Outgoing {
    /// `first` is a block that was fetched for this request, and its place.
    pub fn new(
        source: Source,
        pieces: Vec<Piece>,
        first: Option<(u64, Bytes)>,
        tally: Tally,
        unsent: Unsent,
    ) -> Self {
        let (mut unasked, mut current) = (VecDeque::from(pieces), Stretch::default());
        if let (Some(Piece::File(range)), Some((offset, mut bytes))) = (unasked.front_mut(), first)
            && range.start == offset
        {
            bytes.truncate((range.end - offset).min(BLOCK_BYTES) as usize);
            range.start += bytes.len() as u64;
            current = Stretch { offset: Some(offset), bytes };
        }
        unasked.retain(|piece| !matches!(piece, Piece::File(range) if range.is_empty()));
        let (asked, ahead, taken, late) = Default::default();
        unsent.begin_reply(tally);
        source.download.iter().for_each(|it| it.start());
        Self { source, current, asked, unasked, ahead, taken, late, unsent }
    }

    /// A refusal breaks the connection short of the promised length.
    pub fn into_body(mut self) -> Body {
        // The server never asks for the body of an empty file.
        self.hand_over_if_done();
        Body::from_stream(futures::stream::try_unfold(self, |mut rest| async move {
            match rest.next_chunk().await {
                Ok(chunk) => Ok(chunk.map(|chunk| (chunk, rest))),
                Err(refusal) => {
                    let file = &rest.source.file;
                    words::log(file.capability().id(), file.path(), &refusal);
                    rest.source.download.iter().for_each(|it| it.fail(&refusal));
                    rest.unsent.cut_short().await;
                    Err(refusal)
                }
            }
        }))
    }

    async fn next_chunk(&mut self) -> Result<Option<Bytes>, Refusal> {
        if self.current.bytes.is_empty() {
            // An empty slice may still keep its block in memory.
            self.current = Stretch::default();
            let Some(next) = self.next_stretch().await? else { return Ok(None) };
            self.current = next;
        }
        self.unsent.flushed().await;
        self.source.confirm().await?;
        let Stretch { offset, bytes } = &mut self.current;
        let chunk = bytes.split_to(bytes.len().min(CHUNK_BYTES));
        if let Some(offset) = offset {
            self.unsent.add(*offset, chunk.len() as u64);
            *offset += chunk.len() as u64;
        }
        self.hand_over_if_done();
        Ok(Some(chunk))
    }

    async fn next_stretch(&mut self) -> Result<Option<Stretch>, Refusal> {
        let Some(mut next) = self.asked.pop_front().or_else(|| self.ask()) else { return Ok(None) };
        let at_once = (&mut next).now_or_never();
        self.ahead.pop();
        self.taken += 1;
        self.late += u64::from(at_once.is_none());
        while (self.asked.len() as u64) < self.wanted_ahead()
            && let Some(room) = self.source.link.room.for_a_block()
            && let Some(later) = self.ask()
        {
            self.asked.push_back(later);
            self.ahead.push(room);
        }
        match at_once {
            Some(stretch) => stretch.map(Some),
            None => next.await.map(Some),
        }
    }

    /// It grows only while the viewer is quicker than the peers, so a slow one holds little.
    fn wanted_ahead(&self) -> u64 {
        let earned = if self.source.is_whole { u64::MAX } else { self.taken / TAKEN_PER_AHEAD };
        self.late.min(earned).min(self.source.file.capability().depth().bytes / BLOCK_BYTES)
    }

    fn ask(&mut self) -> Option<BoxFuture<'static, Result<Stretch, Refusal>>> {
        let range = match self.unasked.pop_front()? {
            Piece::Ready(bytes) => return Some(ready(Ok(Stretch { offset: None, bytes })).boxed()),
            Piece::File(range) => range,
        };
        let (offset, length) = (range.start, BLOCK_BYTES.min(range.end - range.start));
        if offset + length < range.end {
            self.unasked.push_front(Piece::File(offset + length..range.end));
        }
        let (link, file) = (self.source.link.clone(), self.source.file.clone());
        // A task of its own, so that a viewer that pauses does not run down the read's deadline.
        let read = tokio::spawn(async move {
            let read = link.through_renewals(|view| {
                let file = file.under(&link.capability(&view));
                async move { file.read(offset, length).await }
            });
            Ok(Stretch { offset: Some(offset), bytes: read.await? })
        });
        Some(read.map(|it| it.map_err(|error| Refusal::LocalFault(error.to_string()))?).boxed())
    }

    fn hand_over_if_done(&mut self) {
        if self.current.bytes.is_empty() && self.asked.is_empty() && self.unasked.is_empty() {
            self.unsent.end_reply();
        }
    }
}

impl Source {
    /// Fails unless the link is live. What was read ahead is not sent after a revocation.
    async fn confirm(&mut self) -> Result<(), Refusal> {
        let view = self.link.status.known().await?;
        if view.id != self.file.capability().id() {
            self.file = self.file.under(&self.link.capability(&view));
        }
        Ok(())
    }
}
