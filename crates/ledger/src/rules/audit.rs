//! The audit trail. It is part of the state, so it outlives the log entries that made it.
//!
//! Every row starts among the recent ones. When it is pushed out of those, it is dropped, unless it
//! tells of the issue or revocation of a capability that served reads or still may. No flood of
//! other rows can reach those.

use std::collections::BTreeMap;

use countdown_catalogue::audit::Row;
use countdown_counts::Cap;
use countdown_model::query::AuditAction;
use countdown_model::team::key_of_forgotten;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Name};
use countdown_tables::{DeviceRef, Slot};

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
        self.trail_index.recorded(self.audit.next_row, &row);
        let rights = row.cap.and_then(|(id, issue)| match self.caps.slot(id) {
            Ok(slot) => Rights::of(self.caps[slot].root),
            Err(_) => self.write_rows.0.get(&issue).copied(),
        });
        self.write_rows.0.extend(rights.map(|it| (self.audit.next_row, it)));
        self.count_mentions(&row);
        let trail = &mut self.audit;
        trail.rows.set(trail.next_row, &row);
        trail.recent.push(row.by, trail.next_row, (), 1);
        trail.next_row += 1;
        if let Some((number, _)) = trail.recent.pop_over(RECENT_ROWS) {
            self.push_out(number);
        }
    }

    /// Whether any row may have been pushed out.
    pub(crate) fn has_lost_rows(&self) -> bool {
        self.audit.next_row() > RECENT_ROWS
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
        // One capability can have any number of top-ups, deliveries and members, so those would be a way to flood.
        use AuditAction::{
            Delivered, LeavesAdded, LeavesTakenBack, ShutOut, TakenBack, ToppedUp, Unconfirmed,
        };
        let recurs = matches!(
            row.action,
            ToppedUp
                | LeavesAdded
                | TakenBack
                | LeavesTakenBack
                | Delivered
                | Unconfirmed
                | ShutOut
                | AuditAction::WindowsAdded
        );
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
        let payer = self.payer_for(self.queued_row(number).by);
        self.audit.used.push(payer, number, (), 1);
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
        self.trail_index.dropped(number, &row);
        self.uncount_mentions(&row);
        self.write_rows.0.remove(&number);
        self.link_rows.remove(row.by, number);
        row.scope.into_iter().for_each(|scope| self.scopes.release(scope));
    }

    /// Other records go on naming a device that takes part in any other action, so it is kept for good.
    fn count_mentions(&mut self, row: &Row) {
        use AuditAction::*;
        let passes =
            matches!(
                row.action,
                Joined | Removed | Destroyed | Drew | Granted | GrantedCopy | Delegated
            ) || matches!(row.action, Renewed | Revoked | ToppedUp | TakenBack | Allowed | Denied)
                || matches!(row.action, LeavesAdded | LeavesTakenBack | LimitedConnections)
                || matches!(row.action, WindowsAdded | WindowOpened)
                || matches!(row.action, AppointedOnDemand | GrantedFetches | Dismissed | ShutOut);
        let mentions = &mut self.turnover.mentions;
        for device in row.device.into_iter().chain([row.by]) {
            match mentions.get(&device) {
                Some(_) if !passes && self.devices.is_kept(device) => mentions.remove(&device),
                Some(count) => mentions.insert(device, count + 1),
                None => None,
            };
        }
    }

    fn uncount_mentions(&mut self, row: &Row) {
        for device in row.device.into_iter().chain([row.by]) {
            if let Some(count) = self.turnover.mentions.get(&device) {
                self.turnover.mentions.insert(device, count - 1);
                self.drop_name_if_unmentioned(device);
            }
        }
    }

    pub(crate) fn drop_name_if_unmentioned(&mut self, device: DeviceRef) {
        if self.turnover.mentions.get(&device) == Some(&0) && !self.devices.is_kept(device) {
            self.turnover.mentions.remove(&device);
            self.turnover.names.remove(device.into());
            self.teams.by_device.remove(&device);
        }
    }

    /// Renames a removed device or team, so that another can take its name but none of its rows.
    pub(crate) fn free_name(&mut self, device: DeviceRef) {
        self.trail_index.end_name(self.devices[device].name.clone(), self.audit.next_row(), device);
        self.devices.free_name(device);
    }

    /// Earlier formats had no such index. They tell of a name's next bearer only by its first row.
    pub(crate) fn index_trail(&mut self) {
        let first_name =
            |name: &Name| Name::of_holder(name.as_str().split(".removed-").next()?).ok();
        let mut renamed = BTreeMap::new();
        for (number, row) in self.audit.rows_from(0) {
            self.trail_index.recorded(number, &row);
            let name = match row.action {
                AuditAction::Invited => row.invitee.clone(),
                AuditAction::Joined | AuditAction::TeamAdded => {
                    row.device.map(|it| self.name_in_trail(it))
                }
                _ => None,
            };
            let Some((first, name)) = name.and_then(|it| Some((first_name(&it)?, it))) else {
                continue;
            };
            if let Some(bearer) = renamed.remove(&first) {
                self.trail_index.end_name(first.clone(), number, bearer);
            }
            renamed.extend(row.device.filter(|_| first != name).map(|it| (first, it)));
        }
    }

    /// The name of a device that a row names, forgotten or not.
    pub(crate) fn name_in_trail(&self, device: DeviceRef) -> Name {
        let former =
            (!self.devices.is_kept(device)).then(|| self.turnover.names.get(device.into()));
        former.flatten().unwrap_or_else(|| self.devices[device].name.clone())
    }

    /// Whose share of the trail the rows of `device` count against.
    fn payer_for(&self, device: DeviceRef) -> DeviceRef {
        let team = (!self.devices.is_kept(device)).then(|| self.teams.of(device)).flatten();
        let key = team.map(|team| key_of_forgotten(&self.devices[team].name));
        key.and_then(|key| self.devices.by_key(key)).unwrap_or(device)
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
