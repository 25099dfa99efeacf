//! Direct sockets between the two devices of one call.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use countdown_model::relay::{Local, Whereabouts};
use futures::future::ready;
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use super::leg::for_a_call;
use super::{Leg, interfaces};
use crate::tls::socket_for;
use crate::{Connection, Tls};

/// How long both keep trying. The kernel repeats a first packet after 1 s and after 2 or 3.
const DURATION: Duration = Duration::from_millis(3_500);
/// Anyone can dial the port meanwhile, so it takes no more sockets than this.
const MAX_SOCKETS: usize = 24;
/// A dial is refused if the other device has not heard of the call yet. It is repeated after these.
const RETRY_MILLIS: [u64; 3] = [20, 80, 400];

/// The port of one leg, open to the other device.
pub struct Meeting {
    tls: Tls,
    /// `None` if the leg is on loopback. Nothing beyond loopback is then listened on, or dialled.
    port: Option<u16>,
    listeners: Vec<TcpListener>,
}

impl Tls {
    /// A socket for the family of `like`, at a `port` that this user's other sockets may share.
    pub(super) fn shared_port(&self, like: IpAddr, port: u16) -> io::Result<TcpSocket> {
        let any = if like.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let own = SocketAddr::new(self.source.unwrap_or(any), port);
        let socket = socket_for(own)?;
        socket.set_reuseport(true)?;
        if own.is_ipv6() {
            SockRef::from(&socket).set_only_v6(true)?;
        }
        socket.bind(own)?;
        Ok(socket)
    }

    /// What the other device of a call on `leg` is told.
    pub(super) fn local(&self, leg: &Leg) -> io::Result<Local> {
        let own = leg.local_address()?;
        let addresses = match self.source {
            _ if own.ip().is_loopback() => Vec::new(),
            Some(source) => vec![source],
            None => interfaces::addresses(),
        };
        Ok(Local { port: own.port(), addresses })
    }
}

impl Meeting {
    /// Starts to listen, in each family that this machine has.
    pub fn open(tls: &Tls, leg: &Leg) -> io::Result<Self> {
        let own = leg.local_address()?;
        let port = (!own.ip().is_loopback()).then_some(own.port());
        let listen = |like| tls.shared_port(like, port?).ok()?.listen(MAX_SOCKETS as u32).ok();
        let families = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        let listeners = families.into_iter().filter_map(listen).collect();
        Ok(Self { tls: tls.clone(), port, listeners })
    }

    /// The sockets that get through `handshake`, whichever end dialled them.
    pub fn connections<F: Future<Output = io::Result<Connection>> + Send + 'static>(
        self,
        theirs: &Whereabouts,
        handshake: impl Fn(TcpStream) -> F + Send + 'static,
    ) -> BoxStream<'static, Connection> {
        let Self { tls, port, listeners } = self;
        let candidates = theirs.candidates().into_iter();
        let dials = candidates.filter_map(|address| Some(dial(tls.clone(), port?, address)));
        let accepted = listeners.into_iter().map(|listener| {
            stream::poll_fn(move |context| listener.poll_accept(context).map(Some))
                .map(|accepted| accepted.map(|(tcp, _)| tcp))
                .boxed()
        });
        let dialled = dials.collect::<FuturesUnordered<_>>().boxed();
        stream::select_all(accepted.chain([dialled]))
            .take(MAX_SOCKETS)
            .filter_map(|tcp| ready(tcp.and_then(for_a_call).ok()))
            .map(handshake)
            .buffer_unordered(MAX_SOCKETS)
            .filter_map(|connection| ready(connection.ok()))
            .take_until(sleep(DURATION))
            .boxed()
    }
}

/// A first packet that the other's router drops has still opened this side's router, for theirs.
async fn dial(tls: Tls, port: u16, address: SocketAddr) -> io::Result<TcpStream> {
    let mut retries = RETRY_MILLIS.into_iter();
    loop {
        match (tls.shared_port(address.ip(), port)?.connect(address).await, retries.next()) {
            (Err(error), Some(millis)) if error.kind() == ErrorKind::ConnectionRefused => {
                sleep(Duration::from_millis(millis)).await;
            }
            (outcome, _) => return outcome,
        }
    }
}
