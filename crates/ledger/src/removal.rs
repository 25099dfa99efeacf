//! Removing a device, which ends all access that it had, granted or alone answered for.

use std::collections::BTreeSet;

use countdown_catalogue::audit::Row;
use countdown_catalogue::issuers::Grants;
use countdown_counts::{Authority, Selection};
use countdown_model::command::{Done, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;
use crate::state::slices::Ends;

/// How some devices are removed.
#[derive(Clone, Copy)]
pub struct Ending {
    /// What they held as peers is forfeited.
    pub destroyed: bool,
    pub heir: Option<DeviceRef>,
    /// It stays, and gets the shares that are left with no owner or heir.
    pub admin: DeviceRef,
}

impl Ledger {
    /// Also cancels an unused invitation. Safe to repeat. A repeat may add `destroyed`, and ends the
    /// next slice of the roles that the device gave.
    pub(crate) fn remove_device(
        &mut self,
        call: &mut Call,
        name: &Name,
        destroyed: bool,
        heir: Option<&Name>,
    ) -> Result<Done, Refusal> {
        self.require_managed(call.by, name, destroyed, heir)?;
        if self.withdraw_invitation(call, name) {
            return Ok(Done::Removed { receipt: Receipt::default(), shares: Vec::new() });
        }
        let device = self.devices.named(name)?;
        let admin = self.remaining_admin(call.by, device).ok_or_else(|| {
            Refusal::Denied("the last administrator cannot be removed; invite another first".into())
        })?;
        // It could neither end the next slice of roles nor wait for the peers.
        if device == call.by && !self.replays_format5() {
            let remover = &self.devices[admin].name;
            return Err(Refusal::Denied(format!(
                "a device cannot remove itself; ask another administrator, such as `{remover}`"
            )));
        }
        let heir = heir.map(|heir| self.devices.member(heir)).transpose()?;
        if heir == Some(device) {
            let fault = format!("`{name}` cannot inherit its own shares; name another device");
            return Err(Refusal::BadInput(fault));
        }
        if let Some(heir) = heir.filter(|_| !self.replays_format5()) {
            self.require_same_heir(device, heir)?;
        }
        if !self.devices[device].removed {
            self.teams.free_place(device);
        }
        let (passed, lapsed) = self.expel(call, &[device], Ending { destroyed, heir, admin });
        let closed = if heir.is_none() { &passed[..] } else { &[] };
        let receipt = self.revoke_for_removal(call, device, closed, lapsed);
        Ok(Done::Removed { receipt, shares: self.share_names(&passed) })
    }

    /// Removes `leavers` together, so that no role or share passes from one of them to another. Returns
    /// the shares that it passed on, and what the caller must revoke beside all that the leavers hold.
    pub(crate) fn expel(
        &mut self,
        call: &mut Call,
        leavers: &[DeviceRef],
        Ending { destroyed, heir, admin }: Ending,
    ) -> (Vec<ShareId>, Selection) {
        let (mut passed, mut lapsed) = (Vec::new(), Selection::default());
        for &device in leavers {
            if self.devices.mark_removed(device) {
                self.set_address(device, None);
                self.drop_on_demand(device);
                self.record(Row { device: Some(device), ..call.row(AuditAction::Removed) });
                // The search is too long to repeat for each member of a large team.
                if self.devices[device].admin || self.teams.of(device).is_none() {
                    self.withdraw_invitations_of(call, device);
                }
            }
            let units = self.stop_runs(device, |_| destroyed, call.effects);
            if destroyed {
                let row = call.row(AuditAction::Destroyed);
                self.record(Row { device: Some(device), units, ..row });
            }
            passed.extend(self.pass_on_shares(call, device, heir.or(Some(admin))));
            lapsed.granted.extend(self.pass_on_grants(device, heir));
        }
        self.withdraw_team_invitations(call, |ledger, it| ledger.devices[it.by].removed);
        self.close_shares(call, if heir.is_none() { &passed } else { &[] }, Ends::All);
        for &device in leavers {
            if !self.replays_format5() && !self.issuers.heirs.contains_key(&device) {
                self.take_back_top_ups(call, (device, None), |_| true, &mut lapsed);
                match self.replays_format6() {
                    true => self.end_given_roles(call, device, admin, &mut lapsed),
                    false => self.review_roles(call, device, admin, &mut lapsed),
                }
            }
        }
        (passed, lapsed)
    }

    pub(crate) fn share_names(&self, shares: &[ShareId]) -> Vec<Name> {
        shares.iter().take(PAGE_ROWS).map(|share| self.shares[*share].name.clone()).collect()
    }

    /// A manager may remove a member of its team, if that ends nothing outside the team.
    fn require_managed(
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
        match self.standing_of(device) {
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
        let has_given = |giver: DeviceRef| {
            let grants = self.issuers.by_issuer.get(&giver).into_iter().flatten().copied();
            let mut caps = grants.chain(self.top_ups.of(giver, None).map(|(slot, _)| slot));
            self.roles.open(giver).next().is_some() || caps.any(|it| self.is_live_or_renewing(it))
        };
        // Any member can start a portal and link what it delegates, but only an owner links a grant.
        let is_owners_link = |slot| {
            self.caps[slot].parent.is_none()
                && self.links.label(self.caps.id(slot)).is_some()
                && self.is_live_or_renewing(slot)
        };
        if record.admin {
            Some("is an administrator")
        } else if self.shares.owned_by(device, 0).next().is_some() {
            Some("owns a share")
        } else if served.next().is_some() {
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

    /// Closes `shares`, and revokes their grants, `granted` and all that the removed `device` holds.
    pub(crate) fn end_access(
        &mut self,
        call: &mut Call,
        device: DeviceRef,
        shares: &[ShareId],
        granted: Vec<Grants>,
    ) -> Receipt {
        self.close_shares(call, shares, Ends::All);
        self.revoke_for_removal(call, device, shares, Selection { granted, ..Selection::default() })
    }

    /// A repeat moves nothing, so it must not be told that another heir has it all.
    pub(crate) fn require_same_heir(
        &self,
        device: DeviceRef,
        heir: DeviceRef,
    ) -> Result<(), Refusal> {
        let (name, wanted) = (&self.devices[device].name, &self.devices[heir].name);
        match self.issuers.heirs.get(&device) {
            _ if !self.devices[device].removed => Ok(()),
            Some(known) if *known == heir => Ok(()),
            Some(known) => Err(Refusal::BadInput(format!(
                "`{name}` is already removed, and what it had went to `{}`, not to `{wanted}`; \
                 leave out --transfer-to, and move shares with `countdown owners`",
                self.devices[*known].name
            ))),
            None => Err(Refusal::BadInput(format!(
                "`{name}` is already removed, with no heir, and a repeat passes nothing on; leave \
                 out --transfer-to, and move shares with `countdown owners`"
            ))),
        }
    }

    pub(crate) fn revoke_for_removal(
        &mut self,
        call: &mut Call,
        device: DeviceRef,
        shares: &[ShareId],
        Selection { listed, granted, .. }: Selection,
    ) -> Receipt {
        let mut selection =
            Selection { shares: shares.to_vec(), granted, ..self.selection(listed) };
        selection.shares.sort_unstable();
        let busy = self.busy_leaves_of(&selection).into_iter();
        let named = |leaf| self.caps.lineage(leaf).filter(|it| selection.names(&self.caps, *it));
        let grants = busy.map(|leaf| named(leaf).last().unwrap_or(leaf));
        let unsettled: BTreeSet<_> = grants.map(|grant| (self.caps[grant].share, grant)).collect();
        let unsettled: Vec<_> = unsettled.iter().map(|(_, grant)| self.caps.id(*grant)).collect();
        self.devices[device].closed_grants.extend(unsettled);
        selection.holder = Some(device);
        let revoked = self.revoke_selected(call, selection).revoked;
        Receipt { revoked, ..self.outstanding_for(device, |_| true) }
    }

    /// What is out under the revoked capabilities that `device` held or that its removal closed, and
    /// under those that still owe its top-ups.
    pub(crate) fn outstanding_for(
        &self,
        device: DeviceRef,
        is_visible: impl Fn(Slot) -> bool,
    ) -> Receipt {
        let closed = self.devices[device].closed_grants.iter();
        let closed = closed.filter_map(|id| self.caps.slot(*id).ok()).collect();
        let all = Selection { holder: Some(device), ..self.selection(closed) };
        let candidates = self.candidates(&all, Default::default()).map(|(_, slot)| slot);
        let is_chosen =
            |slot| all.names(&self.caps, slot) && self.caps.is_revoked(slot) && is_visible(slot);
        let owing = self.leaves_that_owe(device, &is_visible);
        self.receipt_of_both(self.busy_leaves(candidates, is_chosen), owing)
    }

    /// An administrator other than `leaving`: `preferred`, or else the one that joined first.
    pub(crate) fn remaining_admin(
        &self,
        preferred: DeviceRef,
        leaving: DeviceRef,
    ) -> Option<DeviceRef> {
        let stays = |device: &DeviceRef| {
            *device != leaving && self.devices[*device].admin && !self.devices[*device].removed
        };
        std::iter::once(preferred).chain(self.devices.numbers(0)).find(stays)
    }

    pub(crate) fn revoke_holder(&mut self, call: &mut Call, name: &Name) -> Result<Done, Refusal> {
        let holder = self.devices.holder_named(name)?;
        self.bar_from_pools(call.by, holder);
        // An appointment lets a mirror grant itself a repair, so it must end too.
        for share in self.shares.served_by(holder, 0).collect::<Vec<_>>() {
            let record = &self.shares[share];
            let serves_its_own = record.publisher == holder && record.is_owner(holder);
            if !serves_its_own && (record.is_owner(call.by) || self.devices[call.by].admin) {
                self.end_appointment(call, share, holder);
            }
        }
        for share in Vec::from_iter(self.on_demand.served_by(holder, 0)) {
            if self.shares[share].is_owner(call.by) || self.devices[call.by].admin {
                self.end_on_demand(call, share, holder);
            }
        }
        let owned = self.shares.owned_by(call.by, 0).collect();
        let limit = (!self.devices[call.by].admin).then_some(Authority { device: call.by, owned });
        let selection = Selection { holder: Some(holder), limit, ..self.selection(Vec::new()) };
        Ok(Done::Revoked(self.revoke_selected(call, selection)))
    }
}
