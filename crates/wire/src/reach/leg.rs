//! A connection between a device and a relay: TLS frames at first, and then a bare socket.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_model::relay::{ANSWER_LIMIT, FRAME_BYTES};
use countdown_model::release::require_spoken;
use futures::stream::{BoxStream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::tls::{HandshakeLimiter, tuned};
use crate::{Connection, Rank, Tls};

/// The most that a relay's kernel takes from a leg, with its own overhead, before the relay has
/// passed it on. It fills 100 Mbit/s at 40 ms.
pub const RECEIVE_BYTES: usize = 768 << 10;
/// A call's socket is closed when its bytes have not moved for this long. Laptops vanish without a
/// word, and the replies that wait in a peer's session hold units.
const STALL_LIMIT: Duration = Duration::from_secs(10);
/// The same for a device's leg. The relay keeps its window closed until most of its buffer has gone to
/// the other device, however steadily that goes, and itself ends a call in which nothing moves.
const BACKLOG_LIMIT: Duration = Duration::from_secs(600);

/// One end of a leg. See [`countdown_model::relay`].
pub struct Leg {
    connection: Connection,
    socket: Arc<TcpStream>,
}

/// The legs that come to a relay.
pub type Legs = BoxStream<'static, Leg>;

/// Lends a socket to TLS.
struct Lent(Arc<TcpStream>);

impl Tls {
    /// Opens a leg from a port that further sockets may share.
    pub async fn dial_leg(&self, relay: &Endpoint) -> io::Result<Leg> {
        let leg = self.dial_name(&relay.address, |address, look_up| async move {
            let socket =
                Arc::new(tuned(self.shared_port(address.ip(), 0)?.connect(address).await?)?);
            look_up.map_or(Ok(()), |look_up| look_up.end_if_moved(&socket, address))?;
            SockRef::from(&*socket).set_tcp_user_timeout(Some(BACKLOG_LIMIT))?;
            let connection =
                self.dial_over(Lent(socket.clone()), relay.device, Rank::Device).await?;
            Ok(Leg::new(connection, socket))
        });
        leg.await
    }

    /// Listens as a relay. Also returns the address that was bound.
    pub async fn listen_for_legs(&self, address: &str) -> io::Result<(String, Legs)> {
        let listener: TcpListener = Self::bind(address).await?;
        // The kernel doubles this, and then no longer grows the buffer by itself.
        SockRef::from(&listener).set_recv_buffer_size(RECEIVE_BYTES / 2)?;
        let (bound, tls) = (listener.local_addr()?.to_string(), self.clone());
        let legs = HandshakeLimiter::connections(listener, move |tcp, _| {
            let tls = tls.clone();
            async move {
                let socket = Arc::new(for_a_call(tcp)?);
                let connection = tls.accept_over(Lent(socket.clone())).await?;
                // The grantors tell such a program why.
                require_spoken(connection.wire).map_err(io::Error::other)?;
                Ok(Leg::new(connection, socket))
            }
        });
        Ok((bound, legs.boxed()))
    }
}

impl Leg {
    fn new(mut connection: Connection, socket: Arc<TcpStream>) -> Self {
        connection.reader.set_limit(FRAME_BYTES);
        Self { connection, socket }
    }

    /// The key that the other end has proven.
    pub fn remote(&self) -> DeviceId {
        self.connection.remote
    }

    /// This end's address.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The other end's address.
    pub fn remote_address(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    /// Sends one message, or fails if the other end takes nothing for [`ANSWER_LIMIT`].
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        timeout(ANSWER_LIMIT, self.connection.writer.send(message)).await?
    }

    /// The next message, which must come within `limit`. Cancel-safe.
    pub async fn message<T: DeserializeOwned>(&mut self, limit: Duration) -> io::Result<T> {
        timeout(limit, self.connection.reader.message()).await?
    }

    /// Ends TLS without a word. No bare byte is lost with its buffers: the caller speaks first, once
    /// it has heard `Calling`, and the relay passes that on once it has heard `Accept`.
    pub fn into_socket(self) -> TcpStream {
        drop(self.connection);
        Arc::into_inner(self.socket).expect("only the connection shared the socket")
    }
}

/// Tunes a socket that may lead to a laptop.
pub(super) fn for_a_call(tcp: TcpStream) -> io::Result<TcpStream> {
    SockRef::from(&tcp).set_tcp_user_timeout(Some(STALL_LIMIT))?;
    tuned(tcp)
}

impl AsyncRead for Lent {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(cx))?;
            match self.0.try_read(buffer.initialize_unfilled()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(|count| buffer.advance(count))),
            }
        }
    }
}

impl AsyncWrite for Lent {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(cx))?;
            match self.0.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
