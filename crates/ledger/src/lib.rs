//! The ledger: who may read what, how often, and which peer holds how much of it.
//!
//! A deterministic state machine with no I/O and no clock. Every replica that applies the same
//! [`Steps`] in the same order reaches the same state.
//!
//! The module `counts` conserves units, and clamps whatever it is asked for. The leader's
//! [`Allocator`] decides the amounts, so its policy can break no promise and is not stored.

pub mod import;
pub mod snapshot;

mod access;
mod allocator;
mod audit;
mod bulk;
mod check;
mod command;
mod copies;
mod credit;
mod devices;
mod excludes;
mod fates;
mod following;
mod format4;
mod format5;
mod held;
mod issue;
mod issuers;
mod lines;
mod meters;
mod on_demand;
mod owners;
mod pruning;
mod publications;
mod query;
mod quotas;
mod receipt;
mod relays;
mod removal;
mod restoring;
mod revoke;
mod routes;
mod runs;
mod screening;
mod shares;
mod stand_ins;
mod steps;
mod sweep;
mod trail_query;
mod unlogged;
mod watches;

use countdown_catalogue::audit::Trail;
use countdown_catalogue::copies::Copies;
use countdown_catalogue::devices::{Device, Devices};
use countdown_catalogue::requests::Requests;
use countdown_catalogue::scopes::Scopes;
use countdown_catalogue::shares::Shares;
use countdown_counts::Caps;
use countdown_model::{DeviceId, GroupId, Name};
use countdown_tables::Table;
use serde::{Deserialize, Serialize};

pub use allocator::Allocator;
#[cfg(debug_assertions)]
pub use countdown_tables::records_touched;
pub use lines::LineKey;
pub use routes::RouteTable;
pub use runs::Run;
pub use steps::{Request, Steps};
pub use sweep::unfinished;

/// The whole replicated state. A clone shares its pages with the original until either changes
/// them, so a snapshot can be written from a clone while the original carries on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    group: GroupId,
    devices: Devices,
    shares: Shares,
    copies: Copies,
    scopes: Scopes,
    caps: Caps,
    runs: Table<runs::Run>,
    stand_ins: stand_ins::StandIns,
    credits: credit::Credits,
    /// The serial of the epoch's last entry.
    last_entry: u64,
    requests: Requests,
    audit: Trail,
    totals: Totals,
    #[serde(skip)]
    recent: meters::Recent,
    added: format4::Added,
    /// Stays last. New state goes inside it.
    format5: format5::Added,
}

/// What the group makes of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// May only join.
    Stranger,
    /// May only settle and end the runs that it had.
    Removed,
    Member,
    Admin,
}

/// What a member can reach without being granted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MemberRights {
    pub name: Name,
    pub key: DeviceId,
    pub admin: bool,
    /// The shares that it is appointed to. It may fetch their newest versions unasked.
    pub mirrors: Vec<Name>,
    /// The shares that it owns and another device publishes. It may grant them to itself.
    pub owns: Vec<Name>,
}

/// Figures for metrics. Those that say "ever" only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Devices that joined and were not removed.
    pub devices: u64,
    pub shares: u64,
    /// Runs of serving peers that have not ended.
    pub runs: u64,
    pub live_capabilities: u64,
    /// Revoked capabilities that are not yet collected.
    pub revoked_records: u64,
    pub lines: u64,
    /// Units in windows: on peers, or in a leader's credit.
    pub outstanding: u64,
    /// Reports ever answered with at least one unit, at once or after parking.
    pub refills: u64,
    /// Units ever reported served.
    pub served: u64,
    /// Units ever forfeited.
    pub forfeited: u64,
}

impl Ledger {
    /// The ledger of a new group, whose only device is its first administrator.
    pub fn found(group: GroupId, admin: DeviceId, admin_name: Name) -> Self {
        let mut ledger = Self::empty(group);
        ledger.devices.admit(admin, admin_name, true, None);
        ledger.leave_earlier_formats();
        ledger
    }

    /// This ledger as the start of another group. Devices, shares and the audit trail are kept. No
    /// capability, run or invitation is: the backup may predate its revocation or use. It may
    /// predate a removal or a dismissal too, so only `trusted` devices keep their [`MemberRights`].
    pub fn restored_as(&self, group: GroupId, trusted: impl Fn(&Name) -> bool) -> Self {
        let mut ledger = Self::empty(group);
        ledger.devices = self.devices.restored();
        ledger.shares = self.shares.restored();
        ledger.scopes = self.scopes.clone();
        ledger.audit = self.audit.clone();
        for (slot, cap) in self.caps.records() {
            ledger.close_rows(self.caps.id(slot), cap);
            if !cap.is_revoked() {
                ledger.scopes.remove_user(cap.scope, cap.may_have_served());
            }
            ledger.scopes.release(cap.scope);
        }
        ledger.scopes.trim();
        ledger.leave_earlier_formats();
        ledger.format5 = self.format5.restored();
        ledger.added.unlogged = self.added.unlogged.clone();
        ledger.added.fates.copy_forfeits(&self.added.fates);
        ledger.added.held = self.added.held.clone();
        ledger.added.relays = self.added.relays.clone();
        ledger.copies = self.copies.restored(&self.shares);
        ledger.added.pruning.ended = self.added.pruning.ended.clone();
        ledger.drop_ended_appointments();
        for device in 0..ledger.devices.count() {
            if !trusted(&ledger.devices[device].name) {
                ledger.devices[device].admin = false;
                ledger.drop_appointments(device);
                ledger.drop_on_demand(device);
                ledger.drop_ownerships(device);
            }
        }
        ledger
    }

    /// Every device that was not removed, in the order of joining.
    pub fn member_rights(&self) -> Vec<MemberRights> {
        let members = (0..self.devices.count()).filter(|device| !self.devices[*device].removed);
        let powers = |device| {
            let Device { name, key, admin, .. } = self.devices[device].clone();
            let on_demand = self.format5.on_demand.served_by(device, 0);
            let mirrors = std::collections::BTreeSet::from_iter(
                self.shares.mirrored_by(device).chain(on_demand),
            );
            let mirrors = mirrors.into_iter().map(|s| self.shares[s].name.clone());
            let owned = self.shares.owned_by(device, 0).map(|share| &self.shares[share]);
            let owns = owned.filter(|share| share.publisher != device).map(|s| s.name.clone());
            MemberRights { name, key, admin, mirrors: mirrors.collect(), owns: owns.collect() }
        };
        members.map(powers).collect()
    }

    /// The group that this ledger belongs to.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// What the group makes of `key`.
    pub fn standing(&self, key: DeviceId) -> Standing {
        match self.devices.by_key(key).map(|device| &self.devices[device]) {
            None => Standing::Stranger,
            Some(device) if device.removed => Standing::Removed,
            Some(device) if device.admin => Standing::Admin,
            Some(_) => Standing::Member,
        }
    }

    /// Figures for metrics.
    pub fn totals(&self) -> Totals {
        Totals {
            devices: self.devices.members(),
            shares: self.shares.count().into(),
            runs: self.runs.count(),
            live_capabilities: self.caps.count() - self.caps.revoked_count(),
            revoked_records: self.caps.revoked_count(),
            ..self.totals
        }
    }

    fn empty(group: GroupId) -> Self {
        Self {
            group,
            devices: Default::default(),
            shares: Default::default(),
            copies: Default::default(),
            scopes: Default::default(),
            caps: Caps::new(group),
            runs: Default::default(),
            stand_ins: Default::default(),
            credits: Default::default(),
            last_entry: 0,
            requests: Default::default(),
            audit: Default::default(),
            totals: Default::default(),
            recent: Default::default(),
            added: Default::default(),
            format5: Default::default(),
        }
    }
}
