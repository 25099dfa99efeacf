//! Shares, their versions, and the peers appointed to serve them.

use std::ops::Index;

use countdown_model::command::{Done, Version};
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal, Scope, ShareId};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::audit::Row;
use crate::command::Call;
use crate::devices::DeviceRef;
use crate::lookalikes::{Lookalikes, Order};
use crate::routes::Mirrors;
use crate::scopes::weight;
use crate::table::{Paged, Slot};

/// Some file systems keep times only to this, and a copy there must still tell versions apart.
pub const DATE_STEP_MS: u64 = 2_000;
/// 2011-01-01. Copies that were made from mounts of format 2 have dates up to 2010.
const EARLIEST_DATE_MS: u64 = 1_293_840_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub name: Name,
    /// Fixed when the share is made. Devices tell their copies of two shares of one name apart by it.
    pub creator: Name,
    /// Published the newest version and serves it in place. The share counts against its quotas.
    pub publisher: DeviceRef,
    /// Sorted, and none is removed. Empty only after a restore that trusted none of them.
    pub owners: Vec<DeviceRef>,
    pub newest: Version,
    /// The date of `newest`. See [`next_date`].
    pub published_unix_ms: u64,
    /// The publisher is among them, for everything, unless it is no owner and was dismissed.
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub appointments: imbl::OrdMap<DeviceRef, Scope>,
    /// The appointments of running peers, by path.
    pub mirrors: Mirrors,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shares {
    pub all: Paged<Share>,
    #[serde(deserialize_with = "crate::snapshot::map")]
    pub by_name: imbl::OrdMap<Name, ShareId>,
    pub by_peer: imbl::OrdSet<(DeviceRef, ShareId)>,
    pub by_owner: imbl::OrdSet<(DeviceRef, ShareId)>,
    /// The records of capabilities that have no parent.
    pub grants: imbl::OrdSet<(ShareId, Slot)>,
    pub lookalikes: Lookalikes,
}

impl Share {
    pub fn is_owner(&self, device: DeviceRef) -> bool {
        self.owners.contains(&device)
    }
}

impl Shares {
    pub fn count(&self) -> u32 {
        self.all.count()
    }

    pub fn is_sound(&self) -> bool {
        self.all.is_sound()
    }

    pub fn named(&self, name: &Name) -> Result<ShareId, Refusal> {
        self.by_name.get(name).copied().ok_or_else(|| {
            Refusal::NoSuchName(format!("no share is named `{name}`; check the name, or share it"))
        })
    }

    pub fn appointment(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        self[share].appointments.get(&peer)
    }

    /// Whether the appointment of `peer` covers all of `scope`.
    pub fn is_appointed_to(&self, share: ShareId, peer: DeviceRef, scope: &Scope) -> bool {
        self.appointment(share, peer).is_some_and(|own| own.first_outside(scope).is_none())
    }

    /// The shares, from `first` on, that `peer` publishes or mirrors.
    pub fn served_by(&self, peer: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_peer.range((peer, first)..=(peer, ShareId::MAX)).map(|(_, share)| *share)
    }

    /// Those of them that it does not publish.
    pub fn mirrored_by(&self, peer: DeviceRef) -> impl Iterator<Item = ShareId> {
        self.served_by(peer, 0).filter(move |share| self[*share].publisher != peer)
    }

    /// The shares, from `first` on, that `device` owns.
    pub fn owned_by(&self, device: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_owner.range((device, first)..=(device, ShareId::MAX)).map(|(_, share)| *share)
    }

    /// The share's capabilities that have no parent, live or revoked, in slots from `first` on.
    pub fn grants_of(&self, share: ShareId, first: Slot) -> impl Iterator<Item = Slot> {
        self.grants.range((share, first)..=(share, Slot::MAX)).map(|(_, slot)| *slot)
    }

    /// Says whether that changed anything.
    pub fn set_owner(&mut self, share: ShareId, device: DeviceRef, owns: bool) -> bool {
        let owners = &mut self.all[share].owners;
        match (owners.binary_search(&device), owns) {
            (Err(at), true) => {
                owners.insert(at, device);
                self.by_owner.insert((device, share));
            }
            (Ok(at), false) => {
                owners.remove(at);
                self.by_owner.remove(&(device, share));
            }
            _ => return false,
        }
        true
    }

    /// The same shares and appointments, with no peer running and no capability.
    pub fn restored(&self) -> Self {
        let mut shares = Self { grants: Default::default(), ..self.clone() };
        (0..self.count()).for_each(|share| shares.all[share].mirrors = Mirrors::default());
        shares
    }
}

impl Ledger {
    pub(crate) fn publish(
        &mut self,
        call: &mut Call,
        name: &Name,
        newest: Version,
    ) -> Result<Done, Refusal> {
        let share = if self.shares.by_name.contains_key(name) {
            let share = self.owned_share(call.by, name, "publish a version of it")?;
            self.become_publisher(call, share)?;
            share
        } else {
            self.create_share(call.by, name, newest)?
        };
        let record = &mut self.shares.all[share];
        record.published_unix_ms = next_date(record.published_unix_ms, call.at_unix_ms);
        let previous = std::mem::replace(&mut record.newest, newest);
        self.added.unconfirmed.0.remove(&share);
        self.copies.published(share, call.by, previous, newest);
        self.note_publication(call, share);
        self.resume_if_ended(call, share);
        self.move_followers(share);
        self.record(Row { share: Some(share), ..Row::new(call, AuditAction::Published) });
        Ok(Done::Published(share))
    }

    fn create_share(
        &mut self,
        by: DeviceRef,
        name: &Name,
        newest: Version,
    ) -> Result<ShareId, Refusal> {
        if self.replays_format3() {
            self.shares.lookalikes.require_distinct(name, "share", &[Order::Typed])?;
        }
        self.require_room_for_share(by)?;
        self.devices.owned[by].shares += 1;
        let share = self.shares.all.push(Share {
            name: name.clone(),
            creator: self.devices[by].name.clone(),
            publisher: by,
            owners: Vec::new(),
            newest,
            published_unix_ms: 0,
            appointments: Default::default(),
            mirrors: Default::default(),
        });
        self.shares.by_name.insert(name.clone(), share);
        self.shares.lookalikes.insert(name);
        self.shares.set_owner(share, by, true);
        self.set_appointment(share, by, Some(Scope::everything()));
        Ok(share)
    }

    /// The last publisher stays on as a mirror if it is still an owner. Otherwise it is dismissed,
    /// since a mirror may fetch every new version.
    fn become_publisher(&mut self, call: &mut Call, share: ShareId) -> Result<(), Refusal> {
        let last = self.shares[share].publisher;
        if last != call.by {
            self.move_charges(share, call.by)?;
            self.shares.all[share].publisher = call.by;
            // It has every file now, and stays a full copy once another publishes.
            self.end_on_demand(call, share, call.by);
            let fetches = |slot: &Slot| self.caps[*slot].fetches();
            let leaves = Vec::from_iter(self.held_for_mirroring(share, call.by).filter(fetches));
            if !leaves.is_empty() {
                self.revoke_all(call, leaves);
            }
            self.on_reappointed(call.by, share, call.effects);
            if self.shares[share].is_owner(last) {
                let edition = self.newest_edition(share);
                self.hold(share, last, &Scope::everything(), edition);
            } else {
                self.dismiss_peer(call, share, last);
            }
        }
        self.set_appointment(share, call.by, Some(Scope::everything()));
        Ok(())
    }

    pub(crate) fn appoint(
        &mut self,
        call: &mut Call,
        share: &Name,
        peer: &Name,
        scope: &Scope,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, share, "appoint its peers")?;
        self.require_shared(share)?;
        let peer = self.devices.member(peer)?;
        self.require_not_publisher(share, peer)?;
        self.require_room_for_appointment(share, self.shares.appointment(share, peer), scope)?;
        self.set_appointment(share, peer, Some(scope.clone()));
        self.on_reappointed(peer, share, call.effects);
        self.added.held.appointed(share, peer, scope);
        let appointed = Some(self.scopes.intern(call.by, scope));
        let row = Row::new(call, AuditAction::Appointed);
        self.record(Row { device: Some(peer), share: Some(share), scope: appointed, ..row });
        self.revoke_beyond_appointment(call, share, peer);
        Ok(Done::Ok)
    }

    pub(crate) fn require_not_publisher(
        &self,
        share: ShareId,
        peer: DeviceRef,
    ) -> Result<(), Refusal> {
        if self.shares[share].publisher == peer { Err(is_the_publisher()) } else { Ok(()) }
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

    /// Revokes the capabilities that `peer` has for copying paths that it is not appointed to.
    pub(crate) fn revoke_beyond_appointment(
        &mut self,
        call: &mut Call,
        share: ShareId,
        peer: DeviceRef,
    ) {
        let live = self.held_for_mirroring(share, peer).filter(|cap| !self.caps[*cap].is_revoked());
        let fetched = self.fetch_scope(share, peer);
        let beyond = live.filter(|cap| {
            let scope = &self.scopes[self.caps[*cap].scope];
            match self.caps[*cap].fetches() {
                true => fetched.as_ref() != Some(scope),
                false => !self.shares.is_appointed_to(share, peer, scope),
            }
        });
        self.revoke_all(call, beyond.collect());
    }

    /// The capabilities that `peer` has, or had, for copying `share`.
    pub(crate) fn held_for_mirroring(
        &self,
        share: ShareId,
        peer: DeviceRef,
    ) -> impl Iterator<Item = Slot> {
        let held = self.caps.derived.for_mirror.range((peer, share, 0)..=(peer, share, Slot::MAX));
        held.map(|(.., slot)| *slot)
    }

    pub(crate) fn end_appointment(&mut self, call: &mut Call, share: ShareId, peer: DeviceRef) {
        self.set_appointment(share, peer, None);
        // A share that closes with its lost publisher can be opened again from its mirrors' copies.
        if !self.devices[self.shares[share].publisher].removed {
            self.added.held.forget(share, peer);
        }
        let row = Row::new(call, AuditAction::Dismissed);
        self.record(Row { device: Some(peer), share: Some(share), ..row });
        self.on_reappointed(peer, share, call.effects);
    }

    /// For a peer that has no run.
    pub(crate) fn drop_appointments(&mut self, peer: DeviceRef) {
        for share in self.shares.mirrored_by(peer).collect::<Vec<_>>() {
            self.set_appointment(share, peer, None);
        }
    }

    /// For a restored ledger. A share that had ended may have been published since, so its mirrors
    /// must not be told to delete their copies.
    pub(crate) fn drop_ended_appointments(&mut self) {
        for share in self.added.pruning.ended.clone() {
            self.mirrors_of(share).into_iter().for_each(|it| self.set_appointment(share, it, None));
        }
    }

    /// Records where `peer` listens, or that it does not, and keeps routes in step.
    pub(crate) fn set_address(&mut self, peer: DeviceRef, address: Option<String>) {
        let running = address.is_some();
        if std::mem::replace(&mut self.devices[peer].address, address).is_some() == running {
            return;
        }
        self.format5.on_demand.set_running(peer, running);
        for share in self.shares.served_by(peer, 0).collect::<Vec<_>>() {
            let Share { appointments, mirrors, .. } = &mut self.shares.all[share];
            mirrors.set(peer, &appointments[&peer], running);
        }
    }

    fn set_appointment(&mut self, share: ShareId, peer: DeviceRef, scope: Option<Scope>) {
        self.copies.appointed(share, peer, self.shares.appointment(share, peer), scope.as_ref());
        if scope.is_none() {
            self.added.to_verify.remove(&(share, peer));
            self.added.pruning.due.remove(&(share, peer));
        }
        let before = self.shares.appointment(share, peer).map_or(0, weight);
        self.owned_mut(share).appointed_bytes -= u64::from(before);
        self.owned_mut(share).appointed_bytes += u64::from(scope.as_ref().map_or(0, weight));
        let Share { appointments, mirrors, .. } = &mut self.shares.all[share];
        if let Some(earlier) = appointments.remove(&peer) {
            mirrors.set(peer, &earlier, false);
            self.shares.by_peer.remove(&(peer, share));
        }
        if let Some(scope) = scope {
            mirrors.set(peer, &scope, self.devices[peer].address.is_some());
            appointments.insert(peer, scope);
            self.shares.by_peer.insert((peer, share));
        }
    }
}

fn is_the_publisher() -> Refusal {
    let fault =
        "that device published the newest version and serves it in place; name another peer";
    Refusal::BadInput(fault.into())
}

/// The date of a version that is published at `now_ms`. It follows the clock, but is later than
/// the `previous` version's whatever the clock says, so that a changed file never looks older.
pub fn next_date(previous: u64, now_ms: u64) -> u64 {
    now_ms.max(previous.saturating_add(DATE_STEP_MS)).max(EARLIEST_DATE_MS)
}

impl Index<ShareId> for Shares {
    type Output = Share;

    fn index(&self, share: ShareId) -> &Share {
        &self.all[share]
    }
}
