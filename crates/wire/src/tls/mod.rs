//! The real transport: mutual TLS over TCP.

mod buffered;
mod keys;
mod limiter;
mod names;
mod versions;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use futures::future::{Either, OptionFuture, select, select_all};
use rustls::ServerConfig;
use rustls::sign::CertifiedKey;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::long_paths::{Gauge, choose_congestion_control};
use crate::reach::{Dialer, race};
use crate::{Connection, Identity, Listener, Network, Progress, Rank};
use buffered::BufferedStream;
pub(crate) use limiter::HandshakeLimiter;
pub use limiter::{Laggards, file_limit, next_socket};
pub use names::{KnownNames, NameStore};
use names::{LookUp, Names};
pub use versions::protocol;

pub(crate) const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// A listener keeps a caller waiting for its turn for this long.
const QUEUE_LIMIT: Duration = Duration::from_secs(15);
/// The time between the dials of one device's addresses. A LAN has answered by then.
const ADDRESS_STAGGER: Duration = Duration::from_millis(25);
const BACKLOG: u32 = 4_096;
/// The sockets that one dial may open. See [`Rank::connect_again_after`].
const MAX_CONNECTS: u32 = 25;
/// The kernel takes no more than this beyond what it has sent, so a holder that stops reading its
/// socket cannot bank replies there.
const UNSENT_BYTES: u32 = 128 << 10;
/// How much is encrypted for one write. With TLS's overhead it just fits two of the kernel's 64 KiB
/// segments; the sliver of a third costs a quarter of the rate. A connection's flush ends only when
/// all of it has left.
pub const ENCRYPT_AHEAD: Option<usize> = Some(130_000);
const KEEPALIVE: Duration = Duration::from_secs(30);

/// A device's [`Network`] on real sockets.
#[derive(Clone)]
pub struct Tls {
    device: DeviceId,
    credentials: Arc<CertifiedKey>,
    accepting: Arc<ServerConfig>,
    dialer: Arc<Dialer>,
    names: Arc<Names>,
    pub(crate) source: Option<IpAddr>,
}

impl Tls {
    /// Connects and listens as `identity`.
    pub fn new(identity: &Identity) -> Self {
        let (device, credentials) = (identity.device(), keys::credentials(identity));
        let accepting = keys::accepting(credentials.clone());
        Self {
            device,
            credentials,
            accepting,
            dialer: Arc::default(),
            names: Arc::default(),
            source: None,
        }
    }

    /// Keeps what host names stand for in `store`, so that the next process need not wait for them.
    pub fn keeping_names_in(self, store: Box<dyn NameStore>) -> Self {
        Self { names: Arc::new(Names::kept_in(store)), ..self }
    }

    /// Makes outgoing connections from `source`, for a host with several addresses.
    pub fn dialing_from(self, source: IpAddr) -> Self {
        Self { source: Some(source), ..self }
    }

    /// Shakes hands with `remote` over a stream that is already open.
    pub async fn dial_over(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static,
        remote: DeviceId,
        rank: Rank,
    ) -> io::Result<Connection> {
        let connector = TlsConnector::from(keys::dialing(self.credentials.clone(), remote, rank));
        let (stream, counts) = BufferedStream::new(stream);
        // The key is the identity, so the name is neither sent nor checked.
        let name = IpAddr::from([0; 4]).into();
        let stream =
            connector.connect_with(name, stream, |tls| tls.set_buffer_limit(ENCRYPT_AHEAD)).await?;
        let wire = versions::agreed(stream.get_ref().1)?;
        Ok(Connection { wire, ..Connection::new(remote, stream) }.counted_with(counts))
    }

    /// The same over a socket whose other end is `remote` itself, so that it tells the distance.
    pub(crate) async fn dial_over_socket(
        &self,
        tcp: TcpStream,
        remote: DeviceId,
        rank: Rank,
    ) -> io::Result<Connection> {
        let gauge = Gauge::of(&tcp);
        Ok(self.dial_over(tcp, remote, rank).await?.gauged_by(gauge))
    }

    /// Shakes hands with any device that proves its key, over a stream that is already open.
    pub async fn accept_over(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static,
    ) -> io::Result<Connection> {
        let (stream, [_, sent]) = BufferedStream::new(stream);
        let start = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let callers_release = versions::release_in(&start.client_hello());
        let accepting = self.accepting.clone();
        let stream =
            start.into_stream_with(accepting, |tls| tls.set_buffer_limit(ENCRYPT_AHEAD)).await?;
        let wire = versions::agreed(stream.get_ref().1)?;
        let key = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let key = key.ok_or_else(|| io::Error::other("the other end showed no key"))?;
        let connection = Connection::new(keys::device_of(key).map_err(io::Error::other)?, stream);
        // A caller may be a stranger, so only whole TLS records are signs of its life.
        Ok(Connection { wire, callers_release, ..connection }
            .counted_with([Progress::default(), sent]))
    }

    pub(crate) async fn bind(address: &str) -> io::Result<TcpListener> {
        let address = lookup_host(address).await?.next().ok_or_else(|| no_address(address))?;
        let socket = socket_for(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(BACKLOG)?;
        delay_acks(SockRef::from(&listener))?;
        Ok(listener)
    }

    /// Tries all that `names` stand for together. Sets `has_socket` when some machine answers.
    pub(crate) async fn dial_directly(
        &self,
        names: &[String],
        remote: DeviceId,
        rank: Rank,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        let connect = |address, look_up| self.connect(address, remote, rank, has_socket, look_up);
        race(names.iter().map(|name| self.dial_name(name, connect)).collect(), ADDRESS_STAGGER)
            .await
    }

    /// Tries all that `name` stands for. What it last stood for is dialed while it is looked up again,
    /// and `connect` is then given that look-up.
    pub(crate) async fn dial_name<T, F: Future<Output = io::Result<T>>>(
        &self,
        name: &str,
        connect: impl Fn(SocketAddr, Option<LookUp>) -> F,
    ) -> io::Result<T> {
        if let Ok(address) = name.parse() {
            return connect(address, None).await;
        }
        let all = |addresses: Vec<_>, look_up: Option<&LookUp>| {
            let attempts = addresses.into_iter().map(|it| connect(it, look_up.cloned()));
            race(attempts.collect(), ADDRESS_STAGGER)
        };
        let (known, look_up) = (self.names.known(name), self.names.look_up(name));
        let old = pin!(all(known.clone(), Some(&look_up)));
        let new = async {
            let mut found = look_up.addresses().await?;
            found.retain(|address| !known.contains(address));
            let dialed = (!found.is_empty()).then(|| all(found, None));
            OptionFuture::from(dialed).await.transpose()
        };
        match select(old, pin!(new)).await {
            Either::Left((Ok(connection), _)) => Ok(connection),
            Either::Left((Err(error), new)) => new.await?.ok_or(error),
            Either::Right((Ok(Some(connection)), _)) => Ok(connection),
            Either::Right((Ok(None), old)) => old.await,
            Either::Right((Err(error), old)) => old.await.map_err(|_| error),
        }
    }

    async fn greet(self, mut tcp: TcpStream, watcher: Option<Handle>) -> io::Result<Connection> {
        if let Some(runtime) = watcher {
            let _there = runtime.enter();
            tcp = TcpStream::from_std(tcp.into_std()?)?;
        }
        let gauge = Gauge::of(&tcp);
        Ok(self.accept_over(tuned(tcp)?).await?.sending_by(gauge))
    }

    async fn connect(
        &self,
        address: SocketAddr,
        remote: DeviceId,
        rank: Rank,
        has_socket: &AtomicBool,
        look_up: Option<LookUp>,
    ) -> io::Result<Connection> {
        // A crowd of devices that kept adding sockets would keep a full backlog full.
        let most = if rank.is_of_crowd() { 2 } else { MAX_CONNECTS };
        let (tries, spacing) =
            rank.connect_again_after().map_or((1, Duration::ZERO), |after| (most, after));
        let connect = async |turn: u32| {
            if turn > 0 {
                sleep(spacing * turn).await;
            }
            let socket = socket_for(address)?;
            if let Some(source) = self.source {
                socket.bind((source, 0).into())?;
            }
            delay_acks(SockRef::from(&socket))?;
            socket.connect(address).await
        };
        let (tcp, ..) = select_all((0..tries).map(|turn| Box::pin(connect(turn)))).await;
        has_socket.fetch_or(tcp.is_ok(), Relaxed);
        let tcp = tuned(tcp?)?;
        look_up.map_or(Ok(()), |look_up| look_up.end_if_moved(&tcp, address))?;
        self.dial_over_socket(tcp, remote, rank).await.map_err(limiter::explain)
    }
}

#[async_trait]
impl Network for Tls {
    fn device(&self) -> DeviceId {
        self.device
    }

    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        self.dial_as(endpoint, Rank::Device).await
    }

    async fn dial_as(&self, endpoint: &Endpoint, rank: Rank) -> io::Result<Connection> {
        timeout(HANDSHAKE_LIMIT, self.dial_watched(endpoint, rank, &AtomicBool::default())).await?
    }

    async fn dial_watched(
        &self,
        endpoint: &Endpoint,
        rank: Rank,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        timeout(QUEUE_LIMIT + HANDSHAKE_LIMIT, self.dialer.dial(self, endpoint, rank, has_socket))
            .await?
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        self.listen_with(address, Rank::Peer, Handle::current()).await
    }

    async fn listen_with(
        &self,
        address: &str,
        watched: Rank,
        watcher: Handle,
    ) -> io::Result<Listener> {
        let listener = Self::bind(address).await?;
        let (bound, tls) = (listener.local_addr()?.to_string(), self.clone());
        let connections = HandshakeLimiter::connections(listener, move |tcp, rank| {
            tls.clone().greet(tcp, (rank == watched).then(|| watcher.clone()))
        });
        Ok(Listener::new(bound, connections))
    }
}

pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// A new connection would acknowledge each step of its handshakes in a packet of its own, although
/// the next step follows at once. Accepted sockets inherit this from their listener.
fn delay_acks(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_quickack(false)
}

/// Has a socket send at once, hold few unsent bytes, fill a long path, and notice that the other end is gone.
pub fn tuned(tcp: TcpStream) -> io::Result<TcpStream> {
    let socket = SockRef::from(&tcp);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    choose_congestion_control(&tcp);
    Ok(tcp)
}

fn no_address(name: &str) -> io::Error {
    io::Error::other(format!("`{}` has no address", countdown_model::escape(name)))
}
