//! Which device answers for each grant, so that its removal can end what it gave away.
//!
//! That is the device that granted it, or that device's heir. Renewing a grant does not change it.

use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

/// The grants of one device, live or revoked. A clone shares its pages, so it costs nothing.
pub type Grants = imbl::OrdSet<Slot>;

/// Only capabilities that have no parent are here.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Issuers {
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_grant: imbl::OrdMap<Slot, DeviceRef>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_issuer: imbl::OrdMap<DeviceRef, Grants>,
    /// Removed devices whose grants passed on, with the last device that they passed to.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub heirs: imbl::OrdMap<DeviceRef, DeviceRef>,
}

impl Issuers {
    pub fn of(&self, grant: Slot) -> Option<DeviceRef> {
        self.by_grant.get(&grant).copied()
    }

    /// `device`, and the removed devices that it is the heir of.
    pub fn answered_for_by(&self, device: DeviceRef) -> Vec<DeviceRef> {
        let earlier = self.heirs.iter().filter(|(_, heir)| **heir == device);
        earlier.map(|(issuer, _)| *issuer).chain([device]).collect()
    }

    /// The device that answers for what `device` gave.
    pub fn answering_for(&self, device: DeviceRef) -> DeviceRef {
        self.heirs.get(&device).copied().unwrap_or(device)
    }

    pub fn set(&mut self, grant: Slot, issuer: DeviceRef) {
        self.forget(grant);
        self.by_grant.insert(grant, issuer);
        self.by_issuer.entry(issuer).or_default().insert(grant);
    }

    pub fn forget(&mut self, grant: Slot) {
        if let Some(issuer) = self.by_grant.remove(&grant) {
            self.by_issuer.entry(issuer).or_default().remove(&grant);
        }
    }
}
