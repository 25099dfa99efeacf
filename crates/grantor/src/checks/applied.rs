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
    /// No entry after this one has published a version. The highest position while entries of an
    /// earlier release may follow, as their headers do not say.
    pub published_at: Position,
    pub voters: Vec<DeviceId>,
    pub roster: Roster,
    pub admissions: Admissions,
    pub format: countdown_ledger::Format,
    serving: ServingRuns,
    stopped: StoppedLines,
}

impl Applied {
    /// `published_at` is the state's own position, unless more is known.
    pub fn of(state: &State, published_at: Position) -> Arc<Self> {
        let is_old = !state.ledger.is_upgraded() || state.ledger.replays_format8();
        Arc::new(Self {
            position: state.position(),
            published_at: if is_old { Position::MAX } else { published_at.min(state.position()) },
            voters: state.head.membership.voter_ids().collect(),
            roster: state.head.roster(),
            admissions: state.ledger.admissions(),
            format: state.ledger.format(),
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
