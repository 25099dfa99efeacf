//! What became of the capabilities in the audit trail, kept for as long as the row of their issue.

use std::collections::BTreeMap;

use countdown_model::CapId;
use countdown_model::query::AuditAction;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::audit::Row;
use crate::table::Slot;

/// A capability has no entry until it forfeits units, is revoked by name or loses its record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fates(#[serde(deserialize_with = "crate::snapshot::map")] imbl::OrdMap<CapId, Fate>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Fate {
    /// The row of its issue.
    pub issue: u64,
    /// The row of its revocation. It has none if it ended with an ancestor.
    pub revocation: Option<u64>,
    /// Units of its own window that were forfeited.
    pub forfeited: u64,
}

impl Fates {
    pub fn of(&self, id: CapId) -> Option<Fate> {
        self.0.get(&id).copied()
    }

    /// `row` has been added to the trail.
    pub fn recorded(&mut self, number: u64, row: &Row) {
        if let (AuditAction::Revoked, Some((id, issue))) = (row.action, row.cap) {
            self.entry(id, issue).revocation = Some(number);
        }
    }

    /// `row` has been dropped from the trail.
    pub fn dropped(&mut self, number: u64, row: &Row) {
        if let Some((id, _)) = row.cap.filter(|(_, issue)| *issue == number) {
            self.forget(id);
        }
    }

    pub fn forget(&mut self, id: CapId) {
        self.0.remove(&id);
    }

    pub fn entry(&mut self, id: CapId, issue: u64) -> &mut Fate {
        self.0.entry(id).or_insert(Fate { issue, ..Fate::default() })
    }

    /// For a restored ledger, whose trail is that of `backup`.
    pub fn copy_forfeits(&mut self, backup: &Self) {
        for (id, fate) in &backup.0 {
            self.0.get_mut(id).into_iter().for_each(|own| own.forfeited = fate.forfeited);
        }
    }
}

impl Ledger {
    pub(crate) fn note_forfeit(&mut self, leaf: Slot, units: u64) {
        if units > 0 {
            self.added.fates.entry(self.caps.id(leaf), self.caps[leaf].audit_row).forfeited +=
                units;
        }
    }

    /// Format 3 kept forfeits only in the counts, where a pooled capability's are its parent's too.
    pub(crate) fn index_fates(&mut self) {
        for (number, row) in self.audit.rows_from(0) {
            let Some((id, issue)) = row.cap else { continue };
            if issue == number && self.caps.slot(id).is_err() {
                self.added.fates.entry(id, issue);
            } else if self.audit.row(issue).is_some() {
                self.added.fates.recorded(number, row);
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
