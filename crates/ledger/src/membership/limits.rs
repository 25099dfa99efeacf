//! Showing and changing a device's quotas.

use countdown_catalogue::audit::Row;
use countdown_model::command::Done;
use countdown_model::limits::{
    CAPABILITIES_OWNED, CONNECTIONS, FEWEST_CONNECTIONS, MEMBER_CAPABILITIES, PAGE_ROWS,
};
use countdown_model::oversight::Limits;
use countdown_model::query::AuditAction;
use countdown_model::{DeviceId, Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// A quota below what is in use ends no capability. It only refuses new ones.
    pub(crate) fn set_limits(
        &mut self,
        call: &Call,
        name: &Name,
        capabilities: Option<u64>,
        connections: Option<u64>,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "change a device's quotas")?;
        // A share counts against its publisher until the next version, also after a removal.
        let still_counts = |it: &DeviceRef| self.devices.owned[*it].shares > 0;
        let device = match self.devices.named(name).ok().filter(still_counts) {
            Some(publisher) if !self.replays_format5() => publisher,
            _ => self.devices.member(name)?,
        };
        let allowed = u64::from(FEWEST_CONNECTIONS)..=CONNECTIONS as u64;
        if connections.is_some_and(|count| !allowed.contains(&count)) {
            return Err(Refusal::BadInput(format!(
                "a quota of connections must be from {FEWEST_CONNECTIONS} to {CONNECTIONS}"
            )));
        }
        let row = |action, units| Row { device: Some(device), units, ..call.row(action) };
        if let Some(count) = capabilities {
            self.quotas.capabilities.insert(device, count);
            self.record(row(AuditAction::LimitedCapabilities, count));
        }
        if let Some(count) = connections {
            self.quotas.connections.insert(device, count as u32);
            self.record(row(AuditAction::LimitedConnections, count));
        }
        Ok(Done::Ok)
    }

    pub(crate) fn limits(&self, by: DeviceRef, name: &Name) -> Result<Limits, Refusal> {
        let device = self.devices.named(name)?;
        if device != by {
            self.require_admin(by, "see another device's quotas")?;
        }
        Ok(Limits {
            capabilities: self.quotas.capabilities_of(&self.devices, device),
            capabilities_in_use: self.devices.owned[device].capabilities,
            connections: self.quotas.connections_of(Some(device)),
        })
    }

    pub(crate) fn connection_quotas(&self, keys: &[DeviceId]) -> Vec<u32> {
        let devices = keys.iter().take(PAGE_ROWS).map(|key| self.devices.by_key(*key));
        devices.map(|device| self.quotas.connections_of(device)).collect()
    }

    /// Earlier formats gave every device an administrator's quota. One that may need it keeps it.
    pub(crate) fn keep_large_quotas(&mut self) {
        for (device, owned) in self.devices.owned.iter_from(0) {
            if owned.capabilities > MEMBER_CAPABILITIES as u64 / 2 {
                self.quotas.capabilities.insert(device, CAPABILITIES_OWNED as u64);
            }
        }
    }
}
