//! The on-demand mirrors of each share. They are kept apart from the mirrors that have a copy.

use countdown_model::{Scope, ShareId};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::mirrors::FormerIndex;
use crate::scopes::weight;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OnDemand {
    #[serde(deserialize_with = "countdown_tables::map")]
    pub shares: imbl::OrdMap<ShareId, Appointed>,
    pub by_peer: imbl::OrdSet<(DeviceRef, ShareId)>,
    /// How often each share has been pruned.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub prunings: imbl::OrdMap<ShareId, u64>,
}

/// The on-demand mirrors of one share.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Appointed {
    #[serde(deserialize_with = "countdown_tables::map")]
    pub appointments: imbl::OrdMap<DeviceRef, Scope>,
    pub running: FormerIndex,
}

impl OnDemand {
    pub fn of(&self, share: ShareId) -> Appointed {
        self.shares.get(&share).cloned().unwrap_or_default()
    }

    /// The shares, from `first` on, that `peer` serves on demand.
    pub fn served_by(&self, peer: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_peer.range((peer, first)..=(peer, ShareId::MAX)).map(|(_, share)| *share)
    }

    pub fn on_pruned(&mut self, share: ShareId) {
        *self.prunings.entry(share).or_default() += 1;
    }

    /// What the appointments to `share` count for against its publisher's quota.
    pub fn appointed_bytes(&self, share: ShareId) -> u64 {
        self.of(share).appointments.values().map(|scope| u64::from(weight(scope))).sum()
    }
}
