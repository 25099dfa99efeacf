//! The audit trail: its rows, and the queues that say which to drop first.

use countdown_model::query::AuditAction;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Name, Position, ShareId};
use countdown_tables::{DeviceRef, ScopeRef, Slot, Table};
use serde::{Deserialize, Serialize};

use crate::fair::FairQueue;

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
    pub rows: Table<Row>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_number: imbl::OrdMap<u64, Slot>,
    pub recent: FairQueue,
    pub used: FairQueue,
    /// Older rows of capabilities that were still in force, by the row of the issue and their own.
    /// Each is judged when its capability is collected.
    pub pending: imbl::OrdSet<(u64, u64)>,
}

impl Trail {
    pub fn next_row(&self) -> u64 {
        self.next_row
    }

    pub fn is_sound(&self) -> bool {
        let queued = [self.recent.total(), self.used.total(), self.pending.len() as u64];
        self.rows.is_sound()
            && self.rows.count() == queued.into_iter().fold(0, u64::saturating_add)
            && self.by_number.values().all(|slot| self.rows.get(*slot).is_some())
    }

    /// The rows that are kept, with their numbers, from `first` on.
    pub fn rows_from(&self, first: u64) -> impl Iterator<Item = (u64, &Row)> {
        self.by_number.range(first..).map(|(number, slot)| (*number, &self.rows[*slot]))
    }

    pub fn row(&self, number: u64) -> Option<&Row> {
        self.by_number.get(&number).map(|slot| &self.rows[*slot])
    }
}
