//! Answers questions about on-demand mirrors, and about what a mirror may fetch.

use countdown_catalogue::on_demand::{Appointed, OnDemand};
use countdown_catalogue::pages::page;
use countdown_model::ShareId;
use countdown_model::fetching::{Fetchable, OnDemandMirror};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::Page;
use countdown_tables::{DeviceRef, ensure};

use crate::state::Ledger;

impl Ledger {
    /// The on-demand mirrors of a share, from `first` on.
    pub(crate) fn on_demand_page(
        &self,
        by: DeviceRef,
        share: ShareId,
        first: DeviceRef,
    ) -> Page<OnDemandMirror> {
        let sees_all = self.shares[share].is_owner(by) || self.devices[by].admin;
        let range = if sees_all { first..=DeviceRef::MAX } else { by..=by };
        let (all, relays) = (self.on_demand.of(share).appointments, self.relays());
        page(all.range(range).map(|(peer, scope)| {
            let device = &self.devices[*peer];
            let (name, endpoint) = (device.name.clone(), device.endpoint(&relays));
            ((*peer).into(), OnDemandMirror { peer: name, endpoint, scope: scope.clone() })
        }))
    }

    /// Whether the indexes are right, and every appointment and live leaf for fetching may stand.
    pub(crate) fn check_on_demand(&self) -> Result<(), &'static str> {
        let OnDemand { shares, by_peer, .. } = &self.on_demand;
        let mut listed = imbl::OrdSet::new();
        for (&share, Appointed { appointments, .. }) in shares {
            ensure!(share < self.shares.count(), "an on-demand mirror has no share");
            for &peer in appointments.keys() {
                ensure!(peer < self.devices.count(), "an on-demand mirror is no device");
                let is_barred = self.devices[peer].removed || self.shares[share].publisher == peer;
                let has_ended = self.is_ended(share) && !self.is_closing(share);
                ensure!(!is_barred && !has_ended, "an on-demand appointment has lasted");
                listed.insert((peer, share));
            }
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
        let on_demand = &self.on_demand;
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
                origin: self.origin(share),
                on_demand: self.on_demand_scope(share, peer).cloned(),
                copied: self.shares.appointment(share, peer).cloned(),
                prunings: on_demand.prunings.get(&share).copied().unwrap_or(0),
            };
            (share.into(), fetchable)
        }))
    }
}
