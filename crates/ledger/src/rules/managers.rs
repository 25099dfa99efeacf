//! Whether a device's removal stays within its team, so that a manager may ask for it.

use countdown_catalogue::roles::{Post, Role};
use countdown_counts::Cap;
use countdown_model::{Name, Refusal, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

impl Ledger {
    /// A manager may remove a member of its team, if that ends nothing outside the team.
    pub(crate) fn require_managed(
        &self,
        by: DeviceRef,
        name: &Name,
        destroyed: bool,
        heir: Option<&Name>,
    ) -> Result<(), Refusal> {
        let Some(device) = self.devices.named(name).ok().filter(|it| self.manages(by, *it)) else {
            let is_manager = self.teams.all.values().any(|team| team.managers.contains(&by));
            let which = if is_manager { " that is in none of your teams" } else { "" };
            return self.require_admin(by, &format!("remove a device{which}"));
        };
        match self.standing_of(device).or_else(|| self.reach_outside_team(device)) {
            Some(standing) => self.require_admin(by, &format!("remove `{name}`, as it {standing}")),
            None if heir.is_some() => self.require_admin(by, "name an heir"),
            None if destroyed && self.devices[device].latest_run.is_some() => {
                self.require_admin(by, "declare a serving peer destroyed")
            }
            None => Ok(()),
        }
    }

    /// Why the removal of `device` may end more than its own access.
    pub(crate) fn standing_of(&self, device: DeviceRef) -> Option<&'static str> {
        let record = &self.devices[device];
        let mut served =
            self.shares.served_by(device, 0).chain(self.on_demand.served_by(device, 0));
        let is_shared = |share: ShareId| self.replays_format7() || !self.is_ended(share);
        let is_anothers = |(role, holder): Post| {
            (self.replays_format7() || holder != device)
                && (!role.is_mirror() || role.share().is_some_and(is_shared))
        };
        let has_given = |giver: DeviceRef| {
            let grants = self.issuers.by_issuer.get(&giver).into_iter().flatten().copied();
            let mut caps = grants.chain(self.top_ups.of(giver, None).map(|(slot, _)| slot));
            self.roles.open(giver).any(is_anothers) || caps.any(|it| self.is_live_or_renewing(it))
        };
        // Any member can start a portal and link what it delegates, but only an owner links a grant.
        let is_owners_link = |slot| {
            self.caps[slot].parent.is_none()
                && self.links.label(self.caps.id(slot)).is_some()
                && self.is_live_or_renewing(slot)
        };
        if record.admin {
            Some("is an administrator")
        } else if self.shares.owned_by(device, 0).any(is_shared) {
            Some("owns a share")
        } else if served.any(is_shared) {
            Some("is a mirror")
        } else if self.relays.iter().any(|it| record.invitation == Some(it.invitation)) {
            Some("is a relay")
        } else if self.portals.0.contains_key(&device)
            && self.caps.held_by(device, 0).any(is_owners_link)
        {
            Some("is a portal with an owner's links")
        } else if self.issuers.answered_for_by(device).into_iter().any(has_given)
            || self.role_chains.reviews_of(device).next().is_some()
        {
            Some("has given others grants or roles")
        } else {
            None
        }
    }

    /// Why the removal of the member `device` would end something of others, without any standing.
    fn reach_outside_team(&self, device: DeviceRef) -> Option<&'static str> {
        let team = self.teams.of(device).filter(|_| !self.replays_format7())?;
        let mut others = self.teams.all.keys().filter(|it| **it != team);
        if others.any(|other| self.has_role((Role::Manager(*other), device))) {
            return Some("manages another team");
        }
        // What derives from the team's own capabilities stays with its members.
        let may_leave =
            |slot| self.is_live_or_renewing(slot) && self.team_above(slot) != Some(team);
        let is_unmarked = |cap: &Cap| !cap.is_revoked();
        let all =
            self.caps.search(self.caps.held_by(device, 0), may_leave, is_unmarked, usize::MAX)?;
        let mut live = all.into_iter().filter(|it| self.is_live_or_renewing(*it));
        live.any(|it| self.team_of_holder(self.caps[it].holder) != Some(team))
            .then_some("has delegated outside the team")
    }
}
