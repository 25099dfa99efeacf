//! Changes appointments, and keeps routes, quotas and copies in step. The caller revokes what lapses.

use countdown_catalogue::audit::Row;
use countdown_catalogue::mirrors::Kind;
use countdown_catalogue::on_demand::OnDemand;
use countdown_catalogue::scopes::weight;
use countdown_model::query::AuditAction;
use countdown_model::{Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::call::{Call, Effects};
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn set_appointment(
        &mut self,
        share: ShareId,
        peer: DeviceRef,
        scope: Option<Scope>,
    ) {
        self.copies.appointed(share, peer, self.shares.appointment(share, peer), scope.as_ref());
        if scope.is_none() {
            self.to_verify.remove(&(share, peer));
            self.asked_parts.0.remove(&(share, peer));
            self.end_pruning(share, peer);
        }
        let before = self.shares.appointment(share, peer).map_or(0, weight);
        self.owned_mut(share).appointed_bytes -= u64::from(before);
        self.owned_mut(share).appointed_bytes += u64::from(scope.as_ref().map_or(0, weight));
        self.mirror_index.set(share, Kind::Copy, peer, scope.as_ref());
        let appointments = &mut self.shares.all[share].appointments;
        if appointments.remove(&peer).is_some() {
            self.shares.by_peer.remove(&(peer, share));
        }
        if let Some(scope) = scope {
            appointments.insert(peer, scope);
            self.shares.by_peer.insert((peer, share));
        }
    }

    pub(crate) fn set_on_demand(&mut self, share: ShareId, peer: DeviceRef, scope: Option<&Scope>) {
        let before = self.on_demand_scope(share, peer).map_or(0, weight);
        self.owned_mut(share).appointed_bytes -= u64::from(before);
        self.owned_mut(share).appointed_bytes += u64::from(scope.map_or(0, weight));
        let OnDemand { shares, by_peer, .. } = &mut self.on_demand;
        self.mirror_index.set(share, Kind::OnDemand, peer, scope);
        let appointments = &mut shares.entry(share).or_default().appointments;
        if appointments.remove(&peer).is_some() {
            by_peer.remove(&(peer, share));
        }
        if let Some(scope) = scope {
            appointments.insert(peer, scope.clone());
            by_peer.insert((peer, share));
        }
    }

    /// Records where `peer` listens, or that it does not.
    pub(crate) fn set_address(&mut self, peer: DeviceRef, address: Option<String>) {
        self.devices[peer].address = address;
    }

    /// Works out the index of mirrors, which a snapshot lacks.
    pub(crate) fn index_mirrors(&mut self) {
        let mut index = std::mem::take(&mut self.mirror_index);
        for (share, kind, peer, scope) in self.all_appointments() {
            index.set(share, kind, peer, Some(scope));
        }
        self.mirror_index = index;
    }

    pub(crate) fn mirrors_are_indexed(&self) -> bool {
        let mut all = Vec::from_iter(self.all_appointments());
        all.sort_by_key(|&(share, kind, peer, _)| (share, kind, peer));
        self.mirror_index.appointments().eq(all)
    }

    fn all_appointments(&self) -> impl Iterator<Item = (ShareId, Kind, DeviceRef, &Scope)> {
        let copies = self.shares.all.iter().map(|(id, it)| (id, Kind::Copy, &it.appointments));
        let on_demand = self.on_demand.shares.iter();
        let on_demand = on_demand.map(|(id, it)| (*id, Kind::OnDemand, &it.appointments));
        copies.chain(on_demand).flat_map(|(share, kind, appointments)| {
            appointments.iter().map(move |(peer, scope)| (share, kind, *peer, scope))
        })
    }

    /// Has the leader follow up a change to the appointment of `device`.
    pub(crate) fn on_reappointed(&self, device: DeviceRef, share: ShareId, effects: &mut Effects) {
        let serving = self.devices[device].runs.iter().filter(|run| !self.runs[**run].superseded);
        effects.reappointed.extend(serving.map(|run| (self.runs.serial(*run), share)));
    }

    /// Ends whichever of the two kinds `peer` has. The caller revokes its leaves.
    pub(crate) fn end_appointments(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        self.end_on_demand(call, share, peer);
        if self.shares.appointment(share, peer).is_some() {
            self.end_appointment(call, share, peer);
        }
    }

    pub(crate) fn end_appointment(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        self.set_appointment(share, peer, None);
        // A share that closes with its lost publisher can be opened again from its mirrors' copies.
        if !self.devices[self.shares[share].publisher].removed {
            self.suspend_held(share, peer);
        }
        self.on_dismissed(call, share, peer);
    }

    /// Ends the on-demand appointment of `peer`, if it has one. The caller revokes its leaves.
    pub(crate) fn end_on_demand(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        if self.on_demand_scope(share, peer).is_some() {
            self.set_on_demand(share, peer, None);
            self.on_dismissed(call, share, peer);
        }
    }

    fn on_dismissed(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        let row = call.row(AuditAction::Dismissed);
        self.record(Row { device: Some(peer), share: Some(share), ..row });
        self.on_reappointed(peer, share, call.effects);
    }

    /// For a peer that has no run. Those of the shares that it publishes go too.
    pub(crate) fn drop_appointments(&mut self, peer: DeviceRef) {
        for share in self.shares.served_by(peer, 0).collect::<Vec<_>>() {
            self.set_appointment(share, peer, None);
        }
    }

    /// For a peer that has no run, and no live capability.
    pub(crate) fn drop_on_demand(&mut self, peer: DeviceRef) {
        for share in Vec::from_iter(self.on_demand.served_by(peer, 0)) {
            self.set_on_demand(share, peer, None);
        }
    }

    pub(crate) fn mirrors_of(&self, share: ShareId) -> Vec<DeviceRef> {
        let share = &self.shares[share];
        share.appointments.keys().copied().filter(|peer| *peer != share.publisher).collect()
    }

    /// `peer` has pruned, or is no mirror any more.
    pub(crate) fn end_pruning(&mut self, share: ShareId, peer: DeviceRef) {
        self.pruning.due.remove(&(share, peer));
        self.last_versions.0.remove(&(share, peer));
    }
}
