//! Devices: invitations, joining and removal.

use std::ops::{Index, IndexMut};

use countdown_model::{DeviceId, Hash, Name, RunId};
use countdown_tables::{Paged, Slot};
use serde::Deserialize;

use super::audit::{AuditAction, Row};
use super::messages::{DEVICES, Done, OPEN_INVITATIONS, Receipt, Refusal};
use super::quotas::{Owned, within};
use super::{Call, Ledger};

/// A device's place in the order of joining. Never reused.
pub type DeviceRef = u32;

/// A removed device keeps its name and key, so that neither can come to mean another.
#[derive(Clone, Deserialize)]
pub struct Device {
    pub key: DeviceId,
    pub name: Name,
    pub admin: bool,
    pub removed: bool,
    /// The hash of the secret that it joined with.
    pub invitation: Option<Hash>,
    pub latest_run: Option<RunId>,
    /// Where its latest run listens, while that may get units.
    pub address: Option<String>,
    /// Its runs that have not ended.
    pub runs: Vec<Slot>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Devices {
    pub all: Paged<Device>,
    /// Operations served under each device's capabilities. Kept apart, as every refill adds to it.
    pub reads: Paged<u64>,
    pub owned: Paged<Owned>,
    pub removed: u32,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_key: imbl::OrdMap<DeviceId, DeviceRef>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_name: imbl::OrdMap<Name, DeviceRef>,
    /// Unused invitations by the hash of their secret.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub invitations: imbl::OrdMap<Hash, Invitation>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub invited: imbl::OrdMap<Name, Hash>,
}

#[derive(Clone, Deserialize)]
pub struct Invitation {
    pub name: Name,
    pub admin: bool,
    pub by: DeviceRef,
}

impl Devices {
    pub fn count(&self) -> u32 {
        self.all.count()
    }

    pub fn by_key(&self, key: DeviceId) -> Option<DeviceRef> {
        self.by_key.get(&key).copied()
    }

    /// The device of that name, removed or not.
    pub fn named(&self, name: &Name) -> Result<DeviceRef, Refusal> {
        self.by_name.get(name).copied().ok_or_else(|| {
            Refusal::NoSuchName(if self.invited.contains_key(name) {
                format!("`{name}` is invited but has not joined; run `countdown join` there first")
            } else {
                format!("no device is named `{name}`; check the name, or invite it")
            })
        })
    }

    /// The device of that name, unless it was removed.
    pub fn member(&self, name: &Name) -> Result<DeviceRef, Refusal> {
        let device = self.named(name)?;
        if self[device].removed {
            let fault = format!("`{name}` was removed from the group; name another device");
            return Err(Refusal::Denied(fault));
        }
        Ok(device)
    }

    pub fn admit(
        &mut self,
        key: DeviceId,
        name: Name,
        admin: bool,
        invitation: Option<Hash>,
    ) -> DeviceRef {
        let device = self.reads.push(0);
        self.owned.push(Owned::default());
        self.by_key.insert(key, device);
        self.by_name.insert(name.clone(), device);
        self.all.push(Device {
            key,
            name,
            admin,
            removed: false,
            invitation,
            latest_run: None,
            address: None,
            runs: Vec::new(),
        })
    }

    fn cancel_invitation(&mut self, name: &Name) -> bool {
        self.invited.remove(name).and_then(|hash| self.invitations.remove(&hash)).is_some()
    }
}

impl Ledger {
    /// A second invitation for a name replaces the first.
    pub fn invite(
        &mut self,
        call: &Call,
        name: &Name,
        secret_hash: Hash,
        admin: bool,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "invite a device")?;
        if self.devices.by_name.contains_key(name) {
            let fault = format!("a device is or was named `{name}`; choose another name");
            return Err(Refusal::BadInput(fault));
        }
        if self.devices.invitations.get(&secret_hash).is_some_and(|other| other.name != *name) {
            let fault = "another invitation has the same secret; make a new one";
            return Err(Refusal::BadInput(fault.into()));
        }
        let is_new = !self.devices.invited.contains_key(name);
        let open = self.devices.invited.len() as u64 + u64::from(is_new);
        within(open, OPEN_INVITATIONS, || {
            format!("at most {OPEN_INVITATIONS} invitations are open; `countdown remove` some")
        })?;
        within(open + u64::from(self.devices.count()), DEVICES, || {
            format!("at most {DEVICES} devices ever join one group; found another")
        })?;
        self.devices.cancel_invitation(name);
        let invitation = Invitation { name: name.clone(), admin, by: call.by };
        self.devices.invitations.insert(secret_hash, invitation);
        self.devices.invited.insert(name.clone(), secret_hash);
        self.record(Row { invitee: Some(name.clone()), ..Row::new(call, AuditAction::Invited) });
        Ok(Done::Ok)
    }

    /// Uses up the invitation and admits `key`.
    pub fn join(&mut self, key: DeviceId, secret: &[u8; 32]) -> Result<DeviceRef, Refusal> {
        let hash = Hash(blake3::hash(secret).into());
        let Invitation { name, admin, .. } =
            self.devices.invitations.remove(&hash).ok_or_else(not_invited)?;
        self.devices.invited.remove(&name);
        Ok(self.devices.admit(key, name, admin, Some(hash)))
    }

    /// Joining again is harmless with the same invitation, and leaves any other unused.
    pub fn join_again(&self, device: DeviceRef, secret: &[u8; 32]) -> Result<Done, Refusal> {
        let Device { name, invitation, .. } = &self.devices[device];
        if *invitation == Some(Hash(blake3::hash(secret).into())) {
            return Ok(Done::Joined(name.clone()));
        }
        let fault = format!("this device has already joined as `{name}`; use another home");
        Err(Refusal::Denied(fault))
    }

    /// Also cancels an unused invitation. Safe to repeat, and a repeat may add `destroyed`.
    pub fn remove_device(
        &mut self,
        call: &Call,
        name: &Name,
        destroyed: bool,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "remove a device")?;
        if self.withdraw_invitation(call, name) {
            return Ok(Done::Revoked(Receipt::default()));
        }
        let device = self.devices.named(name)?;
        let is_other_admin =
            |(other, record): (_, &Device)| other != device && record.admin && !record.removed;
        if device == call.by && !self.devices.all.iter().any(is_other_admin) {
            let fault = "the last administrator cannot be removed; invite another first";
            return Err(Refusal::Denied(fault.into()));
        }
        let row = |action| Row { device: Some(device), ..Row::new(call, action) };
        let (removal, destruction) = (row(AuditAction::Removed), row(AuditAction::Destroyed));
        if !self.devices[device].removed {
            self.devices[device].removed = true;
            self.devices.removed += 1;
            self.devices[device].address = None;
            self.record(removal);
            // It knows their secrets, and could otherwise come back under a new key.
            let made = self.devices.invitations.values().filter(|made| made.by == device);
            for name in made.map(|made| made.name.clone()).collect::<Vec<_>>() {
                self.withdraw_invitation(call, &name);
            }
        }
        let units = self.stop_runs(device, |_| destroyed);
        if destroyed {
            self.record(Row { units, ..destruction });
        }
        let held = self.caps.held_by(device, 0).collect();
        Ok(Done::Revoked(self.revoke_all(call, held)))
    }

    /// Says whether `name` had an unused invitation.
    fn withdraw_invitation(&mut self, call: &Call, name: &Name) -> bool {
        let was_open = self.devices.cancel_invitation(name);
        if was_open {
            let invitee = Some(name.clone());
            self.record(Row { invitee, ..Row::new(call, AuditAction::Removed) });
        }
        was_open
    }

    fn require_admin(&self, device: DeviceRef, action: &str) -> Result<(), Refusal> {
        if self.devices[device].admin {
            return Ok(());
        }
        Err(Refusal::Denied(format!("only an administrator may {action}; ask one")))
    }
}

fn not_invited() -> Refusal {
    Refusal::Denied("the invitation is unknown or used; ask an administrator for a new one".into())
}

impl Index<DeviceRef> for Devices {
    type Output = Device;

    fn index(&self, device: DeviceRef) -> &Device {
        &self.all[device]
    }
}

impl IndexMut<DeviceRef> for Devices {
    fn index_mut(&mut self, device: DeviceRef) -> &mut Device {
        &mut self.all[device]
    }
}
