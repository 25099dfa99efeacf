//! Takes connections, and bounds those of callers that have yet to show a link.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use countdown_wire::{ENCRYPT_AHEAD, Laggards, Throttle, file_limit, next_socket, tuned};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::answer::Site;
use crate::socket::{STALL_LIMIT, Socket};
use crate::visit::Visit;

/// Connections that have shown no link. The oldest makes way for a new one.
const MAX_STRANGERS: u64 = 1_024;
/// The time to send a request's head. A new connection must fit its handshake in it too.
const REQUEST_LIMIT: Duration = Duration::from_secs(10);
/// Room for the longest path, with each byte escaped, and a browser's headers.
const HEAD_BYTES: usize = 32 << 10;

pub struct Door {
    listener: TcpListener,
    address: SocketAddr,
    greeter: Arc<Greeter>,
}

struct Greeter {
    tls: Option<TlsAcceptor>,
    strangers: Laggards,
    /// Keeps a flood of handshakes from starving the viewers.
    handshakes: Throttle,
    stopped: SetOnce<()>,
}

impl Door {
    pub fn bind(address: SocketAddr, tls: Option<TlsAcceptor>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(MAX_STRANGERS as u32)?;
        // They get a quarter of the files.
        let strangers = Laggards::new(file_limit().min(4 * MAX_STRANGERS));
        let (handshakes, stopped) = (Throttle::default(), SetOnce::new());
        let greeter = Arc::new(Greeter { tls, strangers, handshakes, stopped });
        Ok(Self { address: listener.local_addr()?, listener, greeter })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Every connection has ended when this returns.
    pub async fn serve_until<T>(self, site: &Arc<Site>, stop: impl Future<Output = T>) -> T {
        let (mut stop, mut connections) = (pin!(stop), JoinSet::new());
        let stopped = loop {
            tokio::select! {
                biased;
                stopped = &mut stop => break stopped,
                Some(_) = connections.join_next() => {}
                tcp = next_socket(&self.listener) => {
                    connections.spawn(self.greeter.clone().attend(tcp, site.clone()));
                }
            }
        };
        drop(self.listener);
        _ = self.greeter.stopped.set(());
        while connections.join_next().await.is_some() {}
        stopped
    }
}

impl Greeter {
    /// Nothing is logged, as anyone can make a connection fail.
    async fn attend(self: Arc<Self>, tcp: TcpStream, site: Arc<Site>) -> io::Result<()> {
        let visit = Visit::default();
        let wound_up = async {
            self.stopped.wait().await;
            visit.wind_up().await;
        };
        tokio::select! {
            biased;
            () = wound_up => Ok(()),
            ended = self.host(tcp, &site, &visit) => ended,
        }
    }

    /// Talks for as long as the caller may stay.
    async fn host(&self, tcp: TcpStream, site: &Site, visit: &Visit) -> io::Result<()> {
        let mut talk = pin!(self.talk(tcp, site, visit));
        let until_seated = async {
            tokio::select! {
                ended = &mut talk => Some(ended),
                () = visit.seated() => None,
            }
        };
        match self.strangers.wait_for(timeout(REQUEST_LIMIT, until_seated)).await?? {
            Some(ended) => ended,
            None => tokio::select! {
                biased;
                () = visit.revoked() => Ok(()),
                ended = talk => ended,
            },
        }
    }

    async fn talk(&self, tcp: TcpStream, site: &Site, visit: &Visit) -> io::Result<()> {
        let tcp = tuned(tcp)?;
        SockRef::from(&tcp).set_tcp_user_timeout(Some(STALL_LIMIT))?;
        let tcp = Socket::new(tcp, visit.unsent.clone())?;
        let Some(tls) = &self.tls else { return converse(tcp, site, visit).await };
        let handshake = tls.accept_with(tcp, |tls| tls.set_buffer_limit(ENCRYPT_AHEAD));
        converse(self.handshakes.clone().take(handshake).await?, site, visit).await
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    site: &Site,
    visit: &Visit,
) -> io::Result<()> {
    let service = service_fn(|request: hyper::Request<hyper::body::Incoming>| async move {
        let (request, body) = request.into_parts();
        Ok::<_, Infallible>(Box::pin(site.respond(visit, request, Body::new(body))).await)
    });
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(REQUEST_LIMIT).max_buf_size(HEAD_BYTES);
    server.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
