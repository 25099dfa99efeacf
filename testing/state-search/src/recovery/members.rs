//! Changes of members, one entry each, as openraft makes them for one voter.
//!
//! The grantor bars a key before it removes it. Here the bar may come later or never, which also
//! covers removals by the release that had no tombstones.

use countdown_grantor::starts::Starts;
use std::fmt;

use countdown_grantor::recovery_rule as rule;

use super::homes::{Departure, Place};
use super::raft::{Entry, Kind, Role, device};
use super::{Bug, Earlier, Recovery, State, spend};

/// A set of replicas.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Set(u8);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    AddLearner(usize),
    Promote(usize),
    Remove(usize),
    Bar(usize),
    Entomb(usize),
}

#[derive(Clone, Copy, Default)]
pub struct Membership {
    pub voters: Set,
    learners: Set,
    /// The length of the log up to its entry.
    end: usize,
}

impl Recovery {
    /// What `leader` may log next. It must have committed in its term, and every earlier change.
    pub(super) fn changes(&self, state: &State, leader: usize) -> impl Iterator<Item = Change> {
        let (replica, left) = (&state.replicas[leader], state.left);
        let (log, Membership { voters, learners, .. }) = (&replica.log, latest(&replica.log));
        let only_writes = |rest: &[Entry]| rest.iter().all(|entry| entry.kind == Kind::Write);
        let settled = replica.committed().is_some_and(|done| only_writes(&log[done.len()..]));
        let skips_barring = self.bug == Some(Bug::SkipsBarring);
        let changes_of = move |key: usize| {
            let logged = |kind| log.iter().any(|entry| entry.kind == kind);
            let (member, barred) =
                (voters.or(learners).contains(key), logged(Kind::Barred(key as u8)));
            let caught_up = matches!(&replica.role, Role::Leader(matched) if matched[key] > 0);
            // The founders that do not lead at first are alike, so the last stands for them all.
            let is_distinct = key == 0 || key + 1 >= self.founders;
            let may_leave =
                is_distinct && (learners.contains(key) || voters.len() > self.fewest_voters());
            let unbarred = !member && !barred && !logged(Kind::Tombstone(key as u8));
            let may_entomb = if skips_barring { !member } else { barred };
            [
                (Change::AddLearner(key), left.additions > 0 && unbarred),
                (
                    Change::Promote(key),
                    learners.contains(key) && caught_up && voters.len() < self.most_voters(),
                ),
                (Change::Remove(key), left.removals > 0 && member && key != leader && may_leave),
                (
                    Change::Bar(key),
                    left.tombstones > 0 && !member && !skips_barring && !has_bar(log),
                ),
                (Change::Entomb(key), left.tombstones > 0 && may_entomb),
            ]
        };
        let keys = 0..if settled { state.replicas.len() } else { 0 };
        keys.flat_map(changes_of).filter_map(|(change, allowed)| allowed.then_some(change))
    }
}

impl State {
    pub(super) fn change(&mut self, leader: usize, change: Change) -> Option<()> {
        let Membership { voters, learners, .. } = latest(&self.replicas[leader].log);
        let kind = match change {
            Change::AddLearner(key) => {
                spend(&mut self.left.additions)?;
                Kind::Members { voters, learners: learners.with(key) }
            }
            Change::Promote(key) => {
                Kind::Members { voters: voters.with(key), learners: learners.without(key) }
            }
            Change::Remove(key) => {
                spend(&mut self.left.removals)?;
                Kind::Members { voters: voters.without(key), learners: learners.without(key) }
            }
            Change::Bar(key) => Kind::Barred(key as u8),
            Change::Entomb(key) => {
                spend(&mut self.left.tombstones)?;
                Kind::Tombstone(key as u8)
            }
        };
        self.append(leader, kind)
    }

    /// The voters and learners that a replica's log names. It hears of each commit at once, and so
    /// names as few as a grantor ever does.
    pub(super) fn named_by(&self, replica: usize) -> Set {
        let log = &self.replicas[replica].log;
        let committed = self.acknowledged.starts_with(&log[..latest(log).end]);
        let all: Vec<_> = memberships(log).collect();
        let in_force = rule::memberships_in_force(&all, committed).iter();
        in_force.fold(Set::default(), |named, it| named.or(it.voters).or(it.learners))
    }
}

pub fn latest(log: &[Entry]) -> Membership {
    memberships(log).next_back().unwrap_or_default()
}

pub fn tombstones(log: &[Entry]) -> Set {
    log.iter().fold(Set::default(), |set, entry| match entry.kind {
        Kind::Tombstone(key) => set.with(key.into()),
        _ => set,
    })
}

/// Whether a key is barred that has no tombstone yet.
fn has_bar(log: &[Entry]) -> bool {
    let bars = log.iter().filter(|entry| matches!(entry.kind, Kind::Barred(_)));
    bars.count() > tombstones(log).len()
}

fn memberships(log: &[Entry]) -> impl DoubleEndedIterator<Item = Membership> {
    log.iter().enumerate().filter_map(|(index, entry)| match entry.kind {
        Kind::Members { voters, learners } => Some(Membership { voters, learners, end: index + 1 }),
        _ => None,
    })
}

impl Set {
    pub(super) fn first(count: usize) -> Self {
        (0..count).fold(Self::default(), Self::with)
    }

    /// Every set of the first `count` replicas.
    pub(super) fn all(count: usize) -> impl Iterator<Item = Self> {
        (0..=Self::first(count).0).map(Self)
    }

    pub(super) fn with(self, replica: usize) -> Self {
        Self(self.0 | 1 << replica)
    }

    pub(super) fn without(self, replica: usize) -> Self {
        Self(self.0 & !(1 << replica))
    }

    pub(super) fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(super) fn contains(self, replica: usize) -> bool {
        self.0 & 1 << replica != 0
    }

    pub(super) fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(super) fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..8).filter(move |replica| self.contains(*replica))
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Moving a member, and vouching for it.
impl Recovery {
    /// The replica stops, and a copy of its home starts on a machine that has no witness.
    pub(super) fn move_home(&self, state: &mut State, me: usize, how: Departure) -> Option<()> {
        spend(&mut state.left.moves)?;
        state.store(me);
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
        state.store(state.left_behind[which].0);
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
        state.store(me);
        let records_starts = self.records_starts(state);
        let needs_no_proof = state.left.upgrades > 0 || self.bug == Some(Bug::VouchesAnywhere);
        let replica = &mut state.replicas[me];
        let home = replica.home.filter(|home| home.is_as_left && records_starts)?;
        let has_proof = home.has_proof(replica.is_trusted());
        (has_proof || needs_no_proof).then_some(())?;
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

    /// All stop, and start with this release.
    pub(super) fn upgrade(&self, state: &mut State) -> Option<()> {
        spend(&mut state.left.upgrades)?;
        (0..state.replicas.len()).for_each(|me| state.store(me));
        let left_behind = state.left_behind.iter_mut().map(|(me, home)| (*me, home));
        for (me, home) in state.replicas.iter_mut().enumerate().chain(left_behind) {
            let is_believed = self.bug == Some(Bug::TrustsOldWitness);
            if !is_believed && self.earlier == Earlier::RecordedNoStarts {
                home.starts = Starts::default();
            }
            home.restart(me, is_believed && home.is_trusted());
        }
        Some(())
    }

    /// With no home left behind they decide nothing, and would only multiply the states.
    pub(super) fn records_starts(&self, state: &State) -> bool {
        let has_starts = state.left.upgrades == 0 || self.earlier != Earlier::RecordedNoStarts;
        self.bounds.moves + self.bounds.vouches > 0
            && has_starts
            && self.bug != Some(Bug::RecordsNoStarts)
    }
}
