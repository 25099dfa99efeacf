//! The audit trail. It is part of the state, so it outlives the log entries that made it.
//!
//! Every row starts among the recent ones. When it is pushed out of those, it is dropped, unless it
//! tells of the issue or revocation of a capability that served reads or still may. No flood of
//! other rows can reach those.

use countdown_catalogue::audit::Row;
use countdown_counts::Cap;
use countdown_model::CapId;
use countdown_model::query::AuditAction;
use countdown_model::writing::Rights;
use countdown_tables::Slot;

use crate::call::Call;
use crate::state::Ledger;

/// Beyond this many, the oldest row of the device that has made the most is pushed out.
const RECENT_ROWS: u64 = 2_000_000;
/// The same for the older rows of capabilities that served reads.
const USED_ROWS: u64 = 1_000_000;

impl Ledger {
    pub(crate) fn record(&mut self, row: Row) {
        row.scope.into_iter().for_each(|scope| self.scopes.hold(scope));
        self.fates.recorded(self.audit.next_row, &row);
        let rights = row.cap.and_then(|(id, issue)| match self.caps.slot(id) {
            Ok(slot) => Rights::of(self.caps[slot].root),
            Err(_) => self.write_rows.0.get(&issue).copied(),
        });
        self.write_rows.0.extend(rights.map(|it| (self.audit.next_row, it)));
        let trail = &mut self.audit;
        trail.rows.set(trail.next_row, &row);
        trail.recent.push(row.by, trail.next_row, (), 1);
        trail.next_row += 1;
        if let Some((number, _)) = trail.recent.pop_over(RECENT_ROWS) {
            self.push_out(number);
        }
    }

    /// Keeps the last figures of a capability whose record is going away, and judges its old rows.
    pub(crate) fn close_rows(&mut self, id: CapId, cap: &Cap) {
        let (issue, used) = (cap.audit_row, cap.may_have_served());
        match self.audit.row(issue) {
            Some(_) => _ = self.fates.entry(id, issue),
            None => self.fates.forget(id),
        }
        if used {
            self.audit.rows.update(issue, |row| (row.served, row.used) = (cap.own_served(), true));
        }
        while let Some(&(_, number)) = self.audit.pending.range((issue, 0)..(issue + 1, 0)).next() {
            self.audit.pending.remove(&(issue, number));
            self.keep_if(used, number);
        }
    }

    /// Finds a place for a row that is no longer recent, or drops it.
    fn push_out(&mut self, number: u64) {
        let row = self.queued_row(number);
        // One capability can have any number of top-ups and deliveries, so they would be a way to flood.
        use AuditAction::{Delivered, LeavesAdded, LeavesTakenBack, TakenBack, ToppedUp};
        let recurs =
            matches!(row.action, ToppedUp | LeavesAdded | TakenBack | LeavesTakenBack | Delivered);
        let Some((id, issue)) = row.cap.filter(|_| !recurs) else {
            return self.drop_row(number);
        };
        match self.caps.slot(id).map(|slot| &self.caps[slot]) {
            Ok(cap) if cap.in_force() => drop(self.audit.pending.insert((issue, number))),
            Ok(cap) => self.keep_if(cap.may_have_served(), number),
            Err(_) => self.keep_if(self.audit.row(issue).is_some_and(|row| row.used), number),
        }
    }

    fn keep_if(&mut self, used: bool, number: u64) {
        if !used {
            return self.drop_row(number);
        }
        self.audit.used.push(self.queued_row(number).by, number, (), 1);
        if let Some((oldest, _)) = self.audit.used.pop_over(USED_ROWS) {
            self.drop_row(oldest);
        }
    }

    fn queued_row(&self, number: u64) -> Row {
        self.audit.row(number).expect("a queue names only kept rows")
    }

    fn drop_row(&mut self, number: u64) {
        let row = self.audit.rows.remove(number).expect("a queue names only kept rows");
        self.fates.dropped(number, &row);
        self.write_rows.0.remove(&number);
        self.link_rows.remove(row.by, number);
        row.scope.into_iter().for_each(|scope| self.scopes.release(scope));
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
            ..call.row(action)
        }
    }
}
