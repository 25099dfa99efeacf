//! Revocation, its receipt, and the collection of revoked records.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use countdown_model::command::{Done, Holding, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Name, Refusal};

use crate::Ledger;
use crate::command::Call;
use crate::credit;
use crate::devices::DeviceRef;
use crate::steps::Effects;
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
        Receipt { revoked, ..self.receipt(&tops) }
    }

    /// Returns how many capabilities it revoked.
    pub(crate) fn revoke_subtree(&mut self, call: &mut Call, top: Slot) -> u64 {
        if self.caps[top].is_revoked() {
            return 0;
        }
        self.return_credit_under(top, call.effects);
        let outstanding = self.caps[top].subtree().outstanding;
        self.record(self.row_about(call, AuditAction::Revoked, top, outstanding));
        let revoked = self.caps.revoke_tree(top);
        for &slot in &revoked {
            // Credit of no units is not outstanding, so the search above passed it by.
            self.return_credit(slot, call.effects);
            let cap = &self.caps[slot];
            let (share, in_force) = (cap.share, cap.in_force());
            self.scopes.remove_user(cap.scope, cap.may_have_served());
            self.caps.revoked.push_back(slot);
            self.owned_mut(share).capabilities -= u64::from(!in_force);
        }
        call.effects.freed.push(top);
        call.effects.revoked.extend(&revoked);
        revoked.len() as u64
    }

    /// The leader that logs a revocation advances no more under it, so its credit leaks nothing.
    pub(crate) fn return_credit_under(&mut self, top: Slot, effects: &mut Effects) {
        for leaf in self.caps.subtree(top, |cap| cap.subtree().outstanding > 0) {
            self.return_credit(leaf, effects);
        }
    }

    /// Those of `caps` that are not derived from another of them, once each.
    pub(crate) fn topmost(&self, caps: Vec<Slot>) -> Vec<Slot> {
        let all: BTreeSet<Slot> = caps.into_iter().collect();
        let is_top = |slot: &Slot| !self.caps.lineage(*slot).skip(1).any(|up| all.contains(&up));
        all.iter().copied().filter(is_top).collect()
    }

    /// What is out on peers under `tops`, none of which may be derived from another.
    pub(crate) fn receipt(&self, tops: &[Slot]) -> Receipt {
        let (mut held, mut orphaned) = (BTreeMap::<DeviceRef, u64>::new(), BTreeMap::new());
        for &top in tops.iter().filter(|top| self.caps[**top].subtree().outstanding > 0) {
            for leaf in self.caps.subtree(top, |cap| cap.subtree().outstanding > 0) {
                let cap = &self.caps[leaf];
                for line in cap.lines() {
                    *held.entry(self.runs[line.run].device).or_default() += line.totals.held();
                }
                if let Some(credit) = cap.credit().filter(|credit| credit.epoch < self.epoch()) {
                    *orphaned.entry((cap.share, credit.epoch)).or_default() += credit.units;
                }
            }
        }
        // Any run that has yet to make its claims may have any of an earlier leader's credit.
        for ((share, epoch), units) in
            orphaned.into_iter().filter(|(_, units): &(_, u64)| *units > 0)
        {
            for run in credit::within(&self.credits.enrolled, share, epoch) {
                *held.entry(self.runs[run].device).or_default() += units;
            }
        }
        let outstanding = tops.iter().map(|top| self.caps[*top].subtree().outstanding).sum();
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
            let cap = &self.caps[slot];
            if cap.children > 0 || cap.window() > 0 || cap.credit().is_some() {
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
