//! Replaces a capability by one like it, with a new window.

use countdown_model::command::{Done, Receipt};
use countdown_model::{CapId, Refusal};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Like [`Self::renew`], unless that would end another capability.
    pub(crate) fn renew_alone(&mut self, call: &mut Call, id: CapId) -> Result<Done, Refusal> {
        let slot = self.renewable(call.by, id)?;
        let (delegated, holder) =
            (self.live_below(slot), &self.devices[self.caps[slot].holder].name);
        if delegated > 0 && holder.is_team() {
            return Err(Refusal::BadInput(format!(
                "renewing would revoke every member's leaf; renew only the stuck one, which \
                 `countdown tree {id}` shows, or add `--revoke-delegated`"
            )));
        } else if delegated > 0 {
            return Err(Refusal::BadInput(format!(
                "renewing would revoke all that was delegated from it ({delegated} live; see \
                 `countdown tree {id}`); add `--revoke-delegated`, or keep them and have `{holder}` \
                 get a new window with `countdown delegate {id} --to {holder} --pooled --reads N`"
            )));
        }
        self.renew(call, id)
    }

    /// How many live capabilities derive from `slot`, or from its other half. Its own further windows
    /// do not count, as its holder opens them again.
    pub(crate) fn live_below(&self, slot: Slot) -> u64 {
        let own = |it| 1 + self.further_windows_of(it).count() as u64;
        let below = |it: Slot| self.caps[it].subtree().live.saturating_sub(own(it));
        self.with_other_half(slot).map(below).sum()
    }

    /// Revokes the capability, and issues one like it for the units that this frees.
    pub(crate) fn renew(&mut self, call: &mut Call, id: CapId) -> Result<Done, Refusal> {
        let slot = self.renewable(call.by, id)?;
        if let Some(other) = self.other_half(slot) {
            return self.renew_edit(call, [slot, other]);
        }
        self.require_room_for_renewal(call.by, id)?;
        self.require_room_for_replacement(self.caps[slot].share)?;
        self.return_credit_under(slot, call.effects);
        self.require_room_to_renew(slot)?;
        self.bar_revoked_leaves(slot);
        let selection = self.selection(vec![slot]);
        self.cancel_renewals(&selection);
        if !self.fits_one_entry(&selection) {
            // The sweep issues the new capability, and puts its id here.
            let receipt = self.revoke_by_sweep(call, selection, Some(slot));
            return Ok(Done::Renewed { cap: id, receipt });
        }
        let receipt = self.receipt(&self.busy_leaves_under(slot));
        let (revoked, reads) = self.revoke_subtree(call, slot);
        let cap = self.issue_again(call, slot, reads);
        Ok(Done::Renewed { cap, receipt: Receipt { revoked, ..receipt } })
    }

    pub(crate) fn renewable(&self, by: DeviceRef, id: CapId) -> Result<Slot, Refusal> {
        // The sender of an undecided renewal learns the new id by repeating it.
        let last = self.renewals.last(id);
        if last != id
            && self.live(last, |it| self.may_revoke(by, it)).is_ok()
            && !self.replays_format7()
        {
            return Err(Refusal::Denied(format!("it was renewed already; use its new id, {last}")));
        }
        let slot = self.live(id, |slot| self.may_revoke(by, slot))?;
        if !self.is_issuer_side(by, slot) && !self.devices[by].admin {
            let fault = "a holder cannot renew its own capability; ask its issuer";
            return Err(Refusal::Denied(fault.into()));
        }
        self.require_no_window(slot, "renew that")?;
        self.require_not_provisional(slot)?;
        Ok(slot)
    }

    /// Gives the new id of the first of `halves`. A sweep renews only one capability, so a tree that
    /// would need one is refused.
    fn renew_edit(&mut self, call: &mut Call, halves: [Slot; 2]) -> Result<Done, Refusal> {
        let selection = self.selection(halves.into());
        if !self.fits_one_entry(&selection) {
            return Err(Refusal::BadInput(
                "too much derives from this edit capability to renew it; renew only the stuck \
                 leaf, which `countdown tree` shows, or revoke it and issue another"
                    .into(),
            ));
        }
        for half in halves {
            self.require_room_for_renewal(call.by, self.caps.id(half))?;
            self.require_room_for_replacement(self.caps[half].share)?;
            self.return_credit_under(half, call.effects);
            self.require_room_to_renew(half)?;
        }
        halves.into_iter().for_each(|half| self.bar_revoked_leaves(half));
        self.cancel_renewals(&selection);
        let mut receipt = Receipt { revoked: 0, ..self.receipt(&self.busy_leaves_of(&selection)) };
        let [cap, other] = halves.map(|half| {
            let (revoked, units) = self.revoke_subtree(call, half);
            receipt.revoked += revoked;
            self.issue_again(call, half, units)
        });
        self.pair(cap, other);
        Ok(Done::Renewed { cap, receipt })
    }
}
