//! Revocation, its receipt, and the collection of revoked records.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use countdown_model::command::{Done, Holding, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::AuditAction;
use countdown_model::refill::Verdict;
use countdown_model::{CapId, Name, Refusal};

use crate::Ledger;
use crate::command::Call;
use crate::devices::DeviceRef;
use crate::lines::LineRef;
use crate::refill::WARMED_TOGETHER;
use crate::table::{Found, Slot};

/// Revoked records that are kept, so that their figures can still be shown.
const KEPT_RECORDS: u64 = 100_000;

impl Ledger {
    pub(crate) fn revoke(&mut self, call: &mut Call, id: CapId) -> Result<Done, Refusal> {
        let caps = match self.caps.find(id) {
            Found::At(slot) if self.may_revoke(call.by, slot) => vec![slot],
            Found::At(_) => return Err(Refusal::NotYours),
            Found::Removed => Vec::new(),
            Found::NeverIssued => return Err(Refusal::UnknownCapability),
        };
        Ok(Done::Revoked(self.revoke_all(call, caps)))
    }

    pub(crate) fn revoke_holder(&mut self, call: &mut Call, name: &Name) -> Result<Done, Refusal> {
        let holder = self.devices.named(name)?;
        // An appointment lets a mirror grant itself a repair, so it must end too.
        for share in self.shares.served_by(holder, 0).collect::<Vec<_>>() {
            let record = &self.shares[share];
            let serves_its_own = record.publisher == holder && record.is_owner(holder);
            if !serves_its_own && (record.is_owner(call.by) || self.devices[call.by].admin) {
                self.end_appointment(call, share, holder);
            }
        }
        let held = self.caps.held_by(holder, 0);
        let caps = held.filter(|slot| self.may_revoke(call.by, *slot)).collect();
        Ok(Done::Revoked(self.revoke_all(call, caps)))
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

    /// Revokes each of `caps` that is still live, with all that is derived from it.
    pub(crate) fn revoke_all(&mut self, call: &mut Call, caps: Vec<Slot>) -> Receipt {
        let tops = self.topmost(caps);
        let revoked = tops.iter().map(|top| self.revoke_subtree(call, *top)).sum();
        // Only now, or units freed by one subtree could go to the next.
        for &top in &tops {
            self.wake(top, &mut call.outbox);
        }
        Receipt { revoked, ..self.receipt(&tops) }
    }

    /// Returns how many capabilities it revoked. Wakes nobody.
    pub(crate) fn revoke_subtree(&mut self, call: &mut Call, top: Slot) -> u64 {
        if self.caps[top].revoked {
            return 0;
        }
        let before = self.caps[top].subtree;
        self.record(self.row_about(call, AuditAction::Revoked, top, before.outstanding));
        // Children first, so that free units climb the whole way in one pass.
        let mut live = self.caps.subtree(top, |cap| !cap.revoked);
        live.reverse();
        for (at, &slot) in live.iter().enumerate() {
            if at % WARMED_TOGETHER == 0 {
                self.warm(live[at..].iter().take(WARMED_TOGETHER).copied());
            }
            for index in (0..self.caps[slot].lines.len()).rev() {
                self.turn_away(LineRef { leaf: slot, index }, Verdict::Revoked, &mut call.outbox);
            }
            let cap = &mut self.caps[slot];
            cap.revoked = true;
            self.scopes.remove_user(cap.scope, cap.may_have_served());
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

    /// Those of `caps` that are not derived from another of them, once each.
    pub(crate) fn topmost(&self, caps: Vec<Slot>) -> Vec<Slot> {
        let all: BTreeSet<Slot> = caps.into_iter().collect();
        let is_top = |slot: &Slot| !self.caps.lineage(*slot).skip(1).any(|up| all.contains(&up));
        all.iter().copied().filter(is_top).collect()
    }

    /// What is out on peers under `tops`, none of which may be derived from another.
    pub(crate) fn receipt(&self, tops: &[Slot]) -> Receipt {
        let mut held = BTreeMap::<DeviceRef, u64>::new();
        for &top in tops.iter().filter(|top| self.caps[**top].subtree.outstanding > 0) {
            for leaf in self.caps.subtree(top, |cap| cap.subtree.outstanding > 0) {
                for line in self.caps[leaf].lines.iter().filter(|line| line.held() > 0) {
                    *held.entry(self.runs[line.run].device).or_default() += line.held();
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
    pub(crate) fn collect(&mut self, issued: usize) {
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
            self.shares.grants.remove(&(cap.share, slot));
            self.close_rows(&cap);
            self.scopes.release(cap.scope);
        }
    }
}
