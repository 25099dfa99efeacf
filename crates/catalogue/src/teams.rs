//! Teams, their invitations, and the leaves that their members have drawn.
//!
//! A team also has a record among the devices, named `team:NAME`, with a key that nobody has. That
//! lets it hold capabilities and appear in the audit trail. The record's number stands for the team.

use countdown_model::limits::DEFAULT_TEAM_DEVICES;
use countdown_model::{CapId, Hash};
use countdown_tables::{DeviceRef, Slot};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// A team's record among the devices.
pub type TeamRef = DeviceRef;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Teams {
    #[serde(deserialize_with = "countdown_tables::map")]
    pub all: OrdMap<TeamRef, Team>,
    /// A removed device keeps its entry, so that its reads still count as the team's.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_device: OrdMap<DeviceRef, TeamRef>,
    /// Those with uses left, by the hash of their secret.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub invitations: OrdMap<Hash, TeamInvitation>,
    /// Each member's leaf of a capability that its team holds. `None` if the member's access was
    /// revoked before it drew one. An entry outlasts its leaf, so that no other is drawn.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub leaves: OrdMap<(Slot, DeviceRef), Option<CapId>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Team {
    /// The limit on devices.
    pub limit: u32,
    /// An administrator chose the limit, so it does not grow.
    pub is_limit_set: bool,
    /// Those that are not removed. A removed team keeps those that went with it.
    pub members: OrdSet<DeviceRef>,
    /// A removed device may still be listed, and can do nothing.
    pub managers: OrdSet<DeviceRef>,
    pub invitations: OrdSet<Hash>,
    /// The number in the last name that it gave to a device.
    pub last_number: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TeamInvitation {
    pub team: TeamRef,
    pub by: DeviceRef,
    pub uses_left: u32,
    pub used: u32,
}

impl Team {
    pub fn new(limit: Option<u32>) -> Self {
        let is_limit_set = limit.is_some();
        Self { limit: limit.unwrap_or(DEFAULT_TEAM_DEVICES), is_limit_set, ..Self::default() }
    }

    pub fn size(&self) -> u32 {
        self.members.len() as u32
    }

    pub fn is_full(&self) -> bool {
        self.size() >= self.limit
    }

    /// An administrator admits `more` devices.
    pub fn make_room(&mut self, more: u32) {
        if !self.is_limit_set {
            self.limit = self.limit.max(self.size() + more);
        }
    }
}

impl Teams {
    pub fn of(&self, device: DeviceRef) -> Option<TeamRef> {
        self.by_device.get(&device).copied()
    }

    pub fn is_team(&self, holder: DeviceRef) -> bool {
        self.all.contains_key(&holder)
    }

    pub fn is_manager(&self, team: TeamRef, device: DeviceRef) -> bool {
        self.all.get(&team).is_some_and(|it| it.managers.contains(&device))
    }

    pub fn put_in(&mut self, team: TeamRef, device: DeviceRef) {
        self.all[&team].members.insert(device);
        self.by_device.insert(device, team);
    }

    pub fn take_out(&mut self, device: DeviceRef) {
        self.free_place(device);
        self.by_device.remove(&device);
    }

    /// `device` no longer counts against its team's limit.
    pub fn free_place(&mut self, device: DeviceRef) {
        if let Some(team) = self.of(device) {
            self.all[&team].members.remove(&device);
        }
    }

    pub fn open_invitation(&mut self, hash: Hash, invitation: TeamInvitation) {
        self.all[&invitation.team].invitations.insert(hash);
        self.invitations.insert(hash, invitation);
    }

    pub fn close_invitation(&mut self, hash: Hash) -> Option<TeamInvitation> {
        let invitation = self.invitations.remove(&hash)?;
        self.all[&invitation.team].invitations.remove(&hash);
        Some(invitation)
    }

    /// The entries of [`Self::leaves`] for one of a team's capabilities.
    pub fn leaves_of(&self, pool: Slot) -> Vec<(DeviceRef, Option<CapId>)> {
        let all = self.leaves.range((pool, 0)..=(pool, DeviceRef::MAX));
        all.map(|((_, member), leaf)| (*member, *leaf)).collect()
    }

    /// The same teams with no invitation or leaf.
    pub fn restored(&self) -> Self {
        let mut teams = Self { by_device: self.by_device.clone(), ..Self::default() };
        for (&id, team) in &self.all {
            teams.all.insert(id, Team { invitations: OrdSet::new(), ..team.clone() });
        }
        teams
    }

    pub fn retain_managers(&mut self, stays: impl Fn(DeviceRef) -> bool) {
        for (id, team) in self.all.clone() {
            self.all[&id].managers = team.managers.into_iter().filter(|it| stays(*it)).collect();
        }
    }
}
