//! What each device has made, held to limits so that no one member can fill the grantors' memory.
//!
//! A share, its capabilities and its appointments count against its *payer*. That is the device that
//! published its newest version. Once that is no owner, the share passes to a device that has asked for
//! it and has room: the one that removed it, or an owner that grants the share. A holder can use up only
//! as many of the payer's capabilities as its limit on leaves allows.

use countdown_catalogue::devices::Owned;
use countdown_catalogue::roles::Tie;
use countdown_catalogue::scopes::weight;
use countdown_model::limits::{
    APPOINTED_BYTES, CAPABILITIES_OWNED, COPIES_PAST_QUOTA, COUNT, DRAWS_PAST_QUOTA,
    LOOKUPS_PAST_QUOTA, MEMBER_CAPABILITIES, OPEN_COPIES, SHARES_OWNED,
};
use countdown_model::{Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

impl Ledger {
    fn payer(&self, share: ShareId) -> DeviceRef {
        self.payers.get(&share).copied().unwrap_or(self.shares[share].publisher)
    }

    /// The figures of the payer of `share`.
    pub(crate) fn owned_mut(&mut self, share: ShareId) -> &mut Owned {
        let payer = self.payer(share);
        &mut self.devices.owned[payer]
    }

    /// That many capabilities of `share` have come into force.
    pub(crate) fn charge_capabilities(&mut self, share: ShareId, count: u64) {
        self.owned_mut(share).capabilities += count;
        *self.caps.derived.in_force.entry(share).or_default() += count;
    }

    pub(crate) fn discharge_capabilities(&mut self, share: ShareId, count: u64) {
        self.owned_mut(share).capabilities -= count;
        let in_force = &mut self.caps.derived.in_force;
        if let Some(left) = in_force.get_mut(&share) {
            *left -= count;
            if *left == 0 {
                in_force.remove(&share);
            }
        }
    }

    pub(crate) fn require_room_for_share(&self, by: DeviceRef) -> Result<(), Refusal> {
        let shares = self.devices.owned[by].shares + 1;
        within(shares, SHARES_OWNED, || {
            format!(
                "a device publishes at most {SHARES_OWNED} shares; share under a name that it has"
            )
        })
    }

    /// Charges `share` to `to`, which is about to become its publisher, if `to` has room for it.
    pub(crate) fn move_charges(&mut self, share: ShareId, to: DeviceRef) -> Result<(), Refusal> {
        if to != self.payer(share) {
            self.require_room_to_pay(share, to)?;
            self.set_payer(share, to);
        }
        self.payers.remove(&share);
        Ok(())
    }

    /// Runs a `grant` of the owner `by`, which takes the share over from a payer that is no owner any more.
    pub(crate) fn granting<T>(
        &mut self,
        (share, by): (ShareId, DeviceRef),
        grant: impl FnOnce(&mut Self) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let last = self.payer(share);
        if self.shares[share].is_owner(last) || self.replays_format7() {
            return grant(self);
        }
        self.require_room_to_pay(share, by)?;
        self.set_payer(share, by);
        grant(self).inspect_err(|_| self.set_payer(share, last))
    }

    /// If the payer of `share` is no owner, charges the `remover` instead, or else an owner that has
    /// granted the share to others. The first that has room pays.
    pub(crate) fn pass_on_charges(&mut self, share: ShareId, remover: Option<DeviceRef>) {
        let last = self.payer(share);
        if self.shares[share].is_owner(last) || self.replays_format8() {
            return;
        }
        let has_granted = |owner: &DeviceRef| {
            [Tie::Pinned, Tie::Follows]
                .iter()
                .any(|tie| self.tied_grants.0.contains_key(&(*owner, share, *tie)))
        };
        let granters = self.shares[share].owners.iter().copied().filter(has_granted);
        let mut willing = remover.into_iter().chain(granters);
        let next = willing.find(|it| *it != last && self.require_room_to_pay(share, *it).is_ok());
        if let Some(next) = next {
            self.set_payer(share, next);
        }
    }

    /// A device that still pays for a share that it has left can make room by revoking its own grants.
    pub(crate) fn may_revoke_for_room(&self, by: DeviceRef, grant: Slot) -> bool {
        let is_full = || self.devices.owned[by].capabilities >= self.capability_quota(by) as u64;
        !self.replays_format8()
            && self.issuers.of(grant) == Some(by)
            && self.payer(self.caps[grant].share) == by
            && (self.caps.is_revoked(grant) || is_full())
    }

    fn require_room_to_pay(&self, share: ShareId, to: DeviceRef) -> Result<(), Refusal> {
        self.require_room_for_share(to)?;
        let (owned, (caps, bytes)) = (self.devices.owned[to], self.charges(share));
        let too_many = |what: &str, limit: usize| {
            format!("with this share, this device would pass the limit of {limit} {what}; end some")
        };
        let quota = self.capability_quota(to);
        within(owned.capabilities + caps, quota, || too_many("capabilities", quota))?;
        within(owned.appointed_bytes + bytes, APPOINTED_BYTES, || {
            too_many("MiB of paths in appointments", APPOINTED_BYTES >> 20)
        })
    }

    fn set_payer(&mut self, share: ShareId, to: DeviceRef) {
        let (caps, bytes) = self.charges(share);
        let last = self.owned_mut(share);
        last.shares -= 1;
        last.capabilities -= caps;
        last.appointed_bytes -= bytes;
        match to == self.shares[share].publisher {
            true => self.payers.remove(&share),
            false => self.payers.insert(share, to),
        };
        let next = self.owned_mut(share);
        next.shares += 1;
        next.capabilities += caps;
        next.appointed_bytes += bytes;
    }

    /// Its capabilities in force, and the bytes of its appointments.
    fn charges(&self, share: ShareId) -> (u64, u64) {
        (self.caps.derived.in_force.get(&share).copied().unwrap_or(0), self.appointed_bytes(share))
    }

    pub(crate) fn require_room_for_appointment(
        &self,
        share: ShareId,
        replaced: Option<&Scope>,
        scope: &Scope,
    ) -> Result<(), Refusal> {
        let replaced = replaced.map_or(0, weight);
        let bytes = self.devices.owned[self.payer(share)].appointed_bytes;
        within(bytes - u64::from(replaced) + u64::from(weight(scope)), APPOINTED_BYTES, || {
            format!(
                "the paths that one publisher's mirrors are appointed to would pass the limit of \
                 {} MiB; remove some mirrors, or name folders in place of files",
                APPOINTED_BYTES >> 20
            )
        })
    }

    pub(crate) fn require_room_for_capabilities(
        &self,
        share: ShareId,
        more: usize,
    ) -> Result<(), Refusal> {
        if !self.caps.has_room(more) {
            let fault = "the group holds all the capabilities that it can; revoke unused ones";
            return Err(Refusal::Unavailable(fault.into()));
        }
        let payer = self.payer(share);
        let (name, quota) = (&self.devices[payer].name, self.capability_quota(payer));
        within(self.charged_for(share, more, quota), quota, || {
            let mut fault = format!(
                "the shares of `{name}` would pass the limit of {quota} capabilities; revoke unused ones"
            );
            if !self.replays_format4() {
                fault += &format!(", or ask for a higher `countdown limit {name} --capabilities`");
            }
            if !self.replays_format8() && self.pays_for_a_left_share(payer) {
                fault += ". It still pays for a share that it has left: it may revoke its own grants \
                          of that, and another owner's next grant takes the rest over";
            }
            fault
        })
    }

    /// A renewal leaves as many live as before, so no quota refuses it. Renewals have limits of their own.
    pub(crate) fn require_room_for_replacement(&self, share: ShareId) -> Result<(), Refusal> {
        match !self.replays_format7() && self.caps.has_room(1) {
            true => Ok(()),
            false => self.require_room_for_capabilities(share, 1),
        }
    }

    /// A quota refuses no read under a grant that stands, unless `member` already uses very many.
    pub(crate) fn require_room_for_draw(
        &self,
        member: DeviceRef,
        share: ShareId,
    ) -> Result<(), Refusal> {
        self.require_room_for_capabilities(share, 1).or_else(|refusal| {
            let held = self.caps.held_by(member, 0).filter(|it| self.caps[*it].in_force());
            let mut drawn = held.filter_map(|it| self.drawn_from(it));
            let has_room = self.caps.has_room(1) && drawn.nth(DRAWS_PAST_QUOTA - 1).is_none();
            if has_room && !self.replays_format7() { Ok(()) } else { Err(refusal) }
        })
    }

    fn pays_for_a_left_share(&self, payer: DeviceRef) -> bool {
        let own = self.shares.owned_by(payer, 0).filter(|it| self.payer(*it) == payer);
        (own.count() as u64) < self.devices.owned[payer].shares
    }

    /// What counts against the payer's `quota` once `share` has `more` capabilities. Formats 6 to 8 did not
    /// hold up to one quota of the shares that it had left against its others.
    fn charged_for(&self, share: ShareId, more: usize, quota: usize) -> u64 {
        let (payer, in_force) = (self.payer(share), &self.caps.derived.in_force);
        let all = self.devices.owned[payer].capabilities + more as u64;
        let spares_left_shares = self.replays_format8() && !self.replays_format5();
        if all <= quota as u64 || !spares_left_shares || !self.shares[share].is_owner(payer) {
            return all;
        }
        let own = self.shares.owned_by(payer, 0).filter(|it| self.payer(*it) == payer);
        let own = own.filter_map(|it| in_force.get(&it)).sum::<u64>() + more as u64;
        own.max(all - quota as u64)
    }

    fn capability_quota(&self, device: DeviceRef) -> usize {
        if self.replays_format4() {
            return CAPABILITIES_OWNED;
        }
        self.quotas.capabilities_of(&self.devices, device).try_into().unwrap_or(usize::MAX)
    }

    /// What a mirror grants itself counts against the publisher too, so it may have only a few.
    pub(crate) fn require_room_for_repair(
        &self,
        share: ShareId,
        peer: DeviceRef,
    ) -> Result<(), Refusal> {
        if self.shares[share].is_owner(peer) {
            return Ok(());
        }
        within(self.open_copies(share, peer) as u64 + 1, OPEN_COPIES, || {
            format!("this mirror has {OPEN_COPIES} copies under way, the limit; let them finish")
        })
    }

    /// Whether `peer` may grant itself a copy, however full the publisher's quota is.
    pub(crate) fn has_room_for_copy(&self, share: ShareId, peer: DeviceRef) -> bool {
        let payer = self.payer(share);
        let most =
            self.capability_quota(payer).max(MEMBER_CAPABILITIES).saturating_add(COPIES_PAST_QUOTA);
        !self.replays_format5()
            && self.caps.has_room(1)
            && self.open_copies(share, peer) < OPEN_COPIES
            && self.devices.owned[payer].capabilities < most as u64
    }

    /// Whether `device` may look up paths, however full any quota is. A revocation may depend on that.
    pub(crate) fn has_room_for_lookup(&self, device: DeviceRef) -> bool {
        let is_open_lookup = |slot: &_| {
            let cap = &self.caps[*slot];
            (cap.in_force() && !cap.for_mirror && cap.units().granted == COUNT)
                && self.issuers.of(*slot) == Some(device)
        };
        let mut open = self.caps.held_by(device, 0).filter(is_open_lookup);
        !self.replays_format7()
            && self.caps.has_room(1)
            && open.nth(LOOKUPS_PAST_QUOTA - 1).is_none()
    }

    fn open_copies(&self, share: ShareId, peer: DeviceRef) -> usize {
        let all = self.held_for_mirroring(share, peer).map(|cap| &self.caps[cap]);
        all.filter(|cap| cap.in_force() && !cap.fetches()).take(OPEN_COPIES).count()
    }

    /// Whether every device's figures are what its shares add up to.
    pub(crate) fn owned_adds_up(&self) -> bool {
        let mut all = std::collections::BTreeMap::<_, Owned>::new();
        for share in 0..self.shares.count() {
            let owned = all.entry(self.payer(share)).or_default();
            owned.shares += 1;
            owned.appointed_bytes += self.appointed_bytes(share);
        }
        for (_, cap) in self.caps.records() {
            all.entry(self.payer(cap.share)).or_default().capabilities += u64::from(cap.in_force());
        }
        let stored = self.devices.owned.iter_from(0).map(|(device, owned)| (device, *owned));
        stored.filter(|(_, owned)| *owned != Owned::default()).eq(all)
    }

    fn appointed_bytes(&self, share: ShareId) -> u64 {
        let copied = self.shares[share].appointments.values().map(|scope| u64::from(weight(scope)));
        copied.sum::<u64>() + self.on_demand.appointed_bytes(share)
    }
}

/// Refuses with `fault` if `amount` is past `limit`.
pub fn within(amount: u64, limit: usize, fault: impl FnOnce() -> String) -> Result<(), Refusal> {
    if amount <= limit as u64 { Ok(()) } else { Err(Refusal::Denied(fault())) }
}
