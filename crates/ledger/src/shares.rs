//! Publishing a version, and appointing the peers that serve it.

use countdown_catalogue::audit::Row;
use countdown_catalogue::lookalikes::Order;
use countdown_catalogue::scopes::weight;
use countdown_catalogue::shares::{Share, next_date};
use countdown_model::command::{Done, Version};
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::Ledger;
use crate::command::Call;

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
        self.record(Row { share: Some(share), ..call.row(AuditAction::Published) });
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
        let row = call.row(AuditAction::Appointed);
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
        let row = call.row(AuditAction::Dismissed);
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
