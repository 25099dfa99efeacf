//! Checks that the replicas hold the same ledger.
//!
//! An empty entry in the middle of a term is a *mark*. There every replica clones its ledger, which
//! is cheap, and hashes the clone in the background. Each then asks the voters for their digests.

mod check;
pub mod rule;

use countdown_model::Position;
use countdown_upgrade::Upgradable;
use openraft::EntryPayload;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::rule::{Finding, History};
use crate::raft::Entry;
use crate::state::State;

#[derive(Default)]
pub struct Digests {
    /// The ledger at the latest mark, until hashing takes it.
    marked: Mutex<Option<(Position, Upgradable)>>,
    wake: Notify,
    history: Mutex<History>,
    finding: Mutex<Finding>,
}

/// Why a replica has stopped: a majority holds another ledger at this position.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "its ledger differs from the majority's at position {0}, so it answers nobody; stop it, keep a \
     copy of `grantor/` in its home for a bug report, delete that folder, and start it again"
)]
pub struct Outvoted(pub Position);

impl Digests {
    /// Call before `entry` is applied to `state`. A mark does not change the ledger.
    pub fn on_entry(&self, entry: &Entry, state: &State) {
        // A term's first entry is empty too, but a new leader has more urgent work.
        let in_same_term = entry.log_id.leader_id == state.head.applied.leader_id;
        let is_mark = matches!(entry.payload, EntryPayload::Blank) && in_same_term;
        if is_mark && state.ledger.is_upgraded() && state.ledger.has_present_rules() {
            *self.marked.lock() = Some((entry.log_id.index, state.ledger.clone()));
            self.wake.notify_one();
        }
    }

    pub fn history(&self) -> History {
        self.history.lock().clone()
    }

    /// What to tell an operator, while another voter's ledger differs from this one's.
    pub fn trouble(&self) -> Option<String> {
        let Finding::Differs(voter, position) = *self.finding.lock() else { return None };
        Some(format!(
            "its ledger differs from that of the grantor {voter:.16} at position {position}; start \
             every grantor, so that a majority can stop the wrong one"
        ))
    }

    /// The latest position at which the voters that answered all agreed with this replica, or 0.
    pub fn agreed_at(&self) -> Position {
        if let Finding::Agreed(position) = *self.finding.lock() { position } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use countdown_ledger::{FORMAT, Ledger};
    use countdown_model::group::Roster;
    use countdown_model::{DeviceId, GroupId};

    use super::*;
    use crate::raft::LogId;

    #[test]
    fn only_a_mark_of_a_format_that_rolls_is_hashed() {
        let roster = Roster { group: GroupId([1; 16]), members: Vec::new() };
        let ledger = Ledger::found(roster.group, DeviceId([2; 32]), "admin".parse().unwrap());
        let mark = Entry { log_id: LogId::new_term_index(0, 1), payload: EntryPayload::Blank };
        for format in 4..=FORMAT {
            let mut state = State::genesis(&roster, ledger.clone().rolled_back_to(format)).unwrap();
            state.head.applied = LogId::new_term_index(0, 0);
            let digests = Digests::default();
            digests.on_entry(&mark, &state);
            assert_eq!(digests.marked.lock().is_some(), format >= 9, "format {format}");
        }
    }
}
