//! Answers questions about shares and devices.

use std::collections::BTreeSet;

use countdown_catalogue::pages::page;
use countdown_model::group::Endpoint;
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::{DeviceView, KeyList, Page, ShareView};
use countdown_model::{DeviceId, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

/// Most capabilities, shares and appointments that are searched for the devices that one deals with.
const DEALINGS: usize = 20_000;

impl Ledger {
    /// An administrator sees every share.
    pub(crate) fn visible_shares(&self, by: DeviceRef, first: ShareId) -> Page<ShareView> {
        if !self.devices[by].admin {
            return self.own_shares(by, first);
        }
        page((first..self.shares.count()).map(|share| (share.into(), self.share_view(by, share))))
    }

    /// The shares that `by` owns or serves.
    pub(crate) fn own_shares(&self, by: DeviceRef, first: ShareId) -> Page<ShareView> {
        // One more than a page of each, so that the page knows where the next starts.
        let served = self.shares.served_by(by, first).take(PAGE_ROWS + 1);
        let owned = self.shares.owned_by(by, first).take(PAGE_ROWS + 1);
        let cached = self.on_demand.served_by(by, first).take(PAGE_ROWS + 1);
        let shares = served.chain(owned).chain(cached).collect::<BTreeSet<_>>().into_iter();
        page(shares.map(|share| (share.into(), self.share_view(by, share))))
    }

    pub(crate) fn share_view(&self, by: DeviceRef, id: ShareId) -> ShareView {
        let share = &self.shares[id];
        let sees_all = share.is_owner(by) || self.devices[by].admin;
        let range = if sees_all { 0..=DeviceRef::MAX } else { by..=by };
        let is_mirror = |peer: DeviceRef| peer != share.publisher && !self.devices[peer].removed;
        let shown = || share.appointments.range(range.clone()).filter(|it| is_mirror(*it.0));
        let mirrors = shown().count() as u64;
        let rows =
            shown().map(|(peer, scope)| (0, (self.devices[*peer].name.clone(), scope.clone())));
        ShareView {
            publisher_has_part: self.published_in_part.contains(&id),
            is_left_to_mirrors: self.left_to_mirrors.contains(&id),
            has_lost_a_source: self.has_lost_a_source(id),
            publisher_holds: self
                .latest_on(id, share.publisher)
                .filter(|_| sees_all)
                .map(|(it, scope)| (it.number, scope)),
            id,
            name: share.name.clone(),
            unconfirmed: self.unconfirmed.0.get(&id).copied(),
            creator: share.creator.clone(),
            publisher: self.devices[share.publisher].name.clone(),
            owners: share.owners.iter().map(|owner| self.devices[*owner].name.clone()).collect(),
            newest: share.newest,
            number: self.newest_edition(id).number,
            ended: self.is_ended(id),
            ancestors: self.ancestors.of(id),
            untraced: self.last_untraced(id),
            resumed: self.resumed.0.get(&id).copied().unwrap_or(0),
            watch_troubles: if sees_all { self.watch_troubles(id) } else { Vec::new() },
            appointments: page(rows).rows,
            mirrors,
            on_demand: self.on_demand.of(id).appointments.len() as u64,
        }
    }

    pub(crate) fn members_among(&self, keys: &[DeviceId]) -> Page<DeviceId> {
        let members = keys.iter().take(PAGE_ROWS).filter(|key| self.member(**key).is_ok());
        page(members.map(|key| (0, *key)))
    }

    pub(crate) fn devices_page(
        &self,
        by: DeviceRef,
        only_peers: bool,
        first: DeviceRef,
    ) -> Page<DeviceView> {
        let relays = self.relays();
        let devices: Box<dyn Iterator<Item = DeviceRef>> = match self.sees_all_devices(by) {
            true => Box::new(self.devices.numbers(first).filter(|it| !self.teams.is_team(*it))),
            false => {
                let mut known = self.dealt_with(by).split_off(&first);
                known.extend(self.team_mates(by, first));
                Box::new(known.into_iter())
            }
        };
        let devices = devices.filter(|it| !only_peers || self.devices[*it].latest_run.is_some());
        page(devices.map(|device| (device.into(), self.device_view(by, device, &relays))))
    }

    /// `by`, and the owners and peers of the shares that it owns, serves or can read. An owner also
    /// deals with those that have an old store of its share.
    fn dealt_with(&self, by: DeviceRef) -> BTreeSet<DeviceRef> {
        let on_demand = &self.on_demand;
        let held = self.caps.held_by(by, 0).take(DEALINGS).map(|slot| &self.caps[slot]);
        let read = held.filter(|cap| cap.in_force()).map(|cap| cap.share);
        let served = self.shares.served_by(by, 0).chain(on_demand.served_by(by, 0));
        let own = self.shares.owned_by(by, 0).chain(served).take(DEALINGS);
        let devices = BTreeSet::from_iter(own.chain(read)).into_iter().flat_map(|id| {
            let (share, cached) = (&self.shares[id], on_demand.of(id).appointments);
            let cached = cached.into_iter().map(|(peer, _)| peer);
            share.owners.iter().chain(share.appointments.keys()).copied().chain(cached)
        });
        let owned = self.shares.owned_by(by, 0).take(DEALINGS);
        let devices = devices.chain(owned.flat_map(|id| self.keepers_of_old_stores(id)));
        devices.take(DEALINGS).chain([by]).collect()
    }

    /// A relay must know every member's key.
    fn sees_all_devices(&self, by: DeviceRef) -> bool {
        self.devices[by].admin || self.relays().iter().any(|it| it.device == self.devices[by].key)
    }

    pub(crate) fn member_keys(&self, by: DeviceRef, first: DeviceRef) -> KeyList {
        let sees_all = self.sees_all_devices(by);
        let all = self.devices.numbers(first).take_while(|_| sees_all);
        let members = all.filter(|it| !self.devices[*it].removed && !self.teams.is_team(*it));
        let page = page(members.map(|it| (it.into(), self.devices[it].key)));
        KeyList { page, kept: 0..self.devices.count().into() }
    }

    pub(crate) fn removed_keys(&self, first: u64) -> KeyList {
        let kept = self.devices.unlisted..self.devices.removals();
        let key = |at| (at, self.devices[self.devices.removed[(at - kept.start) as usize]].key);
        KeyList { page: page((first.max(kept.start)..kept.end).map(key)), kept }
    }

    pub(crate) fn device_view(
        &self,
        by: DeviceRef,
        index: DeviceRef,
        relays: &[Endpoint],
    ) -> DeviceView {
        let device = &self.devices[index];
        DeviceView {
            name: device.name.clone(),
            id: device.key,
            admin: device.admin,
            removed: device.removed,
            team: self.team_name_of(index),
            suspended: self.suspended.contains(&index) && !device.removed,
            run: device.latest_run,
            address: device.address.as_ref().and_then(|all| all.split(' ').next()).map(Into::into),
            ways: device.endpoint(relays).map(|endpoint| endpoint.address),
            holding: device.runs.iter().map(|run| self.runs[*run].holding).sum::<u64>()
                + self.stand_ins.reported_by(index),
            reads: (by == index || self.devices[by].admin).then(|| self.devices.reads[index]),
        }
    }
}
