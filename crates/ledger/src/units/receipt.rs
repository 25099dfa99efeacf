//! Adds up the units that are out under some capabilities.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use countdown_model::command::{Holding, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

impl Ledger {
    pub(crate) fn busy_leaves_under(&self, top: Slot) -> Vec<Slot> {
        self.busy_leaves([top].into_iter(), |slot| slot == top)
    }

    /// The leaves that have units out which they drew on `count`.
    pub fn pool(&self, count: Slot) -> Vec<Slot> {
        let mut leaves = self.busy_leaves_under(count);
        leaves.retain(|leaf| self.caps.drawn_on(*leaf).any(|drawn_on| drawn_on == count));
        leaves
    }

    pub(crate) fn receipt_of_both(&self, mut leaves: Vec<Slot>, more: Vec<Slot>) -> Receipt {
        leaves.extend(more);
        leaves.sort_unstable();
        leaves.dedup();
        self.receipt(&leaves)
    }

    /// What is out on peers in the windows of `leaves`.
    pub(crate) fn receipt(&self, leaves: &[Slot]) -> Receipt {
        let (mut held, mut orphaned) = (BTreeMap::<DeviceRef, u64>::new(), BTreeMap::new());
        let mut outstanding = 0;
        for &leaf in leaves {
            let cap = &self.caps[leaf];
            outstanding += cap.window();
            for line in cap.lines() {
                *held.entry(self.runs[line.run].device).or_default() += line.part();
            }
            if let Some(credit) = cap.credit().filter(|credit| credit.epoch < self.epoch()) {
                let alike = (credit.epoch, cap.share, cap.scope);
                orphaned.entry(alike).or_insert((leaf, 0)).1 += credit.units;
            }
        }
        // Any run that may yet claim a leaf's credit of an earlier leader may have all of it.
        let effort = &self.effort();
        for ((epoch, ..), (leaf, units)) in orphaned.into_iter().filter(|(_, it)| it.1 > 0) {
            for run in self.claimants(leaf, epoch, Slot::MAX, effort) {
                *held.entry(self.runs[run].device).or_default() += units;
            }
        }
        let mut held: Vec<_> = held.into_iter().collect();
        held.sort_by_key(|(_, units)| Reverse(*units));
        let held_by = held.into_iter().take(PAGE_ROWS).map(|(peer, units)| {
            let peer = &self.devices[peer];
            Holding { peer: peer.name.clone(), device: peer.key, units }
        });
        Receipt { revoked: 0, outstanding, held_by: held_by.collect() }
    }
}
