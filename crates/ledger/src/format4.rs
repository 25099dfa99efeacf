//! The state that format 4 adds, and the switch to its rules. See [`crate::snapshot`].

use countdown_catalogue::fates::Fates;
use countdown_catalogue::held::HeldVersions;
use countdown_catalogue::issuers::Issuers;
use countdown_model::ShareId;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// A snapshot of format 3 is read with the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Added {
    /// Whether the rules of format 4 are in force.
    in_force: bool,
    pub bulk_issues: crate::bulk::BulkIssues,
    pub sweeps: crate::sweep::Sweeps,
    pub unconfirmed: countdown_catalogue::unconfirmed::Unconfirmed,
    pub unlogged: countdown_catalogue::unlogged::Unlogged,
    /// The copies that must be hashed before they are next reported complete.
    pub(crate) to_verify: imbl::OrdSet<(ShareId, DeviceRef)>,
    pub claims: crate::credit::Claims,
    pub held: HeldVersions,
    pub issuers: Issuers,
    pub fates: Fates,
    pub relays: countdown_catalogue::relays::Relays,
    pub pruning: countdown_catalogue::pruning::Pruning,
    pub following: countdown_catalogue::following::Following,
}

impl Ledger {
    /// Whether releases before format 4 wrote every entry so far, so that their rules still apply.
    pub fn replays_format3(&self) -> bool {
        !self.added.in_force
    }

    /// Puts the rules of format 4 in force, if they are not yet.
    pub(crate) fn leave_format3(&mut self) {
        if !self.replays_format3() {
            return;
        }
        self.credits.format3_key = None;
        self.added = Added::default();
        self.added.in_force = true;
        // These hold each build's own words, and no program that could ask for them can connect.
        self.requests = Default::default();
        self.index_held_versions();
        self.index_issuers();
        self.index_fates();
    }
}
