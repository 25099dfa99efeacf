//! Finds out, by trying, how peers and relays are reached from here.

use std::time::Duration;

use countdown_model::distance::SITE;
use countdown_model::group::Endpoint;
use countdown_model::query::DeviceView;
use countdown_model::read::{FromPeer, ToPeer};
use countdown_model::relay::RelayView;
use countdown_model::ways::Ways;
use countdown_model::{DeviceId, Name, escape};
use countdown_wire::{Connection, Group, Tls};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;

use crate::daemon::is_loopback;

const PROBE_LIMIT: Duration = Duration::from_secs(2);
/// How long a peer that answers through a relay gets to meet this device directly.
const SHORTCUT_LIMIT: Duration = Duration::from_millis(1_500);

/// What a peer said to a ping.
pub struct Pong {
    pub cut_off: bool,
    pub disk_hangs: bool,
    pub release: countdown_model::Release,
    connection: Connection,
}

/// The way that a peer's bytes take to this device.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Path {
    Direct,
    Relayed,
}

/// How other machines reach this device's peer.
#[derive(Serialize)]
pub struct OwnReach {
    /// Where they may dial it, if their network leads there.
    addresses: Vec<String>,
    /// The relays through which it has just answered a call.
    relays: Vec<Name>,
    /// Why there is none, if it needs one.
    trouble: Option<&'static str>,
}

/// The ways to `peer` that serve another machine. Loopback does only if the whole group is on it.
pub fn outside_ways(group: &Group, peer: &DeviceView) -> Ways {
    let mut ways = Ways::of(peer.ways.as_deref().unwrap_or_default());
    if !group.roster().members.iter().all(|grantor| is_loopback(&grantor.address)) {
        ways.direct.retain(|address| !is_loopback(address));
    }
    ways
}

/// Whether `peer` runs and can be reached from this machine.
pub async fn answers(group: &Group, peer: &DeviceView) -> bool {
    ping(group, peer.id, &Ways::of(peer.ways.as_deref().unwrap_or_default())).await.is_some()
}

pub async fn ping(group: &Group, device: DeviceId, ways: &Ways) -> Option<Pong> {
    let ping = async {
        let endpoint = Endpoint { device, address: ways.to_string() };
        let mut connection = group.network().dial(&endpoint).await.ok()?;
        connection.writer.send(&ToPeer::Ping).await.ok()?;
        match connection.reader.message().await.ok()? {
            FromPeer::Pong { cut_off, release, disk_hangs, .. } => {
                Some(Pong { cut_off, disk_hangs, release, connection })
            }
            _ => None,
        }
    };
    timeout(PROBE_LIMIT, ping).await.ok()?
}

/// Whether `relay` shakes hands.
pub async fn is_relaying(tls: &Tls, relay: &RelayView) -> bool {
    matches!(timeout(PROBE_LIMIT, tls.dial_leg(&relay.endpoint)).await, Ok(Ok(_)))
}

impl Pong {
    /// In milliseconds, if the peer is at another site.
    pub fn far_ms(&self) -> Option<u128> {
        let distance = self.connection.reader.distance().filter(|_| !self.connection.is_relayed());
        distance.filter(|it| *it > SITE).map(|it| it.as_millis())
    }

    pub async fn path(mut self) -> Path {
        let shortcut = timeout(SHORTCUT_LIMIT, self.connection.shortcut()).await.ok().flatten();
        if self.connection.is_relayed() && shortcut.is_none() {
            Path::Relayed
        } else {
            Path::Direct
        }
    }
}

impl OwnReach {
    /// `None` unless this device's peer runs.
    pub async fn find(group: &Group, myself: &DeviceView, all: &[RelayView]) -> Option<Self> {
        let Ways { direct: addresses, relays: own, .. } = outside_ways(group, myself);
        let calls = all.iter().filter(|it| own.contains(&it.endpoint)).map(async |relay| {
            let only = Ways { relays: vec![relay.endpoint.clone()], ..Ways::default() };
            ping(group, myself.id, &only).await.map(|_| relay.name.clone())
        });
        let (runs, relays) = tokio::join!(answers(group, myself), join_all(calls));
        let relays: Vec<_> = relays.into_iter().flatten().collect();
        let trouble = if !relays.is_empty() {
            None
        } else if !own.is_empty() {
            Some("no relay puts a call through to it; see the relays above, and the log of `serve`")
        } else if !addresses.is_empty() {
            None
        } else if all.is_empty() {
            Some("the group has no relay; ask an administrator for one, or use `serve --listen`")
        } else {
            Some(
                "`serve` was told to keep to loopback; delete peer.json in its home, and restart it",
            )
        };
        runs.then_some(Self { addresses, relays, trouble })
    }

    /// One sentence.
    pub fn describe(&self) -> String {
        let at = escape(&self.addresses.join(", ")).into_owned();
        let relays: Vec<_> = self.relays.iter().map(Name::as_str).collect();
        let through = format!("through {}, and directly where routers allow", relays.join(" or "));
        match (at.is_empty(), self.trouble) {
            (true, Some(why)) => format!("No other machine can reach this device: {why}."),
            (false, Some(why)) => format!("This device is reached only at {at}: {why}."),
            (true, None) => format!("This device is reached {through}."),
            (false, None) if relays.is_empty() => {
                format!("This device is reached only from networks that can dial {at}.")
            }
            (false, None) => format!("This device is reached at {at}, or else {through}."),
        }
    }
}
