//! Units that any of several runs may hold. Only an upgrade from a stored format with rings leaves
//! such units, and the runs in question can no longer report.
//!
//! A stand-in run, which no device can speak for, keeps them in their leaf's window until every one
//! of those runs is proven dead. Then they are forfeited.

use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;
use crate::state::runs::Run;

impl Ledger {
    /// Adds a stand-in for `runs`, of which there is at least one. Receipts name the first's device.
    pub(crate) fn add_stand_in(&mut self, runs: Vec<Run>) -> Slot {
        let stand_in = self.runs.insert(Run { superseded: true, holding: 0, ..runs[0].clone() });
        self.stand_ins.0.insert(stand_in, runs);
        stand_in
    }

    /// Drops the dead runs of `device` from every stand-in. Returns those that have none left, for the
    /// caller to forfeit.
    pub(crate) fn drop_dead_runs(
        &mut self,
        device: DeviceRef,
        is_dead: impl Fn(&Run) -> bool,
    ) -> Vec<Slot> {
        let is_gone = |run: &Run| run.device == device && is_dead(run);
        let mut ended = Vec::new();
        for (&stand_in, runs) in
            self.stand_ins.0.clone().iter().filter(|(_, runs)| runs.iter().any(is_gone))
        {
            let left: Vec<Run> = runs.iter().filter(|run| !is_gone(run)).cloned().collect();
            if let Some(first) = left.first() {
                self.runs[stand_in].device = first.device;
                self.stand_ins.0.insert(stand_in, left);
            } else {
                self.stand_ins.0.remove(&stand_in);
                ended.push(stand_in);
            }
        }
        ended
    }
}
