//! The state that format 5 adds, and the switch to its rules. See [`crate::snapshot`].

use serde::{Deserialize, Serialize};

use crate::Ledger;

/// A snapshot of an earlier format is read with the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Added {
    /// Whether the rules of format 5 are in force.
    in_force: bool,
    pub on_demand: countdown_catalogue::on_demand::OnDemand,
    pub excludes: countdown_catalogue::excludes::Excludes,
    pub publications: countdown_catalogue::publications::Publications,
    pub watches: countdown_catalogue::watches::Watches,
    /// The place in the list of sweeps of the one whose turn it last was.
    pub last_sweep_turn: usize,
}

impl Added {
    /// What a group that is restored from a backup starts with.
    pub fn restored(&self) -> Self {
        Self {
            in_force: true,
            on_demand: self.on_demand.restored(),
            excludes: self.excludes.clone(),
            publications: self.publications.clone(),
            ..Self::default()
        }
    }
}

impl Ledger {
    /// Whether earlier releases wrote every entry so far, so that no rule of format 5 applies yet.
    pub fn replays_format4(&self) -> bool {
        !self.format5.in_force
    }

    /// Puts the present rules in force, if they are not yet. So it acts once in a group's life, at
    /// the same entry on every replica. A new or restored group runs it before its first entry.
    pub(crate) fn leave_earlier_formats(&mut self) {
        self.leave_format3();
        if !self.replays_format4() {
            return;
        }
        self.format5 = Added::default();
        self.format5.in_force = true;
        // No program that could ask for these results can connect.
        self.requests = Default::default();
        self.forget_sweeps_counts();
    }
}
