//! What becomes of a leader's credit when the leader falls.
//!
//! A leader advances a leaf's credit only to runs that are enrolled with it for some of the leaf's
//! paths, and logs that afterwards. So credit of an earlier epoch may be on any such run. It stays in
//! its window until each of them has shown its advances to a later leader, or is proven dead.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::refill::Epoch;
use countdown_model::{Effort, Scope, ShareId, SharePath};
use countdown_tables::Slot;

use crate::call::Effects;
use crate::state::Ledger;
use crate::state::credit::{AwaitedClaims, Enrolment, Index, SealKey};
use crate::units::credit_paths::{may_meet, met_in_format5};

/// What an entry may spend on finding the runs that a fallen leader's credit waits for.
const CLAIM_STEPS: usize = 1 << 24;

/// The runs or leaves of one share and epoch.
pub fn within(index: &Index, share: ShareId, epoch: Epoch) -> impl Iterator<Item = Slot> {
    index.range((share, epoch, 0)..=(share, epoch, Slot::MAX)).map(|(.., slot)| *slot)
}

impl Ledger {
    pub fn serves_on_demand(&self, run: Slot, share: ShareId) -> bool {
        self.on_demand.by_peer.contains(&(self.runs[run].device, share))
    }

    /// The credit of `leaf`, if that is the present leader's.
    pub fn own_credit(&self, leaf: Slot) -> Option<u64> {
        self.caps.get(leaf)?.credit().filter(|it| it.epoch == self.epoch()).map(|it| it.units)
    }

    pub(crate) fn add_credit(&mut self, leaf: Slot, units: u64) {
        let Some(cap) = self.caps.get(leaf) else { return };
        let (is_new, listed) = (cap.credit().is_none(), (cap.share, self.epoch(), leaf));
        let units = units.min(self.room_in_window(leaf));
        let added = self.caps.add_credit(leaf, self.credits.epoch, units);
        self.totals.outstanding += added;
        if is_new && added > 0 {
            self.credits.leaves.insert(listed);
        }
    }

    /// Gives back the present leader's credit. All that it has advanced is logged before this.
    pub(crate) fn return_credit(&mut self, leaf: Slot, effects: &mut Effects) {
        if self.own_credit(leaf).is_some() {
            self.end_credit(leaf, self.epoch(), false, effects);
        }
    }

    pub(crate) fn set_seal_keys(&mut self, keys: [SealKey; 2]) {
        self.claims.keys.insert(self.epoch(), keys);
    }

    pub fn seal_keys(&self, epoch: Epoch) -> impl Iterator<Item = &SealKey> {
        self.claims.keys.get(&epoch).into_iter().flatten()
    }

    pub(crate) fn enrol(&mut self, run: Slot, share: ShareId) {
        let (epoch, Some(record)) = (self.epoch(), self.runs.get(run)) else { return };
        if !self.owes_claims(run)
            && self.may_serve(run, share)
            && self.credits.enrolled.insert((share, epoch, run)).is_none()
        {
            if let Some(paths) = self.shares.appointment(share, record.device)
                && !paths.covers(&SharePath::root())
                && !self.replays_format3()
                // It also serves paths that it has no copy of.
                && (self.replays_format8() || !self.serves_on_demand(run, share))
            {
                self.claims.paths.insert((share, epoch, run), paths.clone());
            }
            let enrolment = &mut self.runs[run].enrolment;
            enrolment.epoch = epoch;
            enrolment.shares.push(share);
        }
    }

    /// The paths that a run is enrolled for, unless those are the whole share.
    pub fn enrolled_paths(&self, run: Slot, share: ShareId) -> Option<&Scope> {
        self.claims.paths.get(&(share, self.runs[run].enrolment.epoch, run))
    }

    /// Whether the leader that enrolled `run` may advance it the credit of `leaf`. Once `effort` is
    /// spent, that holds for every leaf of the run's shares.
    pub fn may_have_credit(&self, run: Slot, leaf: Slot, effort: &Effort) -> bool {
        let cap = &self.caps[leaf];
        // A revoked leaf's paths may have been forgotten.
        let compared = self.enrolled_paths(run, cap.share).zip(self.scopes.get(cap.scope));
        self.runs[run].enrolment.shares.contains(&cap.share)
            && compared.is_none_or(|(enrolled, own)| match self.replays_format5() {
                true => met_in_format5(enrolled, own),
                false => may_meet(enrolled, own, effort),
            })
    }

    /// The runs in slots up to `last` that may have the leaf's credit of `epoch`, highest first.
    pub(crate) fn claimants(
        &self,
        leaf: Slot,
        epoch: Epoch,
        last: Slot,
        effort: &Effort,
    ) -> impl Iterator<Item = Slot> {
        let share = self.caps[leaf].share;
        let enrolled = self.credits.enrolled.range((share, epoch, 0)..=(share, epoch, last));
        enrolled
            .rev()
            .map(|(.., run)| *run)
            .filter(move |run| self.may_have_credit(*run, leaf, effort))
    }

    /// Whether the run may have advances of an earlier leader that the ledger does not know.
    pub fn owes_claims(&self, run: Slot) -> bool {
        let Enrolment { epoch, shares } = &self.runs[run].enrolment;
        !shares.is_empty() && *epoch < self.epoch()
    }

    /// Ends a run's enrolment. If it `owes_claims`, it has either just made them or is `dead`.
    pub(crate) fn unenrol(&mut self, run: Slot, dead: bool, effects: &mut Effects) {
        let effort = &self.claims_effort();
        if dead && self.owes_claims(run) {
            self.lose_credit_of(run, effort);
        }
        let Enrolment { epoch, shares } = std::mem::take(&mut self.runs[run].enrolment);
        for share in shares {
            self.credits.enrolled.remove(&(share, epoch, run));
            let AwaitedClaims { paths, awaited, .. } = &mut self.claims;
            paths.remove(&(share, epoch, run));
            let leaves = awaited.range((run, share, 0)..=(run, share, Slot::MAX));
            let leaves: Vec<_> = leaves.map(|(.., leaf)| *leaf).collect();
            leaves.iter().for_each(|leaf| _ = awaited.remove(&(run, share, *leaf)));
            self.await_claims(leaves, epoch, run, effort, effects);
            self.end_unclaimed(share, epoch, effects);
        }
    }

    pub(crate) fn orphan_credit(&mut self, position: Epoch) {
        (self.credits.epoch, self.last_entry) = (position, 0);
        for (share, epoch) in BTreeSet::from_iter(self.credits.leaves.iter().map(|it| (it.0, it.1)))
        {
            self.end_unclaimed(share, epoch, &mut Effects::default());
        }
    }

    pub(crate) fn claims_effort(&self) -> Effort {
        self.effort_of(CLAIM_STEPS)
    }

    /// Marks the credit that a dead run may have spent.
    fn lose_credit_of(&mut self, run: Slot, effort: &Effort) {
        let Enrolment { epoch, shares } = self.runs[run].enrolment.clone();
        for share in shares {
            if self.enrolled_paths(run, share).is_none() {
                self.credits.lost.insert((share, epoch));
            } else {
                let leaves = within(&self.credits.leaves, share, epoch);
                let mut by_scope = BTreeMap::new();
                let lost = Vec::from_iter(leaves.filter(|leaf| {
                    let known = by_scope.entry(self.caps[*leaf].scope);
                    *known.or_insert_with(|| self.may_have_credit(run, *leaf, effort))
                }));
                self.claims.lost.extend(lost);
            }
        }
    }

    /// Has each leaf of one share wait for its first claimant up to `last`, or ends its credit.
    pub(crate) fn await_claims(
        &mut self,
        leaves: Vec<Slot>,
        epoch: Epoch,
        last: Slot,
        effort: &Effort,
        effects: &mut Effects,
    ) {
        let mut by_scope = BTreeMap::new();
        for leaf in leaves {
            let (share, scope) = (self.caps[leaf].share, self.caps[leaf].scope);
            self.uncompared.remove(&leaf);
            let first = || (self.claimants(leaf, epoch, last, effort).next(), effort.is_spent());
            match *by_scope.entry(scope).or_insert_with(first) {
                (Some(run), is_uncompared) => {
                    self.claims.awaited.insert((run, share, leaf));
                    self.uncompared.extend(is_uncompared.then_some(leaf));
                }
                (None, _) => {
                    let lost = self.credits.lost.contains(&(share, epoch));
                    self.end_credit(leaf, epoch, lost, effects);
                }
            }
        }
    }

    /// Ends the credit of an earlier epoch, if no run is left that could claim any.
    fn end_unclaimed(&mut self, share: ShareId, epoch: Epoch, effects: &mut Effects) {
        if epoch < self.epoch() && within(&self.credits.enrolled, share, epoch).next().is_none() {
            let lost = self.credits.lost.remove(&(share, epoch)).is_some();
            for leaf in within(&self.credits.leaves, share, epoch).collect::<Vec<_>>() {
                self.end_credit(leaf, epoch, lost, effects);
            }
        }
    }

    fn end_credit(&mut self, leaf: Slot, epoch: Epoch, lost: bool, effects: &mut Effects) {
        let maybe_spent = self.claims.lost.remove(&leaf).is_some() || lost;
        self.credits.leaves.remove(&(self.caps[leaf].share, epoch, leaf));
        self.uncompared.remove(&leaf);
        let settlement = self.caps.end_credit(leaf, maybe_spent);
        self.on_released(leaf, settlement, false, effects);
        effects.freed.push(leaf);
    }
}
