//! Takes back the reads, leaves and windows that an owner added to capabilities of others, when its role ends.
//!
//! A capability that still has them all unused, with the reads free or on peers, just loses them. Any
//! other has used up what the others gave it, and is revoked. So is one whose peers turn out to have
//! served the reads: see [`crate::capabilities::overdrafts`].

use std::cmp::Reverse;
use std::collections::BTreeSet;

use countdown_catalogue::audit::Row;
use countdown_catalogue::pages::page;
use countdown_catalogue::top_ups::TopUp;
use countdown_counts::Cap;
use countdown_model::ShareId;
use countdown_model::oversight::TopUpView;
use countdown_model::query::{AuditAction, Page};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::capabilities::reach::Reach;
use crate::state::Ledger;

/// One ending lowers as many counts as this many slices have records, and revokes the others.
const SLICES_LOWERED: usize = 16;

impl Ledger {
    pub(crate) fn note_top_up(&mut self, by: DeviceRef, slot: Slot, reads: u64, leaves: u32) {
        if self.may_outlast(slot, by) {
            let known = self.top_ups.entry(by, self.caps[slot].share, slot);
            known.reads = known.reads.saturating_add(reads);
            self.added_leaves.add(slot, by, leaves);
        }
    }

    pub(crate) fn note_added_windows(&mut self, by: DeviceRef, slot: Slot, windows: u32) {
        if self.may_outlast(slot, by) && !self.replays_format9() {
            self.note_top_up(by, slot, 0, 0);
            self.added_windows.add(slot, by, windows);
        }
    }

    /// What `by` adds to a capability that ends with it in any case needs no record.
    fn may_outlast(&self, slot: Slot, by: DeviceRef) -> bool {
        let mut above = self.caps.lineage(slot).skip(1);
        let grant = self.caps.lineage(slot).last().unwrap_or(slot);
        // A pinned grant outlasts its issuer's ownership, and so does what was delegated back to the issuer.
        let holder = self.caps[slot].holder;
        let may_be_its = slot != grant && (holder == by || self.teams.is_team(holder));
        let outlasts =
            self.issuers.of(grant) != Some(by) || (may_be_its && !self.replays_format7());
        !above.any(|it| self.caps[it].holder == by) && outlasts
    }

    /// Ends what `device` answers for of the capabilities that `ends` accepts, in one share or in all.
    /// Adds those that must be revoked to `lapsed`. Returns how many it looked at.
    pub(crate) fn take_back_top_ups(
        &mut self,
        call: &mut Call,
        (device, share): (DeviceRef, Option<ShareId>),
        ends: impl Fn(&Cap) -> bool,
        lapsed: &mut Reach,
    ) -> usize {
        let mut all = Vec::from_iter(self.top_ups_of(device, share));
        let looked_at = all.len();
        all.retain(|(_, slot, _)| ends(&self.caps[*slot]));
        for &(giver, slot, _) in &all {
            lapsed.listed.extend(self.take_back_windows(slot, giver));
        }
        // So that a repeat tells what is still out.
        lapsed.listed.extend(all.iter().filter(|it| it.2.has_revoked).map(|it| it.1));
        if !self.replays_format7() {
            lapsed.lowered.extend(all.iter().map(|it| it.1));
            // Peers may hold such reads under a capability that an earlier command has revoked.
            let ended = all.iter().filter(|it| it.2.reads > 0 && !self.is_live_or_renewing(it.1));
            let ended = self.with_forerunners(ended.map(|it| it.1).collect());
            lapsed.listed.extend(ended.into_iter().filter(|it| self.caps[*it].in_force()));
        }
        all.retain(|&(giver, slot, top_up)| {
            (top_up.reads > 0 || self.leaves_added(slot, giver) > 0)
                && self.is_live_or_renewing(slot)
        });
        // Children first, as their units go back to their parents.
        all.sort_by_key(|(_, slot, _)| Reverse(self.caps[*slot].audit_row));
        for (at, (giver, slot, TopUp { reads, .. })) in all.into_iter().enumerate() {
            let is_lowered = at < SLICES_LOWERED * self.slice()
                && self.has_spare_leaves(slot, self.leaves_added(slot, giver))
                && (reads == 0 || self.lower_count(slot, giver, reads));
            let known = self.top_ups.entry(giver, self.caps[slot].share, slot);
            if !is_lowered {
                known.has_revoked = true;
                lapsed.listed.push(slot);
                continue;
            }
            if reads > 0 {
                (known.reads, known.taken_back) = (0, known.taken_back.saturating_add(reads));
                self.on_taken_back(call, slot, reads);
            }
            self.take_back_leaves(call, slot, giver);
        }
        looked_at
    }

    /// The capabilities of `share` that still have reads or leaves for which `device` answers.
    pub(crate) fn standing_top_ups(&self, device: DeviceRef, share: ShareId) -> BTreeSet<Slot> {
        let all = self.top_ups_of(device, Some(share));
        let left =
            all.filter(|&(giver, slot, it)| it.reads > 0 || self.leaves_added(slot, giver) > 0);
        left.map(|(_, slot, _)| slot).collect()
    }

    /// Format 6 let them stay.
    fn leaves_added(&self, slot: Slot, giver: DeviceRef) -> u32 {
        if self.replays_format6() { 0 } else { self.added_leaves.of(slot, giver).added }
    }

    fn has_spare_leaves(&self, slot: Slot, leaves: u32) -> bool {
        self.leaves_in_use(slot).max(1) + u64::from(leaves) <= self.caps[slot].leaves.into()
    }

    /// A child's higher limit may stay, since a new leaf must fit under every ancestor's.
    fn take_back_leaves(&mut self, call: &Call, slot: Slot, giver: DeviceRef) {
        let leaves = self.leaves_added(slot, giver);
        if leaves > 0 {
            self.caps.lower_limit_on_leaves(slot, leaves);
            self.added_leaves.take_back(slot, giver);
            self.record(self.row_about(call, AuditAction::LeavesTakenBack, slot, leaves.into()));
        }
    }

    /// Returns the windows that must be revoked: the open ones that are no longer allowed, and for a
    /// repeat's sake those that have units out from before.
    fn take_back_windows(&mut self, slot: Slot, giver: DeviceRef) -> Vec<Slot> {
        if !self.added_windows.0.contains_key(&(slot, giver)) {
            return Vec::new();
        }
        let allowed = self.windows_allowed(slot) - self.added_windows.take_back(slot, giver);
        self.allowed_windows.0.insert(slot, allowed);
        let members = self.caps.children(slot, 0).filter(|it| self.drawn_from(*it).is_some());
        members.chain([slot]).flat_map(|leaf| self.windows_beyond(leaf, allowed)).collect()
    }

    fn on_taken_back(&mut self, call: &mut Call, slot: Slot, reads: u64) {
        if let Some(full) = self.topped_up_to.0.get(&slot).filter(|_| !self.replays_format9()) {
            self.topped_up_to.0.insert(slot, full.saturating_sub(reads));
        }
        self.record(self.row_about(call, AuditAction::TakenBack, slot, reads));
        call.effects.freed.extend(self.caps.lineage(slot).take(2));
        if self.debts.of(slot) > 0 {
            if !self.replays_format7() {
                self.overdrafts.causes.insert(slot, call.cause());
            }
            let leaves = self.pool(slot);
            for &leaf in &leaves {
                self.return_credit(leaf, call.effects);
                self.stop_lines(leaf, call.effects);
                call.effects.recalled.push(leaf);
            }
            // What a stopped line seems to hold may have been served, so this debt must not count on it.
            let leaves =
                if self.replays_format7() { leaves } else { self.leaves_owing(vec![slot]) };
            if leaves.iter().any(|leaf| self.has_stopped_line(*leaf)) {
                self.pay_first(slot);
            }
        }
    }

    /// Those that `device` answers for and `by` may know of, but for capabilities that ended otherwise.
    pub(crate) fn top_ups_page(
        &self,
        by: DeviceRef,
        device: DeviceRef,
        cursor: u64,
    ) -> Page<TopUpView> {
        // Each has two places, the second for its windows.
        let all = (0..).step_by(2).zip(self.top_ups_of(device, None)).skip(cursor as usize / 2);
        let shown = all.filter(|(_, (_, slot, top_up))| {
            (by == device || self.may_revoke(by, *slot))
                && (top_up.has_revoked || !self.caps.is_revoked(*slot))
        });
        let rows =
            shown.flat_map(|(at, (giver, slot, TopUp { reads, taken_back, has_revoked }))| {
                let leaves = self.added_leaves.of(slot, giver);
                let view = TopUpView {
                    id: self.caps.id(slot),
                    holder: self.devices[self.caps[slot].holder].name.clone(),
                    share: self.shares[self.caps[slot].share].name.clone(),
                    reads,
                    taken_back,
                    owed: self.debts.of(slot).min(taken_back),
                    leaves: leaves.added,
                    leaves_taken_back: leaves.taken_back,
                    revoked: has_revoked,
                };
                let bare = TopUpView {
                    reads: 0,
                    taken_back: 0,
                    owed: 0,
                    leaves: 0,
                    leaves_taken_back: 0,
                    revoked: false,
                    ..view.clone()
                };
                let has_lost_windows = self.added_windows.of(slot, giver).taken_back > 0;
                [(view != bare).then_some((at, view)), has_lost_windows.then_some((at + 1, bare))]
            });
        page(rows.flatten().filter(|(at, _)| *at >= cursor))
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
        for (by, slot, reads) in self.additions_in_trail(AuditAction::ToppedUp) {
            self.note_top_up(by, slot, reads, 0);
        }
    }

    /// So did format 6 for added leaves.
    pub(crate) fn index_added_leaves(&mut self) {
        for (by, slot, leaves) in self.additions_in_trail(AuditAction::LeavesAdded) {
            self.note_top_up(by, slot, 0, leaves as u32);
        }
    }

    /// And format 9 for added windows.
    pub(crate) fn index_added_windows(&mut self) {
        for (by, slot, windows) in self.additions_in_trail(AuditAction::WindowsAdded) {
            // A command that named a capability twice has one row for it, so the sum is never too large.
            self.note_added_windows(by, slot, windows as u32);
        }
    }

    /// Format 7 recorded nothing that an issuer added under its own grant.
    pub(crate) fn index_issuers_top_ups(&mut self) {
        for (action, is_reads) in [(AuditAction::ToppedUp, true), (AuditAction::LeavesAdded, false)]
        {
            for (by, slot, added) in self.additions_in_trail(action) {
                let grant = self.caps.lineage(slot).last().unwrap_or(slot);
                if self.issuers.of(grant) == Some(by) {
                    let (reads, leaves) = if is_reads { (added, 0) } else { (0, added as u32) };
                    self.note_top_up(by, slot, reads, leaves);
                }
            }
        }
    }

    /// Such a top-up is lost if its row had left the trail. The row of its giver's grant went first.
    pub(crate) fn index_unrecorded_top_ups(&mut self) {
        let has_left =
            |row| self.audit.row(row).is_none() || self.audit.pending.contains(&(row, row));
        let is_suspect = |(slot, cap): &(Slot, &Cap)| {
            let grant = self.caps.lineage(*slot).last().unwrap_or(*slot);
            let is_its = |issuer| self.issuers.answering_for(issuer) == cap.holder;
            grant != *slot
                && self.drawn_from(*slot).is_none()
                && (self.teams.is_team(cap.holder) || self.issuers.of(grant).is_some_and(is_its))
                && has_left(self.first_issue(grant))
        };
        if self.has_lost_rows() {
            let suspects = self.caps.records().filter(is_suspect);
            self.unrecorded_top_ups =
                suspects.map(|(slot, _)| self.renewals.place(self.caps.id(slot)).0).collect();
        }
    }

    /// Whether `device` may have added to `slot` what nothing records.
    pub(crate) fn may_hide_top_up(&self, slot: Slot, device: DeviceRef) -> bool {
        let issuer = || self.issuers.of(self.caps.lineage(slot).last()?);
        !self.unrecorded_top_ups.is_empty()
            && !self.replays_format8()
            && self.unrecorded_top_ups.contains(&self.renewals.place(self.caps.id(slot)).0)
            && issuer().is_some_and(|it| self.issuers.answering_for(it) == device)
    }

    /// The amount is not known, so each such capability of `device` must be revoked.
    pub(crate) fn doubt_unrecorded_top_ups(&mut self, device: DeviceRef, share: ShareId) {
        let is_doubted = |slot: &Slot| {
            self.caps[*slot].share == share
                && self.may_hide_top_up(*slot, device)
                && self.is_live_or_renewing(*slot)
        };
        for slot in Vec::from_iter(self.caps.held_by(device, 0).filter(is_doubted)) {
            self.top_ups.entry(device, share, slot).has_revoked = true;
        }
    }

    /// Who added how many, and to which capability as it stands now.
    fn additions_in_trail(&self, action: AuditAction) -> Vec<(DeviceRef, Slot, u64)> {
        let rows = self.audit.rows_from(0).filter(|(_, row)| row.action == action);
        let current = |(_, Row { by, cap, units, .. }): (u64, Row)| {
            Some((by, self.last_replacement(cap?.0)?, units))
        };
        rows.filter_map(current).collect()
    }

    pub(crate) fn top_ups_are_sound(&self) -> bool {
        let mut all = self.top_ups.capabilities();
        let mut windows = self.added_windows.0.iter();
        all.all(|(share, slot)| self.caps.get(slot).is_some_and(|cap| cap.share == share))
            && windows.all(|((slot, _), it)| self.allowed_windows.0.get(slot) > Some(&it.added))
    }
}
