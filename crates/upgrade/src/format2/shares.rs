//! Shares, their versions, and the peers appointed to serve them.

use std::ops::Index;

use countdown_model::{Frames, Name, Scope, ShareId};
use countdown_tables::Paged;
use serde::Deserialize;

use super::audit::{AuditAction, Row};
use super::devices::DeviceRef;
use super::messages::{Done, Refusal, Version};
use super::scopes::weight;
use super::{Call, Ledger};

#[derive(Clone, Deserialize)]
pub struct Share {
    pub name: Name,
    pub owner: DeviceRef,
    pub newest: Version,
    /// The owner is among them, for everything.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub appointments: imbl::OrdMap<DeviceRef, Scope>,
    /// An index for routes, which conversion makes anew.
    _mirrors: Vec<(String, Option<Frames>, Vec<DeviceRef>)>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Shares {
    pub all: Paged<Share>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_name: imbl::OrdMap<Name, ShareId>,
    pub by_peer: imbl::OrdSet<(DeviceRef, ShareId)>,
}

impl Shares {
    pub fn named(&self, name: &Name) -> Result<ShareId, Refusal> {
        self.by_name.get(name).copied().ok_or_else(|| {
            Refusal::NoSuchName(format!("no share is named `{name}`; check the name, or share it"))
        })
    }

    pub fn appointment(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        self[share].appointments.get(&peer)
    }

    /// The shares, from `first` on, that `peer` owns or is appointed to.
    pub fn served_by(&self, peer: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_peer.range((peer, first)..=(peer, ShareId::MAX)).map(|(_, share)| *share)
    }
}

impl Ledger {
    pub fn publish(&mut self, call: &Call, name: &Name, newest: Version) -> Result<Done, Refusal> {
        let share = if self.shares.by_name.contains_key(name) {
            self.owned_share(call.by, name, "publish a version of it")?
        } else {
            self.require_room_for_share(call.by)?;
            self.devices.owned[call.by].shares += 1;
            let (appointments, _mirrors) = Default::default();
            let share =
                Share { name: name.clone(), owner: call.by, newest, appointments, _mirrors };
            let share = self.shares.all.push(share);
            self.shares.by_name.insert(name.clone(), share);
            self.set_appointment(share, call.by, Some(Scope::everything()));
            share
        };
        self.shares.all[share].newest = newest;
        self.record(Row { share: Some(share), ..Row::new(call, AuditAction::Published) });
        Ok(Done::Published(share))
    }

    pub fn appoint(
        &mut self,
        call: &Call,
        share: &Name,
        peer: &Name,
        scope: &Scope,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, share, "appoint its peers")?;
        let peer = self.not_the_owner(share, self.devices.member(peer)?)?;
        self.require_room_for_appointment(share, peer, scope)?;
        self.set_appointment(share, peer, Some(scope.clone()));
        let (device, share, scope) =
            (Some(peer), Some(share), Some(self.scopes.intern(call.by, scope)));
        self.record(Row { device, share, scope, ..Row::new(call, AuditAction::Appointed) });
        Ok(Done::Ok)
    }

    /// Safe to repeat.
    pub fn dismiss(&mut self, call: &Call, share: &Name, peer: &Name) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, share, "dismiss its peers")?;
        let peer = self.not_the_owner(share, self.devices.named(peer)?)?;
        if self.shares.appointment(share, peer).is_none() {
            return Ok(Done::Ok);
        }
        self.end_appointment(call, share, peer);
        let held = self.caps.held_by(peer, 0);
        let issued =
            held.filter(|cap| self.caps[*cap].for_mirror && self.caps[*cap].share == share);
        self.revoke_all(call, issued.collect());
        Ok(Done::Ok)
    }

    pub fn end_appointment(&mut self, call: &Call, share: ShareId, peer: DeviceRef) {
        self.set_appointment(share, peer, None);
        let row = Row::new(call, AuditAction::Dismissed);
        self.record(Row { device: Some(peer), share: Some(share), ..row });
        self.withdraw(peer, share);
    }

    /// The share of that name, if `by` owns it.
    pub fn owned_share(
        &self,
        by: DeviceRef,
        name: &Name,
        action: &str,
    ) -> Result<ShareId, Refusal> {
        let share = self.shares.named(name)?;
        if self.shares[share].owner == by {
            return Ok(share);
        }
        let owner = &self.devices[self.shares[share].owner].name;
        Err(Refusal::Denied(format!("only `{owner}`, which owns `{name}`, may {action}")))
    }

    fn set_appointment(&mut self, share: ShareId, peer: DeviceRef, scope: Option<Scope>) {
        let before = self.shares.appointment(share, peer).map_or(0, weight);
        self.owned_mut(share).appointed_bytes -= u64::from(before);
        self.owned_mut(share).appointed_bytes += u64::from(scope.as_ref().map_or(0, weight));
        let appointments = &mut self.shares.all[share].appointments;
        if appointments.remove(&peer).is_some() {
            self.shares.by_peer.remove(&(peer, share));
        }
        if let Some(scope) = scope {
            appointments.insert(peer, scope);
            self.shares.by_peer.insert((peer, share));
        }
    }

    fn not_the_owner(&self, share: ShareId, peer: DeviceRef) -> Result<DeviceRef, Refusal> {
        if self.shares[share].owner != peer {
            return Ok(peer);
        }
        Err(Refusal::BadInput("a share's owner always serves all of it; name another peer".into()))
    }
}

impl Index<ShareId> for Shares {
    type Output = Share;

    fn index(&self, share: ShareId) -> &Share {
        &self.all[share]
    }
}
