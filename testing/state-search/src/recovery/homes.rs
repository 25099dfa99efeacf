//! Homes that are moved and later started again in their old place, and the upgrade from the release
//! that recorded no starts.
//!
//! Two homes of one member never run together. The one that is off keeps its witness.

use countdown_grantor::recovery_rule::{self as rule, Trust};
use countdown_grantor::starts::Starts;

use super::raft::{Replica, Role, device};
use super::{Bug, Recovery, State, spend};

impl Recovery {
    /// The replica stops, and a copy of its home starts on a machine that has no witness.
    pub(super) fn move_home(&self, state: &mut State, me: usize) -> Option<()> {
        spend(&mut state.left.moves)?;
        let mut old = state.replicas[me].clone();
        old.is_trusted().then_some(())?;
        old.restart(me, true);
        state.left_behind.push((me, old));
        state.left_behind.sort_by_key(|(member, _)| *member);
        state.replicas[me].restart(me, false);
        Some(())
    }

    /// The member's machine goes off, and the one that has the home `which` starts in its place.
    pub(super) fn start_old_home(&self, state: &mut State, which: usize) -> Option<()> {
        spend(&mut state.left.returns)?;
        let (me, old) = &mut state.left_behind[which];
        let running = &mut state.replicas[*me];
        running.restart(*me, running.is_trusted());
        std::mem::swap(running, old);
        if state.left.returns == 0 {
            state.left_behind.clear();
        }
        Some(())
    }

    /// All stop, and start with the release that records starts.
    pub(super) fn upgrade(&self, state: &mut State) -> Option<()> {
        spend(&mut state.left.upgrades)?;
        let left_behind = state.left_behind.iter_mut().map(|(me, home)| (*me, home));
        for (me, home) in state.replicas.iter_mut().enumerate().chain(left_behind) {
            if self.bug != Some(Bug::TrustsOldWitness) {
                home.starts = Starts::default();
            }
            home.restart(me, home.is_trusted());
        }
        Some(())
    }

    /// With no home left behind they decide nothing, and would only multiply the states.
    pub(super) fn records_starts(&self, state: &State) -> bool {
        self.bounds.moves > 0 && state.left.upgrades == 0 && self.bug != Some(Bug::RecordsNoStarts)
    }

    /// As the grantor does before it announces a start. Later copies draw lower numbers.
    pub(super) fn propose(&self, state: &mut State, me: usize) {
        let left = state.left;
        let random = 1 + left.moves + left.returns + left.old_disks + left.reboots;
        let records = self.records_starts(state);
        let Replica { starts, proposed, .. } = &mut state.replicas[me];
        if records && !proposed.is_some_and(|start| starts.is_newest(device(me), start)) {
            *proposed = Some(starts.propose(device(me), random.into()));
        }
    }
}

impl State {
    /// A call of Raft and its reply bring each the other's starts. Returns whether they count.
    pub(super) fn exchange_starts(&mut self, a: usize, b: usize) -> bool {
        self.tell_starts(a, b);
        self.tell_starts(b, a);
        [a, b].into_iter().all(|it| self.replicas[it].starts.is_current(device(it)))
    }

    pub(super) fn tell_starts(&mut self, from: usize, to: usize) {
        let Ok([from, hearer]) = self.replicas.get_disjoint_mut([from, to]) else { return };
        hearer.starts.merge(&from.starts);
        if hearer.is_trusted() && hearer.starts.is_superseded(device(to)) {
            hearer.role = Role::Recovering;
        }
    }
}

impl Replica {
    pub(super) fn restart(&mut self, me: usize, witnessed: bool) {
        let current = self.starts.is_current(device(me));
        let trust = rule::at_start(self.log.is_empty(), witnessed, current, false);
        self.role = if trust == Trust::Recovering { Role::Recovering } else { Role::Follower };
        self.proposed = None;
    }
}
