//! Making capabilities and adding to their counts.

use countdown_model::{CapId, Name, Scope, ShareId};
use countdown_tables::Slot;

use super::audit::AuditAction;
use super::caps::{Cap, Subtree, Units};
use super::devices::DeviceRef;
use super::messages::{
    COUNT, DEFAULT_LEAVES, DEPTH, Done, HOLDERS_PER_CALL, Issue, Refusal, WINDOW,
};
use super::{Call, Ledger};

impl Ledger {
    pub fn grant(
        &mut self,
        call: &Call,
        name: &Name,
        issue: &Issue,
        for_mirror: bool,
    ) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        if for_mirror && self.is_own_repair(call.by, share, issue) {
            self.require_room_for_repair(share, call.by)?;
        } else {
            self.owned_share(call.by, name, "grant it; a holder may delegate instead")?;
        }
        let holders = self.holders(call.by, share, issue)?;
        let is_stranger = |peer: &&DeviceRef| self.shares.appointment(share, **peer).is_none();
        if for_mirror && let Some(peer) = holders.iter().find(is_stranger) {
            let peer = &self.devices[*peer].name;
            return Err(Refusal::Denied(format!("`{peer}` does not serve `{name}`; appoint it")));
        }
        let model = Cap {
            share,
            root: self.shares[share].newest.root,
            scope: self
                .scopes
                .intern(call.by, &issue.scope.clone().unwrap_or_else(Scope::everything)),
            for_mirror,
            leaves: issue.leaves.unwrap_or(DEFAULT_LEAVES),
            ..Cap::default()
        };
        Ok(Done::Issued(self.issue(call, AuditAction::Granted, &model, issue.reads, &holders)))
    }

    pub fn delegate(
        &mut self,
        call: &Call,
        parent: CapId,
        issue: &Issue,
        pooled: bool,
    ) -> Result<Done, Refusal> {
        let slot = self.live(parent, |slot| self.caps[slot].holder == call.by)?;
        let holders = self.holders(call.by, self.caps[slot].share, issue)?;
        let parent = &self.caps[slot];
        if self.caps.lineage(slot).count() >= DEPTH {
            return Err(Refusal::over_limit("levels of delegation", DEPTH));
        }
        let wider = issue.scope.as_ref().and_then(|s| self.scopes[parent.scope].first_outside(s));
        if let Some(item) = wider {
            let fault = format!("`{item}` is outside the parent's paths; name only paths within");
            return Err(Refusal::Denied(fault));
        }
        let leaves = issue.leaves.unwrap_or(DEFAULT_LEAVES.min(parent.leaves));
        if leaves > parent.leaves {
            let most = parent.leaves;
            let fault =
                format!("the parent's limit on leaves is {most}; ask for no more than that");
            return Err(Refusal::Denied(fault));
        }
        let pooled = pooled || parent.pooled;
        if !pooled {
            self.require_free(slot, issue.reads.saturating_mul(holders.len() as u64))?;
        }
        self.require_leaves(slot, WINDOW * holders.len() as u64, 0)?;
        let model = Cap {
            parent: Some(slot),
            share: parent.share,
            root: parent.root,
            scope: issue
                .scope
                .as_ref()
                .map_or(parent.scope, |scope| self.scopes.intern(call.by, scope)),
            pooled,
            leaves,
            ..Cap::default()
        };
        Ok(Done::Issued(self.issue(call, AuditAction::Delegated, &model, issue.reads, &holders)))
    }

    /// Takes the units from the parent. A root's are new, and a pooled one's ceiling just rises.
    pub fn top_up(&mut self, call: &Call, id: CapId, reads: u64) -> Result<Done, Refusal> {
        let slot = self.live(id, |slot| self.may_revoke(call.by, slot))?;
        if !self.is_issuer_side(call.by, slot) {
            let fault = "only the share's owner or the holder of an ancestor may top up; ask them";
            return Err(Refusal::Denied(fault.into()));
        }
        check_count(reads)?;
        check_count(self.caps[slot].units.granted + reads)?;
        if let Cap { parent: Some(parent), pooled: false, .. } = self.caps[slot] {
            self.require_free(parent, reads)?;
            self.reserve(parent, reads);
        }
        self.caps[slot].units.granted += reads;
        self.caps[slot].units.free += reads;
        self.record(self.row_about(call, AuditAction::ToppedUp, slot, reads));
        self.wake(slot);
        Ok(Done::Ok)
    }

    /// Revokes the capability, and issues one like it for the units that this frees.
    pub fn renew(&mut self, call: &Call, id: CapId) -> Result<Done, Refusal> {
        let slot = self.live(id, |slot| self.may_revoke(call.by, slot))?;
        if !self.is_issuer_side(call.by, slot) && !self.devices[call.by].admin {
            let fault = "a holder cannot renew its own capability; ask its issuer";
            return Err(Refusal::Denied(fault.into()));
        }
        self.require_room_for_capabilities(self.caps[slot].share, 1)?;
        let Cap { parent, holder, share, root, scope, for_mirror, pooled, leaves, .. } =
            self.caps[slot];
        let Cap { subtree, units: before, .. } = self.caps[slot];
        if let Some(parent) = parent {
            self.require_leaves(parent, subtree.outstanding + WINDOW, subtree.worst_leak())?;
        }
        let mut receipt = self.receipt(&[slot]);
        // No parked line is woken in between, so the freed units are still there to reserve.
        receipt.revoked = self.revoke_subtree(call, slot);
        let reads = self.caps[slot].units.returned - before.returned;
        let model =
            Cap { parent, share, root, scope, for_mirror, pooled, leaves, ..Cap::default() };
        let cap = self.issue(call, AuditAction::Renewed, &model, reads, &[holder])[0];
        Ok(Done::Renewed { cap, receipt })
    }

    /// Makes a copy of `model` for each holder. Everything has been checked.
    fn issue(
        &mut self,
        call: &Call,
        action: AuditAction,
        model: &Cap,
        reads: u64,
        holders: &[DeviceRef],
    ) -> Vec<CapId> {
        let count = holders.len() as u64;
        if let Cap { parent: Some(parent), pooled: false, .. } = *model {
            self.reserve(parent, reads * count);
        }
        self.owned_mut(model.share).capabilities += count;
        self.caps.change_lineage(model.parent, |ancestor| ancestor.subtree.live += count);
        let units = Units { granted: reads, free: reads, ..Units::default() };
        let subtree = Subtree { live: 1, ..Subtree::default() };
        let mut ids = Vec::with_capacity(holders.len());
        for &holder in holders {
            let audit_row = self.audit.next_row();
            let slot = self.caps.insert(Cap { holder, units, subtree, audit_row, ..model.clone() });
            self.scopes.hold(model.scope);
            self.scopes.add_user(call.by, model.scope);
            self.record(self.row_about(call, action, slot, reads));
            ids.push(self.caps.id(slot));
        }
        self.collect(holders.len());
        ids
    }

    fn reserve(&mut self, parent: Slot, reads: u64) {
        let units = &mut self.caps[parent].units;
        units.free = units.free.checked_sub(reads).expect("no count is overdrawn");
        units.delegated += reads;
    }

    /// The record of `id`, if `allowed` accepts it and it is not revoked.
    fn live(&self, id: CapId, allowed: impl Fn(Slot) -> bool) -> Result<Slot, Refusal> {
        match self.caps.slot(id)? {
            slot if !allowed(slot) => Err(Refusal::NotYours),
            slot if self.caps[slot].revoked => Err(Refusal::Revoked),
            slot => Ok(slot),
        }
    }

    /// Checks what every issue must satisfy, and finds its holders.
    fn holders(
        &self,
        by: DeviceRef,
        share: ShareId,
        issue: &Issue,
    ) -> Result<Vec<DeviceRef>, Refusal> {
        check_count(issue.reads)?;
        if issue.leaves == Some(0) {
            return Err(Refusal::BadInput("the limit on leaves must be at least 1".into()));
        }
        if issue.to.is_empty() {
            return Err(Refusal::BadInput("name at least one holder".into()));
        }
        if issue.to.len() > HOLDERS_PER_CALL {
            return Err(Refusal::over_limit("holders in one call", HOLDERS_PER_CALL));
        }
        self.require_room_for_capabilities(share, issue.to.len())?;
        issue.scope.iter().try_for_each(|scope| self.scopes.require_room(by, scope))?;
        issue.to.iter().map(|name| self.devices.member(name)).collect()
    }

    /// A mirror may fetch again what it is appointed to hold, but may pass that on to nobody.
    fn is_own_repair(&self, by: DeviceRef, share: ShareId, issue: &Issue) -> bool {
        let scopes = self.shares.appointment(share, by).zip(issue.scope.as_ref());
        scopes.is_some_and(|(appointed, wanted)| appointed.first_outside(wanted).is_none())
            && issue.leaves == Some(1)
            && issue.to == [self.devices[by].name.clone()]
    }

    fn require_free(&self, parent: Slot, asked: u64) -> Result<(), Refusal> {
        let free = self.caps[parent].units.free;
        if asked <= free { Ok(()) } else { Err(Refusal::TooFewLeft { asked, free }) }
    }

    /// Checks the limit on leaves at `parent` and above, for a change in their worst leak.
    fn require_leaves(&self, parent: Slot, added: u64, removed: u64) -> Result<(), Refusal> {
        for slot in self.caps.lineage(parent) {
            let Cap { leaves, subtree, .. } = &self.caps[slot];
            let needed = (subtree.worst_leak() - removed + added).div_ceil(WINDOW);
            if needed > u64::from(*leaves) {
                return Err(Refusal::Denied(format!(
                    "this needs {needed} leaves under {}, whose limit on leaves is {leaves}; \
                     revoke some, or ask for a capability with a higher `--leaves`",
                    self.caps.id(slot)
                )));
            }
        }
        Ok(())
    }
}

fn check_count(reads: u64) -> Result<(), Refusal> {
    if (1..=COUNT).contains(&reads) {
        return Ok(());
    }
    Err(Refusal::BadInput(format!("a count must be from 1 to {COUNT}")))
}
