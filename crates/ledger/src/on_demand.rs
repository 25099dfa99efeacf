//! On-demand mirrors, and every mirror's right to fetch. See [`countdown_model::fetching`].
//!
//! These appointments are apart from those to keep a copy, and a peer may have one of each. So nothing
//! that counts copies can count an on-demand mirror.

use countdown_catalogue::audit::Row;
use countdown_catalogue::mirrors::Mirrors;
use countdown_catalogue::on_demand::{Appointed, OnDemand};
use countdown_catalogue::pages::page;
use countdown_catalogue::scopes::weight;
use countdown_counts::Cap;
use countdown_model::command::{Done, Receipt};
use countdown_model::fetching::{ANY_LIVE, Fetchable, OnDemandMirror, fetch_scope, number};
use countdown_model::following::NEWEST;
use countdown_model::limits::{COUNT, HOLDERS_PER_CALL, PAGE_ROWS};
use countdown_model::query::{AuditAction, Page};
use countdown_model::upkeep::Authority;
use countdown_model::{DeviceId, Hash, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot, ensure};

use crate::Ledger;
use crate::command::Call;

/// The most leaves that one command makes, which keeps it short.
const LEAVES_AT_ONCE: usize = 512;

impl Ledger {
    /// Whether `peer` has an appointment to `share` of either kind.
    pub(crate) fn answers_for(&self, share: ShareId, peer: DeviceRef) -> bool {
        self.shares.appointment(share, peer).is_some()
            || self.on_demand_scope(share, peer).is_some()
    }

    pub(crate) fn appoint_on_demand(
        &mut self,
        call: &mut Call,
        name: &Name,
        peer: &Name,
        scope: &Scope,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "appoint its peers")?;
        self.require_shared(share)?;
        let peer = self.devices.member(peer)?;
        self.require_not_publisher(share, peer)?;
        self.require_room_for_appointment(share, self.on_demand_scope(share, peer), scope)?;
        self.set_on_demand(share, peer, Some(scope));
        let appointed = Some(self.scopes.intern(call.by, scope));
        let row = call.row(AuditAction::AppointedOnDemand);
        self.record(Row { device: Some(peer), share: Some(share), scope: appointed, ..row });
        self.revoke_beyond_appointment(call, share, peer);
        Ok(Done::Ok)
    }

    /// Ends the on-demand appointment of `peer`, if it has one. The caller revokes its leaves.
    pub(crate) fn end_on_demand(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        if self.on_demand_scope(share, peer).is_some() {
            self.set_on_demand(share, peer, None);
            let row = call.row(AuditAction::Dismissed);
            self.record(Row { device: Some(peer), share: Some(share), ..row });
            self.on_reappointed(peer, share, call.effects);
        }
    }

    /// For a peer that has no run, and no live capability.
    pub(crate) fn drop_on_demand(&mut self, peer: DeviceRef) {
        for share in Vec::from_iter(self.format5.on_demand.served_by(peer, 0)) {
            self.set_on_demand(share, peer, None);
        }
    }

    pub(crate) fn on_demand_scope(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        self.format5.on_demand.shares.get(&share)?.appointments.get(&peer)
    }

    fn set_on_demand(&mut self, share: ShareId, peer: DeviceRef, scope: Option<&Scope>) {
        let before = self.on_demand_scope(share, peer).map_or(0, weight);
        self.owned_mut(share).appointed_bytes -= u64::from(before);
        self.owned_mut(share).appointed_bytes += u64::from(scope.map_or(0, weight));
        let OnDemand { shares, by_peer, .. } = &mut self.format5.on_demand;
        let Appointed { appointments, running } = shares.entry(share).or_default();
        if let Some(earlier) = appointments.remove(&peer) {
            running.set(peer, &earlier, false);
            by_peer.remove(&(peer, share));
        }
        if let Some(scope) = scope {
            running.set(peer, scope, self.devices[peer].address.is_some());
            appointments.insert(peer, scope.clone());
            by_peer.insert((peer, share));
        }
    }

    /// The caller revokes the share's grants.
    pub(crate) fn end_all_on_demand(&mut self, call: &mut Call, share: ShareId) {
        for peer in self.format5.on_demand.of(share).appointments.keys() {
            self.end_on_demand(call, share, *peer);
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

    /// Ends whichever of the two kinds `peer` has. The caller revokes its leaves.
    pub(crate) fn end_appointments(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        self.end_on_demand(call, share, peer);
        if self.shares.appointment(share, peer).is_some() {
            self.end_appointment(call, share, peer);
        }
    }

    /// Gives the caller `total` leaves for fetching, but no more than the share has other peers.
    pub(crate) fn grant_fetches(
        &mut self,
        call: &Call,
        name: &Name,
        total: u32,
    ) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        self.require_shared(share)?;
        let scope = self.fetch_scope(share, call.by).ok_or_else(|| {
            Refusal::Denied(format!("this device is no mirror of `{name}`; ask an owner to add it"))
        })?;
        let peers = self.shares[share].appointments.len()
            + self.format5.on_demand.of(share).appointments.len();
        let sources = peers.saturating_sub(1).clamp(1, HOLDERS_PER_CALL);
        // A revoked leaf keeps its place while units are out, so no receipt passes 64 for each source.
        let is_in_force = |slot: &Slot| self.caps[*slot].fetches() && self.caps[*slot].in_force();
        let in_force = Vec::from_iter(self.held_for_mirroring(share, call.by).filter(is_in_force));
        let live = in_force.iter().filter(|slot| !self.caps.is_revoked(**slot));
        let mut ids = Vec::from_iter(live.map(|slot| self.caps.id(*slot)));
        let wanted = (total.max(1) as usize).saturating_sub(ids.len());
        let more = wanted.min(sources.saturating_sub(in_force.len())).min(LEAVES_AT_ONCE);
        if more + ids.len() == 0 {
            let fault = "this mirror's earlier fetches still have units out; try later";
            return Err(Refusal::Unavailable(fault.into()));
        }
        if more > 0 {
            self.require_room_for_capabilities(share, more)?;
            self.scopes.require_room(call.by, &scope)?;
            let model = Cap {
                share,
                root: ANY_LIVE,
                published_unix_ms: self.shares[share].published_unix_ms,
                scope: self.scopes.intern(call.by, &scope),
                for_mirror: true,
                leaves: 1,
                ..Cap::default()
            };
            let holders = vec![call.by; more];
            ids.extend(self.issue(call, AuditAction::GrantedFetches, &model, COUNT, &holders));
        }
        Ok(Done::Issued(ids))
    }

    /// The publisher fetches nothing.
    pub(crate) fn may_fetch(&self, share: ShareId, peer: DeviceRef) -> bool {
        self.answers_for(share, peer) && self.shares[share].publisher != peer
    }

    pub(crate) fn fetch_scope(&self, share: ShareId, peer: DeviceRef) -> Option<Scope> {
        let (on_demand, copied) =
            (self.on_demand_scope(share, peer), self.shares.appointment(share, peer));
        fetch_scope(on_demand, copied).filter(|_| self.may_fetch(share, peer))
    }

    /// The on-demand mirrors of a share, from `first` on.
    pub(crate) fn on_demand_page(
        &self,
        by: DeviceRef,
        share: ShareId,
        first: DeviceRef,
    ) -> Page<OnDemandMirror> {
        let sees_all = self.shares[share].is_owner(by) || self.devices[by].admin;
        let range = if sees_all { first..=DeviceRef::MAX } else { by..=by };
        let (all, relays) = (self.format5.on_demand.of(share).appointments, self.relays());
        page(all.range(range).map(|(peer, scope)| {
            let device = &self.devices[*peer];
            let (name, endpoint) = (device.name.clone(), device.endpoint(&relays));
            ((*peer).into(), OnDemandMirror { peer: name, endpoint, scope: scope.clone() })
        }))
    }

    pub(crate) fn authority(&self, share: ShareId, key: DeviceId) -> Authority {
        let device = self.member(key).ok();
        Authority {
            share,
            is_owner: device.is_some_and(|it| self.shares[share].is_owner(it)),
            is_admin: device.is_some_and(|it| self.devices[it].admin),
        }
    }

    /// Whether the indexes are right, and every appointment and live leaf for fetching may stand.
    pub(crate) fn check_on_demand(&self) -> Result<(), &'static str> {
        let OnDemand { shares, by_peer, .. } = &self.format5.on_demand;
        let mut listed = imbl::OrdSet::new();
        for (&share, Appointed { appointments, running }) in shares {
            ensure!(share < self.shares.count(), "an on-demand mirror has no share");
            let mut expected = Mirrors::default();
            for (&peer, scope) in appointments {
                ensure!(peer < self.devices.count(), "an on-demand mirror is no device");
                let is_barred = self.devices[peer].removed || self.shares[share].publisher == peer;
                ensure!(!is_barred && !self.is_ended(share), "an on-demand appointment has lasted");
                expected.set(peer, scope, self.devices[peer].address.is_some());
                listed.insert((peer, share));
            }
            ensure!(*running == expected, "the running on-demand mirrors are not indexed");
        }
        ensure!(listed == *by_peer, "on-demand appointments are not indexed");
        for (slot, cap) in self.caps.records().filter(|(_, cap)| cap.fetches()) {
            ensure!(cap.for_mirror && cap.parent.is_none(), "a leaf for fetching was passed on");
            let is_due = self.caps.is_revoked(slot)
                || self.fetch_scope(cap.share, cap.holder).as_ref()
                    == Some(&self.scopes[cap.scope]);
            ensure!(is_due, "a leaf for fetching has outlived its appointment");
        }
        Ok(())
    }

    /// What `peer` may fetch, from the share `first` on.
    pub(crate) fn fetchable_page(&self, peer: DeviceRef, first: ShareId) -> Page<Fetchable> {
        let on_demand = &self.format5.on_demand;
        // One more than a page of each, so that the page knows where the next starts.
        let copied =
            self.shares.served_by(peer, first).filter(|it| self.shares[*it].publisher != peer);
        let shares =
            copied.take(PAGE_ROWS + 1).chain(on_demand.served_by(peer, first).take(PAGE_ROWS + 1));
        let shares = std::collections::BTreeSet::from_iter(shares).into_iter();
        let shares = shares.filter(|it| self.may_fetch(*it, peer) && !self.is_ended(*it));
        page(shares.map(|share| {
            let fetchable = Fetchable {
                share: self.shares[share].name.clone(),
                share_id: share,
                on_demand: self.on_demand_scope(share, peer).cloned(),
                copied: self.shares.appointment(share, peer).cloned(),
                prunings: on_demand.prunings.get(&share).copied().unwrap_or(0),
            };
            (share.into(), fetchable)
        }))
    }

    /// The root that a fetch calls `wanted`, if a live capability names it.
    pub(crate) fn live_root(&self, share: ShareId, wanted: u64) -> Option<Hash> {
        let below = wanted.checked_sub(1).map(|below| {
            let mut root = [0xff; 32];
            root[..8].copy_from_slice(&below.to_be_bytes());
            Hash(root)
        });
        let granted = self.caps.granted_roots(share, below).take_while(|it| number(it.0) == wanted);
        let mut pinned = granted
            .filter(|(root, for_mirror)| !for_mirror && *root != NEWEST)
            .map(|(root, _)| root);
        pinned.next().or_else(|| self.followed_roots(share).find(|root| number(*root) == wanted))
    }
}
