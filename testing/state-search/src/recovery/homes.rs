//! Homes that move, and an operator who vouches for them.
//!
//! Two homes of one member never run together. The one that is off keeps its witness, unless the move
//! was prepared. The operator vouches only for a folder that is as the grantor left it, and knows
//! nothing of witnesses. A true `--witness-gone` has the effect of a prepared move.

use countdown_grantor::starts::Starts;
use countdown_grantor::vouching::LastWitness;
use countdown_model::Hash;
use countdown_storage::WitnessPlace;

use super::raft::device;
use super::{Bug, Recovery, State, spend};

/// Where one copy of a member's home is, and what it records.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Home {
    place: Place,
    /// `None` once erased.
    last_witness: Option<Place>,
    /// No other copy has worked since this one was made or last worked.
    is_as_left: bool,
}

/// A [`WitnessPlace`], small. Each member numbers its own machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Place {
    machine: u8,
    boots: u8,
}

/// How a home leaves its machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Departure {
    Copied,
    /// After `grantor prepare-move`.
    Prepared,
}

impl Default for Home {
    fn default() -> Self {
        Self { place: Place::default(), last_witness: Some(Place::default()), is_as_left: true }
    }
}

impl Home {
    pub(super) fn reboot(&mut self, keeps_disk: bool) {
        self.place.boots += 1;
        self.is_as_left &= keeps_disk;
    }

    fn has_proof(self, witnessed: bool) -> bool {
        let last = self.last_witness.map_or(LastWitness::Erased, |it| LastWitness::At(it.full()));
        last.is_gone(self.place.full(), witnessed)
    }
}

impl Place {
    fn full(self) -> WitnessPlace {
        let boot = Hash([16 * self.machine + self.boots; 32]);
        WitnessPlace { machine: Some(Hash([self.machine; 32])), boot, folder: [0, 0] }
    }
}

impl Recovery {
    /// The replica stops, and a copy of its home starts on a machine that has no witness.
    pub(super) fn move_home(&self, state: &mut State, me: usize, how: Departure) -> Option<()> {
        spend(&mut state.left.moves)?;
        let replica = &mut state.replicas[me];
        replica.is_trusted().then_some(())?;
        if let Some(home) = replica.home.as_mut().filter(|_| how == Departure::Prepared) {
            home.last_witness = None;
        }
        let mut old = replica.clone();
        old.restart(me, how == Departure::Copied);
        replica.restart(me, false);
        if let Some(home) = &mut replica.home {
            home.place = Place { machine: 1 + state.left.moves, boots: 0 };
        }
        state.left_behind.push((me, old));
        state.left_behind.sort_by_key(|(member, _)| *member);
        Some(())
    }

    /// The member's machine goes off, and the one that has the home `which` starts in its place.
    pub(super) fn start_old_home(&self, state: &mut State, which: usize) -> Option<()> {
        spend(&mut state.left.returns)?;
        let (me, old) = &mut state.left_behind[which];
        let (me, running) = (*me, &mut state.replicas[*me]);
        running.restart(me, running.is_trusted());
        std::mem::swap(running, old);
        if running.home.is_some_and(|home| home.is_as_left) {
            self.note_if_at_work(state, me);
        }
        if state.left.returns == 0 {
            state.left_behind.clear();
        }
        Some(())
    }

    /// The replica restarts with `--vouch`.
    pub(super) fn vouch(&self, state: &mut State, me: usize) -> Option<()> {
        spend(&mut state.left.vouches)?;
        let records_starts = self.records_starts(state);
        let replica = &mut state.replicas[me];
        let home = replica.home.filter(|home| home.is_as_left && records_starts)?;
        let has_proof = home.has_proof(replica.is_trusted());
        (has_proof || self.bug == Some(Bug::VouchesAnywhere)).then_some(())?;
        replica.starts.vouch(device(me));
        replica.restart(me, true);
        self.note_if_at_work(state, me);
        Some(())
    }

    /// A home that goes to work records its witness, and outdates every other copy.
    pub(super) fn note_if_at_work(&self, state: &mut State, me: usize) {
        let replica = &mut state.replicas[me];
        let is_trusted = replica.is_trusted();
        let Some(home) = replica.home.as_mut().filter(|_| is_trusted) else { return };
        home.is_as_left = true;
        if self.bug != Some(Bug::KeepsRecordOfErasure) {
            home.last_witness = Some(home.place);
        }
        let others = state.left_behind.iter_mut().filter(|(member, _)| *member == me);
        others.flat_map(|(_, old)| &mut old.home).for_each(|home| home.is_as_left = false);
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
}
