//! What a process sees of the simulated network.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_wire::{Connection, Listener, Network, async_trait};
use futures::StreamExt;
use futures::channel::mpsc;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;

use super::{ACCEPTOR, DIALER, HostId, Kind, LinkId, Net, Packet, Wires, address, wake};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// How many unread bytes make a flush wait, for all but a peer's replies.
const BUFFER: usize = 256 << 10;

pub struct Port {
    pub net: Net,
    pub host: HostId,
}

#[async_trait]
impl Network for Port {
    fn device(&self) -> DeviceId {
        self.net.0.lock().hosts[self.host].device
    }

    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        let to = (0..self.net.hosts()).find(|&host| self.net.endpoint(host) == *endpoint);
        let to = to.ok_or(ErrorKind::HostUnreachable)?;
        let link = self.net.0.lock().open(self.host, to);
        let socket = Socket { net: self.net.clone(), link, end: DIALER };
        timeout(HANDSHAKE_LIMIT, poll_fn(|context| socket.poll_connected(context))).await??;
        let connection = Connection::new(endpoint.device, socket);
        Ok(match self.net.distance([self.host, to]) {
            Some(distance) => connection.at_distance(distance),
            None => connection,
        })
    }

    async fn listen(&self, _: &str) -> io::Result<Listener> {
        let (listener, opened) = mpsc::unbounded();
        self.net.0.lock().hosts[self.host].listener = Some(listener);
        let net = self.net.clone();
        // As with TLS, the handshake ends only when the listening process runs.
        let accept = move |link| {
            let mut wires = net.0.lock();
            wires.send(link, DIALER, Packet::Accept);
            let remote = wires.hosts[wires.links[&link].ends[DIALER].host].device;
            Connection::new(remote, Socket { net: net.clone(), link, end: ACCEPTOR })
        };
        Ok(Listener::new(address(self.host), opened.map(accept)))
    }

    fn random(&self) -> u64 {
        self.net.0.lock().dice.any()
    }
}

struct Socket {
    net: Net,
    link: LinkId,
    end: usize,
}

impl Socket {
    fn poll_connected(&self, context: &Context) -> Poll<io::Result<()>> {
        let mut wires = self.net.0.lock();
        let end = &mut wires.link(self.link)?.ends[self.end];
        match (end.connected, end.ended) {
            (true, _) => Poll::Ready(Ok(())),
            (false, Some(_)) => Poll::Ready(Err(ErrorKind::ConnectionRefused.into())),
            (false, None) => {
                end.reader = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    fn unbroken(&self, wires: &mut Wires) -> io::Result<()> {
        match wires.link(self.link)?.ends[self.end].ended {
            Some(ErrorKind::ConnectionReset) => Err(ErrorKind::BrokenPipe.into()),
            _ => Ok(()),
        }
    }
}

impl Wires {
    fn link(&mut self, id: LinkId) -> io::Result<&mut super::Link> {
        self.links.get_mut(&id).ok_or(ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut wires = self.net.0.lock();
        let end = &mut wires.link(self.link)?.ends[self.end];
        let Some(bytes) = end.arrived.front_mut() else {
            end.reader = Some(context.waker().clone());
            return end.ended.map_or(Poll::Pending, |kind| Poll::Ready(Err(kind.into())));
        };
        let taken = bytes.split_to(bytes.len().min(buffer.remaining()));
        end.arrived.pop_front_if(|rest| rest.is_empty());
        end.unread -= taken.len();
        buffer.put_slice(&taken);
        wake(&mut end.flusher);
        Poll::Ready(Ok(()))
    }
}

/// A write takes all that it is given, which is always whole frames. It is the flush that waits.
impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, frames: &[u8]) -> Poll<io::Result<usize>> {
        let mut wires = self.net.0.lock();
        let bytes = wires.tap_write(self.link, self.end, frames);
        self.unbroken(&mut wires)?;
        if !bytes.is_empty() {
            wires.send(self.link, 1 - self.end, Packet::Data(bytes));
        }
        Poll::Ready(Ok(frames.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let wires = &mut *self.net.0.lock();
        self.unbroken(wires)?;
        let host = wires.link(self.link)?.ends[self.end].host;
        let replies = self.end == ACCEPTOR && wires.hosts[host].kind == Kind::Peer;
        let room = if replies { wires.reply_buffer } else { BUFFER };
        let other = &mut wires.link(self.link)?.ends[1 - self.end];
        if other.unread > room {
            other.flusher = Some(context.waker().clone());
            return Poll::Pending;
        }
        if replies {
            wires.tap_flush(self.link);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.net.0.lock().send(self.link, 1 - self.end, Packet::Close);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.net.0.lock().close(self.link, self.end, true);
    }
}
