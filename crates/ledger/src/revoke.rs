//! Revocation, and the collection of revoked records.

use countdown_counts::{Authority, Cap, Selection, Source};
use countdown_model::command::{Done, Receipt};
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Name, Refusal};
use countdown_tables::{DeviceRef, Found, Slot};

use crate::Ledger;
use crate::command::Call;
use crate::steps::Effects;
use crate::sweep::RECORDS_PER_ROW;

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
        for share in Vec::from_iter(self.format5.on_demand.served_by(holder, 0)) {
            if self.shares[share].is_owner(call.by) || self.devices[call.by].admin {
                self.end_on_demand(call, share, holder);
            }
        }
        let owned = self.shares.owned_by(call.by, 0).collect();
        let limit = (!self.devices[call.by].admin).then_some(Authority { device: call.by, owned });
        let selection = Selection { holder: Some(holder), limit, ..self.selection(Vec::new()) };
        Ok(Done::Revoked(self.revoke_selected(call, selection)))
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
        self.revoke_selected(call, self.selection(caps))
    }

    pub(crate) fn selection(&self, mut listed: Vec<Slot>) -> Selection {
        listed.sort_unstable();
        listed.dedup();
        Selection { before_row: self.audit.next_row(), listed, ..Selection::default() }
    }

    /// Every revocation comes through here. One that is too large for an entry starts a sweep.
    pub(crate) fn revoke_selected(&mut self, call: &mut Call, selection: Selection) -> Receipt {
        self.cancel_renewals(&selection);
        if !self.fits_one_entry(&selection) {
            return self.revoke_by_sweep(call, selection, None);
        }
        let candidates = self.candidates(&selection, Default::default());
        let tops = candidates.filter(|(source, slot)| selection.is_top(&self.caps, *source, *slot));
        let mut tops: Vec<_> = tops.map(|(_, slot)| slot).collect();
        tops.sort_unstable();
        let revoked = tops.iter().map(|top| self.revoke_subtree(call, *top).0).sum();
        Receipt { revoked, ..self.receipt(&self.busy_leaves_of(&selection)) }
    }

    pub(crate) fn fits_one_entry(&self, selection: &Selection) -> bool {
        let slots = || self.candidates(selection, Default::default()).map(|(_, slot)| slot);
        let is_live = |cap: &Cap| !cap.is_revoked();
        let start = |slot| selection.names(&self.caps, slot) && !self.caps.is_revoked(slot);
        // Each top gets an audit row.
        slots().nth(self.slice().div_ceil(RECORDS_PER_ROW)).is_none()
            && self.caps.search(slots(), start, is_live, self.slice()).is_some()
    }

    /// Does at once all that the promises and the receipt need, and leaves the rest to a sweep.
    pub(crate) fn revoke_by_sweep(
        &mut self,
        call: &mut Call,
        selection: Selection,
        renews: Option<Slot>,
    ) -> Receipt {
        let leaves = self.busy_leaves_of(&selection);
        leaves.iter().for_each(|leaf| self.return_credit(*leaf, call.effects));
        call.effects.revoked.extend(leaves.iter().filter(|leaf| !self.caps.is_revoked(**leaf)));
        Receipt { revoked: self.start_sweep(call, selection, renews), ..self.receipt(&leaves) }
    }

    /// Returns what [`Self::mark_revoked`] does.
    pub(crate) fn revoke_subtree(&mut self, call: &mut Call, top: Slot) -> (u64, u64) {
        if self.caps.is_revoked(top) {
            return (0, 0);
        }
        self.return_credit_under(top, call.effects);
        let outstanding = self.caps[top].subtree().outstanding;
        self.record(self.row_about(call, AuditAction::Revoked, top, outstanding));
        self.mark_revoked(call, top)
    }

    /// Returns how many records it marked, and how many free units left `top`.
    pub(crate) fn mark_revoked(&mut self, call: &mut Call, top: Slot) -> (u64, u64) {
        let returned = self.caps[top].units().returned;
        // Lines behind a fence were told when it went up.
        let was_fenced = self.caps.is_revoked(top);
        let revoked = self.caps.revoke_tree(top);
        for &slot in &revoked {
            // Credit of no units is not outstanding, so no search for busy leaves has found it.
            self.return_credit(slot, call.effects);
            self.freeze(slot);
            let cap = &self.caps[slot];
            let (share, in_force) = (cap.share, cap.in_force());
            self.scopes.remove_user(cap.scope, cap.may_have_served());
            self.caps.note_revoked(slot);
            self.discharge_capabilities(share, u64::from(!in_force));
        }
        call.effects.freed.push(top);
        call.effects.marked += revoked.len() as u64;
        call.effects.revoked.extend(revoked.iter().filter(|_| !was_fenced));
        (revoked.len() as u64, self.caps[top].units().returned - returned)
    }

    /// The leader that logs a revocation advances no more under it, so its credit leaks nothing.
    pub(crate) fn return_credit_under(&mut self, top: Slot, effects: &mut Effects) {
        for leaf in [top].into_iter().chain(self.busy_leaves_under(top)) {
            self.return_credit(leaf, effects);
        }
    }

    /// All that `selection` may name, from `first` on.
    pub(crate) fn candidates(
        &self,
        selection: &Selection,
        first: (Source, Slot),
    ) -> impl Iterator<Item = (Source, Slot)> {
        // The slot at which a source begins, unless it is wholly behind.
        let from = move |source| match first {
            (current, slot) if current == source => Some(slot),
            (current, _) => (current < source).then_some(0),
        };
        let listed = from(Source::Listed).into_iter().flat_map(|first| {
            let rest = &selection.listed[selection.listed.partition_point(|slot| *slot < first)..];
            rest.iter().map(|slot| (Source::Listed, *slot))
        });
        let held = selection.holder.zip(from(Source::Holder)).into_iter();
        let held = held.flat_map(|(holder, first)| self.caps.held_by(holder, first));
        let done = selection.shares.partition_point(|share| Source::Share(*share) < first.0);
        let granted = selection.shares[done..].iter().flat_map(move |&share| {
            let first = from(Source::Share(share)).unwrap_or_default();
            self.shares.grants_of(share, first).map(move |slot| (Source::Share(share), slot))
        });
        let issued = selection.granted.iter().enumerate().flat_map(move |(at, grants)| {
            let rest =
                from(Source::Granted(at)).into_iter().flat_map(|first| grants.range(first..));
            rest.map(move |slot| (Source::Granted(at), *slot))
        });
        listed.chain(held.map(|slot| (Source::Holder, slot))).chain(granted).chain(issued)
    }

    pub(crate) fn busy_leaves_of(&self, selection: &Selection) -> Vec<Slot> {
        let slots = self.candidates(selection, Default::default()).map(|(_, slot)| slot);
        self.busy_leaves(slots, |slot| selection.names(&self.caps, slot))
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
            let (id, cap) = (self.caps.id(slot), self.caps.remove(slot));
            self.shares.grants.remove(&(cap.share, slot));
            self.added.issuers.forget(slot);
            self.added.following.forget(slot);
            self.close_rows(id, &cap);
            self.scopes.release(cap.scope);
        }
    }
}
