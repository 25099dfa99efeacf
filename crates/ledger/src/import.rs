//! Builds a ledger from records that were converted from an older format.

use std::collections::BTreeSet;

use countdown_catalogue::audit::Trail;
use countdown_catalogue::devices::Devices;
use countdown_catalogue::scopes::Scopes;
use countdown_catalogue::shares::Shares;
use countdown_counts::Caps;
use countdown_model::GroupId;
use countdown_model::refill::LineTotals;
use countdown_tables::{DeviceRef, Slot, Table};

use crate::call::{Call, Effects};
use crate::state::runs::Run;
use crate::state::{Ledger, Totals};
use crate::steps::LineKey;

/// The converted records. No window has a line yet, whatever the counts show as outstanding.
pub struct Parts {
    pub group: GroupId,
    pub devices: Devices,
    pub shares: Shares,
    pub scopes: Scopes,
    pub caps: Caps,
    pub runs: Table<Run>,
    pub audit: Trail,
    pub totals: Totals,
}

/// A ledger whose windows are still being filled.
pub struct Import(Ledger);

impl Import {
    pub fn new(parts: Parts) -> Self {
        let Parts { group, devices, shares, scopes, caps, runs, audit, totals } = parts;
        Self(Ledger { devices, shares, scopes, caps, runs, audit, totals, ..Ledger::empty(group) })
    }

    /// Adds a run that holds what any of `runs` may have. There must be at least one.
    pub fn add_stand_in(&mut self, runs: Vec<Run>) -> Slot {
        self.0.add_stand_in(runs)
    }

    /// Opens a line that has served and returned so many units, and holds `held` more.
    pub fn place(&mut self, line: LineKey, (served, returned): (u64, u64), held: u64) {
        self.0.add_to_line(line, LineTotals { granted: 0, served, returned }, |new, at| {
            new.caps.restore_line(at, held);
            held
        });
        self.0.totals.outstanding += held;
    }

    /// Ends the runs and the access that today's rules would have ended.
    pub fn finish(self) -> Ledger {
        let mut new = self.0;
        new.index_mirrors();
        new.serving = new.find_serving_runs();
        let runs = Vec::from_iter(new.runs.iter().map(|(run, _)| run));
        runs.into_iter().for_each(|run| new.forget_run_if_done(run));
        finish_removals(&mut new);
        finish_narrowings(&mut new);
        new
    }
}

/// Format 2 left a removed device owning its shares, with their grants and mirrors. They now pass
/// to an administrator, as they do at a removal that names no heir.
fn finish_removals(new: &mut Ledger) {
    for device in new.devices.removed.clone() {
        // Only a restore that trusted nobody leaves no administrator.
        let admin = new.remaining_admin(0, device);
        let effects = &mut Effects::default();
        let mut call = upgrade_call(new, admin.unwrap_or(device), effects);
        let shares = new.pass_on_shares(&call, device, admin);
        new.end_access(&mut call, device, &shares);
    }
}

/// Format 2 left a mirror its capabilities for paths that it was no longer appointed to.
fn finish_narrowings(new: &mut Ledger) {
    let records = new.caps.records().filter(|(_, cap)| cap.for_mirror && !cap.is_revoked());
    for (share, peer) in records.map(|(_, cap)| (cap.share, cap.holder)).collect::<BTreeSet<_>>() {
        let effects = &mut Effects::default();
        let mut call = upgrade_call(new, new.shares[share].publisher, effects);
        new.revoke_beyond_appointment(&mut call, share, peer);
    }
}

/// Its audit rows get the place and time of the last one, as format 3 gave them. No peer is
/// connected to hear of it.
fn upgrade_call<'a>(new: &Ledger, by: DeviceRef, effects: &'a mut Effects) -> Call<'a> {
    let last = new.audit.rows_from(new.audit.next_row.saturating_sub(1)).next();
    let (position, at_unix_ms) = last.map_or((0, 0), |(_, row)| (row.position, row.at_unix_ms));
    Call { position, at_unix_ms, by, effects }
}
