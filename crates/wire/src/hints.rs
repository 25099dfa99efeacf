//! Further addresses for grantors that moved while this device could not be told.
//!
//! Every connection proves the other end's key, so a wrong or outdated hint only wastes a dial.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use async_trait::async_trait;
use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use futures::future::select_ok;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::tls::HANDSHAKE_LIMIT;
use crate::{Connection, Home, Listener, Network, Rank};

const HINTS_FILE: &str = "addresses.json";

#[derive(Default, Serialize, Deserialize)]
struct Hints {
    addresses: BTreeMap<DeviceId, String>,
}

/// Dials a device's hinted address along with the one that it was asked for.
struct Hinted {
    network: Arc<dyn Network>,
    home: Home,
    /// As last read. They stand while the home's disk hangs.
    hints: Mutex<Hints>,
}

impl Home {
    /// Has this device's processes, running ones too, also look for each grantor at its address here.
    pub fn save_hints(&self, grantors: &[Endpoint]) -> io::Result<()> {
        let mut hints: Hints = self.load(HINTS_FILE)?.unwrap_or_default();
        hints.addresses.extend(grantors.iter().map(|at| (at.device, at.address.clone())));
        self.save(HINTS_FILE, &hints)
    }

    /// `network`, following the hints that [`Self::save_hints`] stores.
    pub fn with_hints(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        Arc::new(Hinted { network, home: self.clone(), hints: Mutex::default() })
    }
}

impl Hinted {
    fn hint_for(&self, device: DeviceId) -> Option<String> {
        if let Some(hints) = self.home.load_if_quick(HINTS_FILE) {
            *self.hints.lock() = hints;
        }
        self.hints.lock().addresses.get(&device).cloned()
    }
}

#[async_trait]
impl Network for Hinted {
    fn device(&self) -> DeviceId {
        self.network.device()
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
        let hint = self.hint_for(endpoint.device).filter(|at| *at != endpoint.address);
        let hint = hint.map(|address| Endpoint { device: endpoint.device, address });
        let dials =
            hint.iter().chain([endpoint]).map(|at| self.network.dial_watched(at, rank, has_socket));
        Ok(select_ok(dials).await?.0)
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        self.network.listen(address).await
    }

    async fn listen_with(
        &self,
        address: &str,
        rank: Rank,
        watcher: Handle,
    ) -> io::Result<Listener> {
        self.network.listen_with(address, rank, watcher).await
    }

    fn random(&self) -> u64 {
        self.network.random()
    }
}
