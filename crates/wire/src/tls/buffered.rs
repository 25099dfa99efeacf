//! The stream below TLS. It reads in large pieces, where rustls would ask for 4 KiB at a time, and
//! counts what arrives and leaves.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Progress;

const READ_BYTES: usize = 128 << 10;

thread_local! {
    /// A connection has a buffer only while there are bytes in it.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub struct BufferedStream<S> {
    stream: S,
    buffer: Vec<u8>,
    unread: std::ops::Range<usize>,
    received: Progress,
    sent: Progress,
}

impl<S> BufferedStream<S> {
    /// Also gives the counts of what it receives and sends.
    pub fn new(stream: S) -> (Self, [Progress; 2]) {
        let counts: [Progress; 2] = Default::default();
        let [received, sent] = counts.clone();
        (Self { stream, buffer: Vec::new(), unread: 0..0, received, sent }, counts)
    }

    fn release_if_drained(&mut self) {
        if self.unread.is_empty() && !self.buffer.is_empty() {
            self.unread = 0..0;
            SPARE_BUFFER.set(std::mem::take(&mut self.buffer));
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for BufferedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        if this.unread.is_empty() {
            let mut spare = SPARE_BUFFER.take();
            if spare.is_empty() {
                spare = vec![0; READ_BYTES];
            }
            let mut space = ReadBuf::new(&mut spare);
            let outcome = Pin::new(&mut this.stream).poll_read(cx, &mut space);
            this.unread = 0..space.filled().len();
            this.buffer = spare;
            this.release_if_drained();
            ready!(outcome)?;
            this.received.add(this.unread.len());
        }
        let count = this.unread.len().min(buffer.remaining());
        buffer.put_slice(&this.buffer[this.unread.clone()][..count]);
        this.unread.start += count;
        this.release_if_drained();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BufferedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes));
        Poll::Ready(written.inspect(|count| self.sent.add(*count)))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, slices));
        Poll::Ready(written.inspect(|count| self.sent.add(*count)))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
