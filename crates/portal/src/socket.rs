//! Tells how much of each reply has left the machine. The HTTP server does not say so.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use countdown_host::tcp::{is_full, unsent_bytes};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::deliveries::Tally;

/// TLS adds less than one byte to this many.
const BYTES_PER_OVERHEAD: u64 = 64;

/// What one connection has yet to send. Clones share it.
#[derive(Clone, Default)]
pub struct Unsent(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// The reply that the server is still being given.
    current: Option<Tally>,
    /// Those that it has all of.
    given: Vec<Tally>,
    /// At least this many of their bytes are in the buffers of the server and of TLS.
    buffered: u64,
    /// Whether the log has some of those as held.
    is_held: bool,
}

impl Queue {
    /// Logs what waits for a full socket, so that a portal which is killed now does not count it.
    fn hold(&mut self) {
        if let Some(last) = self.current.as_ref().or(self.given.last()) {
            last.hold(self.buffered);
            self.is_held = true;
        }
    }

    /// Must come before each write.
    fn release(&mut self) {
        if std::mem::take(&mut self.is_held) {
            self.current.iter().chain(&self.given).for_each(|tally| tally.hold(0));
        }
    }
}

impl Unsent {
    pub fn begin_reply(&self, tally: Tally) {
        self.0.lock().current = Some(tally);
    }

    /// The server is about to be given `length` bytes of the file, from `offset`.
    pub fn add(&self, offset: u64, length: u64) {
        let mut queue = self.0.lock();
        queue.current.iter().for_each(|tally| tally.add(offset..offset + length));
        queue.buffered += length;
    }

    pub fn end_reply(&self) {
        let Queue { current, given, .. } = &mut *self.0.lock();
        given.extend(current.take());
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
        let Queue { current, mut given, buffered, .. } = std::mem::take(&mut *self.unsent.0.lock());
        // Unless the viewer is gone, the kernel goes on sending what it holds.
        let is_gone = self.tcp.peer_addr().is_err();
        let discarded = if is_gone { unsent_bytes(&self.tcp).unwrap_or(0) } else { 0 };
        match buffered + discarded - discarded / BYTES_PER_OVERHEAD {
            0 => given.into_iter().for_each(Tally::complete),
            lost => current.or(given.pop()).into_iter().for_each(|last| last.cut_off(lost)),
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
        self.unsent.0.lock().release();
        let Poll::Ready(written) = Pin::new(&mut self.tcp).poll_write_vectored(cx, slices)? else {
            self.unsent.0.lock().hold();
            return Poll::Pending;
        };
        let buffered = &mut self.unsent.0.lock().buffered;
        *buffered = buffered.saturating_sub(written as u64);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The server and TLS flush only once they have written all that they hold.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if !self.unsent.0.lock().given.is_empty() {
            ready!(self.poll_sent(cx))?;
            self.unsent.0.lock().given.drain(..).for_each(Tally::complete);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
