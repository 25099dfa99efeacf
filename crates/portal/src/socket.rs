//! Tells how much of each reply has left the machine. The HTTP server does not say so.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use countdown_host::tcp::{is_full, unsent_bytes};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::deliveries::Tally;

/// A viewer that takes no byte for this long is cut off. A paused player then asks again by itself.
pub const STALL_LIMIT: Duration = Duration::from_secs(600);
/// TLS adds less than one byte to this many.
const BYTES_PER_OVERHEAD: u64 = 64;
/// More than the headers that may come before a chunk, in the reply and in a range of several.
const HEADER_BYTES: u64 = 2 << 10;

/// What one connection has yet to send. Clones share it.
#[derive(Clone, Default)]
pub struct Unsent(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// The reply that the server is still being given.
    current: Option<Tally>,
    /// Those that it has all of.
    given: Vec<Tally>,
    /// The length of the chunk that the buffers of the server and of TLS may hold some of. The server
    /// gets one at a time, so that the error in what has left does not add up.
    unflushed: u64,
    /// What the kernel has taken since the server got that chunk.
    written: u64,
    /// Whether the server gets no more chunks, and its replies end as soon as all have left.
    is_closing: bool,
    /// The connection's task, if it waits for a flush.
    waiting: Option<Waker>,
}

impl Queue {
    /// The least and the most of the files' bytes that the process still holds.
    fn buffered(&self) -> [u64; 2] {
        let Self { unflushed, written, .. } = *self;
        let most = (unflushed + HEADER_BYTES).saturating_sub(without_overhead(written));
        [unflushed.saturating_sub(written), most.min(unflushed)]
    }
}

fn without_overhead(bytes: u64) -> u64 {
    bytes - bytes / BYTES_PER_OVERHEAD
}

impl Unsent {
    pub fn begin_reply(&self, tally: Tally) {
        self.0.lock().current = Some(tally);
    }

    /// Waits until the server has written all that it was given.
    pub async fn flushed(&self) {
        self.until(|queue| queue.unflushed == 0 && !queue.is_closing).await;
    }

    /// The server, which has [flushed](Self::flushed), is about to be given `length` bytes from `offset`.
    pub fn add(&self, offset: u64, length: u64) {
        let mut queue = self.0.lock();
        queue.current.iter().for_each(|tally| tally.add(offset..offset + length));
        (queue.unflushed, queue.written) = (length, 0);
    }

    /// Ends the replies once all that the server was given has left, so that they count to the byte.
    /// The server must run meanwhile, in the same task. The connection is of no use afterwards.
    pub async fn cut_short(&self) {
        self.0.lock().is_closing = true;
        self.until(|queue| queue.current.is_none() && queue.given.is_empty()).await;
    }

    pub fn end_reply(&self) {
        let Queue { current, given, .. } = &mut *self.0.lock();
        given.extend(current.take());
    }

    /// Waits for a flush after which the queue `is_ready`.
    async fn until(&self, is_ready: impl Fn(&Queue) -> bool) {
        poll_fn(|cx| {
            let mut queue = self.0.lock();
            if is_ready(&queue) {
                return Poll::Ready(());
            }
            queue.waiting = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
    }
}

/// A connection, below any TLS. It ends the tallies of its replies.
pub struct Socket {
    tcp: TcpStream,
    unsent: Unsent,
    /// The kernel's usual bound on unsent bytes.
    most_unsent: u32,
}

impl Socket {
    pub fn new(tcp: TcpStream, unsent: Unsent) -> io::Result<Self> {
        Ok(Self { most_unsent: SockRef::from(&tcp).tcp_notsent_lowat()?, tcp, unsent })
    }

    /// Waits until the kernel has sent all that it holds. With a bound of 1, the socket is full till then.
    fn poll_sent(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self { tcp, most_unsent, .. } = self;
        while unsent_bytes(tcp)? > 0 {
            // It fails after a reset.
            tcp.peer_addr()?;
            SockRef::from(tcp).set_tcp_notsent_lowat(1)?;
            ready!(tcp.poll_write_ready(cx))?;
            let check = || if is_full(tcp)? { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) };
            match tcp.try_io(Interest::WRITABLE, check) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                checked => checked?,
            }
        }
        Poll::Ready(SockRef::from(tcp).set_tcp_notsent_lowat(*most_unsent))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let queue = std::mem::take(&mut *self.unsent.0.lock());
        let ([least, most], Queue { current, mut given, .. }) = (queue.buffered(), queue);
        let Ok(queued) = unsent_bytes(&self.tcp) else { return };
        // Unless the viewer is gone, the kernel goes on sending what it holds, until the viewer goes.
        let is_gone = self.tcp.peer_addr().is_err();
        let discarded =
            if is_gone { without_overhead(queued).saturating_sub(HEADER_BYTES) } else { 0 };
        let (least, most) = (least + discarded, most + queued);
        if most == 0 {
            given.drain(..).for_each(Tally::complete);
        }
        if let Some(last) = current.or_else(|| given.pop()) {
            last.cut_off(least, most - least);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.tcp).poll_write_vectored(cx, slices))?;
        self.unsent.0.lock().written += written as u64;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The server and TLS flush only once they have written all that they hold.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut queue = self.unsent.0.lock();
        queue.unflushed = 0;
        if queue.is_closing || !queue.given.is_empty() {
            ready!(self.poll_sent(cx))?;
            queue.given.drain(..).for_each(Tally::complete);
        }
        if queue.is_closing
            && let Some(last) = queue.current.take()
        {
            last.cut_off(0, 0);
        }
        if let Some(task) = queue.waiting.take() {
            task.wake();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
