//! When a grantor may answer a check, and which stops it must name. No I/O and no clock.
//!
//! 1. The grantor that was asked, the *asker*, begins a [`Round`] after the check has arrived. The
//!    round's *base* is a position that the asker has applied. Its ledger has every stop up to there.
//! 2. Each trusted voter replies with the stops that it stores beyond the base, committed or not.
//! 3. A voter declines if it has dropped entries beyond the base, or stores a change of members there.
//! 4. The round ends when a majority of the voters at the base have replied, each from its newest
//!    [start](crate::recovery::starts) for all that any of them knows.
//!
//! Members change one at a time. So that majority meets the one that stored a committed stop, or the one
//! that stored the first change after the base. Terms and leaders take no part.

use std::collections::BTreeMap;

use countdown_model::refill::{Stop, Stops};
use countdown_model::{DeviceId, LineId, Position, RunId};
use serde::{Deserialize, Serialize};

use crate::recovery::starts::Starts;

/// What one voter's stored entries stop. An entry is added before the voter acknowledges it.
#[derive(Clone, Debug, Default)]
pub struct StopIndex {
    /// Entries up to here may have been dropped for a snapshot.
    forgotten: Position,
    /// Leaves out the entries that stop nothing.
    entries: BTreeMap<Position, Stops>,
}

/// A voter's reply in a round.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredStops {
    pub starts: Starts,
    /// [`Stops::All`] declines.
    pub stops: Stops,
}

/// The replies that an asker has had so far.
#[derive(Clone, Debug)]
pub struct Round<'a> {
    voters: &'a [DeviceId],
    known: Starts,
    replies: BTreeMap<DeviceId, StoredStops>,
}

/// The stops that a majority stores beyond a round's base. Only a [`Round`] can make one.
#[derive(Debug)]
pub struct MajorityStops(BTreeMap<RunId, Vec<LineId>>);

impl StopIndex {
    pub fn add_stops(&mut self, position: Position, stops: Stops) {
        self.entries.insert(position, stops);
    }

    /// Beyond a change of members, any line may have been stopped without this voter.
    pub fn add_membership(&mut self, position: Position) {
        self.entries.insert(position, Stops::All);
    }

    /// Drops the entries from `position` on, which were never committed.
    pub fn truncate(&mut self, position: Position) {
        self.entries.split_off(&position);
    }

    /// Drops the entries up to `position`, for which a snapshot stands.
    pub fn forget_through(&mut self, position: Position) {
        self.forgotten = self.forgotten.max(position);
        self.entries = self.entries.split_off(&(position + 1));
    }

    /// What this voter replies in a round from `base`.
    pub fn beyond(&self, base: Position) -> Stops {
        let mut stops = if base < self.forgotten { Stops::All } else { Stops::default() };
        let mut later = self.entries.range(base.saturating_add(1)..);
        while stops != Stops::All
            && let Some((_, next)) = later.next()
        {
            stops.merge(next);
        }
        stops
    }
}

impl<'a> Round<'a> {
    /// `voters` are those at the round's base.
    pub fn new(voters: &'a [DeviceId]) -> Self {
        Self { voters, known: Starts::default(), replies: BTreeMap::new() }
    }

    pub fn hear(&mut self, from: DeviceId, reply: StoredStops) {
        self.known.merge(&reply.starts);
        if self.voters.contains(&from) && reply.stops != Stops::All {
            self.replies.insert(from, reply);
        }
        self.replies.retain(|voter, reply| self.known.accepts(*voter, &reply.starts));
    }

    /// `None` until a majority's replies count.
    pub fn outcome(&self) -> Option<MajorityStops> {
        (2 * self.replies.len() > self.voters.len()).then(|| {
            let mut by_run = BTreeMap::<_, Vec<_>>::new();
            for reply in self.replies.values() {
                if let Stops::Lines(stops) = &reply.stops {
                    stops.iter().for_each(|it| by_run.entry(it.run).or_default().push(it.line));
                }
            }
            MajorityStops(by_run)
        })
    }
}

impl MajorityStops {
    pub fn has(&self, Stop { run, line }: Stop) -> bool {
        self.0.get(&run).is_some_and(|lines| lines.contains(&line))
    }

    /// The answer to a check of `run`. `applied` are its stopped lines in the ledger at the base.
    pub fn answer(&self, run: RunId, applied: impl IntoIterator<Item = LineId>) -> Vec<LineId> {
        let mut lines = self.0.get(&run).cloned().unwrap_or_default();
        lines.extend(applied);
        lines.sort_unstable();
        lines.dedup();
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [DeviceId; 3] = [DeviceId([0; 32]), DeviceId([1; 32]), DeviceId([2; 32])];

    fn lines(lines: impl IntoIterator<Item = LineId>) -> Stops {
        Stops::Lines(lines.into_iter().map(|line| Stop { run: 1, line }).collect())
    }

    fn reply(stops: Stops) -> StoredStops {
        StoredStops { starts: Starts::of_founder(), stops }
    }

    #[test]
    fn a_voter_names_what_it_stores_beyond_the_base_or_declines() {
        let mut index = StopIndex::default();
        (3..6).for_each(|position| index.add_stops(position, lines([position])));
        index.add_membership(6);
        assert_eq!([index.beyond(5), index.beyond(6)], [Stops::All, lines([])]);
        index.truncate(5);
        assert_eq!([index.beyond(2), index.beyond(3)], [lines([3, 4]), lines([4])]);
        index.forget_through(3);
        index.forget_through(1);
        assert_eq!([index.beyond(2), index.beyond(3)], [Stops::All, lines([4])]);
        index.add_stops(5, lines(0..Stops::MAX_LINES as u64));
        assert_eq!(index.beyond(3), Stops::All);
    }

    #[test]
    fn only_a_majority_of_distinct_voters_that_do_not_decline_ends_a_round() {
        let mut round = Round::new(&VOTERS);
        round.hear(VOTERS[0], reply(lines([7])));
        round.hear(VOTERS[0], reply(lines([7])));
        round.hear(DeviceId([9; 32]), reply(lines([])));
        round.hear(VOTERS[1], reply(Stops::All));
        assert!(round.outcome().is_none());
        round.hear(VOTERS[2], reply(lines([8, 7])));
        let stops = round.outcome().unwrap();
        assert_eq!([stops.answer(1, [2]), stops.answer(2, [])], [vec![2, 7, 8], vec![]]);
    }

    #[test]
    fn a_reply_stops_counting_when_a_later_one_knows_of_a_newer_start() {
        let (mut round, mut told) = (Round::new(&VOTERS), reply(lines([])));
        told.starts.propose(VOTERS[0], 7);
        round.hear(VOTERS[0], reply(lines([])));
        round.hear(VOTERS[1], told);
        assert!(round.outcome().is_none());
    }
}
