//! Notes in the audit trail what became of each capability.

use std::collections::BTreeMap;

use countdown_catalogue::audit::Row;
use countdown_model::CapId;
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

/// A capability, whether or not it still has a record.
#[derive(Clone, Copy)]
pub struct Link {
    pub id: CapId,
    pub holder: Option<DeviceRef>,
    pub parent: Option<CapId>,
    /// The row of its issue.
    pub issue: u64,
}

impl Link {
    pub fn of(row: &Row) -> Option<Self> {
        row.cap.map(|(id, issue)| Self { id, holder: row.device, parent: row.parent, issue })
    }
}

impl Ledger {
    pub(crate) fn link(&self, id: CapId) -> Option<Link> {
        let Ok(slot) = self.caps.slot(id) else {
            return Link::of(&self.audit.row(self.fates.of(id)?.issue)?);
        };
        let cap = &self.caps[slot];
        let parent = cap.parent.map(|parent| self.caps.id(parent));
        Some(Link { id, holder: Some(cap.holder), parent, issue: cap.audit_row })
    }

    /// The row at which `slot` was issued, before any renewal. 0 if that is forgotten.
    pub(crate) fn first_issue(&self, slot: Slot) -> u64 {
        self.link(self.renewals.place(self.caps.id(slot)).0).map_or(0, |first| first.issue)
    }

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
