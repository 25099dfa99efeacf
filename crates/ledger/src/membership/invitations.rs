//! Withdrawing invitations that were not used, and the right to make them.

use countdown_catalogue::audit::Row;
use countdown_catalogue::roles::Role;
use countdown_catalogue::teams::{TeamInvitation, TeamRef};
use countdown_model::command::Command;
use countdown_model::query::AuditAction;
use countdown_model::{Hash, Name};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Whether `command` invites a name that has an open invitation with another secret.
    pub(crate) fn replaces_invitation(&self, command: &Command) -> bool {
        match command {
            Command::Invite { name, secret_hash, .. }
            | Command::InviteRelay { name, secret_hash } => {
                self.devices.invited.get(name).is_some_and(|open| open != secret_hash)
            }
            _ => false,
        }
    }

    /// Says whether `name` had an unused invitation.
    pub(crate) fn withdraw_invitation(&mut self, call: &Call, name: &Name) -> bool {
        let was_open = self.devices.cancel_invitation(name);
        if was_open {
            let invitee = Some(name.clone());
            self.record(Row { invitee, ..call.row(AuditAction::Removed) });
        }
        was_open
    }

    /// `device` knows their secrets, and could otherwise come back under a new key.
    pub(crate) fn withdraw_invitations_of(&mut self, call: &Call, device: DeviceRef) {
        for name in self.devices.invited_by(device) {
            self.withdraw_invitation(call, &name);
        }
        self.withdraw_team_invitations(call, |_, it| it.by == device);
    }

    pub(crate) fn withdraw_team_invitations(
        &mut self,
        call: &Call,
        ends: impl Fn(&Self, &TeamInvitation) -> bool,
    ) {
        let ending = self.teams.invitations.iter().filter(|(_, it)| ends(self, it));
        for hash in Vec::from_iter(ending.map(|(hash, _)| *hash)) {
            self.withdraw_team_invitation(call, hash);
        }
    }

    pub(crate) fn withdraw_team_invitation(&mut self, call: &Call, hash: Hash) {
        if let Some(TeamInvitation { team, uses_left, .. }) = self.teams.close_invitation(hash) {
            let row = call.row(AuditAction::InvitationCancelled);
            self.record(Row { device: Some(team), units: uses_left.into(), ..row });
        }
    }

    /// The devices that it admitted stay.
    pub(crate) fn dismiss_manager(&mut self, call: &Call, team: TeamRef, device: DeviceRef) {
        if self.teams.all[&team].managers.remove(&device).is_some() {
            self.forget_role((Role::Manager(team), device));
            self.record_in_team(call, AuditAction::ManagerRemoved, team, device);
            self.withdraw_team_invitations(call, |_, it| (it.team, it.by) == (team, device));
        }
    }

    pub(crate) fn record_in_team(
        &mut self,
        call: &Call,
        action: AuditAction,
        team: TeamRef,
        device: DeviceRef,
    ) {
        let invitee = Some(self.devices[team].name.clone());
        self.record(Row { device: Some(device), invitee, ..call.row(action) });
    }
}
