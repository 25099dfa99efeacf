//! Revocation, its receipt, and the collection of revoked records.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use countdown_model::{CapId, Name};
use countdown_tables::{Found, Slot};

use super::audit::AuditAction;
use super::devices::DeviceRef;
use super::lines::LineRef;
use super::messages::{Done, Holding, PAGE_ROWS, Receipt, Refusal};
use super::{Call, Ledger};

/// Revoked records that are kept, so that their figures can still be shown.
const KEPT_RECORDS: u64 = 100_000;

impl Ledger {
    pub fn revoke(&mut self, call: &Call, id: CapId) -> Result<Done, Refusal> {
        let caps = match self.caps.find(id) {
            Found::At(slot) if self.may_revoke(call.by, slot) => vec![slot],
            Found::At(_) => return Err(Refusal::NotYours),
            Found::Removed => Vec::new(),
            Found::NeverIssued => return Err(Refusal::UnknownCapability),
        };
        Ok(Done::Revoked(self.revoke_all(call, caps)))
    }

    pub fn revoke_holder(&mut self, call: &Call, name: &Name) -> Result<Done, Refusal> {
        let holder = self.devices.named(name)?;
        // An appointment lets a mirror grant itself a repair, so it must end too.
        for share in self.shares.served_by(holder, 0).collect::<Vec<_>>() {
            let owner = self.shares[share].owner;
            if owner != holder && (owner == call.by || self.devices[call.by].admin) {
                self.end_appointment(call, share, holder);
            }
        }
        let held = self.caps.held_by(holder, 0);
        let caps = held.filter(|slot| self.may_revoke(call.by, *slot)).collect();
        Ok(Done::Revoked(self.revoke_all(call, caps)))
    }

    /// Whether `by` holds the capability or an ancestor, owns the share or is an administrator.
    pub fn may_revoke(&self, by: DeviceRef, slot: Slot) -> bool {
        self.caps[slot].holder == by || self.devices[by].admin || self.is_issuer_side(by, slot)
    }

    /// Whether `by` holds an ancestor or owns the share.
    pub fn is_issuer_side(&self, by: DeviceRef, slot: Slot) -> bool {
        self.shares[self.caps[slot].share].owner == by
            || self.caps.lineage(slot).skip(1).any(|ancestor| self.caps[ancestor].holder == by)
    }

    /// Revokes each of `caps` that is still live, with all that is derived from it.
    pub fn revoke_all(&mut self, call: &Call, caps: Vec<Slot>) -> Receipt {
        let tops = self.topmost(caps);
        let revoked = tops.iter().map(|top| self.revoke_subtree(call, *top)).sum();
        // Only now, or units freed by one subtree could go to the next.
        for &top in &tops {
            self.wake(top);
        }
        Receipt { revoked, ..self.receipt(&tops) }
    }

    /// Returns how many capabilities it revoked. Wakes nobody.
    pub fn revoke_subtree(&mut self, call: &Call, top: Slot) -> u64 {
        if self.caps[top].revoked {
            return 0;
        }
        let before = self.caps[top].subtree;
        self.record(self.row_about(call, AuditAction::Revoked, top, before.outstanding));
        // Children first, so that free units climb the whole way in one pass.
        let mut live = self.caps.subtree(top, |cap| !cap.revoked);
        live.reverse();
        for slot in live {
            for index in (0..self.caps[slot].lines.len()).rev() {
                self.turn_away(LineRef { leaf: slot, index });
            }
            let cap = &mut self.caps[slot];
            cap.revoked = true;
            self.scopes.remove_user(cap.scope);
            cap.subtree.live = 0;
            cap.subtree.revoked_outstanding = cap.subtree.outstanding;
            let free = std::mem::take(&mut cap.units.free);
            cap.units.returned += free;
            if let Some(parent) = cap.parent.filter(|_| !cap.pooled) {
                let units = &mut self.caps[parent].units;
                units.delegated -= free;
                units.free += free;
            }
            self.caps.revoked.push_back(slot);
            let (share, in_force) = (self.caps[slot].share, self.caps[slot].in_force());
            self.owned_mut(share).capabilities -= u64::from(!in_force);
        }
        self.caps.change_lineage(self.caps[top].parent, |ancestor| {
            ancestor.subtree.live -= before.live;
            ancestor.subtree.revoked_outstanding += before.outstanding - before.revoked_outstanding;
        });
        before.live
    }

    /// Those of `caps` that are not derived from another of them.
    pub fn topmost(&self, mut caps: Vec<Slot>) -> Vec<Slot> {
        let all: BTreeSet<Slot> = caps.iter().copied().collect();
        caps.retain(|slot| !self.caps.lineage(*slot).skip(1).any(|above| all.contains(&above)));
        caps
    }

    /// What is out on peers under `tops`, none of which may be derived from another.
    pub fn receipt(&self, tops: &[Slot]) -> Receipt {
        let mut held = BTreeMap::<DeviceRef, u64>::new();
        for &top in tops.iter().filter(|top| self.caps[**top].subtree.outstanding > 0) {
            for leaf in self.caps.subtree(top, |cap| cap.subtree.outstanding > 0) {
                for (line, units) in self.caps[leaf].holdings().filter(|(_, units)| *units > 0) {
                    *held.entry(self.runs[line.run].device).or_default() += units;
                }
            }
        }
        let outstanding = held.values().sum();
        let mut held: Vec<_> = held.into_iter().collect();
        held.sort_by_key(|(_, units)| Reverse(*units));
        let held_by = held.into_iter().take(PAGE_ROWS).map(|(peer, units)| {
            let peer = &self.devices[peer];
            Holding { peer: peer.name.clone(), device: peer.key, units }
        });
        Receipt { revoked: 0, outstanding, held_by: held_by.collect() }
    }

    /// Forgets old revoked records, in step with `issued` new ones. Only issuing makes the ledger
    /// grow, so collecting here bounds it and keeps the work out of a revocation's way.
    pub fn collect(&mut self, issued: usize) {
        for _ in 0..2 * issued {
            if self.caps.revoked_count() <= KEPT_RECORDS {
                return;
            }
            let Some(slot) = self.caps.revoked.pop_front() else { return };
            if self.caps[slot].children > 0 || !self.caps[slot].lines.is_empty() {
                self.caps.revoked.push_back(slot);
                continue;
            }
            let cap = self.caps.remove(slot);
            self.audit.close(cap.audit_row, cap.own_served);
            self.scopes.release(cap.scope);
        }
    }
}
