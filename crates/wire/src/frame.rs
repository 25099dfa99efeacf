//! Frames on a byte stream: a little-endian `u32` length, a postcard message, then any raw bytes.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use countdown_model::release::{WIRES, Wire};
use countdown_model::{DeviceId, Release, encode_into, limits};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;

use crate::Progress;
use crate::long_paths::Gauge;

const HEADER_BYTES: usize = 4;
/// Small, because a process may hold thousands of quiet connections.
const MIN_READ_BYTES: usize = 2 << 10;
/// A busy connection reads ahead by up to this much.
const MAX_READ_BYTES: usize = 64 << 10;

thread_local! {
    /// Writers on one thread take turns with one buffer. It stays in the processor's cache, and a
    /// quiet connection holds none.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    /// So do readers.
    static SPARE_ROOM: Cell<BytesMut> = Cell::default();
}

/// An authenticated stream of frames.
pub struct Connection {
    /// The key that the other end has proven.
    pub remote: DeviceId,
    /// The newest wire that both ends know. A listener must turn away one that it
    /// [no longer speaks](countdown_model::release::require_spoken).
    pub wire: Wire,
    /// The release of the end that dialed, by its own word.
    pub callers_release: Release,
    pub reader: FrameReader,
    pub writer: FrameWriter,
    pub(crate) call: Call,
}

/// What a connection has if it came of a call through a relay.
#[derive(Default)]
pub(crate) struct Call {
    pub is_relayed: bool,
    /// At the caller: the direct connection that may yet come.
    pub shortcut: Option<oneshot::Receiver<Connection>>,
    /// At the called device, which counts the copies of this.
    pub _in_use: Option<Arc<()>>,
}

/// The receiving half of a [`Connection`]. Every method is cancel-safe.
pub struct FrameReader {
    stream: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
    read_ahead: usize,
    limit: usize,
    received: Progress,
    gauge: Gauge,
}

/// The sending half of a [`Connection`]. Frames gather until they are flushed.
pub struct FrameWriter {
    stream: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    buffer: Vec<u8>,
    written: usize,
    sent: Progress,
    gauge: Gauge,
}

impl Connection {
    /// Frames over `stream`, whose other end is known to be `remote`.
    pub fn new(
        remote: DeviceId,
        stream: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static,
    ) -> Self {
        let (read, write) = tokio::io::split(stream);
        Self {
            remote,
            wire: *WIRES.end(),
            callers_release: Release::THIS,
            reader: FrameReader::new(read),
            writer: FrameWriter::new(write),
            call: Call::default(),
        }
    }

    /// Lets a layer below count what it receives and sends too.
    pub(crate) fn counted_with(mut self, [received, sent]: [Progress; 2]) -> Self {
        (self.reader.received, self.writer.sent) = (received, sent);
        self
    }

    pub(crate) fn gauged_by(mut self, gauge: Gauge) -> Self {
        self.reader.gauge = gauge;
        self
    }

    /// For an accepted connection, whose reading of the distance would be false.
    pub(crate) fn sending_by(mut self, gauge: Gauge) -> Self {
        self.writer.gauge = gauge;
        self
    }

    /// For a network other than the kernel's, which knows its own distances.
    pub fn at_distance(self, distance: Duration) -> Self {
        self.gauged_by(Gauge::Fixed(distance))
    }

    /// Whether its bytes go through a relay.
    pub fn is_relayed(&self) -> bool {
        self.call.is_relayed
    }

    /// A direct connection to the same device, if this one was dialled through a relay and the two
    /// meet within a few seconds. Only the first call can give one.
    pub fn shortcut(&mut self) -> impl Future<Output = Option<Connection>> + use<> {
        let found = self.call.shortcut.take();
        async { found?.await.ok() }
    }
}

impl FrameReader {
    /// Reads frames from `stream`.
    pub fn new(stream: impl AsyncRead + Send + Sync + Unpin + 'static) -> Self {
        let buffer = BytesMut::new();
        Self {
            stream: Box::new(stream),
            buffer,
            read_ahead: MIN_READ_BYTES,
            limit: limits::FRAME_BYTES,
            received: Progress::default(),
            gauge: Gauge::None,
        }
    }

    /// The [distance](countdown_model::distance) to the other end, or to the relay in between.
    /// Only a connection that was dialed to another machine has one.
    pub fn distance(&self) -> Option<Duration> {
        self.gauge.read()
    }

    /// Refuses frames of more than `bytes` from now on, before it makes room for them.
    pub fn set_limit(&mut self, bytes: usize) {
        self.limit = bytes;
    }

    /// The next frame. The end of the stream is an `UnexpectedEof` error.
    pub async fn frame(&mut self) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = self.buffered()? {
                return Ok(frame);
            }
            poll_fn(|context| self.poll_fill(context)).await?;
        }
    }

    /// The length of the next frame, before room is made for it.
    pub async fn coming(&mut self) -> io::Result<usize> {
        loop {
            if let Some(length) = self.next_length()? {
                return Ok(length);
            }
            poll_fn(|context| self.poll_fill(context)).await?;
        }
    }

    /// The message at the head of the next frame, which is left to be read.
    pub async fn peek<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let end = HEADER_BYTES + self.coming().await?;
        while self.buffer.len() < end {
            poll_fn(|context| self.poll_fill(context)).await?;
        }
        Ok(decode(&self.buffer[HEADER_BYTES..end])?.0)
    }

    /// [`Self::frame`], for a task that serves many connections.
    pub(crate) fn poll_frame(&mut self, context: &mut Context) -> Poll<io::Result<Bytes>> {
        pin!(self.frame()).poll(context)
    }

    /// The message at the head of the next frame.
    pub async fn message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        Ok(decode(&self.frame().await?)?.0)
    }

    /// The next frame, if all of it has already arrived.
    pub fn buffered(&mut self) -> io::Result<Option<Bytes>> {
        match self.next_length()? {
            Some(length) if self.buffer.len() >= HEADER_BYTES + length => {
                self.buffer.advance(HEADER_BYTES);
                let frame = self.buffer.split_to(length).freeze();
                // Otherwise the room behind a long frame would keep all of it alive.
                if length > MAX_READ_BYTES {
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
                Ok(Some(frame))
            }
            _ => Ok(None),
        }
    }

    /// Rises whenever bytes arrive, even part of a frame or of a TLS record. It tells a slow link
    /// from a silent one.
    pub fn received(&self) -> u64 {
        self.received.count()
    }

    /// Follows [`Self::received`].
    pub fn progress(&self) -> Progress {
        self.received.clone()
    }

    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE_ROOM.take();
        }
        let whole = HEADER_BYTES + self.next_length()?.unwrap_or(0);
        let missing = whole.saturating_sub(self.buffer.len());
        if whole > MAX_READ_BYTES.max(self.buffer.capacity()) {
            // Blocks differ by their proofs. Buffers of one size fit the gaps that others leave in the heap.
            let size = (whole + MIN_READ_BYTES).next_multiple_of(8 * MIN_READ_BYTES);
            let start = std::mem::replace(&mut self.buffer, BytesMut::with_capacity(size));
            self.buffer.extend_from_slice(&start);
        } else if self.buffer.capacity() - self.buffer.len() < missing.max(MIN_READ_BYTES / 2) {
            self.buffer.reserve(missing.max(self.read_ahead));
        }
        let read = pin!(self.stream.read_buf(&mut self.buffer)).poll(context);
        if read.is_pending() && self.buffer.is_empty() {
            SPARE_ROOM.set(std::mem::take(&mut self.buffer));
        }
        let count = ready!(read)?;
        if count == 0 {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        self.received.add(count);
        self.read_ahead = (4 * count).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        Poll::Ready(Ok(()))
    }

    fn next_length(&self) -> io::Result<Option<usize>> {
        match self.buffer.first_chunk().map(|header| u32::from_le_bytes(*header) as usize) {
            Some(length) if length > self.limit => Err(oversized(self.limit)),
            length => Ok(length),
        }
    }
}

impl FrameWriter {
    /// Whether only random loss keeps an accepted connection from another site slow.
    pub fn is_held_by_loss(&self) -> bool {
        self.gauge.is_held_by_loss()
    }

    /// Spreads out what an accepted connection sends to another machine, at so many bytes a second.
    pub fn limit_rate(&self, bytes: Option<u32>) {
        self.gauge.limit_rate(bytes);
    }

    /// Writes frames to `stream`.
    pub fn new(stream: impl AsyncWrite + Send + Sync + Unpin + 'static) -> Self {
        Self {
            stream: Box::new(stream),
            buffer: Vec::new(),
            written: 0,
            sent: Progress::default(),
            gauge: Gauge::None,
        }
    }

    /// Rises whenever the network takes bytes, even part of a frame.
    pub fn progress(&self) -> Progress {
        self.sent.clone()
    }

    /// Queues a frame that holds `message`. Fails only if it is over the frame limit.
    pub fn push<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.push_with(message, |_| io::Result::Ok(()))?
    }

    /// Queues a frame that holds `message` and then `bytes`.
    pub fn push_bytes<T: Serialize>(&mut self, message: &T, bytes: &[u8]) -> io::Result<()> {
        self.push_with(message, |out| io::Write::write_all(out, bytes))?
    }

    /// Queues a frame that holds `message` and whatever `body` appends. If `body` fails, nothing is
    /// queued and its error is the inner result.
    pub fn push_with<T: Serialize, E>(
        &mut self,
        message: &T,
        body: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
    ) -> io::Result<Result<(), E>> {
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE_BUFFER.take();
        }
        let start = self.buffer.len();
        self.buffer.extend([0; HEADER_BYTES]);
        let encoded = encode_into(&mut self.buffer, message).map_err(io::Error::other);
        let mut result = encoded.map(|()| body(&mut self.buffer));
        let length = self.buffer.len() - start - HEADER_BYTES;
        if length > limits::FRAME_BYTES {
            result = Err(oversized(limits::FRAME_BYTES));
        }
        match result {
            Ok(Ok(())) => {
                self.buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes())
            }
            _ => self.buffer.truncate(start),
        }
        result
    }

    /// Bytes queued since the last flush that finished.
    pub fn pending(&self) -> usize {
        self.buffer.len()
    }

    /// Takes a queued frame out again, unless a byte of it has been written. `frame` runs from what
    /// [`Self::pending`] said before it was queued to what that said after.
    #[must_use]
    pub fn withdraw(&mut self, frame: std::ops::Range<usize>) -> bool {
        let is_unbegun = frame.start >= self.written;
        if is_unbegun {
            self.buffer.drain(frame);
        }
        is_unbegun
    }

    /// Hands every queued frame to the network. Cancel-safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.written < self.buffer.len() {
            match self.stream.write(&self.buffer[self.written..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => {
                    self.written += count;
                    self.sent.add(count);
                }
            }
        }
        self.stream.flush().await?;
        self.written = 0;
        self.buffer.clear();
        let (own, spare) = (std::mem::take(&mut self.buffer), SPARE_BUFFER.take());
        SPARE_BUFFER.set(if own.capacity() >= spare.capacity() { own } else { spare });
        Ok(())
    }

    /// Hands over as much as the network takes now, and has the task woken when it takes more.
    pub(crate) fn try_flush(&mut self, context: &mut Context) -> io::Result<()> {
        match (self.pending() > 0).then(|| pin!(self.flush()).poll(context)) {
            Some(Poll::Ready(flushed)) => flushed,
            _ => Ok(()),
        }
    }

    /// Queues `message` and flushes.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.push(message)?;
        self.flush().await
    }
}

/// Splits a frame into its message and the raw bytes after it.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<(T, &[u8])> {
    postcard::take_from_bytes(frame).map_err(|error| {
        io::Error::new(io::ErrorKind::InvalidData, format!("a frame is malformed: {error}"))
    })
}

fn oversized(limit: usize) -> io::Error {
    let refusal = countdown_model::Refusal::over_limit("bytes in a frame", limit);
    io::Error::new(io::ErrorKind::InvalidData, refusal)
}
