//! The state that formats 4 to 6 add. See [`crate::snapshot`].

use countdown_catalogue::consents::Consents;
use countdown_catalogue::copies::SparedVersions;
use countdown_catalogue::excludes::Excludes;
use countdown_catalogue::fates::Fates;
use countdown_catalogue::following::Following;
use countdown_catalogue::held::{HeldVersions, NarrowerCopies};
use countdown_catalogue::issuers::Issuers;
use countdown_catalogue::on_demand::OnDemand;
use countdown_catalogue::origins::Origins;
use countdown_catalogue::pruning::Pruning;
use countdown_catalogue::publications::Publications;
use countdown_catalogue::quotas::Quotas;
use countdown_catalogue::relays::Relays;
use countdown_catalogue::renewals::Renewals;
use countdown_catalogue::roles::{Roles, TiedGrants};
use countdown_catalogue::top_ups::{Debts, TopUps};
use countdown_catalogue::unconfirmed::Unconfirmed;
use countdown_catalogue::unlogged::Unlogged;
use countdown_catalogue::usage::PastUsage;
use countdown_catalogue::watches::Watches;
use countdown_model::{Hash, ShareId};
use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

use crate::state::credit::AwaitedClaims;
use crate::state::slices::{BulkIssues, Closing, Sweeps};

/// A snapshot of format 3 is read with the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Format4 {
    /// Whether the rules of format 4 are in force.
    pub in_force: bool,
    pub bulk_issues: BulkIssues,
    pub sweeps: Sweeps,
    pub unconfirmed: Unconfirmed,
    pub unlogged: Unlogged,
    /// The copies that must be hashed before they are next reported complete.
    pub to_verify: imbl::OrdSet<(ShareId, DeviceRef)>,
    pub claims: AwaitedClaims,
    pub held: HeldVersions,
    pub issuers: Issuers,
    pub fates: Fates,
    pub relays: Relays,
    pub pruning: Pruning,
    pub following: Following,
}

/// A snapshot of an earlier format is read with the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Format5 {
    /// Whether the rules of format 5 are in force.
    pub in_force: bool,
    pub on_demand: OnDemand,
    pub excludes: Excludes,
    pub publications: Publications,
    pub watches: Watches,
    pub consents: Consents,
    pub quotas: Quotas,
    pub past_usage: PastUsage,
    /// The place in the list of sweeps of the one whose turn it last was.
    pub last_sweep_turn: usize,
}

impl Format5 {
    /// What a group that is restored from a backup starts with.
    pub fn restored(&self) -> Self {
        Self {
            in_force: true,
            on_demand: self.on_demand.clone(),
            excludes: self.excludes.clone(),
            consents: self.consents.clone(),
            quotas: self.quotas.clone(),
            publications: self.publications.clone(),
            ..Self::default()
        }
    }
}

/// A snapshot of an earlier format is read with the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Format6 {
    /// Whether the rules of format 6 are in force.
    pub in_force: bool,
    pub renewals: Renewals,
    pub roles: Roles,
    pub tied_grants: TiedGrants,
    pub origins: Origins,
    /// Those of the [`HeldVersions`] of which a mirror lacks a part.
    pub damaged: imbl::OrdSet<(ShareId, DeviceRef, Hash)>,
    pub narrower: NarrowerCopies,
    pub spared: SparedVersions,
    pub top_ups: TopUps,
    pub debts: Debts,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub closings: imbl::OrdMap<ShareId, Closing>,
    /// Leaves whose credit waits for a run that an entry had no steps left to compare them with.
    pub uncompared: imbl::OrdSet<Slot>,
    /// The shares whose publishers lack some files of the newest version.
    pub published_in_part: imbl::OrdSet<ShareId>,
}

impl Format6 {
    /// What a group that is restored from a backup starts with.
    pub fn restored(&self) -> Self {
        let (origins, damaged) = (self.origins.clone(), self.damaged.clone());
        Self {
            in_force: true,
            origins,
            damaged,
            narrower: self.narrower.clone(),
            closings: self.closings.clone(),
            published_in_part: self.published_in_part.clone(),
            ..Self::default()
        }
    }
}
