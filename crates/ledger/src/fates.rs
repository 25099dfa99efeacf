//! Notes in the audit trail what became of each capability.

use std::collections::BTreeMap;

use countdown_tables::Slot;

use crate::state::Ledger;

impl Ledger {
    pub(crate) fn note_forfeit(&mut self, leaf: Slot, units: u64) {
        if units > 0 {
            self.fates.add_forfeit(self.caps.id(leaf), self.caps[leaf].audit_row, units);
        }
    }

    /// Format 3 kept forfeits only in the counts, where a pooled capability's are its parent's too.
    pub(crate) fn index_fates(&mut self) {
        for (number, row) in self.audit.rows_from(0) {
            let Some((id, issue)) = row.cap else { continue };
            if issue == number && self.caps.slot(id).is_err() {
                self.fates.entry(id, issue);
            } else if self.audit.row(issue).is_some() {
                self.fates.recorded(number, &row);
            }
        }
        let forfeits = self.caps.records().map(|(slot, cap)| (slot, cap.units().forfeited));
        let mut own: BTreeMap<Slot, u64> = forfeits.filter(|(_, units)| *units > 0).collect();
        for (slot, units) in own.clone() {
            let pool = self.caps.drawn_on(slot).nth(1).and_then(|parent| own.get_mut(&parent));
            pool.into_iter().for_each(|pool| *pool = pool.saturating_sub(units));
        }
        own.into_iter().for_each(|(slot, units)| self.note_forfeit(slot, units));
    }
}
