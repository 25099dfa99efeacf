//! The audit trail.

use countdown_catalogue::fair::FairQueue;
use countdown_model::{CapId, Name, Position, ShareId};
use countdown_tables::{Slot, Table};
use serde::Deserialize;

use super::devices::DeviceRef;
use super::scopes::ScopeRef;
use super::{Call, Ledger};

/// Beyond this many, the device that has made the most rows loses its oldest.
const KEPT_ROWS: u64 = 2_000_000;

#[derive(Clone, Copy, Deserialize)]
pub enum AuditAction {
    Invited,
    Joined,
    Removed,
    Destroyed,
    Published,
    Appointed,
    Dismissed,
    Granted,
    Delegated,
    ToppedUp,
    Renewed,
    Revoked,
}

#[derive(Clone, Deserialize)]
pub struct Row {
    pub position: Position,
    pub at_unix_ms: u64,
    pub by: DeviceRef,
    pub action: AuditAction,
    pub device: Option<DeviceRef>,
    /// In place of `device`, for one that had not joined.
    pub invitee: Option<Name>,
    pub share: Option<ShareId>,
    pub scope: Option<ScopeRef>,
    /// The capability, and the row of its issue.
    pub cap: Option<(CapId, u64)>,
    pub parent: Option<CapId>,
    pub units: u64,
    /// In the row of an issue, once the capability is collected: what was served under it.
    pub served: u64,
}

#[derive(Clone, Default, Deserialize)]
pub struct Trail {
    pub next_row: u64,
    pub rows: Table<Row>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_number: imbl::OrdMap<u64, Slot>,
    pub by_author: FairQueue,
}

impl Row {
    pub fn new(call: &Call, action: AuditAction) -> Self {
        Self {
            position: call.position,
            at_unix_ms: call.at_unix_ms,
            by: call.by,
            action,
            device: None,
            invitee: None,
            share: None,
            scope: None,
            cap: None,
            parent: None,
            units: 0,
            served: 0,
        }
    }
}

impl Trail {
    pub fn next_row(&self) -> u64 {
        self.next_row
    }

    /// Keeps the last figure of a capability whose record is going away.
    pub fn close(&mut self, issue_row: u64, served: u64) {
        if served > 0
            && let Some(&slot) = self.by_number.get(&issue_row)
        {
            self.rows[slot].served = served;
        }
    }

    /// Returns the row that made way for it, if one had to.
    fn append(&mut self, row: Row) -> Option<Row> {
        let (author, slot) = (row.by, self.rows.insert(row));
        self.by_number.insert(self.next_row, slot);
        self.by_author.push(author, self.next_row, slot, 1);
        self.next_row += 1;
        let (number, slot) = self.by_author.pop_over(KEPT_ROWS)?;
        self.by_number.remove(&number);
        Some(self.rows.remove(slot))
    }
}

impl Ledger {
    pub fn record(&mut self, row: Row) {
        row.scope.into_iter().for_each(|scope| self.scopes.hold(scope));
        let scope = self.audit.append(row).and_then(|dropped| dropped.scope);
        scope.into_iter().for_each(|scope| self.scopes.release(scope));
    }

    pub fn row_about(&self, call: &Call, action: AuditAction, slot: Slot, units: u64) -> Row {
        let cap = &self.caps[slot];
        Row {
            device: Some(cap.holder),
            share: Some(cap.share),
            scope: Some(cap.scope),
            cap: Some((self.caps.id(slot), cap.audit_row)),
            parent: cap.parent.map(|parent| self.caps.id(parent)),
            units,
            ..Row::new(call, action)
        }
    }
}
