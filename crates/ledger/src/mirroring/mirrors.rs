//! Appointing and dismissing mirrors, and revoking what they may no longer copy or fetch.

use std::collections::BTreeMap;

use countdown_catalogue::audit::Row;
use countdown_catalogue::roles::Role;
use countdown_model::command::{Done, Receipt};
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal, Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::rules::rights::is_the_publisher;
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn appoint(
        &mut self,
        call: &mut Call,
        share: &Name,
        peer: &Name,
        scope: &Scope,
    ) -> Result<Done, Refusal> {
        let (share, peer) = self.appointable(call.by, share, peer)?;
        self.require_room_for_appointment(share, self.shares.appointment(share, peer), scope)?;
        let is_repeat = self.shares.appointment(share, peer) == Some(scope);
        self.set_appointment(share, peer, Some(scope.clone()));
        self.asked_parts.0.remove(&(share, peer));
        if !(is_repeat && self.keeps_sponsor(share, peer, call.by)) {
            self.consents.sponsors.insert((peer, share), call.by);
        }
        self.give_role((Role::Mirror(share), peer), call.by, is_repeat);
        self.on_reappointed(peer, share, call.effects);
        self.fit_held(share, peer, scope);
        let appointed = Some(self.scopes.intern(call.by, scope));
        let row = call.row(AuditAction::Appointed);
        self.record(Row { device: Some(peer), share: Some(share), scope: appointed, ..row });
        self.revoke_beyond_appointment(call, share, peer);
        Ok(Done::Ok)
    }

    /// The share and the peer of those names, if `by` may make the one a mirror of the other.
    fn appointable(
        &self,
        by: DeviceRef,
        share: &Name,
        peer: &Name,
    ) -> Result<(ShareId, DeviceRef), Refusal> {
        let share = self.owned_share(by, share, "appoint its peers")?;
        self.require_shared(share)?;
        let peer = self.devices.member(peer)?;
        self.require_not_publisher(share, peer)?;
        Ok((share, peer))
    }

    /// Whether a copy stays charged to its sponsor when `by` repeats the appointment. Only an owner that
    /// has no limit at `peer`, or a higher one, takes it from another.
    fn keeps_sponsor(&self, share: ShareId, peer: DeviceRef, by: DeviceRef) -> bool {
        let limit = |owner| self.consents.sponsor_view(&self.devices, peer, owner).bytes;
        let keeps = |&sponsor: &DeviceRef| {
            self.shares[share].is_owner(self.issuers.answering_for(sponsor))
                && limit(by).is_some_and(|own| limit(sponsor).is_none_or(|its| its >= own))
        };
        !self.replays_format7() && self.consents.sponsors.get(&(peer, share)).is_some_and(keeps)
    }

    pub(crate) fn appoint_on_demand(
        &mut self,
        call: &mut Call,
        name: &Name,
        peer: &Name,
        scope: &Scope,
    ) -> Result<Done, Refusal> {
        let (share, peer) = self.appointable(call.by, name, peer)?;
        self.require_room_for_appointment(share, self.on_demand_scope(share, peer), scope)?;
        let is_repeat = self.on_demand_scope(share, peer) == Some(scope);
        self.set_on_demand(share, peer, Some(scope));
        // Format 5 kept one sponsor for both kinds of appointment.
        if self.replays_format5() {
            self.consents.sponsors.insert((peer, share), call.by);
        }
        self.give_role((Role::OnDemand(share), peer), call.by, is_repeat);
        let appointed = Some(self.scopes.intern(call.by, scope));
        let row = call.row(AuditAction::AppointedOnDemand);
        self.record(Row { device: Some(peer), share: Some(share), scope: appointed, ..row });
        self.revoke_beyond_appointment(call, share, peer);
        Ok(Done::Ok)
    }

    /// Safe to repeat.
    pub(crate) fn dismiss(
        &mut self,
        call: &mut Call,
        share: &Name,
        peer: &Name,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, share, "dismiss its peers")?;
        let peer = self.devices.named(peer)?;
        if self.shares[share].publisher == peer && self.shares[share].is_owner(peer) {
            return Err(is_the_publisher());
        }
        if !self.replays_format4() {
            return Ok(Done::Revoked(self.dismiss_wholly(call, share, peer)));
        }
        self.dismiss_peer(call, share, peer);
        Ok(Done::Ok)
    }

    pub(crate) fn dismiss_peer(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        if self.answers_for(share, peer) {
            self.end_appointments(call, share, peer);
            self.revoke_beyond_appointment(call, share, peer);
        }
    }

    /// Ends both kinds of appointment, and says how many fetches can still be served.
    pub(crate) fn dismiss_wholly(
        &mut self,
        call: &mut Call,
        share: ShareId,
        peer: DeviceRef,
    ) -> Receipt {
        self.end_appointments(call, share, peer);
        self.revoke_all(call, self.held_for_mirroring(share, peer).collect())
    }

    /// Revokes the capabilities that `peer` has for copying paths that it is not appointed to, and
    /// those that would take too long to compare. It grants itself new ones as it needs them.
    pub(crate) fn revoke_beyond_appointment(
        &mut self,
        call: &mut Call,
        share: ShareId,
        peer: DeviceRef,
    ) {
        let live = self.held_for_mirroring(share, peer).filter(|cap| !self.caps[*cap].is_revoked());
        let fetched = self.fetch_scope(share, peer);
        let (effort, mut known) = (&self.effort(), BTreeMap::new());
        let is_beyond = |scope: &Scope, fetches| match fetches {
            true => fetched.as_ref() != Some(scope),
            false => self.shares.is_appointed_to(share, peer, scope, effort) != Ok(true),
        };
        let beyond = live.filter(|cap| {
            let (scope, fetches) = (self.caps[*cap].scope, self.caps[*cap].fetches());
            *known
                .entry((scope, fetches))
                .or_insert_with(|| is_beyond(&self.scopes[scope], fetches))
        });
        self.revoke_all(call, beyond.collect());
    }
}
