//! What checks and connections need of the replicated state. It is copied out after each entry, so that
//! their threads never wait for the ledger's lock.

use std::sync::Arc;

use countdown_ledger::{Admissions, ServingRuns, StoppedLines};
use countdown_model::group::Roster;
use countdown_model::{DeviceId, LineId, Position, RunId};

use super::rule::MajorityStops;
use crate::state::State;

/// All as of one position, which is the base of a round.
pub struct Applied {
    pub position: Position,
    pub voters: Vec<DeviceId>,
    pub roster: Roster,
    pub admissions: Admissions,
    serving: ServingRuns,
    stopped: StoppedLines,
}

impl Applied {
    pub fn of(state: &State) -> Arc<Self> {
        Arc::new(Self {
            position: state.position(),
            voters: state.head.membership.voter_ids().collect(),
            roster: state.head.roster(),
            admissions: state.ledger.admissions(),
            serving: state.ledger.serving_runs().clone(),
            stopped: state.ledger.stopped_lines().clone(),
        })
    }

    pub fn is_serving(&self, device: DeviceId, run: RunId) -> bool {
        self.serving.has(device, run)
    }

    /// The run's stopped lines. `None` unless it is serving: an ended run's lines have lost their marks.
    pub fn answer(
        &self,
        device: DeviceId,
        run: RunId,
        later: &MajorityStops,
    ) -> Option<Vec<LineId>> {
        self.is_serving(device, run).then(|| later.answer(run, self.stopped.of(run)))
    }
}
