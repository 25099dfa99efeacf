//! Removing a whole team in one entry, and a device's removal of itself.

use countdown_catalogue::teams::Team;
use countdown_model::command::{Done, LeaveReceipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::team::TeamReceipt;
use countdown_model::{InvitationId, Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::membership::removal::Ending;
use crate::state::Ledger;

impl Ledger {
    /// The invitations end in the same entry as the members, so no join can come between the two.
    /// Safe to repeat, as the removal of a device is.
    pub(crate) fn remove_team(
        &mut self,
        call: &mut Call,
        name: &Name,
        destroyed: bool,
        heir: Option<&Name>,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "remove a team")?;
        let team = self.team_named(name)?;
        let Team { members, invitations, .. } = self.teams.all[&team].clone();
        if members.contains(&call.by) {
            return Err(Refusal::Denied(format!(
                "this device is in `{name}`; ask another administrator, or first run `countdown \
                 team member {name} {} --remove`",
                self.devices[call.by].name
            )));
        }
        let heir = heir.map(|heir| self.devices.member(heir)).transpose()?;
        if heir.is_some_and(|heir| members.contains(&heir)) {
            let fault = format!("the heir is in `{name}` too; name a device outside it");
            return Err(Refusal::BadInput(fault));
        }
        heir.into_iter().try_for_each(|heir| self.require_same_heir(team, heir))?;

        let devices = members.iter().filter(|it| !self.devices[**it].removed).count() as u64;
        let with_roles = members.iter().filter(|it| self.standing_of(**it).is_some());
        let with_roles = with_roles.take(PAGE_ROWS).map(|it| self.devices[*it].name.clone());
        let with_roles = with_roles.collect();
        invitations.iter().for_each(|hash| self.withdraw_team_invitation(call, *hash));
        self.teams.all[&team].managers.clear();
        let mut leavers = Vec::from_iter([team].into_iter().chain(members.iter().copied()));
        let ending = Ending { destroyed, heir, admin: call.by, remover: Some(call.by) };
        let (passed, mut lapsed) = self.expel(call, &leavers, ending);
        // What derives from the team's capabilities ends with those.
        let held = members.iter().flat_map(|member| self.caps.held_by(*member, 0));
        lapsed.listed.extend(
            held.filter(|it| self.caps[*it].in_force() && self.team_above(*it) != Some(team)),
        );
        if !self.replays_format7() {
            let all = self.teams.by_device.iter().filter(|(_, of)| **of == team).map(|(it, _)| *it);
            for earlier in all.filter(|it| !members.contains(it)) {
                self.include_removed(earlier, &mut lapsed);
                leavers.push(earlier);
            }
        }
        let receipt = self.revoke_for_removal(call, team, lapsed);
        self.continue_removal(call, &leavers, ending.remover, receipt.revoked);
        let invitations = invitations.into_iter().map(InvitationId::of).collect();
        let shares = self.share_names(&passed);
        let receipt = TeamReceipt { receipt, devices, invitations, shares, with_roles };
        Ok(Done::TeamRemoved(Box::new(receipt)))
    }

    /// Ends what a removal would, so that nobody keeps a role that it gave by leaving first.
    pub(crate) fn leave(&mut self, call: &mut Call) -> Result<Done, Refusal> {
        let device = call.by;
        let admin = self.admin_after_leave(device)?;
        let is_alone = |it: &_| self.shares[*it].owners.len() == 1 && !self.is_ended(*it);
        if let Some(share) = self.shares.owned_by(device, 0).find(is_alone) {
            let share = &self.shares[share].name;
            return Err(Refusal::Denied(format!(
                "this device is the last owner of `{share}`; run `countdown owners {share} --add \
                 DEVICE` first"
            )));
        }
        self.teams.free_place(device);
        let remover = self.replays_format7().then_some(admin);
        let ending = Ending { destroyed: false, heir: None, admin, remover };
        let (passed, mut reach) = self.expel(call, &[device], ending);
        if self.replays_format7() {
            while self.role_chains.reviews_of(device).next().is_some() {
                self.review_roles(call, device, remover, &mut reach);
            }
            let receipt = self.revoke_for_removal(call, device, reach);
            return Ok(Done::Removed { receipt, shares: self.share_names(&passed) });
        }
        let receipt = self.revoke_for_removal(call, device, reach);
        self.continue_removal(call, &[device], remover, receipt.revoked);
        Ok(Done::Left(Box::new(LeaveReceipt { receipt, roles: self.appointees_page(device, 0) })))
    }

    /// An administrator that keeps its role when `device` has left.
    fn admin_after_leave(&self, device: DeviceRef) -> Result<DeviceRef, Refusal> {
        let oldest = self.remaining_admin(device, device).ok_or_else(|| {
            Refusal::Denied("the last administrator cannot leave; invite another first".into())
        })?;
        let may_back = self.devices[device].admin || self.issuers.answered_for_by(device).len() > 1;
        if !may_back || self.replays_format7() {
            return Ok(oldest);
        }
        self.backed_admin(Some(device)).ok_or_else(|| {
            let (name, other) = (&self.devices[device].name, &self.devices[oldest].name);
            Refusal::Denied(format!(
                "every other administrator would lose its role with this device; have one run \
                 `countdown remove {name}`, with `--transfer-to {other}` to keep all the roles"
            ))
        })
    }
}
