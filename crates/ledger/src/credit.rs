//! What becomes of a leader's credit when the leader falls.
//!
//! A leader advances credit only to runs that are enrolled with it for the leaf's share, and logs
//! that afterwards. So credit of an earlier epoch may be on any run that was enrolled then. It stays
//! in its window until each of them has shown its advances to a later leader, or is proven dead.

use countdown_model::ShareId;
use countdown_model::refill::Epoch;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::steps::Effects;
use crate::table::Slot;

/// Runs or leaves, by their share and epoch.
pub type Index = imbl::OrdSet<(ShareId, Epoch, Slot)>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Credits {
    pub epoch: Epoch,
    /// Seals advances. The group's first leader draws it.
    pub key: Option<[u8; 32]>,
    pub enrolled: Index,
    /// Leaves that have credit, even of no units.
    pub leaves: Index,
    /// A run that was enrolled for these has died, so their credit may have been spent.
    lost: imbl::OrdSet<(ShareId, Epoch)>,
}

/// The shares that a run is enrolled for, all in one epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Enrolment {
    pub epoch: Epoch,
    pub shares: Vec<ShareId>,
}

/// The runs or leaves of one share and epoch.
pub fn within(index: &Index, share: ShareId, epoch: Epoch) -> impl Iterator<Item = Slot> {
    index.range((share, epoch, 0)..=(share, epoch, Slot::MAX)).map(|(.., slot)| *slot)
}

impl Ledger {
    /// Begins a leader's time in office, with the entry at `position`. `key` must be secret.
    pub fn begin_epoch(&mut self, position: Epoch, key: [u8; 32]) {
        if self.replays_format3() {
            self.leave_format3();
        }
        self.replay_epoch(position, key);
    }

    /// Begins an epoch under the rules that are in force, as a leader of format 3 did.
    pub fn replay_epoch(&mut self, position: Epoch, key: [u8; 32]) {
        (self.credits.epoch, self.last_entry) = (position, 0);
        self.credits.key.get_or_insert(key);
        let mut orphaned: Vec<_> = self.credits.leaves.iter().map(|it| (it.0, it.1)).collect();
        orphaned.dedup();
        for (share, epoch) in orphaned {
            self.end_unclaimed(share, epoch, &mut Effects::default());
        }
    }

    /// The latest leader's epoch.
    pub fn epoch(&self) -> Epoch {
        self.credits.epoch
    }

    /// The credit of `leaf`, if that is the present leader's.
    pub(crate) fn own_credit(&self, leaf: Slot) -> Option<u64> {
        self.caps.get(leaf)?.credit().filter(|it| it.epoch == self.epoch()).map(|it| it.units)
    }

    pub(crate) fn add_credit(&mut self, leaf: Slot, units: u64) {
        let Some(cap) = self.caps.get(leaf) else { return };
        let (is_new, listed) = (cap.credit().is_none(), (cap.share, self.epoch(), leaf));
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

    pub(crate) fn enrol(&mut self, run: Slot, share: ShareId) {
        let epoch = self.epoch();
        if self.runs.get(run).is_some()
            && !self.owes_claims(run)
            && self.may_serve(run, share)
            && self.credits.enrolled.insert((share, epoch, run)).is_none()
        {
            let enrolment = &mut self.runs[run].enrolment;
            enrolment.epoch = epoch;
            enrolment.shares.push(share);
        }
    }

    /// Whether the run may have advances of an earlier leader that the ledger does not know.
    pub(crate) fn owes_claims(&self, run: Slot) -> bool {
        let Enrolment { epoch, shares } = &self.runs[run].enrolment;
        !shares.is_empty() && *epoch < self.epoch()
    }

    /// Ends a run's enrolment. If it `owes_claims`, it has either just made them or is `dead`.
    pub(crate) fn unenrol(&mut self, run: Slot, dead: bool, effects: &mut Effects) {
        let lost = dead && self.owes_claims(run);
        let Enrolment { epoch, shares } = std::mem::take(&mut self.runs[run].enrolment);
        for share in shares {
            self.credits.enrolled.remove(&(share, epoch, run));
            self.credits.lost.extend(lost.then_some((share, epoch)));
            self.end_unclaimed(share, epoch, effects);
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

    fn end_credit(&mut self, leaf: Slot, epoch: Epoch, maybe_spent: bool, effects: &mut Effects) {
        self.credits.leaves.remove(&(self.caps[leaf].share, epoch, leaf));
        let settlement = self.caps.end_credit(leaf, maybe_spent);
        self.on_released(leaf, settlement);
        effects.freed.push(leaf);
    }
}
