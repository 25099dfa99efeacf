//! What the allocator keeps, and what can be asked of it.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use countdown_ledger::Ledger;
use countdown_model::refill::Epoch;
use countdown_model::{DeviceId, RunId};
use countdown_tables::Slot;

use crate::advances::Advancer;
use crate::draft::Draft;
use crate::habits::Habits;
use crate::parking::Parking;
use crate::policy;
use crate::sharing::Sharing;
use crate::waiting::Waiting;
use crate::wanted::Wanted;

/// One leader's decisions in one epoch.
#[derive(Clone)]
pub struct Allocator {
    pub(crate) draft: Draft,
    pub(crate) advancer: Advancer,
    pub(crate) habits: Habits,
    pub(crate) parking: Parking,
    /// Leaves whose window may have a remainder that was kept back: since the last offer of
    /// leftovers, and from before it.
    pub(crate) leftovers: [BTreeSet<Slot>; 2],
    /// The entry that holds the latest slice of a large command, until that commits.
    pub(crate) slice_in: Option<u64>,
    pub(crate) waiting: Waiting,
    pub(crate) wanted: Wanted,
    pub(crate) sharing: Sharing,
    pub(crate) kept_for_log: u64,
}

/// Shows all but the ledger.
impl fmt::Debug for Allocator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (&self.draft.outbox, &self.advancer, &self.habits, &self.parking).fmt(f)
    }
}

impl Allocator {
    pub fn epoch(&self) -> Epoch {
        self.draft.ledger.epoch()
    }

    /// The slower the disks are, the less of a window becomes credit.
    pub fn set_sync_time(&mut self, sync: Duration) {
        self.kept_for_log = policy::kept_for_log(sync);
    }

    /// Takes every share for a busy one, so that a short history has advances. For tests.
    pub fn eager(mut self) -> Self {
        self.advancer.asks_of_a_busy_share = 0;
        self
    }

    /// Whether `run` has not ended, and is the run of the device `by`.
    pub fn knows(&self, by: DeviceId, run: RunId) -> bool {
        self.draft.ledger.run_of(by, run).is_some()
    }

    /// Whether a notice may yet leave for `run`, which is the run of the device `by`.
    pub fn may_notify(&self, by: DeviceId, run: RunId) -> bool {
        self.draft.outbox.reaches(by, run)
    }

    /// Whether [`Self::take_entry`] has one.
    pub fn has_entry(&self) -> bool {
        self.draft.outbox.has_entry()
    }

    /// Whether a peer or a large command waits for that entry. Most only keep the books of advances.
    pub fn is_entry_awaited(&self) -> bool {
        self.draft.outbox.is_awaited() || self.slice_in.is_some()
    }

    /// Roughly how much waits for a commit. The caller bounds it, by taking no more requests.
    pub fn uncommitted_bytes(&self) -> usize {
        self.draft.outbox.uncommitted_bytes()
    }

    /// Whether [`Self::offer_leftovers`] may have work.
    pub fn has_leftovers(&self) -> bool {
        self.leftovers.iter().any(|leaves| !leaves.is_empty())
    }

    /// Lines that wait for units to come back.
    pub fn parked(&self) -> usize {
        self.parking.count()
    }

    /// The ledger with every entry applied, committed or not.
    pub fn ledger(&self) -> &Ledger {
        &self.draft.ledger
    }
}
