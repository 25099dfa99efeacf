//! Removing a device, which ends all access that it had, granted or alone answered for.

use countdown_catalogue::audit::Row;
use countdown_counts::{Authority, Selection};
use countdown_model::command::{Done, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal, ShareId};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::capabilities::reach::Reach;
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
    /// Its roles stay, whoever gave them. A device that leaves has no remover.
    pub remover: Option<DeviceRef>,
}

impl Ledger {
    /// Also cancels an unused invitation. Safe to repeat. A repeat may add `destroyed`.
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
        let ending = Ending { destroyed, heir, admin, remover: Some(admin) };
        let (passed, reach) = self.expel(call, &[device], ending);
        let receipt = self.revoke_for_removal(call, device, reach);
        self.continue_removal(call, &[device], ending.remover, receipt.revoked);
        Ok(Done::Removed { receipt, shares: self.share_names(&passed) })
    }

    /// Removes `leavers` together, so that no role or share passes from one of them to another. Returns
    /// the shares that it passed on, and what the caller must revoke beside all that the leavers hold.
    pub(crate) fn expel(
        &mut self,
        call: &mut Call,
        leavers: &[DeviceRef],
        Ending { destroyed, heir, admin, remover }: Ending,
    ) -> (Vec<ShareId>, Reach) {
        let (mut passed, mut lapsed) = (Vec::new(), Reach::default());
        for &device in leavers {
            if self.devices.mark_removed(device) {
                self.set_address(device, None);
                self.drop_on_demand(device);
                self.fall_back_on_last_versions(device);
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
        lapsed.shares = if heir.is_none() { passed.clone() } else { Vec::new() };
        self.close_shares(call, &lapsed.shares, Ends::All);
        for &device in leavers {
            if !self.replays_format5() && !self.issuers.heirs.contains_key(&device) {
                self.take_back_top_ups(call, (device, None), |_| true, &mut lapsed);
                match self.replays_format6() {
                    true => self.end_given_roles(call, device, admin, &mut lapsed),
                    false => self.review_roles(call, device, remover, &mut lapsed),
                }
            }
        }
        (passed, lapsed)
    }

    pub(crate) fn share_names(&self, shares: &[ShareId]) -> Vec<Name> {
        shares.iter().take(PAGE_ROWS).map(|share| self.shares[*share].name.clone()).collect()
    }

    /// Closes `shares`, and revokes their grants and all that the removed `device` holds.
    pub(crate) fn end_access(
        &mut self,
        call: &mut Call,
        device: DeviceRef,
        shares: &[ShareId],
    ) -> Receipt {
        self.close_shares(call, shares, Ends::All);
        self.revoke_for_removal(call, device, Reach { shares: shares.to_vec(), ..Reach::default() })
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

    /// Revokes all that the removed `subject` holds, and the rest of `reach`.
    pub(crate) fn revoke_for_removal(
        &mut self,
        call: &mut Call,
        subject: DeviceRef,
        reach: Reach,
    ) -> Receipt {
        let revoked = self.end_reach_of(call, subject, Reach { holder: Some(subject), ..reach });
        Receipt { revoked, ..self.outstanding_for(subject, |_| true) }
    }

    pub(crate) fn revoke_holder(&mut self, call: &mut Call, name: &Name) -> Result<Done, Refusal> {
        let holder = self.devices.holder_named(name)?;
        let pools =
            Vec::from_iter(self.pools_of(holder).filter(|it| self.may_revoke(call.by, *it)));
        let undrawn = pools.into_iter().filter(|pool| self.shut_out(call, *pool, holder)).count();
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
        Ok(Done::Revoked(self.revoke_with_undrawn(call, selection, undrawn as u64)))
    }
}
