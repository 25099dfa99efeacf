//! The relay. It introduces members that cannot dial each other, and carries their bytes until they
//! meet directly. Those bytes are the two devices' own TLS, so it is trusted with nothing.
//!
//! See [`countdown_model::relay`] for the protocol.

mod circuit;
mod desk;
mod members;
mod session;
mod shared;
mod stats;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use circuit::Pacer;
use countdown_model::command::Command;
use countdown_model::ways::Ways;
use countdown_model::{Outcome, Refusal, escape};
use countdown_wire::{Group, Legs, Network, Tls};
use futures::StreamExt;
use members::Members;
use stats::Counters;
pub use stats::RelayStats;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::shared::Shared;

/// What a [`Relay`] needs to start.
pub struct RelayConfig {
    pub tls: Tls,
    pub group: Group,
    pub listen: String,
    /// The address that devices are told, if it is not the one that was bound.
    pub advertise: Option<String>,
    /// The most that it passes on in a second, divided evenly among the members that want more.
    pub bytes_per_second: Option<NonZeroU64>,
}

/// A running relay. Dropping it closes every connection.
pub struct Relay {
    address: String,
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

impl Relay {
    /// Listens, tells the group where, and relays. Waits for as long as the group has no majority.
    pub async fn start(config: RelayConfig) -> Result<Self, Refusal> {
        let RelayConfig { tls, group, listen, advertise, bytes_per_second } = config;
        let (address, legs) = tls.listen_for_legs(&listen).await.map_err(|error| {
            Refusal::BadInput(format!("cannot listen on {}: {error}", escape(&listen)))
        })?;
        let advertised = Ways::of(&advertise.unwrap_or_default()).or_at(&address)?.to_string();
        let shared = Arc::new(Shared {
            device: tls.device(),
            members: Members::default(),
            pacer: Pacer::new(bytes_per_second),
            counters: Counters::default(),
        });
        let register = async || {
            group.command(Command::StartRelay { address: advertised.clone() }).await?;
            shared.members.refresh(&group).await
        };
        while let Err(refusal) = register().await {
            if refusal.outcome() != Outcome::Unavailable {
                return Err(refusal);
            }
            tracing::warn!("waiting to register: {refusal}");
            sleep(Duration::from_millis(100)).await;
        }
        let (mut tasks, following) = (JoinSet::new(), shared.clone());
        tasks.spawn(async move { following.members.follow(&group).await });
        tasks.spawn(accept(legs, shared.clone()));
        Ok(Self { address, shared, _tasks: tasks })
    }

    /// The address that was bound.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Figures for operators.
    pub fn stats(&self) -> RelayStats {
        self.shared.counters.read()
    }

    /// Returns when the group has removed this relay, or is another group.
    pub async fn ended(&self) -> Refusal {
        self.shared.members.refusal().await
    }
}

async fn accept(mut legs: Legs, shared: Arc<Shared>) {
    let mut sessions = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = sessions.join_next() => {}
            Some(leg) = legs.next() => drop(sessions.spawn(session::serve(leg, shared.clone()))),
        }
    }
}
