//! Who may do what. Nothing here changes the ledger.

use countdown_catalogue::roles::{Post, Role};
use countdown_model::command::RequestId;
use countdown_model::fetching::fetch_scope;
use countdown_model::query::Confirmer;
use countdown_model::upkeep::Authority;
use countdown_model::{CapId, DeviceId, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;
use crate::state::runs::Run;

impl Ledger {
    /// The device with this key, unless it is a stranger or was removed.
    pub(crate) fn member(&self, key: DeviceId) -> Result<DeviceRef, Refusal> {
        let device = self.devices.by_key(key).ok_or_else(stranger)?;
        if self.devices[device].removed { Err(Refusal::Removed) } else { Ok(device) }
    }

    /// The member with this key, unless its request `id` has had a result.
    pub fn first_sent_by(&self, key: DeviceId, id: RequestId) -> Option<DeviceRef> {
        self.member(key).ok().filter(|device| self.requests.recall(*device, id).is_none())
    }

    pub(crate) fn require_admin(&self, device: DeviceRef, action: &str) -> Result<(), Refusal> {
        if self.devices[device].admin {
            return Ok(());
        }
        Err(Refusal::Denied(format!("only an administrator may {action}; ask one")))
    }

    /// An administrator other than `leaving`: `preferred`, or else the one that joined first.
    pub(crate) fn remaining_admin(
        &self,
        preferred: DeviceRef,
        leaving: DeviceRef,
    ) -> Option<DeviceRef> {
        let stays = |device: &DeviceRef| {
            *device != leaving && self.devices[*device].admin && !self.devices[*device].removed
        };
        std::iter::once(preferred).chain(self.devices.numbers(0)).find(stays)
    }

    /// The share of that name, if `by` owns it.
    pub(crate) fn owned_share(
        &self,
        by: DeviceRef,
        name: &Name,
        action: &str,
    ) -> Result<ShareId, Refusal> {
        let share = self.shares.named(name)?;
        if self.shares[share].is_owner(by) {
            return Ok(share);
        }
        Err(Refusal::Denied(format!(
            "only the owners of `{name}` may {action}; `countdown owners {name}` lists them"
        )))
    }

    /// Whether `by` holds the capability or an ancestor, owns the share or is an administrator.
    pub(crate) fn may_revoke(&self, by: DeviceRef, slot: Slot) -> bool {
        self.caps[slot].holder == by || self.devices[by].admin || self.is_issuer_side(by, slot)
    }

    /// Whether `by` holds an ancestor or owns the share.
    pub(crate) fn is_issuer_side(&self, by: DeviceRef, slot: Slot) -> bool {
        self.shares[self.caps[slot].share].is_owner(by)
            || self.caps.lineage(slot).skip(1).any(|ancestor| self.caps[ancestor].holder == by)
    }

    /// The record of `id`, if `allowed` accepts it and it is not revoked.
    pub(crate) fn live(&self, id: CapId, allowed: impl Fn(Slot) -> bool) -> Result<Slot, Refusal> {
        match self.caps.slot(id)? {
            slot if !allowed(slot) => Err(Refusal::NotYours),
            slot if self.caps.is_revoked(slot) => Err(Refusal::Revoked),
            slot => Ok(slot),
        }
    }

    /// A publisher is no mirror, and the mirror of a share that has ended has only to delete it.
    pub(crate) fn has_role(&self, (role, holder): Post) -> bool {
        !self.devices[holder].removed
            && match role {
                Role::Administrator => self.devices[holder].admin,
                Role::Owner(share) => self.shares[share].is_owner(holder),
                Role::FormerOwner(_) => false,
                Role::Manager(team) => self.teams.is_manager(team, holder),
                Role::Mirror(share) => {
                    self.shares.appointment(share, holder).is_some()
                        && self.shares[share].publisher != holder
                        && !self.is_ended(share)
                        && !self.is_closing(share)
                }
                Role::OnDemand(share) => {
                    self.on_demand_scope(share, holder).is_some() && !self.is_closing(share)
                }
            }
    }

    pub(crate) fn is_ended(&self, share: ShareId) -> bool {
        self.pruning.ended.contains(&share)
    }

    /// Whether it has appointments that are as good as ended.
    pub(crate) fn is_closing(&self, share: ShareId) -> bool {
        self.closings.0.contains_key(&share)
    }

    pub(crate) fn require_shared(&self, share: ShareId) -> Result<(), Refusal> {
        if !self.is_ended(share) {
            return Ok(());
        }
        let name = &self.shares[share].name;
        Err(Refusal::NoSuchName(format!("`{name}` was unshared; share it again to use it")))
    }

    pub(crate) fn require_confirmed(&self, share: ShareId) -> Result<(), Refusal> {
        let Some(confirmer) = self.unconfirmed.0.get(&share) else { return Ok(()) };
        let share = &self.shares[share];
        let step = match confirmer {
            Confirmer::Publisher if !share.is_owner(share.publisher) => format!(
                "if `{0}` is still trusted, run `countdown owners {1} --add {0}`; then have an \
                 owner share it again",
                self.devices[share.publisher].name, share.name
            ),
            _ => "have an owner share it again".into(),
        };
        Err(Refusal::Unavailable(format!(
            "`{}` may have had later versions than the backup that this group was restored from; \
             {step}, or name a version with `--version`",
            share.name
        )))
    }

    pub(crate) fn require_not_publisher(
        &self,
        share: ShareId,
        peer: DeviceRef,
    ) -> Result<(), Refusal> {
        if self.shares[share].publisher == peer { Err(is_the_publisher()) } else { Ok(()) }
    }

    /// Whether `peer` has an appointment to `share` of either kind.
    pub(crate) fn answers_for(&self, share: ShareId, peer: DeviceRef) -> bool {
        self.shares.appointment(share, peer).is_some()
            || self.on_demand_scope(share, peer).is_some()
    }

    pub(crate) fn on_demand_scope(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        self.on_demand.shares.get(&share)?.appointments.get(&peer)
    }

    /// Whether the run may get units for `share`.
    pub fn may_serve(&self, run: Slot, share: ShareId) -> bool {
        let Run { superseded, device, .. } = self.runs[run];
        !superseded && self.answers_for(share, device)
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

    /// The capabilities that `peer` has, or had, for copying `share`.
    pub(crate) fn held_for_mirroring(
        &self,
        share: ShareId,
        peer: DeviceRef,
    ) -> impl Iterator<Item = Slot> {
        let held = self.caps.derived.for_mirror.range((peer, share, 0)..=(peer, share, Slot::MAX));
        held.map(|(.., slot)| *slot)
    }

    pub(crate) fn authority(&self, share: ShareId, key: DeviceId) -> Authority {
        let device = self.member(key).ok();
        Authority {
            share,
            is_owner: device.is_some_and(|it| self.shares[share].is_owner(it)),
            is_admin: device.is_some_and(|it| self.devices[it].admin),
            is_mirror: device.is_some_and(|it| self.shares.appointment(share, it).is_some()),
        }
    }
}

pub fn stranger() -> Refusal {
    let fault = "this device has not joined the group; ask an administrator for an invitation";
    Refusal::Denied(fault.into())
}

pub fn is_the_publisher() -> Refusal {
    let fault =
        "that device published the newest version and serves it in place; name another peer";
    Refusal::BadInput(fault.into())
}
