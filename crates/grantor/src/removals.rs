//! What the log records about grantors that leave. No I/O.
//!
//! A removal takes three entries, each logged after the one before has committed: the key is
//! barred, it leaves the members, and it gets a tombstone. A tombstone is therefore true in any log
//! that holds it, even if that entry never commits.

use std::collections::BTreeMap;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use serde::{Deserialize, Serialize};

/// How far the removal of one key has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub device: DeviceId,
    /// Where it last listened. `None` if the group no longer knew the key.
    pub address: Option<String>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// No leader adds the key again. It may still be a member.
    Barred,
    /// It is barred and no member, so recovery need not wait for it.
    Tombstone,
}

/// The latest [`Removal`] of each key. Part of the replicated state, and so of every snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Removals(BTreeMap<DeviceId, Removal>);

impl Removals {
    /// A tombstone is final.
    pub fn record(&mut self, removal: Removal) {
        if !self.has_tombstone(removal.device) {
            self.0.insert(removal.device, removal);
        }
    }

    pub fn get(&self, device: DeviceId) -> Option<&Removal> {
        self.0.get(&device)
    }

    pub fn has_tombstone(&self, device: DeviceId) -> bool {
        self.get(device).is_some_and(|removal| removal.stage == Stage::Tombstone)
    }

    /// The keys whose removal has come exactly as far as `stage`.
    pub fn at(&self, stage: Stage) -> impl Iterator<Item = DeviceId> {
        self.0.values().filter(move |it| it.stage == stage).map(|it| it.device)
    }

    /// Where each grantor with a tombstone last listened.
    pub fn last_addresses(&self) -> Vec<Endpoint> {
        let endpoint =
            |device| Some(Endpoint { device, address: self.get(device)?.address.clone()? });
        self.at(Stage::Tombstone).filter_map(endpoint).collect()
    }
}
