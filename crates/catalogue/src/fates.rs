//! What became of the capabilities in the audit trail, kept for as long as the row of their issue.

use countdown_model::CapId;
use countdown_model::query::AuditAction;
use serde::{Deserialize, Serialize};

use crate::audit::Row;

/// A capability has no entry until it forfeits units, is revoked by name or loses its record.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(CapId, Fate)>")]
pub struct Fates {
    all: imbl::OrdMap<CapId, Fate>,
    /// The few that forfeited units. A search of `all` for each row would be half of an audit's work.
    #[serde(skip)]
    with_forfeits: imbl::OrdSet<CapId>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Fate {
    /// The row of its issue.
    pub issue: u64,
    /// The row of its revocation. It has none if it ended with an ancestor.
    pub revocation: Option<u64>,
    /// Units of its own window that were forfeited.
    forfeited: u64,
}

impl Fates {
    pub fn of(&self, id: CapId) -> Option<Fate> {
        self.all.get(&id).copied()
    }

    pub fn forfeited(&self, id: CapId) -> u64 {
        let fate = self.with_forfeits.contains(&id).then(|| self.of(id));
        fate.flatten().map_or(0, |it| it.forfeited)
    }

    pub fn add_forfeit(&mut self, id: CapId, issue: u64, units: u64) {
        self.entry(id, issue).forfeited += units;
        self.with_forfeits.insert(id);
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
        self.all.remove(&id);
        self.with_forfeits.remove(&id);
    }

    pub fn entry(&mut self, id: CapId, issue: u64) -> &mut Fate {
        self.all.entry(id).or_insert(Fate { issue, ..Fate::default() })
    }

    /// For a restored ledger, whose trail is that of `backup`.
    pub fn copy_forfeits(&mut self, backup: &Self) {
        for (id, fate) in &backup.all {
            self.all.get_mut(id).into_iter().for_each(|own| own.forfeited = fate.forfeited);
        }
        let kept = backup.with_forfeits.iter().filter(|id| self.all.contains_key(*id));
        self.with_forfeits.extend(kept.copied());
    }
}

impl From<Vec<(CapId, Fate)>> for Fates {
    fn from(all: Vec<(CapId, Fate)>) -> Self {
        let with_forfeits =
            all.iter().filter(|(_, it)| it.forfeited > 0).map(|(id, _)| *id).collect();
        Self { all: all.into(), with_forfeits }
    }
}
