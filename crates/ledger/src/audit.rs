//! The audit trail. It is part of the state, so it outlives the log entries that made it.

use countdown_model::query::{AuditAction, AuditRecord, Page};
use countdown_model::{CapId, Name, Position, ShareId};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::command::Call;
use crate::devices::DeviceRef;
use crate::fair::FairQueue;
use crate::query::page;
use crate::scopes::ScopeRef;
use crate::table::{Found, Slot, Table};

/// Beyond this many, the device that has made the most rows loses its oldest.
const KEPT_ROWS: u64 = 2_000_000;
/// Most rows that one question looks at, so that a narrow filter does not hold up the group.
const ROWS_SEARCHED: usize = 100_000;

/// An [`AuditRecord`] with references in place of names and scopes.
#[derive(Clone, Serialize, Deserialize)]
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

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trail {
    pub next_row: u64,
    pub rows: Table<Row>,
    #[serde(deserialize_with = "crate::snapshot::map")]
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

    pub fn is_sound(&self) -> bool {
        self.rows.is_sound()
            && self.rows.count() == self.by_author.total()
            && self.by_number.values().all(|slot| self.rows.get(*slot).is_some())
    }

    /// Keeps the last figure of a capability whose record is going away.
    pub fn close(&mut self, issue_row: u64, served: u64) {
        if served > 0
            && let Some(&slot) = self.by_number.get(&issue_row)
        {
            self.rows[slot].served = served;
        }
    }

    /// The rows that are kept, with their numbers, from `first` on.
    pub fn rows_from(&self, first: u64) -> impl Iterator<Item = (u64, &Row)> {
        self.by_number.range(first..).map(|(number, slot)| (*number, &self.rows[*slot]))
    }

    fn row(&self, number: u64) -> Option<&Row> {
        self.by_number.get(&number).map(|slot| &self.rows[*slot])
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
    pub(crate) fn record(&mut self, row: Row) {
        row.scope.into_iter().for_each(|scope| self.scopes.hold(scope));
        let scope = self.audit.append(row).and_then(|dropped| dropped.scope);
        scope.into_iter().for_each(|scope| self.scopes.release(scope));
    }

    pub(crate) fn row_about(
        &self,
        call: &Call,
        action: AuditAction,
        slot: Slot,
        units: u64,
    ) -> Row {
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

    /// Rows about `cap` or its children, and by or about `device`. A page may be empty and still
    /// have a next.
    pub(crate) fn audit_page(
        &self,
        by: DeviceRef,
        cap: Option<CapId>,
        device: Option<&Name>,
        cursor: u64,
    ) -> Page<AuditRecord> {
        let joined = device.and_then(|name| self.devices.named(name).ok());
        let matches = |row: &Row| {
            let named = joined.is_some() && (joined == Some(row.by) || joined == row.device);
            (cap.is_none() || cap == row.cap.map(|(id, _)| id) || cap == row.parent)
                && (device.is_none() || named || device == row.invitee.as_ref())
        };
        let mut rows = self.audit.rows_from(cursor);
        let searched = rows.by_ref().take(ROWS_SEARCHED);
        let found = searched.filter(|(_, row)| matches(row) && self.concerns(by, row));
        let mut page = page(found.map(|(number, row)| (number, self.audit_record(row))));
        page.next = page.next.or_else(|| rows.next().map(|(number, _)| number));
        page
    }

    fn concerns(&self, by: DeviceRef, row: &Row) -> bool {
        let may_revoke = |id| matches!(self.caps.find(id), Found::At(s) if self.may_revoke(by, s));
        self.devices[by].admin
            || row.by == by
            || row.device == Some(by)
            || row.share.is_some_and(|share| self.shares[share].owner == by)
            || row.parent.is_some_and(may_revoke)
    }

    fn audit_record(&self, row: &Row) -> AuditRecord {
        let served = row.cap.map_or(0, |(id, issue_row)| match self.caps.find(id) {
            Found::At(slot) => self.caps[slot].own_served,
            _ => self.audit.row(issue_row).map_or(0, |issue| issue.served),
        });
        let name = |device: DeviceRef| self.devices[device].name.clone();
        AuditRecord {
            position: row.position,
            at_unix_ms: row.at_unix_ms,
            by: name(row.by),
            action: row.action,
            device: row.device.map(name).or_else(|| row.invitee.clone()),
            share: row.share.map(|share| self.shares[share].name.clone()),
            cap: row.cap.map(|(id, _)| id),
            parent: row.parent,
            scope: row.scope.map(|scope| self.scopes[scope].clone()),
            units: row.units,
            served,
        }
    }
}
