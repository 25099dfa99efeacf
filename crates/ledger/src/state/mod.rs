//! The stored state, with no rule that changes it. Its layout is fixed: see [`crate::snapshot`].

pub mod added;
pub mod credit;
pub mod recent;
pub mod runs;
pub mod slices;

use countdown_catalogue::audit::Trail;
use countdown_catalogue::copies::Copies;
use countdown_catalogue::devices::Devices;
use countdown_catalogue::mirrors::MirrorIndex;
use countdown_catalogue::requests::Requests;
use countdown_catalogue::scopes::Scopes;
use countdown_catalogue::shares::Shares;
use countdown_counts::Caps;
use countdown_model::refill::Epoch;
use countdown_model::{DeviceId, GroupId};
use countdown_tables::Table;
use serde::{Deserialize, Serialize};

use crate::state::added::{Format4, Format5, Format6};
use crate::state::credit::Credits;
use crate::state::recent::Recent;
use crate::state::runs::{Run, StandIns};

/// The whole replicated state. A clone shares its pages with the original until either changes
/// them, so a snapshot can be written from a clone while the original carries on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) group: GroupId,
    pub(crate) devices: Devices,
    pub(crate) shares: Shares,
    pub(crate) copies: Copies,
    pub(crate) scopes: Scopes,
    pub(crate) caps: Caps,
    pub(crate) runs: Table<Run>,
    pub(crate) stand_ins: StandIns,
    pub(crate) credits: Credits,
    /// The serial of the epoch's last entry.
    pub(crate) last_entry: u64,
    pub(crate) requests: Requests,
    pub(crate) audit: Trail,
    pub(crate) totals: Totals,
    #[serde(skip)]
    pub(crate) recent: Recent,
    #[serde(skip)]
    pub(crate) mirror_index: MirrorIndex,
    pub(crate) added: Format4,
    pub(crate) format5: Format5,
    /// Stays last. New state goes inside it.
    pub(crate) format6: Format6,
}

/// What the group makes of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// May only join.
    Stranger,
    /// May only settle and end the runs that it had.
    Removed,
    Member,
    Admin,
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
    pub(crate) fn empty(group: GroupId) -> Self {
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
            mirror_index: Default::default(),
            added: Default::default(),
            format5: Default::default(),
            format6: Default::default(),
        }
    }

    /// The group that this ledger belongs to.
    pub fn group(&self) -> GroupId {
        self.group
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

    /// What the group makes of `key`.
    pub fn admission(&self, key: DeviceId) -> Admission {
        match self.devices.by_key(key).map(|device| &self.devices[device]) {
            None => Admission::Stranger,
            Some(device) if device.removed => Admission::Removed,
            Some(device) if device.admin => Admission::Admin,
            Some(_) => Admission::Member,
        }
    }

    /// The latest leader's epoch.
    pub fn epoch(&self) -> Epoch {
        self.credits.epoch
    }

    /// Whether releases before format 4 wrote every entry so far, so that their rules still apply.
    pub fn replays_format3(&self) -> bool {
        !self.added.in_force
    }

    /// Whether releases before format 5 wrote every entry so far, so that none of its rules applies yet.
    pub fn replays_format4(&self) -> bool {
        !self.format5.in_force
    }

    /// Whether earlier releases wrote every entry so far, so that no rule of format 6 applies yet.
    pub fn replays_format5(&self) -> bool {
        !self.format6.in_force
    }
}
