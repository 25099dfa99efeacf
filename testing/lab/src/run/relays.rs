//! The product's relays, inside the lab. Their legs pass through the fabric like any connection.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use countdown_relay::{Relay, RelayConfig};
use countdown_wire::Group;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use super::part::Part;
use crate::net::addresses::vacated;
use crate::net::shaped;

impl Part {
    /// Listens at the address that a relay advertises. It tells devices apart by their addresses.
    pub async fn open_front(&'static self, node: usize) -> anyhow::Result<()> {
        let listener = TcpListener::bind(self.layout.places[node].spare).await?.into_std()?;
        let places = self.layout.places.iter().enumerate();
        let sources: BTreeMap<_, _> = places.map(|(node, it)| (it.address.ip(), node)).collect();
        let front = shaped::relay(listener, node, Arc::new(sources), self.map.clone());
        self.spawn(async { front.await.context("a relay's front failed") });
        Ok(())
    }

    /// Runs a relay until `killed`.
    pub async fn relay_inline(
        &self,
        node: usize,
        ready: oneshot::Sender<()>,
        killed: oneshot::Receiver<()>,
    ) {
        let place = &self.layout.places[node];
        let config = RelayConfig {
            tls: self.tls(node, node),
            group: Group::new(self.network(node, node), self.roster.clone()),
            listen: place.address.to_string(),
            advertise: Some(place.spare.to_string()),
            bytes_per_second: None,
        };
        let run = async {
            vacated(place.address).await;
            let relay = Relay::start(config).await?;
            let _ = ready.send(());
            Err::<(), _>(relay.ended().await)
        };
        tokio::select! {
            biased;
            _ = killed => {}
            Err(refusal) = run => self.daemons[&node].note_ending(&refusal),
        }
    }
}
