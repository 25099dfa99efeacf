//! A renewal changes a capability's id, and not what a revocation by any of its ids means.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::command::Receipt;
use countdown_model::limits::{RENEWALS, RENEWALS_BY_DEVICE};
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Refusal};
use countdown_tables::{DeviceRef, Found, Slot};

use crate::rules::quotas::within;
use crate::state::Ledger;

impl Ledger {
    /// The records of the whole chain of `id`, if `by` may revoke them.
    pub(crate) fn with_replacements(&self, by: DeviceRef, id: CapId) -> Result<Vec<Slot>, Refusal> {
        if matches!(self.caps.find(id), Found::NeverIssued) {
            return Err(Refusal::UnknownCapability);
        }
        let known = if self.replays_format5() { 1 } else { usize::MAX };
        let first = if self.replays_format7() { id } else { self.renewals.place(id).0 };
        let chain = self.renewals.onward(first).take(known);
        let mut slots = Vec::from_iter(chain.filter_map(|id| self.caps.slot(id).ok()));
        // All have the same holder, parent and share.
        let may_revoke =
            |slot: &Slot| self.may_revoke(by, *slot) || self.may_revoke_for_room(by, *slot);
        if !slots.last().is_none_or(may_revoke) {
            return Err(Refusal::NotYours);
        }
        if let Some((pools, member)) = self.later_pools_of(id) {
            if by != member && !pools.iter().all(|pool| self.may_revoke(by, *pool)) {
                return Err(Refusal::NotYours);
            }
            let pools = BTreeSet::from_iter(pools);
            let is_drawn = |it: &Slot| self.caps[*it].parent.is_some_and(|it| pools.contains(&it));
            slots.extend(self.caps.held_by(member, 0).filter(is_drawn));
        }
        Ok(slots)
    }

    /// If `id` is a member's leaf, and the team's grant was renewed since: the records of the
    /// replacements, in order, and that member. The id stands for its leaves of those too, until
    /// the member is admitted again.
    fn later_pools_of(&self, id: CapId) -> Option<(Vec<Slot>, DeviceRef)> {
        let leaf = self.link(id).filter(|_| !self.replays_format7())?;
        let member = leaf.holder.filter(|it| self.admitted_at.get(it) < Some(&leaf.issue))?;
        let later = self.renewals.onward(leaf.parent?).skip(1);
        let later = later.filter_map(|id| self.caps.slot(id).ok());
        let pools = Vec::from_iter(later.take_while(|it| self.is_pool(*it)));
        (!pools.is_empty()).then_some((pools, member))
    }

    /// The last of [`Self::later_pools_of`], if that member could draw on it.
    pub(crate) fn standing_pool_of(&self, id: CapId) -> Option<(Slot, DeviceRef)> {
        let (mut pools, member) = self.later_pools_of(id)?;
        let pool = pools.pop()?;
        (self.is_live_or_renewing(pool) && self.is_pool_of(member, pool)).then_some((pool, member))
    }

    /// Adds the other halves of edit capabilities, and the records that all those have replaced, as far as
    /// they have units out. A peer that has not heard of a renewal serves the same holder under the old id.
    pub(crate) fn with_forerunners(&self, slots: Vec<Slot>) -> Vec<Slot> {
        if self.replays_format7() {
            return slots;
        }
        let mut slots = Vec::from_iter(slots.into_iter().flat_map(|it| self.with_other_half(it)));
        // How many ids of each chain are wanted.
        let mut chains = BTreeMap::new();
        for &slot in &slots {
            let drawn = self.earlier_leaves(slot).map(|id| self.renewals.place(id));
            let own = self.renewals.place(self.caps.id(slot));
            for (first, count) in drawn.map(|(first, place)| (first, place + 1)).chain([own]) {
                if count > chains.get(&first).copied().unwrap_or(0) {
                    chains.insert(first, count);
                }
            }
        }
        let ids = chains.into_iter().flat_map(|(id, n)| self.renewals.onward(id).take(n as usize));
        let records = ids.filter_map(|id| self.caps.slot(id).ok());
        slots.extend(records.filter(|it| self.caps[*it].subtree().outstanding > 0));
        slots
    }

    /// If `slot` is a member's leaf: those that the member drew before the team's grant was renewed.
    fn earlier_leaves(&self, slot: Slot) -> impl Iterator<Item = CapId> {
        let pool = self.drawn_from(slot).map(|pool| self.renewals.place(self.caps.id(pool)));
        let pools = pool.into_iter().flat_map(|(id, n)| self.renewals.onward(id).take(n as usize));
        let member = self.caps[slot].holder;
        pools.filter_map(move |id| *self.teams.leaves.get(&(self.caps.slot(id).ok()?, member))?)
    }

    /// The record of what stands for `id` now, if there still is one.
    pub(crate) fn last_replacement(&self, id: CapId) -> Option<Slot> {
        let last = if self.replays_format5() { id } else { self.renewals.last(id) };
        self.caps.slot(last).ok()
    }

    /// What is out under `id`, and under the others of its chain that are revoked.
    pub(crate) fn outstanding_under(&self, by: DeviceRef, id: CapId) -> Result<Receipt, Refusal> {
        let mut tops = self.with_forerunners(self.with_replacements(by, id)?);
        tops.retain(|slot| self.caps.id(*slot) == id || self.caps.is_revoked(*slot));
        tops.sort_unstable();
        let is_top = |slot| tops.binary_search(&slot).is_ok();
        Ok(self.receipt(&self.busy_leaves(tops.iter().copied(), is_top)))
    }

    /// The record that is live, or is being renewed, in place of `slot`. That may be `slot` itself.
    ///
    /// Only the first of a chain has one. Its record is kept meanwhile, so a search that goes through
    /// the slots page by page finds every grant, however often that is renewed between two pages.
    pub(crate) fn standing_for(&self, slot: Slot) -> Option<Slot> {
        let id = self.caps.id(slot);
        // A chain from before format 6 may have lost its first record, and then each of its records does.
        let first = self.renewals.place(id).0;
        let last =
            self.last_replacement(id).filter(|_| first == id || self.caps.slot(first).is_err())?;
        self.is_live_or_renewing(last).then_some(last)
    }

    pub(crate) fn require_room_for_renewal(&self, by: DeviceRef, id: CapId) -> Result<(), Refusal> {
        if self.replays_format5() {
            return Ok(());
        }
        let renewals = &self.renewals;
        within(u64::from(renewals.place(id).1) + 1, RENEWALS, || {
            format!(
                "a capability is renewed at most {RENEWALS} times; revoke it, and issue another"
            )
        })?;
        within(renewals.made_by(by) + 1, RENEWALS_BY_DEVICE, || {
            format!(
                "the group remembers at most {RENEWALS_BY_DEVICE} renewals by one device; revoke \
                 this capability, and issue another"
            )
        })
    }

    /// The record of `id` has been collected. A chain is forgotten with its last record.
    pub(crate) fn forget_renewals(&mut self, id: CapId) {
        let renewals = &mut self.renewals;
        let first = renewals.place(id).0;
        if renewals.onward(first).rev().all(|id| self.caps.slot(id).is_err()) {
            renewals.forget(first);
        }
    }

    /// Earlier formats tell of a renewal only by two audit rows of one command.
    pub(crate) fn index_renewals(&mut self) {
        let mut revoked = BTreeMap::new();
        for (_, row) in self.audit.rows_from(0) {
            let Some((id, _)) = row.cap else { continue };
            let key = (row.position, row.at_unix_ms, row.by, row.device, row.share, row.parent);
            match row.action {
                AuditAction::Revoked => drop(revoked.insert(key, id)),
                // After a restore the trail also has ids of another group.
                AuditAction::Renewed if !matches!(self.caps.find(id), Found::NeverIssued) => {
                    let old = revoked.remove(&key);
                    old.into_iter().for_each(|old| self.renewals.add(old, id, row.by));
                }
                _ => {}
            }
        }
        for id in self.renewals.firsts() {
            self.forget_renewals(id);
        }
    }
}
