//! Puts the [`Fabric`] in the way of real connections. A device inside the lab gets a [`Network`]
//! that does so as it dials; a separate process dials a [`relay`] in front of its destination.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_model::ways::Ways;
use countdown_wire::{Connection, Listener, Network, Rank, Tls, async_trait};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;

use super::fabric::Fabric;

/// As long as the product's own dial may take.
const DIAL_LIMIT: Duration = Duration::from_secs(5);
const PIPE_BYTES: usize = 64 << 10;

/// Who is where.
pub struct Map {
    pub fabric: Fabric,
    pub nodes: BTreeMap<DeviceId, usize>,
    /// Where the nodes that advertise a relay really listen.
    pub behind_relay: BTreeMap<usize, SocketAddr>,
    /// For each of the product's relays: whether it now alters what it passes on.
    pub alters: BTreeMap<usize, AtomicBool>,
}

/// The network as one node inside the lab sees it. Links that nothing slows or cuts are left alone.
pub struct Shaped {
    pub tls: Tls,
    /// For calls through the product's relays, if there are any.
    pub lines: Option<Tls>,
    pub node: usize,
    pub map: Arc<Map>,
}

#[async_trait]
impl Network for Shaped {
    fn device(&self) -> DeviceId {
        self.tls.device()
    }

    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        self.dial_as(endpoint, Rank::Device).await
    }

    async fn dial_as(&self, endpoint: &Endpoint, rank: Rank) -> io::Result<Connection> {
        let has_socket = AtomicBool::default();
        tokio::time::timeout(DIAL_LIMIT, self.dial_watched(endpoint, rank, &has_socket)).await?
    }

    async fn dial_watched(
        &self,
        endpoint: &Endpoint,
        rank: Rank,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        let (near, map) = (self.node, self.map.clone());
        let Some(&far) = map.nodes.get(&endpoint.device) else {
            return Err(io::Error::other(format!("{endpoint} is not part of this run")));
        };
        let Ways { relays, .. } = Ways::of(&endpoint.address);
        if let Some(lines) = self.lines.as_ref().filter(|_| !relays.is_empty()) {
            let address = Ways { relays, ..Ways::default() }.to_string();
            return lines.dial_as(&Endpoint { device: endpoint.device, address }, rank).await;
        }
        let direct = map.behind_relay.get(&far).map(SocketAddr::to_string);
        let address = direct.unwrap_or_else(|| endpoint.address.clone());
        if !map.fabric.affects(near, far) {
            return self
                .tls
                .dial_watched(&Endpoint { device: endpoint.device, address }, rank, has_socket)
                .await;
        }
        let dial = async {
            map.fabric.handshake(near, far).await;
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let (own, piped) = tokio::io::duplex(PIPE_BYTES);
            tokio::spawn(async move { map.fabric.join((near, piped), (far, socket)).await });
            self.tls.dial_over(own, endpoint.device, rank).await
        };
        tokio::time::timeout(DIAL_LIMIT, dial).await?
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        self.tls.listen(address).await
    }

    async fn listen_with(
        &self,
        address: &str,
        rank: Rank,
        watcher: Handle,
    ) -> io::Result<Listener> {
        self.tls.listen_with(address, rank, watcher).await
    }
}

/// Passes connections on to `node`. `sources` tells whose they are; any other is the lab's own
/// set-up, and counts as coming from the node itself.
///
/// Relays have threads of their own. They stand for the network, which is no slower for the
/// agents being behind.
pub async fn relay(
    listener: std::net::TcpListener,
    node: usize,
    sources: Arc<BTreeMap<IpAddr, usize>>,
    map: Arc<Map>,
) -> io::Result<()> {
    static THREADS: OnceCell<Runtime> = OnceCell::const_new();
    let start = async || {
        let threads = std::thread::available_parallelism()?.get().div_ceil(8);
        Builder::new_multi_thread().worker_threads(threads).enable_all().build()
    };
    THREADS.get_or_try_init(start).await?.spawn(pass_on(listener, node, sources, map)).await?
}

async fn pass_on(
    listener: std::net::TcpListener,
    node: usize,
    sources: Arc<BTreeMap<IpAddr, usize>>,
    map: Arc<Map>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        let (inbound, source) = listener.accept().await?;
        let (dialer, map) = (sources.get(&source.ip()).copied().unwrap_or(node), map.clone());
        tokio::spawn(async move {
            map.fabric.handshake(dialer, node).await;
            let outbound = TcpStream::connect(map.behind_relay[&node]).await?;
            inbound.set_nodelay(true)?;
            outbound.set_nodelay(true)?;
            let (answers, requests) = outbound.into_split();
            let answers = Altered(answers, map.alters.get(&node));
            map.fabric.join((dialer, inbound), (node, tokio::io::join(answers, requests))).await;
            io::Result::Ok(())
        });
    }
}

/// While the flag is set, flips a bit in each piece that is too long to be a ping or a handshake.
struct Altered<'a>(OwnedReadHalf, Option<&'a AtomicBool>);

impl AsyncRead for Altered<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        if self.1.is_some_and(|alters| alters.load(Relaxed)) {
            buffer.filled_mut().get_mut(start + 2_048).into_iter().for_each(|byte| *byte ^= 1);
        }
        Poll::Ready(Ok(()))
    }
}
