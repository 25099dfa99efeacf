//! The seam between Countdown and its transport.

use std::io;
use std::sync::atomic::AtomicBool;

use async_trait::async_trait;
use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use futures::stream::{BoxStream, Stream, StreamExt};
use tokio::runtime::Handle;

use crate::{Connection, Rank};

/// One device's access to the others. Both ends of every connection have proven their keys.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// This device's key.
    fn device(&self) -> DeviceId;

    /// Connects to `endpoint`, and fails unless it holds the key named there.
    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection>;

    /// The same, for a caller that is not an ordinary device. Either fails with `ResourceBusy` if
    /// the listener has no room.
    async fn dial_as(&self, endpoint: &Endpoint, _rank: Rank) -> io::Result<Connection> {
        self.dial(endpoint).await
    }

    /// The same, and sets `has_socket` once the other machine has answered, if this network can tell.
    async fn dial_watched(
        &self,
        endpoint: &Endpoint,
        rank: Rank,
        _has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        self.dial_as(endpoint, rank).await
    }

    /// Listens on `address`, where port 0 picks a free one.
    async fn listen(&self, address: &str) -> io::Result<Listener>;

    /// The same, but the runtime `watcher` watches the sockets of callers of one rank. So a merger
    /// hears its members at once however busy this runtime is, and a grantor its fellows.
    async fn listen_with(
        &self,
        address: &str,
        _rank: Rank,
        _watcher: Handle,
    ) -> io::Result<Listener> {
        self.listen(address).await
    }

    /// A random number. A simulation draws it from its seed.
    fn random(&self) -> u64 {
        rand::random()
    }
}

/// A listening address. Dropping it stops the listening.
pub struct Listener {
    address: String,
    connections: BoxStream<'static, Connection>,
}

impl Listener {
    /// A listener at `address` that yields `connections`.
    pub fn new(
        address: String,
        connections: impl Stream<Item = Connection> + Send + 'static,
    ) -> Self {
        Self { address, connections: connections.boxed() }
    }

    /// The address that was bound.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The next authenticated connection. Cancel-safe.
    pub async fn accept(&mut self) -> Option<Connection> {
        self.connections.next().await
    }
}
