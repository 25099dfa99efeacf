//! Devices, their names and their invitations.

use std::ops::{Index, IndexMut};
use std::sync::LazyLock;

use countdown_model::group::Endpoint;
use countdown_model::limits::NAME_BYTES;
use countdown_model::ways::Ways;
use countdown_model::{CapId, DeviceId, Hash, Name, Refusal, RunId};
use countdown_tables::{DeviceRef, Paged, Slot, Sparse};
use serde::{Deserialize, Serialize};

use crate::lookalikes::Lookalikes;

/// Stands for every device whose record has been dropped. Its number is never used again.
static FORGOTTEN: LazyLock<Device> = LazyLock::new(|| {
    let name = "forgotten".parse().expect("a plain word is a name");
    Device { removed: true, ..Device::new(DeviceId::default(), name, false, None) }
});

/// What counts against one device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owned {
    pub shares: u64,
    pub appointed_bytes: u64,
    /// Those that are live, or have units out. Any other record can be collected.
    pub capabilities: u64,
}

/// A removed device keeps its key for as long as it has a record. It is renamed when its name is invited again, so that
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
    /// From format 8 on, also the counts that owed units after its removal had lowered them.
    pub closed_grants: Vec<CapId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Devices {
    pub all: Records,
    /// Operations served under each device's capabilities. Kept apart, as every refill adds to it.
    pub reads: Sparse<u64>,
    pub owned: Sparse<Owned>,
    /// The latest removals, in their order, and how many came before those.
    pub removed: imbl::Vector<DeviceRef>,
    pub unlisted: u64,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_key: imbl::OrdMap<DeviceId, DeviceRef>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_name: imbl::OrdMap<Name, DeviceRef>,
    /// Unused invitations by the hash of their secret.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub invitations: imbl::OrdMap<Hash, Invitation>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub invited: imbl::OrdMap<Name, Hash>,
    /// The names in `by_name` and `invited`.
    pub lookalikes: Lookalikes,
}

/// [`Devices`] as formats 3 to 6 store them.
#[derive(Default, Deserialize)]
pub struct DenseDevices {
    pub all: Paged<Device>,
    pub reads: Paged<u64>,
    pub owned: Paged<Owned>,
    pub removed: imbl::Vector<DeviceRef>,
    pub by_key: imbl::OrdMap<DeviceId, DeviceRef>,
    pub by_name: imbl::OrdMap<Name, DeviceRef>,
    pub invitations: imbl::OrdMap<Hash, Invitation>,
    pub invited: imbl::OrdMap<Name, Hash>,
    pub lookalikes: Lookalikes,
}

/// The devices by their numbers. One that is forgotten reads as removed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Records(Sparse<Device>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    pub name: Name,
    pub admin: bool,
    pub by: DeviceRef,
}

impl Devices {
    /// How many have ever joined, which is the number of the next.
    pub fn count(&self) -> u32 {
        self.all.0.end()
    }

    /// How many have a record.
    pub fn kept(&self) -> u32 {
        self.all.0.count()
    }

    pub fn is_kept(&self, device: DeviceRef) -> bool {
        self.all.0.get(device).is_some()
    }

    /// Those that have a record, from `first` on.
    pub fn numbers(&self, first: DeviceRef) -> impl Iterator<Item = DeviceRef> {
        self.all.0.iter_from(first).map(|(device, _)| device)
    }

    pub fn is_sound(&self) -> bool {
        self.reads.iter_from(0).map(|(device, _)| device).eq(self.numbers(0))
            && self.owned.iter_from(0).map(|(device, _)| device).eq(self.numbers(0))
            && [self.reads.end(), self.owned.end()] == [self.count(); 2]
            && self.removals() <= self.count().into()
            && self.removed.iter().all(|device| self.is_kept(*device) && self[*device].removed)
    }

    /// A copy of the records, which shares their pages.
    pub fn records(&self) -> Records {
        self.all.clone()
    }

    /// How many were ever removed.
    pub fn removals(&self) -> u64 {
        self.unlisted.saturating_add(self.removed.len() as u64)
    }

    pub fn members(&self) -> u64 {
        u64::from(self.count()) - self.removals()
    }

    /// Takes the oldest removal off the list, if that is longer than `limit`.
    pub fn unlist_over(&mut self, limit: usize) -> Option<DeviceRef> {
        let oldest = (self.removed.len() > limit).then(|| self.removed.pop_front())?;
        self.unlisted += 1;
        oldest
    }

    /// Drops the record of an unlisted removal, and returns its name. Its reads count for `heir`.
    pub fn forget(&mut self, device: DeviceRef, heir: DeviceRef) -> Option<Name> {
        let Device { key, name, .. } = self.all.0.remove(device)?;
        self.reads[heir] += self.reads.remove(device)?;
        self.owned.remove(device);
        self.by_key.remove(&key);
        self.by_name.remove(&name);
        self.lookalikes.remove(&name);
        Some(name)
    }

    pub fn by_key(&self, key: DeviceId) -> Option<DeviceRef> {
        self.by_key.get(&key).copied()
    }

    /// The device of that name, removed or not.
    pub fn named(&self, name: &Name) -> Result<DeviceRef, Refusal> {
        if name.is_team() {
            return Err(Refusal::BadInput(format!("`{name}` is a team; name one device")));
        }
        self.holder_named(name)
    }

    /// The same, or the team if the name is `team:NAME`.
    pub fn holder_named(&self, name: &Name) -> Result<DeviceRef, Refusal> {
        self.by_name.get(name).copied().ok_or_else(|| {
            Refusal::NoSuchName(if self.invited.contains_key(name) {
                format!("`{name}` is invited but has not joined; run `countdown join` there first")
            } else if name.is_team() {
                let name = name.without_team();
                format!("no team is named `{name}`; `countdown team list` shows the teams")
            } else if name.as_team().is_ok_and(|team| self.by_name.contains_key(&team)) {
                format!("`{name}` is a team; name it with `--to team:{name}` or `--team {name}`")
            } else {
                format!("no device is named `{name}`; check the name, or invite it")
            })
        })
    }

    /// The device of that name, unless it was removed.
    pub fn member(&self, name: &Name) -> Result<DeviceRef, Refusal> {
        self.require_present(self.named(name)?)
    }

    /// The same, or the team if the name is `team:NAME`.
    pub fn holder(&self, name: &Name) -> Result<DeviceRef, Refusal> {
        self.require_present(self.holder_named(name)?)
    }

    fn require_present(&self, device: DeviceRef) -> Result<DeviceRef, Refusal> {
        let Device { name, removed, .. } = &self[device];
        if *removed {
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
        self.by_key.insert(key, self.count());
        self.add_record(key, name, admin, invitation)
    }

    /// Makes a team's record. Its key is a hash, so nobody has the secret half, and it admits nobody.
    pub fn add_team(&mut self, name: Name) -> DeviceRef {
        let key = blake3::derive_key("countdown team", &self.count().to_le_bytes());
        self.add_record(DeviceId(key), name, false, None)
    }

    pub fn is_free(&self, name: &Name) -> bool {
        !self.by_name.contains_key(name) && !self.invited.contains_key(name)
    }

    fn add_record(
        &mut self,
        key: DeviceId,
        name: Name,
        admin: bool,
        invitation: Option<Hash>,
    ) -> DeviceRef {
        let device = self.reads.push(0);
        self.owned.push(Owned::default());
        self.by_name.insert(name.clone(), device);
        self.lookalikes.insert(&name);
        self.all.0.push(Device::new(key, name, admin, invitation))
    }

    /// The same devices, with no run, open invitation or capability.
    pub fn restored(&self) -> Self {
        let (invitations, invited) = Default::default();
        let lookalikes = self.by_name.keys().collect();
        let mut devices = Self { invitations, invited, lookalikes, ..self.clone() };
        for device in self.numbers(0) {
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
    pub fn free_name(&mut self, device: DeviceRef) {
        let old = self[device].name.clone();
        let numbered = |number: u32| {
            let (stem, suffix) = (old.as_str(), format!(".removed-{number}"));
            let stem = &stem[..stem.floor_char_boundary(NAME_BYTES - suffix.len())];
            Name::of_holder(&format!("{stem}{suffix}")).expect("the start of a name is a name")
        };
        let is_free = |name: &Name| self.is_free(name);
        let new = (1..).map(numbered).find(is_free).expect("there are fewer names than numbers");
        self.by_name.remove(&old);
        self.by_name.insert(new.clone(), device);
        self.lookalikes.insert(&new);
        self[device].name = new;
    }

    pub fn cancel_invitation(&mut self, name: &Name) -> bool {
        let Some(hash) = self.invited.remove(name) else { return false };
        self.invitations.remove(&hash);
        self.lookalikes.remove(name);
        true
    }
}

impl Index<DeviceRef> for Devices {
    type Output = Device;

    fn index(&self, device: DeviceRef) -> &Device {
        &self.all[device]
    }
}

impl IndexMut<DeviceRef> for Devices {
    fn index_mut(&mut self, device: DeviceRef) -> &mut Device {
        &mut self.all.0[device]
    }
}

impl Index<DeviceRef> for Records {
    type Output = Device;

    #[inline]
    fn index(&self, device: DeviceRef) -> &Device {
        self.0.get(device).unwrap_or_else(|| &FORGOTTEN)
    }
}

impl From<DenseDevices> for Devices {
    fn from(old: DenseDevices) -> Self {
        Self {
            all: Records(old.all.into()),
            reads: old.reads.into(),
            owned: old.owned.into(),
            removed: old.removed,
            unlisted: 0,
            by_key: old.by_key,
            by_name: old.by_name,
            invitations: old.invitations,
            invited: old.invited,
            lookalikes: old.lookalikes,
        }
    }
}

impl Device {
    fn new(key: DeviceId, name: Name, admin: bool, invitation: Option<Hash>) -> Self {
        let (removed, latest_run, address, runs, closed_grants) = Default::default();
        Self { key, name, admin, removed, invitation, latest_run, address, runs, closed_grants }
    }

    /// How its running peer is reached, in a group with these `relays`.
    pub fn endpoint(&self, relays: &[Endpoint]) -> Option<Endpoint> {
        let address = self.address.as_ref()?;
        let is_plain = !address.contains([' ', '@']);
        let named = || Ways::of(address).with_relays(self.key, relays).to_string();
        Some(Endpoint {
            device: self.key,
            address: if is_plain { address.clone() } else { named() },
        })
    }
}
