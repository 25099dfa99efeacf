//! On-demand mirrors, and every mirror's right to fetch. See [`countdown_model::fetching`].
//!
//! These appointments are apart from those to keep a copy, and a peer may have one of each. So nothing
//! that counts copies can count an on-demand mirror.

use countdown_model::command::{Done, Receipt};
use countdown_model::fetching::{ANY_LIVE, Fetchable, number};
use countdown_model::limits::{COUNT, HOLDERS_PER_CALL, PAGE_ROWS};
use countdown_model::query::{AuditAction, Page};
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::audit::Row;
use crate::caps::Cap;
use crate::command::Call;
use crate::devices::DeviceRef;
use crate::query::page;
use crate::routes::Mirrors;
use crate::table::Slot;

/// The most leaves that one command makes, which keeps it short.
const LEAVES_AT_ONCE: usize = 512;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OnDemand {
    #[serde(deserialize_with = "crate::snapshot::map")]
    shares: imbl::OrdMap<ShareId, Appointed>,
    by_peer: imbl::OrdSet<(DeviceRef, ShareId)>,
    /// How often each share has been pruned.
    #[serde(deserialize_with = "crate::snapshot::map")]
    prunings: imbl::OrdMap<ShareId, u64>,
}

/// The on-demand mirrors of one share.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Appointed {
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub appointments: imbl::OrdMap<DeviceRef, Scope>,
    /// Those that are running, by path.
    pub running: Mirrors,
}

impl OnDemand {
    /// The same appointments, with no peer running.
    pub fn restored(&self) -> Self {
        let stopped = |(share, it): (&ShareId, &Appointed)| {
            (*share, Appointed { running: Mirrors::default(), ..it.clone() })
        };
        Self { shares: self.shares.iter().map(stopped).collect(), ..self.clone() }
    }

    pub fn of(&self, share: ShareId) -> Appointed {
        self.shares.get(&share).cloned().unwrap_or_default()
    }

    pub fn appointment(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        self.shares.get(&share)?.appointments.get(&peer)
    }

    /// The shares, from `first` on, that `peer` serves on demand.
    pub fn served_by(&self, peer: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_peer.range((peer, first)..=(peer, ShareId::MAX)).map(|(_, share)| *share)
    }

    pub fn set_running(&mut self, peer: DeviceRef, is_running: bool) {
        for share in Vec::from_iter(self.served_by(peer, 0)) {
            let Appointed { appointments, running } = &mut self.shares[&share];
            running.set(peer, &appointments[&peer], is_running);
        }
    }

    pub fn on_pruned(&mut self, share: ShareId) {
        *self.prunings.entry(share).or_default() += 1;
    }

    /// For a restored ledger, in which no peer runs and nothing is granted.
    pub fn drop_peer(&mut self, peer: DeviceRef) {
        Vec::from_iter(self.served_by(peer, 0)).into_iter().for_each(|it| self.remove(it, peer));
    }

    fn remove(&mut self, share: ShareId, peer: DeviceRef) {
        let Some(Appointed { appointments, running }) = self.shares.get_mut(&share) else { return };
        appointments.remove(&peer).inspect(|earlier| running.set(peer, earlier, false));
        self.by_peer.remove(&(peer, share));
    }

    fn insert(&mut self, share: ShareId, peer: DeviceRef, scope: &Scope, is_running: bool) {
        self.remove(share, peer);
        let Appointed { appointments, running } = self.shares.entry(share).or_default();
        running.set(peer, scope, is_running);
        appointments.insert(peer, scope.clone());
        self.by_peer.insert((peer, share));
    }
}

impl Ledger {
    /// Whether `peer` has an appointment to `share` of either kind.
    pub(crate) fn answers_for(&self, share: ShareId, peer: DeviceRef) -> bool {
        self.shares.appointment(share, peer).is_some()
            || self.format5.on_demand.appointment(share, peer).is_some()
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
        let is_running = self.devices[peer].address.is_some();
        self.format5.on_demand.insert(share, peer, scope, is_running);
        let (appointed, row) =
            (self.scopes.intern(call.by, scope), Row::new(call, AuditAction::Appointed));
        self.record(Row { device: Some(peer), share: Some(share), scope: Some(appointed), ..row });
        self.revoke_beyond_appointment(call, share, peer);
        Ok(Done::Ok)
    }

    /// Ends the on-demand appointment of `peer`, if it has one. The caller revokes its leaves.
    pub(crate) fn end_on_demand(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        if self.format5.on_demand.appointment(share, peer).is_some() {
            self.format5.on_demand.remove(share, peer);
            let row = Row::new(call, AuditAction::Dismissed);
            self.record(Row { device: Some(peer), share: Some(share), ..row });
            self.on_reappointed(peer, share, call.effects);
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
        self.end_on_demand(call, share, peer);
        if self.shares.appointment(share, peer).is_some() {
            self.end_appointment(call, share, peer);
        }
        self.revoke_all(call, self.held_for_mirroring(share, peer).collect())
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
        let scope = self.fetch_scope(share, call.by).cloned().ok_or_else(|| {
            Refusal::Denied(format!("this device is no mirror of `{name}`; ask an owner to add it"))
        })?;
        let peers = self.shares[share].appointments.len()
            + self.format5.on_demand.of(share).appointments.len();
        let total = (total as usize).min(peers - 1).clamp(1, HOLDERS_PER_CALL);
        let is_live = |slot: &Slot| self.caps[*slot].fetches() && !self.caps.is_revoked(*slot);
        let live = self.held_for_mirroring(share, call.by).filter(is_live);
        let mut ids = Vec::from_iter(live.map(|slot| self.caps.id(slot)));
        let more = total.saturating_sub(ids.len()).min(LEAVES_AT_ONCE);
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
            ids.extend(self.issue(call, AuditAction::Granted, &model, COUNT, &vec![call.by; more]));
        }
        Ok(Done::Issued(ids))
    }

    /// The paths that `peer` may fetch. The publisher fetches nothing.
    pub(crate) fn fetch_scope(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        let on_demand = self.format5.on_demand.appointment(share, peer);
        let scope = on_demand.or_else(|| self.shares.appointment(share, peer));
        scope.filter(|_| self.shares[share].publisher != peer)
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
        let shares =
            shares.filter(|it| self.fetch_scope(*it, peer).is_some() && !self.is_ended(*it));
        page(shares.map(|share| {
            let fetchable = Fetchable {
                share: self.shares[share].name.clone(),
                share_id: share,
                on_demand: on_demand.appointment(share, peer).cloned(),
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
        let mut pinned = granted.filter(|(_, for_mirror)| !for_mirror).map(|(root, _)| root);
        pinned.next().or_else(|| self.followed_roots(share).find(|root| number(*root) == wanted))
    }
}
