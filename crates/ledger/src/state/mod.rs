//! The stored state, with no rule that changes it. [`crate::snapshot`] says how to add to it.

pub mod credit;
pub mod parts;
pub mod recent;
pub mod runs;
pub mod slices;
pub mod stopped;

use countdown_catalogue::ancestors::Ancestors;
use countdown_catalogue::audit::{Trail, WriteRows};
use countdown_catalogue::authors::Authors;
use countdown_catalogue::changes::Changes;
use countdown_catalogue::consents::Consents;
use countdown_catalogue::copies::{Copies, SparedVersions};
use countdown_catalogue::delivery_names::DeliveryNames;
use countdown_catalogue::devices::{Device, Devices};
use countdown_catalogue::excludes::Excludes;
use countdown_catalogue::fates::Fates;
use countdown_catalogue::following::Following;
use countdown_catalogue::held::{AskedParts, HeldVersions, NarrowerCopies};
use countdown_catalogue::issuers::Issuers;
use countdown_catalogue::mirrors::MirrorIndex;
use countdown_catalogue::on_demand::OnDemand;
use countdown_catalogue::origins::Origins;
use countdown_catalogue::portals::{LinkRows, Links, Portals};
use countdown_catalogue::pruning::Pruning;
use countdown_catalogue::publications::Publications;
use countdown_catalogue::quotas::Quotas;
use countdown_catalogue::receivers::Receivers;
use countdown_catalogue::relays::Relays;
use countdown_catalogue::renewals::Renewals;
use countdown_catalogue::replacements::Replacements;
use countdown_catalogue::requests::{IssuedByRequest, Requests};
use countdown_catalogue::role_chains::RoleChains;
use countdown_catalogue::roles::{Roles, TiedGrants};
use countdown_catalogue::scopes::Scopes;
use countdown_catalogue::shares::Shares;
use countdown_catalogue::tags::Tags;
use countdown_catalogue::teams::Teams;
use countdown_catalogue::top_ups::{AddedLeaves, Debts, TopUps};
use countdown_catalogue::trail_index::TrailIndex;
use countdown_catalogue::turnover::Turnover;
use countdown_catalogue::unconfirmed::Unconfirmed;
use countdown_catalogue::unlogged::Unlogged;
use countdown_catalogue::usage::PastUsage;
use countdown_catalogue::watches::Watches;
use countdown_counts::Caps;
use countdown_model::refill::Epoch;
use countdown_model::{DeviceId, GroupId, Hash, Release, RunId, ShareId};
use countdown_tables::{DeviceRef, Slot, Table};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::state::credit::{AwaitedClaims, Credits};
use crate::state::parts::{Format, OLDEST_FORMAT, Part, PartWriter, Tag, ledger_of_parts};
use crate::state::recent::Recent;
use crate::state::runs::{Run, ServingRuns, StandIns};
use crate::state::slices::{BulkIssues, Closings, OpenRemoval, Overdrafts, Sweeps};
use crate::state::stopped::StoppedLines;

/// A version's number for some of the shares.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct VersionNumbers(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<ShareId, u64>,
);

/// A number of units for some of the members' leaves, by their team's capability and their own slot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnitsByLeaf(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<(Slot, Slot), u64>,
);

/// A value for some of the capabilities.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Clone + Deserialize<'de>"))]
pub(crate) struct BySlot<T: Clone>(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<Slot, T>,
);

// Each part is stored under its number, which never changes. A new part takes the next one.
// Parts 1, 6 and 59 are in the macro.
ledger_of_parts! {
    // Devices and their roles
    2 => devices: Devices,
    35 => roles: Roles,
    46 => role_chains: RoleChains,
    61 => teams: Teams,
    /// The members of teams that a restore did not trust. They have none of their teams' rights.
    96 => suspended: OrdSet<countdown_tables::DeviceRef>,
    80 => turnover: Turnover,
    31 => quotas: Quotas,
    23 => relays: Relays,
    11 => requests: Requests,
    47 => issued_by_request: IssuedByRequest,
    /// The capabilities whose issuers have yet to confirm that they have the ids.
    81 => provisional: OrdSet<Slot>,
    170 => required_release: Option<Release>,

    // Shares and their versions
    3 => shares: Shares,
    28 => publications: Publications,
    114 => authors: Authors,
    152 => delivery_names: DeliveryNames,
    160 => changes: Changes,
    161 => tags: Tags,
    25 => following: Following,
    27 => excludes: Excludes,
    50 => replacements: Replacements,
    /// The number of the version with which each share last began again after an `unshare`.
    51 => resumed: VersionNumbers,
    /// See `Ledger::last_untraced`. A share is absent while its newest version has left no traces.
    58 => untraced: VersionNumbers,
    29 => watches: Watches,
    56 => receivers: Receivers,
    24 => pruning: Pruning,
    40 => spared: SparedVersions,
    16 => unconfirmed: Unconfirmed,
    37 => origins: Origins,
    95 => ancestors: Ancestors,
    /// The shares whose publishers lack some files of the newest version.
    45 => published_in_part: OrdSet<ShareId>,
    /// The shares whose publishers may have deleted files that they had left to the mirrors.
    110 => left_to_mirrors: OrdSet<ShareId>,

    // Mirrors
    4 => copies: Copies,
    30 => consents: Consents,
    26 => on_demand: OnDemand,
    20 => held: HeldVersions,
    39 => narrower: NarrowerCopies,
    /// Each mirror's copies as they were before it was given fewer paths, until the next prune.
    111 => before_narrowing: NarrowerCopies,
    112 => asked_parts: AskedParts,
    /// By peer and owner, the words that a restore made of the peer's word on everyone.
    113 => derived_words: OrdSet<(DeviceRef, DeviceRef)>,
    /// The latest version of each mirror that has yet to carry out a prune, as of that prune.
    97 => last_versions: HeldVersions,
    /// Those of the [`HeldVersions`] of which a mirror lacks a part.
    38 => damaged: OrdSet<(ShareId, DeviceRef, Hash)>,
    /// The copies that must be hashed before they are next reported complete.
    18 => to_verify: OrdSet<(ShareId, DeviceRef)>,
    /// The devices that have said that they have a store from before a restore.
    135 => old_stores: OrdSet<(ShareId, DeviceRef)>,

    // What is known of capabilities beside their counts
    5 => scopes: Scopes,
    21 => issuers: Issuers,
    36 => tied_grants: TiedGrants,
    34 => renewals: Renewals,
    /// For each half of an edit capability, the other.
    150 => other_halves: BySlot<Slot>,
    /// Of the capabilities that may be read through more than one.
    145 => allowed_windows: BySlot<u32>,
    /// Each parent with a child that is a further window of it.
    146 => further_windows: OrdSet<(Slot, Slot)>,
    41 => top_ups: TopUps,
    /// What each count had left right after its latest top-up. See `Ledger::is_low`.
    151 => topped_up_to: BySlot<u64>,
    /// By their first ids, the capabilities that may have a top-up of release 0.6 that nothing records.
    120 => unrecorded_top_ups: OrdSet<countdown_model::CapId>,
    48 => added_leaves: AddedLeaves,
    /// The same for further windows.
    200 => added_windows: AddedLeaves,
    42 => debts: Debts,
    /// The counts that were topped up while they had their present debts.
    49 => topped_up_in_debt: OrdSet<Slot>,

    // Links for a browser
    70 => portals: Portals,
    71 => links: Links,
    72 => link_rows: LinkRows,

    // Units on peers
    7 => runs: Table<Run>,
    /// Of the runs that are serving.
    171 => run_releases: imbl::OrdMap<RunId, Release>,
    8 => stand_ins: StandIns,
    9 => credits: Credits,
    /// See `Ledger::inherited_window`.
    85 => inherited_windows: UnitsByLeaf,
    /// The shares that count against another device than their publisher.
    100 => payers: imbl::OrdMap<ShareId, DeviceRef>,
    /// The audit row at which each device was last put in a team.
    99 => admitted_at: imbl::OrdMap<DeviceRef, u64>,
    19 => claims: AwaitedClaims,
    /// Leaves whose credit waits for a run that an entry had no steps left to compare them with.
    44 => uncompared: OrdSet<Slot>,
    /// The next audit row when the group was upgraded. Earlier capabilities get no reserves.
    60 => first_row_of_format7: u64,
    /// The serial of the epoch's last entry.
    10 => last_entry: u64,

    // Commands that take several entries
    14 => bulk_issues: BulkIssues,
    15 => sweeps: Sweeps,
    /// The place in the list of sweeps of the one whose turn it last was.
    33 => last_sweep_turn: usize,
    43 => closings: Closings,
    /// They take turns.
    82 => removals: imbl::Vector<OpenRemoval>,
    83 => overdrafts: Overdrafts,

    // The record of the past
    12 => audit: Trail,
    84 => trail_index: TrailIndex,
    57 => write_rows: WriteRows,
    17 => unlogged: Unlogged,
    22 => fates: Fates,
    32 => past_usage: PastUsage,
    13 => totals: Totals,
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

impl Admission {
    pub(crate) fn of(device: Option<&Device>) -> Self {
        match device {
            None => Self::Stranger,
            Some(device) if device.removed => Self::Removed,
            Some(device) if device.admin => Self::Admin,
            Some(_) => Self::Member,
        }
    }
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
    /// Units on peers, or in a leader's credit.
    pub outstanding: u64,
    /// Reports ever answered with at least one unit, at once or after parking.
    pub refills: u64,
    /// Units ever reported served.
    pub served: u64,
    /// Units ever forfeited.
    pub forfeited: u64,
}

impl Ledger {
    /// The group that this ledger belongs to.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Figures for metrics.
    pub fn totals(&self) -> Totals {
        let teams = self.teams.all.keys().filter(|team| !self.devices[**team].removed);
        Totals {
            devices: self.devices.members() - teams.count() as u64,
            shares: self.shares.count().into(),
            runs: self.runs.count(),
            live_capabilities: self.caps.count() - self.caps.revoked_count(),
            revoked_records: self.caps.revoked_count(),
            ..self.totals
        }
    }

    /// What the group makes of `key`.
    pub fn admission(&self, key: DeviceId) -> Admission {
        Admission::of(self.devices.by_key(key).map(|device| &self.devices[device]))
    }

    /// The latest leader's epoch.
    pub fn epoch(&self) -> Epoch {
        self.credits.epoch
    }

    /// Whether releases before format 4 wrote every entry so far, so that their rules still apply.
    pub fn replays_format3(&self) -> bool {
        self.rules <= 3
    }

    /// Whether releases before format 5 wrote every entry so far.
    pub fn replays_format4(&self) -> bool {
        self.rules <= 4
    }

    /// Whether releases before format 6 wrote every entry so far.
    pub fn replays_format5(&self) -> bool {
        self.rules <= 5
    }

    /// Whether releases before format 7 wrote every entry so far.
    pub fn replays_format6(&self) -> bool {
        self.rules <= 6
    }

    /// Whether releases before format 8 wrote every entry so far.
    pub fn replays_format7(&self) -> bool {
        self.rules <= 7
    }

    /// Whether releases before format 9 wrote every entry so far.
    pub fn replays_format8(&self) -> bool {
        self.rules <= 8
    }

    /// Whether the upgrade to format 10 is unfinished, so that none of its rules applies yet.
    pub fn replays_format9(&self) -> bool {
        self.rules <= 9
    }

    /// The format that it is stored in, and that its next leader keeps to.
    pub fn format(&self) -> Format {
        self.rules.max(parts::FIRST_ROLLING_FORMAT)
    }

    /// Whether the rules of [`Self::format`] are in force. Until then, its new parts hold only what came
    /// after each replica's own snapshot, so replicas may differ in them.
    pub fn has_present_rules(&self) -> bool {
        self.rules == self.format()
    }
}
