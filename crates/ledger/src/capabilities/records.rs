//! Makes the records of capabilities once a command is allowed, and collects revoked ones.

use std::collections::BTreeMap;

use countdown_counts::Cap;
use countdown_model::limits::WINDOW;
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Refusal, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

/// Revoked records that are kept, so that their figures can still be shown.
const KEPT_RECORDS: u64 = 100_000;

impl Ledger {
    /// Makes a copy of `model` for each holder. Everything has been checked.
    pub(crate) fn issue(
        &mut self,
        call: &Call,
        action: AuditAction,
        model: &Cap,
        reads: u64,
        holders: &[DeviceRef],
    ) -> Vec<CapId> {
        let ids = self.make_records(call, action, model, reads, holders);
        self.give_units(&ids, reads);
        ids
    }

    /// Issues a capability like one that has just been revoked.
    pub(crate) fn issue_again(&mut self, call: &Call, slot: Slot, reads: u64) -> CapId {
        let Cap { parent, holder, share, root, scope, for_mirror, pooled, leaves, .. } =
            self.caps[slot];
        let published_unix_ms = self.caps[slot].published_unix_ms;
        let model = Cap {
            parent,
            share,
            root,
            scope,
            published_unix_ms,
            for_mirror,
            pooled,
            leaves,
            ..Cap::default()
        };
        let (old, issuer) = (self.caps.id(slot), self.issuers.of(slot));
        let id = self.insert_records(call, AuditAction::Renewed, &model, reads, &[holder])[0];
        if let (Some(issuer), Ok(new)) = (issuer, self.caps.slot(id)) {
            self.set_issuer(new, Some(issuer));
        }
        let new = self.caps.slot(id).expect("it was just made");
        self.hand_on_top_ups(share, slot, Some(new));
        if !self.replays_format9() {
            self.topped_up_to.0.insert(new, self.count_when_full(slot));
        }
        self.hand_on_bars(slot, new);
        if let Some(&windows) = self.allowed_windows.0.get(&slot) {
            self.allowed_windows.0.insert(new, windows);
        }
        // Linked first, so that the old record is not collected as one that nothing replaced.
        self.renewals.add(old, id, call.by);
        self.links.hand_on(old, id);
        self.collect(1);
        self.give_units(&[id], reads);
        id
    }

    /// They have no units yet. `reads` is for their audit rows.
    pub(crate) fn make_records(
        &mut self,
        call: &Call,
        action: AuditAction,
        model: &Cap,
        reads: u64,
        holders: &[DeviceRef],
    ) -> Vec<CapId> {
        let ids = self.insert_records(call, action, model, reads, holders);
        self.collect(holders.len());
        ids
    }

    fn insert_records(
        &mut self,
        call: &Call,
        action: AuditAction,
        model: &Cap,
        reads: u64,
        holders: &[DeviceRef],
    ) -> Vec<CapId> {
        let count = holders.len() as u64;
        self.charge_capabilities(model.share, count);
        let mut ids = Vec::with_capacity(holders.len());
        for &holder in holders {
            let audit_row = self.audit.next_row();
            let slot = self.caps.insert(Cap { holder, audit_row, ..model.clone() });
            if model.parent.is_none() {
                self.shares.grants.insert((model.share, slot));
                self.set_issuer(slot, Some(call.by));
            }
            self.note_leaf(slot);
            self.scopes.hold(model.scope);
            self.scopes.add_user(call.by, model.scope);
            self.record(self.row_about(call, action, slot, reads));
            ids.push(self.caps.id(slot));
        }
        ids
    }

    pub(crate) fn give_units(&mut self, ids: &[CapId], reads: u64) {
        for id in ids {
            let slot = self.caps.slot(*id).expect("it is live");
            self.caps.add_units(slot, reads);
        }
    }

    /// Checks the limit on leaves at `parent` and above, for a change in their worst leak.
    pub(crate) fn require_leaves(
        &self,
        parent: Slot,
        added: u64,
        removed: u64,
    ) -> Result<(), Refusal> {
        let promised = self.promised_leaves();
        for slot in self.caps.lineage(parent) {
            let (leaves, subtree) = (self.most_leaves(slot), self.caps[slot].subtree());
            let leak = subtree.worst_leak() + added - removed - self.inherited_under(slot);
            let needed = leak.div_ceil(WINDOW) + promised.get(&slot).unwrap_or(&0);
            if needed > leaves {
                // Formats 3 and 4 keep a refusal's words in the state.
                let advice = match self.replays_format4() {
                    true => "ask for a capability with a higher `--leaves`",
                    false => "ask its issuer for `countdown top-up --leaves`",
                };
                return Err(Refusal::Denied(format!(
                    "this needs {needed} leaves under {}, whose limit on leaves is {leaves}; \
                     revoke some, or {advice}",
                    self.caps.id(slot)
                )));
            }
        }
        Ok(())
    }

    /// The records that delegations under way have yet to make, under each capability. They count
    /// against its limit on leaves, or two delegations could undo each other again and again.
    fn promised_leaves(&self) -> BTreeMap<Slot, u64> {
        let mut promised = BTreeMap::new();
        for issue in self.bulk_issues.0.iter().filter(|_| !self.replays_format5()) {
            let goes_on = |_: &Slot| {
                issue
                    .made
                    .iter()
                    .any(|id| self.caps.slot(*id).is_ok_and(|it| !self.caps.is_revoked(it)))
            };
            let Some(parent) = issue.model.parent.filter(goes_on) else { continue };
            let left = (issue.holders.len() - issue.made.len()) as u64;
            self.caps.lineage(parent).for_each(|slot| *promised.entry(slot).or_default() += left);
        }
        promised
    }

    pub(crate) fn require_room_to_renew(&self, slot: Slot) -> Result<(), Refusal> {
        let subtree = self.caps[slot].subtree();
        self.caps[slot].parent.map_or(Ok(()), |parent| {
            self.require_leaves(
                parent,
                subtree.outstanding + WINDOW,
                subtree.worst_leak() - self.inherited_window(slot),
            )
        })
    }

    /// Forgets old revoked records, in step with `issued` new ones. Only issuing makes the ledger
    /// grow, so collecting here bounds it and keeps the work out of a revocation's way.
    pub(crate) fn collect(&mut self, issued: usize) {
        for _ in 0..2 * issued {
            if self.caps.revoked_count() <= KEPT_RECORDS {
                return;
            }
            let Some(slot) = self.caps.revoked.pop_front() else { return };
            let stands = !self.replays_format5() && self.standing_for(slot).is_some();
            let cap = &self.caps[slot];
            if cap.children > 0 || cap.window() > 0 || cap.credit().is_some() || stands {
                self.caps.revoked.push_back(slot);
                continue;
            }
            if !self.replays_format4() {
                self.keep_usage(slot);
            }
            self.set_issuer(slot, None);
            self.unpair(slot);
            self.forget_windows(slot);
            self.topped_up_to.0.remove(&slot);
            let (id, cap) = (self.caps.id(slot), self.caps.remove(slot));
            self.shares.grants.remove(&(cap.share, slot));
            self.forget_renewals(id);
            self.forget_leaves(slot, &cap);
            self.hand_on_top_ups(cap.share, slot, None);
            self.issued_by_request.forget(slot);
            self.following.forget(slot);
            self.links.forget(id);
            self.close_rows(id, &cap);
            self.scopes.release(cap.scope);
        }
    }

    /// Forgets what was added to `old`. A renewal hands that on to `new`, with the free units.
    fn hand_on_top_ups(&mut self, share: ShareId, old: Slot, new: Option<Slot>) {
        for (giver, top_up) in self.top_ups.take(share, old) {
            if let Some(new) = new {
                *self.top_ups.entry(giver, share, new) = top_up;
            }
            self.added_leaves.hand_on(old, giver, new);
            self.added_windows.hand_on(old, giver, new);
        }
    }
}
