//! The *reach* of an ending: the capabilities that it revokes, and the counts that it lowers.
//!
//! Each rule that ends a role adds to one [`Reach`]. The revocation, the receipt and the wait all go by
//! that, so none of them can miss what another has found.

use std::collections::BTreeSet;

use countdown_catalogue::issuers::Grants;
use countdown_counts::Selection;
use countdown_model::command::Receipt;
use countdown_model::{Refusal, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::{Call, unfinished};
use crate::state::Ledger;

/// Each capability stands for all that derives from it, and for all that it has replaced.
#[derive(Default)]
pub struct Reach {
    pub listed: Vec<Slot>,
    /// All that some devices had granted.
    pub granted: Vec<Grants>,
    /// All grants of these shares.
    pub shares: Vec<ShareId>,
    /// All that this device or team holds.
    pub holder: Option<DeviceRef>,
    /// The counts that have lost a top-up, and may owe units that are on peers.
    pub lowered: Vec<Slot>,
}

impl Ledger {
    /// For an ending that removes nobody. Its receipt also counts the leaves that `earlier` finds afterwards.
    pub(crate) fn end_reach(
        &mut self,
        call: &mut Call,
        reach: Reach,
        earlier: impl Fn(&Self) -> Vec<Slot>,
    ) -> Receipt {
        let (selection, debtors) = self.resolve_reach(reach);
        let revoked = self.revoke_selected(call, selection.clone()).revoked;
        let others = [earlier(self), self.leaves_owing(debtors)].concat();
        Receipt { revoked, ..self.receipt_of_both(self.busy_leaves_of(&selection), others) }
    }

    /// For the removal of the device or team `subject`. Records what has units out, for
    /// [`Self::outstanding_for`]. Returns how many capabilities it revoked.
    pub(crate) fn end_reach_of(
        &mut self,
        call: &mut Call,
        subject: DeviceRef,
        reach: Reach,
    ) -> u64 {
        let (mut selection, debtors) = self.resolve_reach(reach);
        // What the subject held is found again without a record.
        let holder = selection.holder.take();
        let busy = self.busy_leaves_of(&selection).into_iter();
        let named = |leaf| self.caps.lineage(leaf).filter(|it| selection.names(&self.caps, *it));
        let tops = busy.map(|leaf| named(leaf).last().unwrap_or(leaf)).chain(debtors);
        let tops = BTreeSet::from_iter(tops.map(|top| (self.caps[top].share, top)));
        let ids = Vec::from_iter(tops.iter().map(|(_, top)| self.caps.id(*top)));
        // A team can be removed while the removal of a member is still under way.
        let team = self.teams.of(subject).filter(|it| self.devices[*it].removed);
        for waiter in team.filter(|_| !self.replays_format7()).into_iter().chain([subject]) {
            self.devices[waiter].closed_grants.extend(&ids);
        }
        self.revoke_selected(call, Selection { holder, ..selection }).revoked
    }

    /// What a wait of `by` is told of `holder`. A manager sees all that a member's removal ended.
    pub(crate) fn awaited_for(&self, by: DeviceRef, holder: DeviceRef) -> Result<Receipt, Refusal> {
        let record = &self.devices[holder];
        if record.closed_grants.iter().any(|id| self.overdrafts.due.contains_key(id)) {
            return Err(unfinished());
        }
        let sees_all = record.removed && self.manages(by, holder);
        Ok(self.outstanding_for(holder, |slot| sees_all || self.may_revoke(by, slot)))
    }

    /// What is out under the revoked capabilities that `device` held, and within its removal's reach.
    pub(crate) fn outstanding_for(
        &self,
        device: DeviceRef,
        is_visible: impl Fn(Slot) -> bool,
    ) -> Receipt {
        let recorded = Vec::from_iter(self.recorded_reach(device));
        // Earlier formats recorded no debtor.
        let debtors = recorded.iter().copied().chain(self.debtors_of(device));
        let owing = self.leaves_owing(debtors.filter(|slot| is_visible(*slot)).collect());
        // A debtor may have been revoked since, for an overdraft.
        let revoked = recorded.into_iter().filter(|it| self.caps.is_revoked(*it)).collect();
        let all =
            Selection { holder: Some(device), ..self.selection(self.with_forerunners(revoked)) };
        let candidates = self.candidates(&all, Default::default()).map(|(_, slot)| slot);
        let is_chosen =
            |slot| all.names(&self.caps, slot) && self.caps.is_revoked(slot) && is_visible(slot);
        self.receipt_of_both(self.busy_leaves(candidates, is_chosen), owing)
    }

    /// Adds to `reach` what the removed `device` held, and what its own removal reached.
    pub(crate) fn include_removed(&self, device: DeviceRef, reach: &mut Reach) {
        let all = self.caps.held_by(device, 0).chain(self.recorded_reach(device));
        for slot in all.filter(|it| self.caps[*it].in_force()) {
            match self.is_live_or_renewing(slot) {
                true => reach.lowered.push(slot),
                false => reach.listed.push(slot),
            }
        }
    }

    fn recorded_reach(&self, device: DeviceRef) -> impl Iterator<Item = Slot> {
        self.devices[device].closed_grants.iter().filter_map(|id| self.caps.slot(*id).ok())
    }

    /// What to revoke, and the lowered counts that are not settled yet.
    fn resolve_reach(&self, reach: Reach) -> (Selection, Vec<Slot>) {
        let Reach { listed, granted, mut shares, holder, lowered } = reach;
        shares.sort_unstable();
        let mut debtors = self.with_forerunners(lowered);
        debtors.retain(|it| {
            self.debts.of(*it) > 0 || self.overdrafts.due.contains_key(&self.caps.id(*it))
        });
        let listed = self.selection(self.with_forerunners(listed));
        (Selection { granted, shares, holder, ..listed }, debtors)
    }
}
