//! Limits on what one device may make.

use countdown_model::{Scope, ShareId};
use serde::Deserialize;

use super::Ledger;
use super::devices::DeviceRef;
use super::messages::{APPOINTED_BYTES, CAPABILITIES_OWNED, OPEN_ORDERS, Refusal, SHARES_OWNED};
use super::scopes::weight;

/// What counts against one device.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub struct Owned {
    pub shares: u64,
    pub appointed_bytes: u64,
    /// Those that are in force. Any other record can be collected.
    pub capabilities: u64,
}

impl Ledger {
    /// The figures of the device that owns `share`.
    pub fn owned_mut(&mut self, share: ShareId) -> &mut Owned {
        &mut self.devices.owned[self.shares[share].owner]
    }

    pub fn require_room_for_share(&self, owner: DeviceRef) -> Result<(), Refusal> {
        let shares = self.devices.owned[owner].shares + 1;
        within(shares, SHARES_OWNED, || {
            format!("a device owns at most {SHARES_OWNED} shares; share under a name that it has")
        })
    }

    pub fn require_room_for_appointment(
        &self,
        share: ShareId,
        peer: DeviceRef,
        scope: &Scope,
    ) -> Result<(), Refusal> {
        let replaced = self.shares.appointment(share, peer).map_or(0, weight);
        let bytes = self.devices.owned[self.shares[share].owner].appointed_bytes;
        within(bytes - u64::from(replaced) + u64::from(weight(scope)), APPOINTED_BYTES, || {
            format!(
                "the paths that this device's mirrors are appointed to would pass the limit of \
                 {} MiB; remove some mirrors, or name folders in place of files",
                APPOINTED_BYTES >> 20
            )
        })
    }

    pub fn require_room_for_capabilities(
        &self,
        share: ShareId,
        more: usize,
    ) -> Result<(), Refusal> {
        if !self.caps.has_room(more) {
            let fault = "the group holds all the capabilities that it can; revoke unused ones";
            return Err(Refusal::Unavailable(fault.into()));
        }
        let owner = self.shares[share].owner;
        within(self.devices.owned[owner].capabilities + more as u64, CAPABILITIES_OWNED, || {
            format!(
                "the shares of `{}` would pass the limit of {CAPABILITIES_OWNED} capabilities; \
                 revoke unused ones",
                self.devices[owner].name
            )
        })
    }

    /// What a mirror grants itself counts against the owner too, so it may have only a few.
    pub fn require_room_for_repair(&self, share: ShareId, peer: DeviceRef) -> Result<(), Refusal> {
        if self.shares[share].owner == peer {
            return Ok(());
        }
        let held = self.caps.held_by(peer, 0).map(|slot| &self.caps[slot]);
        let open = held.filter(|cap| cap.for_mirror && cap.share == share && cap.in_force());
        within(open.count() as u64 + 1, OPEN_ORDERS, || {
            format!("this mirror has {OPEN_ORDERS} copies under way, the limit; let them finish")
        })
    }
}

/// Refuses with `fault` if `amount` is past `limit`.
pub fn within(amount: u64, limit: usize, fault: impl FnOnce() -> String) -> Result<(), Refusal> {
    if amount <= limit as u64 { Ok(()) } else { Err(Refusal::Denied(fault())) }
}
