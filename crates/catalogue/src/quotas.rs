//! The quotas that administrators have set in place of the defaults.

use countdown_model::limits::{CAPABILITIES_OWNED, DEVICE_CONNECTIONS, MEMBER_CAPABILITIES};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::devices::Devices;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Quotas {
    #[serde(deserialize_with = "countdown_tables::map")]
    pub capabilities: imbl::OrdMap<DeviceRef, u64>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub connections: imbl::OrdMap<DeviceRef, u32>,
}

impl Quotas {
    pub fn capabilities_of(&self, devices: &Devices, device: DeviceRef) -> u64 {
        let default = if devices[device].admin { CAPABILITIES_OWNED } else { MEMBER_CAPABILITIES };
        self.capabilities.get(&device).copied().unwrap_or(default as u64)
    }

    /// A stranger has the default.
    pub fn connections_of(&self, device: Option<DeviceRef>) -> u32 {
        device.and_then(|it| self.connections.get(&it)).copied().unwrap_or(DEVICE_CONNECTIONS)
    }
}
