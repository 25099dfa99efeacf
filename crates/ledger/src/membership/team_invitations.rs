//! Invitations that admit a counted number of devices to a team.

use countdown_catalogue::audit::Row;
use countdown_catalogue::teams::{TeamInvitation, TeamRef};
use countdown_model::limits::{DEVICES, OPEN_INVITATIONS, TEAM_INVITATIONS};
use countdown_model::query::AuditAction;
use countdown_model::{DeviceId, Hash, InvitationId, Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::rules::quotas::within;
use crate::state::Ledger;

/// Devices' numbers have 32 bits, and are never used again.
const MOST_JOINS: usize = 4_000_000_000;

impl Ledger {
    pub(crate) fn invite_to_team(
        &mut self,
        call: &Call,
        name: &Name,
        hash: Hash,
        uses: u32,
    ) -> Result<(), Refusal> {
        let team = self.live_team(name)?;
        if !self.may_manage(call.by, team) {
            return Err(Refusal::Denied(format!(
                "only an administrator or a manager of `{name}` may invite to it; ask one"
            )));
        }
        require_number_of_devices(uses)?;
        // Nor may it have another's id, or cancelling that one could end the wrong invitation.
        if self.invitation_with(InvitationId::of(hash)).is_some() {
            return Err(same_secret());
        }
        within(self.teams.all[&team].invitations.len() as u64 + 1, TEAM_INVITATIONS, || {
            format!("a team has at most {TEAM_INVITATIONS} open invitations; cancel some")
        })?;
        if self.devices[call.by].admin {
            let open =
                self.teams.all[&team].invitations.iter().map(|it| &self.teams.invitations[it]);
            let promised = open.filter(|it| self.devices[it.by].admin).map(|it| it.uses_left);
            let promised = promised.sum::<u32>() + uses;
            self.teams.all[&team].make_room(promised.min(DEVICES as u32));
        }
        let invitation = TeamInvitation { team, by: call.by, uses_left: uses, used: 0 };
        self.teams.open_invitation(hash, invitation);
        let row = call.row(AuditAction::Invited);
        self.record(Row { device: Some(team), units: uses.into(), ..row });
        Ok(())
    }

    /// The team to which the invitation with this hash admits, if it is open. Refused if it has no room.
    pub(crate) fn inviting_team(&self, hash: Hash) -> Result<Option<TeamRef>, Refusal> {
        let Some(invitation) = self.teams.invitations.get(&hash) else { return Ok(None) };
        let grows =
            self.devices[invitation.by].admin && !self.teams.all[&invitation.team].is_limit_set;
        if !grows || self.replays_format7() {
            self.require_room_in(invitation.team)?;
        }
        self.require_room_for_device()?;
        Ok(Some(invitation.team))
    }

    /// Admits `key` as the first free one of `TEAM-1`, `TEAM-2`, ... that the team has not given before.
    pub(crate) fn join_team(&mut self, team: TeamRef, key: DeviceId, hash: Hash) -> DeviceRef {
        let invitation = &mut self.teams.invitations[&hash];
        (invitation.uses_left, invitation.used) = (invitation.uses_left - 1, invitation.used + 1);
        if invitation.uses_left == 0 {
            self.teams.close_invitation(hash);
        }
        let stem = self.team_name(team);
        let number = &mut self.teams.all[&team].last_number;
        let name = loop {
            *number += 1;
            let name = Name::try_from(format!("{stem}-{number}")).expect("a team's name is short");
            if self.devices.is_free(&name) {
                break name;
            }
        };
        let device = self.devices.admit(key, name, false, Some(hash));
        // Others may have taken the places that were made for an administrator's invitation.
        self.teams.all[&team].make_room(1);
        self.teams.put_in(team, device);
        self.turnover.mentions.insert(device, 0);
        device
    }

    pub(crate) fn cancel_by_id(&mut self, call: &Call, id: InvitationId) -> Result<(), Refusal> {
        let hash = self.invitation_with(id).ok_or_else(|| {
            let fault = format!("no invitation {id} is open; `countdown invitations` lists them");
            Refusal::NoSuchName(fault)
        })?;
        if !self.teams.invitations.get(&hash).is_some_and(|it| self.may_manage(call.by, it.team)) {
            self.require_admin(call.by, "cancel that invitation")?;
        }
        match self.devices.invitations.get(&hash).map(|it| it.name.clone()) {
            Some(name) => _ = self.withdraw_invitation(call, &name),
            None => self.withdraw_team_invitation(call, hash),
        }
        Ok(())
    }

    fn invitation_with(&self, id: InvitationId) -> Option<Hash> {
        let single = self.devices.invitations.range(id.hashes()).map(|(hash, _)| *hash);
        single.chain(self.teams.invitations.range(id.hashes()).map(|(hash, _)| *hash)).next()
    }

    pub(crate) fn require_room_in(&self, team: TeamRef) -> Result<(), Refusal> {
        let record = &self.teams.all[&team];
        if !record.is_full() {
            return Ok(());
        }
        Err(Refusal::Denied(format!(
            "the team `{}` is at its limit on devices, {}; remove one, or ask an administrator for \
             `countdown team limit`",
            self.team_name(team),
            record.limit
        )))
    }

    /// Leaves room for named invitations, so that no manager can stop administrators from inviting.
    pub(crate) fn require_room_for_device(&self) -> Result<(), Refusal> {
        let promised = u64::from(self.devices.kept()) + self.devices.invited.len() as u64;
        let most = DEVICES - OPEN_INVITATIONS;
        within(self.devices.count().into(), MOST_JOINS, || {
            format!("at most {MOST_JOINS} devices ever join one group; found another")
        })?;
        within(promised + 1, most, || {
            format!(
                "teams admit no more while a group has the records of {most} devices; found another"
            )
        })
    }
}

pub fn require_number_of_devices(number: u32) -> Result<(), Refusal> {
    if (1..=DEVICES).contains(&(number as usize)) {
        return Ok(());
    }
    Err(Refusal::BadInput(format!("a number of devices must be from 1 to {DEVICES}")))
}

pub fn same_secret() -> Refusal {
    Refusal::BadInput("another invitation has the same secret; make a new one".into())
}
