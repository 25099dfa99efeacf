//! Accepts connections, and hands each to the code for devices, mergers or other grantors.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::Hello;
use countdown_model::limits::STRANGER_FRAME_BYTES;
use countdown_wire::{Connection, Listener};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::node::Node;
use crate::{devices, members, mergers};

const HELLO_LIMIT: Duration = Duration::from_secs(10);

impl Node {
    /// Serves each connection until the listener ends.
    pub async fn accept_connections(self: Arc<Self>, mut listener: Listener) {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = connections.join_next() => {
                    self.counters.connections_closed.add(1);
                }
                connection = listener.accept() => {
                    let Some(connection) = connection else { return };
                    let serial = self.counters.connections_opened.add(1);
                    let (node, remote) = (self.clone(), connection.remote);
                    connections.spawn(async move {
                        if let Err(error) = node.serve(connection, serial).await {
                            tracing::debug!(%remote, %error, "a connection has ended");
                        }
                    });
                }
            }
        }
    }

    async fn serve(self: Arc<Self>, mut connection: Connection, serial: u64) -> io::Result<()> {
        // Each kind of caller lifts this once it knows the key.
        connection.reader.set_limit(STRANGER_FRAME_BYTES);
        match timeout(HELLO_LIMIT, connection.reader.message()).await?? {
            Hello::Replica => members::server::serve(self, connection).await,
            Hello::Device { group, seen } => {
                devices::serve(&self, connection, serial, group, seen).await
            }
            Hello::Merger { run } => match self.replica().map(|replica| replica.core.clone()) {
                Some(core) => mergers::serve(&core.office, connection, serial, run).await,
                None => Ok(()),
            },
        }
    }
}
