//! Answering questions. See [`countdown_model::query`].

use std::collections::BTreeSet;
use std::iter::successors;

use countdown_catalogue::pages::page;
use countdown_model::group::Endpoint;
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::{Answer, CapView, DeviceView, Page, Query, Reach, ShareView};
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, Refusal, ShareId, escape};
use countdown_tables::{DeviceRef, Found, Slot};

use crate::state::Ledger;

/// Most capabilities that one question looks at.
const IDS_SEARCHED: usize = 20_000;

impl Ledger {
    /// Answers a question from `key`, with only what that device may see.
    pub fn query(&self, key: DeviceId, query: &Query) -> Result<Answer, Refusal> {
        let by = self.member(key)?;
        let from = |cursor: &u64| u32::try_from(*cursor).unwrap_or(u32::MAX);
        Ok(match query {
            Query::Resolve(prefix) => Answer::Resolved(self.resolve(by, prefix)?),
            Query::Capability(id) => {
                let slot = self.visible(by, *id)?;
                let held_by = self.receipt(&self.busy_leaves_under(slot)).held_by;
                Answer::Capability(Box::new(CapView { held_by, ..self.cap_view(slot) }))
            }
            Query::Holdings { cursor } => {
                let mut held = self.caps.held_by(by, from(cursor));
                let live = held.by_ref().take(IDS_SEARCHED).filter(|s| !self.caps.is_revoked(*s));
                let mut page = page(live.map(|slot| (slot.into(), self.cap_view(slot))));
                page.next = page.next.or_else(|| held.next().map(u64::from));
                Answer::Capabilities(page)
            }
            Query::Tree { cap, cursor } => {
                Answer::Capabilities(self.tree(self.visible(by, *cap)?, *cursor)?)
            }
            Query::OutstandingFor(name) => {
                let device = self.devices.named(name)?;
                Answer::Outstanding(self.outstanding_for(device, |slot| self.may_revoke(by, slot)))
            }
            Query::ReachOver { holder, cursor } => {
                Answer::Reach(self.reach(by, self.devices.named(holder)?, from(cursor)))
            }
            Query::Routes { cap, path } => {
                Answer::Routes(self.route_table(key, *cap)?.routes(path))
            }
            Query::StoppedPeers { cap, path } => {
                Answer::Names(self.route_table(key, *cap)?.stopped_peers(path))
            }
            Query::Share(name) => Answer::Share(self.share_view(by, self.shares.named(name)?)),
            Query::Basis(name) => Answer::Basis(self.basis(by, name)?),
            Query::Versions(name) => Answer::Versions(self.versions(by, name)?),
            Query::KeptVersions { share, after } => {
                Answer::KeptVersions(self.kept_versions(by, share, *after)?)
            }
            Query::Appointees { device, cursor } => {
                self.require_admin(by, "ask whom a device appointed")?;
                Answer::Appointees(self.appointees_page(self.devices.named(device)?, *cursor))
            }
            Query::Unheld { device, cursor } => {
                self.require_admin(by, "ask what a device alone held")?;
                Answer::Unheld(self.unheld_page(self.devices.named(device)?, from(cursor)))
            }
            Query::VisibleShares { cursor } if self.devices[by].admin => {
                let shares = from(cursor)..self.shares.count();
                Answer::Shares(page(shares.map(|share| (share.into(), self.share_view(by, share)))))
            }
            Query::Shares { cursor } | Query::VisibleShares { cursor } => {
                // One more than a page of each, so that the page knows where the next starts.
                let served = self.shares.served_by(by, from(cursor)).take(PAGE_ROWS + 1);
                let owned = self.shares.owned_by(by, from(cursor)).take(PAGE_ROWS + 1);
                let cached = self.format5.on_demand.served_by(by, from(cursor)).take(PAGE_ROWS + 1);
                let shares = served.chain(owned).chain(cached).collect::<BTreeSet<_>>().into_iter();
                Answer::Shares(page(shares.map(|share| (share.into(), self.share_view(by, share)))))
            }
            Query::Mirrors { share, cursor } => {
                Answer::Appointments(self.mirrors_page(by, self.shares.named(share)?, from(cursor)))
            }
            Query::Appointments { cursor } => {
                Answer::Appointments(self.appointments_page(by, from(cursor)))
            }
            Query::Fetchable { cursor } => Answer::Fetchable(self.fetchable_page(by, from(cursor))),
            Query::OnDemand { share, cursor } => {
                Answer::OnDemand(self.on_demand_page(by, self.shares.named(share)?, from(cursor)))
            }
            Query::Authority { share, device } => {
                Answer::Authority(self.authority(self.shares.named(share)?, *device))
            }
            Query::Members(keys) => {
                let members = keys.iter().take(PAGE_ROWS).filter(|key| self.member(**key).is_ok());
                Answer::Keys(page(members.map(|key| (0, *key))))
            }
            Query::Access { share, scope, list, cursor } => {
                Answer::Access(self.access_page(by, share, scope, *list, from(cursor))?)
            }
            Query::OutstandingIn { share, scope } => {
                Answer::Outstanding(self.outstanding_in(by, share, scope)?)
            }
            Query::Meters { cursor } => Answer::Meters(self.meters_page(by, *cursor)),
            Query::Relays => Answer::Relays(self.relay_views().collect()),
            Query::Myself => Answer::Device(self.device_view(by, &self.relays())),
            Query::Devices { only_peers, cursor } => {
                let relays = self.relays();
                let devices = (from(cursor)..self.devices.count())
                    .filter(|device| !only_peers || self.devices[*device].latest_run.is_some());
                Answer::Devices(page(
                    devices.map(|device| (device.into(), self.device_view(device, &relays))),
                ))
            }
            Query::RemovedKeys { cursor } => {
                let removed = &self.devices.removed;
                let key = |at| (at as u64, self.devices[removed[at]].key);
                Answer::Keys(page((from(cursor) as usize..removed.len()).map(key)))
            }
            Query::NamedRoots(asked) => Answer::Roots(self.named_roots(by, asked)?),
            Query::Audit { cap, device, cursor } => {
                Answer::Audit(self.audit_page(by, *cap, device.as_ref(), *cursor))
            }
        })
    }

    fn visible(&self, by: DeviceRef, id: CapId) -> Result<Slot, Refusal> {
        let slot = self.caps.slot(id)?;
        if self.may_revoke(by, slot) { Ok(slot) } else { Err(Refusal::NotYours) }
    }

    fn reach(&self, by: DeviceRef, holder: DeviceRef, first: Slot) -> Page<Reach> {
        let (mut reach, mut held) = (Reach::default(), self.caps.held_by(holder, first));
        for slot in held.by_ref().take(IDS_SEARCHED) {
            if self.may_revoke(by, slot) {
                reach.within += 1;
            } else {
                reach.beyond += u64::from(self.caps[slot].in_force());
            }
        }
        Page { rows: vec![reach], next: held.next().map(u64::from) }
    }

    fn resolve(&self, by: DeviceRef, prefix: &str) -> Result<CapId, Refusal> {
        let padded = |digit: &str| {
            let text = format!("{prefix}{}", digit.repeat(16usize.saturating_sub(prefix.len())));
            text.parse::<CapId>().ok().filter(|_| !prefix.is_empty())
        };
        let (Some(first), Some(last)) = (padded("0"), padded("f")) else {
            let shown: String = prefix.chars().take(32).collect();
            return Err(Refusal::BadInput(format!(
                "`{}` is not a capability id (up to 16 hex digits); `countdown caps` lists yours",
                escape(&shown)
            )));
        };
        if first == last {
            return self.visible(by, first).map(|_| first);
        }
        let mut ids =
            self.caps.ids_between(u64::from_be_bytes(first.0), u64::from_be_bytes(last.0));
        let searched = ids.by_ref().take(IDS_SEARCHED);
        let found: Vec<_> = searched.filter(|id| self.visible(by, *id).is_ok()).take(2).collect();
        match (&found[..], ids.next()) {
            ([id], None) => Ok(*id),
            ([], None) => Err(Refusal::UnknownCapability),
            _ => Err(Refusal::BadInput(format!(
                "several capabilities start with `{prefix}`; type more of the id"
            ))),
        }
    }

    /// Depth first. A cursor is the id of the next capability.
    fn tree(&self, top: Slot, cursor: u64) -> Result<Page<CapView>, Refusal> {
        let start = match self.caps.find(CapId(cursor.to_be_bytes())) {
            _ if cursor == 0 => top,
            Found::At(slot) if self.caps.lineage(slot).any(|above| above == top) => slot,
            _ => return Err(Refusal::Unavailable("the tree has changed; list it again".into())),
        };
        let after = |slot: &Slot| {
            let mut below_top = self.caps.lineage(*slot).take_while(|above| *above != top);
            let sibling = |of: Slot| self.caps.children(self.caps[of].parent?, of + 1).next();
            self.caps.children(*slot, 0).next().or_else(|| below_top.find_map(sibling))
        };
        let views = successors(Some(start), after).map(|slot| self.cap_view(slot));
        Ok(page(views.map(|view| (u64::from_be_bytes(view.id.0), view))))
    }

    fn cap_view(&self, slot: Slot) -> CapView {
        let cap = &self.caps[slot];
        CapView {
            id: self.caps.id(slot),
            parent: cap.parent.map(|parent| self.caps.id(parent)),
            state: self.cap_state(slot),
            holder: self.devices[cap.holder].name.clone(),
            share: self.shares[cap.share].name.clone(),
            terms: Terms {
                root: self.named(slot).map_or(cap.root, |it| it.root),
                ..self.terms(slot)
            },
            follows: cap.follows(),
            pooled: cap.pooled,
            leaves: cap.leaves,
            units: cap.units(),
            subtree_served: cap.subtree().served,
            subtree_outstanding: cap.subtree().outstanding,
            worst_leak: cap.subtree().worst_leak(),
            held_by: Vec::new(),
        }
    }

    fn share_view(&self, by: DeviceRef, id: ShareId) -> ShareView {
        let share = &self.shares[id];
        let sees_all = share.is_owner(by) || self.devices[by].admin;
        let shown = share.appointments.range(if sees_all { 0..=DeviceRef::MAX } else { by..=by });
        let shown =
            shown.filter(|(peer, _)| **peer != share.publisher && !self.devices[**peer].removed);
        let rows =
            shown.map(|(peer, scope)| (0, (self.devices[*peer].name.clone(), scope.clone())));
        ShareView {
            id,
            name: share.name.clone(),
            unconfirmed: self.added.unconfirmed.0.get(&id).copied(),
            creator: share.creator.clone(),
            publisher: self.devices[share.publisher].name.clone(),
            owners: share.owners.iter().map(|owner| self.devices[*owner].name.clone()).collect(),
            newest: share.newest,
            number: self.newest_edition(id).number,
            ended: self.is_ended(id),
            watch_troubles: if sees_all { self.watch_troubles(id) } else { Vec::new() },
            appointments: page(rows).rows,
            on_demand: self.format5.on_demand.of(id).appointments.len() as u64,
        }
    }

    fn device_view(&self, index: DeviceRef, relays: &[Endpoint]) -> DeviceView {
        let device = &self.devices[index];
        DeviceView {
            name: device.name.clone(),
            id: device.key,
            admin: device.admin,
            removed: device.removed,
            run: device.latest_run,
            address: device.address.as_ref().and_then(|all| all.split(' ').next()).map(Into::into),
            ways: device.endpoint(relays).map(|endpoint| endpoint.address),
            holding: device.runs.iter().map(|run| self.runs[*run].holding).sum::<u64>()
                + self.stand_ins.reported_by(index),
            reads: self.devices.reads[index],
        }
    }
}
