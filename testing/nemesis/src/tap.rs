//! Counts the requests that leave for each peer, below the client library, which tells only of replies.

use std::collections::HashMap;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::{LazyLock, Mutex};
use std::task::{Context, Poll};

use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::{CapId, DeviceId};
use countdown_wire::{Connection, FrameWriter, Listener, Network, Rank, Tls, async_trait, decode};
use tokio::io::AsyncWrite;

const PEERS_PORT: &str = ":7401";

pub static SENT: LazyLock<Mutex<HashMap<(CapId, DeviceId), u64>>> = LazyLock::new(Mutex::default);

pub struct Tapped(pub Tls);

#[async_trait]
impl Network for Tapped {
    fn device(&self) -> DeviceId {
        self.0.device()
    }

    async fn dial(&self, to: &Endpoint) -> io::Result<Connection> {
        Ok(tap(self.0.dial(to).await?, to))
    }

    async fn dial_as(&self, to: &Endpoint, rank: Rank) -> io::Result<Connection> {
        Ok(tap(self.0.dial_as(to, rank).await?, to))
    }

    async fn dial_watched(
        &self,
        to: &Endpoint,
        rank: Rank,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        Ok(tap(self.0.dial_watched(to, rank, has_socket).await?, to))
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        self.0.listen(address).await
    }
}

fn tap(mut connection: Connection, to: &Endpoint) -> Connection {
    if to.address.contains(PEERS_PORT) {
        let inner = std::mem::replace(&mut connection.writer, FrameWriter::new(tokio::io::sink()));
        connection.writer = FrameWriter::new(Tap { inner, peer: to.device, bytes: Vec::new() });
    }
    connection
}

struct Tap {
    inner: FrameWriter,
    peer: DeviceId,
    bytes: Vec<u8>,
}

impl AsyncWrite for Tap {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.bytes.extend(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    /// A writer flushes only whole frames.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let bytes = std::mem::take(&mut self.bytes);
        let mut rest = &bytes[..];
        while let Some((length, after)) = rest.split_first_chunk() {
            let frame;
            (frame, rest) = after.split_at(u32::from_le_bytes(*length) as usize);
            if let (
                ToPeer::Request { cap, operation, .. } | ToPeer::RequestIn { cap, operation, .. },
                _,
            ) = decode(frame)?
                && !operation.is_free()
            {
                *SENT.lock().unwrap().entry((cap, self.peer)).or_default() += 1;
            }
            self.inner.push_bytes(&(), frame)?;
        }
        pin!(self.inner.flush()).poll(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
