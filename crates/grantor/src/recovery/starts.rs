//! Tells a member's newest home from one that it has left behind. No I/O and no clock.
//!
//! A witness proves only that its own machine has written nothing since. It stays valid when the home
//! is copied and carries on elsewhere. The other members cannot know a member's newest log, but they
//! can know its newest [`Start`]:
//!
//! 1. A replica that recovers takes a new start. Before it votes, either a majority without it or
//!    every member has stored that start. A restart with a witness keeps its start.
//! 2. Every call and reply of Raft carries all the starts that its sender knows. The receiver stores
//!    them no later than the entries or the vote that they came with.
//! 3. Nothing counts that comes from an older start than one that is known, and a replica that hears
//!    of a newer start of its own recovers.
//! 4. A candidate may hear of a newer start only after it has counted the older one's vote. It then
//!    counts no more votes in that term: see [`Ballot`].

use std::collections::BTreeMap;

use countdown_model::DeviceId;
use serde::{Deserialize, Serialize};

/// Every message of Raft carries them all.
const MOST_WITH_STRANGERS: usize = 32;

/// One unbroken life of a member's data. A greater one is newer. Founders have the default.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Start {
    number: u64,
    /// Keeps apart two copies of one home that take the same number.
    salt: u64,
}

/// What one replica knows of starts. It is stored, so its fields do not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Starts {
    /// The start that this data belongs to. An empty folder has none, nor has one of release 0.4.
    own: Option<Start>,
    newest: BTreeMap<DeviceId, Start>,
}

impl Starts {
    /// Those of a member that was just founded.
    pub fn of_founder() -> Self {
        Self { own: Some(Start::default()), newest: BTreeMap::new() }
    }

    /// Whether `member`, which holds `theirs`, is on its newest start for all that `self` knows.
    pub fn accepts(&self, member: DeviceId, theirs: &Self) -> bool {
        theirs.own.is_some() && theirs.own.as_ref() >= self.newest.get(&member)
    }

    /// Whether `holder` is on its newest start for all that it knows itself.
    pub fn is_current(&self, holder: DeviceId) -> bool {
        self.accepts(holder, self)
    }

    /// Whether `holder` has a start, and knows of a newer one.
    pub fn is_superseded(&self, holder: DeviceId) -> bool {
        self.own.is_some() && !self.is_current(holder)
    }

    /// Adds what another replica knows. Returns whether any of it was news.
    pub fn merge(&mut self, theirs: &Self) -> bool {
        let mut news = false;
        for (member, start) in &theirs.newest {
            if self.newest.get(member) < Some(start) {
                self.newest.insert(*member, *start);
                news = true;
            }
        }
        news
    }

    /// What may be taken from `stranger`, which may be a member that was added since: its own start,
    /// for which its key speaks. `None` if there is no room, as keys cost nothing.
    pub fn word_of(&self, stranger: DeviceId, theirs: &Self) -> Option<Self> {
        let has_room =
            self.newest.len() < MOST_WITH_STRANGERS || self.newest.contains_key(&stranger);
        let start = theirs.newest.get(&stranger).filter(|_| has_room)?;
        Some(Self { own: None, newest: [(stranger, *start)].into() })
    }

    /// Makes up a start for `me` that is newer than any known. It is not yet this replica's own.
    pub fn propose(&mut self, me: DeviceId, random: u64) -> Start {
        self.next(me, random.max(1))
    }

    /// Whether no start of `me` is known that is newer than `proposed`.
    pub fn is_newest(&self, me: DeviceId, proposed: Start) -> bool {
        self.newest.get(&me) == Some(&proposed)
    }

    /// Takes a start that the others have stored, once the log has caught up.
    pub fn take(&mut self, proposed: Start) {
        self.own = Some(proposed);
    }

    /// Takes a new start on an operator's word. Any start that recovered after this data was left
    /// shows that word to be wrong, and is newer.
    pub fn vouch(&mut self, me: DeviceId) {
        self.own = Some(self.next(me, 0));
    }

    fn next(&mut self, me: DeviceId, salt: u64) -> Start {
        let newest = self.newest.entry(me).or_default();
        *newest = Start { number: newest.number + 1, salt };
        *newest
    }
}

/// The votes that a candidate has counted in its latest term, and the starts that gave them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ballot {
    term: u64,
    votes: BTreeMap<DeviceId, Option<Start>>,
}

impl Ballot {
    /// Whether a vote of `voter` in `term` may be counted. `known` has `theirs` merged into it.
    pub fn count(&mut self, term: u64, voter: DeviceId, theirs: &Starts, known: &Starts) -> bool {
        if term > self.term {
            *self = Self { term, votes: BTreeMap::new() };
        }
        if term < self.term {
            return false;
        }
        self.votes.entry(voter).or_insert(theirs.own);
        self.votes.iter().all(|(voter, start)| start.as_ref() >= known.newest.get(voter))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: DeviceId = DeviceId([1; 32]);
    const B: DeviceId = DeviceId([2; 32]);

    /// The starts of `member` after it has recovered from a copy of `home`.
    fn recovered(home: &Starts, member: DeviceId) -> Starts {
        let mut copy = home.clone();
        let start = copy.propose(member, 7);
        assert!(!copy.is_current(member), "a start that is only proposed proves nothing");
        copy.take(start);
        copy
    }

    #[test]
    fn a_home_that_was_left_behind_is_refused_by_whoever_has_heard_of_its_copy() {
        let (mut old, mut other) = (Starts::of_founder(), Starts::of_founder());
        let moved = recovered(&old, A);
        assert!(other.accepts(A, &old));
        assert!(other.merge(&moved) && !other.merge(&moved) && !other.merge(&old));
        assert!(other.accepts(A, &moved) && !other.accepts(A, &old));
        old.merge(&other);
        assert!(old.is_superseded(A));
        assert!(other.accepts(A, &recovered(&old, A)));
    }

    #[test]
    fn a_stranger_speaks_only_for_itself_and_only_while_there_is_room() {
        let (mut known, old) = (Starts::of_founder(), Starts::of_founder());
        let mut theirs = recovered(&old, A);
        theirs.propose(B, 7);
        known.merge(&known.word_of(A, &theirs).unwrap());
        assert!(!known.accepts(A, &old) && known.accepts(B, &old));
        for key in 3..MOST_WITH_STRANGERS as u8 + 2 {
            assert!(known.word_of(B, &theirs).is_some());
            known.propose(DeviceId([key; 32]), 7);
        }
        assert!(known.word_of(B, &theirs).is_none() && known.word_of(A, &theirs).is_some());
    }

    #[test]
    fn an_operators_word_for_an_old_copy_yields_to_a_start_that_recovered() {
        let mut old = Starts::of_founder();
        let moved = recovered(&old, A);
        old.vouch(A);
        assert!(old.is_current(A) && !moved.accepts(A, &old));
    }

    #[test]
    fn a_vote_that_turns_out_to_be_from_an_old_home_spoils_its_term() {
        let (old, mut known, mut ballot) =
            (Starts::of_founder(), Starts::of_founder(), Ballot::default());
        assert!(ballot.count(3, A, &old, &known));
        known.merge(&recovered(&old, A));
        assert!(!ballot.count(3, B, &known, &known));
        assert!(ballot.count(4, B, &known, &known));
    }
}
