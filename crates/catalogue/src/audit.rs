//! The audit trail: its rows, and the queues that say which to drop first.

use countdown_model::query::AuditAction;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Name, Position, ShareId};
use countdown_tables::{DeviceRef, ScopeRef, Slot, Table};
use serde::{Deserialize, Serialize};

use crate::fair::FairQueue;
use crate::packed::Packed;

/// An [`AuditRecord`](countdown_model::query::AuditRecord) with references in place of names and scopes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    pub position: Position,
    pub at_unix_ms: u64,
    pub by: DeviceRef,
    pub action: AuditAction,
    pub device: Option<DeviceRef>,
    /// In place of `device`, for one that had not joined. In a row about consent it is the peer, and
    /// in one about a member or a manager it is the team.
    pub invitee: Option<Name>,
    pub share: Option<ShareId>,
    pub scope: Option<ScopeRef>,
    /// The capability, and the row of its issue.
    pub cap: Option<(CapId, u64)>,
    pub parent: Option<CapId>,
    pub units: u64,
    /// In the row of an issue, once the capability is collected: what was served under it.
    pub served: u64,
    /// Likewise, whether reads were served under it, or may have been.
    pub used: bool,
}

/// The rows about capabilities that write, by their numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WriteRows(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<u64, Rights>,
);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trail {
    pub next_row: u64,
    pub rows: Packed<Row>,
    /// These two name rows by their numbers alone.
    pub recent: FairQueue<()>,
    pub used: FairQueue<()>,
    /// Older rows of capabilities that were still in force, by the row of the issue and their own.
    /// Each is judged when its capability is collected.
    pub pending: imbl::OrdSet<(u64, u64)>,
}

/// A [`Trail`] as formats 3 to 6 store it.
#[derive(Default, Deserialize)]
pub struct UnpackedTrail {
    pub next_row: u64,
    pub rows: Table<Row>,
    pub by_number: Vec<(u64, Slot)>,
    pub recent: FairQueue,
    pub used: FairQueue,
    pub pending: imbl::OrdSet<(u64, u64)>,
}

impl Trail {
    pub fn next_row(&self) -> u64 {
        self.next_row
    }

    /// Whether every row can be read, and is in a queue. `visit` is shown each one meanwhile.
    pub fn is_sound(&self, mut visit: impl FnMut(Row)) -> bool {
        let queued = [self.recent.total(), self.used.total(), self.pending.len() as u64];
        let mut readable = 0;
        for (_, row) in self.rows_from(0) {
            readable += 1;
            visit(row);
        }
        [readable, queued.into_iter().fold(0, u64::saturating_add)] == [self.rows.count(); 2]
    }

    /// The rows that are kept, with their numbers, from `first` on.
    pub fn rows_from(&self, first: u64) -> impl Iterator<Item = (u64, Row)> {
        self.rows.iter_from(first)
    }

    pub fn row(&self, number: u64) -> Option<Row> {
        self.rows.get(number)
    }
}

impl From<UnpackedTrail> for Trail {
    fn from(old: UnpackedTrail) -> Self {
        let mut rows = Packed::default();
        for (number, slot) in old.by_number {
            old.rows.get(slot).into_iter().for_each(|row| rows.set(number, row));
        }
        let [recent, used] = [old.recent, old.used].map(FairQueue::without_items);
        Self { next_row: old.next_row, rows, recent, used, pending: old.pending }
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::limits::NAME_BYTES;

    use super::*;

    #[test]
    fn the_largest_row_can_be_packed() {
        let (most, id) = (u64::MAX, CapId([255; 8]));
        let row = Row {
            position: most,
            at_unix_ms: most,
            by: u32::MAX,
            action: AuditAction::Revoked,
            device: Some(u32::MAX),
            invitee: Some("n".repeat(NAME_BYTES).parse().unwrap()),
            share: Some(u32::MAX),
            scope: Some(u32::MAX),
            cap: Some((id, most)),
            parent: Some(id),
            units: most,
            served: most,
            used: true,
        };
        let mut rows = Packed::default();
        rows.set(most, &row);
        assert_eq!(rows.get(most).unwrap().invitee, row.invitee);
    }
}
