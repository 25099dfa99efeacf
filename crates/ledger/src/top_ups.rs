//! Takes back the reads that an owner added to capabilities of others, when its role ends.
//!
//! A count that still has them all, free or on peers, just loses them. Any other has spent or passed on
//! some, so it has nothing left that another gave it, and is revoked.

use std::cmp::Reverse;

use countdown_catalogue::audit::Row;
use countdown_catalogue::pages::page;
use countdown_catalogue::top_ups::TopUp;
use countdown_counts::{Cap, Selection};
use countdown_model::ShareId;
use countdown_model::oversight::TopUpView;
use countdown_model::query::{AuditAction, Page};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

/// One ending lowers as many counts as this many slices have records, and revokes the others.
const SLICES_LOWERED: usize = 16;

impl Ledger {
    /// Nothing is kept if the capability ends with `by` in any case.
    pub(crate) fn note_top_up(&mut self, by: DeviceRef, slot: Slot, reads: u64) {
        let mut above = self.caps.lineage(slot).skip(1);
        let grant = self.caps.lineage(slot).last().unwrap_or(slot);
        if !above.any(|it| self.caps[it].holder == by) && self.issuers.of(grant) != Some(by) {
            let known = self.top_ups.entry(by, self.caps[slot].share, slot);
            known.reads = known.reads.saturating_add(reads);
        }
    }

    /// A renewal hands on the free units, and so what was added to them.
    pub(crate) fn hand_on_top_ups(&mut self, old: Slot, new: Slot) {
        let share = self.caps[old].share;
        for (giver, top_up) in self.top_ups.take(share, old) {
            *self.top_ups.entry(giver, share, new) = top_up;
        }
    }

    /// Ends what `device` answers for of the capabilities that `ends` accepts, in one share or in all.
    /// Adds those that must be revoked to `lapsed`. Returns how many it looked at.
    pub(crate) fn take_back_top_ups(
        &mut self,
        call: &mut Call,
        (device, share): (DeviceRef, Option<ShareId>),
        ends: impl Fn(&Cap) -> bool,
        lapsed: &mut Selection,
    ) -> usize {
        let mut all = Vec::from_iter(self.top_ups_of(device, share));
        let looked_at = all.len();
        all.retain(|(_, slot, _)| ends(&self.caps[*slot]));
        // So that a repeat tells what is still out.
        lapsed.listed.extend(all.iter().filter(|it| it.2.has_revoked).map(|it| it.1));
        all.retain(|(_, slot, top_up)| top_up.reads > 0 && self.is_live_or_renewing(*slot));
        // Children first, as their units go back to their parents.
        all.sort_by_key(|(_, slot, _)| Reverse(self.caps[*slot].audit_row));
        for (at, (giver, slot, TopUp { reads, .. })) in all.into_iter().enumerate() {
            let is_lowered =
                at < SLICES_LOWERED * self.slice() && self.lower_count(slot, giver, reads);
            let known = self.top_ups.entry(giver, self.caps[slot].share, slot);
            if is_lowered {
                (known.reads, known.taken_back) = (0, known.taken_back.saturating_add(reads));
                self.on_taken_back(call, slot, reads);
            } else {
                known.has_revoked = true;
                lapsed.listed.push(slot);
            }
        }
        looked_at
    }

    fn on_taken_back(&mut self, call: &mut Call, slot: Slot, reads: u64) {
        self.record(self.row_about(call, AuditAction::TakenBack, slot, reads));
        call.effects.freed.extend(self.caps.lineage(slot).take(2));
        if self.debts.of(slot) > 0 {
            for leaf in self.pool(slot) {
                self.return_credit(leaf, call.effects);
                call.effects.recalled.push(leaf);
            }
        }
    }

    /// The leaves whose windows may hold reads that `device` answered for, and that were taken back.
    pub(crate) fn leaves_that_owe(
        &self,
        device: DeviceRef,
        is_wanted: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let is_its =
            |giver: &DeviceRef| *giver == device || self.issuers.answering_for(*giver) == device;
        let debts = self.debts.all().filter(|(_, debt)| debt.givers.iter().any(is_its));
        let counts = Vec::from_iter(debts.map(|(slot, _)| slot).filter(|slot| is_wanted(*slot)));
        let owes = |slot| counts.binary_search(&slot).is_ok();
        let mut leaves = self.busy_leaves(counts.iter().copied(), owes);
        // A reserved child draws on a count only by a debt of its own.
        leaves.retain(|leaf| {
            let mut way = self.caps.lineage(*leaf).scan(true, |is_open, slot| {
                let is_on_way = *is_open;
                *is_open = self.caps[slot].pooled || self.debts.of(slot) > 0;
                is_on_way.then_some(slot)
            });
            way.any(owes)
        });
        leaves
    }

    /// Those that `device` answers for and `by` may know of, but for capabilities that ended otherwise.
    pub(crate) fn top_ups_page(
        &self,
        by: DeviceRef,
        device: DeviceRef,
        cursor: u64,
    ) -> Page<TopUpView> {
        let all = (0..).zip(self.top_ups_of(device, None)).skip(cursor as usize);
        let shown = all.filter(|(_, (_, slot, top_up))| {
            (by == device || self.may_revoke(by, *slot))
                && (top_up.has_revoked || !self.caps.is_revoked(*slot))
        });
        page(shown.map(|(at, (_, slot, TopUp { reads, taken_back, has_revoked }))| {
            let view = TopUpView {
                id: self.caps.id(slot),
                holder: self.devices[self.caps[slot].holder].name.clone(),
                share: self.shares[self.caps[slot].share].name.clone(),
                reads,
                taken_back,
                revoked: has_revoked,
            };
            (at, view)
        }))
    }

    fn top_ups_of(
        &self,
        device: DeviceRef,
        share: Option<ShareId>,
    ) -> impl Iterator<Item = (DeviceRef, Slot, TopUp)> {
        self.issuers.answered_for_by(device).into_iter().flat_map(move |giver| {
            self.top_ups.of(giver, share).map(move |(slot, top_up)| (giver, slot, top_up))
        })
    }

    /// Earlier formats kept top-ups only in the audit trail. Call it once renewals are indexed.
    pub(crate) fn index_top_ups(&mut self) {
        let rows = self.audit.rows_from(0).filter(|(_, row)| row.action == AuditAction::ToppedUp);
        let current = |(_, Row { by, cap, units, .. }): (u64, &Row)| {
            Some((*by, self.last_replacement(cap.as_ref()?.0)?, *units))
        };
        for (by, slot, reads) in Vec::from_iter(rows.filter_map(current)) {
            self.note_top_up(by, slot, reads);
        }
    }

    pub(crate) fn top_ups_are_sound(&self) -> bool {
        let mut all = self.top_ups.capabilities();
        all.all(|(share, slot)| self.caps.get(slot).is_some_and(|cap| cap.share == share))
    }
}
