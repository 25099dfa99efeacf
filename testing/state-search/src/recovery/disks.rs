//! What a replica holds in memory alone, and loses in a crash that keeps its witness.
//!
//! A leader sends entries before its own disk has them. Starts that come with a call of Raft or its
//! reply are only hints, which wait for the next write. All else is stored before anyone hears of it.

use countdown_grantor::starts::Starts;

use super::members;
use super::raft::{Kind, Role};
use super::{Bug, Recovery, State, spend};

/// A disk that is behind its replica's memory.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Stored {
    pub entries: u8,
    starts: Starts,
}

impl Recovery {
    /// The process dies and starts again.
    pub(super) fn crash(&self, state: &mut State, me: usize) -> Option<()> {
        spend(&mut state.left.crashes)?;
        let replica = &mut state.replicas[me];
        let Stored { entries, starts } = replica.stored.take()?;
        replica.log.truncate(entries.into());
        replica.starts = starts;
        replica.restart(me, replica.is_trusted());
        if state.left.crashes == 0 {
            (0..state.replicas.len()).for_each(|other| state.store(other));
        }
        Some(())
    }

    /// The write that lets a replica acknowledge its entries.
    pub(super) fn store_entries(&self, state: &mut State, me: usize) {
        let replica = &mut state.replicas[me];
        if self.bug != Some(Bug::Previews) {
            replica.stored = None;
        }
        replica.stored.iter_mut().for_each(|it| it.entries = replica.log.len() as u8);
        state.count_own_entries(me);
    }

    /// A sole voter stores a change of members before it lets another replica have it.
    pub(super) fn prepare_to_send(&self, state: &mut State, me: usize) {
        let replica = &state.replicas[me];
        let Some(stored) = &replica.stored else { return };
        let (stored, rest) = replica.log.split_at(stored.entries.into());
        if rest.iter().any(|entry| matches!(entry.kind, Kind::Members { .. }))
            && members::latest(stored).voters.len() == 1
            && self.bug != Some(Bug::SoleVoterSendsFirst)
        {
            self.store_entries(state, me);
        }
    }
}

impl State {
    /// Call before a change that does not wait for the disk. With no crash left, nothing can show that.
    pub(super) fn run_ahead_of_disk(&mut self, me: usize) {
        let replica = &mut self.replicas[me];
        if self.left.crashes > 0 && replica.stored.is_none() {
            let (entries, starts) = (replica.log.len() as u8, replica.starts.clone());
            replica.stored = Some(Stored { entries, starts });
        }
    }

    /// Writes the entries and the hints.
    pub(super) fn store(&mut self, me: usize) {
        if self.replicas[me].stored.take().is_some() {
            self.count_own_entries(me);
        }
    }

    /// A leader counts towards a commit with what its disk has.
    pub(super) fn count_own_entries(&mut self, me: usize) {
        let replica = &mut self.replicas[me];
        let stored = replica.stored_entries();
        if let Role::Leader(matched) = &mut replica.role {
            matched[me] = stored;
            self.acknowledge_commit_of(me);
        }
    }
}
