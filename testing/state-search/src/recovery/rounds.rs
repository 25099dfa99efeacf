//! Rounds of checks over the whole model of [recovery](super), with the grantor's own [`check_rule`].
//!
//! Every write stops a line of its own. A round may begin at any time after a stop is acknowledged, from
//! any base before it, and may take any time. So the model notes each reply that would have missed the
//! stop, at any moment since, and requires that no choice of them ends a round. A home that was left
//! behind replies too, even while its copy runs.

use countdown_grantor::check_rule::{self, StopIndex, StoredStops};
use countdown_grantor::starts::Starts;
use countdown_model::Position;
use countdown_model::refill::{Stop, Stops};
use stateright::{Model, Property};

use super::members::{self, Set};
use super::raft::{Entry, Kind, Replica, Role, device};
use super::{Action, Recovery};

pub const NO_STOP_MISSED: &str = "no round ends without an acknowledged stop";

pub struct Rounds {
    pub group: Recovery,
    pub bug: Option<Bug>,
}

/// A planted bug.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// A replica replies while it is recovering.
    UnprovenReplies,
    /// A voter replies although it stores a change of members beyond the base.
    IgnoresMembers,
    /// Replies carry no starts.
    IgnoresStarts,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    group: super::State,
    misses: Vec<Miss>,
}

/// A reply that neither declines nor names the stop at the position `stop`.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Miss {
    stop: u8,
    base: u8,
    voter: usize,
    starts: Starts,
}

impl Rounds {
    fn note_misses(&self, group: super::State, mut misses: Vec<Miss>) -> State {
        let left_behind = group.left_behind.iter().map(|(voter, home)| (*voter, home));
        for (voter, replica) in group.replicas.iter().enumerate().chain(left_behind) {
            for miss in self.misses_of(voter, replica, &group.acknowledged) {
                // An earlier reply from the same start knew of no more starts, so it serves as well.
                let repeats = |earlier: &Miss| {
                    (earlier.stop, earlier.base, earlier.voter) == (miss.stop, miss.base, voter)
                        && miss.starts.accepts(device(voter), &earlier.starts)
                };
                if !misses.contains(&miss) && !misses.iter().any(repeats) {
                    misses.push(miss);
                }
            }
        }
        misses.sort_by_key(|miss| (miss.stop, miss.base, miss.voter));
        State { group, misses }
    }

    fn misses_of(&self, voter: usize, replica: &Replica, acknowledged: &[Entry]) -> Vec<Miss> {
        let mut misses = Vec::new();
        if !replica.is_trusted() && self.bug != Some(Bug::UnprovenReplies) {
            return misses;
        }
        let (index, founder) = (self.index_of(&replica.log), Starts::of_founder());
        let starts = if self.bug == Some(Bug::IgnoresStarts) { &founder } else { &replica.starts };
        for base in 1..acknowledged.len() as u8 {
            let reply = index.beyond(base.into());
            for (stop, entry) in (1..).zip(acknowledged).skip(base.into()) {
                let Stop { run, line } = stop_of(Position::from(stop), entry);
                if entry.kind == Kind::Write && !reply.covers(run, line) {
                    misses.push(Miss { stop, base, voter, starts: starts.clone() });
                }
            }
        }
        misses
    }

    fn index_of(&self, log: &[Entry]) -> StopIndex {
        let mut index = StopIndex::default();
        for (position, entry) in (1..).zip(log) {
            match entry.kind {
                Kind::Write => {
                    index.add_stops(position, Stops::Lines(vec![stop_of(position, entry)]))
                }
                Kind::Members { .. } if self.bug != Some(Bug::IgnoresMembers) => {
                    index.add_membership(position);
                }
                _ => {}
            }
        }
        index
    }
}

fn stop_of(position: Position, entry: &Entry) -> Stop {
    Stop { run: entry.term.into(), line: position }
}

impl State {
    fn could_end_a_round_without_a_stop(&self) -> bool {
        self.misses.chunk_by(|a, b| (a.stop, a.base) == (b.stop, b.base)).any(|misses| {
            let applied = &self.group.acknowledged[..misses[0].base.into()];
            let voters: Vec<_> = members::latest(applied).voters.iter().map(device).collect();
            Set::all(misses.len()).any(|heard| {
                let mut round = check_rule::Round::new(&voters);
                for Miss { voter, starts, .. } in heard.iter().map(|which| misses[which].clone()) {
                    round.hear(device(voter), StoredStops { starts, stops: Stops::default() });
                }
                round.outcome().is_some()
            })
        })
    }
}

impl Model for Rounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        self.group.init_states().into_iter().map(|it| self.note_misses(it, Vec::new())).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.group.actions(&state.group, actions);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        Some(self.note_misses(self.group.next_state(&last.group, action)?, last.misses.clone()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_STOP_MISSED, |_, it| {
                !it.could_end_a_round_without_a_stop()
            }),
            Property::<Self>::sometimes("a voter misses a stop", |_, it| !it.misses.is_empty()),
            Property::<Self>::sometimes("a replica recovers with no leader", |model, state| {
                let adopts = |r: &Replica| matches!(r.role, Role::Copying { committed: false, .. });
                !model.group.may_lack_majority()
                    || (!state.misses.is_empty() && state.group.replicas.iter().any(adopts))
            }),
        ]
    }
}
