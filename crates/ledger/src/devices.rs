//! Devices: invitations, joining and removal.

use std::ops::{Index, IndexMut};

use countdown_model::command::Done;
use countdown_model::limits::{DEVICES, NAME_BYTES, OPEN_INVITATIONS};
use countdown_model::query::AuditAction;
use countdown_model::{CapId, DeviceId, Hash, Name, Refusal, RunId};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::audit::Row;
use crate::command::Call;
use crate::lookalikes::{Lookalikes, Order};
use crate::quotas::{Owned, within};
use crate::table::{Paged, Slot};

/// A device's place in the order of joining. Never reused.
pub type DeviceRef = u32;

/// A removed device keeps its key for good. It is renamed when its name is invited again, so that
/// one name never stands for two devices in the audit trail.
#[derive(Clone, Serialize, Deserialize)]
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
    /// The grants, its own or of its shares, that still had units out when its removal revoked them.
    pub closed_grants: Vec<CapId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Devices {
    pub all: Paged<Device>,
    /// Operations served under each device's capabilities. Kept apart, as every refill adds to it.
    pub reads: Paged<u64>,
    pub owned: Paged<Owned>,
    /// In the order of removal.
    pub removed: imbl::Vector<DeviceRef>,
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub by_key: imbl::OrdMap<DeviceId, DeviceRef>,
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub by_name: imbl::OrdMap<Name, DeviceRef>,
    /// Unused invitations by the hash of their secret.
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub invitations: imbl::OrdMap<Hash, Invitation>,
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub invited: imbl::OrdMap<Name, Hash>,
    /// The names in `by_name` and `invited`.
    pub lookalikes: Lookalikes,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    pub name: Name,
    pub admin: bool,
    pub by: DeviceRef,
}

impl Devices {
    pub fn count(&self) -> u32 {
        self.all.count()
    }

    pub fn is_sound(&self) -> bool {
        self.all.is_sound()
            && self.reads.is_sound()
            && self.reads.count() == self.count()
            && self.owned.is_sound()
            && self.removed.iter().all(|device| *device < self.count() && self[*device].removed)
    }

    /// A copy of the records, which shares their pages.
    pub fn records(&self) -> Paged<Device> {
        self.all.clone()
    }

    pub fn members(&self) -> u64 {
        u64::from(self.count()) - self.removed.len() as u64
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
        self.lookalikes.insert(&name);
        self.all.push(Device {
            key,
            name,
            admin,
            removed: false,
            invitation,
            latest_run: None,
            address: None,
            runs: Vec::new(),
            closed_grants: Vec::new(),
        })
    }

    /// The same devices, with no run, open invitation or capability.
    pub fn restored(&self) -> Self {
        let (invitations, invited) = Default::default();
        let lookalikes = self.by_name.keys().collect();
        let mut devices = Self { invitations, invited, lookalikes, ..self.clone() };
        for device in 0..devices.count() {
            devices.owned[device].capabilities = 0;
            let device = &mut devices[device];
            (device.latest_run, device.address, device.runs) = Default::default();
            device.closed_grants.clear();
        }
        devices
    }

    /// Says whether the device was a member until now.
    pub fn mark_removed(&mut self, device: DeviceRef) -> bool {
        let was_member = !std::mem::replace(&mut self[device].removed, true);
        self.removed.extend(was_member.then_some(device));
        was_member
    }

    /// The names in the unused invitations that `device` made.
    pub fn invited_by(&self, device: DeviceRef) -> Vec<Name> {
        let made = self.invitations.values().filter(|made| made.by == device);
        made.map(|made| made.name.clone()).collect()
    }

    /// Renames a removed device to the first free one of `NAME.removed-1`, `NAME.removed-2`, ...
    fn free_name(&mut self, device: DeviceRef) {
        let old = self[device].name.clone();
        let numbered = |number: u32| {
            let (stem, suffix) = (old.as_str(), format!(".removed-{number}"));
            let stem = &stem[..stem.floor_char_boundary(NAME_BYTES - suffix.len())];
            format!("{stem}{suffix}").parse::<Name>().expect("the start of a name is a name")
        };
        let is_free =
            |name: &Name| !self.by_name.contains_key(name) && !self.invited.contains_key(name);
        let new = (1..).map(numbered).find(is_free).expect("there are fewer names than numbers");
        self.by_name.remove(&old);
        self.by_name.insert(new.clone(), device);
        self.lookalikes.insert(&new);
        self[device].name = new;
    }

    fn cancel_invitation(&mut self, name: &Name) -> bool {
        let Some(hash) = self.invited.remove(name) else { return false };
        self.invitations.remove(&hash);
        self.lookalikes.remove(name);
        true
    }
}

impl Ledger {
    /// A second invitation for a name replaces the first.
    pub(crate) fn invite(
        &mut self,
        call: &Call,
        name: &Name,
        secret_hash: Hash,
        admin: bool,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "invite a device")?;
        if self.replays_format3() {
            self.devices.lookalikes.require_distinct(name, "device", &[Order::Typed])?;
        }
        let namesake = self.devices.by_name.get(name).copied();
        namesake.into_iter().try_for_each(|device| self.require_name_unneeded(device))?;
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
        namesake.into_iter().for_each(|device| self.devices.free_name(device));
        self.devices.cancel_invitation(name);
        self.devices.lookalikes.insert(name);
        let invitation = Invitation { name: name.clone(), admin, by: call.by };
        self.devices.invitations.insert(secret_hash, invitation);
        self.devices.invited.insert(name.clone(), secret_hash);
        self.record(Row { invitee: Some(name.clone()), ..Row::new(call, AuditAction::Invited) });
        Ok(Done::Ok)
    }

    /// `remove --wait` asks by name, so the name stays with a removed device until that has its answer.
    fn require_name_unneeded(&self, device: DeviceRef) -> Result<(), Refusal> {
        let Device { name, removed, .. } = &self.devices[device];
        if !removed {
            let fault = format!("a device is named `{name}`; choose another name, or remove it");
            return Err(Refusal::BadInput(fault));
        }
        if self.outstanding_for(device, |_| true).outstanding > 0 {
            return Err(Refusal::Unavailable(format!(
                "units are still out for the removed `{name}`; run `countdown remove {name} --wait` \
                 first, or choose another name"
            )));
        }
        Ok(())
    }

    /// Refuses a stranger whose `secret` opens no invitation, as its `Join` would be.
    pub fn may_join(&self, key: DeviceId, secret: &[u8; 32]) -> Result<(), Refusal> {
        let invited = self.devices.invitations.contains_key(&Hash(blake3::hash(secret).into()));
        if invited || self.devices.by_key(key).is_some() { Ok(()) } else { Err(not_invited()) }
    }

    /// Uses up the invitation and admits `key`.
    pub(crate) fn join(&mut self, key: DeviceId, secret: &[u8; 32]) -> Result<DeviceRef, Refusal> {
        let hash = Hash(blake3::hash(secret).into());
        let Invitation { name, admin, .. } =
            self.devices.invitations.remove(&hash).ok_or_else(not_invited)?;
        self.devices.invited.remove(&name);
        Ok(self.devices.admit(key, name, admin, Some(hash)))
    }

    /// Joining again is harmless with the same invitation, and leaves any other unused.
    pub(crate) fn join_again(&self, device: DeviceRef, secret: &[u8; 32]) -> Result<Done, Refusal> {
        let Device { name, invitation, .. } = &self.devices[device];
        if *invitation == Some(Hash(blake3::hash(secret).into())) {
            return Ok(Done::Joined(name.clone()));
        }
        let fault = format!("this device has already joined as `{name}`; use another home");
        Err(Refusal::Denied(fault))
    }

    /// Says whether `name` had an unused invitation.
    pub(crate) fn withdraw_invitation(&mut self, call: &Call, name: &Name) -> bool {
        let was_open = self.devices.cancel_invitation(name);
        if was_open {
            let invitee = Some(name.clone());
            self.record(Row { invitee, ..Row::new(call, AuditAction::Removed) });
        }
        was_open
    }

    pub(crate) fn require_admin(&self, device: DeviceRef, action: &str) -> Result<(), Refusal> {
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
