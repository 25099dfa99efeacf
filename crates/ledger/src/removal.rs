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

impl Ledger {
    /// Also cancels an unused invitation. Safe to repeat, and a repeat may add `destroyed`.
    pub(crate) fn remove_device(
        &mut self,
        call: &mut Call,
        name: &Name,
        destroyed: bool,
        heir: Option<&Name>,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "remove a device")?;
        if self.withdraw_invitation(call, name) {
            return Ok(Done::Removed { receipt: Receipt::default(), shares: Vec::new() });
        }
        let device = self.devices.named(name)?;
        let admin = self.remaining_admin(call.by, device).ok_or_else(|| {
            Refusal::Denied("the last administrator cannot be removed; invite another first".into())
        })?;
        let heir = heir.map(|heir| self.devices.member(heir)).transpose()?;
        if heir == Some(device) {
            let fault = format!("`{name}` cannot inherit its own shares; name another device");
            return Err(Refusal::BadInput(fault));
        }
        if self.devices.mark_removed(device) {
            self.set_address(device, None);
            self.drop_on_demand(device);
            self.record(Row { device: Some(device), ..call.row(AuditAction::Removed) });
            // It knows their secrets, and could otherwise come back under a new key.
            for name in self.devices.invited_by(device) {
                self.withdraw_invitation(call, &name);
            }
        }
        let units = self.stop_runs(device, |_| destroyed, call.effects);
        if destroyed {
            let row = call.row(AuditAction::Destroyed);
            self.record(Row { device: Some(device), units, ..row });
        }
        let passed = self.pass_on_shares(call, device, heir.or(Some(admin)));
        let grants = self.pass_on_grants(device, heir);
        let closed = if heir.is_none() { &passed[..] } else { &[] };
        let receipt = self.end_access(call, device, closed, grants);
        let shares = passed.iter().take(PAGE_ROWS).map(|share| self.shares[*share].name.clone());
        Ok(Done::Removed { receipt, shares: shares.collect() })
    }

    /// Closes `shares`, and revokes their grants, `granted` and all that the removed `device` holds.
    pub(crate) fn end_access(
        &mut self,
        call: &mut Call,
        device: DeviceRef,
        shares: &[ShareId],
        granted: Vec<Grants>,
    ) -> Receipt {
        shares.iter().for_each(|share| self.close_share(call, *share));
        let mut selection =
            Selection { shares: shares.to_vec(), granted, ..self.selection(Vec::new()) };
        selection.shares.sort_unstable();
        let busy = self.busy_leaves_of(&selection).into_iter();
        let grants = busy.map(|leaf| self.caps.lineage(leaf).last().unwrap_or(leaf));
        let unsettled: BTreeSet<_> = grants.map(|grant| (self.caps[grant].share, grant)).collect();
        let unsettled: Vec<_> = unsettled.iter().map(|(_, grant)| self.caps.id(*grant)).collect();
        self.devices[device].closed_grants.extend(unsettled);
        selection.holder = Some(device);
        let revoked = self.revoke_selected(call, selection).revoked;
        Receipt { revoked, ..self.outstanding_for(device, |_| true) }
    }

    /// What is out under the revoked capabilities that `device` held or that its removal closed.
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
        self.receipt(&self.busy_leaves(candidates, is_chosen))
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
        std::iter::once(preferred).chain(0..self.devices.count()).find(stays)
    }

    pub(crate) fn revoke_holder(&mut self, call: &mut Call, name: &Name) -> Result<Done, Refusal> {
        let holder = self.devices.named(name)?;
        // An appointment lets a mirror grant itself a repair, so it must end too.
        for share in self.shares.served_by(holder, 0).collect::<Vec<_>>() {
            let record = &self.shares[share];
            let serves_its_own = record.publisher == holder && record.is_owner(holder);
            if !serves_its_own && (record.is_owner(call.by) || self.devices[call.by].admin) {
                self.end_appointment(call, share, holder);
            }
        }
        for share in Vec::from_iter(self.format5.on_demand.served_by(holder, 0)) {
            if self.shares[share].is_owner(call.by) || self.devices[call.by].admin {
                self.end_on_demand(call, share, holder);
            }
        }
        let owned = self.shares.owned_by(call.by, 0).collect();
        let limit = (!self.devices[call.by].admin).then_some(Authority { device: call.by, owned });
        let selection = Selection { holder: Some(holder), limit, ..self.selection(Vec::new()) };
        Ok(Done::Revoked(self.revoke_selected(call, selection)))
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
}
