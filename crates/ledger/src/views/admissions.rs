//! What the group makes of each key.

use countdown_catalogue::devices::Records;
use countdown_model::DeviceId;
use countdown_tables::DeviceRef;

use crate::state::{Admission, Ledger};

/// Every key's [`Admission`]. It takes little to copy and shares no page that refills change.
pub struct Admissions {
    by_key: imbl::OrdMap<DeviceId, DeviceRef>,
    devices: Records,
}

impl Ledger {
    /// A copy, for those who must not wait for the ledger.
    pub fn admissions(&self) -> Admissions {
        Admissions { by_key: self.devices.by_key.clone(), devices: self.devices.records() }
    }
}

impl Admissions {
    /// As [`Ledger::admission`] was at the copy.
    pub fn of(&self, key: DeviceId) -> Admission {
        Admission::of(self.by_key.get(&key).map(|device| &self.devices[*device]))
    }
}
