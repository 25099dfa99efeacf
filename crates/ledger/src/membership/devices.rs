//! Inviting a device, and joining.

use countdown_catalogue::audit::Row;
use countdown_catalogue::devices::{Device, Invitation};
use countdown_catalogue::lookalikes::Order;
use countdown_catalogue::roles::Role;
use countdown_model::command::Done;
use countdown_model::limits::{DEVICES, OPEN_INVITATIONS};
use countdown_model::query::AuditAction;
use countdown_model::{DeviceId, Hash, Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::membership::team_invitations::same_secret;
use crate::rules::quotas::within;
use crate::state::Ledger;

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
        if name.is_team() {
            return Err(Refusal::BadInput(format!("`{name}` is a team; invite with --team")));
        }
        if self.replays_format3() {
            self.devices.lookalikes.require_distinct(name, "device", &[Order::Typed])?;
        }
        let namesake = self.devices.by_name.get(name).copied();
        namesake.into_iter().try_for_each(|device| self.require_name_unneeded(device))?;
        if self.devices.invitations.get(&secret_hash).is_some_and(|other| other.name != *name)
            || self.teams.invitations.contains_key(&secret_hash)
        {
            return Err(same_secret());
        }
        let is_new = !self.devices.invited.contains_key(name);
        let open = self.devices.invited.len() as u64 + u64::from(is_new);
        within(open, OPEN_INVITATIONS, || {
            format!("at most {OPEN_INVITATIONS} invitations are open; `countdown remove` some")
        })?;
        within(open + u64::from(self.devices.kept()), DEVICES, || {
            format!("a group keeps the records of at most {DEVICES} devices; found another")
        })?;
        namesake.into_iter().for_each(|device| self.free_name(device));
        self.devices.cancel_invitation(name);
        self.devices.lookalikes.insert(name);
        let invitation = Invitation { name: name.clone(), admin, by: call.by };
        self.devices.invitations.insert(secret_hash, invitation);
        self.devices.invited.insert(name.clone(), secret_hash);
        self.record(Row { invitee: Some(name.clone()), ..call.row(AuditAction::Invited) });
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
        let hash = Hash(blake3::hash(secret).into());
        if self.devices.invitations.contains_key(&hash) || self.devices.by_key(key).is_some() {
            return Ok(());
        }
        self.inviting_team(hash)?.map(drop).ok_or_else(not_invited)
    }

    /// Uses up the invitation and admits `key`.
    pub(crate) fn join(&mut self, key: DeviceId, secret: &[u8; 32]) -> Result<DeviceRef, Refusal> {
        let hash = Hash(blake3::hash(secret).into());
        if let Some(team) = self.inviting_team(hash)? {
            return Ok(self.join_team(team, key, hash));
        }
        let Invitation { name, admin, by } =
            self.devices.invitations.remove(&hash).ok_or_else(not_invited)?;
        self.devices.invited.remove(&name);
        let device = self.devices.admit(key, name, admin, Some(hash));
        if admin {
            self.roles.give((Role::Administrator, device), by);
        }
        Ok(device)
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
}

fn not_invited() -> Refusal {
    Refusal::Denied("the invitation is unknown or used; ask an administrator for a new one".into())
}
