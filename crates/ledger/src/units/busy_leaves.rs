//! Finds the leaves that have units out, however many idle ones lie among them.

use countdown_counts::Cap;
use countdown_tables::Slot;

use crate::state::Ledger;

impl Ledger {
    /// The leaves with units out, at or under the capabilities that `is_chosen` accepts, in order.
    /// `candidates` must include all of those.
    ///
    /// It searches downward while that is quicker than going through every open line.
    pub(crate) fn busy_leaves(
        &self,
        candidates: impl Iterator<Item = Slot>,
        is_chosen: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let is_busy = |cap: &Cap| cap.subtree().outstanding > 0;
        let enter = |slot| self.caps.get(slot).is_some_and(is_busy) && is_chosen(slot);
        let all = self.totals.lines + self.runs.count() + self.credits.leaves.len() as u64;
        let mut leaves =
            self.caps.search(candidates, enter, is_busy, all as usize).unwrap_or_else(|| {
                let lines =
                    self.runs.iter().flat_map(|(_, run)| run.leaves.iter().flatten().copied());
                let leaves = lines.chain(self.credits.leaves.iter().map(|(.., leaf)| *leaf));
                leaves.filter(|leaf| self.caps.lineage(*leaf).any(&is_chosen)).collect()
            });
        leaves.retain(|leaf| self.caps[*leaf].window() > 0);
        leaves.sort_unstable();
        leaves.dedup();
        leaves
    }
}
