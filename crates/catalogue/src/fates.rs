//! What became of the capabilities in the audit trail, kept for as long as the row of their issue.

use countdown_model::CapId;
use countdown_model::query::AuditAction;
use serde::{Deserialize, Serialize};

use crate::audit::Row;

/// A capability has no entry until it forfeits units, is revoked by name or loses its record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fates(#[serde(deserialize_with = "countdown_tables::map")] imbl::OrdMap<CapId, Fate>);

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
