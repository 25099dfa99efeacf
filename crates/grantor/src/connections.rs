//! Accepts connections, and hands each to the code for devices, mergers or other grantors.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::group::{FromGrantor, Hello};
use countdown_model::limits::STRANGER_FRAME_BYTES;
use countdown_model::release::require_spoken;
use countdown_wire::{Connection, Laggards, Listener, decode, file_limit};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::access::Required;
use crate::node::Node;
use crate::{devices, members, mergers};

const HELLO_LIMIT: Duration = Duration::from_secs(10);

impl Node {
    /// Serves each connection until the listener ends.
    pub async fn accept_connections(self: Arc<Self>, mut listener: Listener) {
        let (mut connections, newest) = (JoinSet::new(), Arc::new(Laggards::new(file_limit())));
        loop {
            tokio::select! {
                biased;
                Some(_) = connections.join_next() => {
                    self.counters.connections_closed.add(1);
                }
                connection = listener.accept() => {
                    let Some(connection) = connection else { return };
                    let serial = self.counters.connections_opened.add(1);
                    let (node, newest, remote) = (self.clone(), newest.clone(), connection.remote);
                    connections.spawn(async move {
                        if let Err(error) = node.host(connection, serial, &newest).await {
                            tracing::debug!(%remote, %error, "a connection has ended");
                        }
                    });
                }
            }
        }
    }

    /// Keys cost nothing, so an unknown one stays only while its connection is among the `newest`.
    async fn host(
        self: Arc<Self>,
        connection: Connection,
        serial: u64,
        newest: &Laggards,
    ) -> io::Result<()> {
        let key = connection.remote;
        let mut serving = pin!(self.clone().serve(connection, serial));
        match newest.wait_for(&mut serving).await {
            Err(_) if self.knows(key) => serving.await,
            ended => ended?,
        }
    }

    fn knows(&self, key: DeviceId) -> bool {
        self.members().is_some_and(|members| members.contains(key))
            || self.replica().is_some_and(|it| it.judge(key, Required::Known).is_ok())
    }

    async fn serve(self: Arc<Self>, mut connection: Connection, serial: u64) -> io::Result<()> {
        // Each kind of caller lifts this once it knows the key.
        connection.reader.set_limit(STRANGER_FRAME_BYTES);
        let hello = timeout(HELLO_LIMIT, connection.reader.frame()).await??;
        if let Err(refusal) = require_spoken(connection.wire) {
            // Every release reads this frame. To another grantor it is the `Err` that ends an opening.
            let farewell = FromGrantor::Closing(refusal);
            if self.knows(connection.remote) {
                drop(self.contacts.visit(connection.remote, connection.callers_release));
            }
            return timeout(HELLO_LIMIT, connection.writer.send(&farewell)).await?;
        }
        match decode(&hello)?.0 {
            Hello::Replica => members::server::serve(self, connection).await,
            Hello::Device { group, seen, release } => {
                devices::serve(&self, connection, serial, group, seen, release).await
            }
            Hello::Merger { run } => match self.replica().map(|replica| replica.core.clone()) {
                Some(core) => mergers::serve(&core.office, connection, serial, run).await,
                None => Ok(()),
            },
        }
    }
}
